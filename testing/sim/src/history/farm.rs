//! One shard's servers, any clones of them, and clients that never stop saving. The replicas and the rules are those that ship.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use deputy_history::stamps::OnDisk;
use deputy_proto::{Instant, ServerId, ShardId, Site};
use deputy_replica::{
    Action, Config, Limits, Machine as _, Mark, MemoryDisk, Order, Override, PeerMessage, Position, Refusal,
    Replica, Role, Servers, Survey,
};
use fastrand::Rng;

use super::host::{Access, Surroundings};
use super::keeper::{Answer, Frame, Keeper};
use super::ledger::Ledger;
use super::oracle::Oracle;
use super::store::Store;
use crate::oracle::broken;
use crate::time::{Clock, Time, millis, secs};

const STEP: Duration = millis(25);
const SHARD: ShardId = ShardId(0);
/// Longer than a reboot and an override take together.
const PATIENCE: Duration = secs(200);
/// A healthy server's marks show an entry within this time, and its disk has their stamp.
pub(super) const SETTLING_TIME: Duration = millis(2500);

/// What the clients save.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Load {
    Nothing,
    /// Changes that need nothing of the store.
    Names,
    Files,
}

#[derive(Clone)]
pub(super) struct Disk {
    pub log: MemoryDisk<Ledger>,
    pub stamps: OnDisk,
}

impl Disk {
    pub(super) fn blank() -> Disk {
        Disk { log: MemoryDisk::blank(), stamps: OnDisk::Sound(Default::default()) }
    }
}

pub(super) struct Machine {
    pub around: Rc<Surroundings>,
    pub site: Site,
    log: MemoryDisk<Ledger>,
    clock: Clock,
    process: Option<Process>,
}

struct Process {
    replica: Replica<Ledger>,
    keeper: Keeper,
    /// What the replica has asked of its disk since the last step.
    writes: Vec<Action<Ledger>>,
    inbox: VecDeque<(ServerId, Message)>,
    /// It is stopping, and serves no more.
    is_closed: bool,
}

enum Message {
    Replica(PeerMessage),
    Keeper(Frame),
}

pub(super) struct Farm {
    pub rng: Rng,
    pub oracle: Oracle,
    pub load: Load,
    pub store: Rc<RefCell<Store>>,
    /// The servers by id, and then any clones by id. Neither group reaches the other.
    pub machines: Vec<Machine>,
    servers: usize,
    limits: Limits,
    now: Time,
    saves: u64,
}

impl Farm {
    /// It serves when this returns.
    pub(super) fn new(seed: u64, servers: usize) -> Farm {
        let mut rng = Rng::with_seed(seed);
        let limits = Limits { checkpoint_after_bytes: [2000, 1 << 20][rng.usize(..2)], ..Limits::default() };
        let (oracle, store, machines, now, saves) = Default::default();
        let mut farm = Farm { rng, oracle, load: Load::Files, store, machines, servers, limits, now, saves };
        let disk = Disk { log: MemoryDisk::formatted(farm.ids()), ..Disk::blank() };
        farm.add_machines(vec![disk; servers]);
        // The first servers record their founders, which sets the stock of tickets.
        for server in farm.all() {
            farm.start(server);
            let founders = farm.ids();
            let formed = farm.process(server).keeper.form(founders);
            farm.await_answer(formed);
        }
        farm.await_service();
        farm
    }

    fn ids(&self) -> Vec<ServerId> {
        (0..self.servers as u32).map(ServerId).collect()
    }

    /// The servers, without clones.
    pub(super) fn all(&self) -> std::ops::Range<usize> {
        0..self.servers
    }

    /// Each is at a new site, and uses the farm's store.
    pub(super) fn add_machines(&mut self, disks: Vec<Disk>) {
        for Disk { log, stamps } in disks {
            let around = Surroundings::new(self.store.clone());
            around.stamps.replace(stamps);
            around.latency.set([Duration::ZERO, millis(60)][self.rng.usize(..2)]);
            let site = Site {
                machine: 0,
                boot: self.rng.u16(..),
                lease_seconds: self.limits.store_lease.as_secs() as u16,
            };
            self.machines.push(Machine {
                around,
                site,
                log,
                clock: Clock::new(&mut self.rng, true),
                process: None,
            });
        }
    }

    /// As a snapshot of it would be.
    pub(super) fn disk(&self, machine: usize) -> Disk {
        let Machine { log, around, .. } = &self.machines[machine];
        Disk { log: log.clone(), stamps: around.stamps.borrow().clone() }
    }

    pub(super) fn put_disk(&mut self, machine: usize, Disk { log, stamps }: Disk) {
        self.crash(machine);
        self.machines[machine].log = log;
        self.machines[machine].around.stamps.replace(stamps);
    }

