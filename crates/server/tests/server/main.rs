//! Real servers in this process, spoken to over real sockets by clients that need not behave.

mod admin;
mod audit;
mod crowding;
mod cuts;
mod harness;
mod hostile;
mod marks;
mod membership;
mod restores;
mod roles;
mod stand_ins;
mod upgrades;
mod wire;
