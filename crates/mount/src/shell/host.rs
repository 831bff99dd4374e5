//! The real clock, client and kernel behind a [`Filesystem`].

use std::ffi::OsStr;
use std::fs::File;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use deputy_client::{Call, CallId, Caller, Done, FsError, Handle, Purge, Resize};
use deputy_driver::Driver;
use deputy_filesystem::{
    Cached, ClientCore, Errno, Filesystem, Job, Kernel, Mounted, Origin, PageHold, Progress, Result, Runtime,
};
use deputy_kernel_cache::{Dentry, NodeId, Tid};
use deputy_proto::{Ino, Instant, LockCheck, Name};
use fuser::{INodeNo, Notifier, Session};
use futures_channel::oneshot;
use futures_timer::Delay;
use futures_util::future::{Either, select};
use rustc_hash::FxHashSet;

use super::edge_state::Edge;
use super::file_clock::{Bearing, FileClock};
use super::mappable::MappableFiles;
use super::overdue::Overdue;
use super::page_holder::{PageHolder, most_holds};
use super::read_ahead::ReadAhead;
use super::reader::Reader;
use super::system_call::USUAL_PAGES;
use super::tasks::{Pool, SharedWork, run};
use crate::kernel::{Device, LeaseFinder, OwnCalls, has_mounts_below, leased_files, mounted_at};
use crate::placement::{Placement, become_real_time};
use crate::task::CallReader;

/// The first Linux that is known to detach no mount when a revalidation races a rename or a `chmod`.
const KEEPS_RACED_NAMES: [u32; 2] = [7, 3];
/// The first whose overlay is known to go by a file's new name once it has copied that up through `O_TMPFILE`.
const OVERLAY_FOLLOWS_LINKS: [u32; 2] = [7, 3];
/// The first whose `munmap` waits until its write-backs have been answered.
const AWAITS_WRITE_BACKS: [u32; 2] = [6, 16];
/// So many reads for pages may soon be all that the kernel lets be under way.
const MANY_READS: usize = 128;
/// Each processor keeps up to 125 from the kernel's counts of pages.
const UNCOUNTED_PAGES: u64 = 1 << 15;

/// What one mount's threads share. It lives as long as the process.
pub(crate) type Mount = Filesystem<Linux>;

pub(crate) struct Linux {
    pub(crate) driver: Driver,
    pub(crate) placement: Placement,
    reader: OnceLock<Reader>,
    pub(super) edge: Edge,
    pub(super) mappable_files: MappableFiles,
    pub(super) read_ahead: ReadAhead,
    pub(super) page_holder: PageHolder,
    is_claimed: bool,
    /// A job's other connection. A `syncfs` of either saves both.
    pub(crate) sibling: OnceLock<&'static Mount>,
    allows_stores: bool,
    /// It is set before the first request.
    pub(super) caches_reads: AtomicBool,
    pub(super) sees_calls: bool,
    pub(super) call_reader: CallReader,
    pub(super) pages_of_a_request: usize,
    top_name: Option<Name>,
    drops_names_at_once: bool,
    pub(super) writes_back_copies: bool,
    pub(super) mount: &'static OnceLock<Mount>,
    pub(super) pool: Arc<Pool>,
    /// Each reading of the kernel's table holds up all locks on the machine, and waits for every other reading.
    leased_files: Arc<SharedWork<FxHashSet<Ino>>>,
    file_clock: FileClock,
    pub(super) overdue: Overdue,
    channel: OnceLock<Arc<Channel>>,
}

/// What is done with a file that has a lease, or that the daemon can't open.
#[derive(Clone, Copy)]
enum Unopened {
    /// That writes its pages back too, breaks no lease, and works wherever the mount is.
    Drop,
    LeaveOut,
}

/// The ways to reach the kernel.
struct Channel {
    device: Device,
    own_calls: OwnCalls,
    notifier: Notifier,
}

