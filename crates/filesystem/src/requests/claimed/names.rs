//! Names and listings in a claimed tree.

use deputy_client::{LookupResult, NewInode, Operation, Stat, Unnamed, Victim, op};
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{Ino, Kind, Place};

use crate::errno::{Errno, Result};
use crate::host::{Host, Job};
use crate::reply::{EntryReply, LookupReply};
use crate::requests::{DirEntry, Filesystem, Origin};

/// How many renames of directories a revalidation can be overtaken by, and still be known for one.
const MAX_DEPARTURES: usize = 256;

impl<H: Host> Filesystem<H> {
    pub(in crate::requests) async fn claimed_lookup(
        &self,
        origin: Origin,
        dentry: Dentry,
    ) -> Result<LookupReply> {
        let since = self.claimed.nodes.lock().now();
        let stat = match self.occupant(origin, &dentry).await? {
            None if self.host.drops_names_at_once() => Box::pin(self.find_departed(origin, &dentry)).await,
            found => found,
        };
        self.claimed.turns.looked_up(origin.request.thread, &self.place(&dentry), stat.is_some());
        let Some(mut stat) = stat else { return Ok(LookupReply::Absent) };
        if self.host.drops_names_at_once()
            && let Some(ino) = self.claimed.exchanges.former(&dentry, origin.request.began)
        {
            stat = Box::pin(self.call(origin, op::GetAttr { ino })).await?;
        }
        Ok(LookupReply::Found(self.entry(origin, self.ino(dentry.parent), stat, Some(since)).await))
    }

    pub(super) async fn occupant(&self, origin: Origin, dentry: &Dentry) -> Result<Option<Stat>> {
        Ok(match self.call(origin, op::Lookup { place: self.place(dentry) }).await? {
            LookupResult::Found(found) => Some(found.stat),
            LookupResult::Absent => None,
        })
    }

    /// The daemon's own calls make a dentry expire. If its revalidation raced a rename and failed, what is mounted below would be detached.
    async fn find_departed(&self, origin: Origin, dentry: &Dentry) -> Option<Stat> {
        let ino = self.claimed.departures.lock().iter().rfind(|(old, _)| old == dentry)?.1;
        self.host.is_revalidating(origin.request.thread).await.then_some(())?;
        self.call(origin, op::GetAttr { ino }).await.ok()
    }

    /// What has just been made is likely to change, and so has no `since`.
    pub(super) async fn entry(
        &self,
        origin: Origin,
        dir: Ino,
        mut stat: Stat,
        since: Option<u64>,
    ) -> EntryReply {
        let (is_new, may_be_old) = {
            let mut nodes = self.claimed.nodes.lock();
            let is_new = nodes.looked_up(stat.ino, dir, since.unwrap_or(0));
            (is_new, since.is_some_and(|it| nodes.has_unseen_change(it)))
        };
        // Such a change has told the kernel nothing of an inode that was not counted yet.
        if may_be_old {
            match Box::pin(self.call(origin, op::GetAttr { ino: stat.ino })).await {
                Ok(fresh) => stat = fresh,
                Err(_) => {
                    self.claimed.nodes.lock().get(stat.ino).into_iter().for_each(|it| it.lacks_gate = true)
                }
            }
        }
        self.keep_if_fifo(origin, &stat).await;
        EntryReply {
            node: NodeId::of(stat.ino),
            attributes: self.describe(&stat, since.filter(|_| is_new && !may_be_old)).await,
            is_lasting: true,
        }
    }

    pub(in crate::requests) fn claimed_forget(&self, ino: Ino, lookups: u64) {
        let mut nodes = self.claimed.nodes.lock();
        if nodes.forget(ino, lookups) {
            // Under the lock, so that no reply can give the kernel a FIFO again in between.
            let fifo = self.fifos.take(ino);
            drop(nodes);
            fifo.into_iter().for_each(|handle| self.host.close(handle));
            self.host.forget(ino);
        }
    }

    /// Does `work`, which makes the name at `place`.
    pub(super) async fn naming<T>(
        &self,
        origin: Origin,
        place: &Place,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.in_turn(origin, &[(place, Some(false))], self.changing(&[place.dir], work)).await
    }

    pub(in crate::requests) async fn claimed_make(
        &self,
        origin: Origin,
        dentry: Dentry,
        perm: u16,
        inode: NewInode,
    ) -> Result<EntryReply> {
        let place = self.place(&dentry);
        let make =
            self.call(self.through(origin, [place.dir]), op::Make { place: place.clone(), perm, inode });
        let found = self.naming(origin, &place, make).await?;
        Ok(self.entry(origin, place.dir, found.stat, None).await)
    }

    pub(in crate::requests) async fn claimed_link(
        &self,
        origin: Origin,
        ino: Ino,
        dentry: Dentry,
    ) -> Result<EntryReply> {
        let place = self.place(&dentry);
        let link = self.call(self.through(origin, [place.dir, ino]), op::Link { ino, place: place.clone() });
        let link = self.changing_by_reply(ino, async { Ok(link.await?.stat) });
        let stat = self.naming(origin, &place, link).await?;
        Ok(self.entry(origin, place.dir, stat, None).await)
    }

