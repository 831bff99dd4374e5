//! A pseudo-terminal for another user's job, in the place of root's terminal. Whoever the job hands it to loses it when the job ends.
//!
//! The job gets a [`session`] on it, and a [`relay`] connects it to [root's](outer).

mod outer;
mod relay;
mod session;

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};

use rustix::fs::{Mode, OFlags, Uid, fchown, open};
use rustix::process::{Pid, Signal, kill_process_group};
use rustix::termios::tcgetpgrp;

use self::outer::Outer;
use self::relay::Relay;
pub(super) use self::session::Session;

const ACCESS: OFlags = OFlags::RDWR.union(OFlags::NOCTTY).union(OFlags::CLOEXEC);

/// One whose command has yet to start.
pub(super) struct Unconnected {
    relay: Relay,
    news: PipeReader,
}

/// `None` if this process has no terminal.
#[allow(unsafe_code)]
pub(super) fn prepare(
    inherited: &[BorrowedFd<'_>],
    owner: Uid,
) -> io::Result<Option<(Unconnected, Session)>> {
    let Some((outer, descriptors)) = Outer::find(inherited)? else { return Ok(None) };
    let master = open("/dev/ptmx", ACCESS | OFlags::NONBLOCK, Mode::empty())?;
    // SAFETY: it is given no memory.
    nix::Error::result(unsafe { libc::unlockpt(master.as_raw_fd()) })?;
    // SAFETY: this request takes flags, and returns a new descriptor.
    let other_end = |flags: OFlags| unsafe {
        nix::Error::result(libc::ioctl(master.as_raw_fd(), libc::TIOCGPTPEER, flags.bits()))
            .map(|number| OwnedFd::from_raw_fd(number))
    };
    let (terminal, probe) = (other_end(ACCESS)?, other_end(ACCESS | OFlags::NONBLOCK)?);
    // So that the job can open `/dev/stderr`. Without `CAP_CHOWN` it runs all the same.
    fchown(&terminal, Some(owner), None).ok();
    let (news, reports) = io::pipe()?;
    let relay = Relay::new(outer, master, probe, descriptors.contains(&0))?;
    Ok(Some((Unconnected { relay, news }, Session { terminal, descriptors, reports })))
}

impl Unconnected {
    /// Call once the [`Session`] has begun. Also returns its command.
    pub(super) fn connect(self) -> io::Result<(Terminal, Pid)> {
        let Unconnected { relay, mut news } = self;
        let (command, first_group) = (session::read_id(&mut news)?, session::read_id(&mut news)?);
        let (ended, leash) = io::pipe()?;
        let (master, is_asked_to_stop) = (Arc::downgrade(&relay.master), Arc::clone(&relay.is_asked_to_stop));
        let thread = thread::Builder::new().name("terminal".into());
        let relay = thread.spawn(move || relay.run((command, first_group), news, &ended))?;
        Ok((Terminal { master, is_asked_to_stop, leash, relay }, command))
    }
}

pub(super) struct Terminal {
    master: Weak<OwnedFd>,
    is_asked_to_stop: Arc<AtomicBool>,
    leash: PipeWriter,
    relay: JoinHandle<()>,
}

impl Terminal {
    /// As a key would. Returns the process group that has got it.
    pub(super) fn signal(&self, signal: Signal) -> Option<Pid> {
        self.is_asked_to_stop.fetch_or(signal == Signal::TSTP, SeqCst);
        let group = tcgetpgrp(self.master.upgrade()?).ok()?;
        kill_process_group(group, signal).ok().map(|()| group)
    }

    /// The thread ends once the job's output has been shown, and root's terminal is as it was.
    pub(super) fn hang_up(self) -> JoinHandle<()> {
        drop(self.leash);
        self.relay
    }
}
