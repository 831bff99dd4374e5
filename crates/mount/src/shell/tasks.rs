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
pub(crate) fn run(task: impl Future<Output = ()> + Send + 'static) {
    prepare(task).run();
}

/// The same, but for the first poll.
pub(super) fn prepare(task: impl Future<Output = ()> + Send + 'static) -> Runnable {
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
        self.add_work(move || drop(sender.send(work())));
        receiver.await.expect("all work is done")
    }

    fn add_work(&self, work: impl FnOnce() + Send + 'static) {
        self.state.lock().queue.push_back(Box::new(work));
        self.has_work.notify_one();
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

/// Work that blocks, and whose result serves all who have asked before it began. It takes one thread, however many ask or give up.
pub(super) struct SharedWork<T> {
    /// Those who wait for the next turn. `None` unless a thread is at work.
    waiting: Mutex<Option<Vec<oneshot::Sender<T>>>>,
}

impl<T> Default for SharedWork<T> {
    fn default() -> Self {
        SharedWork { waiting: Mutex::default() }
    }
}

impl<T: Clone + Send + 'static> SharedWork<T> {
    /// Every caller must give the same `work`.
    pub(super) async fn ask(self: &Arc<Self>, pool: &Pool, work: impl Fn() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            if waiting.is_none() {
                let shared = Arc::clone(self);
                pool.add_work(move || shared.serve(work));
            }
            waiting.get_or_insert_default().push(sender);
        }
        receiver.await.expect("all work is done")
    }

    fn serve(&self, work: impl Fn() -> T) {
        while let Some(askers) = self.next_turn() {
            let result = work();
            askers.into_iter().for_each(|it| _ = it.send(result.clone()));
        }
    }

    fn next_turn(&self) -> Option<Vec<oneshot::Sender<T>>> {
        let mut waiting = self.waiting.lock();
        let askers = waiting.take().filter(|it| !it.is_empty())?;
        *waiting = Some(Vec::new());
        Some(askers)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn all_who_ask_during_shared_work_get_the_next_result_though_some_give_up() {
        let (pool, shared) = (Pool::start().unwrap(), Arc::<SharedWork<u32>>::default());
        let ((begun, has_begun), (give, given), (answer, answers)) =
            (mpsc::channel(), mpsc::channel(), mpsc::channel());
        let given = Arc::new(Mutex::new(given));
        let ask = || {
            let (pool, shared, given) = (Arc::clone(&pool), Arc::clone(&shared), Arc::clone(&given));
            let (begun, answer) = (begun.clone(), answer.clone());
            let work = move || begun.send(()).map(|()| given.lock().recv().unwrap()).unwrap();
            async move { answer.send(shared.ask(&pool, work).await).unwrap() }
        };
        run(ask());
        has_begun.recv().unwrap();
        for _ in 0..100 {
            assert_eq!(ask().now_or_never(), None);
            run(ask());
        }
        (1..=3).for_each(|result| give.send(result).unwrap());
        assert_eq!(Vec::from_iter(answers.iter().take(101)), [vec![1], vec![2; 100]].concat());
        run(ask());
        assert_eq!((answers.recv(), has_begun.try_iter().count()), (Ok(3), 2));
    }
}
