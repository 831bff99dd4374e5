//! The directories above a claim, on a job's other connection.
//!
//! If the kernel finds that one of them has lost its name, it detaches what is mounted below, and so the claim. But if it finds the
//! new name first, it moves all that there. So it is led there during the getattr that comes before each lookup in the old parent.
//!
//! Any thread's lookup of the new name moves it too, since such a directory never gets a second node. So a revalidation of an old
//! name may be on its way just then. That is given the node as it stands.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use deputy_client::{Found, LookupResult, Stat, op};
use deputy_kernel_cache::{Dentry, NodeId, Tid};
use deputy_proto::{Ino, Instant, Kind, Name};
use futures_util::future::{Either, select};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::leading::PATIENCE_WITH_LOCKS;
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::requests::{Filesystem, Origin};

/// Past this many, most of the threads have ended.
const MAX_SEARCHERS: usize = 1 << 16;
/// How many moves a revalidation can be overtaken by.
const MAX_OLD_NAMES: usize = 256;
/// A thread that has looked nothing up for so long is taken to have wanted only the attributes.
const SEARCH_TIME: Duration = Duration::from_millis(500);
const LOOK_INTERVAL: Duration = Duration::from_micros(500);
/// For a caller that is seen to hold no lock that the daemon's own lookup could need.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Ancestors {
    /// Where each thread's latest getattr has found one, and when.
    searchers: Mutex<FxHashMap<Tid, (Dentry, Ino, Instant)>>,
    /// What the daemon's own lookup is to find, even if that has moved again.
    destination: Mutex<Option<(Dentry, Ino)>>,
    /// The names under which the kernel has had one that has moved, the latest last.
    old_names: Mutex<VecDeque<(Dentry, Ino)>>,
    /// Whether a request is leading the kernel. An asynchronous mutex would poll the next one under its own lock.
    is_leading: AtomicBool,
}

impl<H: Host> Filesystem<H> {
    /// The names by which the kernel reaches the claim's parent.
    fn steps_to_claim(&self) -> impl Iterator<Item = (Dentry, Ino)> {
        let steps = |&top: &Ino| {
            self.inspect_cache(|cache| cache.steps_to(top)).into_iter().filter(move |&(_, dir)| dir != top)
        };
        self.claimed.cover.dir.get().into_iter().flat_map(steps)
    }

    /// For each getattr of a directory. Returns whether it has looked anything up, which may have taken long.
    /// Fails with `ESTALE` if the kernel can't be led, since its caller would go on to find an old name.
    pub(in crate::requests) async fn follow_claim(&self, origin: Origin, parent: NodeId) -> Result<bool> {
        let Some((_, dir)) = self.step_from(parent) else {
            if self.is_parent_of_claim(self.ino(parent)) {
                // The kernel keeps the claim's own name, so no lookup will show that this thread has passed the others.
                self.claimed.ancestors.searchers.lock().remove(&origin.request.thread);
            }
            return Ok(false);
        };
        Box::pin(self.await_recipients(&self.inspect_cache(|cache| cache.moving(dir)))).await;
        let Some((dentry, dir)) = self.step_from(parent) else { return Ok(true) };
        let (origin, thread) = (Origin { is_exempt: true, ..origin.about(parent) }, origin.request.thread);
        let stands = Box::pin(self.stands_at(origin, self.place(&dentry), dir)).await?;
        self.note_searcher(thread, dentry.clone(), dir);
        let is_still =
            !self.claimed.ancestors.is_leading.load(SeqCst) && self.step_from(parent) == Some((dentry, dir));
        if stands && is_still || self.host.is_daemons(thread) {
            return Ok(true);
        }
        self.claimed.ancestors.searchers.lock().remove(&thread);
        let patience =
            if Box::pin(self.host.has_pass_to_spare(thread)).await { PATIENCE } else { PATIENCE_WITH_LOCKS };
        let deadline = self.host.now() + patience;
        while self.claimed.ancestors.is_leading.swap(true, SeqCst) {
            if self.host.now() > deadline {
                return Err(Errno::STALE);
            }
            Box::pin(self.host.sleep(LOOK_INTERVAL)).await;
        }
        let outcome = Box::pin(self.follow_ancestor(origin, parent, patience)).await;
        self.claimed.ancestors.is_leading.store(false, SeqCst);
        match outcome {
            Err(errno @ (Errno::INTR | Errno::NOTCONN)) => Err(errno),
            outcome => outcome.and(Ok(true)).map_err(|_| Errno::STALE),
        }
    }

    fn step_from(&self, parent: NodeId) -> Option<(Dentry, Ino)> {
        self.steps_to_claim().filter(|(it, _)| it.parent == parent).last()
    }

    fn note_searcher(&self, thread: Tid, dentry: Dentry, dir: Ino) {
        let mut searchers = self.claimed.ancestors.searchers.lock();
        if searchers.len() >= MAX_SEARCHERS {
            searchers.retain(|_, (.., seen)| self.host.now().since(*seen) < SEARCH_TIME);
        }
        searchers.insert(thread, (dentry, dir, self.host.now()));
    }

