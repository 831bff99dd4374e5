//! A whole run on one machine: start a cluster, load and harm it, heal it, read everything back, judge.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::faults::{Injector, StormKind, Storms};
use crate::jobs::Jobs;
use crate::judge::{History, Verdict, judge};
use crate::load::{Cues, Plan, ROUND, start_actor};
use crate::record::{Actor, Clock, Role, SECOND, Time, Worker, write_faults};
use crate::report::Report;
use crate::rig::{Rig, Size};

/// How often the last few rounds are judged while the run goes on.
const INTERIM_CHECK_EVERY: i64 = 30 * SECOND;
const ROUNDS_IN_INTERIM_CHECK: i64 = 8;
/// Once everything is healed, no actor may go this long without an answer.
const LONGEST_HANG: Duration = Duration::from_secs(60);
/// With an even seed, so that silent mounts are also evicted with nobody waiting for them.
const SHORT_RECONNECT_WINDOW: Duration = Duration::from_secs(45);

#[derive(clap::Args)]
pub(crate) struct RunArgs {
    /// Where the cluster runs; its logs and the records stay there
    #[arg(required = true)]
    dir: Option<PathBuf>,
    /// How long faults and load go on
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Fixes the faults and the load, though not how they interleave
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    size: Size,
    /// Calls a second by each of a mount's three processes, at most
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Only these kinds of storm, in place of all
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    storms: Vec<StormKind>,
    // Gains every violation of a run; nothing to measure. Off since the first is easiest to trace while the logs end
    // there. Turn it on for long soaks. See journal/decisions/testing/check.md.
    /// Run to the end after a violation
    #[arg(long)]
    keep_going: bool,
}

struct TestRun {
    dir: PathBuf,
    report: Report,
    plan: Plan,
    clock: Clock,
    rig: Rig,
    injector: Injector,
    actors: Vec<(Actor, Child)>,
    keep_going: bool,
    is_interrupted: Arc<AtomicBool>,
    /// Violations that are not in the records: crashes, hangs, and what `fsck` says.
    failures: Vec<String>,
}

pub(crate) fn run(args: &RunArgs, prepare_for_mounts: fn() -> std::io::Result<()>) -> anyhow::Result<()> {
    ensure!(
        rustix::process::geteuid().is_root(),
        "only root can make the mounts, disks and networks of a check"
    );
    prepare_for_mounts().context("cannot have syncfs reach the mounts")?;
    let dir = new_directory(args.dir.as_deref().context("no directory was given")?)?;
    let report = Report::create(&dir)?;
    report.keep_panics();
    report.keep(std::env::args().collect::<Vec<_>>().join(" "));
    run_in(dir, &report, args).inspect_err(|error| report.keep(format_args!("{error:#}")))
}

fn run_in(dir: PathBuf, report: &Report, args: &RunArgs) -> anyhow::Result<()> {
    let mut test_run = TestRun::new(dir, report.clone(), args)?;
    if let Err(error) = test_run.conduct(Storms::new(args.seed, args.size, &args.storms)) {
        test_run.failures.push(format!("{error:#}"));
    }
    test_run.failures.extend(test_run.rig.oversteps());
    let TestRun { dir, rig, injector, mut actors, failures, .. } = test_run;
    actors.iter_mut().for_each(|(_, child)| drop(child.kill()));
    // An actor that hangs in a call can die only once its mount has.
    let remains = rig.stop();
    actors.iter_mut().for_each(|(_, child)| drop(child.wait()));

    write_faults(&dir.join("faults.jsonl"), &injector.log)?;
    let verdict =
        History::read(&[dir.join("records")], 0, 0).map(|history| judge(&history, Some(&injector.log)));
    verdict.iter().for_each(|verdict| report.say(format_args!("\n{verdict}")));
    failures.iter().for_each(|failure| report.say(format_args!("FAILED: {failure}")));
    let failed = || {
        anyhow!(
            "the check failed with seed {}; its report, logs and disks are in {}",
            args.seed,
            dir.display()
        )
    };
    ensure!(failures.is_empty(), failed());
    let verdict = verdict?;
    ensure!(verdict.violations() == 0, failed());
    remains
        .iter()
        .try_for_each(|path| if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })?;
    verdict.ensure_no_open_miss()?;
    report.say(format_args!("Every promise held. Logs and records are in {}", dir.display()));
    Ok(())
}

