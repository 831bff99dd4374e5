//! What only the leader does: decide, turn requests and decisions into log entries, and send the replies.
//!
//! [`Leader`] passes events between its parts:
//!
//! | | |
//! |---|---|
//! | `clients` | Each session's connection, `lease` and allowance of `space` |
//! | `arbiter` | The `queues` of waiting queries, the `policy` that chooses their rights, and the `recalls` |
//! | `watchdog` | Who is evicted, and when |
//! | `holdups` | What a holder gains by reporting progress, or a wait for the store or another shard |
//! | `earshot` | Whether any client can be heard |
//! | `intake`, `pipeline` | Commands on their way to the log, and entries on their way through it |
//! | `index` | Which bytes the cluster has already. Only one shard has it |
//! | `reach` | Whether clients can reach this server |

mod answers;
mod arbiter;
mod clients;
mod earshot;
mod holdups;
mod index;
mod intake;
mod lease;
mod neighbours;
mod peer_watch;
mod pipeline;
mod policy;
mod queues;
mod reach;
mod recalls;
mod space;
mod store_watch;
mod watchdog;

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Answer, Chunk, Distance, INDEX_SHARD, Instant, Intent, MAX_CHUNKS, MAX_LABEL_BYTES, MAX_NAME_BYTES,
    MAX_PREFETCH, MountKey, Note, PackId, Principal, Progress, Query, QueryId, RANGE_SIZE, Refusal, Reply,
    Request, Retired, Seq, ServerId, SessionId, ShardId, Space, Stock, Whereabouts,
};

use self::arbiter::{Arbiter, Round};
use self::clients::Clients;
use self::earshot::Earshot;
use self::holdups::{Extension, Holdups};
use self::index::Index;
use self::intake::Intake;
use self::lease::{Lease, LeaseClock};
use self::pipeline::{Pipeline, Renewal, Renewals};
use self::queues::{Stage, Waiter};
use self::reach::Audience;
pub use self::reach::Reachability;
pub(crate) use self::reach::Stranded;
pub use self::space::Headroom;
use self::watchdog::{Evidence, Verdict, Watchdog};
use crate::config::Config;
use crate::entry::{AuditId, Command, Entry, Mark, Timer};
use crate::output::{ConnId, EvictionReason, Output, StoreTest};
use crate::state::{Event, Events, State};

/// While anything waits for the log's time to move on, an entry is proposed at least this often.
const CLOCK_INTERVAL: Duration = Duration::from_millis(100);
const NOTE_INTERVAL: Duration = Duration::from_millis(200);
/// The most notes of one kind that go to one shard at a time. The rest follow as those are answered.
const NOTES_AT_ONCE: usize = 1 << 15;

pub(crate) struct Leader {
    config: Config,
    clock: LeaseClock,
    clients: Clients,
    audience: Audience,
    arbiter: Arbiter,
    watchdog: Watchdog,
    holdups: Holdups,
    earshot: Earshot,
    intake: Intake,
    pipeline: Pipeline,
    /// From when its first entry is applied, which gives it a number to name packs by.
    index: Option<Index>,
    /// Whether to propose an entry even with nothing in it, to move the log's time on.
    is_clock_due: bool,
    notes_sent_at: Instant,
    /// Since the last entry.
    queries: u32,
    /// Who last tried for a lock. Such a waiter polls, and so is in no queue.
    lock_asker: Option<SessionId>,
}

/// Requests and other inputs.
impl Leader {
    pub(crate) fn new(now: Instant, era: u64, config: Config, headroom: Headroom, state: &State) -> Leader {
        let (start, arbiter) = (state.time(), Arbiter::new(&config, state));
        let leases = state.sessions().iter().map(|(id, _)| {
            let deadline = arbiter.recalls().timer(id).map(|timer| timer.deadline);
            (id, Lease::new(start, deadline.unwrap_or(state.leases_end(start))))
        });
        let mut intake = Intake::default();
        intake.push(Command::Lead {
            era,
            build: config.build,
            patience: config.patience(),
            limits: config.policy.limits,
        });
        Leader {
            config,
            clock: LeaseClock::starting_at(start, now),
            clients: Clients::inherit(leases, headroom),
            audience: Audience::new(now, &config),
            watchdog: Watchdog::new(config, state, arbiter.recalls()),
            arbiter,
            holdups: Holdups::new(config),
            earshot: Earshot::new(start, &config),
            intake,
            pipeline: Pipeline::default(),
            index: None,
            is_clock_due: false,
            notes_sent_at: start,
            queries: 0,
            lock_asker: None,
        }
    }

