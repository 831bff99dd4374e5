//! The core as its caller sees it: one of each part, and the inputs that drive them.

mod awaited;
mod replies;
mod schedule;

use deputy_proto::{Ino, Instant, LockCheck, PackId, Reply, Request, ServerId, ShardId};

use crate::api::{
    Call, CallId, Caller, Config, Counters, Done, Event, FsError, Handle, Hashed, Now, Purge, Resize, Stakes,
};
use crate::cache::Cache;
use crate::calls::Calls;
use crate::handles::Handles;
use crate::loss::OpenLosses;
use crate::predict::{Findings, Prefixes, ReadAhead, Spreading};
use crate::recall::{self, Recalls};
use crate::reclaim::Reclaimer;
use crate::runtime::{OpError, Runtime};
use crate::session::Sessions;
use crate::writeback::Writeback;

/// After any input, drain [`poll_event`](Client::poll_event) and look at [`deadline`](Client::deadline).
pub struct Client {
    base: Base,
    recalls: Recalls,
    calls: Calls,
    losses: OpenLosses,
    prefixes: Prefixes,
    findings: Findings,
    read_ahead: ReadAhead,
    spreading: Spreading,
    reclaimer: Reclaimer,
    is_synchronous: bool,
    /// How many calls go on for callers that were killed. A synchronous client shows their changes unsaved too.
    abandoned_calls: usize,
    closes_late: bool,
    /// From when a renewal has all waiting calls retried, if ever.
    retries_all_from: Option<Instant>,
}

/// The parts that a [`Writeback`] borrows.
struct Base {
    rt: Runtime,
    sessions: Sessions,
    cache: Cache,
    handles: Handles,
}

impl Base {
    fn writeback(&mut self) -> Writeback<'_> {
        Writeback {
            rt: &mut self.rt,
            sessions: &mut self.sessions,
            cache: &mut self.cache,
            handles: &mut self.handles,
        }
    }
}

impl Client {
    /// Sessions are opened when first needed.
    pub fn new(config: Config) -> Client {
        let (sessions, cache) = (Sessions::new(&config), Cache::new(&config));
        Client {
            base: Base { rt: Runtime::default(), sessions, cache, handles: Handles::default() },
            recalls: Recalls::default(),
            calls: Calls::default(),
            losses: OpenLosses::default(),
            prefixes: Prefixes::default(),
            findings: Findings::default(),
            read_ahead: ReadAhead::default(),
            spreading: Spreading::new(&config),
            reclaimer: Reclaimer::default(),
            is_synchronous: config.synchronous,
            abandoned_calls: 0,
            closes_late: config.closes_late,
            retries_all_from: config.retries_at_renewals.then(Instant::default),
        }
    }

    /// Takes on a loss that an earlier client has left. It must be accepted like any other. Call before any change.
    pub fn inherit_loss(&mut self) {
        self.losses.inherit(&mut self.base.rt);
    }

    /// Returns the result if the call could be answered at once. Otherwise an [`Event::Done`] follows.
    pub fn call(
        &mut self,
        now: Now,
        id: CallId,
        caller: Caller,
        call: Call,
    ) -> Option<Result<Done, FsError>> {
        self.base.rt.set_now(now);
        let mut call = self.calls.begin(id, caller, call, now.instant);
        let result = match self.attempt(&mut call) {
            Ok(done) => Some(Ok(done)),
            Err(OpError::Failed(error)) => Some(Err(error)),
            Err(OpError::WouldBlock(wait)) => {
                self.sleep(Box::new(call), wait);
                None
            }
        };
        self.resume_if_woken();
        result
    }

    /// Ends a waiting call with [`FsError::Interrupted`], as soon as it is sure to have had no effect.
    pub fn interrupt(&mut self, now: Now, id: CallId) {
        self.base.rt.set_now(now);
        self.calls.interrupt(&mut self.base.rt, id);
        self.resume_if_woken();
    }

