//! The kernel's requests. The daemon serves each as a task of its own, with the code that a real mount runs.
//!
//! Each returns as its caller next runs, which is when the kernel files the reply.

use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{CallId, Handle, NewInode, Piece, SetAttr, op};
use deputy_filesystem::{
    AttrReply, Cacheable, DirEntry, EntryReply, Errno, Filesystem, LookupReply, OpenReply, Opening, Origin,
    Receipt, Result, SetAttrRequest, Unsent, WriteRequest,
};
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{Ino, Name, Target, probe};
use futures_channel::oneshot;

use super::machine::{Daemon, Request};
use super::thread::{LONGEST_DELAY, Thread, any_delay};
use crate::time::{any_span, millis, secs};

const CALLER: [u32; 2] = [1000, 100];
/// So few that a listing takes several requests.
const ENTRIES_PER_READDIR: usize = 4;

/// A reply, the receipt for it if the kernel files it, and what a fill keeps until it is sent.
type Answer<T> = (Result<T>, Option<Receipt>, Option<Unsent>);

fn plain<T>(outcome: Result<T>) -> Answer<T> {
    (outcome, None, None)
}

fn cacheable<T>(outcome: impl Into<Cacheable<Result<T>>>) -> Answer<T> {
    let Cacheable { reply, receipt } = outcome.into();
    (reply, Some(receipt), None)
}

fn joined(pieces: Vec<Piece>) -> Bytes {
    let [Piece::Bytes(bytes)] = &pieces[..] else { unreachable!("the world joins the pieces") };
    bytes.clone()
}

impl Thread {
    pub(super) async fn fuse_lookup(&mut self, dentry: Dentry) -> Result<LookupReply> {
        self.request(async |fs, origin| cacheable(fs.lookup(origin, dentry).await)).await
    }

    pub(super) async fn fuse_getattr(&mut self, node: NodeId, handle: Option<Handle>) -> Result<AttrReply> {
        self.request(async move |fs, origin| cacheable(fs.getattr(origin, node, handle).await)).await
    }

    pub(super) async fn fuse_setattr(
        &mut self,
        node: NodeId,
        handle: Option<Handle>,
        set: SetAttr,
    ) -> Result<AttrReply> {
        let request = SetAttrRequest { node, handle, set, drops_privileges: false };
        self.request(async move |fs, origin| cacheable(fs.setattr(origin, request).await)).await
    }

    pub(super) async fn fuse_mkdir(&mut self, dentry: Dentry) -> Result<EntryReply> {
        self.request(async |fs, origin| cacheable(fs.make(origin, dentry, 0o777, NewInode::Dir).await)).await
    }

    pub(super) async fn fuse_create(
        &mut self,
        dentry: Dentry,
        flags: Opening,
    ) -> Result<(OpenReply, EntryReply)> {
        self.request(async move |fs, origin| cacheable(fs.create(origin, dentry, 0o666, flags).await)).await
    }

    pub(super) async fn fuse_link(&mut self, ino: Ino, dentry: Dentry) -> Result<EntryReply> {
        self.request(async move |fs, origin| cacheable(fs.link(origin, ino, dentry).await)).await
    }

    pub(super) async fn fuse_remove(&mut self, dentry: Dentry, is_dir: bool) -> Result<()> {
        self.request(async move |fs, origin| match is_dir {
            true => plain(fs.rmdir(origin, dentry).await),
            false => cacheable(fs.unlink(origin, dentry).await),
        })
        .await
    }

    pub(super) async fn fuse_rename(&mut self, from: Dentry, to: Dentry) -> Result<()> {
        self.request(async |fs, origin| cacheable(fs.rename(origin, from, to, true).await)).await
    }

    pub(super) async fn fuse_exchange(&mut self, one: Dentry, other: Dentry) -> Result<()> {
        self.request(async |fs, origin| cacheable(fs.exchange(origin, one, other).await)).await
    }

    pub(super) async fn fuse_open(&mut self, ino: Ino, flags: Opening) -> Result<OpenReply> {
        self.request(async move |fs, origin| cacheable(fs.open(origin, ino, flags).await)).await
    }

    /// Of the whole file.
    pub(super) async fn fuse_read(&mut self, ino: Ino, handle: Handle) -> Result<Bytes> {
        let call = op::Read { handle, offset: 0, len: 1 << 20, fills_pages: false };
        self.request(async move |fs, origin| plain(fs.read(origin, ino, call).await)).await.map(joined)
    }

    pub(super) async fn fuse_fill(&mut self, ino: Ino, handle: Handle, can_write: bool) -> Result<Bytes> {
        let call = op::Read { handle, offset: 0, len: 1 << 20, fills_pages: true };
        let fill =
            async move |fs: &Filesystem<Daemon>, origin| match fs.fill(origin, ino, call, can_write).await {
                Ok((pieces, unsent)) => (Ok(pieces), None, Some(unsent)),
                Err(errno) => plain(Err(errno)),
            };
        self.request(fill).await.map(joined)
    }

