//! Byte-range locks, against an array of bytes.

use deputy_proto::{
    Answer, Ino, Lock, LockFamily, LockOwner, LockPurpose, LockQuery, Mode, Query, QueryId, Record, Reply,
    Request,
};

use crate::rig::{Rig, SECOND, config};

const BYTES: u64 = 4;
/// The first client to join.
const HOLDER: usize = 0;
const OWNER: LockOwner = LockOwner { family: LockFamily::Fcntl, token: 0 };

pub(crate) fn query(lock: Lock, purpose: LockPurpose) -> Query {
    let (wants_custody, waited, round_trip) = Default::default();
    Query::Lock(LockQuery { call: 0, ino: Ino::ROOT, lock, purpose, wants_custody, waited, round_trip })
}

fn lock(mode: Mode, (first, last): (u64, u64)) -> Lock {
    Lock { owner: OWNER, mode, first, last, pid: 0 }
}

fn ask(rig: &mut Rig, client: usize, lock: Lock, purpose: LockPurpose) -> Option<Answer> {
    rig.send(client, Request::Query { id: QueryId(0), query: query(lock, purpose) });
    rig.replies(client).iter().find_map(|reply| match reply {
        Reply::Answer { answer, .. } => Some(answer.clone()),
        _ => None,
    })
}

/// How the holder has a byte. The shard tells another owner of the same session from its table alone.
fn mode_at(rig: &mut Rig, at: u64) -> Option<Mode> {
    let other = Lock { owner: LockOwner { token: 1, ..OWNER }, ..lock(Mode::Write, (at, at)) };
    let Some(Answer::Conflict(held)) = ask(rig, HOLDER, other, LockPurpose::Test) else {
        panic!("no answer")
    };
    held.map(|held| held.mode)
}

#[derive(Clone, Copy)]
enum Step {
    Ask(Mode),
    Downgrade,
    Unlock,
}

#[test]
fn any_three_steps_leave_the_right_locks_in_the_fewest_pieces() {
    let ranges = (0..BYTES).flat_map(|first| (first..BYTES).map(move |last| (first, last)));
    let kinds = [Step::Unlock, Step::Downgrade, Step::Ask(Mode::Read), Step::Ask(Mode::Write)];
    let steps = Vec::from_iter(ranges.flat_map(|range| kinds.map(|step| (step, range))));
    let mut rig = Rig::new();
    let (holder, ino) = (rig.join(), Ino::ROOT);
    let unlock = |(first, last)| vec![Record::Unlock { ino, owner: OWNER, first, last }];
    for number in 0..steps.len().pow(3) {
        let mut model = [None; BYTES as usize];
        rig.stream(holder, unlock((0, u64::MAX)));
        for (step, range) in (0..3).map(|digit| steps[number / steps.len().pow(digit) % steps.len()]) {
            let bytes = &mut model[range.0 as usize..=range.1 as usize];
            match step {
                Step::Ask(mode) => {
                    let answer = ask(&mut rig, holder, lock(mode, range), LockPurpose::Try);
                    assert!(matches!(answer, Some(Answer::Conflict(None))));
                    bytes.iter_mut().for_each(|byte| *byte = (*byte).max(Some(mode)));
                }
                Step::Downgrade => {
                    rig.stream(holder, vec![Record::Lock { ino, lock: lock(Mode::Read, range) }]);
                    bytes.fill(Some(Mode::Read));
                }
                Step::Unlock => {
                    rig.stream(holder, unlock(range));
                    bytes.fill(None);
                }
            }
        }
        for (at, mode) in (0..).zip(model) {
            assert_eq!(mode_at(&mut rig, at), mode);
        }
        let pieces = model.chunk_by(|a, b| a == b).filter(|run| run[0].is_some()).count();
        assert_eq!(rig.shard.leftovers().locks, pieces);
    }
}

