//! What a mount's kernel and daemon share, and what they ask of the world.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Done, Handle, PurgeId};
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::{Ino, Instant};
use deputy_serve::Server;
use fastrand::Rng;
use futures_channel::oneshot;

use super::scheduler::{Scheduler, Side, TaskId};
use super::vfs::Vfs;
use crate::oracle::{Gap, Sighting, Since};
use crate::process::{FsResult, Signal};
use crate::time::{Clock, Time, any_span, millis};

/// The longest that a runnable thread is kept from a processor. The client core allows for 100 ms.
pub(super) const MAX_PREEMPTION: Duration = millis(90);

/// The world's hold on a machine. Dropping it ends all of the machine's tasks.
pub(crate) struct Mount(pub(super) Rc<Machine>);

pub(super) struct Machine {
    pub vfs: Vfs,
    pub server: Server<Daemon>,
    pub scheduler: Scheduler,
    pub clock: Clock,
    pub rng: RefCell<Rng>,
    pub is_traced: bool,
    pub programs: Cell<u32>,
    /// The present, to the oracle.
    pub since: Cell<Since>,
    /// The daemon's calls that the client core has not answered.
    pub calls: RefCell<BTreeMap<CallId, oneshot::Sender<FsResult<Done>>>>,
    /// Threads that have been sent a fatal signal.
    pub dying: RefCell<BTreeSet<Tid>>,
    /// Threads that have been sent a reply and have not run since.
    pub woken: RefCell<BTreeSet<Tid>>,
    /// When each thread was last sent an entry for each node.
    pub entries_sent: RefCell<BTreeMap<NodeId, BTreeMap<Tid, Instant>>>,
    /// Directories that have been where the daemon could not know: two replies were cached out of order, or a thread asked
    /// about one right after failing to move it, which the daemon takes for success.
    pub misplaced: RefCell<BTreeSet<NodeId>>,
    /// When each system call began that may be changing something. Until it returns, others need not see its change.
    pub changing: RefCell<BTreeMap<Tid, Since>>,
    /// The daemon's tasks that serve no request.
    pub jobs: RefCell<BTreeSet<TaskId>>,
    last_number: Cell<u32>,
    /// What the client core has said that the daemon has yet to hear, in order.
    notices: RefCell<VecDeque<Notice>>,
    outputs: RefCell<Vec<Output>>,
}

/// The server's host.
pub(super) struct Daemon(Weak<Machine>);

impl Daemon {
    pub(super) fn machine(&self) -> Rc<Machine> {
        self.0.upgrade().expect("the machine owns the server")
    }
}

pub(crate) enum Notice {
    Purge(PurgeId, Ino),
    Evicted,
}

#[derive(Debug)]
pub(crate) enum Output {
    Call(CallId, Caller, Call),
    Signal(CallId, Signal),
    Close(Handle),
    Purged(PurgeId),
    Forget(Ino),
    Judge(Since, Sighting, Option<Gap>),
    Trace(String),
}

impl Mount {
    pub(crate) fn new(clock: Clock, rng: Rng, is_traced: bool) -> Mount {
        let (scheduler, programs, since, calls, dying, woken, entries_sent) = Default::default();
        let (misplaced, changing, jobs, last_number, notices, outputs) = Default::default();
        Mount(Rc::new_cyclic(|machine| Machine {
            vfs: Vfs::new(),
            server: Server::new(Daemon(Weak::clone(machine))),
            rng: rng.into(),
            scheduler,
            clock,
            is_traced,
            programs,
            since,
            calls,
            dying,
            woken,
            entries_sent,
            misplaced,
            changing,
            jobs,
            last_number,
            notices,
            outputs,
        }))
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.0.programs.get() == 0
    }

    pub(crate) fn poll(&self, now: Time, since: Since, task: TaskId) {
        self.0.since.set(since);
        self.0.scheduler.poll(now, task);
        for (node, lookups) in self.0.vfs.take_forgets() {
            self.0.spawn_daemon(async move |machine| machine.server.forget(node, lookups).await);
        }
    }

    pub(crate) fn answer(&self, id: CallId, result: FsResult<Done>) {
        drop(self.0.calls.borrow_mut().remove(&id).expect("the daemon has made the call").send(result));
    }

    pub(crate) fn notify(&self, notice: Notice) {
        self.0.notices.borrow_mut().push_back(notice);
        self.0.spawn_daemon(async |machine| {
            match machine.notices.borrow_mut().pop_front().expect("there is a task for each") {
                Notice::Purge(id, ino) => machine.server.purge(id, ino),
                Notice::Evicted => machine.server.evicted(),
            }
        });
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

    /// The daemon gets round to `work` after a while.
    pub(super) fn spawn_daemon(self: &Rc<Machine>, work: impl AsyncFnOnce(&Machine) + 'static) {
        let machine = Rc::clone(self);
        self.scheduler.spawn(Side::Daemon, async move {
            machine.preempt().await;
            work(&machine).await;
        });
    }
}
