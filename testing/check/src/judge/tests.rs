//! Hand-made records: for each rule, one that breaks it and its nearest neighbour that does not.

use std::collections::BTreeMap;

use rustix::io::Errno;

use super::history::Part;
use super::story::Promise::{self, *};
use super::{History, judge};
use crate::record::*;

const DIR: Ino = Ino(1);
const OTHER_DIR: Ino = Ino(2);
const FILE: Ino = Ino(10);
const A: u16 = 0;
const B: u16 = 1;
const C: u16 = 2;
/// Another process on the mount of `A`.
const A2: u16 = 100;
const HELD: [Promise; 0] = [];

/// Calls follow each other unless `meanwhile` says otherwise. Each takes a millisecond.
#[derive(Default)]
struct Script {
    events: BTreeMap<Actor, Vec<Event>>,
    now_ms: i64,
    faults: Option<Vec<Fault>>,
    uncertainty: i64,
    unfinished: Option<u16>,
}

impl Script {
    fn new() -> Script {
        Script { now_ms: 1000, ..Script::default() }
    }

    fn event(mut self, worker: u16, call: Call, error: Option<Errno>, length_ms: i64) -> Script {
        let (start, end) = (Time(self.now_ms * MILLISECOND), Time((self.now_ms + length_ms) * MILLISECOND));
        let actor = match worker {
            A2 => Actor { worker: Worker(A), role: Role::Sharer },
            _ => Actor { worker: Worker(worker), role: Role::Builder },
        };
        self.events.entry(actor).or_default().push(Event { round: 0, start, end, call, error });
        self.now_ms += length_ms + 1;
        self
    }

    fn ok(self, worker: u16, call: Call) -> Script {
        self.event(worker, call, None, 1)
    }

    fn fails(self, worker: u16, call: Call, error: Errno) -> Script {
        self.event(worker, call, Some(error), 1)
    }

    /// A call that lasts while the next twenty are made.
    fn meanwhile(self, worker: u16, call: Call) -> Script {
        let now_ms = self.now_ms + 1;
        Script { now_ms, ..self.event(worker, call, None, 40) }
    }

    fn later(self) -> Script {
        Script { now_ms: self.now_ms + 100, ..self }
    }

    fn sees(self, worker: u16, name: u32, ino: u64) -> Script {
        self.ok(worker, Call::Lookup { at: at(name), ino: Some(Ino(ino)) })
    }

    fn misses(self, worker: u16, name: u32) -> Script {
        self.fails(worker, Call::Lookup { at: at(name), ino: None }, Errno::NOENT)
    }

    fn syncs(self, worker: u16) -> Script {
        self.ok(worker, Call::Syncfs)
    }

    fn evicted(self, worker: u16) -> Script {
        self.reports(worker).ok(worker, Call::AcceptLoss).syncs(worker)
    }

    fn reports(self, worker: u16) -> Script {
        self.fails(worker, Call::Syncfs, Errno::IO)
    }

    fn at_second(self, second: i64) -> Script {
        Script { now_ms: 1000 * second, ..self }
    }

    fn fault(mut self, harm: Harm, worker: Option<u16>, seconds: f64) -> Script {
        let from = self.now_ms as f64 / 1000.0;
        let fault = Fault {
            harm,
            worker: worker.map(Worker),
            from,
            to: Some(from + seconds),
            restarts: 0,
            is_only_full: false,
            what: String::new(),
        };
        self.faults.get_or_insert_default().push(fault);
        self
    }

    fn verdict(self) -> super::Verdict {
        let part = |(actor, events): (Actor, _)| {
            Part::new(Record { actor, events, is_finished: Some(actor.worker.0) != self.unfinished }, 0)
        };
        judge(
            &History::join(self.events.into_iter().map(part).collect(), self.uncertainty),
            self.faults.as_deref(),
        )
    }

    fn broken(self) -> Vec<Promise> {
        let mut promises: Vec<_> =
            self.verdict().violations.iter().map(|violation| violation.promise).collect();
        promises.dedup();
        promises
    }
}

fn at(name: u32) -> Entry {
    Entry { dir: DIR, name: Name::Hot(name) }
}

fn create(name: u32, ino: u64) -> Call {
    Call::Create { at: at(name), kind: Kind::File, ino: Some(Ino(ino)) }
}

fn rename(from: Entry, to: Entry, ino: u64) -> Call {
    Call::Rename { from, to, ino: Some(Ino(ino)), kind: Kind::File, replace: true }
}

fn list(entries: &[(u32, u64)]) -> Call {
    Call::List { dir: DIR, entries: entries.iter().map(|&(name, ino)| (Name::Hot(name), Ino(ino))).collect() }
}

fn write(stamp: u64, replaces: Option<Cell>) -> Call {
    Call::Write { file: FILE, descriptor: 1, cell: 0, stamp: Stamp(stamp), replaces }
}

fn read(cell: Cell) -> Call {
    Call::Read { file: FILE, cells: vec![cell] }
}

fn holds(stamp: u64) -> Cell {
    Cell::Holds(Stamp(stamp))
}

fn created() -> Script {
    Script::new().ok(A, create(0, 10))
}

#[test]
fn a_synced_change_must_survive() {
    assert_eq!(created().syncs(A).sees(B, 0, 10).broken(), HELD);
    assert_eq!(created().syncs(A).misses(B, 0).broken(), [SavedLoudOrFresh]);
}

