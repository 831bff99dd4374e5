//! The requests that we take, and what we ask of the kernel at the start.
//!
//! What we don't take gets `ENOSYS`, on which the kernel refuses it with the proper errno (`ioctl`).
//!
//! A request's future takes kilobytes, and each layer around it would copy that. So the frequent ones are boxed at once.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Allocation, CallId, Handle, NewInode, Sought, XattrChange, op};
use deputy_filesystem::{
    Cacheable, ClientCore, DirEntry, EntryReply, Kernel, LAST_BYTE, LockRequest, LookupReply, Opening,
    Origin, Result, SetAttrRequest, WriteRequest,
};
use deputy_kernel_cache::{Dentry, NodeId, Tid};
use deputy_proto::{Ino, Kind, LockFamily, LockOwner, Name, Place, Xattrs};
use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, InitFlags,
    KernelConfig, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCopyFileRange, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs,
    ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use futures_util::FutureExt;
use futures_util::future::join_all;

use super::edge::{self, sibling_call};
use super::edge_state::Storer;
use super::host::{Mount, is_trial_of_old_overlay};
use super::leaving::Departure;
use super::replies::{
    Refuse, add_entry, send_absent, send_attr, send_conflict, send_created, send_entry, send_opened,
    send_pieces, send_sealed, send_statfs, send_statx, send_xattr,
};
use super::tasks::{prepare, run};
use crate::kernel::{Errand, LOCKS_XATTR, NO_INODE, SYNCFS_XATTR, set_time};
use crate::loss::ledger::{Ledger, Replaced};
use crate::task::Task;
use crate::visits::notes::Stake;
use crate::visits::{Visit, Visits};

/// The value of a result, or else fails the request and returns.
macro_rules! or_refuse {
    ($result:expr, $reply:ident) => {
        match $result {
            Ok(value) => value,
            Err(errno) => return $reply.error(errno),
        }
    };
}

/// Without these, answers would be wrong. So they would with `FUSE_ATOMIC_O_TRUNC`: the kernel would have us
/// truncate a file first, and only then see that it is a running program.
const REQUIRED: InitFlags = FOR_LOCKS.union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
/// Not `FUSE_NO_EXPORT_SUPPORT`, which would keep us from opening inodes by their ids.
/// Nor `FUSE_DO_READDIRPLUS`: a thread can sleep while it files a listing, and we would take it to have finished.
const WELCOME: InitFlags =
    InitFlags::FUSE_HAS_SYNCFS.union(InitFlags::FUSE_PARALLEL_DIROPS).union(InitFlags::FUSE_CACHE_SYMLINKS);

/// In a claimed tree the kernel decides on locks by itself.
const FOR_LOCKS: InitFlags = InitFlags::FUSE_POSIX_LOCKS.union(InitFlags::FUSE_FLOCK_LOCKS);

/// Every mount enforces ACLs, since by the mode alone the group would get all that an ACL's mask allows.
/// A default ACL overrides the umask, so the kernel must leave that to us.
const FOR_ACLS: InitFlags =
    InitFlags::FUSE_POSIX_ACL.union(InitFlags::FUSE_DONT_MASK).union(InitFlags::FUSE_SETXATTR_EXT);

const MAX_WRITE_BYTES: u32 = 1 << 20;
const MAX_COPY_BYTES: u64 = 1 << 30;
/// Read-ahead that waits for the store must not hold up other files'.
const MAX_BACKGROUND_REQUESTS: u16 = 1024;

/// The handle of what the daemon opens on its own errands. The client core counts up from zero.
const OWN_HANDLE: FileHandle = FileHandle(u64::MAX);

pub(crate) struct Adapter {
    pub(crate) fs: &'static Mount,
    pub(crate) departure: &'static Departure,
    pub(crate) ledger: &'static Ledger,
    pub(crate) visits: &'static Visits,
    pub(crate) has_xattrs: bool,
    pub(crate) is_synchronous: bool,
}

/// At `EINTR` from a `rename` or an `rmdir`, the kernel drops the dentry and detaches what is mounted below. It need not, since it
/// asks before each use. Only a dying caller is interrupted, so no program sees the other error.
fn keeping_dentries<T>(outcome: Result<T>) -> Result<T> {
    use deputy_filesystem::Errno;
    outcome.map_err(|errno| if errno == Errno::INTR { Errno::CANCELED } else { errno })
}

fn handle(file: FileHandle) -> Handle {
    Handle(file.0)
}

fn lock_mode(kind: LockType) -> Option<deputy_proto::Mode> {
    match kind {
        LockType::Read => Some(deputy_proto::Mode::Read),
        LockType::Write => Some(deputy_proto::Mode::Write),
        LockType::Unlock => None,
    }
}

async fn send_cacheable<R: Refuse, T>(
    fs: &Mount,
    reply: R,
    Cacheable { reply: outcome, receipt }: Cacheable<Result<T>>,
    send: impl FnOnce(R, T),
) {
    match outcome {
        Ok(value) => send(reply, value),
        Err(errno) => reply.refuse(errno),
    }
    fs.sent(receipt).await;
}

