//! The random schedule of faults. Each seed uses only a few kinds, so that those few pile up.

use std::time::Duration;

use deputy_proto::{ServerId, ShardId};
use fastrand::Rng;

use crate::crew::Crew;
use crate::cue::Cue;
use crate::network::{ClientId, Node};
use crate::time::{Agenda, any_span, millis, secs};
use crate::world::{Damage, World};

#[derive(Clone, Copy, Debug)]
enum Fault {
    CrashClient,
    PauseClient,
    CutClient,
    CutClientFromOne,
    LagClient,
    ResetClient,
    JumpClock,
    EvictClient,
    /// Keeps a client from some or all servers for long enough to be evicted.
    Strand,
    CrashServer,
    CutPower,
    /// Keeps a server down until about when it loses its vote, or beyond.
    LoseServer,
    CutServerFromClients,
    CrashAllServers,
    DamageDisk,
    PauseServer,
    PauseAllServers,
    IsolateServer,
    CutServers,
    LagServer,
    ResetServer,
    SlowDisk,
    SlowAllDisks,
    MoveShard,
    StallStore,
    CutClientFromStore,
    /// Gives a shard a new leader every few seconds, while a client that it has just recalled is dead.
    RotateLeaders,
    /// Strands one client, and another just as the first is given up.
    StrandInTurn,
    /// For one to two seconds.
    PauseClientBriefly,
    /// Puts a client 0.2 to 1.5 s away.
    MoveClientAway,
    LongTail,
    /// Others then meet its steps.
    AddShards,
}

use Fault::*;

/// Faults of clients appear more than once: only they lose anything.
#[rustfmt::skip]
const FAULTS: [Fault; 40] = [
    CrashClient, PauseClient, PauseClient, CutClient, CutClient, CutClientFromOne, CutClientFromOne,
    LagClient, ResetClient, ResetClient, JumpClock, CrashServer, CutPower, CrashAllServers, DamageDisk,
    PauseServer, PauseAllServers, IsolateServer, CutServers, LagServer, ResetServer, SlowDisk, MoveShard,
    StallStore, CrashClient, CutClient, CutClientFromOne, EvictClient, LoseServer, CutServerFromClients,
    SlowAllDisks, StallStore, CutClientFromStore, RotateLeaders, StrandInTurn,
    PauseClientBriefly, PauseClientBriefly, MoveClientAway, MoveClientAway, LongTail,
];

/// The most clients that a run sees, crashed ones included.
const MAX_CLIENTS: usize = 20;
/// No more are added to so many.
const MAX_SHARDS: usize = 6;

type Remedy = Box<dyn FnOnce(&mut World)>;

pub(crate) struct Nemesis {
    rng: Rng,
    adds_shards: bool,
    remedies: Agenda<Remedy>,
}

impl Nemesis {
    pub(crate) fn new(rng: Rng, adds_shards: bool) -> Nemesis {
        Nemesis { rng, adds_shards, remedies: Agenda::new() }
    }

    /// Runs `world` for `span`, and leaves it as it is then.
    pub(crate) fn harass(mut self, world: &mut World, crew: &mut Crew, span: Duration) {
        let kinds = [0, 1, 2, 2, 3, 4, 6, 12][self.rng.usize(..8)];
        let mut faults: Vec<Fault> = (0..kinds).map(|_| FAULTS[self.rng.usize(..FAULTS.len())]).collect();
        if self.rng.u8(..3) == 0 {
            faults.extend([Strand; 2]);
        }
        if self.adds_shards {
            faults.extend(vec![AddShards; faults.len() / 2 + 1]);
        }
        let gap = span / self.rng.u32(2..10);
        while world.now() < span {
            let next = world.now() + gap * self.rng.u32(..64) / 32;
            while let Some(remedy) = self.remedies.next(next) {
                world.run_for(self.remedies.now().saturating_sub(world.now()));
                remedy(world);
                if self.rng.bool() {
                    crew.rouse(world);
                }
            }
            world.run_for(next.saturating_sub(world.now()));
            crew.rouse(world);
            let Some(&fault) = self.rng.choice(&faults) else { continue };
            world.run_for(any_span(&mut self.rng, millis(200)));
            let suspect = world.await_cue(Cue::ALL[self.rng.usize(..Cue::ALL.len())], millis(500));
            if self.rng.bool() {
                let commit = 4 * world.settings().latency + 2 * world.settings().disk_sync;
                world.run_for(commit * self.rng.u32(..32) / 16);
            }
            self.inject(fault, suspect, world, crew);
            if self.rng.bool() {
                crew.rouse(world);
            }
        }
    }

    /// Has `remedy` end a fault. Many last about as long as a lease, or well beyond it.
    fn later(&mut self, world: &World, remedy: impl FnOnce(&mut World) + 'static) {
        let span = match self.rng.u8(..8) {
            0..3 => any_span(&mut self.rng, secs(4)),
            3..5 => millis(self.rng.u64(3500..6500)),
            _ => millis(self.rng.u64(5000..13_000)),
        };
        self.remedies.at(world.now() + span, Box::new(remedy));
    }

