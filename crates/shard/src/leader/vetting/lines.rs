//! The batches and handbacks that wait for another shard, and those of the same session behind them.
//! A handback that follows none of those passes them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use deputy_proto::{Instant, MAX_REQUEST_BYTES, Note, Seq, SessionId, ShardId, TxnId};

use super::super::intake::Intake;
use super::super::pipeline::Pipeline;
use super::examiner::{Context, Examiner, Flaw, Outcome};
use crate::entry::Command;
use crate::state::State;

/// What may wait in one line, and in all. Beyond that a connection is closed, and its client sends the rest again.
const MAX_LINE_BYTES: usize = 4 * MAX_REQUEST_BYTES;
const MAX_BYTES: usize = 16 * MAX_REQUEST_BYTES;

#[derive(Default)]
pub(super) struct Lines {
    all: BTreeMap<SessionId, Line>,
    bytes: usize,
    /// Prepared here, and with the commit in an entry that has been proposed.
    committing: BTreeSet<TxnId>,
}

#[derive(Default)]
struct Line {
    /// Empty only if a batch has been refused. The session is then about to end.
    commands: VecDeque<Command>,
    bytes: usize,
    handbacks: usize,
    /// The highest batch that has come, and the lowest that has come after a higher one, as one that has bounced does.
    highest: Seq,
    resent: Option<Seq>,
    /// Since when the first command has been the first.
    since: Instant,
    /// After so many entries, all that was ahead of it has been applied.
    alone_after: Option<u64>,
}

impl Lines {
    pub(super) fn sessions(&self) -> Vec<SessionId> {
        self.all.keys().copied().collect()
    }

    /// Since when each has not moved.
    pub(super) fn standstills(&self) -> impl Iterator<Item = (SessionId, Instant)> {
        self.all.iter().map(|(&session, line)| (session, line.since))
    }

    #[inline]
    pub(super) fn must_wait(&self, session: SessionId, command: &Command, state: &State) -> bool {
        matches!(command, Command::Vetted { .. })
            || self.all.get(&session).is_some_and(|line| !line.lets_pass(command))
            || undecided_before(command, &self.committing, state).is_some()
    }

    /// False if there is no room.
    pub(super) fn push(&mut self, now: Instant, session: SessionId, command: Command) -> bool {
        match self.all.get(&session) {
            Some(line) if line.commands.is_empty() => return true,
            line if self.bytes >= MAX_BYTES || line.is_some_and(|it| it.bytes >= MAX_LINE_BYTES) => {
                return false;
            }
            _ => {}
        }
        let line = self.all.entry(session).or_insert_with(|| Line { since: now, ..Line::default() });
        (line.bytes, self.bytes) = (line.bytes + command.weight(), self.bytes + command.weight());
        match command.batch().map(|(_, batch)| batch.seq) {
            Some(seq) if seq < line.highest => line.resent = Some(line.resent.map_or(seq, |it| it.min(seq))),
            Some(seq) => line.highest = seq,
            None => line.handbacks += 1,
        }
        line.commands.push_back(command);
        true
    }

    pub(super) fn remove(&mut self, session: SessionId) {
        self.bytes -= self.all.remove(&session).map_or(0, |line| line.bytes);
    }

    /// Returns the sessions whose prepared batches these `commands` commit.
    pub(super) fn note_commits(&mut self, commands: &[Command], state: &State) -> Vec<SessionId> {
        let commits = commands.iter().filter_map(|command| match *command {
            Command::Note { from, note: Note::Decided { txn, committed: true } }
                if from == txn.coordinator =>
            {
                state.txns().preparer(txn).inspect(|_| _ = self.committing.insert(txn))
            }
            _ => None,
        });
        commits.collect()
    }

    pub(super) fn forget_commits(&mut self, state: &State) {
        self.committing.retain(|&txn| state.txns().preparer(txn).is_some());
    }