    pub(crate) fn resign(self, leader: Option<ServerId>, out: &mut VecDeque<Output>) {
        // That includes those whose greetings are still on their way to the log.
        out.extend(
            self.audience
                .connections()
                .map(|conn| Output::Reply { conn, reply: Reply::NotLeader { leader } }),
        );
    }

    pub(crate) fn audience(&self) -> &Audience {
        &self.audience
    }

    pub(crate) fn audience_mut(&mut self) -> &mut Audience {
        &mut self.audience
    }

    pub(crate) fn is_full(&self) -> bool {
        self.intake.is_full()
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.intake.bytes()
    }

    pub(crate) fn waiting_queries(&self) -> usize {
        self.arbiter.waiting()
    }

    /// Whether a session is connected, and for how long it has been silent.
    pub(crate) fn presence(&self, session: SessionId) -> Option<(bool, Duration)> {
        self.clients.presence(session, self.clock.now())
    }

    /// Returns the reply, if the request gets no further than this.
    pub(crate) fn on_request(
        &mut self,
        now: Instant,
        conn: ConnId,
        who: Principal,
        request: Request,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> Option<Reply> {
        self.audience.on_request(now, conn, &request);
        match request {
            Request::Hello { resume: None, in_touch_for, .. } => {
                self.earshot.on_newcomer(self.clock.now(), in_touch_for)
            }
            Request::Hello { resume: Some(session), in_touch_for, .. }
                if !in_touch_for.is_zero()
                    && self.clients.session_on(conn).is_none()
                    && state.sessions().get(session).is_some_and(|it| it.is_owned_by(who)) =>
            {
                self.on_holder_back(session)
            }
            // A client renews only while it hears replies. Anything else may come from one that we can't reach.
            Request::Renew { .. } => self.earshot.on_client(self.clock.now()),
            _ => {}
        }
        if let Some(limit) = exceeded_limit(&request, state) {
            return self.refuse(conn, limit);
        }
        let command = match (request, self.clients.session_on(conn)) {
            (Request::Hello { sent, resume, label, .. }, _) => {
                Command::Hello { conn, who, sent, resume, label }
            }
            (Request::Goodbye { session, unused }, _) => Command::Goodbye { conn, who, session, unused },
            (Request::Stranded | Request::Ping | Request::Reached { .. }, _) => return None,
            (Request::Find { pack, hashes }, _) => {
                let found = self.with_index(out, |index, now| index.find(now, pack, &hashes));
                let whereabouts = found.unwrap_or_else(|| vec![Whereabouts::Unknown; hashes.len()]);
                return Some(Reply::Found { pack, whereabouts });
            }
            (Request::Offer { pack, chunks }, _) => {
                self.with_index(out, |index, _| index.offer(pack, chunks));
                return None;
            }
            (_, None) => return Some(Reply::NotLeader { leader: None }),
            (Request::Batch(batch), Some(session)) if self.clients.admit(session, &batch) => {
                Command::Batch { session, batch }
            }
            (Request::Batch(_), Some(_)) => return self.refuse(conn, "the servers are full"),
            (Request::Handback(handback), Some(session)) => Command::Handback { session, handback },
            (Request::Query { id, query }, Some(session)) => return self.on_query(session, id, query, state),
            (Request::Renew { sent, progress, distance }, Some(session)) => {
                self.pipeline.add_renewal(session, Renewal { conn, sent, distance });
                self.on_progress(session, progress, out)?
            }
        };
        self.intake.push(command);
        None
    }

    fn refuse(&mut self, conn: ConnId, limit: &str) -> Option<Reply> {
        self.clients.disconnect(conn);
        Some(Reply::Refused(Refusal::Limit(limit.into())))
    }

    fn on_query(&mut self, session: SessionId, id: QueryId, query: Query, state: &State) -> Option<Reply> {
        let saved = state.sessions().get(session)?.saved();
        let policy = &self.config.policy;
        self.queries = self.queries.saturating_add(1);
        let command = match query {
            Query::Right { ino, intent, also, prefetch, call_age } => {
                let (queued_at, stage) = (self.clock.now(), Stage::first_for(&intent));
                let rank = queued_at.before(call_age.min(policy.max_call_age));
                let (query, arrived_after) = (id, self.pipeline.proposed());
                let waiter = |id| Waiter {
                    id,
                    session,
                    query,
                    intent,
                    also,
                    prefetch,
                    arrived_after,
                    queued_at,
                    rank,
                    stage,
                    pending: None,
                    has_asked_ahead: false,
                    may_have_died: false,
                };
                let is_queued = self.arbiter.enqueue(ino, waiter);
                return (!is_queued).then(|| answer(id, saved, Answer::Exhausted));
            }
            Query::Numbers { ranges } => Command::Numbers {
                session,
                query: id,
                count: u64::from(ranges.clamp(1, policy.max_number_ranges)) * RANGE_SIZE,
            },
            Query::Lock { ino, lock, test } => {
                self.lock_asker = Some(session);
                Command::Lock { session, query: id, ino, lock, test }
            }
            Query::Space => Command::Usage { session, query: id },
        };
        self.intake.push(command);
        None
    }

    fn on_progress(
        &mut self,
        session: SessionId,
        progress: Progress,
        out: &mut VecDeque<Output>,
    ) -> Option<Command> {
        let Some(logged) = self.arbiter.recalls().timer(session) else {
            self.holdups.forget(session);
            return None;
        };
        let Extension { timer, reprieve } =
            self.holdups.weigh(self.clock.now(), session, progress, logged, out)?;
        self.watchdog.reprieve(session, reprieve);
        (logged.max(timer) != logged).then(|| self.extension(session, timer))
    }

    /// A holder that hears the servers is chasing a leader or a connection, and a distant one may need longer for that than
    /// a silent one gets in all. So its recall timeout starts again, but not after the first has ended.
    fn on_holder_back(&mut self, holder: SessionId) {
        let recalls = self.arbiter.recalls();
        let (Some(timer), Some(asked)) = (recalls.timer(holder), recalls.first_asked(holder)) else { return };
        let since = self.clock.now().min(asked + self.config.recall_timeout);
        let command = self.extension(holder, Timer { since, ..timer });
        self.intake.push(command);
    }

    fn extension(&mut self, session: SessionId, timer: Timer) -> Command {
        Command::Extend { session, timer, abandoned: self.arbiter.abandoned_flushes(session) }
    }

    pub(crate) fn on_store_tested(
        &mut self,
        now: Instant,
        test: StoreTest,
        has_passed: bool,
        out: &mut VecDeque<Output>,
    ) {
        let now = self.advance_clock(now);
        for (holder, older_than) in self.holdups.on_store_tested(now, test, has_passed) {
            self.clients.send(holder, Reply::Overtaken { older_than }, out);
        }
    }

    /// Tells every client at once if that closes or opens its window.
    pub(crate) fn set_headroom(&mut self, headroom: Headroom, state: &State, out: &mut VecDeque<Output>) {
        if self.clients.set_headroom(headroom) {
            state.sessions().iter().for_each(|(id, session)| self.send_saved(id, session.saved(), out));
        }
    }

    pub(crate) fn on_note(
        &mut self,
        now: Instant,
        from: ShardId,
        note: Note,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let (is_prompt, now) = (self.is_prompt(now), self.clock.now());
        if let Note::InDoubt { txn, hears_clients, has_evicted } = note {
            // The call that waits for this shard is on that one, so its client may never be heard here.
            if hears_clients {
                self.earshot.on_newcomer(now, Duration::ZERO);
            }
            if let Some(session) = state.sessions().get(txn.session).filter(|_| has_evicted) {
                self.watchdog.on_given_up_elsewhere(now, session.mount());
            }
        }
        match note {
            Note::GaveUp { mount } => self.watchdog.on_given_up_elsewhere(now, mount),
            Note::Ping => out.extend(is_prompt.then_some(Output::Note { to: from, note: Note::Serving })),
            Note::Serving => self.holdups.on_peer_serving(now, from),
            _ if self.intake.is_full() => {}
            _ => self.intake.push(Command::Note { from, note }),
        }
    }

    pub(crate) fn mark(&mut self, id: AuditId, mark: Mark) {
        self.intake.push(Command::Audit { id, mark });
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId) {
        // Unless its silence is what ended the connection.
        let is_lively =
            |&it: &SessionId| self.presence(it).is_some_and(|(_, silence)| silence < self.config.patience());
        if let Some(session) = self.clients.session_on(conn).filter(is_lively) {
            let is_far = self.clients.lease(session).is_some_and(|lease| lease.distance() == Distance::Far);
            // One that went before it was asked may well be dead, and must cost no more than a patience.
            match is_far && self.arbiter.recalls().timer(session).is_some() {
                true => self.watchdog.on_far_holder_cut(self.clock.now(), session),
                false => self.watchdog.on_connection_changed(self.clock.now(), session),
            }
        }
        self.clients.disconnect(conn);
        self.audience.on_disconnect(conn);
    }

    /// A recall or its answer may be held up on the way. That does not help a holder that has long been silent or late.
    pub(crate) fn on_slow_route(&mut self, conn: ConnId) {
        let (now, Some(session)) = (self.clock.now(), self.clients.session_on(conn)) else { return };
        let longest = self.config.longest_silence();
        if self.clients.lease(session).is_some_and(|lease| now.since(lease.renewed_at()) < longest) {
            self.watchdog.on_connection_changed(now, session);
        }
    }

    /// Evicts a session once its lease has run out. False if there is no such session.
    pub(crate) fn evict(&mut self, session: SessionId) -> bool {
        self.clients.lease(session).map(|lease| lease.doom(EvictionReason::Operator)).is_some()
    }

    pub(crate) fn tick(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        self.audience.tick(now, self.is_prompt(now));
        let now = self.advance_clock(now);
        self.intake.tick(now);
        self.arbiter.tick(now);
        self.watchdog.tick(now);
        self.holdups.tick(now, out);
        if self.earshot.is_lull(now) {
            self.extend_through_lull(now);
        }
        self.judge(state.sessions().iter().map(|(session, _)| session), state, out);
        if now.since(self.notes_sent_at) >= NOTE_INTERVAL {
            self.notes_sent_at = now;
            self.repeat_notes(now, state, out);
        }
        // While anybody waits, the log's time must keep up, or the next leader would count the same seconds again.
        self.is_clock_due = now.since(state.time()) >= CLOCK_INTERVAL
            && (state.orphans().any_due(now) || self.arbiter.is_busy());
    }

    /// No holder uses up its patience while nobody is heard. That is logged, since another leader may see the lull end.
    fn extend_through_lull(&mut self, now: Instant) {
        for holder in self.arbiter.recalls().holders() {
            if self.arbiter.recalls().timer(holder).is_some_and(|it| now.since(it.since) >= NOTE_INTERVAL) {
                let command = self.extension(holder, Timer::starting(now, self.config.patience()));
                self.intake.push(command);
            }
        }
    }

    /// Has those of `sessions` evicted whose time is up.
    fn judge(
        &mut self,
        sessions: impl IntoIterator<Item = SessionId>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let (now, recalls, earshot) = (self.clock.now(), self.arbiter.recalls(), &self.earshot);
        let mut needs_witness = false;
        for session in sessions {
            let Some(lease) = self.clients.lease(session) else { continue };
            let has_backlog = self.intake.has_bulk_from(session);
            match self.watchdog.judge(Evidence { now, state, recalls, earshot }, session, lease, has_backlog)
            {
                Some(Verdict::Guilty(command)) => self.intake.push(command),
                Some(Verdict::NeedsWitness) => needs_witness = true,
                None => {}
            }
        }
        if needs_witness && !earshot.is_lull(now) {
            let waiting = self.arbiter.waiting_sessions().into_iter().chain(self.lock_asker);
            waiting.for_each(|it| self.clients.send(it, Reply::Hail, out));
        }
    }

    /// Other shards need not wait again for a mount that has let its whole patience pass in silence.
    fn report_given_up(
        &mut self,
        session: SessionId,
        mount: MountKey,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let (now, patience) = (self.clock.now(), self.config.patience());
        if self.clients.lease(session).is_some_and(|lease| now.since(lease.renewed_at()) >= patience) {
            let others = (0..self.config.shards).map(ShardId).filter(|&to| to != self.config.id);
            out.extend(others.map(|to| Output::Note { to, note: Note::GaveUp { mount } }));
        }
        // Its transactions are in doubt now.
        self.repeat_notes(now, state, out);
    }

    fn repeat_notes(&self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        let hears_clients = !self.earshot.is_lull(now);
        for to in (0..self.config.shards).map(ShardId) {
            let doubts = state.txns().doubts_for(to).map(|txn| {
                let has_evicted =
                    state.txns().preparer(txn).is_some_and(|it| state.sessions().was_given_up(it));
                Note::InDoubt { txn, hears_clients, has_evicted }
            });
            let notes = state.txns().notes_for(to).take(NOTES_AT_ONCE).chain(doubts.take(NOTES_AT_ONCE));
            out.extend(notes.map(|note| Output::Note { to, note }));
        }
    }

    fn is_prompt(&self, now: Instant) -> bool {
        // While the intake is full, a live client's renewal may be lying unread in a socket.
        !self.pipeline.is_stalled(now) && !self.intake.is_full()
    }

    /// Takes the real time, and returns the lease clock's.
    fn advance_clock(&mut self, now: Instant) -> Instant {
        self.clock.advance(now, self.is_prompt(now));
        self.clock.now()
    }
}

/// Shared packs.
impl Leader {
    pub(crate) fn on_listed(&mut self, pack: PackId, list: Option<Vec<Chunk>>, out: &mut VecDeque<Output>) {
        self.with_index(out, |index, now| index.on_listed(now, pack, list));
    }

