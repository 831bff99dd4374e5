//! `deputy unpack`, which does what GNU `tar -x` does. The caller reads the archive, and sends its members.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use deputy_client::{NewInode, Position, Route, SetAttr, SetTime, Stat, op};
use deputy_proto::{Ino, Kind, Name, Place, Target, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Bulk, OpenFile};
use crate::errno::{Errno, Result};
use crate::host::Host;

/// In one path, as in Linux.
const MAX_LINKS_FOLLOWED: usize = 40;
/// For one member. Each takes another's change of its name or its path at that very moment.
const ATTEMPTS: usize = 16;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Item<Data = Bytes> {
    Member(Member),
    /// Bytes of the last member, at this offset. What none covers is a hole.
    Data(u64, Data),
    /// The last member has no more.
    End,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub path: Bytes,
    pub kind: MemberKind,
    pub perm: u16,
    /// As the machine numbers them. They count only for a caller who may give files away.
    pub uid: u32,
    pub gid: u32,
    pub mtime: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// The directories that were last gone through, each with the route to it. A call fails as stale if that no longer holds.
    trail: Vec<(Name, Route)>,
    /// The file that is being written, and how far.
    file: Option<(Member, OpenFile<'a, H>, u64)>,
    /// They get their attributes at the end, since each new entry would change their times, and needs their permissions.
    dirs: BTreeMap<Ino, Unfinished>,
}

/// A directory that has yet to get its attributes.
struct Unfinished {
    member: Member,
    perm: Option<u16>,
    route: Route,
}

impl<H: Host> Bulk<'_, H> {
    pub async fn unpack(&self, top: Ino, items: impl Iterator<Item = Item>) {
        let mut unpacker = Unpacker { bulk: self, top, trail: Vec::new(), file: None, dirs: BTreeMap::new() };
        for item in items.take_while(|_| !self.is_stopped()) {
            unpacker.take(item).await;
        }
        // A directory's new mode may keep the caller from those below it.
        unpacker.trail.clear();
        let mut dirs = Vec::from_iter(unpacker.dirs);
        dirs.sort_by_cached_key(|(_, dir)| Reverse(dir.route.names().count()));
        for (ino, Unfinished { member, perm, route }) in dirs {
            let outcome = self.along(route).set_attributes(&member, ino, perm, None).await;
            self.conclude(outcome, || member.path.to_vec());
        }
        self.report_stop();
    }
}

