//! Log entries that have passed their checksums, applied to a shard that is in use.

use deputy_proto::{Instant, ShardId};
use deputy_shard::{Shard, Snapshot};

use crate::shard::{Arena, config};

thread_local! {
    static START: Snapshot = Arena::new().snapshots().remove(0);
}

/// The input is a row of entries, each behind one byte of length.
pub(crate) fn run(mut input: &[u8]) {
    let mut shard = Shard::restore(config(ShardId(0)), START.with(Snapshot::clone));
    while let Some(&len) = input.split_off_first()
        && let Some(entry) = input.split_off(..usize::from(len))
        && shard.apply(Instant::default(), entry).is_ok()
    {}
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let prefixed = |entry: &Vec<u8>| Some([&[u8::try_from(entry.len()).ok()?], &entry[..]].concat());
    Arena::samples()
        .map(|arena| arena.transcript.entries.iter().filter_map(prefixed).flatten().collect())
        .collect()
}
