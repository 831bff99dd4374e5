//! What a process remembers while it tells unreadable objects from an outage.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Instant;

use lru::LruCache;
use parking_lot::Mutex;

use crate::key::Key;

const MAX_VERDICTS: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

pub(crate) struct Verdicts {
    /// When each object was found to be damaged.
    pub(crate) reached: Mutex<LruCache<Key, Instant>>,
    /// There is one at a time, and all who wait share it.
    pub(crate) witness: tokio::sync::Mutex<Option<Witness>>,
    /// Likewise.
    pub(crate) sample: tokio::sync::Mutex<Option<Sample>>,
}

pub(crate) struct Sample {
    pub(crate) during: Range<Instant>,
    pub(crate) failures: usize,
}

pub(crate) struct Witness {
    pub(crate) began: Instant,
    pub(crate) bytes: u64,
    pub(crate) result: Result<(), String>,
}

impl Default for Verdicts {
    fn default() -> Verdicts {
        Verdicts {
            reached: Mutex::new(LruCache::new(MAX_VERDICTS)),
            witness: None.into(),
            sample: None.into(),
        }
    }
}