    fn inject(&mut self, fault: Fault, suspect: Option<ClientId>, world: &mut World, crew: &mut Crew) {
        let (clients, servers) = (world.clients(), world.servers());
        let client = suspect.unwrap_or(clients[self.rng.usize(..clients.len())]);
        let shard = ShardId(self.rng.u16(..world.shards().len() as u16));
        let other = servers[self.rng.usize(..servers.len())];
        let server = world.leader(shard).filter(|_| self.rng.u8(..3) > 0).unwrap_or(other);
        match fault {
            CrashClient if clients.last() < Some(&ClientId(MAX_CLIENTS)) => {
                world.crash_client(client);
                crew.hire(world);
            }
            CrashClient | PauseClient => self.pause(world, client.into()),
            CutClient => self.cut(world, client.into(), &servers),
            CutClientFromOne => self.cut(world, client.into(), &[server]),
            LagClient => self.lag(world, client.into()),
            ResetClient => world.reset_connections(client),
            JumpClock => world.jump_clock(client),
            EvictClient => world.evict(client, shard),
            Strand => self.strand(world, client),
            CrashServer => self.crash(world, server),
            CutPower => {
                world.cut_power(server);
                self.later(world, move |world| world.restart(server));
            }
            LoseServer => {
                world.crash(server);
                let span = millis(self.rng.u64(14_000..18_000));
                self.remedies.at(world.now() + span, Box::new(move |world| world.restart(server)));
            }
            CutServerFromClients => self.cut(world, server.into(), &clients),
            CrashAllServers => servers.iter().for_each(|&server| self.crash(world, server)),
            DamageDisk if world.may_damage_a_disk() => {
                self.crash(world, server);
                world.damage_disk(server, Damage::ALL[self.rng.usize(..Damage::ALL.len())]);
            }
            DamageDisk => {}
            PauseServer => self.pause(world, server.into()),
            PauseAllServers => servers.iter().for_each(|&server| self.pause(world, server.into())),
            IsolateServer => self.cut(world, server.into(), &servers),
            CutServers => self.cut(world, server.into(), &[other]),
            LagServer => self.lag(world, server.into()),
            ResetServer => world.reset_connections(server),
            SlowDisk => self.slow_down_disk(world, server),
            SlowAllDisks => servers.iter().for_each(|&server| self.slow_down_disk(world, server)),
            MoveShard => {
                let mut placement = servers;
                self.rng.shuffle(&mut placement);
                placement.truncate(3);
                world.place(shard, placement);
            }
            StallStore => {
                world.set_store_stalled(true);
                self.later(world, |world| world.set_store_stalled(false));
            }
            CutClientFromStore => {
                world.set_cut_from_store(client, true);
                self.later(world, move |world| world.set_cut_from_store(client, false));
            }
            RotateLeaders => {
                world.pause(client);
                self.remedies.at(world.now() + secs(15), Box::new(move |world| world.resume(client)));
                for turn in 1..=5 {
                    self.remedies
                        .at(world.now() + secs(3) * turn, Box::new(move |world| world.rotate_leader(shard)));
                }
            }
            PauseClientBriefly => {
                world.pause(client);
                let end = world.now() + millis(self.rng.u64(1000..2000));
                self.remedies.at(end, Box::new(move |world| world.resume(client)));
            }
            MoveClientAway => {
                world.set_distance(client, millis(self.rng.u64(200..=1500)));
                self.later(world, move |world| world.set_distance(client, Duration::ZERO));
            }
            AddShards if world.shards().len() < MAX_SHARDS => world.add_shards(self.rng.u16(1..=2)),
            AddShards => {}
            LongTail => world.set_store_tail(true),
            StrandInTurn => {
                let next = clients[self.rng.usize(..clients.len())];
                self.strand(world, client);
                let at = world.now() + millis(self.rng.u64(3000..5000));
                self.remedies.at(at, Box::new(move |world| world.isolate(next)));
                self.remedies.at(at + secs(6), Box::new(move |world| world.reconnect(next)));
            }
        }
        if self.rng.u8(..4) == 0 {
            world.back_up_disk(other);
        }
    }

    fn strand(&mut self, world: &mut World, client: ClientId) {
        let (loses_notes, spared) = (self.rng.bool(), self.rng.u32(..8));
        world.isolate(client);
        world.mend(client, ServerId(spared));
        world.mend(ServerId(spared), client);
        world.set_notes_lost(loses_notes);
        let mut end = |remedy| self.remedies.at(world.now() + millis(self.rng.u64(5500..9000)), remedy);
        end(Box::new(move |world| world.reconnect(client)));
        end(Box::new(|world| world.set_notes_lost(false)));
    }

    fn pause(&mut self, world: &mut World, node: Node) {
        world.pause(node);
        self.later(world, move |world| world.resume(node));
    }

    fn lag(&mut self, world: &mut World, node: Node) {
        world.set_lag(node, any_span(&mut self.rng, secs(4)));
        self.later(world, move |world| world.set_lag(node, Duration::ZERO));
    }

    fn slow_down_disk(&mut self, world: &mut World, server: ServerId) {
        world.set_disk_lag(server, millis(self.rng.u64(50..3000)));
        self.later(world, move |world| world.set_disk_lag(server, Duration::ZERO));
    }

    fn crash(&mut self, world: &mut World, server: ServerId) {
        world.crash(server);
        self.later(world, move |world| world.restart(server));
    }

    /// One way, the other, or both. Connections may or may not outlast it.
    fn cut(&mut self, world: &mut World, node: Node, others: &[impl Into<Node> + Copy]) {
        let out = others.iter().map(|&other| (node, other.into())).filter(|(from, to)| from != to);
        let back = out.clone().map(|(from, to)| (to, from));
        let pairs: Vec<_> = match self.rng.u8(..4) {
            0 => out.collect(),
            1 => back.collect(),
            _ => out.chain(back).collect(),
        };
        pairs.iter().for_each(|&(from, to)| world.cut(from, to));
        let resets = self.rng.bool();
        self.later(world, move |world| {
            if resets {
                world.reset_connections(node);
            }
            pairs.into_iter().for_each(|(from, to)| world.mend(from, to));
        });
    }
}
