//! What only the leader does: decide, turn requests and decisions into log entries, and send the replies.
//!
//! [`Leader`] passes events between its parts:
//!
//! | | |
//! |---|---|
//! | `clients` | Each session's connection, `lease` and allowance of `space` |
//! | `arbiter` | The `queues` of waiting queries, the `policy` that chooses their rights, and the `recalls` |
//! | `watchdog` | Who is evicted, and when |
//! | `horizon` | When all leases should end, because a call somewhere is waiting until then |
//! | `intake`, `pipeline` | Commands on their way to the log, and entries on their way through it |
//! | `reach` | Whether clients can reach this server |

mod answers;
mod arbiter;
mod clients;
mod horizon;
mod intake;
mod lease;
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
    Answer, Instant, Intent, MAX_LABEL_BYTES, MAX_NAME_BYTES, MAX_PREFETCH, Note, Principal, Progress, Query,
    QueryId, RANGE_SIZE, Refusal, Reply, Request, Seq, ServerId, SessionId, ShardId, Space, Waited,
};

use self::arbiter::{Arbiter, Round};
use self::clients::Clients;
use self::horizon::Horizon;
use self::intake::Intake;
use self::lease::{Lease, LeaseClock};
use self::pipeline::{Pipeline, Renewal, Renewals};
use self::queues::{Stage, Wait, Waiter};
use self::reach::Audience;
pub use self::reach::Reachability;
pub(crate) use self::reach::Stranded;
pub use self::space::Headroom;
use self::watchdog::Watchdog;
use crate::config::Config;
use crate::entry::{AuditId, Command, Entry, Mark};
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
    intake: Intake,
    pipeline: Pipeline,
    horizon: Horizon,
    /// Whether to propose an entry even with nothing in it, to move the log's time on.
    is_clock_due: bool,
    notes_sent_at: Instant,
    /// Since the last entry.
    queries: u32,
}

/// Requests and other inputs.
impl Leader {
    pub(crate) fn new(now: Instant, era: u64, config: Config, headroom: Headroom, state: &State) -> Leader {
        let (start, arbiter) = (state.time(), Arbiter::new(&config, state));
        let full = state.leases_end(start).max(start + config.recall_timeout);
        let limit = state.lease_limit().filter(|_| !probe::planted(Bug::RestartRecallTimeout));
        let longest = limit.unwrap_or(full);
        let leases = state.sessions().iter().map(|(id, _)| {
            let spared_until = arbiter.recalls().deadlines(id).map_or(full, |it| it.latest);
            (id, Lease::new(start, spared_until.min(longest), spared_until))
        });
        let mut intake = Intake::default();
        intake.push(Command::Lead {
            era,
            build: config.build,
            recall_timeout: config.recall_timeout,
            limits: config.policy.limits,
        });
        Leader {
            config,
            clock: LeaseClock::starting_at(start, now),
            clients: Clients::inherit(leases, headroom),
            audience: Audience::new(now, &config),
            arbiter,
            watchdog: Watchdog::new(config, state.tree().shard(), start),
            intake,
            pipeline: Pipeline::default(),
            horizon: Horizon::inherit(state.tree().shard(), start, longest, limit),
            is_clock_due: false,
            notes_sent_at: start,
            queries: 0,
        }
    }

    pub(crate) fn resign(self, leader: Option<ServerId>, out: &mut VecDeque<Output>) {
        self.clients.redirect_all(leader, out);
    }

    pub(crate) fn audience(&self) -> &Audience {
        &self.audience
    }