impl Linux {
    /// `mount` is where the file system will be put that this is the host of.
    pub(crate) fn new(
        driver: Driver,
        mount: &'static OnceLock<Mount>,
        mountpoint: &Path,
        allows_stores: bool,
        sees_calls: bool,
        is_claimed: bool,
    ) -> io::Result<Linux> {
        // The first timer starts a thread, which must not inherit the serving thread's placement.
        drop(Delay::new(Duration::ZERO));
        let mut leases = LeaseFinder::default();
        Ok(Linux {
            driver,
            placement: Placement::new()?,
            edge: Edge::default(),
            mappable_files: MappableFiles::default(),
            read_ahead: ReadAhead::default(),
            page_holder: PageHolder::start(move |node, asked| {
                mount.wait().host().open_unless_leased(node, asked, &mut leases)
            })?,
            allows_stores,
            is_claimed,
            sibling: OnceLock::new(),
            caches_reads: AtomicBool::new(false),
            sees_calls,
            call_reader: CallReader::default(),
            pages_of_a_request: pages_of_a_request(),
            top_name: mountpoint.file_name().and_then(|name| Name::new(name.as_bytes())),
            drops_names_at_once: kernel_version() < KEEPS_RACED_NAMES,
            writes_back_copies: kernel_version() < AWAITS_WRITE_BACKS,
            reader: OnceLock::new(),
            mount,
            pool: Pool::start()?,
            leased_files: Arc::default(),
            file_clock: FileClock::new()?,
            overdue: Overdue::default(),
            channel: OnceLock::new(),
        })
    }

    pub(crate) fn connect(
        &'static self,
        session: &Session<impl fuser::Filesystem>,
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

    /// The release of the lock's file may still be in the kernel's queue.
    pub(crate) fn check_lock(&self, check: LockCheck) {
        let host = self.mount.wait().host();
        run(async move {
            host.read_ahead.contending(check.ino, Tid(0)).await;
            host.reader().catch_up().await;
            host.driver.check_lock(check);
        });
    }

    /// Makes a lock call again if it `has_met` a lock that only read-ahead may have kept.
    pub(super) async fn past_read_ahead<T, F: Future<Output = T>>(
        &self,
        (ino, thread): (Ino, Tid),
        call: impl Fn() -> F,
        has_met: fn(&T) -> bool,
    ) -> T {
        let outcome = call().await;
        if !has_met(&outcome) || !self.read_ahead.contending(ino, thread).await {
            return outcome;
        }
        self.reader().catch_up().await;
        call().await
    }

    pub(crate) fn device(&self) -> &Device {
        &self.channel.wait().device
    }

    pub(crate) fn own_calls(&self) -> &OwnCalls {
        &self.channel.wait().own_calls
    }

    /// On newer kernels a `syncfs` only starts to write mapped pages back, and leaves out as many as it likes.
    /// Fails if `thread` is being killed. A write-back that fails is a loss, which the sync itself reports.
    pub(crate) async fn write_stores_back(&self, thread: Tid) -> Result<()> {
        self.write_pages_back(self.files_with_stores(), File::sync_all, Unopened::Drop, thread)
            .await
            .map(drop)
    }

    /// Has the kernel drop the attributes and pages of all `nodes`. It may block.
    pub(super) fn invalidate_all(&self, nodes: &[NodeId]) {
        // It fails only if the kernel has no such inode, or the connection has ended.
        nodes.iter().for_each(|it| _ = self.channel.wait().notifier.inval_inode(INodeNo(it.0), 0, 0));
    }

    /// What a `syncfs` by `thread` does for this connection.
    pub(super) async fn save_all(&self, origin: Origin, thread: Tid) -> Result<()> {
        self.write_stores_back(thread).await?;
        self.save_what_is_sent(origin).await
    }

    /// The same, but it waits for no call that waits at an edge. That has its files' locks, and may wait for this save in turn.
    pub(super) async fn save_all_past_locks(&self, origin: Origin, thread: Tid) -> Result<()> {
        self.write_back_past_locks(self.files_with_stores(), origin, thread).await?;
        self.save_what_is_sent(origin).await
    }

    /// Brings the stores of `nodes` to the client core. Only an old kernel needs their locks for that, and only beside a truncation.
    pub(super) async fn write_back_past_locks(
        &self,
        nodes: FxHashSet<NodeId>,
        origin: Origin,
        thread: Tid,
    ) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        let [free, locked] = self.edge.part_by_locks(nodes);
        let call = if self.writes_back_copies { File::sync_all } else { sync_pages };
        self.write_pages_back(free, call, Unopened::Drop, thread).await?;
        self.write_pages_back(locked, sync_pages, Unopened::Drop, thread).await?;
        if self.writes_back_copies {
            self.await_unread_requests().await;
        }
        self.mount.wait().follow_write_backs(origin).await
    }

    async fn save_what_is_sent(&self, origin: Origin) -> Result<()> {
        let fs = self.mount.wait();
        // A drop does not wait for the write-backs that had begun.
        fs.follow_write_backs(origin).await?;
        fs.syncfs(origin).await
    }

