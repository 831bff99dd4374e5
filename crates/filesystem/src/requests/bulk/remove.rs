//! `deputy remove`, which does what `rm -rf` does.

use deputy_client::op;
use deputy_proto::{Entries, Ino, Kind, Place, Target};

use super::Bulk;
use super::walk::Visitor;
use crate::errno::{Errno, Result};
use crate::host::Host;

struct Remover<'a, H> {
    bulk: &'a Bulk<'a, H>,
    ends_claims: bool,
}

/// What the remover knows of a directory that it is in.
#[derive(Default)]
struct Within {
    /// The directories whose claims could be in the way there, and may be ended.
    claims: Vec<Ino>,
    /// It is in a sealed tree that this command has doomed, where no permission counts.
    is_doomed: bool,
    /// Where that has put it, if it is the top.
    aside: Option<Place>,
}

impl<H: Host> Bulk<'_, H> {
    /// It `ends_claims` only on the tree's own directories.
    pub async fn remove(&self, place: Place, ends_claims: bool) {
        if let Some(Some(top)) = self.conclude(unless_gone(self.look_up(&place).await), Vec::new) {
            self.walk(&Remover { bulk: self, ends_claims }, Within::default(), place, top).await;
        }
    }
}

impl<H: Host> Visitor for Remover<'_, H> {
    /// The core fetches rights in bulk for entries that are removed in order.
    const WIDTH: usize = 1;
    type Dir = Within;

    async fn visit(&self, above: &Within, place: &Place, target: Target) -> Result<()> {
        let mut outcome = self.bulk.unname(place, target).await;
        if outcome == Err(Errno::BUSY) && self.ends_claims {
            for &dir in &above.claims {
                unless_gone(self.bulk.call(op::EndClaim { dir }).await)?;
            }
            outcome = self.bulk.unname(place, target).await;
        }
        unless_gone(outcome)
    }

    async fn enter(&self, above: &Within, place: &Place, dir: Ino) -> Result<(Within, Entries)> {
        let claims = Vec::from_iter(above.claims.iter().copied().chain(self.ends_claims.then_some(dir)));
        let mut within = Within { claims, is_doomed: above.is_doomed, aside: None };
        let listed = async {
            let listing = self.bulk.call(op::List { dir }).await?;
            if listing.may_be_sealed && !within.is_doomed {
                within.aside = self.bulk.doom(place, dir).await?;
                within.is_doomed = within.aside.is_some();
            }
            if !within.is_doomed {
                self.bulk.require_listable(dir).await?;
            }
            Ok(listing.entries)
        };
        match unless_gone(listed.await) {
            // An empty one need not be readable.
            Err(Errno::ACCESS) if self.leave(&within, place, dir, true).await.is_ok() => {
                Ok(Default::default())
            }
            entries => Ok((within, entries?)),
        }
    }

    async fn leave(&self, within: &Within, place: &Place, ino: Ino, is_whole: bool) -> Result<()> {
        let place = within.aside.as_ref().unwrap_or(place);
        if is_whole { self.visit(within, place, Target { ino, kind: Kind::Dir }).await } else { Ok(()) }
    }
}

/// Somebody else may be removing it too.
fn unless_gone<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(Errno::NOENT | Errno::STALE) => Ok(T::default()),
        outcome => outcome,
    }
}
