//! A shard that serves a crowd, and so gathers the replies of each round.

use deputy_proto::{Answer, Ino, Intent, Mode, Principal, Query, QueryId, Reply, Request};
use deputy_shard::{ConnId, Output, Shard};

use crate::rig::{Rig, SECOND, TICK, config};

/// It has one client.
fn with_a_beat() -> Rig {
    let mut config = config(5 * SECOND);
    config.policy.crowd = 1;
    let mut rig = Rig::with(config);
    let client = rig.join();
    while rig.shard.beat().is_zero() {
        rig.numbers(client);
        rig.wait(TICK, &[]);
    }
    rig
}

#[test]
fn grants_between_beats_take_four_extra_entries_and_leave_at_once() {
    let mut rig = with_a_beat();
    let readers = [(); 5].map(|()| rig.join() as u64);
    let (now, shard) = (rig.now, &mut rig.shard);
    let ask = |shard: &mut Shard, client: u64, query| {
        shard.on_request(
            now,
            ConnId(client),
            Principal(client.into()),
            Request::Query { id: QueryId(0), query },
        );
        shard.propose(now)
    };
    let (ino, intent) = (Ino::ROOT, Intent::Whole(Mode::Read));
    let read = Query::Right { ino, intent, also: Vec::new(), prefetch: 0, call_age: Default::default() };
    shard.set_between_beats(true);
    let extras = readers.map(|reader| ask(shard, reader, read.clone()));
    assert_eq!(extras.each_ref().map(Option::is_some), [true, true, true, true, false]);

    shard.set_between_beats(false);
    let rounds = [(); 5].map(|()| ask(shard, 0, Query::Numbers { ranges: 1 }).is_some());
    assert_eq!(rounds, [true, true, true, true, false]);

    shard.apply(now, extras[0].as_ref().unwrap()).unwrap();
    let Some(Output::Reply { conn, reply: Reply::Answer { answer: Answer::Granted(_), .. } }) =
        shard.poll_output()
    else {
        panic!("the grant waits for the end of the round")
    };
    assert_eq!(conn, ConnId(readers[0]));
    assert!(shard.propose(now).is_none(), "an extra entry has made room for a round");
}

#[test]
fn the_replies_of_a_round_leave_though_a_transfer_of_leadership_has_begun_meanwhile() {
    let mut rig = with_a_beat();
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
