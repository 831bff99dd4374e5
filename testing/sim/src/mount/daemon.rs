//! The daemon's part in each request, as the mount's `serve` module plays it, and its threads that invalidate.

use std::cell::RefMut;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{
    Call, Created, Found, Handle, LookupResult, NewInode, Opened, Operation, Piece, Position, SetAttr, Stat,
    op,
};
use deputy_kernel_cache::{
    BeforeGetattr, CallKind, Dentry, KERNEL_TTL, KernelCache, NodeId, Notification, Reply, Request, SLACK,
    Tid, Truncate,
};
use deputy_proto::{Ino, OpenMode, Place, probe};

use super::thread::{Job, Mount, Notice, Output, Thread};
use super::vfs::{AttrReply, Cause, Inode};
use crate::process::{FsResult, Signal};
use crate::time::{any_span, millis, secs};

#[derive(Debug)]
pub(super) struct EntryReply {
    /// `None` if there is no such name.
    pub found: Option<AttrReply>,
    pub timeout: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OpenReply {
    pub handle: Handle,
    pub is_direct: bool,
    pub keeps_pages: bool,
}

fn bytes_of(pieces: &[Piece]) -> Bytes {
    let [Piece::Bytes(bytes)] = pieces else { unreachable!("the world joins the pieces") };
    bytes.clone()
}

fn attr_reply(node: NodeId, stat: &Stat, timeout: Duration) -> AttrReply {
    AttrReply { node, ino: stat.ino, attr: stat.attr, timeout }
}

fn entry_reply(reply: &mut Reply<'_>, dentry: Dentry, found: &Found) -> EntryReply {
    let entry = reply.entry(dentry, found);
    EntryReply {
        found: Some(attr_reply(entry.node, &found.stat, entry.attr_timeout)),
        timeout: entry.entry_timeout,
    }
}

fn open_reply(
    reply: &mut Reply<'_>,
    asked: OpenMode,
    stat: &Stat,
    handle: Handle,
    mode: OpenMode,
) -> OpenReply {
    let keeps_pages = asked == OpenMode::WRITE || reply.open_reader(stat, handle);
    OpenReply { handle, is_direct: mode.maps.is_none(), keeps_pages }
}

/// The requests. Each returns as its caller next runs, which is when the kernel caches the reply.
impl Thread {
    pub(super) async fn fuse_lookup(&mut self, dentry: &Dentry) -> FsResult<EntryReply> {
        let mut request = self.send().await;
        let result = loop {
            let place = self.place(dentry).await;
            let done = match self.call(request, Some(dentry.parent), op::Lookup { place }).await {
                Ok(done) => done,
                Err(error) => break Err(error),
            };
            let reply = self.reply(request, |reply| match &done {
                _ if reply.must_look_again(dentry.parent) => None,
                LookupResult::Found(found) => Some(entry_reply(reply, dentry.clone(), found)),
                &LookupResult::Absent { ttl } => {
                    Some(EntryReply { found: None, timeout: reply.negative_entry(dentry.clone(), ttl) })
                }
            });
            match reply.await {
                Some(reply) => break Ok(reply),
                None => request.began = self.now(),
            }
        };
        if let Ok(EntryReply { found: Some(found), .. }) = &result {
            self.mount.entries_sent.borrow_mut().entry(found.node).or_default().insert(self.id, self.now());
        }
        self.receive(result).await
    }

    pub(super) async fn fuse_getattr(&mut self, node: NodeId, handle: Option<Handle>) -> FsResult<AttrReply> {
        let request = self.send().await;
        let result = self.getattr(request, node, handle).await;
        self.receive(result).await
    }

