//! The tree, and the rules that keep it one.

mod births;
mod exits;
mod quotas;
pub(crate) mod sizes;

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Amount, Attr, Change, Charge, Edit, Expiry, Extent, Ino, Kind, MAX_FILE_BYTES, MAX_LINK_BYTES,
    MAX_NAME_BYTES, MAX_XATTR_BYTES, PackId, Place, Reference, Removal, SessionId, Settings, ShardId, Target,
    Timestamp, Usage, Volume, Xattrs, stable_hash,
};
use rustc_hash::FxHashSet;

pub use self::births::BirthPage;
use self::quotas::Quotas;
use crate::inode::xattr_bytes;
use crate::stamps::{StampPage, Stamps};
use crate::table::{Table, inodes_in};
use crate::trail::Trail;
use crate::undo::{Undo, UndoLog};
use crate::{Access, CowMap, Dir, Effect, Inode, InodePage, InodeRef, Scope};

/// How far up a move is checked for a cycle. The client checks all the way, across shards.
const MAX_ANCESTORS: usize = 4096;

/// Odd, so that multiplying by it loses nothing.
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;
/// Its powers, from the first.
const WEIGHTS: [u64; 9] = {
    let (mut weights, mut nth) = ([MIXER; 9], 1);
    while nth < weights.len() {
        weights[nth] = weights[nth - 1].wrapping_mul(MIXER);
        nth += 1;
    }
    weights
};

/// Why a record does not fit the tree. A correct client never causes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidChange {
    #[error("inode {0} is not on this shard")]
    Missing(Ino),
    #[error("inode {0} is on this shard, and the record takes it for another's")]
    LeftOut(Ino),
    #[error("inode {0} exists already")]
    Duplicate(Ino),
    #[error("inode {0} is of the wrong kind")]
    WrongKind(Ino),
    #[error("inode {0} has been removed")]
    Removed(Ino),
    #[error("an entry of directory {0} is not as the record says")]
    WrongEntry(Ino),
    #[error("directory {0} is not empty")]
    NotEmpty(Ino),
    #[error("moving directory {0} would make a cycle")]
    Cycle(Ino),
    #[error("a name, mode, size or offset for inode {0} is out of range")]
    OutOfRange(Ino),
}

#[derive(Clone)]
pub struct Namespace {
    shard: ShardId,
    inodes: Table,
    /// Apart from the inodes, since few have any.
    xattrs: CowMap<Xattrs>,
    stamps: Stamps,
    /// `None` until the shard has to do with one.
    quotas: Option<Quotas>,
    /// The directories whose attributes have an [`Expiry`], by when that is due.
    expiries: Arc<BTreeSet<(Option<Timestamp>, Ino)>>,
    births: CowMap<BirthPage>,
    birth_bytes: u64,
    /// Where directories that were born here have gone.
    forwards: CowMap<ShardId>,
    /// Its `tree_bytes` leave out `inodes` and `births`, which have counts of their own.
    usage: Usage,
    undo: UndoLog,
    usage_at_savepoint: Usage,
    trail: Trail,
    /// The resident packs of which files have lost bytes. A rollback takes none out.
    thinned_packs: FxHashSet<PackId>,
    /// A digest of what changes have left in the inodes that they touched, since it was last taken.
    effects: u64,
    effects_at_savepoint: u64,
}

impl Namespace {
    /// A namespace without even a root, to restore a checkpoint into.
    pub fn empty(shard: ShardId) -> Namespace {
        Namespace {
            shard,
            inodes: Table::default(),
            xattrs: CowMap::default(),
            stamps: Stamps::default(),
            quotas: None,
            expiries: Arc::default(),
            births: CowMap::default(),
            birth_bytes: 0,
            forwards: CowMap::default(),
            usage: Usage::default(),
            undo: UndoLog::default(),
            usage_at_savepoint: Usage::default(),
            trail: Trail::default(),
            thinned_packs: FxHashSet::default(),
            effects: 0,
            effects_at_savepoint: 0,
        }
    }

