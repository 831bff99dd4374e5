//! What may be different on a replica that has refused a batch which the leader took, and whose verdict is not in the log yet.
//!
//! A batch changes only what its sender has the right to write. So names that are free now are free on such a replica too, and their
//! directory has the same attributes but for its times and link count, unless a right to write them has ended since.

use std::collections::VecDeque;

use deputy_proto::{Grant, Ino, NameRange, SessionId, Span};

use crate::bound::Bound;

/// The rights to write in directories that one entry has ended, other than by ending their sessions.
#[derive(Clone, Default)]
pub(crate) struct EndedWrites {
    dirs: Vec<Ino>,
    /// Each with its start and end.
    ranges: Vec<(Ino, Bound, Bound)>,
}

impl EndedWrites {
    pub(crate) fn add_whole(&mut self, dir: Ino) {
        self.dirs.push(dir);
    }

    pub(crate) fn add_names(&mut self, dir: Ino, start: Bound, end: Bound) {
        self.ranges.push((dir, start, end));
    }

    /// Leaves the ranges disjoint.
    fn sort(&mut self) {
        self.dirs.sort_unstable();
        self.ranges.sort_unstable();
        self.ranges.dedup_by(|(dir, start, end), (earlier_dir, _, earlier_end)| {
            let overlap = dir == earlier_dir && start < earlier_end;
            if overlap && end > earlier_end {
                std::mem::swap(end, earlier_end);
            }
            overlap
        });
    }

    /// It must have been sorted.
    fn overlap(&self, dir: Ino, start: &Bound, end: &Bound) -> bool {
        let before_end =
            self.ranges.partition_point(|(its_dir, its_start, _)| (*its_dir, its_start) < (dir, end));
        self.dirs.binary_search(&dir).is_ok()
            || self.ranges[..before_end]
                .last()
                .is_some_and(|(its_dir, _, its_end)| *its_dir == dir && its_end > start)
    }
}

/// What the leader's applying of one entry has done.
#[derive(Default)]
pub(crate) struct Effects {
    /// Those whose batches it has taken.
    pub(crate) senders: Vec<SessionId>,
    pub(crate) ended_sessions: Vec<SessionId>,
    pub(crate) ended_writes: EndedWrites,
}

#[derive(Default)]
pub(crate) struct Unchecked {
    /// Since the oldest entry with a batch that is unchecked, in order. Each comes with how many entries must be checked to settle it.
    entries: VecDeque<(u64, Effects)>,
}

impl Unchecked {
    /// How many entries must have been checked for all batches to be, unless they have been.
    pub(crate) fn awaited(&self) -> Option<u64> {
        self.entries.back().map(|&(awaited, _)| awaited)
    }

    /// The last of so many `entries` has been applied.
    pub(crate) fn on_applied(&mut self, entries: u64, mut effects: Effects) {
        let Some(awaited) = (!effects.senders.is_empty()).then_some(entries).or(self.awaited()) else {
            return;
        };
        // One whose batches are all checked has ended in the same state everywhere.
        let earlier = self.entries.iter().flat_map(|(_, it)| &it.senders);
        effects.ended_sessions.retain(|ended| earlier.clone().chain(&effects.senders).any(|it| it == ended));
        effects.ended_writes.sort();
        self.entries.push_back((awaited, effects));
    }

    pub(crate) fn on_checked(&mut self, entries: u64) {
        self.entries.retain(|&(awaited, _)| awaited > entries);
    }

    /// Whether an early `grant` of the present state could be wrong if an unchecked batch were refused.
    pub(crate) fn bears_on(&self, grant: &Grant) -> bool {
        let Span::Names(NameRange { start, end }) = &grant.span else { return true };
        let (start, end) = (Bound::from(start), Bound::from(end));
        let has_freed =
            |it: &Effects| !it.ended_sessions.is_empty() || it.ended_writes.overlap(grant.ino, &start, &end);
        // The removal of a directory ends the right on it without a release.
        grant.attr.nlink == 0 || self.entries.iter().any(|(_, it)| has_freed(it))
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::Name;

    use super::*;

    #[test]
    fn a_range_is_found_inside_a_wider_one_that_began_before_others() {
        let bound = |text: &str| Bound::from(Name::new(text.as_bytes()).unwrap());
        let mut ended = EndedWrites::default();
        for (dir, start, end) in
            [(2, "c", "d"), (2, "b", "m"), (2, "e", "f"), (2, "p", "r"), (2, "q", "s"), (1, "a", "z")]
        {
            ended.add_names(Ino(dir), bound(start), bound(end));
        }
        ended.add_whole(Ino(4));
        ended.sort();
        let overlaps = |dir, start, end| ended.overlap(Ino(dir), &bound(start), &bound(end));
        assert!(
            overlaps(2, "k", "l") && overlaps(2, "r", "rr") && overlaps(2, "a", "z") && overlaps(4, "x", "y")
        );
        assert!(
            !overlaps(2, "a", "b")
                && !overlaps(2, "m", "p")
                && !overlaps(2, "s", "t")
                && !overlaps(3, "a", "z")
        );
    }
}
