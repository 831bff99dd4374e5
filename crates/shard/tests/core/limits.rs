//! What a hostile client can leave behind in the replicated state.

use deputy_proto::{
    Edit, Ino, MAX_NAME_BYTES, Name, NameRange, Need, Record, Refusal, Reply, Settings, Span,
};
use deputy_shard::Snapshot;

use crate::rig::{Rig, SECOND, config};

#[test]
fn a_name_that_only_a_bound_may_be_cannot_spoil_the_checkpoint() {
    let name = NameRange::only(&Name::new(&[b'x'; MAX_NAME_BYTES]).unwrap()).end;
    let range = NameRange { start: name.clone(), end: name.clone() };
    for need in [Need::Change { name: name.clone(), range }, Need::Lookup { name, creating: None }] {
        let mut rig = Rig::new();
        let (holder, hostile, other) = (rig.join(), rig.join(), rig.join());
        // A fight, so that the root goes out name by name.
        rig.take_root(holder);
        rig.take_root(other);
        rig.wait(5 * SECOND, &[hostile, other]);
        rig.stream(other, vec![Record::Release { ino: Ino::ROOT, span: Span::Whole }]);
        let reply = rig.ask(hostile, Ino::ROOT, need);
        rig.restart(config(5 * SECOND));
        assert!(matches!(reply, Some(Reply::Refused(Refusal::Limit(_)))), "{reply:?}");
    }
}

/// The worst order for a plain array. With one, applying this took every replica over a minute.
#[test]
fn a_batch_may_cut_a_file_into_any_number_of_extents() {
    const EXTENTS: u32 = 500_000;
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    let ino = rig.create(client, "file");
    let settings =
        Settings { size: EXTENTS.into(), ..rig.shard.namespace().get(ino).unwrap().attr.settings() };
    let edits =
        (0..EXTENTS).rev().map(|at| Edit::Put { offset: at.into(), len: 1, pack_offset: 0 }).collect();
    rig.stream(client, vec![Record::Update { ino, settings, edits }]);

    let digest = rig.shard.snapshot().digest();
    assert_eq!(Snapshot::from_chunks(rig.shard.snapshot().chunks()).unwrap().digest(), digest);
    assert!(rig.shard.snapshot().extents().map(|extent| extent.offset).eq(0..EXTENTS.into()));
}
