//! `deputy remove`, which does what `rm -rf` does, and the undoing of a clone.

use std::cell::Cell;
use std::marker::PhantomData;

use deputy_client::{Imprint, SetAttr, op};
use deputy_proto::{Entries, Ino, Kind, Place, Target};

use super::Bulk;
use super::clone::{Cloned, Made};
use super::walk::Visitor;
use crate::errno::{Errno, Result};
use crate::host::Host;

/// What a removal does beyond `rm -rf`.
#[derive(Clone, Copy, Default)]
pub struct Removal {
    /// Only those on the tree's own directories.
    pub ends_claims: bool,
    /// It gives the caller all permissions on the caller's own directories, as `chmod u+rwx` would.
    pub opens_dirs: bool,
}

struct Remover<'a, H> {
    bulk: &'a Bulk<'a, H>,
    how: Removal,
    /// If there is this, nothing else is removed.
    made: Option<&'a Made>,
    /// The whole tree, until a claim has been met in it.
    unswept: Cell<Option<(Place, Target)>>,
}

/// Ends all the claims in a tree side by side, since that of a dead job stays for its notice.
struct Sweeper<'a, H>(PhantomData<Bulk<'a, H>>);

/// What the remover knows of a directory that it is in.
struct Within<'a, H> {
    bulk: Bulk<'a, H>,
    /// It is in a sealed tree that this command has doomed, where no permission counts.
    is_doomed: bool,
    /// Where that has put it, if it is the top.
    aside: Option<Place>,
}

impl<H: Host> Bulk<'_, H> {
    pub async fn remove(&self, place: Place, how: Removal) {
        Remover { bulk: self, how, made: None, unswept: Cell::default() }.remove(place).await
    }

    /// Removes what the clone has made, but for what others have written to. Those and others' own files keep their directories.
    pub async fn undo(&self, cloned: &Cloned) {
        let how = Removal { opens_dirs: true, ..Removal::default() };
        Remover { bulk: self, how, made: Some(&cloned.made), unswept: Cell::default() }
            .remove(cloned.target.clone())
            .await
    }
}

impl<'a, H: Host> Remover<'a, H> {
    async fn remove(&self, place: Place) {
        let bulk = self.bulk.along(Default::default());
        if let Some(Some(top)) = bulk.conclude(unless_gone(bulk.look_up(&place).await), Vec::new) {
            self.unswept.set((top.kind == Kind::Dir).then(|| (place.clone(), top)));
            self.bulk.walk(self, Within { bulk, is_doomed: false, aside: None }, place, top).await;
        }
        self.bulk.report_stop();
    }

    fn spares(&self, ino: Ino) -> bool {
        self.made.is_some_and(|made| !made.contains_key(&ino))
    }

    /// `bulk` is in the directory of `place`. A claim in the way may be ended if it is on the route of `inner`.
    async fn unname(&self, [bulk, inner]: [&Bulk<'a, H>; 2], place: &Place, target: Target) -> Result<()> {
        let mut outcome = bulk.unname(place, target).await;
        if outcome == Err(Errno::BUSY)
            && self.how.ends_claims
            && let Some((top_place, top)) = self.unswept.take()
        {
            // A claim on the top has no other below it, which spares the sweep.
            unless_gone(
                self.bulk
                    .along(Default::default())
                    .down(&top_place, top.ino)
                    .call(op::EndClaim { dir: top.ino })
                    .await,
            )?;
            outcome = bulk.unname(place, target).await;
            if outcome == Err(Errno::BUSY) {
                Box::pin(self.bulk.end_claims(top_place, top)).await;
            }
        }
        if outcome == Err(Errno::BUSY) && self.how.ends_claims {
            for (_, dir) in inner.route.names() {
                unless_gone(inner.call(op::EndClaim { dir }).await)?;
            }
            outcome = bulk.unname(place, target).await;
        }
        unless_gone(outcome)
    }

    /// Lists `dir`, and gives `within` the route by which its entries go.
    async fn list(
        &self,
        above: &Bulk<'a, H>,
        within: &mut Within<'a, H>,
        place: &Place,
        dir: Ino,
    ) -> Result<Entries> {
        // That brings the right for the route's last step. Nothing is done with the names until that has been checked.
        let listing = above.call(op::List { dir }).await?;
        if listing.may_be_sealed && !within.is_doomed {
            within.bulk.call(op::GetAttr { ino: dir }).await?;
            above.require_none_covered_in(dir)?;
            if let Some(aside) = above.doom(place, dir).await? {
                *within = Within { bulk: above.down(&aside, dir), is_doomed: true, aside: Some(aside) };
            }
        }
        if !within.is_doomed {
            if self.how.opens_dirs {
                within.bulk.open_up(dir).await?;
            }
            within.bulk.require_listable(dir).await?;
        }
        Ok(listing.entries)
    }
}

impl<'a, H: Host> Visitor for Remover<'a, H> {
    /// The core fetches rights in bulk for entries that are removed in order.
    const WIDTH: usize = 1;
    type Dir = Within<'a, H>;

