//! What the leader does with each request from a client.

use std::collections::VecDeque;

use deputy_proto::{
    Answer, Attendance, Distance, Instant, Intent, MAX_ACCOUNTS, MAX_CHUNKS, MAX_EARLY_GRANTS,
    MAX_LABEL_BYTES, MAX_NAME_BYTES, MAX_PACKS_TO_HOLD, MAX_PREFETCH, MAX_RESIDENT_READ, MAX_SHARDS,
    MAX_TROUBLE_BYTES, Mode, Principal, Query, QueryId, RANGE_SIZE, Refusal, Reply, Request, SessionId,
    probe,
};

use super::answers::location;
use super::birth::Birth;
use super::precedence::HANDICAP;
use super::queues::{Stage, Waiter, is_for_reader};
use super::revocations::is_shut_out;
use super::{Leader, answer};
use crate::entry::Command;
use crate::output::{ConnId, Output};
use crate::state::State;

impl Leader {
    /// Returns the reply, if the request gets no further than this.
    pub(crate) fn on_request(
        &mut self,
        now: Instant,
        conn: ConnId,
        who: Principal,
        mut request: Request,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> Option<Reply> {
        if !state.is_counted() {
            let hello = if let Request::Hello { sent, .. } = request { Some(sent) } else { None };
            return Some(Reply::NotLeader { leader: None, hello });
        }
        if is_shut_out(who, &request, state) {
            return Some(Reply::Refused(Refusal::Revoked));
        }
        if let Request::Hello { sent, resume: Some(session), .. } = request
            && state.sessions().get(session).is_some_and(|it| it.is_owned_by(who))
            && !self.clients.note_hello(session, sent)
        {
            probe::reached("ignored a hello that a later one had overtaken");
            return Some(Reply::NotLeader { leader: None, hello: Some(sent) });
        }
        if let Request::Renew { progress, .. } = &mut request
            && let Some(session) = self.clients.session_on(conn)
        {
            *progress = self.vetting.explain(self.liveness.now(), session, *progress, state);
        }
        self.with_liveness(state, out, |liveness, shard| {
            liveness.on_request(now, (conn, who), &request, shard)
        });
        if let Some(limit) = exceeded_limit(&request, state) {
            return self.refuse(conn, limit);
        }
        let command = match (request, self.clients.session_on(conn)) {
            (Request::Hello { seen, .. }, _) if state.era_names().clashes_with(seen.era, self.era) => {
                Command::Disown { conn }
            }
            (Request::Hello { sent, resume: None, opening: Some(opening), label, seen, .. }, _) => {
                Command::Open { conn, who, sent, opening, label, seen }
            }
            (Request::Hello { sent, resume, label, seen, .. }, _) => {
                Command::Hello { conn, who, sent, resume, label, seen }
            }
            (Request::Goodbye { session, unused }, _) => Command::Goodbye { conn, who, session, unused },
            (
                Request::Stranded
                | Request::Ping
                | Request::PingHome { .. }
                | Request::Leave
                | Request::Reached { .. }
                | Request::LookFor { .. },
                _,
            ) => {
                return None;
            }
            (Request::Find { pack, hashes }, _) => {
                self.advance_clock(now, state, out);
                self.find((conn, pack), hashes, out);
                return None;
            }
            (Request::Offer { pack, chunks }, _) => {
                self.offer((conn, pack), chunks, state, out);
                return None;
            }
            (Request::StillUploading { pack, bytes }, _) => {
                self.on_still_uploading(pack, bytes, out);
                return None;
            }
            (Request::Damaged { pack }, _) => {
                self.suspect(pack, out);
                return None;
            }
            (Request::StoreTrouble(why), session) => {
                self.clients.set_store_trouble(session?, why);
                return None;
            }
            (_, None) => return Some(Reply::NotLeader { leader: None, hello: None }),
            (Request::Batch(batch) | Request::BatchToVet(batch), Some(session))
                if !self.clients.admit(session, &batch, state.tree()) =>
            {
                return self.refuse(conn, "the servers are full");
            }
            (Request::Batch(batch), Some(session)) => Command::Batch { session, batch },
            (Request::BatchToVet(batch), Some(session)) => Command::Vetted { session, batch },
            (Request::Handback(handback), Some(session)) => Command::Handback { session, handback },
            (Request::Restate(grants), Some(session)) => {
                self.arbiter.on_restated(state, session, grants);
                return None;
            }
            (Request::Relay(part), Some(session)) => {
                let answer = self.relays.on_part(
                    self.liveness.now(),
                    (conn, session),
                    *part,
                    (state, self.clients.headroom()),
                    out,
                );
                self.credit_relays(state, out);
                return answer;
            }
            (Request::SentBefore(through), Some(session)) => {
                self.shelving.on_sent_before(session, through);
                return None;
            }
            (Request::Withdraw { ino, query }, Some(session)) => {
                self.arbiter.withdraw(ino, (session, query));
                self.lock_queues.withdraw(self.liveness.now(), ino, (session, query));
                self.advance_lock_queues(vec![ino], state, out);
                return None;
            }
            (Request::NextPart { ino, query, parts }, Some(session)) => {
                self.arbiter.on_parts_arrived(ino, (session, query), parts);
                return None;
            }
            (Request::Bookmark(read), Some(session)) => {
                self.arbiter.on_bookmark(session, read);
                return None;
            }
            (Request::Resized { ino, number }, Some(session)) => {
                self.on_resized((ino, session), number, state, out);
                return None;
            }
            (Request::LockStands { check, held }, Some(session)) => {
                self.on_lock_stands(check, (session, held), state, out);
                return None;
            }
            (Request::Query { id, query }, Some(session)) => {
                return self.on_query(session, id, query, state, out);
            }
            (Request::Attend(Attendance::Waiting), Some(_)) => {
                self.hurry_questions(conn, state, out);
                return None;
            }
            (Request::Renew { .. } | Request::RoutineRenew { .. } | Request::Attend(_), Some(_)) => {
                return None;
            }
        };
        match self.take_in(command, state, out) {
            true => None,
            false => self.refuse(conn, "too much is waiting for other shards"),
        }
    }

    fn refuse(&mut self, conn: ConnId, limit: &str) -> Option<Reply> {
        self.clients.disconnect(conn);
        Some(Reply::Refused(Refusal::Limit(limit.into())))
    }

    fn on_query(
        &mut self,
        session: SessionId,
        id: QueryId,
        query: Query,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> Option<Reply> {
        let saved = state.sessions().get(session)?.saved();
        if let Query::Right { ino, intent: Intent::Move, .. } = query
            && !self.begin_move(session, ino, state)
        {
            return Some(answer(id, saved, Answer::CalledOff));
        }
        let policy = &self.config.policy;
        self.queries = self.queries.saturating_add(1);
        let command = match query {
            Query::Right { ino, intent, also, prefetch, call_age } => {
                let (queued_at, stage) = (self.liveness.now(), Stage::first_for(&intent));
                let is_far = self.liveness.distance(session) != Distance::Near;
                self.traffic.note(session, ino, &intent);
                let is_mover = intent == Intent::Move;
                let intent = if is_mover { Intent::Whole(Mode::Write) } else { intent };
                let rank = match is_far && !is_for_reader(&intent) {
                    true => queued_at + HANDICAP,
                    false => queued_at.before(call_age.min(policy.max_call_age)),
                };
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
                    began: Birth::of(call_age, queued_at),
                    rank,
                    is_far,
                    is_mover,
                    stage,
                    pending: None,
                    has_asked_ahead: false,
                    stopped_writers_at: None,
                    awaits_roll_call: false,
                    may_have_died: false,
                    is_withdrawn: false,
                    transfer: None,
                    awaits_turn: false,
                    promised_bytes: 0,
                };
                let is_queued = self.arbiter.enqueue(ino, waiter);
                return (!is_queued).then(|| answer(id, saved, Answer::Exhausted));
            }
            Query::Numbers { ranges } => Command::Numbers {
                session,
                query: id,
                count: u64::from(ranges.clamp(1, policy.max_number_ranges)) * RANGE_SIZE,
            },
            Query::Lock(wants) | Query::LockWithin(wants, _) => {
                if let Some(volume) =
                    state.tree().volume(wants.ino).filter(|&it| query != Query::LockWithin(wants, it))
                {
                    return Some(answer(id, saved, Answer::Within(volume)));
                }
                self.on_lock_query(session, id, wants, state, out);
                return None;
            }
            Query::Resident(ranges) => {
                self.with_arbiter(state, out, |arbiter, round| {
                    arbiter.read_resident(round, session, id, ranges)
                });
                return None;
            }
            Query::Announce { ino, after } => {
                let is_queued = self.on_announce((session, id), ino, after, state, out);
                return (!is_queued).then(|| answer(id, saved, Answer::Exhausted));
            }
            Query::Loan => Command::Loan { session, query: id },
            Query::HoldPacks { borrower, loan, packs } => {
                Command::HoldPacks { session, query: id, borrower, loan, packs }
            }
            Query::Space => Command::Usage { session, query: id },
            Query::Spaces => return Some(answer(id, saved, Answer::Spaces(self.spaces.clone()))),
            Query::Account(top) => Command::Account { session, query: id, top },
            Query::Accounts { after } => {
                return Some(answer(id, saved, Answer::Accounts(state.tree().accounts(after, MAX_ACCOUNTS))));
            }
            Query::Locate { ino, children } => {
                return Some(answer(id, saved, location(state, ino, children)));
            }
        };
        self.intake.push(command);
        None
    }
}

fn exceeded_limit(request: &Request, state: &State) -> Option<&'static str> {
    match request {
        Request::Hello { label, .. } if label.len() > MAX_LABEL_BYTES => Some("the label is too long"),
        Request::StoreTrouble(Some(why)) if why.len() > MAX_TROUBLE_BYTES => Some("the report is too long"),
        Request::Goodbye { unused, .. } if unused.len() > state.limits().number_grants_per_session => {
            Some("too many unused ranges")
        }
        Request::Query { query: Query::Right { also, prefetch, .. }, .. }
            if *prefetch > MAX_PREFETCH || also.len() > *prefetch as usize =>
        {
            Some("the query reads too far ahead")
        }
        Request::Restate(grants) if grants.len() > MAX_EARLY_GRANTS => Some("too many early grants"),
        Request::Query { query: Query::Resident(ranges), .. }
            if ranges.len() > MAX_RESIDENT_READ.1
                || ranges.iter().map(|it| u64::from(it.len)).sum::<u64>() > MAX_RESIDENT_READ.0 =>
        {
            Some("the query reads too much")
        }
        Request::Query { query: Query::Locate { children, .. }, .. } if children.len() > MAX_ACCOUNTS => {
            Some("the query asks for too many names")
        }
        Request::Query { query: Query::HoldPacks { packs, borrower, .. }, .. }
            if packs.len() > MAX_PACKS_TO_HOLD
                || borrower.0 >= MAX_SHARDS
                || packs.iter().any(|it| it.keeper() != state.id()) =>
        {
            Some("the query holds too many packs, or another shard's")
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