/// Its holder is so far away that the call has been told to ask again, and may be back, when the word comes.
#[test]
fn a_holders_word_refuses_the_call_that_it_was_asked_about_and_no_later_one() {
    for (is_back, call) in [(false, 0), (true, 0), (false, 1), (true, 1)] {
        let mut rig = Rig::new();
        rig.restart(config(60 * SECOND));
        let (holder, rival, held) = (rig.join(), rig.join(), lock(Mode::Write, (0, 0)));
        ask(&mut rig, holder, held, LockPurpose::Try);
        assert!(ask(&mut rig, rival, held, LockPurpose::Try).is_none());
        let Some(&Reply::CheckLock(check)) = rig.replies(holder).last() else { panic!("nobody was asked") };
        let has = |rig: &Rig, is_it: fn(&Answer) -> bool| {
            rig.replies(rival)
                .iter()
                .any(|reply| matches!(reply, Reply::Answer { answer, .. } if is_it(answer)))
        };
        while !has(&rig, |answer| matches!(answer, Answer::AskAgain)) {
            rig.wait(SECOND / 10, &[]);
        }
        let Query::Lock(again) = query(held, LockPurpose::Try) else { unreachable!() };
        let again = Request::Query { id: QueryId(1), query: Query::Lock(LockQuery { call, ..again }) };
        let mut requests = [(holder, Request::LockStands { check, held }), (rival, again)];
        requests.rotate_left(is_back.into());
        requests.into_iter().for_each(|(client, request)| drop(rig.send(client, request)));
        assert_eq!(has(&rig, |answer| matches!(answer, Answer::Conflict(Some(_)))), call == 0);
    }
}

/// The holder lets go when `crowd` calls of one mount wait for another byte, and one more for its own. A younger call then asks for that.
fn is_the_last_waiter_passed_over(crowd: u64) -> bool {
    let mut rig = Rig::new();
    let (holder, crowded, younger) = (rig.join(), rig.join(), rig.join());
    let wait = |rig: &mut Rig, client, call, at| {
        let lock = Lock { owner: LockOwner { token: call, ..OWNER }, ..lock(Mode::Write, (at, at)) };
        let Query::Lock(wants) = query(lock, LockPurpose::Poll) else { unreachable!() };
        let wants = LockQuery { call, ..wants };
        rig.send(client, Request::Query { id: QueryId(call), query: Query::Lock(wants) });
    };
    ask(&mut rig, holder, lock(Mode::Write, (0, 1)), LockPurpose::Try);
    (0..=crowd).for_each(|call| wait(&mut rig, crowded, call, u64::from(call == crowd)));
    rig.stream(holder, vec![Record::Unlock { ino: Ino::ROOT, owner: OWNER, first: 1, last: 1 }]);
    wait(&mut rig, younger, 0, 1);
    rig.shard.leftovers().locks == 2
}

#[test]
#[should_panic(expected = "known issue: a mount has only 1,024 places")]
fn a_waiter_for_a_lock_keeps_its_place_behind_a_thousand_of_its_mounts() {
    assert!(!is_the_last_waiter_passed_over(1023));
    assert!(!is_the_last_waiter_passed_over(1024), "known issue: a mount has only 1,024 places");
}

#[test]
fn a_waiter_that_asks_again_while_an_older_ones_lock_is_being_logged_keeps_its_place() {
    let mut rig = Rig::new();
    let [holder, first, second, third] = [(); 4].map(|()| rig.join());
    let whole = lock(Mode::Write, (0, u64::MAX));
    let wait = |rig: &mut Rig, client, waited| {
        let Query::Lock(wants) = query(whole, LockPurpose::Wait) else { unreachable!() };
        rig.send(
            client,
            Request::Query { id: QueryId(0), query: Query::Lock(LockQuery { waited, ..wants }) },
        );
    };
    let unlock = || vec![Record::Unlock { ino: Ino::ROOT, owner: OWNER, first: 0, last: u64::MAX }];
    let answers = |rig: &Rig, client| {
        let answer = |reply: &Reply| {
            if let Reply::Answer { answer, .. } = reply { Some(answer.clone()) } else { None }
        };
        Vec::from_iter(rig.replies(client).iter().filter_map(answer))
    };
    wait(&mut rig, holder, Default::default());
    wait(&mut rig, first, 30 * SECOND);
    wait(&mut rig, third, 10 * SECOND);
    rig.stream(holder, unlock());
    assert_eq!(answers(&rig, first), [Answer::AskAgain]);

    rig.entries_at_a_time = 0;
    wait(&mut rig, first, 30 * SECOND);
    wait(&mut rig, second, 20 * SECOND);
    rig.entries_at_a_time = usize::MAX;
    rig.commit();
    assert_eq!((answers(&rig, first), answers(&rig, second)), (vec![Answer::Conflict(None)], vec![]));
    rig.stream(first, unlock());
    assert_eq!((answers(&rig, second), answers(&rig, third)), (vec![Answer::AskAgain], vec![]));
}
