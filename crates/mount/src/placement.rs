//! Runs the reader on the core of the program that it serves.
//!
//! A program and the reader take turns, so they need only one core. Left alone, the scheduler
//! wakes each on an idle core of its own, which costs several times what the request does. It leaves
//! a program where it is only if that core counts as idle, so we follow it there as `SCHED_IDLE`.
//! The program may still be woken on another core, or taken by one that falls idle. The reader notices that by itself, and moves again.
//!
//! Any other work on that core starves the reader, perhaps while it holds a lock. So a guard, at ordinary
//! priority and with no lock, ends the following when an alarm goes off that the reader keeps putting back. It waits
//! longer and longer before the next try if it didn't pay. It must not wake to look, since its core would then fall idle again.
//! See journal/decisions/kernel/core-placement.md.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::resource::{Usage, UsageWho, getrusage};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use crate::load::{has_idle_cores, has_requests, spin_for};
use crate::task::Task;

const TICK: Duration = Duration::from_millis(4);
/// An ordinary reader does better than this many requests in a tick.
const MIN_PROGRESS: u64 = 32;
/// Following for fewer requests than this is not worth the move.
const MIN_GAIN: u64 = 64;
const MAX_BACKOFF: Duration = Duration::from_millis(256);
/// How many requests pass between two looks at whether the program is still on the reader's core.
const LOOK_INTERVAL: u64 = 8;
/// Longer than a program takes to make its next request when it has been woken on a core that was halted.
const MAX_WATCH: Duration = Duration::from_micros(300);
const NOWHERE: usize = usize::MAX;

pub(crate) struct Placement {
    requests: AtomicU64,
    /// The core that the reader is bound to, or [`NOWHERE`].
    core: AtomicUsize,
    /// The reader may be about to lower its priority.
    is_moving: AtomicBool,
    /// The guard is not watching.
    is_backing_off: AtomicBool,
    /// The cores that the operator lets the mount use.
    allowed: CpuSet,
    reader: OnceLock<Pid>,
    /// Wakes the guard.
    alarm: OnceLock<OwnedFd>,
    /// The count of requests when the following began.
    first: AtomicU64,
    /// The program seems to have been woken on another core.
    is_in_doubt: AtomicBool,
    last_look: Mutex<Option<Look>>,
}

/// The reader's counts at one moment.
#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    requests: u64,
    sleeps: u64,
}

impl Placement {
    pub(crate) fn new() -> io::Result<Placement> {
        let (requests, is_moving, is_backing_off, reader, alarm, first, last_look) = Default::default();
        let (core, allowed) = (NOWHERE.into(), sched_getaffinity(None)?);
        let is_in_doubt = false.into();
        Ok(Placement {
            requests,
            core,
            is_moving,
            is_backing_off,
            allowed,
            reader,
            alarm,
            first,
            is_in_doubt,
            last_look,
        })
    }