#[test]
fn fsync_saves_through_the_file_or_its_directory_and_nothing_else() {
    for (ino, broken) in [(FILE, &[SavedLoudOrFresh][..]), (DIR, &[SavedLoudOrFresh]), (OTHER_DIR, &[])] {
        let script = || created().ok(A, write(1, None)).ok(A, Call::Fsync { ino }).evicted(A);
        assert_eq!(script().misses(B, 0).broken(), broken);
        assert_eq!(script().ok(B, read(Cell::Empty)).broken(), broken);
    }
}

#[test]
fn a_change_may_go_missing_only_if_a_loss_is_accepted() {
    assert_eq!(created().misses(B, 0).syncs(A).broken(), [FreshOrLoud]);
    assert_eq!(created().misses(B, 0).evicted(A).broken(), HELD);
    let crashed = || created().misses(B, 0).fails(A, list(&[]), Errno::NOTCONN);
    assert_eq!(crashed().evicted(A).broken(), HELD);
    assert_eq!(crashed().syncs(A).broken(), [FreshOrLoud]);
}

#[test]
fn what_another_mount_has_seen_cannot_be_lost_but_what_only_its_own_saw_can() {
    assert_eq!(created().sees(A, 0, 10).evicted(A).misses(A, 0).broken(), HELD);
    assert_ne!(created().sees(B, 0, 10).evicted(A).misses(C, 0).broken(), HELD);
}

#[test]
fn an_evicted_mount_must_not_answer_from_its_cache() {
    assert_ne!(created().misses(B, 0).sees(A, 0, 10).evicted(A).broken(), HELD);
    assert_ne!(created().evicted(A).sees(A, 0, 10).misses(B, 0).broken(), HELD);
}

#[test]
fn a_lost_change_cannot_come_back() {
    assert_ne!(created().misses(B, 0).evicted(A).sees(C, 0, 10).broken(), HELD);
}

#[test]
fn a_loss_is_a_suffix_until_it_has_been_accepted() {
    let two = || created().ok(A, create(1, 11)).evicted(A);
    assert_eq!(two().ok(B, list(&[(0, 10)])).broken(), HELD);
    assert_eq!(two().ok(B, list(&[(1, 11)])).broken(), [Prefix]);
    assert_eq!(created().evicted(A).ok(A, create(1, 11)).syncs(A).ok(B, list(&[(1, 11)])).broken(), HELD);
}

#[test]
fn no_process_uses_up_the_error_of_another_or_its_own() {
    for (told, told_next) in [(A2, A), (A, A2), (A, A)] {
        let reported = || created().reports(told);
        for sync in [Call::Syncfs, Call::Fsync { ino: DIR }, Call::Fsync { ino: FILE }] {
            let used_up = reported().ok(told_next, sync.clone()).misses(B, 0);
            assert_eq!(used_up.broken(), [ReadOnly, SavedLoudOrFresh]);
            assert_eq!(reported().ok(told, Call::AcceptLoss).ok(told_next, sync).misses(B, 0).broken(), HELD);
        }
        assert_eq!(
            reported().ok(told_next, Call::Fsync { ino: OTHER_DIR }).misses(B, 0).broken(),
            [ReadOnly]
        );
    }
}

#[test]
fn a_sync_speaks_for_no_change_that_was_still_under_way() {
    for sync in [Call::Syncfs, Call::Fsync { ino: DIR }] {
        let script = Script::new().meanwhile(A, create(0, 10)).ok(A2, sync);
        assert_eq!(script.later().evicted(A).misses(B, 0).broken(), HELD);
    }
}

#[test]
fn after_a_loss_is_reported_no_change_succeeds_until_it_is_accepted() {
    let mkdir =
        Call::Create { at: Entry { dir: OTHER_DIR, ..at(1) }, kind: Kind::Directory, ino: Some(Ino(11)) };
    for change in [mkdir, Call::Unlink { at: at(0) }, write(1, None), Call::Syncfs] {
        let saved = || created().syncs(A);
        let refused = || saved().fails(A2, create(2, 12), Errno::IO);
        assert_eq!(refused().ok(A, change.clone()).broken(), [ReadOnly]);
        assert_eq!(saved().reports(A2).ok(A, change.clone()).broken(), [ReadOnly]);
        assert_eq!(refused().fails(A, list(&[]), Errno::NOTCONN).ok(A, change.clone()).broken(), [ReadOnly]);
        assert_eq!(refused().ok(A2, Call::AcceptLoss).ok(A, change.clone()).broken(), HELD);
        assert_eq!(refused().sees(A, 0, 10).ok(B, change.clone()).broken(), HELD);
        assert_eq!(saved().meanwhile(A, change.clone()).reports(A2).later().broken(), HELD);
        // That descriptor may have lost changes long ago.
        assert_eq!(saved().fails(A2, write(2, None), Errno::IO).ok(A, change).broken(), HELD);
    }
}

#[test]
fn no_done_follows_a_lost_part_even_if_nobody_was_told() {
    let done = |script: Script| script.at_second(10).ok(A, create(1, 11)).evicted(A);
    assert_eq!(done(created()).ok(B, list(&[(1, 11)])).broken(), [Prefix]);
    assert_eq!(done(created().ok(B, list(&[]))).ok(B, list(&[(1, 11)])).broken(), [Prefix]);
    let unwritten = done(created().syncs(A).ok(A, write(1, None)));
    assert_eq!(unwritten.sees(B, 1, 11).ok(B, read(Cell::Empty)).broken(), [Prefix]);
    let shared = Script::new().ok(C, create(2, 12)).ok(A, create(0, 10));
    assert_eq!(done(shared).misses(B, 0).sees(B, 1, 11).broken(), [Prefix]);
}

