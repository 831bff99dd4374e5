//! Work for a thread that exists only while there is some. In a large cluster nearly all replicas are spares, and have none.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Items are worked on in order. Dropping it waits for those that are left.
pub(crate) struct Queue<T> {
    name: String,
    shared: Arc<Shared<T>>,
    thread: Option<JoinHandle<()>>,
}

type Work<T> = Box<dyn FnMut(Vec<T>) + Send>;

struct Shared<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
    work: Mutex<Work<T>>,
    linger: Duration,
}

struct State<T> {
    items: Vec<T>,
    has_thread: bool,
    is_closed: bool,
}

impl<T: Send + 'static> Queue<T> {
    /// `work` gets all the items that have gathered. Its thread ends when none has come for `linger`.
    pub(crate) fn new(name: String, linger: Duration, work: impl FnMut(Vec<T>) + Send + 'static) -> Queue<T> {
        let state = Mutex::new(State { items: Vec::new(), has_thread: false, is_closed: false });
        let shared = Shared { state, changed: Condvar::new(), work: Mutex::new(Box::new(work)), linger };
        Queue { name, shared: Arc::new(shared), thread: None }
    }

    pub(crate) fn push(&mut self, item: T) {
        let mut state = self.shared.state.lock();
        state.items.push(item);
        let has_thread = std::mem::replace(&mut state.has_thread, true);
        drop(state);
        if has_thread {
            self.shared.changed.notify_one();
        } else {
            let shared = self.shared.clone();
            join(self.thread.replace(spawn(self.name.clone(), move || shared.run())));
        }
    }
}

impl<T> Shared<T> {
    fn run(&self) {
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while_for(&mut state, |it| it.items.is_empty() && !it.is_closed, self.linger);
            if state.items.is_empty() {
                state.has_thread = false;
                return;
            }
            let items = std::mem::take(&mut state.items);
            drop(state);
            self.work.lock()(items);
        }
    }
}

impl<T> Drop for Queue<T> {
    fn drop(&mut self) {
        self.shared.state.lock().is_closed = true;
        self.shared.changed.notify_one();
        join(self.thread.take());
    }
}

fn join(thread: Option<JoinHandle<()>>) {
    thread.map(JoinHandle::join).transpose().expect("a panic in one of these threads ends the process");
}

/// A thread whose panic ends the process, in every build: a server must not limp on with a shard missing.
pub(crate) fn spawn(name: String, body: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let guarded = || catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| std::process::abort());
    thread::Builder::new().name(name).spawn(guarded).expect("a thread can be started")
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn items_keep_their_order_though_threads_come_and_go() {
        let (done, seen) = mpsc::channel();
        let mut queue = Queue::new("test".to_owned(), Duration::ZERO, move |items: Vec<u32>| {
            items.into_iter().for_each(|item| done.send((item, thread::current().id())).unwrap())
        });
        for item in 0..1000 {
            queue.push(item);
            while item % 100 == 0 && queue.shared.state.lock().has_thread {
                thread::yield_now();
            }
        }
        drop(queue);
        let (items, threads): (Vec<_>, HashSet<_>) = seen.try_iter().unzip();
        assert!(items.into_iter().eq(0..1000) && threads.len() > 10);
    }
}
