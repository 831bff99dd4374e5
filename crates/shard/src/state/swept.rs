//! What a replica remembers of a pack between two sweeps for dead parts.
//!
//! To look at a part takes four memory stalls, and most have not changed since the last time. A part that some file needs stays
//! needed until a file loses bytes of that pack, which the tree [reports](deputy_namespace::Namespace::take_thinned_packs). So a
//! sweep passes over such a pack, and counts it as if it had looked. None of this is stored, and no outcome depends on it.

use std::sync::Arc;

use deputy_proto::probe::{self, Bug};

/// Whether a part is live, and for what reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Dead,
    /// No file has it, but its batch may yet be applied.
    Awaited,
    Used,
}

#[derive(Clone)]
pub(super) struct Swept<P> {
    pack: Arc<P>,
    /// How many parts it has, if a sweep would leave it as it is.
    intact: Option<usize>,
}

impl<P: Clone> Swept<P> {
    pub(super) fn new(pack: Arc<P>) -> Swept<P> {
        Swept { pack, intact: None }
    }

    pub(super) fn get(&self) -> &Arc<P> {
        &self.pack
    }

    pub(super) fn edit(&mut self) -> &mut P {
        self.doubt();
        Arc::make_mut(&mut self.pack)
    }

    /// The next sweep has to look at it.
    pub(super) fn doubt(&mut self) {
        self.intact = None;
    }

    /// Its number of parts, and the least need of any. `look` gives both, and is spared if the last answer still holds.
    pub(super) fn examine(&mut self, look: impl Fn(&P) -> (usize, Need)) -> (usize, Need) {
        debug_assert!(
            self.intact.is_none_or(|parts| look(&self.pack) == (parts, Need::Used))
                || probe::planted(Bug::OverlookThinnedPacks)
        );
        let (parts, need) = self.intact.map_or_else(|| look(&self.pack), |parts| (parts, Need::Used));
        self.intact = (need == Need::Used).then_some(parts);
        (parts, need)
    }
}

/// It stops at the first that is dead.
pub(super) fn least(mut needs: impl Iterator<Item = Need>) -> Option<Need> {
    let first = needs.next()?;
    let lower = |least: Need, need| (least != Need::Dead).then(|| least.min(need));
    Some(needs.try_fold(first, lower).unwrap_or(Need::Dead))
}