    /// The coordinator whose decision the line is waiting for, and since when.
    pub(super) fn awaited_by(&self, session: SessionId, state: &State) -> Option<(ShardId, Instant)> {
        let line = self.all.get(&session)?;
        Some((undecided_before(line.commands.front()?, &self.committing, state)?.coordinator, line.since))
    }

    /// Lets go what need wait no longer. After an error the line takes nothing more.
    pub(super) fn advance(
        &mut self,
        session: SessionId,
        examiner: &mut Examiner,
        (intake, pipeline): (&mut Intake, &Pipeline),
        cx: &mut Context<'_>,
    ) -> Result<(), Flaw> {
        let Some(line) = self.all.get_mut(&session) else { return Ok(()) };
        while let Some(first) = line.commands.front()
            && undecided_before(first, &self.committing, cx.state).is_none()
        {
            let outcome = match first {
                Command::Vetted { batch, .. } => examiner.examine(session, batch, cx),
                _ => Outcome::Needless,
            };
            let has_passed = match outcome {
                Outcome::Pending => break,
                Outcome::NotNext if !line.is_alone(session, intake, pipeline) => break,
                Outcome::NotNext | Outcome::Needless => false,
                Outcome::Passed => true,
                Outcome::Refused(flaw) => {
                    self.bytes -= std::mem::take(line).bytes;
                    examiner.cancel(session);
                    return Err(flaw);
                }
            };
            examiner.cancel(session);
            let first = line.commands.pop_front().expect("just seen");
            (line.bytes, self.bytes) = (line.bytes - first.weight(), self.bytes - first.weight());
            line.handbacks -= usize::from(first.batch().is_none());
            (line.since, line.alone_after) = (cx.now, None);
            intake.push(match first {
                // Applying says what is wrong with it, and takes no plain batch that needs vetting.
                Command::Vetted { session, batch } if !has_passed => Command::Batch { session, batch },
                first => first,
            });
            if line.commands.is_empty() {
                self.all.remove(&session);
                break;
            }
        }
        Ok(())
    }
}

impl Line {
    fn lets_pass(&self, command: &Command) -> bool {
        let Command::Handback { handback, .. } = command else { return false };
        // After a bounce, batches that are sent again stand behind later ones.
        let mut batches = self.commands.iter().filter_map(Command::batch);

        self.handbacks == 0
            && self.commands.front().and_then(Command::batch).is_some()
            && batches.all(|(_, batch)| handback.after < batch.seq)
            && self.resent.is_none_or(|resent| handback.after < resent)
    }

    /// Whether nothing of the session's is on its way to being applied.
    fn is_alone(&mut self, session: SessionId, intake: &Intake, pipeline: &Pipeline) -> bool {
        if self.alone_after.is_none() && !intake.has_any_from(session) {
            self.alone_after = Some(pipeline.proposed());
        }
        self.alone_after.is_some_and(|entries| entries <= pipeline.applied())
    }
}

/// The transaction of a prepared batch that `command` follows, unless that is `committing`.
fn undecided_before(command: &Command, committing: &BTreeSet<TxnId>, state: &State) -> Option<TxnId> {
    let (session, after) = match command {
        Command::Handback { session, handback } => (*session, handback.after.0),
        _ => command.batch().map(|(session, batch)| (session, batch.seq.0.saturating_sub(1)))?,
    };
    let (txn, prepared) = state.txns().prepared().of_session(session)?;
    (prepared.batch.seq.0 <= after && !committing.contains(&txn)).then_some(txn)
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Batch, Handback, Seq};

    use super::*;

    #[test]
    fn a_handback_passes_no_batch_that_stands_behind_a_later_one() {
        let (session, batch) = (SessionId(1), |seq| Batch { seq: Seq(seq), records: Default::default() });
        let commands = [5, 3, 4].map(|seq| Command::Vetted { session, batch: batch(seq) }).into();
        let line = Line { commands, ..Line::default() };
        let handback =
            |after| Command::Handback { session, handback: Handback { after: Seq(after), batch: batch(1) } };
        assert_eq!([2, 3, 4, 5].map(|after| line.lets_pass(&handback(after))), [true, false, false, false]);
    }
}
