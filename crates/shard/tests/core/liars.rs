//! No client's word is taken for what is on another shard.

use deputy_namespace::portion;
use deputy_proto::{
    Attr, Batch, Change, Handback, Ino, Intent, Kind, Mode, Note, Record, Removal, Reply, Request, Seq,
    ShardId, Target, Timestamp, TxnId, encode,
};
use deputy_shard::Config;

use crate::rig::{Rig, SECOND, TICK, config, create, place};

const TIME: Timestamp = Timestamp(7);
/// The first holds every directory.
const CLIENTS: [usize; 2] = [0, 1];

struct Pair([Rig; 2]);

fn dir(ino: Ino) -> Target {
    Target { ino, kind: Kind::Dir }
}

impl Pair {
    fn new() -> Pair {
        let mut pair = Pair([0, 1].map(|id| Rig::with(Config { id: ShardId(id), ..config(5 * SECOND) })));
        for rig in &mut pair.0 {
            rig.notes_on_their_way = Some(Vec::new());
            assert_eq!([rig.join(), rig.join()], CLIENTS);
        }
        pair.0[0].take_root(0);
        pair
    }

    fn pass_notes(&mut self) {
        while let Some(from) = (0..2).find(|&it| self.0[it].notes_on_their_way != Some(Vec::new())) {
            self.pass_notes_from(from);
        }
    }

    fn pass_notes_from(&mut self, from: usize) {
        for (to, note) in self.0[from].notes_on_their_way.replace(Vec::new()).unwrap() {
            let rig = &mut self.0[usize::from(to.0)];
            rig.shard.on_note(rig.now, ShardId(from as u16), note);
            rig.commit();
        }
    }

    fn wait(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.0.iter_mut().for_each(|rig| rig.wait(TICK, &[]));
            self.pass_notes();
        }
    }

    fn home(&self, ino: Ino) -> usize {
        self.0.iter().position(|it| it.shard.namespace().get(ino).is_some()).unwrap()
    }

    fn parent(&self, ino: Ino) -> Ino {
        self.0[self.home(ino)].shard.namespace().get(ino).unwrap().dir().unwrap().parent
    }

    fn has_entry(&self, dir: Ino, name: &str) -> bool {
        let inode = self.0[self.home(dir)].shard.namespace().get(dir).unwrap();
        inode.dir().unwrap().entries.get(name.as_bytes()).is_some()
    }

    fn evictions(&self) -> [u64; 2] {
        self.0.each_ref().map(|it| it.shard.status().evictions)
    }

    /// Makes `parent/name`, and relocates it if that is not on `shard`.
    fn mkdir(&mut self, parent: Ino, name: &str, shard: usize) -> Ino {
        let origin = self.home(parent);
        let ino = self.0[origin].numbers(0).start;
        self.0[origin].stream(0, vec![create(place(parent, name), dir(ino))]);
        if origin != shard {
            self.transact(0, origin, &[self.relocation(ino, parent)]);
        }
        assert_eq!(self.home(ino), shard);
        ino
    }

    /// A chain of directories down from the root, with one on each of these `shards`. The first has this `name`, and the others are `d`.
    fn chain(&mut self, name: &str, shards: &[usize]) -> Vec<Ino> {
        let mut chain = vec![self.mkdir(Ino::ROOT, name, shards[0])];
        shards[1..].iter().for_each(|&shard| chain.push(self.mkdir(chain[chain.len() - 1], "d", shard)));
        chain
    }

    fn relocation(&self, dir: Ino, parent: Ino) -> Change {
        let origin = self.home(dir);
        let attr = Attr { nlink: 2, ..self.0[origin].shard.namespace().get(dir).unwrap().attr };
        let (xattrs, entries) = Default::default();
        Change::Relocate { dir, home: ShardId(1 - origin as u16), parent, attr, xattrs, entries }
    }

    /// It keeps its `name`.
    fn moving(&self, ino: Ino, name: &str, to: Ino) -> Change {
        let (from, to) = (place(self.parent(ino), name), place(to, name));
        Change::Rename { from, to, target: dir(ino), replaced: None, time: TIME }
    }

    fn parts(&self, shard: usize, changes: &[Change]) -> Vec<Record> {
        let tree = self.0[shard].shard.namespace();
        changes
            .iter()
            .map(|it| Record::Part(it.clone(), portion(it, |effect| tree.concerns(effect))))
            .collect()
    }

    fn prepare(&mut self, client: usize, shard: usize, changes: &[Change]) {
        let other = &self.0[1 - shard];
        let (session, batch) = (other.session(client), other.next_batch(client));
        let txn = TxnId { coordinator: ShardId(1 - shard as u16), session, batch };
        let records = [self.parts(shard, changes), vec![Record::Prepare { txn }]].concat();
        let reply = self.0[shard].stream(client, records);
        assert!(matches!(reply, Some(Reply::Prepared { .. })), "{reply:?}");
    }

    fn commit(&mut self, client: usize, shard: usize, changes: &[Change]) {
        let commit = Record::Commit { participants: vec![ShardId(1 - shard as u16)] };
        let records = [self.parts(shard, changes), vec![commit]].concat();
        self.0[shard].stream(client, records);
    }

    fn transact(&mut self, client: usize, coordinator: usize, changes: &[Change]) {
        self.prepare(client, 1 - coordinator, changes);
        self.commit(client, coordinator, changes);
        self.pass_notes();
    }

    /// From the first client to the second.
    fn hand_over(&mut self, inos: &[Ino]) {
        for &ino in inos {
            let rig = &mut self.0[self.home(ino)];
            rig.stream(0, vec![Record::Release { ino, span: deputy_proto::Span::Whole }]);
            rig.ask(1, ino, Intent::Whole(Mode::Write));
        }
    }
}

