//! The replicated state, and how a log entry changes it.
//!
//! Everything here is a function of the log alone. The neighbouring modules each add their part of the
//! rules as methods of [`State`].

use std::ops::Range;
use std::time::Duration;

use deputy_namespace::Namespace;
use deputy_proto::probe::{self, Bug, Witness};
use deputy_proto::{
    Answer, Ino, Instant, MAX_QUERIES, Principal, Query, QueryId, Refusal, Reply, Seq, SessionId, Waited,
};
use serde::{Deserialize, Serialize};

use crate::arbiter::{Arbiter, Wait, Waiter};
use crate::command::{Command, Entry};
use crate::lease::Promises;
use crate::locks::Locks;
use crate::numbers::Pool;
use crate::orphans::Orphans;
use crate::output::{Notice, Notices, Output};
use crate::recalls::Recalls;
use crate::rights::Rights;
use crate::session::Sessions;
use crate::txn::Txns;
use crate::{Config, ConnId, EvictionReason};

/// How often, in log time, the state looks after things that no command prompts.
pub(crate) const CHORE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct State {
    pub(crate) shards: u16,
    pub(crate) time: Instant,
    /// It rises with each operator's override.
    pub(crate) era: u64,
    pub(crate) promises: Promises,
    pub(crate) tree: Namespace,
    pub(crate) rights: Rights,
    pub(crate) sessions: Sessions,
    pub(crate) pool: Pool,
    pub(crate) arbiter: Arbiter,
    pub(crate) recalls: Recalls,
    pub(crate) orphans: Orphans,
    pub(crate) locks: Locks,
    pub(crate) txns: Txns,
    pub(crate) totals: Totals,
    /// For audits: what the entry being applied has moved. Empty between entries.
    pub(crate) moved: Vec<Ino>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub(crate) changes: u64,
    pub(crate) records: u64,
    pub(crate) asks: u64,
    pub(crate) evictions: u64,
}

impl State {
    pub(crate) fn new(config: &Config) -> State {
        State {
            shards: config.shards,
            time: Instant::default(),
            era: 0,
            promises: Promises::default(),
            tree: Namespace::new(config.id),
            rights: Rights::default(),
            sessions: Sessions::default(),
            pool: Pool::new(config.id),
            arbiter: Arbiter::default(),
            recalls: Recalls::default(),
            orphans: Orphans::default(),
            locks: Locks::default(),
            txns: Txns::default(),
            totals: Totals::default(),
            moved: Vec::new(),
        }
    }

    pub(crate) fn apply(&mut self, entry: Entry, out: &mut Notices) {
        let turn = |time: Instant| time.0 / CHORE_INTERVAL.as_nanos() as u64;
        let last_turn = turn(self.time);
        self.time = self.time.max(entry.time);
        for command in entry.commands {
            self.on_command(command, out);
        }
        self.reap_orphans();
        if turn(self.time) != last_turn {
            self.sweep_rights(turn(self.time));
            self.review_waits();
        }
        self.arbitrate(out);
    }

    fn on_command(&mut self, command: Command, out: &mut Notices) {
        match command {
            Command::Lead { era, recall_timeout } => {
                self.enter_era(era);
                self.promises.on_new_leader(self.time, recall_timeout);
                self.arbiter = Arbiter::default();
                for id in self.sessions.iter().map(|(id, _)| id).collect::<Vec<_>>() {
                    self.sessions.get_mut(id).expect("just listed").asks = 0;
                    if probe::planted(Bug::RestartRecallTimeout) {
                        self.close_recalls_to(id);
                    }
                }
            }
            Command::Hello { conn, who, sent, resume, label } => match self.admit(who, resume, label) {
                Ok(session) => self.attach(conn, session, sent, out),
                Err(reply) => out.push(|| Notice::Direct(Output::Reply { conn, reply })),
            },
            Command::Batch { session, batch } => self.on_batch(session, &batch, out),
            Command::Handback { session, handback } => self.on_handback(session, &handback, out),
            Command::Query { session, id, query } => self.on_ask(session, id, query, out),
            Command::Goodbye { conn, who, session, unused } => {
                let reply = self.on_goodbye(who, session, &unused, out);
                out.push(|| Notice::Direct(Output::Reply { conn, reply }));
            }
            Command::Evict { session, reason } => self.evict(session, reason, out),
            Command::Fence { session } => self.fence(session, out),
            Command::Extend { session } => self.extend_recalls(session),
            Command::Note { from, note } => self.on_note(from, note, out),
            Command::Audit { .. } => {}
        }
    }

    /// After an override, skips whatever ids the entries that were given up may have issued. Programs have
    /// seen those inode numbers. And a server that wakes with those entries would take the packs of a new
    /// session for the garbage of an old one with the same id.
    fn enter_era(&mut self, era: u64) {
        if era > self.era {
            self.sessions.skip_eras(era - self.era);
            self.pool.skip_eras(era - self.era);
            self.era = era;
        }
    }

