//! The recalls that sessions have yet to acknowledge: as much of them as a new leader needs to keep their deadlines.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use deputy_proto::{Instant, RecallId, RecallTimer, SessionId};
use serde::{Deserialize, Serialize};

use crate::entry::{NewRecall, Subject};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Recalls {
    open: BTreeMap<(SessionId, RecallId), OpenRecall>,
    leaders: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OpenRecall {
    pub(crate) subject: Subject,
    pub(crate) opened: Instant,
    pub(crate) timer: RecallTimer,
    pub(crate) is_given_up: bool,
}

impl Recalls {
    pub(crate) fn len(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (SessionId, RecallId, &OpenRecall)> {
        self.open.iter().map(|(&(holder, id), recall)| (holder, id, recall))
    }

    /// Oldest first.
    pub(crate) fn to(&self, holder: SessionId) -> impl Iterator<Item = (RecallId, &OpenRecall)> {
        self.open.range(all_to(holder)).map(|(&(_, id), recall)| (id, recall))
    }

    /// It differs for each leader whose first entry has been applied.
    pub(crate) fn leader_number(&self) -> u64 {
        self.leaders
    }

    /// The id of the present leader's `number`th recall.
    pub(crate) fn id(&self, number: u64) -> RecallId {
        RecallId::new(self.leaders, number)
    }

    pub(super) fn skip_leaders(&mut self, leaders: u64) {
        self.leaders = self.leaders.wrapping_add(leaders);
    }

    pub(super) fn open(
        &mut self,
        NewRecall { holder, id, subject, timer, is_given_up }: NewRecall,
        now: Instant,
    ) {
        self.open.insert((holder, id), OpenRecall { subject, opened: now, timer, is_given_up });
    }

    pub(super) fn close(&mut self, holder: SessionId, id: RecallId) -> Option<Subject> {
        self.open.remove(&(holder, id)).map(|recall| recall.subject)
    }

    pub(super) fn close_all(&mut self, holder: SessionId) {
        self.open.extract_if(all_to(holder), |_, _| true).for_each(drop);
    }

    pub(super) fn extend(&mut self, holder: SessionId, timer: RecallTimer) {
        for (_, recall) in self.open.range_mut(all_to(holder)) {
            (recall.timer, recall.is_given_up) = (recall.timer.max(timer), false);
        }
    }
}

pub(crate) fn all_to(holder: SessionId) -> RangeInclusive<(SessionId, RecallId)> {
    (holder, RecallId(0))..=(holder, RecallId(u64::MAX))
}
