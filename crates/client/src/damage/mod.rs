//! What lost work has damaged, and what this client refuses until that is dealt with.
//!
//! A client can't tell its jobs apart, so no error is ever used up: the damage stays until it is accepted, or
//! has been reported and removed. Where there is doubt, more counts as damaged.
//!
//! Two kinds of change must become possible before that: removing the damage, and other jobs' work in a shared
//! directory. They wait until a sync of their directory has failed. A refusal is not enough, since trying
//! again would then get past it.

mod lost;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Name, Place};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::lost::LostWork;
use crate::api::{FsError, Loss, LossId, Losses};
use crate::cache::Cache;

/// With more marks and names than this, they are dropped, and everything counts as damaged.
const MAX_MARKS: usize = 1 << 20;

/// Any mark fails `fsync` on the inode, and keeps it from getting a new name. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    /// A directory with damage in or below it, which other clients write too. Only its lost names stay refused.
    Shared,
    /// A directory with damage below it. A job's last file may be meant for it, so it takes no new
    /// file, and those that it has can't be changed or synced. Its directories may be other jobs', and are left alone.
    Above,
    /// It lost changes. A directory takes no new entries.
    Damaged,
}

#[derive(Default)]
pub(crate) struct Damage {
    losses: Losses,
    marks: FxHashMap<Ino, Mark>,
    /// The mark that every inode has, because some damage could not be placed.
    everywhere: Option<Mark>,
    /// The lost names in shared directories.
    names: FxHashSet<(Ino, Name)>,
    /// What has yet to be removed for the damage to end by itself.
    remains: FxHashSet<Ino>,
    /// Whether a call has failed for it since the latest loss.
    is_reported: bool,
    /// The directories, shared or not, that lost entries or have a file that lost changes.
    incomplete_dirs: FxHashSet<Ino>,
    /// The marked inodes on which `fsync` has failed since the latest loss.
    failed_fsyncs: FxHashSet<Ino>,
    /// Whether `syncfs` has.
    has_failed_syncfs: bool,
    /// Whether `losses` has changed since it was last polled.
    has_news: bool,
}

impl Damage {
    pub(crate) fn new(inherits_loss: bool) -> Damage {
        Damage {
            losses: Losses { is_inherited: inherits_loss, ..Losses::default() },
            everywhere: inherits_loss.then_some(Mark::Damaged),
            ..Damage::default()
        }
    }

    pub(crate) fn poll_news(&mut self) -> Option<Losses> {
        std::mem::take(&mut self.has_news).then(|| self.losses.clone())
    }

    pub(crate) fn losses(&self) -> &Losses {
        &self.losses
    }

    pub(crate) fn exists(&self) -> bool {
        self.losses.count > 0 || self.losses.is_inherited
    }

    /// Marks what `lost` has damaged, and the directories above it. Call before the cache drops the session's inodes.
    pub(crate) fn record(&mut self, lost: &LostWork, loss: Loss, cache: &mut Cache) {
        let is_shared = |dir| cache.ancestry().is_shared(dir);
        lost.inodes().for_each(|ino| self.mark(ino, Mark::Damaged));
        lost.places.iter().filter(|place| is_shared(place.dir)).for_each(|place| self.mark_name(place));
        if lost.parents.contains(&None) {
            self.mark_everything(Mark::Damaged);
        }
        let changed_dirs = || lost.places.iter().map(|place| place.dir);
        let parents = || lost.parents.iter().flatten().copied();
        let mut traced = FxHashSet::from_iter([Ino::ROOT]);
        for dir in changed_dirs().chain(parents()) {
            self.incomplete_dirs.insert(dir);
            self.mark_dir(cache, dir, Mark::Damaged);
            self.mark_ancestors(cache, dir, &mut traced);
        }
        lost.dirs.iter().for_each(|&dir| self.mark_ancestors(cache, dir, &mut traced));
        self.mark_dir(cache, Ino::ROOT, Mark::Above);

        let remains = lost
            .updated
            .iter()
            .copied()
            .chain(changed_dirs())
            .chain(parents().filter(|&dir| !is_shared(dir)));
        self.add(loss, remains.filter(|ino| !lost.created.contains(ino)));
        // A directory is not where a lost change has put it.
        lost.named.iter().for_each(|&ino| cache.forget_place(ino));
    }