    async fn getattr(
        &mut self,
        mut request: Request,
        node: NodeId,
        handle: Option<Handle>,
    ) -> FsResult<AttrReply> {
        let ino = self.with(|cache| cache.ino(node)).await;
        loop {
            let stat = self.call(request, Some(node), op::GetAttr { ino }).await?;
            if let Some(handle) = handle {
                self.with(|cache| cache.handle_used(ino, handle)).await;
                self.call(request, None, op::Flush { handle }).await?;
            }
            match self
                .with_time(|cache, now| cache.before_getattr(now, request, &stat, handle.is_some()))
                .await
            {
                BeforeGetattr::AwaitTruncate => {
                    self.await_truncate(ino).await;
                    request.began = self.now();
                    continue;
                }
                BeforeGetattr::Refresh { must_stat } if self.refresh_kernel(&stat, must_stat).await => {
                    return Ok(attr_reply(node, &stat, Duration::ZERO));
                }
                BeforeGetattr::Refresh { .. } | BeforeGetattr::Nothing => {}
            }
            if handle.is_some() {
                let before_read = self.reply(request, |reply| reply.getattr_before_read(&stat)).await;
                let mut reply = attr_reply(node, &stat, before_read.attr_timeout);
                reply.attr.mtime.0 += if before_read.must_alter_mtime { self.rng.i64(1..1 << 30) } else { 0 };
                return Ok(reply);
            }
            if let Some(timeout) = self.reply(request, |reply| reply.getattr(node, &stat)).await {
                return Ok(attr_reply(node, &stat, timeout));
            }
            probe::reached("mount: held a getattr over stale names");
            while self.with_time(|cache, now| cache.has_stale_names(now, node)).await {
                self.fs.sleep(millis(10)).await;
            }
        }
    }

    async fn await_truncate(&mut self, ino: Ino) {
        probe::reached("mount: held a getattr for a truncate");
        self.send().await;
        while let Some(truncate) = self.with(|cache| cache.truncate_of(ino)).await {
            if let Truncate::Answered(thread, _) = truncate {
                self.await_recipients(vec![thread]).await;
                return self.with(|cache| cache.truncate_finished(ino, truncate)).await;
            }
            self.fs.sleep(millis(5)).await;
        }
    }

    async fn refresh_kernel(&mut self, stat: &Stat, must_stat: bool) -> bool {
        probe::reached("mount: refreshed the kernel before a reply");
        let (vfs, node) = (&Rc::clone(&self.mount).vfs, NodeId::of(stat.ino));
        let inode = vfs.inode(node).expect("a request holds its inode");
        if must_stat && !self.stat_until_taken(&inode).await {
            return false;
        }
        let refresh = self.with(|cache| cache.begin_refresh(stat)).await;
        if refresh.must_drop_pages() {
            self.send().await;
            self.notify(Notification::AttributesAndPages(node), Cause::Thread).await;
        }
        let raise = self.with_time(|cache, now| cache.pages_dropped(now, refresh)).await;
        self.send().await;
        self.trace(|| format!("raises the size of {node:?} to {}", raise.size));
        if raise.size > inode.attr().size {
            vfs.modify(&inode, |cached| (cached.attr.size, cached.is_modified) = (raise.size, true));
        }
        self.with(|cache| cache.end_raise(raise, true)).await;
        true
    }

    /// A thread of the daemon's stats the file through the kernel.
    async fn stat_until_taken(&mut self, inode: &Inode) -> bool {
        let caller = std::mem::replace(&mut self.id, Tid(self.rng.u32(1..)));
        let is_taken = loop {
            let Ok((answered, _)) = Box::pin(self.refresh(inode, None)).await else { break false };
            self.send().await;
            let cached = inode.attr();
            if answered.attr.perm == cached.perm
                && self.with(|cache| cache.kernel_has(inode.ino, cached.size)).await
            {
                break true;
            }
        };
        self.id = caller;
        is_taken
    }

    pub(super) async fn fuse_setattr(&mut self, node: NodeId, set: SetAttr) -> FsResult<AttrReply> {
        let request = self.send().await;
        let result = self.setattr(request, node, set).await;
        self.receive(result).await
    }

