//! What the other waiters in a queue mean for each one, as the arbiter goes through it from the front.

use std::collections::BTreeSet;

use deputy_proto::{Intent, Mode, Name, NameRange, SessionId};

use super::birth::Birth;
use super::queues::{Pending, Stage, Waiter, is_for_reader};
use crate::right::Right;

/// Some rights on one inode, as far as queueing goes.
#[derive(Default)]
struct Spans {
    whole: bool,
    names: BTreeSet<Name>,
}

impl Spans {
    fn is_empty(&self) -> bool {
        !self.whole && self.names.is_empty()
    }

    fn overlap(&self, right: &Right) -> bool {
        right.name().map_or(!self.is_empty(), |name| self.whole || self.names.contains(name))
    }

    fn add(&mut self, right: &Right) {
        match right.name() {
            Some(name) => drop(self.names.insert(name.clone())),
            None => self.whole = true,
        }
    }
}

#[derive(Default)]
pub(super) struct Neighbours {
    /// What those who are ahead, and still waiting, are waiting for.
    ahead: Spans,
    /// What is being granted already.
    granting_reads: Spans,
    granting_writes: Spans,
    is_granting_anchor: bool,
    has_writers: bool,
    has_several_sessions: bool,
    /// When the oldest call began that waits to write.
    oldest_writer: Option<Birth>,
    /// Several sessions are waiting to change names.
    is_crowded: bool,
    /// If several sessions wait, the names that they would change or create.
    wanted: BTreeSet<(Name, SessionId)>,
    /// A listing has had a writer flush. No second writer may get in until it is answered.
    is_listing: bool,
    /// One who is ahead is taking what has changed since its first parts.
    is_taking_last_parts: bool,
    has_called_roll: bool,
}

impl Neighbours {
    pub(super) fn of(queue: &[Waiter]) -> Neighbours {
        let mut writers =
            queue.iter().filter(|it| matches!(it.intent, Intent::Change { .. })).map(|it| it.session);
        let first = writers.next();
        let mut neighbours = Neighbours {
            has_writers: first.is_some(),
            has_several_sessions: queue.iter().any(|it| it.session != queue[0].session),
            oldest_writer: queue
                .iter()
                .filter(|it| !is_for_reader(&it.intent) && !it.is_loading())
                .map(|it| it.began)
                .min(),
            is_crowded: writers.any(|other| Some(other) != first),
            ..Neighbours::default()
        };
        for waiter in queue {
            if let Intent::Change { name, .. } | Intent::Lookup { name, creating: Some(_), .. } =
                &waiter.intent
                && neighbours.has_several_sessions
            {
                neighbours.wanted.insert((name.clone(), waiter.session));
            }
            neighbours.is_listing |= waiter.intent == Intent::List
                && matches!(waiter.stage, Stage::Flushing(_))
                && !waiter.is_loading();
            if let Some(Pending::Grant(right)) = &waiter.pending {
                neighbours.note_grant(right);
            }
        }
        neighbours
    }

    pub(super) fn note_grant(&mut self, right: &Right) {
        self.is_granting_anchor |= *right == Right::anchor(right.ino);
        if right.mode == Mode::Write { &mut self.granting_writes } else { &mut self.granting_reads }
            .add(right);
    }

    pub(super) fn is_being_granted(&self, right: &Right) -> bool {
        self.granting_writes.overlap(right) || right.mode == Mode::Write && self.granting_reads.overlap(right)
    }

    pub(super) fn is_granting_anchor(&self) -> bool {
        self.is_granting_anchor
    }

    pub(super) fn is_granting_writes(&self) -> bool {
        !self.granting_writes.is_empty()
    }

    /// A waiter goes on waiting for `right`, ahead of those that have not been looked at yet.
    pub(super) fn note_ahead(&mut self, right: &Right) {
        self.ahead.add(right);
    }

    pub(super) fn is_awaited_ahead(&self, right: &Right) -> bool {
        self.ahead.overlap(right)
    }

    pub(super) fn has_writers(&self) -> bool {
        self.has_writers
    }

    pub(super) fn has_several_sessions(&self) -> bool {
        self.has_several_sessions
    }

    pub(super) fn oldest_writer(&self) -> Option<Birth> {
        self.oldest_writer
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    pub(super) fn is_wanted_by_others(&self, range: &NameRange, asker: SessionId) -> bool {
        let from_start = self.wanted.range((range.start.clone(), SessionId(0))..);
        from_start.take_while(|(name, _)| *name < range.end).any(|&(_, session)| session != asker)
    }

    /// Returns true the first time.
    pub(super) fn note_roll_call(&mut self) -> bool {
        !std::mem::replace(&mut self.has_called_roll, true)
    }

    pub(super) fn note_last_parts(&mut self) {
        self.is_taking_last_parts = true;
    }

    pub(super) fn is_taking_last_parts(&self) -> bool {
        self.is_taking_last_parts
    }

    pub(super) fn note_listing(&mut self) {
        self.is_listing = true;
    }

    pub(super) fn is_listing(&self) -> bool {
        self.is_listing
    }
}
