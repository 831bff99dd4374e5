//! Each server's home, its trunks, and the guests on those. A world without homes has none of this traffic.

use std::collections::{BTreeMap, BTreeSet};

use deputy_home::{Bulletin, Guests, Home, Lead, Message, Output, Passage, TICK, ToHome, ToLeader, Urgency};
use deputy_proto::{
    ConnId, Format, Instant, Principal, Reply, Request, RouteNews, ServerId, ShardId, decode_next, encode,
};
use deputy_replica::ShardInput;

use super::{Event, World, trace};
use crate::network::{ClientId, Node, Packet, PipeId};
use crate::time::Time;

/// The ids of guests begin here. Those below are of clients' own pipes.
const FIRST_GUEST: u64 = 1 << 48;

#[derive(Default)]
pub(super) struct Homes {
    /// Those of the servers that are up.
    running: BTreeMap<ServerId, Running>,
    /// The clients that use them.
    pub users: BTreeSet<ClientId>,
    /// Both pipes of every trunk that there has been.
    trunk_pipes: BTreeSet<PipeId>,
    /// For every guest that there has been: the trunk's pipe from its home, and the mount's id there.
    guests: Vec<(PipeId, ConnId)>,
}

struct Running {
    core: Home,
    mounts: BTreeSet<ConnId>,
    /// Those that it has made, each with the frames that wait for the next write.
    trunks: BTreeMap<ServerId, (PipeId, Vec<Vec<u8>>)>,
    /// By the pipes from other homes.
    guests: BTreeMap<PipeId, Guests<ConnId>>,
    alarm: Option<Time>,
}

#[derive(Clone, Copy)]
pub(super) enum HomeEvent {
    Tick,
    Release,
}

impl World {
    pub(super) fn start_home(&mut self, server: ServerId) {
        if self.settings.has_homes {
            let (mounts, trunks, guests, alarm) = Default::default();
            let core = Home::new(server, self.servers());
            self.homes.running.insert(server, Running { core, mounts, trunks, guests, alarm });
            let due = self.now() + self.about(TICK);
            self.plan_home(server, due, HomeEvent::Tick);
        }
    }

    pub(super) fn stop_home(&mut self, server: ServerId) {
        self.homes.running.remove(&server);
    }

    /// The servers to which `client` has a connection.
    pub fn connections_of(&self, client: ClientId) -> Vec<ServerId> {
        self.servers()
            .into_iter()
            .filter(|&server| self.network.has_dialled(client.into(), server.into()))
            .collect()
    }

    /// As a new roster does.
    pub fn tell_of_servers(&mut self, client: ClientId, servers: Vec<ServerId>) {
        self.drive(client, |core, _| core.set_servers(servers));
    }

    fn plan_home(&mut self, server: ServerId, due: Time, event: HomeEvent) {
        let life = self.server(server).life;
        self.agenda.at(due, Event::Home { server, life, event });
    }

    pub(super) fn on_home_event(&mut self, server: ServerId, life: u32, event: HomeEvent) {
        let (time, is_current) = (self.now(), self.server(server).life == life);
        let Some(home) = self.homes.running.get_mut(&server).filter(|_| is_current) else { return };
        match event {
            HomeEvent::Release => {
                home.alarm.take_if(|alarm| *alarm <= time);
                self.with_home(server, |core, now| core.release_renewals(now));
            }
            HomeEvent::Tick => {
                let late = Vec::from_iter(home.guests.values_mut().flat_map(Guests::tick));
                late.into_iter().for_each(|guest| self.report(server, guest, RouteNews::Slow));
                self.with_home(server, |core, now| core.tick(now));
                let spaces = self.home(server).core.spaces();
                self.server(server).set_spaces(&spaces);
                self.servers().into_iter().for_each(|leader| self.flush_trunk(server, leader));
                self.plan_home(server, time + TICK, HomeEvent::Tick);
            }
        }
    }

