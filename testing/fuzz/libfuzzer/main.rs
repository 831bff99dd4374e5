//! Runs the target named by `TARGET`, after putting its seeds in the directory named by `CORPUS`.

#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs};

use deputy_fuzz::Target;

static TARGET: LazyLock<&Target> =
    LazyLock::new(|| Target::named(&env::var("TARGET").expect("TARGET is set")).expect("TARGET names a target"));

fn sow() {
    let corpus = PathBuf::from(env::var_os("CORPUS").expect("CORPUS is set"));
    if fs::read_dir(&corpus).unwrap().next().is_none() {
        for (number, seed) in (TARGET.seeds)().iter().enumerate() {
            fs::write(corpus.join(format!("seed-{number}")), seed).unwrap();
        }
    }
}

libfuzzer_sys::fuzz_target!(init: sow(), |input: &[u8]| (TARGET.run)(input));
