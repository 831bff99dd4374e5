//! A directory's entries, as they were at each moment at which it has been listed.
//!
//! The kernel opens directories by itself, and keeps their listings. So a request names no descriptor, and its reader may have begun
//! unseen. But each *version* has offsets of its own, so the offset says which to go on with.

use deputy_proto::{Entries, Ino, Kind, Name, Target};
use rustc_hash::FxHashMap;

use crate::errno::{Errno, Result};
use crate::requests::DirEntry;

/// The offset after the last entry of every version, so a reader that has had them all needs none kept.
const END: u64 = 1;
/// At least so many removed entries are kept, besides as many as the longest version had. Nothing says when a reader has gone.
const KEPT_REMOVALS: usize = 1 << 14;
/// `struct fuse_dirent` without its name.
const DIRENT_BYTES: u64 = 24;

#[derive(Default)]
pub(super) struct Listing {
    /// Those of all versions, by position.
    entries: Vec<Entry>,
    /// In order. Each is the number that is added to a position to make the offset after it.
    versions: Vec<u64>,
    last_position: u64,
    longest: usize,
    /// The versions that would fill the kernel's last page exactly. A reader of another one would search those pages for its offset,
    /// and the kernel would then take it to be at the end, without asking.
    uncached: Vec<u64>,
}

struct Entry {
    position: u64,
    name: Name,
    target: Target,
    /// The first version that has it, and the first that no longer does.
    added: u64,
    removed: Option<u64>,
}

impl Listing {
    pub(super) fn update(&mut self, dir: Ino, parent: Ino, entries: &Entries, page_bytes: u64) {
        let version = self.versions.last().map_or(END, |latest| latest + self.last_position);
        let listed = self.entries.iter().enumerate().filter(|(_, it)| it.removed.is_none());
        let mut missing = FxHashMap::from_iter(listed.map(|(at, it)| ((&it.name[..], it.target.ino), at)));
        let dots =
            [(&b"."[..], dir), (b"..", parent)].map(|(name, ino)| (name, Target { ino, kind: Kind::Dir }));
        let all = dots.into_iter().chain(entries.iter());
        let new = Vec::from_iter(all.filter(|&(name, target)| missing.remove(&(name, target.ino)).is_none()));
        let missing = Vec::from_iter(missing.into_values());
        if new.is_empty() && missing.is_empty() {
            return;
        }
        missing.into_iter().for_each(|at| self.entries[at].removed = Some(version));
        for (name, target) in new.into_iter().filter_map(|(name, target)| Some((Name::new(name)?, target))) {
            let position = if name[..] == *b".." { 2 } else { self.last_position + 1 };
            self.last_position = self.last_position.max(position);
            self.entries.push(Entry { position, name, target, added: version, removed: None });
        }
        self.entries.sort_by_key(|it| it.position);
        self.versions.push(version);
        self.longest = self.longest.max(self.latest().count());
        self.uncached.extend((self.bytes_in_last_page(page_bytes) == page_bytes).then_some(version));
        self.forget_old_versions();
    }

    fn latest(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|it| it.removed.is_none())
    }

    fn bytes_in_last_page(&self, page_bytes: u64) -> u64 {
        let lengths = self.latest().map(|it| (DIRENT_BYTES + it.name.len() as u64).next_multiple_of(8));
        lengths.fold(0, |used, len| if used + len > page_bytes { len } else { used + len })
    }

    fn forget_old_versions(&mut self) {
        let kept = KEPT_REMOVALS + self.longest;
        let mut removals = Vec::from_iter(self.entries.iter().filter_map(|it| it.removed));
        if removals.len() > 2 * kept {
            let surplus = removals.len() - kept;
            let oldest = *removals.select_nth_unstable(surplus - 1).1;
            self.entries.retain(|it| it.removed.is_none_or(|removed| removed > oldest));
            self.versions.retain(|&it| it >= oldest);
            self.uncached.retain(|&it| it >= oldest);
        }
    }

    /// Whether the kernel's pages must be dropped before the reply for `offset`. It adds nothing to a page that has gone.
    pub(super) fn needs_drop_at(&self, offset: u64) -> bool {
        offset.checked_sub(1).is_some_and(|version| self.uncached.binary_search(&version).is_ok())
    }

    /// The entries for one reply. Fails if their version is no longer kept.
    pub(super) fn from(&self, offset: u64) -> Result<impl Iterator<Item = DirEntry<'_>>> {
        let (version, after) = match offset {
            0 => self.versions.last().map(|&latest| (latest, 0)),
            END => Some((END, u64::MAX)),
            _ => self.versions.iter().rfind(|&&it| it < offset).map(|&it| (it, offset - it)),
        }
        .ok_or(Errno::STALE)?;
        let is_listed = move |it: &&Entry| (it.added..it.removed.unwrap_or(u64::MAX)).contains(&version);
        let rest = &self.entries[self.entries.partition_point(|it| it.position <= after)..];
        let mut rest = rest.iter().filter(is_listed).peekable();
        let entries = std::iter::from_fn(move || {
            let Entry { position, name, target, .. } = rest.next()?;
            Some(DirEntry { name, target: *target, next: rest.peek().map_or(END, |_| version + position) })
        });
        Ok(entries.take(if offset == 0 && self.needs_drop_at(version + 1) { 1 } else { usize::MAX }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_of_a_version_that_is_no_longer_kept_is_refused_unless_it_has_had_every_entry() {
        let mut listing = Listing::default();
        let replace_all = |listing: &mut Listing, round: usize| {
            let (mut entries, target) = (Entries::default(), Target { ino: Ino(3), kind: Kind::File });
            (0..1000).for_each(|n| entries.insert(format!("{round}-{n}").as_bytes(), target));
            listing.update(Ino(2), Ino::ROOT, &entries, 1 << 20);
        };
        replace_all(&mut listing, 0);
        let offsets = Vec::from_iter(listing.from(0).unwrap().map(|it| it.next));
        (1..=16).for_each(|round| replace_all(&mut listing, round));
        assert_eq!(listing.from(offsets[1]).unwrap().filter(|it| it.name.starts_with(b"0-")).count(), 1000);
        (17..100).for_each(|round| replace_all(&mut listing, round));
        assert!(listing.entries.len() < 3 * KEPT_REMOVALS);
        assert_eq!(listing.from(offsets[1]).map(Iterator::count), Err(Errno::STALE));
        assert_eq!(listing.from(offsets[1001]).map(Iterator::count), Ok(0));
    }
}