impl TestRun {
    fn new(dir: PathBuf, report: Report, args: &RunArgs) -> anyhow::Result<TestRun> {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        let Size { servers, shards, mounts, .. } = args.size;
        let place = dir.display();
        report
            .say(format_args!("Starting {servers} servers, {shards} shards and {mounts} mounts in {place}"));
        let rig = Rig::start(&dir, args.size, args.seed.is_multiple_of(2).then_some(SHORT_RECONNECT_WINDOW))?;
        fs::create_dir(dir.join("records"))?;

        let (clock, cues) = (Clock::from_wall_clock(), format!("deputy-check-{}", std::process::id()));
        let injector = Injector::new(&rig, clock, Cues::listen(&cues)?);
        let RunArgs { seconds, seed, rate, keep_going, .. } = *args;
        let start = clock.now().seconds() as u32 + 1;
        let plan = Plan {
            workers: mounts,
            start,
            seconds,
            seed,
            rate,
            cues: Some(cues),
            clock_offset: clock.offset,
        };
        let (actors, failures) = Default::default();
        Ok(TestRun { dir, report, plan, clock, rig, injector, actors, keep_going, is_interrupted, failures })
    }

    fn conduct(&mut self, storms: Storms) -> anyhow::Result<()> {
        self.prepare()?;
        self.start_actors(Plan::roles)?;
        self.wait_until_actors_have_begun()?;
        let mut jobs = Jobs::start(&self.rig, &self.plan, self.clock);
        self.weather(storms)?;
        self.report.say("Healing everything");
        self.injector.heal_everything(&mut self.rig)?;
        self.wait_for_actors()?;
        jobs.wait(LONGEST_HANG)?;
        self.rig.wait_until_serving()?;

        self.report.say("Cutting all power, then reading everything back");
        self.injector.restart_everything(&mut self.rig)?;
        self.rig.wait_until_serving()?;
        self.start_actors(|_, _| &[Role::Auditor])?;
        self.wait_for_actors()?;
        let of_jobs = jobs.judge(&self.rig.mountpoint(2), &self.injector.log);
        for (summary, violations) in [of_jobs, crate::quotas::judge(&self.rig.machine(2))?] {
            self.report.say(summary);
            self.failures.extend(violations);
        }
        let (is_sound, findings) = self.rig.operator.fsck()?;
        ensure!(is_sound, "fsck:\n{findings}");
        self.report.say(self.rig.store.keys.check()?);
        self.report.say(self.rig.store.look_at_shared_packs());
        self.report.say(findings);
        Ok(())
    }

    /// In a thread, because a call on a mount can hang.
    fn prepare(&mut self) -> anyhow::Result<()> {
        let (plan, machine) = (self.plan.clone(), self.rig.machine(0));
        let (done, result) = std::sync::mpsc::channel();
        thread::spawn(move || {
            done.send(Jobs::prepare(&machine).and_then(|()| plan.prepare(&machine.mountpoint)))
        });
        result.recv_timeout(LONGEST_HANG).context("the first mkdir and syncfs hang")?
    }

    fn start_actors(&mut self, roles: fn(&Plan, Worker) -> &'static [Role]) -> anyhow::Result<()> {
        for worker in (0..self.plan.workers).map(Worker) {
            for &role in roles(&self.plan, worker) {
                let (actor, mountpoint) = (Actor { worker, role }, self.rig.mountpoint(worker.0));
                self.actors
                    .push((actor, start_actor(actor, &self.plan, &mountpoint, &self.dir.join("records"))?));
            }
        }
        Ok(())
    }

    /// An actor whose mount is killed before it has opened its directory would give up.
    fn wait_until_actors_have_begun(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + LONGEST_HANG;
        for (actor, child) in &mut self.actors {
            let (files, mountpoint) =
                (format!("/proc/{}/fd", child.id()), self.rig.mountpoint(actor.worker.0));
            let is_on_mount =
                |file: fs::DirEntry| fs::read_link(file.path()).is_ok_and(|it| it.starts_with(&mountpoint));
            while child.try_wait()?.is_none()
                && !fs::read_dir(&files).into_iter().flatten().flatten().any(is_on_mount)
            {
                ensure!(Instant::now() < deadline, "{actor} cannot open its directory");
                sleep(Duration::from_millis(5));
            }
        }
        Ok(())
    }

