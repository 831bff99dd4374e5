//! Who is at the other end of a Unix socket.

use std::io;
use std::os::unix::net::UnixStream;

use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use rustix::process::{Gid, Pid, Uid};

/// As of the moment when it connected.
#[derive(Clone, Copy)]
pub(crate) struct Peer {
    /// `None` if it is outside this PID namespace.
    pub(crate) pid: Option<Pid>,
    pub(crate) uid: Uid,
    pub(crate) gid: Gid,
}

impl Peer {
    /// Not by rustix, which has no way to name a process outside this PID namespace.
    pub(crate) fn of(stream: &UnixStream) -> io::Result<Peer> {
        let peer = getsockopt(stream, PeerCredentials)?;
        Ok(Peer {
            pid: Pid::from_raw(peer.pid()),
            uid: Uid::from_raw(peer.uid()),
            gid: Gid::from_raw(peer.gid()),
        })
    }
}
