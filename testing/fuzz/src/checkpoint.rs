//! Checkpoints: as files, and as chunks that have passed their checksums.

use std::collections::BTreeSet;

use deputy_fsck::Summary;
use deputy_proto::ServerId;
use deputy_replica::checkpoint::{self, Header, Owner};
use deputy_replica::{Membership, Position};
use deputy_shard::{Shard, Snapshot};

use crate::shard::Arena;

pub(crate) fn run(input: &[u8]) {
    let from_file = checkpoint::read::<Shard>(input).ok().map(|checkpoint| checkpoint.snapshot);
    let from_chunk = Snapshot::from_chunks([input.to_vec()].into_iter()).ok();
    for snapshot in from_file.into_iter().chain(from_chunk) {
        // It may be nonsense, which is what fsck is for.
        deputy_fsck::join(&[Summary::of(&snapshot, BTreeSet::new())]);
        assert_eq!(Snapshot::from_chunks(snapshot.chunks()).unwrap().digest(), snapshot.digest());
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let servers = vec![ServerId(0)];
    let members =
        Membership { era: 0, version: 1, voters: servers.clone(), learners: Vec::new(), placement: servers };
    let header = Header { position: Position { term: 1, index: 1 }, members, cuts: Vec::new() };
    let both_forms = |snapshot: Snapshot| {
        let mut file = Vec::new();
        checkpoint::write::<Shard>(&mut file, Owner::default(), &header, &snapshot).unwrap();
        snapshot.chunks().chain([file]).collect::<Vec<_>>()
    };
    Arena::samples().flat_map(|arena| arena.snapshots()).flat_map(both_forms).collect()
}