    fn weather(&mut self, mut storms: Storms) -> anyhow::Result<()> {
        let mut interim_check: Option<JoinHandle<anyhow::Result<Verdict>>> = None;
        let mut next_check = self.plan.start() + INTERIM_CHECK_EVERY;
        while self.clock.now() < self.plan.end() {
            self.look_after_nodes()?;
            if self.injector.is_calm() {
                self.rig.store.look_at_shared_packs();
                self.injector.begin(storms.draw());
            }
            self.injector.advance(&mut self.rig)?;
            if let Some(finished) = interim_check.take_if(|check| check.is_finished()) {
                self.tell_of(&finished.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)?;
            }
            if interim_check.is_none() && self.clock.now() >= next_check {
                interim_check = Some(self.start_interim_check(next_check)?);
                next_check = self.clock.now() + INTERIM_CHECK_EVERY;
            }
            sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    fn start_interim_check(&self, now: Time) -> anyhow::Result<JoinHandle<anyhow::Result<Verdict>>> {
        write_faults(&self.dir.join("faults.jsonl"), &self.injector.log)?;
        let first_round = ((now - self.plan.start()) / ROUND - ROUNDS_IN_INTERIM_CHECK).max(0) as u32;
        let (records, faults) = (self.dir.join("records"), self.injector.log.clone());
        Ok(thread::spawn(move || {
            Ok(judge(&History::read(&[records], 0, first_round)?.until(now), Some(&faults)))
        }))
    }

    fn tell_of(&mut self, verdict: &Verdict) -> anyhow::Result<()> {
        let seconds = (self.clock.now() - self.plan.start()) / SECOND;
        let (faults, calls, violations) = (self.injector.log.len(), verdict.calls(), verdict.violations());
        self.report.say(format_args!(
            "{seconds:>5} s: {faults} faults so far; {violations} violations in the last {calls} calls"
        ));
        match (violations, self.keep_going) {
            (0, _) => {}
            (_, true) => self.report.say(verdict),
            // The final verdict will be printed, but it may stop short of these if a process hangs.
            (_, false) => self.report.keep(verdict),
        }
        ensure!(violations == 0 || self.keep_going, "stopped at the first violation");
        Ok(())
    }

    fn look_after_nodes(&mut self) -> anyhow::Result<()> {
        ensure!(!self.is_interrupted.load(Relaxed), "interrupted");
        let Some((node, status)) = self.rig.find_crash() else { return Ok(()) };
        let log = fs::read_to_string(self.rig.log(node)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_words = lines[lines.len().saturating_sub(5)..].join("\n    ");
        let failure =
            format!("{node} ended by itself at {} with {status}:\n    {last_words}", self.clock.now());
        self.injector.restart_crashed(&mut self.rig, node)?;
        ensure!(self.keep_going, failure);
        self.report.say(&failure);
        self.failures.push(failure);
        sleep(Duration::from_secs(1));
        Ok(())
    }

    /// An actor's record grows with its answers, so one that stands still has hung.
    fn wait_for_actors(&mut self) -> anyhow::Result<()> {
        let began = std::time::SystemTime::now();
        while let Some((actor, child)) = self.actors.last_mut() {
            if let Some(status) = child.try_wait()? {
                ensure!(status.success(), "{actor} ended with {status}");
                self.actors.pop();
                continue;
            }
            let grown =
                fs::metadata(actor.record_in(&self.dir.join("records"))).and_then(|file| file.modified());
            let is_hung = grown.unwrap_or(began).max(began).elapsed().unwrap_or_default() > LONGEST_HANG;
            if is_hung || began.elapsed().unwrap_or_default() > 10 * LONGEST_HANG {
                let stack = fs::read_to_string(format!("/proc/{}/stack", child.id())).unwrap_or_default();
                bail!(
                    "no progress: {actor} hangs with every fault healed\n{stack}{}",
                    self.rig.operator.describe()
                );
            }
            self.look_after_nodes()?;
            sleep(Duration::from_millis(50));
        }
        Ok(())
    }
}

/// A new directory for each run, so that nothing is ever overwritten.
fn new_directory(parent: &Path) -> anyhow::Result<PathBuf> {
    let make = || {
        fs::create_dir_all(parent)?;
        let parent = parent.canonicalize()?;
        let dir = (1..).map(|number| parent.join(format!("run-{number}"))).find(|dir| !dir.exists());
        let dir = dir.unwrap_or(parent);
        fs::create_dir(&dir).map(|()| dir)
    };
    make().with_context(|| format!("cannot make a directory in {}", parent.display()))
}
