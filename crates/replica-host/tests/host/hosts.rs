//! Three hosts in one process.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, RwLock, mpsc};
use std::time::{Duration, Instant};

use deputy_proto::{ServerId, ShardId, decode, encode};
use deputy_replica::{Limits, PeerMessage, Replica, Role, Status};
use deputy_replica_host::{DiskError, Handle, Host, Identity, Sink, format};
use tempfile::TempDir;

use crate::ledger::Ledger;

pub(crate) const SHARDS: usize = 3;
const SERVERS: [ServerId; 3] = [ServerId(0), ServerId(1), ServerId(2)];
const WAIT_AHEAD: Duration = Duration::from_secs(3600);

#[derive(Default)]
struct Wiring {
    handles: RwLock<[Vec<Handle<Ledger>>; 3]>,
    confirmed: [Mutex<Vec<u64>>; SHARDS],
}

struct Wire {
    from: ServerId,
    shard: usize,
    wiring: Arc<Wiring>,
}

impl Sink<Ledger> for Wire {
    fn send(&mut self, to: ServerId, message: PeerMessage) {
        if let Some(handle) = self.wiring.handles.read().unwrap()[to.0 as usize].get(self.shard) {
            handle.on_message(self.from, decode(&encode(&message)).unwrap());
        }
    }

    fn output(&mut self, number: u64) {
        self.wiring.confirmed[self.shard].lock().unwrap().push(number);
    }

    fn flush(&mut self) {}

    fn has_room(&mut self) {}

    fn wait_ahead(&self) -> Duration {
        WAIT_AHEAD
    }
}

pub(crate) struct Hosts {
    hosts: [Option<Host<Ledger>>; 3],
    wiring: Arc<Wiring>,
    pub padding: usize,
    pub limits: Limits,
    serial: u64,
    root: TempDir,
}

pub(crate) fn identity(number: usize) -> Identity {
    Identity { cluster: 7, server: SERVERS[number], shards: SHARDS as u16 }
}

impl Hosts {
    /// Nothing is formatted or started yet.
    pub(crate) fn new() -> Hosts {
        Hosts {
            hosts: [None, None, None],
            wiring: Arc::default(),
            padding: 100,
            limits: Limits {
                checkpoint_after_bytes: 50_000,
                cached_log_bytes: 2000,
                chunk_bytes: 500,
                ..Limits::default()
            },
            serial: 0,
            root: TempDir::new().unwrap(),
        }
    }

    pub(crate) fn form(&mut self) {
        for number in 0..3 {
            self.format(number);
            self.start(number);
        }
    }

    pub(crate) fn dir(&self, number: usize) -> PathBuf {
        self.root.path().join(format!("server-{number}"))
    }

    pub(crate) fn format(&self, number: usize) {
        format(&self.dir(number), identity(number), &SERVERS, 3).unwrap();
    }

    pub(crate) fn try_start(&self, dir: usize, identity: Identity) -> Result<Host<Ledger>, DiskError> {
        let wire = |shard: ShardId| Wire {
            from: identity.server,
            shard: shard.0.into(),
            wiring: self.wiring.clone(),
        };
        Host::start(
            &self.dir(dir),
            identity,
            SERVERS.to_vec(),
            self.limits,
            |_| self.padding,
            |shard| Box::new(wire(shard)),
        )
        .inspect(|host| {
            host.handles().iter().for_each(|handle| handle.with(|replica| replica.do_without_a_store()))
        })
    }

    pub(crate) fn start(&mut self, number: usize) {
        let host = self.try_start(number, identity(number)).unwrap();
        self.wiring.handles.write().unwrap()[number] = host.handles().to_vec();
        self.hosts[number] = Some(host);
    }

    pub(crate) fn stop(&mut self, number: usize) {
        self.hosts[number] = None;
    }

    pub(crate) fn handles(&self, shard: usize) -> impl Iterator<Item = &Handle<Ledger>> {
        self.hosts.iter().flatten().map(move |host| &host.handles()[shard])
    }

    pub(crate) fn status(&self, number: usize, shard: usize) -> Status {
        self.hosts[number].as_ref().unwrap().handles()[shard].status()
    }

