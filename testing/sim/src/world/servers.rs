//! A server: a replica of each shard, and a disk for each that forgets what it has not synced.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use deputy_collector::Tally;
use deputy_history::stamps::OnDisk;
use deputy_home::Bulletin;
use deputy_proto::{
    Handback, Health, INDEX_SHARD, Instant, Note, Principal, Refusal, Reply, Request, RouteNews, ServerId,
    ShardId, Site, Spaces, Whereabouts, decode, encode, probe,
};
use deputy_replica::{
    Action, Job, LogWrite, Machine as _, MemoryDisk, NoteRoutes, PeerMessage, Replica, Role, ShardInput,
    initial_placement,
};
use deputy_shard::{
    ConnId, EvictionReason, Headroom, IndexInput, IndexJob, IndexOutcome, IndexService, Output, Policy, Shard,
};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::beat::Gathered;
use super::{Event, ReplicaEvent, World, trace};
use crate::history::{self, Access, Frame, Keeper, Surroundings};
use crate::network::{ClientId, Node, Packet, PipeId};
use crate::oracle::broken;
use crate::settings::{Settings, cramp_residents, draw_policy};
use crate::time::{Clock, Time, millis};

/// From this round trip on, TCP's timeout shows a server that a route is long.
const LONG_ROUTE: Duration = millis(600);

const REPLICAS: usize = 3;

/// What may have happened to a disk while its server was down.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    Wiped,
    /// Put back as it was at [`World::back_up_disk`], or else when it was new.
    Restored,
    TornLog,
    BadCheckpoint,
}

impl Damage {
    pub const ALL: [Damage; 4] = [Damage::Wiped, Damage::Restored, Damage::TornLog, Damage::BadCheckpoint];
}

pub(super) struct Server {
    disks: Vec<MemoryDisk<Shard>>,
    backup: Vec<MemoryDisk<Shard>>,
    /// With the stamps on its disk.
    around: Rc<Surroundings>,
    backed_up_stamps: OnDisk,
    keeper: Option<Keeper>,
    disk_lag: Duration,
    pub clock: Clock,
    /// How often it has been started.
    pub life: u32,
    /// Empty while it is down.
    hosted: Vec<Hosted>,
    has_power: bool,
}

struct Hosted {
    replica: Replica<Shard>,
    /// Its collector's.
    tally: Tally,
    /// Only the first shard's is ever told anything.
    index: IndexService,
    /// On their way to that, each with when it arrives.
    to_index: VecDeque<(Time, IndexInput)>,
    gathered: Gathered,
    note_routes: NoteRoutes,
    /// The first of each is under way.
    writes: VecDeque<LogWrite>,
    jobs: VecDeque<Job<Shard>>,
    /// When the earliest round of work on the agenda is due.
    alarm: Option<Time>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum PeerFrame {
    Keeper(Frame),
    Replica(PeerMessage),
    Note { from: ShardId, note: Note, hops: u8 },
    Bulletin(Bulletin),
}

impl Server {
    pub(super) fn formatted(
        settings: &Settings,
        rng: &mut Rng,
        marks: &Rc<RefCell<history::Store>>,
    ) -> Server {
        let placement = |shard| initial_placement(ShardId(shard), &settings.server_ids(), REPLICAS);
        let disks: Vec<_> =
            (0..settings.shards).map(|shard| MemoryDisk::formatted(placement(shard))).collect();
        let (backup, clock) = (disks.clone(), Clock::new(rng, settings.clocks_drift));
        Server {
            disks,
            backup,
            around: Surroundings::new(marks.clone()),
            backed_up_stamps: OnDisk::Sound(Default::default()),
            keeper: None,
            disk_lag: Duration::ZERO,
            clock,
            life: 0,
            hosted: Vec::new(),
            has_power: true,
        }
    }

    pub(super) fn replica(&self, shard: ShardId) -> Option<&Replica<Shard>> {
        self.hosted.get(usize::from(shard.0)).map(|hosted| &hosted.replica)
    }

    pub(super) fn set_spaces(&mut self, spaces: &Spaces) {
        self.hosted.iter_mut().for_each(|hosted| hosted.replica.machine_mut().set_spaces(spaces.clone()));
    }

