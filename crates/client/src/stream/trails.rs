//! Which of a stream's batches have whose work, and on which side of a quota's edge.

use deputy_proto::{Ino, Seq};
use rustc_hash::FxHashMap;

use crate::api::WriterId;

/// The trails of saved work are thrown out once there are at least so many.
const FEW_TRAILS: usize = 64;

/// The top of the innermost quota that counts an inode. `rename` gives `EXDEV` between two areas.
pub(crate) type Area = Option<Ino>;

/// Enough of one writer's work to tell the last batch outside any area.
#[derive(Clone, Copy, Default)]
struct Trail {
    last: Seq,
    /// That of the work which came last.
    area: Area,
    last_in_another: Seq,
}

/// It has no more than twice as many as there were writers with unsaved work at one time.
#[derive(Default)]
pub(super) struct Trails {
    of: FxHashMap<Option<WriterId>, Trail>,
    most: usize,
}

impl Trails {
    #[inline]
    pub(super) fn note(&mut self, writer: Option<WriterId>, area: Area, batch: Seq, saved: Seq) {
        if self.of.len() >= self.most {
            self.of.retain(|_, trail| trail.last > saved);
            self.most = FEW_TRAILS.max(2 * self.of.len());
        }
        let trail = self.of.entry(writer).or_default();
        let last_in_another = if trail.area == area { trail.last_in_another } else { trail.last };
        *trail = Trail { last: batch, area, last_in_another };
    }

    /// The last batch with work by `writer` in an area other than `spared`, or zero. An unknown writer may be any.
    pub(super) fn last(&self, writer: Option<WriterId>, spared: Option<Area>) -> Seq {
        let last = |it: &Trail| if Some(it.area) == spared { it.last_in_another } else { it.last };
        let last = match writer {
            Some(_) => [writer, None].iter().filter_map(|it| self.of.get(it)).map(last).max(),
            None => self.of.values().map(last).max(),
        };
        last.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use super::*;

    fn writer(number: u64) -> Option<WriterId> {
        NonZeroU64::new(number).map(WriterId)
    }

    #[test]
    fn the_last_batch_outside_an_area_is_exact_for_each_writer() {
        let (mut trails, areas) = (Trails::default(), [None, Some(Ino(7)), Some(Ino(8))]);
        for (batch, (who, area)) in (1..).zip([(1, 2), (1, 0), (1, 1), (1, 1), (2, 0)]) {
            trails.note(writer(who), areas[area], Seq(batch), Seq(0));
        }
        let last = |who| areas.map(|area| trails.last(writer(who), Some(area)).0);
        assert_eq!([1, 2, 3, 0].map(last), [[4, 2, 4], [0, 5, 5], [0; 3], [4, 5, 5]]);
    }

    #[test]
    fn only_the_trails_of_saved_work_are_forgotten() {
        let mut trails = Trails::default();
        (1..=1000).for_each(|it| trails.note(writer(it), None, Seq(it), Seq(it.saturating_sub(10))));
        assert!(trails.of.len() <= FEW_TRAILS);
        assert!((991..=1000).all(|it| trails.last(writer(it), None) == Seq(it)));
    }
}