#[test]
fn no_done_follows_a_lost_write_to_a_file_that_was_moved_or_linked_in() {
    let (from, to) = (Entry { dir: OTHER_DIR, ..at(0) }, at(0));
    let made = || Script::new().ok(A, Call::Create { at: from, kind: Kind::File, ino: Some(FILE) });
    let broken = |script: Script| {
        let published = script.syncs(A).ok(A, write(1, None)).ok(A, create(1, 11)).evicted(A);
        published.sees(B, 1, 11).ok(B, read(Cell::Empty)).broken()
    };
    assert_eq!(broken(made()), HELD);
    assert_eq!(broken(made().ok(A, rename(from, to, 10))), [Prefix]);
    let linked = || made().ok(A, Call::Link { from, to, ino: FILE });
    assert_eq!(broken(linked()), [Prefix]);
    assert_eq!(broken(linked().ok(B, Call::Unlink { at: to }).syncs(B)), HELD);
}

#[test]
fn no_write_follows_a_lost_name_beside_its_file() {
    let script = created().syncs(A).ok(A, create(1, 11)).ok(A, write(1, None)).evicted(A);
    assert_eq!(script.misses(B, 1).ok(B, read(holds(1))).broken(), [Prefix]);
}

#[test]
fn no_directory_is_renamed_without_the_changes_below_it() {
    let (top, kind) = (Ino(3), Kind::Directory);
    let [from, to, aside] = [0, 1, 2].map(|name| Entry { dir: OTHER_DIR, ..at(name) });
    for (place, broken) in [(Entry { dir: top, ..at(0) }, &[Prefix][..]), (aside, &[])] {
        let script = Script::new()
            .ok(A, Call::Create { at: from, kind, ino: Some(top) })
            .ok(A, Call::Create { at: place, kind, ino: Some(DIR) })
            .syncs(A)
            .ok(A, create(0, 10))
            .ok(A, Call::Rename { from, to, ino: Some(top), kind, replace: false })
            .evicted(A);
        assert_eq!(script.ok(B, Call::Lookup { at: to, ino: Some(top) }).misses(B, 0).broken(), broken);
    }
}

#[test]
fn a_removal_follows_a_lost_part_only_once_that_is_accepted() {
    let broken = |meanwhile: fn(Script) -> Script| {
        let lost = Script::new().ok(A, create(1, 11)).syncs(A).ok(A, create(0, 10)).at_second(10);
        meanwhile(lost).ok(A, Call::Unlink { at: at(1) }).evicted(A).ok(B, list(&[])).broken()
    };
    assert_eq!(broken(|script| script.evicted(A2)), HELD);
    assert_eq!(broken(|script| script), [Prefix]);
    assert_eq!(broken(|script| script.fails(A2, write(1, None), Errno::IO)), [Prefix]);
    assert_eq!(broken(|script| script.fails(A2, list(&[]), Errno::NOTCONN)), [Prefix]);
}

#[test]
fn a_directory_that_has_changed_has_another_mtime() {
    let stat = |mtime| Call::StatDirectory { dir: DIR, mtime };
    let changed = || Script::new().ok(B, stat(1)).ok(A, create(0, 10));
    assert_eq!(changed().ok(B, stat(2)).syncs(A).broken(), HELD);
    assert_eq!(changed().ok(B, stat(1)).syncs(A).broken(), [FreshTimes]);
    assert_eq!(changed().ok(B, stat(1)).evicted(A).broken(), HELD);
    let under_way = Script::new().ok(B, stat(1)).meanwhile(A, create(0, 10)).ok(B, stat(1));
    assert_eq!(under_way.later().syncs(A).broken(), HELD);
}

#[test]
fn a_directory_whose_writers_have_synced_keeps_its_mtime() {
    let stat = |mtime| Call::StatDirectory { dir: DIR, mtime };
    let calm = || Script { faults: Some(Vec::new()), ..Script::new() };
    let written = |script: Script| script.ok(A, create(0, 10)).ok(B, create(1, 11)).syncs(A);
    assert_eq!(written(calm()).syncs(B).ok(C, stat(1)).ok(A, stat(1)).broken(), HELD);
    assert_eq!(written(calm()).syncs(B).ok(C, stat(1)).ok(A, stat(2)).broken(), [FreshTimes]);
    assert_eq!(written(calm()).ok(C, stat(1)).syncs(B).ok(A, stat(2)).broken(), HELD);
    let troubled = written(calm().fault(Harm::Servers, None, 1.0));
    assert_eq!(troubled.syncs(B).ok(C, stat(1)).ok(A, stat(2)).broken(), HELD);
}

/// Its successor's sync gives back none of its names.
#[test]
fn a_directory_is_not_finished_if_a_writers_mount_was_killed_before_it_synced() {
    let stat = |mtime| Call::StatDirectory { dir: DIR, mtime };
    let killed = |script: Script| script.at_second(10).fault(Harm::MountKilled, Some(B), 1.0).at_second(12);
    let moves_later = |script: Script| {
        script.at_second(30).ok(A, create(0, 10)).syncs(A).ok(C, stat(1)).ok(A, stat(2)).broken()
    };
    let written = || Script::new().ok(B, create(1, 11));
    assert_eq!(moves_later(killed(written()).syncs(B)), HELD);
    assert_eq!(moves_later(killed(written().syncs(B)).syncs(B)), [FreshTimes]);
}

#[test]
fn a_file_renamed_into_place_has_its_contents() {
    let replaced = || created().ok(A, write(1, None)).ok(A, rename(at(0), at(1), 10)).evicted(A);
    assert_eq!(replaced().sees(B, 0, 10).ok(B, read(Cell::Empty)).broken(), HELD);
    assert_eq!(replaced().sees(B, 1, 10).ok(B, read(Cell::Empty)).broken(), [Prefix]);
}

