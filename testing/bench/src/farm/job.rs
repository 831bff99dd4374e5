//! One worker's jobs, and the model that it checks them against.
//!
//! Starts are staggered twice. Workers begin at random within the first moments, and each one's first
//! tree is cut to a random size, so that soon all phases of the job are going on at once.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deputy_proto::{Ino, Instant, Name};
use fastrand::Rng;

use super::Farm;
use super::inspect::Sample;
use super::measurement::Counts;
use super::phases::{Phase, Progress};
use super::projects::Checkout;
use super::scratch::{Imports, Scratch};
use super::workers::Stint;
use crate::executor::{Session, name};
use crate::fault::Fault;
use crate::source::{SOURCE_MTIME, Source};
use crate::waits::{self, Waited};

/// A build compiles one source file in this many.
const FILES_PER_OBJECT: usize = 10;
/// Files that one compilation reads. Each is first sought in vain, which makes 22% of a build's calls fail.
const INCLUDES: usize = 4;
/// A worker with a capped rate makes its changes in bursts this far apart.
const PACE: Duration = Duration::from_millis(50);

/// What a worker did, and what it left when its time was up.
pub(super) struct WorkerResult {
    pub(super) counts: Counts,
    pub(super) progress: Progress,
    pub(super) stint: Stint,
    job: Name,
    temps: Vec<(Ino, Name)>,
}

impl WorkerResult {
    pub(super) async fn clean_up(self, session: Session, jobs: Ino) {
        for (dir, name) in &self.temps {
            session.report(session.unlink(*dir, name).await);
        }
        session.clean_up(jobs, &self.job).await;
    }
}

/// The part of a source tree that exists. Each list is indexed as the source's is.
struct Tree<'a> {
    source: &'a Source,
    checkout: Checkout<'a>,
    dirs: Vec<Ino>,
    files: Vec<Ino>,
    /// By the number of the source file, over [`FILES_PER_OBJECT`].
    objects: Vec<Ino>,
    imports: Imports,
}

impl Tree<'_> {
    fn object_name(&self, file: usize, ending: &[u8]) -> Name {
        Name::new(&[&self.source.files[file].name, ending].concat()).expect("source names are short")
    }

    /// The files in `dir` that a build compiles.
    fn compiled(&self, dir: usize) -> impl Iterator<Item = usize> + use<> {
        let Range { start, end } = self.source.dirs[dir].files;
        (start.next_multiple_of(FILES_PER_OBJECT)..end).step_by(FILES_PER_OBJECT)
    }

    fn entries(&self, dir: usize) -> Vec<(Name, Ino)> {
        let Source { dirs, files } = self.source;
        let sources = dirs[dir].files.clone().map(|file| (files[file].name.clone(), self.files[file]));
        let subdirs = dirs[dir].subdirs.iter();
        let subdirs =
            subdirs.filter_map(|&subdir| Some((dirs[subdir].name.clone(), *self.dirs.get(subdir)?)));
        let objects = self.compiled(dir).filter_map(|file| {
            let ino = *self.objects.get(file / FILES_PER_OBJECT)?;
            Some((self.object_name(file, b".o"), ino))
        });
        let imports = self.imports.files.iter().filter(|_| dir == 0).cloned();
        let mut entries: Vec<_> = sources.chain(subdirs).chain(objects).chain(imports).collect();
        entries.sort();
        entries
    }
}

pub(super) struct Builder {
    session: Session,
    farm: Arc<Farm>,
    id: u64,
    rng: Rng,
    job: Name,
    scratch: Scratch,
    counts: Counts,
    progress: Progress,
    /// When the job began, while it is the first whole one.
    timed_since: Option<Instant>,
    /// In the phases that have ended, of all jobs.
    waited: Waited,
    /// With a capped rate, when the changes made so far should have taken until.
    paced: Instant,
}

impl Builder {
    pub(super) fn new(session: Session, farm: Arc<Farm>, id: u64) -> Builder {
        let mut rng = Rng::with_seed(farm.seed.rotate_left(32) ^ id).fork();
        let (scratch, paced) = (Scratch::new(rng.fork()), farm.start);
        let (job, counts, timed_since, waited) = Default::default();
        let progress = Progress { worker: id, phases: Vec::new() };
        Builder { session, farm, id, rng, job, scratch, counts, progress, timed_since, waited, paced }
    }