    /// Call after a replica has worked.
    pub(super) fn tell_home_of(&mut self, server: ServerId, shard: ShardId) {
        let standing = self.replica(server, shard).and_then(|replica| replica.machine().standing());
        self.with_home(server, |core, _| {
            core.set_lead(shard, standing.map(|(term, space)| Lead { term, space }))
        });
    }

    pub(super) fn on_bulletin(&mut self, server: ServerId, from: ServerId, bulletin: &Bulletin) {
        self.with_home(server, |core, _| core.on_bulletin(from, bulletin));
    }

    /// Gives the core one input, and does what it asks in return.
    pub(super) fn with_home<T>(
        &mut self,
        server: ServerId,
        input: impl FnOnce(&mut Home, Instant) -> T,
    ) -> Option<T> {
        let (time, clock) = (self.now(), self.server(server).clock);
        let result = input(&mut self.homes.running.get_mut(&server)?.core, clock.instant(time));
        while let Some(output) = self.home(server).core.poll_output() {
            self.obey_home(server, output);
        }
        let home = self.home(server);
        let due = home.core.deadline().map(|deadline| clock.time_of(deadline).max(time));
        if let Some(due) = due.filter(|&due| home.alarm.is_none_or(|alarm| due < alarm)) {
            home.alarm = Some(due);
            self.plan_home(server, due, HomeEvent::Release);
        }
        Some(result)
    }

    fn home(&mut self, server: ServerId) -> &mut Running {
        self.homes.running.get_mut(&server).expect("the server is up")
    }

    fn obey_home(&mut self, server: ServerId, output: Output) {
        match output {
            Output::ToMount { mount, message } => {
                let frame = match message {
                    Message::Forwarded { frame, .. } => frame,
                    Message::Own(shard, reply) => encode(&(shard, reply)),
                };
                self.send(pipe_of(mount).reverse(), frame)
            }
            Output::Watch(mount) => self.watch_route(pipe_of(mount)),
            Output::ToLeader { server: leader, header, body, urgency } => {
                let (_, waiting) = self.home(server).trunks.get_mut(&leader).expect("it has been dialled");
                waiting.push([encode(&header), body].concat());
                if urgency != Urgency::NextTick {
                    self.flush_trunk(server, leader);
                }
            }
            Output::Dial(leader) => {
                let pipe = self.network.connect(server.into(), leader.into());
                self.homes.trunk_pipes.extend([pipe, pipe.reverse()]);
                self.home(server).trunks.insert(leader, (pipe, Vec::new()));
            }
            Output::Bulletin(bulletin) => self.send_bulletin(server, &bulletin),
        }
    }

    fn flush_trunk(&mut self, server: ServerId, leader: ServerId) {
        if let Some((pipe, waiting)) = self.home(server).trunks.get_mut(&leader) {
            let (pipe, frames) = (*pipe, std::mem::take(waiting));
            frames.into_iter().for_each(|frame| self.send(pipe, frame));
        }
    }

    /// Returns the packet unless it is for the server's home, or on a trunk.
    pub(super) fn deliver_to_home(
        &mut self,
        pipe: PipeId,
        server: ServerId,
        packet: Packet,
    ) -> Option<Packet> {
        match self.network.ends(pipe).0 {
            Node::Client(client) if self.homes.users.contains(&client) => {
                self.deliver_from_mount(pipe, (client, server), packet)
            }
            Node::Server(peer) if self.homes.trunk_pipes.contains(&pipe) => match pipe.is_from_dialler() {
                true => self.deliver_from_home(pipe, server, packet),
                false => self.deliver_from_leader(peer, server, packet),
            },
            _ => return Some(packet),
        }
        None
    }

    fn deliver_from_mount(&mut self, pipe: PipeId, (client, server): (ClientId, ServerId), packet: Packet) {
        let mount = ConnId(pipe.0 as u64);
        if let Packet::Frame(frame) = packet {
            let is_new = self.home(server).mounts.insert(mount);
            let request = self.with_home(server, |core, now| {
                if is_new {
                    core.on_connect(mount, Principal(client.0 as u128), Format::NEWEST.number());
                }
                core.on_request(now, mount, &frame).expect("requests decode")
            });
            if request != Some(Some(Request::Leave)) {
                return;
            }
            self.network.close(self.now(), pipe.reverse());
        }
        self.with_home(server, |core, _| core.on_disconnect(mount));
    }

