//! A worker's temporary files in the directories that the whole farm shares.
//!
//! They are spread evenly over all its other changes, not only over its builds, so that a run of any
//! length has the stated mix. Half have the job's name in front, and half are named as by `mktemp`.

use std::collections::VecDeque;

use deputy_proto::{Ino, Name};
use fastrand::Rng;

use super::projects::Filling;
use super::zipf::Zipf;
use crate::churn::random_name;
use crate::contents::Contents;
use crate::executor::{Session, name};
use crate::fault::Fault;

/// A worker removes its oldest temporary file when it has this many.
const LIVE_FILES: usize = 4;
/// One change in this many is a rename from a scratch directory into the job's tree.
const CHANGES_PER_IMPORT: u64 = 1000;

pub(super) struct ScratchDirs {
    dirs: Zipf<Ino>,
    percent: u64,
    filling: Filling,
}

impl ScratchDirs {
    pub(super) fn new(dirs: Vec<Ino>, percent: u8, filling: Filling) -> ScratchDirs {
        ScratchDirs { dirs: Zipf::new(dirs), percent: percent.into(), filling }
    }

    /// Uses each directory once, as a worker that has been up for a while has.
    pub(super) async fn warm_up(&self, session: &Session, worker: u64) -> Result<(), Fault> {
        let (dirs, temp) = (self.dirs.items(), name(format_args!("warm{worker}-")));
        for &dir in dirs.iter().cycle().skip(worker as usize % dirs.len()).take(dirs.len()) {
            session.create(dir, &temp, Contents::EMPTY).await?;
            session.unlink(dir, &temp).await?;
        }
        session.sync().await
    }
}

/// Where a job takes files in from scratch directories, and those that it has taken.
pub(super) struct Imports {
    pub(super) dir: Ino,
    pub(super) files: Vec<(Name, Ino)>,
}

pub(super) struct Scratch {
    rng: Rng,
    live: VecDeque<(Ino, Name, Ino)>,
    /// Changes here, renames out included.
    pub(super) changes: u64,
    pub(super) imports: u64,
    /// Drawn at random, so that workers who make few changes still do their share between them.
    phase: u64,
}

impl Scratch {
    pub(super) fn new(mut rng: Rng) -> Scratch {
        let phase = rng.u64(..CHANGES_PER_IMPORT);
        Scratch { rng, live: VecDeque::new(), changes: 0, imports: 0, phase }
    }

    pub(super) fn is_due(&self, dirs: &ScratchDirs, private_changes: u64) -> bool {
        (self.changes + 1) * 100 <= (self.changes + private_changes) * dirs.percent + self.phase % 100
    }

    /// Makes one change.
    pub(super) async fn change(
        &mut self,
        session: &Session,
        dirs: &ScratchDirs,
        job: &Name,
        private_changes: u64,
        imports: Option<&mut Imports>,
    ) -> Result<(), Fault> {
        self.changes += 1;
        let is_full = self.live.len() == LIVE_FILES;
        let imports_due = (self.changes + private_changes + self.phase) / CHANGES_PER_IMPORT;
        let imports = imports.filter(|_| self.imports < imports_due);
        match (self.live.pop_front_if(|_| is_full || imports.is_some()), imports) {
            (Some((dir, temp, ino)), Some(imports)) => {
                self.imports += 1;
                let kept = name(format_args!("{}.out", self.imports));
                session.rename((dir, &temp), (imports.dir, &kept)).await?;
                imports.files.push((kept, ino));
            }
            (Some((dir, temp, _)), None) => session.unlink(dir, &temp).await?,
            (None, _) => {
                let dir = *dirs.dirs.choose(&mut self.rng);
                let temp = match self.rng.bool() {
                    true => name(format_args!("{job}-{}.s", self.changes)),
                    false => random_name(&mut self.rng),
                };
                let ino = session.create(dir, &temp, dirs.filling.temp_file()).await?;
                self.live.push_back((dir, temp, ino));
            }
        }
        Ok(())
    }

    /// Forgets the files that exist, or did before a fault, and returns their places.
    pub(super) fn abandon(&mut self) -> Vec<(Ino, Name)> {
        self.live.drain(..).map(|(dir, name, _)| (dir, name)).collect()
    }
}
