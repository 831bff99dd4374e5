//! Nothing that was confirmed is lost in silence.
//!
//! An entry is *settled* once healthy servers have run for a few seconds after it, or have stopped cleanly. Only an operator can give
//! that up. One that is not settled may be lost with all disks, but only to a later era, since that is what tells its client.

use super::ledger::Entry;
use super::store::Store;
use crate::oracle::broken;

#[derive(Default)]
pub(super) struct Oracle {
    /// The ledger up to the last confirmed entry.
    confirmed: Vec<Entry>,
    /// So many of those are settled.
    settled: usize,
    /// The numbers of the entries whose contents an operator has given up.
    waived: Vec<u64>,
    /// The latest era that has confirmed an entry, since the store was last restored.
    era: u64,
    /// How many entries have been confirmed, in any history.
    pub count: u64,
}

impl Oracle {
    /// A leader confirms the last entry of `ledger`.
    pub(super) fn on_confirmed(&mut self, ledger: &[Entry], store: &Store) {
        let (entry, kept) = (ledger[ledger.len() - 1], common(ledger, &self.confirmed));
        if kept < self.settled {
            broken!(Saved, "{entry:?} is confirmed by a leader that lacks {:?}", self.confirmed[kept]);
        }
        if entry.era < self.era {
            broken!(Fresh, "{entry:?} is confirmed, though era {} has begun to serve", self.era);
        }
        if let Some(lost) = self.confirmed.get(kept).filter(|_| entry.era == self.era) {
            broken!(Unique, "{entry:?} is confirmed in an era that has lost {lost:?}");
        }
        let lacks_contents = |it: &&Entry| {
            it.has_pack && !store.packs.contains(&it.number) && !self.waived.contains(&it.number)
        };
        if let Some(revived) =
            ledger[kept..ledger.len() - 1].iter().filter(|it| it.era < entry.era).find(lacks_contents)
        {
            broken!(Saved, "{revived:?} has come back without its contents");
        }
        self.confirmed.truncate(kept);
        self.confirmed.extend(&ledger[kept..]);
        (self.era, self.count) = (entry.era, self.count + 1);
    }

    /// A replica follows a leader that serves.
    pub(super) fn check_follower(&self, follower: &[Entry], leader: &[Entry]) {
        let same = common(follower, leader);
        if let (Some(ours), Some(theirs)) = (follower.get(same), leader.get(same)) {
            broken!(Saved, "a follower has {ours:?} where its leader has {theirs:?}");
        }
    }

    pub(super) fn confirmed(&self) -> usize {
        self.confirmed.len()
    }

    pub(super) fn settle(&mut self, entries: usize) {
        self.settled = self.settled.max(entries);
    }

    /// Whether `store` lacks the contents of a settled entry.
    pub(super) fn misses_contents(&self, store: &Store) -> bool {
        let mut packs = self.confirmed[..self.settled].iter().filter(|it| it.has_pack).map(|it| it.number);
        packs.any(|it| !store.packs.contains(&it) && !self.waived.contains(&it))
    }

    /// An operator accepts a `copy` in place of the `right` store.
    pub(super) fn waive_contents(&mut self, right: &Store, copy: &Store) {
        self.waived.extend(right.packs.difference(&copy.packs));
    }

    /// An operator overrides, and keeps so many entries at least.
    pub(super) fn give_up_after(&mut self, entries: usize) {
        self.settled = self.settled.min(entries);
    }

    /// An operator restores the store with the disks, so eras come again.
    pub(super) fn go_back_to(&mut self, entries: usize) {
        self.give_up_after(entries);
        self.confirmed.truncate(entries);
        self.era = self.confirmed.last().map_or(0, |it| it.era);
    }
}

fn common(ours: &[Entry], theirs: &[Entry]) -> usize {
    ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count()
}
