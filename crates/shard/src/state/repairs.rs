//! Mending what an override has left where shards refer to each other.
//!
//! Only `fsck` sees all shards, so it decides. A name that points nowhere gets something to point to, so that clients can
//! remove it as they would any other. A directory is left with one name, in its parent.

use std::collections::BTreeSet;

use bytes::Bytes;
use deputy_namespace::{Access, Inode};
use deputy_proto::{Attr, Ino, Kind, Mode, SessionId, Settings, Timestamp};

use super::State;
use crate::entry::Repair;
use crate::right::Right;

/// What a symlink that was lost points to.
const LOST_LINK: &[u8] = b"(lost)";

impl State {
    /// Those who keep `repair` from being made.
    pub(crate) fn holders_against(&self, repair: &Repair) -> BTreeSet<SessionId> {
        let holders = |ino| self.holders().conflicting(Access::NOBODY, &Right::whole(ino, Mode::Write));
        repair.subject().map(holders).unwrap_or_default()
    }

    /// It may be repeated.
    pub(super) fn repair(&mut self, repair: Repair) {
        let is_prepared_for = |ino| self.txns.prepared().involving(ino).next().is_some();
        match repair {
            _ if !self.holders_against(&repair).is_empty()
                || repair.subject().is_some_and(is_prepared_for) => {}
            Repair::Parent { dir, stale, parent } => self.tree.correct_parent(dir, stale, parent),
            Repair::Disown { dir, child } => self.tree.disown(dir, child),
            Repair::Blank { ino, kind, names, parent } if self.has_lost(ino) => {
                let link = Bytes::from_static(if kind == Kind::Symlink { LOST_LINK } else { b"" });
                let (time, size) = (Timestamp::default(), link.len() as u64);
                let settings =
                    Settings { perm: 0, uid: 0, gid: 0, size, atime: time, mtime: time, ctime: time };
                let mut attr = Attr::new(kind, &settings);
                attr.nlink = attr.nlink.max(if kind == Kind::Dir { 0 } else { names });
                let access = Access { writer: Access::NOBODY, is_known: true, is_remote: true };
                self.tree.insert(ino, Inode::new(attr, access, parent, &link));
            }
            Repair::Forward { dir, home } if self.has_lost(dir) && dir.origin() == self.tree.shard() => {
                self.tree.set_forward(dir, Some(home).filter(|home| *home != dir.origin()))
            }
            Repair::Blank { .. } | Repair::Forward { .. } => {}
        }
    }

    fn has_lost(&self, ino: Ino) -> bool {
        let mut unspent = self.numbers.ranges().chain(self.sessions.unspent_numbers());
        self.tree.get(ino).is_none()
            && self.tree.forward(ino).is_none()
            && !self.txns.may_bring(ino)
            && !unspent.any(|range| range.contains(&ino))
    }
}
