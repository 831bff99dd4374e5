//! Asks other shards about this one's batches, and answers their questions.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Batch, Finding, Instant, Note, Question, QuestionId, Record, SessionId, ShardId, TxnId, Vote,
};
use rustc_hash::FxBuildHasher;

use super::climb::{Climb, Step};
use super::parts;
use super::survey::Survey;
use crate::output::Output;
use crate::state::State;

/// Further questions are dropped, and asked again.
const MAX_QUESTIONS: usize = 1 << 16;
/// A vote that came unasked is kept for this long, and up to as long again.
const VOTE_LIFETIME: Duration = Duration::from_secs(2);

pub(super) struct Context<'a> {
    pub(super) now: Instant,
    pub(super) state: &'a State,
    pub(super) out: &'a mut VecDeque<Output>,
}

pub(super) enum Outcome {
    Pending,
    /// A climb needs the tree as the session's earlier batches leave it.
    NotNext,
    /// It is a repeat, is malformed, or concerns no other shard.
    Needless,
    Passed,
    Refused(Flaw),
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Flaw {
    #[error("it sent an impossible transaction")]
    Transaction,
    #[error("its batches for different shards do not make whole changes")]
    Parts,
    #[error("its move of a directory would make a cycle")]
    Cycle,
    #[error("shard {0} has not prepared its part of a transaction")]
    Unprepared(ShardId),
    #[error("it moved a directory into one that does not exist")]
    Nowhere,
}

impl Flaw {
    /// Whether another shard's loss of its past could explain it.
    pub(super) fn may_be_honest(self) -> bool {
        matches!(self, Flaw::Unprepared(_) | Flaw::Nowhere)
    }
}

/// A session has one batch prepared on a shard at most.
type Votes = BTreeMap<(SessionId, ShardId), (TxnId, Arc<Vote>)>;

/// With its intentions, if its transaction moves anything.
type Passed = (TxnId, Option<Arc<Vote>>);

#[derive(Default)]
pub(super) struct Examiner {
    exams: BTreeMap<SessionId, Exam>,
    /// Each session's batches that have passed and are not applied, in order.
    passed: BTreeMap<SessionId, VecDeque<Passed>>,
    /// The newer first.
    early_votes: [Votes; 2],
    early_votes_since: Instant,
    questions_asked: u64,
    /// Each is answered once more than so many entries have been applied, which a deposed leader never sees.
    to_answer: BTreeMap<(ShardId, QuestionId), (u64, Question)>,
}

/// A batch that is no part of a transaction is examined as one with no participants.
struct Exam {
    txn: TxnId,
    own: Arc<Vote>,
    votes: BTreeMap<ShardId, Option<Arc<Vote>>>,
    stage: Stage,
    /// Each with whom it was put to, and when.
    open: BTreeMap<QuestionId, (ShardId, Question, Instant)>,
}

enum Stage {
    Voting,
    Voted,
    Climbing(Climb),
    /// It intends nothing meanwhile, so that the batch which it has met can pass. It lets so many repeats go by.
    Resting(u64),
    Failed(Flaw),
}

impl Exam {
    fn all_votes(&self) -> impl Iterator<Item = &Vote> {
        self.votes.values().flatten().chain([&self.own]).map(Arc::as_ref)
    }

    fn has_begun(&self) -> bool {
        matches!(self.stage, Stage::Climbing(_))
    }
}

/// Asking.
impl Examiner {
    /// Call again with the same batch while it is pending, and [cancel](Self::cancel) before another.
    pub(super) fn examine(&mut self, session: SessionId, batch: &Batch, cx: &mut Context<'_>) -> Outcome {
        let saved = cx.state.sessions().get(session).map(|it| it.saved());
        let Some(saved) = saved.filter(|&it| it < batch.seq) else { return Outcome::Needless };
        let Some(mut exam) = self.exams.remove(&session).or_else(|| self.begin(session, batch, cx)) else {
            return Outcome::Needless;
        };
        let outcome = self.advance(&mut exam, saved.next() == batch.seq, cx);
        if let Outcome::Passed = outcome {
            let intentions = exam.has_begun().then_some(exam.own);
            self.passed.entry(session).or_default().push_back((exam.txn, intentions));
        } else {
            self.exams.insert(session, exam);
        }
        outcome
    }

