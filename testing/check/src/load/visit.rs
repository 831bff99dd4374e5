//! Reading other mounts' work: while it goes on, and all of it afterwards.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::actor::{Acting, Step};
use super::calls::Open;
use super::cue::Cue;
use crate::record::{Kind, Name, Role};

/// A tree is read back when the next round begins, and again as it is removed this many rounds later.
const LIFETIME: u32 = 3;
/// One tree in this many stays to the end, through every checkpoint, collection and lost disk.
const KEPT: u32 = 6;
const DEEPEST: u32 = 16;

impl Acting {
    pub(super) fn audit_or_visit(&mut self, audited: &mut u32) -> Step {
        if *audited == self.round() {
            return if self.one_in(5) { self.pass_over_job() } else { self.visit() };
        }
        self.audit(*audited, false);
        if let Some(old) = (*audited + 1).checked_sub(LIFETIME).filter(|old| old % KEPT != 0) {
            self.audit(old, true);
        }
        *audited += 1;
        Ok(())
    }

    /// Watches one job for a while, and meddles a little.
    fn visit(&mut self) -> Step {
        let Some(round) = self.enter_round()? else { return Ok(()) };
        let names = self.calls.list(&round)?.unwrap_or_default();
        // Names are sorted, so the last of an actor's is the job that it is running.
        let is_running = |index: &usize| match (names[*index], names.get(index + 1)) {
            (Name::Own { actor, .. }, Some(Name::Own { actor: next, .. })) => actor != *next,
            (name, _) => name.is_for_one_inode(),
        };
        let running: Vec<_> = (0..names.len()).filter(is_running).collect();
        let Some(job) = self.rng.choice(running) else { return Ok(()) };
        let Some(mut dir) = self.calls.open(&round, names[job], Kind::Directory)? else { return Ok(()) };
        let mut names = Vec::new();
        for _ in 0..self.rng.u32(5..80) {
            let Some(name) = self.rng.choice(&names).copied().filter(|_| !self.one_in(5)) else {
                self.cue(Cue::Recalling);
                names = self.calls.list(&dir)?.unwrap_or_default();
                self.pace();
                continue;
            };
            // A name that is about to be made is the one that a cached ENOENT gets wrong.
            let name = match (name, self.one_in(4)) {
                (Name::Own { actor, serial }, true) => {
                    Name::Own { actor, serial: serial + self.rng.u32(..8) }
                }
                _ => name,
            };
            match (self.calls.stat(&dir, name)?, self.rng.u32(..40)) {
                (Some(Kind::Directory), 0..10) => {
                    dir = self.calls.open(&dir, name, Kind::Directory)?.unwrap_or(dir);
                    names.clear();
                }
                (Some(Kind::File), 0) => drop(self.calls.unlink(&dir, name)?),
                (Some(Kind::File), 1) => self.change_file(&dir, name)?,
                (Some(Kind::File), 2..25) => self.read_file(&dir, name)?,
                (Some(Kind::Symlink), 0..25) => drop(self.calls.read_link(&dir, name)?),
                (_, 25..32) => self.use_held_file()?,
                (_, 32..36) => drop(self.calls.stat_directory(&dir)?),
                _ => {}
            }
            self.pace();
        }
        if self.one_in(4) { self.syncfs() } else { Ok(()) }
    }

    /// Reads or changes every file at the top of one job, running or not, in any order. So rights move in bulk.
    fn pass_over_job(&mut self) -> Step {
        let Some(round) = self.enter_round()? else { return Ok(()) };
        let jobs = self.calls.list(&round)?.unwrap_or_default();
        // The first few, so that mounts take them from each other again and again.
        let jobs = Vec::from_iter(jobs.into_iter().filter(|name| name.is_for_one_inode()).take(6));
        let Some(job) = self.rng.choice(jobs) else { return Ok(()) };
        let Some(dir) = self.calls.open(&round, job, Kind::Directory)? else { return Ok(()) };
        let (mut names, changes) = (self.calls.list(&dir)?.unwrap_or_default(), self.rng.bool());
        self.rng.shuffle(&mut names);
        self.cue(Cue::Recalling);
        for name in names {
            match self.calls.stat(&dir, name)? {
                Some(Kind::File) if changes => self.change_file(&dir, name)?,
                Some(Kind::File) => self.read_file(&dir, name)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Reads this worker's share of a round's tree, and tries again after trouble.
    pub(super) fn audit(&mut self, round: u32, remove: bool) {
        for _ in 0..3 {
            match self.audit_once(round, remove) {
                Ok(()) => return,
                Err(_) => self.recover_and_go_on(),
            }
        }
    }

    fn audit_once(&mut self, round: u32, remove: bool) -> Step {
        let Some(top) = self.open_round(round)? else { return Ok(()) };
        let names = self.calls.list(&top)?.unwrap_or_default();
        // Each pass deals the shares anew. Nobody else removes a name in this worker's share.
        let (pass, workers, worker) =
            ((round, remove, self.actor.role), self.plan.workers, self.actor.worker.0);
        for name in names {
            let hash = fastrand::Rng::with_seed(FxBuildHasher.hash_one((pass, name))).u16(..workers);
            if hash == worker % workers {
                self.walk(&top, name, remove, 0)?;
            }
        }
        Ok(())
    }

    fn walk(&mut self, parent: &Open, name: Name, remove: bool, depth: u32) -> Step {
        if self.actor.role == Role::Visitor && !self.is_on() {
            return Ok(());
        }
        match self.calls.stat(parent, name)? {
            Some(Kind::Directory) if depth < DEEPEST => {
                let Some(dir) = self.calls.open(parent, name, Kind::Directory)? else { return Ok(()) };
                for child in self.calls.list(&dir)?.unwrap_or_default() {
                    self.walk(&dir, child, remove, depth + 1)?;
                }
                if remove {
                    self.calls.rmdir(parent, name, Some(dir.ino).filter(|_| name != Name::Gate(0)))?;
                }
            }
            Some(kind @ (Kind::File | Kind::Symlink)) => {
                if kind == Kind::File {
                    self.read_file(parent, name)?;
                } else {
                    self.calls.read_link(parent, name)?;
                }
                if remove {
                    self.calls.unlink(parent, name)?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}
