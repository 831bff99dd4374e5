//! The real clock, client and kernel behind a [`Server`].

use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Credentials, Done, FsError, Handle, Purge, Resize};
use deputy_driver::Driver;
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::{Ino, Instant, Name};
use deputy_serve::{
    AppendFlag, Cached, Callers, ClientCore, Errno, FromEnd, Job, Kernel, MappedBuffer, Pieces, Result,
    Runtime, Server,
};
use fuser::{Filesystem, INodeNo, Notifier, Session};
use futures_channel::oneshot;
use futures_timer::Delay;
use futures_util::future::{Either, select};
use rustc_hash::FxHashSet;
use rustix::thread::{CapabilitySet, capabilities};

use super::file_clock::{Bearing, FileClock};
use super::mappable::MappableFiles;
use super::overdue::Overdue;
use super::read_ahead::ReadAhead;
use super::read_call::ReadCall;
use super::reader::Reader;
use super::system_call::{
    Batch, Flock, Vector, append_flag, has_pass_to_spare, is_ftruncate, paths_to_change,
};
use super::tasks::{Pool, run};
use crate::kernel::{Device, Errand, OwnCalls};
use crate::placement::Placement;
use crate::task::Task;

const LOOK_INTERVAL: Duration = Duration::from_micros(50);
const SIGNAL_INTERVAL: Duration = Duration::from_millis(10);
/// Another of the caller's threads may have its memory locked while it waits for this mount.
const PATIENCE_WITH_MEMORY: Duration = Duration::from_secs(2);
/// The same for a batch of `io_submit`, whose write may be refused if that can't be read.
const PATIENCE_WITH_BATCH: Duration = Duration::from_secs(10);
/// The first Linux that is known to detach no mount when a revalidation races a rename or a `chmod`.
const KEEPS_RACED_NAMES: [u32; 2] = [7, 3];
/// The first whose `munmap` waits until its write-backs have been answered.
const AWAITS_WRITE_BACKS: [u32; 2] = [6, 16];

/// What one mount's threads share. It lives as long as the process.
pub(crate) type Mount = Server<Linux>;

pub(crate) struct Linux {
    pub(crate) driver: Driver,
    pub(crate) placement: Placement,
    reader: OnceLock<Reader>,
    pub(super) mappable_files: MappableFiles,
    pub(super) read_ahead: ReadAhead,
    allows_stores: bool,
    /// It is set before the first request.
    pub(super) caches_reads: AtomicBool,
    sees_calls: bool,
    top_name: Option<Name>,
    drops_names_at_once: bool,
    pub(super) writes_back_copies: bool,
    mount: &'static OnceLock<Mount>,
    pool: Arc<Pool>,
    file_clock: FileClock,
    overdue: Overdue,
    channel: OnceLock<Arc<Channel>>,
}

/// The ways to reach the kernel.
struct Channel {
    device: Device,
    own_calls: OwnCalls,
    notifier: Notifier,
}

impl Linux {
    /// `mount` is where the server will be put that this is the host of.
    pub(crate) fn new(
        driver: Driver,
        mount: &'static OnceLock<Mount>,
        mountpoint: &Path,
        allows_stores: bool,
    ) -> io::Result<Linux> {
        // The first timer starts a thread, which must not inherit the serving thread's placement.
        drop(Delay::new(Duration::ZERO));
        Ok(Linux {
            driver,
            placement: Placement::new()?,
            mappable_files: MappableFiles::default(),
            read_ahead: ReadAhead::default(),
            allows_stores,
            caches_reads: AtomicBool::new(false),
            sees_calls: capabilities(None)?.effective.contains(CapabilitySet::SYS_PTRACE),
            top_name: mountpoint.file_name().and_then(|name| Name::new(name.as_bytes())),
            drops_names_at_once: kernel_version() < KEEPS_RACED_NAMES,
            writes_back_copies: kernel_version() < AWAITS_WRITE_BACKS,
            reader: OnceLock::new(),
            mount,
            pool: Pool::start()?,
            file_clock: FileClock::new()?,
            overdue: Overdue::default(),
            channel: OnceLock::new(),
        })
    }

