//! The kernel's requests. The daemon serves each as a task of its own, with the code that a real mount runs.
//!
//! Each returns as its caller next runs, which is when the kernel files the reply.

use std::fmt::Debug;
use std::rc::Rc;

use bytes::Bytes;
use deputy_client::{CallId, Caller, Handle, NewInode, Piece, SetAttr, op};
use deputy_kernel_cache::{Dentry, NodeId, SLACK};
use deputy_proto::{Ino, probe};
use deputy_serve::{
    AttrReply, Cacheable, EntryReply, LookupReply, OpenReply, Opening, Origin, Receipt, Result, Server,
    SetAttrRequest, WriteRequest,
};
use futures_channel::oneshot;

use super::machine::Daemon;
use super::scheduler::Side;
use super::thread::Thread;
use crate::time::{any_span, millis, secs};

const CALLER: Caller = Caller { uid: 1000, gid: 100 };

/// A reply, and the receipt for it if the kernel may cache it.
type Answer<T> = (T, Option<Receipt>);

fn plain<T>(outcome: Result<T>) -> Result<Answer<T>> {
    outcome.map(|reply| (reply, None))
}

fn cacheable<T>(outcome: Result<Cacheable<T>>) -> Result<Answer<T>> {
    outcome.map(|Cacheable { reply, receipt }| (reply, Some(receipt)))
}

impl Thread {
    pub(super) async fn fuse_lookup(&mut self, dentry: Dentry) -> Result<LookupReply> {
        self.asks_about(dentry.parent);
        let reply = self.request(async |server, origin| cacheable(server.lookup(origin, dentry).await)).await;
        if let Ok(LookupReply::Found(found)) = &reply {
            self.machine.entries_sent.borrow_mut().entry(found.node).or_default().insert(self.id, self.now());
        }
        reply
    }

    pub(super) async fn fuse_getattr(&mut self, node: NodeId, handle: Option<Handle>) -> Result<AttrReply> {
        self.asks_about(node);
        self.request(async move |server, origin| cacheable(server.getattr(origin, node, handle).await)).await
    }

    pub(super) async fn fuse_setattr(&mut self, node: NodeId, set: SetAttr) -> Result<AttrReply> {
        self.asks_about(node);
        let request = SetAttrRequest { node, handle: None, set, drops_privileges: false };
        self.request(async move |server, origin| cacheable(server.setattr(origin, request).await)).await
    }

    pub(super) async fn fuse_mkdir(&mut self, dentry: Dentry) -> Result<EntryReply> {
        self.asks_about(dentry.parent);
        self.request(async |server, origin| {
            cacheable(server.make(origin, dentry, 0o777, NewInode::Dir).await)
        })
        .await
    }

    pub(super) async fn fuse_create(
        &mut self,
        dentry: Dentry,
        flags: Opening,
    ) -> Result<(OpenReply, EntryReply)> {
        self.asks_about(dentry.parent);
        self.request(async move |server, origin| cacheable(server.create(origin, dentry, 0o666, flags).await))
            .await
    }

    pub(super) async fn fuse_remove(&mut self, dentry: Dentry, is_dir: bool) -> Result<()> {
        self.asks_about(dentry.parent);
        self.request(async move |server, origin| match is_dir {
            true => plain(server.rmdir(origin, dentry).await),
            false => plain(server.unlink(origin, dentry).await),
        })
        .await
    }

    pub(super) async fn fuse_rename(&mut self, from: Dentry, to: Dentry) -> Result<()> {
        self.asks_about(from.parent);
        self.request(async |server, origin| cacheable(server.rename(origin, from, to, true).await)).await
    }

    pub(super) async fn fuse_open(&mut self, ino: Ino, flags: Opening) -> Result<OpenReply> {
        self.request(async move |server, origin| cacheable(server.open(origin, ino, flags).await)).await
    }

    /// Of the whole file.
    pub(super) async fn fuse_read(&mut self, ino: Ino, open: OpenReply) -> Result<Bytes> {
        let call = op::Read { handle: open.handle, offset: 0, len: 1 << 20, fills_pages: !open.is_direct };
        let pieces =
            self.request(async move |server, origin| plain(server.read(origin, ino, call).await)).await?;
        let [Piece::Bytes(bytes)] = &pieces[..] else { unreachable!("the world joins the pieces") };
        Ok(bytes.clone())
    }

    /// Some writers are killed while they wait.
    pub(super) async fn fuse_write(&mut self, write: WriteRequest) -> Result<()> {
        let id = CallId(self.machine.next_number().into());
        if self.rng.u8(..4) == 0 {
            self.machine.dying.borrow_mut().insert(self.id);
            let patience = any_span(&mut self.rng, millis(20));
            self.machine.spawn_daemon(async move |machine| {
                machine.scheduler.sleep(patience).await;
                machine.server.interrupt(id);
            });
        }
        let result =
            self.request_as(id, async |server, origin| plain(server.write(origin, write).await)).await;
        self.machine.dying.borrow_mut().remove(&self.id);
        result
    }

    pub(super) async fn fuse_flush(&mut self, handle: Handle) -> Result<()> {
        let process = self.id.0.into();
        self.request(async move |server, origin| plain(server.flush(origin, handle, process).await)).await
    }

    pub(super) async fn fuse_release(&mut self, ino: Ino, handle: Handle, flags: Opening) {
        let release = async move |server: &Server<Daemon>, origin| {
            server.release(origin, ino, handle, flags).await;
            plain(Ok(()))
        };
        self.request(release).await.expect("it cannot fail");
    }

    fn asks_about(&mut self, node: NodeId) {
        self.machine.misplaced.borrow_mut().extend(self.unplaced.take().filter(|&unplaced| unplaced == node));
    }

    async fn request<T: Debug + 'static>(
        &mut self,
        serve: impl AsyncFnOnce(&Server<Daemon>, Origin) -> Result<Answer<T>> + 'static,
    ) -> Result<T> {
        self.request_as(CallId(self.machine.next_number().into()), serve).await
    }

    async fn request_as<T: Debug + 'static>(
        &mut self,
        id: CallId,
        serve: impl AsyncFnOnce(&Server<Daemon>, Origin) -> Result<Answer<T>> + 'static,
    ) -> Result<T> {
        let ((sender, receiver), machine, thread) = (oneshot::channel(), Rc::clone(&self.machine), self.id);
        let is_late = self.late_reply_odds > 0 && self.rng.u32(..self.late_reply_odds) == 0;
        let stall = match is_late {
            true => SLACK + any_span(&mut self.rng, secs(4)),
            false if self.rng.u8(..64) == 0 => SLACK * self.rng.u32(..8) / 8,
            false => millis(0),
        };
        self.machine.scheduler.spawn(Side::Daemon, async move {
            machine.preempt().await;
            let (reply, receipt) =
                match serve(&machine.server, machine.server.origin(id, CALLER, thread)).await {
                    Ok((reply, receipt)) => (Ok(reply), receipt),
                    Err(errno) => (Err(errno), None),
                };
            if receipt.is_some() {
                is_late.then(|| probe::reached("mount: a reply was late"));
                machine.scheduler.sleep(stall).await;
            }
            machine.trace(|| format!("{thread:?} is sent {reply:?}"));
            machine.woken.borrow_mut().insert(thread);
            drop(sender.send(reply));
            if let Some(receipt) = receipt {
                machine.server.sent(receipt).await;
            }
        });
        let reply = receiver.await.expect("every request is answered");
        self.was_answered_late = is_late;
        self.preempt().await;
        self.machine.woken.borrow_mut().remove(&self.id);
        self.trace(|| "wakes".into());
        reply
    }
}