    async fn visit(&self, Within { bulk, .. }: &Self::Dir, place: &Place, target: Target) -> Result<()> {
        let Some(made) = self.made else { return self.unname([bulk; 2], place, target).await };
        let Some(&contents) = made.get(&target.ino) else { return Ok(()) };
        let only_unlinks = Some(Imprint { ino: target.ino, contents });
        self.unname([&Bulk { only_unlinks, ..bulk.along(bulk.route.clone()) }; 2], place, target).await
    }

    async fn enter(&self, above: &Self::Dir, place: &Place, dir: Ino) -> Result<(Self::Dir, Entries)> {
        let mut within =
            Within { bulk: above.bulk.down(place, dir), is_doomed: above.is_doomed, aside: None };
        if self.spares(dir) {
            return Ok((within, Entries::default()));
        }
        match unless_gone(self.list(&above.bulk, &mut within, place, dir).await) {
            // An empty one need not be readable.
            Err(Errno::ACCESS) if self.leave(&within, place, dir, true).await.is_ok() => {
                Ok((within, Entries::default()))
            }
            entries => Ok((within, entries?)),
        }
    }

    /// If another directory has taken its name, that is left alone, and gives `ENOTEMPTY` as it does for `rm`.
    async fn leave(&self, within: &Self::Dir, place: &Place, ino: Ino, is_whole: bool) -> Result<()> {
        if !is_whole || self.spares(ino) {
            return Ok(());
        }
        let (above, place) =
            (self.bulk.along(within.bulk.route.up()), within.aside.as_ref().unwrap_or(place));
        self.unname([&above, &within.bulk], place, Target { ino, kind: Kind::Dir }).await
    }
}

impl<'a, H: Host> Visitor for Sweeper<'a, H> {
    const WIDTH: usize = 1024;
    type Dir = Bulk<'a, H>;

    async fn visit(&self, _: &Self::Dir, _: &Place, _: Target) -> Result<()> {
        Ok(())
    }

    async fn enter(&self, above: &Self::Dir, place: &Place, dir: Ino) -> Result<(Self::Dir, Entries)> {
        let within = above.down(place, dir);
        within.call(op::EndClaim { dir }).await?;
        let entries = within.list(dir).await?;
        Ok((within, entries))
    }

    async fn leave(&self, _: &Self::Dir, _: &Place, _: Ino, _: bool) -> Result<()> {
        Ok(())
    }
}

impl<H: Host> Bulk<'_, H> {
    /// It reports nothing but what stops the command, since the remover meets each other failure again.
    async fn end_claims(&self, place: Place, top: Target) {
        let (stop, report) = (&self.progress.stop, self.report);
        let report = |path: &[u8], errno| {
            if stop.get() == Some(&errno) {
                report(path, errno);
            }
        };
        let quiet = || Bulk { report: &report, ..self.along(Default::default()) };
        quiet().walk(&Sweeper(PhantomData), quiet(), place, top).await;
    }

    async fn open_up(&self, dir: Ino) -> Result<()> {
        let attr = self.call(op::GetAttr { ino: dir }).await?.attr;
        if attr.uid == self.who.uid && attr.perm & 0o700 != 0o700 {
            let set = SetAttr { perm: Some(attr.perm | 0o700), ..SetAttr::default() };
            self.change(None, Some(dir), op::SetAttr { ino: dir, handle: None, set }).await?;
        }
        Ok(())
    }
}

/// Somebody else may be removing it too, or may have moved it out of the tree.
fn unless_gone<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(Errno::NOENT | Errno::STALE) => Ok(T::default()),
        outcome => outcome,
    }
}
