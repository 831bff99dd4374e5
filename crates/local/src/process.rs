//! Starting a node, and telling later whether it still lives.
//!
//! A process id proves nothing: it may be a zombie's, or have been reused. So a node is started with its own
//! pid file, locked, as its standard input. The kernel drops that lock when the process closes its files on
//! the way out, however it ends, and the number in the file is believed only while the lock is held.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::process::{Process, StatFlags};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process, setsid};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Running,
    /// Stopped by a signal or a debugger.
    Paused,
    /// It will never run again, but still holds its ports and its disk. Freeing much memory takes a while.
    Dying,
    Dead,
}

#[derive(Clone, Debug)]
pub struct NodeProcess {
    pid_file: PathBuf,
}

/// Makes `command` outlive its parent's terminal and process group, and hold none of the parent's descriptors
/// beyond the standard three: a script that reads our output through a pipe waits until every copy is closed.
#[allow(unsafe_code)]
pub fn detach(command: &mut Command) -> &mut Command {
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
    // SAFETY: setsid is one system call, which neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) }
}

impl NodeProcess {
    pub(crate) fn new(pid_file: PathBuf) -> NodeProcess {
        NodeProcess { pid_file }
    }

    /// The node must be [`Condition::Dead`]. Everything that it prints goes to `log`.
    pub fn start(&self, mut command: Command, log: File) -> Result<Child> {
        let start = || {
            fs::create_dir_all(self.pid_file.with_file_name(""))?;
            let mut pid_file = File::create(&self.pid_file)?;
            pid_file.lock()?;
            command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log).current_dir("/");
            let child = detach(&mut command).spawn()?;
            pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
            io::Result::Ok(child)
        };
        start().with_context(|| format!("cannot start the process for {}", self.pid_file.display()))
    }

    /// `None` if the node is dead.
    pub fn pid(&self) -> Result<Option<i32>> {
        let read = || -> Result<_> {
            let file = match File::open(&self.pid_file) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                opened => opened?,
            };
            match file.try_lock_shared() {
                Ok(()) => Ok(None),
                Err(TryLockError::WouldBlock) => Ok(Some(io::read_to_string(file)?.trim().parse()?)),
                Err(TryLockError::Error(error)) => Err(error.into()),
            }
        };
        read().with_context(|| format!("cannot read a process id from {}", self.pid_file.display()))
    }

    pub fn condition(&self) -> Result<Condition> {
        let Some(pid) = self.pid()? else { return Ok(Condition::Dead) };
        let Ok((stat, status)) =
            Process::new(pid).and_then(|process| Ok((process.stat()?, process.status()?)))
        else {
            return Ok(Condition::Dying);
        };
        // A script may kill a node and restart it at once, before the victim has so much as been scheduled.
        let killed = (status.sigpnd | status.shdpnd) & (1 << (Signal::KILL.as_raw() - 1)) != 0;
        Ok(if killed || stat.flags & StatFlags::PF_EXITING.bits() != 0 {
            Condition::Dying
        } else if matches!(stat.state, 'T' | 't') {
            Condition::Paused
        } else {
            Condition::Running
        })
    }

    /// Does nothing to a dead node.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = self.pid()?.and_then(Pid::from_raw) else { return Ok(()) };
        match kill_process(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {pid}")),
        }
    }

    /// Whether the node was dead by the deadline.
    pub fn wait_for_death(&self, deadline: Instant) -> Result<bool> {
        while self.pid()?.is_some() {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(Duration::from_millis(10));
        }
        Ok(true)
    }

    /// Removes the pid file of a dead node.
    pub fn forget(&self) -> Result<()> {
        fs::remove_file(&self.pid_file).with_context(|| self.pid_file.display().to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sleeper() -> (tempfile::TempDir, NodeProcess, Child) {
        let dir = tempfile::tempdir().unwrap();
        let process = NodeProcess::new(dir.path().join("run/server-0.pid"));
        assert_eq!(process.condition().unwrap(), Condition::Dead);
        let mut command = Command::new("sleep");
        command.arg("600");
        let child = process.start(command, tempfile::tempfile().unwrap()).unwrap();
        (dir, process, child)
    }

    #[test]
    fn a_paused_node_lives_and_a_killed_one_does_not_even_as_a_zombie() {
        let (_dir, process, mut child) = sleeper();
        assert_eq!(process.pid().unwrap(), Some(child.id() as i32));
        assert_eq!(process.condition().unwrap(), Condition::Running);

        process.signal(Signal::STOP).unwrap();
        while process.condition().unwrap() == Condition::Running {}
        assert_eq!(process.condition().unwrap(), Condition::Paused);

        process.signal(Signal::KILL).unwrap();
        assert!(matches!(process.condition().unwrap(), Condition::Dying | Condition::Dead));
        assert!(process.wait_for_death(Instant::now() + Duration::from_secs(60)).unwrap());
        assert!(Process::new(child.id() as i32).is_ok(), "nobody has reaped it yet");
        assert_eq!(process.condition().unwrap(), Condition::Dead);
        child.wait().unwrap();
    }

    #[test]
    fn a_stranger_with_the_old_number_is_not_taken_for_the_node() {
        let dir = tempfile::tempdir().unwrap();
        let process = NodeProcess::new(dir.path().join("mount-0.pid"));
        fs::write(&process.pid_file, std::process::id().to_string()).unwrap();
        assert_eq!(process.condition().unwrap(), Condition::Dead);
        process.signal(Signal::KILL).unwrap();
    }
}
