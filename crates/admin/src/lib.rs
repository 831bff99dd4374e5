//! What operators and tools can ask of servers: the calls, a blocking client, and the commands built on it.

mod audit;
mod call;
mod client;
pub mod commands;
mod membership;
mod paths;
mod status;

pub use audit::{Audit, Examination, Findings, ReplicaReport, ServerReport};
pub use call::{Call, Declined, Holder, MAX_ANSWER_BYTES, MAX_CALL_BYTES, Query};
pub use client::{Admin, AdminError};
pub use status::{Resource, Room, ServerStatus, ShardStatus, Survey};
