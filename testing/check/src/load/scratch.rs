//! Work in the directories that all mounts share.

use std::thread::sleep;
use std::time::Duration;

use super::actor::{Acting, Step, enter};
use super::calls::Open;
use super::contents::append_size;
use super::cue::Cue;
use super::job_tree::{Job, JobFile};
use crate::record::{Cell, Kind, Name};

/// Everything happens here.
const BUSY: usize = 0;
/// Everything happens here too, but seldom, so that it calms down and is delegated whole again.
const CALM: usize = 1;
/// Only names with the actors' own prefixes, so that rights on ranges are granted.
const PREFIXED: usize = 2;
/// Much read and seldom changed, so that every mount caches it.
const TOOLCHAIN: usize = 3;
const HOT_NAMES: u32 = 3;

pub(super) struct Scratch {
    pub round: Open,
    dirs: [Option<Open>; 4],
    /// Files that this job has left in each directory.
    left: [Vec<JobFile>; 4],
}

impl Scratch {
    pub(super) fn new(round: Open) -> Scratch {
        Scratch { round, dirs: Default::default(), left: Default::default() }
    }
}

impl Acting {
    pub(super) fn shared_step(&mut self, job: &mut Job, scratch: &mut Scratch) -> Step {
        let index = match self.rng.u32(..100) {
            0..48 => BUSY,
            48..51 => CALM,
            51..72 => PREFIXED,
            72..97 => TOOLCHAIN,
            _ => return self.move_in_arena(&scratch.round),
        };
        if scratch.dirs[index].is_none() {
            scratch.dirs[index] = enter(&mut self.calls, &scratch.round, Name::Scratch(index as u32))?;
        }
        let Some(dir) = &scratch.dirs[index] else { return Ok(()) };
        let left = &mut scratch.left[index];
        match (index, self.rng.u32(..100)) {
            (PREFIXED, 0) => self.calls.list(dir).map(drop),
            (PREFIXED, 1..8) => self.calls.stat_directory(dir).map(drop),
            (PREFIXED, _) => self.temporary_file(job, dir, left, false),
            (TOOLCHAIN, 0..97) => self.look_around(dir),
            (TOOLCHAIN, 97) => self.change_board(dir),
            (TOOLCHAIN, _) => self.contest_name(job, dir),
            (_, 0..25) => self.look_around(dir),
            (_, 25..50) => {
                let is_random = self.rng.bool();
                self.temporary_file(job, dir, left, is_random)
            }
            (_, 50..80) => self.contest_name(job, dir),
            (_, 80..88) => self.append_to_log(dir),
            (_, 88..93) => self.update_ledger(dir),
            (_, 93..97) => self.change_board(dir),
            _ => self.fsync(dir),
        }
    }

    fn look_around(&mut self, dir: &Open) -> Step {
        let name = if self.one_in(4) { Name::Board } else { Name::Hot(self.rng.u32(..HOT_NAMES)) };
        match self.rng.u32(..23) {
            20.. => self.calls.stat_directory(dir).map(drop),
            0..3 => {
                self.cue(Cue::Recalling);
                self.calls.list(dir).map(drop)
            }
            3 => self.read_file(dir, Name::Log),
            4..12 => self.calls.stat(dir, name).map(drop),
            _ => self.read_file(dir, name),
        }
    }

    /// Makes a file under a name of its own, or else removes such a file or takes it into the job.
    fn temporary_file(
        &mut self,
        job: &mut Job,
        dir: &Open,
        left: &mut Vec<JobFile>,
        is_random: bool,
    ) -> Step {
        if left.len() > self.rng.usize(..4) {
            let file = left.swap_remove(self.rng.usize(..left.len()));
            if !self.one_in(4) {
                return self.calls.unlink(dir, file.name).map(drop);
            }
            let to = (&job.dirs[0].open, self.own_name());
            self.cue(Cue::Renaming);
            if self.calls.rename((dir, file.name), to, (Kind::File, Some(file.ino)), true)?.is_some() {
                job.files.push(JobFile { name: to.1, ..file });
            }
            return Ok(());
        }
        let name = if is_random { self.random_name() } else { self.own_name() };
        let Some(file) = self.calls.create(dir, name, true)? else { return Ok(()) };
        left.push(JobFile { dir: 0, name, ino: file.ino, is_linked: false });
        self.fill(&file)?;
        self.put_down(file)
    }

