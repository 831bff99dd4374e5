//! Fuzzing targets for everything that reads bytes it cannot trust. Each panics if it finds a fault.
//!
//! `cargo test` gives each a few thousand inputs. `scripts/fuzz` runs one under libFuzzer, for as long as you like.

mod checkpoint;
mod entry;
mod log;
mod pack;
mod shard;
mod wire;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Good inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 6] = [
    Target { name: "checkpoint", run: checkpoint::run, seeds: checkpoint::seeds },
    Target { name: "entry", run: entry::run, seeds: entry::seeds },
    Target { name: "log", run: log::run, seeds: noise },
    Target { name: "pack", run: pack::run, seeds: noise },
    Target { name: "shard", run: shard::run, seeds: noise },
    Target { name: "wire", run: wire::run, seeds: wire::seeds },
];

impl Target {
    pub fn named(name: &str) -> Option<&'static Target> {
        TARGETS.iter().find(|target| target.name == name)
    }
}

/// For the targets that take their input as a list of choices.
fn noise() -> Vec<Vec<u8>> {
    let mut random = fastrand::Rng::with_seed(0);
    (1..=64).map(|n| (0..n * 16).map(|_| random.u8(..)).collect()).collect()
}
