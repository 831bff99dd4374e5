//! What would let every name be looked up again, after an override has taken one shard back.

use std::collections::BTreeMap;

use deputy_proto::{Ino, ShardId};
use deputy_shard::Repair;

use crate::Violation;

/// Each with the shard that is to make it. `homes` has the forwarding notes of all shards.
pub(crate) fn repairs(violations: &[Violation], homes: &BTreeMap<Ino, ShardId>) -> Vec<(ShardId, Repair)> {
    let mut repairs = BTreeMap::new();
    for violation in violations {
        match *violation {
            // The directory is whole, so this takes the place of a blank one.
            Violation::Stray { ino, shard } => {
                repairs.insert(ino, (ino.origin(), Repair::Forward { dir: ino, home: shard }));
            }
            Violation::Dangling(ref entry) => {
                let (ino, home) = (entry.ino, homes.get(&entry.ino).copied().unwrap_or(entry.ino.origin()));
                let blank = Repair::Blank { ino, kind: entry.kind, names: 0, parent: entry.dir };
                if let (_, Repair::Blank { names, .. }) = repairs.entry(ino).or_insert((home, blank)) {
                    *names += 1;
                }
            }
            _ => {}
        }
    }
    repairs.into_values().collect()
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Kind, Name};

    use super::*;
    use crate::Entry;

    #[test]
    fn a_lost_inode_comes_back_where_clients_look_for_it_and_a_whole_directory_is_never_blanked() {
        let [file, moved, whole] = [5, 6, 7].map(Ino);
        let dangling =
            |ino, kind| Violation::Dangling(Entry { dir: Ino(9), name: Name::new(b"x").unwrap(), ino, kind });
        let violations = [
            dangling(file, Kind::File),
            dangling(file, Kind::File),
            dangling(moved, Kind::Dir),
            dangling(whole, Kind::Dir),
            Violation::Stray { ino: whole, shard: ShardId(2) },
        ];
        let expected = [
            (ShardId(0), Repair::Blank { ino: file, kind: Kind::File, names: 2, parent: Ino(9) }),
            (ShardId(1), Repair::Blank { ino: moved, kind: Kind::Dir, names: 1, parent: Ino(9) }),
            (ShardId(0), Repair::Forward { dir: whole, home: ShardId(2) }),
        ];
        assert_eq!(repairs(&violations, &[(moved, ShardId(1))].into()), expected);
    }
}
