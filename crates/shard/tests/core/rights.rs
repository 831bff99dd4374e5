//! Each record is checked against the rights as they stand at that record.

use deputy_proto::{
    Answer, Change, Ino, Intent, Kind, Mode, Name, NameRange, Place, Query, QueryId, Record, Refusal, Reply,
    Request, Span, Target, Timestamp,
};

use crate::rig::{Rig, SECOND, config};

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn own_prefix() -> NameRange {
    NameRange::sharing_prefix(&name("a-"), 2)
}

/// Whether a client that holds only its own prefix may link a file as `a-1`, do `between`, and link it as `second`.
fn may_link(between: Option<Record>, second: &str) -> bool {
    let mut rig = Rig::new();
    let [client, other] = [rig.join(), rig.join()];
    rig.take_root(client);
    let target = Target { ino: rig.create(client, "file"), kind: Kind::File };
    // Taking a name from a whole writer splits the directory.
    rig.ask(other, Ino::ROOT, Intent::Change { name: name("z"), range: NameRange::only(&name("z")) });
    rig.stream(client, vec![Record::Release { ino: Ino::ROOT, span: Span::Whole }]);
    rig.stream(other, vec![Record::Release { ino: Ino::ROOT, span: Span::Whole }]);
    rig.ask(client, Ino::ROOT, Intent::Change { name: name("a-1"), range: own_prefix() });
    rig.ask(client, target.ino, Intent::Whole(Mode::Write));

    let link = |text| {
        let place = Place { dir: Ino::ROOT, name: name(text) };
        Record::Change(Change::Link { place, target, time: Timestamp::default() })
    };
    match rig.stream(client, [link("a-1")].into_iter().chain(between).chain([link(second)]).collect()) {
        Some(Reply::Saved { .. }) => true,
        Some(Reply::Refused(Refusal::Overstepped(_))) => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_range_that_covered_one_record_covers_no_other_name_and_nothing_after_its_release() {
    assert!(may_link(None, "a-2"));
    assert!(!may_link(None, "b-1"));
    assert!(!may_link(Some(Record::Release { ino: Ino::ROOT, span: Span::Names(own_prefix()) }), "a-2"));
}

#[test]
fn an_older_call_jumps_the_queue_but_only_so_far() {
    for (queued_later_by, jumps) in [(SECOND / 20, true), (SECOND / 4, false)] {
        let mut rig = Rig::new();
        let mut config = config(5 * SECOND);
        config.policy.max_call_age = SECOND / 10;
        rig.wait(SECOND, &[]);
        rig.restart(config);
        let [holder, first, liar] = [rig.join(), rig.join(), rig.join()];
        rig.take_root(holder);
        rig.take_root(first);
        rig.wait(queued_later_by, &[]);
        let (intent, call_age) = (Intent::Whole(Mode::Write), 1000 * SECOND);
        let query = Query::Right { ino: Ino::ROOT, intent, also: Vec::new(), prefetch: 0, call_age };
        rig.send(liar, Request::Query { id: QueryId(0), query });
        rig.leave(holder);
        let is_granted = |client| {
            rig.replies(client)
                .iter()
                .any(|it| matches!(it, Reply::Answer { answer: Answer::Granted(_), .. }))
        };
        assert_eq!([first, liar].map(is_granted), [!jumps, jumps]);
    }
}

#[test]
fn a_glimpse_does_not_tell_a_directorys_own_writer_that_its_times_are_settled() {
    let mut rig = Rig::new();
    let (writer, rival) = (rig.join(), rig.join());
    rig.take_root(writer);
    rig.ask(rival, Ino::ROOT, Intent::Whole(Mode::Write));
    let (intent, call_age) = (Intent::Stat, SECOND / 2);
    let query = Query::Right { ino: Ino::ROOT, intent, also: Vec::new(), prefetch: 0, call_age };
    match rig.send(writer, Request::Query { id: QueryId(1), query }) {
        Some(Reply::Answer { answer: Answer::Glimpse(glimpse), .. }) => assert!(glimpse.is_changing),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_lookup_that_never_gets_to_write_leaves_a_directory_its_true_times() {
    let mut config = config(5 * SECOND);
    config.policy.max_entries_unasked = 0;
    let mut rig = Rig::with(config);
    let [writer, looker, reader] = [(); 3].map(|()| rig.join());
    rig.take_root(writer);
    rig.create(writer, "file");
    let name = crate::rig::place(Ino::ROOT, "absent").name;
    let creating = Some(NameRange::only(&name));
    assert_eq!(
        rig.ask(looker, Ino::ROOT, Intent::Lookup { name, creating, opening: true, taking: false }),
        None
    );
    rig.leave(looker);
    rig.leave(writer);
    let reply = rig.ask(reader, Ino::ROOT, Intent::Stat);
    assert!(
        matches!(&reply, Some(Reply::Answer { answer: Answer::Glimpse(it), .. }) if !it.is_changing),
        "{reply:?}"
    );
}
