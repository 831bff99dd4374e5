//! How many names each inode has. Nearly all have one, and numbers come in runs, so it takes about a bit each.

use deputy_proto::Ino;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Tally {
    /// By the number's upper bits.
    first: FxHashMap<u64, u64>,
    further: FxHashMap<Ino, u32>,
}

impl Tally {
    pub(crate) fn add(&mut self, ino: Ino) {
        let (word, bit) = (self.first.entry(ino.0 / 64).or_default(), 1 << (ino.0 % 64));
        if *word & bit != 0 {
            *self.further.entry(ino).or_default() += 1;
        }
        *word |= bit;
    }

    pub(crate) fn get(&self, ino: Ino) -> u32 {
        let first = self.first.get(&(ino.0 / 64)).map_or(0, |word| word >> (ino.0 % 64) & 1);
        first as u32 + self.further.get(&ino).unwrap_or(&0)
    }
}
