//! Tickets: empty, numbered objects beside the marks. Deleting the lowest counts one, even in a store that is full.

use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{PackId, Seq, SessionId};

use crate::backend::{MARKS, pack_name};
use crate::{Store, StoreError};

pub(crate) const TICKETS: SessionId = SessionId(1);

fn name(number: u64) -> PackId {
    PackId { shard: MARKS, session: TICKETS, batch: Seq(number) }
}

/// All of these block.
impl Store {
    /// From the lowest number to the highest. It deletes what crashes have left of those that are spent.
    pub fn tickets(&self) -> Result<Range<u64>, StoreError> {
        let objects = &self.objects;
        self.runtime().block_on(objects.in_time(async {
            let listing = objects.list(MARKS).await?;
            let numbers =
                || listing.packs.iter().filter(|(it, _)| it.session == TICKETS).map(|(it, _)| it.batch.0);
            let tickets =
                numbers().min().unwrap_or(0)..numbers().max().map_or(0, |last| last.saturating_add(1));
            let left = listing
                .temp_files
                .iter()
                .filter(|it| it.pack.session == TICKETS && it.pack.batch.0 < tickets.start);
            let left = Vec::from_iter(left.map(|it| it.name.clone()));
            if !left.is_empty() {
                _ = objects.delete_marks(left).await;
            }
            Ok(tickets)
        }))?
    }

    pub fn add_ticket(&self, number: u64) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.in_time(self.objects.put(name(number), vec![Bytes::new()])))?
    }

    /// On success they stay deleted, even through a power cut.
    pub fn delete_tickets(&self, numbers: Range<u64>) -> Result<(), StoreError> {
        let names = numbers.map(name).map(pack_name).collect();
        self.runtime().block_on(self.objects.delete_marks(names))
    }
}
