//! Hearing from a child that it serves, by systemd's notification protocol.
//!
//! Trying the mount would also tell us, but would take rights from other mounts, and could evict a paused one.

use std::os::unix::net::UnixDatagram;
use std::process::Command;

use anyhow::{Context, Result};
use tempfile::TempDir;

pub(crate) struct Readiness {
    socket: UnixDatagram,
    is_ready: bool,
    _socket_dir: TempDir,
}

impl Readiness {
    /// Listens for what `command` will say once it is started.
    pub(crate) fn of(command: &mut Command) -> Result<Readiness> {
        let dir = tempfile::tempdir().context("cannot make a temporary directory")?;
        let path = dir.path().join("ready");
        let socket = UnixDatagram::bind(&path).with_context(|| path.display().to_string())?;
        socket.set_nonblocking(true)?;
        command.env("NOTIFY_SOCKET", path);
        Ok(Readiness { socket, is_ready: false, _socket_dir: dir })
    }

    pub(crate) fn is_ready(&mut self) -> bool {
        let mut message = [0; 4096];
        while let Ok(length) = self.socket.recv(&mut message) {
            self.is_ready |= message[..length].split(|&byte| byte == b'\n').any(|line| line == b"READY=1");
        }
        self.is_ready
    }
}
