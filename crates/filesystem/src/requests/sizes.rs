//! Keeping the kernel's size of an open file right, for the calls that go by it and send no request.
//!
//! Those are `FIONREAD`, locks from `SEEK_END`, asynchronous reads, `copy_file_range`, `splice`, faults, and the choice of an
//! append's offset. None looks at whether the attributes are valid, so the kernel needs the size itself. A round gives it that
//! with no need of the inode's lock, which a write holds while it waits for other mounts. So two writers don't wait for each other.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deputy_client::{CallId, Resize, Stat, op};
use deputy_kernel_cache::{NodeId, Ticket, Tid, Write};
use deputy_proto::Ino;
use deputy_proto::probe::{self, Defence};
use futures_util::future::{Either, join, select};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::hold::HOLD_INTERVAL;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};

const LOOK_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Sizes {
    /// The requests until whose answers the kernel takes no size for a file: `FUSE_I_SIZE_UNSTABLE`.
    unstable: Mutex<FxHashMap<CallId, Ino>>,
    /// Those files whose request is a truncation. It has the inode's lock.
    truncated: Mutex<FxHashSet<Ino>>,
    /// The announced sizes that the kernel has yet to take.
    arriving: Mutex<Vec<Resize>>,
    creates: AtomicUsize,
}

/// Calls its function when it is dropped.
pub(super) struct Guard<F: FnMut()>(F);

impl<F: FnMut()> Drop for Guard<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Sizes {
    /// For as long as a truncation, an allocation or a copy into `ino` is being served.
    pub(super) fn unstable(&self, origin: Origin, ino: Ino) -> Guard<impl FnMut()> {
        self.unstable.lock().insert(origin.id, ino);
        Guard(move || _ = self.unstable.lock().remove(&origin.id))
    }

    /// The same, for a truncation.
    pub(super) fn truncating(&self, origin: Origin, ino: Ino) -> impl Sized {
        self.truncated.lock().insert(ino);
        (self.unstable(origin, ino), Guard(move || _ = self.truncated.lock().remove(&ino)))
    }

    pub(super) fn is_truncating(&self, ino: Ino) -> bool {
        self.truncated.lock().contains(&ino)
    }

    /// For as long as the client core may have a file open of which the kernel's cache has yet to hear.
    pub(super) fn creating(&self) -> Guard<impl FnMut()> {
        self.creates.fetch_add(1, Ordering::SeqCst);
        Guard(|| _ = self.creates.fetch_sub(1, Ordering::SeqCst))
    }
}

impl<H: Host> Filesystem<H> {
    /// For [`Event::Resize`](deputy_client::Event::Resize).
    pub fn begin_resize(&self, resize: Box<Resize>) {
        self.sizes.arriving.lock().push(*resize);
        self.host.start(Job::Resize(resize));
    }

    fn end_resize(&self, resize: Resize) {
        self.sizes.arriving.lock().retain(|other| *other != resize);
        self.holds.wake_all();
        self.host.resized(resize);
    }

    /// A write that has landed on another mount's change of size shows that this has happened, though it has not returned.
    /// The kernel must not keep the size from before both.
    pub(super) async fn await_announced_sizes(&self, origin: Origin, ino: Ino) {
        let earlier = Vec::from_iter(self.sizes.arriving.lock().iter().filter(|it| it.ino == ino).copied());
        if earlier.is_empty() {
            return;
        }
        // The round would wait for this write, whose answer gives the kernel that very size.
        let stat =
            Box::pin(self.call(Origin { has_taken_effect: true, ..origin }, op::GetAttr { ino })).await;
        if let Ok(stat) = stat
            && Box::pin(self.would_feign_end(&stat)).await
        {
            return;
        }
        self.settle_tail(origin, ino);
        while !self.host.is_dying(origin.request.thread) {
            let progress = self.holds.next_progress();
            if !self.sizes.arriving.lock().iter().any(|it| earlier.contains(it)) {
                return;
            }
            select(progress, Box::pin(self.host.sleep(HOLD_INTERVAL))).await;
        }
    }

    pub(super) async fn resize(&self, resize: Resize) {
        let Resize { ino, stat, at, .. } = resize;
        while !self.files.is_watched(ino) && self.sizes.creates.load(Ordering::SeqCst) > 0 {
            self.host.sleep(LOOK_INTERVAL).await;
        }
        let Some(ticket) = self.with(|cache| cache.resized(self.host.now(), ino, stat.as_ref(), at)).await
        else {
            return self.end_resize(resize);
        };
        let mut settled = pin!(self.await_round(ticket));
        // Such a request may in its turn be waiting for the mount that waits for this one.
        let is_unstable = async {
            while !self.sizes.unstable.lock().values().any(|&other| other == ino) {
                self.host.sleep(LOOK_INTERVAL).await;
            }
        };
        let is_early = matches!(select(settled.as_mut(), pin!(is_unstable)).await, Either::Right(_));
        self.end_resize(resize);
        if is_early {
            probe::reached("mount: a kernel could take no size, and was not waited for");
            settled.await;
        }
    }

