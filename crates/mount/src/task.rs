//! What can be found out about the thread that made a request.

use std::fs::{self, DirEntry};
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use deputy_kernel_cache::Tid;
use deputy_proto::Ino;
use procfs::process::Process;
use rustix::fs::{Mode, OFlags, open};
use rustix::thread::CapabilitySet;

use crate::kernel::DeviceNumber;

/// A thread's id. The kernel gives 0 for one outside our process namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Task(pub(crate) u32);

/// Signals that by default do nothing, or only stop the process.
const HARMLESS: [i32; 8] = [
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGURG,
    libc::SIGWINCH,
    libc::SIGSTOP,
    libc::SIGTSTP,
    libc::SIGTTIN,
    libc::SIGTTOU,
];

/// A thread that has run for this long since its reply was sent has put it into the kernel's cache.
const CACHING_TIME: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_micros(200);

/// Sending a reply wakes its thread. Once that sleeps again, or has run for a while, it has cached the reply.
pub(crate) fn await_recipients(threads: &[Tid], patience: Duration) {
    let (tasks, began) = (threads.iter().map(|&thread| Task::from(thread)), Instant::now());
    let mut busy: Vec<_> = tasks.filter_map(|task| Some((task, task.busy_time()?))).collect();
    while !busy.is_empty() && began.elapsed() < patience {
        std::thread::sleep(POLL_INTERVAL);
        busy.retain(|&(task, before)| task.busy_time().is_some_and(|time| time < before + CACHING_TIME));
    }
}

impl From<Tid> for Task {
    fn from(thread: Tid) -> Task {
        Task(thread.0)
    }
}

impl Task {
    pub(crate) fn is_visible(self) -> bool {
        self.0 != 0
    }

    /// Whether a signal waits for it that will end it.
    pub(crate) fn is_dying(self) -> bool {
        let Some(status) = self.process().and_then(|process| process.status().ok()) else {
            // Nothing can be learnt of it, and an early EINTR is better than an unkillable process.
            return true;
        };
        let harmless = HARMLESS.iter().fold(0, |set, signal| set | 1 << (signal - 1));
        (status.sigpnd | status.shdpnd) & !(status.sigblk | status.sigign | status.sigcgt | harmless) != 0
    }

    /// Whether it is root with `CAP_FSETID`. Anybody can have the capability in a user namespace of their own.
    pub(crate) fn may_keep_privileges(self, uid: u32) -> bool {
        let status = || self.process()?.status().ok();
        uid == 0 && status().is_none_or(|status| status.capeff & CapabilitySet::FSETID.bits() != 0)
    }

    /// Whether it may keep any privilege, or `gid` is among its supplementary groups.
    pub(crate) fn may_keep_setgid(self, uid: u32, gid: u32) -> bool {
        let status = || self.process()?.status().ok();
        self.may_keep_privileges(uid) || status().is_some_and(|status| status.groups.contains(&gid))
    }

    /// An exiting thread gives up its memory before it closes its files.
    pub(crate) fn is_exiting(self) -> bool {
        self.process().and_then(|process| process.status().ok()).is_some_and(|status| status.vmsize.is_none())
    }

    /// How long it has run, unless it is asleep, stopped or gone.
    ///
    /// Not for the serving thread: this waits for a task in `exec`, which may be waiting for the mount.
    pub(crate) fn busy_time(self) -> Option<Duration> {
        self.process()?.stat().ok().filter(|stat| matches!(stat.state, 'R' | 'D'))?;
        self.run_time()
    }

    /// The core that it last ran on. Waits as [`busy_time`](Self::busy_time) does.
    pub(crate) fn core(self) -> Option<usize> {
        self.process()?.stat().ok()?.processor?.try_into().ok()
    }

    /// An `O_PATH` descriptor for one of its open files. Waits as [`busy_time`](Self::busy_time) does.
    pub(crate) fn find_open_file(self, device: DeviceNumber, ino: Ino) -> Option<OwnedFd> {
        let (dir, line) =
            (PathBuf::from(format!("/proc/{0}/task/{0}", self.0)), format!("\nino:\t{}\n", ino.0));
        // Its other files may be on a file system that hangs, so they are not touched.
        let has_number =
            |info: &DirEntry| fs::read_to_string(info.path()).is_ok_and(|info| info.contains(&line));
        let link = |info: DirEntry| dir.join("fd").join(info.file_name());
        let links = fs::read_dir(dir.join("fdinfo")).ok()?.flatten().filter(has_number).map(link);
        let mut files = links.flat_map(|link| open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()));
        files.find(|file| DeviceNumber::of_file(file.as_fd()) == Ok(device))
    }

    fn run_time(self) -> Option<Duration> {
        let process = self.process()?;
        if let Ok(schedule) = process.schedstat() {
            return Some(Duration::from_nanos(schedule.sum_exec_runtime));
        }
        let stat = process.stat().ok()?;
        Some(Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second()))
    }

    fn process(self) -> Option<Process> {
        Process::new_with_root(format!("/proc/{0}/task/{0}", self.0).into()).ok()
    }
}