    async fn setattr(&mut self, request: Request, node: NodeId, set: SetAttr) -> FsResult<AttrReply> {
        let (ino, is_truncate) = (self.with(|cache| cache.ino(node)).await, set.size.is_some());
        self.with(|cache| is_truncate.then(|| cache.begin_truncate(ino))).await;
        let result = self.call(request, Some(node), op::SetAttr { ino, handle: None, set }).await;
        self.with(|cache| (is_truncate && result.is_err()).then(|| cache.truncate_failed(ino))).await;
        let stat = result?;
        loop {
            if let Some(timeout) = self.reply(request, |reply| reply.setattr(node, &stat, is_truncate)).await
            {
                return Ok(attr_reply(node, &stat, timeout));
            }
            self.fs.sleep(millis(1)).await;
        }
    }

    pub(super) async fn fuse_mkdir(&mut self, dentry: Dentry) -> FsResult<EntryReply> {
        let request = self.send().await;
        let call = op::Make { place: self.place(&dentry).await, perm: 0o777, inode: NewInode::Dir };
        let result = match self.call(request, Some(dentry.parent), call).await {
            Ok(found) => Ok(self.reply(request, |reply| entry_reply(reply, dentry, &found)).await),
            Err(error) => Err(error),
        };
        self.receive(result).await
    }

    pub(super) async fn fuse_create(
        &mut self,
        dentry: Dentry,
        asked: OpenMode,
    ) -> FsResult<(OpenReply, EntryReply)> {
        let request = self.send().await;
        let call = op::Create {
            place: self.place(&dentry).await,
            perm: 0o666,
            exclusive: false,
            truncate: false,
            mode: asked,
        };
        let result = match self.call(request, Some(dentry.parent), call).await {
            Ok(Created { found, handle, mode }) => {
                let say = |reply: &mut Reply<'_>| {
                    (open_reply(reply, asked, &found.stat, handle, mode), entry_reply(reply, dentry, &found))
                };
                Ok(self.reply(request, say).await)
            }
            Err(error) => Err(error),
        };
        self.receive(result).await
    }

    pub(super) async fn fuse_remove(&mut self, dentry: &Dentry, is_dir: bool) -> FsResult<()> {
        let (request, place) = (self.send().await, self.place(dentry).await);
        let rmdir = self.with(|cache| is_dir.then(|| cache.begin_rmdir(dentry))).await;
        let call = if is_dir { Call::Rmdir { place } } else { Call::Unlink { place } };
        let result = self.call(request, Some(dentry.parent), call).await.map(drop);
        if let Some(rmdir) = rmdir.filter(|_| result.is_ok()) {
            self.with_time(|cache, now| cache.rmdir_succeeded(now, rmdir)).await;
        }
        self.receive(result).await
    }

    pub(super) async fn fuse_rename(&mut self, from: Dentry, to: Dentry) -> FsResult<()> {
        let request = self.send().await;
        let result = self.rename(request, from, to).await;
        self.receive(result).await
    }

    async fn rename(&mut self, request: Request, from: Dentry, to: Dentry) -> FsResult<()> {
        let call = op::Rename { from: self.place(&from).await, to: self.place(&to).await, replace: true };
        let about = Some(from.parent);
        let rename = self.with_time(|cache, now| cache.begin_rename(now, request, from, to)).await?;
        let result = self.call(request, about, call).await;
        if let Some(rename) = self.with_time(|cache, now| cache.end_rename(now, rename, result.is_ok())).await
        {
            self.reply(request, |reply| reply.renamed(rename)).await;
        }
        result
    }

    pub(super) async fn fuse_open(&mut self, ino: Ino, asked: OpenMode) -> FsResult<OpenReply> {
        let request = self.send().await;
        let result = match self.call(request, None, op::Open { ino, mode: asked }).await {
            Ok(Opened { stat, handle, mode }) => {
                Ok(self.reply(request, |it| open_reply(it, asked, &stat, handle, mode)).await)
            }
            Err(error) => Err(error),
        };
        self.receive(result).await
    }

