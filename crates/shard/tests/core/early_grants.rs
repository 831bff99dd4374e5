//! Free names that are granted from memory, while the verdict on another client's batch is not in the log.

use deputy_proto::{
    Answer, Change, Handback, Ino, Intent, Kind, NameRange, Principal, Record, Removal, Reply, Request, Seq,
    Span, Target, Timestamp,
};
use deputy_shard::ConnId;

use crate::rig::{Rig, place};

fn stem(name: &str) -> Span {
    Span::Names(NameRange::stem(&place(Ino::ROOT, name).name))
}

fn change(name: &str) -> Intent {
    let name = place(Ino::ROOT, name).name;
    Intent::Change { range: NameRange::only(&name), name }
}

fn is_early(reply: Option<Reply>) -> bool {
    matches!(reply, Some(Reply::Answer { answer: Answer::Early { .. }, .. }))
}

/// Two clients that write names in the root. The first has made `old`, and has the record that removes it.
fn sharing() -> (Rig, [usize; 2], Record) {
    let mut rig = Rig::new();
    let [remover, asker] = [rig.join(), rig.join()];
    rig.take_root(remover);
    let target = Target { ino: rig.create(remover, "old"), kind: Kind::File };
    let narrow = Record::Narrow { dir: Ino::ROOT, ctime: Timestamp(0) };
    let others = NameRange { end: place(Ino::ROOT, "o").name, ..NameRange::all() };
    rig.stream(remover, vec![narrow, release(Span::Names(others))]);
    assert!(matches!(
        rig.ask(asker, Ino::ROOT, change("a")),
        Some(Reply::Answer { answer: Answer::Granted(_), .. })
    ));
    // With a third writer, nobody is given the whole directory.
    let third = rig.join();
    rig.ask(third, Ino::ROOT, change("c"));
    let (place, removed) = (place(Ino::ROOT, "old"), Removal { target, retained: false });
    (rig, [remover, asker], Record::Change(Change::Unlink { place, removed, time: Timestamp(0) }))
}

fn release(span: Span) -> Record {
    Record::Release { ino: Ino::ROOT, span }
}

/// Has one entry applied with all of the `requests`. Returns the next, which has the verdict.
fn apply_unchecked(rig: &mut Rig, client: usize, requests: Vec<Request>) -> Vec<u8> {
    for request in requests {
        rig.shard.on_request(rig.now, ConnId(client as u64), Principal(client as u128), request);
    }
    rig.entries_at_a_time = 1;
    rig.commit();
    rig.entries_at_a_time = 0;
    rig.shard.propose(rig.now).unwrap()
}

/// Returns the first reply that needs no further entry.
fn ask_at_once(rig: &mut Rig, asker: usize, name: &str) -> Option<Reply> {
    rig.ask(asker, Ino::ROOT, change(name));
    assert_eq!(rig.shard.propose(rig.now), None, "the grant is not an early one");
    rig.commit();
    rig.replies(asker).first().cloned()
}

fn batch(rig: &Rig, client: usize, records: &[Record]) -> Request {
    Request::for_batch(rig.next_batch(client), records)
}

fn assert_waits_for_the_verdict(rig: &mut Rig, asker: usize, name: &str, verdict: &[u8]) {
    assert_eq!(ask_at_once(rig, asker, name), None);
    rig.shard.apply(rig.now, verdict).unwrap();
    rig.commit();
    assert!(is_early(rig.replies(asker).last().cloned()), "{:?}", rig.replies(asker));
}

#[test]
fn a_name_that_no_unchecked_batch_can_have_changed_waits_for_no_verdict() {
    let (mut rig, [remover, asker], unlink) = sharing();
    let removal = batch(&rig, remover, &[unlink, release(stem("old"))]);
    let verdict = apply_unchecked(&mut rig, remover, vec![removal]);
    assert!(is_early(ask_at_once(&mut rig, asker, "b")));
    assert_waits_for_the_verdict(&mut rig, asker, "old", &verdict);
}

#[test]
fn a_removed_name_waits_for_the_verdict_however_its_right_has_ended() {
    for way in ["all released", "handed back", "goodbye"] {
        let (mut rig, [remover, asker], unlink) = sharing();
        let (after, session) = (rig.next_batch(remover), rig.session(remover));
        let Request::Batch(handback) = Request::for_batch(Seq(1), &[release(stem("old"))]) else { panic!() };
        let requests = match way {
            "all released" => vec![batch(&rig, remover, &[unlink, release(Span::Whole)])],
            "handed back" => {
                vec![batch(&rig, remover, &[unlink]), Request::Handback(Handback { after, batch: handback })]
            }
            _ => vec![batch(&rig, remover, &[unlink]), Request::Goodbye { session, unused: Vec::new() }],
        };
        let verdict = apply_unchecked(&mut rig, remover, requests);
        assert_waits_for_the_verdict(&mut rig, asker, "old", &verdict);
    }
}

#[test]
fn the_end_of_a_session_whose_batches_are_checked_holds_up_no_name() {
    let (mut rig, [remover, asker], unlink) = sharing();
    let leaver = rig.join();
    let (session, removal) = (rig.session(leaver), batch(&rig, remover, &[unlink]));
    rig.shard.on_request(rig.now, ConnId(remover as u64), Principal(remover as u128), removal);
    apply_unchecked(&mut rig, leaver, vec![Request::Goodbye { session, unused: Vec::new() }]);
    assert!(rig.shard.sessions().iter().all(|it| it.id != session));
    assert!(is_early(ask_at_once(&mut rig, asker, "b")));
}

/// Its answer would confirm that batch.
#[test]
fn a_name_waits_for_the_verdict_on_its_askers_own_batch() {
    let (mut rig, [_, asker], _) = sharing();
    let own = batch(&rig, asker, &[]);
    let verdict = apply_unchecked(&mut rig, asker, vec![own]);
    assert_waits_for_the_verdict(&mut rig, asker, "b", &verdict);
}

/// The grant has the directory's permissions, its quota, and whether it is claimed or sealed.
#[test]
fn a_name_waits_for_the_verdict_on_a_batch_of_one_that_held_its_whole_directory() {
    let mut rig = Rig::new();
    let [owner, asker] = [rig.join(), rig.join()];
    rig.take_root(owner);
    let narrow = Record::Narrow { dir: Ino::ROOT, ctime: Timestamp(0) };
    let own = batch(&rig, owner, &[narrow, release(stem("a"))]);
    let verdict = apply_unchecked(&mut rig, owner, vec![own]);
    rig.ask(asker, Ino::ROOT, change("a"));
    let grant = rig.shard.propose(rig.now).expect("a first name is logged, behind the verdict");
    rig.commit();
    assert_eq!(rig.replies(asker), []);
    [verdict, grant].iter().for_each(|entry| rig.shard.apply(rig.now, entry).unwrap());
    rig.commit();
    assert!(matches!(rig.replies(asker), [Reply::Answer { answer: Answer::Granted(_), .. }]));
}
