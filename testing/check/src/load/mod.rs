//! The recorder: load through ordinary system calls on one mount, with every call and answer written down.
//!
//! It needs Deputy only to accept a loss, and runs on any directory that all workers share. Time is cut into *rounds*,
//! each with a tree of its own, so that directories stay small and each round can be judged apart:
//!
//! ```text
//! round7/job12-40/...     one job's private tree
//! round7/scratch0..3/     shared: own prefixes, random names, contested names, a log, ledgers, a board
//! round7/arena/           directories that everybody moves into each other
//! probes0..1/             outside the rounds: files that show when the shards serve
//! ```
//!
//! Actors judge nothing. They only have to record truthfully what they asked and were told.

mod actor;
mod arena;
mod calls;
mod contents;
mod cue;
mod job;
mod job_tree;
mod mapping;
mod plan;
mod probe;
mod publisher;
mod recorder;
mod scratch;
mod shift;
mod visit;

pub(crate) use cue::{Cue, Cues};
pub(crate) use plan::{Plan, ROUND};
pub(crate) use recorder::{RecordArgs, record, start_actor};