    /// The namespace of a new shard.
    pub fn new(shard: ShardId) -> Namespace {
        let mut tree = Namespace::empty(shard);
        if shard == Ino::ROOT.origin() {
            let time = Timestamp::default();
            let settings =
                Settings { perm: 0o755, uid: 0, gid: 0, size: 0, atime: time, mtime: time, ctime: time };
            let root =
                Inode::new(Attr::new(Kind::Dir, &settings), Access::default(), Ino::ROOT, &Bytes::new());
            tree.insert(Ino::ROOT, root);
        }
        tree
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn usage(&self) -> Usage {
        Usage { tree_bytes: self.usage.tree_bytes + self.inodes.bytes() + self.birth_bytes, ..self.usage }
    }

    /// The part of its [`Usage::tree_bytes`] that a mere change of attributes can add to.
    pub fn attribute_bytes(&self) -> u64 {
        self.inodes.page_bytes() + self.birth_bytes
    }

    #[inline]
    pub fn contains(&self, ino: Ino) -> bool {
        self.inodes.contains(ino)
    }

    #[inline]
    pub fn get(&self, ino: Ino) -> Option<InodeRef<'_>> {
        self.inodes.get(ino)
    }

    #[inline]
    pub fn dir(&self, ino: Ino) -> Option<&Dir> {
        self.inodes.get(ino)?.dir()
    }

    /// Every inode, in an order that differs between replicas.
    pub fn iter(&self) -> impl Iterator<Item = (Ino, InodeRef<'_>)> {
        self.inodes.iter()
    }

    /// The same for a checkpoint. Equal inodes may be in unequal pages.
    pub fn inode_pages(&self) -> impl Iterator<Item = (u64, &InodePage)> {
        self.inodes.pages()
    }

    /// The same for equal inodes, whatever their pages are like.
    pub fn digest_of_inodes(&self) -> u64 {
        let mut bytes = Vec::new();
        self.inode_pages().fold(0, |sum, (number, page)| {
            bytes.clear();
            for (ino, inode) in inodes_in(number, page) {
                bytes.extend(ino.0.to_le_bytes());
                inode.encode_plainly(&mut bytes);
            }
            stable_hash(&bytes).wrapping_add(sum)
        })
    }

    /// Returns false if that page is here already, and the tree is then of no use.
    pub fn restore_inodes(&mut self, number: u64, page: InodePage) -> bool {
        inodes_in(number, &page).for_each(|(_, inode)| self.count_inode(&inode));
        self.inodes.restore(number, page)
    }

    /// Returns whether the inode is here.
    pub fn edit_access(&mut self, ino: Ino, edit: impl FnOnce(&mut Access)) -> bool {
        let Some(old) = self.get(ino).map(|inode| inode.access) else { return false };
        let mut new = old;
        edit(&mut new);
        if new != old {
            self.edit_header(ino, |inode| inode.access = new);
        }
        true
    }

    /// For an `edit` of the attributes or the access, which can be rolled back.
    #[inline]
    fn edit_header(&mut self, ino: Ino, edit: impl FnOnce(&mut Inode)) {
        self.inodes.edit(ino, |inode| {
            self.undo.push(|| Undo::Header(ino, inode.attr, inode.access));
            edit(inode)
        });
    }

    /// From here to [`commit`](Namespace::commit), every change can be [rolled back](Namespace::roll_back).
    pub fn savepoint(&mut self) {
        self.undo.open();
        self.trail.savepoint();
        (self.usage_at_savepoint, self.effects_at_savepoint) = (self.usage, self.effects);
    }

    pub fn commit(&mut self) {
        self.undo.discard();
    }

    pub fn roll_back(&mut self) {
        self.undo.unwind().for_each(|step| self.restore(step).expect("later steps have been undone"));
        (self.usage, self.effects) = (self.usage_at_savepoint, self.effects_at_savepoint);
        self.trail.roll_back();
    }

    /// A digest of the attributes that changes have left since the last call. Logs depend on it, so it may change only with the format.
    pub fn take_effects(&mut self) -> u64 {
        std::mem::take(&mut self.effects)
    }

    /// How the extents have changed since the last call. `None` the first time, or if that is too much to keep.
    pub fn take_trail(&mut self) -> Option<Vec<Reference>> {
        self.trail.take()
    }

    /// For bytes that files need in a place which their extents don't name.
    pub fn add_to_trail(&mut self, references: impl Iterator<Item = Reference>) {
        self.trail.note(references);
    }

    /// Keeps no trail until it is next taken.
    pub fn drop_trail(&mut self) {
        self.trail = Trail::default();
    }

    /// The resident packs of which a file may have lost bytes since the last call, in no fixed order.
    pub fn take_thinned_packs(&mut self) -> impl Iterator<Item = PackId> + use<> {
        std::mem::take(&mut self.thinned_packs).into_iter()
    }

