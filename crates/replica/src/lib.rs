//! Replication: keeps a state [`Machine`] alike on several servers, through any crash.
//!
//! [`Replica`] is the protocol. Like the other cores it touches no socket, file, thread or clock. The crate
//! `deputy-replica-host` runs one for each shard over a real disk; a simulator runs them over [`MemoryDisk`]s.
//!
//! Every server runs a replica of every shard. One that is not a member is a *spare*: it holds nothing, and only keeps
//! track of who is. So moving a shard creates and destroys nothing but data.
//!
//! Plain Raft trusts a disk to remember. We don't, which is why the first two of a replica's parts exist:
//!
//! | Part | What it owns |
//! |---|---|
//! | `recovery` | Whether the replica may vote and campaign yet, by `start_up_rule`, and in which `era` |
//! | `overriding` | The operator's choice of a copy to go on with, where that rule would wait for good |
//! | `notice`, `store_lease` | For how long the store has shown an override to those whom it passed over; for how long a leader may go by its last reading |
//! | `peers` | Which incarnation of each peer is the present one, by their `succession`, and what it has reported |
//! | `raft_adapter` | Raft itself, and the log in memory. `admission` guards it |
//! | `writes` | The hard state, unsynced writes, and the messages that wait for them |
//! | `applier` | The state machine, and how far it has applied the log |
//! | `comparisons` | Whether its state differs from the others' |
//! | `election`, `leadership` | When to campaign; when to transfer leadership or change the membership |
//! | `front` | Which followers a commit waits for |
//! | `referral` | Where a spare sends clients that can't reach the leader |
//! | `congestion` | Whether a slow link excuses a peer's silence |
//! | `checkpointing` | When to save a checkpoint and trim the log |
//! | `catch_up`, `fetch` | The leader's and the follower's end of catching up from the disk |

mod admission;
mod applier;
mod catch_up;
pub mod checkpoint;
mod checkpointing;
mod comparisons;
mod config;
mod congestion;
mod election;
mod entry;
mod era;
mod fetch;
mod front;
mod jobs;
mod leadership;
mod log;
mod machine;
mod membership;
mod memory_disk;
mod message;
mod note_routes;
mod notice;
mod overriding;
mod panics;
mod peers;
mod placement;
mod raft_adapter;
mod raft_message;
mod recovery;
mod referral;
mod replica;
mod shard;
mod start_up_rule;
mod status;
mod storage;
mod store_lease;
mod succession;
#[cfg(test)]
mod testing;
mod writes;

// The tests' state machine is also compiled outside this crate.
#[cfg(test)]
extern crate self as deputy_replica;

pub use config::{Config, Limits};
pub use entry::{Entry, Payload, Position};
pub use era::{Cut, Mark, era_start};
pub use leadership::Transfer;
pub use machine::Machine;
pub use membership::Membership;
pub use memory_disk::MemoryDisk;
pub use message::PeerMessage;
pub use note_routes::NoteRoutes;
pub use overriding::{Choice, Order, Override, Refusal, Servers, Survey};
pub use panics::{contain, is_panic_contained};
pub use placement::{initial_placement, place_more, rebalance};
pub use replica::{Action, PlaceError, Replica};
pub use shard::ShardInput;
pub use status::{Counters, FollowerStatus, Role, Status, Waiting};
pub use storage::{Finished, HardState, Image, Job, LogWrite, Stored, WriteId};
pub use store_lease::outlasting;
