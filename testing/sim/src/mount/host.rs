//! What the daemon's serving code asks of its surroundings, answered by the simulator.

use std::rc::Rc;
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Done, Handle, PurgeId};
use deputy_kernel_cache::{Dentry, KERNEL_TTL, NodeId, Notification, Tid};
use deputy_proto::{Ino, Instant, probe};
use deputy_serve::{Callers, ClientCore, Errno, Job, Kernel, OwnStat, Result, Runtime};
use futures_channel::oneshot;

use super::machine::{Daemon, Output};
use super::scheduler::Side;
use super::thread::Thread;
use super::vfs::Cause;
use crate::process::{FsResult, Signal};
use crate::time::millis;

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
        self.machine().spawn_daemon(async |machine| {
            machine.jobs.borrow_mut().insert(machine.scheduler.running());
            machine.server.run(job).await;
            machine.jobs.borrow_mut().remove(&machine.scheduler.running());
        });
    }
}

impl ClientCore for Daemon {
    async fn call(&self, id: CallId, caller: Caller, call: Call) -> FsResult<Done> {
        let (machine, (sender, receiver)) = (self.machine(), oneshot::channel());
        machine.calls.borrow_mut().insert(id, sender);
        machine.output(Output::Call(id, caller, call));
        let result = receiver.await.expect("every call is answered");
        if machine.rng.borrow_mut().u8(..8) == 0 {
            machine.preempt().await;
        }
        result
    }

    fn interrupt(&self, id: CallId) {
        self.machine().output(Output::Signal(id, Signal::Interrupt));
    }

    fn abandon(&self, id: CallId) {
        self.machine().output(Output::Signal(id, Signal::Kill));
    }

    fn close(&self, handle: Handle) {
        self.machine().output(Output::Close(handle));
    }

    fn forget(&self, ino: Ino) {
        self.machine().output(Output::Forget(ino));
    }

    fn on_purged(&self, id: PurgeId) {
        self.machine().output(Output::Purged(id));
    }
}

impl Daemon {
    /// One of the daemon's threads makes a system call, which goes on if the daemon is paused meanwhile.
    async fn in_kernel<T: 'static>(&self, work: impl AsyncFnOnce(&mut Thread) -> T + 'static) -> T {
        let (machine, (sender, receiver)) = (self.machine(), oneshot::channel());
        machine.preempt().await;
        let mut thread = Thread::new(Rc::clone(&machine));
        machine.scheduler.spawn(Side::Kernel, async move { drop(sender.send(work(&mut thread).await)) });
        receiver.await.expect("every system call returns")
    }
}

impl Kernel for Daemon {
    async fn notify(&self, notification: Notification<'_>) -> Result<()> {
        let machine = self.machine();
        let is_job = machine.jobs.borrow().contains(&machine.scheduler.running());
        let cause = if is_job { Cause::Purge } else { Cause::Thread };
        machine.trace(|| format!("sends {notification:?}"));
        match notification {
            Notification::Attributes(node) => machine.vfs.invalidate_attributes(node, cause),
            Notification::AttributesAndPages(node) => {
                self.in_kernel(async move |thread| {
                    thread.machine.vfs.invalidate_attributes(node, cause);
                    if let Some(inode) = thread.machine.vfs.inode(node) {
                        thread.drop_page(&inode).await;
                    }
                })
                .await;
            }
            Notification::ExpireEntry(parent, name) => {
                let key = Dentry { parent, name: name.clone() };
                self.in_kernel(async move |thread| {
                    let Some(dir) = thread.machine.vfs.inode(parent) else { return };
                    if !dir.lock.is_free() {
                        probe::reached("mount: an invalidation waited for a directory's lock");
                    }
                    let _lock = dir.lock.exclusive().await;
                    thread.machine.vfs.dentry(&key).inspect(|dentry| _ = dentry.until.take());
                })
                .await;
            }
        }
        Ok(())
    }

    async fn raise_size(&self, node: NodeId, size: u64) -> Result<()> {
        self.in_kernel(async move |thread| {
            let (vfs, inode) = (&thread.machine.vfs, thread.machine.vfs.inode(node).ok_or(Errno::NOENT)?);
            thread.trace(|| format!("raises the size of {node:?} to {size}"));
            if size > inode.attr().size {
                vfs.modify(&inode, |cached| (cached.attr.size, cached.is_modified) = (size, true));
            }
            Ok(())
        })
        .await
    }

    async fn stat_open_file(&self, _: Tid, ino: Ino) -> Result<OwnStat> {
        self.in_kernel(async move |thread| {
            let inode = thread.machine.vfs.inode(NodeId::of(ino)).ok_or(Errno::BADF)?;
            let (answered, _) = thread.refresh(&inode, None).await?;
            thread.preempt().await;
            Ok(OwnStat {
                has_taken_access: answered.attr.perm == inode.attr().perm,
                cached_size: inode.attr().size,
            })
        })
        .await
    }
}

impl Callers for Daemon {
    fn is_dying(&self, thread: Tid) -> bool {
        self.machine().dying.borrow().contains(&thread)
    }

    fn is_exiting(&self, _: Tid) -> bool {
        false
    }

    fn may_keep_privileges(&self, _: Tid, _: u32) -> bool {
        false
    }

    fn may_keep_setgid(&self, _: Tid, _: u32, _: u32) -> bool {
        false
    }

    async fn await_recipients(&self, mut threads: Vec<Tid>) {
        let (machine, deadline) = (self.machine(), self.now() + KERNEL_TTL);
        loop {
            threads.retain(|thread| machine.woken.borrow().contains(thread));
            if threads.is_empty() || self.now() >= deadline {
                return;
            }
            machine.scheduler.sleep(millis(1)).await;
        }
    }
}
