//! A batch applies whole or not at all.

use deputy_proto::{
    Change, Edit, Ino, Kind, Note, PackId, Place, Record, Refusal, Removal, Reply, Seq, SessionId, Settings,
    ShardId, Span, Target, Timestamp, TxnId, encode,
};

use crate::rig::{Rig, SECOND, create, place};

const TIME: Timestamp = Timestamp(7);

/// Every inode, but for who holds it.
fn tree(rig: &Rig) -> Vec<(Ino, Vec<u8>)> {
    let inodes = rig.shard.namespace().iter();
    let mut tree: Vec<_> =
        inodes.map(|(ino, inode)| (ino, encode(&(inode.attr, inode.body(&Span::Whole))))).collect();
    tree.sort();
    tree
}

fn write(ino: Ino, size: u64, pieces: &[(u64, u32)]) -> Record {
    let settings = Settings { perm: 0o600, uid: 1, gid: 1, size, atime: TIME, mtime: TIME, ctime: TIME };
    let edits = pieces.iter().map(|&(offset, len)| Edit::Put { offset, len, pack_offset: 0 }).collect();
    Record::Update { ino, settings, edits }
}

fn rename(from: Place, to: Place, target: Target, replaced: Option<Target>) -> Record {
    let replaced = replaced.map(|target| Removal { target, retained: false });
    Record::Change(Change::Rename { from, to, target, replaced, time: TIME })
}

fn unlink(place: Place, target: Target, retained: bool) -> Change {
    Change::Unlink { place, removed: Removal { target, retained }, time: TIME }
}

fn overstep(rig: &mut Rig, client: usize, records: &[Record]) {
    let reply = rig
        .stream(client, [records, &[Record::Pin { ino: Ino(u64::MAX), mode: Default::default() }]].concat());
    assert!(matches!(reply, Some(Reply::Refused(Refusal::Overstepped(_)))), "{reply:?}");
}

/// A shard with a few things in it, and a batch that does something of each kind to them.
fn prepare() -> (Rig, usize, Vec<Record>) {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    let (root, first) = (Ino::ROOT, rig.numbers(client).start);
    let target = |nth, kind| Target { ino: Ino(first.0 + nth), kind };
    let [small, large, open] = [0, 1, 2].map(|nth| target(nth, Kind::File));
    let [a, b] = [3, 4].map(|nth| target(nth, Kind::Dir));
    let new = target(5, Kind::File);
    let made = [("small", small), ("large", large), ("open", open), ("a", a), ("b", b)];
    rig.stream(client, made.map(|(name, target)| create(place(root, name), target)).into());
    rig.stream(client, vec![write(small.ino, 9, &[(0, 9)]), write(large.ino, 90, &[(0, 30), (40, 50)])]);

    let records = vec![
        create(place(root, "temporary"), new),
        rename(place(root, "temporary"), place(root, "small"), new, Some(small)),
        write(new.ino, 5, &[(0, 5)]),
        write(large.ino, 70, &[(10, 5), (25, 20), (12, 1)]),
        Record::Change(Change::Link { place: place(a.ino, "link"), target: large, time: TIME }),
        write(large.ino, 0, &[]),
        rename(place(root, "a"), place(b.ino, "a"), a, None),
        Record::Change(unlink(place(root, "open"), open, true)),
        Record::Part(crate::limits::change_elsewhere()),
        Record::Release { ino: root, span: Span::Whole },
        Record::Commit { participants: vec![ShardId(1)] },
    ];
    (rig, client, records)
}

#[test]
fn a_batch_that_oversteps_leaves_nothing_behind() {
    let (mut rig, client, records) = prepare();
    assert!(matches!(rig.stream(client, records.clone()), Some(Reply::Saved { .. })));

    for applied in 0..=records.len() {
        let (mut rig, client, _) = prepare();
        let state = |rig: &Rig| {
            (tree(rig), rig.shard.namespace().usage(), rig.shard.leftovers(), rig.shard.status().changes)
        };
        let before = state(&rig);
        overstep(&mut rig, client, &records[..applied]);
        assert_eq!(state(&rig), before, "after {applied} records");
        // Removed files go later.
        rig.wait(20 * SECOND, &[]);
        assert_eq!(state(&rig), before, "after {applied} records");
    }
}

const TXN: TxnId = TxnId { coordinator: ShardId(1), session: SessionId(1), batch: Seq(1) };

/// The same batch, as a participant's.
fn prepared() -> (Rig, usize) {
    let (mut rig, client, mut records) = prepare();
    *records.last_mut().unwrap() = Record::Prepare { txn: TXN };
    let before = tree(&rig);
    assert!(matches!(rig.stream(client, records), Some(Reply::Prepared { .. })));
    assert_eq!(tree(&rig), before);
    (rig, client)
}

#[test]
fn a_prepared_batch_follows_its_coordinator_whatever_becomes_of_its_session() {
    let (mut applied, client, records) = prepare();
    let before = tree(&applied);
    applied.stream(client, records);
    let live = |rig: &Rig| {
        tree(rig)
            .into_iter()
            .filter(|(ino, _)| rig.shard.namespace().get(*ino).unwrap().attr.nlink > 0)
            .collect::<Vec<_>>()
    };

    for (has_left, committed) in [(false, true), (true, true), (true, false)] {
        let (mut rig, client) = prepared();
        if has_left {
            rig.leave(client);
            rig.wait(20 * SECOND, &[]);
        }
        rig.shard.on_note(Default::default(), ShardId(1), Note::Decided { txn: TXN, committed });
        rig.commit();
        assert_eq!(live(&rig), if committed { live(&applied) } else { before.clone() });
        assert_eq!(rig.shard.leftovers().prepared, 0);
    }
}

#[test]
fn the_pack_of_a_prepared_batch_outlives_its_session() {
    let (mut rig, client) = prepared();
    let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(3) };
    rig.leave(client);
    assert!(rig.shard.snapshot().may_yet_claim(pack));
    rig.shard.on_note(Default::default(), ShardId(1), Note::Decided { txn: TXN, committed: false });
    rig.commit();
    assert!(!rig.shard.snapshot().may_yet_claim(pack));
}

#[test]
fn a_batch_is_not_prepared_without_its_rights() {
    let (mut rig, _, mut records) = prepare();
    *records.last_mut().unwrap() = Record::Prepare { txn: TXN };
    let other = rig.join();
    assert!(matches!(rig.stream(other, records), Some(Reply::Refused(Refusal::Overstepped(_)))));
    assert_eq!(rig.shard.leftovers().prepared, 0);
}