    pub(super) fn set_access(&mut self, machine: usize, access: Access) {
        self.machines[machine].around.access.set(access);
    }

    /// Does nothing to one that runs.
    pub(super) fn start(&mut self, machine: usize) {
        let (servers, server) = (self.ids(), ServerId((machine % self.servers) as u32));
        let Machine { around, site, log, clock, process } = &mut self.machines[machine];
        process.get_or_insert_with(|| {
            let (now, seed) = (clock.instant(self.now), self.rng.u64(..));
            let peers = servers.iter().copied().filter(|&it| it != server).collect();
            let config = Config { shard: SHARD, server, servers, seed, limits: self.limits };
            Process {
                replica: Replica::start(now, config, seed, log.load()),
                keeper: Keeper::start(now, server, peers, *site, around.clone(), self.rng.fork()),
                writes: Vec::new(),
                inbox: VecDeque::new(),
                is_closed: false,
            }
        });
    }

    pub(super) fn crash(&mut self, machine: usize) {
        self.machines[machine].process = None;
    }

    /// Stops every server as `SIGTERM` does.
    pub(super) fn stop_all(&mut self) {
        let close = |Process { replica, keeper, is_closed, .. }: &mut Process| {
            *is_closed = true;
            keeper.write_last_marks(replica.mark().map(|mark| (SHARD, mark)).into_iter().collect())
        };
        let answers = Vec::from_iter(self.machines.iter_mut().flat_map(|it| &mut it.process).map(close));
        answers.into_iter().for_each(|answer| self.await_answer(answer));
        self.all().for_each(|server| self.crash(server));
    }

    fn process(&mut self, machine: usize) -> &mut Process {
        self.machines[machine].process.as_mut().expect("it runs")
    }

    pub(super) fn keeper(&mut self, machine: usize) -> &Keeper {
        &self.process(machine).keeper
    }

    pub(super) fn accept_store(&mut self) {
        self.store.borrow_mut().flaw = None;
        for server in self.all() {
            let Process { replica, keeper, .. } = self.process(server);
            let answer = keeper.accept_store(&mut [replica]);
            self.await_answer(answer);
        }
    }

    /// Runs `deputy override` until it is taken, or the shard serves without.
    pub(super) fn override_as_needed(&mut self) {
        let (asked, began, count) = (Override::default(), self.now, self.oracle.count);
        while self.oracle.count == count {
            let is_alone = self.all().all(|server| self.keeper(server).twin().is_none());
            if is_alone && asked.run(self).is_ok() {
                return;
            }
            self.run_for(secs(1));
            if self.now > began + PATIENCE {
                broken!(Progress, "no override is taken:{}", self.describe());
            }
        }
    }

    fn await_answer<T>(&mut self, answer: Answer<T>) -> T {
        self.await_that("a server had answered", |_| answer.borrow().is_some());
        answer.take().expect("it has answered")
    }

    /// Waits until a new entry is confirmed, and every server that runs is a voter.
    pub(super) fn await_service(&mut self) {
        let (count, load) = (self.oracle.count, self.load);
        self.load = if load == Load::Nothing { Load::Names } else { load };
        self.await_that("the shard served", |farm| {
            let is_well = |it: &Process| {
                let status = it.replica.status();
                status.waiting.is_none() && matches!(status.role, Role::Leader | Role::Follower)
            };
            farm.oracle.count > count
                && farm.machines[farm.all()].iter().flat_map(|it| &it.process).all(is_well)
        });
        self.load = load;
    }

    /// Runs a shard whose faults are over, until all that is confirmed now is settled.
    pub(super) fn settle(&mut self) {
        self.await_service();
        let entries = self.oracle.confirmed();
        self.run_for(SETTLING_TIME);
        self.oracle.settle(entries);
    }

    pub(super) fn await_that(&mut self, what: &str, is_done: impl FnMut(&mut Farm) -> bool) {
        if !self.run_until(PATIENCE, is_done) {
            broken!(Progress, "waited in vain until {what}:{}", self.describe());
        }
    }

    pub(super) fn describe(&self) -> String {
        let describe = |Process { replica, keeper, .. }: &Process| {
            let (status, stamps) = (replica.status(), keeper.stamps());
            let store = (keeper.twin(), stamps.has_gone_back(), stamps.may_hear_peers());
            format!(
                "\n{:?} {:?} at {:?}; twin, gone back, hears: {store:?}",
                status.role,
                status.waiting,
                status.last()
            )
        };
        let with_stamps = |it: &Machine| {
            Some(format!("{} {:?}", describe(it.process.as_ref()?), it.around.stamps.borrow()))
        };
        let marks = Vec::from_iter(self.store.borrow().marks.keys().copied());
        self.machines
            .iter()
            .filter_map(with_stamps)
            .chain([format!("\nat {:?} the store has {marks:?}", self.now)])
            .collect()
    }

