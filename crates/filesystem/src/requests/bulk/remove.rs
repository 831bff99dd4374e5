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

impl<H: Host> Bulk<'_, H> {
    /// It `ends_claims` only on the tree's own directories.
    pub async fn remove(&self, place: Place, ends_claims: bool) {
        if let Some(Some(top)) = self.conclude(unless_gone(self.look_up(&place).await), Vec::new) {
            self.walk(&Remover { bulk: self, ends_claims }, Vec::new(), place, top).await;
        }
    }
}

impl<H: Host> Visitor for Remover<'_, H> {
    /// The core fetches rights in bulk for entries that are removed in order.
    const WIDTH: usize = 1;
    /// The directories whose claims could be in the way there, and may be ended.
    type Dir = Vec<Ino>;

    async fn visit(&self, above: &Vec<Ino>, place: &Place, target: Target) -> Result<()> {
        let mut outcome = self.bulk.unname(place, target).await;
        if outcome == Err(Errno::BUSY) && self.ends_claims {
            for &dir in above {
                unless_gone(self.bulk.call(op::EndClaim { dir }).await)?;
            }
            outcome = self.bulk.unname(place, target).await;
        }
        unless_gone(outcome)
    }

    async fn enter(&self, above: &Vec<Ino>, place: &Place, dir: Ino) -> Result<(Vec<Ino>, Entries)> {
        let within = Vec::from_iter(above.iter().copied().chain(self.ends_claims.then_some(dir)));
        match unless_gone(self.bulk.list(dir).await) {
            // An empty one need not be readable.
            Err(Errno::ACCESS) if self.leave(&within, place, dir, true).await.is_ok() => {
                Ok(Default::default())
            }
            entries => Ok((within, entries?)),
        }
    }

    async fn leave(&self, within: &Vec<Ino>, place: &Place, ino: Ino, is_whole: bool) -> Result<()> {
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
