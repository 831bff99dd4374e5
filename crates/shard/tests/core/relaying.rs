//! Which packs a client may have a server write.

use deputy_proto::{PackId, RelayAnswer, RelayId, RelayOffer, Reply, Request, Seq, ShardId};

use crate::rig::Rig;

#[test]
fn only_a_pack_of_the_senders_own_unsaved_batch_is_relayed() {
    let mut rig = Rig::new();
    let (client, other) = (rig.join(), rig.join());
    rig.take_root(client);
    rig.create(client, "saved");
    let own = PackId { shard: ShardId(0), session: rig.session(client), batch: rig.next_batch(client) };
    let id = RelayId(1);
    let offer = |pack| {
        Request::RelayOffer(RelayOffer { id, pack, bytes: 1, age: None, is_urgent: true, is_first: true })
    };
    let others = [
        PackId { session: rig.session(other), ..own },
        PackId { shard: ShardId(1), ..own },
        PackId { shard: PackId::SHARED, ..own },
        PackId { batch: Seq(1), ..own },
        own.resident(),
    ];
    for pack in others {
        assert_eq!(rig.send(client, offer(pack)), Some(Reply::Relay { id, answer: RelayAnswer::Declined }));
    }
    assert_eq!(rig.relay_offers, 0);
    [own, own.remainder()].into_iter().for_each(|pack| drop(rig.send(client, offer(pack))));
    assert_eq!(rig.relay_offers, 2);
}
