//! The session on a job's terminal.
//!
//! Its leader is a process between the supervisor and the command, since Ctrl-Z stops only a group with a parent in its session.
//! The leader reports the ids of the command and its first group, and then a byte for each stop. It leaves the command's status for the supervisor to reap.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use nix::sys::signal::{SigSet, SigmaskHow};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitId, WaitIdOptions, getpid, ioctl_tiocsctty, setpgid, setsid, waitid};
use rustix::termios::tcsetpgrp;

use crate::job::processes::die_with;

pub(in crate::job) struct Session {
    pub(super) terminal: OwnedFd,
    /// Those that are on root's terminal.
    pub(super) descriptors: Vec<RawFd>,
    pub(super) reports: PipeWriter,
}

pub(super) fn read_id(news: &mut PipeReader) -> io::Result<Pid> {
    let mut id = [0; _];
    news.read_exact(&mut id)?;
    Pid::from_raw(i32::from_ne_bytes(id)).ok_or(io::ErrorKind::InvalidData.into())
}

#[allow(unsafe_code)]
impl Session {
    /// Makes this new child of `supervisor` the leader, and returns its id in a further child. It neither allocates nor locks.
    pub(in crate::job) fn begin(&self, supervisor: Pid) -> io::Result<Pid> {
        let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
        die_with(supervisor)?;
        // Under its parent's name it would pass for a supervisor.
        rustix::thread::set_name(c"deputy-session")?;
        let leader = setsid()?;
        ioctl_tiocsctty(&self.terminal)?;
        for &number in &self.descriptors {
            // SAFETY: the descriptor has no owner, and stays open.
            nix::Error::result(unsafe { libc::dup2(self.terminal.as_raw_fd(), number) })?;
        }
        // A process that ends at once founds the group, which the command could not leave by `setsid` if it led it.
        let Some(group) = fork()? else { exit() };
        setpgid(Some(group), Some(group))?;
        // Or it might pass for one that has outlived the command. It keeps the group until it is reaped.
        waitid(WaitId::Pid(group), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        tcsetpgrp(&self.terminal, group)?;
        if let Some(command) = fork()? {
            let _ = self.lead(command);
            exit();
        }
        setpgid(None, Some(group))?;
        for id in [getpid(), group] {
            (&self.reports).write_all(&id.as_raw_pid().to_ne_bytes())?;
        }
        mask.thread_set_mask()?;
        Ok(leader)
    }

    fn lead(&self, command: Pid) -> io::Result<()> {
        // SAFETY: this process uses no others from now on, and drops none.
        unsafe { close_fds::close_open_fds(0, &[self.terminal.as_raw_fd(), self.reports.as_raw_fd()]) };
        let wait = |options| retry_on_intr(|| waitid(WaitId::Pid(command), WaitIdOptions::STOPPED | options));
        while wait(WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?.is_some_and(|it| it.stopped()) {
            if let Ok(Some(_)) = wait(WaitIdOptions::NOHANG) {
                (&self.reports).write_all(&[0])?;
            }
        }
        // A leader's end sends SIGHUP to the foreground.
        Ok(tcsetpgrp(&self.terminal, getpid())?)
    }
}

/// `None` in the child.
#[allow(unsafe_code)]
fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: this process has one thread, and the child makes only system calls.
    Ok(Pid::from_raw(nix::Error::result(unsafe { libc::fork() })?))
}

#[allow(unsafe_code)]
fn exit() -> ! {
    // SAFETY: it runs none of this program's code.
    unsafe { libc::_exit(0) }
}
