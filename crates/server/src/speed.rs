//! How much of the processor time that this server wants it gets, and how busy each shard's thread is.
//!
//! A process that is throttled, or whose machine is paused by its host, oversleeps. Beside other programs a sleeper wakes
//! on time, but busy threads wait in the kernel's queue. A hot shard does neither, so it makes no server look slow.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Shorter than the time for which a throttled process runs at a stretch, or it could sleep through each pause.
const BUSY_NAP: Duration = Duration::from_millis(5);
const IDLE_NAP: Duration = Duration::from_millis(100);
/// Threads that have wanted less than this in a round show nothing.
const LEAST_WORK: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub(crate) struct ThreadTimes {
    running: Duration,
    queued: Duration,
}

impl ThreadTimes {
    pub(crate) fn own() -> ThreadTimes {
        let text = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let mut times = text.split(' ').map_while(|word| word.parse().ok()).map(Duration::from_nanos);
        ThreadTimes { running: times.next().unwrap_or_default(), queued: times.next().unwrap_or_default() }
    }

    fn percent(self) -> u8 {
        (100.0 * self.running.div_duration_f64(self.running + self.queued)) as u8
    }
}

#[derive(Clone, Copy)]
struct Reading {
    total: ThreadTimes,
    at: Instant,
    /// Of the time since the reading before, for how much the thread ran or was queued.
    busy_percent: u8,
}

#[derive(Default)]
pub(crate) struct Speedometer {
    threads: BTreeMap<usize, Reading>,
    /// In this round: of all those threads, and of the naps.
    work: ThreadTimes,
    naps: ThreadTimes,
    is_busy: bool,
}

impl Speedometer {
    /// Returns false as soon as it `is_stopping`.
    pub(crate) fn sleep(&mut self, span: Duration, is_stopping: impl Fn() -> bool) -> bool {
        let (began, nap) = (Instant::now(), if self.is_busy { BUSY_NAP } else { IDLE_NAP });
        let mut wanted = Duration::ZERO;
        while began.elapsed() < span && !is_stopping() {
            sleep(nap);
            wanted += nap;
        }
        self.naps = ThreadTimes { running: wanted, queued: began.elapsed().saturating_sub(wanted) };
        !is_stopping()
    }

    pub(crate) fn note(&mut self, thread: usize, total: ThreadTimes, at: Instant) {
        let (before, since) = self.threads.get(&thread).map_or((total, at), |it| (it.total, it.at));
        let running = total.running.saturating_sub(before.running);
        let queued = total.queued.saturating_sub(before.queued);
        self.work.running += running;
        self.work.queued += queued;
        let busy_percent = (100.0 * (running + queued).div_duration_f64(at - since)).clamp(0.0, 100.0) as u8;
        self.threads.insert(thread, Reading { total, at, busy_percent });
    }

    pub(crate) fn retain(&mut self, is_kept: impl Fn(usize) -> bool) {
        self.threads.retain(|&thread, _| is_kept(thread));
    }

    /// By its last reading, so that a thread which is too busy to be read counts too.
    pub(crate) fn busy_percent(&self) -> impl Iterator<Item = (usize, u8)> {
        self.threads.iter().map(|(&thread, it)| (thread, it.busy_percent))
    }

    /// Ends a round.
    pub(crate) fn take_percent(&mut self) -> u8 {
        let work = std::mem::take(&mut self.work);
        self.is_busy = work.running + work.queued >= LEAST_WORK;
        self.naps.percent().min(if self.is_busy { work.percent() } else { 100 })
    }
}
