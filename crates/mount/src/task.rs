//! What can be found out about the thread that made a request.

use std::time::Duration;
use std::{fs, thread};

use deputy_kernel_cache::Tid;
use procfs::process::Process;
use rustix::thread::CapabilitySet;

/// A thread's id. The kernel gives 0 for one outside our process namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

/// Words in the names of the kernel's functions in which a thread can sleep while it files a reply: for a page's lock, or
/// for memory. Other sleeps must not count, since they may last until the mount answers somebody else.
const FILING_WAITS: [&str; 4] = ["folio", "page", "reclaim", "congestion"];

const NAME_MAKERS: &[libc::c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mknod,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_symlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_link,
    libc::SYS_renameat,
    libc::SYS_renameat2,
    libc::SYS_mkdirat,
    libc::SYS_mknodat,
    libc::SYS_symlinkat,
    libc::SYS_linkat,
    libc::SYS_bind,
];
const MAX_LOOKS: u32 = 4;
const LOOK_INTERVAL: Duration = Duration::from_micros(50);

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

    /// For a thread that waits for a lookup. The kernel names its system call only once it has gone to sleep.
    pub(crate) fn is_making_name(self) -> bool {
        for _ in 0..MAX_LOOKS {
            match self.call().and_then(|call| call.split(' ').next()?.parse().ok()) {
                Some(number) => return NAME_MAKERS.contains(&number),
                None => thread::sleep(LOOK_INTERVAL),
            }
        }
        false
    }

    /// The number and arguments of its system call, or nothing if it is running. It is empty if they can't be read.
    pub(crate) fn call(self) -> Option<String> {
        let call = fs::read_to_string(format!("/proc/{0}/task/{0}/syscall", self.0)).unwrap_or_default();
        Some(call).filter(|call| !call.starts_with("running"))
    }

    /// As `ps` shows it.
    pub(crate) fn state(self) -> Option<char> {
        // A thread's name comes first, with its line breaks escaped. It need not be UTF-8.
        let status = fs::read(format!("/proc/{0}/task/{0}/status", self.0)).ok()?;
        String::from_utf8_lossy(&status).split_once("\nState:\t")?.1.chars().next()
    }

    /// How long it has run, unless it has gone, or sleeps as no thread does that is filing a reply.
    pub(crate) fn run_time(self) -> Option<Duration> {
        let process = self.process()?;
        let waits_for_memory =
            || process.wchan().is_ok_and(|at| FILING_WAITS.iter().any(|it| at.contains(it)));
        let state = self.state()?;
        (state == 'R' || state == 'D' && waits_for_memory()).then(|| self.time_on_core())?
    }

    pub(crate) fn time_on_core(self) -> Option<Duration> {
        let process = self.process()?;
        if let Ok(schedule) = process.schedstat() {
            return Some(Duration::from_nanos(schedule.sum_exec_runtime));
        }
        let stat = process.stat().ok()?;
        Some(Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second()))
    }

    /// The core that it last ran on.
    ///
    /// This waits for a task in `exec`, which may be waiting for the mount.
    pub(crate) fn core(self) -> Option<usize> {
        self.process()?.stat().ok()?.processor?.try_into().ok()
    }

    fn process(self) -> Option<Process> {
        Process::new_with_root(format!("/proc/{0}/task/{0}", self.0).into()).ok()
    }
}
