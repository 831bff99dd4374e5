//! How actors tell the injector that now is a bad moment for a fault.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use crate::record::Worker;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cue {
    /// A change has returned, and is probably not saved.
    Changed,
    /// A sync has returned.
    Synced,
    /// A rename between a job's tree and a scratch directory, mostly across shards, is about to begin.
    Renaming,
    /// A directory that others write is about to be listed.
    Recalling,
}

impl Cue {
    /// How long to wait after the cue. A call that is about to begin has many steps, and turns hit different ones.
    pub(crate) fn lead_time(self, turn: usize) -> Duration {
        match self {
            Cue::Changed | Cue::Synced => Duration::ZERO,
            Cue::Renaming | Cue::Recalling => Duration::from_micros(100 << (turn % 9)),
        }
    }

    pub(crate) fn describe(self) -> &'static str {
        match self {
            Cue::Changed => ", right after a change",
            Cue::Synced => ", right after a sync",
            Cue::Renaming => ", during a rename",
            Cue::Recalling => ", during a recall",
        }
    }
}

pub(super) struct Prompter {
    socket: UnixDatagram,
    worker: Worker,
}

impl Prompter {
    pub(super) fn connect(name: &str, worker: Worker) -> io::Result<Prompter> {
        let socket = UnixDatagram::unbound()?;
        socket.connect_addr(&SocketAddr::from_abstract_name(name)?)?;
        socket.set_nonblocking(true)?;
        Ok(Prompter { socket, worker })
    }

    pub(super) fn give(&self, cue: Cue) {
        let [low, high] = self.worker.0.to_le_bytes();
        // Mostly nobody listens, and the socket is full.
        let _ = self.socket.send(&[cue as u8, low, high]);
    }
}

pub(crate) struct Cues(UnixDatagram);

impl Cues {
    pub(crate) fn listen(name: &str) -> io::Result<Cues> {
        UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?).map(Cues)
    }

    /// Returns whether a fresh cue came in time, from `worker` if one is given.
    pub(crate) fn wait(&self, cue: Cue, worker: Option<Worker>, patience: Duration) -> io::Result<bool> {
        let mut message = [0; 3];
        self.0.set_nonblocking(true)?;
        while self.0.recv(&mut message).is_ok() {}
        self.0.set_nonblocking(false)?;
        self.0.set_read_timeout(Some(Duration::from_millis(20)))?;
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline {
            if self.0.recv(&mut message).is_ok() {
                let sender = Worker(u16::from_le_bytes([message[1], message[2]]));
                if message[0] == cue as u8 && worker.is_none_or(|worker| worker == sender) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
