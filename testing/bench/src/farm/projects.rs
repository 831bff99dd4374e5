//! What jobs unpack: three projects, each of which gets a new revision every ten seconds.
//!
//! A project keeps its names and sizes. Each of its files gets new bytes once in a hundred revisions, at a turn
//! of its own, so a revision differs from the one before in 1% of the files, and nothing need be remembered.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::zipf::Zipf;
use crate::contents::{Contents, Seed};
use crate::source::Source;

const PROJECTS: u64 = 3;
const REVISION_INTERVAL: Duration = Duration::from_secs(10);
/// A job takes one of this many latest revisions.
const LIVE_REVISIONS: u64 = 20;
const REVISIONS_PER_EDIT: u64 = 100;
const TEMP_FILE_BYTES: usize = 4096;

/// What is in the files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Filling {
    Empty,
    /// Sources are the same in every job that takes the same revision.
    Revisions,
    /// Every job has sources that no other has.
    NoRepeats,
}

impl Filling {
    pub(super) fn temp_file(self) -> Contents {
        if self == Filling::Empty { Contents::EMPTY } else { Contents::fresh(TEMP_FILE_BYTES) }
    }
}

pub(super) struct Projects {
    projects: Zipf<Project>,
    filling: Filling,
}

struct Project {
    number: u64,
    source: Source,
    seed: Seed,
    /// For each file, how many revisions before the first it was last edited.
    ages: Vec<u8>,
}

/// The files of one job.
#[derive(Clone, Copy)]
pub(super) struct Checkout<'a> {
    project: &'a Project,
    revision: u64,
    sources: Seed,
    outputs: Seed,
}

/// Which sources have been written, in a form that adds up across processes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Unpacked {
    bytes: u64,
    /// For each revision of each project, the most files that any job got to.
    files: BTreeMap<u64, BTreeMap<u64, usize>>,
}

impl Unpacked {
    pub(super) fn note(&mut self, checkout: Checkout, file: usize) {
        if checkout.sources == checkout.project.seed && checkout.len(file) > 0 {
            self.bytes += checkout.len(file) as u64;
            self.reach(checkout.project.number, checkout.revision, file + 1);
        }
    }

    fn reach(&mut self, project: u64, revision: u64, files: usize) {
        let most = self.files.entry(project).or_default().entry(revision).or_default();
        *most = files.max(*most);
    }

    pub(super) fn merge(&mut self, other: &Unpacked) {
        self.bytes += other.bytes;
        for (&project, revisions) in &other.files {
            revisions.iter().for_each(|(&revision, &files)| self.reach(project, revision, files));
        }
    }

    /// The bytes of all but the first copy of each source, in projects with those `shapes` and so many `files`.
    pub(super) fn repeated_bytes(&self, shapes: Seed, files: usize) -> u64 {
        let (projects, mut distinct) = (Projects::new(shapes, shapes, files, Filling::Revisions), 0);
        for (&number, revisions) in &self.files {
            let project = &projects.projects.items()[number as usize];
            for (file, source) in project.source.files.iter().enumerate() {
                let with_it = revisions.iter().filter(|&(_, &reached)| file < reached);
                let mut edits = Vec::from_iter(with_it.map(|(&revision, _)| project.edits(revision, file)));
                edits.dedup();
                distinct += (edits.len() * source.contents.len()) as u64;
            }
        }
        self.bytes - distinct
    }
}

impl Project {
    fn edits(&self, revision: u64, file: usize) -> u64 {
        (revision + u64::from(self.ages[file])) / REVISIONS_PER_EDIT
    }
}

impl Projects {
    /// `shapes` decides names and sizes. `run` decides the bytes, so that no run finds them left by an earlier one.
    pub(super) fn new(shapes: Seed, run: Seed, files: usize, filling: Filling) -> Projects {
        let project = |number| {
            let shape = shapes.part(number).0;
            let mut ages: Vec<_> = (0..REVISIONS_PER_EDIT as u8).cycle().take(files).collect();
            Rng::with_seed(shape).shuffle(&mut ages);
            Project {
                number,
                source: Source::new(shape, files, filling != Filling::Empty),
                seed: run.part(number),
                ages,
            }
        };
        Projects { projects: Zipf::new((0..PROJECTS).map(project).collect()), filling }
    }

