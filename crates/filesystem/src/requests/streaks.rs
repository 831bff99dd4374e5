//! Threads that make one new name after another in a shared directory, or keep passing through it to their job's claim.
//!
//! Looking ahead costs several times what such a create does, and is of use only if another mount has that very name. So a
//! thread on a *streak* goes without. But if its names each take a round trip, looking ahead lets several threads wait side by side.

use std::time::Duration;

use deputy_kernel_cache::{NodeId, Request, Tid};
use deputy_proto::Instant;

use crate::busy_mutex::BusyMutex;

const MIN_NAMES: u32 = 16;
/// A streak ends after this long without a new name.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const MAX_STREAKS: usize = 64;

#[derive(Default)]
pub(super) struct Streaks(BusyMutex<Vec<Streak>>);

struct Streak {
    maker: (Tid, NodeId),
    names: u32,
    /// How many names it had made when one of its calls last had to wait.
    waited_at: u32,
    renewed: Instant,
}

impl Streaks {
    /// For a getattr of a shared directory.
    pub(super) fn needs_look_ahead(&self, Request { thread, began }: Request, dir: NodeId) -> bool {
        let mut streaks = self.0.lock();
        streaks.retain(|it| began.since(it.renewed) < LONGEST_PAUSE);
        let has_company =
            || streaks.iter().any(|it| it.maker.0 != thread && it.maker.1 == dir && it.names > 0);
        if let Some(streak) = streaks.iter().find(|it| it.maker == (thread, dir)) {
            return streak.names < MIN_NAMES || streak.names - streak.waited_at <= 1 && has_company();
        }
        if streaks.len() < MAX_STREAKS {
            streaks.push(Streak { maker: (thread, dir), names: 0, waited_at: 0, renewed: began });
        }
        true
    }

    pub(super) fn extend(&self, Request { thread, began }: Request, dir: NodeId) {
        if let Some(streak) = self.0.lock().iter_mut().find(|it| it.maker == (thread, dir)) {
            (streak.names, streak.renewed) = (streak.names.saturating_add(1), began);
        }
    }

    pub(super) fn waits(&self, thread: Tid, dir: NodeId) {
        if let Some(streak) = self.0.lock().iter_mut().find(|it| it.maker == (thread, dir)) {
            streak.waited_at = streak.names;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIR: NodeId = NodeId(2);

    /// Returns whether that took a look ahead.
    fn create(streaks: &Streaks, thread: u32, millis: u32, waits: bool) -> bool {
        let request =
            Request { thread: Tid(thread), began: Instant::default() + Duration::from_millis(millis.into()) };
        let looks = streaks.needs_look_ahead(request, DIR);
        waits.then(|| streaks.waits(request.thread, DIR));
        streaks.extend(request, DIR);
        looks
    }

    #[test]
    fn only_a_thread_that_keeps_making_names_goes_without_looking_ahead() {
        let streaks = &Streaks::default();
        assert_eq!((0..100).filter(|&time| create(streaks, 1, time, true)).count(), MIN_NAMES as usize);
        assert!(create(streaks, 2, 100, false) && create(streaks, 1, 300, false));
    }

    #[test]
    fn threads_that_wait_for_each_name_in_one_directory_keep_looking_ahead() {
        let looks = |waits| {
            let streaks = &Streaks::default();
            (0..100).filter(|&time| create(streaks, 1 + time % 2, time, waits)).count()
        };
        assert_eq!([true, false].map(looks), [100, 2 * MIN_NAMES as usize]);
    }
}
