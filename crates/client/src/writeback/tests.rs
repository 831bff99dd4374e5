use deputy_proto::{
    Change, Kind, Lock, LockFamily, LockOwner, MAX_REQUEST_BYTES, Mode, OpenMode, QueryId, Removal, Request,
    Span, Timestamp, encode,
};

use super::record::Creation;
use super::*;
use crate::api::{CallId, Config, Event};
use crate::fixtures::*;
use crate::runtime::Ticket;

const CALL: CallId = CallId(0);

fn rig() -> Rig {
    Rig::holding(dir_grant(Mode::Write, Span::Whole, &[]))
}

/// Creates `a`, with four bytes.
fn put(wb: &mut Writeback<'_>) -> Ino {
    let (place, link) = (&place(DIR, "a"), Default::default());
    let ino = wb.create(
        CALL,
        SHARD,
        Creation {
            place,
            time: Timestamp(1),
            kind: Kind::File,
            settings: settings(),
            xattrs: Default::default(),
            link,
        },
    );
    wb.write(CALL, ino, 0, "data".into(), false);
    ino
}

fn finish_upload(wb: &mut Writeback<'_>) {
    let pack = deputy_proto::PackId { batch: Seq(1), ..wb.sessions[SHARD].open_pack() };
    wb.sessions.on_uploaded(wb.rt, pack);
}

#[test]
fn a_new_file_and_its_contents_are_one_record_which_follows_its_pack() {
    let mut rig = rig();
    let wb = &mut rig.writeback();
    put(wb);
    wb.flush(SHARD);
    assert_eq!(outgoing(wb.rt), ["upload 4"]);
    finish_upload(wb);
    assert_eq!(outgoing(wb.rt), ["batch Create"]);
}

#[test]
fn a_file_removed_within_its_batch_needs_no_upload_and_no_release() {
    let mut rig = rig();
    let wb = &mut rig.writeback();
    let ino = put(wb);
    let removed = Removal { target: file(ino), retained: true };
    wb.change(CALL, SHARD, Change::Unlink { place: place(DIR, "a"), removed, time: Timestamp(2) });
    wb.on_unlinked(ino);
    assert!(!wb.cache.contains(ino));
    wb.flush(SHARD);
    assert_eq!(outgoing(wb.rt), ["batch Create Change"]);
}

#[test]
fn a_release_overtakes_an_upload_only_if_that_batch_does_not_need_the_right() {
    let mut rig = rig();
    let wb = &mut rig.writeback();
    wb.install_grants(SHARD, vec![file_grant(Mode::Read)]);
    wb.handles.open_file(FILE, OpenMode::READ);
    let written = put(wb);
    wb.flush(SHARD);
    [FILE, written].into_iter().for_each(|ino| wb.release(ino));
    wb.flush(SHARD);
    assert_eq!(outgoing(wb.rt), ["upload 4", "handback Pin Release"]);
    finish_upload(wb);
    assert_eq!(outgoing(wb.rt), ["batch Create", "batch Release"]);
}

#[test]
fn a_grant_that_crosses_a_release_is_ignored() {
    let mut rig = Rig::holding(file_grant(Mode::Read));
    let wb = &mut rig.writeback();
    wb.release(FILE);
    assert!(!wb.install_grants(SHARD, vec![file_grant(Mode::Write)]));
    assert!(!wb.cache.contains(FILE));
}

#[test]
fn an_unlock_follows_what_was_written_under_the_lock() {
    let mut rig = rig();
    let wb = &mut rig.writeback();
    let (owner, work_before) = (LockOwner { family: LockFamily::Flock, token: 1 }, wb.sessions.work_count());
    let handle = wb.handles.open_file(FILE, OpenMode::READ);
    wb.take_lock((FILE, handle), Lock { owner, mode: Mode::Write, first: 0, last: u64::MAX, pid: 1 }, 0);
    put(wb);
    wb.unlock(FILE, owner, 0..=u64::MAX, work_before);
    assert_eq!(outgoing(wb.rt), ["upload 4"]);
    finish_upload(wb);
    wb.send_due_unlocks();
    assert_eq!(outgoing(wb.rt), ["batch Create", "handback Unlock"]);
}

/// The sizes of the packs that come of a file of 5 MiB, written as tar does it, in batches of 2 MiB.
fn packs_of_a_large_file(is_atomic: bool) -> Vec<usize> {
    let config = Config { batch_bytes: (2 << 20) - 20_000, min_shared_bytes: usize::MAX, ..config() };
    let mut rig = Rig::holding_with(config, dir_grant(Mode::Write, Span::Whole, &[]));
    let wb = &mut rig.writeback();
    let ino = put(wb);
    for offset in (4..5 << 20).step_by(10_240) {
        wb.write(CALL, ino, offset, vec![1; 10_240].into(), is_atomic);
    }
    let size =
        |event| if let Event::Upload { parts, .. } = event { Some(parts.concat().len()) } else { None };
    std::iter::from_fn(|| wb.rt.poll_event()).filter_map(size).collect()
}

#[test]
fn a_full_batch_ends_where_a_chunk_does_but_not_within_an_append() {
    assert_eq!(packs_of_a_large_file(false), [2 << 20, 2 << 20]);
    assert_eq!(packs_of_a_large_file(true), [4 + 204 * 10_240, 205 * 10_240]);
}

#[test]
fn any_number_of_names_can_be_given_back_at_once() {
    const NAMES: usize = 18_000;
    const { assert!(NAMES * 2 * 255 > MAX_REQUEST_BYTES) };
    let grant = |number| dir_grant(Mode::Read, Span::Names(only(&format!("{number:0>255}"))), &[]);
    let mut rig = Rig::holding(grant(0));
    let wb = &mut rig.writeback();
    (1..NAMES).for_each(|number| _ = wb.cache.install(wb.rt, SHARD, Seq(0), grant(number)));
    wb.release(DIR);
    wb.flush_handback(SHARD);
    let records = std::iter::from_fn(|| wb.rt.poll_event()).map(|event| {
        let Event::Send { request, .. } = event else { panic!("{event:?}") };
        assert!(encode(&(SHARD, &request)).len() <= MAX_REQUEST_BYTES);
        let Request::Handback(handback) = request else { panic!("{request:?}") };
        handback.batch.decode().unwrap().len()
    });
    assert_eq!(records.sum::<usize>(), NAMES + 1);
}

#[test]
fn calls_that_are_given_up_together_give_each_gap_back_once() {
    let mut rig = rig();
    let wb = &mut rig.writeback();
    let (handle, owner) =
        (wb.handles.open_file(FILE, OpenMode::READ), LockOwner { family: LockFamily::Fcntl, token: 1 });
    let lock = |mode, first, last| Lock { owner, mode, first, last, pid: 1 };
    [1, 3, 5].into_iter().for_each(|at| wb.take_lock((FILE, handle), lock(Mode::Read, at, at), 0));
    let keys = [Ticket::FIRST, Ticket::LAST].map(|ticket| (FILE, ticket));
    for (key, last) in keys.into_iter().zip([4, 6]) {
        wb.handles.lock_line().begin_ask(key, Some(lock(Mode::Write, 0, last)));
        wb.handles.lock_line().ask(key).unwrap().query = Some(QueryId(last));
    }
    keys.into_iter().for_each(|key| wb.drop_ask(key));
    assert_eq!(outgoing(wb.rt), ["handback Unlock Unlock Unlock Lock Lock Unlock Lock"]);
}
