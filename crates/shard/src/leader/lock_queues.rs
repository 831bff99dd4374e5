//! The queries that wait for a lock, oldest first.
//!
//! A waiter is never given the lock, since it may have died or lost interest meanwhile. It is told to ask again, and for
//! about a round trip it is its *turn*: nobody younger gets in its way. Each query says how long its call has waited, so the
//! order outlasts a leader.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Ino, Instant, Lock, LockCheck, LockPurpose, LockQuery, QueryId, SessionId};

use super::birth::Birth;
use crate::state::State;

/// A query is held for this long at most. So a call that has been given up soon leaves its queue.
const MAX_HOLD: Duration = Duration::from_secs(1);
/// One that waits to hear of a lock is held for longer, to spare a distant caller a round trip. The question is repeated meanwhile.
const MAX_CHECKING: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How many of the holders in a call's way are asked at first. A repeat goes to all.
const FIRST_CHECKS: usize = 8;
/// A turn lasts for two of the waiter's round trips, within these bounds.
const MIN_TURN: Duration = Duration::from_millis(200);
const MAX_TURN: Duration = Duration::from_secs(3);
/// A call that polls keeps its place for this much longer, since it pauses between its queries.
const POLLING_TIME: Duration = Duration::from_millis(300);
/// For each session. A further waiter gets the lock only if it finds that free.
const MAX_PLACES: usize = 1024;
/// Nobody gets custody of a file for this long after two sessions have met there.
const CONTENDED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LockQueues {
    /// None is empty.
    queues: BTreeMap<Ino, Vec<Waiter>>,
    /// How many waiters each session has. None has zero.
    counts: BTreeMap<SessionId, usize>,
    contended_until: BTreeMap<Ino, Instant>,
    /// Those that must be told to ask again.
    called: Vec<(SessionId, QueryId)>,
    /// The same for those that poll, by file and call.
    prompted: Vec<(SessionId, Ino, u64)>,
}

struct Waiter {
    session: SessionId,
    wants: LockQuery,
    since: Birth,
    /// `None` once it has been told to ask again.
    query: Option<QueryId>,
    /// Its query is on the way to the log. Until that is applied the lock looks free, and younger waiters must not go for it.
    is_proposed: bool,
    /// It is between two polls, and has not been told of its turn.
    is_pausing: bool,
    /// The first lock that was in its way when they were last checked, and when that was.
    checked: Option<((SessionId, Lock), Instant)>,
    /// A lock that was found to stand in its way while it was being told to ask again.
    refused_by: Option<(SessionId, Lock)>,
    /// When the hold or the turn ends.
    until: Instant,
}

impl Waiter {
    /// Whether it would get a final answer from `state`. A call that won't wait for a lock still waits for custody to end,
    /// and to hear whether another session's lock stands.
    fn can_end(&self, state: &State) -> bool {
        let LockQuery { ino, lock, purpose, .. } = self.wants;
        match state.locks().conflicts(self.session, ino, lock).next() {
            Some((holder, _)) => purpose != LockPurpose::Wait && holder == self.session,
            None => state.locks().other_custodian(self.session, ino).is_none(),
        }
    }

    /// For a call that will not wait, if the locks in its way are to be checked now. Also says how many holders to ask.
    fn begin_check(&mut self, now: Instant, state: &State) -> Option<(LockCheck, usize)> {
        let LockQuery { call, ino, lock: wanted, purpose, waited, .. } = self.wants;
        self.query.filter(|_| purpose != LockPurpose::Wait)?;
        let obstacle = state.locks().conflicts(self.session, ino, wanted).next()?;
        let is_repeat = self.checked.map_or(waited, |(_, at)| now.since(at)) >= CHECK_INTERVAL;
        if !is_repeat && self.checked.is_some_and(|(known, _)| known == obstacle) {
            return None;
        }
        self.checked = Some((obstacle, now));
        let check = LockCheck { asker: self.session, call, ino, wanted };
        Some((check, if is_repeat { usize::MAX } else { FIRST_CHECKS }))
    }

    fn is_call(&self, session: SessionId, call: u64, lock: Lock) -> bool {
        (self.session, self.wants.call, self.wants.lock) == (session, call, lock)
    }

    fn is_back_with(&self, session: SessionId, wants: LockQuery) -> bool {
        self.query.is_none() && self.is_call(session, wants.call, wants.lock)
    }

