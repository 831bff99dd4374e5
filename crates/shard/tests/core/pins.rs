//! The modes in which sessions have a file open.

use deputy_proto::{
    Answer, Intent, Mode, OpenMode, Query, QueryId, Record, Refusal, Reply, Request, Seq, Span,
};

use crate::rig::{Rig, SECOND, config};

#[test]
fn a_pin_outlives_its_right_and_a_checkpoint_and_can_then_only_shrink() {
    let mut rig = Rig::new();
    let (holder, other) = (rig.join(), rig.join());
    rig.take_root(holder);
    let ino = rig.create(holder, "f");
    let pin = |mode| Record::Pin { ino, mode };
    let elsewhere = |rig: &mut Rig| match rig.ask(other, ino, Intent::Whole(Mode::Read)) {
        Some(Reply::Answer { answer: Answer::Granted(grants), .. }) => grants[0].open_elsewhere,
        reply => panic!("{reply:?}"),
    };

    rig.stream(holder, vec![pin(OpenMode::MAP_WRITE), Record::Release { ino, span: Span::Whole }]);
    rig.restart(config(5 * SECOND));
    [holder, other].into_iter().for_each(|client| rig.greet(client));
    assert_eq!(elsewhere(&mut rig), OpenMode::MAP_WRITE);

    rig.stream(holder, vec![pin(OpenMode::MAP_READ)]);
    assert_eq!(elsewhere(&mut rig), OpenMode::MAP_READ);

    let reply = rig.stream(holder, vec![pin(OpenMode::EXECUTE)]);
    assert!(matches!(reply, Some(Reply::Refused(Refusal::Overstepped(_)))), "{reply:?}");
    assert_eq!(elsewhere(&mut rig), OpenMode::READ);
}

/// Seed 1161005223 at bdf1f425. No tick comes between the end of its watch and the next.
#[test]
fn a_watcher_that_has_missed_a_size_is_told_later_ones_though_the_file_was_closed_as_it_greeted() {
    let mut rig = Rig::new();
    let (watcher, writer) = (rig.join(), rig.join());
    rig.take_root(watcher);
    let ino = rig.create(watcher, "f");
    let watch = vec![Record::Pin { ino, mode: OpenMode::READ }, Record::Watch { ino, is_watching: true }];
    let is_told = |rig: &mut Rig, id| {
        let before = rig.replies(watcher).len();
        rig.send(writer, Request::Query { id: QueryId(id), query: Query::Announce { ino, after: Seq(0) } });
        rig.replies(watcher)[before..].iter().any(|reply| matches!(reply, Reply::Resize { .. }))
    };
    rig.stream(watcher, watch.clone());
    assert!(is_told(&mut rig, 1));
    rig.wait(3 * SECOND, &[watcher, writer]);

    rig.stream(watcher, vec![Record::Unpin { ino }]);
    rig.greet(watcher);
    rig.stream(watcher, watch);
    assert!(is_told(&mut rig, 2));
}
