//! One shard's replicas, joined by a network and disks that take virtual time.
//!
//! After every step it checks that all replicas have applied the same numbers in the same order. As a leader confirms
//! only what it has applied, a confirmed number that was lost shows as a difference.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{Instant, ServerId, ShardId, decode, encode};
use deputy_replica::{
    Action, Choice, Config, Job, Limits, LogWrite, Machine, Mark, MemoryDisk, Override, Refusal, Replica,
    Role, Status,
};

use crate::ledger::Ledger;
use crate::operator::Operator;

const STEP: Duration = Duration::from_millis(5);

pub(crate) fn ids(numbers: &[usize]) -> Vec<ServerId> {
    numbers.iter().map(|&number| ServerId(number as u32)).collect()
}

pub(crate) struct Server {
    pub disk: MemoryDisk<Ledger>,
    pub replica: Option<Replica<Ledger>>,
    pub is_paused: bool,
    pub is_log_stalled: bool,
    pub are_jobs_stalled: bool,
    pub reaches_store: bool,
    /// How long each sync of its log takes. One covers all the writes that waited when it began.
    pub sync_time: Duration,
    /// Its history is meant to differ. Until it restarts, it may apply no number later than this one.
    pub given_up_after: Option<u64>,
    writes: VecDeque<LogWrite>,
    /// When the sync under way ends, and how many writes it covers.
    sync: Option<(Instant, usize)>,
    jobs: VecDeque<Job<Ledger>>,
    checked: usize,
}

pub(crate) struct Cluster {
    pub now: Instant,
    pub rng: fastrand::Rng,
    pub limits: Limits,
    pub servers: Vec<Server>,
    /// Links, as (from, to), that lose everything.
    pub cut: BTreeSet<(usize, usize)>,
    /// The chance that a message is lost, that it is repeated, and that it is seconds late.
    pub mischief: f64,
    /// Whether every leader is given a number at every step.
    pub is_loaded: bool,
    /// The one order in which numbers are applied.
    pub history: Vec<u64>,
    pub confirmed: Vec<u64>,
    /// While this is `Some`, every message sent is added to it.
    pub recording: Option<Vec<(usize, usize, Vec<u8>)>>,
    /// What the object store has, unless it is away. Only [`Cluster::write_marks`], cold starts and overrides add to it.
    pub store: Option<Mark>,
    /// Whether marks are written at every step, so that the store knows of all that was ever applied.
    pub is_always_marked: bool,
    /// Whether the store takes a deletion or a write, and so can record a cold start.
    pub records_eras: bool,
    /// Whether only leaders that serve are held to the history. Others may apply the end of a log that is then passed over.
    pub checks_only_leaders: bool,
    in_flight: BTreeMap<(Instant, u64), (usize, usize, Vec<u8>)>,
    serial: u64,
}

impl Cluster {
    /// Servers 0 to 2 found the shard, and any others are blank. It serves when this returns.
    pub(crate) fn of(servers: usize) -> Cluster {
        let mut cluster = Cluster::seeded(servers, 0);
        cluster.settle();
        cluster
    }

    /// The same, and it has [given notice](Self::give_notice) from its start.
    pub(crate) fn giving_notice(servers: usize) -> Cluster {
        let mut cluster = Cluster::seeded(servers, 0);
        cluster.give_notice();
        (0..servers).for_each(|number| cluster.start(number));
        cluster.settle();
        cluster
    }