    fn mark_dir(&mut self, cache: &Cache, dir: Ino, mark: Mark) {
        self.mark(dir, if cache.ancestry().is_shared(dir) { Mark::Shared } else { mark });
    }

    fn mark_ancestors(&mut self, cache: &Cache, mut dir: Ino, traced: &mut FxHashSet<Ino>) {
        while traced.insert(dir) {
            let Some(parent) = cache.parent_of(dir) else {
                probe::reached("lost work whose ancestors are not known");
                return self.mark_everything(Mark::Above);
            };
            self.mark_dir(cache, parent, Mark::Above);
            dir = parent;
        }
    }

    /// Call after setting the marks that `loss` has caused. `remains` must be removed before it can end by itself.
    fn add(&mut self, loss: Loss, remains: impl Iterator<Item = Ino>) {
        let losses = &mut self.losses;
        losses.latest.0 += 1;
        losses.count += 1;
        losses.records += loss.records;
        losses.described.extend((losses.described.len() < Losses::MAX_DESCRIBED).then_some(loss));
        self.remains.extend(remains);
        self.has_news = true;
        (self.is_reported, self.failed_fsyncs, self.has_failed_syncfs) = Default::default();
        if self.marks.len() + self.names.len() > MAX_MARKS {
            (self.marks, self.names, self.remains, self.incomplete_dirs) = Default::default();
            self.mark_everything(Mark::Damaged);
        }
    }

    fn mark(&mut self, ino: Ino, mark: Mark) {
        let known = self.marks.entry(ino).or_insert(mark);
        *known = mark.max(*known);
    }

    fn mark_name(&mut self, place: &Place) {
        self.names.insert((place.dir, place.name.clone()));
    }

    fn mark_everything(&mut self, mark: Mark) {
        self.everywhere = self.everywhere.max(Some(mark));
    }

    fn mark_of(&self, ino: Ino) -> Option<Mark> {
        self.marks.get(&ino).copied().max(self.everywhere)
    }

    /// Whether an `fsync` must fail on `ino`, which is in `dir` if that is known.
    pub(crate) fn fails_fsync(&self, ino: Ino, is_dir: bool, dir: Option<Ino>) -> bool {
        self.exists() && (self.mark_of(ino).is_some() || dir.is_none_or(|dir| self.taints(dir, is_dir)))
    }

    /// Whether the damage extends to a file, or a directory, for being in `dir`.
    fn taints(&self, dir: Ino, is_dir: bool) -> bool {
        self.mark_of(dir) >= Some(if is_dir { Mark::Damaged } else { Mark::Above })
    }

    /// Whether something may be put at `place`.
    pub(crate) fn check_new_entry(&mut self, place: &Place, is_new_dir: bool) -> Result<(), FsError> {
        self.refuse_if(|damage| {
            damage.taints(place.dir, is_new_dir)
                || damage.has_name(place)
                || damage.awaits_sync(place.dir, is_new_dir)
        })
    }

    /// Whether a file, or a directory, may lose its name in `dir`.
    pub(crate) fn check_removal(&mut self, dir: Ino, is_dir: bool) -> Result<(), FsError> {
        self.refuse_if(|damage| damage.awaits_sync(dir, is_dir))
    }

    /// Whether `ino`, which is in `dir` if that is known, may be changed in place. A directory is judged as
    /// if it were being removed, for which it may need other permissions.
    pub(crate) fn check_update(&mut self, ino: Ino, is_dir: bool, dir: Option<Ino>) -> Result<(), FsError> {
        self.refuse_if(|damage| match is_dir {
            true => dir.into_iter().chain([ino]).any(|dir| damage.awaits_sync(dir, true)),
            false => {
                damage.fails_fsync(ino, false, dir) || dir.is_some_and(|dir| damage.awaits_sync(dir, false))
            }
        })
    }

