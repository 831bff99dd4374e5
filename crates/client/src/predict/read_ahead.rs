//! Asking for more rights than a call needs, when a program seems to be going over many files.
//!
//! A miss asks for more of the same. `streak` says how many and from below which directory, and `neighbours` which.
//! `name_runs` does the same for the names in one directory. The shard gives those that nobody else is using.

use deputy_proto::{Answer, Ino, Instant, Intent, Kind, MAX_PREFETCH, Mode, Span, Target, probe};

use super::handovers::Handovers;
use super::name_runs::NameRuns;
use super::neighbours::{self, Need};
use super::streak::{FIRST_WINDOW, Streak, Tally};
use crate::cache::{Cache, Node};

/// How far up from a miss its directories are followed.
const MAX_CLIMB: usize = 32;

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// One for each [`Need`].
    streaks: [Streak; Need::COUNT],
    name_runs: NameRuns,
    handovers: Handovers,
    /// The directory last looked in, and what was found there.
    last_dir: Ino,
    last_found: Option<Target>,
}

impl ReadAhead {
    pub(crate) fn handovers(&mut self) -> &mut Handovers {
        &mut self.handovers
    }

    pub(crate) fn on_listed(&mut self, dir: Ino) {
        (self.last_dir, self.last_found) = (dir, None);
    }

    pub(crate) fn on_found(&mut self, dir: Ino, target: Target) {
        (self.last_dir, self.last_found) = (dir, Some(target));
    }

    pub(crate) fn on_created(&mut self, dir: Ino) {
        self.name_runs.end(dir);
    }

    /// A name in `dir` has been removed or renamed.
    pub(crate) fn on_unnamed(&mut self, dir: Ino) {
        self.name_runs.on_change(dir);
    }

    /// Whether this client seems to be going over the names in `dir` without changing any.
    pub(crate) fn is_only_looking(&self, dir: Ino) -> bool {
        self.name_runs.is_only_looking(dir)
    }

    pub(crate) fn on_answer(&mut self, ino: Ino, answer: &Answer, now: Instant) {
        let fetched = match answer {
            Answer::Moved(_) => return,
            Answer::Granted(grants) if grants.first().is_some_and(|it| it.span == Span::Whole) => {
                grants.len() - 1
            }
            // It is shared, and so no part of a tree that this client is taking over.
            Answer::Granted(grants) if !grants.is_empty() => {
                self.streaks[Need::WriteDir as usize].end_at(ino);
                0
            }
            _ => 0,
        };
        self.streaks.iter_mut().for_each(|streak| streak.on_answer(ino, fetched as u32, now));
    }

    /// The `also` and `prefetch` for a query about `ino`.
    pub(crate) fn plan(&mut self, cache: &Cache, ino: Ino, intent: &Intent, tally: Tally) -> (Vec<Ino>, u32) {
        let run = self.name_runs.on_miss(ino, intent, tally);
        let (also, count) = self.plan_for_tree(cache, ino, intent, tally).unwrap_or_default();
        (also, count.max(run))
    }

    fn plan_for_tree(
        &mut self,
        cache: &Cache,
        ino: Ino,
        intent: &Intent,
        tally: Tally,
    ) -> Option<(Vec<Ino>, u32)> {
        let need = self.need(cache, ino, intent)?;
        let mut path = self.path_to(cache, ino);
        // What lies side by side in a shared directory belongs to different jobs. Files that it writes there are this client's.
        let surely = if need == Need::WriteFile { 2 } else { 1 };
        let is_whole = |dir: &&Ino| cache.get(**dir).is_some_and(|it| it.whole().is_some());
        path.truncate(surely + path.iter().skip(surely).take_while(is_whole).count());
        let (top, count) = self.streaks[need as usize].on_miss(&path, tally)?;
        // Any move has two directories, and whoever passes through one is troubled by its writer.
        if need == Need::WriteDir && count <= FIRST_WINDOW {
            return Some((Vec::new(), count));
        }
        probe::reached(if need == Need::Read { "read ahead" } else { "read ahead for writing" });
        path.truncate(1 + path.iter().take_while(|&&dir| dir != top).count());
        Some((neighbours::lacking(cache, &path, need, cache.home_of(ino), count as usize), count))
    }

    /// `None` for a miss that says nothing about other inodes.
    fn need(&self, cache: &Cache, ino: Ino, intent: &Intent) -> Option<Need> {
        let node = cache.get(ino);
        let was_seen_as_dir =
            || cache.parent_of(ino).is_some() || self.last_found == Some(Target { ino, kind: Kind::Dir });
        let is_dir = || node.map_or_else(was_seen_as_dir, Node::is_dir);
        match intent {
            // It is a directory that others are using.
            _ if node.is_some_and(|node| node.whole().is_none()) => None,
            Intent::Anchor
            | Intent::Open(_)
            | Intent::ExactStat
            | Intent::Finish
            | Intent::Flush
            | Intent::Move => None,
            Intent::Stat | Intent::List | Intent::Lookup { .. } | Intent::Whole(Mode::Read) => {
                Some(Need::Read)
            }
            Intent::Whole(Mode::Write) if !is_dir() => Some(Need::WriteFile),
            Intent::Whole(Mode::Write) | Intent::Change { .. } => Some(Need::WriteDir),
        }
    }

    /// `ino`, then the directories above it, as far as they are known.
    fn path_to(&self, cache: &Cache, ino: Ino) -> Vec<Ino> {
        let parent =
            (ino != Ino::ROOT).then(|| cache.parent_of(ino).unwrap_or_else(|| self.guess_parent(cache, ino)));
        let above =
            parent.filter(|&parent| parent != ino).into_iter().flat_map(|parent| climb(cache, parent));
        [ino].into_iter().chain(above).collect()
    }

    /// A walker may go from a listing straight to an entry, or to one of a directory above.
    fn guess_parent(&self, cache: &Cache, ino: Ino) -> Ino {
        if self.last_found.is_some_and(|found| found.ino == ino) {
            return self.last_dir;
        }
        let has_entry = |&dir: &Ino| {
            neighbours::entries(cache, dir).take(MAX_PREFETCH as usize).any(|target| target.ino == ino)
        };
        climb(cache, self.last_dir).find(has_entry).unwrap_or(self.last_dir)
    }
}

fn climb(cache: &Cache, dir: Ino) -> impl Iterator<Item = Ino> {
    std::iter::successors(Some(dir), |&dir| cache.parent_of(dir).filter(|&parent| parent != dir))
        .take(MAX_CLIMB)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{dir_grant, only};

    #[test]
    fn changes_in_shared_directories_side_by_side_are_no_streak() {
        let (mut ahead, tally) = (ReadAhead::default(), Tally::default());
        for dir in 10..20 {
            let streak = &mut ahead.streaks[Need::WriteDir as usize];
            assert_eq!(streak.on_miss(&[Ino(dir), Ino::ROOT], Tally { calls: dir, ..tally }), None);
            let grant = dir_grant(Mode::Write, Span::Names(only("x")), &[]);
            ahead.on_answer(Ino(dir), &Answer::Granted(vec![grant]), tally.now);
        }
    }
}
