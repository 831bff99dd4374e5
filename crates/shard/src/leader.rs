//! What only the leader does: turn requests into log entries, route the replies, and watch the leases.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Answer, Instant, Intent, MAX_LABEL_BYTES, MAX_NAME_BYTES, MAX_REACH, Note, Principal, Progress, Query,
    Refusal, Reply, Request, ServerId, SessionId, ShardId, Space, encode,
};
use rustc_hash::FxHashMap;

use crate::command::{Command, Entry};

use crate::intake::Intake;
use crate::lease::{Lease, LeaseClock, least_patience};
use crate::numbers::MAX_OPEN_GRANTS;
use crate::output::Notice;
use crate::reach::Audience;
use crate::space::{Allowance, Headroom};
use crate::state::{CHORE_INTERVAL, State};
use crate::store_watch::{SLOW_WRITE, StoreHealth, StoreWatch};
use crate::{AuditId, Config, ConnId, EvictionReason, Mark, Output};

/// Entries proposed and not yet applied. Behind them commands wait, and so gather into fewer entries.
const MAX_IN_FLIGHT: usize = 4;
/// A shard whose oldest proposal has waited this long is not serving.
const STALL: Duration = Duration::from_millis(300);
const NOTE_INTERVAL: Duration = Duration::from_millis(200);
/// How long live clients may take to find a new leader. Until then, their silence is no reason to fence them.
const REGROUPING: Duration = Duration::from_millis(1500);
/// The pause before a command about a session is proposed again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Leader {
    config: Config,
    clock: LeaseClock,
    leading_since: Instant,
    /// When any client last renewed. One that is silent while all are may be cut off by our own trouble.
    reached_at: Instant,
    store: StoreWatch,

    /// Of all open recalls, as of the last tick.
    next_deadline: Option<Instant>,

    intake: Intake,
    headroom: Headroom,
    /// Renewals not yet proposed; only a session's latest matters.
    renewals: BTreeMap<SessionId, Renewal>,
    in_flight: VecDeque<Proposal>,
    /// Renewals that wait for a round of heartbeats instead, because the log is slow.
    confirming: Option<BTreeMap<SessionId, Renewal>>,
    pub(crate) audience: Audience,
    /// Whether to propose an entry even with nothing in it, to move the log's time on.
    chores_are_due: bool,
    notes_sent_at: Instant,
    /// One for each live session.
    watches: BTreeMap<SessionId, Watch>,
    sessions_by_conn: FxHashMap<ConnId, SessionId>,
}

struct Watch {
    conn: Option<ConnId>,
    lease: Lease,
    /// The credit that the client was last told.
    credit: u32,
    allowance: Allowance,
    /// When it may next be fenced, or have its recalls extended.
    next_verdict_at: Instant,
}

impl Watch {
    fn new(now: Instant, promised_until: Instant, allowance: Allowance) -> Watch {
        Watch {
            conn: None,
            lease: Lease::new(now, promised_until),
            credit: 0,
            allowance,
            next_verdict_at: now,
        }
    }

    fn is_ready_for_verdict(&mut self, now: Instant) -> bool {
        let is_ready = now >= self.next_verdict_at;
        if is_ready {
            self.next_verdict_at = now + REPEAT_INTERVAL;
        }
        is_ready
    }
}

struct Renewal {
    conn: ConnId,
    sent: Instant,
    late: bool,
}

/// An entry that commits proves that this replica still led when it was proposed. So renewals are not
/// written to the log: they ride beside an entry, and are answered when it applies.
struct Proposal {
    at: Instant,
    /// The entry's own time.
    time: Instant,
    renewals: BTreeMap<SessionId, Renewal>,
}

impl Leader {
    pub(crate) fn new(now: Instant, era: u64, config: Config, headroom: Headroom, state: &State) -> Leader {
        let promised_until = state.promises.last_until(state.time).max(state.time + config.recall_timeout);
        let watch = |id| {
            let limit = state.lease_limit(id).filter(|_| !probe::planted(Bug::RestartRecallTimeout));
            let mut watch =
                Watch::new(state.time, limit.unwrap_or(promised_until), Allowance::inherited(headroom));
            if state.sessions.is_fenced(id) {
                watch.lease.doom(EvictionReason::Unresponsive);
            }
            watch
        };
        let mut intake = Intake::default();
        intake.push(Command::Lead { era, recall_timeout: config.recall_timeout });
        Leader {
            config,
            clock: LeaseClock::starting_at(state.time, now),
            leading_since: state.time,
            reached_at: state.time,
            store: StoreWatch::default(),
            next_deadline: None,
            intake,
            headroom,
            renewals: BTreeMap::new(),
            in_flight: VecDeque::new(),
            confirming: None,
            audience: Audience::new(now, &config),
            chores_are_due: false,
            notes_sent_at: state.time,
            watches: state.sessions.iter().map(|(id, _)| (id, watch(id))).collect(),
            sessions_by_conn: FxHashMap::default(),
        }
    }

