//! The queries that are waiting for a right or a glimpse, in one queue for each inode.
//!
//! Each queue is ordered by the age of the calls, so one that needs several rights queues only once. But nobody passes a reader
//! that has stalled, since a few old calls that keep asking again would starve it.
//!
//! Whatever might help a waiter *wakes* its queue, and the arbiter then looks at all of that queue afresh. So it does not matter why
//! a right went away.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Ino, Instant, Intent, MAX_QUERIES, Mode, QueryId, RecallId, SessionId};
use rustc_hash::FxHashMap;

use super::birth::Birth;
use super::recalls::STALLED;
use super::transfer::Transfer;
use crate::right::Right;

/// A leader's own number for a waiter, since a client may repeat a query's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct WaiterId(pub(super) u64);

pub(super) struct Waiter {
    pub(super) id: WaiterId,
    pub(super) session: SessionId,
    pub(super) query: QueryId,
    pub(super) intent: Intent,
    /// What to read ahead: up to `prefetch` inodes, in and below this one and `also`.
    pub(super) also: Vec<Ino>,
    pub(super) prefetch: u32,
    /// How many entries had been proposed when it came. Once a later one commits, this replica is known to have
    /// still been the leader then.
    pub(super) arrived_after: u64,
    pub(super) queued_at: Instant,
    /// When its call began, by its own account.
    pub(super) began: Birth,
    /// Its place in the queue: the same, as far as it is believed.
    pub(super) rank: Instant,
    /// Its client is far away: see `precedence`.
    pub(super) is_far: bool,
    /// It wants a whole directory only to move it: see `relocations`.
    pub(super) is_mover: bool,
    pub(super) stage: Stage,
    pub(super) pending: Option<Pending>,
    pub(super) has_asked_ahead: bool,
    pub(super) awaits_roll_call: bool,
    /// When it began to stop several writers, for a listing.
    pub(super) stopped_writers_at: Option<Instant>,
    /// It has sat through a long stall, and its client may have failed meanwhile.
    pub(super) may_have_died: bool,
    /// Its client wants no right for it any more.
    pub(super) is_withdrawn: bool,
    /// What it has been sent ahead of its answer.
    pub(super) transfer: Option<Box<Transfer>>,
    /// Its client has too much to read for its answer to be sent now.
    pub(super) awaits_turn: bool,
    /// About the size of its pending grant.
    pub(super) promised_bytes: usize,
}

pub(super) enum Stage {
    /// A glimpse would do, so it does not wait for those ahead of it.
    Glimpsing,
    /// It has asked these writers to flush. Anyone who became a writer since then is concurrent with it.
    Flushing(Vec<(SessionId, RecallId)>),
    /// It must have a right. `has_displaced` says that it took a whole directory from a writer or from many readers.
    Acquiring { has_displaced: bool },
}

/// A decision for a waiter that is on its way through the log.
pub(super) enum Pending {
    Grant(Right),
    Reveal,
}

pub(super) fn is_for_reader(intent: &Intent) -> bool {
    !matches!(intent, Intent::Anchor | Intent::Change { .. } | Intent::Whole(Mode::Write))
}

impl Waiter {
    /// Whether it waits for nothing but its own client, to take the parts of its answer, or earlier answers.
    pub(super) fn is_loading(&self) -> bool {
        self.awaits_turn || self.transfer.as_deref().is_some_and(Transfer::is_under_way)
    }

    /// For one that is about to wait for its client. Writers may get in meanwhile, and a glimpse would then not show one moment.
    pub(super) fn forget_flushes_for_listing(&mut self) {
        if self.intent == Intent::List && matches!(self.stage, Stage::Flushing(_)) {
            self.stage = Stage::Glimpsing;
        }
    }

    /// A lookup waits for a right only to save itself the next query, which is not worth a long wait.
    pub(super) fn is_hurried(&self, now: Instant) -> bool {
        matches!(self.intent, Intent::Lookup { .. }) && now.since(self.queued_at) >= STALLED
    }

    pub(super) fn want_less_if_hurried(&mut self, now: Instant) {
        if self.is_hurried(now)
            && let Intent::Lookup { creating, taking, .. } = &mut self.intent
        {
            (*creating, *taking) = (None, false);
        }
    }

    /// A glimpse will do for one that is hurried, but not in place of a `right` to write.
    pub(super) fn suit_stage_to(&mut self, right: &Right, now: Instant) {
        match self.stage {
            Stage::Acquiring { .. } if self.is_hurried(now) => self.stage = Stage::Glimpsing,
            Stage::Glimpsing if right.mode == Mode::Write => {
                self.stage = Stage::Acquiring { has_displaced: false }
            }
            _ => {}
        }
    }

    pub(super) fn flushes(&self) -> &[(SessionId, RecallId)] {
        if let Stage::Flushing(flushes) = &self.stage { flushes } else { &[] }
    }

    /// Whether all that `writer` had done when this waiter asked is saved, once its flushes are acknowledged.
    pub(super) fn has_flushed(&self, writer: SessionId) -> bool {
        self.flushes().iter().any(|&(flushed, _)| flushed == writer)
    }
}

