//! Threads that run many sessions each. A benchmark adds workers, then hands them tasks phase by phase.
//!
//! A task is a future, so that a job reads like the program it stands for. Between tasks a worker's
//! client lives on: it renews its leases and answers recalls.

mod ops;
mod scheduler;
mod session;
mod thread;

use std::cell::Cell;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use deputy_client::Config;
use deputy_driver::Pool;
use deputy_net::ClientKey;
use deputy_proto::Instant;
pub(crate) use ops::name;
use rustix::time::{ClockId, clock_gettime};
pub(crate) use session::Session;

use self::scheduler::Scheduler;
use self::thread::{Command, Mailbox};
use crate::fault::Fault;
use crate::numbers::Numbers;
use crate::tally::{Mishaps, Tally};

pub(crate) struct Executor {
    threads: Vec<Mailbox>,
    workers: Vec<Worker>,
    longest_call: Duration,
    /// What the process had used when counting began.
    cpu: Cell<Duration>,
}

/// One client, with its own connections and sessions.
#[derive(Clone)]
pub(crate) struct Worker {
    mailbox: Mailbox,
    client: ClientKey,
}

/// The result of a task that is still running.
#[must_use]
pub(crate) struct Pending<T>(mpsc::Receiver<T>);

impl Executor {
    /// Starts a thread for each pool.
    pub(crate) fn new(pools: Vec<Pool>, longest_call: Duration) -> anyhow::Result<Executor> {
        let threads = pools.into_iter().map(|pool| spawn(pool, longest_call)).collect::<Result<_, _>>()?;
        Ok(Executor { threads, workers: Vec::new(), longest_call, cpu: Cell::default() })
    }

    /// Adds workers, and waits until each has a session with every shard.
    pub(crate) fn add_workers(
        &mut self,
        configs: impl IntoIterator<Item = Config>,
    ) -> anyhow::Result<Vec<Worker>> {
        greet_shards(self.add_idle_workers(configs))
    }

    /// The same for one with a thread of its own. No others may be added after it.
    pub(crate) fn add_last_worker(&mut self, pool: Pool, config: Config) -> anyhow::Result<Worker> {
        let worker = Worker { mailbox: spawn(pool, self.longest_call)?, client: ClientKey(0) };
        worker.mailbox.send(Command::AddClient(config));
        self.threads.push(worker.mailbox.clone());
        self.workers.push(worker.clone());
        Ok(greet_shards(vec![worker])?.remove(0))
    }

    /// Adds workers, dealt out to the threads in turn. Each opens a session when it first needs that shard.
    pub(crate) fn add_idle_workers(&mut self, configs: impl IntoIterator<Item = Config>) -> Vec<Worker> {
        let first = self.workers.len();
        for config in configs {
            let (round, thread) =
                (self.workers.len() / self.threads.len(), self.workers.len() % self.threads.len());
            let mailbox = self.threads[thread].clone();
            mailbox.send(Command::AddClient(config));
            self.workers.push(Worker { mailbox, client: ClientKey(round as u32) });
        }
        self.workers[first..].to_vec()
    }

    pub(crate) fn add_worker(&mut self, config: Config) -> anyhow::Result<Worker> {
        Ok(self.add_workers([config])?.remove(0))
    }

    /// Counts from zero, with `start` as the beginning of the timeline.
    pub(crate) fn begin(&self, start: Instant) -> anyhow::Result<()> {
        self.cpu.set(process_cpu());
        self.inspect(move |scheduler| scheduler.begin(start)).map(drop)
    }

    /// What has been counted since [`begin`](Executor::begin).
    pub(crate) fn tally(&self) -> anyhow::Result<Tally> {
        let mut total = Tally { cpu: process_cpu() - self.cpu.get(), ..Tally::default() };
        self.inspect(Scheduler::tally)?.iter().for_each(|tally| total.merge(tally));
        Ok(total)
    }

    /// Ends every session, so that the next run finds no rights left over.
    pub(crate) fn shut_down(&self) -> anyhow::Result<Mishaps> {
        wait_for_all(self.workers.iter().map(|worker| worker.start(Session::leave)))?;
        let (mut mishaps, mut numbers) = (Mishaps::default(), Numbers::default());
        for (part, given) in self.inspect(Scheduler::conclude)? {
            mishaps.merge(part);
            numbers.merge(given);
        }
        if let Some(ino) = numbers.repeated() {
            mishaps.record(&Fault::Wrong(format!("inode number {ino} was given out twice")));
        }
        Ok(mishaps)
    }

    fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Scheduler) -> T + Send + Copy + 'static,
    ) -> anyhow::Result<Vec<T>> {
        wait_for_all(self.threads.iter().map(|mailbox| {
            let (sender, receiver) = mpsc::sync_channel(1);
            mailbox.send(Command::Inspect(Box::new(move |scheduler| drop(sender.send(look(scheduler))))));
            Pending(receiver)
        }))
    }
}

fn spawn(pool: Pool, longest_call: Duration) -> anyhow::Result<Mailbox> {
    thread::spawn(pool, longest_call).context("cannot start a load thread")
}

fn greet_shards(workers: Vec<Worker>) -> anyhow::Result<Vec<Worker>> {
    let greetings = workers.iter().map(|worker| worker.start(async |session| session.greet_shards().await));
    wait_for_all(greetings)?.into_iter().collect::<Result<(), Fault>>()?;
    Ok(workers)
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.threads.iter().for_each(|mailbox| mailbox.send(Command::Stop));
    }
}

impl Worker {
    /// The worker's previous task must have ended.
    pub(crate) fn start<T: Send + 'static, F: Future<Output = T> + 'static>(
        &self,
        task: impl FnOnce(Session) -> F + Send + 'static,
    ) -> Pending<T> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let task = move |session| Box::pin(async move { drop(sender.send(task(session).await)) }) as _;
        self.mailbox.send(Command::Start(self.client, Box::new(task)));
        Pending(receiver)
    }

    /// Runs a step that the benchmark cannot do without.
    pub(crate) fn run<T: Send + 'static, F: Future<Output = Result<T, Fault>> + 'static>(
        &self,
        task: impl FnOnce(Session) -> F + Send + 'static,
    ) -> anyhow::Result<T> {
        Ok(self.start(task).wait()??)
    }
}

impl<T> Pending<T> {
    pub(crate) fn wait(self) -> anyhow::Result<T> {
        self.0.recv().map_err(|_| anyhow!("the benchmark gave up; `deputy status` may say why"))
    }
}

/// Starts every task before it waits for any.
pub(crate) fn wait_for_all<T>(tasks: impl IntoIterator<Item = Pending<T>>) -> anyhow::Result<Vec<T>> {
    let tasks: Vec<_> = tasks.into_iter().collect();
    tasks.into_iter().map(Pending::wait).collect()
}