    pub(super) fn is_well(&self) -> bool {
        !self.hosted.is_empty() && self.disk_lag.is_zero()
    }
}

pub(super) fn describe(request: &Request) -> String {
    match request {
        Request::Batch(batch) | Request::BatchToVet(batch) => {
            format!("batch {} {:?}", batch.seq, batch.decode())
        }
        Request::Handback(Handback { after, batch }) => {
            format!("handback {} after {after} {:?}", batch.seq, batch.decode())
        }
        other => format!("{other:?}"),
    }
}

impl World {
    /// Kills a server's process. Whatever its disk had not synced is lost.
    pub fn crash(&mut self, server: ServerId) {
        self.cut_power(server);
        self.server(server).has_power = true;
        self.network.bury(self.now(), server.into());
    }

    /// As [`crash`](World::crash), but nobody is told: its connections go quiet until it is back.
    pub fn cut_power(&mut self, server: ServerId) {
        trace!(self, "FAULT crash {server:?}");
        self.server(server).hosted.clear();
        self.stop_home(server);
        self.server(server).has_power = false;
        self.crash_movers_of(server);
        self.resume(server);
        self.note_troubles();
    }

    /// Starts a server, unless it is running.
    pub fn restart(&mut self, id: ServerId) {
        if !self.server(id).hosted.is_empty() {
            return;
        }
        trace!(self, "FAULT restart {id:?}");
        self.oracle.health.note_outage(self.now());
        self.network.bury(self.now(), id.into());
        let clock = Clock::new(&mut self.rng, self.settings.clocks_drift);
        let server = self.server(id);
        (server.life, server.clock, server.has_power) = (server.life + 1, clock, true);
        self.shards().for_each(|shard| self.start_replica(id, shard));
        let (now, rng) = (clock.instant(self.now()), self.rng.fork());
        let peers = self.servers().into_iter().filter(|&peer| peer != id).collect();
        let Server { keeper, around, life, .. } = self.server(id);
        *keeper = Some(Keeper::start(now, id, peers, Site::default(), around.clone(), rng));
        let life = *life;
        self.keep(id, life);
        self.start_home(id);
    }

    /// Its backup is from before the shard was added.
    pub(super) fn add_replica(&mut self, id: ServerId, shard: ShardId) {
        let server = self.server(id);
        server.disks.push(MemoryDisk::blank());
        server.backup.push(MemoryDisk::blank());
        if !server.hosted.is_empty() {
            self.start_replica(id, shard);
        }
    }

    fn start_replica(&mut self, id: ServerId, shard: ShardId) {
        let clock = self.server(id).clock;
        let Settings { shards, recall_timeout, reconnect_window, .. } = self.settings;
        let (servers, seed, limits) = (self.servers(), self.rng.u64(..), self.settings.limits);
        let policy =
            if self.settings.varies_policy { draw_policy(&mut self.rng) } else { self.settings.policy };
        let Settings { shared_pack_grace, shelve_after, .. } = self.settings;
        let mut policy = Policy {
            shared_pack_grace,
            shelve_after,
            part_bytes: self.settings.policy.part_bytes,
            unread_bytes: self.settings.policy.unread_bytes,
            crowd: self.settings.policy.crowd,
            writers_for_tickets: self.settings.policy.writers_for_tickets,
            ticket_lifetime: self.settings.policy.ticket_lifetime,
            started: clock.wall(self.now()),
            ..policy
        };
        if self.settings.cramps_residents {
            cramp_residents(&mut self.rng, &mut policy.limits);
        }
        self.oracle.dir_times.note_policy(&policy);
        let replica = Replica::start(
            clock.instant(self.now()),
            deputy_replica::Config { shard, server: id, servers, seed, limits },
            deputy_shard::Config { id: shard, shards, recall_timeout, reconnect_window, policy },
            self.server(id).disks[usize::from(shard.0)].load(),
        );
        let (tally, gathered, writes, jobs, alarm) = Default::default();
        self.server(id).hosted.push(Hosted {
            replica,
            tally,
            index: IndexService::default(),
            to_index: VecDeque::new(),
            gathered,
            note_routes: NoteRoutes::new(id),
            writes,
            jobs,
            alarm,
        });
        self.wake(id, shard);
    }

