//! Which bytes of a mapped file other clients have changed under the kernel's pages.
//!
//! The kernel writes a mapped page back whole. If another client has written to that page since the kernel read it,
//! the write-back would undo that, and must be refused. Packs never change, so comparing extents finds the bytes.

use std::ops::Range;

use deputy_proto::{Extent, Extents};
use rangemap::RangeSet;

#[derive(Default)]
pub(crate) struct MappedFile {
    /// The extents and size that the file had when this client last held it, unless it holds it now.
    last_held: Option<(Extents, u64)>,
    /// It has no more ranges than the file has had extents and pages.
    stale: RangeSet<u64>,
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
        let mut changed: RangeSet<u64> = old.iter().chain(extents.iter()).map(span).collect();
        for was in old.iter() {
            let source = |at: Extent| (at.pack, at.offset.wrapping_sub(at.pack_offset.into()));
            let kept = extents.within(span(was)).filter(|&is| source(is) == source(was));
            kept.for_each(|is| changed.remove(span(is)));
        }
        self.stale.extend(changed.into_iter().chain((size < old_size).then_some(size..old_size)));
    }

    /// The kernel's pages have been read from these bytes, or written to them.
    pub(crate) fn mark_fresh(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.stale.remove(range);
        }
    }

    pub(crate) fn is_stale(&self, range: &Range<u64>) -> bool {
        self.stale.overlaps(range)
    }
}

fn span(extent: Extent) -> Range<u64> {
    extent.offset..extent.end()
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
}
