//! An inode in the cache, and the rights that keep it true.

use bytes::Bytes;
use deputy_proto::{Attr, Ino, Instant, Kind, Mode, OpenMode, Seq, ShardId, Target};

use crate::contents::Contents;
use crate::dir::Dir;

pub(crate) struct Node {
    pub(crate) attr: Attr,
    pub(crate) body: Body,
    pub(crate) home: ShardId,
    /// The right on the whole inode. Only a directory can be cached without one.
    pub(crate) whole: Option<Mode>,
    /// A directory's parent. For a file, where it was last found or made, if that is known. Moving it
    /// takes a right on the inode, so this cannot go stale.
    pub(crate) parent: Option<Ino>,
    pub(crate) version: u64,
    /// The most that other clients may have it open in, as far as that matters under this right.
    pub(crate) open_elsewhere: OpenMode,

    pub(crate) used_at: Instant,
    /// Zero until this client changes it.
    pub(crate) changed_at: Instant,
    /// Until when the front cache may hold answers about it.
    pub(crate) exposed_until: Instant,
    /// A right on it is about to go, so the front cache gets no more answers to keep.
    pub(crate) is_chilled: bool,
    /// Whether this client has given up writing it before, and so was wrong to think it was done.
    pub(crate) was_downgraded: bool,

    /// The batch that made it, if this client did and has held it since. Otherwise zero.
    pub(crate) born: Seq,
    /// The last batch that relies on any right on it.
    pub(crate) dirty: Seq,
    /// Where in that batch the last record about it is, if that record can still be amended.
    pub(crate) slot: Option<u32>,
    /// Whether it has attributes or contents that are in no record yet.
    pub(crate) is_modified: bool,
}

pub(crate) enum Body {
    File(Contents),
    Dir(Box<Dir>),
    Symlink(Box<Bytes>),
    Special,
}

impl Node {
    pub(crate) fn new(attr: Attr, body: Body, home: ShardId, version: u64, now: Instant) -> Node {
        Node {
            attr,
            body,
            home,
            whole: None,
            parent: None,
            version,
            open_elsewhere: OpenMode::READ,
            used_at: now,
            changed_at: Instant::default(),
            exposed_until: Instant::default(),
            is_chilled: false,
            was_downgraded: false,
            born: Seq(0),
            dirty: Seq(0),
            slot: None,
            is_modified: false,
        }
    }

    pub(crate) fn target(&self, ino: Ino) -> Target {
        Target { ino, kind: self.attr.kind }
    }

    pub(crate) fn is_dir(&self) -> bool {
        self.attr.kind == Kind::Dir
    }

    pub(crate) fn dir(&self) -> Option<&Dir> {
        if let Body::Dir(dir) = &self.body { Some(dir) } else { None }
    }

    pub(crate) fn dir_mut(&mut self) -> Option<&mut Dir> {
        if let Body::Dir(dir) = &mut self.body { Some(dir) } else { None }
    }

    pub(crate) fn contents_mut(&mut self) -> Option<&mut Contents> {
        if let Body::File(contents) = &mut self.body { Some(contents) } else { None }
    }

    pub(crate) fn holds(&self, mode: Mode) -> bool {
        self.whole >= Some(mode)
    }

    /// Its share of the cache's limit.
    pub(crate) fn weight(&self) -> usize {
        1 + self.dir().map_or(0, |dir| dir.entries.len())
    }

    /// Notes that batch `seq` relies on the right to `name`. Returns whether a right on that name is held.
    pub(crate) fn rely_on_name(&mut self, name: &[u8], seq: Seq) -> bool {
        let part = self.dir_mut().and_then(|dir| dir.part_mut(name));
        part.map(|part| part.dirty = seq).is_some() || self.whole.is_some()
    }

    /// Notes that the record at `slot` of batch `seq` changes it.
    pub(crate) fn changed_by(&mut self, seq: Seq, slot: Option<u32>, now: Instant) {
        (self.dirty, self.slot, self.changed_at) = (seq, slot, now);
    }
}
