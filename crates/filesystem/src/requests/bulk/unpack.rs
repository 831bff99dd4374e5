//! `deputy unpack`, which does what GNU `tar -x` does. The caller reads the archive, and sends its members.

use std::collections::BTreeMap;

use bytes::Bytes;
use deputy_client::{NewInode, Position, SetAttr, SetTime, Stat, op};
use deputy_proto::{Ino, Kind, Name, Place, Target, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Bulk, OpenFile};
use crate::errno::{Errno, Result};
use crate::host::Host;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Item<Data = Bytes> {
    Member(Member),
    /// Bytes of the last member, at this offset. What none covers is a hole.
    Data(u64, Data),
    /// The last member has no more.
    End,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub path: Bytes,
    pub kind: MemberKind,
    pub perm: u16,
    /// As the machine numbers them. They count only for a caller who may give files away.
    pub uid: u32,
    pub gid: u32,
    pub mtime: Timestamp,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum MemberKind {
    File {
        size: u64,
    },
    Dir,
    Symlink(Bytes),
    /// Another name for the file at this path.
    Link(Bytes),
    Special {
        kind: Kind,
        device: u32,
    },
}

struct Unpacker<'a, H: Host> {
    bulk: &'a Bulk<'a, H>,
    top: Ino,
    /// The directories on the way to the last member.
    trail: Vec<(Name, Ino)>,
    /// The file that is being written, and how far.
    file: Option<(Member, OpenFile<'a, H>, u64)>,
    /// They get their attributes at the end, since each new entry would change their times, and needs their permissions.
    dirs: BTreeMap<Ino, (Member, Option<u16>)>,
}

impl<H: Host> Bulk<'_, H> {
    pub async fn unpack(&self, top: Ino, items: impl Iterator<Item = Item>) {
        let mut unpacker = Unpacker { bulk: self, top, trail: Vec::new(), file: None, dirs: BTreeMap::new() };
        for item in items.take_while(|_| !self.is_stopped()) {
            unpacker.take(item).await;
        }
        for (&ino, (member, perm)) in &unpacker.dirs {
            self.conclude(unpacker.set_attributes(member, ino, *perm, None).await, || member.path.to_vec());
        }
    }
}

