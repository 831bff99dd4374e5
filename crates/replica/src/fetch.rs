//! Fetching the leader's checkpoint, a few chunks at a time.
//!
//! Chunks go straight to the disk. The old checkpoint and log stay as they are until the new checkpoint is whole,
//! checked and synced. If the replica crashes before the log is cleared too, the next start sees that they don't fit.

use std::collections::BTreeMap;

use bytes::Bytes;
use deputy_proto::ServerId;

use crate::checkpointing::PATIENCE_TICKS;
use crate::entry::Position;
use crate::jobs::Jobs;
use crate::machine::Machine;
use crate::message::Replication;
use crate::peers::Peers;
use crate::status::Waiting;
use crate::storage::Job;

/// Chunks that are asked for or being written.
const WINDOW: usize = 6;
/// Chunks are asked for again when none has come for this long. Each repeat doubles that, since the link may be merely slow.
const RETRY_TICKS: u64 = 20;
const MAX_RETRY_TICKS: u64 = 16 * RETRY_TICKS;

/// A checkpoint that a leader has offered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Offer {
    pub from: ServerId,
    pub checkpoint: Position,
    pub bytes: u64,
}

pub(crate) struct Fetch {
    offer: Offer,
    chunk_bytes: u32,
    /// The tick at which the offer was last repeated.
    offered_at: u64,
    /// Everything before this offset has been asked for.
    next_offset: u64,
    /// The offsets that have not arrived, and when each was last asked for.
    missing: BTreeMap<u64, u64>,
    retry_ticks: u64,
    /// Whether a chunk has come since the last look, and the tick at which that was last so. The missing ones may be behind it.
    has_heard: bool,
    heard_at: u64,
    /// It is all here and is being checked. Meanwhile the log must not change, and the fetch can't be given up.
    is_installing: bool,
}

impl Fetch {
    pub(crate) fn new(tick: u64, offer: Offer, chunk_bytes: u32) -> Fetch {
        Fetch {
            offer,
            chunk_bytes,
            offered_at: tick,
            next_offset: 0,
            missing: BTreeMap::new(),
            retry_ticks: RETRY_TICKS,
            has_heard: false,
            heard_at: tick,
            is_installing: false,
        }
    }

    pub(crate) fn offer(&self) -> Offer {
        self.offer
    }

    pub(crate) fn is_installing(&self) -> bool {
        self.is_installing
    }

    pub(crate) fn progress(&self) -> Waiting {
        let bytes = self.missing.keys().next().copied().unwrap_or(self.next_offset);
        Waiting::Fetching { from: self.offer.from, bytes, total_bytes: self.offer.bytes }
    }

    pub(crate) fn on_offer_repeated(&mut self, tick: u64) {
        self.offered_at = tick;
    }

    /// Missing a few heartbeats is no reason to start over. A leader that has gone stops repeating its offer.
    pub(crate) fn has_expired(&self, tick: u64) -> bool {
        tick - self.offered_at > PATIENCE_TICKS
    }

    fn len_at(&self, offset: u64) -> u32 {
        (self.offer.bytes - offset).min(self.chunk_bytes.into()) as u32
    }

    /// Asks for what is overdue, and for as much more as the window allows.
    pub(crate) fn request_chunks<M: Machine>(&mut self, tick: u64, peers: &mut Peers, jobs: &Jobs<M>) {
        if std::mem::take(&mut self.has_heard) {
            self.heard_at = tick;
        }
        let overdue = self
            .missing
            .iter()
            .filter(|(_, asked_at)| tick - self.heard_at.max(**asked_at) >= self.retry_ticks);
        let mut offsets: Vec<u64> = overdue.map(|(offset, _)| *offset).collect();
        if !offsets.is_empty() {
            self.retry_ticks = (2 * self.retry_ticks).min(MAX_RETRY_TICKS);
        }
        while self.missing.len() + jobs.unfinished() < WINDOW && self.next_offset < self.offer.bytes {
            offsets.push(self.next_offset);
            self.missing.insert(self.next_offset, tick);
            self.next_offset += u64::from(self.len_at(self.next_offset));
        }
        for offset in offsets {
            self.missing.insert(offset, tick);
            let (checkpoint, len) = (self.offer.checkpoint, self.len_at(offset));
            peers.send(self.offer.from, Replication::FetchChunk { checkpoint, offset, len });
        }
    }