    fn restore(&mut self, step: Undo) -> Option<()> {
        match step {
            Undo::Inode(ino, Some(inode)) => drop(self.keeping_exits(ino, |it| it.inodes.insert(ino, inode))),
            Undo::Inode(ino, None) => drop(self.keeping_exits(ino, |it| it.inodes.remove(ino))),
            Undo::Header(ino, attr, access) => {
                self.inodes.edit(ino, |inode| (inode.attr, inode.access) = (attr, access))?
            }
            Undo::Entry(place, target, attr) => {
                let undone = self.dir(place.dir)?.entries.get(&place.name);
                self.inodes.edit(place.dir, |inode| {
                    inode.attr = attr;
                    inode.dir_mut().map(|dir| dir.set_entry(&place.name, target))
                })??;
                self.on_entry_changed(place.dir, undone, target);
            }
            Undo::Parent(dir, parent) => {
                self.inodes.edit(dir, |it| it.dir_mut().map(|it| it.parent = parent))??
            }
            Undo::Extents(ino, range, old) => self.inodes.edit(ino, |inode| {
                inode.change_extents(|extents| {
                    extents.clear(range);
                    old.into_iter().for_each(|extent| extents.put(extent));
                })
            })?,
            Undo::Xattrs(ino, xattrs) => self.put_xattrs(ino, xattrs),
            Undo::Stamp(ino, volume) => self.stamps.set(ino, volume),
            Undo::Charge(ino, charge) => self.store_charge(ino, charge),
            Undo::Counted(charge, amount) => self.quotas.as_mut()?.count(&charge, -amount),
            Undo::Birth(ino, birth) => self.store_birth(ino, birth),
            Undo::Forward(dir, home) => self.set_forward(dir, home),
        }
        Some(())
    }

    /// Sets all times of the root directory, if that is on this shard.
    pub fn date_root(&mut self, time: Timestamp) {
        self.inodes
            .edit(Ino::ROOT, |Inode { attr, .. }| (attr.atime, attr.mtime, attr.ctime) = (time, time, time));
    }

    pub fn raise_ctime(&mut self, ino: Ino, ctime: Timestamp) {
        self.inodes.edit(ino, |inode| inode.attr.ctime = inode.attr.ctime.max(ctime));
    }

    /// Moves the times of a directory whose entries have just changed past any that were given for the change.
    pub fn postdate(&mut self, dir: Ino) {
        self.edit_header(dir, |inode| {
            inode.attr.ctime = inode.attr.ctime.next();
            inode.attr.mtime = inode.attr.ctime;
        });
    }

    /// Puts another version in the place of an inode, with the same entries, and counts the difference for its quotas.
    pub fn amend(&mut self, ino: Ino, inode: Inode) {
        let before = self.get(ino).map_or(Amount::NOTHING, |old| Amount::of(&old.attr));
        self.insert(ino, inode);
        self.recount(ino, || before);
    }

    /// Puts an inode in as it is, with no check.
    pub fn insert(&mut self, ino: Ino, inode: Inode) {
        self.count_inode(&inode);
        let old = self.inodes.insert(ino, inode);
        old.iter().for_each(|old| self.uncount(old));
        self.undo.push(|| Undo::Inode(ino, old));
    }

    /// Takes an inode out, with no check. Losing its last name does not do this: it may still be open.
    pub fn remove(&mut self, ino: Ino) {
        if let Some(old) = self.keeping_exits(ino, |it| it.inodes.remove(ino)) {
            note_effect(&mut self.effects, ino, &old);
            self.on_removed(ino, old);
        }
    }

    #[inline]
    fn on_removed(&mut self, ino: Ino, old: Inode) {
        self.uncount(&old);
        self.discharge(ino, &old.attr);
        self.undo.push(|| Undo::Inode(ino, Some(old)));
        if self.xattrs.get(ino.0).is_some() {
            self.put_xattrs(ino, Xattrs::default());
        }
        self.put_stamp(ino, None);
        self.put_birth(ino, None);
    }

    #[inline]
    fn count_inode(&mut self, inode: &Inode) {
        match inode.contents.small() {
            Some(only) => self.trail.gain([only]),
            None => self.trail.gain(inode.large_extents()),
        }
        self.usage.inodes += 1;
        self.usage.bytes = self.usage.bytes.wrapping_add(file_bytes(&inode.attr));
    }

