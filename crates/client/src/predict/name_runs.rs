//! Runs of misses on the names of one directory, which is shared or too large to be sent unasked.
//!
//! The longer the run, the more a query asks for. The shard then sends the whole directory if it can, and otherwise
//! the other names of this client's own files.

use deputy_proto::{Ino, Intent, MAX_PREFETCH};
use rustc_hash::FxHashMap;

use super::streak::{LONGEST_PAUSE, Tally};

/// What each miss adds. So what is fetched never costs much more than the misses have already.
const STEP: u32 = 32;
const ONLY_LOOKING: u32 = 8;
const MAX_RUNS: usize = 256;

#[derive(Default)]
pub(super) struct NameRuns(FxHashMap<Ino, Run>);

struct Run {
    prefetch: u32,
    /// Lookups that have missed since the last change.
    looks: u32,
    last: Tally,
}

impl NameRuns {
    /// Returns the query's `prefetch`.
    pub(super) fn on_miss(&mut self, dir: Ino, intent: &Intent, tally: Tally) -> u32 {
        if !matches!(intent, Intent::Lookup { .. } | Intent::Change { .. }) {
            return 0;
        }
        if self.0.len() >= MAX_RUNS {
            self.0.clear();
        }
        let run = self.0.entry(dir).or_insert(Run { prefetch: 0, looks: 0, last: tally });
        if tally.now.since(run.last.now) > LONGEST_PAUSE {
            (run.prefetch, run.looks) = (0, 0);
        } else if tally.calls != run.last.calls {
            run.prefetch = (run.prefetch + STEP).min(MAX_PREFETCH);
        }
        run.looks = if matches!(intent, Intent::Lookup { .. }) { run.looks.saturating_add(1) } else { 0 };
        run.last = tally;
        // A lookup and then a change of the same name are no run.
        run.prefetch.saturating_sub(STEP)
    }

    #[inline]
    pub(super) fn on_change(&mut self, dir: Ino) {
        if let Some(run) = self.0.get_mut(&dir) {
            run.looks = 0;
        }
    }

    pub(super) fn is_only_looking(&self, dir: Ino) -> bool {
        self.0.get(&dir).is_some_and(|run| run.looks >= ONLY_LOOKING)
    }

    /// A client that is still adding to a directory is not going over what is there.
    #[inline]
    pub(super) fn end(&mut self, dir: Ino) {
        if !self.0.is_empty() {
            self.0.remove(&dir);
        }
    }
}