    /// Those that may have some.
    pub(super) fn files_with_stores(&self) -> FxHashSet<NodeId> {
        let mut nodes = self.mappable_files.nodes();
        let fs = self.mount.wait();
        nodes.retain(|&node| fs.may_hide_data(fs.inspect_cache(|cache| cache.ino(node))));
        nodes
    }

    /// Returns those that it has left out.
    async fn write_pages_back(
        &self,
        nodes: FxHashSet<NodeId>,
        call: fn(&File) -> io::Result<()>,
        unopened: Unopened,
        thread: Tid,
    ) -> Result<FxHashSet<NodeId>> {
        let written = pin!(async {
            let mount = self.own_calls().device_number();
            let leased = match self.mappable_files.may_have_lease(&nodes) {
                // If that can't be told, an `open` does less harm than a drop.
                true => {
                    self.leased_files.ask(&self.pool, move || leased_files(mount).unwrap_or_default()).await
                }
                false => FxHashSet::default(),
            };
            let mut left_out = FxHashSet::default();
            for node in nodes {
                let opened = self.unblock(move |channel| channel.own_calls.with_pages(node, call));
                if leased.contains(&Ino(node.0)) || opened.await.is_err() {
                    match unopened {
                        Unopened::Drop => self.drop_pages(node, 0..u64::MAX).await,
                        Unopened::LeaveOut => _ = left_out.insert(node),
                    }
                }
            }
            left_out
        });
        match select(written, pin!(self.until_dying(thread))).await {
            Either::Left((left_out, _)) => Ok(left_out),
            Either::Right(_) => Err(Errno::INTR),
        }
    }

    /// An old kernel keeps a file's write-backs while a truncation or an `fsync` has its lock, and `sync_file_range` does not wait for those.
    async fn await_queued_copies(&self, nodes: FxHashSet<NodeId>, thread: Tid) -> Result<()> {
        let passed = pin!(async {
            for node in nodes {
                // That fails on a read-only mount. An `fsync` will do too, but keeps later write-backs there itself.
                if self.pass_lock(node, Arc::default()).await.is_err() {
                    let node = FxHashSet::from_iter([node]);
                    self.write_pages_back(node, File::sync_all, Unopened::LeaveOut, thread).await?;
                }
            }
            Ok(())
        });
        match select(passed, pin!(self.until_dying(thread))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => Err(Errno::INTR),
        }
    }

