//! Threads that run many sessions each. A benchmark hires workers, then hands them tasks phase by phase.
//!
//! A task is a future, so that a job reads like the program it stands for. Between tasks a worker's
//! client lives on: it renews its leases and answers recalls.

mod floor;
mod ops;
mod session;
mod thread;

use std::sync::mpsc;

use anyhow::{Context, anyhow};
use deputy_client::Config;
use deputy_driver::Pool;
use deputy_net::ClientKey;
use deputy_proto::Instant;
pub(crate) use ops::name;
pub(crate) use session::Session;

use self::floor::Floor;
use self::thread::{Order, Orders};
use crate::fault::Fault;
use crate::numbers::Numbers;
use crate::tally::{Tally, Verdict};

pub(crate) struct Crew {
    threads: Vec<Orders>,
    workers: Vec<Worker>,
}

/// One client, with its own connections and sessions.
#[derive(Clone)]
pub(crate) struct Worker {
    orders: Orders,
    client: ClientKey,
}

/// The result of a task that is still running.
#[must_use]
pub(crate) struct Pending<T>(mpsc::Receiver<T>);

impl Crew {
    /// Starts a thread for each pool.
    pub(crate) fn new(pools: Vec<Pool>) -> anyhow::Result<Crew> {
        let spawn = |pool| thread::spawn(pool).context("cannot start a load thread");
        Ok(Crew { threads: pools.into_iter().map(spawn).collect::<Result<_, _>>()?, workers: Vec::new() })
    }

    /// Adds workers, and waits until each has a session with every shard.
    pub(crate) fn hire(&mut self, configs: impl IntoIterator<Item = Config>) -> anyhow::Result<Vec<Worker>> {
        let hired = self.hire_on_call(configs);
        let greetings = hired.iter().map(|worker| worker.start(async |session| session.greet_shards().await));
        wait_for_all(greetings)?.into_iter().collect::<Result<(), Fault>>()?;
        Ok(hired)
    }

    /// Adds workers, dealt out to the threads in turn. Each opens a session when it first needs that shard.
    pub(crate) fn hire_on_call(&mut self, configs: impl IntoIterator<Item = Config>) -> Vec<Worker> {
        let first = self.workers.len();
        for config in configs {
            let (round, thread) =
                (self.workers.len() / self.threads.len(), self.workers.len() % self.threads.len());
            let orders = self.threads[thread].clone();
            orders.send(Order::Hire(config));
            self.workers.push(Worker { orders, client: ClientKey(round as u32) });
        }
        self.workers[first..].to_vec()
    }

    pub(crate) fn hire_one(&mut self, config: Config) -> anyhow::Result<Worker> {
        Ok(self.hire([config])?.remove(0))
    }

    /// Counts from zero, with `start` as the beginning of the timeline.
    pub(crate) fn begin(&self, start: Instant) -> anyhow::Result<()> {
        self.visit(move |floor| floor.begin(start)).map(drop)
    }

    /// What has been counted since [`begin`](Crew::begin).
    pub(crate) fn tally(&self) -> anyhow::Result<Tally> {
        let mut total = Tally::default();
        self.visit(Floor::tally)?.iter().for_each(|tally| total.merge(tally));
        Ok(total)
    }

    /// Ends every session, so that the next run finds no rights left over.
    pub(crate) fn dismiss(&self) -> anyhow::Result<Verdict> {
        wait_for_all(self.workers.iter().map(|worker| worker.start(Session::leave)))?;
        let (mut verdict, mut numbers) = (Verdict::default(), Numbers::default());
        for (part, given) in self.visit(Floor::conclude)? {
            verdict.merge(part);
            numbers.merge(given);
        }
        if let Some(ino) = numbers.repeated() {
            verdict.record(&Fault::Wrong(format!("inode number {ino} was given out twice")));
        }
        Ok(verdict)
    }

    fn visit<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Floor) -> T + Send + Copy + 'static,
    ) -> anyhow::Result<Vec<T>> {
        wait_for_all(self.threads.iter().map(|orders| {
            let (sender, receiver) = mpsc::sync_channel(1);
            orders.send(Order::Visit(Box::new(move |floor| drop(sender.send(look(floor))))));
            Pending(receiver)
        }))
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.threads.iter().for_each(|orders| orders.send(Order::Stop));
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
        self.orders.send(Order::Start(self.client, Box::new(task)));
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
