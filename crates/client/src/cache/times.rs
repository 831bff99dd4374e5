//! A directory's times, which programs compare to learn whether its entries have changed.
//!
//! Two `stat`s with a change between them never show the same mtime, whatever the clients' clocks say:
//!
//! - While names in a directory are held for writing, its true times are not known without asking every
//!   writer. A client that does not hold all of it then shows the current time, and never the same one twice.
//! - Each change is stamped later than the times that came with the right to make it.
//! - Times merge by maximum, so an unsaved change that is older than another client's leaves the mtime as it was. If it is
//!   lost, that mtime stands for other entries. So its client shows the current time until it is saved.
//! - If a silent client's right to read is taken, the shard postdates what that client has yet to save.
//!
//! The kernel asks in the same way for a `stat` and for a path that leads through, so no `stat` asks the writers. The true
//! times come back when they give up their names: at a sync, for a program that has opened the directory (`ops/times.rs`),
//! or after some idle seconds.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Attr, CHANGING_FOR, Ino, Instant, Mode, Seq, ShardId, Timestamp};

use super::Cache;
use super::node::Node;
use crate::runtime::{Runtime, Wait};

/// By this long after its last writer has left, neither its shard nor any client takes a directory to be changing.
const FINISHED_AFTER: Duration = Duration::from_secs(5);
const MAX_EXTRA_NANOS: u128 = 1_000_000;

impl Cache {
    /// Some client, perhaps this one, may be changing names in `ino`.
    pub(crate) fn note_changing(&mut self, rt: &mut Runtime, ino: Ino) {
        if let Some(dir) = self.dir_mut(ino) {
            dir.changing_until = rt.now() + CHANGING_FOR;
            rt.waiters_mut().wake(Wait::Inode(ino));
        }
    }

    /// The next `stat` of `ino` is to ask its shard whether it is changing.
    pub(crate) fn doubt_changing(&mut self, ino: Ino) {
        self.dir_mut(ino).into_iter().for_each(|dir| dir.changing_until = Instant::default());
    }

    /// This client holds names in `dir` for writing, or has until `now`.
    pub(crate) fn note_writing_names(&mut self, dir: Ino, now: Instant) {
        self.name_writings += 1;
        self.unfinished.insert(dir, (now, self.name_writings));
    }

    pub(crate) fn note_ignored_names(&mut self, dir: Ino, now: Instant) {
        self.note_writing_names(dir, now);
        self.ignored_names.insert(dir);
    }

    pub(crate) fn has_ignored_names(&self, dir: Ino) -> bool {
        self.ignored_names.contains(&dir)
    }

    pub(crate) fn forget_ignored_names(&mut self, dir: Ino) {
        self.ignored_names.remove(&dir);
    }

    /// The directories with ignored names in which this client has neither got nor given up a name to write for so `long`.
    pub(crate) fn with_ignored_names(&self, now: Instant, long: Duration) -> Vec<Ino> {
        let is_quiet = |dir: &Ino| self.unfinished.get(dir).is_none_or(|&(at, _)| now.since(at) >= long);
        self.ignored_names.iter().copied().filter(is_quiet).collect()
    }

    pub(crate) fn name_writings(&self) -> u64 {
        self.name_writings
    }

    pub(crate) fn has_unfinished_dirs(&self) -> bool {
        !self.unfinished.is_empty()
    }

    /// A sync that `began` then has saved all earlier work, and speaks for `only` one inode, or for all.
    pub(crate) fn note_synced(&mut self, only: Option<Ino>, began: Instant) {
        let Some(ino) = only else {
            self.synced_at = self.synced_at.max(began);
            return;
        };
        if let Some(dir) = self.dir_mut(ino).filter(|dir| dir.names_changed_at <= began) {
            dir.names_changed_at = Instant::default();
        }
    }

    /// Its shard has answered a query to finish it, for which this client had stopped after so many `name_writings`.
    pub(crate) fn note_finished(&mut self, dir: Ino, name_writings: u64) {
        self.doubt_changing(dir);
        let writes = self.get(dir).is_some_and(Node::writes_names);
        if !writes && self.unfinished.get(&dir).is_some_and(|&(_, number)| number <= name_writings) {
            self.unfinished.remove(&dir);
        }
    }

    /// The session with `shard` is ending, perhaps with a batch after `saved` prepared.
    pub(crate) fn note_left_in_doubt(&mut self, shard: ShardId, saved: Seq) {
        let is_involved = |node: &Node| node.is_dir() && node.holds(Mode::Write) && node.last_batch() > saved;
        let dirs = self.inodes_from(shard).into_iter().filter(|ino| is_involved(&self.nodes[ino]));
        self.left_in_doubt.extend(dirs);
    }