#[test]
fn a_listing_shows_one_moment() {
    let listing = |entries| Script::new().meanwhile(B, list(entries)).ok(A, create(0, 10));
    assert_eq!(listing(&[(0, 10)]).ok(A, create(1, 11)).syncs(A).broken(), HELD);
    assert_eq!(listing(&[(1, 11)]).ok(A, create(1, 11)).syncs(A).broken(), [Prefix]);
    assert_eq!(listing(&[(1, 11)]).ok(C, create(1, 11)).syncs(A).syncs(C).broken(), [Prefix]);
    assert_eq!(listing(&[(0, 10), (1, 10)]).ok(A, rename(at(0), at(1), 10)).syncs(A).broken(), [Prefix]);
}

#[test]
fn a_rename_between_directories_is_kept_or_lost_as_a_whole() {
    let there = Entry { dir: OTHER_DIR, name: Name::Hot(0) };
    let moved = || created().syncs(A).ok(A, rename(at(0), there, 10)).evicted(A);
    let arrived = Call::Lookup { at: there, ino: Some(FILE) };
    assert_eq!(moved().misses(B, 0).ok(B, arrived.clone()).broken(), HELD);
    assert_eq!(moved().sees(B, 0, 10).ok(B, arrived).broken(), [Atomic]);
    assert_eq!(
        moved().misses(B, 0).fails(B, Call::Lookup { at: there, ino: None }, Errno::NOENT).broken(),
        [Atomic]
    );
}

#[test]
fn only_one_exclusive_create_wins() {
    let race = || Script::new().meanwhile(A, create(0, 10));
    assert_eq!(race().fails(B, create(0, 11), Errno::EXIST).later().syncs(A).broken(), HELD);
    assert_eq!(race().ok(B, create(0, 11)).later().syncs(A).syncs(B).broken(), [Atomic]);
}

#[test]
fn o_creat_cannot_open_a_file_that_was_removed() {
    let removed = || created().ok(B, Call::Unlink { at: at(0) }).syncs(A).syncs(B);
    let open = |ino| Call::OpenOrCreate { at: at(0), ino: Some(Ino(ino)) };
    assert_eq!(removed().ok(C, open(11)).broken(), HELD);
    assert_eq!(removed().ok(C, open(10)).broken(), [SavedLoudOrFresh]);
}

#[test]
fn stat_shows_the_link_count_as_it_is() {
    let [first, second] = [1, 2].map(|serial| Entry { dir: DIR, name: Name::Own { actor: 0, serial } });
    let stat = |links| Call::Stat { file: FILE, cells: Some(0), mode: 0, links, time: 0 };
    let linked = || {
        let made = Script::new().ok(A, Call::Create { at: first, kind: Kind::File, ino: Some(FILE) });
        made.ok(A, Call::Link { from: first, to: second, ino: FILE }).ok(B, stat(2))
    };
    assert_eq!(linked().ok(A, Call::Unlink { at: first }).ok(B, stat(1)).syncs(A).broken(), HELD);
    assert_eq!(linked().ok(A, Call::Unlink { at: first }).ok(B, stat(2)).syncs(A).broken(), [FreshOrLoud]);
}

#[test]
fn a_removed_directory_was_empty_and_stays_so() {
    let top = Entry { dir: OTHER_DIR, name: Name::Arena };
    let made = Script::new().ok(A, Call::Create { at: top, kind: Kind::Directory, ino: Some(DIR) });
    let race = made.meanwhile(A, Call::Rmdir { at: top, ino: Some(DIR) }).ok(B, create(0, 10));
    assert_eq!(race.later().syncs(A).syncs(B).broken(), [Atomic]);
}

#[test]
fn a_lost_files_number_is_not_given_out_again() {
    assert_eq!(created().evicted(A).ok(B, create(1, 10)).broken(), [Unique]);
    assert_eq!(created().ok(B, list(&[(0, 10), (0, 10)])).broken(), [Unique]);
}

#[test]
fn a_descriptor_whose_write_was_lost_fails_on_close() {
    let close = Call::Close { file: FILE, descriptor: 1 };
    let lost = || Script::new().ok(A, write(1, None)).ok(B, read(Cell::Empty)).evicted(A);
    assert_eq!(lost().fails(A, close.clone(), Errno::IO).broken(), HELD);
    assert_eq!(lost().ok(A, close).broken(), [FreshOrLoud]);
}

#[test]
fn two_holders_of_a_lock_replace_the_same_write() {
    let first = || Script::new().ok(A, write(1, Some(Cell::Empty))).syncs(A);
    assert_eq!(first().ok(B, write(2, Some(holds(1)))).syncs(B).broken(), HELD);
    assert_eq!(first().ok(B, write(2, Some(Cell::Empty))).syncs(B).broken(), [Locks]);
}

#[test]
fn wrong_bytes_need_a_write_under_way() {
    assert_eq!(
        Script::new().meanwhile(A, write(1, None)).ok(B, read(Cell::Torn)).later().syncs(A).broken(),
        HELD
    );
    assert_eq!(Script::new().ok(A, write(1, None)).syncs(A).ok(B, read(Cell::Torn)).broken(), [Contents]);
}

#[test]
fn appends_stay_where_they_landed() {
    let append = |stamp| Call::Append { file: FILE, stamp: Stamp(stamp) };
    let log =
        |stamps: &[u64]| Call::ReadLog { file: FILE, cells: stamps.iter().copied().map(holds).collect() };
    let both = || Script::new().ok(A, append(1)).ok(B, append(2)).syncs(A).syncs(B);
    assert_eq!(both().ok(C, log(&[1, 2])).broken(), HELD);
    assert_eq!(both().ok(C, log(&[2])).broken(), [SavedLoudOrFresh]);
    assert_ne!(both().ok(C, log(&[1, 2])).ok(C, log(&[2, 1])).broken(), HELD);
}

