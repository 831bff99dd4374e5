//! The lock, clock and threads around [`KernelCache`], which keeps the kernel's caches from giving stale answers.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{io, thread};

use deputy_driver::Driver;
use deputy_kernel_cache::{Invalidation, KERNEL_TTL, KernelCache, NodeId, Notification, Reply, Request, Tid};
use deputy_proto::{Ino, Instant};
use fuser::{INodeNo, Notifier};
use parking_lot::{Condvar, Mutex};

use crate::task::Task;

/// With this many invalidations blocked at once, further handovers wait for the kernel's timeouts.
const MAX_WORKERS: usize = 64;
/// A thread that has run for this long since its reply was sent has put it into the kernel's cache.
const CACHING_TIME: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(crate) struct Cache {
    core: Mutex<KernelCache>,
    has_invalidation: Condvar,
    workers: AtomicUsize,
    idle_workers: AtomicUsize,
    notifier: OnceLock<Notifier>,
}

impl Cache {
    /// Gives the core one input, and does what it asks in return.
    pub(crate) fn with<T>(&self, input: impl FnOnce(&mut KernelCache) -> T) -> T {
        let mut core = self.core.lock();
        let result = input(&mut core);
        while let Some(node) = core.poll_stale_attributes() {
            self.invalidate_attributes(node);
        }
        if core.has_invalidation() {
            self.has_invalidation.notify_one();
        }
        result
    }

    /// `send` gets its timeouts from the [`Reply`], and must have sent them when it returns.
    pub(crate) fn reply(&self, request: Request, send: impl FnOnce(&mut Reply<'_>)) {
        self.with(|core| {
            let mut reply = core.reply(now(), request);
            send(&mut reply);
            reply.sent(now());
        });
    }

    /// The inode that a request is about.
    pub(crate) fn ino(&self, node: NodeId) -> Ino {
        if node.is_alias() { self.core.lock().ino(node) } else { Ino(node.0) }
    }

    /// Never waits.
    pub(crate) fn invalidate_attributes(&self, node: NodeId) {
        // It fails only once the connection has ended, and its caches with it.
        let _ = self.notify(Notification::Attributes(node));
    }

    /// Waits for pages that are being read or written.
    pub(crate) fn invalidate_pages(&self, node: NodeId) -> io::Result<()> {
        self.notify(Notification::AttributesAndPages(node))
    }

    /// Waits until `thread` has acted on the reply that it was last sent.
    pub(crate) fn await_recipient(&self, thread: Tid) {
        await_recipients(&[thread], now() + KERNEL_TTL);
    }

    fn notify(&self, notification: Notification<'_>) -> io::Result<()> {
        let notifier = self.notifier.wait();
        match notification {
            Notification::ExpireEntry(parent, name) => {
                notifier.expire_entry(INodeNo(parent.0), OsStr::from_bytes(name))
            }
            Notification::Attributes(node) => notifier.inval_inode(INodeNo(node.0), -1, 0),
            Notification::AttributesAndPages(node) => notifier.inval_inode(INodeNo(node.0), 0, 0),
        }
    }

    pub(crate) fn start_invalidating(
        &'static self,
        notifier: Notifier,
        driver: &'static Driver,
    ) -> io::Result<()> {
        self.notifier.get_or_init(|| notifier);
        self.spawn_worker(driver)
    }

    fn spawn_worker(&'static self, driver: &'static Driver) -> io::Result<()> {
        if self.workers.fetch_add(1, Ordering::Relaxed) >= MAX_WORKERS {
            return Ok(());
        }
        thread::Builder::new().name("invalidate".into()).spawn(move || self.work(driver)).map(drop)
    }

    fn work(&'static self, driver: &'static Driver) {
        loop {
            self.idle_workers.fetch_add(1, Ordering::Relaxed);
            let mut invalidation = self.await_invalidation();
            // This one may block, so another must be ready for the next.
            if self.idle_workers.fetch_sub(1, Ordering::Relaxed) == 1
                && let Err(error) = self.spawn_worker(driver)
            {
                tracing::warn!(%error, "cannot start a thread; handovers may be slow");
            }
            if let Err(error) = self.invalidate(&mut invalidation) {
                tracing::debug!(ino = %invalidation.ino, %error, "cannot invalidate; waiting for the timeouts instead");
                thread::sleep(KERNEL_TTL);
            }
            invalidation.purges.iter().for_each(|&id| driver.purged(id));
            self.core.lock().invalidated(now(), invalidation);
        }
    }

    fn await_invalidation(&self) -> Invalidation {
        let mut core = self.core.lock();
        loop {
            if let Some(invalidation) = core.next_invalidation(now()) {
                if core.has_invalidation() {
                    self.has_invalidation.notify_one();
                }
                return invalidation;
            }
            self.has_invalidation.wait(&mut core);
        }
    }

    fn invalidate(&self, invalidation: &mut Invalidation) -> io::Result<()> {
        let began = now();
        await_recipients(&invalidation.recipients, began + KERNEL_TTL);
        let waited = now().since(began);
        invalidation.notifications().try_for_each(|notification| self.notify(notification))?;
        tracing::debug!(ino = %invalidation.ino, ?waited, total = ?now().since(began), "invalidated");
        Ok(())
    }
}

/// Sending a reply wakes its thread. Once that sleeps again, or has run for a while, it has cached the reply.
fn await_recipients(threads: &[Tid], deadline: Instant) {
    let tasks = threads.iter().map(|&thread| Task::from(thread));
    let mut busy: Vec<_> = tasks.filter_map(|task| Some((task, task.busy_time()?))).collect();
    while !busy.is_empty() && now() < deadline {
        thread::sleep(POLL_INTERVAL);
        busy.retain(|&(task, before)| task.busy_time().is_some_and(|time| time < before + CACHING_TIME));
    }
}

pub(crate) fn now() -> Instant {
    deputy_driver::now().instant
}