    pub(crate) fn take_stock(&mut self, stock: &[Stock], state: &State, out: &mut VecDeque<Output>) {
        let due = self.with_index(out, |index, now| index.take_stock(now, stock, state.retired()));
        due.flatten().into_iter().for_each(|packs| self.retire(packs, state));
    }

    pub(crate) fn retire(&mut self, packs: Retired, state: &State) {
        if !self.intake.is_full() && state.retired().union(&packs) != *state.retired() {
            self.intake.push(Command::Retire(packs));
        }
    }

    /// Lets the index work, if this leader has one, and starts the jobs that come of it.
    fn with_index<T>(
        &mut self,
        out: &mut VecDeque<Output>,
        work: impl FnOnce(&mut Index, Instant) -> T,
    ) -> Option<T> {
        let (now, index) = (self.clock.now(), self.index.as_mut()?);
        let result = work(index, now);
        index.start_jobs(now, out);
        Some(result)
    }
}

/// The log.
impl Leader {
    pub(crate) fn propose(
        &mut self,
        now: Instant,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> Option<Entry> {
        if !self.pipeline.has_room() {
            return None;
        }
        let time = self.advance_clock(now);
        self.with_arbiter(state, out, Arbiter::arbitrate);
        // One that has long been silent goes with the entry that asks it.
        self.judge(Vec::from_iter(self.arbiter.recalls().newly_asked()), state, out);
        let is_needed = !self.intake.is_empty()
            || self.is_clock_due
            || self.pipeline.needs_entry()
            || self.arbiter.needs_entry(self.pipeline.proposed());
        if !is_needed {
            return None;
        }
        self.is_clock_due = false;
        self.pipeline.on_proposed(now);
        let ((mut recalls, decisions), queries) =
            (self.arbiter.take_for_entry(), std::mem::take(&mut self.queries));
        for recall in &mut recalls {
            let lease = self.clients.lease(recall.holder);
            recall.is_given_up = lease.is_some_and(|it| self.watchdog.is_given_up(state, recall.holder, it));
        }
        Some(Entry { time, basis: state.basis(), queries, recalls, commands: self.intake.take(), decisions })
    }

    /// Acts on the oldest proposal having been applied.
    pub(crate) fn on_applied(
        &mut self,
        now: Instant,
        events: Events,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let is_prompt = self.is_prompt(now);
        self.advance_clock(now);
        let renewals = self.pipeline.on_applied();
        if self.config.id == INDEX_SHARD && self.index.is_none() {
            self.index =
                Some(Index::new(state.recalls().leader_number(), self.config.policy.shared_pack_grace));
        }
        let (events, freed) = events.into_parts();
        events.into_iter().for_each(|event| self.on_event(event, state, out));
        freed.into_iter().for_each(|ino| self.arbiter.on_freed(ino));
        self.with_arbiter(state, out, |arbiter, round| {
            arbiter.on_applied(round);
            arbiter.arbitrate(round);
        });
        self.renew(renewals, is_prompt, state, out);
    }

    pub(crate) fn begin_confirmation(&mut self, now: Instant) -> bool {
        self.pipeline.begin_confirmation(now)
    }

    pub(crate) fn on_confirmed(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        self.audience.keep_alive(now, out);
        self.advance_clock(now);
        let renewals = self.pipeline.on_confirmed();
        self.renew(renewals, false, state, out);
    }

    fn on_event(&mut self, event: Event, state: &State, out: &mut VecDeque<Output>) {
        match event {
            Event::Reply(session, reply) => self.clients.send(session, reply, out),
            Event::Output(output) => out.push_back(output),
            Event::Attached { conn, session, sent, saved } => {
                self.on_attached(conn, session, sent, saved, state, out)
            }
            Event::Saved { session, through } => self.send_saved(session, through, out),
            Event::Answer { session, query, saved, answer: it } => {
                self.clients.send(session, answer(query, saved, it), out)
            }
            Event::Usage { session, query, saved, used } => {
                let space = Space { used, room_bytes: self.clients.headroom().room_bytes };
                self.clients.send(session, answer(query, saved, Answer::Space(space)), out);
            }
            Event::Decided(rights) => self.arbiter.on_decided(rights),
            Event::RecallClosed { holder, id, how } => {
                self.arbiter.on_recall_closed(self.clock.now(), holder, id, how)
            }
            Event::Extended { session, timer } => self.arbiter.on_extended(session, timer),
            Event::GaveUp { session, mount } => self.report_given_up(session, mount, state, out),
            Event::LockWanted(holders) => self.inquire_after(holders, state, out),
            Event::Undecided { txn, .. } if !state.sessions().is_live(txn.session) => {}
            Event::Undecided { txn, participant } => {
                self.with_arbiter(state, out, |arbiter, round| {
                    arbiter.inquire_about(round, txn, participant)
                });
            }
            Event::Forfeited(session) => {
                self.clients.lease(session).into_iter().for_each(Lease::on_forfeited);
                self.send_forfeit(session, state, out);
            }
            Event::Resolved => self.arbiter.on_doubt_resolved(),
            Event::Ended(session) => {
                self.arbiter.on_ended(self.clock.now(), session);
                self.clients.remove(session);
            }
        }
    }

    /// Asks the first holder of a wanted lock to show that it is alive. If it is slow to, asks the others too.
    fn inquire_after(&mut self, mut holders: Vec<SessionId>, state: &State, out: &mut VecDeque<Output>) {
        let now = self.clock.now();
        if !holders.first().is_some_and(|&first| self.arbiter.recalls().has_stalled(first, now)) {
            holders.truncate(1);
        }
        for holder in holders {
            if state.sessions().is_live(holder)
                && self.arbiter.recalls().timer(holder).is_none()
                && self.clients.may_inquire_after(holder, now)
            {
                self.with_arbiter(state, out, |arbiter, round| arbiter.inquire_after(round, holder));
            }
        }
    }

    fn on_attached(
        &mut self,
        conn: ConnId,
        session: SessionId,
        sent: Instant,
        saved: Seq,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let now = self.clock.now();
        if self.clients.session_on(conn) != Some(session) {
            self.watchdog.on_connection_changed(now, session);
        }
        let lease =
            self.clients.attach(conn, session, Lease::new(now, now + self.config.patience())).on_greeted(now);
        let lease = unless_lapsed(lease, session, state);
        self.clients.send(session, Reply::Welcome { sent, session, saved, lease }, out);
        self.send_forfeit(session, state, out);
        self.send_saved(session, saved, out);
        self.arbiter.on_reconnected(session);

        for recall in self.arbiter.recalls().messages_to(session) {
            probe::reached("repeated a recall after a reconnect");
            self.clients.send(session, recall, out);
        }
    }

    /// This replica is known to have led after it got these.
    fn renew(&mut self, renewals: Renewals, is_prompt: bool, state: &State, out: &mut VecDeque<Output>) {
        let now = self.clock.now();
        for (session, Renewal { conn, sent, distance }) in renewals {
            let is_connected = self.clients.session_on(conn) == Some(session);
            let Some(lease) = self.clients.lease(session).filter(|_| is_connected) else { continue };
            let deadline = self.arbiter.recalls().timer(session).map(|timer| timer.deadline);
            // A client whose packets are seconds late has failed, though it answers each recall in time:
            // whoever needed it twice would wait twice. It counts as silent, unless the delay is ours.
            if !(distance == Distance::Late && is_prompt) {
                lease.renew(now, deadline.into_iter().fold(now + self.config.patience(), Instant::min));
            }
            lease.set_distance(distance);
            let lease = lease.on_heard(now);
            let lease = unless_lapsed(lease, session, state);
            out.push_back(Output::Reply { conn, reply: Reply::Renewed { sent, lease } });
            // A client that has gone quiet must not keep credit from a time when few others were sending.
            if self.clients.has_excess_credit(session, self.intake.credit(session, self.clients.len())) {
                state
                    .sessions()
                    .get(session)
                    .into_iter()
                    .for_each(|it| self.send_saved(session, it.saved(), out));
            }
        }
    }

    fn send_forfeit(&mut self, session: SessionId, state: &State, out: &mut VecDeque<Output>) {
        if let Some(number) = state.sessions().get(session).and_then(|it| it.lapse()) {
            self.clients.send(session, Reply::Forfeited { number }, out);
        }
    }

    fn send_saved(&mut self, session: SessionId, through: Seq, out: &mut VecDeque<Output>) {
        self.clients.send_saved(session, through, self.intake.credit(session, self.clients.len()), out);
    }

    /// Lets the arbiter work, and sends what it has to say.
    fn with_arbiter(
        &mut self,
        state: &State,
        out: &mut VecDeque<Output>,
        work: impl FnOnce(&mut Arbiter, &mut Round<'_>),
    ) {
        let (now, applied) = (self.clock.now(), self.pipeline.applied());
        let mut round = Round {
            state,
            now,
            applied,
            is_store_down: self.holdups.is_store_down(now),
            replies: Vec::new(),
        };
        work(&mut self.arbiter, &mut round);
        round.replies.into_iter().for_each(|(session, reply)| self.clients.send(session, reply, out));
    }
}

fn answer(id: QueryId, saved: Seq, answer: Answer) -> Reply {
    Reply::Answer { id, saved, answer }
}

/// A session gets no lease until it has acknowledged its forfeit.
fn unless_lapsed(lease: Duration, session: SessionId, state: &State) -> Duration {
    if state.sessions().is_lapsed(session) && !probe::planted(Bug::LeaseWhileLapsed) {
        Duration::ZERO
    } else {
        lease
    }
}

fn exceeded_limit(request: &Request, state: &State) -> Option<&'static str> {
    match request {
        Request::Hello { label, .. } if label.len() > MAX_LABEL_BYTES => Some("the label is too long"),
        Request::Goodbye { unused, .. } if unused.len() > state.limits().number_grants_per_session => {
            Some("too many unused ranges")
        }
        Request::Query { query: Query::Right { also, prefetch, .. }, .. }
            if *prefetch > MAX_PREFETCH || also.len() > *prefetch as usize =>
        {
            Some("the query reads too far ahead")
        }
        Request::Find { hashes, .. } if hashes.len() > MAX_CHUNKS => Some("too many hashes"),
        Request::Offer { chunks, .. } if chunks.len() > MAX_CHUNKS => Some("too many hashes"),
        // A bound may be longer than a name, but the bound that follows it could never be decoded.
        Request::Query {
            query: Query::Right { intent: Intent::Lookup { name, .. } | Intent::Change { name, .. }, .. },
            ..
        } if name.len() > MAX_NAME_BYTES => Some("the name is too long"),
        _ => None,
    }
}
