//! The batches of one stream that may not be sent before a batch of another stream is saved.
//!
//! A hold always names a batch that is sealed already, on behalf of one that is still open. So batches wait only for
//! batches that were sealed before them, and never in a circle.

use std::collections::VecDeque;

use deputy_proto::{Instant, Seq, ShardId};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hold {
    /// The first batch that it holds back. All later ones queue behind that.
    pub(crate) batch: Seq,
    pub(crate) until_saved: (ShardId, Seq),
    pub(crate) since: Instant,
    /// The most commits that had to take place, one after another, before it could end.
    pub(crate) depth: u32,
}

#[derive(Default)]
pub(crate) struct Holds {
    /// In the order of the batches that they hold back.
    queue: VecDeque<Hold>,
    /// The first batch that can never be sent, since one that it had to follow is lost.
    doomed: Option<Seq>,
}

impl Holds {
    pub(crate) fn first(&self) -> Option<Hold> {
        self.queue.front().copied()
    }

    pub(crate) fn doomed(&self) -> Option<Seq> {
        self.doomed
    }

    pub(super) fn allow(&self, batch: Seq) -> bool {
        self.first().map(|hold| hold.batch).into_iter().chain(self.doomed).all(|held| batch < held)
    }

    pub(crate) fn has_any_on(&self, batch: Seq) -> bool {
        self.queue.back().is_some_and(|hold| hold.batch == batch)
    }

    /// Whether the open batch is sure to be sent only after that one is saved.
    pub(crate) fn cover(&self, (shard, seq): (ShardId, Seq)) -> bool {
        self.queue.iter().any(|hold| hold.until_saved.0 == shard && hold.until_saved.1 >= seq)
    }

    pub(crate) fn depth(&self) -> u32 {
        self.queue.iter().map(|hold| hold.depth).max().unwrap_or(0)
    }

    pub(super) fn push(&mut self, hold: Hold) {
        let is_superseded = |old: &Hold| (old.batch, old.until_saved.0) == (hold.batch, hold.until_saved.0);
        match self.queue.iter_mut().find(|old| is_superseded(old)) {
            Some(old) => *old = Hold { since: old.since, depth: old.depth.max(hold.depth), ..hold },
            None => self.queue.push_back(hold),
        }
    }

    /// Ends the holds for batches of `shard` up to `saved`. Returns whether there were any.
    pub(super) fn on_saved(&mut self, shard: ShardId, saved: Seq) -> bool {
        let before = self.queue.len();
        self.queue.retain(|hold| hold.until_saved.0 != shard || hold.until_saved.1 > saved);
        self.queue.len() < before
    }

    /// Whatever `shard` has not saved is lost.
    pub(super) fn on_lost(&mut self, shard: ShardId) {
        if let Some(&Hold { batch, .. }) = self.queue.iter().find(|hold| hold.until_saved.0 == shard) {
            self.doomed = Some(self.doomed.map_or(batch, |doomed| doomed.min(batch)));
            self.queue.retain(|hold| hold.batch < batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holds(each: &[(u64, u16, u64)]) -> Holds {
        let mut holds = Holds::default();
        for &(batch, shard, seq) in each {
            let until_saved = (ShardId(shard), Seq(seq));
            holds.push(Hold { batch: Seq(batch), until_saved, since: Instant::default(), depth: 1 });
        }
        holds
    }

    fn first_held(holds: &Holds) -> Option<u64> {
        (1..9).find(|&batch| !holds.allow(Seq(batch)))
    }

    #[test]
    fn a_batch_waits_for_the_latest_batch_of_each_shard_that_it_follows() {
        let mut holds = holds(&[(2, 1, 5), (2, 2, 3), (2, 1, 6), (4, 2, 4)]);
        let mut save = |shard, seq| {
            holds.on_saved(ShardId(shard), Seq(seq));
            first_held(&holds)
        };
        assert_eq!([save(1, 5), save(2, 3), save(1, 6), save(2, 4)], [Some(2), Some(2), Some(4), None]);
    }

    #[test]
    fn a_loss_dooms_what_follows_it_and_nothing_earlier() {
        let mut holds = holds(&[(2, 1, 5), (4, 2, 4), (5, 1, 6)]);
        holds.on_lost(ShardId(2));
        holds.on_saved(ShardId(1), Seq(6));
        assert_eq!((first_held(&holds), holds.doomed()), (Some(4), Some(Seq(4))));
    }
}
