//! Names and listings in a claimed tree.

use deputy_client::{LookupResult, NewInode, Stat, Unnamed, Victim, op};
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{Ino, Kind};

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
        let Some(mut stat) = stat else { return Ok(LookupReply::Absent) };
        if self.host.drops_names_at_once()
            && let Some(ino) = self.claimed.exchanges.former(&dentry, origin.request.began)
        {
            stat = Box::pin(self.call(origin, op::GetAttr { ino })).await?;
        }
        Ok(LookupReply::Found(self.entry(&stat, Some(since)).await))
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
    pub(super) async fn entry(&self, stat: &Stat, since: Option<u64>) -> EntryReply {
        let is_new = self.claimed.nodes.lock().looked_up(stat.ino, since.unwrap_or(0));
        EntryReply {
            node: NodeId::of(stat.ino),
            attributes: self.describe(stat, since.filter(|_| is_new)).await,
            is_lasting: true,
        }
    }

    pub(in crate::requests) fn claimed_forget(&self, ino: Ino, lookups: u64) {
        if self.claimed.nodes.lock().forget(ino, lookups) {
            self.host.forget(ino);
        }
    }

    pub(in crate::requests) async fn claimed_make(
        &self,
        origin: Origin,
        dentry: Dentry,
        perm: u16,
        inode: NewInode,
    ) -> Result<EntryReply> {
        let place = self.place(&dentry);
        let found = self.changing(&[place.dir], self.call(origin, op::Make { place, perm, inode })).await?;
        Ok(self.entry(&found.stat, None).await)
    }

    pub(in crate::requests) async fn claimed_link(
        &self,
        origin: Origin,
        ino: Ino,
        dentry: Dentry,
    ) -> Result<EntryReply> {
        let place = self.place(&dentry);
        let dir = [place.dir];
        let link = async { Ok(self.call(origin, op::Link { ino, place }).await?.stat) };
        let stat = self.changing(&dir, self.changing_by_reply(ino, link)).await?;
        Ok(self.entry(&stat, None).await)
    }

    pub(in crate::requests) async fn claimed_unlink(&self, origin: Origin, dentry: Dentry) -> Result<()> {
        let (place, victim) = (self.place(&dentry), self.occupant(origin, &dentry).await?);
        self.unnaming(&[place.dir], victim, self.call(origin, op::Unlink { place })).await
    }

    pub(in crate::requests) async fn claimed_rmdir(&self, origin: Origin, dentry: Dentry) -> Result<()> {
        let (place, victim) = (self.place(&dentry), self.occupant(origin, &dentry).await?);
        self.unnaming(&[place.dir], victim, self.call(origin, op::Rmdir { place, victim: Victim::Any })).await
    }

    pub(in crate::requests) async fn claimed_rename(
        &self,
        origin: Origin,
        old: Dentry,
        new: Dentry,
        replace: bool,
    ) -> Result<()> {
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
        self.unnaming(&changed, self.occupant(origin, &new).await?, self.call(origin, call)).await?;
        if changes_dots {
            self.host.drop_pages(NodeId::of(moved.ino), 0..u64::MAX).await;
        }
        Ok(())
    }

    /// Does `work`, which changes `inodes`, and takes a name from `victim`.
    async fn unnaming(
        &self,
        inodes: &[Ino],
        victim: Option<Stat>,
        work: impl Future<Output = Result<Unnamed>>,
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
        let outcome = self.changing(inodes, work).await;
        if let Some(Stat { ino, .. }) = victim {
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
        nodes.get(ino).into_iter().for_each(|node| node.unlinks -= 1);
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
