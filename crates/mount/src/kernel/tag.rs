//! Tells one mount's file system from every other that has been in its place, even when its daemon is dead.
//!
//! Device numbers are used again, and a mount has another id in each namespace. The options are the same everywhere, and
//! one of them has room to spare: `max_read` limits nothing once it is 512 MiB or more. So each mount draws its own.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use super::mount_table::{MountEntry, MountTable};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Tag(u32);

/// What a mount is there for. Its tag shows that by its highest bit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Machine = 31,
    /// All of a job's file system but its directory.
    Job = 30,
    Claim = 29,
}

impl Tag {
    pub(super) const OPTION: &str = "max_read";

    /// Never all ones, which is the default, and is not shown.
    pub(super) fn draw(purpose: Purpose) -> Tag {
        let highest = 1 << purpose as u32;
        Tag((RandomState::new().hash_one(()) as u32 % highest + highest).min(u32::MAX - 1))
    }

    pub(super) fn is_for(self, purpose: Purpose) -> bool {
        self.0 >> purpose as u32 == 1
    }

    /// That of the mount that `path` shows. Asks no daemon.
    pub(crate) fn at(path: &Path) -> Option<Tag> {
        Tag::of(&MountEntry::of(path).ok()??)
    }

    pub(crate) fn of(mount: &MountEntry) -> Option<Tag> {
        let mut options = mount.superblock_options.split(',');
        options.find_map(|it| Tag::parse(it.strip_prefix(Tag::OPTION)?.strip_prefix('=')?))
    }

    pub(crate) fn parse(text: &str) -> Option<Tag> {
        text.parse().ok().map(Tag)
    }
}

impl MountEntry {
    pub(crate) fn is_for(&self, purpose: Purpose) -> bool {
        self.is_deputy && Tag::of(self).is_some_and(|tag| tag.is_for(purpose))
    }
}

impl MountTable {
    /// Whether `mount` shows a job's directory to the worker, on top of the machine's mount.
    pub(crate) fn is_public(&self, mount: &MountEntry) -> bool {
        mount.is_for(Purpose::Claim) && self.get(mount.parent).is_some_and(|it| it.is_for(Purpose::Machine))
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
