//! Hosts with real threads and disks, joined by calls in place of a network.

mod disks;
mod hosts;
#[path = "../../../replica/tests/protocol/ledger.rs"]
mod ledger;
mod overrides;
mod tmpfs;