    async fn follow_ancestor(&self, origin: Origin, parent: NodeId, patience: Duration) -> Result<()> {
        let (ancestors, thread) = (&self.claimed.ancestors, origin.request.thread);
        let Some((old, dir)) = self.step_from(parent) else { return Ok(()) };
        let place = loop {
            match self.find(origin, dir).await {
                // It has moved again between its own listing and its parent's.
                Err(Errno::NOENT) if self.call(origin, op::GetAttr { ino: dir }).await?.attr.nlink > 0 => {}
                outcome => break outcome?,
            }
        };
        if place == self.place(&old) {
            self.note_searcher(thread, old, dir);
            return Ok(());
        }
        // A lookup of the old name must not be on its way when the dentry moves.
        let is_searching = |&(.., seen): &(Dentry, Ino, Instant)| self.host.now().since(seen) < SEARCH_TIME;
        while ancestors.searchers.lock().values().any(is_searching) {
            self.host.sleep(LOOK_INTERVAL).await;
        }
        if place.dir != self.ino(parent) {
            if let Ok(LookupResult::Found(_)) =
                self.call(origin, op::Lookup { place: self.place(&old) }).await
            {
                // The new path may lead through the old name.
                let name = Name::new(format!(".deputy-moving-{}", dir.0).as_bytes()).expect("it is short");
                self.move_dentry(dir, Dentry { parent, name }, patience).await?;
            }
            self.lead_kernel_to(origin, place.dir).await?;
        }
        let new =
            Dentry { parent: self.inspect_cache(|cache| cache.primary_node(place.dir)), name: place.name };
        self.move_dentry(dir, new.clone(), patience).await?;
        self.note_searcher(thread, new, dir);
        Ok(())
    }

    async fn move_dentry(&self, dir: Ino, to: Dentry, patience: Duration) -> Result<()> {
        self.await_recipients(&self.inspect_cache(|cache| cache.placing(dir))).await;
        *self.claimed.ancestors.destination.lock() = Some((to.clone(), dir));
        let outcome = match select(pin!(self.host.own_lookup(to)), pin!(self.host.sleep(patience))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => Err(Errno::TIMEDOUT),
        };
        *self.claimed.ancestors.destination.lock() = None;
        outcome
    }

    /// If the directory has been moved since its caller's getattr, the lookup counts as having come before that.
    pub(in crate::requests) async fn look_up_toward_claim(
        &self,
        origin: Origin,
        dentry: &Dentry,
    ) -> Result<LookupResult> {
        let result = self.look_up_unless_covered(origin, self.place(dentry)).await?;
        if !self.is_around_claim() {
            return Ok(result);
        }
        let outcome = Box::pin(self.keep_claim_attached(origin, dentry, result)).await;
        if let Ok(LookupResult::Found(found)) = outcome {
            self.note_old_names(found.stat.ino, dentry);
        }
        // The dentry must not move before a reply that names it has been made.
        let mut searchers = self.claimed.ancestors.searchers.lock();
        if searchers.get(&origin.request.thread).is_some_and(|(at, ..)| at != dentry) {
            searchers.remove(&origin.request.thread);
        }
        outcome
    }

    /// The kernel is about to be told that `dentry` has `ino`.
    fn note_old_names(&self, ino: Ino, dentry: &Dentry) {
        let left = Vec::from_iter(self.steps_to_claim().filter(|(at, dir)| *dir == ino && at != dentry));
        let mut names = self.claimed.ancestors.old_names.lock();
        names.retain(|it| !left.contains(it));
        names.extend(left);
        let surplus = names.len().saturating_sub(MAX_OLD_NAMES);
        names.drain(..surplus);
    }

    /// What to give a lookup in place of its `result`, if that would have the kernel drop a dentry above the claim. Should it be
    /// about another dentry, the kernel drops that one, as it would have, and asks again.
    pub(in crate::requests) async fn missed_ancestor(
        &self,
        origin: Origin,
        dentry: &Dentry,
        result: &Result<LookupResult>,
    ) -> Result<Option<(NodeId, Stat)>> {
        let (thread, steps) = (origin.request.thread, Vec::from_iter(self.steps_to_claim()));
        let was_here = |(at, _): &&(Dentry, Ino)| at == dentry;
        let dir = self.claimed.ancestors.old_names.lock().iter().chain(&steps).rfind(was_here).map(|it| it.1);
        let Some(dir) = dir else { return Ok(None) };
        let is_harmless = match result {
            // It has come back. A revalidation does not move its dentry back, and must not be taken to.
            Ok(LookupResult::Found(found)) if found.stat.ino == dir => {
                steps.iter().all(|(at, it)| *it != dir || at == dentry) || self.host.is_daemons(thread)
            }
            Ok(LookupResult::Found(Found { stat })) if stat.attr.kind == Kind::Dir => {
                self.inspect_cache(|cache| cache.has_dir_at(stat.ino, dentry))
            }
            Ok(LookupResult::Found(_)) => !steps.iter().any(|it| was_here(&it)),
            _ => false,
        };
        if is_harmless || !self.host.is_revalidating(thread).await {
            return Ok(None);
        }
        let Some(node) = self.inspect_cache(|cache| cache.node_above_claim(dir)) else { return Ok(None) };
        Ok(Some((node, self.call(origin, op::GetAttr { ino: dir }).await?)))
    }

    async fn keep_claim_attached(
        &self,
        origin: Origin,
        dentry: &Dentry,
        result: LookupResult,
    ) -> Result<LookupResult> {
        let (ancestors, thread) = (&self.claimed.ancestors, origin.request.thread);
        let is_missed = |(at, dir): &(Dentry, Ino)| {
            at == dentry && !matches!(result, LookupResult::Found(found) if found.stat.ino == *dir)
        };
        let destination =
            ancestors.destination.lock().clone().filter(|it| is_missed(it) && self.host.is_daemons(thread));
        let Some(missed) = destination.clone().or_else(|| self.step_from(dentry.parent).filter(is_missed))
        else {
            return Ok(result);
        };
        let seen = ancestors.searchers.lock().get(&thread).map(|(at, dir, _)| (at.clone(), *dir));
        if destination.is_some() || seen.as_ref() == Some(&missed) {
            return Ok(LookupResult::Found(Found {
                stat: self.call(origin, op::GetAttr { ino: missed.1 }).await?,
            }));
        }
        Ok(result)
    }
}