    fn uncount(&mut self, inode: &Inode) {
        match inode.contents.small() {
            Some(only) => lose(&mut self.trail, &mut self.thinned_packs, || [only].into_iter()),
            None => lose(&mut self.trail, &mut self.thinned_packs, || inode.large_extents()),
        }
        self.usage.inodes -= 1;
        self.usage.bytes = self.usage.bytes.wrapping_sub(file_bytes(&inode.attr));
    }

    #[inline]
    pub fn xattrs(&self, ino: Ino) -> Xattrs {
        self.xattrs.get(ino.0).cloned().unwrap_or_default()
    }

    pub fn all_xattrs(&self) -> impl Iterator<Item = (Ino, &Xattrs)> {
        self.xattrs.iter().map(|(ino, xattrs)| (Ino(ino), xattrs))
    }

    pub fn set_xattrs(&mut self, ino: Ino, xattrs: &Xattrs, may_grow: bool) -> Result<(), InvalidChange> {
        require(self.contains(ino), InvalidChange::Missing(ino))?;
        require(may_grow || xattrs.bytes() <= self.xattrs(ino).bytes(), InvalidChange::OutOfRange(ino))?;
        check_xattrs(ino, xattrs)?;
        self.put_xattrs(ino, xattrs.clone());
        Ok(())
    }

    /// With no check.
    #[inline]
    pub fn put_xattrs(&mut self, ino: Ino, new: Xattrs) {
        let old = self.xattrs(ino);
        if old.is_empty() && new.is_empty() {
            return;
        }
        self.usage.tree_bytes = self.usage.tree_bytes + xattr_bytes(&new) - xattr_bytes(&old);
        Expiry::of(&old).inspect(|old| _ = Arc::make_mut(&mut self.expiries).remove(&(old.due, ino)));
        Expiry::of(&new).inspect(|new| _ = Arc::make_mut(&mut self.expiries).insert((new.due, ino)));
        let changes_charge_below = self.index_quota(ino, &old, &new);
        self.undo.push(|| Undo::Xattrs(ino, old));
        let store = |tree: &mut Namespace| match new.is_empty() {
            true => drop(tree.xattrs.remove(ino.0)),
            false => *tree.xattrs.get_or_default(ino.0) = new,
        };
        if changes_charge_below { self.keeping_exits(ino, store) } else { store(self) }
    }

    #[inline]
    pub fn volume(&self, ino: Ino) -> Option<Volume> {
        self.stamps.get(ino).copied()
    }

    pub fn stamp(&mut self, inodes: &[Ino], volume: Volume) -> Result<(), InvalidChange> {
        inodes.iter().try_for_each(|&ino| {
            require(self.contains(ino), InvalidChange::Missing(ino))?;
            self.put_stamp(ino, Some(volume));
            Ok(())
        })
    }

    /// With no check.
    #[inline]
    pub fn put_stamp(&mut self, ino: Ino, new: Option<Volume>) {
        let old = self.volume(ino);
        if old != new {
            self.undo.push(|| Undo::Stamp(ino, old));
            self.stamps.set(ino, new);
        }
    }

    /// Those that have no time yet come first.
    pub fn expiries(&self) -> impl Iterator<Item = (Option<Timestamp>, Ino)> {
        self.expiries_after(None)
    }