    /// Before a `stat` is answered. A truncation zeroes the pages from the old end on, at any time before it returns. So a
    /// thread that was shown the new size sooner could lose its stores there.
    pub(super) async fn await_extension(&self, thread: Tid, stat: &Stat) -> Result<()> {
        let ino = stat.ino;
        if !self.files.has_storers(ino) {
            return Ok(());
        }
        while self.sizes.is_truncating(ino) && self.host.cached_size(NodeId::of(ino)).await? < stat.attr.size
        {
            if self.host.is_dying(thread) {
                return Err(Errno::INTR);
            }
            self.host.sleep(LOOK_INTERVAL).await;
        }
        let mut resizers = self.inspect_cache(|cache| cache.resizers(ino));
        self.keep_unfiled(&mut resizers).await;
        if resizers.iter().any(|it| it.thread != thread) {
            Box::pin(self.await_cutters(ino, thread, u64::MAX)).await;
        }
        Ok(())
    }

    /// Before a `stat` is answered. The kernel takes a write's size only when its thread next runs.
    pub(super) async fn await_raisers(&self, thread: Tid, stat: &Stat) -> Result<()> {
        let mut raisers = self.inspect_cache(|cache| cache.raisers_ahead_of(stat));
        loop {
            self.keep_unfiled(&mut raisers).await;
            if raisers.is_empty()
                || self.host.cached_size(NodeId::of(stat.ino)).await.is_ok_and(|it| it >= stat.attr.size)
            {
                return Ok(());
            } else if self.host.is_dying(thread) {
                return Err(Errno::INTR);
            }
            self.host.sleep(LOOK_INTERVAL).await;
        }
    }

    /// The kernel will count an append from the offset that it has chosen. If that may not be where it landed, this gives the kernel
    /// the true size first. Returns whether it has.
    pub(super) async fn settle_append(
        &self,
        origin: Origin,
        ino: Ino,
        write: Write,
        may_be_elsewhere: bool,
    ) -> bool {
        let is_misplaced = || self.inspect_cache(|cache| cache.ends_elsewhere(ino, write.offset));
        // The kernel may have been given the very size at which it takes this part to end: see `tails.rs`.
        let (thread, end) = (origin.request.thread, write.offset + write.len);
        let seems_over = || {
            self.inspect_cache(|cache| cache.may_have_ended_at(ino, thread, end).is_some())
                && self.may_go_on(ino)
        };
        let is_needed = write.appends && is_misplaced() && (self.files.is_watched(ino) || seems_over());
        // The size that was last seen may have this append in it, and be its offset by chance.
        let may_be_needed = is_needed || may_be_elsewhere && self.files.is_watched(ino);
        if !may_be_needed || !Defence::SettleAppends.is_on() {
            return false;
        }
        let origin = Origin { has_taken_effect: true, ..origin };
        let Ok(stat) = Box::pin(self.call(origin, op::GetAttr { ino })).await else { return false };
        if !is_needed && stat.attr.size == end && !is_misplaced() {
            return false;
        }
        if let Some(ticket) =
            self.with(|cache| cache.begin_copy(self.host.now(), origin.request, &stat)).await
            && !self.would_feign_end(&stat).await
        {
            self.settle_tail(origin, ino);
            // A thread that is being killed will not look.
            let _ = Box::pin(self.hold(origin.request.thread, ticket)).await;
        }
        true
    }

    /// A call that is killed, or meets a loss, while it waits to be saved has made its change. The kernel takes it to have made none.
    pub(super) async fn settle_after_failure(&self, ino: Ino, errno: Errno) {
        if matches!(errno, Errno::INTR | Errno::IO)
            && let Some(ticket) = self.with(|cache| cache.may_have_changed(ino)).await
            && self.files.is_watched(ino)
        {
            self.host.start(Job::LowerSize(ino, ticket));
        }
    }

    /// The kernel raises its size to the end of a write, even one that another mount has cut off since.
    pub(super) fn settle_after_write(&self, ino: Ino) {
        if let Some(ticket) = self.inspect_cache(|cache| cache.hold_for_size(ino))
            && self.files.is_watched(ino)
        {
            self.host.start(Job::LowerSize(ino, ticket));
        }
    }

    /// Each later append would begin there and raise it again. A setattr takes its turn at the inode's lock, and so comes between two.
    pub(super) async fn lower_size(&self, ino: Ino, ticket: Ticket) {
        let _ = join(self.own_setattr(NodeId::of(ino)), self.await_round(ticket)).await;
    }

    /// As for a hold, with no thread that could be killed.
    async fn await_round(&self, ticket: Ticket) {
        let _ = self.hold_unless(ticket, || false).await;
    }
}
