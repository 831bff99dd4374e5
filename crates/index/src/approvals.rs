//! A copy's requests that the index approve the packs in which it knows chunks.
//!
//! A request serves only questions that came before it was first sent. While few are open, each question has its own at once.
//! Otherwise one gathers all questions up to the next tick, so a busy copy sends no more for having more clients.

use std::collections::BTreeMap;

use deputy_proto::{IndexNote, Instant, PackId, PackSet};

const FEW: usize = 4;

#[derive(Default)]
pub(crate) struct Approvals {
    gathering: Option<Request>,
    /// By their numbers.
    open: BTreeMap<u64, Request>,
}

struct Request {
    /// When its first question came.
    began: Instant,
    asker: PackId,
    packs: PackSet,
    questions: Vec<u64>,
}

impl Approvals {
    /// The `question` with that number, which is `asker`'s, has chunks in `pack`.
    pub(crate) fn add(&mut self, now: Instant, (question, asker): (u64, PackId), pack: PackId) {
        let new = || Request { began: now, asker, packs: PackSet::default(), questions: Vec::new() };
        let request = self.gathering.get_or_insert_with(new);
        request.packs.insert(pack);
        if request.questions.last() != Some(&question) {
            request.questions.push(question);
            request.asker = asker;
        }
    }

    pub(crate) fn are_few(&self) -> bool {
        self.open.len() < FEW
    }

    /// The note for what has been gathered, if anything has.
    pub(crate) fn send(&mut self, number: u64) -> Option<IndexNote> {
        let request = self.gathering.take()?;
        Some(self.open.entry(number).or_insert(request).note(number))
    }

    /// Those of all that are open, to send again.
    pub(crate) fn notes(&self) -> impl Iterator<Item = IndexNote> {
        self.open.iter().map(|(&number, request)| request.note(number))
    }

    /// The numbers of the questions that it was for.
    pub(crate) fn end(&mut self, number: u64) -> Vec<u64> {
        self.open.remove(&number).map(|request| request.questions).unwrap_or_default()
    }

    pub(crate) fn forget_old(&mut self, is_old: impl Fn(Instant) -> bool) {
        self.open.retain(|_, request| !is_old(request.began));
    }
}

impl Request {
    fn note(&self, number: u64) -> IndexNote {
        IndexNote::AskApproval { number, asker: self.asker, packs: self.packs.clone() }
    }
}