    /// Ends a waiting call with [`FsError::Interrupted`] in any case, for a caller that is being killed.
    /// A change that has been recorded goes on unseen. With a claim it ends with its result instead, though it is not saved yet:
    /// that kernel would never ask what has become of it.
    pub fn abandon(&mut self, now: Now, id: CallId) {
        self.base.rt.set_now(now);
        let made = self.base.cache.claims().own.and_then(|_| self.calls.take_result(id));
        if self.calls.abandon(&mut self.base.rt, id) {
            self.abandoned_calls += 1;
            self.base.rt.emit(Event::Done { id, result: made.ok_or(FsError::Interrupted) });
            self.resume_waiters();
        }
    }

    /// Lets a waiting write-back of a mapped page go ahead without a lease, if the right to write has not been given up.
    /// Should the session have ended meanwhile, its stores are lost like any unsaved change.
    pub fn hurry(&mut self, now: Now, id: CallId) {
        self.base.rt.set_now(now);
        self.calls.hurry(&mut self.base.rt, id);
        self.resume_if_woken();
    }

    /// The locks that were last taken through `handle` end with it.
    pub fn close(&mut self, now: Now, handle: Handle) {
        self.base.rt.set_now(now);
        self.base.writeback().end_locks_of(handle);
        self.base.writeback().close(handle);
        self.resume_if_woken();
    }

    /// The kernel holds no reference to `ino` any more.
    pub fn forget(&mut self, now: Now, ino: Ino) {
        self.base.rt.set_now(now);
        self.base.writeback().stop_keeping_removed(ino);
        self.base.writeback().release_orphan(ino);
        self.resume_if_woken();
    }

    /// Whether others may take a directory to be changing until a shard has heard this client's goodbye.
    pub fn hides_directory_times(&self) -> bool {
        self.base.cache.has_unfinished_dirs()
    }

    /// Says goodbye to every shard. Sync first: what is unsaved now is abandoned.
    pub fn shut_down(&mut self, now: Now) {
        self.base.rt.set_now(now);
        self.base.sessions.close(&mut self.base.rt);
    }

    /// Whether every shard has confirmed the goodbye.
    pub fn is_shut_down(&self) -> bool {
        self.base.sessions.is_closing() && !self.base.sessions.is_any_open()
    }

    pub fn on_reply(&mut self, now: Now, server: ServerId, shard: ShardId, reply: Reply) {
        self.base.rt.set_now(now);
        if self.base.sessions.has_shard(shard) {
            self.route_reply(server, shard, reply);
            self.resume_waiters();
        }
    }

    pub fn on_disconnect(&mut self, now: Now, server: ServerId) {
        self.base.rt.set_now(now);
        self.base.sessions.on_home_lost(&mut self.base.rt, server);
        for shard in self.base.sessions.shards() {
            if self.base.sessions.on_disconnect(&mut self.base.rt, server, shard) {
                self.poll_session(shard);
            }
        }
        self.resume_waiters();
    }

    /// A long reply from `server` is still arriving, so the silence of its shards is no reason to leave them or to stop renewing.
    pub fn on_receiving(&mut self, now: Now, server: ServerId) {
        for shard in self.base.sessions.shards() {
            self.on_reply(now, server, shard, Reply::Delayed);
        }
    }

    pub fn on_hashed(&mut self, now: Now, hashed: Hashed) {
        self.base.rt.set_now(now);
        self.base.sessions.on_hashed(&mut self.base.rt, hashed);
        self.resume_waiters();
    }

    pub fn on_uploaded(&mut self, now: Now, pack: PackId) {
        self.base.rt.set_now(now);
        self.base.sessions.on_uploaded(&mut self.base.rt, pack);
        self.resume_waiters();
    }

    pub fn on_purged(&mut self, now: Now, purge: Purge) {
        self.base.rt.set_now(now);
        self.recalls.purges.on_purged(purge);
        self.resume_waiters();
    }

    pub fn on_resized(&mut self, now: Now, resize: Resize) {
        self.base.rt.set_now(now);
        self.base.writeback().on_resized(resize);
    }

    /// For [`Event::SaveSides`].
    pub fn on_sides_saved(&mut self, now: Now, number: u64) {
        self.base.rt.set_now(now);
        self.base.handles.lock_line().on_sides_saved(number);
        self.base.writeback().send_due_unlocks();
        self.resume_if_woken();
    }

    /// For [`Event::CheckLock`].
    pub fn check_lock(&mut self, now: Now, check: LockCheck) {
        self.base.rt.set_now(now);
        self.base.writeback().check_lock(check.ino.origin(), check);
    }