/// Tries to move the first of a chain into its last, with each shard as the coordinator.
fn assert_no_cycle_along(shards: &[usize]) {
    for coordinator in 0..2 {
        let mut pair = Pair::new();
        let chain = pair.chain("a", shards);
        pair.transact(0, coordinator, &[pair.moving(chain[0], "a", chain[chain.len() - 1])]);
        assert_eq!((pair.parent(chain[0]), pair.evictions()[coordinator]), (Ino::ROOT, 1));
    }
}

#[test]
fn a_move_into_a_child_on_another_shard_makes_no_cycle() {
    assert_no_cycle_along(&[0, 1]);
}

#[test]
fn a_move_into_a_grandchild_on_another_shard_makes_no_cycle() {
    assert_no_cycle_along(&[0, 1, 1]);
    assert_no_cycle_along(&[0, 1, 1, 0, 0, 1, 1]);
}

#[test]
fn a_move_within_one_shard_makes_no_cycle_through_another() {
    for is_disguised in [false, true] {
        let mut pair = Pair::new();
        let chain = pair.chain("a", &[0, 1, 0]);
        let records = vec![Record::Change(pair.moving(chain[0], "a", chain[2]))];
        let batch = Batch { seq: pair.0[0].next_batch(0), records: encode(&records).into() };
        pair.0[0].send(0, if is_disguised { Request::Batch(batch) } else { Request::BatchToVet(batch) });
        pair.pass_notes();
        assert_eq!((pair.parent(chain[0]), pair.evictions()), (Ino::ROOT, [1, 0]));
    }
}

#[test]
fn two_moves_on_different_shards_make_no_cycle_between_them() {
    let mut pair = Pair::new();
    let (a, b) = (pair.chain("a", &[0, 0, 1]), pair.chain("b", &[1, 1, 0]));
    let moves = [pair.moving(a[1], "d", b[2]), pair.moving(b[1], "d", a[2])];
    for (shard, change) in moves.into_iter().enumerate() {
        pair.0[shard].stream(0, vec![Record::Change(change)]);
    }
    pair.wait(20);
    assert!(pair.parent(a[1]) == a[0] || pair.parent(b[1]) == b[0]);
}

#[test]
fn a_move_makes_no_cycle_with_one_that_has_committed_and_is_still_prepared() {
    let mut pair = Pair::new();
    let (a, b) = (pair.chain("a", &[1, 1, 0]), pair.chain("b", &[0, 0, 0]));
    pair.hand_over(&[b[0], b[1], a[2]]);
    let first = [pair.moving(a[1], "d", b[2])];
    pair.prepare(0, 1, &first);
    pair.commit(0, 0, &first);
    let second = Record::Change(pair.moving(b[1], "d", a[2]));
    let mut is_sent = false;
    for _ in 0..10 {
        for (from, to) in [(0, 1), (1, 0)] {
            for (_, note) in pair.0[from].notes_on_their_way.replace(Vec::new()).unwrap() {
                match note {
                    Note::Decided { .. } if is_sent => {}
                    Note::Decided { .. } => is_sent = pair.0[0].stream(1, vec![second.clone()]).is_none(),
                    note => pair.0[to].shard.on_note(Default::default(), ShardId(from as u16), note),
                }
                pair.0[to].commit();
            }
        }
    }
    pair.wait(20);
    assert_eq!((is_sent, pair.parent(a[1]), pair.parent(b[1])), (true, b[2], b[0]));
}

