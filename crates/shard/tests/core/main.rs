//! One shard core, spoken to directly: what no correct client says, and what no simulated cluster does.

mod batches;
mod beats;
mod builds;
mod cold_starts;
mod early_grants;
mod expiry;
mod liars;
mod limits;
mod locks;
mod overrides;
mod pins;
mod queueing;
mod relays;
mod rig;
mod rights;
mod settings;
mod sharing;
mod slow_routes;
mod small_writes;
mod space;
mod trickles;
