//! Each target on its seeds, on a few thousand blind mutations of them, and on every input that ever broke it.

use std::fs;
use std::path::Path;

use deputy_fuzz::Target;

fn fuzz(name: &str, mutations: usize) {
    let Target { run, seeds, .. } = Target::named(name).unwrap();
    let regressions = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions").join(name);
    for file in fs::read_dir(regressions).into_iter().flatten() {
        run(&fs::read(file.unwrap().path()).unwrap());
    }
    let (seeds, mut random) = (seeds(), fastrand::Rng::with_seed(1));
    seeds.iter().for_each(|seed| run(seed));
    for _ in 0..mutations {
        let mut input = random.choice(&seeds).unwrap().clone();
        for _ in 0..random.usize(1..8) {
            let at = random.usize(..=input.len());
            let cut = at..input.len().min(at + random.usize(..3));
            input.splice(cut, (0..random.usize(..3)).map(|_| random.u8(..)));
        }
        run(&input);
    }
}

#[test]
fn checkpoint() {
    fuzz("checkpoint", 20_000);
}

#[test]
fn entry() {
    fuzz("entry", 20_000);
}

#[test]
fn log() {
    fuzz("log", 100);
}

#[test]
fn pack() {
    fuzz("pack", 20_000);
}

#[test]
fn shard() {
    fuzz("shard", 5_000);
}

#[test]
fn wire() {
    fuzz("wire", 50_000);
}
