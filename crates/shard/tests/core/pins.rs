//! The modes in which sessions have a file open.

use deputy_proto::{Answer, Intent, Mode, OpenMode, Record, Refusal, Reply, Span};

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
