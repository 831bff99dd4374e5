//! A hash map whose clones share memory.

use rustc_hash::FxHashMap;
use triomphe::Arc;

const BUCKET_BITS: u32 = 10;

/// A fixed number of small maps, each copied on its first write after a clone.
///
/// A key's bucket is the same on every replica. The order within a bucket is not: nothing that is
/// replicated may depend on it.
#[derive(Clone)]
pub struct CowMap<V> {
    /// Empty until the first write, so that a search of a map that is never used touches no memory.
    buckets: Vec<Option<Arc<FxHashMap<u64, V>>>>,
}

impl<V> Default for CowMap<V> {
    fn default() -> Self {
        CowMap { buckets: Vec::new() }
    }
}

impl<V: Clone> CowMap<V> {
    #[inline]
    pub fn get(&self, key: u64) -> Option<&V> {
        self.buckets.get(bucket_of(key))?.as_ref()?.get(&key)
    }

    #[inline]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        Arc::make_mut(self.buckets.get_mut(bucket_of(key))?.as_mut()?).get_mut(&key)
    }

    pub fn get_or_default(&mut self, key: u64) -> &mut V
    where
        V: Default,
    {
        if self.buckets.is_empty() {
            self.buckets.resize_with(1 << BUCKET_BITS, || None);
        }
        Arc::make_mut(self.buckets[bucket_of(key)].get_or_insert_default()).entry(key).or_default()
    }

    pub fn remove(&mut self, key: u64) -> Option<V> {
        let slot = self.buckets.get_mut(bucket_of(key))?;
        let bucket = Arc::make_mut(slot.as_mut()?);
        let value = bucket.remove(&key);
        if bucket.capacity() > 64.max(8 * bucket.len()) {
            bucket.shrink_to(2 * bucket.len());
        }
        value
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.buckets.iter().flatten().flat_map(|bucket| bucket.iter().map(|(&key, value)| (key, value)))
    }

    /// Filters one bucket. Successive values of `turn` go round them all, to spread a sweep over time.
    pub fn retain_some(&mut self, turn: u64, mut keep: impl FnMut(&mut V) -> bool) {
        if let Some(Some(bucket)) = self.buckets.get_mut(turn as usize % (1 << BUCKET_BITS)) {
            Arc::make_mut(bucket).retain(|_, value| keep(value));
        }
    }
}

/// Fibonacci hashing, which is unrelated to the hash used inside a bucket.
#[inline]
fn bucket_of(key: u64) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - BUCKET_BITS)) as usize
}
