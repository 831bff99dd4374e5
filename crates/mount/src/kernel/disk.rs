//! A block device that asks the daemon to save whenever it is flushed.
//!
//! Before Linux 6.18 `syncfs` sends a FUSE daemon nothing. But it ends by flushing the file system's block device, and
//! waits for that. This is the daemon's end; the [`keeper`](super::keeper) is the other.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result};
use bytes::Buf;
use rustix::io::Errno;

use super::locker;
use super::logbook::Logbook;
use super::loop_device::LoopDevice;

/// Runs a keeper, and another whenever one is killed. Whoever stops the daemon may signal both, and they must outlive it.
const SCRIPT: &str = r#"
    trap '' HUP INT PIPE TERM
    exec 3<>"/proc/$1/fd/$2" 4<"/proc/$1/exe"
    echo -1000 >/proc/self/oom_score_adj
    while /dev/fd/4 keeper $1 $3; [ $? -gt 128 ]; do :; done"#;

/// Asks the daemon to save. The number is that of the kernel's write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Question(pub(super) u64);

impl Question {
    /// A keeper's first. Nothing waits for the answer.
    pub(super) const GREETING: Question = Question(0);

    pub(super) fn ask(self, mut daemon: &UnixStream) -> io::Result<()> {
        daemon.write_all(&self.0.to_ne_bytes())
    }

    fn read(mut keeper: &UnixStream) -> io::Result<Question> {
        let mut bytes = [0; 8];
        keeper.read_exact(&mut bytes).map(|()| Question(u64::from_ne_bytes(bytes)))
    }

    fn answer(self, mut keeper: &UnixStream, outcome: Result<(), Errno>) -> io::Result<()> {
        let errno = outcome.err().map_or(0, Errno::raw_os_error);
        keeper.write_all(&[&self.0.to_ne_bytes()[..], &errno.to_ne_bytes()].concat())
    }

    pub(super) fn read_answer(mut daemon: &UnixStream) -> io::Result<(Question, Result<(), Errno>)> {
        let mut bytes = [0; 12];
        daemon.read_exact(&mut bytes)?;
        let mut bytes = &bytes[..];
        let (question, errno) = (Question(bytes.get_u64_ne()), bytes.get_i32_ne());
        Ok((question, if errno == 0 { Ok(()) } else { Err(Errno::from_raw_os_error(errno)) }))
    }
}

/// Who can reach a mount.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    Programs,
    Daemon,
}

/// Once this is dropped, or the daemon dies, every flush fails.
pub(super) struct Disk {
    keeper: UnixStream,
    locker: UnixStream,
    logbook: &'static Logbook,
}

/// What the daemon does for a disk.
pub(crate) trait Saver: Send + 'static {
    /// Saves all that was changed before this call. With `None` the flush waits for the mount's end.
    fn save(&mut self) -> Option<Result<(), Errno>>;

    /// No flush will arrive any more. They wait until the connection has ended, and then one fails.
    fn keeper_died(self);
}

impl Disk {
    /// `backing` is the mount of a file that `device`, a `/dev/fuse`, has yet to serve. Flushes wait, even for a dead
    /// keeper, while anybody has `device` open.
    pub(super) fn new(backing: OwnedFd, device: File, audience: Audience) -> Result<(Disk, LoopDevice)> {
        let (keeper, theirs) = UnixStream::pair()?;
        let (locker, their_locker) = UnixStream::pair()?;
        // What they would print goes nowhere.
        locker.shutdown(Shutdown::Read)?;
        let shared = Logbook::new_file()?;
        let (logbook, _) = Logbook::map(&shared)?;
        let mut shell = Command::new("/bin/sh")
            .args(["-c", SCRIPT, "deputy-keeper", &std::process::id().to_string()])
            .arg(shared.as_raw_fd().to_string())
            .args((audience == Audience::Daemon).then_some("--private"))
            .current_dir("/")
            .process_group(0)
            .stdin(OwnedFd::from(theirs))
            .stdout(device)
            .stderr(OwnedFd::from(their_locker))
            .spawn()
            .context("cannot start the keeper")?;
        thread::Builder::new().name("reaper".into()).spawn(move || shell.wait())?;
        Question::read(&keeper).context("the keeper died")?;
        let path = format!("/proc/self/fd/{}", backing.as_fd().as_raw_fd());
        let device = LoopDevice::over(File::options().read(true).write(true).open(path)?)?;
        Ok((Disk { keeper, locker, logbook }, device))
    }

    /// Call after mounting `device`, which empties its cache. Flushes wait until [`serve`](Self::serve).
    pub(super) fn begin(&self, device: LoopDevice) -> io::Result<()> {
        locker::put(&self.locker, &device.file)?;
        self.logbook.dirty_next_sector(&device.file)
    }

    pub(super) fn serve(&self, mut saver: impl Saver) -> io::Result<()> {
        let keeper = self.keeper.try_clone()?;
        thread::Builder::new().name("flushes".into()).spawn(move || {
            while let Ok(question) = Question::read(&keeper) {
                let Some(outcome) = saver.save() else { return };
                let _ = question.answer(&keeper, outcome);
            }
            saver.keeper_died();
        })?;
        Ok(())
    }

    /// Everything is saved, so flushes go on succeeding. Unmounting makes one.
    pub(super) fn close(self) {
        self.logbook.bid_farewell();
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = self.keeper.shutdown(Shutdown::Both);
    }
}
