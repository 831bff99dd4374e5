//! Giving the kernel timeouts for attributes, and withdrawing them.

use std::pin::pin;

use deputy_client::{Handle, SetAttr, Stat, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Ino, Kind, Xattrs};
use futures_util::future::{Either, select};

use super::nodes::Timeout;
use crate::errno::{Errno, Result};
use crate::host::{Cached, Host, Progress};
use crate::reply::AttrReply;
use crate::requests::attributes::attr_reply;
use crate::requests::{Filesystem, Origin, PATIENCE_OF_DYING};

impl<H: Host> Filesystem<H> {
    pub(in crate::requests) async fn claimed_getattr(
        &self,
        origin: Origin,
        ino: Ino,
        handle: Option<Handle>,
    ) -> Result<AttrReply> {
        handle.into_iter().for_each(|handle| self.begin_cached_read((ino, handle), origin.request.thread));
        // A withdrawal must not wait for the servers, since no signal would end that.
        if !self.host.is_own(origin.request.thread) {
            self.ensure_term(origin).await?;
        }
        let (kept, since) = {
            let nodes = self.claimed.nodes.lock();
            (nodes.kept(ino), nodes.now())
        };
        // The kernel's cache is emptied once the job is leaving, and must stay so.
        if let Some(kept) = kept.filter(|_| !self.is_leaving()) {
            return Ok(kept);
        }
        let stat = self.call(origin, op::GetAttr { ino }).await?;
        let is_due = self.claimed.nodes.lock().asked(ino, &stat.attr) && !stat.may_be_changing();
        let has_them = is_due && self.host.cached_progress(NodeId::of(ino)) == Ok(Progress::of(&stat.attr));
        Ok(self.describe(&stat, has_them.then_some(since)).await)
    }

    /// If the kernel has no other attributes, `since` is from before `stat` was asked for.
    pub(super) async fn describe(&self, stat: &Stat, since: Option<u64>) -> AttrReply {
        let (reply, must_discard) = {
            let (mut nodes, reply) = (self.claimed.nodes.lock(), attr_reply(stat));
            nodes.get(stat.ino).into_iter().for_each(|node| node.told = Some(stat.attr.ctime));
            since
                .filter(|_| {
                    !(stat.may_be_changing() || stat.attr.kind == Kind::File && self.must_see_reads())
                })
                .into_iter()
                .for_each(|it| nodes.give_timeout(reply, it));
            (nodes.kept(stat.ino).unwrap_or(reply), nodes.must_discard(stat.ino))
        };
        let may_be_ahead = self.files.is(stat.ino, |file| !file.writes.before_writes.is_empty());
        let earlier = if may_be_ahead { Box::pin(self.before_unfinished_write(stat)).await } else { None };
        if must_discard || earlier.is_some() {
            self.host.invalidate_attributes(NodeId::of(stat.ino)).await;
        }
        earlier.as_ref().map_or(reply, attr_reply)
    }

    pub(in crate::requests) async fn claimed_setattr(
        &self,
        origin: Origin,
        ino: Ino,
        handle: Option<Handle>,
        set: SetAttr,
    ) -> Result<AttrReply> {
        if let Some(size) = set.size {
            self.outdate_reads(origin, ino, size..u64::MAX).await;
        }
        let change = async {
            let before = self.call(origin, op::GetAttr { ino }).await?;
            let mut checked = self.for_change_of(origin, &before);
            if set.ends_privileges() {
                let xattrs = self.call(origin, op::GetXattrs { ino }).await?;
                checked.is_exempt &= xattrs.get(Xattrs::CAPABILITIES).is_none();
            }
            self.call(checked, op::SetAttr { ino, handle, set }).await
        };
        let stat = self.changing_by_setattr(ino, change).await?;
        if set.size.is_some() {
            self.with_writes(ino, |file| (file.rest, file.before_writes) = Default::default());
        }
        Ok(attr_reply(&stat))
    }

