//! Tells one mount's file system from every other that has been in its place, even when its daemon is dead.
//!
//! Device numbers are used again, and a mount has another id in each namespace. The options are the same everywhere, and
//! one of them has room to spare: `max_read` limits nothing once it is 2 GiB or more. So each mount draws its own.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use super::mount_table::MountEntry;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Tag(u32);

impl Tag {
    pub(super) const OPTION: &str = "max_read";

    /// Never all ones, which is the default, and is not shown.
    pub(super) fn draw() -> Tag {
        Tag((RandomState::new().hash_one(()) as u32 | 1 << 31).min(u32::MAX - 1))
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

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
