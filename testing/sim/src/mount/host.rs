//! What the daemon's serving code asks of its surroundings, answered by the simulator.

use std::num::NonZeroU64;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Credentials, Done, Handle, Purge, Resize, Sender, SetAttr};
use deputy_filesystem::{
    AppendFlag, Cached, Callers, ClientCore, Crossing, Errno, FromEnd, Job, Kernel, MappedBuffer, Mounted,
    Pieces, Progress, Result, Runtime, Sides,
};
use deputy_kernel_cache::{Dentry, Essentials, NodeId, Tid};
use deputy_proto::{Ino, Instant, Name};
use futures_channel::oneshot;
use rustc_hash::FxHashSet;

use super::machine::{Daemon, Output};
use super::scheduler::Side;
use super::thread::{Odds, Thread};
use super::walk::Path;
use crate::process::{FsResult, Signal};

impl Runtime for Daemon {
    fn now(&self) -> Instant {
        self.machine().now()
    }

    async fn sleep(&self, span: Duration) {
        let machine = self.machine();
        let end = machine.clock.time_of(machine.now() + span);
        machine.scheduler.sleep(end.saturating_sub(machine.scheduler.now())).await;
    }

    fn start(&self, job: Job) {
        self.machine().spawn_daemon(async |machine| machine.fs.run(job).await);
    }
}

impl ClientCore for Daemon {
    async fn call(&self, id: CallId, caller: Caller, call: Call) -> FsResult<Done> {
        let (machine, (sender, receiver)) = (self.machine(), oneshot::channel());
        machine.calls.borrow_mut().insert(id, sender);
        let thread = machine.requests.borrow().get(&id).map(|request| request.thread);
        machine.output(Output::Call(id, thread, caller, call));
        let result = receiver.await.expect("every call is answered");
        let stall = machine.requests.borrow_mut().get_mut(&id).map(|request| {
            request.has_failed = result.is_err();
            std::mem::take(&mut request.stall)
        });
        match stall.filter(|stall| !stall.is_zero()) {
            Some(stall) => machine.scheduler.sleep(stall).await,
            None => machine.may_preempt().await,
        }
        result
    }

    fn interrupt(&self, id: CallId) {
        self.machine().output(Output::Signal(id, Signal::Interrupt));
    }

    fn abandon(&self, id: CallId) {
        self.machine().output(Output::Signal(id, Signal::Kill));
    }

    /// The model does not judge how long a killed thread waits for a page.
    fn hurry(&self, _: CallId) {}

    fn close(&self, handle: Handle) {
        self.machine().output(Output::Close(handle));
    }

    fn forget(&self, ino: Ino) {
        self.machine().output(Output::Forget(ino));
    }

    fn purged(&self, purge: Purge) {
        self.machine().purges.borrow_mut().retain(|&(other, _)| other != purge);
        self.machine().output(Output::Purged(purge));
    }

    fn resized(&self, resize: Resize) {
        self.machine().note_resized(resize);
        self.machine().output(Output::Resized(resize));
    }
}

impl Daemon {
    /// One of the daemon's threads makes a system call, which goes on if the daemon is paused meanwhile.
    async fn in_kernel<T: 'static>(&self, work: impl AsyncFnOnce(&mut Thread) -> T + 'static) -> T {
        let (machine, (sender, receiver)) = (self.machine(), oneshot::channel());
        machine.preempt().await;
        let mut thread = Thread::new(Rc::clone(&machine), Odds::default());
        thread.set(|status| status.is_own = true);
        machine.scheduler.spawn(Side::Kernel, async move { drop(sender.send(work(&mut thread).await)) });
        receiver.await.expect("every system call returns")
    }
}

impl Kernel for Daemon {
    /// The model's writes have a few bytes.
    fn pages_of_a_request(&self) -> usize {
        1
    }

    fn drops_names_at_once(&self) -> bool {
        self.1.drops_names_at_once()
    }

    fn allows_stores(&self) -> bool {
        self.machine().linux.allows_stores()
    }

    fn caches_reads(&self) -> bool {
        self.machine().linux.caches_reads()
    }

    /// The model has no queue. The pause sets earlier requests apart by their times.
    async fn await_unread_requests(&self) {
        self.sleep(Duration::from_micros(1)).await;
    }

    fn top_name(&self) -> Option<Name> {
        None
    }

    /// A file has one page.
    fn page_bytes(&self) -> u64 {
        u64::MAX
    }

    async fn invalidate_attributes(&self, node: NodeId) {
        let machine = self.machine();
        machine.trace(|| format!("invalidates the attributes of {node:?}"));
        machine.may_preempt().await;
        machine.vfs.invalidate_attributes(node);
    }

    async fn drop_pages(&self, node: NodeId, _: Range<u64>) {
        self.machine().trace(|| format!("drops the pages of {node:?}"));
        self.in_kernel(async move |thread| {
            if let Some(inode) = thread.machine.vfs.invalidate_attributes(node) {
                thread.drop_page(&inode).await;
            }
        })
        .await;
    }

