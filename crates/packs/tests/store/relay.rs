//! Handing a pack to a leader.

use std::sync::mpsc::channel;
use std::time::Duration;

use deputy_proto::{RELAY_PART_BYTES, ShardId};

use crate::site::{PATIENCE, SHARD, Site, eventually, pack, start_upload, wait};

#[test]
fn a_relay_starts_again_once_a_new_leader_has_welcomed_its_client_and_heeds_no_answer_of_the_old_one() {
    let (mut site, (send, sent)) = (Site::directory(), channel());
    site.take_away();
    let writer = site.client();
    writer.relay_through(move |part| send.send(part).unwrap());
    let upload = start_upload(&writer, pack(1), RELAY_PART_BYTES as u32 + 1);
    let next_part = |offset: usize| {
        let mut part = None;
        eventually(|| {
            writer.relay(pack(1));
            part = sent.try_recv().ok();
            part.is_some()
        });
        part.filter(|it| it.contents.offset as usize == offset).unwrap().number
    };
    let unanswered = next_part(0);
    writer.on_welcomed(SHARD);
    writer.on_relayed(unanswered, true);
    for offset in [0, RELAY_PART_BYTES] {
        let number = next_part(offset);
        assert_eq!(writer.counters().uploads, 0);
        writer.on_welcomed(ShardId(0));
        writer.on_relayed(number, true);
    }
    wait(upload);
}

/// A mount that lacks the store has so many uploads that its leader has `refused`, as it does a gift whose batch is saved.
/// Returns whether one more is relayed within `patience`.
fn is_relayed_behind(refused: u64, patience: Duration) -> bool {
    let (mut site, (send, sent)) = (Site::directory(), channel());
    site.take_away();
    let writer = site.client();
    writer.relay_through(move |part| send.send(part).unwrap());
    let begin = |number| {
        let upload = start_upload(&writer, pack(number), 10);
        writer.relay(pack(number));
        upload
    };
    for number in 1..=refused {
        begin(number);
        writer.on_relayed(sent.recv_timeout(PATIENCE).unwrap().number, false);
    }
    let upload = begin(refused + 1);
    let Ok(part) = sent.recv_timeout(patience) else { return false };
    writer.on_relayed(part.number, true);
    wait(upload);
    true
}

#[test]
#[should_panic(expected = "known issue: refused gifts keep their turns")]
fn uploads_that_a_leader_has_refused_keep_no_other_from_being_relayed() {
    assert!(is_relayed_behind(47, PATIENCE));
    assert!(is_relayed_behind(48, Duration::from_secs(3)), "known issue: refused gifts keep their turns");
}