    pub(crate) fn reachability(
        &mut self,
        now: Instant,
        successor: ServerId,
        out: &mut VecDeque<Output>,
    ) -> Reachability {
        self.audience.reach(now, successor, out)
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
    ) -> Option<Reply> {
        self.audience.on_request(now, conn, &request);
        if let Some(limit) = exceeded_limit(&request, state) {
            return self.refuse(conn, limit);
        }
        let command = match (request, self.clients.session_on(conn)) {
            (Request::Hello { sent, resume, label }, _) => Command::Hello { conn, who, sent, resume, label },
            (Request::Goodbye { session, unused }, _) => Command::Goodbye { conn, who, session, unused },
            (Request::Stranded | Request::Ping | Request::Reached { .. }, _) => return None,
            (_, None) => return Some(Reply::NotLeader { leader: None }),
            (Request::Batch(batch), Some(session)) if self.clients.admit(session, &batch) => {
                Command::Batch { session, batch }
            }
            (Request::Batch(_), Some(_)) => return self.refuse(conn, "the servers are full"),
            (Request::Handback(handback), Some(session)) => Command::Handback { session, handback },
            (Request::Query { id, query }, Some(session)) => return self.on_query(session, id, query, state),
            (Request::Renew { sent, progress, late }, Some(session)) => {
                self.pipeline.add_renewal(session, Renewal { conn, sent, late });
                self.on_progress(session, sent, progress, state)?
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
            Query::Right { ino, intent, also, prefetch, call_age, waited } => {
                let (wait, stage) = (
                    Wait::new(self.clock.now(), call_age, policy.max_call_age, waited),
                    Stage::first_for(&intent),
                );
                let (query, arrived_after, pending) = (id, self.pipeline.proposed(), None);
                let waiter = |id| Waiter {
                    id,
                    session,
                    query,
                    intent,
                    also,
                    prefetch,
                    arrived_after,
                    wait,
                    stage,
                    pending,
                };
                let is_queued = self.arbiter.enqueue(ino, waiter);
                return (!is_queued).then(|| answer(id, saved, Answer::Exhausted));
            }
            Query::Numbers { ranges } => Command::Numbers {
                session,
                query: id,
                count: u64::from(ranges.clamp(1, policy.max_number_ranges)) * RANGE_SIZE,
            },
            Query::Lock { ino, lock, test } => Command::Lock { session, query: id, ino, lock, test },
            Query::Space => Command::Usage { session, query: id },
        };
        self.intake.push(command);
        None
    }

    /// Only a holder that keeps renewing gets more time while the store is down.
    fn on_progress(
        &mut self,
        session: SessionId,
        sent: Instant,
        progress: Progress,
        state: &State,
    ) -> Option<Command> {
        let now = self.clock.now();
        self.clients.lease(session)?.note_progress(now, sent, progress);
        let more = self.watchdog.on_renewal(now, session, progress)?;
        let (deadline, abandoned) =
            (state.leases_end(now).min(now + more), self.arbiter.abandoned_flushes(session));
        Some(Command::Extend { session, deadline, abandoned })
    }

    pub(crate) fn on_store_tested(
        &mut self,
        now: Instant,
        test: StoreTest,
        has_passed: bool,
        out: &mut VecDeque<Output>,
    ) {
        let now = self.advance_clock(now);
        for (holder, older_than) in self.watchdog.on_store_tested(now, test, has_passed) {
            self.clients.send(holder, Reply::Overtaken { older_than }, out);
        }
    }

    /// Tells every client at once if that closes or opens its window.
    pub(crate) fn set_headroom(&mut self, headroom: Headroom, state: &State, out: &mut VecDeque<Output>) {
        if self.clients.set_headroom(headroom) {
            state.sessions().iter().for_each(|(id, session)| self.send_saved(id, session.saved(), out));
        }
    }

    pub(crate) fn on_note(&mut self, from: ShardId, note: Note) {
        match note {
            Note::Stalled { within } => self.horizon.on_stall(from, self.clock.now(), within),
            Note::Serving => self.watchdog.on_peer_serving(from, self.clock.now()),
            _ if self.intake.is_full() => {}
            _ => self.intake.push(Command::Note { from, note }),
        }
    }

    pub(crate) fn mark(&mut self, id: AuditId, mark: Mark) {
        self.intake.push(Command::Audit { id, mark });
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId) {
        self.clients.disconnect(conn);
        self.audience.on_disconnect(conn);
    }

    /// Evicts a session once its lease has run out. False if there is no such session.
    pub(crate) fn evict(&mut self, session: SessionId) -> bool {
        self.clients.lease(session).map(|lease| lease.doom(EvictionReason::Operator)).is_some()
    }

    pub(crate) fn tick(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        self.audience.tick(now, self.is_prompt(now));
        let now = self.advance_clock(now);
        self.intake.tick(now);
        self.arbiter.tick(state, now);
        self.arbiter.note_silences(now, |holder| self.clients.presence(holder, now).unwrap_or_default().1);
        self.horizon.tick(now, self.arbiter.recalls().next_deadline());
        self.watchdog.tick(
            now,
            self.clients.leases(),
            (state, self.arbiter.recalls()),
            &mut self.intake,
            out,
        );
        if now.since(self.notes_sent_at) >= NOTE_INTERVAL {
            self.notes_sent_at = now;
            self.announce_stall(now, state.tree().shard(), out);
            self.repeat_notes(state, out);
        }
        // While anybody waits, the log's time must keep up, or the next leader would count the same seconds again.
        self.is_clock_due = now.since(state.time()) >= CLOCK_INTERVAL
            && (state.orphans().any_due(now) || self.arbiter.is_busy() || self.horizon.needs_entries());
    }

    fn announce_stall(&mut self, now: Instant, shard: ShardId, out: &mut VecDeque<Output>) {
        let Some(within) = self.arbiter.recalls().stalled_for(now) else { return };
        self.horizon.on_stall(shard, now, within);
        let others = (0..self.config.shards).map(ShardId).filter(|&to| to != shard);
        out.extend(others.map(|to| Output::Note { to, note: Note::Stalled { within } }));
    }

    /// This goes by the lease clock, so a shard that can't commit is silent.
    fn repeat_notes(&self, state: &State, out: &mut VecDeque<Output>) {
        let stalled = self.horizon.stalled_shards().filter(|&shard| shard != state.tree().shard());
        out.extend(stalled.map(|to| Output::Note { to, note: Note::Serving }));
        for to in (0..self.config.shards).map(ShardId) {
            let doubts = state
                .txns()
                .doubts_for(to)
                .map(|txn| Note::InDoubt { txn, patience: self.arbiter.patience_for(txn) });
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
        let is_needed = !self.intake.is_empty()
            || self.is_clock_due
            || self.pipeline.needs_entry()
            || self.arbiter.needs_entry(self.pipeline.proposed());
        if !is_needed {
            return None;
        }
        self.is_clock_due = false;
        self.pipeline.on_proposed(now);
        let ((recalls, decisions), queries) =
            (self.arbiter.take_for_entry(), std::mem::take(&mut self.queries));
        let (lease_limit, commands) = (self.horizon.on_proposed(time), self.intake.take());
        Some(Entry { time, lease_limit, basis: state.basis(), queries, recalls, commands, decisions })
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
        self.horizon.on_applied();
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
        let now = self.clock.now();
        match event {
            Event::Reply(session, reply) => self.clients.send(session, reply, out),
            Event::Output(output) => out.push_back(output),
            Event::Attached { conn, session, sent, saved } => {
                self.on_attached(conn, session, sent, saved, out)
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
            Event::RecallClosed { holder, id, how } => self.arbiter.on_recall_closed(holder, id, how),
            Event::Extended { session, deadline } => self.arbiter.on_extended(session, now, deadline),
            Event::LockWanted(holder) => {
                if state.sessions().is_live(holder)
                    && self.arbiter.recalls().deadlines(holder).is_none()
                    && self.watchdog.is_due(now, holder)
                {
                    self.with_arbiter(state, out, |arbiter, round| arbiter.inquire_after(round, holder));
                }
            }
            Event::Undecided { txn, .. } if !state.sessions().is_live(txn.session) => {}
            Event::Undecided { txn, participant, patience } => {
                self.with_arbiter(state, out, |arbiter, round| {
                    arbiter.inquire_about(round, txn, participant, patience)
                });
            }
            Event::Resolved => self.arbiter.on_doubt_resolved(),
            Event::Ended(session) => {
                self.arbiter.on_ended(session);
                self.clients.remove(session);
            }
        }
    }

    fn on_attached(
        &mut self,
        conn: ConnId,
        session: SessionId,
        sent: Instant,
        saved: Seq,
        out: &mut VecDeque<Output>,
    ) {
        let now = self.clock.now();
        let full = now + self.config.recall_timeout;
        let first_lease = Lease::new(now, self.horizon.limit().map_or(full, |limit| limit.min(full)), full);
        let lease = self.clients.attach(conn, session, first_lease);
        self.horizon.on_promised(lease.promised_until());
        let lease = lease.on_heard(now);
        self.clients.send(session, Reply::Welcome { sent, session, saved, lease }, out);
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
        for (session, Renewal { conn, sent, late }) in renewals {
            let is_connected = self.clients.session_on(conn) == Some(session);
            let Some(lease) = self.clients.lease(session).filter(|_| is_connected) else { continue };
            let limit = self.arbiter.recalls().deadlines(session).map(|deadlines| deadlines.latest);
            // A client whose packets are seconds late has failed, though it answers each recall in time:
            // whoever needed it twice would wait twice. Its lease runs out, unless the delay is ours.
            if !(late && is_prompt) {
                lease.renew(now, limit, &self.horizon, &self.config);
                self.horizon.on_promised(lease.promised_until());
            }
            let lease = lease.on_heard(now);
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
            is_store_down: self.watchdog.is_store_down(now),
            replies: Vec::new(),
        };
        work(&mut self.arbiter, &mut round);
        round.replies.into_iter().for_each(|(session, reply)| self.clients.send(session, reply, out));
    }
}

/// The answer to a query that has waited for no holder.
fn answer(id: QueryId, saved: Seq, answer: Answer) -> Reply {
    Reply::Answer { id, saved, waited: Waited::default(), answer }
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
        // A bound may be longer than a name, but the bound that follows it could never be decoded.
        Request::Query {
            query: Query::Right { intent: Intent::Lookup { name, .. } | Intent::Change { name, .. }, .. },
            ..
        } if name.len() > MAX_NAME_BYTES => Some("the name is too long"),
        _ => None,
    }
}
