//! The client core: a cache of the tree, the rights that keep it valid, and the streams that report changes.
//! It touches no socket, file, thread or clock.
//!
//! An operation is written as if it never had to wait. It takes what it needs from the cache, and at the first thing
//! that is missing it asks for that and returns `WouldBlock`, having changed nothing. The call then sleeps until
//! what it named happens, and is retried from the top.
//!
//! Each module uses only those in the rows above it.
//!
//! | Module | Owns |
//! |---|---|
//! | `api` | Nothing: the types that callers see |
//! | `runtime` | The current time, the timer, outgoing events, and the queue in which calls sleep |
//! | `stream` | One session's unsaved batches and handbacks |
//! | `session` | For each shard: the link to its leader, the lease, inode numbers and the stream. Open queries and transactions |
//! | `cache` | Inodes, and the rights on them |
//! | `handles` | Open files, and their pins and locks |
//! | `loss` | What has been lost, until that is accepted |
//! | `predict` | Guesses about which rights will be needed next, and which directories are worth moving |
//! | `calls` | Calls that are waiting |
//! | `writeback` | Nothing: changes the cache and the streams together |
//! | `reclaim` | When to give back rights that are no longer used |
//! | `recall` | Recalls that have not been acknowledged |
//! | `ops` | Nothing: the file system's operations |
//! | `client` | One of each, and routes inputs to them |
//!
//! To follow a create, start at `ops::names::create`. To follow a recall, start at `recall`. `docs/TRACES.md` does both.

mod api;
mod cache;
mod calls;
mod client;
#[cfg(test)]
mod fixtures;
mod handles;
mod loss;
mod ops;
mod predict;
mod recall;
mod reclaim;
mod runtime;
mod session;
mod stream;
mod writeback;

pub use api::*;
pub use client::Client;
