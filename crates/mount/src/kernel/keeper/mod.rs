//! The process behind a [`Disk`](super::disk::Disk). It keeps one of the disk's sectors dirty, and serves the writes.
//!
//! When that sector's write arrives, the keeper first dirties the next, and only then asks the daemon to save. So whoever
//! flushes the disk either finds a sector dirty and writes it, or waits for a write whose question has yet to be asked.
//!
//! It is a process of its own so that it can outlive the daemon, and fail every write until the dead mount has gone. If
//! it is killed, another goes on from the [`Logbook`].

mod backing;
mod callers;
mod tracer;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, open};
use rustix::io::Errno;
use rustix::process::configure_io_flusher_behavior;

use self::backing::{Backing, Write};
use self::callers::Scope;
use self::tracer::Tracer;
use super::connection::DeviceNumber;
use super::disk::Question;
use super::logbook::Logbook;
use super::loop_device::LoopDevice;
use crate::task::Task;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The standard input is a socket to the daemon, the standard output a mounted `/dev/fuse`, and descriptor 3 the logbook.
#[derive(clap::Args)]
pub struct Args {
    /// The daemon's process id
    daemon: u32,
    /// Only the daemon can reach the mount
    #[arg(long)]
    private: bool,
}

pub fn run(args: Args) -> Result<()> {
    // When memory is short, this process must not be made to wait for the write that it is serving.
    let _ = configure_io_flusher_behavior(true);
    let (logbook, inbox) = Logbook::map(&File::options().read(true).write(true).open("/dev/fd/3")?)?;
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    let _ = Question::GREETING.ask(&socket);
    let daemon = Daemon { socket, main_thread: Task(args.daemon) };
    let scope = if args.private { Scope::Process(daemon.main_thread) } else { Scope::Machine };
    let mut keeper = Keeper { logbook, daemon, scope, tracer: Tracer::default(), disk: None };
    let mut backing = Backing::new(io::stdout().as_fd().try_clone_to_owned()?, inbox);

    // An earlier keeper may have died before it had dirtied a sector, or answered.
    keeper.dirty_next_sector();
    loop {
        if let Some(write) = backing.answer_unless_write() {
            let outcome = keeper.flush(&write);
            backing.answer(write, outcome);
        }
        loop {
            match backing.receive(POLL_INTERVAL) {
                Ok(()) => break,
                Err(Errno::NODEV | Errno::CONNABORTED) => return Ok(()),
                Err(_) => keeper.let_go_if_unmounted(),
            }
        }
    }
}

struct Keeper {
    logbook: &'static Logbook,
    daemon: Daemon,
    scope: Scope,
    tracer: Tracer,
    disk: Option<LoopDevice>,
}

impl Keeper {
    fn flush(&mut self, write: &Write) -> Result<(), Errno> {
        if self.logbook.is_latest_sector(write.offset) {
            self.dirty_next_sector();
        }
        let Some(disk) = &self.disk else { return Ok(()) };
        match self.daemon.save(write.question) {
            Some(Ok(())) => Ok(()),
            None if self.logbook.has_farewell() => Ok(()),
            Some(Err(errno)) => self.fail_callers(disk, errno),
            None => self.fail_callers(disk, Errno::NOTCONN),
        }
    }

    /// Returns the write's outcome. Its failure is not enough: the first caller to notice takes it away from the rest.
    fn fail_callers(&self, disk: &LoopDevice, errno: Errno) -> Result<(), Errno> {
        let callers = callers::find(self.scope, DeviceNumber::of_disk(disk));
        let ours = Vec::from_iter(callers.iter().filter(|caller| caller.is_ours));
        for caller in &ours {
            if self.tracer.fail(caller, errno).is_err() && ours.len() > 1 {
                caller.kill();
            }
        }
        // The kernel also writes the sector unasked. It would keep that failure until after the loss is accepted.
        if callers.is_empty() { Ok(()) } else { Err(errno) }
    }

    /// Without it no later flush would arrive, so the one in hand must wait.
    fn dirty_next_sector(&mut self) {
        while self.try_to_dirty().is_err() {
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn try_to_dirty(&mut self) -> Result<()> {
        let Some(number) = self.logbook.disk() else { return Ok(()) };
        let disk = match &mut self.disk {
            Some(disk) => disk,
            unopened => unopened.insert(LoopDevice::open(number)?),
        };
        Ok(self.logbook.dirty_next_sector(disk)?)
    }

    fn let_go_if_unmounted(&mut self) {
        // A file system holds its device exclusively.
        let is_unmounted =
            |disk: &mut LoopDevice| open(disk.path(), OFlags::RDONLY | OFlags::EXCL, Mode::empty()).is_ok();
        if let Some(disk) = self.disk.take_if(|disk| self.daemon.has_left() && is_unmounted(disk)) {
            self.logbook.set_disk(None);
            // Closing waits for a last write. Then the disk clears itself, which ends the connection.
            thread::spawn(|| drop(disk));
        }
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