    pub fn back_up_disk(&mut self, server: ServerId) {
        let server = self.server(server);
        server.backup = server.disks.clone();
        server.backed_up_stamps = server.around.stamps.borrow().clone();
    }

    /// Whether every replica has its share of the data, so that one disk can be spared.
    pub fn may_damage_a_disk(&self) -> bool {
        let has_recovered =
            |hosted: &Hosted| !matches!(hosted.replica.status().role, Role::Loading | Role::Recovering);
        self.servers.iter().all(|server| !server.hosted.is_empty() && server.hosted.iter().all(has_recovered))
    }

    /// Whether some voter besides `servers` holds all that each shard has committed.
    pub fn can_spare_disks(&self, servers: &[ServerId]) -> bool {
        self.shards().into_iter().all(|shard| {
            let status_of = |id| Some((id, self.replica(id, shard)?.status()));
            let statuses = Vec::from_iter(self.servers().into_iter().filter_map(status_of));
            let committed = statuses.iter().map(|(_, it)| it.commit_index).max();
            let mut others = statuses.iter().filter(|(id, _)| !servers.contains(id));
            others.any(|(_, it)| {
                matches!(it.role, Role::Leader | Role::Follower) && Some(it.last_index) >= committed
            })
        })
    }

    /// The server must be down.
    pub fn damage_disk(&mut self, id: ServerId, damage: Damage) {
        trace!(self, "FAULT {id:?} {damage:?}");
        let server = &mut self.servers[id.0 as usize];
        match damage {
            Damage::Wiped => _ = server.around.stamps.replace(OnDisk::Sound(Default::default())),
            Damage::Restored => _ = server.around.stamps.replace(server.backed_up_stamps.clone()),
            Damage::TornLog | Damage::BadCheckpoint => {}
        }
        for (disk, backup) in server.disks.iter_mut().zip(&server.backup) {
            match damage {
                Damage::Wiped => *disk = MemoryDisk::blank(),
                Damage::Restored => *disk = backup.clone(),
                Damage::TornLog => disk.tear_log(self.rng.usize(1..20)),
                Damage::BadCheckpoint => disk.damage_checkpoint(),
            }
        }
    }

    /// Adds `lag` to each sync.
    pub fn set_disk_lag(&mut self, server: ServerId, lag: Duration) {
        trace!(self, "FAULT disk lag {server:?} {lag:?}");
        self.server(server).disk_lag = lag;
        self.note_troubles();
    }

    /// Asks for a shard to be moved to other servers. The first is to lead it.
    pub fn place(&mut self, shard: ShardId, placement: Vec<ServerId>) {
        let Some(leader) = self.leader(shard) else { return };
        trace!(self, "FAULT place {shard:?} {placement:?}");
        if self.hosted(leader, shard).replica.place(placement).is_ok() {
            self.oracle.health.note_outage(self.now());
            self.wake(leader, shard);
        }
    }

    /// Has the next of a shard's members lead it. That is no outage: the shard serves before and after.
    pub fn rotate_leader(&mut self, shard: ShardId) {
        let (Some(leader), mut placement) = (self.leader(shard), self.members(shard)) else { return };
        trace!(self, "FAULT rotate the leader of {shard:?}");
        placement.rotate_left(1);
        if self.hosted(leader, shard).replica.place(placement).is_ok() {
            self.oracle.health.note_handover(self.now());
            self.wake(leader, shard);
        }
    }

    /// Asks, as an operator would, for one of a client's sessions to be evicted.
    pub fn evict(&mut self, client: ClientId, shard: ShardId) {
        let (Some(leader), Some(session)) = (self.leader(shard), self.oracle.banish(client, shard)) else {
            return;
        };
        trace!(self, "FAULT evict {client:?} from {shard:?}");
        self.hosted(leader, shard).replica.machine_mut().evict(session);
        self.oracle.health.note_outage(self.now());
    }

    /// Asks once, as an operator. Returns whether that has taken full effect.
    pub fn revoke(&mut self, client: ClientId, shard: ShardId) -> bool {
        let Some(leader) = self.leader(shard) else { return false };
        trace!(self, "FAULT revoke {client:?} on {shard:?}");
        self.revoked.push(client.into());
        self.oracle.banish(client, shard);
        self.oracle.health.note_outage(self.now());
        self.hosted(leader, shard).replica.machine_mut().revoke(Principal(client.0 as u128))
    }

