//! File contents, kept as packs in an object store.
//!
//! A client writes and reads through [`Packs`]. The leader of each shard runs a [`Collector`].
//! Both reach the directory or bucket through a [`Store`].

mod backend;
mod blocks;
mod bucket;
mod cache;
mod collector;
mod directory;
mod fetch;
pub mod format;
mod hedge;
mod http;
mod packs;
mod parts;
mod retry;
mod scrub;
mod store;
mod sweep;
mod tester;

pub use blocks::BlockSet;
pub use collector::{Collector, Source};
pub use packs::{Counters, DEFAULT_CACHE_BYTES, Packs, ReadError};
pub use scrub::{Condition, Depth, Fault};
pub use store::{Store, StoreError, StoreSize};
pub use sweep::{Round, ShardSnapshot, Sweeper};
pub use tester::StoreTester;