    /// Does `work`, which changes `ino` under its lock, and returns the attributes that the reply will have. The kernel always files
    /// those, and before the call returns. So that is the withdrawal.
    pub(super) async fn changing_by_reply(
        &self,
        ino: Ino,
        work: impl Future<Output = Result<Stat>>,
    ) -> Result<Stat> {
        self.claimed.nodes.lock().begin_change(ino);
        let outcome = work.await;
        let mut nodes = self.claimed.nodes.lock();
        if let Ok(stat) = outcome {
            *nodes.timeout(ino) = Timeout::None;
            nodes.get(ino).into_iter().for_each(|node| node.told = Some(stat.attr.ctime));
        }
        nodes.end_change(ino);
        outcome
    }

    /// The same for a setattr, which is the one reply that nothing has the kernel discard.
    pub(super) async fn changing_by_setattr(
        &self,
        ino: Ino,
        work: impl Future<Output = Result<Stat>>,
    ) -> Result<Stat> {
        let stat = self.changing_by_reply(ino, work).await?;
        self.claimed.nodes.lock().get(ino).into_iter().for_each(|node| node.lacks_gate = false);
        Ok(stat)
    }

    /// Does `work`, which may change the attributes of `inodes`.
    pub(in crate::requests) async fn changing<T>(&self, inodes: &[Ino], work: impl Future<Output = T>) -> T {
        for &ino in inodes {
            self.begin_change(ino).await;
        }
        let outcome = work.await;
        let mut nodes = self.claimed.nodes.lock();
        inodes.iter().for_each(|&ino| nodes.end_change(ino));
        outcome
    }

    pub(super) async fn begin_change(&self, ino: Ino) {
        let has_timeout = {
            let mut nodes = self.claimed.nodes.lock();
            nodes.begin_change(ino);
            nodes.kept(ino).is_some()
        };
        if has_timeout {
            Box::pin(self.withdraw(ino)).await;
        }
    }

    /// Has the kernel file the same attributes with no timeout.
    pub(super) async fn withdraw(&self, ino: Ino) {
        loop {
            let progress = self.claimed.withdrawals.next_progress();
            match self.claimed.nodes.lock().timeout(ino) {
                timeout @ &mut Timeout::Given(kept) => break *timeout = Timeout::Withdrawing(kept),
                Timeout::Withdrawing(_) => {}
                Timeout::None | Timeout::Outdated => return,
            }
            let _ = progress.await;
        }
        // A reply that is on its way would bring the timeout back.
        self.host.invalidate_attributes(NodeId::of(ino)).await;
        let is_withdrawn = matches!(self.host.own_stat(NodeId::of(ino)).await, Ok(_) | Err(Errno::STALE));
        if let timeout @ Timeout::Withdrawing(_) = self.claimed.nodes.lock().timeout(ino) {
            *timeout = if is_withdrawn { Timeout::None } else { Timeout::Outdated };
        }
        self.claimed.withdrawals.wake_all();
    }

    /// For an inode that loses its last name. It is hardly ever asked about again, so a withdrawal would be wasted.
    pub(super) async fn begin_last_change(&self, ino: Ino) {
        let had_timeout = {
            let mut nodes = self.claimed.nodes.lock();
            nodes.begin_change(ino);
            nodes.kept(ino).inspect(|_| *nodes.timeout(ino) = Timeout::Outdated).is_some()
        };
        if had_timeout {
            self.host.invalidate_attributes(NodeId::of(ino)).await;
        }
    }

    /// The inode has kept its name after all. So the kernel must take replies again, beginning with one for the values that it has.
    pub(super) async fn undo_last_change(&self, ino: Ino) {
        match self.claimed.nodes.lock().timeout(ino) {
            timeout @ Timeout::Outdated => *timeout = Timeout::None,
            _ => return,
        }
        self.brief_stat(ino).await;
    }

    /// For a request whose caller may be killed meanwhile. The daemon's own `stat` would wait out an outage.
    pub(super) async fn brief_stat(&self, ino: Ino) -> Option<Cached> {
        match select(pin!(self.host.own_stat(NodeId::of(ino))), pin!(self.host.sleep(PATIENCE_OF_DYING)))
            .await
        {
            Either::Left((cached, _)) => cached.ok(),
            Either::Right(_) => None,
        }
    }
}