    pub(in crate::requests) async fn claimed_unlink(&self, origin: Origin, dentry: Dentry) -> Result<()> {
        self.remove(origin, &dentry, op::Unlink { place: self.place(&dentry) }).await
    }

    pub(in crate::requests) async fn claimed_rmdir(&self, origin: Origin, dentry: Dentry) -> Result<()> {
        self.remove(origin, &dentry, op::Rmdir { place: self.place(&dentry), victim: Victim::Any }).await
    }

    async fn remove(
        &self,
        origin: Origin,
        dentry: &Dentry,
        call: impl Operation<Output = Unnamed>,
    ) -> Result<()> {
        let place = self.place(dentry);
        let work =
            async { self.unnaming(origin, &[place.dir], self.occupant(origin, dentry).await?, call).await };
        self.in_turn(origin, &[(&place, Some(true))], work).await
    }

    pub(in crate::requests) async fn claimed_rename(
        &self,
        origin: Origin,
        old: Dentry,
        new: Dentry,
        replace: bool,
    ) -> Result<()> {
        let names = [(&self.place(&old), Some(true)), (&self.place(&new), (!replace).then_some(false))];
        self.in_turn(origin, &names, self.rename_in_turn(origin, old, new, replace)).await
    }

    async fn rename_in_turn(&self, origin: Origin, old: Dentry, new: Dentry, replace: bool) -> Result<()> {
        let (from, to) = (self.place(&old), self.place(&new));
        let moved = self.occupant(origin, &old).await?.ok_or(Errno::NOENT)?;
        let (changed, is_dir) = ([from.dir, to.dir, moved.ino], moved.attr.kind == Kind::Dir);
        let changes_dots = is_dir && from.dir != to.dir;
        if is_dir && self.host.drops_names_at_once() {
            let mut departures = self.claimed.departures.lock();
            if departures.len() >= MAX_DEPARTURES {
                departures.pop_front();
            }
            departures.push_back((old, moved.ino));
        }
        let call = op::Rename { from, to, victim: if replace { Victim::Any } else { Victim::None } };
        self.unnaming(origin, &changed, self.occupant(origin, &new).await?, call).await?;
        if changes_dots {
            self.host.drop_pages(NodeId::of(moved.ino), 0..u64::MAX).await;
        }
        Ok(())
    }

    /// Makes a `call` that changes `inodes`, and takes a name from `victim`.
    async fn unnaming(
        &self,
        origin: Origin,
        inodes: &[Ino],
        victim: Option<Stat>,
        call: impl Operation<Output = Unnamed>,
    ) -> Result<()> {
        let keeps_a_name = victim.is_some_and(|it| it.attr.kind != Kind::Dir && it.attr.nlink > 1);
        match victim {
            Some(Stat { ino, .. }) if keeps_a_name => {
                self.begin_change(ino).await;
                self.claimed.nodes.lock().get(ino).into_iter().for_each(|node| node.unlinks += 1);
            }
            Some(Stat { ino, .. }) => self.begin_last_change(ino).await,
            None => {}
        }
        let origin = self.through(origin, inodes.iter().copied().chain(victim.map(|it| it.ino)));
        let outcome = self.changing(inodes, self.call(origin, call)).await;
        if let Some(Stat { ino, .. }) = victim {
            if outcome.is_err() && !keeps_a_name {
                Box::pin(self.undo_last_change(ino)).await;
            }
            match keeps_a_name {
                true => self.host.start(Job::EndUnlink(ino)),
                false => self.claimed.nodes.lock().end_change(ino),
            }
        }
        outcome.map(drop)
    }

    /// The kernel counts a removal under the inode's lock.
    pub(in crate::requests) async fn end_unlink(&self, ino: Ino) {
        let _ = self.host.pass_lock(NodeId::of(ino), Default::default()).await;
        let mut nodes = self.claimed.nodes.lock();
        nodes.get(ino).into_iter().for_each(|node| {
            node.unlinks -= 1;
            node.counted_unlinks = node.counted_unlinks.saturating_sub(1);
        });
        nodes.end_change(ino);
    }

    pub(in crate::requests) async fn claimed_readdir(
        &self,
        origin: Origin,
        dir: Ino,
        offset: u64,
        mut add: impl FnMut(DirEntry<'_>) -> bool,
    ) -> Result<()> {
        let is_listed =
            offset > 0 && self.claimed.nodes.lock().get(dir).is_some_and(|it| it.listing.is_some());
        let fresh = if is_listed { None } else { Some(self.call(origin, op::List { dir }).await?) };
        let needs_drop = {
            let mut nodes = self.claimed.nodes.lock();
            let listing = nodes.get(dir).ok_or(Errno::STALE)?.listing.get_or_insert_default();
            if let Some(fresh) = fresh {
                listing.update(dir, fresh.parent, &fresh.entries, self.host.page_bytes());
            }
            listing.from(offset)?.all(&mut add);
            listing.needs_drop_at(offset)
        };
        if needs_drop {
            self.host.drop_pages(NodeId::of(dir), 0..u64::MAX).await;
        }
        Ok(())
    }
}
