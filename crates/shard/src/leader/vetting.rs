//! Batches that a shard can't judge alone wait here until other shards have vouched for them. No client's word is taken
//! for what is on another shard:
//!
//! - A coordinator's batch waits for each participant's vote. All their `parts` must make whole changes.
//! - A batch that moves a directory waits for a `climb` to the root, which must not come back to that directory.
//! - Whatever follows a prepared batch waits for its coordinator's decision. `coordinators` finds out which of those are down.
//!
//! The `examiner` sees to the first two. What follows such a batch waits behind it, in one of the `lines`.
//! Nothing here is logged: a new leader is sent those batches again.

mod climb;
mod coordinators;
mod examiner;
mod lines;
mod parts;
mod survey;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{EvictionReason, Instant, Note, Progress, Refusal, Reply, SessionId, ShardId};

use self::coordinators::Coordinators;
use self::examiner::{Context, Examiner, Flaw};
use self::lines::Lines;
use super::Leader;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

const OVERDUE: Duration = Duration::from_millis(400);
/// No election takes so long.
const STUCK: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Vetting {
    lines: Lines,
    examiner: Examiner,
    coordinators: Coordinators,
}

impl Vetting {
    /// The client will send again all that is not confirmed, after a welcome. Not so after a bounce, which may be no news to it.
    pub(super) fn on_rewound(&mut self, session: SessionId) {
        self.lines.remove(session);
        self.examiner.cancel(session);
    }

    pub(super) fn on_ended(&mut self, session: SessionId) {
        self.on_rewound(session);
        self.examiner.on_ended(session);
    }

    pub(super) fn on_vetted_applied(&mut self, session: SessionId) {
        self.examiner.on_vetted_applied(session);
    }

    /// A holder can't know that its answer is waiting here for another shard.
    pub(super) fn explain(&self, now: Instant, id: SessionId, progress: Progress, state: &State) -> Progress {
        match self.awaited_by(now, id, state) {
            Some((shard, since)) if progress == Progress::Answering => {
                Progress::AwaitingShard { shard, age: now.since(since) }
            }
            _ => progress,
        }
    }

    /// The sessions for which another shard's word is overdue.
    pub(super) fn held_up(&self, now: Instant, state: &State) -> impl Iterator<Item = SessionId> {
        let is_overdue = move |(_, since)| now.since(since) >= OVERDUE;
        let preparers = coordinators::undecided(state).map(|(session, _)| session);
        BTreeSet::from_iter(preparers.chain(self.lines.sessions()))
            .into_iter()
            .filter(move |&id| self.awaited_by(now, id, state).is_some_and(is_overdue))
    }

    pub(super) fn stuck(&self, now: Instant) -> impl Iterator<Item = SessionId> {
        self.lines.standstills().filter(move |&(_, since)| now.since(since) >= STUCK).map(|(id, _)| id)
    }

    fn awaited_by(&self, now: Instant, session: SessionId, state: &State) -> Option<(ShardId, Instant)> {
        let silent = || self.coordinators.awaited_by(session, state).filter(|it| now.since(it.1) >= OVERDUE);
        self.examiner.awaited_by(session).or_else(|| self.lines.awaited_by(session, state)).or_else(silent)
    }
}

impl Leader {
    /// Sets a client's command on its way to the log. False if there is no room for it to wait.
    pub(super) fn take_in(&mut self, command: Command, state: &State, out: &mut VecDeque<Output>) -> bool {
        match command.stream().filter(|&it| self.vetting.lines.must_wait(it, &command, state)) {
            None => self.intake.push(command),
            Some(session) if self.vetting.lines.push(self.liveness.now(), session, command) => {
                self.advance_lines([session], state, out)
            }
            Some(_) => return false,
        }
        true
    }

    /// What follows a decision in the log need not wait until that is applied.
    pub(super) fn on_proposing(&mut self, commands: &[Command], state: &State, out: &mut VecDeque<Output>) {
        let sessions = self.vetting.lines.note_commits(commands, state);
        self.advance_lines(sessions, state, out);
    }

    pub(super) fn vet_after_entry(&mut self, state: &State, out: &mut VecDeque<Output>) {
        self.vetting.lines.forget_commits(state);
        self.advance_lines(self.vetting.lines.sessions(), state, out);
        self.vetting.examiner.answer(self.pipeline.applied(), state, out);
    }

    pub(super) fn repeat_questions(&mut self, state: &State, out: &mut VecDeque<Output>) {
        self.vetting.examiner.repeat(self.liveness.now(), out);
        self.vetting.coordinators.ask(self.liveness.now(), state, out);
        // A holder gains time only by its renewals, and does not know that it should hurry those.
        for session in self.vetting.held_up(self.liveness.now(), state) {
            if state.recalls().to(session).next().is_some() {
                self.clients.send(session, Reply::Hail, out);
            }
        }
        self.advance_lines(self.vetting.lines.sessions(), state, out);
    }

    pub(super) fn on_vetting_note(
        &mut self,
        from: ShardId,
        note: Note,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let Vetting { examiner, coordinators, .. } = &mut self.vetting;
        let session = match note {
            Note::Question { id, question } => {
                if let Some(note) = coordinators::doubt_behind(id, &question, state) {
                    self.log_note(from, note);
                }
                let examiner = &mut self.vetting.examiner;
                examiner.on_question((from, id), question, self.pipeline.proposed());
                return self.log_verdicts();
            }
            Note::Finding { id, finding } => {
                coordinators.on_heard(from);
                examiner.on_finding(id, finding)
            }
            Note::Prepared { txn, vote } => examiner.on_vote(from, txn, vote, state),
            _ => None,
        };
        self.advance_lines(session, state, out);
    }

    /// The coordinator is told unasked, so that a vote is usually there before the client's batch.
    pub(super) fn send_vote(&self, session: SessionId, state: &State, out: &mut VecDeque<Output>) {
        if let Some((txn, prepared)) = state.txns().prepared().of_session(session) {
            let vote = parts::vote(self.config.id, &prepared.records()).into();
            out.push_back(Output::Note { to: txn.coordinator, note: Note::Prepared { txn, vote } });
        }
    }

    fn advance_lines(
        &mut self,
        sessions: impl IntoIterator<Item = SessionId>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        for session in sessions {
            let Vetting { lines, examiner, .. } = &mut self.vetting;
            let cx = &mut Context { now: self.liveness.now(), state, out };
            if let Err(flaw) = lines.advance(session, examiner, (&mut self.intake, &self.pipeline), cx) {
                self.refuse_batch(session, flaw, out);
            }
        }
    }

    fn refuse_batch(&mut self, session: SessionId, flaw: Flaw, out: &mut VecDeque<Output>) {
        if flaw.may_be_honest() {
            self.liveness.evict_for(session, EvictionReason::Unvouched(flaw.to_string()));
            return;
        }
        self.clients.send(session, Reply::Refused(Refusal::Overstepped(flaw.to_string())), out);
        self.intake.push(Command::Evict { session, reason: EvictionReason::Overstepped(flaw.to_string()) });
    }
}
