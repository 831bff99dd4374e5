//! Which bytes of a mapped file other clients have changed under the kernel's pages.
//!
//! The kernel writes a mapped page back whole. If another client has written to that page since the kernel read it,
//! the write-back would undo that, and must be refused. Packs never change, so comparing extents finds the bytes.

use std::ops::Range;

use deputy_proto::{Extent, Extents};
use rangemap::RangeSet;

#[derive(Default)]
pub(crate) struct Mapped {
    /// The extents and size that the file had when this client last held it, unless it holds it now.
    last_held: Option<(Extents, u64)>,
    /// It has no more ranges than the file has had extents and pages.
    stale: RangeSet<u64>,
}

impl Mapped {
    pub(crate) fn released(&mut self, extents: Extents, size: u64) {
        self.last_held = Some((extents, size));
    }

    pub(crate) fn regained(&mut self, extents: &Extents, size: u64) {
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
    pub(crate) fn refreshed(&mut self, range: Range<u64>) {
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
