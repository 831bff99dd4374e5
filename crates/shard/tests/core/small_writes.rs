//! What a shard accepts as resident bytes.

use deputy_proto::{
    Batch, Change, ConnId, Edit, Extent, Ino, Kind, MAX_RESIDENT_BYTES, Note, PackId, PackRange, Principal,
    Record, Refusal, Reply, Request, Resident, Seq, SessionId, Settings, ShardId, Target, Timestamp, TxnId,
    encode,
};
use deputy_shard::Headroom;

use crate::rig::{Rig, SECOND, config, create, place};

pub(crate) fn pack(session: u32, batch: u64) -> PackId {
    PackId { shard: ShardId(0), session: SessionId(session), batch: Seq(batch) }.resident()
}

/// Puts `len` bytes at `offset` in `pack`, and the same place in the file.
pub(crate) fn write(ino: Ino, pack: PackId, offset: u32, len: u32) -> Vec<Record> {
    write_at(ino, offset, pack, offset, len)
}

/// The same, but in the file they are `at` that place.
fn write_at(ino: Ino, at: u32, pack: PackId, offset: u32, len: u32) -> Vec<Record> {
    let (time, size) = (Timestamp::default(), (at + len).into());
    let settings = Settings { perm: 0, uid: 0, gid: 0, size, atime: time, mtime: time, ctime: time };
    let edits = [Edit::Point(Extent { offset: at.into(), len, pack, pack_offset: offset })].into();
    let bytes = vec![1; len as usize].into();
    vec![Record::Resident(Resident { pack, offset, bytes }), Record::Update { ino, settings, edits }]
}

/// The file has ten bytes, in the pack of batch 2.
fn rig(resident_bytes: usize) -> (Rig, Ino) {
    let (mut rig, mut config) = (Rig::new(), config(5 * SECOND));
    config.policy.limits.resident_bytes = resident_bytes;
    rig.restart(config);
    rig.join();
    rig.take_root(0);
    let ino = rig.create(0, "file");
    assert!(matches!(rig.stream(0, write(ino, pack(1, 2), 0, 10)), Some(Reply::Saved { .. })));
    (rig, ino)
}

#[test]
fn a_batch_may_point_only_at_the_bytes_that_it_brings_to_a_pack_of_its_session() {
    let cases: [fn(Ino) -> Vec<Record>; 4] = [
        |ino| write(ino, pack(1, 2), 0, 10).split_off(1),
        |ino| vec![write(ino, pack(1, 2), 10, 10).remove(0), write(ino, pack(1, 2), 5, 10).remove(1)],
        |ino| write(ino, pack(2, 3), 0, 10),
        |ino| write(ino, pack(1, 3), 0, MAX_RESIDENT_BYTES + 1),
    ];
    for records in cases {
        let (mut rig, ino) = rig(usize::MAX);
        assert!(matches!(rig.stream(0, records(ino)), Some(Reply::Refused(Refusal::Overstepped(_)))));
    }
}

#[test]
fn a_shard_that_is_filling_says_so_before_it_bounces_anything() {
    let (mut rig, ino) = rig(usize::MAX);
    let mut config = config(5 * SECOND);
    config.policy.crowded_above_bytes = 2000;
    rig.restart(config);
    rig.greet(0);
    rig.stream(0, write(ino, pack(1, 2), 10, 10));
    assert!(matches!(rig.replies(0), [Reply::Saved { .. }]));
    rig.stream(0, write(ino, pack(1, 2), 20, 2000));
    assert!(matches!(rig.replies(0), [Reply::Saved { .. }, Reply::Crowded]));
}

#[test]
fn a_shard_on_small_servers_is_crowded_and_shelves_sooner() {
    let (mut rig, ino) = rig(usize::MAX);
    rig.shard.set_headroom(Headroom { resident_bytes: 3000, ..Headroom::UNLIMITED });
    rig.stream(0, write(ino, pack(1, 2), 10, 10));
    assert!(matches!(rig.replies(0), [Reply::Saved { .. }]));
    rig.wait(SECOND, &[]);
    rig.stream(0, write(ino, pack(1, 2), 20, 3000));
    assert!(matches!(rig.replies(0), [Reply::Saved { .. }, Reply::Crowded]));
    assert!(rig.shard.resident_bytes() > 3000);
    rig.wait(20 * SECOND, &[]);
    assert_eq!(rig.to_shelve, [(pack(1, 2), true)]);
}