    async fn drop_page(&self, node: NodeId, _: u64, dropper: Arc<OnceLock<Tid>>) {
        self.in_kernel(async move |thread| {
            dropper.get_or_init(|| thread.id);
            if let Some(inode) = thread.machine.vfs.invalidate_attributes(node) {
                thread.drop_page(&inode).await;
            }
        })
        .await;
    }

    /// No read of the model's outlasts a drop.
    async fn hold_pages(&self, _: NodeId, _: u64, _: usize) -> Option<Box<dyn deputy_filesystem::PageHold>> {
        None
    }

    async fn send_stores(&self, node: NodeId, _: Tid) -> Result<()> {
        self.in_kernel(async move |thread| {
            if let Some(inode) = thread.machine.vfs.inode(node) {
                thread.write_and_wait(&inode).await;
            }
            Ok(())
        })
        .await
    }

    async fn send_stores_without_drops(&self, _: Tid) -> Result<Option<FxHashSet<NodeId>>> {
        unreachable!("this kernel sends no FSYNCDIR")
    }

    fn most_holds(&self) -> usize {
        0
    }

    async fn start_write_backs(&self, _: NodeId) {}

    fn most_copied_pages(&self) -> Option<u64> {
        None
    }

    async fn raise_size(&self, node: NodeId, size: NonZeroU64) {
        self.in_kernel(async move |thread| {
            let Some(inode) = thread.machine.vfs.inode(node).filter(|it| it.attr().size < size.get()) else {
                return;
            };
            thread.machine.vfs.modify(&inode, |cached| cached.attr.size = size.get());
            thread.lock_page(&inode).await;
        })
        .await;
    }

    async fn own_stat(&self, node: NodeId) -> Result<Cached> {
        self.in_kernel(async move |thread| {
            let inode = thread.machine.vfs.inode(node).ok_or(Errno::STALE)?;
            thread.ask(&inode, None).await?;
            thread.may_preempt().await;
            let attr = inode.attr();
            Ok(Cached { essentials: Essentials::from(&attr), links: attr.nlink })
        })
        .await
    }

    async fn own_lookup(&self, Dentry { parent, name }: Dentry) -> Result<()> {
        self.in_kernel(async move |thread| {
            let vfs = &thread.machine.vfs;
            let start = if parent == vfs.root.inode().node {
                Some(Rc::clone(&vfs.root))
            } else {
                vfs.dentry_of_dir(parent)
            };
            let path = Path { start: start.ok_or(Errno::STALE)?, dirs: Vec::new(), name };
            thread.set(|status| status.is_own = false);
            thread.machine.output(Output::Enter(thread.id));
            let outcome = match thread.resolve(&path).await {
                Ok(found) => thread.refresh(found.inode(), None).await.map(drop),
                Err(errno) => Err(errno),
            };
            thread.machine.output(Output::Leave(thread.id));
            outcome
        })
        .await
    }

    fn is_claimed(&self) -> bool {
        self.1.is_claimed()
    }

    /// The model runs no bulk command in a claim, and elsewhere it asks about every name anyway.
    async fn forget_name(&self, _: NodeId, _: deputy_proto::Name) {}

    fn cached_progress(&self, node: NodeId) -> Result<Progress> {
        Ok(Progress::of(&self.machine().vfs.inode(node).ok_or(Errno::STALE)?.attr()))
    }

    /// The model has no mounts.
    async fn mounted_at(&self, _: Name) -> Mounted {
        Mounted::Nowhere
    }

    async fn has_mounts_below(&self, _: Tid, _: Dentry) -> bool {
        false
    }

    async fn cached_size(&self, node: NodeId) -> Result<u64> {
        Ok(self.machine().vfs.inode(node).ok_or(Errno::STALE)?.attr().size)
    }

    async fn own_setattr(&self, node: NodeId) -> Result<()> {
        self.in_kernel(async move |thread| {
            let inode = thread.machine.vfs.inode(node).ok_or(Errno::STALE)?;
            thread.set_attr(&inode, None, SetAttr::default()).await
        })
        .await
    }

    async fn pass_lock(&self, node: NodeId, locker: Arc<OnceLock<Tid>>) -> Result<()> {
        self.in_kernel(async move |thread| {
            locker.get_or_init(|| thread.id);
            let inode = thread.machine.vfs.inode(node).ok_or(Errno::STALE)?;
            let _lock = thread.lock(&inode.lock).await;
            thread.machine.fs.has_lock(node);
            Ok(())
        })
        .await
    }

    /// The model's locks are always taken in turn.
    async fn pass_lock_in_turn(&self, node: NodeId, locker: Arc<OnceLock<Tid>>) -> Result<()> {
        self.pass_lock(node, locker).await
    }
}

