//! A whole cluster in one thread: the cores that ship, and everything around them simulated.
//!
//! All that happens is an [`Event`] on one agenda, and all chance comes from one seed. The methods that
//! inject faults serve both scripted scenarios and the random schedules of [`crate::run_seed`].

mod audit;
mod balancing;
mod beat;
mod clients;
mod faults;
mod growth;
mod history;
mod homes;
mod mounts;
mod overrides;
mod servers;
mod sharing;
mod sweep;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use deputy_client::{CallId, Hashed, Purge, Resize};
use deputy_net::redial_interval;
use deputy_proto::{Checkup, Note, PackId, RelayPart, Resident, RollCall, ServerId, ShardId};
use deputy_shard::{IndexJob, StoreTest};
use fastrand::Rng;
use rustc_hash::FxHasher;

pub use clients::{Sighting, Task};
pub use servers::Damage;

use crate::cue::Cue;
use crate::mount::TaskId;
use crate::network::{ClientId, Network, Node, Packet, PipeId};
use crate::oracle::{OpenMiss, Oracle, PATROL, broken};
use crate::process::Signal;
use crate::settings::Settings;
use crate::store::Store;
use crate::time::{Agenda, Time, any_span, millis, secs};
use clients::Machine;
use homes::{HomeEvent, Homes};
use servers::Server;
use sharing::Step;

/// Set this variable to have a run tell all that happens in it.
const TRACE_VARIABLE: &str = "DEPUTY_SIM_TRACE";
/// So many events in a second can only be a loop.
const MAX_EVENTS_PER_PATROL: u64 = 1_000_000;

enum Event {
    Deliver(PipeId),
    /// A client looks at its last try beside a connection that has lost packets `since` then, and makes another.
    Redial {
        pipe: PipeId,
        since: Time,
        got_through: bool,
    },
    /// A server hears that a paused client's kernel has taken what it sent. The pipe is the client's.
    Receipt(PipeId),
    Client(ClientId, ClientEvent),
    /// Runs a thread in a mount's kernel, which goes on while the client is paused.
    Kernel(ClientId, TaskId),
    /// Void if the server has restarted since `life`.
    Replica {
        server: ServerId,
        life: u32,
        shard: ShardId,
        event: ReplicaEvent,
    },
    /// The same.
    Home {
        server: ServerId,
        life: u32,
        event: HomeEvent,
    },
    /// A round of the rules about marks and stamps. Void if the server has restarted since `life`.
    Keep {
        server: ServerId,
        life: u32,
    },
    Patrol,
    Collect,
    Balance,
    Grow,
    Sharing(Step),
}

enum ClientEvent {
    Timer,
    Resume {
        process: usize,
    },
    Poll(TaskId),
    Interrupt(CallId, Signal),
    Hashed(Hashed),
    Purged(Purge),
    Resized(Box<Resize>),
    Uploaded(deputy_store::Key),
    /// This part has crossed a throttled link.
    Relayed(RelayPart),
}

enum ReplicaEvent {
    Work,
    Logged,
    Finished,
    StoreTested(StoreTest),
    Index(IndexJob),
    Check(Checkup),
    RollCall(RollCall),
    Timed(u64),
    Shelve { pack: PackId, is_first: bool, contents: Vec<Resident> },
}

macro_rules! trace {
    ($world:expr, $($line:tt)*) => {
        if $world.is_traced {
            eprintln!("{:10.6} {}", $world.now().as_secs_f64(), format_args!($($line)*));
        }
    };
}
use trace;

type NoteFilter = Box<dyn Fn(&Note) -> bool>;

pub struct World {
    settings: Settings,
    rng: Rng,
    agenda: Agenda<Event>,
    network: Network,
    /// Which notes between shards are lost, if any.
    loses_notes: Option<NoteFilter>,
    store: Store,
    /// Odd seeds leave the store without marks of progress, so that the servers' own rule is judged too.
    writes_marks: bool,
    servers: Vec<Server>,
    homes: Homes,
    /// The first members of each added shard, once any has been asked for.
    founders: Option<Vec<Vec<ServerId>>>,
    /// With the server that runs it.
    balancer: Option<(ServerId, deputy_balance::Balancer)>,
    speeds: BTreeMap<ServerId, u8>,
    busy_shards: Vec<ShardId>,
    moves_ordered: usize,
    /// The only clients that may be refused.
    revoked: Vec<Node>,
    /// The servers' own clients, each of which moves one directory.
    movers: BTreeMap<ClientId, balancing::Mover>,
    /// `None` once crashed or shut down.
    clients: Vec<Option<Machine>>,
    /// What is waiting for each paused node.
    paused: BTreeMap<Node, Vec<Event>>,
    oracle: Oracle,
    crashed: Vec<ClientId>,
    last_call: CallId,
    /// The cue that a fault is waiting for, and the client that has given it.
    cue: Option<(Cue, Option<ClientId>)>,
    /// The digest of each shard at each log index where one has been taken.
    digests: BTreeMap<(ShardId, u64), u64>,
    events_since_patrol: u64,
    fingerprint: FxHasher,
    is_traced: bool,
    /// Whether clients look for missed wake-ups after each input. Odd seeds don't, and so run as the product does.
    audits_waits: bool,
    /// That would hide lost wake-ups, so only a few of the seeds without audits have it.
    retries_at_renewals: bool,
    watcher: Option<clients::Watcher>,
}

