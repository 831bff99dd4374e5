//! What the leader does about advisory locks: it queues those who must wait, and presses those in their way.

use std::collections::VecDeque;

use deputy_proto::{Answer, Ino, Lock, LockCheck, LockPurpose, LockQuery, QueryId, Reply, SessionId};

use super::{Leader, answer};
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

impl Leader {
    pub(super) fn on_lock_query(
        &mut self,
        session: SessionId,
        query: QueryId,
        mut wants: LockQuery,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        self.lock_asker = Some(session);
        let polls = wants.purpose == LockPurpose::Poll;
        if polls {
            wants.purpose = LockPurpose::Wait;
        }
        self.press_holders(session, wants.ino, wants.lock, state, out);
        if let Some(held) = self.lock_queues.take_refused(session, wants) {
            self.refuse_lock((session, query), held, state, out);
        } else if !self.lock_queues.hold(self.liveness.now(), state, session, query, wants) {
            wants.wants_custody &= !self.lock_queues.is_contended(wants.ino);
            self.intake.push(Command::Lock { session, query, wants });
        } else if polls {
            self.lock_queues.send_back(self.liveness.now(), wants.ino, (session, query));
            self.advance_lock_queues(Vec::new(), state, out);
        } else {
            self.check_locks(wants.ino, state, out);
        }
    }

    fn check_locks(&mut self, ino: Ino, state: &State, out: &mut VecDeque<Output>) {
        let due = self.lock_queues.begin_checks(self.liveness.now(), state, ino);
        for (check, most_holders) in due {
            let conflicts = state.locks().conflicts(check.asker, ino, check.wanted);
            let mut last = None;
            let holders = conflicts.map(|(holder, _)| holder).filter(|&it| last.replace(it) != Some(it));
            holders.take(most_holders).for_each(|it| self.clients.send(it, Reply::CheckLock(check), out));
        }
    }

    /// A program held that lock during the call, so the call is refused.
    pub(super) fn on_lock_stands(
        &mut self,
        check: LockCheck,
        (holder, held): (SessionId, Lock),
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let mut conflicts = state.locks().conflicts(check.asker, check.ino, check.wanted);
        if let Some((_, listed)) = conflicts.find(|&(of, it)| (of, it.owner) == (holder, held.owner)) {
            let held = (holder, Lock { pid: listed.pid, ..held });
            for query in self.lock_queues.on_lock_stands(check, held) {
                self.refuse_lock(query, held, state, out);
            }
        }
    }

    /// A lock that is taken during a call stands. If that had to be checked too, holders that each let go at once could
    /// keep the call from ever ending.
    pub(super) fn on_locked(
        &mut self,
        ino: Ino,
        held: (SessionId, Lock),
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        for query in self.lock_queues.on_locked(ino, held) {
            self.refuse_lock(query, held, state, out);
        }
    }

    fn refuse_lock(
        &mut self,
        (asker, query): (SessionId, QueryId),
        (holder, held): (SessionId, Lock),
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        if let Some(saved) = state.sessions().get(asker).map(|it| it.saved()) {
            let held = held.as_shown(holder == asker);
            self.clients.send(asker, answer(query, saved, Answer::Conflict(Some(held))), out);
        }
    }

    pub(super) fn tend_lock_queues(&mut self, state: &State, out: &mut VecDeque<Output>) {
        self.lock_queues.tick(self.liveness.now());
        self.advance_lock_queues(self.lock_queues.files(), state, out);
        for (asker, ino, lock) in self.lock_queues.wanted() {
            self.press_holders(asker, ino, lock, state, out);
        }
    }

    pub(super) fn advance_lock_queues(&mut self, files: Vec<Ino>, state: &State, out: &mut VecDeque<Output>) {
        for ino in files {
            self.lock_queues.advance(self.liveness.now(), state, ino);
            self.check_locks(ino, state, out);
        }
        for (session, query) in self.lock_queues.take_called() {
            if let Some(asker) = state.sessions().get(session) {
                self.clients.send(session, answer(query, asker.saved(), Answer::AskAgain), out);
            }
        }
        for (session, ino, call) in self.lock_queues.take_prompted() {
            self.clients.send(session, Reply::LockTurn { ino, call }, out);
        }
    }

    /// Recalls custody. Asks the first holder of a conflicting lock to show that it is alive and, if it is slow to, the others too.
    fn press_holders(
        &mut self,
        asker: SessionId,
        ino: Ino,
        lock: Lock,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let (now, locks) = (self.liveness.now(), state.locks());
        let custodian = locks.other_custodian(asker, ino);
        if let Some(custodian) = custodian {
            self.with_arbiter(state, out, |arbiter, round| arbiter.recall_custody(round, custodian, ino));
        }
        let holders = || locks.conflicts(asker, ino, lock).map(|(holder, _)| holder);
        if holders().chain(custodian).any(|holder| holder != asker) {
            self.lock_queues.note_contention(now, ino);
        }
        let is_stalled = holders().next().is_some_and(|first| self.arbiter.recalls().has_stalled(first, now));
        for holder in holders().take(if is_stalled { usize::MAX } else { 1 }) {
            if self.arbiter.recalls().timer(holder).is_none() && self.liveness.may_inquire_after(holder) {
                self.with_arbiter(state, out, |arbiter, round| arbiter.inquire_after(round, holder));
            }
        }
    }
}
