//! Letting a connection's next write carry TCP's acknowledgements.
//!
//! Linux answers with a packet of its own whenever a read empties the socket after two small segments, whatever its options say. On
//! trunks and on mounts' connections to their homes a write mostly follows within milliseconds, so that packet is wasted. Such a
//! link therefore only peeks at small input, and leaves the last byte in the socket. The kernel still acknowledges after 40 ms.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use rustix::net::{RecvFlags, recv};

use crate::retransmission::delay_acks;

/// A sender's window is counted in packets, however small. So it hears of at least every so many, or it would wait.
const READS_PER_ACK: u8 = 4;
/// The byte keeps all that came with it charged to the socket's buffer. Behind much more than this, it could close the window.
const MAX_KEPT_BYTES: usize = 16 << 10;

/// For a socket whose readiness is edge-triggered.
#[derive(Default)]
pub(crate) struct HeldAcks {
    /// Since the last write, or since the socket was last emptied.
    reads: u8,
    /// Since the socket was last emptied.
    bytes: usize,
    /// The socket's first byte has been read already.
    has_left_a_byte: bool,
}

impl HeldAcks {
    /// As a plain read, but it returns where in `buffer` the bytes are. Once the other end `has_gone`, it leaves nothing behind.
    pub(crate) fn read(
        &mut self,
        socket: BorrowedFd<'_>,
        buffer: &mut [u8],
        has_gone: bool,
    ) -> io::Result<Range<usize>> {
        if has_gone {
            self.release(socket);
        }
        let (old, (len, _)) =
            (usize::from(self.has_left_a_byte), recv(socket, &mut *buffer, RecvFlags::PEEK)?);
        match len {
            0 => return Ok(0..0),
            _ if len == old => return Err(io::ErrorKind::WouldBlock.into()),
            _ => (self.reads, self.bytes) = (self.reads.saturating_add(1), self.bytes.saturating_add(len)),
        }
        self.has_left_a_byte = !has_gone && self.reads < READS_PER_ACK && self.bytes <= MAX_KEPT_BYTES;
        let taken = len - usize::from(self.has_left_a_byte);
        // On a TCP socket this copies nothing.
        if taken > 0 && recv(socket, &mut buffer[..taken], RecvFlags::TRUNC)?.1 != taken {
            return Err(io::Error::other("the socket has lost bytes that it showed"));
        }
        if !self.has_left_a_byte && len < buffer.len() {
            *self = HeldAcks::default();
        }
        Ok(old..len)
    }

    pub(crate) fn on_write(&mut self, socket: BorrowedFd<'_>) {
        self.reads = 0;
        delay_acks(socket);
    }

    /// Takes the byte. Call it now and then, so that no window stays closed, and before closing, which would otherwise reset the connection.
    pub(crate) fn release(&mut self, socket: BorrowedFd<'_>) {
        if self.has_left_a_byte && recv(socket, &mut [0], RecvFlags::empty()) == Ok((1, 1)) {
            self.has_left_a_byte = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;
    use std::thread;

    use rustix::io::ioctl_fionread;

    use super::*;

    fn pair() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        sender.set_nodelay(true).unwrap();
        let receiver = listener.accept().unwrap().0;
        receiver.set_nonblocking(true).unwrap();
        (sender, receiver)
    }

    /// Waits for the next bytes, or for the end.
    fn next(held: &mut HeldAcks, socket: &TcpStream, has_gone: bool) -> Vec<u8> {
        let mut buffer = vec![0; 4 * MAX_KEPT_BYTES];
        loop {
            match held.read(socket.as_fd(), &mut buffer, has_gone) {
                Ok(range) => return buffer[range].to_vec(),
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::WouldBlock),
            }
            thread::yield_now();
        }
    }

    #[test]
    fn a_byte_is_left_only_behind_a_few_small_reads_and_never_hides_the_end() {
        let ((mut sender, socket), held) = (pair(), &mut HeldAcks::default());
        let mut left_after = |held: &mut HeldAcks, bytes: &[u8]| {
            sender.write_all(bytes).unwrap();
            let mut read = Vec::new();
            while read.len() < bytes.len() {
                read.extend(next(held, &socket, false));
            }
            assert_eq!(read, bytes);
            ioctl_fionread(&socket).unwrap()
        };
        assert_eq!([b"a", b"b", b"c", b"d", b"e"].map(|it| left_after(held, it)), [1, 1, 1, 0, 1]);
        held.release(socket.as_fd());
        assert_eq!(ioctl_fionread(&socket), Ok(0));
        assert_eq!([&[7; MAX_KEPT_BYTES][..], b"f"].map(|it| left_after(held, it)), [0, 1]);
        sender.write_all(b"g").unwrap();
        drop(sender);
        assert_eq!([(); 2].map(|()| next(held, &socket, true)), [&b"g"[..], b""]);
    }

    #[test]
    fn each_byte_of_a_stream_is_read_once_whatever_the_sizes_of_its_writes() {
        let ((mut sender, socket), held) = (pair(), &mut HeldAcks::default());
        let stream = Vec::from_iter((0..8 << 20).map(|at: u32| (at % 251) as u8));
        let mut read = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| {
                let (mut rest, mut sizes) =
                    (&stream[..], [1, 2, 100, 1, 5000, 70_000, 3, 1].into_iter().cycle());
                while !rest.is_empty() {
                    sender
                        .write_all(rest.split_off(..sizes.next().unwrap().min(rest.len())).unwrap())
                        .unwrap();
                }
            });
            for nth in 0.. {
                match nth % 7 {
                    _ if read.len() >= stream.len() => break,
                    0 => held.release(socket.as_fd()),
                    1 | 3 => held.on_write(socket.as_fd()),
                    _ => read.extend(next(held, &socket, false)),
                }
            }
        });
        assert!(read == stream);
    }
}
