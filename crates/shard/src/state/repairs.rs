//! Mending what is left of changes across shards when one of those has been taken back.
//!
//! Only `fsck` sees all shards, so it decides, from an earlier moment. A repair does nothing if the inode is no longer as that found
//! it, or if a client has it cached. `fsck` then looks again.

use std::collections::BTreeSet;

use bytes::Bytes;
use deputy_namespace::{Access, Inode};
use deputy_proto::{
    Attr, Expiry, Ino, Kind, Mode, Name, Place, Seal, SealStage, SessionId, Settings, Target, Timestamp,
    Xattrs,
};

use super::State;
use crate::entry::Repair;
use crate::right::Right;

/// What a symlink that was lost points to.
const LOST_LINK: &[u8] = b"(lost)";

impl State {
    /// The sessions that may answer for `ino` from their caches.
    pub(crate) fn users_of(&self, ino: Ino) -> BTreeSet<SessionId> {
        self.holders().conflicting(Access::NOBODY, &Right::whole(ino, Mode::Write))
    }

    pub(super) fn repair(&mut self, repair: Repair) {
        match repair {
            Repair::Blank { ino, kind, names, parent } if self.has_lost(ino) => {
                self.tree.insert(ino, blank(kind, 0, names, parent));
            }
            Repair::Forward { dir, home } if self.has_lost(dir) && dir.origin() == self.tree.shard() => {
                self.tree.set_forward(dir, Some(home).filter(|home| *home != dir.origin()))
            }
            Repair::Blank { .. } | Repair::Forward { .. } => {}
            _ if !self.users_of(repair.subject()).is_empty() || self.txns.involves(repair.subject()) => {}
            Repair::Links { ino, from, to } => self.amend(ino, |inode| {
                let fits = inode.dir().is_none() && inode.attr.nlink == from && from < to;
                fits.then(|| inode.attr.nlink = to)
            }),
            Repair::Parent { dir, from, to } => self.amend(dir, |inode| {
                inode.attr.nlink = inode.attr.nlink.max(2);
                inode.dir_mut().filter(|it| it.parent == from).map(|it| it.parent = to)
            }),
            Repair::Entry { place, from, to } => {
                if self.tree.replace_entry(&place, from, to).is_ok() {
                    self.moved.extend(from.into_iter().chain(to).map(|target| target.ino));
                }
            }
            Repair::Charge { ino, to, .. } if self.tree.forward(ino).is_some() => {
                self.tree.charge_forward(ino, to)
            }
            Repair::Charge { ino, from, to } => {
                if self.tree.charge_of(ino) == from && self.tree.charge(&[ino], &to).is_ok() {
                    self.moved.push(ino);
                }
            }
            Repair::Stamp { ino, from, to } if self.tree.contains(ino) && self.tree.volume(ino) == from => {
                self.tree.put_stamp(ino, to);
                if to.is_some_and(|seal| seal.top != ino) {
                    self.edit_xattrs(ino, |it| it.with_claim(None).with_seal(None).with_expiry(None));
                }
            }
            Repair::Stamp { .. } => {}
            Repair::Rescue { dir } => self.edit_xattrs(dir, |it| kept_for_good(it.with_claim(None))),
            Repair::Keep { dir } => self.edit_xattrs(dir, kept_for_good),
            Repair::Shed { dir, entries } => {
                for (name, target) in entries {
                    self.repair(Repair::Entry { place: Place { dir, name }, from: Some(target), to: None });
                    self.amend(target.ino, |_| Some(()));
                }
            }
            Repair::Gather { name, nameless } => self.gather(name, nameless),
            Repair::Yield { dir, home, entries } => {
                let stated = entries.iter().map(|(name, target)| (&name[..], *target));
                let copy = self.tree.dir(dir).filter(|_| self.check_peer(home).is_ok());
                if copy.is_some_and(|it| it.entries.iter().eq(stated)) {
                    match dir.origin() == self.id {
                        true => self.tree.send_away(dir, home),
                        false => self.tree.remove(dir),
                    }
                    self.orphans.forget(dir);
                    self.rights.forget_inode(dir);
                    self.moved.push(dir);
                    entries.iter().for_each(|(_, target)| self.amend(target.ino, |_| Some(())));
                }
            }
        }
    }

    fn edit_xattrs(&mut self, ino: Ino, edit: impl FnOnce(Xattrs) -> Xattrs) {
        self.tree.put_xattrs(ino, edit(self.tree.xattrs(ino)));
    }

    fn gather(&mut self, name: Name, nameless: Vec<Target>) {
        let is_free = self
            .tree
            .get(Ino::ROOT)
            .and_then(|it| it.dir())
            .is_some_and(|root| root.entries.get(&name).is_none());
        let Some(dir) = is_free.then(|| self.make_private_dir()).flatten() else { return };
        let numbered = |it: Target| {
            (Place { dir, name: Name::new(it.ino.0.to_string().as_bytes()).expect("a number is a name") }, it)
        };
        let own = (Place { dir: Ino::ROOT, name }, Target { ino: dir, kind: Kind::Dir });
        for (place, target) in [own].into_iter().chain(nameless.into_iter().map(numbered)) {
            self.repair(Repair::Entry { place, from: None, to: Some(target) });
        }
    }

    /// It has no name yet, and only root can enter it.
    pub(super) fn make_private_dir(&mut self) -> Option<Ino> {
        self.numbers.take_one().inspect(|&dir| self.tree.insert(dir, blank(Kind::Dir, 0o700, 1, Ino::ROOT)))
    }

    /// For an inode that has a name on another shard. Nothing changes unless `edit` succeeds.
    pub(super) fn amend(&mut self, ino: Ino, edit: impl FnOnce(&mut Inode) -> Option<()>) {
        let Some(mut inode) = self.tree.get(ino).map(|it| it.to_inode()) else { return };
        let was_orphan = inode.attr.nlink == 0;
        if edit(&mut inode).is_some() {
            if was_orphan && inode.attr.nlink > 0 {
                self.orphans.forget(ino);
            }
            inode.access.is_remote = true;
            inode.access.is_known = true;
            self.tree.amend(ino, inode);
            self.moved.push(ino);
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

/// Whether a repair would end the expiry in these. Only a sealed tree that is being removed can't have been rescued since.
pub fn may_have_been_rescued(xattrs: &Xattrs) -> bool {
    Expiry::of(xattrs).is_some() && Seal::of(xattrs).is_none_or(|seal| seal.stage != SealStage::Doomed)
}

fn kept_for_good(xattrs: Xattrs) -> Xattrs {
    if may_have_been_rescued(&xattrs) { xattrs.with_expiry(None) } else { xattrs }
}

fn blank(kind: Kind, perm: u16, names: u32, parent: Ino) -> Inode {
    let link = Bytes::from_static(if kind == Kind::Symlink { LOST_LINK } else { b"" });
    let (time, size) = (Timestamp::default(), link.len() as u64);
    let settings = Settings { perm, uid: 0, gid: 0, size, atime: time, mtime: time, ctime: time };
    let mut attr = Attr::new(kind, &settings);
    attr.nlink = attr.nlink.max(if kind == Kind::Dir { 0 } else { names });
    let access = Access { writer: Access::NOBODY, is_known: true, is_remote: true };
    Inode::new(attr, access, parent, &link)
}
