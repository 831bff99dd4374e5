//! Whether the batches of a transaction fit together.
//!
//! Each shard checks its own effects against its tree. If every effect of a change is applied as often as each of its others,
//! names, link counts and parents still agree, in whatever order the shards have the changes.

use std::collections::BTreeMap;

use deputy_namespace::{Effect, Scope, effects};
use deputy_proto::{Change, ChunkHash, Ino, Kind, PartDigest, Portion, Record, ShardId, Vote, encode};

/// What `records` would do on `shard`, as far as that concerns others.
pub(super) fn vote(shard: ShardId, records: &[Record]) -> Vote {
    let mut vote = Vote::default();
    for record in records {
        let (change, scope) = match *record {
            Record::Create { ref place, target, .. } if target.kind == Kind::Dir => {
                vote.parents.insert(target.ino, place.dir);
                continue;
            }
            Record::Change(ref change) => (change, Scope::Local),
            Record::Part(ref change, portion) => {
                vote.parts.push(digest(shard, change, portion));
                (change, Scope::Spanning(portion))
            }
            _ => continue,
        };
        for effect in scope.effects(change) {
            match effect {
                Effect::Renamed { target, from, to, .. } if target.kind == Kind::Dir && from != to => {
                    vote.parents.insert(target.ino, to);
                    vote.moved.insert(target.ino);
                }
                Effect::Relocated { dir, home, parent, .. } if home == shard => {
                    vote.parents.insert(dir, parent);
                }
                _ => {}
            }
        }
    }
    vote
}

fn digest(shard: ShardId, change: &Change, Portion(portion): Portion) -> PartDigest {
    let mut change = change.clone();
    let (effects, taken) = match &mut change {
        // Its one effect counts as two: to leave, and to arrive.
        Change::Relocate { dir, home, .. } => {
            (2, (portion & 1) * (u8::from(Ino::origin(*dir) == shard) | u8::from(*home == shard) << 1))
        }
        change => {
            // Only the shard of the inode is told when its right is given up.
            if let Change::Unlink { removed, .. } | Change::Rename { replaced: Some(removed), .. } = change {
                removed.retained = true;
            }
            (effects(change).count() as u8, portion)
        }
    };
    let ChunkHash(hash) = ChunkHash::of([&encode(&change)[..]]);
    PartDigest { change: std::array::from_fn(|at| hash[at]), effects, taken }
}

pub(super) fn are_whole<'a>(votes: impl Iterator<Item = &'a Vote>) -> bool {
    let mut counts = BTreeMap::<_, Vec<u32>>::new();
    for part in votes.flat_map(|vote| &vote.parts) {
        let counts = counts.entry(part.change).or_insert_with(|| vec![0; part.effects.into()]);
        counts
            .iter_mut()
            .zip(0..u8::BITS)
            .for_each(|(count, bit)| *count += u32::from(part.taken >> bit & 1));
    }
    counts.values().all(|counts| counts.iter().min() == counts.iter().max())
}
