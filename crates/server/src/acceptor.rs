//! Accepting connections, as far as knowing who is calling and what for.
//!
//! Nobody gets further than here without a certificate. Handshakes take much CPU, so they have threads of their own: when thousands
//! of clients come back at once, those that are already in are not held up.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_net::{
    Greeting, GreetingReply, Link, LinkError, MAX_GREETING_BYTES, Purpose, Role, Scratch, Version,
};
use deputy_proto::{ClusterIdentity, Refusal};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use tracing::{debug, warn};

use crate::shared::Shared;
use crate::{admin, peer_listener};

const LISTENER: Token = Token(usize::MAX);
/// Few, so that a burst spreads over the acceptors.
const ACCEPTS_PER_TURN: usize = 16;
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// How long a caller may take to be admitted, or to read why it was not.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same while the acceptor is full, so that idle connections can't keep everyone else out.
const CROWDED_PATIENCE: Duration = Duration::from_secs(3);
/// A handshake and a greeting take three or four.
const MAX_READS: u32 = 256;

pub(crate) struct Acceptor {
    shared: Arc<Shared>,
    listener: TcpListener,
    poll: Poll,
    callers: Slab<Caller>,
    /// Beyond this, callers wait in the kernel's queue.
    capacity: usize,
    scratch: Scratch,
}

struct Caller {
    link: Link,
    since: Instant,
    reads: u32,
    refused: bool,
}

