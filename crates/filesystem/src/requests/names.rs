//! Looking names up, making them and moving them.

use bytes::Bytes;
use deputy_client::{Found, LookupResult, NewInode, Operation, Stat, Unnamed, Victim, op};
use deputy_kernel_cache::{Cycle, Dentry, EntryFor, NodeId, Reply, Source};
use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Kind};

use super::attributes::attr_reply;
use super::revalidations::LOOK_INTERVAL;
use super::{Filesystem, Origin};
use crate::errno::{Errno, INTO_KEPT_TREE, Result, errno};
use crate::host::{Host, Mounted};
use crate::reply::{Cacheable, EntryReply, LookupReply};

/// Another mount would have to move a file there and back during each.
const MAX_LOOKS_AT_A_PAIR: usize = 64;

pub(super) fn entry_reply(
    cache: &mut Reply<'_>,
    purpose: EntryFor,
    dentry: &Dentry,
    mut stat: Stat,
) -> EntryReply {
    if purpose == EntryFor::Change {
        stat = cache.up_to_date(NodeId::of(stat.ino), stat);
    }
    EntryReply { node: cache.entry(purpose, dentry, &stat), attributes: attr_reply(&stat), is_lasting: false }
}

impl<H: Host> Filesystem<H> {
    pub async fn lookup(&self, mut origin: Origin, dentry: Dentry) -> Result<Cacheable<LookupReply>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_lookup(origin, dentry)).await.map(Cacheable::untracked);
        }
        if self.cache.lock().refuses_target(origin.request, &dentry) {
            return Err(Errno::STALE);
        }
        let (read, sealed_top) = (origin.request.began, self.seals.top_over_names(dentry.parent));
        loop {
            let result = self.look_up(origin, &dentry).await;
            let is_absent = matches!(result, Ok(LookupResult::Absent));
            let mut spared = None;
            if self.host.drops_names_at_once() {
                spared = Box::pin(self.departed(origin, &dentry, read, is_absent)).await?;
            }
            if spared.is_none() && self.is_around_claim() {
                spared = Box::pin(self.missed_ancestor(origin, &dentry, &result)).await?;
            }
            if let Some((node, stat)) = spared {
                let say = |cache: &mut Reply<'_>| {
                    let entry = EntryReply { node, attributes: attr_reply(&stat), is_lasting: false };
                    cache.departed_entry(&dentry, node, &stat).then_some(LookupReply::Found(entry))
                };
                if let Some(reply) = self.try_reply(origin, say).await {
                    return Ok(reply);
                }
            }
            let result = result?;
            let truth = if let LookupResult::Found(found) = result { Some(found.stat.ino) } else { None };
            let result = match result {
                LookupResult::Found(found) => self.as_target(origin, &dentry, found).await?,
                result => result,
            };
            if let LookupResult::Found(found) = &result
                && found.stat.attr.kind == Kind::Dir
            {
                self.break_false_cycles(origin, &dentry, found.stat.ino).await?;
            }
            if let LookupResult::Found(found) = &result
                && self.would_feign_end(&found.stat).await
            {
                self.host.invalidate_attributes(NodeId::of(found.stat.ino)).await;
            }
            let is_moved = |found: &Found| {
                found.stat.attr.kind == Kind::Dir
                    && self.inspect_cache(|cache| cache.has_elsewhere(found.stat.ino, &dentry))
            };
            let must_not_move = matches!(&result, LookupResult::Found(found) if is_moved(found))
                && !self.host.has_pass_to_spare(origin.request.thread).await;
            let is_new = |ino| sealed_top.is_some() && !self.inspect_cache(|cache| cache.has(ino));
            let is_new = truth.is_some_and(is_new);
            let mut is_early = false;
            let say = |cache: &mut Reply<'_>| match result {
                _ if truth.is_some_and(|ino| cache.is_ahead_of_rename(ino, &dentry)) => {
                    is_early = true;
                    None
                }
                _ if cache.must_look_again(dentry.parent) => None,
                LookupResult::Found(found) => {
                    if must_not_move {
                        cache.forbid_move();
                    }
                    let entry = entry_reply(cache, EntryFor::Lookup, &dentry, found.stat);
                    Some(LookupReply::Found(EntryReply {
                        is_lasting: self.is_covered(found.stat.ino),
                        ..entry
                    }))
                }
                LookupResult::Absent => {
                    cache.negative_entry(&dentry);
                    Some(LookupReply::Absent)
                }
            };
            if let Some(reply) = self.try_reply(origin, say).await {
                return Ok(reply.map(|reply| self.with_timeouts(&dentry, reply, truth, (sealed_top, is_new))));
            }
            // Its caller would wait for the rename's lock in any case.
            if is_early {
                self.host.sleep(LOOK_INTERVAL).await;
            }
            origin.request.began = self.host.now();
        }
    }

    /// `truth` is what has that name, whatever the `reply` shows. `top` is that of the sealed tree that its directory was known to be
    /// in before the lookup. What it finds `is_new` if the kernel did not have that.
    fn with_timeouts(
        &self,
        dentry: &Dentry,
        mut reply: LookupReply,
        truth: Option<Ino>,
        (top, is_new): (Option<Ino>, bool),
    ) -> LookupReply {
        let entry = if let LookupReply::Found(entry) = &mut reply { Some(entry) } else { None };
        let is_true = entry.as_ref().map(|it| it.node) == truth.map(NodeId::of);
        match (top, entry) {
            // A rename from before the seal may have yet to move the dentry, and would take the timeout along.
            (Some(top), entry) if is_true && !self.inspect_cache(|cache| cache.is_moving(dentry)) => {
                entry.iter().filter(|_| is_new).for_each(|entry| self.seals.found(entry.node, top));
                return LookupReply::Sealed(entry.copied());
            }
            // Each path into the tree looks its top up, and would otherwise cost a getattr more.
            (None, Some(entry)) if is_true && entry.attributes.attr.kind == Kind::Dir => {
                let is_top = self.seals.top_over_names(entry.node) == truth;
                entry.attributes.kept_until = self.seals.kept_until(entry.node).filter(|_| is_top)
            }
            _ => {}
        }
        reply
    }

    /// What to show of `target`, which may have the kernel decide a rename wrongly: see `pairs.rs` in `deputy_kernel_cache`.
    async fn as_target(&self, origin: Origin, dentry: &Dentry, target: Found) -> Result<LookupResult> {
        let source =
            self.inspect_cache(|cache| cache.source_to_check(origin.request.thread, dentry, &target.stat));
        match source.filter(|_| Defence::HideTargets.is_on()) {
            Some(source) => Box::pin(self.check_target(origin, source, dentry, target)).await,
            None => Ok(LookupResult::Found(target)),
        }
    }

    async fn check_target(
        &self,
        origin: Origin,
        mut source: Source,
        dentry: &Dentry,
        mut target: Found,
    ) -> Result<LookupResult> {
        for _ in 0..MAX_LOOKS_AT_A_PAIR {
            let Some(again) = self.now_at(origin, &source.dentry).await? else {
                return Ok(LookupResult::Absent);
            };
            if source.stood_beside(&target.stat, &again) {
                return Ok(LookupResult::Found(target));
            }
            let is_sure = match self.host.is_exchanging(origin.request.thread).await {
                Some(false) => return Ok(LookupResult::Absent),
                is_exchanging => is_exchanging.is_some(),
            };
            if let Some(stat) = self.stand_in(origin, (&source, dentry), [target.stat, again], is_sure) {
                return Ok(LookupResult::Found(Found { stat }));
            }
            source.stat.attr.ctime = again.attr.ctime;
            let Some(stat) = self.now_at(origin, dentry).await? else { return Ok(LookupResult::Absent) };
            target = Found { stat };
        }
        Err(Errno::STALE)
    }

    /// What has a name that the kernel remembers. Its directory may have been removed, and then gives `ENOENT` until it is freed.
    pub(super) async fn now_at(&self, origin: Origin, dentry: &Dentry) -> Result<Option<Stat>> {
        match Box::pin(self.call(origin, op::Lookup { place: self.place(dentry) })).await {
            Ok(LookupResult::Found(found)) => Ok(Some(found.stat)),
            Ok(LookupResult::Absent) | Err(Errno::NOENT | Errno::STALE) => Ok(None),
            Err(errno) => Err(errno),
        }
    }

    /// Keeps the kernel from refusing a rename for a cycle that another mount has undone: see `cycles.rs` in `deputy_kernel_cache`.
    async fn break_false_cycles(&self, origin: Origin, dentry: &Dentry, dir: Ino) -> Result<()> {
        let origin = Origin { is_exempt: true, ..origin };
        for cycle in self.inspect_cache(|cache| cache.cycles(origin.request.thread, dentry, dir)) {
            for (step, ino) in &cycle.steps {
                if self.now_at(origin, step).await?.is_none_or(|found| found.ino != *ino) {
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
                self.cache.lock().bar_rename(self.host.now(), origin.request.thread);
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

    /// A removed directory has no names. `ESTALE` would say so too, but use up the second pass that a rename may need for a decoy.
    async fn look_up(&self, origin: Origin, dentry: &Dentry) -> Result<LookupResult> {
        match self.look_up_toward_claim(origin.about(dentry.parent), dentry).await {
            Err(Errno::STALE)
                if self.host.is_making_name(origin.request.thread)
                    && Box::pin(self.is_removed(origin, self.ino(dentry.parent))).await? =>
            {
                Ok(LookupResult::Absent)
            }
            Err(Errno::ACCESS) if self.host.drops_names_at_once() => {
                Box::pin(self.revalidate_unchecked(origin, dentry)).await
            }
            outcome => outcome,
        }
    }

    /// The same for the attributes of a directory that its shard has forgotten. A path through it fails, as it did until then.
    /// But a rename goes by its source's name, which may have another directory. So it is told again what it has found there.
    pub(super) fn answer_for_gone(&self, origin: Origin, node: NodeId) -> Result<Stat> {
        let thread = origin.request.thread;
        if !self.inspect_cache(|cache| cache.is_dir(node)) || !self.host.is_making_name(thread) {
            return Err(Errno::STALE);
        }
        self.inspect_cache(|cache| cache.found_as_source(thread, node)).ok_or(Errno::NOENT)
    }

    pub async fn forget(&self, node: NodeId, lookups: u64) {
        if self.is_claimed() {
            return self.claimed_forget(self.ino(node), lookups);
        }
        // Under the lock, so that no reply can give the kernel the inode again in between.
        let forget = |cache: &mut deputy_kernel_cache::KernelCache| {
            cache.forget(node, lookups).into_iter().for_each(|ino| self.let_go(ino));
            if !cache.has_node(node) {
                self.seals.forget(node);
            }
        };
        self.with(forget).await;
    }

    pub async fn readlink(&self, origin: Origin, ino: Ino) -> Result<Bytes> {
        self.call(origin, op::ReadLink { ino }).await
    }

    /// `mknod`, `mkdir` or `symlink`.
    pub async fn make(
        &self,
        origin: Origin,
        dentry: Dentry,
        perm: u16,
        inode: NewInode,
    ) -> Result<Cacheable<EntryReply>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_make(origin, dentry, perm, inode)).await.map(Cacheable::untracked);
        }
        let call = op::Make { place: self.place(&dentry), perm, inode };
        let found = self.call(origin.about(dentry.parent), call).await?;
        let say = |cache: &mut Reply<'_>| entry_reply(cache, EntryFor::Change, &dentry, found.stat);
        Ok(self.reply(origin, say).await)
    }

    pub async fn link(&self, origin: Origin, ino: Ino, dentry: Dentry) -> Result<Cacheable<EntryReply>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_link(origin, ino, dentry)).await.map(Cacheable::untracked);
        }
        let found =
            self.call(origin.about(dentry.parent), op::Link { ino, place: self.place(&dentry) }).await?;
        Box::pin(self.let_readers_pass(ino)).await;
        let say = |cache: &mut Reply<'_>| entry_reply(cache, EntryFor::Change, &dentry, found.stat);
        Ok(self.reply_behind_checks(origin, (NodeId::of(ino), found.stat), say).await)
    }

    pub async fn unlink(&self, origin: Origin, dentry: Dentry) -> Result<Cacheable<()>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_unlink(origin, dentry)).await.map(Cacheable::untracked);
        }
        let in_mind = self.inspect_cache(|cache| cache.file_in_mind(origin.request.thread, &dentry));
        self.cache.lock().begin_removal();
        let outcome = self.call(origin.about(dentry.parent), op::Unlink { place: self.place(&dentry) }).await;
        if let Ok(Unnamed { ino, has_links_left: true, .. }) = outcome {
            Box::pin(self.recount(origin, ino)).await;
        }
        let spared = in_mind.filter(|&file| outcome.is_ok_and(|unnamed| unnamed.ino != file));
        if let Some(file) = spared {
            Box::pin(self.recount(origin, file)).await;
        }
        let say = |cache: &mut Reply<'_>| {
            cache.removed(outcome.ok(), |unnamed| Some(unnamed.ino));
            spared.into_iter().for_each(|file| cache.spared(file));
        };
        let reply = self.reply(origin, say).await;
        outcome.map(|_| reply)
    }

    pub async fn rmdir(&self, origin: Origin, dentry: Dentry) -> Result<()> {
        if self.is_claimed() {
            return Box::pin(self.claimed_rmdir(origin, dentry)).await;
        }
        let outcome = self.try_rmdir(origin, &dentry).await;
        if outcome == Err(Errno::STALE) && self.host.mounted_at(dentry.name.clone()).await == Mounted::Nowhere
        {
            self.cache.lock().want_decoy(origin.request, &dentry);
        }
        outcome
    }

    async fn try_rmdir(&self, origin: Origin, dentry: &Dentry) -> Result<()> {
        let rmdir = self.with(|cache| cache.begin_rmdir(origin.request, dentry)).await;
        let rmdir = rmdir.map_err(|error| errno(error, false))?;
        let call = |victim| op::Rmdir { place: self.place(dentry), victim };
        let unnamed = self.call_sparing(origin.about(dentry.parent), rmdir.victim, call).await?;
        self.with(|cache| cache.rmdir_succeeded(self.host.now(), rmdir, unnamed.ino)).await;
        Ok(())
    }

    /// Without `replace`, fails if `to` exists.
    pub async fn rename(
        &self,
        origin: Origin,
        from: Dentry,
        to: Dentry,
        replace: bool,
    ) -> Result<Cacheable<()>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_rename(origin, from, to, replace)).await.map(Cacheable::untracked);
        }
        let (old, new, origin) = (self.place(&from), self.place(&to), origin.about(from.parent));
        let in_mind = self.inspect_cache(|cache| cache.file_in_mind(origin.request.thread, &to));
        let moved = [from.clone()];
        let rename = self.with(|cache| cache.begin_rename(origin.request, origin.id, from, to)).await;
        let rename = rename.map_err(|error| errno(error, false))?;
        let movers = self.inspect_cache(|cache| cache.movers_ahead_of(&rename));
        if !movers.is_empty() {
            Box::pin(self.await_recipients(&movers)).await;
        }
        let call = |victim| op::Rename {
            from: old.clone(),
            to: new.clone(),
            victim: if replace { victim } else { Victim::None },
        };
        self.cache.lock().begin_removal();
        let attempt = |origin| self.call_sparing(origin, rename.victim, &call);
        let outcome = self.move_unless_mounted_in(origin, &moved, attempt).await;
        if let Ok(Unnamed { ino, .. }) = outcome
            && self.host.drops_names_at_once()
        {
            Box::pin(self.clear_the_way(&rename, ino)).await;
        }
        if let Ok(Unnamed { replaced: Some(ino), has_links_left: true, .. }) = outcome {
            Box::pin(self.recount(origin, ino)).await;
        }
        // If both names are that file's by now, nothing has happened.
        let spared =
            in_mind.filter(|&file| outcome.is_ok_and(|it| it.replaced != Some(file) || it.ino == file));
        if let Some(file) = spared {
            Box::pin(self.recount(origin, file)).await;
        }
        if new.dir != old.dir {
            self.changed(origin, new.dir);
        }
        if let Ok(Unnamed { ino, .. }) = outcome {
            self.changed(origin, ino);
        }
        if outcome == Err(Errno::STALE) {
            self.with(|cache| cache.rename_starts_over(&rename)).await;
        }
        let rename = self.with(|cache| cache.end_rename(self.host.now(), rename, outcome.is_ok())).await;
        let say = |cache: &mut Reply<'_>| {
            cache.removed(outcome.ok(), |unnamed| unnamed.replaced);
            spared.into_iter().for_each(|file| cache.spared(file));
            rename.into_iter().for_each(|rename| cache.renamed(rename));
        };
        let reply = self.reply(origin, say).await;
        outcome.map(|_| reply)
    }

    /// Makes an `attempt` to move what has the `names`. No directory with its mover's mounts in it comes into a kept tree, since the
    /// cluster would remove what they protect. The kernel lets nothing else move to another directory meanwhile.
    pub(super) async fn move_unless_mounted_in<F: Future<Output = Result<Unnamed>>>(
        &self,
        mut origin: Origin,
        names: &[Dentry],
        attempt: impl Fn(Origin) -> F,
    ) -> Result<Unnamed> {
        origin.may_have_mounts = true;
        loop {
            match attempt(origin).await {
                Err(INTO_KEPT_TREE) => origin.may_have_mounts = false,
                outcome => return outcome,
            }
            for name in names {
                if Box::pin(self.host.has_mounts_below(origin.request.thread, name.clone())).await {
                    return Err(Errno::XDEV);
                }
            }
        }
    }

    /// For a call after which the kernel will mark the directory `victim` as removed. Fails with `ESTALE` if that would be untrue.
    async fn call_sparing<O: Operation>(
        &self,
        origin: Origin,
        victim: Option<Ino>,
        call: impl Fn(Victim) -> O,
    ) -> Result<O::Output> {
        if let Some(ino) = victim.filter(|_| Defence::SpareMovedVictims.is_on()) {
            match self.call(origin, call(Victim::Only(ino))).await {
                Err(Errno::STALE) if self.is_removed(origin, ino).await? => {}
                outcome => return outcome,
            }
        }
        self.call(origin, call(Victim::Any)).await
    }

    async fn is_removed(&self, origin: Origin, ino: Ino) -> Result<bool> {
        match self.call(origin, op::GetAttr { ino }).await {
            Err(Errno::STALE | Errno::NOENT) => Ok(true),
            outcome => outcome.map(|stat| stat.attr.nlink == 0),
        }
    }
}
