use deputy_proto::{
    Grant, Ino, Kind, MAX_NAME_RIGHTS, Mode, OpenMode, Progress, Recall, RecallId, RecallKind, Seq, Span,
};

use super::*;
use crate::api::{CallId, Config, Event, Purge, SetAttr};
use crate::calls::Calls;
use crate::fixtures::*;
use crate::predict::Prefixes;
use crate::writeback::record::Creation;

/// Delivers a recall of [`FILE`] twice, as after a reconnect, and acknowledges it if that is possible.
fn recall(rig: &mut Rig, kind: RecallKind) -> Recalls {
    let (mut recalls, calls, prefixes) = (Recalls::default(), Calls::default(), &mut Prefixes::default());
    let mut responder = Responder::new(rig.writeback(), &calls, prefixes);
    for _ in 0..2 {
        let recall = Recall {
            id: RecallId(1),
            ino: FILE,
            span: Span::Whole,
            kind,
            also: Vec::new(),
            with_target: false,
            is_for_times: false,
        };
        responder.on_recall(&mut recalls, SHARD, recall);
    }
    responder.acknowledge_ready(&mut recalls);
    recalls
}

#[test]
fn a_flush_recall_leaves_a_busy_writer_its_right_and_downgrades_an_idle_one() {
    for (millis, handback) in [(10, "handback RecallAck"), (500, "handback Downgrade RecallAck")] {
        let mut rig = Rig::holding(file_grant(Mode::Write));
        rig.writeback().modify(CallId(0), FILE, |node, time| node.set_attr(&SetAttr::default(), time));
        rig.writeback().rt.set_now(at(millis));
        assert!(recall(&mut rig, RecallKind::Flush).is_empty());
        assert_eq!(outgoing(rig.writeback().rt), ["batch Update", handback]);
    }
}

#[test]
fn a_recall_that_waits_for_an_upload_blocks_further_changes_and_says_why() {
    let mut rig = Rig::holding(file_grant(Mode::Write));
    rig.writeback().write(CallId(0), FILE, 0, "data".into(), false);
    let (recalls, wb) = (recall(&mut rig, RecallKind::Revoke), rig.writeback());
    assert_eq!(outgoing(wb.rt), ["upload 4"]);
    assert!(recalls.blocks_change(FILE, None, || &wb.cache[FILE]));
    assert!(matches!(recalls.progress(SHARD, wb.sessions, ms(0)), Progress::Uploading { bytes: 4, .. }));
}

fn with_an_open_file() -> Rig {
    let mut rig = Rig::holding_with(Config { has_kernel: true, ..config() }, file_grant(Mode::Read));
    rig.writeback().handles.open_file(FILE, OpenMode::MAP_READ);
    rig
}

const PURGE: Purge = Purge { ino: FILE, number: 1, has_more: false };

/// The lease ends after 60 s.
#[test]
fn the_last_right_on_an_open_file_goes_once_its_pages_have_or_half_of_the_lease_has() {
    let cases = [
        (0, 0, Some(1), true),
        (0, 0, Some(2), false),
        (0, 10_000, None, true),
        (58_000, 58_999, None, false),
        (58_000, 59_000, None, true),
    ];
    for (recalled_at, millis, purged, goes) in cases {
        let mut rig = with_an_open_file();
        rig.writeback().rt.set_now(at(recalled_at));
        let mut recalls = recall(&mut rig, RecallKind::Revoke);
        assert!(
            std::iter::from_fn(|| rig.writeback().rt.poll_event())
                .any(|it| matches!(it, Event::Purge(PURGE)))
        );
        purged.into_iter().for_each(|number| recalls.purges.on_purged(Purge { number, ..PURGE }));
        rig.writeback().rt.set_now(at(millis));
        Responder::new(rig.writeback(), &Calls::default(), &mut Prefixes::default())
            .acknowledge_ready(&mut recalls);
        let wb = rig.writeback();
        recalls.end_purges(wb.rt);
        let is_over =
            std::iter::from_fn(|| wb.rt.poll_event()).any(|it| matches!(it, Event::PurgeOver { .. }));
        assert_eq!([!wb.cache.contains(FILE), is_over], [goes; 2]);
    }
}

#[test]
fn a_right_is_kept_for_as_long_as_its_purge_advances_and_the_shard_is_told_why() {
    let mut rig = with_an_open_file();
    let mut recalls = recall(&mut rig, RecallKind::Revoke);
    for (millis, advances, is_kept) in [(9000, true, true), (18_000, true, true), (28_000, false, false)] {
        rig.writeback().rt.set_now(at(millis));
        if advances {
            recalls.purges.on_purged(Purge { has_more: true, ..PURGE });
        }
        Responder::new(rig.writeback(), &Calls::default(), &mut Prefixes::default())
            .acknowledge_ready(&mut recalls);
        let wb = rig.writeback();
        let is_told = recalls.progress(SHARD, wb.sessions, ms(millis)) == Progress::Purging;
        assert_eq!([wb.cache.contains(FILE), is_told], [is_kept; 2]);
    }
}