    /// Has the leader of `shard` log a later format, if there is a leader.
    pub fn upgrade(&mut self, shard: ShardId, format: deputy_proto::Format) {
        if let Some(leader) = self.leader(shard) {
            trace!(self, "FAULT upgrade {shard:?} to format {format}");
            self.hosted(leader, shard).replica.machine_mut().upgrade(format);
        }
    }

    /// Tells every replica that is running how much room there is.
    pub fn set_headroom(&mut self, headroom: Headroom) {
        trace!(self, "FAULT {headroom:?}");
        let mut is_overfull = false;
        for server in self.servers() {
            for shard in self.shards() {
                if self.replica(server, shard).is_some() {
                    let core = self.hosted(server, shard).replica.machine_mut();
                    core.set_headroom(headroom);
                    is_overfull |= core.is_overfull();
                    self.wake(server, shard);
                }
            }
        }
        self.oracle.note_headroom(self.now(), headroom.room_bytes == 0, is_overfull);
    }

    /// The server that was elected last, if it still thinks that it leads.
    pub fn leader(&self, shard: ShardId) -> Option<ServerId> {
        let statuses =
            self.servers().into_iter().filter_map(|id| Some((id, self.replica(id, shard)?.status())));
        statuses.filter(|(_, it)| it.role == Role::Leader).max_by_key(|(_, it)| it.term).map(|(id, _)| id)
    }

    pub(super) fn members(&self, shard: ShardId) -> Vec<ServerId> {
        let leader = self.leader(shard).and_then(|leader| self.replica(leader, shard));
        leader.map(|leader| leader.status().membership.placement).unwrap_or_default()
    }

    pub fn replica(&self, server: ServerId, shard: ShardId) -> Option<&Replica<Shard>> {
        self.servers[server.0 as usize].replica(shard)
    }

    pub(crate) fn describe_replicas(&self) -> String {
        let hosted = self.servers.iter().flat_map(|server| &server.hosted);
        hosted.map(|hosted| format!("\n{:?}", hosted.replica.status())).collect()
    }

    pub(super) fn server(&mut self, server: ServerId) -> &mut Server {
        &mut self.servers[server.0 as usize]
    }

    /// Gives a replica, which must be up, some input.
    pub(super) fn with_shard<T>(
        &mut self,
        server: ServerId,
        shard: ShardId,
        input: impl FnOnce(&mut Shard, Instant) -> T,
    ) -> T {
        let time = self.now();
        let now = self.server(server).clock.instant(time);
        self.wake(server, shard);
        input(self.hosted(server, shard).replica.machine_mut(), now)
    }

    /// The same for the replica around it.
    pub(super) fn with_replica<T>(
        &mut self,
        server: ServerId,
        shard: ShardId,
        input: impl FnOnce(&mut Replica<Shard>) -> T,
    ) -> T {
        self.wake(server, shard);
        input(&mut self.hosted(server, shard).replica)
    }

    pub(super) fn tally(&mut self, server: ServerId, shard: ShardId) -> &mut Tally {
        &mut self.hosted(server, shard).tally
    }

    fn hosted(&mut self, server: ServerId, shard: ShardId) -> &mut Hosted {
        &mut self.server(server).hosted[usize::from(shard.0)]
    }