    /// Of the whole file.
    pub(super) async fn fuse_read(&mut self, ino: Ino, open: OpenReply) -> FsResult<Bytes> {
        let request = self.send().await;
        self.with(|cache| cache.handle_used(ino, open.handle)).await;
        let call = op::Read { handle: open.handle, offset: 0, len: 1 << 20, fills_pages: !open.is_direct };
        let result = self.call(request, None, call).await.map(|pieces| bytes_of(&pieces));
        if let (Ok(bytes), false) = (&result, open.is_direct) {
            self.with(|cache| cache.read_short(ino, bytes.len() as u64)).await;
        }
        self.receive(result).await
    }

    /// Some writers are interrupted if they have to wait.
    pub(super) async fn fuse_write(
        &mut self,
        ino: Ino,
        handle: Handle,
        position: Position,
        end: u64,
        data: Bytes,
    ) -> FsResult<()> {
        let request = self.send().await;
        let patience = if self.rng.u8(..4) == 0 { any_span(&mut self.rng, millis(20)) } else { secs(3600) };
        let result = self
            .fs
            .call_within(patience, Signal::Interrupt, Call::Write { handle, position, data })
            .await
            .map(drop);
        self.with_time(|cache, now| {
            cache.call_ended(now, request, None, CallKind::Other, result.err());
            if result.is_ok() { cache.written(ino, end) } else { cache.write_failed(ino) }
        })
        .await;
        self.receive(result).await
    }

    /// `FUSE_FLUSH` and `FUSE_RELEASE`.
    pub(super) async fn fuse_close(&mut self, ino: Ino, handle: Handle, asked: OpenMode) {
        let request = self.send().await;
        self.with_time(|cache, now| {
            cache.call_ended(now, request, None, CallKind::Other, None);
            (asked != OpenMode::WRITE).then(|| cache.close_reader(ino, handle));
        })
        .await;
        let _ = self.fs.close(handle).await;
    }
}

impl Thread {
    /// The request lies in the kernel's queue until the daemon reads it.
    async fn send(&mut self) -> Request {
        self.was_answered_late = false;
        let delay = self.any_delay();
        self.fs.sleep(delay).await;
        Request { thread: self.id, began: self.now() }
    }

    async fn receive<T: std::fmt::Debug>(&mut self, reply: T) -> T {
        self.trace(|| format!("is sent {reply:?}"));
        self.mount.woken.borrow_mut().insert(self.id);
        self.preempt().await;
        self.mount.woken.borrow_mut().remove(&self.id);
        self.trace(|| "wakes".into());
        reply
    }

    async fn place(&mut self, dentry: &Dentry) -> Place {
        self.with(|cache| cache.place(dentry)).await
    }

    async fn call<O: Operation>(
        &mut self,
        request: Request,
        about: Option<NodeId>,
        operation: O,
    ) -> FsResult<O::Output> {
        let call = operation.into();
        let kind = CallKind::of(&call);
        self.mount.misplaced.borrow_mut().extend(self.unplaced.take().filter(|&node| about == Some(node)));
        let result = self.fs.call(call).await.map(O::output);
        if self.rng.u8(..8) == 0 {
            let delay = self.any_delay();
            self.fs.sleep(delay).await;
        }
        self.with_time(|cache, now| {
            cache.call_ended(now, request, about, kind, result.as_ref().err().copied())
        })
        .await;
        result
    }