    pub(super) async fn work(mut self) -> WorkerResult {
        let farm = self.farm.clone();
        let stagger = (farm.end.since(farm.start) / 20).min(Duration::from_secs(2));
        self.session.sleep_until(farm.start + stagger.mul_f64(self.rng.f64())).await;
        let began = self.session.recently();
        self.session.take_waited();
        for number in 0.. {
            let age = self.session.recently().since(farm.start) * farm.ageing;
            let checkout = farm.projects.check_out(age, &mut self.rng);
            let source = checkout.source();
            let is_cut = number == 0 && !farm.once;
            let dirs = if is_cut { self.rng.usize(1..=source.dirs.len()) } else { source.dirs.len() };
            self.timed_since = (number == u64::from(!farm.once)).then(|| self.session.recently());
            self.job = name(format_args!("job{}.{number}", self.id));
            match self.run_job(checkout, dirs).await {
                Ok(()) => {
                    self.counts.jobs += 1;
                    self.counts.workers_with_a_whole_job |= u64::from(!is_cut);
                }
                Err(Fault::TimeUp) => break,
                Err(fault) => self.recover(fault).await,
            }
            if farm.once || farm.has_ended(self.session.recently()) {
                break;
            }
        }
        self.session.report(self.session.sync().await);
        let Scratch { changes: scratch_changes, imports, .. } = self.scratch;
        let counts = Counts { scratch_changes, imports, ..self.counts };
        let stint = Stint {
            worker: self.id,
            lasted: self.session.recently().since(began),
            changes: counts.private_changes + scratch_changes,
            jobs: counts.jobs,
            waited: waits::total([&self.waited, &self.session.take_waited()]),
        };
        WorkerResult { counts, progress: self.progress, stint, job: self.job, temps: self.scratch.abandon() }
    }

    /// Gives up on a job. What it leaves behind goes with the workspace.
    async fn recover(&mut self, fault: Fault) {
        self.session.give_up(fault).await;
        self.scratch.abandon();
        self.session.sleep_until(self.session.recently() + Duration::from_millis(100)).await;
    }

    async fn run_job(&mut self, checkout: Checkout<'_>, dirs: usize) -> Result<(), Fault> {
        let (source, root) = (checkout.source(), self.make_job_dir().await?);
        let mut tree = Tree {
            source,
            checkout,
            dirs: vec![root],
            files: Vec::with_capacity(source.files.len()),
            objects: Vec::new(),
            imports: Imports { dir: root, files: Vec::new() },
        };
        self.unpack(&mut tree, dirs).await?;
        self.end_phase();
        // Half the samples are read while changes are still unsaved, which is the harder case.
        let inspect_early = self.rng.bool();
        if inspect_early {
            self.be_inspected(&tree).await?;
        }
        self.session.sync().await?;
        self.end_phase();
        self.build(&mut tree).await?;
        self.end_phase();
        if !inspect_early {
            self.be_inspected(&tree).await?;
        }
        self.remove(tree).await?;
        self.end_phase();
        self.session.sync().await?;
        self.end_phase();
        Ok(())
    }

    fn end_phase(&mut self) {
        let waited = self.session.take_waited();
        self.waited = waits::total([&self.waited, &waited]);
        if let Some(began) = self.timed_since {
            self.progress.phases.push(Phase { ended: self.session.recently().since(began), waited });
        }
    }

    async fn make_job_dir(&mut self) -> Result<Ino, Fault> {
        self.counts.private_changes += 1;
        let Some(scheduler) = &self.farm.scheduler else {
            return self.session.in_shared_dir(self.session.mkdir(self.farm.jobs, &self.job)).await;
        };
        let (answer, answered) = async_channel::bounded(1);
        scheduler.send((self.job.clone(), answer)).await.map_err(|_| Fault::TimeUp)?;
        let ino = answered.recv().await.map_err(|_| Fault::TimeUp)??;
        self.session.expect_entry(self.farm.jobs, &self.job, ino).await.map(|_| ino)
    }

    async fn unpack(&mut self, tree: &mut Tree<'_>, dirs: usize) -> Result<(), Fault> {
        let source = tree.source;
        for (index, dir) in source.dirs[..dirs].iter().enumerate() {
            if index > 0 {
                tree.dirs.push(self.session.mkdir(tree.dirs[dir.parent], &dir.name).await?);
                self.changed(1, Some(&mut tree.imports)).await?;
            }
            for file in dir.files.clone() {
                let (name, contents) = (&source.files[file].name, tree.checkout.contents(file));
                tree.files.push(self.session.extract(tree.dirs[index], name, contents, SOURCE_MTIME).await?);
                self.counts.unpacked.note(tree.checkout, file);
                self.changed(1, Some(&mut tree.imports)).await?;
            }
        }
        Ok(())
    }

    async fn build(&mut self, tree: &mut Tree<'_>) -> Result<(), Fault> {
        for dir in 0..tree.dirs.len() {
            for file in tree.compiled(dir) {
                self.compile(tree, dir, file).await?;
                self.changed(4, Some(&mut tree.imports)).await?;
            }
        }
        Ok(())
    }