/// For a check of permission that passes whatever the attributes are. The kernel is made to discard them.
async fn answer_in_vain(fs: &Mount, ino: INodeNo, kind: FileType, reply: ReplyAttr) {
    fs.host().invalidate_attributes(NodeId(ino.0)).await;
    reply.attr(&Duration::ZERO, &FileAttr { ino, kind, ..NO_INODE });
}

impl Adapter {
    fn dentry(&self, dir: INodeNo, name: &OsStr) -> Result<Dentry, Errno> {
        Ok(Dentry { parent: NodeId(dir.0), name: Name::new(name.as_bytes()).ok_or(Errno::ENAMETOOLONG)? })
    }

    fn decline(&self, reply: impl Refuse) {
        self.refuse(reply, deputy_filesystem::Errno::NOSYS);
    }

    /// For an error that programs meet all the time.
    fn refuse(&self, reply: impl Refuse, errno: deputy_filesystem::Errno) {
        self.serve(async move { reply.refuse(errno) });
    }

    /// The daemon's own errands are nobody's, so that they don't end a program's run of requests.
    fn program(&self, request: &Request) -> Task {
        let is_own = self.fs.host().own_calls().errand(Tid(request.pid())).is_some();
        Task(if is_own { 0 } else { request.pid() })
    }

    fn begin(&self, request: &Request) -> (&'static Mount, Origin) {
        self.fs.host().reader().note(self.program(request));
        // Missing only on idmapped mounts, which we don't allow.
        let ids = [request.uid(), request.gid()].map(|id| id.unwrap_or(u32::MAX));
        (self.fs, self.fs.origin(CallId(request.request_id().0), ids, Tid(request.pid())))
    }

    /// For the requests whose caller can be looked at without waiting.
    fn begin_outside_exec(&self, request: &Request) -> (&'static Mount, Origin) {
        let begun = self.begin(request);
        self.fs.host().reader().keep_up_with(self.program(request));
        begun
    }

    /// Does the `work` of a request that changes something, once it is sure who will save that.
    fn change<F: Future, W: FnOnce(Origin) -> F>(
        &self,
        request: &Request,
        origin: Origin,
        work: W,
    ) -> impl Future<Output = F::Output> + use<F, W> {
        self.change_if(true, request, origin, work)
    }

    /// Stores through a mapping count when the file is opened, since any thread may write them back.
    fn change_if<F: Future, W: FnOnce(Origin) -> F>(
        &self,
        counts: bool,
        request: &Request,
        origin: Origin,
        work: W,
    ) -> impl Future<Output = F::Output> + use<F, W> {
        let visit = self.visit(request, Some(Stake::Changes));
        let &Adapter { ledger, visits, is_synchronous, .. } = self;
        async move {
            let visit = if counts { Some(visit.await) } else { None };
            let change = visit.map(|it| visits.begin_change(it));
            let stake = (counts && !is_synchronous).then(|| ledger.begin_stake());
            let must_save = matches!(change, Some(Err(_))) || matches!(stake, Some(Err(Replaced)));
            Box::pin(work(origin.saving(must_save).by(visit.and_then(|it| it.writer).map(Into::into)))).await
        }
    }

    /// Does the `work` of a request that opens a file. If that can be mapped for writing, its stores are at stake until it is released.
    fn open_file<T, F: Future<Output = Result<Cacheable<T>>>>(
        &self,
        request: &Request,
        flags: OpenFlags,
        work: F,
    ) -> impl Future<Output = Result<Cacheable<(T, Option<Storer>)>>> + use<T, F> {
        use deputy_filesystem::Errno;
        let may_store = flags.0 & libc::O_ACCMODE == libc::O_RDWR && self.fs.host().allows_stores();
        let (visit, &Adapter { ledger, visits, .. }) = (self.visit(request, Some(Stake::Changes)), self);
        self.if_heard(request, async move {
            let (mut storer, mut _stake) = (None, None);
            if may_store {
                let writer = visit.await.writer;
                _stake = Some(ledger.begin_stake().or(Err(Errno::STALE))?);
                let _link = visits.writers.begin_stores(writer).or(Err(Errno::NFILE))?;
                storer = Some(Storer { writer: writer.map(Into::into), _link });
            }
            let Cacheable { reply, receipt } = work.await?;
            Ok(Cacheable { reply: (reply, storer), receipt })
        })
    }

    /// Does the `work` of a request that gives its caller a descriptor, unless `syncfs` on that would succeed without asking us.
    fn if_heard<T, F: Future<Output = Result<T>>>(
        &self,
        request: &Request,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let visit = self.visit(request, None);
        async move { if visit.await.is_heard { work.await } else { Err(deputy_filesystem::Errno::ACCESS) } }
    }

