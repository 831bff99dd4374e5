//! Which bytes of a mapped file have changed under the kernel's pages.
//!
//! The kernel writes a mapped page back whole. What this client has written since the kernel read the page is left out: the
//! page is dropped before such a write returns, so a store to those bytes came before its end.
//!
//! Another client can write only while the file is not reserved, as after an eviction. A write-back would undo that, and must be
//! refused. Packs never change, so comparing extents finds the bytes.

use std::ops::Range;

use deputy_proto::{Extent, Extents, Ino};
use rangemap::RangeSet;

#[derive(Default)]
pub(crate) struct MappedFile {
    /// The extents and size that the file had when this client last held it, unless it holds it now.
    last_held: Option<(Extents, u64)>,
    /// It has no more ranges than the file has had extents and pages.
    stale: RangeSet<u64>,
    /// What this client has written past the pages. It is absent until one has been filled.
    bypassed: Option<RangeSet<u64>>,
    /// The directory in which it was last seen. The cache forgets that with its right on the file.
    pub(crate) seen_in: Option<Ino>,
}

impl MappedFile {
    pub(crate) fn on_released(&mut self, extents: Extents, size: u64) {
        self.last_held = Some((extents, size));
    }

    pub(super) fn last_held_mut(&mut self) -> Option<&mut Extents> {
        self.last_held.as_mut().map(|(extents, _)| extents)
    }

    pub(crate) fn on_regained(&mut self, extents: &Extents, size: u64) {
        let Some((old, old_size)) = self.last_held.take() else { return };
        self.stale.extend(changes(&old, extents).chain((size < old_size).then_some(size..old_size)));
    }

    /// The kernel's pages have been read from these bytes.
    pub(crate) fn mark_fresh(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.stale.remove(range.clone());
            self.bypassed.get_or_insert_default().remove(range);
        }
    }

    /// This client has changed these bytes, and not through the pages.
    pub(crate) fn bypass(&mut self, range: Range<u64>) {
        if let Some(bypassed) = self.bypassed.as_mut().filter(|_| !range.is_empty()) {
            bypassed.insert(range);
        }
    }

    /// The parts of a write-back that count.
    pub(crate) fn parts(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.bypassed.as_ref().unwrap_or(&RangeSet::new()).gaps(range).collect()
    }

    pub(crate) fn is_stale(&self, range: &Range<u64>) -> bool {
        self.stale.overlaps(range)
    }
}

/// The ranges whose bytes are somewhere else in `new` than in `old`. A file may have millions of extents, so this is one pass over both.
fn changes<'a>(old: &'a Extents, new: &'a Extents) -> impl Iterator<Item = Range<u64>> {
    let (mut both, mut at) = ([old, new].map(|extents| extents.iter().peekable()), 0);
    std::iter::from_fn(move || {
        loop {
            let next = both.each_mut().map(|extents| {
                extents.next_if(|it| it.end() <= at);
                extents.peek().copied()
            });
            let end =
                next.iter().flatten().map(|it| if it.offset <= at { it.end() } else { it.offset }).min()?;
            let source = |it: Extent| (it.pack, it.offset.wrapping_sub(it.pack_offset.into()));
            let [was, is] = next.map(|extent| extent.filter(|it| it.offset <= at).map(source));
            let start = std::mem::replace(&mut at, end);
            if was != is {
                return Some(start..end);
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use deputy_proto::{PackId, Seq, SessionId};

    use super::*;
    use crate::fixtures::*;

    fn extent(offset: u64, len: u32, batch: u64) -> Extent {
        Extent {
            offset,
            len,
            pack: PackId { shard: SHARD, session: SessionId(1), batch: Seq(batch) },
            pack_offset: 0,
        }
    }

    #[test]
    fn one_pass_finds_exactly_the_bytes_that_any_two_writes_or_holes_have_changed() {
        let mut old = Extents::default();
        [extent(1, 2, 1), extent(3, 2, 2), extent(6, 1, 3)].into_iter().for_each(|it| old.put(it));
        let edits = || {
            (0..8).flat_map(|at| [1, 2, 5].map(|len| [0, 1, 9].map(|batch| extent(at, len, batch)))).flatten()
        };
        for pair in edits().flat_map(|first| edits().map(move |second| [first, second])) {
            let mut new = old.clone();
            for edit in pair {
                if edit.pack.batch == Seq(0) { new.clear(edit.offset..edit.end()) } else { new.put(edit) }
            }
            let differs = |&at: &u64| !old.within(at..at + 1).eq(new.within(at..at + 1));
            assert!(changes(&old, &new).flatten().eq((0..16).filter(differs)), "{pair:?}");
        }
    }

    #[test]
    fn only_what_another_client_wrote_is_stale_and_only_until_it_is_read() {
        let (mut mapped, mut extents) = (MappedFile::default(), Extents::default());
        extents.put(extent(0, 100, 1));
        mapped.on_released(extents.clone(), 100);
        extents.put(extent(40, 10, 2));
        mapped.on_regained(&extents, 100);
        assert_eq!([0..40, 45..46, 50..100].map(|range| mapped.is_stale(&range)), [false, true, false]);
        mapped.mark_fresh(0..64);
        assert!(!mapped.is_stale(&(0..100)));
    }

    #[test]
    fn a_write_back_leaves_a_write_out_until_its_page_is_filled_again() {
        let (mut mapped, page) = (MappedFile::default(), 0..8);
        mapped.mark_fresh(page.clone());
        mapped.bypass(2..4);
        assert_eq!(mapped.parts(&page), [0..2, 4..8]);
        mapped.mark_fresh(page.clone());
        assert_eq!(mapped.parts(&page), [page]);
    }
}
