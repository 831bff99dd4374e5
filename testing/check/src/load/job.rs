//! One job: a private tree that is built, changed and synced, with trips to the shared directories.

use super::actor::{Acting, Step};
use super::calls::{Open, Trouble};
use super::cue::Cue;
use super::job_tree::{Job, JobDir, JobFile};
use super::scratch::Scratch;
use crate::record::{Kind, Name, Role};

const MOST_DIRECTORIES: usize = 6;

impl Acting {
    pub(super) fn job(&mut self) -> Step {
        let Some(round) = self.enter_round()? else { return Ok(()) };
        if self.actor.role == Role::Builder && self.one_in(4) {
            return self.publish_across_shards(&round);
        }
        let mut job = Job { dirs: Vec::new(), files: Vec::new() };
        let Some(top) = self.new_directory(&round, 0)? else { return Ok(()) };
        job.dirs.push(top);
        let mut scratch = Scratch::new(round);
        // Some jobs never leave their tree, and so go on while others wait for a dead mount.
        let shared_percent = match self.actor.role {
            Role::Sharer => 75,
            _ => [0, 0, 2, 8][self.rng.usize(..4)],
        };
        // Some jobs take no notice of errors, like a script without `set -e`.
        let mut errors_to_ignore = [0, 20][self.rng.usize(..2)];
        for _ in 0..self.rng.u32(10..250) {
            if !self.is_on() || self.round() != job.dirs[0].open.round {
                break;
            }
            let step = match self.rng.u32(..100) < shared_percent {
                true => self.shared_step(&mut job, &mut scratch),
                false => self.private_step(&mut job),
            };
            match step {
                Err(Trouble) if errors_to_ignore > 0 && !self.calls.mount_died => errors_to_ignore -= 1,
                step => step?,
            }
            self.pace();
        }
        if self.rng.bool() {
            self.syncfs()?;
            // As `tar` would. Visitors may have had the job share its directory.
            (0..2).try_for_each(|_| self.calls.stat_directory(&job.dirs[0].open).map(drop))?;
        }
        Ok(())
    }

    pub(super) fn new_directory(&mut self, within: &Open, parent: usize) -> Result<Option<JobDir>, Trouble> {
        let name = self.own_name();
        self.calls.make(within, name, Kind::Directory)?;
        Ok(self.calls.open(within, name, Kind::Directory)?.map(|open| JobDir { open, parent, name }))
    }

    /// Makes a file with contents in one of the job's directories.
    pub(super) fn new_file(&mut self, job: &Job, dir: usize) -> Result<Option<JobFile>, Trouble> {
        let name = self.own_name();
        let Some(file) = self.calls.create(&job.dirs[dir].open, name, true)? else { return Ok(None) };
        let ino = file.ino;
        self.fill(&file)?;
        self.put_down(file)?;
        Ok(Some(JobFile { dir, name, ino, is_linked: false }))
    }

    fn private_step(&mut self, job: &mut Job) -> Step {
        let index = self.rng.usize(..job.dirs.len());
        let dir = &job.dirs[index].open;
        match self.rng.u32(..100) {
            0..22 => job.files.extend(self.new_file(job, index)?),
            22..26 if job.dirs.len() < MOST_DIRECTORIES => {
                let made = self.new_directory(dir, index)?;
                job.dirs.extend(made);
            }
            26..32 => {
                if let Some(file) = self.new_file(job, index)? {
                    let target = Name::Hot(self.rng.u32(..2));
                    self.calls.rename((dir, file.name), (dir, target), (Kind::File, Some(file.ino)), true)?;
                    self.cue(Cue::Changed);
                }
            }
            32..34 => {
                let name = self.own_name();
                self.calls.make(dir, name, Kind::Symlink)?;
            }
            34..38 => drop(self.calls.stat(dir, Name::Hot(self.rng.u32(..3)))?),
            38..41 => drop(self.calls.list(dir)?),
            41..44 => self.fsync(dir)?,
            44 => self.syncfs()?,
            45..50 => self.use_held_file()?,
            50..53 if index > 0 => self.move_or_remove_directory(job, index)?,
            53..55 => drop(self.calls.stat_directory(dir)?),
            _ => self.step_on_file(job, index)?,
        }
        Ok(())
    }

    fn move_or_remove_directory(&mut self, job: &mut Job, index: usize) -> Step {
        let JobDir { open, parent, name } = &job.dirs[index];
        let (parent, target, new_name) =
            (&job.dirs[*parent].open, self.rng.usize(..job.dirs.len()), self.own_name());
        if self.one_in(3) {
            // If this succeeds, the directory stays in the job, to see what calls in a removed one are told.
            return self.calls.rmdir(parent, *name, Some(open.ino)).map(drop);
        }
        let to = (&job.dirs[target].open, new_name);
        if self.calls.rename((parent, *name), to, (Kind::Directory, Some(open.ino)), false)?.is_some() {
            (job.dirs[index].parent, job.dirs[index].name) = (target, new_name);
        }
        Ok(())
    }

    fn step_on_file(&mut self, job: &mut Job, other: usize) -> Step {
        let Some(index) = self.rng.choice(0..job.files.len()) else { return Ok(()) };
        let file = job.files[index];
        let from = (&job.dirs[file.dir].open, file.name);
        match self.rng.u32(..100) {
            0..35 => {
                self.calls.unlink(from.0, from.1)?;
                job.files.swap_remove(index);
            }
            35..50 => {
                let to = (&job.dirs[other].open, self.own_name());
                if self.calls.rename(from, to, (Kind::File, Some(file.ino)), self.rng.bool())?.is_some() {
                    job.files[index] = JobFile { dir: other, name: to.1, ..file };
                }
            }
            50..57 => {
                let to = (&job.dirs[other].open, self.own_name());
                job.files[index].is_linked = true;
                if self.calls.link(from, to, file.ino)?.is_some() {
                    job.files.push(JobFile { dir: other, name: to.1, ..job.files[index] });
                }
            }
            57..65 => return self.calls.stat(from.0, from.1).map(drop),
            65..80 => return self.read_file(from.0, from.1),
            _ => return self.change_file(from.0, from.1),
        }
        self.cue(Cue::Changed);
        Ok(())
    }

    pub(super) fn read_file(&mut self, dir: &Open, name: Name) -> Step {
        let Some(file) = self.calls.open(dir, name, Kind::File)? else { return Ok(()) };
        match name {
            Name::Log => self.calls.read_log(&file).map(drop),
            // Holding a ledger would let a later write bypass its lock.
            Name::Ledger(_) => self.calls.read(&file).map(drop),
            _ => self.calls.read(&file).and_then(|_| self.put_down(file)),
        }
    }

    pub(super) fn change_file(&mut self, dir: &Open, name: Name) -> Step {
        let Some(file) = self.calls.open(dir, name, Kind::File)? else { return Ok(()) };
        self.change(&file)?;
        self.put_down(file)
    }
}
