//! What every role shares: pace, fresh names, descriptors kept open, and getting over trouble.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Context;
use rustix::fs::{Mode, OFlags};

use super::calls::{Answer, Calls, Open, Trouble};
use super::contents::cell_size;
use super::cue::{Cue, Prompter};
use super::plan::{Plan, ROUND};
use super::shift::Shift;
use crate::record::{Actor, CELLS, Kind, MILLISECOND, Name, Role, SECOND, Stamp, Time};

/// How many files an actor keeps open while it does other things, and others remove them.
const MOST_HELD: usize = 6;
/// An actor runs at full speed until it is about this far ahead of its rate, as real tools come in bursts.
const BURST: i64 = 150 * MILLISECOND;

pub(super) type Step = Result<(), Trouble>;

pub(super) struct Acting {
    pub actor: Actor,
    pub plan: Plan,
    pub calls: Calls,
    pub rng: fastrand::Rng,
    base: Open,
    base_path: PathBuf,
    mountpoint: PathBuf,
    shift: Shift,
    prompter: Option<Prompter>,
    held: Vec<Open>,
    serial: u32,
    /// When the calls that have been counted so far are due.
    due: (Time, u64),
}

impl Acting {
    pub(super) fn new(
        actor: Actor,
        plan: Plan,
        base_path: PathBuf,
        calls: Calls,
        shift: Shift,
    ) -> anyhow::Result<Acting> {
        let base = open_base(&base_path).with_context(|| format!("cannot open {}", base_path.display()))?;
        let mountpoint = mountpoint_of(&base_path)?;
        let prompter = plan.cues.as_deref().map(|name| Prompter::connect(name, actor.worker)).transpose()?;
        let rng = fastrand::Rng::with_seed(plan.seed ^ u64::from(actor.number()) << 40);
        let due = (plan.start(), 0);
        Ok(Acting {
            actor,
            plan,
            calls,
            rng,
            base,
            base_path,
            mountpoint,
            shift,
            prompter,
            held: Vec::new(),
            serial: 0,
            due,
        })
    }

    pub(super) fn run(mut self) -> anyhow::Result<()> {
        if self.actor.role == Role::Auditor {
            (0..=self.plan.last_round()).for_each(|round| self.audit(round, false));
        } else {
            if !matches!(self.actor.role, Role::Prober | Role::Onlooker) {
                self.sleep_until(self.plan.start());
            }
            let (mut audited, base) = (0, self.base_path.clone());
            while self.is_on() {
                // An onlooker's one job never ends, and changes nothing.
                if self.actor.role != Role::Onlooker {
                    self.shift.begin_job();
                }
                let outcome = match self.actor.role {
                    Role::Visitor => self.audit_or_visit(&mut audited),
                    Role::Prober => self.probe(&base),
                    Role::Onlooker => self.look_on(&base),
                    _ => self.job(),
                };
                let nap_end = self.plan.nap_end(self.actor.worker, self.calls.clock.now());
                if outcome.is_err() || nap_end.is_some() {
                    self.recover();
                }
                nap_end.into_iter().for_each(|end| self.sleep_until(end));
                // An onlooker has not paced its calls, of which it makes more the more shards there are.
                if self.is_on() {
                    self.pace();
                }
            }
        }
        self.recover();
        self.calls.finish().context("cannot write the record")
    }

    pub(super) fn is_on(&self) -> bool {
        self.calls.clock.now() < self.plan.end() && self.calls.can_record()
    }

    pub(super) fn round(&self) -> u32 {
        (((self.calls.clock.now() - self.plan.start()).max(0) / ROUND) as u32).min(self.plan.last_round())
    }

    pub(super) fn pace(&mut self) {
        let now = self.calls.clock.now();
        let owed = (self.calls.count - self.due.1) as i64 * SECOND / i64::from(self.plan.rate);
        self.due = ((self.due.0 + owed).max(now - BURST), self.calls.count);
        if self.due.0 - now > BURST {
            let early = self.rng.i64(0..BURST);
            self.sleep_until(self.due.0 - early);
        }
    }

    pub(super) fn sleep_until(&self, time: Time) {
        sleep(Duration::from_nanos((time - self.calls.clock.now()).max(0) as u64));
    }

    pub(super) fn cue(&self, cue: Cue) {
        if let Some(prompter) = &self.prompter {
            prompter.give(cue);
        }
    }

    pub(super) fn one_in(&mut self, many: u32) -> bool {
        self.rng.u32(..many) == 0
    }

    pub(super) fn own_name(&mut self) -> Name {
        self.serial += 1;
        Name::Own { actor: self.actor.number(), serial: self.serial }
    }

    pub(super) fn random_name(&mut self) -> Name {
        self.serial += 1;
        Name::Random { actor: self.actor.number(), serial: self.serial }
    }

    pub(super) fn open_round(&mut self, round: u32) -> Answer<Open> {
        self.calls.open(&self.base, Name::Round(round), Kind::Directory)
    }

    pub(super) fn enter_round(&mut self) -> Answer<Open> {
        let name = Name::Round(self.round());
        enter(&mut self.calls, &self.base, name)
    }

