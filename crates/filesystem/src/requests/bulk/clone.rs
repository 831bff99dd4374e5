//! `deputy clone`, which does what `cp -a` does. The copies share the bytes that are in the object store.

use std::cell::RefCell;
use std::rc::Rc;

use deputy_client::{
    Caller, Capability, Limits, NewInode, Piece, Position, SetAttr, SetTime, Sought, Stat, XattrChange, op,
};
use deputy_proto::{Attr, Entries, Ino, Kind, MAX_CHUNK_BYTES, OpenMode, Place, Target, Timestamp, Xattrs};
use futures_util::lock::Mutex;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;

use super::super::copies::share;
use super::super::pieces::{join, total_length};
use super::walk::Visitor;
use super::{Bulk, OpenFile};
use crate::errno::{Errno, Result};
use crate::host::Host;

/// What a published version of a cache says about itself. No copy gets it.
pub(super) const ENTRIES_XATTR: &[u8] = b"trusted.deputy.entries";

/// Each inode of a copy, with the size and mtime that it was left with, if it was finished.
pub(super) type Made = FxHashMap<Ino, Option<(u64, Timestamp)>>;

/// What a clone has done.
pub struct Cloned {
    /// The top of the copy.
    pub(super) target: Place,
    /// Its number, if it is a directory.
    pub(super) top: Option<Ino>,
    pub(super) made: Made,
    /// The original's directories, as they were when they were copied.
    listings: Vec<(Ino, Entries)>,
}

impl Cloned {
    /// How many it has listed.
    pub(super) fn entries(&self) -> usize {
        self.listings.iter().map(|(_, entries)| entries.len()).sum()
    }
}

/// What has been done to an original's directories since they were copied or made.
#[derive(Clone, Copy, Default)]
pub struct Inspection {
    /// A name that the clone has listed is gone.
    pub has_shrunk: bool,
    /// When one of them last gained or lost an entry. A clone's don't count, since it sets their mtimes afterwards.
    pub changed_at: Option<Timestamp>,
}

struct Cloner<'a, H> {
    /// For the original. Like a program that has gone into a directory, it copies that to its end wherever that is moved.
    bulk: &'a Bulk<'a, H>,
    cloned: RefCell<Cloned>,
    /// What the top gets before its entries.
    quota: Option<Limits>,
    /// The copies of files that have several names. Each is locked while it is made.
    linked: RefCell<FxHashMap<Ino, Rc<Mutex<Option<Ino>>>>>,
}

/// A copy that has yet to get its attributes.
struct Twin {
    original: Stat,
    copy: Stat,
}

/// A directory of the copy, and the command as it is in there.
struct Within<'a, H> {
    twin: Twin,
    to: Bulk<'a, H>,
}

impl<H: Host> Bulk<'_, H> {
    /// `target` must be free. If it is to be a directory, it gets the `quota`, which asks for no permission.
    pub async fn clone_tree(&self, source: Ino, target: Place, quota: Option<Limits>) -> Cloned {
        let cloned =
            Cloned { target: target.clone(), top: None, made: Made::default(), listings: Vec::new() }.into();
        let cloner = Cloner { bulk: self, cloned, quota, linked: RefCell::default() };
        if let Some(stat) = self.conclude(self.call(op::GetAttr { ino: source }).await, Vec::new) {
            self.walk(&cloner, None, target, Target { ino: source, kind: stat.attr.kind }).await;
        }
        cloner.cloned.into_inner()
    }

    pub async fn inspect_original(&self, cloned: &Cloned) -> Result<Inspection> {
        let inspect = async |&(dir, ref listed): &(Ino, Entries)| {
            let look = async {
                let entries = self.call_as(Caller::default(), op::List { dir }).await?.entries;
                Ok((entries, self.call_as(Caller::default(), op::GetAttr { ino: dir }).await?.attr))
            };
            match look.await {
                Ok((entries, attr)) => Ok(Inspection {
                    has_shrunk: attr.nlink == 0 || listed.iter().any(|(name, _)| entries.get(name).is_none()),
                    changed_at: (attr.mtime == attr.ctime).then_some(attr.ctime),
                }),
                Err(Errno::NOENT | Errno::STALE) => Ok(Inspection { has_shrunk: true, changed_at: None }),
                Err(errno) => Err(errno),
            }
        };
        let merge = async |all: Inspection, one: Inspection| {
            let changed_at = all.changed_at.max(one.changed_at);
            Ok(Inspection { has_shrunk: all.has_shrunk || one.has_shrunk, changed_at })
        };
        let each = stream::iter(&cloned.listings).map(inspect).buffer_unordered(Cloner::<H>::WIDTH);
        each.try_fold(Inspection::default(), merge).await
    }
}

