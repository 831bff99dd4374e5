//! The leader's part in catching up a follower from the disk: with old entries, or else with the checkpoint.
//!
//! The follower fetches a checkpoint at its own pace, so the leader keeps no state for that but Raft's own.

use std::collections::BTreeSet;

use deputy_proto::{ServerId, probe};

use crate::checkpointing::{Checkpoints, PATIENCE_TICKS};
use crate::entry::{Entry, Position};
use crate::jobs::Jobs;
use crate::machine::Machine;
use crate::message::Replication;
use crate::peers::Peers;
use crate::raft_adapter::{FollowerState, MAX_INFLIGHT, Progress, Raft};
use crate::raft_message::RaftMessage;
use crate::storage::Job;

/// An offer is repeated this often until the follower holds the checkpoint.
const OFFER_TICKS: u64 = 10;
/// With this many jobs waiting for the disk, a request for a chunk is dropped. The follower asks again.
const MAX_JOBS: usize = 32;
const MAX_CHUNK_BYTES: u32 = 8 << 20;
/// One read of the log fills a follower's window of appends, unless that would take more than this.
const MAX_READ_BYTES: u64 = 8 << 20;

/// Repeats each offer of a checkpoint that still holds, and withdraws the others.
pub(crate) fn repeat_offers(tick: u64, checkpoints: &Checkpoints, raft: &mut Raft, peers: &mut Peers) {
    if !tick.is_multiple_of(OFFER_TICKS) {
        return;
    }
    let (checkpoint, bytes) = (checkpoints.position(), checkpoints.bytes());
    for (server, progress) in raft.followers().collect::<Vec<_>>() {
        let FollowerState::Checkpoint { index } = progress.state else { continue };
        if index == checkpoint.index
            && checkpoints.can_serve(checkpoint)
            && peers.was_active(server, PATIENCE_TICKS)
        {
            let message = RaftMessage::OfferCheckpoint { checkpoint, bytes };
            peers.send(server, Replication::Raft { term: raft.term(), message });
        } else {
            raft.withdraw_checkpoint_from(server);
        }
    }
}

pub(crate) fn read_chunk<M: Machine>(
    to: ServerId,
    checkpoint: Position,
    offset: u64,
    len: u32,
    checkpoints: &Checkpoints,
    jobs: &mut Jobs<M>,
) {
    let is_inside = offset.saturating_add(len.into()) <= checkpoints.bytes() && len <= MAX_CHUNK_BYTES;
    if checkpoints.can_serve(checkpoint) && is_inside && jobs.unfinished() < MAX_JOBS {
        jobs.start(Job::ReadChunk { to, checkpoint, offset, len });
    }
}

/// The followers for which entries are being read back from the disk. Each has one read at a time.
#[derive(Default)]
pub(crate) struct LogReads(BTreeSet<ServerId>);

impl LogReads {
    /// Starts a read for each follower whose next entry is no longer in memory.
    pub(crate) fn start<M: Machine>(&mut self, raft: &Raft, append_bytes: u64, jobs: &mut Jobs<M>) {
        for (to, progress) in raft.followers() {
            if let Some(first) = wanted_from_disk(progress, raft)
                && self.0.insert(to)
            {
                let last =
                    raft.log().last_within(first, MAX_READ_BYTES.min(append_bytes * MAX_INFLIGHT as u64));
                jobs.start(Job::ReadLog { to, first, last: last.min(raft.log().first_cached() - 1) });
            }
        }
    }

    /// `entries` is `None` if they could not be read.
    pub(crate) fn on_read(
        &mut self,
        to: ServerId,
        first: u64,
        entries: Option<Vec<Entry>>,
        raft: &mut Raft,
        checkpoints: &mut Checkpoints,
    ) {
        self.0.remove(&to);
        if raft.follower(to).and_then(|progress| wanted_from_disk(progress, raft)) != Some(first) {
            return;
        }
        let Some(entries) = entries else { return checkpoints.note_unreadable(checkpoints.position()) };
        probe::reached("replica: a follower was sent entries from the disk");
        raft.send_entries(to, entries);
    }
}

/// The entry that a follower could be sent now, if only the disk has it.
fn wanted_from_disk(progress: Progress, raft: &Raft) -> Option<u64> {
    let on_disk_only = raft.log().base().index + 1..raft.log().first_cached();
    progress.next.filter(|next| on_disk_only.contains(next))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{BASE, Ledger, Parts};

    #[test]
    fn a_follower_that_lags_behind_what_is_in_memory_has_one_read_at_a_time() {
        let (Parts { mut raft, .. }, mut jobs) = (Parts::of_leader(), Jobs::<Ledger>::new());
        raft.ready();
        raft.on_applied(2, 0);
        raft.step(ServerId(2), raft.term(), RaftMessage::HeartbeatReply { round: None });
        let mut reads = LogReads::default();
        (0..2).for_each(|_| reads.start(&raft, 1000, &mut jobs));
        assert!(matches!(jobs.poll(), Some(Job::ReadLog { to: ServerId(2), first: 2, last: 2 })));
        assert!(jobs.poll().is_none());
    }

    #[test]
    fn only_chunks_inside_the_present_checkpoint_are_read() {
        let checkpoints = Checkpoints::new(BASE, 100, 0, &mut fastrand::Rng::with_seed(0));
        let mut jobs = Jobs::<Ledger>::new();
        for (checkpoint, offset) in
            [(Position { index: 2, ..BASE }, 0), (BASE, 91), (BASE, u64::MAX), (BASE, 90)]
        {
            read_chunk(ServerId(1), checkpoint, offset, 10, &checkpoints, &mut jobs);
        }
        assert!(matches!(jobs.poll(), Some(Job::ReadChunk { offset: 90, .. })));
    }
}
