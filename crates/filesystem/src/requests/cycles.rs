//! Keeping the kernel from refusing a rename for a cycle that another mount has undone: see `cycles.rs` in `deputy_kernel_cache`.

use std::pin::pin;
use std::time::Duration;

use deputy_client::{LookupResult, op};
use deputy_kernel_cache::{Cycle, Dentry, NodeId};
use deputy_proto::{Ino, Name, Place};
use futures_util::future::{Either, select};

use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Mounted};

/// A caller that can't be read may be no rename, and have the lock that the mount's own lookup needs.
pub(super) const PATIENCE_WITH_LOCKS: Duration = Duration::from_secs(1);
/// No path has more. Parents that are read one after another could even lead in a circle.
const MAX_DEPTH: usize = 2048;

impl<H: Host> Filesystem<H> {
    /// For each getattr of a directory. Returns whether it has looked anything up, which may have taken long.
    pub(super) async fn undo_false_cycles(&self, origin: Origin, dir: NodeId) -> Result<bool> {
        let steps = self.cache.lock().unwalked_steps(origin.request, dir);
        if steps.is_empty() {
            return Ok(false);
        }
        if !Box::pin(self.host.may_be_renaming(origin.request.thread)).await {
            self.cache.lock().forget_earlier_walks(origin.request.thread);
            return Ok(false);
        }
        let origin = Origin { is_exempt: true, ..origin.about(dir) };
        for (step, ino) in steps {
            if !Box::pin(self.stands_at(origin, self.place(&step), ino)).await?
                && let Err(errno @ (Errno::INTR | Errno::NOTCONN)) =
                    Box::pin(self.lead_kernel_to(origin, ino)).await
            {
                return Err(errno);
            }
        }
        Ok(true)
    }

    /// For a lookup that has found the directory `dir`.
    pub(super) async fn break_false_cycles(&self, origin: Origin, dentry: &Dentry, dir: Ino) -> Result<()> {
        let origin = Origin { is_exempt: true, is_walking: true, ..origin };
        for cycle in self.inspect_cache(|cache| cache.cycles(origin.request.thread, dentry)) {
            for (step, ino) in &cycle.steps {
                if !Box::pin(self.stands_at(origin, self.place(step), *ino)).await? {
                    Box::pin(self.break_cycle(origin, &cycle, dentry, dir)).await?;
                    break;
                }
            }
        }
        Ok(())
    }

    async fn break_cycle(&self, origin: Origin, cycle: &Cycle, dentry: &Dentry, dir: Ino) -> Result<()> {
        match (self.host.mounted_at(dentry.name.clone()).await, cycle.is_target) {
            (Mounted::On | Mounted::Below, false) => {
                self.cache.lock().bar_rename(self.host.now(), origin.request.thread, cycle);
            }
            // The kernel refuses to replace it, and should.
            (Mounted::On, true) => {}
            (Mounted::Below, true)
                if self.call(origin, op::List { dir }).await?.entries.iter().next().is_some() => {}
            // What is below an empty one is on a directory that another mount has moved or removed.
            _ => self.with(|cache| cache.break_cycle(cycle)).await,
        }
        Ok(())
    }

    pub(super) async fn stands_at(&self, origin: Origin, place: Place, dir: Ino) -> Result<bool> {
        match self.call(origin, op::Lookup { place }).await {
            Ok(LookupResult::Found(found)) => Ok(found.stat.ino == dir),
            Ok(LookupResult::Absent) | Err(Errno::STALE) => Ok(false),
            Err(errno) => Err(errno),
        }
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
