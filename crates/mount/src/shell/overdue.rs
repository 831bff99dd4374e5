//! Reads of a caller's memory. A program can make one last for ever, and the thread that makes it can't be called back.
//!
//! While its caller waits, such a read costs the program a thread too. One that outlasts that wait costs it
//! nothing, and may never end, so those are counted. There is no limit for all together, which one user could take from the rest.

use std::pin::pin;
use std::sync::{Arc, Weak};

use deputy_kernel_cache::Tid;
use futures_util::future::{Either, select};
use parking_lot::Mutex;

use super::tasks::Pool;
use crate::task::Belonging;

/// With this many overdue, no more are begun.
const MAX_FOR_PROCESS: usize = 16;
const MAX_FOR_USER: usize = 256;

/// Each has ended once its pointer is dead.
#[derive(Default)]
pub(super) struct Overdue(Mutex<Vec<(Tid, Belonging, Weak<()>)>>);

impl Overdue {
    /// `None` if there is no room for it, or `patience` ends first. `whose` is asked only if any is overdue.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        pool: &Pool,
        (thread, whose): (Tid, impl Fn() -> Option<Belonging>),
        patience: impl Future<Output = ()>,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if self.has_any() && !self.has_room(whose()?) {
            return None;
        }
        let token = Arc::new(());
        let watch = Arc::downgrade(&token);
        let read = pool.unblock(move || {
            let _token = token;
            read()
        });
        if let Either::Left((found, _)) = select(pin!(read), pin!(patience)).await {
            return Some(found);
        }
        let whose = whose()?;
        self.0.lock().push((thread, whose, watch));
        None
    }

    fn has_any(&self) -> bool {
        let mut reads = self.0.lock();
        reads.retain(|(.., watch)| watch.strong_count() > 0);
        !reads.is_empty()
    }

    pub(super) fn has(&self, thread: Tid) -> bool {
        self.has_any() && self.0.lock().iter().any(|(other, ..)| *other == thread)
    }

    fn has_room(&self, Belonging { user, process }: Belonging) -> bool {
        let reads = self.0.lock();
        let users = || reads.iter().filter(|(_, it, _)| it.user == user);
        users().count() < MAX_FOR_USER
            && users().filter(|(_, it, _)| it.process == process).count() < MAX_FOR_PROCESS
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use futures_timer::Delay;
    use parking_lot::RwLock;

    use super::super::tasks::run;
    use super::*;

    #[test]
    fn reads_that_never_end_are_bounded_for_each_process_and_user_and_hinder_no_other() {
        let (overdue, pool) = (Arc::new(Overdue::default()), Pool::start().unwrap());
        let (gate, open) = (Arc::new(RwLock::new(0)), Arc::new(RwLock::new(0)));
        let last_thread = std::cell::Cell::new(0);
        let read = |user, process, gate: &Arc<RwLock<u8>>, patience| {
            let (overdue, pool, gate) = (Arc::clone(&overdue), Arc::clone(&pool), Arc::clone(gate));
            let (sender, found) = mpsc::channel();
            let thread = Tid(last_thread.replace(last_thread.get() + 1));
            run(async move {
                let whose = || Some(Belonging { user, process });
                let read = move || *gate.read();
                sender.send(overdue.read(&pool, (thread, whose), Delay::new(patience), read).await).unwrap();
            });
            found.recv().unwrap().is_some()
        };
        let hang = |process| assert!(!read(1, process, &gate, Duration::ZERO));
        let is_read = |(user, process)| read(user, process, &open, Duration::from_secs(3600));

        let closed = gate.write();
        (0..2 * MAX_FOR_PROCESS).for_each(|_| hang(0));
        assert_eq!(overdue.0.lock().len(), MAX_FOR_PROCESS);
        assert_eq!([(1, 0), (1, 1)].map(is_read), [false, true]);
        (0..2 * MAX_FOR_USER as i32).for_each(hang);
        assert_eq!(overdue.0.lock().len(), MAX_FOR_USER);
        assert_eq!([(1, -1), (2, -1)].map(is_read), [false, true]);
        assert_eq!([0, last_thread.get() - 1].map(|thread| overdue.has(Tid(thread))), [true, false]);
        drop(closed);
        while overdue.has_any() {
            std::thread::sleep(Duration::from_millis(1));
        }
        assert!(is_read((1, 0)));
    }
}