    /// Runs `work` on a server's replica of shard 0. `None` if that server is stopped.
    pub(crate) fn ask<T: Send + 'static>(
        &self,
        number: usize,
        work: impl FnOnce(&mut Replica<Ledger>) -> T + Send + 'static,
    ) -> Option<T> {
        self.ask_shard(number, 0, work)
    }

    pub(crate) fn ask_shard<T: Send + 'static>(
        &self,
        number: usize,
        shard: usize,
        work: impl FnOnce(&mut Replica<Ledger>) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, answer) = mpsc::channel();
        self.hosts[number].as_ref()?.handles()[shard].with(move |replica| drop(sender.send(work(replica))));
        Some(answer.recv().unwrap())
    }

    /// Stops all just as the `leader` of shard 0 has logged a number that nobody else has, and returns that.
    pub(crate) fn stop_with_a_tail(&mut self, leader: usize) -> u64 {
        self.until("only the leader has the entry", |hosts| {
            hosts.until("it leads", |hosts| hosts.status(leader, 0).role == Role::Leader);
            hosts.settle();
            hosts.serial += 1;
            let (wiring, value) = (hosts.wiring.clone(), hosts.serial - 1);
            let before = hosts.ask(leader, move |replica| {
                *wiring.handles.write().unwrap() = Default::default();
                // Earlier numbers may still wait, and only a few are logged without a majority.
                replica.machine_mut().waiting.push_front(value);
                replica.is_leading().then(|| replica.status().last())
            });
            let ends = [0, 1, 2].map(|number| hosts.ask(number, |replica| replica.status().last()));
            (0..3).for_each(|number| hosts.stop(number));
            let is_staged = (0..3).all(|number| (ends[number] > before.flatten()) == (number == leader));
            if !is_staged {
                (0..3).for_each(|number| hosts.start(number));
            }
            is_staged
        });
        self.serial - 1
    }

    /// Has `shard` confirm at least `count` more numbers. Few others pile up while it stalls, so they bring on no checkpoint.
    pub(crate) fn save(&mut self, shard: usize, count: usize) {
        let confirmed = |hosts: &Hosts| hosts.wiring.confirmed[shard].lock().unwrap().len();
        let goal = confirmed(self) + count;
        let (mut awaited, mut given_up_at) = (0, Instant::now());
        self.until("the numbers are saved", |hosts| {
            // Only a leader takes them, and it forgets them when it loses the lead.
            if confirmed(hosts) >= awaited || given_up_at <= Instant::now() {
                (awaited, given_up_at) = (confirmed(hosts) + 8, Instant::now() + Duration::from_millis(500));
                hosts.serial += 8;
                let numbers = hosts.serial - 8..hosts.serial;
                hosts.handles(shard).for_each(|handle| handle.submit(numbers.clone(), 0));
            }
            confirmed(hosts) >= goal
        });
    }

    /// Unlike `save`, it submits few more while the disks are slow.
    pub(crate) fn save_one(&mut self, shard: usize) {
        let confirmed = |hosts: &Hosts| hosts.wiring.confirmed[shard].lock().unwrap().len();
        self.settle();
        let (before, mut submit_at) = (confirmed(self), Instant::now());
        self.until("a number is saved", |hosts| {
            if submit_at <= Instant::now() {
                (hosts.serial, submit_at) = (hosts.serial + 1, Instant::now() + Duration::from_secs(5));
                hosts.handles(shard).for_each(|handle| handle.submit(hosts.serial - 1..hosts.serial, 0));
            }
            confirmed(hosts) > before
        });
    }

    /// Waits until every running replica is well, and holds the same numbers, the confirmed ones among them.
    pub(crate) fn settle(&mut self) {
        for shard in 0..SHARDS {
            self.until("the replicas agree", |hosts| {
                let (sender, answers) = mpsc::channel();
                for handle in hosts.handles(shard) {
                    let sender = sender.clone();
                    handle.with(move |replica| {
                        drop(sender.send((replica.status(), replica.machine().numbers.clone())))
                    });
                }
                drop(sender);
                let confirmed = hosts.wiring.confirmed[shard].lock().unwrap().clone();
                let answers: Vec<_> = answers.iter().collect();
                let mut held = answers[0].1.iter();
                answers.iter().any(|(status, _)| status.role == Role::Leader)
                    && answers
                        .iter()
                        .all(|(status, numbers)| status.waiting.is_none() && *numbers == answers[0].1)
                    && confirmed.iter().all(|number| held.any(|held| held == number))
            });
        }
    }

    pub(crate) fn until(&mut self, what: &str, mut is_done: impl FnMut(&mut Hosts) -> bool) {
        let start = Instant::now();
        while !is_done(self) {
            if start.elapsed() > Duration::from_secs(180) {
                let statuses: Vec<_> =
                    (0..SHARDS).flat_map(|shard| self.handles(shard).map(Handle::status)).collect();
                panic!("never: {what}\n{statuses:#?}");
            }
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

#[test]
fn a_machine_is_told_of_the_wait_ahead_of_its_inbox() {
    let mut hosts = Hosts::new();
    hosts.form();
    hosts.settle();
    let (sender, told) = mpsc::channel();
    hosts.handles(0).next().unwrap().with(move |replica| _ = sender.send(replica.machine().queue_wait));
    assert!(told.recv().unwrap() >= WAIT_AHEAD);
}
