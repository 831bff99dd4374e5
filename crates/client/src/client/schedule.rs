//! What follows each input: retrying the calls that it woke, and acknowledging the recalls that it unblocked.

use std::time::Duration;

use super::Client;
use crate::api::{Call, Done, Event, FsError};
use crate::calls::PendingCall;
use crate::ops::{self, Attempt};
use crate::recall::Responder;
use crate::runtime::{OpError, OpResult, Wait};

/// For one input. However many calls wait, and whatever wakes them, the client goes on hearing its shards.
const MAX_RETRIES: usize = 4096;
/// However many shards renew its leases.
const RETRY_ALL_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// A backstop for lost wake-ups.
    pub(super) fn wake_all_now_and_then(&mut self) {
        let now = self.base.rt.now();
        if let Some(from) = self.retries_all_from.as_mut().filter(|from| **from <= now) {
            *from = now + RETRY_ALL_INTERVAL;
            self.base.rt.waiters_mut().wake_all();
        }
    }

    /// Calls go before recalls, so that a call always gets to use the right that it waited for.
    pub(super) fn resume_waiters(&mut self) {
        self.base.writeback().seal_due_txns();
        self.base.writeback().send_due_unlocks();
        let mut retries_left = MAX_RETRIES;
        loop {
            self.retry_woken(&mut retries_left);
            if !self.recalls.is_empty() {
                Responder::new(self.base.writeback(), &self.calls, &mut self.prefixes)
                    .acknowledge_ready(&mut self.recalls);
            }
            self.recalls.end_purges(&mut self.base.rt);
            if retries_left == 0 {
                self.base.rt.set_timer(self.base.rt.now());
                break;
            }
            if self.base.rt.waiters().oldest_woken().is_none() {
                break;
            }
        }
        self.time_waits();
    }

    fn time_waits(&mut self) {
        self.calls.time_writes(&mut self.base.rt, || self.base.sessions.backlog_wait());
        let sessions = &self.base.sessions;
        self.calls.time_syncs(&mut self.base.rt, |(shard, seq)| sessions[shard].stream().stage_of(seq));
    }

    pub(super) fn sleep(&mut self, call: Box<PendingCall>, wait: Wait) {
        call.state().sync().into_iter().for_each(|sync| self.mark_earlier_requests(sync));
        self.calls.sleep(&mut self.base.rt, call, wait);
        self.time_waits();
    }

    /// For inputs that unblock no recall by themselves.
    #[inline]
    pub(super) fn resume_if_woken(&mut self) {
        if self.base.rt.waiters().oldest_woken().is_some() {
            self.resume_waiters();
        }
    }

    /// Oldest first.
    fn retry_woken(&mut self, retries_left: &mut usize) {
        while *retries_left > 0 && !self.calls.is_empty() {
            if self.base.sessions.queries().has_room() {
                self.base.rt.waiters_mut().wake_oldest(Wait::QuerySlot);
            }
            let Some(ticket) = self.base.rt.waiters().oldest_woken() else { return };
            let (call, _) = self.calls.take(&mut self.base.rt, ticket);
            self.base.rt.counters_mut().retries += 1;
            *retries_left -= 1;
            self.retry(call);
        }
    }

    fn retry(&mut self, mut call: Box<PendingCall>) {
        if call.state().is_abandoned() && self.try_cancel(&call) {
            self.abandoned_calls -= 1;
            return;
        }
        let result = match self.attempt(&mut call) {
            Ok(done) => Ok(done),
            Err(OpError::Failed(error)) => Err(error),
            Err(OpError::WouldBlock(_)) if self.try_cancel(&call) => Err(FsError::Interrupted),
            Err(OpError::WouldBlock(wait)) => return self.calls.sleep(&mut self.base.rt, call, wait),
        };
        if !call.state().is_abandoned() {
            return self.base.rt.emit(Event::Done { id: call.state().id(), result });
        }
        self.abandoned_calls -= 1;
        if let Some(handle) = result.ok().and_then(|done| done.opened_file()) {
            self.base.writeback().close(handle);
        }
    }

    /// Returns whether the call may end here without a trace.
    fn try_cancel(&mut self, call: &PendingCall) -> bool {
        if let Some(ino) = call.state().locking().filter(|_| call.is_cancellable()) {
            self.base.writeback().drop_ask((ino, call.state().ticket()));
        }
        call.is_cancellable()
    }

    #[inline]
    pub(super) fn attempt(&mut self, call: &mut PendingCall) -> OpResult<Done> {
        if self.base.sessions.is_disowned() && !matches!(call.call(), Call::ShowLoss) {
            return Err(OpError::Failed(FsError::Lost));
        }
        let (call, state) = call.parts_mut();
        let Client { base, prefixes, findings, read_ahead, spreading, recalls, calls, losses, .. } = self;
        let mut attempt = Attempt::new(
            state,
            base.writeback(),
            losses,
            prefixes,
            findings,
            read_ahead,
            spreading,
            recalls,
            calls,
        );
        let result = ops::run(&mut attempt, call, self.is_synchronous);
        if let Err(OpError::WouldBlock(_)) = result {
            self.base.sessions.wake_needed(&mut self.base.rt);
        }
        result
    }

    /// For tests, after an input: retries every sleeping call, and panics if one ends or starts a round trip.
    /// Such a call has missed a wake-up.
    ///
    /// The retries can repair lesser misses without a trace, so tests should also run without this.
    pub fn audit_waits(&mut self) {
        if self.deadline().is_some_and(|deadline| deadline <= self.base.rt.now()) {
            return;
        }
        let progress = |client: &Client| (client.calls.len(), client.base.rt.counters().blocking_round_trips);
        // Youngest first, since retrying a call may rightly let later ones go on.
        for ticket in self.calls.tickets().into_iter().rev() {
            let before = progress(self);
            let (call, waits) = self.calls.take(&mut self.base.rt, ticket);
            let (id, what) = (call.state().id(), call.call().clone());
            self.retry(call);
            assert!(progress(self) == before, "{id:?} {what:?} could go on, but slept on {waits:?}");
        }
        self.resume_if_woken();
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{
        Answer, Lock, LockFamily, LockOwner, Mode, OpenMode, QueryId, Record, Reply, Request, Seq, ServerId,
        SessionId, ShardId, Span,
    };

    use super::*;
    use crate::api::{CallId, Caller, Config};
    use crate::fixtures::*;

    #[test]
    #[should_panic(expected = "could go on, but slept on [Inode(Ino(3)), Attach(ShardId(0))]")]
    fn the_audit_finds_a_call_that_has_not_been_retried() {
        let mut client = Client::new(config());
        client.call(at(0), CallId(1), Caller::default(), Call::GetAttr { ino: FILE });
        client.audit_waits();
        let lease = Duration::from_secs(5);
        let welcome =
            Reply::Welcome { sent: ms(0), session: SessionId(1), saved: Seq(0), lease, term: 1, era: 0 };
        client.base.sessions.on_reply(&mut client.base.rt, ServerId(0), SHARD, welcome);
        client.audit_waits();
    }

    fn welcome() -> Reply {
        let lease = Duration::from_secs(5);
        Reply::Welcome { sent: ms(0), session: SessionId(1), saved: Seq(0), lease, term: 1, era: 0 }
    }

    #[test]
    fn a_renewal_makes_up_for_a_lost_wake_up_unless_tests_turn_that_off() {
        for retries_at_renewals in [true, false] {
            let mut client = Client::new(Config { retries_at_renewals, ..config() });
            client.call(at(0), CallId(1), Caller::default(), Call::GetAttr { ino: FILE });
            let ticket = client.calls.tickets()[0];
            let (call, _) = client.calls.take(&mut client.base.rt, ticket);
            client.calls.sleep(&mut client.base.rt, call, Wait::Relocation);
            client.on_reply(at(0), ServerId(0), SHARD, welcome());
            assert_eq!(client.counters().queries, 0);
            let renewed = Reply::Renewed { sent: ms(0), lease: Duration::from_secs(5) };
            client.on_reply(at(1), ServerId(0), SHARD, renewed);
            assert_eq!(client.counters().queries, u64::from(retries_at_renewals));
        }
    }

    /// The call waits for its own release of the name, and has asked ahead for an inode that turns out to be on another shard.
    #[test]
    fn an_answer_to_a_query_that_was_sent_ahead_leaves_no_call_asleep_with_something_to_do() {
        let mut client = Client::new(Config { shards: 2, ..config() });
        client.base.rt.set_now(at(0));
        client.base.sessions.ensure_attached(&mut client.base.rt, SHARD).unwrap_err();
        client.on_reply(at(0), ServerId(0), SHARD, welcome());
        let release = Record::Release { ino: DIR, span: Span::Whole };
        client.base.sessions[SHARD].append(&mut client.base.rt).push(release);
        client.call(at(0), CallId(1), Caller::default(), Call::Link { ino: FILE, place: place(DIR, "name") });
        assert_eq!(client.counters().queries, 1);
        let (saved, answer) = (Seq(0), Answer::Moved(ShardId(1)));
        let moved = Reply::Answer { id: QueryId(1), saved, at: Default::default(), parts: 0, answer };
        client.on_reply(at(1), ServerId(0), SHARD, moved);
        client.on_timer(at(1));
        assert!(client.deadline() > Some(ms(1)), "the audit would be skipped");
        client.audit_waits();
    }

    #[test]
    fn a_change_fails_after_ten_seconds_if_its_session_may_have_no_more_names_and_has_nothing_to_save() {
        let mut client = Client::new(config());
        client.call(at(0), CallId(1), Caller::default(), Call::Unlink { place: place(DIR, "name") });
        let (saved, lease) = (Seq(0), Duration::from_secs(5));
        let failure = (0..20_000).step_by(50).find_map(|now| {
            client.on_timer(at(now));
            loop {
                let reply = match client.poll_event()? {
                    Event::Done { result, .. } => return Some((now, result.err())),
                    Event::Send { request: Request::Hello { sent, .. }, .. } => {
                        Reply::Welcome { sent, session: SessionId(1), saved, lease, term: 1, era: 0 }
                    }
                    Event::Send { request: Request::Renew { sent, .. }, .. } => {
                        Reply::Renewed { sent, lease }
                    }
                    Event::Send { request: Request::Query { id, .. }, .. } => Reply::Answer {
                        id,
                        saved,
                        at: Default::default(),
                        parts: 0,
                        answer: Answer::Exhausted,
                    },
                    _ => continue,
                };
                client.on_reply(at(now), ServerId(0), SHARD, reply);
            }
        });
        assert_eq!(failure, Some((10_000, Some(FsError::Exhausted))));
    }

    #[test]
    fn a_lock_that_is_granted_to_a_descriptor_which_has_failed_meanwhile_is_given_back() {
        let mut client = Client::new(config());
        let handle = client.base.handles.open_file(FILE, OpenMode::READ);
        let owner = LockOwner { family: LockFamily::Flock, token: 1 };
        let lock = Lock { owner, mode: Mode::Write, first: 0, last: u64::MAX, pid: 1 };
        client.call(at(0), CallId(1), Caller::default(), Call::Lock { handle, lock, wait: false });
        let (saved, lease) = (Seq(0), Duration::from_secs(5));
        let welcome = Reply::Welcome { sent: ms(0), session: SessionId(1), saved, lease, term: 1, era: 0 };
        client.on_reply(at(0), ServerId(0), SHARD, welcome);
        while client.poll_event().is_some() {}

        client.base.handles.mark_lost(|_| true);
        let granted = Reply::Answer {
            id: QueryId(1),
            saved,
            at: Default::default(),
            parts: 0,
            answer: Answer::Conflict(None),
        };
        client.on_reply(at(1), ServerId(0), SHARD, granted);
        assert!(client.calls.is_empty());
        let mut events = std::iter::from_fn(|| client.poll_event());
        assert!(events.any(|event| matches!(event, Event::Send { request: Request::Handback(_), .. })));
    }
}
