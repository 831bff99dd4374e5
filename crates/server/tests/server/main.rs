//! Real servers in this process, spoken to over real sockets by clients that need not behave.

mod admin;
mod audit;
mod crowding;
mod cuts;
mod errands;
mod growth;
mod harness;
mod hostile;
mod marks;
mod membership;
mod restores;
mod revocations;
mod roles;
mod stand_ins;
mod upgrades;
mod wire;
