//! Verdicts that no later entry has checked yet.

use deputy_proto::{
    Answer, Batch, Ino, Instant, Intent, PackId, Query, QueryId, Record, Reply, Request, Seq, ShardId, encode,
};
use deputy_shard::{Shard, Survey};

use crate::rig::{Rig, SECOND, config};

#[test]
fn a_replica_says_what_it_has_refused_until_the_next_entry() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    rig.create(client, "accepted");
    rig.stream(client, vec![Record::Pin { ino: Ino(u64::MAX), mode: Default::default() }]);
    assert_eq!(rig.shard.unchecked_refusal(), None, "the leader's verdicts are the standard");
    let refusal = rig.log.len() - 1;
    rig.join();

    let mut replica = Shard::new(config(5 * SECOND));
    for (index, entry) in rig.log.iter().enumerate() {
        replica.apply(Instant::default(), entry).unwrap();
        assert_eq!(replica.unchecked_refusal().is_some(), index == refusal);
    }
}

/// A replica that starts from a checkpoint knows of no refusal, so none may be saved before this.
#[test]
fn a_snapshot_is_checked_by_the_next_entry_though_that_has_a_refusal_too() {
    let mut rig = Rig::new();
    let clients = [rig.join(), rig.join()];
    let joined = rig.log.len();
    for client in clients {
        rig.stream(client, vec![Record::Pin { ino: Ino(u64::MAX), mode: Default::default() }]);
    }
    let mut replica = Shard::new(config(5 * SECOND));
    rig.log[..=joined].iter().for_each(|entry| replica.apply(Instant::default(), entry).unwrap());
    let snapshot = replica.snapshot();
    assert!(replica.unchecked_refusal().is_some() && !replica.has_checked(&snapshot));
    replica.apply(Instant::default(), &rig.log[joined + 1]).unwrap();
    assert!(replica.unchecked_refusal().is_some() && replica.has_checked(&snapshot));
}

/// The other replicas may yet refuse it, and then need the bytes of what it removes.
#[test]
fn the_collector_goes_by_no_batch_whose_verdict_is_not_logged() {
    let mut rig = Rig::new();
    let client = rig.join();
    let pack = PackId { shard: ShardId(0), session: rig.shard.sessions()[0].id, batch: Seq(1) };
    assert!(await_survey(&mut rig).may_yet_claim(pack));
    rig.entries_at_a_time = 1;
    assert_eq!(rig.stream(client, Vec::new()), None);
    assert!(rig.shard.checked_survey().is_none_or(|survey| survey.may_yet_claim(pack)));
    assert!(!await_survey(&mut rig).may_yet_claim(pack));
}

/// It may take one more entry.
fn await_survey(rig: &mut Rig) -> Survey {
    rig.shard.checked_survey().unwrap_or_else(|| {
        rig.commit();
        rig.shard.checked_survey().unwrap()
    })
}

#[test]
fn a_run_of_batches_keeps_no_survey_waiting_and_an_idle_shard_logs_nothing_for_one() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.entries_at_a_time = 1;
    rig.stream(client, Vec::new());
    assert!(rig.shard.checked_survey().is_none());
    let records = encode(&Vec::<Record>::new()).into();
    rig.send(client, Request::Batch(Batch { seq: Seq(2), records }));
    assert!(rig.shard.checked_survey().is_some());
    await_survey(&mut rig);
    assert!(rig.shard.checked_survey().is_some() && rig.shard.propose(rig.now).is_none());
}

/// The changes that the first had are in no other.
#[test]
fn a_survey_that_a_deposed_leader_held_is_followed_by_a_whole_one() {
    let mut rig = Rig::new();
    let client = rig.join();
    assert!(await_survey(&mut rig).is_whole() && !await_survey(&mut rig).is_whole());
    rig.entries_at_a_time = 1;
    rig.stream(client, Vec::new());
    assert!(rig.shard.checked_survey().is_none());
    rig.shard.lead(rig.now, 0);
    assert!(await_survey(&mut rig).is_whole());
}

#[test]
fn a_replica_whose_changes_leave_other_attributes_stops() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    let (mut snapshot, applied) = (rig.shard.snapshot(), rig.log.len());
    snapshot.namespace_mut().date_root(deputy_proto::Timestamp(1));
    let mut replica = Shard::restore(config(5 * SECOND), snapshot);
    rig.create(client, "accepted by both");
    let outcome = rig.log[applied..].iter().try_for_each(|entry| replica.apply(Instant::default(), entry));
    assert!(matches!(outcome, Err(deputy_shard::ApplyError::Diverged(_))), "{outcome:?}");
}

#[test]
#[should_panic(expected = "limit: a leader answers from damaged memory")]
fn a_leader_whose_memory_is_damaged_gives_no_wrong_answer_before_the_next_comparison() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    rig.create(client, "saved");
    rig.leave(client);
    let mut damaged = rig.shard.snapshot();
    let ino = damaged.namespace().get(Ino::ROOT).unwrap().dir().unwrap().entries.get(b"saved").unwrap().ino;
    damaged.namespace_mut().remove(ino);
    rig.shard = Shard::restore(config(5 * SECOND), damaged);
    rig.shard.lead(Instant::default(), 0);

    let (reader, (also, prefetch, call_age)) = (rig.join(), Default::default());
    let query = Query::Right { ino, intent: Intent::Stat, also, prefetch, call_age };
    let reply = rig.send(reader, Request::Query { id: QueryId(0), query });
    assert!(
        !matches!(reply, Some(Reply::Answer { answer: Answer::Gone, .. })),
        "limit: a leader answers from damaged memory"
    );
}
