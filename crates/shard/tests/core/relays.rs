//! What a leader writes to the store for a client.

use deputy_proto::{PackId, RELAY_PART_BYTES, RelayPart, Reply, Request, Resident, Seq, SessionId, ShardId};
use deputy_shard::Headroom;

use crate::rig::{Rig, SECOND};

const PART: u32 = RELAY_PART_BYTES as u32;

/// With the pack of its client's next batch.
fn rig() -> (Rig, PackId) {
    let mut rig = Rig::new();
    rig.join();
    rig.take_root(0);
    rig.create(0, "file");
    let pack = PackId { shard: ShardId(0), session: rig.session(0), batch: rig.next_batch(0) };
    (rig, pack)
}

/// Whether it is taken, if that is said at once.
fn send(rig: &mut Rig, pack: PackId, (offset, len): (u32, u32), pack_bytes: u32) -> Option<bool> {
    let contents = Resident { pack, offset, bytes: vec![1; len as usize].into() };
    match rig.send(0, Request::Relay(RelayPart { number: 7, pack_bytes, contents }.into()))? {
        Reply::Relayed { number: 7, is_taken } => Some(is_taken),
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_last_part_of_a_relayed_pack_gets_the_stores_answer() {
    let (mut rig, pack) = rig();
    for is_taken in [false, true] {
        assert_eq!(send(&mut rig, pack, (0, PART), PART + 9), Some(true));
        assert_eq!(send(&mut rig, pack, (PART, 9), PART + 9), None);
        assert_eq!(send(&mut rig, pack, (0, 9), 9), Some(false), "it is being written");
        assert_eq!(std::mem::take(&mut rig.to_shelve), [(pack, false)]);
        rig.shard.on_shelved(pack, is_taken);
        rig.commit();
        assert_eq!(rig.replies(0).last(), Some(&Reply::Relayed { number: 7, is_taken }));
    }
}

#[test]
fn a_batchs_remainder_and_advances_are_relayed_too() {
    let (mut rig, own) = rig();
    for pack in own.siblings().filter(|it| !it.is_resident()) {
        assert_eq!(send(&mut rig, pack, (0, 9), 9), None, "{pack}");
        assert_eq!(std::mem::take(&mut rig.to_shelve), [(pack, false)]);
        rig.shard.on_shelved(pack, true);
        rig.commit();
    }
}

#[test]
fn no_pack_is_relayed_that_is_anothers_or_is_saved_or_has_a_gap() {
    let (mut rig, own) = rig();
    for pack in [
        PackId { session: SessionId(own.session.0 + 1), ..own },
        PackId { shard: PackId::SHARED, ..own },
        PackId { batch: Seq(own.batch.0 - 1), ..own },
        own.resident(),
    ] {
        assert_eq!(send(&mut rig, pack, (0, 9), 9), Some(false), "{pack}");
    }
    for second in [(2 * PART, 9), (PART, 9), (PART + 1, PART)] {
        assert_eq!(send(&mut rig, own, (0, PART), 2 * PART + 9), Some(true));
        assert_eq!(send(&mut rig, own, second, 2 * PART + 9), Some(false));
    }
    assert_eq!(rig.to_shelve, []);
}

#[test]
fn relayed_packs_have_bounded_room_and_an_abandoned_one_gives_its_share_back() {
    let (mut rig, pack) = rig();
    assert_eq!(send(&mut rig, pack, (0, PART), 30 << 20), Some(true));
    assert_eq!(send(&mut rig, pack.remainder(), (0, PART), 8 << 20), Some(false));
    rig.wait(3 * SECOND, &[]);
    assert_eq!(send(&mut rig, pack.remainder(), (0, PART), 8 << 20), Some(true));
}

#[test]
fn a_small_server_relays_no_more_at_once_than_its_reserve_but_always_one_pack() {
    let (mut rig, pack) = rig();
    rig.shard.set_headroom(Headroom { reserve_bytes: 4 << 20, ..Headroom::UNLIMITED });
    assert_eq!(send(&mut rig, pack, (0, PART), 8 << 20), Some(true));
    assert_eq!(send(&mut rig, pack.remainder(), (0, PART), 8 << 20), Some(false));
    assert_eq!(send(&mut rig, pack, (PART, PART), 8 << 20), Some(true));
}
