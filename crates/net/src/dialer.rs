//! The clients' side of the wire, for one client or thousands on one thread.
//!
//! The owner alternates `turn` with draining `poll_event`, and sends whenever it likes. Each client has at most
//! one connection to each server, made when it first sends. When one ends, whatever is sent on it is dropped
//! until the owner has been handed `Disconnected`; so a new connection never starts in mid-conversation.
//!
//! To imitate a slower network, the dialer can delay all that arrives by an added round trip, keeping the order. Delaying only
//! one direction takes one timer, and slows an exchange by the same amount whichever end starts it.

mod budget;
mod channel;
mod redial;
mod servers;
mod timer;

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use deputy_proto::{Reply, Request, ServerId, ShardId};
use mio::{Events, Poll, Token};
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use self::budget::Budget;
use self::channel::Channel;
use self::redial::QUICK_INTERVAL;
pub use self::redial::redial_interval;
use self::servers::Servers;
use self::timer::Timer;
use crate::addresses::Location;
use crate::{
    Addresses, Credentials, Link, LinkError, Purpose, Scratch, StoreNews, TickSchedule, ToClient, ToServer,
    Traffic,
};

const WAKER: Token = Token(usize::MAX);
const TIMER: Token = Token(usize::MAX - 1);
const EVENTS_PER_TURN: usize = 1024;
/// A thread that began thousands of handshakes at once would finish none before the servers timed out.
const DIALS_PER_FLUSH: usize = 16;
const FAR: Duration = Duration::from_millis(250);

/// The owner's name for one of its clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientKey(pub u32);

#[derive(Debug)]
pub enum DialEvent {
    Reply {
        client: ClientKey,
        server: ServerId,
        shard: ShardId,
        reply: Reply,
    },
    /// More has come of a long reply. Any others are behind it.
    Receiving {
        client: ClientKey,
        server: ServerId,
    },
    /// Anything since the last reply may have been lost. The next send connects again.
    Disconnected {
        client: ClientKey,
        server: ServerId,
        reason: String,
    },
    /// The cluster consists of these servers now. For every client.
    Servers(Vec<ServerId>),
    Store(StoreNews),
}

/// Ends the current `turn`, or the next, from any thread.
#[derive(Clone)]
pub struct Waker(Arc<mio::Waker>);

impl Waker {
    pub fn wake(&self) {
        self.0.wake().expect("an eventfd takes any write");
    }
}

pub struct Dialer {
    credentials: Credentials,
    servers: Servers,
    /// The clients whose servers are to act as their homes.
    with_homes: FxHashSet<ClientKey>,
    round_trip: Duration,
    poll: Poll,
    ready: Events,
    waker: Waker,
    timer: Timer,
    channels: Slab<Channel>,
    slots: FxHashMap<(ClientKey, ServerId), usize>,
    budgets: FxHashMap<ClientKey, Budget>,
    /// Channels that have something to write.
    dirty: Vec<usize>,
    /// Channels that have something to send, and when they may connect.
    dials: BinaryHeap<Reverse<(Instant, usize)>>,
    /// Events and when they are due, in that order. Servers send only what clients have asked for, or recalls.
    events: VecDeque<(Instant, DialEvent)>,
    schedule: TickSchedule,
    /// Set while some channel's redial can't wait for the schedule.
    redial_at: Option<Instant>,
    /// When the latest turn ended.
    now: Instant,
    scratch: Scratch,
    traffic: Traffic,
    writes: u64,
}

impl Dialer {
    /// `round_trip` is added to the network's own.
    pub fn new(credentials: &Credentials, addresses: Addresses, round_trip: Duration) -> io::Result<Dialer> {
        let poll = Poll::new()?;
        let now = Instant::now();
        Ok(Dialer {
            credentials: credentials.clone(),
            servers: Servers::new(addresses),
            with_homes: FxHashSet::default(),
            round_trip,
            waker: Waker(Arc::new(mio::Waker::new(poll.registry(), WAKER)?)),
            timer: Timer::new(poll.registry(), TIMER)?,
            poll,
            ready: Events::with_capacity(EVENTS_PER_TURN),
            channels: Slab::new(),
            slots: FxHashMap::default(),
            budgets: FxHashMap::default(),
            dirty: Vec::new(),
            dials: BinaryHeap::new(),
            events: VecDeque::new(),
            schedule: TickSchedule::new(now),
            redial_at: None,
            now,
            scratch: Scratch::default(),
            traffic: Traffic::default(),
            writes: 0,
        })
    }

    /// Each listing takes the place of the addresses that this began with.
    pub fn follow(&mut self, listings: Receiver<Addresses>) {
        self.servers.listings = Some(listings);
    }

