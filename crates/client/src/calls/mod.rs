//! Calls that have blocked. There are as many as the caller has in progress.

mod stage;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::{Answer, Ino, Instant, Place, RecallKind, Seq, ShardId};

pub(crate) use self::stage::{Announcement, Finishing, Stage, SyncPurpose, Syncing, Unasked};
pub(crate) use self::state::{CallState, Shortage};
use crate::api::{Call, CallId, Caller, Done, SyncStage, WriteWait};
use crate::runtime::{Runtime, Ticket, Wait};

#[derive(Default)]
pub(crate) struct Calls {
    /// Exactly those in the runtime's wait queue. A call is in neither while it is being attempted.
    waiting: BTreeMap<Ticket, Box<PendingCall>>,
    last_ticket: Ticket,
    /// Those that are writes, each with whether it waits for unsaved bytes to get further.
    writes: BTreeMap<Ticket, bool>,
    /// What the oldest of them has waited for since the last input.
    write_wait: Option<(Instant, WriteWait)>,
    /// Those that are an `fsync` or a `syncfs` under way.
    syncs: BTreeSet<Ticket>,
    /// Those that wait for the answer to a query.
    askers: BTreeSet<Ticket>,
    /// The stage in which the oldest of them has been since the last input.
    sync_wait: Option<(Instant, SyncStage)>,
}

pub(crate) struct PendingCall {
    call: Call,
    state: CallState,
    is_interrupted: bool,
}

impl PendingCall {
    pub(crate) fn call(&self) -> &Call {
        &self.call
    }

    pub(crate) fn state(&self) -> &CallState {
        &self.state
    }

    pub(crate) fn parts_mut(&mut self) -> (&Call, &mut CallState) {
        (&self.call, &mut self.state)
    }

    /// Whether it has been interrupted, and can be dropped without a trace.
    pub(crate) fn is_cancellable(&self) -> bool {
        self.is_interrupted && self.state.has_had_no_effect()
    }

    fn places(&self) -> impl Iterator<Item = &Place> {
        let places = match &self.call {
            Call::Lookup { place }
            | Call::Make { place, .. }
            | Call::Create { place, .. }
            | Call::CloneFile { place, .. }
            | Call::Link { place, .. }
            | Call::Unlink { place }
            | Call::RemoveExpired { place, .. }
            | Call::Rmdir { place, .. } => [Some(place), None],
            Call::Rename { from, to, .. } => [Some(from), Some(to)],
            _ => [None, None],
        };
        places.into_iter().flatten()
    }
}

impl Calls {
    #[inline]
    pub(crate) fn begin(&mut self, id: CallId, caller: Caller, call: Call, now: Instant) -> PendingCall {
        self.last_ticket = self.last_ticket.next();
        let state = CallState::new(id, self.last_ticket, caller, now);
        PendingCall { call, state, is_interrupted: false }
    }

    /// Keeps a call until `wait` happens, or something changes that its last attempt looked at.
    pub(crate) fn sleep(&mut self, rt: &mut Runtime, mut call: Box<PendingCall>, wait: Wait) {
        call.state.also_wake_on(wait);
        let waits = call.state.take_waits();
        for wait in &waits {
            if let Wait::Time(at) = *wait {
                rt.set_timer(at);
            }
        }
        rt.waiters_mut().insert(call.state.ticket(), waits, call.places().cloned().collect());
        if matches!(call.call, Call::Write { .. }) {
            self.writes.insert(call.state.ticket(), wait == Wait::Ready);
        }
        if call.state.sync().is_some() {
            self.syncs.insert(call.state.ticket());
        } else if matches!(wait, Wait::Answer(_)) {
            self.askers.insert(call.state.ticket());
        }
        self.waiting.insert(call.state.ticket(), call);
    }