#[test]
fn uncertain_clocks_excuse_only_what_they_could_explain() {
    let broken = |script| Script { uncertainty: 50 * MILLISECOND, ..script }.broken();
    assert_eq!(broken(created().misses(B, 0).syncs(A)), HELD);
    assert_eq!(broken(created().later().misses(B, 0).syncs(A)), [FreshOrLoud]);
    assert_eq!(broken(created().misses(A, 0).syncs(A)), [FreshOrLoud]);
}

#[test]
fn a_burst_of_reads_within_the_uncertainty_is_still_judged() {
    let burst = || (0..500).fold(created().syncs(A), |script, _| script.sees(B, 0, 10));
    let broken = |script| Script { uncertainty: SECOND / 2, ..script }.broken();
    assert_eq!(broken(burst()), HELD);
    assert_eq!(broken(burst().misses(B, 0)), [SavedLoudOrFresh]);
}

#[test]
fn nothing_is_judged_beyond_an_unfinished_record() {
    let script = || Script::new().syncs(A).sees(B, 0, 10).syncs(B);
    assert_eq!(Script { unfinished: Some(A), ..script() }.broken(), HELD);
    assert_ne!(script().broken(), HELD);
}

#[test]
fn only_a_long_silence_of_the_mount_itself_excuses_an_eviction() {
    let after = |harm, worker, seconds| created().fault(harm, worker, seconds).evicted(A).broken();
    assert_eq!(after(Harm::MountSilenced, Some(A), 6.0), HELD);
    assert_eq!(after(Harm::MountSilenced, Some(A), 1.0), [NothingFails]);
    assert_eq!(after(Harm::MountSilenced, Some(B), 6.0), [NothingFails]);
    assert_eq!(after(Harm::Servers, None, 100.0), [NothingFails]);
    assert_eq!(after(Harm::Store, None, 100.0), [NothingFails]);
}

#[test]
fn after_an_eviction_only_reads_of_what_the_mount_changed_may_fail() {
    let broken = |script: Script, call| {
        script
            .fault(Harm::MountSilenced, Some(A), 6.0)
            .at_second(8)
            .fails(A, call, Errno::IO)
            .evicted(A)
            .broken()
    };
    let theirs = || Script::new().ok(B, create(0, 10)).syncs(B);
    assert_eq!(broken(theirs().ok(A, write(1, None)), read(Cell::Empty)), HELD);
    assert_eq!(broken(theirs().ok(A, Call::Unlink { at: at(0) }), read(Cell::Empty)), HELD);
    assert_eq!(broken(theirs(), read(Cell::Empty)), [NothingFails]);
    assert_eq!(broken(created(), list(&[])), [NothingFails]);
    assert_eq!(broken(created(), Call::Lookup { at: at(0), ino: None }), [NothingFails]);
}

#[test]
fn only_another_mounts_mapping_excuses_etxtbsy() {
    let open = || Call::Lookup { at: at(0), ino: None };
    let broken = |script: Script, worker| script.fails(worker, open(), Errno::TXTBSY).syncs(A).broken();
    let mapped = || created().ok(A, Call::Map { file: FILE });
    assert_eq!(broken(mapped(), B), HELD);
    assert_eq!(broken(mapped(), A2), [NothingFails]);
    assert_eq!(broken(created(), B), [NothingFails]);
    let closed = |harm| mapped().ok(A, Call::Close { file: FILE, descriptor: 0 }).fault(harm, None, 1.0);
    assert_eq!(broken(closed(Harm::Servers).at_second(5), B), HELD);
    assert_eq!(broken(closed(Harm::Nothing).at_second(5), B), [NothingFails]);
    assert_eq!(broken(closed(Harm::Servers).at_second(20), B), [NothingFails]);
    assert_eq!(broken(Script { faults: None, ..closed(Harm::Nothing) }.at_second(20), B), [NothingFails]);
}

#[test]
fn short_silences_add_up_without_a_long_gap_between_them() {
    let after_two = |seconds, second| {
        let silence = |script: Script| script.fault(Harm::MountSilenced, Some(A), seconds);
        silence(silence(Script::new()).at_second(second)).at_second(6).evicted(A).broken()
    };
    assert_eq!(after_two(0.1, 3), [NothingFails]);
    assert_eq!(after_two(0.7, 4), HELD);
    assert_eq!(after_two(0.5, 2), HELD);
}

#[test]
fn a_reader_waits_for_servers_but_not_for_a_dead_mount() {
    let wait =
        |harm, worker, ms| Script::new().fault(harm, worker, 20.0).event(B, list(&[]), None, ms).broken();
    assert_eq!(wait(Harm::MountKilled, Some(A), 5500), HELD);
    assert_eq!(wait(Harm::MountKilled, Some(A), 7000), [BoundedWait]);
    assert_eq!(wait(Harm::MountSilenced, Some(A), 7000), [BoundedWait]);
    assert_eq!(wait(Harm::MountSilenced, Some(B), 21_000), HELD);
    assert_eq!(wait(Harm::Servers, None, 21_000), HELD);
}

#[test]
fn further_failures_do_not_restart_a_readers_wait() {
    let dead = || Script::new().fault(Harm::MountKilled, Some(A), 20.0).at_second(5);
    let broken = |script: Script, ms| script.at_second(1).event(B, list(&[]), None, ms).broken();
    assert_eq!(broken(dead().fault(Harm::MountKilled, Some(C), 20.0), 9000), [BoundedWait]);
    // The servers count as down from second 5 to second 11.
    assert_eq!(broken(dead().fault(Harm::Servers, None, 1.0), 11_500), HELD);
    assert_eq!(broken(dead().fault(Harm::Servers, None, 1.0), 12_500), [BoundedWait]);
}

