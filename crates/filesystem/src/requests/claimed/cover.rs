//! The claimed directory as a job's other connection has it: a mount point, which each absolute path looks up.
//!
//! Nobody can change its name, so the kernel keeps that for good. Nobody can see its attributes here, and to ask for those would
//! recall the job's own work each time.

use std::sync::OnceLock;

use deputy_client::{Found, LookupResult, op};
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{Ino, Place};

use crate::errno::Result;
use crate::host::Host;
use crate::requests::{Filesystem, Origin};

#[derive(Default)]
pub(super) struct Cover {
    pub(super) dir: OnceLock<Ino>,
    found: OnceLock<(Place, Found)>,
}

impl<H: Host> Filesystem<H> {
    /// The job has claimed `dir`.
    pub fn cover(&self, dir: Ino) {
        self.claimed.cover.dir.get_or_init(|| dir);
        self.cache.lock().mount_claim_on(dir);
    }

    /// For the connection that serves a claim: all that its kernel has.
    pub fn claimed_nodes(&self) -> Vec<NodeId> {
        self.claimed.nodes.lock().all().map(NodeId::of).collect()
    }

    /// Whether this is a job's other connection.
    pub(in crate::requests) fn is_around_claim(&self) -> bool {
        self.claimed.cover.dir.get().is_some()
    }

    pub(in crate::requests) fn is_covered(&self, ino: Ino) -> bool {
        self.claimed.cover.found.get().is_some_and(|(_, found)| found.stat.ino == ino)
    }

    pub(in crate::requests) fn is_parent_of_claim(&self, dir: Ino) -> bool {
        self.claimed.cover.found.get().is_some_and(|(place, _)| place.dir == dir)
    }

    /// Before `from` is renamed. A directory's renaming is never saved without the job's earlier changes below it, and those in its
    /// claim belong to the client core of `claimed`.
    pub async fn save_claim_below(
        &self,
        origin: Origin,
        from: &Dentry,
        (claimed, its_origin): (&Self, Origin),
    ) -> Result<()> {
        let place = self.place(from);
        if let Some(way) = claimed.call(its_origin, op::WayToClaim { dir: place.dir, top: None }).await?
            && let LookupResult::Found(found) = self.call(origin, op::Lookup { place }).await?
            && found.stat.ino == way
        {
            claimed.syncfs(its_origin).await?;
        }
        Ok(())
    }

    pub(super) async fn look_up_unless_covered(&self, origin: Origin, place: Place) -> Result<LookupResult> {
        let cover = &self.claimed.cover;
        if let Some(&(_, found)) = cover.found.get().filter(|(at, _)| *at == place) {
            return Ok(LookupResult::Found(found));
        }
        let sought = cover.dir.get().map(|&dir| (dir, place.clone()));
        let result = self.call(origin, op::Lookup { place }).await?;
        if let (Some((dir, place)), LookupResult::Found(found)) = (sought, result)
            && found.stat.ino == dir
        {
            cover.found.get_or_init(|| (place, found));
        }
        Ok(result)
    }
}
