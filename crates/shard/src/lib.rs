//! The server core: one shard's sessions, rights, inode numbers, recalls and transactions.
//!
//! It has two halves, which [`Shard`] joins. Neither touches a socket, a file, a thread or a clock.
//!
//! - The `leader` **decides**: which right to grant, whom to recall, whom to evict. It exists on one replica at a
//!   time, and holds only what a successor can do without.
//! - The `state` **checks and records**. It is replicated, and changes only by applying an `entry` of the log. An
//!   entry holds what clients have done and what the leader has decided, so no replica ever needs the [`Policy`].

mod audit;
mod bound;
mod bound_map;
mod config;
mod confirmed;
mod doubt;
mod entry;
mod index_messages;
mod index_service;
mod leader;
mod limits;
mod name_waits;
mod outbox;
mod output;
mod pacer;
mod right;
mod session_map;
mod shard;
mod state;
mod status;
mod surveys;
mod trickles;
mod unchecked;

pub use audit::Capture;
pub use config::{Config, Policy};
pub use deputy_liveness::Reachability;
pub use entry::{AuditId, Mark, Repair};
pub use index_messages::{IndexInput, IndexNews, IndexOutcome, Leadership, LoggedPacks};
pub use index_service::IndexService;
pub use leader::{Headroom, Load};
pub use limits::Limits;
pub use name_waits::{GrantCounts, NameCounts};
pub use output::{ConnId, EvictionReason, IndexCounts, IndexJob, IndexWork, Output, StoreTest};
pub use shard::Shard;
pub use state::{ApplyError, RestoreError, Snapshot, Survey, may_have_been_rescued};
pub use status::{Expiring, Leftovers, Obstacle, SessionStatus, Status};