    pub(super) fn syncfs(&mut self) -> Step {
        let round = self.round();
        self.calls.syncfs(&self.base, round)?;
        self.cue(Cue::Synced);
        Ok(())
    }

    pub(super) fn fsync(&mut self, open: &Open) -> Step {
        self.calls.fsync(open)?;
        self.cue(Cue::Synced);
        Ok(())
    }

    /// Gives a new file its first contents. Some files get the same as many others, so that the cluster shares them.
    pub(super) fn fill(&mut self, file: &Open) -> Step {
        let common = self.one_in(3).then(|| self.common_stamp());
        for cell in 0..[0, 1, 1, 1, 1, 2, 2, CELLS as u8][self.rng.usize(..8)] {
            match common {
                Some(stamp) => self.calls.write_stamp(file, cell, stamp, None)?,
                None => self.calls.write(file, cell, None)?,
            };
        }
        self.cue(Cue::Changed);
        if self.one_in(25) { self.fsync(file) } else { Ok(()) }
    }

    /// There is a new edition every second. Now and then an old one is taken, whose pack may be on its way out.
    fn common_stamp(&mut self) -> Stamp {
        let oldest = if self.one_in(8) { 20 } else { 1 };
        let latest = (self.calls.clock.now().0 / SECOND) as u32;
        Stamp::common(latest - self.rng.u32(..=oldest))
    }

    pub(super) fn change(&mut self, file: &Open) -> Step {
        match self.rng.u8(..6) {
            0 => self.calls.truncate(file, self.rng.u8(..=CELLS as u8))?,
            1 => self.calls.chmod(file, self.rng.u8(1..0o100))?,
            2 => self.calls.touch(file, self.rng.u8(1..))?,
            _ => self.calls.write(file, self.rng.u8(..CELLS as u8), None)?,
        };
        self.cue(Cue::Changed);
        if self.one_in(15) { self.fsync(file) } else { Ok(()) }
    }

    /// Closes the file, now or much later.
    pub(super) fn put_down(&mut self, mut file: Open) -> Step {
        if self.one_in(6) {
            self.held.push(file);
            if self.held.len() <= MOST_HELD {
                return Ok(());
            }
            file = self.held.remove(0);
        }
        self.calls.close(file).map(drop)
    }

    pub(super) fn use_held_file(&mut self) -> Step {
        let Some(index) = self.rng.choice(0..self.held.len()) else { return Ok(()) };
        let file = self.held.remove(index);
        let looked = self.calls.cached_size(&file, cell_size(file.ino)).map(drop);
        let outcome = match self.rng.u8(..4) {
            0 => self.change(&file),
            1 => self.calls.fstat(&file).map(drop),
            _ => self.calls.read(&file).map(drop),
        };
        self.held.insert(index, file);
        looked.and(outcome)
    }

    /// Ends the job, and syncs until that succeeds, on a new mount if need be. The judge then knows which changes are
    /// in doubt.
    ///
    /// A loss is left open for a while, in which no job may be told that all is well.
    pub(super) fn recover(&mut self) {
        self.shift.leave();
        while self.calls.can_record() && self.syncfs().is_err() {
            if !self.calls.mount_died {
                sleep(Duration::from_millis(self.rng.u64(..600)));
                self.accept_loss();
            }
            while self.calls.mount_died {
                self.held.clear();
                // Between two mounts the path leads to an empty directory, and this fails.
                match open_base(&self.base_path) {
                    Ok(base) => (self.base, self.calls.mount_died) = (base, false),
                    Err(_) => sleep(Duration::from_millis(50)),
                }
            }
        }
        // By now the mount knows of every loss, so these answers say whether the writes were lost.
        for file in std::mem::take(&mut self.held) {
            let _ = self.calls.close(file);
        }
    }

    /// Unless another process has done so meanwhile.
    fn accept_loss(&mut self) {
        self.shift.stop_jobs();
        if self.syncfs().is_err() && !self.calls.mount_died {
            let _ = self.calls.accept_loss(&self.mountpoint, self.round());
        }
        self.shift.leave();
    }

    /// For a step that tries again, as a new job.
    pub(super) fn recover_and_go_on(&mut self) {
        self.recover();
        self.shift.begin_job();
    }
}

/// Opens a directory that is made by whoever needs it first.
pub(super) fn enter(calls: &mut Calls, parent: &Open, name: Name) -> Answer<Open> {
    if let Some(dir) = calls.open(parent, name, Kind::Directory)? {
        return Ok(Some(dir));
    }
    calls.make(parent, name, Kind::Directory)?;
    calls.open(parent, name, Kind::Directory)
}

fn mountpoint_of(path: &Path) -> std::io::Result<PathBuf> {
    let path = path.canonicalize()?;
    let device = path.metadata()?.dev();
    let on_it = path.ancestors().take_while(|dir| dir.metadata().is_ok_and(|dir| dir.dev() == device));
    Ok(on_it.last().unwrap_or(&path).to_owned())
}

fn open_base(path: &Path) -> rustix::io::Result<Open> {
    Open::base(rustix::fs::open(path, OFlags::DIRECTORY, Mode::empty())?)
}
