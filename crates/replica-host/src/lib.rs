//! Runs one [`Replica`](deputy_replica::Replica) of every shard over a real disk.
//!
//! Each shard has a thread for its core, which never waits for anything but input, and two that wait for the disk
//! on its behalf: one writes checkpoints, and one reads for followers that are behind. One more thread writes the log for all shards.

mod clock;
mod disk;
mod handle;
mod host;
mod inbox;
mod log_thread;
mod queue;
mod runner;
mod sink;
mod workers;

pub use clock::now;
pub use disk::{DiskError, Identity, disk_format, disk_usage, format, mark_format, reserve_checkpoint};
pub use handle::Handle;
pub use host::Host;
pub use sink::Sink;
