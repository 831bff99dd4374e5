//! What can be found out about the thread that made a request.

use std::fs;
use std::time::Duration;

use deputy_client::Author;
use procfs::process::Process;

/// A thread's id. The kernel gives 0 for one outside our process namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Task(pub(crate) u32);

pub(crate) enum Activity {
    /// Awake, having run for this long in all. It may be inside any call.
    Running(Duration),
    /// Asleep inside a rename.
    Renaming,
    /// Asleep somewhere else, or gone.
    Elsewhere,
}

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

const RENAMES: &[libc::c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    libc::SYS_renameat,
    libc::SYS_renameat2,
];

impl Task {
    pub(crate) fn is_visible(self) -> bool {
        self.0 != 0
    }

    /// Its process session. Asked each time, since a process may start a new one at any moment.
    #[allow(unsafe_code)]
    pub(crate) fn author(self) -> Author {
        // SAFETY: no memory is passed. rustix's wrapper can't return the 0 that kernel threads have.
        let session = if self.is_visible() { unsafe { libc::getsid(self.0.cast_signed()) } } else { 0 };
        Author(session.try_into().unwrap_or(0))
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

    /// Whether it sleeps as one does for a kernel lock, not for an answer.
    /// Waits as [`busy_time`](Self::busy_time) does.
    pub(crate) fn is_blocked(self) -> bool {
        self.process().and_then(|process| process.stat().ok()).is_some_and(|stat| stat.state == 'D')
    }

    /// Waits as [`busy_time`](Self::busy_time) does.
    pub(crate) fn activity(self) -> Activity {
        // One read decides, since the thread may fall asleep or wake between two.
        let call = fs::read_to_string(format!("/proc/{}/syscall", self.0)).unwrap_or_default();
        match call.split_whitespace().next().unwrap_or_default() {
            "running" => Activity::Running(self.run_time().unwrap_or_default()),
            number if number.parse().is_ok_and(|number| RENAMES.contains(&number)) => Activity::Renaming,
            _ => Activity::Elsewhere,
        }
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
