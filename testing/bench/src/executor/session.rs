//! A task's handle on its client: calls, time, and yielding to the other tasks of its thread.

use std::cell::{RefCell, RefMut};
use std::cmp::Reverse;
use std::future::poll_fn;
use std::mem;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use deputy_client::{CallId, Caller, Counters, FsError, Operation, op};
use deputy_driver::CallResult;
use deputy_net::ClientKey;
use deputy_proto::Instant;

use super::scheduler::Scheduler;
use crate::fault::Fault;
use crate::waits::{Wait, Waited};

#[derive(Clone)]
pub(crate) struct Session {
    scheduler: Rc<RefCell<Scheduler>>,
    pub(super) client: ClientKey,
}

impl Session {
    pub(super) fn new(scheduler: Rc<RefCell<Scheduler>>, client: ClientKey) -> Session {
        Session { scheduler, client }
    }

    pub(super) fn scheduler(&self) -> RefMut<'_, Scheduler> {
        self.scheduler.borrow_mut()
    }

    /// When this slice began: free, and at most a few hundred microseconds old.
    pub(crate) fn recently(&self) -> Instant {
        self.scheduler().pool.now().instant
    }

    pub(crate) fn now(&self) -> Instant {
        self.scheduler().pool.read_clock()
    }

    pub(crate) fn counters(&self) -> Counters {
        self.scheduler().pool.core(self.client).counters()
    }

    /// Every loop must come by here, or it would starve the thread's other sessions of their leases.
    pub(crate) async fn step(&self) {
        let mut gave_way = false;
        poll_fn(|_| {
            let mut scheduler = self.scheduler();
            if scheduler.steps_left > 0 || mem::replace(&mut gave_way, true) {
                scheduler.steps_left = scheduler.steps_left.saturating_sub(1);
                return Poll::Ready(());
            }
            scheduler.busy.push_back(self.client);
            Poll::Pending
        })
        .await;
    }

    /// A step that took as long as many.
    pub(crate) async fn give_way(&self) {
        self.scheduler().steps_left = 0;
        self.step().await;
    }

    pub(crate) async fn sleep_until(&self, due: Instant) {
        if self.recently() < due {
            self.scheduler().sleepers.push(Reverse((due, self.client.0)));
            poll_fn(|_| if self.recently() < due { Poll::Pending } else { Poll::Ready(()) }).await;
        }
    }

    /// Counts the waits of `calls` as those for a directory that other workers change too.
    pub(crate) async fn in_shared_dir<T>(&self, calls: impl Future<Output = T>) -> T {
        self.scheduler().state(self.client).is_in_shared_dir = true;
        let result = calls.await;
        self.scheduler().state(self.client).is_in_shared_dir = false;
        result
    }

    /// What this client's calls have waited for since this was last asked.
    pub(crate) fn take_waited(&self) -> Waited {
        mem::take(&mut self.scheduler().state(self.client).waited)
    }

    /// Records a fault. After an eviction the model knows of changes that were rightly lost.
    pub(crate) fn report<T>(&self, result: Result<T, Fault>) -> Option<T> {
        let mut scheduler = self.scheduler();
        let fault = match result {
            Ok(value) => return Some(value),
            Err(Fault::Wrong(text)) if scheduler.state(self.client).evicted => Fault::Failed(text),
            Err(fault) => fault,
        };
        scheduler.mishaps.record(&fault);
        None
    }

    /// `syncfs`. Only this makes changes count.
    pub(crate) async fn sync(&self) -> Result<(), Fault> {
        self.scheduler().pool.release(self.client);
        let began = self.now();
        let result = self.call(op::SyncAll {}).await;
        let ended = self.now();
        // A session runs one job at a time, and that job is about to be told.
        if result.is_err()
            && let Ok(losses) = self.call(op::ShowLoss {}).await
        {
            let _ = self.call(op::AcceptLoss { seen: losses.latest }).await;
        }
        let scheduler = &mut *self.scheduler();
        scheduler.tally.second(ended.since(scheduler.start)).syncs.record(ended.since(began));
        let state = scheduler.state(self.client);
        let changes = mem::take(&mut state.unconfirmed);
        result.map_err(|error| Fault::of("syncfs", error))?;
        state.evicted = false;
        scheduler.tally.saved_changes += changes;
        Ok(())
    }

    /// Gives up the job that has met `fault`. If that was a loss, the session takes no change until this has been done.
    pub(crate) async fn give_up(&self, fault: Fault) {
        // Another session may have seen what an eviction has taken before this one hears of it.
        let synced = self.sync().await;
        self.report::<()>(Err(fault));
        self.report(synced);
    }

    /// Sends no batch until a recall arrives, or the next sync.
    pub(crate) fn hold_until_recalled(&self) {
        self.scheduler().pool.hold_until_recalled(self.client);
    }

    /// Dies as a machine does: without a word, and without closing its connections.
    pub(crate) fn die(self) {
        let mut scheduler = self.scheduler();
        scheduler.state(self.client).silenced = true;
        scheduler.pool.silence(self.client);
    }

    /// Opens a session with every shard, as a mount that has been up for a while has.
    pub(super) async fn greet_shards(&self) -> Result<(), Fault> {
        self.call(op::StatFs {}).await.map(drop).map_err(|error| Fault::of("statfs", error))
    }

    /// Ends this client's sessions and closes its connections. Leaving again does nothing.
    pub(crate) async fn leave(self) {
        const TIMEOUT: Duration = Duration::from_secs(20);
        if self.scheduler().state(self.client).silenced {
            return;
        }
        self.scheduler().pool.shut_down(self.client);
        let end = self.now() + TIMEOUT;
        while !self.scheduler().pool.core(self.client).is_shut_down() {
            if self.recently() > end {
                self.report::<()>(Err(Fault::Failed("a shard did not confirm a goodbye".into())));
                return;
            }
            self.sleep_until(self.recently() + Duration::from_millis(20)).await;
        }
        self.scheduler().pool.hang_up(self.client);
    }

    /// The call is made at once; only its wait, if there is one, is left to the future.
    #[inline]
    pub(super) fn call<O: Operation>(
        &self,
        operation: O,
    ) -> impl Future<Output = Result<O::Output, FsError>> {
        let mut scheduler = self.scheduler();
        scheduler.tally.calls += 1;
        let call = operation.into();
        let wait = Wait::of(&call);
        let mut result = scheduler.pool.call(self.client, CallId(0), Caller::default(), call);
        if result.is_none() {
            let now = scheduler.pool.now().instant;
            let state = scheduler.state(self.client);
            let is_shared = wait == Wait::OwnName && state.is_in_shared_dir;
            state.waiting_since = Some((now, if is_shared { Wait::SharedName } else { wait }));
        }
        poll_fn(move |_| match result.take().or_else(|| self.take_result()) {
            Some(result) => Poll::Ready(result.map(O::output)),
            None => Poll::Pending,
        })
    }

    fn take_result(&self) -> Option<CallResult> {
        let mut scheduler = self.scheduler();
        let result = scheduler.state(self.client).result.take()?;
        scheduler.end_wait(self.client);
        Some(result)
    }
}