#[test]
fn neither_distance_nor_a_neighbours_death_excuses_an_eviction() {
    let beside_a_death = |harm, seconds| {
        let script = Script::new().fault(Harm::MountKilled, Some(C), 20.0).event(B, list(&[]), None, 5000);
        script.at_second(5).fault(harm, Some(A), seconds).at_second(7).evicted(A).broken()
    };
    assert_eq!(beside_a_death(Harm::MountSilenced, 1.4), HELD);
    assert_eq!(beside_a_death(Harm::MountSilenced, 1.2), [NothingFails]);
    assert_eq!(beside_a_death(Harm::MountDistant, 20.0), [NothingFails]);
}

/// Mounts 3, 4 and 5 have changed `dir`. Some come to `harm` at these seconds, while a listing of [`DIR`] that began at
/// second 10 takes `ms`. Returns the violations, and the open misses as they are printed.
fn listing_beside(harm: Harm, failures: &[(u16, i64)], dir: Ino, ms: i64) -> (Vec<Promise>, Vec<String>) {
    let mut script = Script::new();
    for holder in 3..6 {
        script = script.fails(holder, Call::Unlink { at: Entry { dir, name: Name::Hot(0) } }, Errno::NOENT);
    }
    for &(holder, second) in failures {
        script = script.at_second(second).fault(harm, Some(holder), 20.0);
    }
    let verdict = script.at_second(10).event(B, list(&[]), None, ms).verdict();
    let printed = verdict.to_string();
    let misses = printed.lines().filter_map(|line| Some(line.split_once("(an open miss): ")?.1.to_owned()));
    let misses = Vec::from_iter(misses);
    assert_eq!(verdict.ensure_no_open_miss().is_ok(), misses.is_empty());
    (verdict.violations.iter().map(|violation| violation.promise).collect(), misses)
}

const IN_TURN: &[(u16, i64)] = &[(4, 10), (3, 12), (5, 14)];

#[test]
fn three_holders_in_turn_are_named_as_an_open_miss() {
    for harm in [Harm::MountKilled, Harm::MountSilenced, Harm::MountDistant] {
        let miss = "a call waited 6.7 s for mount-4, then mount-3, then mount-5";
        assert_eq!(listing_beside(harm, IN_TURN, DIR, 6700), (vec![], vec![miss.to_owned()]));
        assert_eq!(listing_beside(harm, IN_TURN, DIR, 5900), (vec![], vec![]));
    }
}

#[test]
fn any_other_long_wait_is_a_violation() {
    let cases: [(_, &[_], _, _); 8] = [
        ("two holders", &[(3, 10), (4, 13)], DIR, 6700),
        ("one of two, twice", &[(3, 10), (4, 12), (3, 14)], DIR, 6700),
        ("three together", &[(3, 10), (4, 10), (5, 10)], DIR, 6700),
        ("two together", &[(3, 10), (4, 10), (5, 14)], DIR, 6700),
        ("one that had failed long before", &[(3, 4), (4, 12), (5, 14)], DIR, 6700),
        ("a wait for nobody in between", &[(3, 10), (4, 14), (5, 15)], DIR, 6700),
        ("three that held something else", IN_TURN, OTHER_DIR, 6700),
        ("longer than their patience", IN_TURN, DIR, 8100),
    ];
    for (case, failures, dir, ms) in cases {
        for harm in [Harm::MountKilled, Harm::MountSilenced] {
            assert_eq!(listing_beside(harm, failures, dir, ms), (vec![BoundedWait], vec![]), "{case}");
        }
    }
}

#[test]
fn a_long_wait_is_put_down_to_distance_only_while_a_mount_that_it_may_need_is_far_away() {
    let broken = |far: &[_], dir, ms| listing_beside(Harm::MountDistant, far, dir, ms).0;
    assert_eq!(broken(&[(3, 10)], DIR, 9000), [BesideDistance]);
    assert_eq!(broken(&[(3, 10)], OTHER_DIR, 9000), [BoundedWait]);
    assert_eq!(broken(&[(6, 10)], DIR, 9000), [BoundedWait]);
    assert_eq!(broken(&[(3, 17)], DIR, 9000), [BoundedWait]);
    // Both are near again at second 22.
    assert_eq!(broken(&[(3, 2), (4, 2)], DIR, 17_900), [BesideDistance]);
    assert_eq!(broken(&[(3, 2), (4, 2)], DIR, 18_100), [BoundedWait]);
}

#[test]
fn time_between_elections_counts_if_probes_show_that_every_shard_served() {
    let far_file = Ino(1 << 48);
    let broken = |shards, probe_ms: i64| {
        let mut script = Script::new().ok(B, create(0, 10)).ok(B, create(1, far_file.0));
        for election in 0..5 {
            script = script
                .at_second(2 + 3 * election)
                .fault(Harm::Servers, None, 0.2)
                .at_second(3 + 3 * election);
            for _ in 0..2000 / probe_ms {
                script = script.event(A2, Call::Probe { slot: 0, shards }, None, probe_ms - 1);
            }
        }
        script.at_second(2).event(A, Call::Peek { slot: 1 }, None, 15_000).broken()
    };
    let one = Shards::default().with(FILE);
    assert_eq!(broken(one.with(far_file), 100), [BoundedWait]);
    assert_eq!(broken(one.with(far_file), 1000), HELD);
    assert_eq!(broken(one, 100), HELD);
}