#[test]
fn an_idle_client_hears_when_a_shard_is_no_longer_crowded() {
    let (mut rig, ino) = rig(usize::MAX);
    rig.shard.set_headroom(Headroom { resident_bytes: 3000, ..Headroom::UNLIMITED });
    rig.stream(0, write(ino, pack(1, 2), 10, 3000));
    assert!(matches!(rig.replies(0), [.., Reply::Crowded]));
    rig.wait(20 * SECOND, &[]);
    rig.shard.on_shelved(pack(1, 2), true);
    rig.commit();
    assert_eq!(rig.shard.resident_bytes(), 0);
    assert!(matches!(rig.replies(0), [.., Reply::Saved { .. }]));
}

/// The file's pack has gone into the bundle that is returned, after `prelude`.
fn bundled(prelude: impl FnOnce(&mut Rig, Ino)) -> (Rig, PackId) {
    let (mut rig, ino) = rig(usize::MAX);
    let mut config = config(5 * SECOND);
    (config.policy.bundle_from_packs, config.reconnect_window) = (1, 3600 * SECOND);
    rig.restart(config);
    rig.greet(0);
    prelude(&mut rig, ino);
    rig.wait(400 * SECOND, &[]);
    let [(bundle, true)] = rig.to_shelve[..] else { panic!("{:?}", rig.to_shelve) };
    rig.shard.on_shelved(bundle, true);
    rig.commit();
    rig.wait(10 * SECOND, &[]);
    (rig, bundle)
}

#[test]
fn a_bundled_log_takes_no_more_memory_for_having_been_synced_often() {
    let memory_after = |appends: u32| {
        let (rig, bundle) = bundled(|rig, ino| {
            for append in 1..=appends {
                let reply = rig.stream(0, write(ino, pack(1, 2), 10 * append, 10));
                assert!(matches!(reply, Some(Reply::Saved { .. })));
            }
        });
        let log = PackRange { pack: pack(1, 2), offset: 0, len: 10 * (appends + 1) };
        assert_eq!(rig.shard.snapshot().place_in_store(log), PackRange { pack: bundle, ..log });
        rig.shard.resident_bytes()
    };
    assert_eq!(memory_after(100), memory_after(0));
}

#[test]
#[should_panic(expected = "known issue: logs that are synced by turns")]
fn nor_do_two_bundled_logs_for_having_been_synced_by_turns() {
    // Each of the 100 syncs adds ten bytes to the log that `turn` picks.
    let memory_after = |turn: fn(u32) -> usize| {
        let (rig, _) = bundled(|rig, first| {
            let mut logs = [(first, 10), (rig.create(0, "second"), 0)];
            for sync in 0..100 {
                let (ino, size) = &mut logs[turn(sync)];
                let records = write_at(*ino, *size, pack(1, 2), 10 + 10 * sync, 10);
                assert!(matches!(rig.stream(0, records), Some(Reply::Saved { .. })));
                *size += 10;
            }
        });
        rig.shard.resident_bytes()
    };
    let [in_two_runs, by_turns] =
        [|sync| usize::from(sync >= 50), |sync| sync as usize % 2].map(memory_after);
    assert!(in_two_runs < 2000, "{in_two_runs}");
    assert!(by_turns <= 2 * in_two_runs, "known issue: logs that are synced by turns");
}

#[test]
fn a_bundled_part_whose_batch_was_aborted_goes_with_its_session_though_the_shard_is_idle() {
    let (mut rig, _) = bundled(|rig, ino| {
        let txn = TxnId { coordinator: ShardId(1), session: SessionId(1), batch: Seq(1) };
        let records = [write(ino, pack(1, 2), 10, 10), vec![Record::Prepare { txn }]].concat();
        assert!(matches!(rig.stream(0, records), Some(Reply::Prepared { .. })));
        rig.shard.on_note(rig.now(), ShardId(1), Note::Decided { txn, committed: false });
    });
    let parts = |rig: &Rig| Vec::from_iter(rig.shard.snapshot().extents().map(|it| it.len));
    assert_eq!(parts(&rig), [10, 10]);
    rig.leave(0);
    rig.wait(10 * SECOND, &[]);
    assert_eq!(parts(&rig), [10]);
}