impl Sides for Daemon {
    async fn save_other_sides(&self, _: Crossing) -> Result<()> {
        unreachable!("a simulated mount gives no request other sides")
    }
}

impl Callers for Daemon {
    fn sees_calls(&self) -> bool {
        true
    }

    fn is_dying(&self, thread: Tid) -> bool {
        self.machine().threads.borrow().get(&thread).is_some_and(|it| it.is_dying)
    }

    fn is_exiting(&self, _: Tid) -> bool {
        false
    }

    fn is_making_name(&self, thread: Tid) -> bool {
        self.machine().threads.borrow().get(&thread).is_some_and(|it| it.is_making_name)
    }

    async fn has_pass_to_spare(&self, thread: Tid) -> bool {
        self.machine()
            .threads
            .borrow()
            .get(&thread)
            .is_some_and(|it| !it.is_making_name && !it.is_removing_dir && !it.hides_call)
    }

    async fn is_exchanging(&self, thread: Tid) -> Option<bool> {
        self.machine()
            .threads
            .borrow()
            .get(&thread)
            .filter(|it| !(it.is_exchanging && it.hides_call))
            .map(|it| it.is_exchanging)
    }

    async fn is_revalidating(&self, thread: Tid) -> bool {
        self.machine().threads.borrow().get(&thread).is_some_and(|it| it.is_revalidating)
    }

    async fn is_checking_access(&self, _: Tid) -> Option<bool> {
        Some(false)
    }

    /// The model's programs have no paths in memory.
    async fn paths_to_change(&self, _: Tid) -> Vec<Vec<u8>> {
        Vec::new()
    }

    async fn append_flag(&self, thread: Tid) -> AppendFlag {
        let machine = self.machine();
        if let Some((ino, offset)) = machine.threads.borrow().get(&thread).and_then(|it| it.appends_at) {
            let overwrites =
                machine.fs.inspect_cache(|cache| cache.may_have_ended_at(ino, thread, offset).is_none());
            assert!(!overwrites, "with hidden flags, an append to {ino} would have been made at {offset}");
        }
        let is_hidden = self.machine().threads.borrow().get(&thread).is_some_and(|it| it.hides_flags);
        if is_hidden { AppendFlag::Hidden } else { AppendFlag::Absent }
    }

    fn has_few_pieces(&self, _: Tid) -> bool {
        false
    }

    async fn pieces(&self, _: Tid, _: u64) -> Pieces {
        Pieces::NotSought
    }

    async fn submitted_flag(&self, _: Tid) -> AppendFlag {
        AppendFlag::Hidden
    }

    async fn longer_append(&self, _: Tid, _: u64, _: bytes::Bytes, _: bool) -> Pieces {
        Pieces::NotSought
    }

    async fn lock_from_end(&self, _: Tid) -> Result<Option<FromEnd>> {
        Ok(None)
    }

    /// The model's writes send no setattr.
    async fn is_writing(&self, _: Tid) -> bool {
        false
    }

    async fn is_removing_xattr(&self, _: Tid) -> bool {
        true
    }

    /// The model undoes no write that fails.
    async fn is_truncating(&self, _: Tid) -> bool {
        true
    }

    fn is_awake(&self, thread: Tid) -> bool {
        self.machine().threads.borrow().get(&thread).is_some_and(|it| !it.is_asleep && !it.awaits_page)
    }

    /// It is asked only of threads that wait for nothing else.
    fn lock_wait(&self, thread: Tid) -> Option<u64> {
        self.machine().threads.borrow().get(&thread)?.is_asleep.then_some(0)
    }

    /// The model's reads have no buffers.
    async fn mapped_buffers(&self, _: Tid, _: Range<u64>) -> Result<Vec<MappedBuffer>> {
        Ok(Vec::new())
    }

    /// The model counts no such thread as a cutter.
    fn is_dropping_pages(&self, _: Tid) -> bool {
        false
    }

    fn may_be_cutting(&self, thread: Tid) -> bool {
        self.is_awake(thread) || self.machine().threads.borrow().get(&thread).is_some_and(|it| it.is_cutting)
    }

    /// The model kernel refuses nothing either.
    fn credentials(&self, _: Tid, _: u32) -> Credentials {
        Credentials::root()
    }

    fn sender(&self, _: Tid) -> Sender {
        Sender::Caller
    }

    fn is_own(&self, thread: Tid) -> bool {
        self.machine().threads.borrow().get(&thread).is_some_and(|it| it.is_own)
    }

    fn is_daemons(&self, _: Tid) -> bool {
        unreachable!("the model mounts nothing on a claimed directory")
    }

    fn run_time(&self, thread: Tid) -> Result<Option<Duration>> {
        let machine = self.machine();
        let computed = |since| machine.scheduler.now() - since;
        let threads = machine.threads.borrow();
        let awake = threads.get(&thread).filter(|it| !it.is_asleep);
        Ok(awake.map(|it| it.run_time + it.computes_since.map_or(Duration::ZERO, computed)))
    }
}