    pub(crate) fn connect(
        &'static self,
        session: &Session<impl Filesystem>,
        own_calls: OwnCalls,
    ) -> io::Result<()> {
        let device = Device::new(session.as_fd().try_clone_to_owned()?);
        self.channel.get_or_init(|| Arc::new(Channel { device, own_calls, notifier: session.notifier() }));
        let reader = Reader::new(self.device().as_fd(), &self.placement)?;
        self.reader.get_or_init(|| reader);
        Ok(())
    }

    pub(super) fn reader(&self) -> &Reader {
        self.reader.wait()
    }

    pub(crate) fn device(&self) -> &Device {
        &self.channel.wait().device
    }

    pub(crate) fn own_calls(&self) -> &OwnCalls {
        &self.channel.wait().own_calls
    }

    /// On newer kernels a `syncfs` only starts to write mapped pages back, and leaves out as many as it likes.
    /// Fails if `thread` is being killed. A write-back that fails is a loss, which the sync itself reports.
    pub(super) async fn write_stores_back(&self, thread: Tid) -> Result<()> {
        let mut written = pin!(async {
            let (nodes, openers) = (self.mappable_files.nodes(), self.mappable_files.sole_openers());
            let leased: FxHashSet<u64> = match openers.is_empty() {
                true => FxHashSet::default(),
                false => self.pool.unblock(|| leases_of(openers)).await,
            };
            for node in nodes {
                let opened =
                    self.unblock(move |channel| channel.own_calls.await_pages(node, libc::O_NONBLOCK));
                // A drop writes them back too, breaks no lease, and works wherever the mount is.
                if leased.contains(&node.0) || opened.await.is_err() {
                    self.drop_pages(node, 0..u64::MAX).await;
                }
            }
        });
        while let Either::Right(_) = select(written.as_mut(), pin!(self.sleep(SIGNAL_INTERVAL))).await {
            if self.is_dying(thread) {
                return Err(Errno::INTR);
            }
        }
        Ok(())
    }

    /// The kernel names it only once the thread has gone to sleep, as it is about to.
    async fn system_call(&self, thread: Tid) -> String {
        loop {
            match Task::from(thread).call() {
                Some(call) => return call,
                None => self.sleep(LOOK_INTERVAL).await,
            }
        }
    }

    /// `None` if that fails, or takes too long.
    async fn read_memory<T: Send + 'static>(
        &self,
        thread: Tid,
        patience: Duration,
        read: impl FnOnce(Task) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let task = Task::from(thread);
        self.overdue.read(&self.pool, (thread, || task.belonging()), patience, move || read(task)).await
    }

    /// For an operation that may block in the kernel.
    async fn unblock<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Channel) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let channel = Arc::clone(self.channel.wait());
        self.pool.unblock(move || work(&channel)).await.map_err(errno)
    }
}

/// Threads share their descriptors. A program may have any number, and must not hold up everybody's syncs.
fn leases_of(threads: FxHashSet<Task>) -> FxHashSet<u64> {
    const MAX_THREADS: usize = 1024;
    const MAX_DESCRIPTORS: usize = 2048;
    let mut processes = FxHashSet::default();
    let is_new = |thread: &Task| thread.belonging().is_some_and(|it| processes.insert(it.process));
    let each_once = threads.into_iter().take(MAX_THREADS).filter(is_new);
    each_once.flat_map(Task::leased_inodes).take(MAX_DESCRIPTORS).flatten().collect()
}

fn kernel_version() -> [u32; 2] {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let mut numbers = release.split(|it: char| !it.is_ascii_digit());
    [(); 2].map(|()| numbers.next().and_then(|it| it.parse().ok()).unwrap_or(0))
}

