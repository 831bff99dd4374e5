//! How many requests this process has made of any store. In a directory, each operation counts as one.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static REQUESTS: AtomicU64 = AtomicU64::new(0);

pub fn requests_made() -> u64 {
    REQUESTS.load(Relaxed)
}

pub(crate) fn count() {
    REQUESTS.fetch_add(1, Relaxed);
}
