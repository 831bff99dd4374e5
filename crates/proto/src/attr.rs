//! What `stat` shows.

use serde::{Deserialize, Serialize};

use crate::{Ino, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    File,
    Dir,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

impl Kind {
    /// Every kind, indexed by its discriminant.
    pub const ALL: [Kind; 7] =
        [Kind::File, Kind::Dir, Kind::Symlink, Kind::Fifo, Kind::Socket, Kind::CharDevice, Kind::BlockDevice];
}

/// What a directory entry points to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    pub ino: Ino,
    pub kind: Kind,
}

/// An inode's attributes.
///
/// Client and shard each keep a copy and change it through the methods here, so the copies agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attr {
    pub kind: Kind,
    /// The low twelve bits of the mode.
    pub perm: u16,
    pub uid: u32,
    pub gid: u32,
    /// Zero once the last name is gone. A live directory has two, and one for each subdirectory.
    pub nlink: u32,
    /// Bytes in a file or a symlink. A device keeps its number here. Otherwise zero.
    pub size: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
}

/// When an inode was made. Those from before format 10 don't know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Birth(Timestamp);

impl Birth {
    pub const UNKNOWN: Birth = Birth(Timestamp(0));

    pub fn at(time: Timestamp) -> Birth {
        Birth(time)
    }

    pub fn time(self) -> Option<Timestamp> {
        (self != Birth::UNKNOWN).then_some(self.0)
    }
}

/// The attributes that a client sets outright. The kind never changes, and links are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub perm: u16,
    pub uid: u32,
    pub gid: u32,
    pub size: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
}

impl Attr {
    /// The attributes of an inode that has just been given its first name.
    pub fn new(kind: Kind, settings: &Settings) -> Attr {
        let Settings { perm, uid, gid, size, atime, mtime, ctime } = *settings;
        let nlink = if kind == Kind::Dir { 2 } else { 1 };
        Attr { kind, perm, uid, gid, nlink, size, atime, mtime, ctime }
    }

    pub fn settings(&self) -> Settings {
        let Attr { perm, uid, gid, size, atime, mtime, ctime, .. } = *self;
        Settings { perm, uid, gid, size, atime, mtime, ctime }
    }

    pub fn set(&mut self, settings: &Settings) {
        *self = Attr { nlink: self.nlink, ..Attr::new(self.kind, settings) };
    }

    /// This directory gained an entry for an inode of kind `child`.
    pub fn entry_added(&mut self, child: Kind, time: Timestamp) {
        self.nlink = self.nlink.saturating_add(u32::from(child == Kind::Dir));
        self.entries_changed(time);
    }

    /// This directory lost an entry for an inode of kind `child`.
    pub fn entry_removed(&mut self, child: Kind, time: Timestamp) {
        self.nlink = self.nlink.saturating_sub(u32::from(child == Kind::Dir)).max(2);
        self.entries_changed(time);
    }

    /// Several clients may change one directory at once, so its times merge by maximum.
    fn entries_changed(&mut self, time: Timestamp) {
        self.ctime = self.ctime.max(time);
        self.mtime = self.ctime;
    }

    /// This inode was renamed, or had attributes set. A directory's ctime never goes back, whatever the clocks say, since
    /// the next change of entries is stamped after it and must not repeat an mtime.
    pub fn changed(&mut self, time: Timestamp) {
        self.ctime = if self.kind == Kind::Dir { self.ctime.max(time) } else { time };
    }

    /// This inode gained a name.
    pub fn linked(&mut self, time: Timestamp) {
        self.nlink = self.nlink.saturating_add(1);
        self.ctime = time;
    }

    /// This inode lost a name.
    pub fn unlinked(&mut self, time: Timestamp) {
        self.nlink = if self.kind == Kind::Dir { 0 } else { self.nlink.saturating_sub(1) };
        self.ctime = time;
    }
}