impl<'a, H: Host> Visitor for Cloner<'a, H> {
    /// Each may hold a chunk in memory.
    const WIDTH: usize = 64;
    type Dir = Option<Within<'a, H>>;

    async fn visit(&self, parent: &Self::Dir, place: &Place, target: Target) -> Result<()> {
        let (original, to, place) = self.find(parent, place, target).await?;
        if original.attr.nlink <= 1 {
            return self.copy(original, to, &place).await.map(drop);
        }
        let first = Rc::clone(self.linked.borrow_mut().entry(original.ino).or_default());
        match &mut *first.lock().await {
            Some(copy) => to.link(*copy, &place).await,
            first => self.copy(original, to, &place).await.map(|copy| *first = Some(copy)),
        }
    }

    async fn enter(&self, parent: &Self::Dir, place: &Place, dir: Ino) -> Result<(Self::Dir, Entries)> {
        if self.cloned.borrow().top == Some(dir) {
            return Err(Errno::DEADLK);
        }
        let (original, above, place) = self.find(parent, place, Target { ino: dir, kind: Kind::Dir }).await?;
        let copy = above.make(&place, 0o700, NewInode::Dir).await?;
        self.note_made(copy.ino, None);
        let within = Within { twin: Twin { original, copy }, to: above.down(&place, copy.ino) };
        if parent.is_none() {
            self.cloned.borrow_mut().top = Some(copy.ino);
            if let Some(limits) = self.quota {
                within.to.set_quota(copy.ino, limits).await?;
            }
        }
        match self.bulk.list(dir).await {
            Ok(entries) => {
                self.cloned.borrow_mut().listings.push((dir, entries.clone()));
                Ok((Some(within), entries))
            }
            Err(errno) => {
                // The entry fails either way.
                let _ = self.finish(&within.twin, &within.to).await;
                Err(errno)
            }
        }
    }

    async fn leave(&self, within: &Self::Dir, _: &Place, _: Ino, _: bool) -> Result<()> {
        let Within { twin, to } = within.as_ref().expect("it has been entered");
        self.finish(twin, to).await
    }
}