#[test]
fn the_other_servers_must_go_on_without_one() {
    let lost = || Script::new().fault(Harm::OneServer, None, 50.0);
    assert_eq!(lost().event(B, list(&[]), None, 15_000).broken(), HELD);
    assert_eq!(lost().event(B, list(&[]), None, 17_000).broken(), [BoundedWait]);
    let restart = lost().at_second(31).fault(Harm::Servers, None, 1.0);
    assert_eq!(restart.event(B, list(&[]), None, 13_000).broken(), [BoundedWait]);
    assert_eq!(lost().evicted(A).broken(), [NothingFails]);
}

#[test]
fn only_contents_and_what_is_unsaved_wait_for_the_store() {
    let broken =
        |script: Script, call| script.fault(Harm::Store, None, 10.0).event(B, call, None, 10_000).broken();
    let saved = || created().syncs(A);
    let stat = Call::Stat { file: FILE, cells: None, mode: 0, links: 1, time: 0 };
    for call in [Call::Lookup { at: at(0), ino: Some(FILE) }, list(&[(0, 10)]), stat.clone()] {
        assert_eq!(broken(saved(), call.clone()), [SavedStaysReadable]);
        assert_eq!(broken(created(), call), HELD);
    }
    assert_eq!(broken(saved().ok(A, write(1, None)), stat), HELD);
    assert_eq!(broken(saved().ok(A, write(1, None)), list(&[(0, 10)])), [SavedStaysReadable]);
    let look_up = || Call::Lookup { at: at(0), ino: Some(FILE) };
    assert_eq!(broken(saved().ok(A, create(1, 11)), look_up()), [SavedStaysReadable]);
    assert_eq!(broken(saved().meanwhile(B, create(1, 11)), look_up()), HELD);
    assert_eq!(broken(saved(), read(Cell::Empty)), HELD);

    let probing = || Script::new().meanwhile(A, Call::Probe { slot: 1, shards: Shards::default() });
    assert_eq!(broken(probing(), Call::Peek { slot: 0 }), [SavedStaysReadable]);
    assert_eq!(broken(probing(), Call::Peek { slot: 1 }), HELD);
}

#[test]
fn what_is_saved_waits_for_the_store_only_if_several_servers_restart_without_it() {
    let broken = |restarts, is_only_full| {
        let mut script = created().syncs(A).fault(Harm::Store, None, 15.0).fault(Harm::Servers, None, 1.0);
        let faults = script.faults.as_mut().unwrap();
        (faults[0].is_only_full, faults[1].restarts) = (is_only_full, restarts);
        script.event(B, list(&[(0, 10)]), None, 15_000).broken()
    };
    assert_eq!(broken(3, false), HELD);
    assert_eq!(broken(1, false), [SavedStaysReadable]);
    assert_eq!(broken(3, true), [SavedStaysReadable]);
}

#[test]
fn nothing_excuses_ebusy() {
    for harm in [Harm::Store, Harm::Servers, Harm::MountSilenced] {
        let stuck = Script::new().fault(harm, Some(A), 6.0).event(A, create(0, 10), None, 6000);
        assert_eq!(stuck.at_second(1).event(B, list(&[]), Some(Errno::BUSY), 5000).broken(), [NothingFails]);
    }
}

#[test]
fn estale_needs_a_directory_that_was_removed_and_not_merely_moved() {
    let from = Entry { dir: OTHER_DIR, name: Name::Hot(0) };
    let broken = |call| {
        let script = Script::new().fault(Harm::Nothing, None, 1.0);
        let script =
            script.ok(A, Call::Create { at: from, kind: Kind::Directory, ino: Some(DIR) }).ok(A, call);
        script.syncs(A).fails(B, Call::Lookup { at: at(0), ino: None }, Errno::STALE).broken()
    };
    let to = Entry { name: Name::Hot(1), ..from };
    assert_eq!(broken(Call::Rmdir { at: from, ino: Some(DIR) }), HELD);
    assert_eq!(
        broken(Call::Rename { from, to, ino: Some(DIR), kind: Kind::Directory, replace: true }),
        [NothingFails]
    );
}

#[test]
fn only_its_own_mount_may_see_a_write_early_and_only_while_it_is_under_way() {
    let old = || created().ok(C, write(1, None)).syncs(C);
    let early = |reader| old().meanwhile(A, write(2, None)).ok(reader, read(holds(2)));
    let broken = |script: Script| script.ok(C, read(holds(1))).later().syncs(A).broken();
    assert_eq!(broken(early(A)), HELD);
    assert_ne!(broken(early(B)), HELD);
    assert_ne!(broken(early(A).later()), HELD);
    assert_ne!(broken(old().ok(A, read(holds(2))).meanwhile(A, write(2, None))), HELD);
}

#[test]
fn a_burst_of_reads_during_a_change_of_their_own_mount_is_still_judged() {
    let burst = || {
        let mut script = Script::new().event(A, create(0, 10), None, 1000);
        script.now_ms -= 900;
        (0..200).fold(script, |script, _| script.ok(A, list(&[])))
    };
    let afterwards = |script: Script| Script { now_ms: 3000, ..script }.syncs(A);
    assert_eq!(afterwards(burst()).sees(B, 0, 10).broken(), HELD);
    assert_eq!(afterwards(burst()).misses(B, 0).broken(), [SavedLoudOrFresh]);
}

#[test]
fn a_time_that_was_set_is_seen() {
    let stat = |time| Call::Stat { file: FILE, cells: Some(0), mode: 0, links: 1, time };
    let touched = || created().ok(A, Call::Touch { file: FILE, time: 7 }).syncs(A);
    assert_eq!(touched().ok(B, stat(7)).broken(), HELD);
    assert_eq!(touched().ok(B, stat(0)).broken(), [SavedLoudOrFresh]);
}