impl<'a, H: Host> Unpacker<'a, H> {
    async fn take(&mut self, item: Item) {
        let bulk = self.bulk;
        let (path, outcome) = match (item, self.file.take()) {
            (Item::Member(member), _) => (member.path.clone(), self.begin(&member).await),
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
                let outcome = bulk.set_attributes(&member, file.stat.ino, None, hole).await;
                bulk.announce_size(file.stat.ino).await;
                (member.path, outcome)
            }
            (_, None) => return,
        };
        bulk.conclude(outcome, || path.to_vec());
    }

    /// It follows the member's path anew if others change that meanwhile, as each of tar's calls does.
    async fn begin(&mut self, member: &Member) -> Result<()> {
        for _ in 1..ATTEMPTS {
            match self.try_to_begin(member).await {
                Err(Errno::STALE | Errno::NOENT | Errno::EXIST) if !self.bulk.is_stopped() => {
                    self.trail.clear()
                }
                outcome => return outcome,
            }
        }
        self.try_to_begin(member).await
    }

    async fn try_to_begin(&mut self, member: &Member) -> Result<()> {
        let mut names = names_of(&member.path)?;
        let Some(name) = names.pop() else {
            return if member.kind == MemberKind::Dir {
                self.keep_dir(member, self.bulk, self.top).await
            } else {
                Err(Errno::ISDIR)
            };
        };
        let (bulk, dir) = &self.go_to(names, true).await?;
        let place = &Place { dir: *dir, name };
        // Until it has its owners, the group and the others would be the wrong ones.
        let perm = member.perm & if bulk.can_give_away() { 0o700 } else { 0o777 };
        let (perm, inode) = match member.kind {
            MemberKind::File { .. } => {
                let file = self.replacing(bulk, place, || bulk.create(place, perm)).await?;
                self.file = Some((member.clone(), file, 0));
                return Ok(());
            }
            MemberKind::Link(ref path) => return self.link(path, bulk, place).await,
            MemberKind::Dir => return self.begin_dir(member, bulk, place, perm | 0o700).await,
            MemberKind::Symlink(ref link) if link.is_empty() || link.contains(&0) => {
                return Err(Errno::INVAL);
            }
            MemberKind::Symlink(ref link) => (0o777, NewInode::Symlink(link.clone())),
            MemberKind::Special { kind, device } => (perm, NewInode::Special { kind, device: device.into() }),
        };
        let made = self.replacing(bulk, place, || bulk.make(place, perm, inode.clone())).await?;
        bulk.set_attributes(member, made.ino, None, None).await
    }

    /// It never removes a directory, which another command may have only just made.
    async fn begin_dir(
        &mut self,
        member: &Member,
        bulk: &Bulk<'a, H>,
        place: &Place,
        perm: u16,
    ) -> Result<()> {
        match bulk.look_up(place).await? {
            Some(Target { ino, kind: Kind::Dir }) => {
                return self.keep_dir(member, &bulk.down(place, ino), ino).await;
            }
            Some(old) => match bulk.unname(place, old).await {
                Err(Errno::ISDIR) => return Err(Errno::EXIST),
                outcome => outcome?,
            },
            None => {}
        }
        let Stat { ino, attr, .. } = bulk.make(place, perm, NewInode::Dir).await?;
        // A `chmod` by somebody outside its group would clear the setgid that it has inherited.
        let perm = Some(attr.perm & (member.perm | !0o700)).filter(|&perm| perm != attr.perm);
        let route = bulk.route.down(place.clone(), ino);
        self.dirs.insert(ino, Unfinished { member: member.clone(), perm, route });
        Ok(())
    }

    /// `within` is in the directory `ino`.
    async fn keep_dir(&mut self, member: &Member, within: &Bulk<'a, H>, ino: Ino) -> Result<()> {
        within.require_uncovered(ino)?;
        let special = self.bulk.call(op::GetAttr { ino }).await?.attr.perm & !0o777;
        let perm = Some(special | member.perm & 0o777 & !within.who.umask);
        self.dirs.insert(ino, Unfinished { member: member.clone(), perm, route: within.route.clone() });
        Ok(())
    }

    /// Returns the directory that `names` lead to, and the command as it is in there. If it `makes_way`, it makes those of them that are missing.
    ///
    /// It follows a symbolic link only while that stays below the top, and gives `ELOOP` for any other.
    async fn go_to(&mut self, names: Vec<Name>, makes_way: bool) -> Result<(Bulk<'a, H>, Ino)> {
        // The next is the last. `None` is a step up.
        let mut steps = Vec::from_iter(names.into_iter().rev().map(|name| Some((name, makes_way))));
        let (mut depth, mut links) = (0_usize, 0);
        while let Some(step) = steps.pop() {
            let Some((name, may_make)) = step else {
                depth = depth.checked_sub(1).ok_or(Errno::LOOP)?;
                continue;
            };
            if self.trail.get(depth).is_none_or(|(known, _)| *known != name) {
                let (bulk, dir) = self.end_trail(depth);
                let place = Place { dir, name };
                match bulk.find(&place, may_make).await? {
                    Target { ino, kind: Kind::Dir } => {
                        self.trail.push((place.name.clone(), bulk.route.down(place, ino)))
                    }
                    Target { ino, kind: Kind::Symlink } if links < MAX_LINKS_FOLLOWED => {
                        let more = self.follow(place.dir, ino).await?;
                        steps.extend(more.into_iter().rev().map(|step| step.map(|name| (name, false))));
                        links += 1;
                        continue;
                    }
                    Target { kind: Kind::Symlink, .. } => return Err(Errno::LOOP),
                    _ => return Err(Errno::NOTDIR),
                }
            }
            depth += 1;
        }
        Ok(self.end_trail(depth))
    }

    /// Returns the directory at that `depth`.
    fn end_trail(&mut self, depth: usize) -> (Bulk<'a, H>, Ino) {
        self.trail.truncate(depth);
        let route = self.trail.last().map(|(_, route)| route.clone()).unwrap_or_default();
        let dir = route.end().unwrap_or(self.top);
        (self.bulk.along(route), dir)
    }

    /// The steps that the link `ino` in `dir` stands for. A stranger's in a sticky directory is refused, as by `protected_symlinks`.
    async fn follow(&self, dir: Ino, ino: Ino) -> Result<Vec<Option<Name>>> {
        let dir = self.bulk.call(op::GetAttr { ino: dir }).await?.attr;
        let owner = self.bulk.call(op::GetAttr { ino }).await?.attr.uid;
        if dir.perm & 0o1002 == 0o1002 && ![self.bulk.who.uid, dir.uid].contains(&owner) {
            return Err(Errno::ACCESS);
        }
        let path = self.bulk.call(op::ReadLink { ino }).await?;
        if path.starts_with(b"/") { Err(Errno::LOOP) } else { steps_of(&path).collect() }
    }

    async fn link(&mut self, path: &[u8], bulk: &Bulk<'a, H>, place: &Place) -> Result<()> {
        let mut names = names_of(path)?;
        let name = names.pop().ok_or(Errno::PERM)?;
        let (from, dir) = self.go_to(names, false).await?;
        let ino = from.find(&Place { dir, name }, false).await?.ino;
        match bulk.look_up(place).await? {
            Some(old) if old.ino == ino => Ok(()),
            _ => self.replacing(bulk, place, || bulk.link(ino, place)).await,
        }
    }

    /// Removes what is in the way of `make`. So no file that was there is written, and none that it links to.
    async fn replacing<T, F: Future<Output = Result<T>>>(
        &mut self,
        bulk: &Bulk<'a, H>,
        place: &Place,
        make: impl Fn() -> F,
    ) -> Result<T> {
        match make().await {
            Err(Errno::EXIST) => {}
            outcome => return outcome,
        }
        if let Some(old) = bulk.look_up(place).await? {
            bulk.unname(place, old).await?;
            self.dirs.remove(&old.ino);
        }
        make().await
    }
}