    /// Sends every client off to look for the next leader.
    pub(crate) fn resign(self, leader: Option<ServerId>, out: &mut VecDeque<Output>) {
        let conns = self.watches.values().filter_map(|watch| watch.conn);
        out.extend(conns.map(|conn| Output::Reply { conn, reply: Reply::NotLeader { leader } }));
    }

    pub(crate) fn intake(&self) -> &Intake {
        &self.intake
    }

    /// Whether a session is connected, and for how long it has been silent.
    pub(crate) fn presence(&self, session: SessionId) -> Option<(bool, Duration)> {
        self.watches
            .get(&session)
            .map(|watch| (watch.conn.is_some(), watch.lease.silent_for(self.clock.now())))
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.in_flight.front().is_some_and(|oldest| now.since(oldest.at) > STALL)
    }

    fn is_prompt(&self, now: Instant) -> bool {
        // While the intake is full, a live client's renewal may be lying unread in a socket.
        !self.is_stalled(now) && !self.intake.is_full()
    }

    fn advance_clock(&mut self, now: Instant) -> Instant {
        self.clock.advance(now, self.is_prompt(now));
        self.clock.now()
    }

    /// Returns the reply, if the request gets no further than this.
    pub(crate) fn on_request(&mut self, conn: ConnId, who: Principal, request: Request) -> Option<Reply> {
        if let Some(limit) = exceeded_limit(&request) {
            self.on_disconnect(conn);
            return Some(Reply::Refused(Refusal::Limit(limit.into())));
        }
        let command = match (request, self.sessions_by_conn.get(&conn).copied()) {
            (Request::Hello { sent, resume, label }, _) => Command::Hello { conn, who, sent, resume, label },
            (Request::Goodbye { session, unused }, _) => Command::Goodbye { conn, who, session, unused },
            (Request::Stranded | Request::Ping | Request::Reached { .. }, _) => return None,
            (_, None) => return Some(Reply::NotLeader { leader: None }),
            (Request::Batch(batch), Some(session)) => {
                if !self.watches.get_mut(&session)?.allowance.admit(&batch, self.headroom) {
                    self.on_disconnect(conn);
                    return Some(Reply::Refused(Refusal::Limit("the servers are full".into())));
                }
                Command::Batch { session, batch }
            }
            (Request::Query { id, query }, Some(session)) => Command::Query { session, id, query },
            (Request::Handback(handback), Some(session)) => Command::Handback { session, handback },
            (Request::Renew { sent, progress, late }, Some(session)) => {
                self.on_progress(session, progress);
                self.renewals.insert(session, Renewal { conn, sent, late });
                return None;
            }
        };
        self.intake.push(command);
        None
    }

    /// Only a holder that keeps renewing gets more time while the store is down.
    fn on_progress(&mut self, session: SessionId, progress: Progress) {
        let now = self.clock.now();
        let Some(watch) = self.watches.get_mut(&session) else { return };
        self.reached_at = now;
        watch.lease.note_progress(now, progress);
        let is_excused =
            matches!(progress, Progress::Uploading { .. }) && self.store.health(now) == StoreHealth::Down;
        if is_excused && watch.is_ready_for_verdict(now) {
            self.intake.push(Command::Extend { session });
        }
    }

    pub(crate) fn on_store_tested(&mut self, now: Instant, has_succeeded: bool) {
        let now = self.advance_clock(now);
        self.store.on_tested(now, has_succeeded);
    }

    /// Tells every client at once if that closes or opens its window.
    pub(crate) fn set_headroom(&mut self, headroom: Headroom, state: &State, out: &mut VecDeque<Output>) {
        if std::mem::replace(&mut self.headroom, headroom).is_exhausted() != headroom.is_exhausted() {
            for (session, of) in state.sessions.iter() {
                self.on_notice(self.clock.now(), Notice::Saved { session, through: of.saved }, out);
            }
        }
    }

    pub(crate) fn on_note(&mut self, from: ShardId, note: Note) {
        if !self.intake.is_full() {
            self.intake.push(Command::Note { from, note });
        }
    }

    pub(crate) fn mark(&mut self, id: AuditId, mark: Mark) {
        self.intake.push(Command::Audit { id, mark });
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId) {
        if let Some(watch) = self.sessions_by_conn.remove(&conn).and_then(|id| self.watches.get_mut(&id)) {
            watch.conn = None;
        }
    }

