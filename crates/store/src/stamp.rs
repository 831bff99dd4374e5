//! Telling the store from an older copy of it, which has the marker too.
//!
//! Servers name a recent [`Stamp`]. A store without it counts as away: nothing is saved there, and nothing is missing.

use std::time::{Duration, Instant};

use deputy_proto::Stamp;
use futures_util::future::try_join_all;

use crate::key::Key;
use crate::store::{ExpectedStamp, Objects};
use crate::{MarksName, Store, StoreError};

impl Objects {
    /// Fails unless the store has the stamp that is expected, or had within `max_age`.
    pub(crate) async fn check_stamp(&self, max_age: Duration) -> Result<(), StoreError> {
        let ExpectedStamp { stamp, found_at } = &self.expected;
        let is_due = found_at.lock().is_none_or(|at| at.elapsed() >= max_age);
        let Some(stamp) = stamp.lock().filter(|_| is_due) else { return Ok(()) };
        let (began, found) = (Instant::now(), self.has_stamp(stamp).await);
        *found_at.lock() = (found == Ok(true)).then_some(began);
        if found? { Ok(()) } else { Err(self.gone_back()) }
    }

    async fn has_stamp(&self, stamp: Stamp) -> Result<bool, StoreError> {
        let pack = match stamp {
            Stamp::Spent(spent) => return Ok(self.tickets().await?.start >= spent),
            Stamp::Marks(pack) => pack,
        };
        // A listing may be late, so it is asked only about marks that are no longer there.
        if let Ok(Some(_)) = self.get(Key::first(pack), 0..1).await {
            return Ok(true);
        }
        let Some(wanted) = MarksName::of(pack) else { return Ok(false) };
        self.has_successor_of(wanted).await
    }

    fn gone_back(&self) -> StoreError {
        self.error("it lacks what the servers have written to it, so it is an old copy")
    }
}

impl Store {
    /// From now on a store without this counts as away.
    pub fn expect_stamp(&self, stamp: Option<Stamp>) {
        *self.objects.expected.stamp.lock() = stamp;
    }

    /// Whether it has each of these. Blocks.
    pub fn has_stamps(&self, stamps: &[Stamp]) -> Result<Vec<bool>, StoreError> {
        let looks = try_join_all(stamps.iter().map(|&stamp| self.objects.has_stamp(stamp)));
        self.runtime().block_on(self.objects.in_time(looks))?
    }

    /// What to say of a store that lacks a stamp.
    pub fn gone_back(&self) -> StoreError {
        self.objects.gone_back()
    }
}
