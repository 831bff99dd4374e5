//! Runs the serving thread on the core of the program that it serves.
//!
//! A program and the serving thread take turns, so they need only one core. Left alone, the scheduler
//! wakes each on an idle core of its own, which costs several times what the request does. It leaves
//! a program where it is only if that core counts as idle, so we follow it there as `SCHED_IDLE`.
//!
//! Any other work on that core then starves the serving thread, perhaps while it holds a lock. So a
//! guard, at ordinary priority, ends the following at the first tick without good progress, and waits
//! longer and longer before the next try if it didn't pay. See journal/core-placement.md.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use procfs::{Current, LoadAverage};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

use crate::task::Task;

const TICK: Duration = Duration::from_millis(2);
/// A thread is worth following once it has made this many requests with nobody else's between them.
const STREAK: u32 = 16;
/// An ordinary serving thread does better than this many requests in a tick.
const MIN_PROGRESS: u64 = 16;
/// Following for fewer requests than this is not worth the move.
const MIN_GAIN: u64 = 64;
const MAX_BACKOFF: Duration = Duration::from_millis(256);

#[derive(Default)]
pub(crate) struct Placement {
    requests: AtomicU64,
    /// Who made the latest request, and how many in a row.
    caller: AtomicU32,
    streak: AtomicU32,
    server: OnceLock<Server>,
    scout: OnceLock<Thread>,
    state: Mutex<State>,
    began_following: Condvar,
}

#[derive(Default)]
struct State {
    /// The core that the serving thread is bound to.
    core: Option<usize>,
    backoff: Duration,
    next_try: Option<Instant>,
}

/// The serving thread.
struct Server {
    id: Pid,
    /// The cores that the operator lets it use.
    allowed: CpuSet,
}

impl Placement {
    /// `device` is the connection, only ever polled.
    pub(crate) fn start(&'static self, device: OwnedFd) -> io::Result<()> {
        let trial = thread::spawn(|| {
            set_policy(gettid(), libc::SCHED_IDLE).and(set_policy(gettid(), libc::SCHED_OTHER))
        });
        trial.join().expect("system calls don't panic")?;
        thread::Builder::new().name("guard".into()).spawn(move || self.guard(&device))?;
        let scout = thread::Builder::new().name("scout".into()).spawn(move || self.scout())?;
        self.scout.get_or_init(|| scout.thread().clone());
        Ok(())
    }

    /// For the serving thread alone, at each request.
    pub(crate) fn note(&self, task: Task) {
        self.requests.store(self.requests() + 1, Relaxed);
        if !task.is_visible() {
            return;
        }
        let streak =
            if self.caller.load(Relaxed) == task.0 { self.streak.load(Relaxed).wrapping_add(1) } else { 1 };
        self.caller.store(task.0, Relaxed);
        self.streak.store(streak, Relaxed);
        if streak % STREAK == 0
            && let Some(scout) = self.scout.get()
        {
            self.server.get_or_init(|| Server {
                id: gettid(),
                allowed: sched_getaffinity(None).unwrap_or_default(),
            });
            scout.unpark();
        }
    }

    pub(crate) fn requests(&self) -> u64 {
        self.requests.load(Relaxed)
    }

    /// For the serving thread before it starts another, which would inherit its core and its priority.
    pub(crate) fn stop_following(&self) {
        self.release(&mut self.state.lock());
    }

    /// Keeps finding the caller's core. That can block, so the guard has a thread of its own.
    fn scout(&self) {
        loop {
            thread::park();
            let seen = self.requests();
            thread::sleep(TICK);
            let is_busy = self.requests() - seen >= MIN_PROGRESS && self.streak.load(Relaxed) >= STREAK;
            let next_try = self.state.lock().next_try;
            if let Some(rest) = next_try.and_then(|time| time.checked_duration_since(Instant::now())) {
                thread::sleep(rest);
            } else if is_busy && is_overloaded() {
                self.stop_following();
                thread::sleep(MAX_BACKOFF / 8);
            } else if is_busy && let Some(core) = Task(self.caller.load(Relaxed)).core() {
                self.follow(core);
            }
        }
    }

    fn follow(&self, core: usize) {
        let (server, mut state) = (self.server.wait(), self.state.lock());
        if state.core == Some(core) {
            return;
        }
        if core >= CpuSet::MAX_CPU || !server.allowed.is_set(core) {
            return self.release(&mut state);
        }
        let mut only = CpuSet::new();
        only.set(core);
        state.core = Some(core);
        self.began_following.notify_one();
        let moved = sched_setaffinity(Some(server.id), &only).map_err(io::Error::from);
        if moved.and_then(|()| set_policy(server.id, libc::SCHED_IDLE)).is_err() {
            self.release(&mut state);
        }
    }

    fn guard(&self, device: &OwnedFd) {
        loop {
            self.began_following.wait_while(&mut self.state.lock(), |state| state.core.is_none());
            let first = self.requests();
            let mut seen = first;
            loop {
                thread::sleep(TICK);
                let before = std::mem::replace(&mut seen, self.requests());
                if seen - before < MIN_PROGRESS {
                    break;
                }
            }
            // With nobody waiting, the program has only stopped making requests.
            let failed = has_requests(device) || seen - first < MIN_GAIN;
            let mut state = self.state.lock();
            self.release(&mut state);
            // Each tick that a long run has gained pays for a failure.
            let earned = seen - first > 100 * MIN_GAIN;
            state.backoff =
                if failed && !earned { (state.backoff * 2).clamp(TICK, MAX_BACKOFF) } else { Duration::ZERO };
            state.next_try = Some(Instant::now() + state.backoff);
        }
    }

    fn release(&self, state: &mut State) {
        if state.core.take().is_some() {
            let Server { id, allowed } = self.server.wait();
            let restored = set_policy(*id, libc::SCHED_OTHER)
                .and(sched_setaffinity(Some(*id), allowed).map_err(Into::into));
            // The thread has ended, and the mount with it.
            restored.unwrap_or_else(|error| tracing::debug!(%error, "cannot release the serving thread"));
        }
    }
}

/// With no core idle there is no slow wake-up to avoid, and following only risks starving.
#[allow(unsafe_code)]
fn is_overloaded() -> bool {
    // The scout, the serving thread and the program.
    const OURS: i64 = 3;
    // SAFETY: no memory is passed.
    let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
    LoadAverage::current().is_ok_and(|load| i64::from(load.cur) > cores + OURS)
}

fn has_requests(device: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

#[allow(unsafe_code)]
fn set_policy(thread: Pid, policy: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call reads one `sched_param`.
    match unsafe { libc::sched_setscheduler(thread.as_raw_pid(), policy, &raw const parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
