//! Eras: stretches of a shard's history between two moments at which it may have gone back in time.
//!
//! One begins with each override, and with each *cold start*, when no current replicas are left to vouch for the rest.
//! The machine then skips the ids that a lost end of the log could have issued. A term carries its era, so Raft itself
//! spreads that, and puts later eras first. In decimal, a term is its number of overrides, six digits of era, and six of elections.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::config::Limits;
use crate::entry::Position;

const TERMS: u64 = 1_000_000;
const ERAS: u64 = 1_000_000;
/// A cold start can have lost only the last moments. An override may give up far more.
const SKIPPED_BY_OVERRIDE: u64 = 64;
/// A shard has ids for 65,536 eras. No mark may leave it without enough for the override that gets past that mark.
const MAX_MARKED_ERA: u64 = 60_000;

pub(crate) fn era(term: u64) -> u64 {
    term / TERMS % ERAS
}

pub(crate) fn overrides(term: u64) -> u64 {
    term / TERMS / ERAS
}

/// The first term of the era of `term`.
pub fn era_start(term: u64) -> u64 {
    term - term % TERMS
}

pub(crate) fn term_after_cold_start(term: u64) -> u64 {
    era_start(term) + TERMS
}

/// How far a shard has got. Servers keep this in the object store, which does not go back in time with their disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// This entry was committed.
    pub commit: Position,
    /// How long the leases that had been given by then may last.
    pub lease: Duration,
    pub overrides: u64,
    /// No id of any later era has been issued.
    pub era: u64,
    /// No later era has been begun. A cold start has this raised, and then begins that era.
    pub begun: u64,
    /// The number of the latest override that is known to have given up a committed entry.
    pub setback: u64,
    /// An override of this number, or a later one, has named so many servers as stopped that those could go on by themselves.
    pub unfenced: u64,
    /// The longest store lease that any server has been given.
    pub store_lease: Duration,
}

impl Mark {
    pub(crate) fn of_term(term: u64) -> Mark {
        Mark { overrides: overrides(term), era: era(term), begun: era(term), ..Mark::default() }
    }

    #[must_use]
    pub fn join(self, other: Mark) -> Mark {
        let (commit, lease) = (self.commit, self.lease).max((other.commit, other.lease));
        Mark {
            commit,
            lease,
            overrides: self.overrides.max(other.overrides),
            era: self.era.max(other.era),
            begun: self.begun.max(other.begun),
            setback: self.setback.max(other.setback),
            unfenced: self.unfenced.max(other.unfenced),
            store_lease: self.store_lease.max(other.store_lease),
        }
    }

    /// Whether the shard has done more than be formed.
    pub fn has_served(&self) -> bool {
        self.commit.index > 1
    }

    /// The longest store lease that a leader may go by after it has read this.
    pub fn allowed_store_lease(&self) -> Duration {
        if self.store_lease.is_zero() { Limits::default().store_lease } else { self.store_lease }
    }

    /// Whether a history has committed something in a later era than that of `term`.
    pub fn has_left_the_era_of(&self, term: u64) -> bool {
        era_start(self.commit.term) > term
    }

    /// Whether a history that an override began has committed something, and had not by `earlier`.
    pub fn shows_an_override_since(&self, earlier: &Mark) -> bool {
        overrides(self.commit.term) > overrides(earlier.commit.term)
    }

    /// Any client can write to the store. An override could not get past a mark that fails this.
    pub fn is_plausible(&self) -> bool {
        let Mark { overrides, era, begun, unfenced, .. } = self.join(Mark::of_term(self.commit.term));
        overrides.max(era).max(begun).max(unfenced) <= MAX_MARKED_ERA
    }

    /// That of an override which goes on from the entry at `kept`. It begins past all that this shows to have been reached.
    #[must_use]
    pub fn after_override(self, kept: Position) -> Mark {
        let (era, overrides) = (self.era.max(self.begun) + SKIPPED_BY_OVERRIDE, self.overrides + 1);
        let setback = if self.commit > kept { overrides } else { self.setback };
        Mark { overrides, era, begun: era, setback, ..self }
    }

    /// Whether this override's mark allows for all that is `known`, if it goes on from `kept`.
    pub(crate) fn is_override_of(&self, known: Mark, kept: Position) -> bool {
        known.first_term() <= self.first_term()
            && known.commit.term < self.first_term()
            && (known.commit <= kept || self.setback == self.overrides)
    }

    /// The era that a cold start must have recorded, if this is the first that it has read, and its disks would have it take `term`.
    pub(crate) fn cold_era(&self, term: u64) -> u64 {
        era(term).max(self.begun + 1).min(MAX_MARKED_ERA)
    }

    /// The term in which a cold start joins, if its disks alone would have it take `term`.
    pub(crate) fn cold_term(&self, term: u64) -> u64 {
        term + self.begun.min(MAX_MARKED_ERA).saturating_sub(era(term)) * TERMS
    }

    pub(crate) fn first_term(&self) -> u64 {
        (self.overrides * ERAS + self.era) * TERMS
    }
}

/// Where a new era has cut a history, if that was any longer. Checkpoints keep these, so that they outlast the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The last entry before it.
    pub kept: Position,
    /// The first term of that era.
    pub era: u64,
}

/// The one among `cuts` at which their history has gone on without the committed entry at `position`.
pub(crate) fn given_up_at(position: Position, cuts: &[Cut]) -> Option<&Cut> {
    let next = cuts.iter().find(|cut| cut.era > position.term);
    next.filter(|cut| position.index > cut.kept.index || position.term > cut.kept.term)
}

/// The number of the override that has gone on without the entry at `last`.
/// That may then have been committed, though its holder never heard so.
pub(crate) fn override_without(last: Position, cuts: &[Cut]) -> Option<u64> {
    let cut = given_up_at(last, cuts).filter(|cut| last > cut.kept)?;
    Some(overrides(cut.era)).filter(|&number| number > overrides(last.term))
}

/// Whether two histories have begun the same era from different entries.
pub(crate) fn have_forked(ours: &[Cut], theirs: &[Cut]) -> bool {
    ours.iter().any(|our| theirs.iter().any(|their| our.era == their.era && our.kept != their.kept))
}

/// The first term of the latest era that a history with these `cuts` has entered.
pub(crate) fn latest_era(cuts: &[Cut]) -> u64 {
    cuts.last().map_or(0, |cut| cut.era)
}
