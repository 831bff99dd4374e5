//! Predicting, from the names that a client has created in shared directories, which range of names it will use.
//!
//! A prefix is learnt in one directory. Once a shard has granted it there, it is tried in every other at
//! the first miss, since a job tends to start its names alike wherever it creates them.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Ino, Instant, Mode, Name, NameRange, Place};
use rustc_hash::FxHashMap;

use crate::cache::Cache;

const NAMES_KEPT: usize = 8;
/// A prefix is predicted once this many earlier names share it. Random names share one with fewer by luck.
const MIN_MATCHES: usize = 3;
/// How long a directory's history outlasts its last use, and for how long a conflict is avoided.
const HISTORY_TTL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Prefixes {
    dirs: FxHashMap<Ino, History>,
    /// Ranges that were granted in some directory, and when a name was last created in each, anywhere.
    granted: VecDeque<(NameRange, Instant)>,
    /// Those of every directory. A prefix that others use in one, such as `tmp.`, they use in all.
    conflicts: Conflicts,
}

/// What this client has lately done in one directory.
#[derive(Default)]
struct History {
    /// The latest names that each needed a right of their own.
    names: VecDeque<Name>,
    conflicts: Conflicts,
    /// Whether it has created a subdirectory while others held names here too.
    is_shared_parent: bool,
    /// Whether it has synced or only polled, and changed no name since. A right to write one would hide the directory's true times.
    is_finished: bool,
    used_at: Instant,
}

/// Names for which another writer had a range revoked, and when.
#[derive(Default)]
struct Conflicts(VecDeque<(Name, Instant)>);

impl Conflicts {
    fn overlap(&self, range: &NameRange, now: Instant) -> bool {
        self.0.iter().any(|(name, at)| now.since(*at) < HISTORY_TTL && range.contains(name))
    }
}

impl History {
    fn prefix_of(&self, name: &Name) -> Option<NameRange> {
        let shared = |other: &Name| name.iter().zip(other.iter()).take_while(|(a, b)| a == b).count();
        let mut lengths: Vec<usize> = self.names.iter().filter(|&other| other != name).map(shared).collect();
        lengths.sort_unstable_by(|a, b| b.cmp(a));
        lengths.get(MIN_MATCHES - 1).map(|&len| NameRange::sharing_prefix(name, len))
    }
}

impl Prefixes {
    /// The range to ask for in order to change `place`.
    pub(crate) fn range_for_change(&mut self, place: &Place, now: Instant) -> NameRange {
        let history = self.dirs.entry(place.dir).or_default();
        (history.used_at, history.is_finished) = (now, false);
        self.range_for_lookup(place, now).expect("the directory has a history now")
    }

    /// The same, in case a lookup of `place` precedes a create. `None` if this client changes no names there.
    pub(crate) fn range_for_lookup(&self, place: &Place, now: Instant) -> Option<NameRange> {
        let history = self.dirs.get(&place.dir).filter(|history| !history.is_finished)?;
        let is_free = |range: &NameRange| !history.conflicts.overlap(range, now);
        let fits = |range: &&NameRange| {
            range.contains(&place.name) && is_free(range) && !self.conflicts.overlap(range, now)
        };
        let widest =
            self.granted.iter().map(|(range, _)| range).filter(fits).min_by_key(|range| range.start.len());
        let learnt = || history.prefix_of(&place.name).filter(is_free);
        Some(widest.cloned().or_else(learnt).unwrap_or_else(|| NameRange::only(&place.name)))
    }

    /// It has given back the names in `dir`, for a sync or since it only polls there.
    pub(crate) fn note_finished(&mut self, dir: Ino) {
        self.dirs.entry(dir).and_modify(|history| history.is_finished = true);
    }

