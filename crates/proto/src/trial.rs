//! Switches and counters for `scripts/bench-trials`.
#![allow(missing_docs, clippy::all, clippy::pedantic)]
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub static TEXT: LazyLock<String> = LazyLock::new(|| std::fs::read_to_string("/tmp/deputy-trial").unwrap_or_default());
pub fn value(name: &str) -> Option<u64> {
    TEXT.trim().split(',').find_map(|it| if it == name { Some(1) } else { it.strip_prefix(name)?.strip_prefix('=')?.parse().ok() })
}
#[macro_export]
macro_rules! trial {
    ($name:literal) => {{
        static IT: std::sync::LazyLock<Option<u64>> = std::sync::LazyLock::new(|| $crate::trial::value($name));
        *IT
    }};
}
pub static COUNTS: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];
pub fn count(which: usize, by: u64) {
    COUNTS[which].fetch_add(by, Relaxed);
}
pub fn dump() {
    let at = |it: usize| COUNTS[it].load(Relaxed);
    let gaps = |from: usize| (0..7).map(|it| format!("{}/{}", at(from + it) / 100, at(from + 8 + it) / 1_000_000)).collect::<Vec<_>>().join(" ");
    let text = format!("mv{} gd{} bo{} calm{} dbt{} wd{} set{} F[{}] N[{}]", at(0), at(1), at(2), at(3), at(4), at(5), at(6), gaps(16), gaps(32));
    let _ = std::fs::write("/tmp/deputy-trial-counts", text);
}
