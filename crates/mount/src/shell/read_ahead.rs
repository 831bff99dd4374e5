//! The reads for the page cache that have yet to be answered.
//!
//! Each keeps its open file from being released, and so from losing its locks and its reservation. No request says that a read is
//! only ahead. But it must be unless its thread waits for it, and the kernel does not mind if such a one fails.
//!
//! Each also keeps its pages locked, and a `stat` may have to wait until those are dropped. So one whose thread has gone fails too,
//! once its file's pages are in doubt, or if it would keep the file reserved.
//!
//! The read ends before it is answered. One that went on would count as having filled pages which a later read has filled.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use deputy_client::{CallId, Handle};
use deputy_kernel_cache::Tid;
use deputy_proto::Ino;
use futures_channel::oneshot;
use futures_timer::Delay;
use futures_util::future::{Either, join_all, maybe_done, select};
use parking_lot::Mutex;

use crate::task::Task;

/// Well within the time that another mount leaves for a file to be released, before it calls that busy.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(20);
const LONGEST_INTERVAL: Duration = Duration::from_millis(500);
/// So that looks take little of a processor, however many reads wait.
const INTERVAL_PER_READ: Duration = Duration::from_micros(500);
const RUNNER_INTERVAL: Duration = Duration::from_millis(2);
/// A `close` or a lock call waits so many of those for a starved thread, or for a read that a purge holds.
const PATIENCE_IN_INTERVALS: usize = 500;
/// One that waits for a read is asleep within microseconds. One that has run on so often is elsewhere.
const ADVANCES: usize = 8;

type Key = (Handle, Tid, CallId);

#[derive(Default)]
pub(super) struct ReadAhead {
    reads: Mutex<BTreeMap<Key, Read>>,
    /// The open files through which a lock has been asked for. Others' read-ahead may be all that they were opened for.
    locking: Mutex<BTreeSet<Handle>>,
}

/// Nothing is sent on either channel. Each says what it has to by being dropped.
struct Read {
    ino: Ino,
    reserves: bool,
    wanted: oneshot::Sender<()>,
    unanswered: oneshot::Receiver<()>,
}

impl ReadAhead {
    /// Call before the next request is read. `answer` reads and replies. Once that is not wanted, each of its waits is interrupted.
    pub(super) fn begin(
        &self,
        key: Key,
        (ino, reserves): (Ino, bool),
        answer: impl Future<Output = ()>,
        is_in_way: impl Fn() -> bool,
        interrupt: impl Fn(),
    ) -> impl Future<Output = ()> {
        let ((wanted, mut unwanted), (answering, unanswered)) = (oneshot::channel(), oneshot::channel());
        self.reads.lock().insert(key, Read { ino, reserves, wanted, unanswered });
        async move {
            let unwanted = async move {
                while let Either::Right(_) = select(&mut unwanted, Delay::new(self.look_interval())).await
                    && !is_in_way()
                {}
            };
            let (mut answer, mut unwanted) = (pin!(answer), pin!(maybe_done(unwanted)));
            poll_fn(|context| {
                let progress = answer.as_mut().poll(context);
                if progress.is_pending() && unwanted.as_mut().poll(context).is_ready() {
                    interrupt();
                }
                progress
            })
            .await;
            let _ended = self.reads.lock().remove(&key);
            drop(answering);
        }
    }

    pub(super) fn count(&self) -> usize {
        self.reads.lock().len()
    }

    fn look_interval(&self) -> Duration {
        (INTERVAL_PER_READ * self.count() as u32).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL)
    }

    pub(super) fn note_lock(&self, handle: Handle) {
        self.locking.lock().insert(handle);
    }

    pub(super) fn may_lock(&self, handle: Handle) -> bool {
        self.locking.lock().contains(&handle)
    }

    /// Await before the `close` is answered. If it is the last, the release is then on its way when it returns.
    pub(super) async fn closing(&self, handle: Handle, thread: Tid) {
        let may_lock = self.may_lock(handle);
        let own = (handle, thread, CallId(0))..=(handle, thread, CallId(u64::MAX));
        let if_in_way = |(&key, read): (&Key, &Read)| (may_lock || read.reserves).then_some(key);
        let keys = Vec::from_iter(self.reads.lock().range(own).filter_map(if_in_way));
        if thread.is_visible() {
            with_patience(self.fail(&keys)).await;
        }
    }

    /// Await before `thread` is refused a lock on `ino`. No request tells of the end of a mapping, which may have been the
    /// holder's last use of the file. Returns whether a release may be on its way now.
    pub(super) async fn contending(&self, ino: Ino, thread: Tid) -> bool {
        let if_in_way = |(&key, read): (&Key, &Read)| (read.ino == ino).then_some(key);
        let mut keys = Vec::from_iter(self.reads.lock().iter().filter_map(if_in_way));
        keys.retain(|&(handle, reader, _)| reader.is_visible() && self.may_lock(handle));
        let mut by_reader = Vec::new();
        for keys in keys.chunk_by(|one, next| one.1 == next.1) {
            by_reader.push(async move {
                if keys[0].1 == thread || self.are_only_ahead(keys).await {
                    self.fail(keys).await;
                }
            });
        }
        with_patience(join_all(by_reader)).await;
        !keys.is_empty()
    }

    async fn fail(&self, keys: &[Key]) {
        for key in keys {
            let Some(Read { wanted, unanswered, .. }) = self.reads.lock().remove(key) else { continue };
            drop(wanted);
            let _ = unanswered.await;
        }
    }

    /// Whether that is known of these reads, which one thread has begun.
    async fn are_only_ahead(&self, keys: &[Key]) -> bool {
        let (thread, mut run_times) = (Task::from(keys[0].1), BTreeSet::new());
        while run_times.len() <= ADVANCES {
            match thread.awaits_own_page() {
                Ok(Some(awaits)) => return !awaits,
                Ok(None) if keys.iter().any(|key| self.reads.lock().contains_key(key)) => {}
                Ok(None) | Err(_) => return false,
            }
            run_times.extend(thread.run_time().ok().flatten());
            Delay::new(RUNNER_INTERVAL).await;
        }
        true
    }

    pub(super) fn released(&self, handle: Handle) {
        self.locking.lock().remove(&handle);
    }
}

/// Time in which the daemon does not run is not counted.
async fn with_patience(work: impl Future) {
    let patience = async {
        for _ in 0..PATIENCE_IN_INTERVALS {
            Delay::new(RUNNER_INTERVAL).await;
        }
    };
    select(pin!(work), pin!(patience)).await;
}