    /// A read has found bytes of `pack` damaged or lost. It has failed for good, unless another copy had them.
    pub fn on_unreadable(&mut self, pack: PackId) {
        self.base.sessions.report_damage(&mut self.base.rt, pack);
    }

    /// Tells operators why the object store keeps this client waiting, or that it no longer does. Repeat it for new leaders.
    pub fn report_store_trouble(&mut self, why: Option<&str>) {
        self.base.sessions.report_store_trouble(&mut self.base.rt, why);
    }

    /// Sends `part` to the leader of its pack's shard, if there is one. The answer is not for the core.
    pub fn relay(&mut self, part: deputy_proto::RelayPart) {
        let shard = part.contents.pack.shard;
        self.base.sessions.send_if_attached(&mut self.base.rt, shard, Request::Relay(part.into()));
    }

    /// The host has sent `server` a request of its own. Unless that is the home, the connection is ended after a while.
    pub fn note_visit(&mut self, now: Now, server: ServerId) {
        self.base.rt.set_now(now);
        self.base.sessions.note_visit(&mut self.base.rt, server);
    }

    pub fn on_timer(&mut self, now: Now) {
        self.base.rt.set_now(now);
        self.base.rt.on_timer();
        self.reclaimer.on_timer(&mut self.base.writeback(), &mut self.prefixes);
        self.base.writeback().give_up_idle_custody();
        self.base.writeback().end_due_loans();
        recall::regain_suspended(&mut self.base.writeback());
        self.recalls.purges.on_timer(&mut self.base.writeback());
        let Base { rt, sessions, cache, handles } = &mut self.base;
        sessions.wake_needed(rt);
        sessions.align_renewals(now.instant);
        let at_stake =
            |shard| !self.recalls.is_empty() || handles.has_any_on(shard) || cache.has_any_from(shard);
        sessions.quieten(rt, at_stake);
        sessions.retire(rt, |shard| self.losses.any() || at_stake(shard));
        self.base.sessions.greeted_shards().for_each(|shard| self.poll_unless_resting(shard));
        self.base.sessions.mind_home(&mut self.base.rt);
        self.resume_waiters();
    }

    /// When [`on_timer`](Client::on_timer) is next due.
    pub fn deadline(&self) -> Option<Instant> {
        self.base.rt.deadline()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        let event = self.base.rt.poll_event().or_else(|| self.next_mark())?;
        if let Event::Send { server, shard, request } = &event {
            if matches!(request, Request::Query { .. } | Request::Renew { .. } | Request::RoutineRenew { .. })
            {
                self.base.writeback().send_riders(*server);
            }
            self.mark_if_awaited(*shard, request);
            self.base.sessions.expect_home(&mut self.base.rt, (*server, *shard), request);
            let due = self.base.sessions.on_leaving(self.base.rt.now(), *shard, request);
            due.into_iter().for_each(|shard| self.renew_if_due(shard));
        }
        Some(event)
    }

    pub fn set_servers(&mut self, servers: Vec<ServerId>) {
        self.base.sessions.set_servers(servers);
        self.base.sessions.mind_home(&mut self.base.rt);
    }

    /// Current after every input, before any of its events has been polled.
    pub fn stakes(&self) -> Stakes {
        let Base { sessions, handles, .. } = &self.base;
        let mut locks = handles.held_locks().at_stake(|shard| sessions[shard].lease_expires_at());
        Stakes {
            has_unsaved_changes: (!self.is_synchronous || self.abandoned_calls > 0)
                && sessions.has_unsaved_work(),
            has_claims: handles.may_have_stores() || locks.next().is_some(),
            has_loss: self.losses.any(),
        }
    }

    pub fn counters(&self) -> Counters {
        Counters {
            unsaved_records: self.base.sessions.unsaved_records() as u64,
            unsaved_bytes: self.base.sessions.dirty_bytes() as u64,
            lost_records: self.losses.get().changes.max(self.losses.any().into()),
            cached_items: self.base.cache.len() as u64,
            waiting_calls: self.calls.len() as u64,
            ..self.base.rt.counters()
        }
    }
}
