//! The kernel's sleeping locks. As with its `rw_semaphore`, a writer that waits holds up later readers.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use futures_channel::oneshot;

const EXCLUSIVE: i32 = -1;

#[derive(Default)]
pub(super) struct Lock(Rc<State>);

#[derive(Default)]
struct State {
    /// How many readers hold it, or [`EXCLUSIVE`].
    holders: Cell<i32>,
    /// With whether each wants it for itself.
    waiters: RefCell<VecDeque<(bool, oneshot::Sender<Guard>)>>,
}

pub(super) struct Guard(Rc<State>);

impl Lock {
    pub(super) fn is_free(&self) -> bool {
        self.0.holders.get() == 0
    }

    /// Whether a reader would get it without waiting.
    pub(super) fn admits_reader(&self) -> bool {
        self.0.allows(false) && self.0.waiters.borrow().is_empty()
    }

    pub(super) async fn shared(&self) -> Guard {
        self.acquire(false).await
    }

    pub(super) async fn exclusive(&self) -> Guard {
        self.acquire(true).await
    }

    async fn acquire(&self, is_exclusive: bool) -> Guard {
        let (sender, receiver) = oneshot::channel();
        self.0.waiters.borrow_mut().push_back((is_exclusive, sender));
        self.0.admit();
        receiver.await.expect("every waiter is admitted")
    }
}

impl State {
    fn allows(&self, is_exclusive: bool) -> bool {
        if is_exclusive { self.holders.get() == 0 } else { self.holders.get() != EXCLUSIVE }
    }

    fn admit(self: &Rc<State>) {
        let next =
            || self.waiters.borrow_mut().pop_front_if(|&mut (is_exclusive, _)| self.allows(is_exclusive));
        while let Some((is_exclusive, waiter)) = next() {
            self.holders.update(|readers| if is_exclusive { EXCLUSIVE } else { readers + 1 });
            drop(waiter.send(Guard(Rc::clone(self))));
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.holders.update(|holders| (holders - 1).max(0));
        self.0.admit();
    }
}
