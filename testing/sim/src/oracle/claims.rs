//! While a client surely has a claim, no other changes or locks anything in its tree. Nobody is refused without one.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_client::{Call, Done, FsError, Victim};
use deputy_proto::{Ino, Kind, Name, Place};

use super::history::Stamp;
use super::tree::Op;
use super::{Oracle, Pending, Tree, broken};
use crate::network::ClientId;
use crate::process::FsResult;

pub(super) struct Claim {
    client: ClientId,
    top: Ino,
    /// When the call that made it succeeded.
    made: Option<Stamp>,
    /// Whether a call has begun that may end it, and when one has returned that must have.
    is_threatened: bool,
    ended: Option<Stamp>,
}

pub(super) fn contains(tree: &Tree, top: Ino, ino: Ino) -> bool {
    top == ino || tree.get(top).is_some_and(|dir| dir.entries.values().any(|it| contains(tree, it.ino, ino)))
}

pub(super) fn touches(tree: &Tree, top: Ino, op: &Op) -> bool {
    let named = op.places().into_iter().filter_map(|place| Some(tree.entry(place)?.ino));
    named.chain(op.inos()).any(|ino| contains(tree, top, ino))
        || matches!(op.call, Call::Claim { dir, .. } if contains(tree, top, dir) || contains(tree, dir, top))
}

fn is_excluded(call: &Call) -> bool {
    use Call::*;
    matches!(call, Make { .. } | Create { .. } | Link { .. } | Unlink { .. } | Rmdir { .. } | Rename { .. })
        || matches!(call, SetAttr { .. } | ChangeXattr { .. } | Write { .. } | Allocate { .. })
        || matches!(call, Lock { .. } | TestLock { .. } | Claim { .. })
        || matches!(call, Open { mode, .. } if mode.writes)
}

/// An expiry or a doom shows in the tree as its directory's move aside, and then as ordinary removals. Setting one changes nothing there.
pub(super) fn as_rename(call: &mut Call, tree: &Tree) {
    if let Call::SetExpiry { dir, .. } = *call {
        *call = Call::SetAttr { ino: dir, handle: None, set: Default::default() };
    }
    if let Call::RemoveExpired { place, target, .. } = call.clone() {
        *call = match target.kind {
            Kind::Dir => Call::Rmdir { place, victim: Victim::Only(target.ino) },
            _ => Call::Unlink { place },
        };
    }
    let (Call::Expire { dir: top, .. } | Call::Doom { dir: top, .. }) = *call else { return };
    let dir = tree.dirs_naming(top).next().expect("it has a name");
    let name = tree.get(dir).and_then(|it| it.entries.iter().find(|(_, target)| target.ino == top));
    let from = Place { dir, name: name.expect("it is there").0.clone() };
    *call = Call::Rename { from, to: aside(dir, top), victim: Victim::None };
}

fn aside(dir: Ino, top: Ino) -> Place {
    Place { dir, name: Name::new(format!(".deputy-expired-{top}").as_bytes()).expect("it is short") }
}

fn has_expired(tree: &Tree, top: Ino) -> bool {
    tree.dirs_naming(top).any(|dir| tree.entry(&aside(dir, top)).is_some_and(|it| it.ino == top))
}

impl Claim {
    fn is_ended_by(&self, pending: &Pending) -> bool {
        match pending.op.call {
            Call::Unclaim => pending.client == self.client,
            Call::EndClaim { dir } | Call::Expire { dir, .. } => dir == self.top,
            Call::EndClaimOf { volume } => volume.top == self.top,
            _ => false,
        }
    }
}

