//! Which shared pack has the chunk with a given prefix of its hash, and where in its list.
//!
//! A hash table of millions takes too long to grow for a thread that all writers wait for. So this is many small ones. Their shares
//! of the chunks differ, so that they grow at different times.

use deputy_proto::{ChunkHash, PackId};
use rustc_hash::FxHashMap;

const PARTS: usize = 64;

pub(crate) struct ChunkTable {
    parts: [FxHashMap<u64, (PackId, u32)>; PARTS],
    len: usize,
}

impl Default for ChunkTable {
    fn default() -> ChunkTable {
        ChunkTable { parts: std::array::from_fn(|_| FxHashMap::default()), len: 0 }
    }
}

/// The n-th has a share in proportion to 2n + 1.
fn part_of(prefix: u64) -> usize {
    (prefix as usize % (PARTS * PARTS)).isqrt()
}

impl ChunkTable {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn get(&self, hash: &ChunkHash) -> Option<(PackId, u32)> {
        self.parts[part_of(hash.prefix())].get(&hash.prefix()).copied()
    }

    /// Nearly each lookup waits for memory. In a loop that does nothing else, those waits overlap.
    pub(crate) fn get_all<'a>(
        &self,
        hashes: impl Iterator<Item = &'a ChunkHash>,
    ) -> Vec<Option<(PackId, u32)>> {
        let keys = Vec::from_iter(hashes.map(|hash| (&self.parts[part_of(hash.prefix())], hash.prefix())));
        keys.iter().map(|(part, prefix)| part.get(prefix).copied()).collect()
    }

    /// An earlier place stays.
    pub(crate) fn add(&mut self, hash: &ChunkHash, place: (PackId, u32)) {
        self.parts[part_of(hash.prefix())].entry(hash.prefix()).or_insert_with(|| {
            self.len += 1;
            place
        });
    }

    /// Unless its place is in another `pack`.
    pub(crate) fn remove(&mut self, hash: &ChunkHash, pack: PackId) {
        if self.get(hash).is_some_and(|(holder, _)| holder == pack) {
            self.parts[part_of(hash.prefix())].remove(&hash.prefix());
            self.len -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_thousand_new_chunks_have_over_a_fifth_of_a_large_table_moved() {
        let mut table = ChunkTable::default();
        let sizes = |table: &ChunkTable| table.parts.each_ref().map(|it| (it.capacity(), it.len()));
        for thousand in 0..300u32 {
            let before = sizes(&table);
            for n in 1000 * thousand..1000 * (thousand + 1) {
                table.add(&ChunkHash::of([&n.to_le_bytes()[..]]), (PackId::shared(1, 0), n));
            }
            let grown = before.into_iter().zip(sizes(&table)).filter(|(old, new)| old.0 != new.0);
            let moved: usize = grown.map(|(old, _)| old.1).sum();
            assert!(thousand < 100 || 5 * moved < table.len(), "{moved} of {}", table.len());
        }
    }
}