    pub(crate) fn seeded(count: usize, seed: u64) -> Cluster {
        let founders = ids(&[0, 1, 2][..count.min(3)]);
        let server = |number| Server {
            disk: if number < 3 { MemoryDisk::formatted(founders.clone()) } else { MemoryDisk::blank() },
            replica: None,
            is_paused: false,
            is_log_stalled: false,
            are_jobs_stalled: false,
            reaches_store: true,
            sync_time: Duration::ZERO,
            sync: None,
            given_up_after: None,
            writes: VecDeque::new(),
            jobs: VecDeque::new(),
            checked: 0,
        };
        let mut cluster = Cluster {
            now: Instant(0),
            rng: fastrand::Rng::with_seed(seed),
            limits: Limits {
                checkpoint_after_bytes: 20_000,
                cached_log_bytes: 2_000,
                backlog_bytes: 20_000,
                append_bytes: 500,
                chunk_bytes: 200,
                // Faults that follow an override should meet a shard that serves.
                notice_ticks: 0,
                ..Limits::default()
            },
            servers: (0..count).map(server).collect(),
            cut: BTreeSet::new(),
            mischief: 0.0,
            is_loaded: false,
            history: Vec::new(),
            confirmed: Vec::new(),
            recording: None,
            store: Some(Mark::default()),
            is_always_marked: false,
            records_eras: true,
            checks_only_leaders: false,
            in_flight: BTreeMap::new(),
            serial: 0,
        };
        (0..count).for_each(|number| cluster.start(number));
        cluster
    }

    /// From their next start, replicas wait after an override as a server's do, with a short store lease. They read the store as often, too.
    pub(crate) fn give_notice(&mut self) {
        self.limits.notice_ticks = Limits::default().notice_ticks;
        self.limits.store_lease = Duration::from_secs(20);
    }

    /// Cuts the power: whatever was not synced is lost.
    pub(crate) fn crash(&mut self, number: usize) {
        let server = &mut self.servers[number];
        (server.replica, server.is_paused, server.given_up_after, server.checked) = (None, false, None, 0);
        server.writes.clear();
        server.sync = None;
        server.jobs.clear();
    }

    pub(crate) fn start(&mut self, number: usize) {
        self.crash(number);
        let servers = ids(&(0..self.servers.len()).collect::<Vec<_>>());
        let (server, seed) = (servers[number], self.rng.u64(..));
        let config = Config { shard: ShardId(0), server, servers, seed, limits: self.limits };
        self.servers[number].replica =
            Some(Replica::start(self.now, config, 0, self.servers[number].disk.load()));
    }

    pub(crate) fn start_with(&mut self, number: usize, disk: MemoryDisk<Ledger>) {
        self.servers[number].disk = disk;
        self.start(number);
    }

    /// Acknowledgements that were on their way to it may still commit what it had proposed, but nothing newer.
    pub(crate) fn give_up(&mut self, number: usize) {
        self.servers[number].given_up_after = Some(self.serial);
    }

    pub(crate) fn write_marks(&mut self) {
        self.store = self.running().filter_map(|(_, it)| it.mark()).chain(self.store).reduce(Mark::join);
    }

    /// Does what `deputy override` does, where only `numbers` answer it.
    pub(crate) fn try_override(&mut self, numbers: &[usize], asked: &Override) -> Result<Choice, Refusal> {
        asked.run(&mut Operator::new(self, numbers))
    }

    /// The same, with all others named as stopped, whether they are or not.
    pub(crate) fn override_among(&mut self, numbers: &[usize]) -> Result<Choice, Refusal> {
        self.try_override(numbers, &self.naming_all_but(numbers))
    }

    /// The same, and it must be taken.
    pub(crate) fn override_all(&mut self, numbers: &[usize]) {
        self.override_among(numbers).unwrap();
    }

    /// What the command does last, if the shard does not serve by itself.
    pub(crate) fn finish_override(&mut self, numbers: &[usize], choice: &Choice) -> bool {
        self.naming_all_but(numbers).finish(&mut Operator::new(self, numbers), choice).unwrap()
    }

    fn naming_all_but(&self, numbers: &[usize]) -> Override {
        let others = Vec::from_iter((0..self.servers.len()).filter(|number| !numbers.contains(number)));
        Override { from: None, stopped: ids(&others) }
    }

    /// An override that must be taken. This takes what they go on with for the history.
    pub(crate) fn go_on_with(&mut self, numbers: &[usize]) {
        self.override_all(numbers);
        self.until("they go on", |cluster| numbers.iter().any(|it| cluster.leader() == Some(*it)));
        self.history = self.replica(self.leader().unwrap()).machine().numbers.clone();
    }

