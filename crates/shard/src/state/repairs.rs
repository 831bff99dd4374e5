//! Giving names that point nowhere something to point to, so that clients can remove them as they would any other.
//!
//! Only `fsck` sees all shards, so it decides. Nobody holds a right on an inode that is not there, so nothing is recalled.

use bytes::Bytes;
use deputy_namespace::{Access, Inode};
use deputy_proto::{Attr, Ino, Kind, Settings, Timestamp};

use super::State;
use crate::entry::Repair;

/// What a symlink that was lost points to.
const LOST_LINK: &[u8] = b"(lost)";

impl State {
    /// It replaces nothing, so it may be repeated.
    pub(super) fn repair(&mut self, repair: Repair) {
        match repair {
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
