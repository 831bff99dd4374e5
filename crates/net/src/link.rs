//! One connection: frames over TLS over a non-blocking socket.
//!
//! `send` only queues, so that everything for one connection in one turn of a loop leaves in one write.
//! The owner passes on readiness, alternates `next_frame` with `fill`, calls `flush` after queueing or
//! filling (the handshake answers itself), and calls `tick` once a second. Any error ends the link.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::mem;
use std::net::{Shutdown, SocketAddr};
use std::ops::AddAssign;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use deputy_proto::{Principal, Refusal, ServerId};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustls::pki_types::ServerName;
use rustls::{ClientConnection, Connection, ServerConnection};
use serde::{Deserialize, Serialize};

use crate::acks::HeldAcks;
use crate::frames::{Inbox, Outbox};
use crate::heartbeat::Liveness;
use crate::retransmission::{LONGEST_PAUSE, LONGEST_PAUSE_FOR_CLIENTS, avoid_bbr, limit_backoff};
use crate::role::identify;
use crate::{Credentials, Greeting, Purpose, Role};

/// The most that one read takes, and so how far input can run past the frame in hand.
const READ_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("{0}")]
    Refused(#[from] Refusal),
    #[error("closed by the other end")]
    Closed,
    #[error("no answer in time")]
    Silent,
}

/// Bytes through sockets, TLS included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Traffic) {
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
    }
}

/// Room for one read, shared by all the links of a thread.
pub struct Scratch(Box<[u8]>);

impl Default for Scratch {
    fn default() -> Scratch {
        Scratch(vec![0; READ_BYTES].into())
    }
}

pub struct Link {
    /// Shared only with those who wait for it to be ready.
    socket: Arc<TcpStream>,
    tls: Connection,
    inbox: Inbox,
    outbox: Outbox,
    /// The socket may have input. Readiness is edge-triggered, so this stays set until a read disproves it.
    readable: bool,
    /// The other end has gone, so there is an end of file or an error to read after the last bytes.
    hung_up: bool,
    liveness: Liveness,
    held_acks: Option<HeldAcks>,
    traffic: Traffic,
}

impl Link {
    /// Starts connecting to `address`, where only `server`'s certificate will do, and queues the greeting.
    pub fn dial(
        credentials: &Credentials,
        server: ServerId,
        address: SocketAddr,
        purpose: Purpose,
    ) -> Result<Link, LinkError> {
        let mut link = Link::dial_ungreeted(credentials, server, address)?;
        link.liveness.may_idle = matches!(purpose, Purpose::Sessions | Purpose::Home);
        link.hold_acks(matches!(purpose, Purpose::Home | Purpose::Trunk));
        link.send(&Greeting::new(credentials.cluster(), purpose));
        Ok(link)
    }

    /// As `dial`, but the first frame is the caller's.
    pub fn dial_ungreeted(
        credentials: &Credentials,
        server: ServerId,
        address: SocketAddr,
    ) -> Result<Link, LinkError> {
        let socket = TcpStream::connect(address)?;
        let name = ServerName::try_from(Role::Server(server).dns_name()).map_err(io::Error::other)?;
        Link::new(socket, ClientConnection::new(credentials.dialling.clone(), name)?.into())
    }

    pub fn accept(credentials: &Credentials, socket: TcpStream) -> Result<Link, LinkError> {
        Link::new(socket, ServerConnection::new(credentials.accepting.clone())?.into())
    }

    fn new(socket: TcpStream, tls: Connection) -> Result<Link, LinkError> {
        Ok(Link {
            socket: tune(socket)?.into(),
            tls,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            readable: false,
            hung_up: false,
            liveness: Liveness::default(),
            held_acks: None,
            traffic: Traffic::default(),
        })
    }

    /// Only while the old socket is still connecting, and so has carried nothing. The new one must be registered.
    pub(crate) fn replace_socket(&mut self, socket: TcpStream) -> io::Result<()> {
        self.socket = tune(socket)?.into();
        Ok(())
    }

    /// Whether TCP's acknowledgements wait for the next write. That suits a link which writes about as often as it reads.
    /// Its owner must wait for it through a [`Registry`].
    pub fn hold_acks(&mut self, is_on: bool) {
        self.release_acks();
        self.held_acks = is_on.then(HeldAcks::default);
    }

    fn release_acks(&mut self) {
        self.held_acks.iter_mut().for_each(|held| held.release(self.socket.as_fd()));
    }

    /// One end is a client, which may be far away, and idle.
    pub fn allow_for_distance(&mut self) {
        self.liveness.may_idle = true;
        limit_backoff(self.socket.as_fd(), LONGEST_PAUSE_FOR_CLIENTS);
        avoid_bbr(self.socket.as_fd());
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(self.own_socket()?, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(self.own_socket()?)
    }

    fn own_socket(&mut self) -> io::Result<&mut TcpStream> {
        Arc::get_mut(&mut self.socket).ok_or_else(|| io::Error::other("a thread is waiting for the socket"))
    }

    pub(crate) fn socket(&self) -> Arc<TcpStream> {
        self.socket.clone()
    }

    /// Who is at the other end, once the handshake has proved it.
    pub fn peer(&self) -> Option<(Role, Principal)> {
        identify(self.tls.peer_certificates().filter(|_| !self.tls.is_handshaking())?.first()?)
    }

    pub fn remote_address(&self) -> Option<SocketAddr> {
        self.socket.peer_addr().ok()
    }

    pub fn on_ready(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.readable
    }

    pub(crate) fn assume_readable(&mut self) {
        self.readable = true;
    }

    /// Reads once, if there may be anything. False means that it is time to wait for readiness.
    pub fn fill(&mut self, scratch: &mut Scratch) -> Result<bool, LinkError> {
        let mut input = self.read(scratch)?;
        let progress = !input.is_empty();
        while !input.is_empty() {
            if self.tls.read_tls(&mut input)? == 0 {
                // Bytes after TLS's own end of file.
                return Err(LinkError::Closed);
            }
            if let Err(error) = self.tls.process_new_packets() {
                // The alert tells the other end why, if it can be sent.
                let _ = self.tls.write_tls(&mut &*self.socket);
                return Err(error.into());
            }
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let len = plain.len();
                self.inbox.extend(plain);
                reader.consume(len);
            }
        }
        Ok(progress)
    }