#[test]
fn einval_needs_a_new_parent_that_is_inside_the_directory() {
    let (outer, middle, inner) = (Ino(20), Ino(21), Ino(22));
    let inside = |dir| Entry { dir, name: Name::Hot(9) };
    let mkdir = |at, ino| Call::Create { at, kind: Kind::Directory, ino: Some(ino) };
    let broken = |moves: &[(Entry, Entry)], target| {
        let script = Script::new().ok(A, mkdir(at(0), outer)).ok(A, mkdir(inside(outer), middle));
        let (from, to) = (at(0), Entry { dir: target, name: Name::Hot(0) });
        let move_it = Call::Rename { from, to, ino: Some(outer), kind: Kind::Directory, replace: false };
        let script = moves.iter().fold(script.ok(A, mkdir(inside(middle), inner)), |script, &(from, to)| {
            script.ok(A, Call::Rename { from, to, ino: Some(middle), kind: Kind::Directory, replace: false })
        });
        script.syncs(A).fails(B, move_it, Errno::INVAL).broken()
    };
    let (out, back) = ((inside(outer), at(1)), (at(1), inside(outer)));
    assert_eq!(broken(&[], inner), HELD);
    assert_eq!(broken(&[], OTHER_DIR), [NothingFails]);
    assert_eq!(broken(&[out], inner), [NothingFails]);
    assert_eq!(broken(&[out, back], inner), HELD);
}

#[test]
fn an_old_eviction_fails_calls_in_a_new_tree_only_until_a_syncfs_succeeds() {
    let evicted = || Script::new().fault(Harm::MountSilenced, Some(A), 6.0).at_second(100);
    assert_eq!(evicted().fails(A, Call::Fsync { ino: DIR }, Errno::IO).broken(), HELD);
    assert_eq!(evicted().syncs(A).fails(A, Call::Fsync { ino: DIR }, Errno::IO).broken(), [NothingFails]);
}

#[test]
fn once_a_syncfs_has_succeeded_only_descriptors_of_what_was_lost_may_fail() {
    for harm in [Harm::MountSilenced, Harm::MountKilled] {
        let harmed = || created().ok(B, create(1, 11)).syncs(B).fault(harm, Some(A), 6.0).at_second(100);
        let broken = |script: Script, call| script.fails(A, call, Errno::IO).broken();
        let chmod = |file| Call::Chmod { file, mode: 1 };
        assert_eq!(broken(harmed(), create(2, 12)), HELD);
        assert_eq!(broken(harmed(), Call::Close { file: Ino(11), descriptor: 1 }), [NothingFails]);
        assert_eq!(broken(harmed().evicted(A), create(2, 12)), [NothingFails]);
        assert_eq!(broken(harmed().evicted(A), chmod(Ino(11))), [NothingFails]);
        // No descriptor outlives its mount.
        assert_eq!(broken(harmed().evicted(A), chmod(FILE)).is_empty(), harm == Harm::MountSilenced);
    }
}

#[test]
fn a_sync_proves_nothing_while_another_process_may_have_accepted_a_loss_unrecorded() {
    let script = || created().misses(B, 0).later().reports(A2).later().syncs(A);
    assert_ne!(script().broken(), HELD);
    assert_eq!(Script { unfinished: Some(A), ..script() }.broken(), HELD);
}

#[test]
fn a_story_leaves_out_the_calls_that_do_not_matter() {
    let script = (0..50).fold(created().syncs(A), |script, _| script.sees(C, 0, 10));
    let verdict = script.misses(B, 0).verdict();
    assert_eq!(verdict.violations[0].length(), 3, "{verdict}");
}

#[test]
fn a_kernels_size_reflects_each_change_that_has_returned_unless_its_mount_was_away() {
    let look = |cells| Call::CachedSize { file: FILE, cells };
    let cut = |cells| Call::Truncate { file: FILE, cells };
    let calm = || Script::new().fault(Harm::Nothing, None, 0.0);
    let after_cut = |script: Script, found| script.ok(A, cut(2)).syncs(A).ok(B, look(found)).broken();
    assert_eq!([1, 2, 3].map(|found| after_cut(calm(), found)), [vec![FreshSizes], vec![], vec![FreshSizes]]);
    assert_eq!(after_cut(calm().fault(Harm::MountSilenced, Some(B), 0.1), 1), HELD);
    assert_eq!(calm().ok(A, cut(2)).meanwhile(A, cut(1)).ok(B, look(1)).later().syncs(A).broken(), HELD);
    let appended = || calm().ok(A, Call::Append { file: FILE, stamp: Stamp(1) }).syncs(A);
    assert_eq!([0, 1].map(|found| appended().ok(B, look(found)).broken()), [vec![FreshSizes], vec![]]);
}

#[test]
fn a_load_may_be_refused_only_beside_a_change_of_its_file_or_a_fault() {
    let (refusal, cut) = (|| Call::RefusedLoad { file: FILE }, || Call::Truncate { file: FILE, cells: 2 });
    let calm = || Script::new().fault(Harm::Nothing, None, 0.0).ok(A, cut()).syncs(A);
    assert_eq!(calm().ok(B, refusal()).broken(), [NothingFails]);
    assert_eq!(calm().fault(Harm::MountSilenced, Some(C), 0.1).ok(B, refusal()).broken(), [NothingFails]);
    assert_eq!(calm().fault(Harm::MountSilenced, Some(B), 0.1).ok(B, refusal()).broken(), HELD);
    assert_eq!(calm().meanwhile(A, cut()).ok(B, refusal()).later().syncs(A).broken(), HELD);
}
