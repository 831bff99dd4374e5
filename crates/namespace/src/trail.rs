//! The extents that have come and gone, so that a collector need not walk the tree again.

use deputy_proto::{Extent, Reference};

/// About 130 MB. A collector that falls further behind has to walk.
const MAX_REFERENCES: usize = 1 << 22;

/// Nothing is noted until somebody [takes](Trail::take) it for the first time. It is no part of the replicated state.
#[derive(Default)]
pub(crate) struct Trail {
    references: Option<Vec<Reference>>,
    len_at_savepoint: usize,
}

/// A snapshot has none.
impl Clone for Trail {
    fn clone(&self) -> Trail {
        Trail::default()
    }
}

impl Trail {
    #[inline]
    pub(crate) fn gain(&mut self, extents: impl IntoIterator<Item = Extent>) {
        self.note(extents.into_iter().map(|extent| Reference::Gained(extent.source())));
    }

    #[inline]
    pub(crate) fn lose(&mut self, extents: impl IntoIterator<Item = Extent>) {
        self.note(extents.into_iter().map(|extent| Reference::Lost(extent.source())));
    }

    #[inline]
    pub(crate) fn note(&mut self, more: impl Iterator<Item = Reference>) {
        if let Some(references) = &mut self.references {
            more.take(MAX_REFERENCES + 1 - references.len()).for_each(|it| references.push(it));
            self.references.take_if(|references| references.len() > MAX_REFERENCES);
        }
    }

    pub(crate) fn savepoint(&mut self) {
        self.len_at_savepoint = self.references.as_ref().map_or(0, Vec::len);
    }

    pub(crate) fn roll_back(&mut self) {
        self.references.iter_mut().for_each(|references| references.truncate(self.len_at_savepoint));
    }

    /// All since the last call, unless some were not noted.
    pub(crate) fn take(&mut self) -> Option<Vec<Reference>> {
        self.references.replace(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{PackId, Seq, SessionId, ShardId};

    use super::*;

    #[test]
    fn a_trail_that_is_about_to_be_too_long_takes_in_no_more() {
        let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1) };
        let (mut trail, mut taken) = (Trail::default(), 0);
        trail.take();
        let extents =
            std::iter::repeat_n(Extent { offset: 0, len: 1, pack, pack_offset: 0 }, 2 * MAX_REFERENCES);
        trail.lose(extents.inspect(|_| taken += 1));
        assert_eq!((taken, trail.take().is_none()), (MAX_REFERENCES + 1, true));
    }
}
