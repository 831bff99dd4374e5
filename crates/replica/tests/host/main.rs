//! Hosts with real threads and disks, joined by calls in place of a network.

mod checkpoint_format;
mod disks;
mod hosts;
#[path = "../common/ledger.rs"]
mod ledger;
#[path = "../common/tmpfs.rs"]
mod tmpfs;