    pub(crate) fn isolate(&mut self, number: usize) {
        self.cut.extend((0..self.servers.len()).flat_map(|other| [(number, other), (other, number)]));
    }

    pub(crate) fn replica(&mut self, number: usize) -> &mut Replica<Ledger> {
        self.servers[number].replica.as_mut().unwrap()
    }

    pub(crate) fn status(&self, number: usize) -> Status {
        self.servers[number].replica.as_ref().unwrap().status()
    }

    pub(crate) fn running(&self) -> impl Iterator<Item = (usize, &Replica<Ledger>)> {
        let awake = self.servers.iter().enumerate().filter(|(_, server)| !server.is_paused);
        awake.filter_map(|(number, server)| Some((number, server.replica.as_ref()?)))
    }

    pub(crate) fn leader(&self) -> Option<usize> {
        let leaders = self.running().filter(|(_, replica)| replica.is_leading());
        leaders.max_by_key(|(_, replica)| replica.applied()).map(|(number, _)| number)
    }

    pub(crate) fn submit(&mut self, number: usize) {
        self.serial += 1;
        let (now, value) = (self.now, self.serial);
        self.replica(number).machine_mut().on_input(now, value);
    }

    /// Keeps the leader busy until it has confirmed `count` more numbers.
    pub(crate) fn save(&mut self, count: usize) {
        let goal = self.confirmed.len() + count;
        let was_loaded = std::mem::replace(&mut self.is_loaded, true);
        self.until("the numbers are saved", |cluster| cluster.confirmed.len() >= goal);
        self.is_loaded = was_loaded;
    }

    /// Runs until there is a leader, and every running member is well and has applied all that was ever applied.
    pub(crate) fn settle(&mut self) {
        let was_loaded = std::mem::replace(&mut self.is_loaded, false);
        self.until("the cluster has settled", |cluster| {
            let Some(leader) = cluster.leader().map(|leader| cluster.status(leader)) else { return false };
            cluster.running().all(|(number, replica)| {
                let status = replica.status();
                let is_whole =
                    status.applied_index == leader.last_index && replica.machine().numbers == cluster.history;
                let is_member = leader.membership.contains(ServerId(number as u32));
                status.waiting.is_none() && if is_member { is_whole } else { status.role == Role::Spare }
            })
        });
        self.is_loaded = was_loaded;
    }