    /// `device` is the connection, only ever polled.
    pub(crate) fn start(&'static self, device: BorrowedFd<'static>) -> io::Result<()> {
        // It is tried on a thread that sleeps, since a busy machine would leave one that runs waiting.
        let ((tell, told), (_trial, end)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::Builder::new().spawn(move || (tell.send(gettid()), end.recv()))?;
        let sleeper = told.recv().expect("it has started");
        set_policy(sleeper, libc::SCHED_IDLE).and(set_policy(sleeper, libc::SCHED_OTHER))?;
        let alarm = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let guards = alarm.try_clone()?;
        thread::Builder::new().name("guard".into()).spawn(move || self.guard(device, &guards))?;
        self.alarm.get_or_init(|| alarm);
        Ok(())
    }

    /// For the reader alone, at each request.
    pub(crate) fn count_request(&self) {
        self.requests.store(self.requests() + 1, Relaxed);
        if self.requests().is_multiple_of(MIN_PROGRESS) && self.is_following() {
            self.set_alarm();
        }
    }

    pub(crate) fn requests(&self) -> u64 {
        self.requests.load(Relaxed)
    }

    pub(crate) fn is_following(&self) -> bool {
        self.core.load(SeqCst) != NOWHERE
    }

    /// For the reader after a reply, while it is following. Returns when it is time to read again.
    ///
    /// The program has left if its next request comes though nobody else has had the core meanwhile. The reader keeps offering
    /// that, since a reply does not always preempt it, and a job's other reader may be here too.
    pub(crate) fn watch(&self, device: BorrowedFd<'_>) {
        if has_requests(device) {
            return;
        }
        let preemptions = || own_usage().map(|it| it.involuntary_context_switches());
        let before = preemptions();
        let next = || {
            thread::yield_now();
            has_requests(device).then_some(())
        };
        if spin_for(MAX_WATCH, next).is_some() && preemptions() == before {
            self.is_in_doubt.store(true, Relaxed);
        }
    }

    /// For the reader, when `task` has been its only caller for a while, waits for an answer, and is not in `exec`.
    pub(crate) fn keep_up_with(&self, task: Task) {
        let from = self.core.load(SeqCst);
        let is_in_doubt = self.is_in_doubt.swap(false, Relaxed) && from != NOWHERE;
        if !is_in_doubt && !self.should_move(from) {
            return;
        }
        match task.core().filter(|&to| to != from) {
            Some(to) if to < CpuSet::MAX_CPU && self.allowed.is_set(to) => self.follow(from, to),
            Some(_) => self.stop_following(),
            None => {}
        }
    }

    fn should_move(&self, from: usize) -> bool {
        let Some((last, look)) = self.look() else { return false };
        let requests = look.requests - last.requests;
        if from == NOWHERE {
            let is_busy = (look.at - last.at).as_micros() * u128::from(MIN_PROGRESS)
                <= TICK.as_micros() * u128::from(requests);
            is_busy && self.alarm.get().is_some() && !self.is_backing_off.load(SeqCst) && has_idle_cores()
        } else {
            // On one core each reply preempts the reader, which then finds the next request waiting, and never sleeps.
            2 * (look.sleeps - last.sleeps) > requests
        }
    }

    /// For the reader when others want it too, and before it starts a thread, which would inherit its core and its priority.
    pub(crate) fn stop_following(&self) {
        if self.is_following() && self.core.swap(NOWHERE, SeqCst) != NOWHERE {
            self.restore();
        }
    }

    /// Returns the last and this one, if it is time for one.
    fn look(&self) -> Option<(Look, Look)> {
        let mut last = self.last_look.lock();
        if last.is_some_and(|last| self.requests() < last.requests + LOOK_INTERVAL) {
            return None;
        }
        let sleeps = own_usage()?.voluntary_context_switches().cast_unsigned();
        let look = Look { at: Instant::now(), requests: self.requests(), sleeps };
        Some((last.replace(look)?, look))
    }

    /// Returns whether it is set.
    fn set_alarm(&self) -> bool {
        let it_value = Timespec { tv_sec: 0, tv_nsec: TICK.subsec_nanos().into() };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(self.alarm.wait(), TimerfdTimerFlags::empty(), &once).is_ok()
    }

    fn follow(&self, from: usize, to: usize) {
        let (reader, mut only) = (*self.reader.get_or_init(gettid), CpuSet::new());
        only.set(to);
        if from == NOWHERE {
            self.first.store(self.requests(), Relaxed);
        }
        self.is_moving.store(true, SeqCst);
        if self.core.compare_exchange(from, to, SeqCst, SeqCst).is_ok() {
            let is_moved = self.set_alarm()
                && !self.is_backing_off.load(SeqCst)
                && sched_setaffinity(None, &only).is_ok()
                && set_policy(reader, libc::SCHED_IDLE).is_ok();
            if !is_moved || !self.is_following() {
                self.core.store(NOWHERE, SeqCst);
                self.restore();
            }
        }
        self.is_moving.store(false, SeqCst);
    }

    fn guard(&self, device: BorrowedFd<'_>, alarm: &OwnedFd) {
        let mut backoff = Duration::ZERO;
        loop {
            // If a signal ends the wait, the following only ends early.
            let _ = rustix::io::read(alarm, &mut [0; 8]);
            let gain = self.requests().saturating_sub(self.first.load(Relaxed));
            // With nobody waiting, the program has only stopped making requests.
            let failed = has_requests(device) || gain < MIN_GAIN;
            self.is_backing_off.store(true, SeqCst);
            self.core.store(NOWHERE, SeqCst);
            self.restore();
            while self.is_moving.load(SeqCst) {
                thread::sleep(TICK);
                self.restore();
            }
            // Each tick that a long run has gained pays for a failure.
            let earned = gain > 100 * MIN_GAIN;
            backoff = if failed && !earned { (backoff * 2).clamp(TICK, MAX_BACKOFF) } else { Duration::ZERO };
            thread::sleep(backoff);
            self.is_backing_off.store(false, SeqCst);
        }
    }

    fn restore(&self) {
        let Some(&reader) = self.reader.get() else { return };
        let restored = set_policy(reader, libc::SCHED_OTHER)
            .and(sched_setaffinity(Some(reader), &self.allowed).map_err(Into::into));
        // The thread has ended, and the mount with it.
        restored.unwrap_or_else(|error| tracing::debug!(%error, "cannot release the reader"));
    }
}

fn own_usage() -> Option<Usage> {
    getrusage(UsageWho::RUSAGE_THREAD).ok()
}

/// Gives the calling thread the lowest real-time priority.
pub(crate) fn become_real_time() -> io::Result<()> {
    set_policy(gettid(), libc::SCHED_FIFO)
}

#[allow(unsafe_code)]
fn set_policy(thread: Pid, policy: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: (policy == libc::SCHED_FIFO).into() };
    // SAFETY: the call reads one `sched_param`.
    match unsafe { libc::sched_setscheduler(thread.as_raw_pid(), policy, &raw const parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
