//! What a mount's threads share, and how each one waits.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use deputy_client::PurgeId;
use deputy_kernel_cache::{KernelCache, NodeId, Tid};
use deputy_proto::{Ino, Instant};
use fastrand::Rng;

use super::lock::{Guard, Lock};
use super::vfs::Vfs;
use crate::oracle::{Gap, Sighting, Since};
use crate::process::Fs;
use crate::time::{any_span, millis};

/// The longest that a runnable thread is kept from a processor. The client core allows for 100 ms.
pub(super) const MAX_PREEMPTION: Duration = millis(90);

pub(crate) struct Mount {
    pub(super) vfs: Vfs,
    /// Borrowed for as long as the daemon would hold its lock.
    pub(super) cache: RefCell<KernelCache>,
    /// What the client core has said that the cache has yet to hear, in order.
    pub(super) notices: RefCell<Vec<Notice>>,
    /// Threads that have been sent a reply and have not run since.
    pub(super) woken: RefCell<BTreeSet<Tid>>,
    /// When each thread was last sent an entry for each node.
    pub(super) entries_sent: RefCell<BTreeMap<NodeId, BTreeMap<Tid, Instant>>>,
    /// Directories that have been where the daemon could not know: two replies were cached out of order, or a thread asked
    /// about one right after failing to move it, which the daemon takes for success.
    pub(super) misplaced: RefCell<BTreeSet<NodeId>>,
    /// When each system call began that may be changing something. Until it returns, others need not see its change.
    pub(super) changing: RefCell<BTreeMap<Tid, Since>>,
    pub(super) time: Cell<(Instant, Since)>,
    outputs: RefCell<Vec<Output>>,
}

pub(super) enum Notice {
    Purge(PurgeId, Ino),
    Evicted,
}

/// Work for a thread of the daemon's own.
#[derive(Debug)]
pub(crate) enum Job {
    /// Hears the client core's notices, and carries out an invalidation if there is one.
    Invalidate,
    Forget(NodeId, u64),
}

/// What a mount asks of the world.
#[derive(Debug)]
pub(crate) enum Output {
    Start(Job),
    Purged(PurgeId),
    Forget(Ino),
    Judge(Since, Sighting, Option<Gap>),
    Trace(String),
}

impl Mount {
    pub(crate) fn new() -> Mount {
        let (cache, notices, woken, entries_sent, misplaced, changing, time, outputs) = Default::default();
        Mount { vfs: Vfs::new(), cache, notices, woken, entries_sent, misplaced, changing, time, outputs }
    }

    /// To be told before any thread runs.
    pub(crate) fn set_time(&self, now: Instant, since: Since) {
        self.time.set((now, since));
    }

    pub(crate) fn purge(&self, id: PurgeId, ino: Ino) {
        self.notices.borrow_mut().push(Notice::Purge(id, ino));
        self.output(Output::Start(Job::Invalidate));
    }

    pub(crate) fn evicted(&self) {
        self.notices.borrow_mut().push(Notice::Evicted);
    }

    pub(crate) fn take_outputs(&self) -> Vec<Output> {
        let forgets =
            self.vfs.take_forgets().into_iter().map(|(node, count)| Output::Start(Job::Forget(node, count)));
        self.outputs.take().into_iter().chain(forgets).collect()
    }

    pub(super) fn output(&self, output: Output) {
        self.outputs.borrow_mut().push(output);
    }
}

/// A thread of a program, or of the daemon.
pub(crate) struct Thread {
    pub mount: Rc<Mount>,
    pub fs: Fs,
    pub id: Tid,
    pub rng: Rng,
    pub is_traced: bool,
    /// What its system call must reflect.
    pub(super) since: Since,
    pub(super) began: Instant,
    /// Its system call is starting over after `ESTALE`, and trusts no dentry.
    pub(super) is_retrying: bool,
    /// A directory that it has just been sent, and has not put where the daemon said.
    pub(super) unplaced: Option<NodeId>,
    /// It has failed to move a directory in a way that the daemon could not foresee.
    pub(super) has_lost_a_move: bool,
    pub(super) was_answered_late: bool,
    /// One reply in so many is held up in the daemon for longer than its timeouts allow for. Zero for none.
    pub(super) late_reply_odds: u32,
}

impl Thread {
    pub(crate) fn new(mount: Rc<Mount>, fs: Fs, id: Tid, rng: Rng, is_traced: bool) -> Thread {
        Thread {
            mount,
            fs,
            id,
            rng,
            is_traced,
            since: Since::default(),
            began: Instant::default(),
            is_retrying: false,
            unplaced: None,
            has_lost_a_move: false,
            was_answered_late: false,
            late_reply_odds: 0,
        }
    }

    pub(super) fn now(&self) -> Instant {
        self.mount.time.get().0
    }

    pub(super) fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            self.mount.output(Output::Trace(format!("{:?} {}", self.id, line())));
        }
    }

    pub(super) fn relies_on(&self, sighting: Sighting) {
        self.relies_on_but_for(None, sighting);
    }

    /// `gap` is set if the thread has just lost a race that the daemon has no defence against.
    pub(super) fn relies_on_but_for(&self, gap: Option<Gap>, sighting: Sighting) {
        self.trace(|| format!("relies on {sighting:?}, gap: {gap:?}"));
        self.mount.output(Output::Judge(self.since, sighting, gap));
    }

    /// Mostly next to nothing.
    pub(super) fn any_delay(&mut self) -> Duration {
        let most = if self.rng.u8(..8) == 0 { MAX_PREEMPTION } else { Duration::from_micros(50) };
        any_span(&mut self.rng, most)
    }

    /// Lets other threads run, as the kernel may at any point.
    pub(super) async fn preempt(&mut self) {
        let delay = self.any_delay();
        self.fs.sleep_in_kernel(delay).await;
    }

    pub(super) async fn wait_for<T>(&self, mut poll: impl FnMut() -> Option<T>) -> T {
        let mut interval = Duration::from_micros(20);
        loop {
            if let Some(found) = poll() {
                return found;
            }
            self.fs.sleep_in_kernel(interval).await;
            interval = (interval * 2).min(millis(20));
        }
    }

    pub(super) async fn lock(&self, lock: &Lock) -> Guard {
        self.wait_for(|| lock.try_exclusive()).await
    }
}
