//! A mount that has too many commands of one user hangs up before it answers. The command then waits for its turn.

use std::io::{BufRead, BufReader, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use super::{NO_ANSWER, Request};

/// The bounds on the pause before a command that a busy mount has turned away tries again.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// Returns once the mount has begun to answer. It fails if a stream from `connect` times out first.
pub(super) fn send(
    connect: impl Fn() -> Result<UnixStream>,
    request: &Request,
    descriptors: &[BorrowedFd<'_>],
) -> Result<BufReader<UnixStream>> {
    let (request, mut pause) = (serde_json::to_vec(request)?, FIRST_PAUSE);
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        rights.push(SendAncillaryMessage::ScmRights(descriptors));
        let mut stream = BufReader::new(connect()?);
        match sendmsg(stream.get_ref(), &[IoSlice::new(&request)], &mut rights, SendFlags::NOSIGNAL) {
            Ok(_) | Err(Errno::PIPE | Errno::CONNRESET) => {}
            Err(error) => bail!("the mount takes no command: {error}"),
        }
        match stream.fill_buf() {
            Ok([_, ..]) => return Ok(stream),
            Err(error) if error.kind() == ErrorKind::WouldBlock => bail!(NO_ANSWER),
            _ => thread::sleep(pause),
        }
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}
