//! An index that is asked more than its thread can answer between two ticks.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_index::{Config, Event, Index, IndexJob, Origin, Output, Times};
use deputy_proto::{
    Chunk, ChunkHash, Health, Instant, PackId, PackStamp, RollCall, ShardId, SoundRead, Whereabouts,
};

/// With its own weight, a question then counts for 4,096. So the index holds 256, and answers 32 in a tick.
const HASHES: u32 = 4088;
const STAMP: PackStamp = PackStamp(1);

/// A new leader's index, with one shared pack.
struct Rig {
    index: Index,
    now: Instant,
    pack: PackId,
    hashes: Vec<ChunkHash>,
    calls: Vec<RollCall>,
}

impl Rig {
    fn new(has_been_read: bool) -> Rig {
        let config = Config { grace: Duration::from_secs(180), patience: Duration::from_secs(2) };
        let (now, pack) = (Instant::default(), PackId::shared(1, 0));
        let hashes = Vec::from_iter((0..HASHES).map(|n| ChunkHash::of([&n.to_le_bytes()[..]])));
        let list = (0..).zip(&hashes).map(|(offset, &hash)| Chunk { hash, offset, len: 1 }).collect();
        let mut index = Index::new(Times { serving: now, real: now }, 2, 0, config, [(pack, None)].into());
        let mut outputs = std::iter::from_fn(|| index.poll_output());
        assert!(outputs.any(|it| matches!(it, Output::Job(IndexJob::ReadList(_)))));
        let mut rig = Rig { index, now, pack, hashes, calls: Vec::new() };
        rig.tell(Event::Listed { pack, list: Some(list), stamp: None });
        if has_been_read {
            let reads = [SoundRead { pack, stamp: STAMP, age: Duration::ZERO }];
            rig.tell(Event::Inherited { leader: 2, reads: &reads });
        }
        rig
    }

    /// Returns the number of each question that is answered, and what it is told of its first hash.
    fn tell(&mut self, event: Event<'_>) -> Vec<(u64, Whereabouts)> {
        self.index.handle(Times { serving: self.now, real: self.now }, event);
        let mut answers = Vec::new();
        while let Some(output) = self.index.poll_output() {
            match output {
                Output::Found { origin: Origin::Copy { number, .. }, whereabouts, .. } => {
                    answers.push((number, whereabouts[0]))
                }
                Output::RollCall(call) => self.calls.push(call),
                _ => {}
            }
        }
        answers
    }

    fn ask(&mut self, number: u64, takes_detour: bool) -> Vec<(u64, Whereabouts)> {
        let origin = Origin::Copy { shard: ShardId(1), number, awaited: None, takes_detour };
        let (asker, hashes) = (PackId::shared(number as u32 + 9, 0), self.hashes.clone());
        self.tell(Event::Find { origin, asker, hashes: &hashes })
    }

    fn tick(&mut self) -> Vec<(u64, Whereabouts)> {
        self.now += Duration::from_millis(50);
        self.tell(Event::Tick)
    }

    /// Ends a roll call that has begun after all questions.
    fn end_roll_call(&mut self) -> Vec<(u64, Whereabouts)> {
        (0..10).for_each(|_| assert_eq!(self.tick(), []));
        let number = self.calls.pop().unwrap().number;
        self.tell(Event::Called { number, stamps: Some(vec![Some(STAMP)]) })
    }

    fn shared(&self) -> Whereabouts {
        Whereabouts::Shared { pack: self.pack, offset: 0 }
    }
}

#[test]
fn a_full_roll_call_is_answered_in_order_over_eight_ticks_and_keeps_its_room_until_then() {
    let mut rig = Rig::new(true);
    (0..256).for_each(|number| assert_eq!(rig.ask(number, false), []));
    let mut parts = vec![rig.end_roll_call()];
    (256..288).for_each(|number| assert_eq!(rig.ask(number, false), []));
    assert_eq!(rig.ask(288, false), [(288, Whereabouts::Unread)]);
    parts.extend((0..8).map(|_| rig.tick()));
    assert_eq!(Vec::from_iter(parts.iter().map(Vec::len)), [32, 32, 32, 32, 32, 32, 32, 32, 0]);
    assert_eq!(parts.concat(), Vec::from_iter((0..256).map(|number| (number, rig.shared()))));
}

#[test]
fn questions_that_have_waited_for_a_read_are_answered_over_several_ticks_too() {
    let mut rig = Rig::new(false);
    (0..256).for_each(|number| assert_eq!(rig.ask(number, false), []));
    assert_eq!([rig.end_roll_call(), rig.tick(), rig.tick(), rig.tick()].concat(), []);
    let mut parts = vec![rig.tell(Event::Checked { pack: rig.pack, health: Health::Sound })];
    parts.extend((0..8).map(|_| rig.tick()));
    assert!(parts.iter().all(|part| part.len() <= 32));
    let expected = BTreeSet::from_iter((0..256).map(|number| (number, rig.shared())));
    assert_eq!((parts.concat().len(), BTreeSet::from_iter(parts.concat())), (256, expected));
}

#[test]
fn nobody_is_sent_to_a_pack_that_is_found_damaged_while_the_question_waits_for_a_tick() {
    let mut rig = Rig::new(true);
    (0..64).for_each(|number| assert_eq!(rig.ask(number, false), []));
    assert_eq!(rig.end_roll_call().len(), 32);
    assert_eq!(rig.tell(Event::Checked { pack: rig.pack, health: Health::Damaged(Vec::new()) }), []);
    let rest = rig.tick();
    assert!(rest.len() == 32 && rest.iter().all(|(_, answer)| answer.pack().is_none()), "{rest:?}");
}

#[test]
fn a_question_that_comes_by_two_routes_is_answered_once_unless_its_answer_has_left() {
    let mut rig = Rig::new(true);
    for _ in 0..2 {
        assert_eq!([rig.ask(1, true), rig.ask(2, true), rig.ask(1, true)].concat(), []);
        assert_eq!(rig.end_roll_call(), [(1, rig.shared()), (2, rig.shared())]);
    }
}
