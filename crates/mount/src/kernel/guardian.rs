//! Ends the connection if the daemon is killed.
//!
//! The kernel does that by itself once `/dev/fuse` is closed. But a thread that is dropping pages waits for one that is
//! being read, and on older kernels no signal ends that wait. The read waits for an answer from the dead daemon, and the
//! descriptor stays open as long as the thread lives. Only another process can break that circle. A shell is enough.
//! It must outlive the daemon, so it leaves that one's process group and cgroup.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use rustix::fs::{Mode, OFlags, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Signal, set_parent_process_death_signal};

/// `read` ends at the signal, or when we close the pipe. The empty line says that the signal would no longer kill the shell.
const SCRIPT: &str = "trap '' HUP INT TERM; trap 'echo 1; exit' USR1; echo >&2; read -r _; echo 1";
/// Where the top of the cgroups of version 2 is: alone, or beside those of version 1. To mount it anew would reset its options.
const TOP_CGROUP: [&str; 2] = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"];

/// A write to it aborts the connection that has this number.
pub(crate) fn open_switch(connection: u32) -> Result<OwnedFd> {
    // A private mount, since not every system has one at /sys/fs/fuse/connections.
    let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let controls = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    let switch = format!("{connection}/abort");
    Ok(openat(controls, switch, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Aborts the connection when it is dropped, or when the thread that started it dies.
pub(super) struct Guardian(Child);

impl Guardian {
    /// `connection` is the kernel's number for it.
    pub(super) fn start(connection: u32) -> Result<Guardian> {
        let guardian = Guardian::with_switch(open_switch(connection)?)?;
        // A container may allow no other.
        guardian
            .move_to_top_cgroup()
            .unwrap_or_else(|error| tracing::debug!(%error, "the guardian stays in this cgroup"));
        Ok(guardian)
    }

    #[allow(unsafe_code)]
    fn with_switch(switch: OwnedFd) -> Result<Guardian> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", SCRIPT, "deputy-guardian"]).current_dir("/").process_group(0);
        shell.stdin(Stdio::piped()).stdout(switch).stderr(Stdio::piped());
        let ask_for_signal = || set_parent_process_death_signal(Some(Signal::USR1)).map_err(io::Error::from);
        // SAFETY: one system call, which neither allocates nor locks.
        unsafe { shell.pre_exec(ask_for_signal) };
        let mut guardian = Guardian(shell.spawn()?);
        guardian.0.stderr.as_mut().expect("it is piped").read_exact(&mut [0])?;
        Ok(guardian)
    }

    fn move_to_top_cgroup(&self) -> io::Result<()> {
        // Even a move that changes nothing holds up the machine's forks for a moment.
        if fs::read("/proc/self/cgroup")?.ends_with(b"0::/\n") {
            return Ok(());
        }
        let open = |top| File::options().write(true).open(format!("{top}/cgroup.procs"));
        open(TOP_CGROUP[0]).or_else(|_| open(TOP_CGROUP[1]))?.write_all(self.0.id().to_string().as_bytes())
    }
}

impl Drop for Guardian {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        if let Err(error) = self.0.wait() {
            tracing::warn!(%error, "cannot wait for the guardian");
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{Pid, kill_process};

    use super::*;

    #[test]
    fn a_guardian_aborts_the_connection_of_a_daemon_that_dies_just_after_starting_it() {
        let (written, switch) = io::pipe().unwrap();
        let guardian = Guardian::with_switch(switch.into()).unwrap();
        kill_process(Pid::from_child(&guardian.0), Signal::USR1).unwrap();
        drop(guardian);
        assert!(io::read_to_string(written).unwrap().starts_with("1\n"));
    }
}