    /// As `fill`, but throws the input away.
    pub fn discard(&mut self, scratch: &mut Scratch) -> Result<bool, LinkError> {
        self.drop_input();
        Ok(!self.read(scratch)?.is_empty())
    }

    /// Frees what has been read. Frames make no sense after this.
    pub fn drop_input(&mut self) {
        self.inbox = Inbox::default();
    }

    /// Bytes that have been read, and not yet taken as frames.
    pub fn unread_bytes(&self) -> usize {
        self.inbox.len()
    }

    fn read<'a>(&mut self, scratch: &'a mut Scratch) -> Result<&'a [u8], LinkError> {
        while self.readable {
            let read = match &mut self.held_acks {
                Some(held) => held.read(self.socket.as_fd(), &mut scratch.0, self.hung_up),
                None => (&*self.socket).read(&mut scratch.0).map(|len| 0..len),
            };
            match read {
                Ok(range) if range.is_empty() => return Err(LinkError::Closed),
                Ok(range) => {
                    // A short read has emptied the socket; asking again would double the system calls.
                    self.readable = range.end == scratch.0.len() || self.hung_up;
                    self.traffic.received_bytes += range.len() as u64;
                    self.liveness.received();
                    return Ok(&scratch.0[range]);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(&[])
    }

    /// The next frame, if all of it has been read. One that is over `limit` is refused by its header.
    pub fn next_frame(&mut self, limit: usize) -> Result<Option<&[u8]>, Refusal> {
        self.inbox.next_frame(limit)
    }

    /// The length of the next frame, once its header has been read.
    pub(crate) fn announced_bytes(&mut self) -> Option<usize> {
        self.inbox.announced()
    }

    pub fn send<T: Serialize + ?Sized>(&mut self, message: &T) {
        self.liveness.on_message_queued();
        self.outbox.push(message);
    }

    /// One frame, in which `body` follows `header` as it is.
    pub fn send_with_body<T: Serialize + ?Sized>(&mut self, header: &T, body: &[u8]) {
        self.liveness.on_message_queued();
        self.outbox.push_with_body(header, body);
    }

    pub fn send_all(&mut self, frames: Outbox) {
        self.liveness.on_message_queued();
        self.outbox.append(frames);
    }

    /// Bytes that wait for the socket, apart from at most 64 KiB inside TLS. Bounding them is the owner's job.
    pub fn queued_bytes(&self) -> usize {
        self.outbox.len()
    }

    /// Writes what the socket will take. True if nothing is left.
    pub fn flush(&mut self) -> Result<bool, LinkError> {
        loop {
            if !self.outbox.is_empty() && !self.tls.is_handshaking() {
                let len = self.tls.writer().write(self.outbox.pending())?;
                self.outbox.consume(len);
            }
            if !self.tls.wants_write() {
                return Ok(self.outbox.is_empty());
            }
            match self.tls.write_tls(&mut &*self.socket) {
                Ok(len) => {
                    self.traffic.sent_bytes += len as u64;
                    self.liveness.sent();
                    self.held_acks.iter_mut().for_each(|held| held.on_write(self.socket.as_fd()));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Whether the last `flush` left something that the socket would not take.
    pub fn is_blocked(&self) -> bool {
        self.wants_write()
    }

    pub(crate) fn wants_write(&self) -> bool {
        self.tls.wants_write()
    }

    /// Tells the other end that nothing more will come, once `flush` has returned true.
    pub fn finish_writing(&mut self) -> io::Result<()> {
        self.socket.shutdown(Shutdown::Write)
    }

    /// Queues a heartbeat if one is due, and fails if the other end has been silent for too long.
    /// Input that the owner has chosen not to read counts as heard.
    pub fn tick(&mut self) -> Result<(), LinkError> {
        self.release_acks();
        if self.readable {
            self.liveness.received();
        }
        if self.liveness.tick() && self.outbox.is_empty() {
            self.outbox.push_heartbeat();
            self.liveness.on_heartbeat_queued();
        }
        if self.liveness.is_dead(self.inbox.heartbeats()) { Err(LinkError::Silent) } else { Ok(()) }
    }

    /// The bytes moved since the last call.
    pub fn take_traffic(&mut self) -> Traffic {
        mem::take(&mut self.traffic)
    }
}

/// Waits until `socket` is ready as `wanted`, or for `timeout`. Returns what it is ready for.
pub(crate) fn await_socket(
    socket: BorrowedFd<'_>,
    wanted: PollFlags,
    timeout: Duration,
) -> io::Result<PollFlags> {
    let mut sockets = [PollFd::new(&socket, wanted)];
    match poll(&mut sockets, Timespec::try_from(timeout).ok().as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(sockets[0].revents()),
        Err(error) => Err(error.into()),
    }
}

fn tune(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    limit_backoff(socket.as_fd(), LONGEST_PAUSE);
    Ok(socket)
}

impl Drop for Link {
    fn drop(&mut self) {
        self.release_acks();
    }
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
