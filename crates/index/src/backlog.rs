//! Questions that could be answered now, and wait for the thread.
//!
//! One roll call can release a second's work. No answer would leave meanwhile, and no roll call would begin. So only a
//! part is done between two ticks. See journal/decisions/contents/index-under-a-whole-farm.md.

use std::collections::{BTreeSet, VecDeque};

use deputy_proto::PackId;

use crate::roll_calls::Question;

/// About a tenth of a second's work, which is two ticks. So it slows only an index that could not keep up anyway.
const WEIGHT_PER_TICK: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Backlog {
    /// Oldest first. Each with whether it may yet be deferred.
    questions: VecDeque<(Question, bool)>,
    weight: usize,
    weight_since_tick: usize,
    /// The packs whose reads those should wait for.
    pub(crate) unread: BTreeSet<PackId>,
}

impl Backlog {
    pub(crate) fn add(&mut self, questions: Vec<Question>, may_defer: bool) {
        self.weight += questions.iter().map(Question::weight).sum::<usize>();
        self.questions.extend(questions.into_iter().map(|question| (question, may_defer)));
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    pub(crate) fn on_tick(&mut self) {
        self.weight_since_tick = 0;
    }

    /// The oldest, unless enough has been done since the last tick.
    pub(crate) fn take(&mut self) -> Option<(Question, bool)> {
        if self.questions.is_empty() {
            self.unread.clear();
        }
        let next = self.questions.pop_front_if(|_| self.weight_since_tick < WEIGHT_PER_TICK)?;
        self.weight -= next.0.weight();
        self.weight_since_tick += next.0.weight();
        Some(next)
    }
}
