//! Leading the kernel to where another mount has moved a directory.

use std::pin::pin;
use std::time::Duration;

use deputy_client::op;
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{Ino, Name, Place};
use futures_util::future::{Either, select};

use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::requests::{Filesystem, Origin};

/// A caller may have the lock that the mount's own lookup needs.
pub(super) const PATIENCE_WITH_LOCKS: Duration = Duration::from_secs(1);
/// No path has more. Parents that are read one after another could even lead in a circle.
const MAX_DEPTH: usize = 2048;

impl<H: Host> Filesystem<H> {
    pub(super) async fn stands_at(&self, origin: Origin, place: Place, dir: Ino) -> Result<bool> {
        let dentry = Dentry { parent: NodeId::of(place.dir), name: place.name };
        Ok(self.now_at(origin, &dentry).await?.is_some_and(|it| it.ino == dir))
    }

    /// Has the kernel look up each name of the path that leads to `dir` now, and so move its dentry there.
    pub(super) async fn lead_kernel_to(&self, origin: Origin, mut dir: Ino) -> Result<()> {
        let (origin, mut path) = (Origin { is_walking: true, ..origin }, Vec::new());
        while dir != Ino::ROOT && path.len() < MAX_DEPTH {
            let place = self.find(origin, dir).await?;
            path.push((std::mem::replace(&mut dir, place.dir), place));
        }
        for (child, Place { dir, name }) in path.into_iter().rev() {
            let dentry = Dentry { parent: self.inspect_cache(|cache| cache.primary_node(dir)), name };
            // A second lookup would be taken for a sign that the move has failed.
            if self.inspect_cache(|cache| cache.has_dir_at(child, &dentry)) {
                continue;
            }
            self.await_recipients(&self.inspect_cache(|cache| cache.placing(child))).await;
            match select(pin!(self.host.own_lookup(dentry)), pin!(self.host.sleep(PATIENCE_WITH_LOCKS))).await
            {
                Either::Left((outcome, _)) => outcome?,
                Either::Right(_) => break,
            }
        }
        Ok(())
    }

    /// A directory knows its parent, but not its name.
    pub(super) async fn find(&self, origin: Origin, dir: Ino) -> Result<Place> {
        if let Some(place) = self.inspect_cache(|cache| cache.last_place(dir))
            && self.stands_at(origin, place.clone(), dir).await?
        {
            return Ok(place);
        }
        let parent = self.call(origin, op::List { dir }).await?.parent;
        let siblings = self.call(origin, op::List { dir: parent }).await?.entries;
        let name =
            siblings.iter().find(|(_, target)| target.ino == dir).and_then(|(name, _)| Name::new(name));
        Ok(Place { dir: parent, name: name.ok_or(Errno::NOENT)? })
    }
}
