//! Guessing, from the names that a client has made in a shared directory, which range it will use.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Instant, Mode, Name, NameRange, Place};

use crate::Client;

const NAMES_KEPT: usize = 8;
/// A prefix is a habit once this many earlier names share it. Random names share one with fewer by luck.
const EVIDENCE: usize = 3;
/// How long a habit outlasts its last use, and a rival's name is steered clear of.
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Habit {
    /// The latest names that each needed a right of their own.
    names: VecDeque<Name>,
    /// Names for which another writer took a range back, and when.
    rivals: VecDeque<(Name, Instant)>,
    used_at: Instant,
}

impl Habit {
    pub(crate) fn is_current(&self, now: Instant) -> bool {
        now.since(self.used_at) < MEMORY
    }

    /// The range to ask for in order to change `name`.
    pub(crate) fn range_for(&mut self, name: &Name, now: Instant) -> NameRange {
        self.used_at = now;
        self.guess(name, now)
    }

    /// The same for a name that the client may only be looking for.
    pub(crate) fn guess(&self, name: &Name, now: Instant) -> NameRange {
        let shared = |other: &Name| name.iter().zip(other.iter()).take_while(|(a, b)| a == b).count();
        let mut lengths: Vec<usize> = self.names.iter().filter(|&other| other != name).map(shared).collect();
        lengths.sort_unstable_by(|a, b| b.cmp(a));
        let range = lengths.get(EVIDENCE - 1).map(|&len| NameRange::sharing_prefix(name, len));
        let is_contested = |range: &NameRange| {
            self.rivals.iter().any(|(rival, at)| now.since(*at) < MEMORY && range.contains(rival))
        };
        range.filter(|range| !is_contested(range)).unwrap_or_else(|| NameRange::only(name))
    }

    pub(crate) fn note_rival(&mut self, name: &Name, now: Instant) {
        remember(&mut self.rivals, (name.clone(), now));
    }
}

fn remember<T>(latest: &mut VecDeque<T>, item: T) {
    if latest.len() == NAMES_KEPT {
        latest.pop_front();
    }
    latest.push_back(item);
}

impl Client {
    /// Notes a name that has just been made.
    pub(crate) fn learn_habit(&mut self, place: &Place) {
        let now = self.now.instant;
        let Some(node) = self.nodes.get_mut(&place.dir).filter(|node| !node.holds(Mode::Write)) else {
            return;
        };
        let is_single = node
            .dir_mut()
            .and_then(|dir| dir.part_mut(&place.name))
            .is_some_and(|part| part.range.is_single());
        let habit = self.habits.entry(place.dir).or_default();
        habit.used_at = now;
        if is_single && !habit.names.contains(&place.name) {
            remember(&mut habit.names, place.name.clone());
        }
    }
}