    /// The live session that a greeting leads to, or else what to tell the client.
    #[expect(clippy::result_large_err, reason = "greetings are rare")]
    fn admit(
        &mut self,
        who: Principal,
        resume: Option<SessionId>,
        label: String,
    ) -> Result<SessionId, Reply> {
        let Some(id) = resume else {
            let full = || Reply::Refused(Refusal::Limit("too many sessions".into()));
            return self.sessions.open(who, label).ok_or_else(full);
        };
        match self.sessions.live_or_ended(id) {
            Some(session) if session.owner != who => Err(Reply::Refused(Refusal::NotYours(id))),
            Some(_) if self.sessions.is_live(id) => Ok(id),
            ended => Err(Reply::Ended { session: id, saved: ended.map(|session| session.saved) }),
        }
    }

    fn attach(&mut self, conn: ConnId, id: SessionId, sent: Instant, out: &mut Notices) {
        let session = self.sessions.get_mut(id).expect("just admitted");
        if std::mem::take(&mut session.asks) > 0 {
            self.arbiter.drop_waiters_of(id);
        }
        out.push(|| Notice::Attached { conn, session: id, sent, saved: session.saved });
        if session.fenced_until.is_some() {
            out.push(|| Notice::Reply(id, Reply::Fenced));
        }
        for (recall, _) in self.recalls.to(id) {
            probe::reached("repeated a recall after a reconnect");
            out.push(|| Notice::Reply(id, self.recalls.message(id, recall)));
        }
    }

    fn on_ask(&mut self, asker: SessionId, id: QueryId, query: Query, out: &mut Notices) {
        let Some(session) = self.sessions.get_mut(asker).filter(|it| it.fenced_until.is_none()) else {
            return;
        };
        session.has_asked = true;
        self.totals.asks += 1;
        let answer = match query {
            Query::Right { .. } if session.asks >= MAX_QUERIES => Answer::Exhausted,
            Query::Right { ino, intent, also, reach, seniority, waited } => {
                session.asks += 1;
                let waiter =
                    Waiter::new(asker, id, intent, also, reach, Wait::new(self.time, seniority, waited));
                return self.arbiter.enqueue(ino, waiter);
            }
            Query::Numbers { ranges } => {
                self.pool.grant(&mut session.ranges, ranges).map_or(Answer::Exhausted, Answer::Numbers)
            }
            Query::Lock { ino, lock, test } => self.try_lock(asker, ino, lock, test, out),
            Query::Space => {
                let (saved, used) = (session.saved, self.tree.usage());
                return out.push(|| Notice::Usage { session: asker, id, saved, used });
            }
        };
        self.answer(asker, id, Waited::default(), answer, out);
    }

    pub(crate) fn answer(
        &self,
        asker: SessionId,
        id: QueryId,
        waited: Waited,
        answer: Answer,
        out: &mut Notices,
    ) {
        let saved = || self.sessions.get(asker).expect("only live sessions are answered").saved;
        out.push(|| Notice::Reply(asker, Reply::Answer { id, saved: saved(), waited, answer }));
    }

    fn on_goodbye(
        &mut self,
        who: Principal,
        id: SessionId,
        unused: &[Range<Ino>],
        out: &mut Notices,
    ) -> Reply {
        if self.sessions.live_or_ended(id).is_some_and(|session| session.owner != who) {
            return Reply::Refused(Refusal::NotYours(id));
        }
        if let Some(saved) = self.sessions.get(id).filter(|it| it.fenced_until.is_some()).map(|it| it.saved) {
            // Its watermark is kept, as after any eviction, until the client has heard it.
            self.evict(id, EvictionReason::Unresponsive, out);
            return Reply::Ended { session: id, saved: Some(saved) };
        }
        self.end_session(id, false, out);
        let ended = self.sessions.forget(id);
        ended.iter().for_each(|session| self.pool.reclaim(&session.ranges, unused));
        Reply::Ended { session: id, saved: ended.map(|session| session.saved) }
    }

    pub(crate) fn evict(&mut self, id: SessionId, reason: EvictionReason, out: &mut Notices) {
        let Some(session) = self.sessions.get(id) else { return };
        probe::reached("evicted a session");
        // A greeting that timed out leaves a session that its client never heard of. Its end harms nobody.
        let is_unused = session.saved == Seq(0) && !session.has_asked;
        self.totals.evictions += u64::from(!(is_unused && matches!(reason, EvictionReason::Silent)));
        if probe::planted(Bug::ReuseRange) {
            self.pool.reclaim(&session.ranges, &session.ranges.to_vec());
        }
        out.push(|| Notice::Reply(id, Reply::Ended { session: id, saved: Some(session.saved) }));
        out.push(|| Notice::Direct(Output::Evicted { session: id, label: session.label.clone(), reason }));
        self.end_session(id, true, out);
    }

    fn end_session(&mut self, id: SessionId, evicted: bool, out: &mut Notices) {
        let Some(session) = self.sessions.end(id) else { return };
        probe::witness(|| Witness::Ended { shard: self.tree.shard(), session: id, evicted });
        if session.locks > 0 {
            self.locks.drop_session(id);
        }
        self.orphans.pins.drop_session(id);
        self.abandon_txns(id);
        self.close_recalls_to(id);
        self.arbiter.drop_waiters_of(id);
        out.push(|| Notice::Ended(id));
    }
}