    fn contest_name(&mut self, job: &mut Job, dir: &Open) -> Step {
        let (hot, gate) = (Name::Hot(self.rng.u32(..HOT_NAMES)), Name::Gate(0));
        match self.rng.u32(..100) {
            choice @ 0..25 => {
                if let Some(file) = self.calls.create(dir, hot, choice < 18)? {
                    self.change(&file)?;
                    self.put_down(file)?;
                }
            }
            25..42 => drop(self.calls.unlink(dir, hot)?),
            42..54 => {
                let name = self.random_name();
                if let Some(file) = self.calls.create(dir, name, true)? {
                    let ino = file.ino;
                    if self.one_in(2) {
                        self.fill(&file)?;
                        self.put_down(file)?;
                    } else {
                        self.fill_through_a_mapping(&file)?;
                        self.calls.close(file)?;
                    }
                    self.calls.rename((dir, name), (dir, hot), (Kind::File, Some(ino)), true)?;
                }
            }
            54..66 => {
                let to = (&job.dirs[0].open, self.own_name());
                self.cue(Cue::Renaming);
                if let Some(Some(ino)) = self.calls.rename((dir, hot), to, (Kind::File, None), true)? {
                    job.files.push(JobFile { dir: 0, name: to.1, ino, is_linked: true });
                }
            }
            66..88 => self.publish(job, (dir, hot))?,
            88..94 => drop(self.calls.make(dir, gate, Kind::Directory)?),
            _ => drop(self.calls.rmdir(dir, gate, None)?),
        }
        Ok(())
    }

    /// As a linker does. Stores take turns with writes, which mostly share their page.
    fn fill_through_a_mapping(&mut self, file: &Open) -> Step {
        self.calls.write(file, 1, None)?;
        let Some(mut mapping) = self.calls.map(file)? else { return Ok(()) };
        for _ in 0..self.rng.u32(1..4) {
            self.calls.store(file, &mut mapping)?;
            self.cue(Cue::Changed);
            self.calls.write(file, self.rng.u8(..2), None)?;
        }
        Ok(())
    }

    /// Gives one of the job's files a contested name, by a rename or a link.
    fn publish(&mut self, job: &mut Job, to: (&Open, Name)) -> Step {
        let unlinked = job.files.iter().rposition(|file| !file.is_linked).filter(|_| self.rng.bool());
        let file = match unlinked {
            Some(index) => Some(job.files.swap_remove(index)),
            None => self.new_file(job, 0)?,
        };
        let Some(file) = file else { return Ok(()) };
        let from = (&job.dirs[file.dir].open, file.name);
        self.cue(Cue::Renaming);
        if self.one_in(4) {
            job.files.push(JobFile { is_linked: true, ..file });
            self.calls.link(from, to, file.ino).map(drop)
        } else {
            let replace = !self.one_in(4);
            self.calls.rename(from, to, (Kind::File, Some(file.ino)), replace).map(drop)
        }
    }

    fn change_board(&mut self, dir: &Open) -> Step {
        let Some(board) = self.calls.create(dir, Name::Board, false)? else { return Ok(()) };
        self.change(&board)?;
        self.put_down(board)
    }

    fn append_to_log(&mut self, dir: &Open) -> Step {
        let Some(log) = self.calls.create(dir, Name::Log, false)? else { return Ok(()) };
        for _ in 0..self.rng.u32(1..4) {
            self.calls.append(&log)?;
            self.calls.cached_size(&log, append_size(log.ino))?;
        }
        if self.one_in(8) {
            self.calls.read_log(&log)?;
        }
        self.calls.close(log).map(drop)
    }

    /// Reads and writes under a lock. If two ever hold it, both replace the same write.
    fn update_ledger(&mut self, dir: &Open) -> Step {
        let with_flock = self.rng.bool();
        let Some(ledger) = self.calls.create(dir, Name::Ledger(with_flock.into()), false)? else {
            return Ok(());
        };
        if self.calls.lock(&ledger, with_flock)?.is_some()
            && let Some(found) = self.calls.read(&ledger)?
        {
            self.cue(Cue::Changed);
            sleep(Duration::from_millis(self.rng.u64(..20)));
            self.calls.write(&ledger, 0, Some(found).filter(|found| *found != Cell::Torn))?;
        }
        self.calls.close(ledger).map(drop)
    }
}
