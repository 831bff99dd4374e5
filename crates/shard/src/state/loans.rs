//! This shard as the borrower of its sessions' loans, and as the keeper of packs that are [held](PackHolds).

use std::collections::BTreeMap;
use std::sync::Arc;

use deputy_proto::{Answer, Edit, Moment, PackHolds, PackId, Record, SessionId, ShardId};
use serde::{Deserialize, Serialize};

/// Beyond this many, clones copy their bytes. Each stands for some megabytes of contents.
const MAX_HOLDS: usize = 1 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Loans {
    /// The first and the last that each session may have open.
    open: BTreeMap<SessionId, (Moment, Moment)>,
    latest: Option<Moment>,
    holds: Arc<PackHolds>,
    /// That of the latest [`Command::EndHolds`](crate::entry::Command::EndHolds). Only the replica that has logged it looks.
    #[serde(skip)]
    fence: Option<u64>,
}

impl Loans {
    pub(crate) fn is_unused(&self) -> bool {
        self.latest.is_none() && self.holds.is_empty()
    }

    /// All loans before this have ended. `None` if there never was one.
    pub(crate) fn horizon(&self) -> Option<Moment> {
        self.oldest_open().map(|(_, first)| first).or(self.latest.map(Moment::next))
    }

    /// The session that has the oldest open loan, and that loan.
    pub(crate) fn oldest_open(&self) -> Option<(SessionId, Moment)> {
        self.open.iter().map(|(&session, &(first, _))| (session, first)).min_by_key(|&(_, first)| first)
    }

    pub(crate) fn latest(&self) -> Option<Moment> {
        self.latest
    }

    pub(crate) fn holds(&self) -> &Arc<PackHolds> {
        &self.holds
    }

    pub(crate) fn fence(&self) -> Option<u64> {
        self.fence
    }

    pub(super) fn begin(&mut self, session: SessionId, now: Moment) -> Answer {
        // Another that began in this entry may have ended in it, and must not take this one along.
        let loan = self.latest.map_or(now, |latest| now.max(latest.next()));
        self.open.entry(session).or_insert((loan, loan)).1 = loan;
        self.latest = Some(loan);
        Answer::Loan(loan)
    }

    pub(super) fn end(&mut self, session: SessionId, through: Moment) {
        match self.open.get_mut(&session) {
            Some((first, last)) if through < *last => *first = through.next().max(*first),
            _ => self.end_all_of(session),
        }
    }

    pub(super) fn end_all_of(&mut self, session: SessionId) {
        self.open.remove(&session);
    }

    /// A history that has been given up may have ended them, and their packs may be gone.
    pub(super) fn end_all(&mut self) {
        self.open.clear();
    }

    /// Keepers may have holds under loans that an override has given up. Those are all from before `now`.
    pub(super) fn pass_lost(&mut self, now: Moment) {
        self.latest = self.latest.max(Some(now));
    }

    /// Resident bytes belong to the files that they were written for.
    pub(super) fn allow(&self, session: SessionId, records: &[Record]) -> bool {
        let is_allowed = |edit: &Edit| match edit {
            Edit::Borrow(extent) => self.open.contains_key(&session) && !extent.pack.is_resident(),
            _ => true,
        };
        records.iter().flat_map(Record::edits).all(is_allowed)
    }

    pub(super) fn hold(&mut self, borrower: ShardId, loan: Moment, packs: &[PackId]) -> Answer {
        if self.holds.len() + packs.len() > MAX_HOLDS {
            return Answer::Exhausted;
        }
        self.add_holds(packs.iter().map(|&pack| ((pack, borrower), loan)));
        Answer::Held
    }

    pub(super) fn add_holds(&mut self, new: impl IntoIterator<Item = ((PackId, ShardId), Moment)>) {
        let holds = Arc::make_mut(&mut self.holds);
        for (key, loan) in new {
            let latest = holds.entry(key).or_insert(loan);
            *latest = loan.max(*latest);
        }
    }

    /// Those that a later loan has renewed stay.
    pub(super) fn end_holds(&mut self, ended: &PackHolds, fence: u64) {
        for (key, loan) in ended {
            if self.holds.get(key) == Some(loan) {
                Arc::make_mut(&mut self.holds).remove(key);
            }
        }
        self.fence = Some(fence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_horizon_passes_a_loan_only_when_that_has_ended() {
        let (mut loans, [a, b]) = (Loans::default(), [1, 2].map(SessionId));
        let begun = [(a, 10), (b, 10), (a, 20)].map(|(session, now)| loans.begin(session, Moment(now)));
        assert_eq!(begun, [10, 11, 20].map(|it| Answer::Loan(Moment(it))));
        let horizons = [(b, 11), (a, 10), (a, 20)].map(|(session, through)| {
            loans.end(session, Moment(through));
            loans.horizon().unwrap().0
        });
        assert_eq!(horizons, [10, 11, 21]);
    }

    #[test]
    fn the_horizon_passes_the_loans_that_an_override_has_given_up_though_none_follows() {
        let mut loans = Loans::default();
        loans.pass_lost(Moment(100));
        assert_eq!(loans.horizon(), Some(Moment(101)));
        assert_eq!(loans.begin(SessionId(1), Moment(100)), Answer::Loan(Moment(101)));
    }

    #[test]
    fn a_hold_that_has_been_renewed_outlasts_the_end_of_the_earlier_one() {
        let (mut loans, packs) = (Loans::default(), [1, 2].map(|it| PackId::shared(1, it)));
        loans.hold(ShardId(1), Moment(5), &packs);
        let seen = PackHolds::clone(loans.holds());
        loans.hold(ShardId(1), Moment(6), &packs[1..]);
        loans.hold(ShardId(1), Moment(4), &packs[1..]);
        loans.end_holds(&seen, 0);
        assert_eq!(**loans.holds(), PackHolds::from([((packs[1], ShardId(1)), Moment(6))]));
    }
}