    /// For a job that begins `elapsed` after the farm did.
    pub(super) fn check_out(&self, elapsed: Duration, rng: &mut Rng) -> Checkout<'_> {
        let project = self.projects.choose(rng);
        let revision = elapsed.as_secs() / REVISION_INTERVAL.as_secs() + rng.u64(..LIVE_REVISIONS);
        let sources = if self.filling == Filling::NoRepeats { Seed::fresh() } else { project.seed };
        Checkout { project, revision, sources, outputs: Seed::fresh() }
    }
}

impl<'a> Checkout<'a> {
    pub(super) fn source(self) -> &'a Source {
        &self.project.source
    }

    pub(super) fn contents(self, file: usize) -> Contents {
        let edits = self.project.edits(self.revision, file);
        Contents::new(self.sources.part(file as u64).part(edits), self.len(file))
    }

    /// What this job's compiler makes of `file`.
    pub(super) fn output(self, file: usize) -> Contents {
        Contents::new(self.outputs.part(file as u64), self.len(file))
    }

    fn len(self, file: usize) -> usize {
        self.project.source.files[file].contents.len()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashSet};

    use super::*;

    const FILES: usize = 2000;

    /// The checkout of a job that makes the same choices as every other.
    fn at(projects: &Projects, seconds: u64) -> Checkout<'_> {
        projects.check_out(Duration::from_secs(seconds), &mut Rng::with_seed(1))
    }

    fn sources(checkout: Checkout) -> HashSet<Vec<u8>> {
        (0..FILES).map(|file| checkout.contents(file).to_vec()).collect()
    }

    fn outputs(checkout: Checkout) -> HashSet<Vec<u8>> {
        (0..FILES).map(|file| checkout.output(file).to_vec()).collect()
    }

    #[test]
    fn every_ten_seconds_one_file_in_a_hundred_is_new() {
        let projects = Projects::new(Seed(1), Seed(2), FILES, Filling::Revisions);
        let first = sources(at(&projects, 0));
        assert_eq!(first.len(), FILES, "two files are alike");
        let new = |seconds| sources(at(&projects, seconds)).difference(&first).count();
        assert_eq!([new(9), new(10), new(50)], [0, FILES / 100, FILES / 20]);
    }

    #[test]
    fn the_repeated_bytes_are_all_but_those_of_one_copy_of_each_source() {
        let projects = Projects::new(Seed(1), Seed(2), FILES, Filling::Revisions);
        let (mut unpacked, mut seen, mut repeated) = (Unpacked::default(), HashSet::new(), 0);
        for (seconds, files) in [(0, FILES / 2), (0, FILES / 4), (70, FILES)] {
            let (checkout, mut own) = (at(&projects, seconds), Unpacked::default());
            for file in 0..files {
                own.note(checkout, file);
                repeated +=
                    if seen.insert(checkout.contents(file).to_vec()) { 0 } else { checkout.len(file) as u64 };
            }
            unpacked.merge(&own);
        }
        assert_eq!(unpacked.repeated_bytes(Seed(1), FILES), repeated);
    }

    #[test]
    fn jobs_take_the_latest_twenty_revisions_of_three_projects() {
        let (projects, rng) =
            (Projects::new(Seed(1), Seed(2), 1, Filling::Revisions), &mut Rng::with_seed(1));
        let checkouts = (0..5000).map(|_| projects.check_out(Duration::from_secs(35), rng));
        let taken: BTreeSet<_> = checkouts.map(|checkout| (checkout.revision, checkout.sources.0)).collect();
        assert_eq!((taken.len(), taken.first().unwrap().0, taken.last().unwrap().0), (60, 3, 22));
    }

    #[test]
    fn outputs_never_repeat_and_sources_only_where_they_should() {
        let [one, another] = [2, 3].map(|run| Projects::new(Seed(1), Seed(run), FILES, Filling::Revisions));
        assert!(outputs(at(&one, 0)).is_disjoint(&outputs(at(&one, 0))));
        assert!(outputs(at(&one, 0)).is_disjoint(&sources(at(&one, 0))));
        assert!(sources(at(&one, 0)).is_disjoint(&sources(at(&another, 0))));
        let unrepeated = Projects::new(Seed(1), Seed(2), FILES, Filling::NoRepeats);
        assert!(sources(at(&unrepeated, 0)).is_disjoint(&sources(at(&unrepeated, 0))));
    }
}