    fn deliver_from_leader(&mut self, leader: ServerId, server: ServerId, packet: Packet) {
        let Packet::Frame(frame) = packet else {
            trace!(self, "{server:?} loses its trunk to {leader:?}");
            self.home(server).trunks.remove(&leader);
            self.with_home(server, |core, _| core.on_trunk_lost(leader));
            return;
        };
        let mut body = &frame[..];
        let header = decode_next(&mut body).expect("trunks' frames decode");
        self.with_home(server, |core, now| core.on_frame(now, leader, header, body));
    }

    fn deliver_from_home(&mut self, pipe: PipeId, server: ServerId, packet: Packet) {
        let Packet::Frame(frame) = packet else {
            let guests = self.home(server).guests.remove(&pipe).unwrap_or_default();
            return guests
                .all()
                .into_iter()
                .for_each(|guest| self.submit_to_all(server, guest, ShardInput::Disconnect));
        };
        let (mut body, next_guest) = (&frame[..], ConnId(FIRST_GUEST + self.homes.guests.len() as u64));
        let header = decode_next(&mut body).expect("trunks' frames decode");
        let guests = self.home(server).guests.entry(pipe).or_default();
        let late = guests.on_frame(header == ToLeader::Beat);
        match header {
            ToLeader::Open { mount, .. } => {
                guests.insert(mount, next_guest);
                self.homes.guests.push((pipe, mount));
            }
            ToLeader::Request { mount } => {
                guests.get(mount).into_iter().for_each(|guest| self.take_request(server, guest, body))
            }
            ToLeader::Route { mount, news } => {
                guests.get(mount).into_iter().for_each(|guest| self.report(server, guest, news))
            }
            ToLeader::Close { mount } => guests
                .remove(mount)
                .into_iter()
                .for_each(|guest| self.submit_to_all(server, guest, ShardInput::Disconnect)),
            ToLeader::Beat => self.send(pipe.reverse(), encode(&ToHome::Beat)),
        }
        late.into_iter().for_each(|guest| self.report(server, guest, RouteNews::Slow));
    }

    fn report(&mut self, server: ServerId, guest: ConnId, news: RouteNews) {
        self.submit_to_all(server, guest, ShardInput::for_route(news));
    }

    fn guest(&self, conn: ConnId) -> Option<(PipeId, ConnId)> {
        conn.0.checked_sub(FIRST_GUEST).map(|index| self.homes.guests[index as usize])
    }

    /// Who is at the other end of a connection, or of a guest's route.
    pub(super) fn client_on(&self, conn: ConnId) -> ClientId {
        match self.network.ends(pipe_of(self.guest(conn).map_or(conn, |(_, mount)| mount))).0 {
            Node::Client(client) => client,
            Node::Server(_) => unreachable!("only clients have sessions"),
        }
    }

    /// Sends a shard's reply on its way.
    pub(super) fn reply(&mut self, server: ServerId, conn: ConnId, shard: ShardId, reply: Reply) {
        let Some((trunk, mount)) = self.guest(conn) else {
            if matches!(reply, Reply::Recall(_) | Reply::Inquiry(_)) {
                self.watch_route(pipe_of(conn));
            }
            return self.send(pipe_of(conn).reverse(), encode(&(shard, reply)));
        };
        match Passage::of(shard, &reply) {
            Passage::Send(kind) => {
                self.send(trunk.reverse(), encode(&(ToHome::Reply { mount, kind }, shard, reply)))
            }
            Passage::Answer(request) => self.take_request(server, conn, &encode(&(shard, request))),
        }
    }
}

fn pipe_of(conn: ConnId) -> PipeId {
    PipeId(conn.0 as usize)
}