    fn yields_to(&self, older: &Waiter) -> bool {
        let is_same_owner = (self.session, self.wants.lock.owner) == (older.session, older.wants.lock.owner);
        self.wants.purpose == LockPurpose::Wait
            && !is_same_owner
            && self.wants.lock.excludes(&older.wants.lock)
    }

    /// Returns the query to answer, if there is one.
    fn begin_turn(&mut self, now: Instant) -> Option<(SessionId, QueryId)> {
        let query = self.query.take()?;
        self.until = now + self.wants.round_trip.saturating_mul(2).clamp(MIN_TURN, MAX_TURN);
        Some((self.session, query))
    }
}

impl LockQueues {
    /// Returns whether the query waits here. If not, it is for the log.
    pub(super) fn hold(
        &mut self,
        now: Instant,
        state: &State,
        session: SessionId,
        query: QueryId,
        wants: LockQuery,
    ) -> bool {
        let ino = wants.ino;
        let had_turn = self.remove(ino, |it| it.is_back_with(session, wants));
        // One that comes back for its turn keeps its place, or two of one age could yield to each other for ever.
        let since = had_turn.iter().map(|it| it.since).fold(Birth::of(wants.waited, now), Birth::min);
        let until = now + if wants.purpose == LockPurpose::Wait { MAX_HOLD } else { MAX_CHECKING };
        let mut waiter = Waiter {
            session,
            wants,
            since,
            query: Some(query),
            is_proposed: false,
            is_pausing: false,
            checked: None,
            refused_by: None,
            until,
        };
        let queue = self.queues.get(&ino).map_or(&[][..], Vec::as_slice);
        let place = queue.partition_point(|it| it.since < since || it.since == since && had_turn.is_empty());
        let may_go = waiter.can_end(state)
            && !queue[..place].iter().any(|it| waiter.yields_to(it) && it.can_end(state));
        let has_no_place = self.counts.get(&session).is_some_and(|&count| count >= MAX_PLACES);
        if has_no_place || may_go && (queue.is_empty() || wants.purpose != LockPurpose::Wait) {
            return false;
        }
        if may_go {
            waiter.begin_turn(now);
            waiter.is_proposed = true;
        }
        self.queues.entry(ino).or_default().insert(place, waiter);
        *self.counts.entry(session).or_default() += 1;
        !may_go
    }

    /// Has a query that has just been held answered. Its call keeps its place.
    pub(super) fn send_back(&mut self, now: Instant, ino: Ino, (session, query): (SessionId, QueryId)) {
        let mut waiters = self.queues.get_mut(&ino).into_iter().flatten();
        if let Some(waiter) = waiters.find(|it| (it.session, it.query) == (session, Some(query))) {
            self.called.extend(waiter.begin_turn(now));
            waiter.until += POLLING_TIME;
            waiter.is_pausing = true;
        }
    }

    /// Gives a turn to each waiter that has only younger ones in its way.
    pub(super) fn advance(&mut self, now: Instant, state: &State, ino: Ino) {
        let Some(queue) = self.queues.get_mut(&ino) else { return };
        let mut free: Vec<&Waiter> = Vec::new();
        for waiter in queue.iter_mut().filter(|waiter| waiter.can_end(state)) {
            if !free.iter().any(|older| waiter.yields_to(older)) {
                self.called.extend(waiter.begin_turn(now));
                if std::mem::take(&mut waiter.is_pausing) {
                    self.prompted.push((waiter.session, ino, waiter.wants.call));
                }
            }
            free.push(waiter);
        }
    }

    /// A waiter for a lock leaves its queue, since it may have been interrupted. One for a holder's word keeps its turn, so that
    /// the word still counts.
    pub(super) fn withdraw(&mut self, now: Instant, ino: Ino, (session, query): (SessionId, QueryId)) {
        let is_it = |it: &Waiter| (it.session, it.query) == (session, Some(query));
        let mut gone = self.remove(ino, |it| is_it(it) && it.wants.purpose == LockPurpose::Wait);
        let waiters = self.queues.get_mut(&ino).into_iter().flatten().chain(&mut gone);
        self.called.extend(waiters.filter(|it| is_it(it)).filter_map(|it| it.begin_turn(now)));
    }

    /// The calls for whose sake holders must be asked whether their locks stand, each with how many to ask.
    pub(super) fn begin_checks(&mut self, now: Instant, state: &State, ino: Ino) -> Vec<(LockCheck, usize)> {
        self.queues.get_mut(&ino).into_iter().flatten().filter_map(|it| it.begin_check(now, state)).collect()
    }

