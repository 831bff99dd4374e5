//! A link for a thread that has nothing else to do. While it waits, it sends heartbeats and watches for the other end's.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, mem};

use deputy_proto::{Refusal, ServerId, decode};
use mio::net::TcpStream;
use rustix::event::PollFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::addresses::resolve;
use crate::heartbeat::TICK_INTERVAL;
use crate::link::await_socket;
use crate::retransmission::delay_acks;
use crate::{
    Credentials, GreetingReply, Link, LinkError, LinkWriter, MAX_GREETING_BYTES, Outbox, Purpose, Scratch,
    Traffic,
};

pub struct BlockingLink {
    link: Arc<Mutex<Link>>,
    socket: Arc<TcpStream>,
    peers_format: Option<u16>,
    scratch: Scratch,
    next_tick: Instant,
    /// Spent waiting for more of a message that had begun, where more did come.
    transit: Duration,
}

impl BlockingLink {
    pub fn new(mut link: Link) -> BlockingLink {
        link.hold_acks(false);
        let next_tick = Instant::now() + TICK_INTERVAL;
        let (socket, link) = (link.socket(), Arc::new(Mutex::new(link)));
        BlockingLink {
            link,
            socket,
            peers_format: None,
            scratch: Scratch::default(),
            next_tick,
            transit: Duration::ZERO,
        }
    }

    /// Connects to `server` at `host:port`, and waits for its reply.
    pub fn dial(
        credentials: &Credentials,
        server: ServerId,
        address: &str,
        purpose: Purpose,
        timeout: Duration,
    ) -> Result<BlockingLink, LinkError> {
        let mut link = BlockingLink::new(Link::dial(credentials, server, resolve(address)?, purpose)?);
        link.peers_format =
            Some(link.receive_with(MAX_GREETING_BYTES, timeout, GreetingReply::read_format)?);
        Ok(link)
    }

    pub fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), LinkError> {
        self.link().send(message);
        self.drain()
    }

    /// Returns once the socket has taken all of `frames`.
    pub fn send_all(&mut self, frames: Outbox) -> Result<(), LinkError> {
        self.link().send_all(frames);
        self.drain()
    }

    /// For other threads.
    pub fn writer(&self) -> LinkWriter {
        LinkWriter(Arc::downgrade(&self.link))
    }

    /// The number of the newest format of the server that was dialled.
    pub fn peers_format(&self) -> Option<u16> {
        self.peers_format
    }

    fn link(&self) -> MutexGuard<'_, Link> {
        self.link.lock().unwrap()
    }

    /// The next message, which must come within `timeout`.
    pub fn receive<T: DeserializeOwned>(&mut self, limit: usize, timeout: Duration) -> Result<T, LinkError> {
        self.receive_with(limit, timeout, parse)
    }

    /// The next message, or `None` after a while, so that the caller can see whether to go on waiting.
    pub fn try_receive<T: DeserializeOwned>(&mut self, limit: usize) -> Result<Option<T>, LinkError> {
        self.next_frame(limit, TICK_INTERVAL / 4, parse)
    }

    pub fn receive_with<T>(
        &mut self,
        limit: usize,
        timeout: Duration,
        parse: impl FnOnce(&[u8]) -> Result<T, Refusal>,
    ) -> Result<T, LinkError> {
        self.next_frame(limit, timeout, parse)?.ok_or(LinkError::Silent)
    }

    fn next_frame<T>(
        &mut self,
        limit: usize,
        timeout: Duration,
        parse: impl FnOnce(&[u8]) -> Result<T, Refusal>,
    ) -> Result<Option<T>, LinkError> {
        let (deadline, mut waited) = (Instant::now() + timeout, Duration::ZERO);
        loop {
            self.tick_if_due()?;
            if let Some(frame) = self.link().next_frame(limit)? {
                return Ok(Some(parse(frame)?));
            }
            if self.link().is_readable() {
                // On a link that carries data one way, the kernel would answer each read with a packet. It soon forgets this.
                delay_acks(self.as_fd());
            }
            if self.fill()? {
                self.transit += mem::take(&mut waited);
                continue;
            }
            let now = Instant::now();
            if now >= deadline {
                return Ok(None);
            }
            self.link().flush()?;
            self.wait(deadline.min(self.next_tick))?;
            if self.link().announced_bytes().is_some() {
                waited += now.elapsed();
            }
        }
    }

    /// For an owner that is busy, or only sends: call this about once a second. It expects only heartbeats.
    pub fn keep_alive(&mut self) -> Result<(), LinkError> {
        if Instant::now() < self.next_tick {
            return Ok(());
        }
        self.link().assume_readable();
        self.skip_heartbeats()?;
        self.tick_if_due()
    }

    /// The bytes moved since the last call.
    pub fn take_traffic(&mut self) -> Traffic {
        self.link().take_traffic()
    }

    /// For how long, since the last call, it has waited while messages were arriving. A link that has stopped adds nothing.
    pub fn take_transit(&mut self) -> Duration {
        mem::take(&mut self.transit)
    }

    fn fill(&mut self) -> Result<bool, LinkError> {
        self.link.lock().unwrap().fill(&mut self.scratch)
    }

    fn drain(&mut self) -> Result<(), LinkError> {
        while !self.link().flush()? {
            self.wait(self.next_tick)?;
            self.skip_heartbeats()?;
            self.tick_if_due()?;
        }
        Ok(())
    }

    /// Reads up to the start of the next message, and leaves that for `receive`.
    fn skip_heartbeats(&mut self) -> Result<(), LinkError> {
        while self.link().announced_bytes().is_none() && self.fill()? {}
        Ok(())
    }

    fn tick_if_due(&mut self) -> Result<(), LinkError> {
        let now = Instant::now();
        if now < self.next_tick {
            return Ok(());
        }
        self.next_tick = now + TICK_INTERVAL;
        self.link().tick()?;
        self.link().flush().map(drop)
    }

    fn wait(&mut self, until: Instant) -> io::Result<()> {
        let (mut wanted, link) = (PollFlags::empty(), self.link());
        wanted.set(PollFlags::IN, !link.is_readable());
        wanted.set(PollFlags::OUT, link.wants_write());
        drop(link);
        let ready = await_socket(self.as_fd(), wanted, until.saturating_duration_since(Instant::now()))?;
        if !ready.difference(PollFlags::OUT).is_empty() {
            self.link().assume_readable();
        }
        Ok(())
    }
}

fn parse<T: DeserializeOwned>(frame: &[u8]) -> Result<T, Refusal> {
    decode(frame).map_err(|error| Refusal::Malformed(error.to_string()))
}

impl AsFd for BlockingLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