/// A silent client loses its anchors, and a busy one gives them up without waiting for its move to be saved.
#[test]
fn an_honest_move_is_taken_though_its_ancestors_have_been_moved_since() {
    let mut pair = Pair::new();
    let (a, b, c) = (pair.chain("a", &[0, 0]), pair.chain("b", &[1, 1, 1]), pair.chain("c", &[0, 1]));
    let late = [pair.moving(a[1], "d", b[2])];
    pair.hand_over(&[b[0], b[1], c[1]]);
    pair.0[1].stream(1, vec![Record::Change(pair.moving(b[1], "d", c[1]))]);
    pair.pass_notes();
    pair.transact(0, 0, &late);
    assert_eq!((pair.parent(a[1]), pair.parent(b[1]), pair.evictions()), (b[2], c[1], [0, 0]));
}

#[test]
fn one_transaction_may_turn_a_parent_and_its_child_round() {
    let mut pair = Pair::new();
    let a = pair.chain("a", &[0, 1]);
    pair.transact(0, 1, &[pair.moving(a[1], "d", Ino::ROOT), pair.moving(a[0], "a", a[1])]);
    assert_eq!((pair.parent(a[0]), pair.parent(a[1]), pair.evictions()), (a[1], Ino::ROOT, [0, 0]));
}

#[test]
fn two_batches_that_each_turn_a_pair_round_and_move_a_directory_below_the_others_are_both_taken() {
    let mut pair = Pair::new();
    let chains =
        [("a", [0, 0, 0, 1, 1]), ("b", [1, 1, 1, 0, 0])].map(|(name, shards)| pair.chain(name, &shards));
    let spares = [("x", [0, 0]), ("y", [1, 1])].map(|(name, shards)| pair.chain(name, &shards));
    for shard in 0..2 {
        let (own, other) = (&chains[shard], &chains[1 - shard]);
        let turn = |ino, to| {
            let (from, to) = (place(pair.parent(ino), "d"), place(to, "turned"));
            Change::Rename { from, to, target: dir(ino), replaced: None, time: TIME }
        };
        let changes =
            [turn(own[2], own[0]), turn(own[1], own[2]), pair.moving(spares[shard][1], "d", other[4])];
        pair.0[shard].stream(0, changes.map(Record::Change).into());
    }
    pair.pass_notes();
    assert_eq!(spares.map(|it| pair.parent(it[1])), [chains[1][4], chains[0][4]]);
    assert_eq!(pair.evictions(), [0, 0]);
}

#[test]
fn of_two_moves_that_would_make_a_cycle_together_one_is_taken() {
    let mut pair = Pair::new();
    let (a, b) = (pair.chain("a", &[0, 0, 1, 1]), pair.chain("b", &[1, 1, 0, 0]));
    let moves = [pair.moving(a[1], "d", b[3]), pair.moving(b[1], "d", a[3])];
    for (shard, change) in moves.into_iter().enumerate() {
        pair.0[shard].stream(0, vec![Record::Change(change)]);
    }
    pair.wait(30);
    assert_ne!(pair.parent(a[1]) == a[0], pair.parent(b[1]) == b[0]);
}

#[test]
fn a_move_is_taken_though_the_last_one_that_makes_it_possible_is_still_prepared() {
    let mut pair = Pair::new();
    let (a, b) = (pair.chain("a", &[0, 0, 1]), pair.chain("b", &[0]));
    let inner = pair.mkdir(a[2], "inner", 0);
    let out = [pair.moving(a[2], "d", b[0])];
    pair.prepare(0, 1, &out);
    pair.commit(0, 0, &out);
    let is_decision = |(_, note): &(ShardId, Note)| matches!(note, Note::Decided { .. });
    while !pair.0[0].notes_on_their_way.iter().flatten().any(is_decision) {
        [0, 1].into_iter().for_each(|from| pair.pass_notes_from(from));
    }
    pair.0[0].notes_on_their_way = Some(Vec::new());
    let change = pair.moving(a[1], "d", inner);
    pair.0[0].stream(0, vec![Record::Change(change)]);
    pair.pass_notes();
    pair.wait(10);
    assert_eq!((pair.parent(a[1]), pair.evictions()), (inner, [0, 0]));
}