impl Oracle {
    /// Returns whether the answer needs no other judge.
    pub(super) fn judge_claims(&mut self, pending: &Pending, result: &FsResult<Done>) -> bool {
        self.follow_claims(pending);
        let is_others = |claim: &&Claim| claim.client != pending.client;
        let mut others = self.claims.iter().filter(is_others);
        match result {
            _ if matches!(pending.op.call, Call::RemoveExpired { .. } | Call::SetExpiry { .. }) => {
                return true;
            }
            Ok(Done::Claimed(Some(_)) | Done::Expired(_) | Done::Expiry(_)) => return true,
            Ok(_) if is_excluded(&pending.op.call) => {
                let stands =
                    |it: &&Claim| !it.is_threatened && it.made.is_some_and(|made| made < pending.stamp);
                if others.filter(stands).any(|it| touches(self.history.current(), it.top, &pending.op)) {
                    broken!(
                        Fresh,
                        "{:?} {:?} succeeded in another client's claim",
                        pending.client,
                        pending.op
                    );
                }
            }
            Ok(_) => {}
            Err(FsError::Busy) => {
                return others.any(|it| {
                    it.ended.is_none_or(|ended| ended > pending.stamp)
                        && self.history.since(pending.moment).any(|tree| touches(tree, it.top, &pending.op))
                });
            }
            Err(FsError::Lost) => return self.own_claim(pending.client).is_some_and(|it| it.is_threatened),
            Err(FsError::CrossesEdge) => {
                let Some(top) = self.own_claim(pending.client).map(|it| it.top) else { return false };
                let sides =
                    pending.op.inos().into_iter().map(|ino| contains(self.history.current(), top, ino));
                return BTreeSet::from_iter(sides).len() == 2;
            }
            Err(FsError::NotFound) if let Call::Claim { dir, .. } = pending.op.call => {
                return self.history.since(pending.moment).any(|tree| has_expired(tree, dir));
            }
            Err(_) => return false,
        }
        let (now, own) = (self.stamp, self.own_claim(pending.client));
        match (&pending.op.call, own) {
            (Call::Claim { .. }, Some(own)) => own.made = Some(now),
            (Call::CheckClaim | Call::SyncAll, Some(own))
                if own.ended.is_some_and(|it| it < pending.stamp) =>
            {
                broken!(Loud, "{:?} {:?} succeeded after its claim was ended", pending.client, pending.op)
            }
            _ => {}
        }
        for claim in self.claims.iter_mut().filter(|it| it.is_ended_by(pending)) {
            if claim.client == pending.client || claim.made.is_some_and(|made| made < pending.stamp) {
                claim.ended.get_or_insert(now);
            }
        }
        if let Call::Unclaim = pending.op.call {
            self.claimants.remove(&pending.client);
        }
        matches!(
            pending.op.call,
            Call::Claim { .. }
                | Call::CheckClaim
                | Call::Unclaim
                | Call::EndClaim { .. }
                | Call::EndClaimOf { .. }
                | Call::Surrender
        )
    }

    /// A call that ends another client's claim may wait that long, by a clock that runs a tenth slow.
    pub(super) fn time_of_notice(&self, pending: &Pending) -> Duration {
        let is_given =
            |it: &Claim| it.client != pending.client && it.ended.is_none() && it.is_ended_by(pending);
        if self.claims.iter().any(is_given) { deputy_proto::Claim::NOTICE * 10 / 9 } else { Duration::ZERO }
    }

    /// Takes note of the calls that have begun.
    fn follow_claims(&mut self, ending: &Pending) {
        for pending in self.calls.values().chain([ending]) {
            if let Call::Claim { dir: top, .. } = pending.op.call
                && self.claimants.insert(pending.client)
            {
                self.claims.push(Claim {
                    client: pending.client,
                    top,
                    made: None,
                    is_threatened: false,
                    ended: None,
                });
            }
        }
        for claim in &mut self.claims {
            claim.is_threatened |= self.calls.values().chain([ending]).any(|it| claim.is_ended_by(it));
        }
    }

    fn own_claim(&mut self, client: ClientId) -> Option<&mut Claim> {
        self.claims.iter_mut().rfind(|it| it.client == client).filter(|_| self.claimants.contains(&client))
    }
}