    pub(super) fn deliver_to_server(&mut self, pipe: PipeId, server: ServerId, packet: Packet) {
        let time = self.now();
        if self.server(server).hosted.is_empty() {
            if self.server(server).has_power {
                self.network.close(time, pipe.reverse());
            }
            return;
        }
        let Some(packet) = self.deliver_to_home(pipe, server, packet) else { return };
        let conn = ConnId(pipe.0 as u64);
        match (self.network.ends(pipe).0, packet) {
            (Node::Client(_), Packet::Frame(frame)) => self.take_request(server, conn, &frame),
            (Node::Server(peer), Packet::Frame(frame)) => match decode(&frame).expect("peers' frames decode")
            {
                (_, PeerFrame::Keeper(frame)) => self
                    .with_keeper(server, |keeper, now, replicas| keeper.on_frame(now, peer, frame, replicas)),
                _ if !self.server(server).keeper.as_ref().is_some_and(|it| it.stamps().may_hear_peers()) => {}
                (shard, _) if !self.shards().any(|it| it == shard) => {}
                (_, PeerFrame::Bulletin(bulletin)) => self.on_bulletin(server, peer, &bulletin),
                (shard, PeerFrame::Replica(message)) => {
                    self.with_replica(server, shard, |replica| replica.on_message(peer, message))
                }
                (INDEX_SHARD, PeerFrame::Note { from, note: Note::Index { note, takes_detour }, .. })
                    if self.hosted(server, INDEX_SHARD).index.is_leading() =>
                {
                    self.tell_index(server, IndexInput::Note { from, note, takes_detour })
                }
                (shard, PeerFrame::Note { from, note, hops }) => {
                    self.submit(server, shard, ShardInput::Note { from, note, hops })
                }
            },
            (from, Packet::Closed) => {
                for shard in self.shards() {
                    match from {
                        Node::Client(_) => self.submit(server, shard, ShardInput::Disconnect(conn)),
                        Node::Server(peer) => self.with_replica(server, shard, |it| it.on_peer_lost(peer)),
                    }
                }
            }
        }
    }

    pub(super) fn take_request(&mut self, server: ServerId, conn: ConnId, frame: &[u8]) {
        let (shard, request): (ShardId, Request) = decode(frame).expect("requests decode");
        if let Request::Batch(batch) | Request::BatchToVet(batch) = &request {
            self.store.note_sent(batch);
        }
        if let Request::Find { hashes, .. } = &request
            && self.rng.u32(..100) < self.settings.lies
        {
            self.lie_about(server, shard, hashes);
        }
        let who = Principal(self.client_on(conn).0 as u128);
        self.submit(server, shard, ShardInput::Request { conn, who, request });
    }

    pub(super) fn submit_to_all(&mut self, server: ServerId, conn: ConnId, input: fn(ConnId) -> ShardInput) {
        self.shards().for_each(|shard| self.submit(server, shard, input(conn)));
    }

    pub(super) fn send_bulletin(&mut self, from: ServerId, bulletin: &Bulletin) {
        for to in self.servers().into_iter().filter(|&to| to != from) {
            self.send_to_peer(from, to, ShardId(0), PeerFrame::Bulletin(bulletin.clone()));
        }
    }

    pub(super) fn watch_route(&mut self, pipe: PipeId) {
        let Node::Client(client) = self.network.ends(pipe).0 else { return };
        if let Some(&round_trip) = self.network.distances.get(&client).filter(|&&it| it >= LONG_ROUTE) {
            self.agenda.after(round_trip, Event::Receipt(pipe));
        }
    }

    /// A client that runs gets no such help here, and must speak for itself.
    pub(super) fn deliver_receipt(&mut self, pipe: PipeId) {
        let (client, Node::Server(server)) = self.network.ends(pipe) else { return };
        let is_heard = !self.network.is_cut_either_way(pipe) && !self.server(server).hosted.is_empty();
        if is_heard && self.paused.contains_key(&client) {
            self.with_home(server, |core, _| core.on_route_news(ConnId(pipe.0 as u64), RouteNews::Receipt));
            for shard in self.shards() {
                self.with_shard(server, shard, |shard, _| shard.on_receipt(ConnId(pipe.0 as u64)));
            }
        }
    }

    fn submit(&mut self, server: ServerId, shard: ShardId, input: ShardInput) {
        let time = self.now();
        let now = self.server(server).clock.instant(time);
        let Hosted { replica, gathered, .. } = self.hosted(server, shard);
        if let Some(input) = gathered.push(now, input) {
            replica.machine_mut().set_between_beats(true);
            replica.machine_mut().on_input(now, input);
        }
        self.feed_shard(server, shard);
        self.wake(server, shard);
    }

    fn feed_shard(&mut self, server: ServerId, shard: ShardId) {
        let time = self.now();
        let now = self.server(server).clock.instant(time);
        let Hosted { replica, gathered, .. } = self.hosted(server, shard);
        let machine = replica.machine_mut();
        if let Some(inputs) = gathered.take(now, machine.beat()) {
            machine.set_between_beats(false);
            inputs.into_iter().for_each(|input| machine.on_input(now, input));
        }
    }

