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
            references.extend(more);
        }
        self.references.take_if(|references| references.len() > MAX_REFERENCES);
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
