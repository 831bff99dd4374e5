//! What all processes on one mount have in common. A mount can't tell its jobs apart, so neither do these rules.

use rustix::io::Errno;

use super::op::Op;
use super::span::Span;
use crate::record::{Call, MILLISECOND, Shards, Time};

/// Two probes in a row that take less than this leave no room for an election between them.
const UNBROKEN: i64 = 500 * MILLISECOND;

/// Calls from every round.
#[derive(Default)]
pub(super) struct Mount {
    /// Calls that gave `EIO`, and calls that found the mount dead.
    reports: Vec<Span>,
    /// Those that only an open loss can have failed, by their end. A descriptor may fail for one that was accepted.
    refusals: Vec<Op>,
    /// Each `deputy loss --accept`. No sync speaks for what came before one.
    accepts: Vec<Span>,
    successful_syncfs: Vec<Op>,
    probes: Vec<Op>,
}

impl Mount {
    pub(super) fn note(&mut self, op: &Op) {
        let span = Span { from: op.start, to: op.end };
        if op.found_mount_dead() || op.error == Some(Errno::IO) {
            self.reports.push(span);
        }
        if op.error == Some(Errno::IO) && op.call.open_file().is_none() {
            self.refusals.push(op.clone());
        }
        if op.call == Call::AcceptLoss {
            self.accepts.push(span);
        }
        match (&op.call, op.error) {
            (Call::Syncfs, None) => self.successful_syncfs.push(op.clone()),
            (Call::Probe { .. }, _) => self.probes.push(op.clone()),
            _ => {}
        }
    }

    pub(super) fn merge(&mut self, other: Mount) {
        self.reports.extend(other.reports);
        self.refusals.extend(other.refusals);
        self.refusals.sort_by_key(|op| op.end);
        self.accepts.extend(other.accepts);
        self.successful_syncfs.extend(other.successful_syncfs);
        self.successful_syncfs.sort_by_key(|op| op.start);
        self.probes.extend(other.probes);
    }

    pub(super) fn may_have_reported(&self, from: Time, to: Time) -> bool {
        self.reports.iter().any(|span| span.meets(from, to))
    }

    pub(super) fn may_have_accepted(&self, from: Time, to: Time) -> bool {
        self.accepts.iter().any(|span| span.meets(from, to))
    }

    pub(super) fn last_refusal_before(&self, time: Time) -> Option<&Op> {
        self.refusals[..self.refusals.partition_point(|op| op.end < time)].last()
    }

    /// The first `syncfs`, by any process, that began after the time and succeeded.
    pub(super) fn syncfs_after(&self, time: Time) -> Option<&Op> {
        self.successful_syncfs.get(self.successful_syncfs.partition_point(|op| op.start <= time))
    }

    pub(super) fn probes_during(&self, from: Time, to: Time) -> &[Op] {
        let first = self.probes.partition_point(|op| op.end < from);
        &self.probes[first..self.probes.partition_point(|op| op.start <= to).max(first)]
    }

    /// When, around the two times, all these shards were saving this mount's changes promptly.
    pub(super) fn served(&self, shards: Shards, from: Time, to: Time) -> impl Iterator<Item = Span> {
        let is_proof = move |op: &Op| {
            op.error.is_none()
                && matches!(op.call, Call::Probe { shards: probed, .. } if probed.covers(shards))
        };
        let pairs = self.probes_during(from - UNBROKEN, to + UNBROKEN).windows(2);
        let prompt =
            pairs.filter(move |pair| pair.iter().all(is_proof) && pair[1].end - pair[0].start < UNBROKEN);
        prompt.map(|pair| Span { from: pair[0].end, to: pair[1].end })
    }
}
