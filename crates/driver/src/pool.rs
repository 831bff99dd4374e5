//! Many client cores on the caller's thread, each with its own connections. Nothing here locks.
//!
//! The caller makes calls for a while, then takes a [`turn`](Pool::turn) and collects what has ended.
//! Leases are renewed only in turns, so those must come every few milliseconds.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Client, Config, Handle, Now};
use deputy_net::{ClientKey, DialEvent, Dialer};
use deputy_packs::Packs;
use deputy_proto::{Instant, Reply, Request, ServerId, ShardId};

use crate::agent::{Agent, CallResult, Notice, Output, with_chosen_route};
use crate::clock::now;
use crate::mailbox::Mailbox;

/// Something for the user of one of the pool's clients.
#[derive(Debug)]
pub enum PoolEvent {
    Done { id: CallId, outcome: CallResult },
    Notice(Notice),
}

pub struct Pool {
    dialer: Dialer,
    packs: Packs,
    mailbox: Mailbox,
    /// Indexed by key.
    members: Vec<Member>,
    /// An entry counts only if it matches its member's `alarm`.
    alarms: BinaryHeap<Reverse<(Instant, u32)>>,
    events: VecDeque<(ClientKey, PoolEvent)>,
    now: Now,
}

struct Member {
    agent: Agent,
    /// No later than the core's deadline.
    alarm: Option<Instant>,
    muzzle: Muzzle,
}

/// How a benchmark keeps a client from sending.
enum Muzzle {
    Off,
    /// The client's backlog bounds these.
    Batches(Vec<(ServerId, ShardId, Request)>),
    Everything,
}

impl Pool {
    pub fn new(dialer: Dialer, packs: Packs) -> Pool {
        Pool {
            mailbox: Mailbox::new(dialer.waker()),
            dialer,
            packs,
            members: Vec::new(),
            alarms: BinaryHeap::new(),
            events: VecDeque::new(),
            now: now(),
        }
    }

    /// Keys count up from 0.
    pub fn add(&mut self, config: Config) -> ClientKey {
        let client = ClientKey(self.members.len() as u32);
        let config = with_chosen_route(config);
        if config.has_home {
            self.dialer.use_homes(client);
        }
        let agent = Agent::new(config, self.packs.clone(), self.mailbox.address(client));
        self.members.push(Member { agent, alarm: None, muzzle: Muzzle::Off });
        client
    }

    pub fn dialer(&self) -> &Dialer {
        &self.dialer
    }

    pub fn core(&self, client: ClientKey) -> &Client {
        self.members[client.0 as usize].agent.core()
    }

    /// The time that calls are made at. It stands still between turns and [`read_clock`](Pool::read_clock),
    /// since the clock costs as much as a call does.
    pub fn now(&self) -> Now {
        self.now
    }

    pub fn read_clock(&mut self) -> Instant {
        self.now = now();
        self.now.instant
    }

    /// `None` if the call has to wait: then [`PoolEvent::Done`] follows.
    #[inline]
    pub fn call(&mut self, client: ClientKey, id: CallId, caller: Caller, call: Call) -> Option<CallResult> {
        self.with_agent(client, |agent, now| agent.call(now, id, caller, call))
    }

    pub fn close(&mut self, client: ClientKey, handle: Handle) {
        self.tell(client, |core, now| core.close(now, handle));
    }

    /// Starts to end the client's sessions. Sync first.
    pub fn shut_down(&mut self, client: ClientKey) {
        self.tell(client, Client::shut_down);
    }

    /// Closes the connections of a client that has shut down.
    pub fn hang_up(&mut self, client: ClientKey) {
        self.dialer.hang_up(client);
    }

    /// Makes a client send nothing more, as if its machine had lost power. Its connections stay open.
    pub fn silence(&mut self, client: ClientKey) {
        self.members[client.0 as usize].muzzle = Muzzle::Everything;
    }

    /// Keeps a client's batches from leaving until a recall reaches it. Left for longer than a second or
    /// so, the client would take its server for dead.
    pub fn hold_until_recalled(&mut self, client: ClientKey) {
        self.members[client.0 as usize].muzzle = Muzzle::Batches(Vec::new());
    }

