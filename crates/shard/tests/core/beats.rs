//! A shard that serves a crowd, and so gathers the replies of each round.

use deputy_proto::{Principal, Query, QueryId, Reply, Request};
use deputy_shard::{ConnId, Output};

use crate::rig::{Rig, SECOND, TICK, config};

#[test]
fn the_replies_of_a_round_leave_though_a_transfer_of_leadership_has_begun_meanwhile() {
    let mut config = config(5 * SECOND);
    config.policy.crowd = 1;
    let mut rig = Rig::with(config);
    let client = rig.join();
    while rig.shard.beat().is_zero() {
        rig.numbers(client);
        rig.wait(TICK, &[]);
    }
    let (now, shard) = (rig.now, &mut rig.shard);
    let query = Request::Query { id: QueryId(0), query: Query::Numbers { ranges: 1 } };
    shard.on_request(now, ConnId(0), Principal(0), query);
    let entry = shard.propose(now).unwrap();

    // It is asked for no further proposal until the transfer has failed.
    shard.apply(now, &entry).unwrap();
    assert!(shard.poll_output().is_none());
    shard.tick(now + TICK);
    let output = shard.poll_output();
    assert!(matches!(output, Some(Output::Reply { reply: Reply::Answer { .. }, .. })), "{output:?}");
}
