//! Who checks a caller's permissions in a claimed tree.
//!
//! The kernel checks by the mode and owners that it has stored, which are an inode's *gate*. It takes new ones only from a reply, and
//! may discard any but a setattr's. So **its word counts only for gates that it is known to have.** At any other, the client core checks too.

use deputy_client::{Call, Stat, XattrChange, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Attr, Ino, Xattrs};

use super::nodes::Timeout;
use crate::errno::Result;
use crate::host::{Host, Job};
use crate::reply::AttrReply;
use crate::requests::attributes::attr_reply;
use crate::requests::{Filesystem, Origin};

/// Under the inode's lock, a `stat` is discarded only if it meets an invalidation, or the file has the rest of a killed append.
const MAX_STATS: usize = 8;

pub(super) fn may_change_gate(call: &Call) -> bool {
    match call {
        Call::SetAttr { set, .. } => set.perm.is_some() || set.uid.is_some() || set.gid.is_some(),
        Call::ChangeXattr { change, .. } => change.name == Xattrs::ACCESS_ACL,
        _ => false,
    }
}

impl<H: Host> Filesystem<H> {
    /// For a call that the kernel has let through the gates of `inodes`.
    pub(in crate::requests) fn through(
        &self,
        origin: Origin,
        inodes: impl IntoIterator<Item = Ino>,
    ) -> Origin {
        let nodes = self.claimed.nodes.lock();
        Origin { is_exempt: origin.is_exempt && inodes.into_iter().all(|it| nodes.has_gate(it)), ..origin }
    }

    /// The kernel leaves a file's privileges to the daemon, and with them the question of who may take them away.
    pub(super) fn for_change_of(&self, origin: Origin, stat: &Stat) -> Origin {
        let is_exempt = u32::from(stat.attr.perm) & (libc::S_ISUID | libc::S_ISGID) == 0;
        self.through(Origin { is_exempt, ..origin }, [stat.ino])
    }

    /// An ACL sets the mode too, and this reply has no attributes.
    pub(in crate::requests) async fn claimed_change_xattr(
        &self,
        origin: Origin,
        ino: Ino,
        change: XattrChange,
    ) -> Result<()> {
        let work = async {
            let before = self.call(origin, op::GetAttr { ino }).await?;
            let (checked, call) =
                (self.for_change_of(origin, &before), op::ChangeXattr { ino, change }.into());
            if !may_change_gate(&call) {
                return self.call::<Call>(checked, call).await.map(drop);
            }
            self.claimed.nodes.lock().begin_gate_change(ino);
            let outcome = self.call(checked, call).await;
            let is_taken =
                self.give_mode_under_lock(Origin { has_taken_effect: true, ..origin }, &before).await;
            self.claimed.nodes.lock().end_gate_change(ino, is_taken);
            if !is_taken {
                self.host.start(Job::GiveGate(ino));
            }
            outcome.map(drop)
        };
        self.changing(&[ino], work).await
    }

    /// For a request that has the inode's lock, and so keeps away the writes at which the kernel discards replies. Returns whether
    /// the kernel has any mode that has come since `before`.
    async fn give_mode_under_lock(&self, origin: Origin, before: &Stat) -> bool {
        let ino = before.ino;
        let Ok(Stat { attr, .. }) = self.call(origin, op::GetAttr { ino }).await else { return false };
        if attr.perm == before.attr.perm {
            return true;
        }
        self.claimed.nodes.lock().get(ino).into_iter().for_each(|it| {
            it.counted_unlinks = it.unlinks;
            it.timeout = Timeout::None;
        });
        self.give_mode(ino, attr).await
    }

    /// For a request that has the inode's lock. Returns whether the kernel has the mode of `attr`.
    pub(in crate::requests) async fn give_mode(&self, ino: Ino, attr: Attr) -> bool {
        let node = NodeId::of(ino);
        // A reply that is on its way would bring the old mode back.
        self.host.invalidate_attributes(node).await;
        for _ in 0..MAX_STATS {
            match self.brief_stat(ino).await {
                Some(cached) if cached.essentials.perm == attr.perm => return true,
                Some(_) => {}
                None => break,
            }
        }
        false
    }

    /// Has the kernel take the attributes from a setattr. That follows each call which has been checked under the inode's lock.
    pub(in crate::requests) async fn give_gate(&self, ino: Ino) -> bool {
        self.until_reached(|| self.host.own_setattr(NodeId::of(ino))).await
    }

    /// For the setattr of [`give_gate`](Self::give_gate).
    pub(in crate::requests) async fn claimed_own_setattr(
        &self,
        origin: Origin,
        ino: Ino,
    ) -> Result<AttrReply> {
        Ok(attr_reply(&self.changing_by_setattr(ino, self.call(origin, op::GetAttr { ino })).await?))
    }
}
