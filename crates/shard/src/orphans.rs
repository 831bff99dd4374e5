//! Inodes that have lost their last name, and when they finally go.
//!
//! One stays while anybody holds a right on it or has pinned it. It also lingers a while if anybody but
//! its maker has seen it: `open` is a lookup and then an open, and a rename that slips in between must
//! not make it fail.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_namespace::Custody;
use deputy_proto::{Ino, Instant, Mode, Note, Removal};
use serde::{Deserialize, Serialize};

use crate::pins::Pins;
use crate::state::State;

const LINGER: Duration = Duration::from_secs(10);
/// The most orphans looked at for one log entry, so that a mass removal causes no pause later.
const REAP_AT_ONCE: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Orphans {
    /// When to look at each next, soonest first.
    due: VecDeque<(Instant, Ino)>,
    pub(crate) pins: Pins,
}

impl Orphans {
    pub(crate) fn len(&self) -> usize {
        self.due.len()
    }

    /// Forgets all but the first `len`.
    pub(crate) fn truncate(&mut self, len: usize) {
        self.due.truncate(len);
    }

    pub(crate) fn any_due(&self, now: Instant) -> bool {
        self.due.front().is_some_and(|&(due, _)| due <= now)
    }
}

impl State {
    /// Follows up a name's removal.
    pub(crate) fn note_removal(&mut self, removal: Removal) {
        let ino = removal.target.ino;
        let Some(inode) = self.tree.get(ino).filter(|inode| inode.attr.nlink == 0) else { return };
        if !removal.retained {
            if !inode.custody.shown {
                return self.tree.remove(ino);
            }
            self.tree.custody_mut(ino).expect("just seen").writer = Custody::NOBODY;
            self.arbiter.stir(ino);
        }
        self.orphans.due.push_back((self.time + LINGER, ino));
    }

    /// Follows up the release of a whole inode. A temporary file need not wait its turn.
    pub(crate) fn note_release(&mut self, ino: Ino) {
        if self.tree.get(ino).is_some_and(|inode| inode.attr.nlink == 0 && !inode.custody.shown) {
            self.bury_if_unused(ino);
        }
    }

    pub(crate) fn reap_orphans(&mut self) {
        for _ in 0..REAP_AT_ONCE {
            let Some((_, ino)) = self.orphans.due.pop_front_if(|(due, _)| *due <= self.time) else { break };
            if !self.bury_if_unused(ino) {
                self.orphans.due.push_back((self.time + LINGER, ino));
            }
        }
    }

    /// Whether the inode is gone now.
    fn bury_if_unused(&mut self, ino: Ino) -> bool {
        let Some(inode) = self.tree.get(ino) else { return true };
        let is_used = self.writer(inode).is_some()
            || self.readers(ino).next().is_some()
            || self
                .split(ino)
                .is_some_and(|split| split.holders(Mode::Read).any(|id| self.sessions.is_live(id)))
            || self.orphans.pins.on(ino).next().is_some();
        if !is_used {
            self.tree.remove(ino);
            self.forget_rights(ino);
            if ino.origin() != self.tree.shard() {
                self.txns.post(ino.origin(), Note::Removed { dir: ino });
            }
        }
        !is_used
    }
}