    /// Whether no change at all may be made to a file, or a directory, in `dir` until a sync has failed.
    fn awaits_sync(&self, dir: Ino, is_dir: bool) -> bool {
        (self.incomplete_dirs.contains(&dir) || self.taints(dir, is_dir))
            && !(self.has_failed_syncfs || self.failed_fsyncs.contains(&dir))
    }

    /// Whether `ino`, which is at `from` if that is known, may get a new name. That is how work is published.
    pub(crate) fn check_source(&mut self, ino: Ino, from: Option<&Place>) -> Result<(), FsError> {
        self.refuse_if(|damage| {
            let is_damaged =
                |at: &Place| damage.mark_of(at.dir) == Some(Mark::Damaged) || damage.has_name(at);
            damage.mark_of(ino).is_some() || from.is_some_and(is_damaged)
        })
    }

    fn has_name(&self, place: &Place) -> bool {
        self.names.contains(&(place.dir, place.name.clone()))
    }

    fn refuse_if(&mut self, is_refused: impl FnOnce(&Damage) -> bool) -> Result<(), FsError> {
        if self.exists() && is_refused(self) { Err(self.report()) } else { Ok(()) }
    }

    /// The error for a sync of `ino`, or of everything, that the damage fails.
    pub(crate) fn fail_sync(&mut self, ino: Option<Ino>) -> FsError {
        // The loss may have been accepted while the sync waited.
        self.has_failed_syncfs |= ino.is_none() && self.exists();
        self.failed_fsyncs.extend(ino.filter(|ino| self.marks.contains_key(ino)));
        self.report()
    }

    /// The error for a call that the damage fails.
    fn report(&mut self) -> FsError {
        self.is_reported = true;
        if probe::planted(Bug::ReportLossOnce) {
            self.clear();
        }
        self.clear_if_removed();
        FsError::Lost
    }

    /// This client has removed the last name of `ino`.
    pub(crate) fn on_removed(&mut self, ino: Ino) {
        if self.exists() && self.remains.remove(&ino) {
            self.clear_if_removed();
        }
    }

    fn clear_if_removed(&mut self) {
        let is_all_known = self.everywhere < Some(Mark::Damaged);
        if self.exists() && self.is_reported && self.remains.is_empty() && is_all_known {
            probe::reached("ended a loss by removing the damage");
            self.clear();
        }
    }

    /// Fails, and accepts nothing, if there is a loss that came after `seen`.
    pub(crate) fn accept(&mut self, seen: LossId) -> Result<(), FsError> {
        if self.exists() && seen != self.losses.latest {
            return Err(FsError::Lost);
        }
        self.clear();
        Ok(())
    }

    fn clear(&mut self) {
        *self = Damage {
            losses: Losses { latest: self.losses.latest, ..Losses::default() },
            has_news: true,
            ..Damage::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_losses_take_bounded_memory_and_none_is_forgotten() {
        let (mut damage, each) = (Damage::default(), MAX_MARKS as u64 / 50);
        for round in 0..100 {
            let inodes = || (round * each..(round + 1) * each).map(Ino);
            inodes().for_each(|ino| damage.mark(ino, Mark::Damaged));
            let (shard, at, paths) = Default::default();
            let loss =
                Loss { shard, at, records: each, paths, is_certain: true, was_waiting_for_store: false };
            damage.add(loss, inodes());
            assert!(damage.marks.len().max(damage.remains.len()) <= MAX_MARKS);
        }
        assert_eq!(
            (damage.losses.described.len(), damage.losses.records),
            (Losses::MAX_DESCRIBED, 100 * each)
        );

        damage.report();
        (0..100 * each).for_each(|ino| damage.on_removed(Ino(ino)));
        assert!(damage.fails_fsync(Ino(7), false, Some(Ino(8))));
    }
}
