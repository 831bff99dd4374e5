//! The losses that nobody has accepted. While there is one, every change and every sync fails.
//!
//! A client can tell neither its jobs apart, nor which change means "done". So it lets no change through, and no
//! error is ever used up. Only what is lost from a mapping has known owners, and stops others only beside that file.

mod lost_work;

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::Ino;
use deputy_proto::probe::{self, Bug};
use rustc_hash::FxHashSet;

pub(crate) use self::lost_work::LostWork;
use crate::api::{Event, FsError, Loss, LossId, Losses};
use crate::runtime::Runtime;

/// With more, all are listed again.
const MAX_SPARED_DIRS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct OpenLosses {
    losses: Losses,
    /// The files that have lost stores through a mapping, each with the directory in which it had last been seen then.
    files: BTreeMap<Ino, Option<Ino>>,
    /// Some directories that name none of those.
    spared_dirs: FxHashSet<Ino>,
}

impl OpenLosses {
    pub(crate) fn inherit(&mut self, rt: &mut Runtime) {
        (self.losses.is_inherited, self.losses.users) = (true, None);
        self.announce(rt);
    }

    pub(crate) fn get(&self) -> &Losses {
        &self.losses
    }

    pub(crate) fn any(&self) -> bool {
        self.losses.is_open()
    }

    pub(crate) fn add(&mut self, rt: &mut Runtime, loss: Loss) {
        self.add_for(rt, loss, None);
    }

    /// It stops only `users`, if those are known. Wakes every call, so that none that is waiting now outlasts the loss without having met it.
    pub(crate) fn add_for(&mut self, rt: &mut Runtime, loss: Loss, users: Option<BTreeSet<u32>>) {
        let losses = &mut self.losses;
        let earlier = if losses.is_open() { losses.users.take() } else { Some(BTreeSet::new()) };
        losses.users = earlier.zip(users).map(|(earlier, users)| &earlier | &users);
        losses.latest.0 += 1;
        losses.count += 1;
        losses.changes += loss.changes;
        losses.described.extend((losses.described.len() < Losses::MAX_DESCRIBED).then_some(loss));
        self.announce(rt);
        rt.waiters_mut().wake_all();
    }

    pub(crate) fn note_lost_stores(&mut self, file: Ino, dir: Option<Ino>) {
        self.files.insert(file, dir);
        self.spared_dirs.clear();
    }

    pub(crate) fn has_lost_stores(&self, file: Ino) -> bool {
        self.files.contains_key(&file)
    }

    pub(crate) fn files_with_lost_stores(&self) -> &BTreeMap<Ino, Option<Ino>> {
        &self.files
    }

    pub(crate) fn note_spared(&mut self, dir: Ino) {
        if self.spared_dirs.len() >= MAX_SPARED_DIRS {
            self.spared_dirs.clear();
        }
        self.spared_dirs.insert(dir);
    }

    pub(crate) fn is_known_to_spare(&self, dir: Ino) -> bool {
        self.spared_dirs.contains(&dir)
    }

    /// The error for a call that a loss fails.
    pub(crate) fn report(&mut self, rt: &mut Runtime) -> FsError {
        if probe::planted(Bug::ReportLossOnce) {
            self.clear(rt);
        }
        FsError::Lost
    }

    /// Fails, and accepts nothing, if there is a loss that came after `seen`.
    pub(crate) fn accept(&mut self, rt: &mut Runtime, seen: LossId) -> Result<(), FsError> {
        if self.any() && seen != self.losses.latest {
            return Err(FsError::Lost);
        }
        self.clear(rt);
        Ok(())
    }

    fn clear(&mut self, rt: &mut Runtime) {
        if self.any() {
            let losses = Losses { latest: self.losses.latest, ..Losses::default() };
            *self = OpenLosses { losses, ..OpenLosses::default() };
            self.announce(rt);
            // Some may be waiting for a listing that they no longer need.
            rt.waiters_mut().wake_all();
        }
    }

    /// In line with the answers to calls, so that no success seems to follow a loss that it preceded.
    pub(crate) fn announce(&self, rt: &mut Runtime) {
        rt.emit(Event::Losses(self.losses.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::LossCause;

    #[test]
    fn endless_losses_take_bounded_memory_and_all_are_counted() {
        let (mut open, rt) = (OpenLosses::default(), &mut Runtime::default());
        let cause = LossCause::WriteBack(FsError::NoSpace);
        let loss = Loss { cause, at: rt.wall_time(), changes: 2, locks: 0, paths: Vec::new() };
        (0..100).for_each(|_| open.add(rt, loss.clone()));
        assert_eq!((open.get().described.len(), open.get().changes), (Losses::MAX_DESCRIBED, 200));
        assert_eq!((open.accept(rt, LossId(99)), open.any()), (Err(FsError::Lost), true));
        assert_eq!((open.accept(rt, LossId(100)), open.any()), (Ok(()), false));
    }
}