    /// Whether some server takes or refuses a connection within a quarter of a second. It waits to find out, for up to three of them.
    pub fn is_near(&self) -> bool {
        let answers = |location: &Location| {
            let tried = crate::resolve(&location.name).and_then(|it| TcpStream::connect_timeout(&it, FAR));
            !tried.is_err_and(|error| error.kind() == ErrorKind::TimedOut)
        };
        let mut locations = Vec::from_iter(self.servers.locations.values());
        fastrand::shuffle(&mut locations);
        self.round_trip < FAR && locations.into_iter().take(3).any(answers)
    }

    /// Any server that `client` connects to will forward its requests to the leaders. Call it before the first is sent.
    pub fn use_homes(&mut self, client: ClientKey) {
        self.with_homes.insert(client);
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Totals over all connections, past and present.
    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// How often any connection has been written to. A small write is one packet.
    pub fn writes(&self) -> u64 {
        self.writes
    }

    /// Queues `request`. It leaves at the next `flush` or `turn`.
    pub fn send(&mut self, client: ClientKey, server: ServerId, shard: ShardId, request: &Request) {
        let channels = &mut self.channels;
        let slot = *self
            .slots
            .entry((client, server))
            .or_insert_with(|| channels.insert(Channel::new(client, server)));
        let channel = &mut self.channels[slot];
        if channel.is_idle() {
            self.dials.push(Reverse((channel.earliest_dial(), slot)));
        }
        if channel.queue(&ToServer { shard, request }, self.now) {
            self.dirty.push(slot);
        }
    }

    /// Closes `client`'s connections without a goodbye, and forgets it.
    pub fn hang_up(&mut self, client: ClientKey) {
        self.slots.retain(|&(owner, _), slot| {
            if owner == client {
                self.channels.remove(*slot);
            }
            owner != client
        });
        self.budgets.remove(&client);
        self.dirty.retain(|&slot| self.channels.contains(slot));
        self.dials.retain(|&Reverse((_, slot))| self.channels.contains(slot));
        self.events.retain(|(_, event)| match event {
            DialEvent::Reply { client: owner, .. }
            | DialEvent::Receiving { client: owner, .. }
            | DialEvent::Disconnected { client: owner, .. } => *owner != client,
            DialEvent::Servers(_) | DialEvent::Store(_) => true,
        });
    }

    /// Connects and writes as far as that goes without waiting.
    pub fn flush(&mut self) {
        for _ in 0..DIALS_PER_FLUSH {
            let Some(next) = self.dials.peek_mut().filter(|next| next.0.0 <= Instant::now()) else { break };
            let Reverse((_, slot)) = PeekMut::pop(next);
            if let Err(error) = self.dial(slot) {
                self.fail(slot, &error);
            }
        }
        while let Some(slot) = self.dirty.pop() {
            let sent_before = self.traffic.sent_bytes;
            if let Err(error) = self.channels[slot].flush(&mut self.traffic) {
                // A server that closes a connection says why first.
                let error = self.receive(slot).err().unwrap_or(error);
                self.fail(slot, &error);
            }
            self.writes += u64::from(self.traffic.sent_bytes > sent_before);
        }
        let event = self.events.iter().map(|&(due, _)| due).find(|&due| due > self.now);
        let dial = self.dials.peek().map(|&Reverse((due, _))| due);
        self.timer
            .set([event, dial, self.redial_at].into_iter().flatten().fold(self.schedule.due(), Instant::min));
    }

    /// Flushes, waits up to `timeout` (rounded up to a millisecond) for something to happen, and reads.
    /// It may return with no event.
    pub fn turn(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        self.flush();
        let has_event = self.events.front().is_some_and(|&(due, _)| due <= self.now);
        match self.poll.poll(&mut self.ready, if has_event { Some(Duration::ZERO) } else { timeout }) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let ready = std::mem::replace(&mut self.ready, Events::with_capacity(0));
        for event in &ready {
            let Token(slot) = event.token();
            if event.token() == TIMER {
                self.timer.on_expiry();
            } else if let Some(channel) = self.channels.get_mut(slot) {
                channel.on_ready(event);
                let result = self.receive(slot);
                self.conclude(slot, result);
            }
        }
        self.ready = ready;

        self.now = Instant::now();
        // While there are quick tries, their beat takes the schedule's place.
        if self.redial_at.unwrap_or(self.schedule.due()) <= self.now {
            self.redial();
        }
        for slot in self.schedule.take(self.now, self.channels.capacity()) {
            if let Some(channel) = self.channels.get_mut(slot) {
                let result = channel.tick();
                self.conclude(slot, result);
            }
        }
        self.flush();
        Ok(())
    }

    pub fn poll_event(&mut self) -> Option<DialEvent> {
        let (_, event) = self.events.pop_front_if(|(due, _)| *due <= self.now)?;
        if let DialEvent::Disconnected { client, server, .. } = event {
            self.channels[self.slots[&(client, server)]].on_reported();
        }
        Some(event)
    }

    fn dial(&mut self, slot: usize) -> Result<(), LinkError> {
        let channel = &mut self.channels[slot];
        let location = self
            .servers
            .locations
            .get(&channel.server)
            .ok_or_else(|| io::Error::other("not in the cluster"))?;
        let address = location.address().ok_or_else(|| io::Error::other("the name is not resolved"))?;
        let purpose =
            if self.with_homes.contains(&channel.client) { Purpose::Home } else { Purpose::Sessions };
        let mut link = Link::dial(&self.credentials, channel.server, address, purpose)?;
        link.register(self.poll.registry(), Token(slot))?;
        channel.open(link);
        Ok(())
    }

    fn redial(&mut self) {
        self.redial_at = None;
        let unheard = self.channels.iter().filter(|(_, channel)| channel.may_redial(self.now));
        for slot in Vec::from_iter(unheard.map(|(slot, _)| slot)) {
            let channel = &mut self.channels[slot];
            let Some(address) = self.servers.locations.get(&channel.server).and_then(Location::address)
            else {
                continue;
            };
            let budget = self.budgets.entry(channel.client).or_default();
            let result = channel.redial(self.now, address, budget).and_then(|link| {
                Ok(link.map_or(Ok(()), |link| link.register(self.poll.registry(), Token(slot)))?)
            });
            if channel.is_hurried() {
                self.redial_at = Some(self.now + QUICK_INTERVAL);
            }
            if let Err(error) = result {
                self.fail(slot, &error);
            }
        }
    }

    fn receive(&mut self, slot: usize) -> Result<(), LinkError> {
        let Channel { client, server, .. } = self.channels[slot];
        while let Some(message) = self.channels[slot].receive(&mut self.scratch)? {
            self.budgets.entry(client).or_default().on_heard(self.now);
            let has_changed = match &message {
                ToClient::Reply(_, Reply::Welcome { .. }) => {
                    self.servers.on_welcome(&self.channels[slot].roster)
                }
                ToClient::Reply(_, Reply::NotLeader { .. }) => self.servers.on_miss(Instant::now()),
                ToClient::Reply(..) | ToClient::Store(_) => false,
                ToClient::Roster(roster) => self.servers.on_roster(roster),
            };
            if has_changed {
                self.report_servers();
            }
            match message {
                ToClient::Reply(shard, reply) => {
                    self.report(DialEvent::Reply { client, server, shard, reply })
                }
                ToClient::Roster(roster) => self.channels[slot].roster = roster,
                ToClient::Store(news) => self.report(DialEvent::Store(news)),
            }
        }
        if self.channels[slot].has_more_of_a_slow_message() {
            self.report(DialEvent::Receiving { client, server });
        }
        Ok(())
    }

    /// Follows up on reading or ticking, either of which may leave something to write.
    fn conclude(&mut self, slot: usize, result: Result<(), LinkError>) {
        match result {
            Ok(()) if self.channels[slot].mark_dirty() => self.dirty.push(slot),
            Ok(()) => {}
            Err(error) => self.fail(slot, &error),
        }
    }

    fn fail(&mut self, slot: usize, error: &LinkError) {
        let channel = &mut self.channels[slot];
        channel.fail(&mut self.traffic);
        let (client, server) = (channel.client, channel.server);
        let reason = match self.servers.locations.get_mut(&server) {
            Some(location) => {
                location.refresh();
                format!("server {server} at {}: {error}", location.name)
            }
            None => format!("server {server}: {error}"),
        };
        if let LinkError::Refused(refusal) = error {
            let reply = Reply::Refused(refusal.clone());
            self.report(DialEvent::Reply { client, server, shard: ShardId(0), reply });
        }
        if self.servers.on_miss(Instant::now()) {
            self.report_servers();
        }
        self.report(DialEvent::Disconnected { client, server, reason });
    }

    fn report_servers(&mut self) {
        self.report(DialEvent::Servers(self.servers.locations.keys().copied().collect()));
    }

    fn report(&mut self, event: DialEvent) {
        self.events.push_back((Instant::now() + self.round_trip, event));
    }
}

/// Readable when a `turn` would not wait, provided that a `flush` or `turn` has followed the latest `send`.
impl AsFd for Dialer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}
