//! Ends a job's connections if its daemon is killed together with its guardians, as at the end of a PID namespace.
//!
//! A daemon that waits for its own answer could otherwise never die.

use std::io::{ErrorKind, Read};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::kernel::{DeviceNumber, Peer, open_switch};
use crate::task::Task;

const LOOK_INTERVAL: Duration = Duration::from_secs(2);

/// Returns when the daemon on `stream` has ended. That stream stays open for as long as the daemon has its `connections`.
pub(crate) fn guard(mut stream: &UnixStream, connections: [DeviceNumber; 2]) -> Result<()> {
    let daemon = Peer::of(stream)?.pid.context("the job is outside this PID namespace")?;
    let daemon = Task(daemon.as_raw_pid().cast_unsigned());
    let switches = [open_switch(connections[0].0)?, open_switch(connections[1].0)?];
    stream.set_read_timeout(Some(LOOK_INTERVAL))?;
    while stream
        .read(&mut [0])
        .is_err_and(|it| matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted))
    {
        if daemon.is_ending() || daemon.has_ended() {
            return Ok(switches.iter().try_for_each(|it| rustix::io::write(it, b"1").map(drop))?);
        }
    }
    Ok(())
}