    pub(crate) fn doom(&mut self, session: SessionId) -> bool {
        self.watches.get_mut(&session).map(|watch| watch.lease.doom(EvictionReason::Operator)).is_some()
    }

    pub(crate) fn tick(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        self.audience.tick(now, self.is_prompt(now));
        let now = self.advance_clock(now);
        self.intake.tick(now);
        self.next_deadline = state.recalls.next_deadline();
        self.watch_sessions(now, state, out);
        if now.since(self.notes_sent_at) >= NOTE_INTERVAL {
            self.notes_sent_at = now;
            for to in (0..self.config.shards).map(ShardId) {
                out.extend(state.txns.notes_to(to).map(|note| Output::Note { to, note }));
            }
        }
        // While anybody waits, the log's time must keep up, or the next leader would count the same seconds again.
        let has_chores = state.orphans.any_due(now) || state.recalls.len() > 0 || state.arbiter.has_waiters();
        self.chores_are_due = now.since(state.time) >= CHORE_INTERVAL && has_chores;
    }

    /// Evicts or fences those whose time is up.
    fn watch_sessions(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        let timeout = self.config.recall_timeout;
        for (&session, watch) in &mut self.watches {
            let deadlines = state.recalls.deadlines(session).filter(|_| !state.sessions.is_fenced(session));
            if let Some(deadlines) = deadlines {
                if let Some(Progress::Uploading { age, bytes }) =
                    watch.lease.progress_within(now, timeout / 4)
                    && age >= SLOW_WRITE / 2
                {
                    out.extend(self.store.begin_test(now).then_some(Output::TestStore { bytes }));
                    if self.store.health(now) != StoreHealth::Up {
                        continue;
                    }
                }
                // Its answer may be in our own queue.
                if self.intake.has_bulk_from(session) && now < deadlines.evict_at + timeout {
                    continue;
                }
            }
            let is_at_work = || match watch.lease.progress_within(now, least_patience(timeout)) {
                Some(Progress::Answering) => true,
                Some(Progress::Uploading { age, .. }) => age < SLOW_WRITE,
                Some(Progress::Done) | None => false,
            };
            let is_overdue = deadlines.is_some_and(|it| it.fence_at <= self.reached_at)
                && now.since(self.leading_since) >= REGROUPING
                && !is_at_work();
            let is_dispensable = || state.sessions.is_dispensable(session);
            if let Some(reason) = watch.lease.expire(now, deadlines.is_some(), is_dispensable, &self.config) {
                self.intake.push(Command::Evict { session, reason });
            } else if is_overdue && watch.is_ready_for_verdict(now) {
                self.intake.push(Command::Fence { session });
            }
        }
    }

    pub(crate) fn propose(&mut self, now: Instant) -> Option<Vec<u8>> {
        let is_idle = self.intake.is_empty() && self.renewals.is_empty() && !self.chores_are_due;
        if is_idle || self.in_flight.len() >= MAX_IN_FLIGHT {
            return None;
        }
        let time = self.advance_clock(now);
        self.chores_are_due = false;
        self.in_flight.push_back(Proposal { at: now, time, renewals: std::mem::take(&mut self.renewals) });
        Some(encode(&Entry { time, commands: self.intake.take() }))
    }

    /// Acts on the oldest proposal having been applied.
    pub(crate) fn on_applied(
        &mut self,
        now: Instant,
        notices: Vec<Notice>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let is_prompt = self.is_prompt(now);
        let now = self.advance_clock(now);
        for notice in notices {
            self.on_notice(now, notice, out);
        }
        if let Some(proposal) = self.in_flight.pop_front() {
            self.answer_renewals(now, proposal.renewals, is_prompt, None, state, out);
        }
    }

    /// A lease that waited for slow disks would be over when it arrived. So it waits for heartbeats, which prove as
    /// much as an entry does.
    pub(crate) fn begin_confirmation(&mut self, now: Instant) -> bool {
        let is_due = self.confirming.is_none() && self.is_stalled(now);
        if is_due {
            let proposed = self.in_flight.iter_mut().map(|proposal| &mut proposal.renewals);
            self.confirming = Some(proposed.chain([&mut self.renewals]).flat_map(std::mem::take).collect());
        }
        is_due
    }

    pub(crate) fn on_confirmed(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        self.audience.keep_alive(now, out);
        let (now, renewals) = (self.advance_clock(now), self.confirming.take().unwrap_or_default());
        // An entry that is not applied yet may open a recall, and these were sent after its time.
        let limit = self.in_flight.front().map(|oldest| oldest.time + self.config.recall_timeout);
        self.answer_renewals(now, renewals, false, limit, state, out);
    }

