//! The reference file system: one tree, one call at a time, and none of the code under test.
//!
//! Trees share structure, so the oracle can keep every one that a run goes through. A removed inode
//! stays, with no links.

mod owners;

use std::fmt;

use bytes::Bytes;
use deputy_client::{Allocation, Call, Caller, FsError, NewInode, Position, SetAttr, SetTime, Victim};
use deputy_proto::{Attr, Ino, Kind, Name, Place, Target, Timestamp, Xattrs};
use rpds::RedBlackTreeMap;

/// A call, and the inode behind its handle if it has one.
#[derive(Clone, Debug)]
pub(crate) struct Op {
    pub caller: Caller,
    pub call: Call,
    pub open: Option<Ino>,
}

impl Op {
    /// The names that the call is about.
    pub(crate) fn places(&self) -> Vec<&Place> {
        match &self.call {
            Call::Lookup { place }
            | Call::Make { place, .. }
            | Call::Create { place, .. }
            | Call::Link { place, .. }
            | Call::Unlink { place }
            | Call::Rmdir { place, .. } => vec![place],
            Call::Rename { from, to, .. } => vec![from, to],
            _ => Vec::new(),
        }
    }

    /// The inodes that the call is addressed to.
    pub(crate) fn inos(&self) -> Vec<Ino> {
        let named = match self.call {
            Call::GetAttr { ino }
            | Call::SetAttr { ino, .. }
            | Call::GetXattrs { ino }
            | Call::ChangeXattr { ino, .. }
            | Call::ReadLink { ino }
            | Call::Link { ino, .. }
            | Call::Open { ino, .. }
            | Call::List { dir: ino }
            | Call::LearnTimes { dir: ino }
            | Call::OpenDir { dir: ino } => Some(ino),
            _ => self.open,
        };
        named.into_iter().chain(self.places().iter().map(|place| place.dir)).collect()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Node {
    pub kind: Kind,
    pub perm: u16,
    pub uid: u32,
    pub gid: u32,
    pub nlink: u32,
    /// `None` where POSIX or the semantics document leaves room.
    pub atime: Option<Timestamp>,
    pub mtime: Option<Timestamp>,
    pub birth: Option<Timestamp>,
    /// A file's contents or a symlink's target.
    pub data: Bytes,
    pub device: u64,
    /// It was made without a name, and may be given its first.
    pub is_linkable: bool,
    pub parent: Ino,
    /// The directory in which a file was made, for as long as its one name stays there.
    pub home: Option<Ino>,
    pub entries: RedBlackTreeMap<Name, Target>,
    /// The only ACLs here are default ones that allow everything, and those inherited from them.
    pub xattrs: RedBlackTreeMap<Bytes, Bytes>,
}

impl Node {
    fn new(kind: Kind, perm: u16, caller: &Caller, parent: Ino, time: Option<Timestamp>) -> Node {
        let Caller { uid, gid, .. } = *caller;
        let nlink = if kind == Kind::Dir { 2 } else { 1 };
        let (data, entries, xattrs) = Default::default();
        let home = (kind != Kind::Dir).then_some(parent);
        Node {
            kind,
            perm,
            uid,
            gid,
            nlink,
            atime: time,
            mtime: time,
            birth: time,
            data,
            device: 0,
            is_linkable: false,
            parent,
            home,
            entries,
            xattrs,
        }
    }

    /// Whether `attr` describes this.
    pub(crate) fn has(&self, attr: &Attr) -> bool {
        self.nlink == attr.nlink
            && self.mtime.is_none_or(|mtime| mtime == attr.mtime)
            && self.has_settings(attr)
    }

    /// The same, but for what a change of a directory's entries alters.
    pub(crate) fn has_settings(&self, attr: &Attr) -> bool {
        (self.kind, self.perm, self.uid, self.gid) == (attr.kind, attr.perm, attr.uid, attr.gid)
            && attr.size == self.data.len() as u64 + self.device
            && self.atime.is_none_or(|atime| atime == attr.atime)
            && (self.nlink == 0) == (attr.nlink == 0)
    }

    /// An access ACL's value follows the mode, so only its presence is compared.
    pub(crate) fn has_xattrs(&self, xattrs: &Xattrs) -> bool {
        let is_same = |(name, value): (&Bytes, &Bytes)| {
            xattrs.get(name).is_some_and(|theirs| theirs == value || name == Xattrs::ACCESS_ACL)
        };
        self.xattrs.size() == xattrs.iter().count() && self.xattrs.iter().all(is_same)
    }

    fn inheriting_from(mut self, dir: &Node) -> Node {
        if let Some(acl) = dir.xattrs.get(Xattrs::DEFAULT_ACL).filter(|_| self.kind != Kind::Symlink) {
            self.xattrs.insert_mut(Xattrs::ACCESS_ACL.into(), acl.clone());
            if self.kind == Kind::Dir {
                self.xattrs.insert_mut(Xattrs::DEFAULT_ACL.into(), acl.clone());
            }
        }
        self
    }

    fn drop_capabilities(&mut self) {
        if self.kind != Kind::Dir {
            self.xattrs.remove_mut(Xattrs::CAPABILITIES);
        }
    }

    fn is_sticky(&self) -> bool {
        self.perm & 0o1000 != 0
    }

    /// Whether this is a file that `caller` may surely open as it has asked to.
    fn is_open_to(&self, caller: &Caller, writes: bool) -> bool {
        let asked = if caller.reads { 0o444 } else { 0 } | if writes { 0o222 } else { 0 };
        let bits = if caller.uid == self.uid {
            0o600
        } else if caller.gid == self.gid {
            0o060
        } else {
            0o066
        };
        let goes_by_mode = caller.uid == self.uid || !self.xattrs.contains_key(Xattrs::ACCESS_ACL);
        self.kind == Kind::File && goes_by_mode && self.perm & bits & asked == bits & asked
    }

    fn edit(&mut self, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut data = self.data.to_vec();
        edit(&mut data);
        self.data = data.into();
        self.mtime = None;
        self.drop_capabilities();
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Node { kind, perm, uid, gid, nlink, atime, mtime, data, parent, .. } = self;
        write!(
            f,
            "a {kind:?} in {parent}, mode {perm}, of {uid}:{gid}, {nlink} links, {atime:?}, {mtime:?}, "
        )?;
        write!(f, "{:?}, ", Vec::from_iter(self.xattrs.iter()))?;
        write!(f, "{} bytes {:?} ", data.len(), data.slice(..data.len().min(100)))?;
        f.debug_map().entries(self.entries.iter().take(50).map(|(name, target)| (name, target.ino))).finish()
    }
}

/// What a call changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Footprint {
    /// Directories whose entries changed.
    pub dirs: Vec<Ino>,
    /// The inode that was made, changed, or given a name.
    pub subject: Option<Ino>,
    /// The second inode of an exchange.
    pub exchanged: Option<Ino>,
    /// The inode that lost a name for good.
    pub unlinked: Option<Ino>,
    /// The directory of a file that was changed in place, unless it has had several.
    pub home: Option<Ino>,
    /// A file that was made without a name. Its directory may have changed or gone by the time that it is saved.
    pub nameless: Option<Box<Node>>,
    /// Where an append went.
    pub offset: u64,
}

impl Footprint {
    pub(crate) fn subjects(&self) -> impl Iterator<Item = Ino> + use<> {
        self.subject.into_iter().chain(self.exchanged)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Tree(RedBlackTreeMap<Ino, Node>);

impl Tree {
    pub(crate) fn new() -> Tree {
        let root = Node::new(Kind::Dir, 0o755, &Caller::default(), Ino::ROOT, None);
        Tree(RedBlackTreeMap::new().insert(Ino::ROOT, root))
    }

    pub(crate) fn get(&self, ino: Ino) -> Option<&Node> {
        self.0.get(&ino)
    }

    pub(crate) fn linked(&self) -> impl Iterator<Item = (Ino, &Node)> {
        self.0.iter().filter(|(_, node)| node.nlink > 0).map(|(ino, node)| (*ino, node))
    }

    pub(crate) fn is_removed(&self, ino: Ino) -> bool {
        self.get(ino).is_none_or(|node| node.nlink == 0)
    }

    pub(crate) fn entry(&self, place: &Place) -> Option<Target> {
        self.get(place.dir)?.entries.get(&place.name).copied()
    }

    /// Every error that describes why `op` cannot succeed here. Empty if it can.
    pub(crate) fn objections(&self, op: &Op) -> Vec<FsError> {
        use FsError::*;
        if op.inos().iter().any(|&ino| self.get(ino).is_none()) {
            let is_taken = matches!(&op.call, Call::Link { place, .. } if self.entry(place).is_some());
            return Vec::from_iter([Stale].into_iter().chain(is_taken.then_some(Exists)));
        }
        let mut found = self.refusals(op);
        for (place, dir) in op.caller.route.names() {
            found.extend(self.is_removed(place.dir).then_some(NotFound));
            found.extend(self.entry(place).is_none_or(|it| it.ino != dir).then_some(Stale));
        }
        let mut object = |holds: bool, error| found.extend(holds.then_some(error));
        let kind = |ino| self.0[&ino].kind;
        let is_dir = |target: Option<Target>| target.is_some_and(|target| target.kind == Kind::Dir);
        let is_other = |target: Option<Target>| target.is_some() && !is_dir(target);
        let is_full = |target: Option<Target>| target.is_some_and(|it| !self.0[&it.ino].entries.is_empty());
        match &op.call {
            Call::Make { place, .. } => {
                object(self.is_removed(place.dir), NotFound);
                object(self.entry(place).is_some(), Exists);
            }
            Call::Create { place, exclusive, truncate, mode, .. } => {
                let (old, writes) = (self.entry(place), mode.writes || *truncate);
                object(self.is_removed(place.dir), NotFound);
                object(*exclusive && old.is_some(), Exists);
                object(is_dir(old), IsDir);
                // The kernel has to look again, to follow a symlink or to check permissions.
                object(old.is_some_and(|old| !self.0[&old.ino].is_open_to(&op.caller, writes)), Stale);
                let (dir, owner) = (&self.0[&place.dir], old.map(|old| self.0[&old.ino].uid));
                let is_a_strangers = owner.is_some_and(|owner| owner != op.caller.uid && owner != dir.uid);
                object(dir.is_sticky() && is_a_strangers, Stale);
            }
            Call::Link { ino, place } => {
                object(
                    self.is_removed(place.dir) || self.is_removed(*ino) && !self.0[ino].is_linkable,
                    NotFound,
                );
                object(kind(*ino) == Kind::Dir, NotPermitted);
                object(self.entry(place).is_some(), Exists);
            }
            Call::Unlink { place } => {
                object(self.entry(place).is_none(), NotFound);
                object(is_dir(self.entry(place)), IsDir);
                if let (Some(made), Some(found)) = (&op.caller.only_unlinks, self.entry(place)) {
                    let node = &self.0[&found.ino];
                    let is_changed = |(size, mtime)| {
                        size != node.data.len() as u64 + node.device
                            || node.mtime.is_some_and(|it| it != mtime)
                    };
                    object(made.ino != found.ino || made.contents.is_some_and(is_changed), Stale);
                }
            }
            Call::Rmdir { place, victim } => {
                object(victim.is_other_than(self.entry(place).map(|it| it.ino)), Stale);
                object(self.entry(place).is_none(), NotFound);
                object(is_other(self.entry(place)), NotDir);
                object(is_full(self.entry(place)), NotEmpty);
            }
            Call::Rename { from, to, victim: Victim::Exchanged } => {
                for (here, there) in [(from, to), (to, from)] {
                    object(self.entry(here).is_none(), NotFound);
                    object(
                        self.entry(here).is_some_and(|moved| self.is_within(there.dir, moved.ino)),
                        Invalid,
                    );
                }
            }
            Call::Rename { from, to, victim } => {
                let (moved, old) = (self.entry(from), self.entry(to));
                object(moved.is_none() || self.is_removed(to.dir), NotFound);
                object(*victim == Victim::None && old.is_some(), Exists);
                if moved != old {
                    object(victim.is_other_than(old.map(|it| it.ino)), Stale);
                    object(is_dir(moved) && is_other(old), NotDir);
                    object(is_other(moved) && is_dir(old), IsDir);
                    object(is_full(old), NotEmpty);
                    object(moved.is_some_and(|moved| self.is_within(to.dir, moved.ino)), Invalid);
                }
            }
            Call::SetAttr { ino, set: SetAttr { size: Some(_), .. }, .. } => {
                object(kind(*ino) == Kind::Dir, IsDir);
                object(kind(*ino) != Kind::File, Invalid);
            }
            Call::ChangeXattr { ino, change } => {
                let exists = self.0[ino].xattrs.contains_key(&change.name);
                object(change.must_exist == Some(true) && !exists, NoXattr);
                object(change.must_exist == Some(false) && exists, Exists);
            }
            Call::ReadLink { ino } => object(kind(*ino) != Kind::Symlink, Invalid),
            _ => {}
        }
        found
    }

    /// Whether `op`, to which there is no objection, must leave a record.
    pub(crate) fn is_changed_by(&self, op: &Op) -> bool {
        let is_empty = |ino| self.0[&ino].data.is_empty();
        match &op.call {
            Call::Make { .. } | Call::Link { .. } | Call::Unlink { .. } | Call::Rmdir { .. } => true,
            Call::SetAttr { .. } | Call::ChangeXattr { .. } | Call::Write { .. } => true,
            Call::Create { place, truncate, .. } => {
                self.entry(place).is_none_or(|old| *truncate && !is_empty(old.ino))
            }
            Call::Rename { from, to, .. } => self.entry(from) != self.entry(to),
            Call::Allocate { .. } => {
                let (mut after, ino) = (self.clone(), op.inos()[0]);
                after.apply(op, None, Timestamp::default()).is_err()
                    || after.0[&ino].data != self.0[&ino].data
            }
            _ => false,
        }
    }

    /// Carries out `op` at `time`. `made` is the number that the client chose, if it made an inode.
    pub(crate) fn apply(&mut self, op: &Op, made: Option<Ino>, time: Timestamp) -> Result<Footprint, String> {
        if let Some(error) = self.objections(op).first() {
            return Err(format!("it should have failed with {error:?}"));
        }
        let mut print = Footprint::default();
        match (&op.call, made) {
            (Call::Make { place, perm, inode }, Some(ino)) => {
                let (kind, data, device) = match inode {
                    NewInode::File => (Kind::File, Bytes::new(), 0),
                    NewInode::Dir => (Kind::Dir, Bytes::new(), 0),
                    NewInode::Symlink(target) => (Kind::Symlink, target.clone(), 0),
                    NewInode::Special { kind, device } => (*kind, Bytes::new(), *device),
                };
                let node = Node::new(kind, *perm, &op.caller, place.dir, Some(time));
                self.0.insert_mut(ino, Node { data, device, ..node.inheriting_from(&self.0[&place.dir]) });
                self.enter(place, Target { ino, kind }, &mut print);
            }
            (Call::Create { place, perm, exclusive, .. }, Some(ino)) if place.is_nameless() => {
                let node = Node::new(Kind::File, *perm, &op.caller, place.dir, Some(time));
                let node = Node { nlink: 0, home: None, is_linkable: !exclusive, ..node };
                self.0.insert_mut(ino, node.inheriting_from(&self.0[&place.dir]));
                (print.subject, print.nameless) = (Some(ino), Some(self.0[&ino].clone().into()));
            }
            (Call::Create { place, perm, .. }, Some(ino)) if self.entry(place).is_none() => {
                let node = Node::new(Kind::File, *perm, &op.caller, place.dir, Some(time));
                self.0.insert_mut(ino, node.inheriting_from(&self.0[&place.dir]));
                self.enter(place, Target { ino, kind: Kind::File }, &mut print);
            }
            (Call::Create { place, truncate: true, .. }, None) => {
                let old = self.entry(place).ok_or("it truncated a file that was not there")?;
                self.subject(old.ino, &mut print).edit(Vec::clear);
            }
            (Call::Link { ino, place }, None) => {
                self.node(*ino).nlink += 1;
                self.node(*ino).is_linkable = false;
                self.enter(place, Target { ino: *ino, kind: self.0[ino].kind }, &mut print);
            }
            (Call::Unlink { place } | Call::Rmdir { place, .. }, None) => self.unlink(place, &mut print),
            (Call::Rename { from, to, victim: Victim::Exchanged }, None)
                if self.entry(from) != self.entry(to) =>
            {
                let [first, second] =
                    [from, to].map(|it| self.withdraw(it, &mut print).expect("there was no objection"));
                for (moved, place) in [(second, from), (first, to)] {
                    self.node(moved.ino).parent = place.dir;
                    self.enter(place, moved, &mut print);
                }
                print.exchanged = Some(second.ino);
            }
            (Call::Rename { from, to, .. }, None) if self.entry(from) != self.entry(to) => {
                self.unlink(to, &mut print);
                let moved = self.withdraw(from, &mut print).expect("there was no objection");
                self.node(moved.ino).parent = to.dir;
                self.enter(to, moved, &mut print);
            }
            (Call::SetAttr { ino, set, .. }, None) => set_attr(self.subject(*ino, &mut print), set, time),
            (Call::ChangeXattr { ino, change }, None) => {
                let xattrs = &mut self.subject(*ino, &mut print).xattrs;
                match &change.value {
                    Some(value) => xattrs.insert_mut(change.name.clone(), value.clone()),
                    None => drop(xattrs.remove_mut(&change.name)),
                }
            }
            (Call::Write { position, data, .. }, None) => {
                let node = self.subject(op.inos()[0], &mut print);
                let start = if let Position::At(offset)
                | Position::Mapped(offset)
                | Position::IfEnd { offset, is_whole: false } = position
                {
                    *offset as usize
                } else {
                    node.data.len()
                };
                node.edit(|bytes| {
                    bytes.resize(bytes.len().max(start + data.len()), 0);
                    bytes[start..][..data.len()].copy_from_slice(data);
                });
                node.mtime = Some(time);
                print.offset = start as u64;
            }
            (&Call::Allocate { offset, len, how: Allocation { extend, zero }, .. }, None) => {
                self.subject(op.inos()[0], &mut print).edit(|bytes| {
                    bytes.resize(bytes.len().max(usize::from(extend) * (offset + len) as usize), 0);
                    let range = bytes.iter_mut().skip(offset as usize).take(usize::from(zero) * len as usize);
                    range.for_each(|byte| *byte = 0);
                });
            }
            _ => return Err("it should have changed nothing, or something else".into()),
        }
        Ok(print)
    }

    pub(crate) fn insert_nameless(&mut self, ino: Ino, file: &Node) {
        self.0.insert_mut(ino, file.clone());
    }

    pub(crate) fn is_within(&self, dir: Ino, ancestor: Ino) -> bool {
        let parent = |&dir: &Ino| (dir != Ino::ROOT && !self.is_removed(dir)).then(|| self.0[&dir].parent);
        std::iter::successors(Some(dir), parent).take(self.0.size()).any(|dir| dir == ancestor)
    }

    pub(crate) fn dirs_naming(&self, ino: Ino) -> impl Iterator<Item = Ino> {
        let names_it = move |node: &Node| node.entries.values().any(|target| target.ino == ino);
        self.linked().filter(move |(_, node)| names_it(node)).map(|(dir, _)| dir)
    }

    fn node(&mut self, ino: Ino) -> &mut Node {
        self.0.get_mut(&ino).expect("inodes are never dropped")
    }

    fn subject(&mut self, ino: Ino, print: &mut Footprint) -> &mut Node {
        print.subject = Some(ino);
        print.home = self.0[&ino].home;
        self.node(ino)
    }

    fn enter(&mut self, place: &Place, target: Target, print: &mut Footprint) {
        let dir = self.node(place.dir);
        dir.entries.insert_mut(place.name.clone(), target);
        dir.nlink += u32::from(target.kind == Kind::Dir);
        dir.mtime = None;
        print.dirs.push(place.dir);
        print.subject = Some(target.ino);
        self.node(target.ino).home.take_if(|home| *home != place.dir);
    }

    fn withdraw(&mut self, place: &Place, print: &mut Footprint) -> Option<Target> {
        let target = self.entry(place)?;
        let dir = self.node(place.dir);
        dir.entries.remove_mut(&place.name);
        dir.nlink -= u32::from(target.kind == Kind::Dir);
        dir.mtime = None;
        print.dirs.push(place.dir);
        Some(target)
    }

    fn unlink(&mut self, place: &Place, print: &mut Footprint) {
        let Some(target) = self.withdraw(place, print) else { return };
        print.unlinked = Some(target.ino);
        let node = self.node(target.ino);
        node.nlink = if target.kind == Kind::Dir { 0 } else { node.nlink - 1 };
        node.home = None;
    }
}

fn set_attr(node: &mut Node, set: &SetAttr, now: Timestamp) {
    let time = |set| if let SetTime::At(time) = set { time } else { now };
    if let Some(size) = set.size {
        node.edit(|bytes| bytes.resize(size as usize, 0));
    }
    if set.uid.is_some() || set.gid.is_some() {
        node.drop_capabilities();
    }
    node.perm = set.perm.unwrap_or(node.perm);
    node.uid = set.uid.unwrap_or(node.uid);
    node.gid = set.gid.unwrap_or(node.gid);
    node.atime = set.atime.map(time).or(node.atime);
    node.mtime = set.mtime.map(time).or(node.mtime);
}