    /// Ends [`hold_until_recalled`](Pool::hold_until_recalled), recall or not.
    pub fn release(&mut self, client: ClientKey) {
        let muzzle = &mut self.members[client.0 as usize].muzzle;
        if let Muzzle::Batches(held) = muzzle {
            held.iter().for_each(|(server, shard, batch)| self.dialer.send(client, *server, *shard, batch));
            *muzzle = Muzzle::Off;
        }
    }

    /// Sends what is queued, waits up to `patience` for anything to happen, and feeds it to the cores.
    pub fn turn(&mut self, patience: Duration) -> io::Result<()> {
        let alarm = self.alarms.peek().map(|Reverse((due, _))| due.since(self.now.instant));
        let patience = if self.events.is_empty() { patience } else { Duration::ZERO };
        self.dialer.turn(Some(alarm.map_or(patience, |alarm| alarm.min(patience))))?;
        self.read_clock();
        while let Some(event) = self.dialer.poll_event() {
            match event {
                DialEvent::Reply { client, server, shard, reply } => {
                    if matches!(reply, Reply::Recall(_)) {
                        self.release(client);
                    }
                    self.tell(client, |core, now| core.on_reply(now, server, shard, reply));
                }
                DialEvent::Disconnected { client, server, .. } => {
                    self.tell(client, |core, now| core.on_disconnect(now, server));
                }
                DialEvent::Receiving { client, server } => {
                    self.tell(client, |core, now| core.on_receiving(now, server));
                }
                DialEvent::Store(news) => self.packs.hear(news),
                DialEvent::Servers(servers) => {
                    for client in (0..self.members.len() as u32).map(ClientKey) {
                        self.tell(client, |core, _| core.set_servers(servers.clone()));
                    }
                }
            }
        }
        while let Some((client, answer)) = self.mailbox.take() {
            self.with_agent(client, |agent, now| agent.on_stored(now, answer));
        }
        self.ring_alarms();
        self.dialer.flush();
        Ok(())
    }

    pub fn poll_event(&mut self) -> Option<(ClientKey, PoolEvent)> {
        self.events.pop_front()
    }

    fn ring_alarms(&mut self) {
        // Those that are set while these ring wait for the next turn, even if they are due already.
        let mut due = Vec::new();
        while let Some(&Reverse((alarm, index))) = self.alarms.peek()
            && alarm <= self.now.instant
        {
            self.alarms.pop();
            if self.members[index as usize].alarm.take_if(|current| *current == alarm).is_some() {
                due.push(ClientKey(index));
            }
        }
        for client in due {
            self.tell(client, |core, now| {
                if core.deadline().is_some_and(|deadline| deadline <= now.instant) {
                    core.on_timer(now);
                }
            });
        }
    }

    #[inline]
    fn tell(&mut self, client: ClientKey, input: impl FnOnce(&mut Client, Now)) {
        self.with_agent(client, |agent, now| agent.tell(|core| input(core, now)));
    }

    #[inline]
    fn with_agent<T>(&mut self, client: ClientKey, input: impl FnOnce(&mut Agent, Now) -> T) -> T {
        let member = &mut self.members[client.0 as usize];
        let result = input(&mut member.agent, self.now);
        while let Some(output) = member.agent.poll() {
            match (output, &mut member.muzzle) {
                (_, Muzzle::Everything) => {}
                (
                    Output::Send {
                        server,
                        shard,
                        request: batch @ (Request::Batch(_) | Request::BatchToVet(_) | Request::Handback(_)),
                    },
                    Muzzle::Batches(held),
                ) => {
                    held.push((server, shard, batch));
                }
                (Output::Send { server, shard, request }, _) => {
                    self.dialer.send(client, server, shard, &request)
                }
                (Output::Done { id, outcome }, _) => {
                    self.events.push_back((client, PoolEvent::Done { id, outcome }))
                }
                (Output::Notice(notice), _) => self.events.push_back((client, PoolEvent::Notice(notice))),
            }
        }
        if let Some(deadline) = member.agent.core().deadline()
            && member.alarm.is_none_or(|alarm| deadline < alarm)
        {
            member.alarm = Some(deadline);
            self.alarms.push(Reverse((deadline, client.0)));
        }
        result
    }
}
