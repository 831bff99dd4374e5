//! Counts what a leader is asked, and about which directories, for the balancer.

use std::cmp::Reverse;
use std::time::Duration;

use deputy_proto::{Ino, Intent, SessionId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A busy one is among the first so many that are asked about.
const MAX_DIRS: usize = 4096;
const MAX_REPORTED: usize = 32;
/// A directory with less of the shard's queries than one in so many is not worth moving.
const LEAST_SHARE: u64 = 200;
/// An index is busy with so many questions in a second, which is one of the balancer's rounds.
const MANY_SEARCHES: u64 = 100;

/// Rates are for a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub queries: u64,
    pub changes: u64,
    /// Questions for the index, or for its copy of that.
    pub searches: u64,
    /// Directories that could move, and their queries. The shard's busiest stays: its move would stop most writers.
    pub movable: Vec<(Ino, u64)>,
}

impl Load {
    pub fn has_many_searches(&self) -> bool {
        self.searches >= MANY_SEARCHES
    }
}

pub(super) struct Traffic {
    queries: u64,
    searches: u64,
    /// In the last period.
    earlier_searches: u64,
    /// The shard's total when this period began.
    changes_before: u64,
    /// This period's, and the last one's.
    dirs: [FxHashMap<Ino, Asked>; 2],
}

/// For the right to change names.
struct Asked {
    queries: u64,
    last_by: SessionId,
    is_shared: bool,
}

impl Traffic {
    pub(super) fn new(changes: u64) -> Traffic {
        Traffic {
            queries: 0,
            searches: 0,
            earlier_searches: 0,
            changes_before: changes,
            dirs: Default::default(),
        }
    }

    pub(super) fn note_searches(&mut self, count: u64) {
        self.searches += count;
    }

    pub(super) fn has_many_searches(&self) -> bool {
        self.searches.max(self.earlier_searches) >= MANY_SEARCHES
    }

    pub(super) fn note(&mut self, asker: SessionId, ino: Ino, intent: &Intent) {
        self.queries += 1;
        let dirs = &mut self.dirs[0];
        if matches!(intent, Intent::Change { .. } | Intent::Lookup { creating: Some(_), .. })
            && (dirs.len() < MAX_DIRS || dirs.contains_key(&ino))
        {
            let asked = dirs.entry(ino).or_insert(Asked { queries: 0, last_by: asker, is_shared: false });
            asked.queries += 1;
            asked.is_shared |= std::mem::replace(&mut asked.last_by, asker) != asker;
        }
    }

    /// Ends a period that has lasted for `elapsed`. The shard has now had so many `changes` in all.
    pub(super) fn take(&mut self, elapsed: Duration, changes: u64, may_move: impl Fn(Ino) -> bool) -> Load {
        let rate = |count: u64| (count as f64 / elapsed.as_secs_f64()) as u64;
        let (queries, [latest, earlier]) =
            (std::mem::take(&mut self.queries), std::mem::take(&mut self.dirs));
        let mut busy =
            Vec::from_iter(latest.iter().filter(|(_, asked)| asked.queries * LEAST_SHARE >= queries));
        busy.sort_by_key(|&(dir, asked)| (Reverse(asked.queries), dir));
        let has_lasted = |dir| earlier.get(dir).is_some_and(|asked| asked.is_shared);
        let movable =
            busy.into_iter().skip(1).filter(|(dir, it)| it.is_shared && has_lasted(*dir) && may_move(**dir));
        let movable = movable.take(MAX_REPORTED).map(|(&dir, asked)| (dir, rate(asked.queries))).collect();
        self.dirs[1] = latest;
        let changes = changes - std::mem::replace(&mut self.changes_before, changes);
        self.earlier_searches = std::mem::take(&mut self.searches);
        let searches = rate(self.earlier_searches);
        Load { queries: rate(queries), changes: rate(changes), searches, movable }
    }
}
