//! What a listing of the store shows.

use deputy_proto::PackId;
use rustc_hash::FxHashMap;

use crate::key::Key;

/// What one shard has in the store. Whatever is not named like a pack is left out.
#[derive(Default)]
pub struct Listing {
    /// Each with its size as stored.
    pub objects: Vec<(Key, u64)>,
    pub temp_files: Vec<TempFile>,
}

/// What the tries of one pack take up. A mirror is no reason to write its pack again, so it counts only if it has outlived a compaction
/// or a deletion.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stored {
    pub bytes: u64,
    pub tries: u32,
}

impl Listing {
    pub fn is_empty(&self) -> bool {
        self.objects.is_empty() && self.temp_files.is_empty()
    }

    /// A pack that shows only as a temporary file is among them, so that the file goes when the pack is dead.
    pub fn packs(&self) -> FxHashMap<PackId, Stored> {
        let mut packs = FxHashMap::from_iter(self.temp_files.iter().map(|it| (it.pack, Stored::default())));
        let of_kind = |is_mirror| self.objects.iter().filter(move |(key, _)| key.is_mirror() == is_mirror);
        for &(key, bytes) in of_kind(false).chain(of_kind(true)) {
            let stored = packs.entry(key.pack).or_default();
            if !key.is_mirror() || stored.bytes < bytes {
                *stored = Stored { bytes: stored.bytes + bytes, tries: stored.tries + 1 };
            }
        }
        packs
    }
}

/// The temporary file of a write, `<key>#<number>`, or a directory for tries with nothing in it. That write may or may not
/// still be going on.
#[derive(Clone)]
pub struct TempFile {
    pub pack: PackId,
    pub name: String,
}