    pub(super) async fn fuse_write(&mut self, write: WriteRequest) -> Result<()> {
        self.request(async |fs, origin| cacheable(fs.write(origin, write).await)).await.map(drop)
    }

    pub(super) async fn fuse_flush(&mut self, ino: Ino, handle: Handle) -> Result<()> {
        let process = self.id.0.into();
        self.request(async move |fs, origin| plain(fs.flush(origin, (ino, handle), process).await)).await
    }

    pub(super) async fn fuse_release(&mut self, ino: Ino, handle: Handle, flags: Opening) {
        let release = async move |fs: &Filesystem<Daemon>, _| {
            fs.release(ino, handle, flags).await;
            plain(Ok(()))
        };
        self.request(release).await.expect("it cannot fail");
    }

    pub(super) async fn fuse_opendir(&mut self, dir: NodeId) -> Result<Handle> {
        self.request(async move |fs, origin| plain(fs.opendir(origin, dir).await)).await
    }

    pub(super) async fn fuse_readdir(
        &mut self,
        dir: NodeId,
        handle: Handle,
        offset: u64,
    ) -> Result<Vec<(Name, Target, u64)>> {
        self.request(async move |fs, origin| {
            let mut entries = Vec::new();
            let add = |DirEntry { name, target, next }: DirEntry<'_>| {
                let fits = entries.len() < ENTRIES_PER_READDIR;
                entries.extend(Name::new(name).filter(|_| fits).map(|name| (name, target, next)));
                fits
            };
            let outcome = fs.readdir(origin, dir, handle, offset, add).await;
            plain(outcome.map(|()| entries))
        })
        .await
    }

    /// Nobody waits for it.
    pub(super) fn fuse_releasedir(&self, handle: Handle) {
        self.machine.spawn_daemon(async move |machine| machine.fs.releasedir(handle));
    }

    async fn request<T: Debug + 'static>(
        &mut self,
        serve: impl AsyncFnOnce(&Filesystem<Daemon>, Origin) -> Answer<T> + 'static,
    ) -> Result<T> {
        let (machine, thread, last_stall) = (Rc::clone(&self.machine), self.id, self.any_stall());
        let (id, (sender, receiver)) = (CallId(machine.next_number().into()), oneshot::channel());
        machine
            .requests
            .borrow_mut()
            .insert(id, Request { thread, has_failed: false, stall: self.any_stall(), last_stall });
        if self.happens(self.odds.killed) {
            self.kill_soon(id);
        }
        self.machine.spawn_daemon(async move |machine| {
            let (reply, receipt, unsent) = serve(&machine.fs, machine.fs.origin(id, CALLER, thread)).await;
            let stall = machine.requests.borrow()[&id].last_stall;
            machine.scheduler.sleep(stall).await;
            machine.trace(|| format!("{thread:?} is sent {reply:?}"));
            machine.threads.borrow_mut().entry(thread).and_modify(|status| status.is_asleep = false);
            drop(sender.send((reply, machine.requests.borrow_mut().remove(&id))));
            drop(unsent);
            if let Some(receipt) = receipt {
                machine.may_preempt().await;
                machine.fs.sent(receipt).await;
            }
        });
        let (reply, request) = self.asleep(receiver).await.expect("every request is answered");
        let was_killed = self.set(|status| std::mem::take(&mut status.is_dying));
        let is_judged =
            |&errno: &Errno| request.is_some_and(|it| it.has_failed) || was_killed && errno == Errno::INTR;
        if let Err(errno) = reply {
            self.judged_error = Some(errno).filter(is_judged);
        }
        self.preempt().await;
        self.trace(|| "wakes".into());
        reply
    }

    /// How long the daemon's thread is held up at one point.
    fn any_stall(&mut self) -> Duration {
        if self.happens(self.odds.answered_late) {
            probe::reached("mount: a reply was late");
            LONGEST_DELAY + any_span(&mut self.rng, secs(4))
        } else if self.happens(self.odds.delayed) {
            any_delay(&mut self.rng)
        } else {
            Duration::ZERO
        }
    }

    /// The kernel goes on waiting for the reply, and the daemon is reminded until it has sent one.
    fn kill_soon(&mut self, id: CallId) {
        let (thread, patience) = (self.id, any_span(&mut self.rng, secs(2)));
        self.machine.spawn_daemon(async move |machine| {
            machine.scheduler.sleep(patience).await;
            while machine.requests.borrow().contains_key(&id) {
                machine.threads.borrow_mut().entry(thread).and_modify(|status| status.is_dying = true);
                machine.fs.interrupt(id);
                machine.scheduler.sleep(millis(100)).await;
            }
        });
    }
}