    fn begin(&mut self, session: SessionId, batch: &Batch, cx: &mut Context<'_>) -> Option<Exam> {
        let records = batch.decode().ok().filter(|it| Record::need_vetting(it))?;
        let txn = TxnId { coordinator: cx.state.id(), session, batch: batch.seq };
        let own = parts::vote(txn.coordinator, &records).into();
        let mut exam = Exam { txn, own, votes: BTreeMap::new(), stage: Stage::Voting, open: BTreeMap::new() };
        let Some(Record::Commit { participants }) = records.last() else { return Some(exam) };
        if !cx.state.are_peers(participants) {
            return Some(Exam { stage: Stage::Failed(Flaw::Transaction), ..exam });
        }
        for &shard in participants {
            let early = self.early_votes.iter().find_map(|it| it.get(&(session, shard)));
            let vote = early.filter(|(of, _)| *of == txn).map(|(_, vote)| Arc::clone(vote));
            if vote.is_none() {
                self.ask(&mut exam, shard, Question::Vote(txn), cx);
            }
            exam.votes.insert(shard, vote);
        }
        Some(exam)
    }

    fn advance(&mut self, exam: &mut Exam, is_next: bool, cx: &mut Context<'_>) -> Outcome {
        loop {
            match &exam.stage {
                &Stage::Failed(flaw) => return Outcome::Refused(flaw),
                _ if probe::planted(Bug::CommitUnprepared) => return Outcome::Passed,
                _ if !exam.open.is_empty() => return Outcome::Pending,
                Stage::Resting(_) => return Outcome::Pending,
                Stage::Voting if !parts::are_whole(exam.all_votes()) => return Outcome::Refused(Flaw::Parts),
                Stage::Voting if exam.all_votes().all(|it| it.moved.is_empty()) => return Outcome::Passed,
                Stage::Voting => exam.stage = Stage::Voted,
                Stage::Voted if !is_next => return Outcome::NotNext,
                Stage::Voted => {
                    exam.stage = Stage::Climbing(Climb::default());
                    let is_local = exam.votes.values().flatten().all(|it| it.moved.is_empty());
                    if is_local && self.survey(exam.txn, cx.state).keeps_ways_out(&exam.own) {
                        return Outcome::Passed;
                    }
                    probe::reached("climbed from a moved directory");
                }
                Stage::Climbing(climb) => {
                    match climb.step(exam.txn, &Vec::from_iter(exam.all_votes()), cx.state.shards()) {
                        Step::Ask(all) => all.into_iter().for_each(|(to, it)| self.ask(exam, to, it, cx)),
                        Step::Clear => return Outcome::Passed,
                        Step::Cycle => return Outcome::Refused(Flaw::Cycle),
                        Step::Nowhere => return Outcome::Refused(Flaw::Nowhere),
                        Step::Unclear => {
                            // Two that have met must not go on starting together.
                            let chance = FxBuildHasher.hash_one((exam.txn, self.questions_asked));
                            exam.stage = Stage::Resting(chance % 2);
                        }
                    }
                }
            }
        }
    }

    fn ask(&mut self, exam: &mut Exam, to: ShardId, question: Question, cx: &mut Context<'_>) {
        // If this replica has been deposed, the batch will not commit.
        if let (true, Stage::Climbing(climb)) = (to == cx.state.id(), &mut exam.stage) {
            return climb.learn(&question, &self.find(&question, cx.state));
        }
        self.questions_asked += 1;
        let (leader, number) = (cx.state.recalls().leader_number(), self.questions_asked);
        let id = QuestionId { session: exam.txn.session, leader, number };
        exam.open.insert(id, (to, question.clone(), cx.now));
        cx.out.push_back(Output::Note { to, note: Note::Question { id, question } });
    }

    /// Returns the session whose exam may go on.
    pub(super) fn on_finding(&mut self, id: QuestionId, finding: Finding) -> Option<SessionId> {
        let exam = self.exams.get_mut(&id.session)?;
        let (from, question, _) = exam.open.remove(&id)?;
        match (finding, &mut exam.stage) {
            (Finding::Vote(None), stage) => *stage = Stage::Failed(Flaw::Unprepared(from)),
            (Finding::Vote(vote), _) => drop(exam.votes.insert(from, vote)),
            (finding, Stage::Climbing(climb)) => climb.learn(&question, &finding),
            _ => {}
        }
        Some(id.session)
    }

