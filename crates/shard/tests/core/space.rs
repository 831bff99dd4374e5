//! A shard whose servers have no more room.

use deputy_proto::{
    Answer, Body, Change, Edit, Ino, Intent, Kind, Mode, Record, Refusal, Removal, Reply, Settings, Target,
    Timestamp, encode, stable_hash,
};
use deputy_shard::{Headroom, Snapshot};

use crate::rig::{Rig, SECOND, config, create, place};

const RESERVE_BYTES: u64 = 8 << 20;
const SOME: Headroom = Headroom { room_bytes: 1, reserve_bytes: RESERVE_BYTES, ..Headroom::UNLIMITED };
const NONE: Headroom = Headroom { room_bytes: 0, ..SOME };

fn link(target: Target, name: &str) -> Record {
    Record::Change(Change::Link { place: place(Ino::ROOT, name), target, time: Timestamp(0) })
}

fn unlink(target: Target, name: &str) -> Record {
    let removed = Removal { target, retained: false };
    Record::Change(Change::Unlink { place: place(Ino::ROOT, name), removed, time: Timestamp(0) })
}

fn update(ino: Ino, size: u64, edits: &[Edit]) -> Record {
    let time = Timestamp(0);
    let settings = Settings { perm: 0, uid: 0, gid: 0, size, atime: time, mtime: time, ctime: time };
    Record::Update { ino, settings, edits: edits.into() }
}

/// A client that holds the root, and a file in it.
fn holder() -> (Rig, usize, Target) {
    let mut rig = Rig::new();
    rig.shard.set_headroom(SOME);
    let client = rig.join();
    rig.take_root(client);
    let ino = rig.create(client, "file");
    (rig, client, Target { ino, kind: Kind::File })
}

fn is_taken(rig: &mut Rig, client: usize, records: Vec<Record>) -> bool {
    match rig.stream(client, records) {
        Some(Reply::Saved { .. }) => return true,
        Some(Reply::Refused(Refusal::Limit(_))) => rig.greet(client),
        other => panic!("{other:?}"),
    }
    false
}

fn last_window(rig: &mut Rig, client: usize) -> u32 {
    rig.commit();
    let Some(&Reply::Saved { window, .. }) = rig.replies(client).last() else { panic!("it was not told") };
    window
}

#[test]
fn an_idle_client_is_told_when_room_runs_out_and_when_there_is_some_again() {
    let (mut rig, client, _) = holder();
    assert!(last_window(&mut rig, client) > 0);
    rig.shard.set_headroom(NONE);
    assert_eq!(last_window(&mut rig, client), 0);
    rig.shard.set_headroom(SOME);
    assert!(last_window(&mut rig, client) > 0);
}

#[test]
fn a_client_that_ignores_a_closed_window_gets_what_it_was_promised_and_little_more() {
    for has_new_leader in [false, true] {
        let (mut rig, client, file) = holder();
        let window = last_window(&mut rig, client) as usize;
        rig.shard.set_headroom(NONE);
        if has_new_leader {
            rig.shard.lead(Default::default(), 0);
            rig.greet(client);
        }
        let links = |batch| Vec::from_iter((0..100).map(|nth| link(file, &format!("{batch}-{nth}"))));
        let taken = (0..10_000).map(links).take_while(|batch| is_taken(&mut rig, client, batch.clone()));
        assert!(taken.map(|batch| encode(&batch).len()).sum::<usize>() >= window);
        assert!(rig.shard.namespace().usage().tree_bytes < RESERVE_BYTES);

        assert!(is_taken(&mut rig, client, vec![unlink(file, "0-0"), update(file.ino, 0, &[])]));
        assert_eq!(rig.shard.status().evictions, 0);
    }
}