#[test]
fn a_mount_that_hears_nothing_drops_its_pages_once_when_its_lease_ends() {
    let (mut rig, mut recalls) = (with_an_open_file(), Recalls::default());
    let wb = &mut rig.writeback();
    let purges = [59_999, 60_000, 70_000, 80_000].map(|millis| {
        wb.rt.set_now(at(millis));
        recalls.purges.on_timer(wb);
        recalls.end_purges(wb.rt);
        std::iter::from_fn(|| wb.rt.poll_event()).filter(|it| matches!(it, Event::Purge(_))).count()
    });
    assert_eq!(purges, [0, 1, 0, 0]);
}

/// After an eviction they might not be had again.
#[test]
fn only_a_removed_file_that_nobody_writes_keeps_its_pages() {
    let is_purged = |nlink, open_elsewhere, modes: &[OpenMode]| {
        let mut grant = Grant { open_elsewhere, ..file_grant(Mode::Read) };
        grant.attr.nlink = nlink;
        let mut rig = Rig::holding_with(Config { has_kernel: true, ..config() }, grant);
        let wb = &mut rig.writeback();
        modes.iter().for_each(|&mode| _ = wb.handles.open_file(FILE, mode));
        wb.handles.on_session_end(SHARD, ms(0));
        Recalls::default().purges.begin_all(wb, SHARD);
        std::iter::from_fn(|| wb.rt.poll_event()).any(|it| matches!(it, Event::Purge(_)))
    };
    assert!(is_purged(1, OpenMode::READ, &[OpenMode::EXECUTE]));
    assert!(!is_purged(0, OpenMode::READ, &[OpenMode::EXECUTE]));
    assert!(is_purged(1, OpenMode::READ, &[OpenMode::EXECUTE, OpenMode::MAP_READ]));
    assert!(!is_purged(0, OpenMode::READ, &[OpenMode::MAP_READ]));
    assert!(is_purged(0, OpenMode::WRITE, &[OpenMode::MAP_READ]));
}

#[test]
fn a_removed_file_that_has_kept_its_pages_is_purged_if_it_comes_back_with_other_bytes() {
    for size in [0, 1] {
        let mut grant = file_grant(Mode::Read);
        grant.attr.nlink = 0;
        let mut rig = Rig::holding_with(Config { has_kernel: true, ..config() }, grant.clone());
        let wb = &mut rig.writeback();
        wb.handles.open_file(FILE, OpenMode::MAP_READ);
        wb.handles.on_session_end(SHARD, ms(0));
        wb.discard(FILE);
        grant.attr.size = size;
        assert!(wb.install_grants(SHARD, vec![grant]));
        Recalls::default().purges.begin_outdated(wb);
        let is_purged = std::iter::from_fn(|| wb.rt.poll_event()).any(|it| matches!(it, Event::Purge(_)));
        assert_eq!(is_purged, size > 0);
    }
}

/// A writer may have got the file by that forfeit, and so know of no watcher.
#[test]
fn a_file_is_regained_after_a_forfeit_although_its_watch_had_been_sent() {
    let mut rig = Rig::holding(file_grant(Mode::Read));
    let handle = rig.writeback().handles.open_file(FILE, OpenMode::READ);
    rig.writeback().handles.watches().add(FILE, handle);
    recall(&mut rig, RecallKind::Revoke);
    let wb = &mut rig.writeback();
    assert_eq!(outgoing(wb.rt), ["handback Pin Watch Release RecallAck"]);
    on_forfeit(wb, SHARD, 1);
    assert!(wb.handles.may_have_missed_size(FILE));
}

#[test]
fn a_right_that_never_arrived_is_released_all_the_same() {
    let mut rig = Rig::holding(dir_grant(Mode::Read, Span::Whole, &[]));
    recall(&mut rig, RecallKind::Revoke);
    assert_eq!(outgoing(rig.writeback().rt), ["handback Release RecallAck"]);
}

#[test]
fn a_client_with_very_many_rights_on_names_makes_no_more_by_itself() {
    for (names, narrows) in [(10, true), (MAX_NAME_RIGHTS, false)] {
        let mut rig = Rig::holding(dir_grant(Mode::Write, Span::Whole, &[]));
        let mut wb = rig.writeback();
        for number in 0..names {
            let grant = dir_grant(Mode::Write, Span::Names(only(&format!("{number:06}"))), &[]);
            wb.cache.install(wb.rt, SHARD, Seq(0), Grant { ino: Ino(9), ..grant });
        }
        let (place, settings, (time, xattrs, link)) = (&place(DIR, "new"), settings(), Default::default());
        let file =
            wb.create(CallId(0), SHARD, Creation { place, time, kind: Kind::File, settings, xattrs, link });
        wb.write(CallId(0), file, 0, "data".into(), false);
        wb.flush(SHARD);
        wb.rt.set_now(at(1000));

        let (mut recalls, calls, prefixes) = (Recalls::default(), Calls::default(), &mut Prefixes::default());
        let (span, kind) = (Span::Names(only("other")), RecallKind::Revoke);
        let recall = Recall {
            id: RecallId(1),
            ino: DIR,
            span,
            kind,
            also: Vec::new(),
            with_target: false,
            is_for_times: false,
        };
        let mut responder = Responder::new(wb, &calls, prefixes);
        responder.on_recall(&mut recalls, SHARD, recall);
        responder.acknowledge_ready(&mut recalls);
        assert_eq!(rig.writeback().cache[DIR].whole().is_none(), narrows);
    }
}