fn this_thread() -> Tid {
    Tid(rustix::thread::gettid().as_raw_pid().cast_unsigned())
}

fn errno(error: io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap_or(Errno::IO)
}

impl Runtime for Linux {
    fn now(&self) -> Instant {
        deputy_driver::now().instant
    }

    async fn sleep(&self, span: Duration) {
        Delay::new(span).await;
    }

    fn start(&self, job: Job) {
        run(self.mount.wait().run(job));
    }
}

impl ClientCore for Linux {
    async fn call(&self, id: CallId, caller: Caller, call: Call) -> Result<Done, FsError> {
        let mut answer = None;
        let later = || {
            let (sender, receiver) = oneshot::channel();
            answer = Some(receiver);
            |outcome| drop(sender.send(outcome))
        };
        let bearing = Bearing::of(&call);
        let done = match self.driver.try_call(id, caller, call, later) {
            Some(outcome) => outcome?,
            None => answer.expect("the call waits").await.expect("every call is answered")?,
        };
        self.file_clock.follow(bearing, &done).await;
        Ok(done)
    }

    fn interrupt(&self, id: CallId) {
        self.driver.interrupt(id);
    }

    fn abandon(&self, id: CallId) {
        self.driver.abandon(id);
    }

    fn close(&self, handle: Handle) {
        self.file_clock.close(handle);
        self.driver.close(handle);
    }

    fn forget(&self, ino: Ino) {
        self.driver.forget(ino);
    }

    fn purged(&self, purge: Purge) {
        self.driver.purged(purge);
    }

    fn resized(&self, resize: Resize) {
        self.driver.resized(resize);
    }
}

impl Kernel for Linux {
    fn allows_stores(&self) -> bool {
        self.allows_stores
    }

    fn caches_reads(&self) -> bool {
        self.caches_reads.load(Ordering::Relaxed)
    }

    fn drops_names_at_once(&self) -> bool {
        self.drops_names_at_once
    }

    async fn await_unread_requests(&self) {
        self.reader().catch_up().await;
    }

    fn top_name(&self) -> Option<Name> {
        self.top_name.clone()
    }

    fn pages_of_a_request(&self) -> usize {
        256
    }

    fn page_bytes(&self) -> u64 {
        rustix::param::page_size() as u64
    }

    async fn invalidate_attributes(&self, node: NodeId) {
        // It fails only if the kernel has no such inode, or the connection has ended.
        let _ = self.channel.wait().notifier.inval_inode(INodeNo(node.0), -1, 0);
    }

    async fn drop_pages(&self, node: NodeId, range: Range<u64>) {
        // No length means all the rest.
        let len = i64::try_from(range.end).map_or(0, |end| end - range.start.cast_signed());
        let drop = move |channel: &Channel| {
            channel.notifier.inval_inode(INodeNo(node.0), range.start.cast_signed(), len)
        };
        // It fails only if the kernel has no such inode, or the connection has ended.
        let _ = self.unblock(drop).await;
    }

    async fn raise_size(&self, node: NodeId, size: NonZeroU64) {
        let raise = move |channel: &Channel| {
            channel.device.raise_size(node, size);
            Ok(())
        };
        let _ = self.unblock(raise).await;
    }

    async fn own_stat(&self, node: NodeId) -> Result<Cached> {
        self.unblock(move |channel| channel.own_calls.stat(node)).await
    }

    async fn cached_size(&self, node: NodeId) -> Result<u64> {
        self.unblock(move |channel| channel.own_calls.cached_size(node)).await
    }

    async fn own_setattr(&self, node: NodeId) -> Result<()> {
        self.unblock(move |channel| channel.own_calls.setattr(node)).await
    }

    async fn pass_lock(&self, node: NodeId, locker: Arc<OnceLock<Tid>>) -> Result<()> {
        self.unblock(move |channel| channel.own_calls.pass_lock(node, || _ = locker.set(this_thread()))).await
    }
}

