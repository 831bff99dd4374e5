//! The threads that make the kernel forget.
//!
//! Expiring a name takes the directory's lock, which a program may hold while it waits for us. So no
//! request ever waits for a purge, and each purge has a thread to itself. Names are only expired, not
//! removed: that would detach whatever is mounted on them.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;
use std::{io, thread};

use deputy_client::PurgeId;
use deputy_driver::Driver;
use deputy_proto::{Ino, Instant};
use fuser::Notifier;
use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;

use super::ledger::Cached;
use super::nodes::Told;
use super::{Cache, FRONT_CACHE, now};
use crate::task::Task;

/// With this many blocked at once, further handovers wait for their answers to expire.
const MAX_WORKERS: usize = 64;
/// A thread that has run for this long since its answer was sent has filed it.
const FILING_TIME: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_micros(200);

/// Purges of one inode run one after another, so none is reported done while an earlier one is stuck.
#[derive(Default)]
pub(super) struct Queue {
    /// Whom to tell after the next purge of each inode that is ready or running.
    jobs: FxHashMap<Ino, Option<Vec<PurgeId>>>,
    ready: VecDeque<Ino>,
    workers: usize,
    idle: usize,
}

impl Queue {
    pub(super) fn push(&mut self, ino: Ino, id: Option<PurgeId>) {
        let job = self.jobs.entry(ino).or_insert_with(|| {
            self.ready.push_back(ino);
            None
        });
        job.get_or_insert_default().extend(id);
    }

    fn start(&mut self) -> Option<(Ino, Vec<PurgeId>)> {
        let ino = self.ready.pop_front()?;
        Some((ino, self.jobs.get_mut(&ino)?.take()?))
    }

    fn finish(&mut self, ino: Ino) {
        match self.jobs.entry(ino) {
            Entry::Occupied(job) if job.get().is_none() => drop(job.remove()),
            _ => self.ready.push_back(ino),
        }
    }
}

impl Cache {
    pub(crate) fn start_purging(
        &'static self,
        notifier: Notifier,
        driver: &'static Driver,
    ) -> io::Result<()> {
        self.notifier.get_or_init(|| notifier);
        self.hire(&mut self.ledger().queue, driver)
    }

    fn hire(&'static self, queue: &mut Queue, driver: &'static Driver) -> io::Result<()> {
        thread::Builder::new().name("purge".into()).spawn(move || self.work(driver))?;
        queue.workers += 1;
        queue.idle += 1;
        Ok(())
    }

    fn work(&'static self, driver: &'static Driver) {
        let mut ledger = self.ledger();
        loop {
            let Some((ino, ids)) = ledger.queue.start() else {
                self.work.wait(&mut ledger);
                continue;
            };
            ledger.queue.idle -= 1;
            if ledger.queue.idle == 0
                && ledger.queue.workers < MAX_WORKERS
                && let Err(error) = self.hire(&mut ledger.queue, driver)
            {
                tracing::warn!(%error, "cannot start a thread; handovers may be slow");
            }

            let mut cached = ledger.take(ino, now());
            MutexGuard::unlocked(&mut ledger, || {
                if let Err(error) = self.expire(ino, &mut cached) {
                    tracing::debug!(%ino, %error, "cannot purge; waiting for the timeouts instead");
                    thread::sleep(FRONT_CACHE);
                }
                ids.into_iter().for_each(|id| driver.purged(id));
            });
            ledger.expired(ino, &cached, now());
            ledger.queue.finish(ino);
            ledger.queue.idle += 1;
        }
    }

    fn expire(&self, ino: Ino, cached: &mut Cached) -> io::Result<()> {
        let began = now();
        await_filing(&cached.recipients, began + FRONT_CACHE);
        let filed = now();
        cached.names.sort_unstable();
        cached.names.dedup();
        for &Told { node, .. } in &cached.nodes {
            for name in &cached.names {
                self.notifier().expire_entry(node, OsStr::from_bytes(name))?;
            }
            if cached.pages.is_some() {
                self.notifier().inval_inode(node, 0, 0)?;
            } else if cached.attributes {
                self.expire_attributes(node);
            }
        }
        let (filing, expiring) = (filed.since(began), now().since(filed));
        tracing::debug!(%ino, names = cached.names.len(), ?filing, ?expiring, "purged");
        Ok(())
    }
}

/// Sending an answer wakes its thread. Once that sleeps again, or has run for a while, it has moved on.
fn await_filing(tasks: &[Task], deadline: Instant) {
    let mut busy: Vec<_> = tasks.iter().filter_map(|&task| Some((task, task.busy_time()?))).collect();
    while !busy.is_empty() && now() < deadline {
        thread::sleep(POLL_INTERVAL);
        busy.retain(|&(task, before)| task.busy_time().is_some_and(|time| time < before + FILING_TIME));
    }
}
