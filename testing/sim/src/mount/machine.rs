//! What a mount's kernel and daemon share, and what they ask of the world.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Done, Handle, Purge, Resize};
use deputy_filesystem::Filesystem;
use deputy_kernel_cache::Tid;
use deputy_proto::{Ino, Instant, probe};
use fastrand::Rng;
use futures_channel::oneshot;

use super::linux::Linux;
use super::scheduler::{Scheduler, Side, TaskId};
use super::vfs::Vfs;
use crate::oracle::Sighting;
use crate::process::{FsResult, Signal};
use crate::time::{Clock, Time, any_span, millis};

/// The longest that a runnable thread is kept from a processor, unless it is starved.
const MAX_PREEMPTION: Duration = millis(90);

/// The world's hold on a machine. Dropping it ends all of the machine's tasks.
pub(crate) struct Mount(pub(super) Rc<Machine>);

pub(super) struct Machine {
    pub vfs: Vfs,
    pub fs: Filesystem<Daemon>,
    pub scheduler: Scheduler,
    pub clock: Clock,
    pub rng: RefCell<Rng>,
    pub is_traced: bool,
    pub programs: Cell<u32>,
    pub linux: Linux,
    /// The requests that the daemon has not answered.
    pub requests: RefCell<BTreeMap<CallId, Request>>,
    /// The daemon's calls that the client core has not answered.
    pub calls: RefCell<BTreeMap<CallId, oneshot::Sender<FsResult<Done>>>>,
    pub threads: RefCell<BTreeMap<Tid, ThreadStatus>>,
    /// The purges that have yet to drop their pages, and whether the client core has stopped waiting for each.
    pub purges: RefCell<Vec<(Purge, bool)>>,
    /// Those that have not been answered, and when each came.
    pub resizes: RefCell<Vec<(Resize, Time)>>,
    last_number: Cell<u32>,
    outputs: RefCell<Vec<Output>>,
}

/// What `/proc` would say.
#[derive(Default)]
pub(super) struct ThreadStatus {
    pub is_own: bool,
    pub is_making_name: bool,
    pub is_removing_dir: bool,
    pub is_exchanging: bool,
    pub is_revalidating: bool,
    /// Its system call can't be read, as with io_uring.
    pub hides_call: bool,
    /// Its writes come through io_uring, so their flags can't be read.
    pub hides_flags: bool,
    /// The file and the offset, while it waits for an append.
    pub appends_at: Option<(Ino, u64)>,
    /// It has been sent a fatal signal.
    pub is_dying: bool,
    /// It waits for a reply, a timer or an inode's lock. A wait for a page does not count.
    pub is_asleep: bool,
    pub awaits_page: bool,
    /// It is in `truncate_pagecache`.
    pub is_cutting: bool,
    /// The kernel's work is too quick to count.
    pub run_time: Duration,
    /// The time since then has yet to be added.
    pub computes_since: Option<Time>,
}

pub(super) struct Request {
    pub thread: Tid,
    /// Whether the client core has failed the latest call for it.
    pub has_failed: bool,
    /// How long the daemon's thread is held up after the client core has answered.
    pub stall: Duration,
    /// The same, just before it sends the reply.
    pub last_stall: Duration,
}

/// The file system's host.
pub(super) struct Daemon(Weak<Machine>, pub(super) Linux);

impl Daemon {
    pub(super) fn machine(&self) -> Rc<Machine> {
        self.0.upgrade().expect("the machine owns the file system")
    }
}

#[derive(Debug)]
pub(crate) enum Output {
    /// With the thread whose request it serves, if any.
    Call(CallId, Option<Tid>, Caller, Call),
    Signal(CallId, Signal),
    Close(Handle),
    Forget(Ino),
    Purged(Purge),
    Resized(Resize),
    /// A thread begins a system call.
    Enter(Tid),
    Judge(Tid, Sighting),
    Leave(Tid),
    Trace(String),
}