impl World {
    /// A new cluster, with no clients yet.
    pub fn new(seed: u64, settings: Settings) -> World {
        deputy_proto::probe::take_witnesses();
        let mut rng = Rng::with_seed(seed);
        let marks = Default::default();
        let mut world = World {
            agenda: Agenda::new(),
            network: Network::new(rng.fork(), settings.latency),
            loses_notes: None,
            store: Store::default(),
            writes_marks: seed.is_multiple_of(2),
            servers: settings
                .server_ids()
                .iter()
                .map(|_| Server::formatted(&settings, &mut rng, &marks))
                .collect(),
            homes: Homes::default(),
            founders: None,
            balancer: None,
            speeds: BTreeMap::new(),
            busy_shards: Vec::new(),
            moves_ordered: 0,
            revoked: Vec::new(),
            movers: BTreeMap::new(),
            clients: Vec::new(),
            paused: BTreeMap::new(),
            oracle: Oracle::new(),
            crashed: Vec::new(),
            last_call: CallId(0),
            cue: None,
            digests: BTreeMap::new(),
            events_since_patrol: 0,
            fingerprint: FxHasher::default(),
            is_traced: std::env::var_os(TRACE_VARIABLE).is_some(),
            audits_waits: seed.is_multiple_of(2),
            retries_at_renewals: seed % 8 == 5,
            watcher: None,
            settings,
            rng,
        };
        trace!(world, "{:?}", world.settings);
        world.settings.server_ids().into_iter().for_each(|server| world.restart(server));
        world.agenda.after(PATROL, Event::Patrol);
        world.agenda.after(secs(1), Event::Collect);
        world.balance();
        world.agenda.after(secs(1), Event::Sharing(Step::Round));
        world
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + use<> {
        (0..self.settings.shards + self.founders.as_ref().map_or(0, Vec::len) as u16).map(ShardId)
    }

    /// How many packs the object store holds.
    pub fn packs(&self) -> usize {
        self.store.packs().len()
    }

    /// How often a pack has been sent again beside an earlier write.
    pub fn repeated_uploads(&self) -> usize {
        self.store.repeats
    }

    /// A hash of every packet delivered so far, and when.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    pub fn open_misses(&self) -> impl Iterator<Item = &OpenMiss> {
        self.oracle.open_misses.values()
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Stops as soon as `is_done`, or else after `limit`, and says which.
    pub fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&World) -> bool) -> bool {
        let limit = self.now() + limit;
        while !is_done(self) {
            for (due, pipe) in self.network.woken.drain(..) {
                self.agenda.at(due, Event::Deliver(pipe));
            }
            let Some(event) = self.agenda.next(limit) else { return false };
            self.handle(event);
            self.dismiss_movers();
        }
        true
    }

    /// Runs until `is_done`, which must not take minutes.
    pub fn await_that(&mut self, what: &str, is_done: impl FnMut(&World) -> bool) {
        if !self.run_until(secs(180), is_done) {
            broken!(Progress, "waited in vain until {what}: {}", self.describe_replicas());
        }
    }

    /// Runs until some client gives `cue`, or else for `limit`.
    pub(crate) fn await_cue(&mut self, cue: Cue, limit: Duration) -> Option<ClientId> {
        self.cue = Some((cue, None));
        self.run_until(limit, |world| matches!(world.cue, Some((_, Some(_)))));
        self.cue.take()?.1
    }

    fn give_cue(&mut self, client: ClientId, given: Cue) {
        if self.cue == Some((given, None)) {
            self.cue = Some((given, Some(client)));
        }
    }

    fn handle(&mut self, event: Event) {
        self.events_since_patrol += 1;
        if self.events_since_patrol > MAX_EVENTS_PER_PATROL {
            broken!(Progress, "the cluster is spinning");
        }
        let node = match event {
            Event::Deliver(pipe) | Event::Receipt(pipe) => self.network.ends(pipe).1,
            Event::Redial { pipe, .. } => self.network.ends(pipe).0,
            Event::Client(client, _) => client.into(),
            Event::Replica { server, .. } | Event::Home { server, .. } | Event::Keep { server, .. } => {
                server.into()
            }
            Event::Kernel(client, task) => return self.poll_mount(client, task),
            Event::Patrol => return self.patrol(),
            Event::Balance => return self.balance(),
            Event::Grow => return self.grow(),
            Event::Collect => return self.collect_somewhere(),
            Event::Sharing(step) => return self.on_step(step),
        };
        if let Some(waiting) = self.paused.get_mut(&node) {
            return waiting.push(event);
        }
        match event {
            Event::Deliver(pipe) => self.deliver(pipe),
            Event::Receipt(pipe) => self.deliver_receipt(pipe),
            Event::Redial { pipe, since, got_through } => self.redial(pipe, since, got_through),
            Event::Client(client, event) => self.on_client_event(client, event),
            Event::Replica { server, life, shard, event } => {
                self.on_replica_event(server, life, shard, event)
            }
            Event::Home { server, life, event } => self.on_home_event(server, life, event),
            Event::Keep { server, life } => self.keep(server, life),
            Event::Kernel(..)
            | Event::Patrol
            | Event::Collect
            | Event::Balance
            | Event::Grow
            | Event::Sharing(_) => {
                unreachable!("those belong to no node")
            }
        }
    }

    fn deliver(&mut self, pipe: PipeId) {
        let since = self.now();
        if matches!(self.network.ends(pipe).0, Node::Client(_)) && self.network.begins_to_lose(since, pipe) {
            let first_try = Event::Redial { pipe, since, got_through: false };
            self.agenda.after(redial_interval(Duration::ZERO), first_try);
        }
        if self.network.is_cut(pipe) {
            let retransmission = millis(self.rng.u64(50..400));
            return self.agenda.after(retransmission, Event::Deliver(pipe));
        }
        if let Some(pause) = self.network.retransmit(since, pipe) {
            return self.agenda.after(pause, Event::Deliver(pipe));
        }
        let Some(packet) = self.network.receive(pipe) else { return };
        (self.now(), pipe, &packet).hash(&mut self.fingerprint);
        match self.network.ends(pipe) {
            (Node::Server(server), Node::Client(client)) => self.deliver_to_client(server, client, packet),
            (_, Node::Server(server)) => self.deliver_to_server(pipe, server, packet),
            (Node::Client(_), Node::Client(_)) => unreachable!("clients do not talk to each other"),
        }
    }

    /// As the dialer does. Only a quick try on a short route counts, since TCP's own pause is shorter here than any other.
    fn redial(&mut self, pipe: PipeId, since: Time, got_through: bool) {
        let (Node::Client(client), Node::Server(server)) = self.network.ends(pipe) else { return };
        if !self.network.is_unheard(pipe, since) {
            return;
        }
        let (now, interval) = (self.now(), redial_interval(self.now() - since));
        if got_through {
            self.network.abandon(now, pipe);
            self.deliver_to_client(server, client, Packet::Closed);
        } else if interval < redial_interval(Duration::ZERO) {
            let is_late = |node| node == client.into() || node == server.into();
            let got_through = !self.network.is_cut_either_way(pipe)
                && !self.network.lagging(now).any(is_late)
                && self.network.distances.get(&client).is_none_or(|&distance| distance < interval);
            self.agenda.after(interval, Event::Redial { pipe, since, got_through });
        }
    }

    fn send(&mut self, pipe: PipeId, frame: Vec<u8>) {
        self.network.send(self.now(), pipe, Packet::Frame(frame));
    }

    fn patrol(&mut self) {
        self.events_since_patrol = 0;
        self.note_troubles();
        let up = Vec::from_iter(self.clients().into_iter().filter(|&client| self.is_up(client)));
        let led = Vec::from_iter(self.shards().filter_map(|shard| Some((self.leader(shard)?, shard))));
        let leaders = led.into_iter().filter_map(|(id, shard)| self.servers[id.0 as usize].replica(shard));
        let leaders = Vec::from_iter(leaders.map(|replica| replica.machine()));
        self.oracle.check_waits(self.now(), &leaders, |client| up.contains(&client));
        if let Some(miss) = self.open_misses().next().filter(|_| !self.settings.counts_open_misses) {
            broken!(Progress, "{miss}");
        }
        self.agenda.after(PATROL, Event::Patrol);
    }

    /// How long one write of a pack of `shard` takes.
    fn store_delay(&mut self, shard: ShardId) -> Duration {
        let is_in_tail = self.store.has_long_tail && self.rng.u8(..100) < 2;
        let special = self.store.script.pop_front().or(is_in_tail.then_some(secs(6)));
        let lag = self.store.prefix_lags.get(&shard).copied().unwrap_or_default();
        special.unwrap_or_else(|| self.about(self.settings.upload)) + lag
    }

    /// Up to twice `mean`.
    fn about(&mut self, mean: Duration) -> Duration {
        mean * self.rng.u32(4..32) / 16
    }

    fn soon(&mut self) -> Duration {
        any_span(&mut self.rng, Duration::from_micros(200))
    }
}
