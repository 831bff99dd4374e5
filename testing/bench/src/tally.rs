//! What sessions count between the start and the end of a measurement.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_client::{SyncStage, WriteWait};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::fault::Fault;
use crate::latency::Latencies;
use crate::waits::Wait;

/// More than this many descriptions of faults would tell a reader nothing new.
const MAX_EXAMPLES: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// Changes that a later sync of the same session confirmed.
    pub(crate) saved_changes: u64,
    pub(crate) calls: u64,
    pub(crate) written_bytes: u64,
    /// Those that were not removed before their batch was sealed, and those that then went to a shard.
    pub(crate) sealed_bytes: u64,
    pub(crate) resident_bytes: u64,
    pub(crate) blocking_round_trips: u64,
    /// Bytes on the sessions' sockets, both ways.
    pub(crate) wire_bytes: u64,
    /// Writes to those sockets.
    pub(crate) packets: u64,
    /// What the load generator's whole process used, hashing and uploading included.
    pub(crate) cpu: Duration,
    pub(crate) timeline: Vec<Second>,
    /// The calls that were not answered at once.
    pub(crate) waits: BTreeMap<Wait, Latencies>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    /// Changes that shards reported saved. Smoother than what syncs confirm, and equal to it in the end.
    pub(crate) committed_changes: u64,
    /// The syncs that ended in this second.
    pub(crate) syncs: Latencies,
    /// For how long all sessions' writes have waited, by cause.
    pub(crate) write_waits: WriteWaits,
    /// The same for their syncs, by stage.
    #[serde(default)]
    pub(crate) sync_waits: SyncWaits,
    /// How many waits for a shared name have ended, and how long they took together.
    #[serde(default)]
    pub(crate) shared_names: (u64, Duration),
}

impl Second {
    pub(crate) fn add_shared_names(&mut self, (count, time): (u64, Duration)) {
        self.shared_names = (self.shared_names.0 + count, self.shared_names.1 + time);
    }
}

pub(crate) type WriteWaits = [Duration; WriteWait::ALL.len()];
pub(crate) type SyncWaits = [Duration; SyncStage::ALL.len()];

pub(crate) fn add_waits<const CAUSES: usize>(sum: &mut [Duration; CAUSES], more: [Duration; CAUSES]) {
    sum.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}

impl Tally {
    pub(crate) fn second(&mut self, elapsed: Duration) -> &mut Second {
        let index = elapsed.as_secs() as usize;
        if self.timeline.len() <= index {
            self.timeline.resize_with(index + 1, Second::default);
        }
        &mut self.timeline[index]
    }

    pub(crate) fn syncs(&self) -> Latencies {
        let mut all = Latencies::default();
        self.timeline.iter().for_each(|second| all.merge(&second.syncs));
        all
    }

    /// The mean milliseconds that a sync has spent in each stage.
    pub(crate) fn sync_stages(&self) -> Map<String, Value> {
        let syncs = self.syncs().count().max(1) as f64;
        let mean = |stage: SyncStage| {
            let waited: Duration = self.timeline.iter().map(|second| second.sync_waits[stage as usize]).sum();
            (
                format!("{stage:?}").to_lowercase(),
                ((waited.as_secs_f64() * 1e4 / syncs).round() / 10.0).into(),
            )
        };
        SyncStage::ALL.into_iter().map(mean).collect()
    }

    pub(crate) fn merge(&mut self, other: &Tally) {
        self.saved_changes += other.saved_changes;
        self.calls += other.calls;
        self.written_bytes += other.written_bytes;
        self.sealed_bytes += other.sealed_bytes;
        self.resident_bytes += other.resident_bytes;
        self.blocking_round_trips += other.blocking_round_trips;
        self.wire_bytes += other.wire_bytes;
        self.packets += other.packets;
        self.cpu += other.cpu;
        other.waits.iter().for_each(|(&wait, theirs)| self.waits.entry(wait).or_default().merge(theirs));
        for (index, theirs) in other.timeline.iter().enumerate() {
            let ours = self.second(Duration::from_secs(index as u64));
            ours.committed_changes += theirs.committed_changes;
            ours.syncs.merge(&theirs.syncs);
            ours.add_shared_names(theirs.shared_names);
            add_waits(&mut ours.write_waits, theirs.write_waits);
            add_waits(&mut ours.sync_waits, theirs.sync_waits);
        }
    }
}

/// What went wrong in a whole run, measured or not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mishaps {
    pub(crate) wrong_answers: u64,
    pub(crate) evictions: u64,
    /// Calls that failed in a way that the promises allow.
    pub(crate) errors: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) examples: Vec<String>,
}

impl Mishaps {
    pub(crate) fn record(&mut self, fault: &Fault) {
        match fault {
            Fault::Wrong(_) => self.wrong_answers += 1,
            Fault::Failed(_) => self.errors += 1,
            Fault::TimeUp => return,
        }
        self.note(fault.to_string());
    }

    pub(crate) fn note(&mut self, example: String) {
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(example);
        }
    }

    pub(crate) fn merge(&mut self, other: Mishaps) {
        self.wrong_answers += other.wrong_answers;
        self.evictions += other.evictions;
        self.errors += other.errors;
        other.examples.into_iter().for_each(|example| self.note(example));
    }
}