    /// Takes out the query of the call that `held` refuses.
    pub(super) fn on_lock_stands(
        &mut self,
        check: LockCheck,
        held: (SessionId, Lock),
    ) -> Vec<(SessionId, QueryId)> {
        self.refuse(check.ino, held, |it| it.is_call(check.asker, check.call, check.wanted))
    }

    /// `holder` has been given `held`. Takes out the queries that this refuses.
    pub(super) fn on_locked(
        &mut self,
        ino: Ino,
        (holder, held): (SessionId, Lock),
    ) -> Vec<(SessionId, QueryId)> {
        self.remove(ino, |it| it.is_proposed && (it.session, it.wants.lock) == (holder, held));
        self.refuse(ino, (holder, held), |it| {
            (it.session, it.wants.lock.owner) != (holder, held.owner) && held.excludes(&it.wants.lock)
        })
    }

    /// A call that will not wait is refused now, or when it is back for its turn.
    fn refuse(
        &mut self,
        ino: Ino,
        held: (SessionId, Lock),
        is_meant: impl Fn(&Waiter) -> bool,
    ) -> Vec<(SessionId, QueryId)> {
        let is_refused = |it: &Waiter| it.wants.purpose != LockPurpose::Wait && is_meant(it);
        let waiters = self.queues.get_mut(&ino).into_iter().flatten();
        waiters.filter(|it| is_refused(it)).for_each(|it| it.refused_by = Some(held));
        let gone = self.remove(ino, |it| it.query.is_some() && is_refused(it));
        gone.into_iter().filter_map(|it| Some((it.session, it.query?))).collect()
    }

    /// Ends the turn of a call that will not wait, if it has been refused meanwhile. Returns the lock that did that.
    pub(super) fn take_refused(&mut self, session: SessionId, wants: LockQuery) -> Option<(SessionId, Lock)> {
        let is_it = |it: &Waiter| {
            wants.purpose != LockPurpose::Wait && it.is_back_with(session, wants) && it.refused_by.is_some()
        };
        self.remove(wants.ino, is_it).pop()?.refused_by
    }

    /// The session has ended, or will repeat its queries.
    pub(super) fn drop_session(&mut self, session: SessionId) {
        if self.counts.contains_key(&session) {
            self.files().into_iter().for_each(|ino| _ = self.remove(ino, |it| it.session == session));
        }
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.contended_until.retain(|_, until| now < *until);
        for ino in self.files() {
            self.remove(ino, |it| it.query.is_none() && it.until <= now);
        }
        let overdue = self.queues.values_mut().flatten().filter(|waiter| waiter.until <= now);
        self.called.extend(overdue.filter_map(|waiter| waiter.begin_turn(now)));
    }

    pub(super) fn note_contention(&mut self, now: Instant, ino: Ino) {
        self.contended_until.insert(ino, now + CONTENDED_FOR);
    }

    pub(super) fn is_contended(&self, ino: Ino) -> bool {
        self.contended_until.contains_key(&ino)
    }

    pub(super) fn take_called(&mut self) -> Vec<(SessionId, QueryId)> {
        std::mem::take(&mut self.called)
    }

    pub(super) fn take_prompted(&mut self) -> Vec<(SessionId, Ino, u64)> {
        std::mem::take(&mut self.prompted)
    }

    pub(super) fn files(&self) -> Vec<Ino> {
        self.queues.keys().copied().collect()
    }

    pub(super) fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.counts.keys().copied()
    }

    pub(super) fn wanted(&self) -> Vec<(SessionId, Ino, Lock)> {
        let held = self.queues.values().flatten().filter(|waiter| waiter.query.is_some());
        held.map(|waiter| (waiter.session, waiter.wants.ino, waiter.wants.lock)).collect()
    }

    fn remove(&mut self, ino: Ino, is_gone: impl Fn(&Waiter) -> bool) -> Vec<Waiter> {
        let Some(queue) = self.queues.get_mut(&ino) else { return Vec::new() };
        let gone: Vec<Waiter> = queue.extract_if(.., |waiter| is_gone(waiter)).collect();
        if queue.is_empty() {
            self.queues.remove(&ino);
        }
        for Waiter { session, .. } in &gone {
            match self.counts.get_mut(session) {
                Some(count) if *count > 1 => *count -= 1,
                _ => _ = self.counts.remove(session),
            }
        }
        gone
    }
}