    pub(super) fn on_replica_event(&mut self, id: ServerId, life: u32, shard: ShardId, event: ReplicaEvent) {
        let (time, is_stalled) = (self.now(), self.store.is_stalled);
        let takes_packs = !is_stalled && !self.store.refused_servers.contains(&id);
        // A store that is down may hang or refuse.
        if matches!(event, ReplicaEvent::StoreTested(_)) && is_stalled && self.rng.u8(..4) > 0 {
            return self.agenda.after(millis(400), Event::Replica { server: id, life, shard, event });
        }
        let server = self.server(id);
        let Some(hosted) = server.hosted.get_mut(usize::from(shard.0)).filter(|_| server.life == life) else {
            return;
        };
        let disk = &mut server.disks[usize::from(shard.0)];
        let has_more = match event {
            ReplicaEvent::Work if hosted.alarm.take_if(|alarm| *alarm <= time).is_some() => {
                return self.work(id, shard);
            }
            ReplicaEvent::Work => return,
            ReplicaEvent::StoreTested(test) => {
                hosted.replica.machine_mut().on_store_tested(server.clock.instant(time), test, takes_packs);
                false
            }
            ReplicaEvent::Index(job) => {
                let is_copy = matches!(job, IndexJob::Copy { .. });
                let (pack, list) = self.do_index_job(job);
                self.store.checked_at.extend((is_copy && list.is_some()).then_some((pack, time)));
                let stamp = self.store.stamp(pack);
                return self.end_index_work(id, shard, IndexOutcome::Listed { pack, list, stamp });
            }
            ReplicaEvent::Shelve { pack, is_first, contents } => {
                let is_durable =
                    !self.store.refused_servers.contains(&id) && self.shelve(pack, is_first, &contents);
                return self.with_shard(id, shard, |shard, _| shard.on_shelved(pack, is_durable));
            }
            ReplicaEvent::Check(checkup) => {
                let (pack, health) = (checkup.pack, self.store.check(checkup));
                self.store.checked_at.extend((health == Health::Sound).then_some((pack, time)));
                return self.end_index_work(id, shard, IndexOutcome::Checked { pack, health });
            }
            ReplicaEvent::RollCall(call) => {
                let stamps =
                    (!is_stalled).then(|| call.packs.iter().map(|&it| self.store.stamp(it)).collect());
                return self.end_index_work(id, shard, IndexOutcome::Called { number: call.number, stamps });
            }
            ReplicaEvent::Timed(number) => {
                return self.end_index_work(id, shard, IndexOutcome::Timed { number });
            }
            ReplicaEvent::Logged => {
                let write = hosted.writes.pop_front().expect("one was under way");
                disk.write(&write);
                hosted.replica.on_logged(write.id);
                !hosted.writes.is_empty()
            }
            ReplicaEvent::Finished => {
                hosted.replica.on_finished(disk.run(hosted.jobs.pop_front().expect("one was under way")));
                !hosted.jobs.is_empty()
            }
        };
        if has_more {
            // One sync often covers several writes.
            let delay = if self.rng.u8(..4) > 0 { Duration::ZERO } else { self.disk_delay(id) };
            self.plan(id, shard, time + delay, event);
        }
        self.wake(id, shard);
    }

    fn end_index_work(&mut self, server: ServerId, shard: ShardId, outcome: IndexOutcome) {
        match shard {
            INDEX_SHARD => self.tell_index(server, IndexInput::Outcome(outcome)),
            _ => self.with_shard(server, shard, |shard, _| shard.on_errand_ended(outcome)),
        }
    }

    fn tell_index(&mut self, server: ServerId, input: IndexInput) {
        let time = self.now();
        let now = self.server(server).clock.instant(time);
        self.hosted(server, INDEX_SHARD).index.on_input(now, input);
        self.wake(server, INDEX_SHARD);
    }

    /// Returns when it next has work.
    fn run_index(&mut self, server: ServerId) -> Time {
        let (time, clock) = (self.now(), self.server(server).clock);
        let Hosted { index, to_index, .. } = self.hosted(server, INDEX_SHARD);
        while let Some((_, input)) = to_index.pop_front_if(|(due, _)| *due <= time) {
            index.on_input(clock.instant(time), input);
        }
        index.tick(clock.instant(time));
        let due =
            to_index.front().map(|it| it.0).into_iter().fold(clock.time_of(index.deadline()), Time::min);
        while let Some(output) = self.hosted(server, INDEX_SHARD).index.poll_output() {
            self.output(server, INDEX_SHARD, output);
        }
        due
    }

