//! Sound trees, caught in the act.

use deputy_fsck::{Findings, Summary, Violation, check, join};
use deputy_proto::{Change, Ino, Kind, Record, Removal};
use deputy_shard::{AuditId, Capture, Mark};

use crate::farm::{Farm, Step, TIME, place, rename};

const AUDIT: AuditId = AuditId(7);

/// One of each kind of transaction.
fn transactions(farm: &mut Farm) -> Vec<Step> {
    let (a, b) = (farm.a.ino, farm.b.ino);
    let empty = farm.create(0, place(a, "empty"), Kind::Dir);
    let full = farm.create(0, place(a, "full"), Kind::Dir);
    let left = farm.create(0, place(full.ino, "left"), Kind::File);
    let removal = |target| Removal { target, retained: false };
    let changes = [
        Farm::relocation(empty.ino, a, &[]),
        Farm::relocation(full.ino, a, &[("left", left)]),
        rename(place(b, "file"), place(a, "moved"), farm.b_file),
        Change::Link { place: place(b, "back"), target: farm.a_file, time: TIME },
        Change::Unlink { place: place(b, "link"), removed: removal(farm.a_file), time: TIME },
        Change::Rename {
            from: place(a, "file"),
            to: place(a, "moved"),
            target: farm.a_file,
            replaced: Some(removal(farm.b_file)),
            time: TIME,
        },
        rename(place(Ino::ROOT, "a"), place(b, "a"), farm.a),
        Change::Unlink { place: place(a, "empty"), removed: removal(empty), time: TIME },
    ];
    changes.into_iter().flat_map(Farm::steps).collect()
}

fn mark(farm: &mut Farm, shard: usize, mark: Mark) {
    farm.shards[shard].mark(AUDIT, mark);
    farm.commit(shard);
}

/// Watches after `start` of the steps, and captures each shard after its own number of them.
fn capture(farm: &mut Farm, steps: Vec<Step>, start: usize, ends: [usize; 2]) -> [Capture; 2] {
    for (done, step) in steps.into_iter().map(Some).chain([None]).enumerate() {
        (0..2).filter(|_| done == start).for_each(|shard| mark(farm, shard, Mark::Watch));
        (0..2).filter(|&shard| done == ends[shard]).for_each(|shard| mark(farm, shard, Mark::Capture));
        step.into_iter().for_each(|step| farm.take(step));
    }
    farm.shards.each_mut().map(|shard| shard.take_capture(AUDIT).unwrap())
}

fn judge(captures: &[Capture; 2]) -> Findings {
    join(&captures.each_ref().map(|capture| Summary::of(&capture.snapshot, capture.moved.clone())))
}

#[test]
fn every_step_of_every_transaction_is_sound() {
    let mut farm = Farm::new();
    for step in transactions(&mut farm) {
        farm.take(step);
        assert_eq!(check(&farm.snapshots()), []);
    }
}

#[test]
fn a_file_that_is_removed_but_open_is_no_orphan() {
    let mut farm = Farm::new();
    let removed = Removal { target: farm.b_file, retained: true };
    farm.stream(1, Record::Change(Change::Unlink { place: place(farm.b.ino, "file"), removed, time: TIME }));
    assert_eq!(farm.shards[1].namespace().get(farm.b_file.ino).unwrap().attr.nlink, 0);
    assert_eq!(check(&farm.snapshots()), []);
}

#[test]
fn captures_at_any_two_moments_raise_no_false_alarm() {
    let steps = transactions(&mut Farm::new()).len();
    let mut alarms_without_marks = 0;
    for ends in (0..=steps).flat_map(|first| (0..=steps).map(move |second| [first, second])) {
        let mut farm = Farm::new();
        let steps = transactions(&mut farm);
        let captures = capture(&mut farm, steps, ends[0].min(ends[1]), ends);
        assert_eq!(judge(&captures).violations, [], "captured after {ends:?} steps");
        alarms_without_marks += check(&captures.map(|capture| capture.snapshot)).len();
    }
    assert!(alarms_without_marks > 0);
}

#[test]
fn moves_within_two_shards_are_not_taken_for_a_cycle() {
    // From /b/x/a/y/c to /y/c/x/a, by one move on each shard. The first and last have no cycle; half of each has.
    let mut farm = Farm::new();
    let (a, b) = (farm.a, farm.b);
    let x = farm.create(1, place(b.ino, "x"), Kind::Dir);
    let y = farm.create(0, place(a.ino, "y"), Kind::Dir);
    let c = farm.create(0, place(y.ino, "c"), Kind::Dir);
    farm.transact(Farm::relocation(c.ino, y.ino, &[]));
    farm.transact(rename(place(Ino::ROOT, "a"), place(x.ino, "a"), a));
    let steps = vec![
        Step::Local(0, rename(place(a.ino, "y"), place(Ino::ROOT, "y"), y)),
        Step::Local(1, rename(place(b.ino, "x"), place(c.ino, "x"), x)),
    ];
    let captures = capture(&mut farm, steps, 0, [0, 2]);
    assert_eq!(judge(&captures).violations, []);
    assert!(matches!(check(&captures.map(|capture| capture.snapshot))[..], [Violation::Cycle(_)]));
}

#[test]
fn motion_excuses_only_the_inodes_that_move() {
    let mut farm = Farm::new();
    let steps = Farm::steps(rename(place(farm.b.ino, "file"), place(farm.a.ino, "moved"), farm.b_file));
    let mut captures = capture(&mut farm, steps.into(), 0, [0, 3]);
    captures[0].snapshot.namespace_mut().remove(farm.a_file.ino);
    let findings = judge(&captures);
    assert_eq!((findings.violations.len(), findings.unsettled), (2, 1));
}

#[test]
fn a_repeated_mark_does_not_move_the_capture() {
    let mut farm = Farm::new();
    [Mark::Capture, Mark::Watch, Mark::Watch, Mark::Capture]
        .into_iter()
        .for_each(|it| mark(&mut farm, 0, it));
    let digest = farm.shards[0].snapshot().digest();
    farm.create(0, place(Ino::ROOT, "later"), Kind::File);
    [Mark::Watch, Mark::Capture].into_iter().for_each(|it| mark(&mut farm, 0, it));
    assert_eq!(farm.shards[0].take_capture(AUDIT).unwrap().snapshot.digest(), digest);
    assert!(farm.shards[0].take_capture(AUDIT).is_none());
}