    /// The same for each directory that `is_done`, unless it has been changed since the sync `began`.
    pub(crate) fn note_all_finished(&mut self, began: Instant, is_done: impl Fn(Ino) -> bool) {
        let done = self.dirs.iter_mut().filter(|(dir, history)| history.used_at < began && is_done(**dir));
        done.for_each(|(_, history)| history.is_finished = true);
    }

    /// Another client wants to change `name`.
    pub(crate) fn note_conflict(&mut self, dir: Ino, name: &Name, now: Instant) {
        if let Some(history) = self.dirs.get_mut(&dir) {
            remember(&mut history.conflicts.0, (name.clone(), now));
            remember(&mut self.conflicts.0, (name.clone(), now));
            self.granted.retain(|(range, _)| !range.contains(name));
        }
    }

    /// Notes a name that has just been created.
    pub(crate) fn note_created(&mut self, cache: &Cache, place: &Place, now: Instant) {
        let split_dir = cache.get(place.dir).filter(|node| !node.holds(Mode::Write));
        if let Some(right) = split_dir.and_then(|node| node.dir()?.right_on(&place.name)) {
            self.learn(place, right.range(), now);
        }
    }

    /// `place` was created under a right on `range`.
    fn learn(&mut self, place: &Place, range: &NameRange, now: Instant) {
        let history = self.dirs.entry(place.dir).or_default();
        history.used_at = now;
        if range.is_for_one_name() {
            if range.start == place.name && !history.names.contains(&place.name) {
                remember(&mut history.names, place.name.clone());
            }
        } else if let Some((_, used_at)) = self.granted.iter_mut().find(|(granted, _)| granted == range) {
            *used_at = now;
        } else if range.is_prefix() {
            remember(&mut self.granted, (range.clone(), now));
        }
    }

    /// When a name with this prefix was last created, in any directory.
    pub(crate) fn last_use(&self, prefix: &NameRange) -> Option<Instant> {
        self.granted.iter().find(|(granted, _)| granted == prefix).map(|&(_, used_at)| used_at)
    }

    /// Whether several clients have lately made subdirectories in `dir`, as in the parent of a farm's jobs.
    pub(crate) fn is_shared_parent(&self, dir: Ino) -> bool {
        self.dirs.get(&dir).is_some_and(|history| history.is_shared_parent)
    }

    pub(crate) fn note_shared_parent(&mut self, dir: Ino) {
        self.dirs.entry(dir).or_default().is_shared_parent = true;
    }

    pub(crate) fn forget_unused(&mut self, now: Instant, has_waiter: impl Fn(Ino) -> bool) {
        self.dirs.retain(|&dir, history| now.since(history.used_at) < HISTORY_TTL || has_waiter(dir));
        if self.dirs.is_empty() {
            self.granted.clear();
        }
    }
}

fn remember<T>(latest: &mut VecDeque<T>, item: T) {
    if latest.len() == NAMES_KEPT {
        latest.pop_front();
    }
    latest.push_back(item);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    /// Creates a name under the predicted range. Returns whether that was more than the name.
    fn create(prefixes: &mut Prefixes, dir: u64, name: &str) -> bool {
        let range = prefixes.range_for_change(&place(Ino(dir), name), ms(0));
        prefixes.learn(&place(Ino(dir), name), &range, ms(0));
        !range.is_single()
    }

    #[test]
    fn a_prefix_from_one_directory_is_tried_in_others_until_another_client_uses_it() {
        let prefixes = &mut Prefixes::default();
        assert_eq!(
            ["a-1", "a-2", "a-3", "a-4"].map(|name| create(prefixes, 1, name)),
            [false, false, false, true]
        );
        assert!(create(prefixes, 2, "a-5"));
        assert!(!create(prefixes, 2, "b-1"));

        prefixes.note_conflict(Ino(2), &name("a-9"), ms(0));
        assert!(!create(prefixes, 3, "a-6"));
        assert!(create(prefixes, 1, "a-7"), "where nobody has contested it, it is still worth asking for");
        assert!(!create(prefixes, 4, "a-8"));
    }
}
