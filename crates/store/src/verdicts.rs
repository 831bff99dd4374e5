//! What a process remembers while it judges objects: to tell unreadable ones from an outage, and changed ones from true ones.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_proto::{ChunkHash, PackId};
use lru::LruCache;
use parking_lot::Mutex;

use crate::key::Key;

const MAX_VERDICTS: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// Each takes about 1% of its pack's size.
const MAX_ENDORSEMENTS: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// Long enough for a reboot. A bad disk looks the same, and does not return.
const LONGEST_ABSENCE: Duration = Duration::from_secs(300);
/// After so long with no sign of one, the next absence is a new one.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1800);

pub struct Verdicts {
    /// When each object was found to be damaged.
    pub reached: Mutex<LruCache<Key, Instant>>,
    /// There is one at a time, and all who wait share it.
    pub(crate) witness: tokio::sync::Mutex<Option<Witness>>,
    /// Likewise. It is kept only if it shows an absent node.
    pub(crate) sample: tokio::sync::Mutex<Option<Sample>>,
    /// When each pack's latest sample began that showed none.
    pub(crate) alone: Mutex<LruCache<PackId, Instant>>,
    pub(crate) absence: Mutex<Absence>,
    /// Held by whoever waits for the end of that.
    pub(crate) watch: tokio::sync::Mutex<()>,
    /// When each pack was first missed.
    pub(crate) misses: Mutex<LruCache<PackId, Instant>>,
    /// When the latest [tracer](crate::listing_lag) was begun, and whether it has been listed.
    pub(crate) tracer: tokio::sync::Mutex<Option<(Instant, bool)>>,
    pub stage: Mutex<Stage>,
    /// Those that were last used, by name.
    pub endorsements: Mutex<LruCache<PackId, Arc<Endorsement>>>,
}

/// The hash of each block of a shared pack, unless that was dead or damaged.
pub type Endorsement = Vec<Option<ChunkHash>>;

/// How far the servers have got with endorsing the shared packs from before format 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Readers take those as they are. A cluster that has none stays here.
    Open,
    /// Readers check them, and no more are endorsed.
    Required,
    /// Readers check them, and a server is to write those that the store lacks.
    Renewing,
}

/// From when to when one of the service's nodes has seemed to be down.
#[derive(Default)]
pub(crate) struct Absence(Option<Range<Instant>>);

impl Absence {
    /// It still seems so. Returns whether that is worth waiting for.
    pub(crate) fn extend(&mut self, now: Instant) -> bool {
        let start = self.0.as_ref().filter(|_| self.is_remembered(now)).map_or(now, |it| it.start);
        self.0 = Some(start..now);
        now - start < LONGEST_ABSENCE
    }

    pub(crate) fn is_remembered(&self, now: Instant) -> bool {
        self.0.as_ref().is_some_and(|it| now - it.end < FORGOTTEN_AFTER)
    }
}

pub(crate) struct Sample {
    pub ended: Instant,
    pub failures: Vec<Key>,
}

pub(crate) struct Witness {
    pub began: Instant,
    pub bytes: u64,
    pub result: Result<(), String>,
}

impl Default for Verdicts {
    fn default() -> Verdicts {
        Verdicts {
            reached: Mutex::new(LruCache::new(MAX_VERDICTS)),
            witness: None.into(),
            sample: None.into(),
            alone: Mutex::new(LruCache::new(MAX_VERDICTS)),
            absence: Mutex::default(),
            watch: ().into(),
            misses: Mutex::new(LruCache::new(MAX_VERDICTS)),
            tracer: None.into(),
            stage: Stage::Open.into(),
            endorsements: Mutex::new(LruCache::new(MAX_ENDORSEMENTS)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_wait_five_minutes_for_each_absence_of_a_node() {
        let (mut absence, start) = (Absence::default(), Instant::now());
        let waits =
            [0, 4, 5, 30, 90, 96].map(|minute| absence.extend(start + Duration::from_secs(60 * minute)));
        assert_eq!(waits, [true, true, false, false, true, false]);
    }
}