    /// It may block.
    fn open_unless_leased(
        &self,
        node: NodeId,
        asked: std::time::Instant,
        leases: &mut LeaseFinder,
    ) -> io::Result<File> {
        if let Some(opener) = self.mappable_files.sole_opener(node)
            && leases.is_leased(
                (self.own_calls().device_number(), Ino(node.0)),
                Path::new(&opener.path("")),
                asked,
            )?
        {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.own_calls().with_pages(node, File::try_clone)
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

/// Unlike `fsync` it takes no lock of the inode's.
fn sync_pages(file: &File) -> io::Result<()> {
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    sync_range(file, flags)
}

#[allow(unsafe_code)]
fn sync_range(file: &File, flags: u32) -> io::Result<()> {
    // SAFETY: it is given no memory.
    let has_failed = unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } < 0;
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// A connection keeps the limit that it began with. Before Linux 6.13 that is no setting.
fn pages_of_a_request() -> usize {
    let limit = std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").ok();
    limit.and_then(|it| it.trim().parse().ok()).map_or(USUAL_PAGES, |it| USUAL_PAGES.min(it))
}

fn kernel_version() -> [u32; 2] {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let mut numbers = release.split(|it: char| !it.is_ascii_digit());
    [(); 2].map(|()| numbers.next().and_then(|it| it.parse().ok()).unwrap_or(0))
}

/// Whether an `O_TMPFILE` looks like the trial of an overlay that is being mounted, and that must do without. It would go on
/// revalidating each copy under its placeholder of a name, and give `ESTALE`.
pub(super) fn is_trial_of_old_overlay(flags: i32, perm: u16) -> bool {
    flags & libc::O_ACCMODE == libc::O_WRONLY
        && perm & 0o7777 == 0
        && kernel_version() < OVERLAY_FOLLOWS_LINKS
}

pub(super) fn this_thread() -> Tid {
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

    fn hurry(&self, id: CallId) {
        self.driver.hurry(id);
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
    fn is_claimed(&self) -> bool {
        self.is_claimed
    }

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
        self.pages_of_a_request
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

    async fn drop_page(&self, node: NodeId, offset: u64, dropper: Arc<OnceLock<Tid>>) {
        let drop = move |channel: &Channel| {
            dropper.get_or_init(this_thread);
            channel.notifier.inval_inode(INodeNo(node.0), offset.cast_signed(), 1)
        };
        let _ = self.unblock(drop).await;
    }

    async fn send_stores(&self, node: NodeId, thread: Tid) -> Result<()> {
        self.write_pages_back(FxHashSet::from_iter([node]), sync_pages, Unopened::Drop, thread)
            .await
            .map(drop)
    }

    async fn send_stores_without_drops(&self, thread: Tid) -> Result<Option<FxHashSet<NodeId>>> {
        let nodes = self.files_with_stores();
        if nodes.is_empty() {
            return Ok(None);
        }
        // Only `fsync` waits for a write-back that reads keep in an old kernel. But it keeps later ones there itself.
        let may_be_held = self.writes_back_copies && self.read_ahead.count() >= MANY_READS;
        let call = if may_be_held { File::sync_all } else { sync_pages };
        let left_out = self.write_pages_back(nodes.clone(), call, Unopened::LeaveOut, thread).await?;
        if self.writes_back_copies {
            self.await_queued_copies(nodes, thread).await?;
        }
        Ok(Some(left_out))
    }

    fn most_holds(&self) -> usize {
        most_holds()
    }

    async fn start_write_backs(&self, node: NodeId) {
        let start = |file: &File| sync_range(file, libc::SYNC_FILE_RANGE_WRITE);
        let _ = self.write_pages_back(FxHashSet::from_iter([node]), start, Unopened::LeaveOut, Tid(0)).await;
    }

    fn most_copied_pages(&self) -> Option<u64> {
        let counts = std::fs::read_to_string("/proc/vmstat").ok()?;
        let count = counts.lines().find_map(|it| it.strip_prefix("nr_writeback_temp "))?;
        Some(count.parse::<u64>().ok()? + UNCOUNTED_PAGES)
    }

    /// A page that is written back from a copy may have gone by now, with or without later stores.
    async fn hold_pages(&self, node: NodeId, offset: u64, len: usize) -> Option<Box<dyn PageHold>> {
        if self.writes_back_copies { None } else { self.page_holder.hold(node, offset, len).await }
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

    async fn own_lookup(&self, dentry: Dentry) -> Result<()> {
        self.unblock(move |channel| channel.own_calls.look_up(&dentry)).await
    }

    async fn mounted_at(&self, name: Name) -> Mounted {
        let device = self.own_calls().device_number();
        self.pool.unblock(move || mounted_at(device, OsStr::from_bytes(&name))).await
    }

    async fn has_mounts_below(&self, thread: Tid, Dentry { parent, name }: Dentry) -> bool {
        let device = self.own_calls().device_number();
        self.pool.unblock(move || has_mounts_below(device, thread, parent, OsStr::from_bytes(&name))).await
    }

    async fn cached_size(&self, node: NodeId) -> Result<u64> {
        self.unblock(move |channel| channel.own_calls.cached_size(node)).await
    }

    fn cached_progress(&self, node: NodeId) -> Result<Progress> {
        self.own_calls().cached_progress(node).map_err(errno)
    }

    async fn forget_name(&self, dir: NodeId, name: Name) {
        let (notifier, dir) = (&self.channel.wait().notifier, INodeNo(dir.0));
        // They fail only if the kernel has no such thing, or the connection has ended.
        let _ = notifier.inval_entry(dir, OsStr::from_bytes(&name));
        let _ = notifier.inval_inode(dir, 0, 0);
    }

    async fn own_setattr(&self, node: NodeId) -> Result<()> {
        self.unblock(move |channel| channel.own_calls.setattr(node)).await
    }

    async fn pass_lock(&self, node: NodeId, locker: Arc<OnceLock<Tid>>) -> Result<()> {
        self.unblock(move |channel| channel.own_calls.pass_lock(node, || _ = locker.set(this_thread()))).await
    }

    /// The kernel lets no newcomer take a lock for which a real-time thread waits. It may pass an ordinary one.
    async fn pass_lock_in_turn(&self, node: NodeId, locker: Arc<OnceLock<Tid>>) -> Result<()> {
        self.unblock(move |channel| {
            let pass = || {
                let _ = become_real_time();
                channel.own_calls.pass_lock(node, || _ = locker.set(this_thread()))
            };
            thread::scope(|scope| {
                let witness = thread::Builder::new().name("witness".into()).spawn_scoped(scope, pass)?;
                witness.join().expect("it does not panic")
            })
        })
        .await
    }
}
