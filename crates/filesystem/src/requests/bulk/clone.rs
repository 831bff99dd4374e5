//! `deputy clone`, which does what `cp -a` does. The copies share the bytes that are in the object store.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use deputy_client::{
    Caller, Capability, NewInode, Piece, Position, SetAttr, SetTime, Sought, Stat, XattrChange, op,
};
use deputy_proto::{Attr, Entries, Ino, Kind, MAX_CHUNK_BYTES, OpenMode, Place, Target, Xattrs};
use futures_util::lock::Mutex;
use rustc_hash::FxHashMap;

use super::super::copies::share;
use super::super::pieces::{join, total_length};
use super::walk::Visitor;
use super::{Bulk, OpenFile};
use crate::errno::{Errno, Result};
use crate::host::Host;

struct Cloner<'a, H> {
    bulk: &'a Bulk<'a, H>,
    /// The top of the copy.
    target: Place,
    top: Cell<Option<Ino>>,
    /// The copies of files that have several names. Each is locked while it is made.
    linked: RefCell<FxHashMap<Ino, Rc<Mutex<Option<Ino>>>>>,
}

/// A copy that has yet to get its attributes.
struct Twin {
    original: Stat,
    copy: Stat,
}

impl<H: Host> Bulk<'_, H> {
    /// `target` must be free.
    pub async fn clone_tree(&self, source: Ino, target: Place) {
        if let Some(stat) = self.conclude(self.call(op::GetAttr { ino: source }).await, Vec::new) {
            let cloner =
                Cloner { bulk: self, target: target.clone(), top: None.into(), linked: RefCell::default() };
            self.walk(&cloner, None, target, Target { ino: source, kind: stat.attr.kind }).await;
        }
    }
}

impl<H: Host> Visitor for Cloner<'_, H> {
    /// Each may hold a chunk in memory.
    const WIDTH: usize = 64;
    type Dir = Option<Twin>;

    async fn visit(&self, parent: &Option<Twin>, place: &Place, target: Target) -> Result<()> {
        let (original, place) = self.find(parent, place, target.ino).await?;
        if original.attr.nlink <= 1 {
            return self.copy(original, &place).await.map(drop);
        }
        let first = Rc::clone(self.linked.borrow_mut().entry(original.ino).or_default());
        match &mut *first.lock().await {
            Some(copy) => self.bulk.link(*copy, &place).await,
            first => self.copy(original, &place).await.map(|copy| *first = Some(copy)),
        }
    }

    async fn enter(&self, parent: &Option<Twin>, place: &Place, dir: Ino) -> Result<(Option<Twin>, Entries)> {
        if self.top.get() == Some(dir) {
            return Err(Errno::DEADLK);
        }
        let (original, place) = self.find(parent, place, dir).await?;
        let twin = Twin { original, copy: self.bulk.make(&place, 0o700, NewInode::Dir).await? };
        self.top.update(|top| top.or(Some(twin.copy.ino)));
        match self.bulk.list(dir).await {
            Ok(entries) => Ok((Some(twin), entries)),
            Err(errno) => self.finish(&twin).await.and(Err(errno)),
        }
    }

    async fn leave(&self, twin: &Option<Twin>, _: &Place, _: Ino, _: bool) -> Result<()> {
        self.finish(twin.as_ref().expect("it has been entered")).await
    }
}

impl<H: Host> Cloner<'_, H> {
    /// Returns what was listed at `place`, and where its copy belongs. The lookup takes the permission to search.
    async fn find(&self, parent: &Option<Twin>, place: &Place, ino: Ino) -> Result<(Stat, Place)> {
        let Some(parent) = parent else {
            return Ok((self.bulk.call(op::GetAttr { ino }).await?, self.target.clone()));
        };
        match self.bulk.stat_at(place).await? {
            Some(it) if it.ino == ino || it.attr.kind != Kind::Dir => {
                self.bulk.require_uncovered(it.ino)?;
                Ok((it, Place { dir: parent.copy.ino, name: place.name.clone() }))
            }
            _ => Err(Errno::NOENT),
        }
    }

    async fn copy(&self, original: Stat, place: &Place) -> Result<Ino> {
        let (bulk, ino) = (self.bulk, original.ino);
        let (perm, inode) = match original.attr.kind {
            Kind::File => {
                return match self.clone_at_once(&original, place).await? {
                    Some(copy) => Ok(copy),
                    None => Box::pin(self.copy_file(ino, place)).await,
                };
            }
            Kind::Symlink => (0o777, NewInode::Symlink(bulk.call(op::ReadLink { ino }).await?)),
            kind => (0o600, NewInode::Special { kind, device: original.attr.size }),
        };
        let copy = bulk.make(place, perm, inode).await?;
        self.finish(&Twin { original, copy }).await.and(Ok(copy.ino))
    }

    /// One call does for most files.
    async fn clone_at_once(&self, original: &Stat, place: &Place) -> Result<Option<Ino>> {
        if original.attr.perm > 0o777 {
            return Ok(None);
        }
        let (attr, set) = (original.attr.into(), self.settings(&original.attr, None).into());
        let call = op::CloneFile { original: original.ino, attr, place: place.clone(), set };
        self.bulk.change(Some(place), None, call).await
    }

    async fn copy_file(&self, ino: Ino, place: &Place) -> Result<Ino> {
        let bulk = self.bulk;
        let opened = bulk.call(op::Open { ino, mode: OpenMode::READ }).await?;
        let from = OpenFile { host: &bulk.fs.host, handle: opened.handle, stat: opened.stat };
        let (to, size) = (bulk.create(place, 0o600).await?, from.stat.attr.size);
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
        self.finish(&Twin { original: from.stat, copy: to.stat }).await.and(Ok(ino))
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

    async fn finish(&self, Twin { original, copy }: &Twin) -> Result<()> {
        let (bulk, ino) = (self.bulk, copy.ino);
        // A change of the owners would take the capabilities away.
        let changes = self.xattr_changes(original.ino, copy).await?;
        let (last, first): (Vec<_>, _) = changes.into_iter().partition(|it| it.name == Xattrs::CAPABILITIES);
        self.change_xattrs(ino, first).await?;
        let set = self.settings(&original.attr, Some(copy.attr.gid));
        bulk.change(None, Some(ino), op::SetAttr { ino, handle: None, set }).await?;
        self.change_xattrs(ino, last).await
    }

    async fn change_xattrs(&self, ino: Ino, changes: Vec<XattrChange>) -> Result<()> {
        for change in changes {
            self.bulk.change(None, Some(ino), op::ChangeXattr { ino, change }).await?;
        }
        Ok(())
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
