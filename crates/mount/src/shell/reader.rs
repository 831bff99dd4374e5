//! Where each request is served. One thread, the *reader*, takes them all from the kernel, and so knows their order.
//!
//! Waking a caller on another core costs several times what reading its request does. So while several callers take turns, the
//! [`Workers`] serve them all. A lone one is served by the reader, which follows it to its core. Unless it is following, it spins a
//! little for the next request, which saves waking its own core. So it does when a program that it follows seems to have left.

use std::os::fd::BorrowedFd;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;
use std::{io, thread};

use async_task::Runnable;
use futures_timer::Delay;

use super::system_call::number;
use super::workers::Workers;
use crate::load::{has_idle_cores, has_requests, spin};
use crate::placement::Placement;
use crate::task::Task;

/// A thread counts as the only caller once it has made this many requests with nobody else's between them.
const STREAK: u32 = 16;
/// Callers are taking turns if they have changed this often in the last 32 requests. Programs that run one after another don't.
const MIN_CHANGES: u32 = 4;
/// The reader can't keep more of them busy.
const MAX_WORKERS: usize = 8;
/// A worker is worth a core of its own only if programs have several.
const CORES_PER_WORKER: usize = 4;
/// More requests than ever wait in the kernel at once. A busy mount's queue may never be empty.
const LONGEST_QUEUE: u64 = 1 << 14;
const LOOK_INTERVAL: Duration = Duration::from_micros(100);

pub(crate) struct Reader {
    device: BorrowedFd<'static>,
    placement: &'static Placement,
    /// None on a small machine.
    workers: Option<&'static Workers>,
    /// Who made the latest request.
    caller: AtomicU32,
    /// A bit for each request, the latest lowest: whether it had another caller than the one before.
    changes: AtomicU32,
    requests: AtomicU64,
    thread: OnceLock<Task>,
}

impl Reader {
    /// `device` is the connection, only ever polled.
    pub(crate) fn new(device: BorrowedFd<'static>, placement: &'static Placement) -> io::Result<Reader> {
        let count = (thread::available_parallelism()?.get() / CORES_PER_WORKER).min(MAX_WORKERS);
        let workers = (count > 0).then(|| Workers::start(count)).transpose()?;
        Ok(Reader {
            device,
            placement,
            workers,
            caller: 0.into(),
            changes: 0.into(),
            requests: 0.into(),
            thread: OnceLock::new(),
        })
    }

    /// A request has been read.
    pub(super) fn note(&self, task: Task) {
        self.placement.count_request();
        self.requests.fetch_add(1, Release);
        self.thread.get_or_init(|| Task(rustix::thread::gettid().as_raw_pid().cast_unsigned()));
        if task.is_visible() {
            let is_other = self.caller.swap(task.0, Relaxed) != task.0;
            self.changes.store(self.changes.load(Relaxed) << 1 | u32::from(is_other), Relaxed);
        }
    }

    /// After [`note`](Self::note) of a request that `task` waits for, and that is never made in the middle of `exec`.
    pub(super) fn keep_up_with(&self, task: Task) {
        if self.has_one_caller() && task.is_visible() {
            self.placement.keep_up_with(task);
        }
    }

    /// Has `task` polled here or by a worker. Returns when it is time to read again.
    pub(super) fn serve(&self, task: Runnable) {
        // With no core idle, no worker is awake in advance.
        let is_pressed = self.changes.load(Relaxed).count_ones() >= MIN_CHANGES
            && !self.has_one_caller()
            && (has_idle_cores() || has_requests(self.device));
        if is_pressed {
            self.placement.stop_following();
        }
        match self.workers.filter(|_| is_pressed) {
            Some(workers) => workers.take(task).unwrap_or_else(|task| _ = task.run()),
            None => _ = task.run(),
        }
        self.linger();
    }

    /// The same for a request that its thread does not wait for, and that no later one may overtake.
    pub(super) fn serve_in_order(&self, task: Runnable) {
        task.run();
        self.linger();
    }

    /// After any request. Returns when it is time to read again.
    pub(super) fn linger(&self) {
        if self.placement.is_following() {
            self.placement.watch(self.device);
        } else if self.workers.is_some() {
            spin(|| has_requests(self.device).then_some(()));
        }
    }

    /// Returns once every request that the kernel has queued so far has been read, and begun.
    pub(super) async fn catch_up(&self) {
        let count = || self.requests.load(Acquire);
        let until = count() + LONGEST_QUEUE;
        while has_requests(self.device) && count() < until {
            Delay::new(LOOK_INTERVAL).await;
        }
        // It may have one in hand, which is behind it once it sleeps in `read`, and not for a lock, or has counted the next.
        let is_reading =
            |it: &Task| it.call().ok().flatten().is_some_and(|call| number(&call) == Some(libc::SYS_read));
        let until = count() + 2;
        while count() < until && !self.thread.get().is_none_or(is_reading) {
            Delay::new(LOOK_INTERVAL).await;
        }
    }

    fn has_one_caller(&self) -> bool {
        self.changes.load(Relaxed).trailing_zeros() >= STREAK
    }
}
