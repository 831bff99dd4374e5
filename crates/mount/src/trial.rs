//! Switches and counters for `scripts/bench-trials`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static SWITCHES: LazyLock<u32> = LazyLock::new(|| {
    std::fs::read_to_string("/tmp/trial").ok().and_then(|it| it.trim().parse().ok()).unwrap_or(0)
});
static COUNTS: [AtomicU64; 6] = [const { AtomicU64::new(0) }; 6];

pub(crate) fn is_on(bit: u32) -> bool {
    *SWITCHES & bit != 0
}

pub(crate) fn add(index: usize, amount: u64) {
    COUNTS[index].fetch_add(amount, Relaxed);
}

pub(crate) fn report() {
    let _ = std::fs::write("/tmp/trial.out", format!("{COUNTS:?}"));
}