#[test]
fn a_session_that_never_had_a_window_can_add_nothing() {
    let (mut rig, first, file) = holder();
    rig.stream(first, vec![update(file.ino, 9, &[Edit::Put { offset: 0, len: 9, pack_offset: 0 }])]);
    rig.leave(first);
    rig.shard.set_headroom(NONE);
    let client = rig.join();
    rig.take_root(client);
    rig.ask(client, file.ino, Intent::Whole(Mode::Write));
    let new = Target { ino: rig.numbers(client).start, kind: Kind::Dir };
    let rename = |to| {
        let (from, to) = (place(Ino::ROOT, "file"), place(Ino::ROOT, to));
        Record::Change(Change::Rename { from, to, target: file, replaced: None, time: Timestamp(0) })
    };
    for record in [
        create(place(Ino::ROOT, "new"), new),
        link(file, "link"),
        rename("longer"),
        update(file.ino, 9, &[Edit::Put { offset: 3, len: 1, pack_offset: 0 }]),
        update(file.ino, 9, &[Edit::Clear { start: 3, end: 4 }]),
    ] {
        assert!(!is_taken(&mut rig, client, vec![record.clone()]), "{record:?}");
    }
    let truncate = update(file.ino, 3, &[Edit::Clear { start: 3, end: 9 }]);
    assert!(is_taken(&mut rig, client, vec![truncate, rename("same"), unlink(file, "same")]));
}

/// A client makes these without asking its window, and they share the record of the write before them.
#[test]
fn any_number_of_truncations_may_follow_the_last_write() {
    let (mut rig, client, file) = holder();
    let window = u64::from(last_window(&mut rig, client));
    rig.shard.set_headroom(NONE);
    assert_eq!(last_window(&mut rig, client), 0);
    let cuts = (1..window / 4).rev().map(|size| Edit::Clear { start: size, end: size + 1 });
    let edits = Vec::from_iter(cuts.chain([Edit::Put { offset: 0, len: 1, pack_offset: 0 }]));
    assert!(is_taken(&mut rig, client, vec![update(file.ino, 1, &edits)]));
}

/// With so small a reserve that a few thousand files can use it up.
const TIGHT: Headroom = Headroom { reserve_bytes: 256 << 10, ..NONE };

/// A shard that has just become full, a client, and that client's files.
fn full_of_files() -> (Rig, usize, Vec<Ino>) {
    let ((mut rig, client, _), mut files) = (holder(), Vec::new());
    while files.len() < 50_000 {
        let numbers = rig.numbers(client);
        let new = Vec::from_iter((numbers.start.0..numbers.end.0).take(1000).map(Ino));
        let file = |&ino: &Ino| create(place(Ino::ROOT, &ino.to_string()), Target { ino, kind: Kind::File });
        assert!(is_taken(&mut rig, client, new.iter().map(file).collect()));
        files.extend(new);
    }
    rig.shard.set_headroom(TIGHT);
    assert!(!rig.shard.is_overfull());
    (rig, client, files)
}

/// Gives each of `files` an owner and times that are like no other's.
fn rewrite(rig: &mut Rig, client: usize, files: &[Ino]) -> bool {
    let record = |&ino: &Ino| {
        let [owner, atime, mtime, ctime] = [0, 1, 2, 3].map(|nth| stable_hash(&encode(&(ino, nth))));
        let [atime, mtime, ctime] = [atime, mtime, ctime].map(|it| Timestamp(it.cast_signed()));
        let (uid, gid) = (owner as u32, (owner >> 32) as u32);
        let settings = Settings { perm: 0, uid, gid, size: 0, atime, mtime, ctime };
        Record::Update { ino, settings, edits: Default::default() }
    };
    let is_taken = is_taken(rig, client, files.iter().map(record).collect());
    rig.shard.set_headroom(TIGHT);
    is_taken
}

