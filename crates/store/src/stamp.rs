//! Telling the store from an older copy of it, which has the marker too.
//!
//! Servers name a recent [`Stamp`]. A store without it counts as away: nothing is saved there, and nothing is missing.

use std::pin::pin;
use std::time::{Duration, Instant};

use deputy_proto::Stamp;
use futures_util::future::try_join_all;
use tokio::time::timeout;

use crate::bucket::{Bucket, StampLook};
use crate::key::Key;
use crate::store::{ExpectedStamp, Objects};
use crate::{MarksName, Store, StoreError};

/// A listing that hangs holds up the next for so long.
const LONGEST_TURN: Duration = Duration::from_secs(5);

impl Objects {
    /// Fails unless the store has the stamp that is expected, or had within `max_age`.
    pub(crate) async fn check_stamp(&self, max_age: Duration) -> Result<(), StoreError> {
        let ExpectedStamp { stamp, found_at, .. } = &self.expected;
        let is_due = found_at.lock().is_none_or(|at| at.elapsed() >= max_age);
        let Some(stamp) = stamp.lock().filter(|_| is_due) else { return Ok(()) };
        let (began, found) = (Instant::now(), self.has_expected(stamp).await);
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
                _ = self.has_expected(Stamp::Marks(key.pack)).await.inspect(|&is_found| {
                    *self.expected.found_at.lock() = is_found.then_some(began);
                });
            }
            Err(_) => {}
        }
        StampLook::Failed
    }

    /// Like `has_stamp`, for the `stamp` that was expected just now. Those who need a listing at the same time share one,
    /// which begins after all have asked and is for the stamp that is expected then.
    async fn has_expected(&self, stamp: Stamp) -> Result<bool, StoreError> {
        if self.gives_stamp(stamp).await {
            return Ok(true);
        }
        let ExpectedStamp { turn, listed, .. } = &self.expected;
        let (asked, turn) = (Instant::now(), turn.lock().await);
        if let Some((_, found)) = listed.lock().clone().filter(|(began, _)| *began > asked) {
            return found;
        }
        let mut look = pin!(async {
            let (began, latest) = (Instant::now(), *self.expected.stamp.lock());
            let found = match latest {
                Some(latest) if latest != stamp => self.has_stamp(latest).await,
                _ => self.lists_stamp(stamp).await,
            };
            *listed.lock() = Some((began, found.clone()));
            found
        });
        let in_time = timeout(LONGEST_TURN, &mut look).await;
        drop(turn);
        match in_time {
            Ok(found) => found,
            Err(_) => look.await,
        }
    }

    /// A listing may be late, so it is asked only about marks that are no longer there.
    pub(crate) async fn has_stamp(&self, stamp: Stamp) -> Result<bool, StoreError> {
        Ok(self.gives_stamp(stamp).await || self.lists_stamp(stamp).await?)
    }

    /// Whether the stamp is an object, and that can be read.
    async fn gives_stamp(&self, stamp: Stamp) -> bool {
        let Stamp::Marks(pack) = stamp else { return false };
        let is_given = matches!(self.get(Key::first(pack), 0..1).await, Ok(Some(_)));
        // Marks that have been replaced stay away. So the request that missed these went to another bucket.
        if is_given && self.expected.missed.lock().take_if(|it| it.pack == pack).is_some() {
            self.doubt_address();
        }
        is_given
    }

    async fn lists_stamp(&self, stamp: Stamp) -> Result<bool, StoreError> {
        match stamp {
            Stamp::Spent(spent) => Ok(self.tickets().await?.start >= spent),
            Stamp::Marks(pack) => match MarksName::of(pack) {
                Some(wanted) => self.has_successor_of(wanted).await,
                None => Ok(false),
            },
        }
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

#[cfg(test)]
mod tests {
    use deputy_cluster::Cluster;
    use futures_util::future::{join, join_all};

    use super::*;

    /// What `count` looks find that wait for the turn together, and then a later one. The first to have its answer spends the ticket.
    fn looks_while_a_ticket_is_spent(count: usize) -> (Vec<bool>, bool) {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(&Cluster::new(dir.path().to_owned(), Vec::new())).unwrap();
        store.create().unwrap();
        (0..2).for_each(|number| store.add_ticket(number).unwrap());
        store.expect_stamp(Some(Stamp::Spent(1)));
        let spend = || std::thread::scope(|it| it.spawn(|| store.delete_tickets_below(1)).join());
        let look = async || {
            let is_found = store.objects.check_stamp(Duration::ZERO).await.is_ok();
            spend().unwrap().unwrap();
            is_found
        };
        store.runtime().block_on(async {
            let turn = store.objects.expected.turn.lock().await;
            let (together, ()) = join(join_all((0..count).map(|_| look())), async { drop(turn) }).await;
            (together, look().await)
        })
    }

    #[test]
    fn looks_share_a_listing_only_if_it_began_after_them() {
        assert_eq!(looks_while_a_ticket_is_spent(20), (vec![false; 20], true));
    }
}