    /// Refuses a lock whose loss would not fail its job, or would not reach the mount that has replaced this one.
    fn set_lock<F: Future<Output = Result<LockRequest>>>(
        &self,
        request: &Request,
        origin: Origin,
        ino: INodeNo,
        lock: F,
        wait: bool,
    ) -> impl Future<Output = Result<()>> + use<F> {
        use deputy_filesystem::Errno;
        let (fs, ledger, asker) = (self.fs, self.ledger, (Ino(ino.0), Tid(request.pid())));
        let visit = self.visit(request, Some(Stake::Locks));
        async move {
            let lock = lock.await?;
            let visit = if lock.mode.is_some() { Some(visit.await) } else { None };
            let origin = origin.by(visit.and_then(|it| it.writer).map(Into::into));
            if visit.is_some_and(|it| !it.is_noted) {
                return Err(Errno::NOLCK);
            }
            let _stake = lock.mode.map(|_| ledger.begin_stake()).transpose().or(Err(Errno::NOLCK))?;
            let is_refused = |outcome: &Result<()>| *outcome == Err(Errno::AGAIN);
            fs.host().past_read_ahead(asker, || fs.set_lock(origin, lock, wait), is_refused).await
        }
    }

    fn visit(&self, request: &Request, stake: Option<Stake>) -> impl Future<Output = Visit> + use<> {
        let (&Adapter { fs, visits, .. }, question) = (self, (request.pid(), stake));
        async move {
            match visits.recall(question) {
                Some(known) => known,
                None => fs.host().pool.unblock(move || visits.look(question)).await,
            }
        }
    }

    fn serve(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.fs.host().reader().serve(prepare(task));
    }

    fn answer<R: Refuse, T>(
        &self,
        reply: R,
        work: impl Future<Output = Result<T>> + Send + 'static,
        send: impl FnOnce(R, T) + Send + 'static,
    ) {
        self.serve(work.map(|outcome| match outcome {
            Ok(value) => send(reply, value),
            Err(errno) => reply.refuse(errno),
        }));
    }

    fn acknowledge(&self, reply: ReplyEmpty, work: impl Future<Output = Result<()>> + Send + 'static) {
        self.answer(reply, work, |reply, ()| reply.ok());
    }

    /// What the daemon is opening, if the request is its own and none of the client core's business.
    fn own_opening(&self, request: &Request) -> Option<FileType> {
        match self.fs.host().own_calls().errand(Tid(request.pid()))? {
            Errand::Anchor => Some(FileType::Directory),
            Errand::Pages => Some(FileType::RegularFile),
            Errand::Inode | Errand::Lock => None,
        }
    }

