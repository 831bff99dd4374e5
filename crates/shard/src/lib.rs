//! The server core: one shard's sessions, rights, ranges, recalls and cross-shard steps.
//!
//! It has two halves. The `State` is replicated: it changes only by applying log entries, and every
//! decision that a client can rely on is made there. The `Leader` exists on one replica at a time and
//! holds only what a successor can do without: connections, requests not yet proposed, and lease clocks.
//! [`Shard`] joins them. Neither touches a socket, a file, a thread or a clock.

mod arbiter;
mod audit;
mod command;
mod config;
mod deadlines;
mod grant;
mod handback;
mod intake;
mod leader;
mod lease;
mod locks;
mod numbers;
mod orphans;
mod output;
mod pins;
mod policy;
mod prepared;
mod reach;
mod recalls;
mod rights;
mod savepoint;
mod session;
mod shard;
mod snapshot;
mod space;
mod split;
mod state;
mod status;
mod store_watch;
mod stream;
mod txn;

pub use audit::{AuditId, Capture, Mark};
pub use config::Config;
pub use output::{ConnId, EvictionReason, Output};
pub use reach::Reachability;
pub use shard::Shard;
pub use snapshot::{RestoreError, Snapshot};
pub use space::Headroom;
pub use status::{Leftovers, SessionStatus, Status};