    fn plan(&mut self, server: ServerId, shard: ShardId, due: Time, event: ReplicaEvent) {
        let life = self.server(server).life;
        self.agenda.at(due, Event::Replica { server, life, shard, event });
    }

    fn disk_delay(&mut self, server: ServerId) -> Duration {
        let mean = self.settings.disk_sync + self.server(server).disk_lag;
        self.about(mean)
    }

    /// A replica works a little after its input, by when there may be more.
    fn wake(&mut self, server: ServerId, shard: ShardId) {
        let due = self.now() + self.soon();
        self.set_alarm(server, shard, due);
    }

    fn set_alarm(&mut self, server: ServerId, shard: ShardId, due: Time) {
        let alarm = &mut self.hosted(server, shard).alarm;
        if alarm.is_none_or(|alarm| due < alarm) {
            *alarm = Some(due);
            self.plan(server, shard, due, ReplicaEvent::Work);
        }
    }

    /// Runs a server's keeper, with its replicas by shard.
    pub(super) fn with_keeper<T>(
        &mut self,
        id: ServerId,
        act: impl FnOnce(&mut Keeper, Instant, &mut [&mut Replica<Shard>]) -> T,
    ) -> T {
        let (time, access) = (self.now(), if self.store.is_stalled { Access::None } else { Access::Open });
        let Server { keeper, hosted, clock, around, .. } = self.server(id);
        around.access.set(access);
        let mut replicas = Vec::from_iter(hosted.iter_mut().map(|it| &mut it.replica));
        act(keeper.as_mut().expect("it runs"), clock.instant(time), &mut replicas)
    }

    fn work(&mut self, server: ServerId, shard: ShardId) {
        self.feed_shard(server, shard);
        let (time, clock) = (self.now(), self.server(server).clock);
        if self.hosted(server, shard).replica.work(clock.instant(time)) {
            self.wake(server, shard);
        }
        let witnesses = probe::take_witnesses();
        for &witness in &witnesses {
            trace!(self, "{shard}@{server} {witness:?}");
            if let probe::Witness::Applied { batch } = witness
                && self.store.is_awaited_by(batch)
            {
                broken!(Saved, "{witness:?} before its pack was durable");
            }
        }
        let replica = &self.servers[server.0 as usize].hosted[usize::from(shard.0)].replica;
        assert!(!replica.has_panicked(), "{:?}", replica.status().waiting);
        self.oracle.witness_shard(witnesses, replica.machine());
        while let Some(action) = self.hosted(server, shard).replica.poll_action() {
            self.act(server, shard, action);
        }
        while let Some(output) = self.hosted(server, shard).replica.machine_mut().poll_output() {
            self.output(server, shard, output);
        }
        if shard == INDEX_SHARD {
            let due = self.run_index(server);
            self.set_alarm(server, shard, due.max(time));
        }
        self.tell_home_of(server, shard);
        let Hosted { replica, gathered, .. } = self.hosted(server, shard);
        let due = clock.time_of(gathered.due().into_iter().fold(replica.deadline(), Instant::min));
        self.set_alarm(server, shard, due.max(time));
    }

    fn act(&mut self, server: ServerId, shard: ShardId, action: Action<Shard>) {
        let hosted = self.hosted(server, shard);
        let (queued, event, syncs) = match action {
            Action::Send { to, message } => {
                return self.send_to_peer(server, to, shard, PeerFrame::Replica(message));
            }
            Action::Log(write) => {
                hosted.writes.push_back(write);
                (hosted.writes.len(), ReplicaEvent::Logged, 1)
            }
            Action::Job(job) => {
                hosted.jobs.push_back(job);
                (hosted.jobs.len(), ReplicaEvent::Finished, 3)
            }
        };
        if queued == 1 {
            let due = self.now() + self.disk_delay(server) * syncs;
            self.plan(server, shard, due, event);
        }
    }

