//! What a hostile client can leave behind in the replicated state.

use deputy_proto::{Ino, MAX_NAME_BYTES, Name, NameRange, Need, Record, Refusal, Reply, Span};

use crate::rig::{Rig, SECOND, config};

#[test]
fn a_name_that_only_a_bound_may_be_cannot_spoil_the_checkpoint() {
    let name = NameRange::only(&Name::new(&[b'x'; MAX_NAME_BYTES]).unwrap()).end;
    let range = NameRange { start: name.clone(), end: name.clone() };
    for need in [Need::Change { name: name.clone(), range }, Need::Lookup { name, creating: None }] {
        let mut rig = Rig::new();
        let (holder, hostile, other) = (rig.join(), rig.join(), rig.join());
        // A fight, so that the root goes out name by name.
        rig.take_root(holder);
        rig.take_root(other);
        rig.wait(5 * SECOND, &[hostile, other]);
        rig.stream(other, vec![Record::Release { ino: Ino::ROOT, span: Span::Whole }]);
        let reply = rig.ask(hostile, Ino::ROOT, need);
        rig.restart(config(5 * SECOND));
        assert!(matches!(reply, Some(Reply::Refused(Refusal::Limit(_)))), "{reply:?}");
    }
}