    pub fn expiries_after(
        &self,
        last: Option<(Option<Timestamp>, Ino)>,
    ) -> impl Iterator<Item = (Option<Timestamp>, Ino)> {
        self.expiries.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).copied()
    }

    pub fn stamp_pages(&self) -> impl Iterator<Item = (u64, &StampPage)> {
        self.stamps.0.iter()
    }

    pub fn restore_stamps(&mut self, number: u64, page: StampPage) {
        *self.stamps.0.get_or_default(number) = page;
    }

    pub fn forward(&self, dir: Ino) -> Option<ShardId> {
        self.forwards.get(dir.0).copied()
    }

    pub fn forwards(&self) -> impl Iterator<Item = (Ino, ShardId)> {
        self.forwards.iter().map(|(dir, &home)| (Ino(dir), home))
    }

    pub fn set_forward(&mut self, dir: Ino, home: Option<ShardId>) {
        self.undo.push(|| Undo::Forward(dir, self.forwards.get(dir.0).copied()));
        self.keeping_exits(dir, |tree| match home {
            Some(home) => *tree.forwards.get_or_default(dir.0) = home,
            None => drop(tree.forwards.remove(dir.0)),
        });
        if home.is_none() && !self.contains(dir) {
            self.charge_forward(dir, Charge::default());
        }
    }

    /// Takes out a directory that was born here and is now at `home`. Its forward keeps its charge.
    pub fn send_away(&mut self, dir: Ino, home: ShardId) {
        let charge = self.charge_of(dir);
        self.remove(dir);
        self.set_forward(dir, Some(home));
        self.charge_forward(dir, charge);
    }

    /// Makes an inode, held by the session that wrote `pack`, and gives it its first name.
    #[expect(clippy::too_many_arguments, reason = "they are the fields of one record")]
    pub fn create(
        &mut self,
        place: &Place,
        target: Target,
        time: Timestamp,
        settings: &Settings,
        edits: &[Edit],
        link: &Bytes,
        pack: PackId,
    ) -> Result<(), InvalidChange> {
        let is_nameless = place.is_nameless() && target.kind == Kind::File;
        require(is_nameless || place.name.is_entry(), InvalidChange::OutOfRange(place.dir))?;
        check_contents(target, settings, edits)?;
        require(link.len() <= MAX_LINK_BYTES, InvalidChange::OutOfRange(target.ino))?;
        require(!self.contains(target.ino), InvalidChange::Duplicate(target.ino))?;

        let access = Access { writer: pack.session, ..Access::default() };
        let mut inode = Inode::new(Attr::new(target.kind, settings), access, place.dir, link);
        if target.kind == Kind::File {
            inode.edit(edits, pack, |_, _| ());
            inode.attr.nlink = u32::from(!place.is_nameless());
        }
        let earlier_effects = self.effects;
        note_effect(&mut self.effects, target.ino, &inode);
        if !is_nameless {
            self.change_entry(place, None, Some(target), time)
                .inspect_err(|_| self.effects = earlier_effects)?;
        }
        self.insert(target.ino, inode);
        self.put_stamp(target.ino, self.volume(place.dir));
        self.charge_new(target.ino, place.dir);
        Ok(())
    }

    /// Unlinks and removes a file that has no other name, that `session` writes and that nobody else knows of. Nearly half of all
    /// changes are such, and this spares them the general way. Returns false, having changed nothing, if this one is not.
    pub fn remove_private(
        &mut self,
        session: SessionId,
        place: &Place,
        removed: Removal,
        time: Timestamp,
    ) -> bool {
        let Removal { target, retained } = removed;
        let Some(old) = self.get(target.ino).map(InodeRef::into_inode) else { return false };
        let Inode { mut attr, access, .. } = old;
        let is_private =
            access.writer == session && !access.is_known && attr.nlink == 1 && attr.kind == target.kind;
        let is_unlinked = is_private
            && !retained
            && target.kind != Kind::Dir
            && self.change_entry(place, Some(target), None, time).is_ok();
        if is_unlinked {
            // Its row is not packed or unpacked again only to be dropped. The general way notes both the unlinking and the removal.
            attr.unlinked(time);
            (0..2).for_each(|_| note_attr(&mut self.effects, target.ino, &attr, None));
            self.keeping_exits(target.ino, |it| it.inodes.discard(target.ino));
            self.on_removed(target.ino, old);
        }
        is_unlinked
    }

    /// Checks an [`Effect::Entry`], but for the form of its name, and applies it.
    fn change_entry(
        &mut self,
        place: &Place,
        was: Option<Target>,
        now: Option<Target>,
        time: Timestamp,
    ) -> Result<(), InvalidChange> {
        let &Place { dir: ino, ref name } = place;
        let change = |attr: &mut Attr, dir: &mut Dir| {
            require(attr.nlink > 0, InvalidChange::Removed(ino))?;
            require(dir.entries.exchange(name, was, now), InvalidChange::WrongEntry(ino))?;
            self.undo.push(|| Undo::Entry(place.clone(), was, *attr));
            was.inspect(|old| attr.entry_removed(old.kind, time));
            now.inspect(|new| attr.entry_added(new.kind, time));
            note_attr(&mut self.effects, ino, attr, Some(dir));
            Ok(())
        };
        self.inodes.edit_dir(ino, change).ok_or_else(|| match self.get(ino).map(|it| it.attr.nlink) {
            None => InvalidChange::Missing(ino),
            Some(0) => InvalidChange::Removed(ino),
            Some(_) => InvalidChange::WrongKind(ino),
        })??;
        self.on_entry_changed(ino, was, now);
        Ok(())
    }

    pub fn update(
        &mut self,
        ino: Ino,
        settings: &Settings,
        edits: &[Edit],
        pack: PackId,
    ) -> Result<(), InvalidChange> {
        let update = |inode: &mut Inode| {
            let old = inode.attr;
            check_contents(Target { ino, kind: old.kind }, settings, edits)?;
            require(old.kind == Kind::File || old.size == settings.size, InvalidChange::WrongKind(ino))?;

            self.undo.push(|| Undo::Header(ino, old, inode.access));
            inode.attr.set(settings);
            if old.kind == Kind::File {
                let gained = edits.iter().filter_map(|edit| edit.extent(pack));
                self.trail.gain(gained.filter(|_| !probe::planted(Bug::HideGainedExtents)));
                inode.edit(edits, pack, |extents, range| {
                    lose(&mut self.trail, &mut self.thinned_packs, || extents.within(range.clone()));
                    self.undo
                        .push(|| Undo::Extents(ino, range.clone(), extents.overlapping(range).collect()));
                });
                self.usage.bytes = self.usage.bytes.wrapping_sub(old.size).wrapping_add(settings.size);
            }
            note_effect(&mut self.effects, ino, inode);
            Ok(old)
        };
        let old = self.inodes.edit(ino, update).ok_or(InvalidChange::Missing(ino))??;
        self.recount(ino, || Amount::of(&old));
        if settings.atime != old.atime {
            self.keep_birth(ino, old.atime);
        }
        Ok(())
    }

    /// Changes a name, and nothing about the inodes that it points to.
    pub fn replace_entry(
        &mut self,
        place: &Place,
        was: Option<Target>,
        now: Option<Target>,
    ) -> Result<(), InvalidChange> {
        let time = self.get(place.dir).ok_or(InvalidChange::Missing(place.dir))?.attr.ctime.next();
        let entry = Effect::Entry { place, was, now, time };
        self.check_effect(&entry).map(|()| self.apply_effect(&entry, Access::NOBODY))
    }

    /// Whether `effect` is on an inode that is here, or moves one to or from this shard.
    pub fn concerns(&self, effect: &Effect<'_>) -> bool {
        match *effect {
            Effect::Relocated { dir, home, .. } => self.shard == home || self.shard == dir.origin(),
            _ => self.get(effect.subject()).is_some(),
        }
    }

    /// An effect that is out of scope may be on a directory that has arrived since, but on nothing that was born here and has stayed.
    fn check_scope(&self, change: &Change, scope: Scope) -> Result<(), InvalidChange> {
        scope.split(change).try_for_each(|(effect, is_ours)| {
            let (ino, is_here) = (effect.subject(), self.concerns(&effect));
            match is_ours {
                true => require(is_here, InvalidChange::Missing(ino)),
                false => require(!is_here || ino.origin() != self.shard, InvalidChange::LeftOut(ino)),
            }
        })
    }

    pub fn check(&self, change: &Change, scope: Scope) -> Result<(), InvalidChange> {
        check_shape(change, scope)?;
        if scope != Scope::Local {
            self.check_scope(change, scope)?;
        }
        scope.effects(change).try_for_each(|effect| self.check_effect(&effect))
    }

    /// Unlike [`check`](Namespace::check), this goes by directories that `change` does not touch, and others may bring more of those.
    /// `promised` gives the parents that a directory is to get in changes which can no longer be refused.
    pub fn check_for_cycle(
        &self,
        change: &Change,
        scope: Scope,
        promised: impl Fn(Ino) -> Vec<Ino>,
    ) -> Result<(), InvalidChange> {
        scope.effects(change).try_for_each(|effect| {
            let Effect::Renamed { target: Target { ino, kind: Kind::Dir }, from, to, .. } = effect else {
                return Ok(());
            };
            let (mut above, mut seen) = (vec![to], BTreeSet::from([from]));
            while let Some(dir) = above.pop().filter(|_| seen.len() <= MAX_ANCESTORS) {
                if seen.insert(dir) {
                    require(dir != ino, InvalidChange::Cycle(ino))?;
                    above.extend(promised(dir));
                    above.extend(self.dir(dir).map(|dir| dir.parent));
                }
            }
            Ok(())
        })
    }

    /// Applies this shard's part of a change that has just passed [`check`](Namespace::check).
    pub fn apply(&mut self, change: &Change, scope: Scope, session: SessionId) {
        scope.effects(change).for_each(|effect| self.apply_effect(&effect, session));
        if scope == Scope::Local {
            return;
        }
        for (place, target) in change.named() {
            if !self.contains(place.dir) {
                self.edit_access(target.ino, |access| access.is_remote = true);
            }
        }
    }

    fn check_effect(&self, effect: &Effect<'_>) -> Result<(), InvalidChange> {
        let ino = effect.subject();
        if matches!(*effect, Effect::Relocated { home, .. } if home == self.shard) {
            return require(!self.contains(ino), InvalidChange::Duplicate(ino));
        }
        let inode = self.get(ino).ok_or(InvalidChange::Missing(ino))?;
        let is_nameless = matches!(effect, Effect::Linked { is_first: true, .. });
        require((inode.attr.nlink == 0) == is_nameless, InvalidChange::Removed(ino))?;
        let is_a = |kind| require(inode.attr.kind == kind, InvalidChange::WrongKind(ino));
        let is_empty =
            || require(inode.dir().is_none_or(|dir| dir.entries.is_empty()), InvalidChange::NotEmpty(ino));
        match *effect {
            Effect::Entry { place, was, .. } => {
                require(place.name.is_entry(), InvalidChange::OutOfRange(ino))?;
                let dir = inode.dir().ok_or(InvalidChange::WrongKind(ino))?;
                require(dir.entries.get(&place.name) == was, InvalidChange::WrongEntry(ino))
            }
            Effect::Linked { target, .. } => is_a(target.kind),
            Effect::Unlinked { removed, .. } => is_a(removed.target.kind).and_then(|()| is_empty()),
            Effect::Renamed { target, from, .. } => {
                is_a(target.kind)?;
                require(inode.dir().is_none_or(|dir| dir.parent == from), InvalidChange::WrongEntry(from))
            }
            Effect::Relocated { entries, .. } => {
                let dir = inode.dir().ok_or(InvalidChange::WrongKind(ino))?;
                let stated = entries.iter().map(|(name, target)| (&name[..], *target));
                require(dir.entries.iter().eq(stated), InvalidChange::WrongEntry(ino))
            }
        }
    }

    fn apply_effect(&mut self, effect: &Effect<'_>, session: SessionId) {
        if let Effect::Relocated { dir, home, parent, attr, xattrs, entries } = *effect {
            if home == self.shard {
                let access = Access { writer: session, is_known: true, is_remote: true };
                let mut inode = Inode::new(*attr, access, parent, &Bytes::new());
                let arrived = inode.dir_mut().expect("checked to be a directory");
                entries.iter().for_each(|(name, target)| arrived.set_entry(name, Some(*target)));
                note_effect(&mut self.effects, dir, &inode);
                self.insert(dir, inode);
                if !probe::planted(Bug::RelocateWithoutXattrs) {
                    self.put_xattrs(dir, xattrs.clone());
                }
            } else if dir.origin() == self.shard {
                self.send_away(dir, home);
                for (_, target) in entries {
                    self.edit_access(target.ino, |access| access.is_remote = true);
                }
            }
            return;
        }
        if let Effect::Entry { place, was, now, time } = *effect {
            return self.change_entry(place, was, now, time).expect("it has been checked");
        }
        let ino = effect.subject();
        let apply = |inode: &mut Inode| {
            self.undo.push(|| Undo::Header(ino, inode.attr, inode.access));
            match *effect {
                Effect::Linked { time, .. } => inode.attr.linked(time),
                Effect::Unlinked { time, .. } => inode.attr.unlinked(time),
                Effect::Renamed { to, time, .. } => {
                    inode.attr.changed(time);
                    if let Some(dir) = inode.dir_mut() {
                        self.undo.push(|| Undo::Parent(ino, dir.parent));
                        dir.parent = to;
                    }
                }
                Effect::Entry { .. } | Effect::Relocated { .. } => unreachable!("handled above"),
            }
            note_effect(&mut self.effects, ino, inode);
            inode.attr
        };
        match (self.inodes.edit(ino, apply), effect) {
            (Some(_), Effect::Linked { is_first: true, .. }) => self.recount(ino, || Amount::NOTHING),
            (Some(attr), Effect::Unlinked { .. }) => self.recount(ino, || Amount::taken_by(&attr)),
            _ => {}
        }
    }
}

