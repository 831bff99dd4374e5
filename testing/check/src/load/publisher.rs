//! A job whose results are mostly on other shards than the directory in which it says that they are done.

use super::actor::{Acting, Step};
use super::calls::Open;
use super::cue::Cue;
use super::job_tree::Job;
use crate::record::Kind;

impl Acting {
    /// Inodes stay on the shard where they were made, and directories made in `round` go to any shard.
    pub(super) fn publish_across_shards(&mut self, round: &Open) -> Step {
        let Some(top) = self.new_directory(round, 0)? else { return Ok(()) };
        let Some(mut draft) = self.new_directory(&top.open, 0)? else { return Ok(()) };
        let Some(out) = self.new_directory(round, 0)? else { return Ok(()) };
        let (name, what) = (out.name, (Kind::Directory, Some(out.open.ino)));
        self.calls.rename((round, name), (&draft.open, name), what, false)?;
        let job = Job { dirs: vec![out], files: Vec::new() };
        let Some(file) = self.new_file(&job, 0)? else { return Ok(()) };
        let (from, to) = ((&job.dirs[0].open, file.name), (&draft.open, file.name));
        match self.rng.bool() {
            true => drop(self.calls.rename(from, to, (Kind::File, Some(file.ino)), false)?),
            false => drop(self.calls.link(from, to, file.ino)?),
        }
        self.shuttle(&job, &draft.open)?;
        // Nothing from here on spans shards, and the signals have no contents. So they need not wait for the store.
        for _ in 0..self.rng.u32(10..60) {
            if !self.is_on() || self.round() != round.round {
                break;
            }
            let name = self.own_name();
            if self.rng.bool() {
                self.change_file(&draft.open, file.name)?;
                self.calls.make(&draft.open, name, Kind::Symlink)?;
            } else {
                self.new_file(&job, 0)?;
                let what = (Kind::Directory, Some(draft.open.ino));
                if self.calls.rename((&top.open, draft.name), (&top.open, name), what, false)?.is_some() {
                    draft.name = name;
                }
            }
            self.cue(Cue::Changed);
            self.pace();
        }
        Ok(())
    }

    /// Moves and links new files of `job` into `dir` without a pause, so that many share a transaction.
    fn shuttle(&mut self, job: &Job, dir: &Open) -> Step {
        for _ in 0..self.rng.u32(..12) {
            let Some(file) = self.new_file(job, 0)? else { break };
            let (from, to) = ((&job.dirs[0].open, file.name), (dir, file.name));
            match self.rng.bool() {
                true => drop(self.calls.rename(from, to, (Kind::File, Some(file.ino)), false)?),
                false => drop(self.calls.link(from, to, file.ino)?),
            }
            self.cue(Cue::Changed);
        }
        Ok(())
    }
}
