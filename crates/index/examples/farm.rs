//! Times the index under the questions of a whole farm: `cargo run --release -p deputy-index --example farm`.
#![allow(dead_code, clippy::print_stdout, clippy::disallowed_methods, clippy::disallowed_types)]

#[path = "../tests/copies/rig.rs"]
mod rig;

use std::time::Duration;

use rig::{Rig, TICK};

const COPIES: usize = 36;
const PACKS: u32 = 4000;
const CHUNKS: u32 = 350;
/// Of each pack, so that 36 copies fit one process.
const USED: u32 = 30;
const BATCH: u32 = 150;
const SECONDS: u64 = 16;

fn main() {
    for (name, is_scattered, is_dead) in
        [("together", false, false), ("scattered", true, false), ("dead", true, true)]
    {
        let (mut rig, mut seed, mut fresh) = (Rig::new(COPIES, PACKS, CHUNKS), 1u64, 0);
        let mut random = || {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (seed >> 33) as u32 % (PACKS * USED)
        };
        rig.take_stock(is_dead);
        for copy in 0..COPIES {
            for packs in Vec::from_iter(0..PACKS).chunks(500) {
                let chunks = Vec::from_iter(packs.iter().flat_map(|&it| (0..USED).map(move |at| (it, at))));
                let asker = rig.ask(copy, &chunks);
                assert_eq!(rig.wait(asker), rig::places(&chunks));
            }
        }
        let (before, mut files) = ((rig.index.counts().hashes, rig.notes), 0);
        (rig.busy, rig.longest) = Default::default();
        for _ in 0..SECONDS * 20 {
            for copy in (0..7).flat_map(|_| 0..COPIES) {
                let first = random();
                let known =
                    (5..BATCH).map(|at| if is_scattered { random() } else { (first + at) % (PACKS * USED) });
                let mut batch = Vec::from_iter(known.map(|it| (it / USED, it % USED)));
                batch.extend((0..5).map(|at| (PACKS + fresh, at)));
                (fresh, files) = (fresh + 1, files + batch.len());
                rig.ask(copy, &batch);
            }
            rig.run_for(TICK);
            rig.answers.clear();
        }
        let (counts, per_second) = (rig.index.counts(), |it: Duration| it / SECONDS as u32);
        println!(
            "{name}: {:.3} hashes a file, {} notes/s, busy {:?}/s, longest {:?}, put off {}",
            (counts.hashes - before.0) as f64 / files as f64,
            (rig.notes - before.1) as u64 / SECONDS,
            per_second(rig.busy),
            rig.longest,
            counts.put_off,
        );
    }
}
