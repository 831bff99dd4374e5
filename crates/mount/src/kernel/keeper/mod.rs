//! The process behind a [`Disk`](super::disk::Disk). It keeps one of the disk's sectors dirty, and serves the writes.
//!
//! When that sector's write arrives, the keeper first dirties the next, and only then asks the daemon to save. So whoever
//! flushes the disk either finds a sector dirty and writes it, or waits for a write whose question has yet to be asked.
//!
//! It is a process of its own so that it can outlive the daemon, and fail every write until the dead mount has gone. If
//! it is killed, another goes on from the [`Logbook`].

mod backing;
mod callers;
mod sampler;
mod tracer;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, open};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::configure_io_flusher_behavior;

use self::backing::{Backing, Write};
use self::callers::Scope;
use self::tracer::Tracer;
use super::connection::DeviceNumber;
use super::disk::Question;
use super::locker;
use super::logbook::Logbook;
use super::namespaces::hold_mount_namespace;
use crate::task::Task;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The standard input is a socket to the daemon, the standard output a mounted `/dev/fuse`, the standard error the
/// [`locker`], and descriptor 3 the logbook.
#[derive(clap::Args)]
pub struct Args {
    /// The daemon's process id
    daemon: u32,
    // Gains a search for callers among the daemon's threads, not the machine's; that was not measured. Off since it
    // would miss any other caller. The daemon turns it on for a mount that nobody else can reach. See journal/syncfs.md.
    /// Only the daemon can reach the mount
    #[arg(long)]
    private: bool,
}

pub fn run(args: Args) -> Result<()> {
    // When memory is short, this process must not be made to wait for the write that it is serving.
    let _ = configure_io_flusher_behavior(true);
    hold_mount_namespace()?;
    let (logbook, inbox) = Logbook::map(&File::options().read(true).write(true).open("/dev/fd/3")?)?;
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    let _ = Question::GREETING.ask(&socket);
    let daemon = Daemon { socket, main_thread: Task(args.daemon) };
    let scope = if args.private { Scope::Process(daemon.main_thread) } else { Scope::Machine };
    let keeper =
        Arc::new(Keeper { logbook, daemon, scope, tracer: Tracer::default(), disk: Mutex::default() });
    let mut backing = Backing::new(io::stdout().as_fd().try_clone_to_owned()?, inbox);
    let watcher = Arc::clone(&keeper);
    thread::Builder::new().spawn(move || watcher.let_go_once_unmounted())?;

    // An earlier keeper may have died before it had dirtied a sector, or answered.
    keeper.dirty_next_sector();
    loop {
        if let Some(write) = backing.answer_unless_write() {
            let outcome = keeper.flush(&write);
            backing.answer(write, outcome);
        }
        match retry_on_intr(|| backing.receive()) {
            Err(Errno::NODEV | Errno::CONNABORTED) => return Ok(()),
            received => received?,
        }
    }
}

struct Keeper {
    logbook: &'static Logbook,
    daemon: Daemon,
    scope: Scope,
    tracer: Tracer,
    disk: Mutex<Option<File>>,
}

impl Keeper {
    fn flush(&self, write: &Write) -> Result<(), Errno> {
        if self.logbook.is_latest_sector(write.offset) {
            self.dirty_next_sector();
        }
        let Some(device) = self.with_disk(DeviceNumber::of_disk) else { return Ok(()) };
        match self.daemon.save(write.question) {
            Some(Ok(())) => Ok(()),
            None if self.logbook.has_farewell() => Ok(()),
            Some(Err(errno)) => self.fail_callers(device, errno),
            None => self.fail_callers(device, Errno::NOTCONN),
        }
    }

    fn fail_callers(&self, device: DeviceNumber, errno: Errno) -> Result<(), Errno> {
        self.tracer.fail_all(&callers::find(self.scope, device), errno)
    }

    /// Without it no later flush would arrive, so the one in hand must wait.
    fn dirty_next_sector(&self) {
        while let Some(Err(_)) = self.with_disk(|disk| self.logbook.dirty_next_sector(disk)) {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// `None` unless a file system may stand on it.
    fn with_disk<T>(&self, look: impl FnOnce(&File) -> T) -> Option<T> {
        let mut disk = self.disk.lock();
        if disk.is_none() {
            *disk = locker::copy(io::stderr()).map(File::from);
        }
        disk.as_ref().map(look)
    }

    /// Opening and closing the disk can wait for a write, so this needs a thread of its own.
    fn let_go_once_unmounted(&self) {
        // A file system holds its device exclusively.
        let is_unmounted = || {
            let path = self.with_disk(|disk| format!("/proc/self/fd/{}", disk.as_raw_fd()));
            path.is_some_and(|path| open(path, OFlags::RDONLY | OFlags::EXCL, Mode::empty()).is_ok())
        };
        while !(self.daemon.has_left() && is_unmounted()) {
            thread::sleep(POLL_INTERVAL);
        }
        let mut disk = self.disk.lock();
        let descriptors = (locker::take(io::stderr()), disk.take());
        drop(disk);
        // Then the disk clears itself, which ends the connection.
        drop(descriptors);
    }
}

struct Daemon {
    socket: UnixStream,
    main_thread: Task,
}

impl Daemon {
    /// `None` if it has left.
    fn save(&self, question: Question) -> Option<Result<(), Errno>> {
        question.ask(&self.socket).ok()?;
        loop {
            match Question::read_answer(&self.socket) {
                Ok((answered, outcome)) if answered == question => return Some(outcome),
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock && !self.has_left() => {}
                Err(_) => return None,
            }
        }
    }

    /// A killed daemon's socket stays open while one of its threads waits for a flush.
    fn has_left(&self) -> bool {
        let hang_up = &mut [PollFd::new(&self.socket, PollFlags::RDHUP)];
        poll(hang_up, Some(&Timespec::default())) == Ok(1) || self.main_thread.is_exiting()
    }
}
