//! Replication: keeps a [`Machine`] alike on several servers, through any crash.
//!
//! [`Replica`] is the protocol. It wraps TiKV's `raft` and, like the other cores, touches no socket, file,
//! thread or clock. [`Host`] runs one replica of each shard over a real disk; a simulator runs them over
//! [`MemoryDisk`]s.
//!
//! Every server runs a replica of every shard. One that is not a member holds nothing, and only keeps
//! track of who is. So moving a shard creates and destroys nothing but data.
//!
//! Plain Raft trusts a disk to remember. We don't: `survey` has the rule by which a replica starts, and
//! `peers` keeps what it said in an earlier life from counting in this one.

pub mod checkpoint;
mod config;
mod disk;
mod entry;
mod host;
mod log;
mod machine;
mod membership;
mod memory_disk;
mod message;
mod peers;
mod placement;
mod raft_message;
mod replica;
mod shard;
mod status;
mod storage;
mod survey;

pub use config::{Config, Limits};
pub use disk::{DiskError, Identity, disk_usage, format};
pub use entry::Position;
pub use host::{Handle, Host, Sink};
pub use machine::Machine;
pub use membership::Membership;
pub use memory_disk::MemoryDisk;
pub use message::PeerMessage;
pub use placement::{initial_placement, rebalance};
pub use replica::{Action, PlaceError, Replica};
pub use shard::ShardInput;
pub use status::{Counters, FollowerStatus, Role, Status, Waiting};
pub use storage::{Finished, Job, LogWrite, Stored, WriteId};