    fn answer_cacheable<R: Refuse, T: Send + 'static>(
        &self,
        reply: R,
        work: impl Future<Output: Into<Cacheable<Result<T>>>> + Send + 'static,
        send: impl FnOnce(R, T) + Send + 'static,
    ) {
        let fs = self.fs;
        self.serve(async move { send_cacheable(fs, reply, work.await.into(), send).await });
    }

    fn answer_entry(
        &self,
        request: &Request,
        reply: ReplyEntry,
        work: impl Future<Output = Result<Cacheable<EntryReply>>> + Send + 'static,
    ) {
        let (fs, id) = (self.fs, request.request_id());
        self.answer_cacheable(reply, work, move |reply, entry| send_entry(fs, id, reply, entry));
    }

    /// A job's other connection, and the request as that is to see it.
    fn sibling(&self, request: &Request) -> Option<(&'static Mount, Origin)> {
        let &sibling = self.fs.host().sibling.get()?;
        Some((
            sibling,
            sibling.origin(sibling_call(CallId(request.request_id().0)), [0, 0], Tid(request.pid())),
        ))
    }

    fn save_all(&self, request: &Request) -> impl Future<Output = Result<()>> + use<> {
        let (own, sibling, thread) = (self.begin(request), self.sibling(request), Tid(request.pid()));
        let save = move |(fs, origin): (&'static Mount, Origin)| fs.host().save_all(origin, thread);
        let saves = Vec::from_iter([own].into_iter().chain(sibling).map(save));
        join_all(saves).map(|outcomes| outcomes.into_iter().collect())
    }

    fn confirm_locks(&self, request: &Request) -> impl Future<Output = Result<()>> + use<> {
        let ((fs, origin), visits) = (self.begin(request), self.visits);
        async move {
            fs.confirm_locks(origin).await?;
            let reported = fs.host().pool.unblock(|| visits.notes.report_lost_locks()).await;
            reported.map_err(|_| deputy_filesystem::Errno::IO)
        }
    }

    /// `ENOSYS` for the others would have the kernel ask for no ACL either.
    fn supports(&self, xattr: &[u8]) -> bool {
        self.has_xattrs || Xattrs::is_acl(xattr)
    }

    fn change_xattr(&self, request: &Request, ino: INodeNo, change: XattrChange, reply: ReplyEmpty) {
        if !self.supports(&change.name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let (fs, origin) = self.begin(request);
        self.acknowledge(
            reply,
            self.change(request, origin, move |origin| fs.change_xattr(origin, NodeId(ino.0), change)),
        );
    }

    fn create_file(
        &self,
        request: &Request,
        dentry: Dentry,
        [mode, umask]: [Mode; 2],
        (flags, drop_privileges): (OpenFlags, bool),
        reply: ReplyCreate,
    ) {
        let (fs, origin) = self.begin_outside_exec(request);
        let (opener, creates) = (Task(request.pid()), &self.departure.creates);
        let create = creates.begin();
        let origin = origin.with_umask(umask.bits()).dropping_privileges(drop_privileges);
        self.answer_cacheable(
            reply,
            self.open_file(
                request,
                flags,
                self.change(request, origin, move |origin| {
                    fs.create(origin, dentry, mode.bits(), Opening(flags.0))
                }),
            ),
            move |reply, ((open, entry), storer)| {
                fs.host().edge.opened(open.handle, entry.node, storer);
                fs.host().mappable_files.opened(opener, open.handle, entry.node, flags);
                creates.made(create, opener, INodeNo(entry.node.0), FileHandle(open.handle.0));
                send_created(reply, (open, entry));
            },
        );
    }

    fn make(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        [mode, umask]: [Mode; 2],
        inode: NewInode,
        reply: ReplyEntry,
    ) {
        let dentry = or_refuse!(self.dentry(dir, name), reply);
        let (fs, origin) = self.begin_outside_exec(request);
        self.answer_entry(
            request,
            reply,
            self.change(request, origin, move |origin| {
                fs.make(origin.with_umask(umask.bits()), dentry, mode.bits(), inode)
            }),
        );
    }
}

impl Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let unsupported =
            |what| io::Error::new(io::ErrorKind::Unsupported, format!("this kernel lacks {what}"));
        let wanted = REQUIRED | FOR_ACLS | WELCOME & config.capabilities();
        let host = self.fs.host();
        let wanted = if host.is_claimed() { wanted - FOR_LOCKS } else { wanted };
        // One flag allows all shared mappings of descriptors that bypass the cache. Linux has it from 6.6.
        let maps = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP & config.capabilities();
        // Without stores, that takes cached reads. A claim has those anyway, and a mount that sees no calls could not keep zeros out of them.
        let has_none = !host.sees_calls || host.is_claimed() && !host.allows_stores();
        let maps = if has_none { InitFlags::empty() } else { maps };
        let caches_reads = !maps.is_empty() && !host.allows_stores();
        host.caches_reads.store(caches_reads, Ordering::Relaxed);
        // The first has each cached read begin with a getattr. The second keeps a new size or time from dropping pages that have stores.
        let pages = if caches_reads {
            InitFlags::FUSE_AUTO_INVAL_DATA
        } else {
            InitFlags::FUSE_EXPLICIT_INVAL_DATA | maps
        };
        config.add_capabilities(wanted | pages).map_err(|missing| unsupported(format!("{missing:?}")))?;
        // The parts of one large write would be sent side by side, and could append out of order.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(MAX_WRITE_BYTES).map_err(|_| unsupported("large writes".into()))?;
        config.set_max_background(MAX_BACKGROUND_REQUESTS).map_err(|_| unsupported("read-ahead".into()))?;
        Ok(())
    }

    /// On `fuseblk`, `umount` waits for this.
    fn destroy(&self) {
        self.departure.unmounted();
    }

    /// The kernel tells us once. `EAGAIN` makes fuser ask again, in case a fatal signal follows.
    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        // fuser is about to start the thread that asks again.
        self.fs.host().placement.stop_following();
        self.fs.interrupt(CallId(id.0));
        self.fs.host().sibling.get().inspect(|sibling| sibling.interrupt(sibling_call(CallId(id.0))));
        Err(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let dentry = or_refuse!(self.dentry(dir, name), reply);
        let ((fs, origin), id) = (self.begin_outside_exec(request), request.request_id());
        self.answer_cacheable(reply, Box::pin(fs.lookup(origin, dentry)), move |reply, found| match found {
            LookupReply::Found(entry) => send_entry(fs, id, reply, entry),
            LookupReply::Absent => send_absent(fs, reply),
            LookupReply::Sealed(entry) => send_sealed(reply, entry),
        });
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.fs.host().reader().serve_in_order(prepare(self.fs.forget(NodeId(ino.0), lookups)));
    }

    fn batch_forget(&self, _: &Request, nodes: &[fuser::Forget]) {
        nodes.iter().for_each(|node| run(self.fs.forget(NodeId(node.ino().0), node.nlookup())));
        self.fs.host().reader().linger();
    }

    fn getattr(&self, request: &Request, ino: INodeNo, file: Option<FileHandle>, reply: ReplyAttr) {
        if let Some(kind) = self.own_opening(request) {
            // Root needs no permission.
            return run(answer_in_vain(self.fs, ino, kind, reply));
        }
        // Every absolute path asks for the root's. In the middle of `exec` the kernel asks only for a program's.
        let (fs, origin) =
            if Ino(ino.0) == Ino::ROOT { self.begin_outside_exec(request) } else { self.begin(request) };
        let attributes = Box::pin(fs.getattr(origin, NodeId(ino.0), file.map(handle)));
        let Some(create) = self.departure.creates.resume(Task(request.pid()), ino) else {
            return self.answer_cacheable(reply, attributes, send_attr);
        };
        self.serve(async move {
            match attributes.await {
                // Nor does whoever has just made the file.
                Err(deputy_filesystem::Errno::NOTCONN) => {
                    answer_in_vain(fs, ino, FileType::RegularFile, reply).await
                }
                outcome => send_cacheable(fs, reply, outcome.into(), send_attr).await,
            }
            drop(create);
        });
    }

    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        changes: SetAttr,
        file: Option<FileHandle>,
        drop_privileges: bool,
        reply: ReplyAttr,
    ) {
        if self.fs.host().own_calls().errand(Tid(request.pid())) == Some(Errand::Lock) {
            self.fs.has_lock(NodeId(ino.0));
            return reply.refuse(Errand::HAS_LOCK);
        }
        let set = deputy_client::SetAttr {
            perm: changes.mode.map(|mode| mode.bits()),
            uid: changes.uid,
            gid: changes.gid,
            size: changes.size,
            atime: changes.atime.map(set_time),
            mtime: changes.mtime.map(set_time),
        };
        // An empty change is how `chown(-1, -1)` arrives, and the kernel's own wish to drop privileges.
        let drops_privileges = drop_privileges || changes == SetAttr::default();
        let set_size = set.size.is_some();
        let change = SetAttrRequest { node: NodeId(ino.0), handle: file.map(handle), set, drops_privileges };
        let (fs, origin) = self.begin_outside_exec(request);
        self.answer_cacheable(
            reply,
            self.change(request, origin, move |origin| {
                fs.setattr(if set_size { edge::before_discard(fs, origin) } else { origin }, change)
            }),
            send_attr,
        );
    }

    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if name == SYNCFS_XATTR {
            return self.answer(reply, self.save_all(request), move |reply, ()| send_xattr(reply, room, &[]));
        }
        if name == LOCKS_XATTR {
            return self
                .answer(reply, self.confirm_locks(request), move |reply, ()| send_xattr(reply, room, &[]));
        }
        if !self.supports(name.as_bytes()) {
            return self.refuse(reply, deputy_filesystem::Errno::OPNOTSUPP);
        }
        // The daemon's own calls must not wait for an ACL, nor have a file's capabilities taken off. At this error the
        // kernel goes on as if there were neither, and caches nothing.
        if self.fs.host().own_calls().errand(Tid(request.pid())).is_some() {
            return reply.error(Errno::EAGAIN);
        }
        let (fs, origin) = self.begin(request);
        let value = Box::pin(fs.getxattr(origin, NodeId(ino.0), Bytes::copy_from_slice(name.as_bytes())));
        self.answer_cacheable(reply, value, move |reply, value: Option<Bytes>| match value {
            Some(value) => send_xattr(reply, room, &value),
            None => reply.refuse(deputy_filesystem::Errno::NODATA),
        });
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        let (fs, origin) = self.begin(request);
        self.answer(reply, fs.listxattr(origin, NodeId(ino.0), !self.has_xattrs), move |reply, names| {
            send_xattr(reply, room, &names)
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _position: u32,
        drops_setgid: bool,
        reply: ReplyEmpty,
    ) {
        let must_exist = (!flags.is_empty()).then_some(flags.contains(XattrFlags::XATTR_REPLACE));
        let [name, value] = [name.as_bytes(), value].map(Bytes::copy_from_slice);
        self.change_xattr(
            request,
            ino,
            XattrChange { name, value: Some(value), must_exist, drops_setgid },
            reply,
        );
    }

    fn removexattr(&self, request: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = Bytes::copy_from_slice(name.as_bytes());
        self.change_xattr(
            request,
            ino,
            XattrChange { name, value: None, must_exist: Some(true), drops_setgid: false },
            reply,
        );
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        let (fs, origin) = self.begin(request);
        self.answer(reply, fs.readlink(origin, Ino(ino.0)), |reply, target| reply.data(&target));
    }

    fn mknod(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        umask: Mode,
        device: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let inode = match kind {
            FileType::RegularFile => NewInode::File,
            FileType::NamedPipe => NewInode::Special { kind: Kind::Fifo, device: 0 },
            FileType::Socket => NewInode::Special { kind: Kind::Socket, device: 0 },
            FileType::CharDevice => NewInode::Special { kind: Kind::CharDevice, device: device.into() },
            FileType::BlockDevice => NewInode::Special { kind: Kind::BlockDevice, device: device.into() },
            FileType::Directory | FileType::Symlink => return reply.error(Errno::EINVAL),
        };
        self.make(request, dir, name, [mode, umask], inode, reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(request, dir, name, [mode, umask], NewInode::Dir, reply);
    }

    fn symlink(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let inode = NewInode::Symlink(Bytes::copy_from_slice(target.as_os_str().as_bytes()));
        self.make(request, dir, name, [0o777, 0].map(Mode::from_bits_truncate), inode, reply);
    }

    fn link(&self, request: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let dentry = or_refuse!(self.dentry(dir, name), reply);
        let (fs, origin) = self.begin_outside_exec(request);
        self.answer_entry(
            request,
            reply,
            self.change(request, origin, move |origin| fs.link(origin, Ino(ino.0), dentry)),
        );
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let dentry = or_refuse!(self.dentry(dir, name), reply);
        let (fs, origin) = self.begin_outside_exec(request);
        let thread = Tid(request.pid());
        let unlink = move |origin| fs.unlink(edge::before_removal(fs, origin, thread), dentry);
        self.answer_cacheable(reply, self.change(request, origin, unlink), |reply, ()| reply.ok());
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let dentry = or_refuse!(self.dentry(dir, name), reply);
        let (fs, origin) = self.begin(request);
        let thread = Tid(request.pid());
        let rmdir = move |origin| fs.rmdir(edge::before_removal(fs, origin, thread), dentry);
        self.acknowledge(reply, self.change(request, origin, rmdir).map(keeping_dentries));
    }

    fn rename(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        new_dir: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let from = or_refuse!(self.dentry(dir, name), reply);
        let to = or_refuse!(self.dentry(new_dir, new_name), reply);
        let exchanges = flags == RenameFlags::RENAME_EXCHANGE;
        if !exchanges && !(RenameFlags::RENAME_NOREPLACE | RenameFlags::RENAME_WHITEOUT).contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let (fs, origin) = self.begin(request);
        let claimed = self.sibling(request).filter(|(it, _)| it.is_claimed());
        let thread = Tid(request.pid());
        let rename = move |origin: Origin| async move {
            let moved = &[&from, &to][..if exchanges { 2 } else { 1 }];
            let origin = edge::before_rename(fs, origin, thread, moved).await?;
            if let Some(claimed) = claimed {
                for dentry in moved {
                    Box::pin(fs.save_claim_below(origin, dentry, claimed)).await?;
                }
            }
            if exchanges {
                return Box::pin(fs.exchange(origin, from, to)).await;
            }
            let origin = origin.leaving_whiteout(flags.contains(RenameFlags::RENAME_WHITEOUT));
            fs.rename(origin, from, to, !flags.contains(RenameFlags::RENAME_NOREPLACE)).await
        };
        self.answer_cacheable(
            reply,
            self.change(request, origin, rename).map(keeping_dentries),
            |reply, ()| reply.ok(),
        );
    }

    fn create(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        drop_privileges: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let dentry = or_refuse!(self.dentry(dir, name), reply);
        self.create_file(request, dentry, [mode, umask], (flags, drop_privileges), reply);
    }

    fn open(
        &self,
        request: &Request,
        ino: INodeNo,
        flags: OpenFlags,
        _drop_privileges: bool,
        reply: ReplyOpen,
    ) {
        if self.own_opening(request).is_some() {
            // A flush would take the inode's lock, and write all its pages back.
            return reply.opened(OWN_HANDLE, FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
        }
        let ((fs, origin), opener) = (self.begin_outside_exec(request), Task(request.pid()));
        self.answer_cacheable(
            reply,
            self.open_file(
                request,
                flags,
                self.change_if(flags.0 & libc::O_ACCMODE != libc::O_RDONLY, request, origin, move |origin| {
                    fs.open(origin, Ino(ino.0), Opening(flags.0))
                }),
            ),
            move |reply, (open, storer)| {
                fs.host().edge.opened(open.handle, NodeId(ino.0), storer);
                fs.host().mappable_files.opened(opener, open.handle, NodeId(ino.0), flags);
                send_opened(reply, open);
            },
        );
    }

    fn read(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        offset: u64,
        len: u32,
        flags: OpenFlags,
        owner: Option<fuser::LockOwner>,
        reply: ReplyData,
    ) {
        // The daemon wants only pages that are there.
        if file == OWN_HANDLE {
            return reply.error(Errno::EIO);
        }
        // Only a read that bypasses the page cache is any one process's.
        let call = op::Read { handle: handle(file), offset, len, fills_pages: owner.is_none() };
        let (fs, origin) = self.begin(request);
        if !call.fills_pages {
            return self.answer(reply, fs.read(origin, Ino(ino.0), call), send_pieces);
        }
        let host = fs.host();
        host.mappable_files.filling(NodeId(ino.0), host.own_calls().device_number(), &host.placement);
        let id = CallId(request.request_id().0);
        let key = (call.handle, Tid(request.pid()), id);
        let reserves = flags.0 & libc::O_ACCMODE == libc::O_RDWR;
        let answer = fs.fill(origin, Ino(ino.0), call, reserves).map(move |outcome| match outcome {
            Ok((pieces, _unsent)) => send_pieces(reply, pieces),
            Err(errno) => reply.refuse(errno),
        });
        let task = Task(request.pid());
        let is_in_way = move || {
            (reserves || fs.inspect_cache(|cache| cache.is_unsettled(Ino(ino.0)))) && task.has_ended()
        };
        self.serve(
            fs.host()
                .read_ahead
                .begin(key, (Ino(ino.0), reserves), answer, is_in_way, move || fs.host().interrupt(id)),
        );
    }

    fn write(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        offset: u64,
        data: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        _: Option<fuser::LockOwner>,
        reply: ReplyWrite,
    ) {
        let write = WriteRequest {
            ino: Ino(ino.0),
            handle: handle(file),
            offset,
            data: Bytes::copy_from_slice(data),
            flags: Opening(flags.0),
            is_mapped_page: how.contains(WriteFlags::FUSE_WRITE_CACHE),
            drops_privileges: how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID),
        };
        let (fs, origin) =
            if write.is_mapped_page { self.begin(request) } else { self.begin_outside_exec(request) };
        if write.is_mapped_page && fs.host().writes_back_copies {
            fs.expect_write_back(origin, data.len() as u32);
        }
        let (is_mapped_page, writers) = (write.is_mapped_page, &self.visits.writers);
        let written = self.change_if(!is_mapped_page, request, origin, move |origin| fs.write(origin, write));
        self.answer_cacheable(
            reply,
            written.inspect(move |outcome| {
                if is_mapped_page && outcome.reply.is_err() {
                    writers.note_refused_stores();
                }
            }),
            |reply, len| reply.written(len as u32),
        );
    }

    fn copy_file_range(
        &self,
        request: &Request,
        source: INodeNo,
        file: FileHandle,
        offset: u64,
        target: INodeNo,
        target_file: FileHandle,
        target_offset: u64,
        len: u64,
        _: fuser::CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        let (fs, origin) = self.begin(request);
        let len = len.min(MAX_COPY_BYTES) as u32;
        let from = (Ino(source.0), op::Read { handle: handle(file), offset, len, fills_pages: false });
        let copied = self.change(request, origin, move |origin| {
            fs.copy(origin, from, (Ino(target.0), handle(target_file), target_offset))
        });
        self.answer_cacheable(reply, copied, |reply, len| reply.copied(len.into()));
    }

    fn lseek(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let sought = match whence {
            Whence::Data => Sought::Data,
            Whence::Hole => Sought::Hole,
        };
        let ((fs, origin), call) = (self.begin(request), op::Seek { handle: handle(file), offset, sought });
        self.answer(reply, fs.seek(origin, Ino(ino.0), call), ReplyLseek::offset);
    }

    fn fallocate(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        offset: u64,
        len: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !FallocateFlags::all().contains(mode) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let how = Allocation {
            extend: !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
            zero: mode
                .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
        };
        let ((fs, origin), call) =
            (self.begin(request), op::Allocate { handle: handle(file), offset, len, how });
        let id = sibling_call(CallId(request.request_id().0));
        let allocate = move |origin| async move {
            let _lock = how.zero.then(|| fs.host().edge.note_locks(id, vec![NodeId(ino.0)], false));
            let origin = if how.zero { edge::before_discard(fs, origin) } else { origin };
            fs.allocate(origin, Ino(ino.0), call).await
        };
        self.answer_cacheable(reply, self.change(request, origin, allocate), |reply, ()| reply.ok());
    }

    fn flush(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        reply: ReplyEmpty,
    ) {
        if file == OWN_HANDLE {
            return reply.ok();
        }
        let (fs, origin) = self.begin(request);
        let closing = fs.host().read_ahead.closing(handle(file), Tid(request.pid()));
        let (visit, visits, thread) = (self.visit(request, Some(Stake::Locks)), self.visits, request.pid());
        self.acknowledge(reply, async move {
            closing.await;
            let may_lock = fs.host().read_ahead.may_lock(handle(file));
            if may_lock {
                // A job may have inherited the lock. Its daemon closes all that it has inherited, before the command starts.
                visit.await;
                // A process that is being killed loses its locks all the same.
                let _ = fs.follow_write_backs(origin).await;
            }
            let landed = fs.save_landed(origin, Ino(ino.0)).await;
            fs.host().page_holder.close(NodeId(ino.0)).await;
            let flushed = fs.flush(origin, (Ino(ino.0), handle(file)), owner.0).await;
            if may_lock && flushed == Err(deputy_filesystem::Errno::IO) {
                fs.host().pool.unblock(move || visits.report_lost_lock(thread)).await;
            }
            flushed.and(landed)
        });
    }

    fn release(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        flags: OpenFlags,
        _: Option<fuser::LockOwner>,
        _flush: bool,
        reply: ReplyEmpty,
    ) {
        if file == OWN_HANDLE {
            return reply.ok();
        }
        let (fs, origin) = self.begin(request);
        self.departure.creates.released(file);
        fs.host().mappable_files.released(handle(file));
        fs.host().read_ahead.released(handle(file));
        // `close` has returned already, and the next request may be for a lock that this one frees.
        let released = async move {
            fs.save_landed_at_release(origin, Ino(ino.0), handle(file)).await;
            fs.release(Ino(ino.0), handle(file), Opening(flags.0)).await;
            fs.host().edge.released(handle(file));
            fs.host().page_holder.close(NodeId(ino.0)).await;
        };
        fs.host().reader().serve_in_order(prepare(released.map(|()| reply.ok())));
    }

    fn fsync(&self, request: &Request, ino: INodeNo, file: FileHandle, _data_only: bool, reply: ReplyEmpty) {
        if file == OWN_HANDLE {
            return reply.ok();
        }
        let (fs, origin) = self.begin(request);
        self.acknowledge(reply, async move {
            fs.host().page_holder.close(NodeId(ino.0)).await;
            fs.fsync(origin, NodeId(ino.0), handle(file)).await
        });
    }

    fn fsyncdir(
        &self,
        request: &Request,
        dir: INodeNo,
        file: FileHandle,
        _data_only: bool,
        reply: ReplyEmpty,
    ) {
        if file == OWN_HANDLE {
            return reply.ok();
        }
        let (fs, origin) = self.begin(request);
        self.acknowledge(reply, fs.fsyncdir(origin, NodeId(dir.0), handle(file)));
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.acknowledge(reply, self.save_all(request));
    }

    fn opendir(&self, request: &Request, dir: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        if self.fs.is_claimed() && self.visits.hears_all() {
            // From now on the kernel opens directories by itself, and keeps their listings.
            return self.decline(reply);
        }
        if self.own_opening(request).is_some() {
            return reply.opened(OWN_HANDLE, FopenFlags::empty());
        }
        if self.fs.is_claimed() {
            // As it would by itself, but not for everybody.
            let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_CACHE_DIR;
            let heard = self.if_heard(request, std::future::ready(Ok(())));
            return self.answer(reply, heard, move |reply, ()| reply.opened(FileHandle(0), flags));
        }
        let (fs, origin) = self.begin_outside_exec(request);
        self.answer(reply, self.if_heard(request, fs.opendir(origin, NodeId(dir.0))), |reply, handle| {
            reply.opened(FileHandle(handle.0), FopenFlags::empty())
        });
    }

    fn readdir(
        &self,
        request: &Request,
        dir: INodeNo,
        file: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let (fs, origin) = self.begin_outside_exec(request);
        self.serve(async move {
            let add = |entry: DirEntry<'_>| add_entry(&mut reply, entry);
            match fs.readdir(origin, NodeId(dir.0), handle(file), offset, add).await {
                Ok(()) => reply.ok(),
                Err(errno) => reply.refuse(errno),
            }
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, file: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        if file != OWN_HANDLE && !self.fs.is_claimed() {
            self.fs.releasedir(handle(file));
        }
        reply.ok();
        self.fs.host().reader().linger();
    }

    fn statfs(&self, request: &Request, ino: INodeNo, reply: ReplyStatfs) {
        let (fs, origin) = self.begin(request);
        self.answer(reply, fs.statfs(origin, NodeId(ino.0)), send_statfs);
    }

    /// The kernel sends it in place of a getattr if a program asks for the birth time.
    fn statx(
        &self,
        request: &Request,
        ino: INodeNo,
        file: Option<FileHandle>,
        _: fuser::StatxMask,
        reply: fuser::ReplyStatx,
    ) {
        let (fs, origin) = self.begin(request);
        self.answer_cacheable(reply, fs.getattr(origin, NodeId(ino.0), file.map(handle)), send_statx);
    }

    fn ioctl(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: fuser::IoctlFlags,
        _: u32,
        _: &[u8],
        _: u32,
        reply: fuser::ReplyIoctl,
    ) {
        self.decline(reply);
    }

    fn poll(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: fuser::PollEvents,
        _: Option<fuser::PollNotifier>,
        reply: fuser::ReplyPoll,
    ) {
        self.decline(reply);
    }

    fn tmpfile(
        &self,
        request: &Request,
        dir: INodeNo,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        if is_trial_of_old_overlay(flags.0, mode.bits()) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let dentry = Dentry { parent: NodeId(dir.0), name: Place::nameless(Ino(dir.0)).name };
        self.create_file(request, dentry, [mode, umask], (flags, false), reply);
    }

    fn getlk(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        let owner = LockOwner { family: LockFamily::Fcntl, token: owner.0 };
        let lock = LockRequest {
            ino: Ino(ino.0),
            handle: handle(file),
            owner,
            mode: lock_mode(kind),
            first,
            last,
            pid: 0,
        };
        let (fs, origin) = self.begin(request);
        let lock = fs.place_lock(origin, lock);
        let asker = (Ino(ino.0), Tid(request.pid()));
        let conflict = async move {
            let lock = lock.await?;
            fs.host()
                .past_read_ahead(asker, || fs.test_lock(origin, lock), |it| matches!(it, Ok(Some(_))))
                .await
        };
        self.answer(reply, conflict, send_conflict);
    }

    fn setlk(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let owner = LockOwner { family: LockFamily::Fcntl, token: owner.0 };
        let lock = LockRequest {
            ino: Ino(ino.0),
            handle: handle(file),
            owner,
            mode: lock_mode(kind),
            first,
            last,
            pid,
        };
        let (fs, origin) = self.begin(request);
        fs.host().read_ahead.note_lock(lock.handle);
        let lock = fs.place_lock(origin, lock);
        self.acknowledge(reply, self.set_lock(request, origin, ino, lock, wait));
    }

    fn flock(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let owner = LockOwner { family: LockFamily::Flock, token: owner.0 };
        let lock = LockRequest {
            ino: Ino(ino.0),
            handle: handle(file),
            owner,
            mode: lock_mode(kind),
            first: 0,
            last: LAST_BYTE,
            pid,
        };
        let (fs, origin) = self.begin(request);
        fs.host().read_ahead.note_lock(lock.handle);
        self.acknowledge(reply, self.set_lock(request, origin, ino, std::future::ready(Ok(lock)), wait));
    }
}
