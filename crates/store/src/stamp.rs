//! Telling the store from an older copy of it, which has the marker too.
//!
//! Servers name a recent [`Stamp`]. A store without it counts as away: nothing is saved there, and nothing is missing.

use std::time::{Duration, Instant};

use deputy_proto::Stamp;
use futures_util::future::try_join_all;

use crate::bucket::{Bucket, StampLook};
use crate::key::Key;
use crate::store::{ExpectedStamp, Objects};
use crate::{MarksName, Store, StoreError};

impl Objects {
    /// Fails unless the store has the stamp that is expected, or had within `max_age`.
    pub(crate) async fn check_stamp(&self, max_age: Duration) -> Result<(), StoreError> {
        let ExpectedStamp { stamp, found_at, .. } = &self.expected;
        let is_due = found_at.lock().is_none_or(|at| at.elapsed() >= max_age);
        let Some(stamp) = stamp.lock().filter(|_| is_due) else { return Ok(()) };
        let (began, found) = (Instant::now(), self.has_stamp(stamp).await);
        *found_at.lock() = (found == Ok(true)).then_some(began);
        if found? { Ok(()) } else { Err(self.gone_back()) }
    }

    /// The object that is expected, if the stamp is one.
    pub(crate) fn stamp_key(&self) -> Option<Key> {
        match *self.expected.stamp.lock() {
            Some(Stamp::Marks(pack)) => Some(Key::first(pack)),
            _ => None,
        }
    }

    /// One request, after a write to a bucket, in place of one for the marker.
    pub(crate) async fn look_for_stamp(&self, bucket: &Bucket) -> StampLook {
        if let Some(look) = self.look_for_echo(bucket).await {
            return look;
        }
        let Some(key) = self.stamp_key().filter(|&it| *self.expected.missed.lock() != Some(it)) else {
            return StampLook::NotMade;
        };
        let began = Instant::now();
        match bucket.gives(key).await {
            Ok(true) => {
                *self.expected.found_at.lock() = Some(began);
                return StampLook::Found;
            }
            Ok(false) => {
                *self.expected.missed.lock() = Some(key);
                *self.expected.found_at.lock() = None;
                // If they are there after all, the write must prove its place.
                _ = self.has_stamp(Stamp::Marks(key.pack)).await.inspect(|&is_found| {
                    *self.expected.found_at.lock() = is_found.then_some(began);
                });
            }
            Err(_) => {}
        }
        StampLook::Failed
    }

    async fn has_stamp(&self, stamp: Stamp) -> Result<bool, StoreError> {
        let pack = match stamp {
            Stamp::Spent(spent) => return Ok(self.tickets().await?.start >= spent),
            Stamp::Marks(pack) => pack,
        };
        // A listing may be late, so it is asked only about marks that are no longer there.
        if let Ok(Some(_)) = self.get(Key::first(pack), 0..1).await {
            // Marks that have been replaced stay away. So the request that missed these went to another bucket.
            if self.expected.missed.lock().take_if(|it| it.pack == pack).is_some() {
                self.doubt_address();
            }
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
        self.expect(stamp, None);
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
