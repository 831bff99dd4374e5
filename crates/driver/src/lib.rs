//! Gives client cores what they may not touch themselves: sockets, timers, clocks and the object store.
//!
//! A [`Driver`] runs one core for many threads, as a mount needs. A [`Pool`] runs many cores on one
//! thread, as the load generator needs. Both wrap each core in an `Agent`, which does its uploads and
//! fetches, so a benchmark measures the code that a mount runs.
//!
//! Through either, a [`Call::Read`](deputy_client::Call::Read) ends with bytes and zeros only: pieces
//! that lie in packs have been fetched.

mod agent;
mod clock;
mod driver;
mod mailbox;
mod memory;
mod pool;
mod read;
mod waits;

pub use agent::{CallResult, Notice};
pub use clock::now;
pub use driver::Driver;
pub use memory::MemoryLimit;
pub use pool::{Pool, PoolEvent};
pub use waits::Waits;
