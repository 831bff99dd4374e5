//! Keeping the tree within what its servers can hold.
//!
//! Clients answer creates by themselves, so they have to be stopped ahead of time. With its credit each gets a
//! *window*: it may add to the tree only while it has fewer bytes than that unsaved. The windows together fit into
//! a reserve that the servers keep. Once there is no other room, every window is closed, and the shard still takes
//! whatever they allowed, but no more.
//!
//! A file's attributes are packed, and can take more room after a `chmod`, a `touch` or a rename. A full shard lets those use the
//! other half of its reserve. Then it is *overfull*, and clients refuse those calls too. The shard still takes
//! as many as their credit allowed, but no more.

use deputy_namespace::Namespace;
use deputy_proto::{Batch, Record, Seq, encode};
use serde::{Deserialize, Serialize};

use super::intake::{MAX_CREDIT, TOTAL_CREDIT};
use crate::config::Policy;

/// With a window of this much for each record of credit, it is nearly always the credit that runs out first.
const AMPLE_RECORD_BYTES: u64 = 512;
/// How many times the sum of the windows goes into the reserve.
const RESERVE_FACTOR: u64 = 2;
/// What may follow a full window: the last call's record.
const SLACK_BYTES: usize = 128 << 10;
/// What may follow the last of a client's credit, or stand in for a very small one.
const SLACK_RECORDS: usize = 256;

/// By how much a shard's tree may grow, on the replica that has least room. It is no part of the replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    /// At zero, calls that add to the tree fail.
    pub room_bytes: u64,
    /// Kept beyond that, for the calls that clients have answered by then.
    pub reserve_bytes: u64,
    /// The most that resident packs should take. They give way to the tree, since the store can have them.
    pub resident_bytes: usize,
    /// Each replica [works this out](Headroom::after_rewrites) for itself.
    #[serde(skip)]
    pub is_overfull: bool,
}

impl Headroom {
    pub const UNLIMITED: Headroom = Headroom {
        room_bytes: u64::MAX,
        reserve_bytes: u64::MAX,
        resident_bytes: usize::MAX,
        is_overfull: false,
    };

    pub fn least(self, other: Headroom) -> Headroom {
        Headroom {
            room_bytes: self.room_bytes.min(other.room_bytes),
            reserve_bytes: self.reserve_bytes.min(other.reserve_bytes),
            resident_bytes: self.resident_bytes.min(other.resident_bytes),
            is_overfull: false,
        }
    }

    /// For a shard whose attributes take `bytes`. `when_full` is what they took when its room ran out, and is kept up to date here.
    pub(crate) fn after_rewrites(self, bytes: u64, when_full: &mut Option<u64>) -> Headroom {
        *when_full = self.is_exhausted().then(|| when_full.unwrap_or(bytes));
        let spent_bytes = when_full.map_or(0, |before| bytes.saturating_sub(before));
        Headroom { is_overfull: spent_bytes > self.reserve_bytes / RESERVE_FACTOR, ..self }
    }

    /// `policy`, with no more resident bytes than there is room for.
    pub(crate) fn restrict(&self, policy: &Policy) -> Policy {
        Policy {
            shelve_above_bytes: policy.shelve_above_bytes.min(self.resident_bytes / 3 * 2),
            crowded_above_bytes: policy.crowded_above_bytes.min(self.resident_bytes),
            ..*policy
        }
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.room_bytes == 0
    }

    pub(crate) fn window(&self, credit: u32) -> u32 {
        if self.is_exhausted() { 0 } else { credit.max(1) * self.record_bytes() }
    }

    fn record_bytes(&self) -> u32 {
        (self.reserve_bytes / RESERVE_FACTOR / TOTAL_CREDIT as u64).clamp(1, AMPLE_RECORD_BYTES) as u32
    }
}

/// The most that a correct client could still send under the windows and credit that it has been given.
#[derive(Default)]
pub(crate) struct Allowance {
    bytes: usize,
    /// Records that change a file's attributes. They count only while the shard is overfull.
    rewrites: usize,
    /// Batches up to here have been charged for, and may come again.
    charged: Seq,
}

impl Allowance {
    /// For a session whose windows came from an earlier leader.
    pub(crate) fn inherited(headroom: Headroom) -> Allowance {
        let bytes = MAX_CREDIT * headroom.record_bytes() as usize + SLACK_BYTES;
        Allowance { bytes, rewrites: MAX_CREDIT + SLACK_RECORDS, charged: Seq(0) }
    }

    /// The client is told that batches up to `saved` are, and its `credit`.
    pub(crate) fn extend(&mut self, saved: Seq, credit: u32, headroom: Headroom) {
        self.charged = self.charged.max(saved);
        if !headroom.is_exhausted() {
            self.bytes = self.bytes.max(headroom.window(credit) as usize + SLACK_BYTES);
        }
        if !headroom.is_overfull {
            self.rewrites = self.rewrites.max(credit as usize + SLACK_RECORDS);
        }
    }

    /// A batch has been refused, so others may yet be sent under the numbers that were charged for.
    pub(crate) fn void_charges(&mut self) {
        self.charged = Seq(0);
    }

    /// Whether `batch` may go into the log.
    pub(crate) fn admit(&mut self, batch: &Batch, headroom: Headroom, tree: &Namespace) -> bool {
        if batch.seq <= self.charged {
            return true;
        }
        if headroom.is_exhausted() {
            let Ok(records) = batch.decode() else { return false };
            let rewrites =
                records.iter().filter(|it| headroom.is_overfull && only_rewrites(it, tree)).count();
            let bytes = growing_bytes(records);
            if bytes > self.bytes || rewrites > self.rewrites {
                return false;
            }
            (self.bytes, self.rewrites) = (self.bytes - bytes, self.rewrites - rewrites);
        } else {
            self.bytes = self.bytes.saturating_sub(batch.tree_bytes());
        }
        if batch.seq == self.charged.next() {
            self.charged = batch.seq;
        }
        true
    }
}

/// Whether it adds nothing to the tree, and yet may make a file's packed attributes larger.
/// An inode that `tree` lacks is still to be made, which a window bounds.
fn only_rewrites(record: &Record, tree: &Namespace) -> bool {
    let rewrites = match record {
        Record::Update { ino, .. } => tree.contains(*ino) && tree.dir(*ino).is_none(),
        Record::Change(change) | Record::Part(change, _) => change.rewrites_a_file(),
        _ => false,
    };
    rewrites && !record.grows()
}

fn growing_bytes(records: Vec<Record>) -> usize {
    let bytes = |mut record| {
        // No window limits the truncations that follow a write.
        if let Record::Create { settings, edits, .. } | Record::Update { settings, edits, .. } = &mut record {
            edits.retain(|edit| edit.grows(settings.size));
        }
        encode(&record).len()
    };
    let sets_aside =
        |it: &Record| matches!(it, Record::Change(change) | Record::Part(change, _) if change.sets_aside());
    records.into_iter().filter(|it| it.grows() && !sets_aside(it)).map(bytes).sum()
}
