//! Bounding the memory that has been freed and is still resident.
//!
//! The allocator keeps free pages for a while, which spares the kernel zeroing them. That bounds them in time but
//! not in size: large buffers that come and go leave gaps which the next ones don't fit. So, as a garbage
//! collector would, we have them released whenever the process has grown by more than its trees explain.
//!
//! A huge page is resident as a whole, gaps and all, and each thread has several. So only a process with memory to spare uses those.

use std::time::{Duration, Instant};

use super::machine::resident_bytes;

/// The process may grow by this much, and by half the size of its trees, from one release to the next.
const GROWTH_BYTES: u64 = 32 << 20;
/// How often they are released once the process has four fifths of its limit.
const TIGHT_INTERVAL: Duration = Duration::from_secs(1);
/// More than the gaps in huge pages have been seen to take.
const AMPLE_BYTES: u64 = 4 << 30;

pub(crate) struct Trimmer {
    has_huge_pages: bool,
    release_free_memory: fn(),
    trimmed_at: Instant,
    /// The least that has been resident since then.
    low_bytes: u64,
}

impl Trimmer {
    pub(crate) fn new(release_free_memory: fn()) -> Trimmer {
        Trimmer { has_huge_pages: true, release_free_memory, trimmed_at: Instant::now(), low_bytes: u64::MAX }
    }

    /// Releases free pages if that is due, and returns what is resident.
    pub(super) fn trim(&mut self, tree_bytes: u64, limit_bytes: u64) -> u64 {
        let resident = resident_bytes().unwrap_or_default();
        if resident + AMPLE_BYTES > limit_bytes
            && std::mem::take(&mut self.has_huge_pages)
            && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
        {
            tracing::debug!(%error, "cannot do without huge pages");
        }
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
