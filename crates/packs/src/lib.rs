//! File contents, kept as packs in an object store.
//!
//! A client writes and reads through [`Packs`], which reaches the directory or bucket through a [`Store`].

mod blocks;
mod cache;
mod fetch;
pub mod format;
mod packs;
mod parts;
mod retry;
mod store;

pub use blocks::BlockSet;
pub use packs::{Counters, DEFAULT_CACHE_BYTES, Packs, ReadError};
pub use store::{Store, StoreError};