impl<H: Host> Unpacker<'_, H> {
    async fn take(&mut self, item: Item) {
        let bulk = self.bulk;
        let (path, outcome) = match (item, self.file.take()) {
            (Item::Member(member), _) => (member.path.clone(), self.begin(member).await),
            (Item::Data(offset, data), Some((member, file, _))) => {
                let (path, end) = (member.path.clone(), offset.saturating_add(data.len() as u64));
                let write = op::Write { handle: file.handle, position: Position::At(offset), data };
                let outcome = bulk.change(None, Some(file.stat.ino), write).await;
                self.file = outcome.is_ok().then_some((member, file, end));
                (path, outcome)
            }
            (Item::End, Some((member, file, end))) => {
                let hole = match member.kind {
                    MemberKind::File { size } if size != end => Some((&file, size)),
                    _ => None,
                };
                let outcome = self.set_attributes(&member, file.stat.ino, None, hole).await;
                bulk.announce_size(file.stat.ino).await;
                (member.path, outcome)
            }
            (_, None) => return,
        };
        bulk.conclude(outcome, || path.to_vec());
    }

    async fn begin(&mut self, member: Member) -> Result<()> {
        let (bulk, mut names) = (self.bulk, names_of(&member.path)?);
        let Some(name) = names.pop() else {
            return if member.kind == MemberKind::Dir {
                self.keep_dir(member, self.top).await
            } else {
                Err(Errno::ISDIR)
            };
        };
        let place = &Place { dir: self.make_way(names).await?, name };
        // Until it has its owners, the group and the others would be the wrong ones.
        let perm = member.perm & if bulk.can_give_away() { 0o700 } else { 0o777 };
        let (perm, inode) = match member.kind {
            MemberKind::File { .. } => {
                let file = self.replacing(place, || bulk.create(place, perm)).await?;
                self.file = Some((member, file, 0));
                return Ok(());
            }
            MemberKind::Link(ref path) => return self.link(path, place).await,
            MemberKind::Dir => match bulk.look_up(place).await? {
                Some(Target { ino, kind: Kind::Dir }) => return self.keep_dir(member, ino).await,
                _ => (perm | 0o700, NewInode::Dir),
            },
            MemberKind::Symlink(ref link) if link.is_empty() || link.contains(&0) => {
                return Err(Errno::INVAL);
            }
            MemberKind::Symlink(ref link) => (0o777, NewInode::Symlink(link.clone())),
            MemberKind::Special { kind, device } => (perm, NewInode::Special { kind, device: device.into() }),
        };
        let Stat { ino, attr, .. } = self.replacing(place, || bulk.make(place, perm, inode.clone())).await?;
        if attr.kind == Kind::Dir {
            let perm = attr.perm & (member.perm | !0o700);
            // A `chmod` by somebody outside its group would clear the setgid that it has inherited.
            self.dirs.insert(ino, (member, (perm != attr.perm).then_some(perm)));
            return Ok(());
        }
        self.set_attributes(&member, ino, None, None).await
    }

    async fn keep_dir(&mut self, member: Member, ino: Ino) -> Result<()> {
        self.bulk.require_uncovered(ino)?;
        let special = self.bulk.call(op::GetAttr { ino }).await?.attr.perm & !0o777;
        let perm = special | member.perm & 0o777 & !self.bulk.who.umask;
        self.dirs.insert(ino, (member, Some(perm)));
        Ok(())
    }

    /// Returns the directory that `names` lead to, and makes those that are missing.
    async fn make_way(&mut self, names: Vec<Name>) -> Result<Ino> {
        let known = self.trail.iter().zip(&names).take_while(|((known, _), name)| known == *name).count();
        self.trail.truncate(known);
        let mut dir = self.trail.last().map_or(self.top, |&(_, ino)| ino);
        for name in names.into_iter().skip(known) {
            let place = Place { dir, name };
            dir = match self.find(&place, true).await {
                Err(Errno::NOENT) => match self.bulk.make(&place, 0o777, NewInode::Dir).await {
                    Err(Errno::EXIST) => self.find(&place, true).await?,
                    made => made?.ino,
                },
                found => found?,
            };
            self.trail.push((place.name, dir));
        }
        Ok(dir)
    }

    async fn find(&self, place: &Place, is_dir: bool) -> Result<Ino> {
        match self.bulk.look_up(place).await?.ok_or(Errno::NOENT)? {
            Target { kind: Kind::Symlink, .. } if is_dir => Err(Errno::LOOP),
            Target { kind, .. } if is_dir && kind != Kind::Dir => Err(Errno::NOTDIR),
            Target { ino, .. } => self.bulk.require_uncovered(ino).and(Ok(ino)),
        }
    }

    async fn link(&self, path: &[u8], place: &Place) -> Result<()> {
        let (mut ino, mut names) = (self.top, names_of(path)?.into_iter());
        while let Some(name) = names.next() {
            ino = self.find(&Place { dir: ino, name }, names.len() > 0).await?;
        }
        match self.bulk.look_up(place).await? {
            Some(old) if old.ino == ino => Ok(()),
            _ => self.replacing(place, || self.bulk.link(ino, place)).await,
        }
    }

    /// Removes what is in the way of `make`. So no file that was there is written, and none that it links to.
    async fn replacing<T, F: Future<Output = Result<T>>>(
        &self,
        place: &Place,
        make: impl Fn() -> F,
    ) -> Result<T> {
        match make().await {
            Err(Errno::EXIST) => {}
            outcome => return outcome,
        }
        if let Some(old) = self.bulk.look_up(place).await? {
            self.bulk.unname(place, old).await?;
        }
        make().await
    }

    /// It gets `perm` unless it is given away. It may end in a `hole`.
    async fn set_attributes(
        &self,
        member: &Member,
        ino: Ino,
        perm: Option<u16>,
        hole: Option<(&OpenFile<'_, H>, u64)>,
    ) -> Result<()> {
        let (handle, size) = hole.map(|(file, size)| (file.handle, size)).unzip();
        let mut set = SetAttr { perm, size, mtime: Some(SetTime::At(member.mtime)), ..SetAttr::default() };
        let mut outcome = Ok(());
        if self.bulk.can_give_away() {
            set.perm = (!matches!(member.kind, MemberKind::Symlink(_))).then_some(member.perm & 0o7777);
            if self.bulk.is_mapped(member.uid, member.gid) {
                (set.uid, set.gid) = (Some(member.uid), Some(member.gid));
            } else {
                (set.perm, outcome) = (set.perm.map(|it| it & 0o1777), Err(Errno::OVERFLOW));
            }
        }
        match self.bulk.change(None, Some(ino), op::SetAttr { ino, handle, set }).await {
            // A later member has taken its place.
            Ok(_) | Err(Errno::STALE) => outcome,
            Err(errno) => Err(errno),
        }
    }
}

/// A leading slash is left out. `..` gives `EDOM`.
pub(super) fn names_of(path: &[u8]) -> Result<Vec<Name>> {
    let name = |name: &[u8]| match Name::new(name).filter(|_| path.len() < libc::PATH_MAX as usize) {
        _ if name == b".." => Err(Errno::DOM),
        Some(name) if name.is_entry() => Ok(name),
        Some(_) => Err(Errno::INVAL),
        None => Err(Errno::NAMETOOLONG),
    };
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")).map(name).collect()
}
