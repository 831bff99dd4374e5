//! Tickets: empty, numbered objects beside the marks. Deleting the lowest counts one, even in a store that is full.
//!
//! Each write has a name of its own, so several objects may have one number.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{PackId, Seq};

use crate::backend::MARKS;
use crate::key::{NewKey, nonce};
use crate::listing::Listing;
use crate::marks::{NUMBERS, TICKETS};
use crate::store::Objects;
use crate::{Beacon, Store, StoreError};

fn number(pack: PackId) -> Option<u64> {
    (pack.session == TICKETS && Beacon::of(pack).is_none()).then_some((pack.batch.0 as u32).into())
}

impl Objects {
    pub(crate) async fn tickets(&self) -> Result<Range<u64>, StoreError> {
        self.tickets_in(&self.list_lasting_marks().await?).await
    }

    pub(crate) async fn tickets_in(&self, listing: &Listing) -> Result<Range<u64>, StoreError> {
        let tickets = BTreeSet::from_iter(
            listing.objects.iter().filter_map(|&(key, _)| Some((number(key.pack)?, key))),
        );
        let numbers = BTreeSet::from_iter(tickets.iter().map(|&(number, _)| number));
        let end = numbers.last().map_or(0, |last| last + 1);
        let start = (0..end).rev().take_while(|it| numbers.contains(it)).last().unwrap_or(0);
        // A listing may show what has been deleted, while one of the store's nodes has yet to hear of that.
        for (number, key) in tickets.into_iter().filter(|&(number, _)| number >= start) {
            if number + 1 == end || self.get(key, 0..1).await?.is_some() {
                return Ok(number..end);
            }
        }
        Ok(start..end)
    }
}

/// All of these block.
impl Store {
    /// The highest run of numbers. Any below that have landed late, and were spent before.
    pub fn tickets(&self) -> Result<Range<u64>, StoreError> {
        self.runtime().block_on(self.objects.in_time(self.objects.tickets()))?
    }

    pub fn add_ticket(&self, number: u64) -> Result<(), StoreError> {
        let number = u32::try_from(number).map_err(|_| self.objects.error("its tickets have run out"))?;
        let batch = Seq((nonce() % NUMBERS).max(1) << 32 | u64::from(number));
        let put = self
            .objects
            .put(NewKey::first(PackId { shard: MARKS, session: TICKETS, batch }), vec![Bytes::new()]);
        self.runtime().block_on(self.objects.in_time(put))?.map(drop)
    }

    /// On success they stay deleted, even through a power cut. So does what crashes have left of them.
    pub fn delete_tickets_below(&self, limit: u64) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.in_time(async {
            let listing = self.objects.list_lasting_marks().await?;
            let packs = listing.objects.into_iter().map(|(key, _)| (key.pack, key.name()));
            let all = packs.chain(listing.temp_files.into_iter().map(|it| (it.pack, it.name)));
            let spent = all.filter(|(pack, _)| number(*pack).is_some_and(|it| it < limit));
            self.objects.delete_marks(spent.map(|(_, name)| name).collect()).await
        }))?
    }
}
