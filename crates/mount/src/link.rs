//! Messages between two processes of a job, on a Unix socket: a length, JSON, and perhaps descriptors.
//!
//! Each side takes the end of the stream for the other's death.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType, recvmsg, sendmsg, socket_with,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) const MAX_DESCRIPTORS: usize = 32;
/// The longest has a process's environment.
const MAX_BYTES: usize = 16 << 20;

/// It fails rather than wait for a listener that has a full queue.
pub(crate) fn connect_at_once(path: &Path) -> io::Result<UnixStream> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    rustix::net::connect(&socket, &SocketAddrUnix::new(path)?)?;
    let stream = UnixStream::from(socket);
    stream.set_nonblocking(false).map(|()| stream)
}

/// It may be paused: this never waits.
pub(crate) fn has_listener(path: &Path) -> bool {
    connect_at_once(path).map_or_else(|error| error.kind() == io::ErrorKind::WouldBlock, |_| true)
}

/// If the other has died, its stream says so.
pub(crate) fn send(link: &UnixStream, message: &impl Serialize) {
    let _ = send_with(link, message, &[]);
}

pub(crate) fn send_with(
    mut link: &UnixStream,
    message: &impl Serialize,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let text = serde_json::to_vec(message)?;
    let whole = [&(text.len() as u32).to_le_bytes()[..], &text].concat();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let mut rights = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() && !rights.push(SendAncillaryMessage::ScmRights(descriptors)) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let sent = retry_on_intr(|| sendmsg(link, &[IoSlice::new(&whole)], &mut rights, SendFlags::NOSIGNAL))?;
    link.write_all(&whole[sent..])
}

/// From a process that is trusted.
pub(crate) fn receive_with<T: DeserializeOwned>(link: &UnixStream) -> io::Result<(T, Vec<OwnedFd>)> {
    receive_up_to(link, MAX_BYTES, || Ok(()))
}

/// From one that is not. All of it must have come by the end of `turn`, and it can have `most` bytes.
pub(crate) fn receive_from_user<T: DeserializeOwned>(
    link: &UnixStream,
    most: usize,
    turn: Option<Duration>,
) -> io::Result<(T, Vec<OwnedFd>)> {
    let began = Instant::now();
    // A timeout of zero is refused.
    let message = receive_up_to(link, most, || {
        link.set_read_timeout(turn.map(|it| it.saturating_sub(began.elapsed())))
    });
    link.set_read_timeout(None).and(message)
}

fn receive_up_to<T: DeserializeOwned>(
    mut link: &UnixStream,
    most: usize,
    before_read: impl Fn() -> io::Result<()>,
) -> io::Result<(T, Vec<OwnedFd>)> {
    before_read()?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let (mut rights, mut len) = (RecvAncillaryBuffer::new(&mut space), [0; 4]);
    let receive = || recvmsg(link, &mut [IoSliceMut::new(&mut len)], &mut rights, RecvFlags::CMSG_CLOEXEC);
    let received = retry_on_intr(receive)?.bytes;
    let mut descriptors = Vec::new();
    for message in rights.drain() {
        if let RecvAncillaryMessage::ScmRights(passed) = message {
            descriptors.extend(passed);
        }
    }
    let mut fill = |mut rest: &mut [u8]| {
        while !rest.is_empty() {
            match before_read().and_then(|()| link.read(rest)) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(count) => rest = &mut rest[count..],
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    };
    fill(&mut len[received..])?;
    let len =
        Some(u32::from_le_bytes(len) as usize).filter(|&it| it <= most).ok_or(io::ErrorKind::InvalidData)?;
    let mut text = vec![0; len];
    fill(&mut text)?;
    Ok((serde_json::from_slice(&text)?, descriptors))
}

/// All that the other has yet to send.
pub(crate) fn receive<T: DeserializeOwned>(
    link: &UnixStream,
) -> io::Result<impl Iterator<Item = T> + use<T>> {
    let link = link.try_clone()?;
    Ok(std::iter::from_fn(move || receive_with(&link).ok().map(|(message, _)| message)).fuse())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_users_message_is_refused_if_it_is_too_long_or_is_not_whole_in_time() {
        let receive = |bytes: &[u8], turn| {
            let (mut sender, link) = UnixStream::pair().unwrap();
            sender.write_all(bytes).unwrap();
            receive_from_user::<u32>(&link, 2, turn).map(|it| it.0).ok()
        };
        assert_eq!(receive(b"\x02\x00\x00\x0042", None), Some(42));
        assert_eq!(receive(b"\x03\0\0\0", None), None);
        assert_eq!(receive(b"\x02\x00\x00\x004", Some(Duration::from_millis(10))), None);
    }
}
