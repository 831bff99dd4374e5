//! Hooks that test the tests: bugs planted on purpose, and counts of the rare paths that a run reached.
//!
//! Without the `probes` feature every function here is empty, and the planted branches compile away.

/// A way to break one of the five promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Saved: a sync returns without waiting for the shard.
    AnswerBeforeSync,
    /// Prefix: a client that reconnects swaps the contents of two unsaved batches.
    ReorderReplay,
    /// Fresh: a shard answers a reader without recalling the writer.
    SkipRecall,
    /// Loud: an evicted client forgets what it lost.
    SwallowError,
    /// Unique: a shard hands out again the numbers of a client that it evicted.
    ReuseRange,
}

impl Bug {
    pub const ALL: [Bug; 5] =
        [Bug::AnswerBeforeSync, Bug::ReorderReplay, Bug::SkipRecall, Bug::SwallowError, Bug::ReuseRange];
}

pub use hooks::*;

#[cfg(not(feature = "probes"))]
mod hooks {
    #[inline(always)]
    pub fn planted(_: super::Bug) -> bool {
        false
    }

    #[inline(always)]
    pub fn reached(_: &'static str) {}
}

#[cfg(feature = "probes")]
mod hooks {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

    use super::Bug;

    thread_local! {
        static PLANTED: Cell<Option<Bug>> = Cell::new(from_environment());
        static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
    }

    fn from_environment() -> Option<Bug> {
        let name = std::env::var("DEPUTY_PLANTED_BUG").ok()?;
        Bug::ALL.into_iter().find(|bug| format!("{bug:?}") == name)
    }

    /// Whether `bug` is on: for this thread by [`plant`], or else by `DEPUTY_PLANTED_BUG=<variant>`.
    pub fn planted(bug: Bug) -> bool {
        PLANTED.get() == Some(bug)
    }

    pub fn plant(bug: Option<Bug>) {
        PLANTED.set(bug);
    }

    /// Notes that this thread took a rare path.
    pub fn reached(path: &'static str) {
        REACHED.with_borrow_mut(|counts| *counts.entry(path).or_default() += 1);
    }

    /// How often this thread took each rare path since the last call.
    pub fn take_reached() -> BTreeMap<&'static str, u64> {
        REACHED.take()
    }
}
