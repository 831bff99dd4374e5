//! What a collector needs to know of a shard, at a cost that does not grow with the tree.

use std::sync::Arc;

use deputy_proto::{Edit, Extent, Moment, PackHolds, PackId, Reference, Retired};
use either::Either;

use super::bundles::Bundles;
use super::{Snapshot, State};

pub struct Survey {
    /// It has the tree only if there is no `trail`.
    snapshot: Snapshot,
    trail: Option<Vec<Reference>>,
}

impl State {
    /// Sharing the tree with a snapshot makes the shard copy whatever it changes, so that is done only when it must be.
    ///
    /// `prepared` is what [`State::prepared_extents`] gave at the last survey.
    pub(crate) fn survey(&mut self, prepared: &mut Vec<Extent>) -> Survey {
        let before = std::mem::replace(prepared, self.prepared_extents().collect());
        let Some(mut trail) = self.tree.take_trail() else {
            return Survey { snapshot: Snapshot::of(self), trail: None };
        };
        trail.extend(before.iter().map(|extent| Reference::Lost(extent.source())));
        trail.extend(prepared.iter().map(|extent| Reference::Gained(extent.source())));
        let claims = State {
            sessions: self.sessions.clone(),
            txns: self.txns.clone(),
            retired: self.retired.clone(),
            loans: self.loans.clone(),
            growth: self.growth.clone(),
            residents: self.residents.clone(),
            bundles: Bundles::closed_through(self.last_closed_bundle()),
            kept_through: self.kept_through,
            kept_batches: self.kept_batches.clone(),
            ..State::new(self.id, self.shards)
        };
        Survey { snapshot: Snapshot(claims), trail: Some(trail) }
    }

    /// Where prepared batches point into shared, resident and borrowed packs. They may be applied after those are retired or shelved, or the loan has ended.
    pub(super) fn prepared_extents(&self) -> impl Iterator<Item = Extent> {
        let records = self.txns.prepared().iter().flat_map(|it| it.records());
        records.flat_map(|record| record.edits().to_vec()).filter_map(|edit| match edit {
            Edit::Point(extent) if extent.pack.is_shared() || extent.pack.is_resident() => Some(extent),
            Edit::Borrow(extent) => Some(extent),
            _ => None,
        })
    }

    pub(crate) fn end_surveys(&mut self) {
        self.tree.drop_trail();
    }
}

impl Survey {
    /// Whether its references are those of every file. If not, they are the changes since the last survey.
    pub fn is_whole(&self) -> bool {
        self.trail.is_none()
    }

    pub fn references(&self) -> impl Iterator<Item = Reference> {
        match &self.trail {
            Some(trail) => Either::Left(trail.iter().copied()),
            None => {
                Either::Right(self.snapshot.all_extents().map(|extent| Reference::Gained(extent.source())))
            }
        }
    }

    pub fn retired(&self) -> &Retired {
        self.snapshot.retired()
    }

    pub fn holds(&self) -> &Arc<PackHolds> {
        self.snapshot.holds()
    }

    /// Its references have all that the loans before this have brought. `None` if the shard has never borrowed.
    /// It is also `None` from an override until the packs are released, since a copy that was passed over may use more.
    pub fn loan_horizon(&self) -> Option<Moment> {
        self.snapshot.0.loans.horizon().filter(|_| self.snapshot.0.kept_through.is_none())
    }

    /// Any later shard inherits all of [`retired`](Survey::retired) before it takes a batch.
    pub fn counted_shards(&self) -> u16 {
        self.snapshot.0.shard_count().counted
    }

    /// See [`Snapshot::may_yet_claim`].
    pub fn may_yet_claim(&self, pack: PackId) -> bool {
        self.snapshot.may_yet_claim(pack)
    }

    pub fn keeps_for_override(&self, pack: PackId) -> bool {
        self.snapshot.keeps_for_override(pack)
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{SessionId, ShardId};

    use super::*;

    #[test]
    fn a_borrower_accounts_for_no_loan_while_it_keeps_packs_for_an_override() {
        let mut state = State::new(ShardId(1), 2);
        state.loans.begin(SessionId(1), Moment(5));
        state.loans.end_all();
        let horizons = [None, Some(SessionId(1)), None].map(|kept_through| {
            state.kept_through = kept_through;
            state.survey(&mut Vec::new()).loan_horizon()
        });
        assert_eq!(horizons, [Some(Moment(6)), None, Some(Moment(6))]);
    }
}