    pub(crate) fn on_chunk<M: Machine>(
        &mut self,
        from: ServerId,
        checkpoint: Position,
        offset: u64,
        bytes: Bytes,
        jobs: &mut Jobs<M>,
    ) {
        let is_of_offer = (self.offer.from, self.offer.checkpoint) == (from, checkpoint);
        self.has_heard |= is_of_offer;
        if is_of_offer && self.missing.contains_key(&offset) && bytes.len() == self.len_at(offset) as usize {
            self.missing.remove(&offset);
            jobs.start(Job::Receive { offset, bytes });
        }
    }

    /// Installs the checkpoint if every chunk is on the disk. If the old state `must_go_first`, it only has it verified.
    pub(crate) fn install_if_whole<M: Machine>(&mut self, must_go_first: bool, jobs: &mut Jobs<M>) {
        if self.missing.is_empty() && self.next_offset == self.offer.bytes && jobs.unfinished() == 0 {
            self.is_installing = true;
            let Offer { checkpoint: position, bytes, .. } = self.offer;
            jobs.start(if must_go_first {
                Job::Verify { position, bytes }
            } else {
                Job::Install { position, bytes }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{BASE, Ledger, Parts, sent};

    #[test]
    fn a_lost_chunk_is_asked_for_again_and_nothing_is_installed_before_all_are_written() {
        let (Parts { mut peers, .. }, mut jobs) = (Parts::of_follower(), Jobs::<Ledger>::new());
        let from = ServerId(1);
        let mut fetch = Fetch::new(0, Offer { from, checkpoint: BASE, bytes: 15 }, 10);
        fetch.request_chunks(0, &mut peers, &jobs);
        assert_eq!(sent(&mut peers).len(), 2);
        fetch.on_chunk(from, BASE, 0, vec![0; 10].into(), &mut jobs);
        jobs.on_finished();
        fetch.request_chunks(0, &mut peers, &jobs);

        fetch.request_chunks(RETRY_TICKS, &mut peers, &jobs);
        assert!(matches!(sent(&mut peers)[..], [Replication::FetchChunk { offset: 10, len: 5, .. }]));
        fetch.on_chunk(from, BASE, 10, vec![0; 5].into(), &mut jobs);
        fetch.install_if_whole(false, &mut jobs);
        assert!(!fetch.is_installing());
        jobs.on_finished();
        fetch.install_if_whole(false, &mut jobs);
        assert!(fetch.is_installing());
    }

    /// TCP makes a lossy link a slow one. Each repeat would queue behind the chunks that are on their way.
    #[test]
    fn a_slow_link_carries_few_chunks_twice() {
        for ticks_per_chunk in [5, 15, 50] {
            let (Parts { mut peers, .. }, mut jobs) = (Parts::of_follower(), Jobs::<Ledger>::new());
            let (from, mut link) = (ServerId(1), std::collections::VecDeque::new());
            let mut fetch = Fetch::new(0, Offer { from, checkpoint: BASE, bytes: 1000 }, 10);
            for tick in 1..=120 * ticks_per_chunk {
                fetch.request_chunks(tick, &mut peers, &jobs);
                link.extend(sent(&mut peers));
                if let Some(Replication::FetchChunk { offset, .. }) =
                    link.pop_front_if(|_| tick % ticks_per_chunk == 0)
                {
                    fetch.on_chunk(from, BASE, offset, vec![0; 10].into(), &mut jobs);
                    (0..jobs.unfinished()).for_each(|_| jobs.on_finished());
                }
            }
            fetch.install_if_whole(false, &mut jobs);
            assert!(fetch.is_installing(), "{ticks_per_chunk}: {:?}", fetch.progress());
        }
    }
}
