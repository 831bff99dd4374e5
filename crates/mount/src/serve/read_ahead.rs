//! The reads for the page cache that have yet to be answered.
//!
//! Each keeps its open file from being released, and so from losing its locks, after the last `close`. No request says that a
//! read is only ahead. But one whose thread has gone on to close the file must be, and the kernel does not mind if that fails.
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
use futures_channel::oneshot;
use futures_timer::Delay;
use futures_util::future::{Either, maybe_done, select};
use parking_lot::Mutex;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

type Key = (Handle, Tid, CallId);

#[derive(Default)]
pub(super) struct ReadAhead {
    reads: Mutex<BTreeMap<Key, Read>>,
    /// The open files through which a lock has been asked for. Others' read-ahead may be all that they were opened for.
    locking: Mutex<BTreeSet<Handle>>,
}

/// Nothing is sent on either. Each says what it has to by being dropped.
struct Read {
    wanted: oneshot::Sender<()>,
    unanswered: oneshot::Receiver<()>,
}

impl ReadAhead {
    /// Call before the next request is read. `answer` reads and replies. Once that is not wanted, each of its waits is interrupted.
    pub(super) fn begin(
        &self,
        key: Key,
        answer: impl Future<Output = ()>,
        is_in_way: impl Fn() -> bool,
        interrupt: impl Fn(),
    ) -> impl Future<Output = ()> {
        let ((wanted, mut unwanted), (answering, unanswered)) = (oneshot::channel(), oneshot::channel());
        self.reads.lock().insert(key, Read { wanted, unanswered });
        async move {
            let unwanted = async move {
                while let Either::Right(_) = select(&mut unwanted, Delay::new(LOOK_INTERVAL)).await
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

    pub(super) fn note_lock(&self, handle: Handle) {
        self.locking.lock().insert(handle);
    }

    pub(super) fn may_lock(&self, handle: Handle) -> bool {
        self.locking.lock().contains(&handle)
    }

    /// Await before the `close` is answered. If it is the last, the release is then on its way when it returns.
    pub(super) async fn closing(&self, handle: Handle, thread: Tid) {
        if thread.is_visible() && self.may_lock(handle) {
            let own = (handle, thread, CallId(0))..=(handle, thread, CallId(u64::MAX));
            let reads = Vec::from_iter(self.reads.lock().extract_if(own, |_, _| true));
            for (_, Read { wanted, unanswered }) in reads {
                drop(wanted);
                let _ = unanswered.await;
            }
        }
    }

    pub(super) fn released(&self, handle: Handle) {
        self.locking.lock().remove(&handle);
    }
}
