//! Putting the kernel right about an inode, after a change that it did not see.
//!
//! The reply to a getattr can't be relied on for that. The kernel discards it if the inode has been written, invalidated or
//! described since the request was made, or while a truncate or an extending write is under way. A permission check then goes
//! on with the old mode, and a read with the old size and pages. So getattrs are held while a *round* does this:
//!
//! 1. It has the pages dropped, if they are in doubt.
//! 2. It waits until the replies are filed that would put older attributes back.
//! 3. It stats the inode through the mount itself, until the kernel's own copy shows that the answer was taken. A busy writer
//!    could keep that from ever happening, so an empty setattr is tried alongside, whose reply is always taken. That alone
//!    would not do either: it needs the inode's lock, which `lseek` holds while it waits for its getattr.
//! 4. If the file is open for writing and its size has changed, it passes a fence (`ends.rs`). It does not wait for a lock that is taken.
//!
//! A getattr waits only for the doubts that there were when it came, so no stream of changes can starve it.

use deputy_client::Stat;
use deputy_proto::probe::Defence;
use rustc_hash::FxHashMap;

use crate::inodes::{Doubts, Essentials};
use crate::recipients::{Recipient, Serial};
use crate::request::NodeId;

/// A held getattr or open, for [`KernelCache::poll_hold`](crate::KernelCache::poll_hold).
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub(crate) node: NodeId,
    pub(crate) serial: Serial,
}

#[derive(Debug)]
pub enum Hold {
    /// Reply now.
    Over,
    Lasts,
    /// It lasts until somebody has done this round, and handed it to [`settled`](crate::KernelCache::settled).
    Needs(Settle),
}

/// One round.
#[derive(Debug)]
pub struct Settle {
    pub node: NodeId,
    pub drops_pages: bool,
    /// Whether the second and third steps are needed.
    pub sets_essentials: bool,
    pub overwriters: Vec<Recipient>,
    pub fence: Option<Fence>,
    since: Serial,
}

/// For [`KernelCache::passed`](crate::KernelCache::passed), once the daemon has had the inode's lock after a round's third step.
#[derive(Clone, Copy, Debug)]
pub struct Fence {
    pub node: NodeId,
    pub(crate) round: Serial,
}

#[derive(Default)]
pub(crate) struct Unsettled(FxHashMap<NodeId, State>);

#[derive(Default)]
struct State {
    /// The doubts that no round has taken on, and when the first arose.
    pending: Option<(Doubts, Serial)>,
    /// The same time, for the round that is under way.
    running: Option<Serial>,
    /// Whether the last round to begin drops pages.
    drops_pages: bool,
    /// What the mount's own requests can be answered, if the client core need not be asked again.
    latest: Option<Stat>,
    /// What the last of them in this round was answered, unless that may have been out of date.
    told: Option<Essentials>,
}

impl Unsettled {
    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// A round that is under way counts, whatever it is for.
    pub(crate) fn doubts_essentials(&self, node: NodeId) -> bool {
        let is_in_doubt = |state: &State| {
            state.running.is_some() || state.pending.is_some_and(|(doubts, _)| doubts.essentials)
        };
        self.0.get(&node).is_some_and(is_in_doubt)
    }

    pub(crate) fn is_dropping_pages(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|state| state.running.is_some() && state.drops_pages)
    }

    /// A round has yet to drop the pages and then give the kernel new essentials.
    pub(crate) fn withholds_essentials(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|state| match state.running {
            Some(_) => state.told.is_none(),
            None => state.pending.is_some_and(|(doubts, _)| doubts.essentials && doubts.pages),
        })
    }

    pub(crate) fn add(&mut self, node: NodeId, mut doubts: Doubts, serial: Serial) {
        doubts.essentials &= Defence::SettleEssentials.is_on();
        doubts.pages &= Defence::SettlePages.is_on();
        if doubts != Doubts::NONE {
            self.0.entry(node).or_default().pending.get_or_insert((doubts, serial)).0 |= doubts;
        }
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    pub(crate) fn set_latest(&mut self, node: NodeId, latest: Option<Stat>) {
        self.0.get_mut(&node).into_iter().for_each(|state| state.latest = latest);
    }

    pub(crate) fn latest(&self, node: NodeId) -> Option<Stat> {
        self.0.get(&node).filter(|state| state.running.is_some())?.latest
    }

    pub(crate) fn tell(&mut self, node: NodeId, essentials: Option<Essentials>) {
        self.0.get_mut(&node).into_iter().for_each(|state| state.told = essentials);
    }

    pub(crate) fn has_taken(&self, node: NodeId, essentials: Essentials) -> bool {
        self.0.get(&node).is_none_or(|state| state.told == Some(essentials))
    }

    pub(crate) fn poll(&mut self, Ticket { node, serial }: Ticket) -> Hold {
        let Some(state) = self.0.get_mut(&node) else { return Hold::Over };
        match (state.running, state.pending) {
            (Some(since), _) if since <= serial => Hold::Lasts,
            (None, Some((Doubts { essentials, pages }, since))) if since <= serial => {
                (state.running, state.pending, state.told) = (Some(since), None, None);
                state.drops_pages = pages;
                let overwriters = Vec::new();
                Hold::Needs(Settle {
                    node,
                    drops_pages: pages,
                    sets_essentials: essentials,
                    overwriters,
                    fence: None,
                    since,
                })
            }
            _ => Hold::Over,
        }
    }

    pub(crate) fn finish(&mut self, Settle { node, since, .. }: Settle) {
        let Some(state) = self.0.get_mut(&node).filter(|state| state.running == Some(since)) else { return };
        state.running = None;
        if state.pending.is_none() {
            self.0.remove(&node);
        }
    }
}
