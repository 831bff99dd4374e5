//! The plan of a run: how long, how fast, and which roles on which mount.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::record::{Clock, Role, SECOND, Time, Worker};

pub(crate) const ROUND: i64 = 15 * SECOND;
const NAP: i64 = 10 * SECOND;

/// What all workers of one run must agree on.
#[derive(Clone, clap::Args)]
pub(crate) struct Plan {
    /// How many mounts share this directory (more than about 16 only fight)
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=32))]
    pub workers: u16,
    /// When the load begins, in seconds since 1970; it also names the run's directory
    #[arg(long)]
    pub start: u32,
    /// How long the load lasts
    #[arg(long, default_value_t = 60)]
    pub seconds: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Calls a second by each of a mount's three processes, at most
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The socket on which the injector listens for cues
    #[arg(long, hide = true)]
    pub cues: Option<String>,
    /// From the monotonic clock to the records' times, in nanoseconds
    #[arg(long, hide = true, default_value_t = Clock::from_wall_clock().offset)]
    pub clock_offset: i64,
}

impl Plan {
    pub(crate) fn start(&self) -> Time {
        Time(i64::from(self.start) * SECOND)
    }

    pub(crate) fn end(&self) -> Time {
        self.start() + i64::from(self.seconds) * SECOND
    }

    pub(crate) fn last_round(&self) -> u32 {
        ((self.end() - self.start() - 1) / ROUND) as u32
    }

    /// The processes that run on a mount while the load lasts.
    pub(crate) fn roles(&self, worker: Worker) -> &'static [Role] {
        use Role::*;
        match self.workers >= 2 && worker.0 % self.workers < 2 {
            true => &[Builder, Sharer, Visitor, Prober, Onlooker],
            false => &[Builder, Sharer, Visitor],
        }
    }

    /// If `worker` is to be idle now, until when. The last of five or more is, at the end of every other round. Those of its sessions
    /// that hold nothing then go quiet, while faults and other mounts go on.
    pub(super) fn nap_end(&self, worker: Worker, now: Time) -> Option<Time> {
        let left = 2 * ROUND - (now - self.start()) % (2 * ROUND);
        let is_napper = self.workers >= 5 && worker.0 % self.workers == self.workers - 1;
        (is_napper && left <= NAP).then(|| self.end().min(now + left))
    }

    pub(super) fn base(&self, dir: &Path) -> PathBuf {
        dir.join(format!("check-{}", self.start))
    }

    /// Makes the run's directory and saves it, so that actors can tell a live mount by finding it.
    pub(crate) fn prepare(&self, dir: &Path) -> anyhow::Result<()> {
        let base = self.base(dir);
        fs::create_dir_all(&base)
            .and_then(|()| Ok(rustix::fs::syncfs(File::open(&base)?)?))
            .with_context(|| format!("cannot make {}", base.display()))
    }
}
