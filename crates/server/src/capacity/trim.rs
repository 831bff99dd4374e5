//! Bounding the memory that has been freed and is still resident.
//!
//! The allocator keeps free pages for a while, which spares the kernel zeroing them. That bounds them in time but
//! not in size: large buffers that come and go leave gaps which the next ones don't fit. So, as a garbage
//! collector would, we have them released whenever the process has grown by more than its trees explain.

use std::time::{Duration, Instant};

use super::machine::resident_bytes;

/// The process may grow by this much, and by half the size of its trees, from one release to the next.
const GROWTH_BYTES: u64 = 32 << 20;
/// How often they are released once the process has four fifths of its limit.
const TIGHT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Trimmer {
    release_free_memory: fn(),
    trimmed_at: Instant,
    /// The least that has been resident since then.
    low_bytes: u64,
}

impl Trimmer {
    pub(crate) fn new(release_free_memory: fn()) -> Trimmer {
        Trimmer { release_free_memory, trimmed_at: Instant::now(), low_bytes: u64::MAX }
    }

    /// Releases free pages if that is due, and returns what is resident.
    pub(super) fn trim(&mut self, tree_bytes: u64, limit_bytes: u64) -> u64 {
        let resident = resident_bytes().unwrap_or_default();
        self.low_bytes = self.low_bytes.min(resident);
        let has_grown = resident - self.low_bytes > GROWTH_BYTES + tree_bytes / 2;
        let is_tight = resident > limit_bytes / 5 * 4 && self.trimmed_at.elapsed() >= TIGHT_INTERVAL;
        if !has_grown && !is_tight {
            return resident;
        }
        (self.release_free_memory)();
        (self.trimmed_at, self.low_bytes) = (Instant::now(), resident_bytes().unwrap_or_default());
        self.low_bytes
    }
}