    /// The same. A participant keeps its batch until this shard decides, and after an abort applying takes no commit.
    pub(super) fn on_vote(
        &mut self,
        from: ShardId,
        txn: TxnId,
        vote: Arc<Vote>,
        state: &State,
    ) -> Option<SessionId> {
        state.sessions().get(txn.session).filter(|it| it.saved() < txn.batch)?;
        if state.may_have_stale_votes(txn.session) {
            // The exam asks for one.
            return None;
        }
        self.early_votes[0].insert((txn.session, from), (txn, Arc::clone(&vote)));
        let open = &self.exams.get(&txn.session)?.open;
        let (&id, _) = open.iter().find(|(_, (to, it, _))| *to == from && *it == Question::Vote(txn))?;
        self.on_finding(id, Finding::Vote(Some(vote)))
    }

    pub(super) fn repeat(&mut self, now: Instant, out: &mut VecDeque<Output>) {
        if now.since(self.early_votes_since) >= VOTE_LIFETIME {
            self.early_votes = [Votes::new(), std::mem::take(&mut self.early_votes[0])];
            self.early_votes_since = now;
        }
        for exam in self.exams.values_mut() {
            if let Stage::Resting(repeats) = exam.stage {
                probe::reached("began a climb again");
                exam.stage = repeats.checked_sub(1).map_or(Stage::Voted, Stage::Resting);
            }
            for (&id, (to, question, _)) in &exam.open {
                out.push_back(Output::Note {
                    to: *to,
                    note: Note::Question { id, question: question.clone() },
                });
            }
        }
    }

    /// The shard that has had a question about the session's batch for longest, and since when.
    pub(super) fn awaited_by(&self, session: SessionId) -> Option<(ShardId, Instant)> {
        self.exams.get(&session)?.open.values().next().map(|&(shard, _, since)| (shard, since))
    }

    pub(super) fn cancel(&mut self, session: SessionId) {
        self.exams.remove(&session);
    }

    pub(super) fn on_ended(&mut self, session: SessionId) {
        self.passed.remove(&session);
    }

    /// The session's oldest batch that has passed is in the state, or never will be.
    pub(super) fn on_vetted_applied(&mut self, session: SessionId) {
        if let Some(passed) = self.passed.get_mut(&session) {
            passed.pop_front();
            if passed.is_empty() {
                self.passed.remove(&session);
            }
        }
    }
}

/// Answering.
impl Examiner {
    /// Another entry must follow those that have been `proposed`.
    pub(super) fn on_question(&mut self, id: (ShardId, QuestionId), question: Question, proposed: u64) {
        if self.to_answer.len() < MAX_QUESTIONS {
            self.to_answer.entry(id).or_insert((proposed, question));
        }
    }

    pub(super) fn answer(&mut self, applied: u64, state: &State, out: &mut VecDeque<Output>) {
        let due = Vec::from_iter(self.to_answer.extract_if(.., |_, (proposed, _)| *proposed < applied));
        for ((to, id), (_, question)) in due {
            out.push_back(Output::Note {
                to,
                note: Note::Finding { id, finding: self.find(&question, state) },
            });
        }
    }

    fn find(&self, question: &Question, state: &State) -> Finding {
        match *question {
            Question::Vote(txn) => {
                let prepared = state.txns().prepared().get(txn);
                Finding::Vote(prepared.map(|it| parts::vote(state.id(), &it.records()).into()))
            }
            Question::Above { ref dirs, asker } => {
                Finding::Above(self.survey(asker, state).above(dirs).into())
            }
            Question::HasBegun(txn) => {
                let may_be_over = state.sessions().get(txn.session).is_none_or(|it| it.saved() >= txn.batch);
                Finding::HasBegun(may_be_over || self.climbing().any(|(it, _)| it == txn))
            }
        }
    }

    fn survey<'a>(&'a self, asker: TxnId, state: &'a State) -> Survey<'a> {
        let climbing = self.climbing().filter(|&(txn, _)| txn != asker).map(|(_, vote)| vote).collect();
        Survey { state, asker, climbing }
    }

    /// The batches whose climbs have begun, and that are not applied.
    fn climbing(&self) -> impl Iterator<Item = (TxnId, &Arc<Vote>)> {
        let passed = self.passed.values().flatten().filter_map(|(txn, vote)| Some((*txn, vote.as_ref()?)));
        self.exams.values().filter(|it| it.has_begun()).map(|it| (it.txn, &it.own)).chain(passed)
    }
}
