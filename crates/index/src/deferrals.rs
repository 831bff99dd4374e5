//! Questions whose roll call has ended, and that wait briefly for packs to be read.
//!
//! A client that is told that a few bytes are coming uploads them rather than keep a sync waiting. Most reads end sooner than that would.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::{Instant, PackId};

use crate::roll_calls::Question;

/// Clients repeat a question after twice as long.
const MAX_DELAY: Duration = Duration::from_millis(500);
/// In all questions that wait, each of which counts for a few more. Past this, they are answered at once.
const MAX_HASHES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Deferrals {
    /// Each with the end of its wait, and the packs that have yet to be read.
    questions: Vec<(Question, Instant, BTreeSet<PackId>)>,
    weight: usize,
}

impl Deferrals {
    /// Gives the `question` back unless it is to wait.
    pub(crate) fn defer(
        &mut self,
        now: Instant,
        question: Question,
        awaited: BTreeSet<PackId>,
    ) -> Option<Question> {
        if awaited.is_empty() || self.weight >= MAX_HASHES {
            return Some(question);
        }
        self.weight += question.weight();
        self.questions.push((question, now + MAX_DELAY, awaited));
        None
    }

    /// Those that wait no longer, now that a pack may have been `read`.
    pub(crate) fn take_due(&mut self, now: Instant, read: Option<PackId>) -> Vec<Question> {
        let due = self.questions.extract_if(.., |(_, until, awaited)| {
            read.inspect(|pack| _ = awaited.remove(pack));
            awaited.is_empty() || *until <= now
        });
        due.map(|(question, ..)| question).inspect(|it| self.weight -= it.weight()).collect()
    }
}