    /// Whether its shard may call `dir` changing for no other reason than this client's own transaction.
    #[inline]
    pub(crate) fn was_left_in_doubt(&self, dir: Ino) -> bool {
        !self.left_in_doubt.is_empty() && self.left_in_doubt.contains(&dir)
    }

    pub(crate) fn end_doubt(&mut self, rt: &mut Runtime, dir: Ino) {
        rt.waiters_mut().wake(Wait::Inode(dir));
        self.left_in_doubt.remove(&dir);
    }

    /// Others wrote names in `dir` when the last release by this client was saved.
    pub(crate) fn leave_finishing_to_others(&mut self, dir: Ino) {
        if !self.get(dir).is_some_and(Node::writes_names) && !self.has_ignored_names(dir) {
            self.unfinished.remove(&dir);
        }
    }

    pub(crate) fn is_unfinished(&self, dir: Ino) -> bool {
        self.unfinished.contains_key(&dir)
    }

    /// The directories that others may take to be changing because of this client: `only` one, or all.
    pub(crate) fn unfinished(&self, only: Option<Ino>) -> Vec<Ino> {
        match only {
            Some(ino) => Vec::from_iter(self.is_unfinished(ino).then_some(ino)),
            None => self.unfinished.keys().copied().collect(),
        }
    }

    pub(crate) fn forget_finished(&mut self, rt: &mut Runtime) {
        let finished = self.unfinished.extract_if(|dir, (at, _)| {
            rt.now().since(*at) >= FINISHED_AFTER
                && !self.ignored_names.contains(dir)
                && !self.nodes.get(dir).is_some_and(|node| node.writes_names())
        });
        for (dir, _) in Vec::from_iter(finished) {
            rt.waiters_mut().wake(Wait::Confirmation(self.home_of(dir)));
        }
    }

    /// The cached attributes of a directory that counts as changing. Any right on it keeps them valid, except for
    /// the times and the link count.
    pub(crate) fn attr_if_changing(&self, ino: Ino, now: Instant) -> Option<Attr> {
        self.get(ino)
            .filter(|node| node.dir().is_some_and(|dir| now < dir.changing_until))
            .map(|node| node.attr)
    }

    /// What to show of a directory that may be changing. To `find` and its like, one link means an unknown number.
    pub(crate) fn show_as_changing(&mut self, attr: Attr, wall_time: Timestamp) -> Attr {
        if attr.nlink == 0 || probe::planted(Bug::StaleDirTimes) {
            return attr;
        }
        self.last_shown_time = wall_time.max(self.last_shown_time.next());
        Attr { nlink: 1, mtime: self.last_shown_time, ctime: self.last_shown_time, ..attr }
    }
}

impl Node {
    /// The batch that must be saved before this directory's mtime stands for its entries here, and for no others.
    pub(crate) fn mtime_awaits(&self) -> Seq {
        self.dir().map_or(Seq(0), |dir| dir.mtime_awaits)
    }

    /// Ends that wait, for a change that sends the shard all of the attributes and so can give it another mtime.
    pub(crate) fn disambiguate_mtime(&mut self) {
        self.dir_mut().into_iter().for_each(|dir| dir.mtime_awaits = Seq(0));
        // Less than a step, so that no change which takes the place of a lost one gets it.
        self.attr.mtime = Timestamp(self.attr.mtime.0.saturating_add(Timestamp::STEP_NANOS / 2));
        self.attr.changed(self.attr.mtime);
    }

    /// The time for a change of entries in this directory.
    pub(crate) fn next_change_time(&self, rt: &Runtime) -> Timestamp {
        let earliest = self.attr.ctime.next();
        if earliest <= rt.wall_time() {
            return rt.wall_time();
        }
        // A faster clock stamped the last change. With a fixed step, a change that an eviction loses would have the
        // same time as the one that takes its place. This one varies, and is small enough for the clock to catch up.
        let extra = rt.now().since(self.changed_at).as_nanos() / 2 % MAX_EXTRA_NANOS;
        Timestamp(earliest.0.saturating_add(extra as i64))
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Mode, Span};

    use crate::fixtures::*;

    #[test]
    fn a_directory_stays_unfinished_if_names_came_in_the_instant_of_a_syncs_question() {
        let mut rig = Rig::holding(dir_grant(Mode::Write, Span::Names(only("late")), &[]));
        let wb = rig.writeback();
        wb.cache.note_finished(DIR, wb.cache.name_writings());
        assert!(wb.cache.is_unfinished(DIR));
    }

    /// The shard counts this client as a writer, also once the others have finished.
    #[test]
    fn a_directory_with_an_ignored_name_is_not_left_to_others_to_finish() {
        let mut rig = Rig::holding(dir_grant(Mode::Read, Span::Whole, &[]));
        let wb = rig.writeback();
        wb.cache.note_ignored_names(DIR, wb.rt.now());
        wb.cache.leave_finishing_to_others(DIR);
        assert!(wb.cache.is_unfinished(DIR));
    }
}