/// Every extent that a file loses passes through here.
#[inline]
fn lose<I: Iterator<Item = Extent>>(
    trail: &mut Trail,
    thinned: &mut FxHashSet<PackId>,
    extents: impl Fn() -> I,
) {
    trail.lose(extents());
    extents().filter(|it| it.pack.is_resident()).for_each(|it| _ = thinned.insert(it.pack));
}

#[inline]
fn note_effect(digest: &mut u64, ino: Ino, inode: &Inode) {
    note_attr(digest, ino, &inode.attr, inode.dir())
}

/// The products don't depend on each other, so this takes a few nanoseconds.
#[inline]
fn note_attr(digest: &mut u64, ino: Ino, attr: &Attr, dir: Option<&Dir>) {
    let Attr { kind, perm, uid, gid, nlink, size, atime, mtime, ctime } = *attr;
    let (parent, entries) = dir.map_or((0, 0), |dir| (dir.parent.0, dir.entries.len() as u64));
    let mode = u64::from(nlink) << 32 | u64::from(perm) << 16 | kind as u64;
    let [atime, mtime, ctime] = [atime, mtime, ctime].map(|it| it.0.cast_unsigned());
    let words =
        [ino.0, mode, u64::from(uid) << 32 | u64::from(gid), size, atime, mtime, ctime, parent, entries];
    let weighted = words.iter().zip(&WEIGHTS).map(|(word, weight)| word.wrapping_mul(*weight));
    *digest = weighted.fold(digest.rotate_left(23).wrapping_mul(MIXER), u64::wrapping_add);
}

