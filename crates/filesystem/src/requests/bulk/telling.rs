//! Telling the kernel of a command's changes, which it has not asked for.

use deputy_client::{Operation, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Ino, Place};

use super::Bulk;
use crate::errno::Result;
use crate::host::Host;

impl<H: Host> Bulk<'_, H> {
    /// For an `operation` that changes the name at `place`, or `ino`, or both. Puts the kernel right about those.
    pub(super) async fn change<O: Operation>(
        &self,
        place: Option<&Place>,
        ino: Option<Ino>,
        operation: O,
    ) -> Result<O::Output> {
        let _turn = if self.fs.is_claimed() { Some(self.turn.lock().await) } else { None };
        self.fs.unseen_change((place, ino), operation.into(), |call| self.call(call)).await.map(O::output)
    }

    /// Follows the change that has taken the name at `place` from `ino`.
    pub(super) async fn announce_removal(&self, place: &Place, ino: Ino) {
        let is_freed = self.fs.by_kernel(ino, |has| (!has).then(|| self.fs.host.forget(ino)).is_some());
        // Its room is free only when the kernel lets go of it.
        if !is_freed && !self.fs.is_claimed() {
            self.fs.forget_name(place).await;
        }
    }

    /// A program may have opened a new file before it was complete.
    pub(super) async fn announce_size(&self, ino: Ino) {
        if self.fs.is_claimed() && self.fs.kernel_has(ino) {
            self.fs.host.drop_pages(NodeId::of(ino), 0..u64::MAX).await;
            let _ = self.fs.host.own_stat(NodeId::of(ino)).await;
        } else if self.fs.files.is_watched(ino) {
            let now = self.fs.host.now();
            let stat = self.call(op::GetAttr { ino }).await.ok();
            if let Some(ticket) = self.fs.with(|cache| cache.resized(now, ino, stat.as_ref(), now)).await {
                let _ = Box::pin(self.fs.hold_unless(ticket, || self.is_stopped())).await;
            }
        }
    }
}
