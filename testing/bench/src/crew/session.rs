//! A task's hold on its client: calls, time, and giving way to the other tasks of its thread.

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

use super::floor::Floor;
use crate::fault::Fault;

#[derive(Clone)]
pub(crate) struct Session {
    floor: Rc<RefCell<Floor>>,
    pub(super) client: ClientKey,
}

impl Session {
    pub(super) fn new(floor: Rc<RefCell<Floor>>, client: ClientKey) -> Session {
        Session { floor, client }
    }

    pub(super) fn floor(&self) -> RefMut<'_, Floor> {
        self.floor.borrow_mut()
    }

    /// When this slice began: free, and at most a few hundred microseconds old.
    pub(crate) fn recently(&self) -> Instant {
        self.floor().pool.now().instant
    }

    pub(crate) fn now(&self) -> Instant {
        self.floor().pool.read_clock()
    }

    pub(crate) fn counters(&self) -> Counters {
        self.floor().pool.core(self.client).counters()
    }

    /// Every loop must come by here, or it would starve the thread's other sessions of their leases.
    pub(crate) async fn step(&self) {
        let mut gave_way = false;
        poll_fn(|_| {
            let mut floor = self.floor();
            if floor.steps_left > 0 || mem::replace(&mut gave_way, true) {
                floor.steps_left = floor.steps_left.saturating_sub(1);
                return Poll::Ready(());
            }
            floor.busy.push_back(self.client);
            Poll::Pending
        })
        .await;
    }

    /// A step that took as long as many.
    pub(crate) async fn give_way(&self) {
        self.floor().steps_left = 0;
        self.step().await;
    }

    pub(crate) async fn sleep_until(&self, due: Instant) {
        if self.recently() < due {
            self.floor().sleepers.push(Reverse((due, self.client.0)));
            poll_fn(|_| if self.recently() < due { Poll::Pending } else { Poll::Ready(()) }).await;
        }
    }

    /// Adds a fault to the verdict. After an eviction the model knows of changes that were rightly lost.
    pub(crate) fn report<T>(&self, result: Result<T, Fault>) -> Option<T> {
        let mut floor = self.floor();
        let fault = match result {
            Ok(value) => return Some(value),
            Err(Fault::Wrong(text)) if floor.seat(self.client).evicted => Fault::Failed(text),
            Err(fault) => fault,
        };
        floor.verdict.record(&fault);
        None
    }

    /// `syncfs`. Only this makes changes count.
    pub(crate) async fn sync(&self) -> Result<(), Fault> {
        self.floor().pool.release(self.client);
        let began = self.now();
        let outcome = self.call(op::SyncAll {}).await;
        let ended = self.now();
        // A session runs one job at a time, and that job is about to be told.
        if outcome.is_err()
            && let Ok(losses) = self.call(op::ShowLoss {}).await
        {
            let _ = self.call(op::AcceptLoss { seen: losses.latest }).await;
        }
        let floor = &mut *self.floor();
        floor.tally.second(ended.since(floor.start)).syncs.record(ended.since(began));
        let seat = floor.seat(self.client);
        let changes = mem::take(&mut seat.unconfirmed);
        outcome.map_err(|error| Fault::of("syncfs", error))?;
        seat.evicted = false;
        floor.tally.saved_changes += changes;
        Ok(())
    }

    /// Sends no batch until a recall arrives, or the next sync.
    pub(crate) fn hold_until_recalled(&self) {
        self.floor().pool.hold_until_recalled(self.client);
    }

    /// Dies as a machine does: without a word, and without closing its connections.
    pub(crate) fn die(self) {
        let mut floor = self.floor();
        floor.seat(self.client).silenced = true;
        floor.pool.silence(self.client);
    }

    /// Opens a session with every shard, as a mount that has been up for a while has.
    pub(super) async fn greet_shards(&self) -> Result<(), Fault> {
        self.call(op::StatFs {}).await.map(drop).map_err(|error| Fault::of("statfs", error))
    }

    /// Ends this client's sessions and closes its connections. Leaving again does nothing.
    pub(crate) async fn leave(self) {
        const PATIENCE: Duration = Duration::from_secs(20);
        if self.floor().seat(self.client).silenced {
            return;
        }
        self.floor().pool.shut_down(self.client);
        let end = self.now() + PATIENCE;
        while !self.floor().pool.core(self.client).is_shut_down() {
            if self.recently() > end {
                self.report::<()>(Err(Fault::Failed("a shard did not confirm a goodbye".into())));
                return;
            }
            self.sleep_until(self.recently() + Duration::from_millis(20)).await;
        }
        self.floor().pool.hang_up(self.client);
    }

    /// The call is made at once; only its wait, if there is one, is left to the future.
    #[inline]
    pub(super) fn call<O: Operation>(
        &self,
        operation: O,
    ) -> impl Future<Output = Result<O::Output, FsError>> {
        let mut floor = self.floor();
        floor.tally.calls += 1;
        let mut outcome = floor.pool.call(self.client, CallId(0), Caller::default(), operation.into());
        if outcome.is_none() {
            floor.seat(self.client).waiting_since = Some(floor.pool.now().instant);
        }
        poll_fn(move |_| match outcome.take().or_else(|| self.take_outcome()) {
            Some(outcome) => Poll::Ready(outcome.map(O::output)),
            None => Poll::Pending,
        })
    }

    fn take_outcome(&self) -> Option<CallResult> {
        let mut floor = self.floor();
        let seat = floor.seat(self.client);
        seat.outcome.take().inspect(|_| seat.waiting_since = None)
    }
}
