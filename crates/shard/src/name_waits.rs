//! Times the queries for a name to change, from when the shard takes them until their grants leave it.

use std::time::Duration;

use deputy_proto::{Answer, Instant, Mode, QueryId, Reply, Span};
use rustc_hash::FxHashMap;

use crate::output::{ConnId, Output};

/// A query that has had no answer for this long is not timed. Its client has probably gone.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

/// What this replica has granted as a leader, since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NameCounts {
    pub early: GrantCounts,
    pub logged: GrantCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GrantCounts {
    pub grants: u64,
    /// That includes recalls, and the commit of a logged grant.
    pub deciding: Duration,
    pub in_outbox: Duration,
}

#[derive(Default)]
pub(crate) struct NameWaits {
    now: Instant,
    /// When each came, and then when it was answered.
    open: FxHashMap<(ConnId, QueryId), Instant>,
    counts: NameCounts,
}

impl NameWaits {
    pub(crate) fn counts(&self) -> NameCounts {
        self.counts
    }

    pub(crate) fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.now = now;
        self.open.retain(|_, since| now.since(*since) < FORGOTTEN_AFTER);
    }

    pub(crate) fn on_query(&mut self, now: Instant, conn: ConnId, id: QueryId) {
        self.now = now;
        self.open.insert((conn, id), now);
    }

    pub(crate) fn on_entering_outbox(&mut self, output: &Output) {
        let Output::Reply { conn, reply: Reply::Answer { id, answer, .. } } = output else { return };
        if let Some((since, counts)) = self.open.get_mut(&(*conn, *id)).zip(self.counts.of(answer)) {
            counts.deciding += self.now.since(std::mem::replace(since, self.now));
        }
    }

    pub(crate) fn on_leaving(&mut self, output: &Output) {
        let Output::Reply { conn, reply: Reply::Answer { id, answer, .. } } = output else { return };
        if let Some((since, counts)) = self.open.remove(&(*conn, *id)).zip(self.counts.of(answer)) {
            counts.grants += 1;
            counts.in_outbox += self.now.since(since);
        }
    }
}

impl NameCounts {
    /// `None` unless it grants names for writing.
    fn of(&mut self, answer: &Answer) -> Option<&mut GrantCounts> {
        match answer {
            Answer::Early { .. } => Some(&mut self.early),
            Answer::Granted(grants) => {
                let first = grants.first()?;
                (first.mode == Mode::Write && first.span != Span::Whole).then_some(&mut self.logged)
            }
            _ => None,
        }
    }
}
