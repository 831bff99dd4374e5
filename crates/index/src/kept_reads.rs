//! The index's reads of packs, which a copy keeps for the index's next leader.
//!
//! Most answers have only the latest reads, and a young leader knows of few. So each list is added to the earlier ones, and does not replace them.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Instant, PackId, SHARING_WINDOW, SoundRead};

/// While its clients find chunks, a copy asks this often when the index has last read each pack.
const INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct KeptReads {
    /// The latest of each pack, with the time from which its age is counted.
    reads: BTreeMap<PackId, (Instant, SoundRead)>,
    /// The number of the last request, and its time.
    asked: Option<(u64, Instant)>,
}

impl KeptReads {
    /// Returns whether it is time for a request, which then has this `number`.
    pub(crate) fn ask(&mut self, now: Instant, number: u64) -> bool {
        let is_due = self.asked.is_none_or(|(_, at)| now.since(at) >= INTERVAL);
        if is_due {
            self.asked = Some((number, now));
        }
        is_due
    }

    pub(crate) fn on_answer(&mut self, number: u64, reads: Vec<SoundRead>) {
        let Some((_, asked_at)) = self.asked.filter(|&(asked, _)| asked == number) else { return };
        self.reads.retain(|_, kept| aged(asked_at, kept).age < SHARING_WINDOW);
        for read in reads {
            let kept = self.reads.entry(read.pack).or_insert((asked_at, read));
            if read.age < aged(asked_at, kept).age {
                *kept = (asked_at, read);
            }
        }
    }

    pub(crate) fn forget(&mut self, pack: PackId) {
        self.reads.remove(&pack);
    }

    /// With their ages at this time.
    pub(crate) fn aged(&self, now: Instant) -> Vec<SoundRead> {
        self.reads.values().map(|kept| aged(now, kept)).collect()
    }
}

fn aged(now: Instant, &(at, read): &(Instant, SoundRead)) -> SoundRead {
    SoundRead { age: read.age.saturating_add(now.since(at)), ..read }
}