    /// This replica is known to have led after it got these.
    fn answer_renewals(
        &mut self,
        now: Instant,
        renewals: BTreeMap<SessionId, Renewal>,
        is_prompt: bool,
        limit: Option<Instant>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        for (session, Renewal { conn, sent, late }) in renewals {
            if let Some(watch) = self.watches.get_mut(&session).filter(|watch| watch.conn == Some(conn)) {
                // A client whose packets are seconds late has failed, though it answers each recall in time:
                // whoever needed it twice would wait twice. Its lease runs out, unless the delay is ours.
                let limit = state.lease_limit(session).into_iter().chain(limit).min();
                let lease = match late && is_prompt {
                    true => watch.lease.greet(now),
                    false => watch.lease.renew(now, limit, self.next_deadline, &self.config),
                };
                out.push_back(Output::Reply { conn, reply: Reply::Renewed { sent, lease } });
                // A client that has gone quiet must not keep credit from a time when it had few rivals.
                if watch.credit / 2 >= self.intake.credit(session, self.watches.len())
                    && let Some(through) = state.sessions.get(session).map(|of| of.saved)
                {
                    self.on_notice(now, Notice::Saved { session, through }, out);
                }
            }
        }
    }

    fn on_notice(&mut self, now: Instant, notice: Notice, out: &mut VecDeque<Output>) {
        match notice {
            Notice::Reply(session, reply) => self.send(session, reply, out),
            Notice::Direct(output) => out.push_back(output),
            Notice::Saved { session, through } => {
                let credit = self.intake.credit(session, self.watches.len());
                let window = self.headroom.window(credit);
                if let Some(watch) = self.watches.get_mut(&session) {
                    watch.credit = credit;
                    watch.allowance.extend(through, window);
                }
                self.send(session, Reply::Saved { through, credit, window }, out);
            }
            Notice::Usage { session, id, saved, used } => {
                let answer = Answer::Space(Space { used, room_bytes: self.headroom.room_bytes });
                self.send(session, Reply::Answer { id, saved, waited: Default::default(), answer }, out);
            }
            Notice::Attached { conn, session, sent, saved } => {
                // A connection carries one session of this shard, and a session uses one connection.
                self.on_disconnect(conn);
                let fresh = || Watch::new(now, now + self.config.recall_timeout, Allowance::default());
                let watch = self.watches.entry(session).or_insert_with(fresh);
                if let Some(old) = watch.conn.replace(conn) {
                    self.sessions_by_conn.remove(&old);
                }
                self.sessions_by_conn.insert(conn, session);
                let lease = watch.lease.greet(now);
                self.send(session, Reply::Welcome { sent, session, saved, lease }, out);
                self.on_notice(now, Notice::Saved { session, through: saved }, out);
            }
            Notice::Fenced(session) => {
                self.watches
                    .entry(session)
                    .and_modify(|watch| watch.lease.doom(EvictionReason::Unresponsive));
                self.send(session, Reply::Fenced, out);
            }
            Notice::Ended(session) => {
                if let Some(conn) = self.watches.remove(&session).and_then(|watch| watch.conn) {
                    self.sessions_by_conn.remove(&conn);
                }
            }
        }
    }

    fn send(&mut self, session: SessionId, reply: Reply, out: &mut VecDeque<Output>) {
        let Some(watch) = self.watches.get_mut(&session) else { return };
        let is_refusal = matches!(reply, Reply::Refused(_));
        if is_refusal {
            watch.allowance.void_charges();
        }
        let Some(conn) = watch.conn else { return };
        if is_refusal {
            self.on_disconnect(conn);
        }
        out.push_back(Output::Reply { conn, reply });
    }
}

fn exceeded_limit(request: &Request) -> Option<&'static str> {
    match request {
        Request::Hello { label, .. } if label.len() > MAX_LABEL_BYTES => Some("the label is too long"),
        Request::Goodbye { unused, .. } if unused.len() > MAX_OPEN_GRANTS => Some("too many unused ranges"),
        Request::Query { query: Query::Right { also, reach, .. }, .. }
            if *reach > MAX_REACH || also.len() > *reach as usize =>
        {
            Some("the question reaches too far ahead")
        }
        // A bound may be longer than a name, but the bound that follows it could never be decoded.
        Request::Query {
            query: Query::Right { intent: Intent::Lookup { name, .. } | Intent::Change { name, .. }, .. },
            ..
        } if name.len() > MAX_NAME_BYTES => Some("the name is too long"),
        _ => None,
    }
}
