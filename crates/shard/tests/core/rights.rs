//! Each record is checked against the rights as they stand at that record.

use deputy_proto::{
    Change, Ino, Intent, Kind, Mode, Name, NameRange, Place, Record, Refusal, Reply, Span, Target, Timestamp,
};

use crate::rig::Rig;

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