    pub(super) fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    pub(super) fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&mut Farm) -> bool) -> bool {
        let end = self.now + limit;
        while !is_done(self) {
            if self.now >= end {
                return false;
            }
            self.now += STEP;
            (0..self.machines.len()).for_each(|machine| self.step(machine));
        }
        true
    }

    /// Runs until no server is between a look at the store and a write that relies on it.
    pub(super) fn await_lull(&mut self) {
        self.await_that("no call was under way", |farm| {
            farm.machines.iter().flat_map(|it| &it.process).all(|it| !it.keeper.is_calling())
        });
    }

    fn step(&mut self, machine: usize) {
        let Some(mut process) = self.machines[machine].process.take() else { return };
        let now = self.machines[machine].clock.instant(self.now);
        let statuses = vec![process.replica.status()];
        let frames = process.keeper.work(now, &mut [&mut process.replica], statuses);
        frames.into_iter().for_each(|(to, frame)| self.send(machine, to, Message::Keeper(frame)));
        if !process.is_closed {
            self.save_something(machine, now, &mut process);
            self.run_replica(machine, now, &mut process);
        }
        self.machines[machine].process = Some(process);
    }

    /// A client uploads only to a store that has the stamp of its server.
    fn save_something(
        &mut self,
        machine: usize,
        now: Instant,
        Process { replica, keeper, .. }: &mut Process,
    ) {
        if self.load == Load::Nothing || !replica.is_leading() || self.rng.u8(..8) > 0 {
            return;
        }
        self.saves += 1;
        let store = self.machines[machine].around.store.borrow().clone();
        let store = &mut *store.borrow_mut();
        let has_pack =
            self.load == Load::Files && !store.is_full && keeper.told().is_none_or(|it| store.has(it));
        if has_pack {
            if let Some(flaw) = store.flaw {
                broken!(Saved, "a client has uploaded to a store that {flaw}");
            }
            store.packs.insert(self.saves);
        }
        replica.machine_mut().on_input(now, (self.saves, has_pack));
    }

    fn run_replica(&mut self, machine: usize, now: Instant, process: &mut Process) {
        let Process { replica, keeper, writes, inbox, .. } = process;
        for (peer, message) in inbox.drain(..) {
            match message {
                Message::Keeper(frame) => keeper.on_frame(now, peer, frame, &mut [replica]),
                Message::Replica(message) if keeper.stamps().may_hear_peers() => {
                    replica.on_message(peer, message)
                }
                Message::Replica(_) => {}
            }
        }
        let log = &mut self.machines[machine].log;
        for action in writes.drain(..) {
            match action {
                Action::Log(write) => {
                    log.write(&write);
                    replica.on_logged(write.id);
                }
                Action::Job(job) => replica.on_finished(log.run(job)),
                Action::Send { .. } => unreachable!("those leave at once"),
            }
        }
        while replica.work(now) {}
        if replica.has_panicked() {
            broken!(Saved, "a replica has met an impossible state: {:?}", replica.status().waiting);
        }
        while let Some(action) = replica.poll_action() {
            match action {
                Action::Send { to, message } => self.send(machine, to, Message::Replica(message)),
                write => writes.push(write),
            }
        }
        while let Some(place) = replica.machine_mut().poll_output() {
            let (ledger, store) = (&replica.machine().entries, self.machines[machine].around.store.borrow());
            self.oracle.on_confirmed(&ledger[..=place], &store.borrow());
            let (leader, group) = (replica.status(), machine - machine % self.servers);
            for other in self.machines[group..group + self.servers].iter().flat_map(|it| &it.process) {
                let status = other.replica.status();
                if status.role == Role::Follower && status.term == leader.term {
                    self.oracle.check_follower(&other.replica.machine().entries, ledger);
                }
            }
        }
    }

    fn send(&mut self, from: usize, to: ServerId, message: Message) {
        let id = from % self.servers;
        if let Some(process) = &mut self.machines[from - id + to.0 as usize].process {
            process.inbox.push_back((ServerId(id as u32), message));
        }
    }
}

impl Servers for Farm {
    type Error = Refusal;

    fn survey(&mut self) -> Survey {
        let status = |machine: &Machine| machine.process.as_ref().map(|it| it.replica.status());
        self.ids().into_iter().zip(self.machines.iter().map(status)).collect()
    }

    fn record(&mut self, server: ServerId, known: Mark, kept: Position) -> Result<Mark, Refusal> {
        let answer = self.process(server.0 as usize).keeper.record_override(SHARD, known, kept);
        self.await_answer(answer).ok_or(Refusal::Changed(server))
    }

    fn order(&mut self, server: ServerId, order: Order) -> Result<bool, Refusal> {
        Ok(self.process(server.0 as usize).replica.obey(order))
    }
}
