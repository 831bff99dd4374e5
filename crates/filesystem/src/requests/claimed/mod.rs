//! The requests of a connection that shows only a tree which its client has claimed.
//!
//! Every change there comes through this kernel. So it keeps names, missing names, listings, attributes and pages, as on a local
//! disk, and decides on locks. None of the [`KernelCache`](deputy_kernel_cache::KernelCache)'s rules is needed, but one of its own: see `nodes.rs`.

mod ancestors;
mod attributes;
mod cover;
mod doubts;
mod exchanges;
mod files;
mod gates;
mod leading;
mod listing;
mod names;
mod nodes;
mod term;
mod turns;
mod unseen;
mod writes;

use std::collections::VecDeque;

use deputy_kernel_cache::Dentry;
use deputy_proto::Ino;

use self::ancestors::Ancestors;
use self::cover::Cover;
use self::exchanges::Exchanges;
use self::nodes::Nodes;
use self::turns::Turns;
use super::hold::Holds;
use crate::busy_mutex::BusyMutex;

#[derive(Default)]
pub(super) struct Claimed {
    nodes: BusyMutex<Nodes>,
    withdrawals: Holds,
    turns: Turns,
    /// These two are for a job's other connection.
    cover: Cover,
    ancestors: Ancestors,
    /// The latest directories to be renamed, with their old names.
    departures: BusyMutex<VecDeque<(Dentry, Ino)>>,
    exchanges: Exchanges,
}
