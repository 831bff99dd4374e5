//! Handing a pack to a leader.

use std::sync::mpsc::channel;

use deputy_proto::{RELAY_PART_BYTES, ShardId};

use crate::site::{SHARD, Site, eventually, pack, start_upload, wait};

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