impl Callers for Linux {
    fn sees_calls(&self) -> bool {
        self.sees_calls
    }

    fn is_dying(&self, thread: Tid) -> bool {
        Task::from(thread).is_dying()
    }

    fn is_exiting(&self, thread: Tid) -> bool {
        Task::from(thread).is_exiting()
    }

    fn is_making_name(&self, thread: Tid) -> bool {
        Task::from(thread).is_making_name()
    }

    async fn has_pass_to_spare(&self, thread: Tid) -> bool {
        has_pass_to_spare(&self.system_call(thread).await)
    }

    async fn is_revalidating(&self, thread: Tid) -> bool {
        // Its stack too is shown only once it sleeps.
        self.system_call(thread).await;
        Task::from(thread).is_revalidating()
    }

    async fn paths_to_change(&self, thread: Tid) -> Vec<Vec<u8>> {
        let addresses = paths_to_change(&self.system_call(thread).await);
        if addresses.is_empty() {
            return Vec::new();
        }
        let read = move |task: Task| Some(addresses.into_iter().filter_map(|it| task.path_at(it)).collect());
        self.read_memory(thread, PATIENCE_WITH_MEMORY, read).await.unwrap_or_default()
    }

    async fn append_flag(&self, thread: Tid) -> AppendFlag {
        append_flag(&self.system_call(thread).await)
    }

    async fn submitted_flag(&self, thread: Tid) -> AppendFlag {
        let Some(batch) = Batch::of(&self.system_call(thread).await) else { return AppendFlag::Hidden };
        let read = move |task: Task| batch.flag(&task.memory()?);
        self.read_memory(thread, PATIENCE_WITH_BATCH, read).await.unwrap_or(AppendFlag::Hidden)
    }

    async fn lock_from_end(&self, thread: Tid) -> Option<FromEnd> {
        let lock = Flock::of(&self.system_call(thread).await)?;
        self.read_memory(thread, PATIENCE_WITH_MEMORY, move |task| lock.range(&task.memory()?)).await
    }

    async fn pieces(&self, thread: Tid, offset: u64) -> Pieces {
        let Some(vector) = Vector::of(&self.system_call(thread).await) else {
            return Pieces::NotSought;
        };
        let read = move |task: Task| vector.join(task, task.longest_file()?.saturating_sub(offset));
        self.read_memory(thread, PATIENCE_WITH_BATCH, read).await.unwrap_or(Pieces::Unreadable)
    }

    async fn is_truncating(&self, thread: Tid) -> bool {
        is_ftruncate(&self.system_call(thread).await)
    }

    fn is_awake(&self, thread: Tid) -> bool {
        Task::from(thread).state() == Some('R')
    }

    fn awaits_lock(&self, thread: Tid) -> bool {
        Task::from(thread).state() == Some('D')
    }

    async fn mapped_buffers(&self, thread: Tid, read: Range<u64>) -> Vec<MappedBuffer> {
        let Some(call) = ReadCall::of(&self.system_call(thread).await) else { return Vec::new() };
        let (task, mount) = (Task::from(thread), self.own_calls().device_number());
        let look = move || call.mapped_buffers(task, read, mount);
        self.overdue
            .read(&self.pool, (thread, || task.belonging()), PATIENCE_WITH_MEMORY, look)
            .await
            .unwrap_or_default()
    }

    fn is_dropping_pages(&self, thread: Tid) -> bool {
        Task::from(thread).is_dropping_pages()
    }

    fn may_be_cutting(&self, thread: Tid) -> bool {
        self.is_awake(thread) || Task::from(thread).is_cutting()
    }

    fn credentials(&self, thread: Tid, uid: u32) -> Credentials {
        Task::from(thread).credentials(uid)
    }

    fn is_own(&self, thread: Tid) -> bool {
        self.own_calls().errand(thread) == Some(Errand::Inode)
    }

    fn run_time(&self, thread: Tid) -> Option<Duration> {
        Task::from(thread).run_time()
    }
}