    /// Returns how long it took. Fails after a virtual minute.
    pub(crate) fn until(&mut self, what: &str, is_done: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            if self.now.since(start) > Duration::from_secs(60) {
                let statuses: Vec<_> =
                    self.running().map(|(n, replica)| format!("{n}: {:?}", replica.status())).collect();
                panic!("never: {what}\n{}", statuses.join("\n"));
            }
            self.step();
        }
        self.now.since(start)
    }

    pub(crate) fn run_ms(&mut self, millis: u64) {
        (0..millis.div_ceil(STEP.as_millis() as u64)).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now += STEP;
        let later = self.in_flight.split_off(&(self.now, u64::MAX));
        for (key, (from, to, bytes)) in std::mem::replace(&mut self.in_flight, later) {
            match &mut self.servers[to] {
                Server { is_paused: true, .. } => drop(self.in_flight.insert(key, (from, to, bytes))),
                Server { replica: Some(replica), .. } => {
                    replica.on_message(ServerId(from as u32), decode(&bytes).unwrap())
                }
                _ => {}
            }
        }
        for number in self.running().map(|(number, _)| number).collect::<Vec<_>>() {
            if self.is_loaded && !self.replica(number).machine().is_full() {
                self.submit(number);
            }
            if self.servers[number].reaches_store {
                self.exchange_marks(number);
            }
            self.run_disk(number);
            while self.work(number) {}
        }
        if self.is_always_marked {
            self.write_marks();
        }
    }

    fn exchange_marks(&mut self, number: usize) {
        let (now, store, replica) = (self.now, self.store, self.replica(number));
        if let Some(mark) = store.filter(|_| replica.mark().is_none() || replica.is_reading_due()) {
            replica.on_reading(now, mark);
        }
        if let Some(stored) = self.store.filter(|_| self.records_eras)
            && let Some(era) = self.replica(number).unrecorded_era()
        {
            let stored = *self.store.insert(Mark { begun: era.max(stored.begun), ..stored });
            self.replica(number).on_mark(stored);
        }
        let Some(stored) = self.store.filter(|_| self.limits.notice_ticks > 0) else { return };
        let news = self.replica(number).mark().filter(|mark| mark.shows_an_override_since(&stored));
        let stored = *self.store.insert(stored.join(news.unwrap_or_default()));
        if news.is_some() || self.now.since(Instant(0)).as_millis().is_multiple_of(10_000) {
            self.replica(number).on_reading(now, stored);
        }
    }

    fn run_disk(&mut self, number: usize) {
        let Server {
            disk,
            replica: Some(replica),
            writes,
            jobs,
            is_log_stalled,
            are_jobs_stalled,
            sync_time,
            sync,
            ..
        } = &mut self.servers[number]
        else {
            return;
        };
        let mut synced = sync.take_if(|(end, _)| *end <= self.now).map_or(0, |(_, count)| count);
        let mut is_synced = || {
            if sync_time.is_zero() {
                self.rng.f64() < 0.8
            } else {
                synced.checked_sub(1).inspect(|left| synced = *left).is_some()
            }
        };
        while !*is_log_stalled && let Some(write) = writes.pop_front_if(|_| is_synced()) {
            disk.write(&write);
            replica.on_logged(write.id);
        }
        if !writes.is_empty() {
            sync.get_or_insert((self.now + *sync_time, writes.len()));
        }
        while !*are_jobs_stalled && let Some(job) = jobs.pop_front_if(|_| self.rng.f64() < 0.7) {
            replica.on_finished(disk.run(job));
        }
    }

    fn work(&mut self, number: usize) -> bool {
        let now = self.now;
        let has_more = self.replica(number).work(now);
        assert!(!self.replica(number).has_panicked(), "{:?}", self.status(number).waiting);
        while let Some(action) = self.replica(number).poll_action() {
            match action {
                Action::Send { to, message } => self.send(number, to.0 as usize, encode(&message)),
                Action::Log(write) => self.servers[number].writes.push_back(write),
                Action::Job(job) => self.servers[number].jobs.push_back(job),
            }
        }
        let Server { replica: Some(replica), checked, given_up_after, .. } = &mut self.servers[number] else {
            return has_more;
        };
        if let Some(last) = *given_up_after {
            let is_old = replica.machine().numbers.iter().all(|value| *value <= last);
            assert!(is_old, "server {number} went on with its own history");
            return has_more;
        }
        self.confirmed.extend(std::iter::from_fn(|| replica.machine_mut().poll_output()));
        if self.checks_only_leaders && !replica.is_leading() {
            return has_more;
        }
        let numbers = &replica.machine().numbers;
        for (at, value) in numbers.iter().enumerate().skip(*checked) {
            match self.history.get(at) {
                Some(known) => {
                    assert_eq!(value, known, "server {number} applied another number in place {at}")
                }
                None => self.history.push(*value),
            }
        }
        *checked = numbers.len();
        has_more
    }

    fn send(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        if to >= self.servers.len() || self.cut.contains(&(from, to)) || self.rng.f64() < self.mischief {
            return;
        }
        self.recording.iter_mut().for_each(|recording| recording.push((from, to, bytes.clone())));
        for _ in 0..1 + usize::from(self.rng.f64() < self.mischief) {
            let millis = if self.rng.f64() < self.mischief { self.rng.u64(..4000) } else { 0 };
            self.serial += 1;
            self.in_flight
                .insert((self.now + Duration::from_millis(millis), self.serial), (from, to, bytes.clone()));
        }
    }
}
