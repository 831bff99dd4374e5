//! Guessing, from the names that a client has made in shared directories, which range it will use.
//!
//! A prefix is learnt in one directory. Once a shard has granted it there, it is tried in every other at
//! the first miss: a job puts the same mark on its names wherever it makes them.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Ino, Instant, Mode, Name, NameRange, Place};
use rustc_hash::FxHashMap;

use crate::Client;

const NAMES_KEPT: usize = 8;
/// A prefix is a habit once this many earlier names share it. Random names share one with fewer by luck.
const EVIDENCE: usize = 3;
/// How long a habit outlasts its last use, and a rival's name is steered clear of.
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Habits {
    dirs: FxHashMap<Ino, Habit>,
    /// Ranges that were granted in some directory, and when a name was last made in each, anywhere.
    proven: VecDeque<(NameRange, Instant)>,
    /// Those of every directory. A prefix that others use in one, such as `tmp.`, they use in all.
    rivals: Rivals,
}

#[derive(Default)]
struct Habit {
    /// The latest names that each needed a right of their own.
    names: VecDeque<Name>,
    rivals: Rivals,
    /// Whether the client has made a directory here while others had names here too.
    is_nursery: bool,
    used_at: Instant,
}

/// Names for which another writer took a range back, and when.
#[derive(Default)]
struct Rivals(VecDeque<(Name, Instant)>);

impl Rivals {
    fn contest(&self, range: &NameRange, now: Instant) -> bool {
        self.0.iter().any(|(rival, at)| now.since(*at) < MEMORY && range.contains(rival))
    }
}

impl Habit {
    fn prefix_of(&self, name: &Name) -> Option<NameRange> {
        let shared = |other: &Name| name.iter().zip(other.iter()).take_while(|(a, b)| a == b).count();
        let mut lengths: Vec<usize> = self.names.iter().filter(|&other| other != name).map(shared).collect();
        lengths.sort_unstable_by(|a, b| b.cmp(a));
        lengths.get(EVIDENCE - 1).map(|&len| NameRange::sharing_prefix(name, len))
    }
}

impl Habits {
    /// The range to ask for in order to change `place`.
    pub(crate) fn range_for(&mut self, place: &Place, now: Instant) -> NameRange {
        self.dirs.entry(place.dir).or_default().used_at = now;
        self.guess(place, now).expect("the directory has a habit now")
    }

    /// The same for a name that the client may only be looking for. `None` if it makes no names there.
    pub(crate) fn guess(&self, place: &Place, now: Instant) -> Option<NameRange> {
        let habit = self.dirs.get(&place.dir)?;
        let is_free = |range: &NameRange| !habit.rivals.contest(range, now);
        let fits = |range: &&NameRange| {
            range.contains(&place.name) && is_free(range) && !self.rivals.contest(range, now)
        };
        let widest_proven = self
            .proven
            .iter()
            .map(|(range, _)| range)
            .filter(fits)
            .min_by_key(|range| range.start.len())
            .cloned();
        let learnt = || habit.prefix_of(&place.name).filter(is_free);
        Some(widest_proven.or_else(learnt).unwrap_or_else(|| NameRange::only(&place.name)))
    }

    pub(crate) fn note_rival(&mut self, dir: Ino, name: &Name, now: Instant) {
        if let Some(habit) = self.dirs.get_mut(&dir) {
            remember(&mut habit.rivals.0, (name.clone(), now));
            remember(&mut self.rivals.0, (name.clone(), now));
            self.proven.retain(|(range, _)| !range.contains(name));
        }
    }

    /// Notes that `place` was made under a right on `range`.
    fn learn(&mut self, place: &Place, range: &NameRange, now: Instant) {
        let habit = self.dirs.entry(place.dir).or_default();
        habit.used_at = now;
        if range.is_single() {
            if !habit.names.contains(&place.name) {
                remember(&mut habit.names, place.name.clone());
            }
        } else if let Some((_, used_at)) = self.proven.iter_mut().find(|(proven, _)| proven == range) {
            *used_at = now;
        } else if !range.start.is_empty() {
            remember(&mut self.proven, (range.clone(), now));
        }
    }

    /// When a name with this prefix was last made, in any directory.
    pub(crate) fn last_use(&self, prefix: &NameRange) -> Option<Instant> {
        self.proven.iter().find(|(proven, _)| proven == prefix).map(|&(_, used_at)| used_at)
    }

    /// Whether `dir` has lately been a shared parent of directories, as that of a farm's jobs is.
    pub(crate) fn is_nursery(&self, dir: Ino) -> bool {
        self.dirs.get(&dir).is_some_and(|habit| habit.is_nursery)
    }

    pub(crate) fn note_nursery(&mut self, dir: Ino) {
        self.dirs.entry(dir).or_default().is_nursery = true;
    }

    pub(crate) fn forget_unused(&mut self, now: Instant) {
        self.dirs.retain(|_, habit| now.since(habit.used_at) < MEMORY);
        if self.dirs.is_empty() {
            self.proven.clear();
        }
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
        let node = self.nodes.get_mut(&place.dir).filter(|node| !node.holds(Mode::Write));
        if let Some(part) = node.and_then(|node| node.dir_mut()?.part_mut(&place.name)) {
            self.habits.learn(place, &part.range, self.now.instant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(1);

    fn place(dir: u64, name: &str) -> Place {
        Place { dir: Ino(dir), name: Name::new(name.as_bytes()).unwrap() }
    }

    /// Makes a name, with whatever range the habits ask for. Returns whether that was more than the name.
    fn make(habits: &mut Habits, dir: u64, name: &str) -> bool {
        let range = habits.range_for(&place(dir, name), NOW);
        habits.learn(&place(dir, name), &range, NOW);
        !range.is_single()
    }

    #[test]
    fn a_prefix_from_one_directory_is_tried_in_others_until_a_rival_uses_it() {
        let habits = &mut Habits::default();
        assert_eq!(
            ["a-1", "a-2", "a-3", "a-4"].map(|name| make(habits, 1, name)),
            [false, false, false, true]
        );
        assert!(make(habits, 2, "a-5"));
        assert!(!make(habits, 2, "b-1"));

        habits.note_rival(Ino(2), &place(2, "a-9").name, NOW);
        assert!(!make(habits, 3, "a-6"));
        assert!(make(habits, 1, "a-7"), "where nobody has contested it, it is still worth asking for");
        assert!(!make(habits, 4, "a-8"));
    }
}