#[test]
fn an_honest_move_is_taken_beside_a_prepared_batch_whose_moves_look_like_a_cycle_only_if_mixed() {
    let mut pair = Pair::new();
    let (x, a, z) = (pair.chain("x", &[1, 1, 1, 1]), pair.chain("a", &[1, 1, 1]), pair.chain("z", &[1]));
    pair.hand_over(&[x[2], x[3], a[0], a[1], z[0]]);
    pair.prepare(1, 1, &[pair.moving(x[3], "d", z[0]), pair.moving(a[1], "d", x[3])]);
    pair.0[1].stream(0, vec![Record::Change(pair.moving(x[1], "d", a[2]))]);
    pair.wait(5);
    assert_eq!(pair.0[1].shard.leftovers().prepared, 1);
    assert_eq!((pair.parent(x[1]), pair.evictions()), (a[2], [0, 0]));
}

#[test]
fn a_move_that_keeps_its_way_out_of_the_shard_asks_no_other() {
    let mut pair = Pair::new();
    let a = pair.chain("a", &[0, 1, 1, 1]);
    let other = pair.mkdir(a[1], "other", 1);
    let reply = pair.0[1].stream(0, vec![Record::Change(pair.moving(a[3], "d", other))]);
    assert!(matches!(reply, Some(Reply::Saved { .. })), "{reply:?}");
}

/// `/a/d` is on shard 1, and its name on shard 0.
fn pair_and_removal() -> (Pair, Vec<Ino>, [Change; 1]) {
    let mut pair = Pair::new();
    let a = pair.chain("a", &[0, 1]);
    let removed = Removal { target: dir(a[1]), retained: false };
    (pair, a.clone(), [Change::Unlink { place: place(a[0], "d"), removed, time: TIME }])
}

fn assert_not_removed(pair: &mut Pair, a: &[Ino]) {
    pair.wait(80);
    assert!(pair.has_entry(a[0], "d"));
    assert_eq!(pair.0[1].shard.namespace().get(a[1]).map(|it| it.attr.nlink), Some(2));
}

#[test]
fn an_inode_is_not_removed_without_its_name_on_another_shard() {
    let lies: [fn(&mut Pair, &[Change]); 4] = [
        |pair, removal| {
            let records = pair.parts(1, removal);
            pair.0[1].stream(0, records);
        },
        |pair, removal| pair.commit(0, 1, removal),
        |pair, removal| {
            pair.prepare(0, 0, &[]);
            pair.commit(0, 1, removal);
        },
        |pair, removal| {
            pair.prepare(0, 1, removal);
            pair.commit(0, 0, &[]);
        },
    ];
    for lie in lies {
        let (mut pair, a, removal) = pair_and_removal();
        lie(&mut pair, &removal);
        assert_not_removed(&mut pair, &a);
        assert_eq!(pair.evictions().iter().sum::<u64>(), 1);
    }
}

#[test]
fn a_participant_does_not_take_the_clients_word_for_a_commit() {
    let (mut pair, a, removal) = pair_and_removal();
    let batch = pair.0[1].next_batch(0);
    pair.prepare(0, 1, &removal);
    let finish = Batch { seq: Seq(1), records: encode(&vec![Record::Finish { batch }]).into() };
    pair.0[1].send(0, Request::Handback(Handback { after: Seq(0), batch: finish }));
    assert_not_removed(&mut pair, &a);
}

#[test]
fn a_vote_commits_nothing_once_its_transaction_has_been_aborted() {
    let (mut pair, a, removal) = pair_and_removal();
    pair.prepare(0, 1, &removal);
    pair.0[1].leave(0);
    pair.wait(5);
    let Some(&Reply::Inquiry(inquiry)) = pair.0[0].replies(0).last() else { panic!("it was not asked") };
    let ack = vec![Record::RecallAck { recall: inquiry.id, is_complete: true }];
    let batch = Batch { seq: Seq(1), records: encode(&ack).into() };
    pair.0[0].send(0, Request::Handback(Handback { after: Seq(0), batch }));
    pair.wait(10);
    assert_eq!(pair.0[1].shard.leftovers().prepared, 0);
    pair.commit(0, 0, &removal);
    assert_not_removed(&mut pair, &a);
}

