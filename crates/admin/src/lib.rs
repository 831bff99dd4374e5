//! What operators and tools can ask of servers: the calls, a blocking client, and the commands built on it.

mod audit;
mod call;
mod client;
pub mod commands;
mod error;
mod holds;
pub mod issued;
mod jobs;
mod lost_shards;
mod membership;
mod paths;
mod revocations;
mod scrub;
mod setbacks;
mod status;
mod trees;
mod volumes;

pub use audit::Findings;
pub use call::{
    Audit, Call, Declined, DoubtfulPack, Examination, Focus, Harm, Holder, JobTop, LeaderCall, Lending,
    MAX_ANSWER_BYTES, MAX_CALL_BYTES, ReplicaReport, ServerReport, Versions,
};
pub use client::Admin;
pub use deputy_history::Twin;
pub use error::AdminError;
pub use jobs::{Job, Worker};
pub use scrub::Progress;
pub use status::{ClusterStatus, Resource, Room, ServerStatus, ShardStatus};
pub use trees::TreeSize;
