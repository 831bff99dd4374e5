//! Questions whose answers would send a client to shared packs, while a server reads those chunks.
//!
//! The client will upload nothing in their place, and then call its files saved. So only a read that began after the question
//! will do. Questions that wait for the same pack share one, so however many clients ask, the server reads only so much at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use deputy_proto::{Chunk, ConnId, Health, Inspection, PackId, Whereabouts};

use crate::messages::Output;

/// Each may hold a pack in the server's memory.
const MAX_UNDER_WAY: usize = 16;
/// In all questions that wait, each of which counts for a few more. Past this, clients upload.
const MAX_ANSWERS: usize = 1 << 21;
const QUESTION_WEIGHT: usize = 8;

pub(crate) struct Inspections {
    /// Of questions and inspections alike.
    last_number: u64,
    questions: BTreeMap<u64, Question>,
    weight: usize,
    due: BTreeMap<PackId, Due>,
    /// The keys of `due`, oldest first.
    turns: VecDeque<PackId>,
    /// Each with the questions that wait for it.
    under_way: BTreeMap<u64, (PackId, Vec<u64>)>,
}

struct Question {
    conn: ConnId,
    asker: PackId,
    answers: Vec<Whereabouts>,
    awaited: BTreeSet<PackId>,
}

#[derive(Default)]
struct Due {
    /// By offset.
    chunks: BTreeMap<u32, Chunk>,
    questions: Vec<u64>,
}

impl Inspections {
    pub(crate) fn new(leader: u64) -> Inspections {
        let (questions, due, turns, under_way) = Default::default();
        Inspections { last_number: leader << 40, questions, weight: 0, due, turns, under_way }
    }

    /// Gives the `answers` once the chunks that they have `found` have been read.
    pub(crate) fn answer(
        &mut self,
        (conn, asker): (ConnId, PackId),
        answers: Vec<Whereabouts>,
        found: impl Iterator<Item = (PackId, Chunk)>,
        out: &mut VecDeque<Output>,
    ) {
        let mut question = Question { conn, asker, answers, awaited: BTreeSet::new() };
        if self.weight >= MAX_ANSWERS {
            question.replace(|_| true, Whereabouts::Unknown);
            return out.push_back(question.into_reply());
        }
        self.last_number += 1;
        for (pack, chunk) in found {
            let due = self.due.entry(pack).or_insert_with(|| {
                self.turns.push_back(pack);
                Due::default()
            });
            due.chunks.insert(chunk.offset, chunk);
            due.questions.extend(question.awaited.insert(pack).then_some(self.last_number));
        }
        if question.awaited.is_empty() {
            out.push_back(question.into_reply());
        } else {
            self.weight += question.weight();
            self.questions.insert(self.last_number, question);
        }
    }

    pub(crate) fn start(&mut self, out: &mut VecDeque<Output>) {
        while self.under_way.len() < MAX_UNDER_WAY
            && let Some(pack) = self.turns.pop_front()
        {
            let Due { chunks, questions } = self.due.remove(&pack).expect("it has a turn");
            self.last_number += 1;
            self.under_way.insert(self.last_number, (pack, questions));
            let chunks = chunks.into_values().collect();
            out.push_back(Output::Inspect(Inspection { number: self.last_number, pack, chunks }));
        }
    }

    /// Returns the pack, unless the inspection was an earlier leader's.
    pub(crate) fn end(&mut self, number: u64, health: &Health, out: &mut VecDeque<Output>) -> Option<PackId> {
        let (pack, questions) = self.under_way.remove(&number)?;
        for number in questions {
            let question = self.questions.get_mut(&number).expect("it waits");
            match health {
                Health::Sound => {}
                Health::Damaged(_) => question.replace(|it| it == pack, Whereabouts::Wanted),
                Health::Unknown => question.replace(|it| it == pack, Whereabouts::Unknown),
            }
            question.awaited.remove(&pack);
            if question.awaited.is_empty() {
                self.weight -= question.weight();
                out.extend(self.questions.remove(&number).map(Question::into_reply));
            }
        }
        Some(pack)
    }
}

impl Question {
    fn weight(&self) -> usize {
        QUESTION_WEIGHT + self.answers.len()
    }

    fn replace(&mut self, is_unfit: impl Fn(PackId) -> bool, with: Whereabouts) {
        for answer in &mut self.answers {
            if matches!(*answer, Whereabouts::Shared { pack, .. } if is_unfit(pack)) {
                *answer = with;
            }
        }
    }

    fn into_reply(self) -> Output {
        Output::Found { conn: self.conn, asker: self.asker, whereabouts: self.answers }
    }
}
