//! A run of misses that look like one program going over a tree, and how much the next of them should fetch.
//!
//! One miss says nothing, and nor do several on the way down one path. A miss beside an earlier one says that the
//! directory above both is being worked through, in whatever order. From then on each miss fetches four times as much
//! from below that directory.

use std::time::Duration;

use deputy_proto::{Ino, Instant, MAX_PREFETCH};

/// What the first miss beside another fetches.
pub(super) const FIRST_WINDOW: u32 = 16;
/// The most that the first miss in a sibling of the directory that was being worked through does.
const NEXT_DOOR_WINDOW: u32 = 64;
const GROWTH: u32 = 4;
/// A miss may fetch as many as take about as long as the last one did anyway, or this many. More are fetched only for a client that
/// has made a call for every few of them since, so that reading a huge tree at random wastes little.
const BLIND_WINDOW: u32 = 1024;
const TIME_PER_INODE: Duration = Duration::from_micros(5);
/// Misses that are further apart have nothing to do with each other.
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Streak {
    /// The last inode that was missed, then the directories above it. Empty before the first miss.
    path: Vec<Ino>,
    /// The lowest directory above all the misses, once there are two side by side.
    top: Option<Ino>,
    window: u32,
    last: Tally,
    /// How long the last miss took, and how many rights it got ahead.
    wait: Duration,
    fetched: u32,
}

/// Running counts, which a streak compares from one miss to the next.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub(crate) now: Instant,
    /// Up to the one that has missed.
    pub(crate) calls: u64,
    /// Rights that were fetched ahead, and have gone again unused.
    pub(crate) wasted: u64,
}

impl Streak {
    /// `path` is the inode that was missed, then the directories above it. Returns the directory below which to fetch
    /// ahead, and how many inodes.
    pub(super) fn on_miss(&mut self, path: &[Ino], tally: Tally) -> Option<(Ino, u32)> {
        if tally.now.since(self.last.now) > LONGEST_PAUSE {
            *self = Streak::default();
        }
        let before = std::mem::replace(&mut self.path, path.to_vec());
        let last = std::mem::replace(&mut self.last, tally);
        let top = self.top.filter(|top| path.contains(top));
        if tally.calls == last.calls {
            // One call may need several rights, or have to ask again.
            return Some((top?, self.window));
        }
        let above_both = path.iter().copied().find(|dir| before.contains(dir));
        let beside = above_both.filter(|&dir| dir != before[0] && dir != path[0]);
        match (top, beside) {
            // It is being fought over.
            _ if before.first() == path.first() => return None,
            (Some(_), Some(_)) => self.window = self.next_window(last, tally),
            (Some(_), None) => {}
            // It has finished one directory, and goes on to the next.
            (None, Some(_))
                if before.windows(2).any(|pair| (Some(pair[0]), Some(pair[1])) == (self.top, beside)) =>
            {
                (self.top, self.window) = (beside, self.window.clamp(FIRST_WINDOW, NEXT_DOOR_WINDOW))
            }
            (None, _) => (self.top, self.window) = (beside, FIRST_WINDOW),
        }
        Some((self.top?, self.window))
    }

    fn next_window(&self, last: Tally, tally: Tally) -> u32 {
        if tally.wasted - last.wasted > (self.fetched / GROWTH).into() {
            return FIRST_WINDOW;
        }
        let earned = tally.calls.saturating_sub(last.calls).saturating_mul(GROWTH.into());
        let affordable = earned.max((self.wait.as_nanos() / TIME_PER_INODE.as_nanos()) as u64);
        (self.window * GROWTH).min(affordable.clamp(BLIND_WINDOW.into(), MAX_PREFETCH.into()) as u32)
    }

    /// If the last miss was of `ino`, the next is a first one again.
    pub(super) fn end_at(&mut self, ino: Ino) {
        if self.path.first() == Some(&ino) {
            *self = Streak::default();
        }
    }

    /// Nothing is `fetched` if another client is using the inode, or there was nothing more to give.
    pub(super) fn on_answer(&mut self, ino: Ino, fetched: u32, now: Instant) {
        if self.path.first() == Some(&ino) {
            (self.wait, self.fetched) = (now.since(self.last.now), fetched);
            self.window = self.window.min((fetched * GROWTH).max(BLIND_WINDOW / GROWTH));
            if fetched == 0 && self.window > FIRST_WINDOW {
                self.window = (self.window / GROWTH / GROWTH).max(FIRST_WINDOW / GROWTH);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn miss(streak: &mut Streak, path: &[u64], calls: u64, wasted: u64) -> Option<(u64, u32)> {
        let tally = Tally { now: Instant::default(), calls, wasted };
        streak
            .on_miss(&Vec::from_iter(path.iter().copied().map(Ino)), tally)
            .map(|(top, count)| (top.0, count))
    }

    #[test]
    fn going_down_one_path_or_missing_one_file_again_fetches_nothing() {
        let streak = &mut Streak::default();
        for (call, path) in (0..).zip([&[1][..], &[2, 1], &[3, 2, 1], &[4, 3, 2, 1], &[4, 3, 2, 1], &[2, 1]])
        {
            assert_eq!(miss(streak, path, call, 0), None);
        }
    }

    #[test]
    fn misses_side_by_side_fetch_more_and_more_from_the_directory_above_them() {
        let streak = &mut Streak::default();
        let windows = [10, 11, 12, 13, 14, 15].map(|file| miss(streak, &[file, 3, 2, 1], file, 0));
        assert_eq!(windows.map(|it| it.map_or(0, |(_, count)| count)), [0, 16, 64, 256, 1024, 1024]);
        assert_eq!(miss(streak, &[16, 3, 2, 1], 1015, 0), Some((3, 4000)));
        assert_eq!(miss(streak, &[17, 3, 2, 1], 2000, 2000), Some((3, 16)));
    }

    #[test]
    fn a_miss_elsewhere_starts_small_again() {
        let streak = &mut Streak::default();
        (10..15).for_each(|file| _ = miss(streak, &[file, 3, 2, 1], file, 0));
        assert_eq!(miss(streak, &[20, 4, 2, 1], 20, 0), Some((2, 64)));
        assert_eq!(miss(streak, &[30, 5, 0], 30, 0), None);
    }
}
