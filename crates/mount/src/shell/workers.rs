//! Threads that serve the requests which the reader has no time for.
//!
//! Waking a thread costs more than a request does. So as few are awake as keep up, and those spin a little before they sleep.
//! The reader wakes only the first, since every request has to pass through it.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, thread};

use async_task::Runnable;
use crossbeam_queue::ArrayQueue;
use parking_lot::{Condvar, Mutex};

use crate::load::spin;

/// With this many requests waiting, the reader serves the next one itself.
const MAX_QUEUED: usize = 32;
/// With this many waiting, a worker wakes another.
const BACKLOG: usize = 3;

pub(super) struct Workers {
    queue: ArrayQueue<Runnable>,
    count: usize,
    awake: AtomicUsize,
    sleep: Mutex<()>,
    has_work: Condvar,
}

impl Workers {
    pub(super) fn start(count: usize) -> io::Result<&'static Workers> {
        let (queue, (sleep, has_work)) = (ArrayQueue::new(MAX_QUEUED), Default::default());
        let workers = &*Box::leak(Box::new(Workers { queue, count, awake: count.into(), sleep, has_work }));
        for _ in 0..count {
            thread::Builder::new().name("worker".into()).spawn(|| workers.work())?;
        }
        Ok(workers)
    }

    /// Gives the task back if too many are waiting.
    pub(super) fn take(&self, task: Runnable) -> Result<(), Runnable> {
        self.queue.push(task)?;
        if self.awake.load(SeqCst) == 0 {
            self.wake_one();
        }
        Ok(())
    }

    fn wake_one(&self) {
        let _sleep = self.sleep.lock();
        self.awake.fetch_add(self.has_work.notify_one().into(), SeqCst);
    }

    fn work(&self) {
        loop {
            while let Some(task) = spin(|| self.queue.pop()) {
                if self.queue.len() >= BACKLOG && self.awake.load(SeqCst) < self.count {
                    self.wake_one();
                }
                task.run();
            }
            let mut sleep = self.sleep.lock();
            self.awake.fetch_sub(1, SeqCst);
            if self.queue.is_empty() {
                // Whoever wakes it counts it again.
                self.has_work.wait(&mut sleep);
            } else {
                self.awake.fetch_add(1, SeqCst);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;
    use crate::shell::tasks::prepare;

    /// A task that is left in the queue hangs the test.
    #[test]
    fn each_task_is_run_whether_the_workers_spin_or_sleep_or_are_falling_asleep() {
        let (workers, (done, finished)) = (Workers::start(4).unwrap(), mpsc::channel());
        for round in 0..1000 {
            let tasks = 1 + round % MAX_QUEUED;
            for done in std::iter::repeat_n(done.clone(), tasks) {
                workers.take(prepare(async move { done.send(()).unwrap() })).unwrap();
            }
            finished.iter().take(tasks).for_each(drop);
            thread::sleep(Duration::from_micros(round as u64 / 5));
        }
    }
}