impl Acceptor {
    pub(crate) fn new(
        listener: std::net::TcpListener,
        capacity: usize,
        shared: Arc<Shared>,
    ) -> io::Result<Acceptor> {
        let poll = Poll::new()?;
        let mut listener = TcpListener::from_std(listener);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Acceptor { shared, listener, poll, callers: Slab::new(), capacity, scratch: Scratch::default() })
    }

    pub(crate) fn run(mut self) {
        let mut events = Events::with_capacity(256);
        let mut next_sweep = Instant::now();
        let mut more_to_accept = false;
        while !self.shared.is_stopping() {
            let timeout = if more_to_accept { Duration::ZERO } else { SWEEP_INTERVAL };
            if let Err(error) = self.poll.poll(&mut events, Some(timeout)) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "epoll failed: {error}");
            }
            for event in &events {
                let Token(slot) = event.token();
                if let Some(caller) = self.callers.get_mut(slot) {
                    caller.link.on_ready(event);
                    self.attend(slot);
                }
            }
            let now = Instant::now();
            if now >= next_sweep {
                next_sweep = now + SWEEP_INTERVAL;
                let patience = if self.is_full() { CROWDED_PATIENCE } else { PATIENCE };
                self.callers.retain(|_, caller| now - caller.since < patience);
            }
            more_to_accept = (0..ACCEPTS_PER_TURN).all(|_| self.accept());
        }
    }

    fn is_full(&self) -> bool {
        self.callers.len() >= self.capacity
    }

    /// False if there is no point in trying again at once.
    fn accept(&mut self) -> bool {
        if self.is_full() {
            return false;
        }
        let accepted = self.listener.accept().map_err(LinkError::Io).and_then(|(socket, _)| {
            let mut link = Link::accept(&self.shared.credentials, socket)?;
            link.register(self.poll.registry(), Token(self.callers.vacant_key()))?;
            Ok(self.callers.insert(Caller { link, since: Instant::now(), reads: 0, refused: false }))
        });
        match accepted {
            Ok(_) => true,
            Err(LinkError::Io(error)) if error.kind() == ErrorKind::WouldBlock => false,
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                false
            }
        }
    }

    fn attend(&mut self, slot: usize) {
        let address = self.callers[slot].link.remote_address();
        let cluster = self.shared.credentials.cluster();
        let outcome = match self.callers[slot].listen(cluster, &mut self.scratch) {
            Ok(Some((purpose, version))) => self.admit(slot, purpose, version),
            other => other.map(drop),
        };
        let outcome = match outcome {
            Err(LinkError::Refused(refusal)) => {
                self.shared.counters.refused(address, &refusal);
                if let Refusal::OtherCluster { .. } | Refusal::Version { .. } | Refusal::Limit(_) = refusal
                    && let Some((role @ (Role::Client | Role::Server(_)), _)) = self.callers[slot].link.peer()
                    // A server that redials quickly meets a limit for a moment.
                    && (role == Role::Client || !matches!(refusal, Refusal::Limit(_)))
                {
                    let place = address.map(|it| format!(" at {}", it.ip())).unwrap_or_default();
                    self.shared.counters.note_refused_node(format!("{role}{place}: {refusal}"));
                }
                self.callers[slot].refuse(refusal, cluster, &mut self.scratch)
            }
            other => other,
        };
        if let Err(error) = outcome {
            match error {
                LinkError::Tls(_) => self.shared.counters.refused(address, &error),
                _ => debug!(?address, %error, "a caller has left"),
            }
            self.callers.try_remove(slot);
        }
    }

    /// The one place where a role is checked against what its holder wants to do.
    fn admit(&mut self, slot: usize, purpose: Purpose, version: Version) -> Result<(), LinkError> {
        let shared = self.shared.clone();
        shared.formats.check(version.format)?;
        match (purpose, self.callers[slot].link.peer()) {
            (Purpose::Sessions | Purpose::Home, Some((Role::Client, who))) => {
                let reservation = shared.budget.reserve()?;
                let registration =
                    shared.formats.register(version, self.callers[slot].link.remote_address())?;
                let link = (self.welcome(slot)?, purpose == Purpose::Home);
                shared.mailboxes.admit(link, who, reservation, registration);
            }
            (Purpose::Trunk, Some((Role::Server(home), _)))
                if home == shared.id || shared.membership.is_peer(home) =>
            {
                shared.mailboxes.admit_trunk(home, self.welcome(slot)?);
            }
            (Purpose::Peer, Some((Role::Server(peer), _))) if shared.membership.is_peer(peer) => {
                let permit = shared.thread_limit.acquire(Role::Server(peer))?;
                let link = self.welcome(slot)?;
                permit.spawn(format!("from-{peer}"), move |permit| {
                    peer_listener::listen(&shared, peer, link, permit)
                })?;
            }
            (Purpose::Introduction, Some((Role::Server(peer), _))) if shared.membership.is_newer(peer) => {
                let permit = shared.thread_limit.acquire(Role::Server(peer))?;
                let link = self.welcome(slot)?;
                permit.spawn(format!("from-{peer}"), move |_permit| {
                    peer_listener::take_roster(&shared, link)
                })?;
            }
            (Purpose::Admin, Some((Role::Admin, _))) => {
                let permit = shared.thread_limit.acquire(Role::Admin)?;
                let link = self.welcome(slot)?;
                permit.spawn("admin".into(), move |_permit| admin::serve(&shared, link))?;
            }
            _ => return Err(Refusal::Forbidden.into()),
        }
        Ok(())
    }

    fn welcome(&mut self, slot: usize) -> io::Result<Link> {
        let Caller { mut link, .. } = self.callers.remove(slot);
        link.deregister(self.poll.registry())?;
        link.send(&GreetingReply::new(Ok(())));
        Ok(link)
    }
}

impl Caller {
    /// What the caller wants, once it has said.
    fn listen(
        &mut self,
        cluster: ClusterIdentity,
        scratch: &mut Scratch,
    ) -> Result<Option<(Purpose, Version)>, LinkError> {
        loop {
            if !self.refused
                && let Some(frame) = self.link.next_frame(MAX_GREETING_BYTES)?
            {
                return Ok(Some(Greeting::read(frame, cluster)?));
            }
            if !if self.refused { self.link.discard(scratch)? } else { self.link.fill(scratch)? } {
                self.link.flush()?;
                return Ok(None);
            }
            self.reads += 1;
            if self.reads > MAX_READS {
                return Err(io::Error::other("much talk and no greeting").into());
            }
        }
    }

    /// The caller stays until it hangs up: closing on unread input could reset the connection first.
    fn refuse(
        &mut self,
        refusal: Refusal,
        cluster: ClusterIdentity,
        scratch: &mut Scratch,
    ) -> Result<(), LinkError> {
        self.refused = true;
        self.link.send(&GreetingReply::new(Err(refusal)));
        self.link.flush()?;
        self.link.finish_writing()?;
        self.listen(cluster, scratch).map(drop)
    }
}