    /// Counts the time for which syncs have waited. Call it after each input that may change the `stage` of any batch.
    #[inline]
    pub(crate) fn time_syncs(&mut self, rt: &mut Runtime, stage: impl Fn((ShardId, Seq)) -> SyncStage) {
        if let Some((since, stage)) = self.sync_wait {
            let waited = rt.now().since(since);
            rt.counters_mut().sync_waits[stage as usize] += waited;
        }
        let oldest = self.syncs.first().and_then(|ticket| self.waiting[ticket].state.sync());
        let earliest = |sync: &Syncing| sync.awaited.iter().copied().map(&stage).min();
        self.sync_wait = oldest.map(|sync| (rt.now(), earliest(sync).unwrap_or(SyncStage::Finishing)));
    }

    pub(crate) fn has_sync(&self) -> bool {
        !self.syncs.is_empty()
    }

    /// Counts the time for which writes have waited. Call it after each input that may change what the `backlog` waits for.
    #[inline]
    pub(crate) fn time_writes(&mut self, rt: &mut Runtime, backlog: impl FnOnce() -> WriteWait) {
        if let Some((since, cause)) = self.write_wait {
            let waited = rt.now().since(since);
            rt.counters_mut().write_waits[cause as usize] += waited;
        }
        let cause = |&is_for_backlog| if is_for_backlog { backlog() } else { WriteWait::Shard };
        self.write_wait = self.writes.values().next().map(cause).map(|cause| (rt.now(), cause));
    }

    /// Takes a call out to attempt it. Also returns what it was waiting for.
    pub(crate) fn take(&mut self, rt: &mut Runtime, ticket: Ticket) -> (Box<PendingCall>, Vec<Wait>) {
        let call = self.waiting.remove(&ticket).expect("it is waiting");
        self.writes.remove(&ticket);
        self.syncs.remove(&ticket);
        self.askers.remove(&ticket);
        if call.state.is_clearing_the_way() {
            rt.waiters_mut().wake(Wait::Relocation);
        }
        (call, rt.waiters_mut().remove(ticket))
    }

    pub(crate) fn len(&self) -> usize {
        self.waiting.len()
    }