#[test]
fn a_client_that_ignores_an_overfull_shard_gets_its_credit_and_little_more() {
    for has_new_leader in [false, true] {
        let (mut rig, client, files) = full_of_files();
        let Some(&Reply::Saved { credit, .. }) = rig.replies(client).last() else {
            panic!("it was not told")
        };
        assert!(rewrite(&mut rig, client, &files[..5000]) && rig.shard.is_overfull());
        if has_new_leader {
            rig.shard.lead(Default::default(), 0);
            rig.greet(client);
        }
        let batches = files.chunks(100).cycle().take(2000);
        let taken = 100 * batches.take_while(|files| rewrite(&mut rig, client, files)).count();
        assert!((credit as usize..credit as usize + 300).contains(&taken), "{taken} under {credit}");

        // It can still make room, and change the directories that are in the way of that.
        let removal = |&ino: &Ino| unlink(Target { ino, kind: Kind::File }, &ino.to_string());
        let tidying = files[..1000].iter().flat_map(|ino| [update(Ino::ROOT, 0, &[]), removal(ino)]);
        assert!(is_taken(&mut rig, client, tidying.collect()));
        assert_eq!(rig.shard.status().evictions, 0);
    }
}

#[test]
fn a_session_that_comes_to_an_overfull_shard_can_change_no_file() {
    let (mut rig, first, files) = full_of_files();
    assert!(rewrite(&mut rig, first, &files[..5000]) && rig.shard.is_overfull());
    rig.leave(first);
    let (client, target) = (rig.join(), Target { ino: files[9000], kind: Kind::File });
    rig.ask(client, target.ino, Intent::Whole(Mode::Write));
    let name = target.ino.to_string();
    let (from, to) = (place(Ino::ROOT, &name), place(Ino::ROOT, "x"));
    let rename = Record::Change(Change::Rename { from, to, target, replaced: None, time: Timestamp(0) });
    assert!(!rewrite(&mut rig, client, &[target.ino]) && !is_taken(&mut rig, client, vec![rename]));
}

#[test]
#[should_panic(expected = "known issue: a restart grants the reserve again")]
fn an_overfull_shard_stays_so_through_a_restart() {
    let (mut rig, client, files) = full_of_files();
    rewrite(&mut rig, client, &files[..5000]);
    assert!(rig.shard.is_overfull());
    rig.restart(config(5 * SECOND));
    rig.shard.set_headroom(TIGHT);
    assert!(rig.shard.is_overfull(), "known issue: a restart grants the reserve again");
}

/// A mount hears nothing else from that server, and no lease is renewed, until all of a reply has been sent and decoded.
#[test]
fn an_answer_about_a_file_does_not_grow_with_its_extents() {
    let (mut rig, writer, file) = holder();
    for batch in (0..1_000_000).step_by(100_000) {
        let put = |at: u64| Edit::Put { offset: 2 * at, len: 1, pack_offset: 0 };
        let edits = Vec::from_iter((batch..batch + 100_000).map(put));
        assert!(is_taken(&mut rig, writer, vec![update(file.ino, 2_000_000, &edits)]));
    }
    rig.leave(writer);
    let reader = rig.join();
    let (Answer::Granted(grants), largest) = rig.ask_in_parts(reader, file.ino, Intent::Whole(Mode::Read))
    else {
        panic!()
    };
    assert!(matches!(&grants[0].body, Body::File(extents) if extents.count() == 1_000_000));
    assert!(largest < 2 << 20, "{largest}");
}

#[test]
fn the_size_of_the_tree_follows_names_and_extents_and_survives_a_checkpoint() {
    let (mut rig, client, file) = holder();
    let size = |rig: &Rig| {
        let restored = Snapshot::from_chunks(rig.shard.snapshot().chunks()).unwrap();
        assert_eq!(restored.namespace().usage(), rig.shard.namespace().usage());
        restored.namespace().usage().tree_bytes
    };
    let (at_first, name) = (size(&rig), "x".repeat(200));
    rig.stream(client, vec![link(file, &name)]);
    assert!(size(&rig) > at_first + 200);
    let edits = Vec::from_iter((0..1000).map(|at| Edit::Put { offset: 2 * at, len: 1, pack_offset: 0 }));
    rig.stream(client, vec![update(file.ino, 2000, &edits)]);
    assert!(size(&rig) > at_first + 1000 * size_of::<deputy_proto::Extent>() as u64);
    rig.stream(client, vec![unlink(file, &name), update(file.ino, 0, &[])]);
    assert_eq!(size(&rig), at_first);
}
