//! A cluster on one machine: where its files lie, and how its processes are started, found and stopped.
//!
//! Nothing here speaks to a node or looks into a mount, so nothing here can hang on one that is paused.

mod layout;
mod live_files;
pub mod mountpoint;
mod ports;
mod process;

pub use layout::{Layout, Node};
pub use live_files::{files_below, snapshot};
pub use ports::reserve_ports;
pub use process::{Condition, NodeProcess, detach};
pub use rustix::process::Signal;