    /// A call that has sent a query does not: that pushes on whatever is ahead of it, and a recall asks for anything else.
    pub(crate) fn may_any_await_a_batch(&self) -> bool {
        self.waiting.len() > self.askers.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn tickets(&self) -> Vec<Ticket> {
        self.waiting.keys().copied().collect()
    }

    pub(crate) fn contains(&self, ticket: Ticket) -> bool {
        self.waiting.contains_key(&ticket)
    }

    pub(crate) fn interrupt(&mut self, rt: &mut Runtime, id: CallId) {
        if let Some(call) = self.find_mut(id) {
            call.is_interrupted = true;
            rt.waiters_mut().wake_call(call.state.ticket());
        }
    }

    /// If that call has made its change, and only waits to say so. The caller takes over any file that it has opened.
    pub(crate) fn take_result(&mut self, id: CallId) -> Option<Done> {
        self.find_mut(id)?.state.take_result()
    }

    /// Interrupts a call that has no caller any more. Returns whether there is such a call.
    pub(crate) fn abandon(&mut self, rt: &mut Runtime, id: CallId) -> bool {
        let Some(call) = self.find_mut(id) else { return false };
        call.is_interrupted = true;
        call.state.abandon();
        rt.waiters_mut().wake_call(call.state.ticket());
        true
    }

    pub(crate) fn hurry(&mut self, rt: &mut Runtime, id: CallId) {
        if let Some(call) = self.find_mut(id) {
            call.state.is_hurried = true;
            rt.waiters_mut().wake_call(call.state.ticket());
        }
    }

    /// Has the call with this `number` ask at once, if it polls for a lock on `ino`.
    pub(crate) fn end_pause(&mut self, rt: &mut Runtime, ino: Ino, number: u64) {
        let ticket = Ticket::numbered(number);
        if let Some(call) = self.waiting.get_mut(&ticket).filter(|call| call.state.locking() == Some(ino)) {
            call.state.retries().next_at = rt.now();
            rt.waiters_mut().wake_call(ticket);
        }
    }

    /// Whether that call waits, and has had no effect.
    pub(crate) fn is_without_effect(&self, id: CallId) -> bool {
        self.waiting.values().any(|call| call.state.id() == id && call.state.has_had_no_effect())
    }

    fn find_mut(&mut self, id: CallId) -> Option<&mut PendingCall> {
        self.waiting
            .values_mut()
            .map(Box::as_mut)
            .find(|call| call.state.id() == id && !call.state.is_abandoned())
    }

    /// A query of this call has ended. `answer` is what is left of it for the call alone, and the inode it is about.
    pub(crate) fn on_answer(
        &mut self,
        rt: &mut Runtime,
        ticket: Ticket,
        answer: Option<(Ino, Answer)>,
        version: u64,
    ) {
        let Some(call) = self.waiting.get_mut(&ticket) else { return };
        if let Some((about, Answer::Glimpse(_))) = answer {
            call.state.note_glimpse(about, version);
        }
        answer.into_iter().for_each(|(about, answer)| call.state.push_answer(about, answer));
        rt.waiters_mut().wake_call(ticket);
    }

    /// The session's batches after `saved` are lost, with all its rights.
    pub(crate) fn on_session_end(&mut self, rt: &mut Runtime, shard: ShardId, saved: Seq) {
        self.waiting.values_mut().for_each(|call| call.state.on_session_end(shard, saved));
        rt.waiters_mut().wake_all();
    }

    /// Whether a call that is older than `ticket` waits for streams to drain.
    #[inline]
    pub(crate) fn is_any_clearing_the_way(&self, ticket: Ticket) -> bool {
        !self.is_empty() && self.waiting.range(..ticket).any(|(_, call)| call.state.is_clearing_the_way())
    }

    /// Whether any of them has needed a right on `ino`.
    pub(crate) fn needs(&self, ino: Ino) -> bool {
        self.waiting.values().any(|call| call.state.needs(ino))
    }

    /// For how long they hold up a recall of `ino` that arrived at `since`, for a call that began at `rival`.
    pub(crate) fn hold_on(&self, ino: Ino, kind: RecallKind, since: Instant, rival: Instant) -> Duration {
        self.waiting
            .values()
            .map(|call| call.state.hold_on(ino, kind, since, rival))
            .max()
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    const ID: CallId = CallId(1);

    fn sleeping(prepare: impl FnOnce(&mut CallState)) -> (Calls, Runtime) {
        let (mut calls, mut rt) = (Calls::default(), Runtime::default());
        let mut call = calls.begin(ID, Caller::default(), Call::Unlink { place: place(DIR, "a") }, ms(0));
        prepare(&mut call.state);
        calls.sleep(&mut rt, Box::new(call), Wait::Ready);
        (calls, rt)
    }

    #[test]
    fn a_right_is_held_against_a_call_of_the_same_age_only_while_waiting_for_a_later_inode() {
        for (held, missing, holds) in [(DIR, FILE, true), (FILE, DIR, false)] {
            let (calls, _) = sleeping(|state| {
                state.note_needed(held);
                state.note_missing(missing);
            });
            assert_eq!(!calls.hold_on(held, RecallKind::Revoke, ms(0), ms(0)).is_zero(), holds);
            assert!(calls.hold_on(held, RecallKind::Flush, ms(0), ms(0)).is_zero());
        }
    }

    #[test]
    fn a_call_wakes_when_its_name_changes_whatever_blocked_it() {
        let (_, rt) = &mut sleeping(|_| ());
        rt.waiters_mut().wake_name(&place(DIR, "b"));
        assert!(rt.waiters().oldest_woken().is_none());
        rt.waiters_mut().wake_name(&place(DIR, "a"));
        assert!(rt.waiters().oldest_woken().is_some());
    }

    #[test]
    fn a_call_is_abandoned_only_once() {
        let (calls, rt) = &mut sleeping(|_| ());
        assert!(calls.abandon(rt, ID) && !calls.abandon(rt, ID));
    }
}