    #[expect(clippy::await_holding_refcell_ref, reason = "the borrow stands for the daemon's lock")]
    async fn reply<T>(&mut self, request: Request, say: impl FnOnce(&mut Reply<'_>) -> T) -> T {
        let mount = Rc::clone(&self.mount);
        let mut cache = self.lock_cache(&mount).await;
        let mut reply = cache.reply(self.now(), request);
        let said = say(&mut reply);
        if self.late_reply_odds > 0 && self.rng.u32(..self.late_reply_odds) == 0 {
            probe::reached("mount: a reply was late");
            self.was_answered_late = true;
            self.fs.sleep(SLACK + any_span(&mut self.rng, secs(4))).await;
        } else if self.rng.u8(..64) == 0 {
            self.fs.sleep(SLACK * self.rng.u32(..8) / 8).await;
        }
        let sending = reply.finish();
        cache.sent(self.now(), sending);
        self.obey(&mut cache);
        said
    }

    async fn with<T>(&self, input: impl FnOnce(&mut KernelCache) -> T) -> T {
        self.with_time(|cache, _| input(cache)).await
    }

    async fn with_time<T>(&self, input: impl FnOnce(&mut KernelCache, deputy_proto::Instant) -> T) -> T {
        let mut cache = self.lock_cache(&self.mount).await;
        let result = input(&mut cache, self.now());
        self.obey(&mut cache);
        result
    }

    async fn lock_cache<'a>(&self, mount: &'a Mount) -> RefMut<'a, KernelCache> {
        while mount.cache.try_borrow_mut().is_err() {
            self.fs.sleep(millis(5)).await;
        }
        let mut cache = mount.cache.borrow_mut();
        for notice in mount.notices.take() {
            match notice {
                Notice::Purge(id, ino) => cache.purge(self.now(), id, ino),
                Notice::Evicted => cache.evicted(),
            }
        }
        cache
    }

    fn obey(&self, cache: &mut KernelCache) {
        while let Some(node) = cache.poll_stale_attributes() {
            self.trace(|| format!("invalidates the attributes of {node:?}"));
            self.mount.vfs.invalidate_attributes(node, Cause::Thread);
        }
        if cache.has_invalidation() {
            self.mount.output(Output::Start(Job::Invalidate));
        }
    }

    async fn invalidate(&mut self) {
        let Some(mut invalidation) = self.with_time(KernelCache::next_invalidation).await else { return };
        self.trace(|| format!("begins {invalidation:?}"));
        self.await_recipients(invalidation.recipients.clone()).await;
        for notification in invalidation.notifications() {
            self.send().await;
            self.notify(notification, Cause::Purge).await;
        }
        self.send().await;
        invalidation.purges.iter().for_each(|&id| self.mount.output(Output::Purged(id)));
        self.with_time(|cache, now| cache.invalidated(now, invalidation)).await;
    }

    async fn await_recipients(&self, mut threads: Vec<Tid>) {
        let deadline = self.now() + KERNEL_TTL;
        self.wait_for(|| {
            threads.retain(|thread| self.mount.woken.borrow().contains(thread));
            (threads.is_empty() || self.now() >= deadline).then_some(())
        })
        .await;
    }

    /// The kernel's part.
    async fn notify(&mut self, notification: Notification<'_>, cause: Cause) {
        self.trace(|| format!("sends {notification:?}"));
        let vfs = &Rc::clone(&self.mount).vfs;
        match notification {
            Notification::ExpireEntry(parent, name) => {
                let Some(dir) = vfs.inode(parent) else { return };
                if dir.lock.try_exclusive().is_none() {
                    probe::reached("mount: an invalidation waited for a directory's lock");
                }
                let _lock = self.lock(&dir.lock).await;
                vfs.dentry(&Dentry { parent, name: name.clone() }).inspect(|dentry| _ = dentry.until.take());
            }
            Notification::Attributes(node) => vfs.invalidate_attributes(node, cause),
            Notification::AttributesAndPages(node) => {
                vfs.invalidate_attributes(node, cause);
                if let Some(inode) = vfs.inode(node) {
                    self.drop_page(&inode).await;
                }
            }
        }
    }
}

pub(crate) async fn serve_job(mut thread: Thread, job: Job) {
    match job {
        Job::Invalidate => thread.invalidate().await,
        Job::Forget(node, lookups) => {
            thread.send().await;
            let forgotten = thread.with(|cache| cache.forget(node, lookups)).await;
            forgotten.into_iter().for_each(|ino| thread.mount.output(Output::Forget(ino)));
        }
    }
}