    /// Reads a source and its includes, writes two temporary files, and renames one of them into place.
    async fn compile(&mut self, tree: &mut Tree<'_>, dir: usize, file: usize) -> Result<(), Fault> {
        let (session, source, here) = (&self.session, tree.source, tree.dirs[dir]);
        let includes = (1..INCLUDES).map(|_| self.rng.usize(..tree.files.len()));
        for read in includes.chain([file]) {
            let home = source.dirs.partition_point(|dir| dir.files.end <= read);
            session.expect_absent(here, &tree.object_name(read, b".gch")).await?;
            session.expect_entry(tree.dirs[home], &source.files[read].name, tree.files[read]).await?;
            session.expect_contents(tree.files[read], tree.checkout.contents(read)).await?;
        }
        let [object, temp, depends] =
            [".o", ".o.tmp", ".d"].map(|end| tree.object_name(file, end.as_bytes()));
        session.expect_absent(here, &object).await?;
        session.create(here, &depends, self.farm.filling.temp_file()).await?;
        tree.objects.push(session.create(here, &temp, tree.checkout.output(file)).await?);
        session.rename((here, &temp), (here, &object)).await?;
        session.unlink(here, &depends).await
    }

    /// As `rm -r` does: lists each directory, which must be just as the model has it, and empties it.
    async fn remove(&mut self, mut tree: Tree<'_>) -> Result<(), Fault> {
        for dir in (0..tree.dirs.len()).rev() {
            let entries = tree.entries(dir);
            self.session.expect_listing(tree.dirs[dir], &entries).await?;
            for (name, _) in &entries {
                self.session.unlink(tree.dirs[dir], name).await?;
                self.changed(1, (dir > 0).then_some(&mut tree.imports)).await?;
            }
            tree.dirs.pop();
            match &tree.source.dirs[dir] {
                _ if dir == 0 => self.session.rmdir(self.farm.jobs, &self.job).await?,
                source => self.session.rmdir(tree.dirs[source.parent], &source.name).await?,
            }
            self.changed(1, (dir > 0).then_some(&mut tree.imports)).await?;
        }
        Ok(())
    }

    /// Has another session check one directory, unless they are all busy.
    async fn be_inspected(&mut self, tree: &Tree<'_>) -> Result<(), Fault> {
        let Source { dirs, files } = tree.source;
        let dir = self.rng.usize(..tree.dirs.len());
        let ancestry = std::iter::successors(Some(dir), |&dir| (dir > 0).then_some(dirs[dir].parent));
        let name_of = |dir: usize| if dir == 0 { &self.job } else { &dirs[dir].name };
        let mut path: Vec<_> = ancestry.map(|dir| (name_of(dir).clone(), tree.dirs[dir])).collect();
        path.reverse();
        let file = self.rng.choice(dirs[dir].files.clone());
        let file =
            file.map(|file| (files[file].name.clone(), tree.files[file], tree.checkout.contents(file)));
        let object = self.rng.choice(tree.compiled(dir).collect::<Vec<_>>());
        let object = object
            .and_then(|file| Some((*tree.objects.get(file / FILES_PER_OBJECT)?, tree.checkout.output(file))));
        let (finding, found) = async_channel::bounded(1);
        let sample = Sample { path, entries: tree.entries(dir), file, object, finding };
        if self.farm.inspectors.try_send(sample).is_ok() {
            found.recv().await.map_err(|_| Fault::TimeUp)??;
            self.counts.samples += 1;
        }
        Ok(())
    }

    /// Follows changes in the job's own tree: makes the scratch directories' share, and keeps to the rate and the time limit.
    async fn changed(&mut self, count: u64, mut imports: Option<&mut Imports>) -> Result<(), Fault> {
        let Builder { session, farm, scratch, job, .. } = self;
        self.counts.private_changes += count;
        let (private_changes, mut made) = (self.counts.private_changes, count);
        while scratch.is_due(&farm.scratch, private_changes) {
            let change = scratch.change(session, &farm.scratch, job, private_changes, imports.as_deref_mut());
            session.in_shared_dir(change).await?;
            made += 1;
        }
        session.step().await;
        let now = session.recently();
        if let Some(rate) = farm.rate {
            // Time lost to a stall is not made up for, or the rate after a failure would be flattered.
            let forgiven = Instant(now.0.saturating_sub(2 * PACE.as_nanos() as u64));
            self.paced = self.paced.max(forgiven) + Duration::from_secs(made) / rate.get();
            if self.paced.since(now) > PACE {
                session.sleep_until(self.paced.min(farm.end)).await;
            }
        }
        if farm.has_ended(session.recently()) { Err(Fault::TimeUp) } else { Ok(()) }
    }
}