#[test]
fn a_relocation_whose_client_has_left_its_origin_is_dropped_at_its_new_home() {
    let mut pair = Pair::new();
    let a = pair.chain("a", &[0, 0]);
    pair.prepare(0, 1, &[pair.relocation(a[1], a[0])]);
    pair.wait(5);
    assert_eq!(pair.0[1].shard.leftovers().prepared, 1);
    pair.0[0].leave(0);
    pair.wait(5);
    assert_eq!(pair.0[1].shard.leftovers().prepared, 0);
}

#[test]
fn a_relocation_gives_its_directory_no_other_parent() {
    let mut pair = Pair::new();
    let a = pair.chain("a", &[0, 0]);
    pair.transact(0, 0, &[pair.relocation(a[1], Ino::ROOT)]);
    assert_eq!((pair.parent(a[1]), pair.evictions()), (a[0], [1, 0]));
}

#[test]
fn a_commit_goes_through_though_its_vote_and_first_questions_are_lost() {
    let (mut pair, a, removal) = pair_and_removal();
    pair.prepare(0, 1, &removal);
    pair.commit(0, 0, &removal);
    pair.0.iter_mut().for_each(|rig| rig.notes_on_their_way = Some(Vec::new()));
    pair.wait(5);
    assert_eq!((pair.has_entry(a[0], "d"), pair.evictions()), (false, [0, 0]));
}

/// A client can guess the next session's number.
#[test]
fn a_late_vote_commits_nothing_in_a_session_that_began_after_its_abort() {
    let (mut pair, a, removal) = pair_and_removal();
    let session = deputy_proto::SessionId(pair.0[0].session(1).0 + 1);
    let txn = TxnId { coordinator: ShardId(0), session, batch: Seq(1) };
    let records = [pair.parts(1, &removal), vec![Record::Prepare { txn }]].concat();
    pair.0[1].stream(0, records);
    let late = pair.0[1].notes_on_their_way.replace(Vec::new());
    pair.0[1].leave(0);
    pair.wait(10);
    assert_eq!(pair.0[1].shard.leftovers().prepared, 0);

    let liar = pair.0[0].join();
    pair.0[0].stream(0, vec![Record::Release { ino: a[0], span: deputy_proto::Span::Whole }]);
    pair.0[0].ask(liar, a[0], Intent::Whole(Mode::Write));
    pair.0[1].notes_on_their_way = late;
    pair.pass_notes();
    pair.commit(liar, 0, &removal);
    assert_not_removed(&mut pair, &a);
}

/// A holder on a third shard may be waiting for that batch, and would be blamed.
#[test]
fn a_participant_answers_no_ping_while_its_coordinator_is_down() {
    let (mut pair, _, removal) = pair_and_removal();
    pair.prepare(0, 1, &removal);
    let answers = |rig: &mut Rig| {
        rig.shard.on_note(rig.now, ShardId(0), Note::Ping);
        rig.commit();
        let notes = rig.notes_on_their_way.replace(Vec::new()).unwrap();
        notes.iter().any(|(_, note)| matches!(note, Note::Serving { .. }))
    };
    pair.wait(20);
    assert!(answers(&mut pair.0[1]));
    pair.0[1].wait(SECOND, &[]);
    assert!(!answers(&mut pair.0[1]));
}

/// After a bounce, the batches that were on their way come ahead of the one that is sent again.
#[test]
fn a_handback_does_not_pass_its_batch_that_waits_behind_a_later_one() {
    let (mut pair, _, removal) = pair_and_removal();
    let commit = [pair.parts(0, &removal), vec![Record::Commit { participants: vec![ShardId(1)] }]].concat();
    let rig = &mut pair.0[0];
    let resent = rig.next_batch(0);
    rig.send(0, Request::for_batch(resent.next(), &commit));
    rig.send(0, Request::for_batch(resent, &[]));
    let batch = Batch { seq: Seq(1), records: encode(&Vec::<Record>::new()).into() };
    assert_eq!(rig.send(0, Request::Handback(Handback { after: resent, batch })), None);
}