impl<'a, H: Host> Cloner<'a, H> {
    /// Returns what is at `place`, and where its copy belongs. The lookup takes the permission to search.
    ///
    /// Another file may have taken a `listed` file's name. A directory is entered by its number, so that must be the same.
    async fn find<'p>(
        &'p self,
        parent: &'p Option<Within<'a, H>>,
        place: &Place,
        listed: Target,
    ) -> Result<(Stat, &'p Bulk<'a, H>, Place)> {
        let Some(Within { twin, to }) = parent else {
            let original = self.bulk.call(op::GetAttr { ino: listed.ino }).await?;
            return Ok((original, self.bulk, self.cloned.borrow().target.clone()));
        };
        match self.bulk.stat_at(place).await? {
            Some(it) if it.ino == listed.ino || ![it.attr.kind, listed.kind].contains(&Kind::Dir) => {
                self.bulk.require_uncovered(it.ino)?;
                Ok((it, to, Place { dir: twin.copy.ino, name: place.name.clone() }))
            }
            _ => Err(Errno::NOENT),
        }
    }

    /// It has been `finished` as a copy of that.
    fn note_made(&self, copy: Ino, finished: Option<&Attr>) {
        self.cloned.borrow_mut().made.insert(copy, finished.map(|it| (it.size, it.mtime)));
    }

    async fn copy(&self, original: Stat, to: &Bulk<'a, H>, place: &Place) -> Result<Ino> {
        let ino = original.ino;
        let (perm, inode) = match original.attr.kind {
            Kind::File => {
                return match self.clone_at_once(&original, to, place).await? {
                    Some(copy) => Ok(copy),
                    None => Box::pin(self.copy_file(ino, to, place)).await,
                };
            }
            Kind::Symlink => (0o777, NewInode::Symlink(self.bulk.call(op::ReadLink { ino }).await?)),
            kind => (0o600, NewInode::Special { kind, device: original.attr.size }),
        };
        let copy = to.make(place, perm, inode).await?;
        self.note_made(copy.ino, None);
        self.finish(&Twin { original, copy }, to).await.and(Ok(copy.ino))
    }

    /// One call does for most files.
    async fn clone_at_once(&self, original: &Stat, to: &Bulk<'a, H>, place: &Place) -> Result<Option<Ino>> {
        if original.attr.perm > 0o777 {
            return Ok(None);
        }
        let (attr, set) = (original.attr.into(), self.settings(&original.attr, None).into());
        let call = op::CloneFile { original: original.ino, attr, place: place.clone(), set };
        let copy = to.change(Some(place), None, call).await?;
        Ok(copy.inspect(|&copy| self.note_made(copy, Some(&original.attr))))
    }

    async fn copy_file(&self, ino: Ino, within: &Bulk<'a, H>, place: &Place) -> Result<Ino> {
        let bulk = self.bulk;
        let opened = bulk.call(op::Open { ino, mode: OpenMode::READ }).await?;
        let from = OpenFile { host: &bulk.fs.host, handle: opened.handle, stat: opened.stat };
        let (to, size) = (within.create(place, 0o600).await?, from.stat.attr.size);
        self.note_made(to.stat.ino, None);
        let (mut offset, mut written) = (0, 0);
        while offset < size {
            let Some(data) =
                bulk.call(op::Seek { handle: from.handle, offset, sought: Sought::Data }).await?
            else {
                break;
            };
            let read = |len| op::Read { handle: from.handle, offset: data, len, fills_pages: false };
            let call = |call| bulk.change(None, Some(to.stat.ino), call);
            let len = match share(&read(u32::MAX), (to.handle, data), call).await? {
                Some(len) => {
                    written = data + len;
                    len
                }
                None => {
                    let rest_of_chunk = MAX_CHUNK_BYTES - (data % u64::from(MAX_CHUNK_BYTES)) as u32;
                    let pieces = bulk.call(read(rest_of_chunk)).await?;
                    written = self.write(&to, data, &pieces).await?.unwrap_or(written);
                    total_length(&pieces)
                }
            };
            // The original has been cut short.
            offset = if len == 0 { size } else { data + len };
        }
        let ino = to.stat.ino;
        if written != size {
            let set = SetAttr { size: Some(size), ..SetAttr::default() };
            bulk.change(None, Some(ino), op::SetAttr { ino, handle: Some(to.handle), set }).await?;
        }
        bulk.announce_size(ino).await;
        self.finish(&Twin { original: from.stat, copy: to.stat }, within).await.and(Ok(ino))
    }

    /// Leaves the holes out. Returns where the last bytes end.
    async fn write(&self, to: &OpenFile<'_, H>, mut offset: u64, pieces: &[Piece]) -> Result<Option<u64>> {
        let mut written = None;
        for run in pieces.chunk_by(|a, b| matches!((a, b), (Piece::Bytes(_), Piece::Bytes(_)))) {
            let position = Position::At(offset);
            offset += total_length(run);
            if let [Piece::Bytes(_), ..] = run {
                let write = op::Write { handle: to.handle, position, data: join(run.to_vec()) };
                self.bulk.change(None, Some(to.stat.ino), write).await?;
                written = Some(offset);
            }
        }
        Ok(written)
    }

    /// What the caller may not keep of the owners is passed over, and takes setuid and setgid with it.
    fn settings(&self, original: &Attr, gid_of_copy: Option<u32>) -> SetAttr {
        let (bulk, &Attr { kind, perm, uid, gid, atime, mtime, .. }) = (self.bulk, original);
        let gives = bulk.can_give_away() && bulk.is_mapped(uid, gid);
        let is_member =
            gid == bulk.who.gid || bulk.who.credentials.groups.iter().flatten().any(|&it| it == gid);
        let (uid, gid) = ((gives || uid == bulk.who.uid).then_some(uid), (gives || is_member).then_some(gid));
        let keeps_owners = uid.is_some() && gid.or(gid_of_copy) == Some(original.gid);
        let harmless = if kind == Kind::Dir { 0o1777 } else { 0o777 };
        let perm = (kind != Kind::Symlink).then_some(if keeps_owners { perm } else { perm & harmless });
        let [atime, mtime] = [atime, mtime].map(|it| Some(SetTime::At(it)));
        SetAttr { perm, uid, gid, size: None, atime, mtime }
    }

    async fn finish(&self, Twin { original, copy }: &Twin, to: &Bulk<'a, H>) -> Result<()> {
        let ino = copy.ino;
        // A change of the owners would take the capabilities away.
        let changes = self.xattr_changes(original.ino, copy).await?;
        let (last, first): (Vec<_>, _) = changes.into_iter().partition(|it| it.name == Xattrs::CAPABILITIES);
        to.change_xattrs(ino, first).await?;
        let set = self.settings(&original.attr, Some(copy.attr.gid));
        to.change(None, Some(ino), op::SetAttr { ino, handle: None, set }).await?;
        self.note_made(ino, Some(&original.attr));
        to.change_xattrs(ino, last).await
    }

    /// The copy loses the ACLs that it has inherited.
    async fn xattr_changes(&self, original: Ino, copy: &Stat) -> Result<Vec<XattrChange>> {
        let (bulk, ino) = (self.bulk, copy.ino);
        let get = |ino| bulk.call_as(Caller::default(), op::GetXattrs { ino });
        let (wanted, can_read) = match bulk.call(op::GetXattrs { ino: original }).await {
            Err(Errno::ACCESS) => (get(original).await?, false),
            wanted => (wanted?, true),
        };
        let may_have_any = copy.attr.kind == Kind::Dir || copy.acl != Default::default();
        let inherited = if may_have_any { get(ino).await? } else { Xattrs::default() };
        let removed =
            inherited.iter().filter(|(name, _)| wanted.get(name).is_none()).map(|(name, _)| (name, None));
        let is_permitted = |name: &[u8]| match name.starts_with(Xattrs::OF_USERS) {
            true => can_read,
            false if name == ENTRIES_XATTR => false,
            false => Xattrs::is_acl(name) || bulk.has_on_machine(Capability::SysAdmin),
        };
        let set =
            wanted.iter().filter(|(name, _)| is_permitted(name)).map(|(name, value)| (name, Some(value)));
        let mut changes = Vec::from_iter(removed.chain(set).map(|(name, value)| XattrChange {
            name: name.clone(),
            value: value.cloned(),
            must_exist: None,
            drops_setgid: false,
        }));
        // An ACL can take away the permission to set the others.
        changes.sort_by_key(|it| Xattrs::is_acl(&it.name));
        Ok(changes)
    }
}

impl<H: Host> Bulk<'_, H> {
    async fn change_xattrs(&self, ino: Ino, changes: Vec<XattrChange>) -> Result<()> {
        for change in changes {
            self.change(None, Some(ino), op::ChangeXattr { ino, change }).await?;
        }
        Ok(())
    }
}
