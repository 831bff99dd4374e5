//! Runs tasks without handing them from thread to thread, and work that blocks on threads that can afford to.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use async_task::Runnable;
use futures_channel::oneshot;
use parking_lot::{Condvar, Mutex};

/// How long a spare thread waits for work before it ends.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

/// Polls `task` here until it has to wait. After that it goes on in whichever thread wakes it.
pub(super) fn run(task: impl Future<Output = ()> + Send + 'static) {
    prepare(task).run();
}

/// The same, but for the first poll.
pub(super) fn prepare(task: impl Future<Output = ()> + Send + 'static) -> Runnable {
    if crate::trial::TRIAL.sizes {
        static SEEN: Mutex<Vec<&str>> = Mutex::new(Vec::new());
        let (name, mut seen) = (std::any::type_name_of_val(&task), SEEN.lock());
        if !seen.contains(&name) {
            seen.push(name);
            eprintln!("SIZE {} {name}", size_of_val(&task));
        }
    }
    let (runnable, task) = async_task::spawn(task, |runnable: Runnable| _ = runnable.run());
    task.detach();
    runnable
}

/// Threads for work that may block in the kernel until other work is done, so none may queue behind another.
/// A task has one piece of work at a time, which bounds their number.
///
/// Only its own threads start more, since a new thread inherits the core and the priority of the one that starts it.
#[derive(Default)]
pub(super) struct Pool {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Box<dyn FnOnce() + Send>>,
    idle_threads: usize,
}

impl Pool {
    pub(super) fn start() -> io::Result<Arc<Pool>> {
        let pool = Arc::<Pool>::default();
        pool.add_thread(&mut pool.state.lock())?;
        Ok(pool)
    }

    pub(super) async fn unblock<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.state.lock().queue.push_back(Box::new(move || drop(sender.send(work()))));
        self.has_work.notify_one();
        receiver.await.expect("all work is done")
    }

    fn add_thread(self: &Arc<Pool>, state: &mut State) -> io::Result<()> {
        let pool = Arc::clone(self);
        thread::Builder::new().name("blocking".into()).spawn(move || pool.work())?;
        state.idle_threads += 1;
        Ok(())
    }

    fn work(self: Arc<Pool>) {
        let mut state = self.state.lock();
        loop {
            if let Some(work) = state.queue.pop_front() {
                state.idle_threads -= 1;
                if state.idle_threads == 0
                    && let Err(error) = self.add_thread(&mut state)
                {
                    tracing::warn!(%error, "cannot start a thread; handovers may be slow");
                }
                parking_lot::MutexGuard::unlocked(&mut state, work);
                state.idle_threads += 1;
            } else if self.has_work.wait_for(&mut state, KEEP_ALIVE).timed_out()
                && state.queue.is_empty()
                && state.idle_threads > 1
            {
                state.idle_threads -= 1;
                return;
            }
        }
    }
}