    fn output(&mut self, server: ServerId, shard: ShardId, output: Output) {
        match output {
            Output::Reply { conn: super::sharing::LIAR, .. } => {}
            Output::Reply { reply: reply @ Reply::Refused(Refusal::Revoked), conn }
                if self.revoked.contains(&self.client_on(conn).into()) =>
            {
                self.reply(server, conn, shard, reply)
            }
            Output::Reply { reply: Reply::Refused(refusal), conn } => {
                broken!(Fair, "{:?} was refused: {refusal}", self.client_on(conn));
            }
            Output::Reply { conn, reply } => {
                if let Reply::Found { whereabouts, .. } = &reply {
                    for &answer in whereabouts {
                        if let Whereabouts::Shared { pack, .. } = answer {
                            self.store.require_lately_checked(self.now(), pack);
                        }
                    }
                }
                self.reply(server, conn, shard, reply)
            }
            Output::TestStore(test) => {
                let due = self.now() + self.store_delay(shard);
                self.plan(server, shard, due, ReplicaEvent::StoreTested(test));
            }
            Output::Index(job) => {
                let due = self.now() + self.about(self.settings.upload);
                self.plan(server, shard, due, ReplicaEvent::Index(job));
            }
            // The index has a thread of its own. Where the disk is slow, that hears of its shard as much later.
            Output::ToIndex(input) => {
                let due = self.now() + self.server(server).disk_lag;
                self.hosted(server, shard).to_index.push_back((due, input));
            }
            Output::FromIndex(news) => self.with_shard(server, shard, |shard, _| shard.on_index_news(news)),
            Output::Shelve { pack, is_first, contents } => {
                let due = self.now() + self.store_delay(shard);
                self.plan(server, shard, due, ReplicaEvent::Shelve { pack, is_first, contents });
            }
            Output::TimeStore { number, bytes } => {
                let is_throttled = !self.store.is_behind_a_link;
                let queueing = is_throttled.then(|| self.store.queueing_of(self.now(), bytes));
                let due = self.now() + self.about(self.settings.upload) + queueing.unwrap_or_default();
                self.plan(server, shard, due, ReplicaEvent::Timed(number));
            }
            Output::RollCall(call) => {
                let scripted = self.store.script.pop_front();
                let due = self.now() + scripted.unwrap_or_else(|| self.about(self.settings.upload));
                self.plan(server, shard, due, ReplicaEvent::RollCall(call));
            }
            Output::Check(checkup) => {
                let due = self.now() + self.about(self.settings.upload);
                self.plan(server, shard, due, ReplicaEvent::Check(checkup));
            }
            Output::Note { note, .. } if self.loses_notes.as_ref().is_some_and(|is_lost| is_lost(&note)) => {}
            Output::Note { to, note } => {
                trace!(self, "{shard}@{server} -> {to} {note:?}");
                let others = Vec::from_iter(self.servers().into_iter().filter(|&peer| peer != server));
                let leader = self.replica(server, to).and_then(|replica| replica.status().leader);
                let link = (leader, leader.is_some_and(|leader| self.network.is_sound(server, leader)));
                for peer in self.hosted(server, shard).note_routes.choose((to, &note), link, &others) {
                    let hops = if peer == server { 0 } else { Shard::NOTE_HOPS };
                    self.send_to_peer(
                        server,
                        peer,
                        to,
                        PeerFrame::Note { from: shard, note: note.clone(), hops },
                    );
                }
            }
            Output::Relay { to, from, note, hops } => {
                self.send_to_peer(server, to, shard, PeerFrame::Note { from, note, hops })
            }
            Output::DroppedCommit { batch, why } => broken!(Saved, "{batch} was committed, but {why}"),
            Output::Evicted { label, reason: reason @ EvictionReason::Overstepped(_), .. } => {
                broken!(Fair, "{label} was evicted because {reason}");
            }
            Output::Evicted { label, reason, .. } => {
                trace!(self, "{shard}@{server} evicts {label}: {reason}")
            }
        }
    }

    pub(super) fn send_to_peer(&mut self, from: ServerId, to: ServerId, shard: ShardId, frame: PeerFrame) {
        if self.network.firewalls.contains(&(from, to)) {
            return;
        }
        let pipe = self.network.dial(from.into(), to.into());
        self.send(pipe, encode(&(shard, frame)));
    }
}
