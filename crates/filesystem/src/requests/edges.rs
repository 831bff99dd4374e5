//! Calls that must wait for their caller's work across the edge of a job or of a quota. The client core says which those are.

use deputy_client::{Call, Done, FsError, LookupResult, OtherSides, op};
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{Ino, Kind, Place};

use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Crossing, Host};

impl<H: Host> Filesystem<H> {
    /// For a call that has been admitted. The outer error is the mount's own, and the call has then had no effect.
    pub(super) async fn call_behind_copies(
        &self,
        origin: Origin,
        call: Call,
    ) -> Result<Result<Done, FsError>> {
        let may_discard = origin.other_sides != OtherSides::Saved
            && matches!(
                call,
                Call::Unlink { .. }
                    | Call::Rmdir { .. }
                    | Call::Rename { .. }
                    | Call::SetAttr { .. }
                    | Call::Allocate { .. }
            );
        let again = may_discard.then(|| call.clone());
        let origin = if may_discard { origin } else { origin.beside(OtherSides::Saved) };
        match (self.await_core(origin, call).await, again) {
            (Err(FsError::AheadOfCopy { has_stores }), Some(call)) => {
                Box::pin(self.call_again(origin, call, has_stores)).await
            }
            (outcome, _) => Ok(outcome),
        }
    }

    async fn call_again(
        &self,
        origin: Origin,
        call: Call,
        has_stores: bool,
    ) -> Result<Result<Done, FsError>> {
        let Origin { id, request, writer, other_sides, .. } = origin;
        let origin = origin.beside(OtherSides::Saved);
        let (mut locked, places) = match &call {
            Call::SetAttr { ino, .. } => (vec![NodeId::of(*ino)], Vec::new()),
            Call::Unlink { place, .. } => (Vec::new(), vec![place]),
            Call::Rename { from, to, .. } => (Vec::new(), vec![from, to]),
            _ => Default::default(),
        };
        for place in places {
            locked.extend(self.inode_at(origin, place.clone()).await?.map(|(ino, _)| NodeId::of(ino)));
        }
        let (is_unsaved, is_truncation) =
            (other_sides == OtherSides::Unsaved, matches!(call, Call::SetAttr { .. }));
        let crossing =
            Crossing { id, thread: request.thread, writer, is_unsaved, has_stores, locked, is_truncation };
        self.host.save_other_sides(crossing).await?;
        self.admit(origin, &call)?;
        Ok(self.await_core(origin, call).await)
    }

    /// Whether `dentry` has a directory that is `top`, or is above that.
    pub async fn leads_to(&self, origin: Origin, dentry: &Dentry, top: Ino) -> Result<bool> {
        let (origin, place) = (Origin { is_exempt: true, ..origin }, self.place(dentry));
        let dir = place.dir;
        let Some((ino, Kind::Dir)) = self.inode_at(origin, place).await? else { return Ok(false) };
        match self.call(origin, op::WayToClaim { dir, top: Some(top) }).await {
            // It has been removed.
            Err(Errno::STALE | Errno::NOENT) => Ok(false),
            way => Ok(way? == Some(ino)),
        }
    }

    /// The kernel hears nothing of it.
    async fn inode_at(&self, origin: Origin, place: Place) -> Result<Option<(Ino, Kind)>> {
        let (origin, call) = (Origin { is_exempt: true, ..origin }, Call::Lookup { place });
        self.admit(origin, &call)?;
        Ok(match self.result::<op::Lookup>(self.await_core(origin, call).await, false)? {
            LookupResult::Found(found) => Some((found.stat.ino, found.stat.attr.kind)),
            LookupResult::Absent => None,
        })
    }
}