impl Mount {
    pub(crate) fn new(clock: Clock, mut rng: Rng, is_traced: bool, is_claimed: bool) -> Mount {
        let (scheduler, programs, requests, calls, threads) = Default::default();
        let (purges, resizes, last_number, outputs) = Default::default();
        let linux = match rng.u8(..4) {
            _ if is_claimed => Linux::V7Claimed,
            0 => Linux::V6_1,
            1 => Linux::V7WithoutSyncfs,
            _ => Linux::V7,
        };
        Mount(Rc::new_cyclic(|machine| Machine {
            vfs: Vfs::new(),
            fs: Filesystem::new(Daemon(Weak::clone(machine), linux)),
            linux,
            rng: rng.into(),
            scheduler,
            clock,
            is_traced,
            programs,
            requests,
            calls,
            threads,
            purges,
            resizes,
            last_number,
            outputs,
        }))
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.0.programs.get() == 0
    }

    pub(crate) fn poll(&self, now: Time, task: TaskId) {
        self.0.scheduler.poll(now, task);
        for (node, lookups) in self.0.vfs.take_forgets() {
            self.0.spawn_daemon(async move |machine| {
                // The kernel lets other requests go first.
                let delay = any_span(&mut machine.rng.borrow_mut(), MAX_PREEMPTION);
                machine.scheduler.sleep(delay).await;
                machine.fs.forget(node, lookups).await;
            });
        }
    }

    pub(crate) fn answer(&self, id: CallId, result: FsResult<Done>) {
        drop(self.0.calls.borrow_mut().remove(&id).expect("the daemon has made the call").send(result));
    }

    pub(crate) fn begin_purge(&self, purge: Purge) {
        self.0.trace(|| format!("begins {purge:?}"));
        self.0.purges.borrow_mut().push((purge, false));
        self.0.fs.begin_purge(purge);
    }

    pub(crate) fn end_purge(&self, ino: Ino) {
        self.0.trace(|| format!("ends the purge of {ino}"));
        for (_, is_late) in self.0.purges.borrow_mut().iter_mut().filter(|(purge, _)| purge.ino == ino) {
            probe::reached("mount: a right went before its pages");
            *is_late = true;
        }
        self.0.fs.end_purge(ino);
    }

    pub(crate) fn begin_resize(&self, now: Time, resize: Box<Resize>) {
        self.0.trace(|| format!("begins {resize:?}"));
        self.0.resizes.borrow_mut().push((*resize, now));
        self.0.fs.begin_resize(resize);
    }

    pub(crate) fn take_outputs(&self) -> Vec<Output> {
        self.0.outputs.take()
    }

    /// The tasks to be polled, and how soon.
    pub(crate) fn take_due(&self) -> Vec<(TaskId, Duration)> {
        self.0.scheduler.take_due()
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.0.scheduler.clear();
    }
}

impl Machine {
    pub(super) fn now(&self) -> Instant {
        self.clock.instant(self.scheduler.now())
    }

    pub(super) fn output(&self, output: Output) {
        self.outputs.borrow_mut().push(output);
    }

    pub(super) fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            self.output(Output::Trace(line()));
        }
    }

    /// For a thread or a request.
    pub(super) fn next_number(&self) -> u32 {
        self.last_number.update(|number| number + 1);
        self.last_number.get()
    }

    /// Lets other threads run. Mostly that takes next to no time.
    pub(super) async fn preempt(&self) {
        let delay = {
            let rng = &mut self.rng.borrow_mut();
            let most = if rng.u8(..8) == 0 { MAX_PREEMPTION } else { Duration::from_micros(50) };
            any_span(rng, most)
        };
        self.scheduler.sleep(delay).await;
    }

    /// Between two steps of one of the daemon's tasks.
    pub(super) async fn may_preempt(&self) {
        if self.rng.borrow_mut().u8(..8) == 0 {
            self.preempt().await;
        }
    }

    /// The daemon gets round to `work` after a while.
    pub(super) fn spawn_daemon(self: &Rc<Machine>, work: impl AsyncFnOnce(&Machine) + 'static) {
        let machine = Rc::clone(self);
        self.scheduler.spawn(Side::Daemon, async move {
            machine.preempt().await;
            work(&machine).await;
        });
    }
}