/// Whether each try is the first, when the pack of batch 2 is shelved twice after `prelude`.
fn tries_at_shelving(prelude: fn(&mut Rig)) -> Vec<bool> {
    let (mut rig, _) = rig(usize::MAX);
    prelude(&mut rig);
    rig.wait(400 * SECOND, &[]);
    rig.shard.on_shelved(pack(1, 2), false);
    rig.wait(2 * SECOND, &[]);
    rig.to_shelve.iter().map(|&(_, is_first)| is_first).collect()
}

#[test]
fn only_a_leader_that_knows_that_nobody_has_tried_to_shelve_a_pack_makes_the_first_try() {
    assert_eq!(tries_at_shelving(|_| ()), [true, false]);
    assert_eq!(tries_at_shelving(|rig| _ = rig.send(0, Request::SentBefore(Seq(1)))), [true, false]);
    assert_eq!(tries_at_shelving(|rig| _ = rig.send(0, Request::SentBefore(Seq(2)))), [false, false]);
    assert_eq!(tries_at_shelving(|rig| rig.restart(config(5 * SECOND))), [false, false]);
}

#[test]
fn bytes_that_would_not_end_an_open_pack_or_would_not_fit_bounce_for_good() {
    for (pack_of_batch, offset, len) in [(2, 0, 10), (2, 11, 10), (1, 0, 10), (9, 0, 10), (2, 10, 2000)] {
        let (mut rig, ino) = rig(2000);
        let bounced = Some(Reply::Bounced { batch: Seq(3) });
        assert_eq!(rig.stream(0, write(ino, pack(1, pack_of_batch), offset, len)), bounced);
        assert_eq!(rig.stream(0, write(ino, pack(1, 2), 10, 10)), bounced);
        assert!(matches!(rig.stream(0, Vec::new()), Some(Reply::Saved { .. })));
        assert!(matches!(rig.stream(0, write(ino, pack(1, 2), 10, 10)), Some(Reply::Saved { .. })));
    }
}

/// The bytes are taken in before the records are checked, and every replica would later ask whether the file has them.
#[test]
fn resident_bytes_for_a_place_past_the_end_of_any_file_stop_no_shard() {
    let (mut rig, ino) = rig(usize::MAX);
    let mut records = write(ino, pack(1, 2), 10, 10);
    let Record::Update { edits, .. } = &mut records[1] else { panic!() };
    edits[0] = Edit::Point(Extent { offset: u64::MAX - 1, len: 10, pack: pack(1, 2), pack_offset: 10 });
    assert!(matches!(rig.stream(0, records), Some(Reply::Refused(Refusal::Overstepped(_)))));
    rig.wait(400 * SECOND, &[]);
}

/// A welcome has made the client repeat the first form, just before it heard that this had bounced.
#[test]
fn a_repeated_bounce_drops_nothing_that_the_client_has_sent_since_the_first() {
    let (mut rig, ino) = rig(1000);
    let (first, number) = (rig.next_batch(0), rig.numbers(0).start);
    let [a, b] = [number, number.next()].map(|ino| Target { ino, kind: Kind::Dir });
    let plain = vec![create(place(Ino::ROOT, "a"), a), create(place(Ino::ROOT, "b"), b)];
    let (from, to, time) = (place(Ino::ROOT, "b"), place(a.ino, "b"), Timestamp::default());
    let to_vet = vec![Record::Change(Change::Rename { from, to, target: b, replaced: None, time })];
    let batch = |seq, records: &Vec<Record>| Batch { seq, records: encode(records).into() };
    let too_large = Request::Batch(batch(first, &write(ino, pack(1, 2), 10, 2000)));
    assert_eq!(rig.send(0, too_large.clone()), Some(Reply::Bounced { batch: first }));
    for request in [too_large, Request::Batch(batch(first, &plain))] {
        rig.shard.on_request(rig.now(), ConnId(0), Principal(0), request);
    }
    rig.send(0, Request::BatchToVet(batch(first.next(), &to_vet)));
    assert!(
        rig.replies(0)
            .iter()
            .any(|it| matches!(*it, Reply::Saved { through, .. } if through == first.next()))
    );
}