impl Stage {
    pub(super) fn first_for(intent: &Intent) -> Stage {
        match intent {
            Intent::Stat
            | Intent::ExactStat
            | Intent::List
            | Intent::Lookup { opening: false, .. }
            | Intent::Open(_)
            | Intent::Finish
            | Intent::Flush => Stage::Glimpsing,
            Intent::Anchor
            | Intent::Lookup { opening: true, .. }
            | Intent::Whole(_)
            | Intent::Move
            | Intent::Change { .. } => Stage::Acquiring { has_displaced: false },
        }
    }
}

#[derive(Default)]
pub(super) struct Queues {
    /// None is empty.
    queues: BTreeMap<Ino, Vec<Waiter>>,
    /// How many waiters each session has, those in a queue that has been taken out included. None has zero.
    counts: FxHashMap<SessionId, usize>,
    woken: BTreeSet<Ino>,
}

impl Queues {
    pub(super) fn len(&self) -> usize {
        self.counts.values().sum()
    }

    pub(super) fn session_count(&self) -> usize {
        self.counts.len()
    }

    pub(super) fn count_of(&self, session: SessionId) -> usize {
        self.counts.get(&session).copied().unwrap_or(0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub(super) fn is_wanted(&self, ino: Ino) -> bool {
        self.queues.contains_key(&ino)
    }

    /// The sessions that have a waiter.
    pub(super) fn sessions(&self) -> BTreeSet<SessionId> {
        self.counts.keys().copied().collect()
    }

    pub(super) fn waiters(&mut self, ino: Ino) -> impl Iterator<Item = &mut Waiter> {
        self.queues.get_mut(&ino).into_iter().flatten()
    }

    /// Returns false, and drops the waiter, if its session has too many.
    pub(super) fn push(&mut self, ino: Ino, waiter: Waiter) -> bool {
        let count = self.counts.entry(waiter.session).or_default();
        if *count >= MAX_QUERIES {
            return false;
        }
        *count += 1;
        let queue = self.queues.entry(ino).or_default();
        let stays_ahead = |other: &Waiter| {
            other.rank <= waiter.rank
                || is_for_reader(&other.intent) && waiter.queued_at.since(other.queued_at) >= STALLED
        };
        queue.insert(queue.iter().rposition(stays_ahead).map_or(0, |last| last + 1), waiter);
        self.woken.insert(ino);
        true
    }

    pub(super) fn wake(&mut self, ino: Ino) {
        if self.is_wanted(ino) {
            self.woken.insert(ino);
        }
    }

    pub(super) fn wake_all(&mut self) {
        self.woken.extend(self.queues.keys());
    }

    pub(super) fn pop_woken(&mut self) -> Option<Ino> {
        self.woken.pop_first()
    }

    /// Takes a queue out, to be worked on. [`put_back`](Self::put_back) must follow, with those that still wait.
    pub(super) fn take(&mut self, ino: Ino) -> Vec<Waiter> {
        self.queues.remove(&ino).unwrap_or_default()
    }

    /// A waiter in a queue that has been taken out is leaving it.
    pub(super) fn dismiss(&mut self, waiter: &Waiter) {
        match self.counts.get_mut(&waiter.session) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(self.counts.remove(&waiter.session)),
        }
    }

    pub(super) fn put_back(&mut self, ino: Ino, queue: Vec<Waiter>) {
        if !queue.is_empty() {
            self.queues.insert(ino, queue);
        }
    }

    pub(super) fn drop_session(&mut self, session: SessionId) {
        if self.counts.remove(&session).is_some() {
            self.queues.retain(|_, queue| {
                queue.retain(|waiter| waiter.session != session);
                !queue.is_empty()
            });
            self.wake_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiter(session: u32, rank: u64) -> Waiter {
        Waiter {
            id: WaiterId(0),
            session: SessionId(session),
            query: QueryId(0),
            intent: Intent::List,
            also: Vec::new(),
            prefetch: 0,
            arrived_after: 0,
            queued_at: Instant(100),
            began: Birth::default(),
            rank: Instant(rank),
            is_far: false,
            is_mover: false,
            stage: Stage::Glimpsing,
            pending: None,
            has_asked_ahead: false,
            stopped_writers_at: None,
            awaits_roll_call: false,
            may_have_died: false,
            is_withdrawn: false,
            transfer: None,
            awaits_turn: false,
            promised_bytes: 0,
        }
    }

    #[test]
    fn older_calls_go_first_and_equals_in_order_of_arrival() {
        let mut queues = Queues::default();
        for (session, rank) in [(1, 100), (2, 96), (3, 99), (4, 96)] {
            assert!(queues.push(Ino::ROOT, waiter(session, rank)));
        }
        assert_eq!(Vec::from_iter(queues.waiters(Ino::ROOT).map(|it| it.session.0)), [2, 4, 3, 1]);
    }

    #[test]
    fn a_session_has_only_so_many_waiters() {
        let mut queues = Queues::default();
        assert_eq!((0..1000).filter(|_| queues.push(Ino::ROOT, waiter(1, 0))).count(), MAX_QUERIES);
        queues.drop_session(SessionId(1));
        assert!(queues.is_empty() && !queues.is_wanted(Ino::ROOT));
    }
}