fn require(condition: bool, otherwise: InvalidChange) -> Result<(), InvalidChange> {
    if condition { Ok(()) } else { Err(otherwise) }
}

fn file_bytes(attr: &Attr) -> u64 {
    if attr.kind == Kind::File { attr.size } else { 0 }
}

/// The checks that need no state, and that no single effect could make.
fn check_shape(change: &Change, scope: Scope) -> Result<(), InvalidChange> {
    match *change {
        Change::Exchange { sides: [(ref one, first), (ref other, second)], .. } => {
            require(one != other && first.ino != second.ino, InvalidChange::WrongEntry(other.dir))
        }
        Change::Link { target, .. } | Change::FirstLink { target, .. } => {
            require(target.kind != Kind::Dir, InvalidChange::WrongKind(target.ino))
        }
        Change::Unlink { .. } => Ok(()),
        Change::Rename { ref from, ref to, target, replaced, .. } => {
            require(from != to, InvalidChange::WrongEntry(to.dir))?;
            let Some(old) = replaced.map(|removal| removal.target) else { return Ok(()) };
            require(old.ino != target.ino, InvalidChange::WrongEntry(to.dir))?;
            require((old.kind == Kind::Dir) == (target.kind == Kind::Dir), InvalidChange::WrongKind(old.ino))
        }
        Change::Relocate { dir, home, attr, ref xattrs, ref entries, .. } => {
            check_xattrs(dir, xattrs)?;
            require(
                scope != Scope::Local && dir != Ino::ROOT && home != dir.origin(),
                InvalidChange::Missing(dir),
            )?;
            let are_names =
                entries.iter().all(|(name, _)| name.is_entry()) && entries.is_sorted_by(|a, b| a.0 < b.0);
            require(are_names, InvalidChange::OutOfRange(dir))?;
            let subdirs = entries.iter().filter(|(_, target)| target.kind == Kind::Dir).count();
            require(
                attr.kind == Kind::Dir && attr.nlink as usize == 2 + subdirs,
                InvalidChange::WrongKind(dir),
            )
        }
    }
}

fn check_xattrs(ino: Ino, xattrs: &Xattrs) -> Result<(), InvalidChange> {
    let is_name = |name: &[u8]| (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(&0);
    let is_sound = xattrs.bytes() <= MAX_XATTR_BYTES && xattrs.iter().all(|(name, _)| is_name(name));
    require(is_sound, InvalidChange::OutOfRange(ino))
}

fn check_contents(target: Target, settings: &Settings, edits: &[Edit]) -> Result<(), InvalidChange> {
    let is_file = target.kind == Kind::File;
    require(is_file || edits.is_empty(), InvalidChange::WrongKind(target.ino))?;
    let fits = |edit: &Edit| edit.extent(PackId::shared(0, 0)).is_none_or(|extent| extent.is_in_range());
    let in_range =
        settings.perm <= 0o7777 && (!is_file || settings.size <= MAX_FILE_BYTES) && edits.iter().all(fits);
    require(in_range, InvalidChange::OutOfRange(target.ino))
}
