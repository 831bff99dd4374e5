//! A thread in the model kernel.

use std::rc::Rc;
use std::time::Duration;

use deputy_filesystem::Errno;
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::probe;
use fastrand::Rng;

use super::inode::Inode;
use super::lock::{Guard, Lock};
use super::machine::{Machine, Output, ThreadStatus};
use crate::oracle::Sighting;
use crate::time::{any_span, millis, secs};

pub(super) const LONGEST_DELAY: Duration = millis(250);

/// How often a thread has bad luck: once in so many chances, or never if zero.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Odds {
    /// It, or the daemon's thread that serves it, is held up for about as long as another mount takes for a change.
    pub delayed: u32,
    /// It gets no processor for seconds.
    pub starved: u32,
    /// Its reply is held up in the daemon for seconds.
    pub answered_late: u32,
    /// It is sent a fatal signal while it waits for a reply.
    pub killed: u32,
}

/// A program's, or the daemon's own.
pub(super) struct Thread {
    pub machine: Rc<Machine>,
    pub id: Tid,
    pub rng: Rng,
    pub odds: Odds,
    pub can_start_over: bool,
    /// The nodes that its system call has come to by their names.
    pub found: Vec<NodeId>,
    /// Its latest error, if the oracle has judged that already: as the client core's answer, or by a sighting.
    pub judged_error: Option<Errno>,
}

pub(super) fn any_delay(rng: &mut Rng) -> Duration {
    LONGEST_DELAY * rng.u32(..64) / 64
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.machine.threads.borrow_mut().remove(&self.id);
    }
}

impl Thread {
    pub(super) fn new(machine: Rc<Machine>, odds: Odds) -> Thread {
        let (id, rng) = (Tid(machine.next_number()), machine.rng.borrow_mut().fork());
        Thread { machine, id, rng, odds, can_start_over: true, found: Vec::new(), judged_error: None }
    }

    pub(super) fn set<T>(&self, change: impl FnOnce(&mut ThreadStatus) -> T) -> T {
        change(self.machine.threads.borrow_mut().entry(self.id).or_default())
    }

    pub(super) async fn asleep<T>(&self, wait: impl Future<Output = T>) -> T {
        self.set(|status| status.is_asleep = true);
        let result = wait.await;
        self.set(|status| status.is_asleep = false);
        result
    }

    pub(super) fn trace(&self, line: impl FnOnce() -> String) {
        self.machine.trace(|| format!("{:?} {}", self.id, line()));
    }

    pub(super) fn relies_on(&self, sighting: Sighting) {
        self.trace(|| format!("relies on {sighting:?}"));
        self.machine.output(Output::Judge(self.id, sighting));
    }

    /// The kernel fails the system call by itself, and is right to if `sighting` is true.
    pub(super) fn refuse(&mut self, errno: Errno, sighting: Sighting) -> Errno {
        self.relies_on(sighting);
        *self.judged_error.insert(errno)
    }

    pub(super) fn happens(&mut self, odds: u32) -> bool {
        odds > 0 && self.rng.u32(..odds) == 0
    }

    /// Lets other threads run, as the kernel may at any point.
    pub(super) async fn preempt(&mut self) {
        if self.happens(self.odds.starved) {
            probe::reached("mount: a caller was starved");
            self.machine.scheduler.sleep(LONGEST_DELAY / 2 + any_span(&mut self.rng, secs(8))).await;
        }
        if self.happens(self.odds.delayed) {
            self.machine.scheduler.sleep(any_delay(&mut self.rng)).await;
        }
        self.machine.preempt().await;
    }

    pub(super) async fn lock(&mut self, lock: &Lock) -> Guard {
        self.may_preempt().await;
        self.asleep(lock.exclusive()).await
    }

    pub(super) async fn lock_shared(&mut self, lock: &Lock) -> Guard {
        self.may_preempt().await;
        self.asleep(lock.shared()).await
    }

    pub(super) async fn lock_page(&mut self, inode: &Inode) -> Guard {
        self.may_preempt().await;
        self.set(|status| status.awaits_page = true);
        let guard = inode.page.lock.exclusive().await;
        self.set(|status| status.awaits_page = false);
        guard
    }

    /// Between two steps that mostly follow each other at once.
    pub(super) async fn may_preempt(&mut self) {
        if self.happens(4) {
            self.preempt().await;
        }
    }
}
