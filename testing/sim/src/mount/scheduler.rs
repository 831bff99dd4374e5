//! Runs one machine's tasks, one step at a time, when the world says so.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use crate::time::Time;

/// Who a task belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Side {
    /// It stands still while the mount's process is paused.
    Daemon,
    /// A thread in a system call. It goes on.
    Kernel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TaskId {
    pub side: Side,
    number: u64,
}

/// Tasks to be polled, and how soon.
type Due = Arc<Mutex<Vec<(TaskId, Duration)>>>;

struct Task {
    future: Pin<Box<dyn Future<Output = ()>>>,
    waker: Waker,
}

struct Wakeup(TaskId, Due);

impl Wake for Wakeup {
    fn wake(self: Arc<Wakeup>) {
        self.1.lock().expect("it has one thread").push((self.0, Duration::ZERO));
    }
}

#[derive(Default)]
pub(super) struct Scheduler {
    tasks: RefCell<BTreeMap<TaskId, Task>>,
    spawned: Cell<u64>,
    running: Cell<Option<TaskId>>,
    running_waker: RefCell<Option<Waker>>,
    /// Parts of tasks that have wakers of their own, and until when each sleeps.
    sleepers: RefCell<Vec<(TaskId, Time, Waker)>>,
    now: Cell<Time>,
    due: Due,
}

impl Scheduler {
    pub(super) fn now(&self) -> Time {
        self.now.get()
    }

    pub(super) fn spawn(&self, side: Side, future: impl Future<Output = ()> + 'static) {
        self.spawned.update(|count| count + 1);
        let id = TaskId { side, number: self.spawned.get() };
        let waker = Waker::from(Arc::new(Wakeup(id, Arc::clone(&self.due))));
        waker.wake_by_ref();
        self.tasks.borrow_mut().insert(id, Task { future: Box::pin(future), waker });
    }

    pub(super) fn poll(&self, now: Time, id: TaskId) {
        let Some(mut task) = self.tasks.borrow_mut().remove(&id) else { return };
        self.now.set(now);
        self.running.set(Some(id));
        self.running_waker.replace(Some(task.waker.clone()));
        self.sleepers.borrow_mut().extract_if(.., |it| it.0 == id && it.1 <= now).for_each(|it| it.2.wake());
        if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_pending() {
            self.tasks.borrow_mut().insert(id, task);
        }
        self.running.set(None);
    }

    pub(super) fn take_due(&self) -> Vec<(TaskId, Duration)> {
        std::mem::take(&mut self.due.lock().expect("it has one thread"))
    }

    /// In true time.
    pub(super) async fn sleep(&self, span: Duration) {
        let (end, task) = (self.now() + span, self.running.get().expect("only tasks sleep"));
        self.due.lock().expect("it has one thread").push((task, span));
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        if self.running_waker.borrow().as_ref().is_some_and(|it| it.data() != waker.data()) {
            self.sleepers.borrow_mut().push((task, end, waker));
        }
        let mut has_yielded = false;
        poll_fn(|_| match std::mem::replace(&mut has_yielded, true) && self.now() >= end {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }

    /// Drops every task.
    pub(super) fn clear(&self) {
        drop(self.tasks.take());
    }
}
