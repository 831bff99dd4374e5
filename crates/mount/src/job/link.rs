//! What a job's supervisor and its mount's daemon tell each other: lines of JSON, on the daemon's standard input.
//!
//! Each takes the end of the stream for the other's death.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::keep::Wish;
use crate::kernel::DeviceNumber;

/// From the daemon.
#[derive(Serialize, Deserialize)]
pub(super) enum News {
    /// The mount is in place. The second time, the claimed directory's is.
    Ready(DeviceNumber),
    Loss,
}

/// From the supervisor.
#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// The job's directory exists, and has this inode number.
    Claim { dir: u64, force: bool, wish: Wish },
    /// No process of the job is left.
    Leave,
}

/// If the other has died, its stream says so.
pub(super) fn send(mut link: &UnixStream, message: &impl Serialize) {
    let line = serde_json::to_string(message).expect("it is plain data") + "\n";
    let _ = link.write_all(line.as_bytes());
}

pub(super) fn receive<T: DeserializeOwned>(
    link: &UnixStream,
) -> io::Result<impl Iterator<Item = T> + use<T>> {
    Ok(BufReader::new(link.try_clone()?).lines().map_while(|line| serde_json::from_str(&line.ok()?).ok()))
}
