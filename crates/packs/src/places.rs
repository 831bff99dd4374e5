//! Where a reader last found those packs that are signed, or are not whole in their first tries.

use deputy_proto::PackId;
use deputy_store::fetch::Place;
use lru::LruCache;

const MAX_PLACES: usize = 1024;
/// The headers of 2 GiB of signed packs.
const MAX_BYTES: usize = 16 << 20;

pub(crate) struct Places {
    places: LruCache<PackId, Place>,
    bytes: usize,
}

impl Places {
    pub(crate) fn new() -> Places {
        Places { places: LruCache::unbounded(), bytes: 0 }
    }

    pub(crate) fn get(&mut self, pack: PackId) -> Option<Place> {
        self.places.get(&pack).cloned()
    }

    pub(crate) fn put(&mut self, pack: PackId, place: Place) {
        self.bytes += weight(&place);
        self.bytes -= self.places.put(pack, place).as_ref().map_or(0, weight);
        while (self.bytes > MAX_BYTES || self.places.len() > MAX_PLACES)
            && let Some((_, oldest)) = self.places.pop_lru()
        {
            self.bytes -= weight(&oldest);
        }
    }
}

fn weight(place: &Place) -> usize {
    place.layout.as_ref().map_or(0, |layout| layout.header_bytes())
}