impl<H: Host> Bulk<'_, H> {
    /// If it `may_make` a directory there, it does so unless something has that place.
    async fn find(&self, place: &Place, may_make: bool) -> Result<Target> {
        let target = match self.look_up(place).await? {
            None if may_make => match self.make(place, 0o777, NewInode::Dir).await {
                Err(Errno::EXIST) => self.look_up(place).await?,
                made => Some(Target { ino: made?.ino, kind: Kind::Dir }),
            },
            found => found,
        };
        let target = target.ok_or(Errno::NOENT)?;
        self.require_uncovered(target.ino).and(Ok(target))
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
        if self.can_give_away() {
            set.perm = (!matches!(member.kind, MemberKind::Symlink(_))).then_some(member.perm & 0o7777);
            if self.is_mapped(member.uid, member.gid) {
                (set.uid, set.gid) = (Some(member.uid), Some(member.gid));
            } else {
                (set.perm, outcome) = (set.perm.map(|it| it & 0o1777), Err(Errno::OVERFLOW));
            }
        }
        self.change(None, Some(ino), op::SetAttr { ino, handle, set }).await.and(outcome)
    }
}

/// A leading slash is left out. `..` gives `EDOM`.
pub(super) fn names_of(path: &[u8]) -> Result<Vec<Name>> {
    steps_of(path).map(|step| step?.ok_or(Errno::DOM)).collect()
}

/// `None` for each `..`.
fn steps_of(path: &[u8]) -> impl Iterator<Item = Result<Option<Name>>> {
    let step = |name: &[u8]| match Name::new(name).filter(|_| path.len() < libc::PATH_MAX as usize) {
        _ if name == b".." => Ok(None),
        Some(name) if name.is_entry() => Ok(Some(name)),
        Some(_) => Err(Errno::INVAL),
        None => Err(Errno::NAMETOOLONG),
    };
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")).map(step)
}
