//! What the index and its copies ask of each other.

mod rig;

use std::time::Duration;

use deputy_proto::{SHARING_WINDOW, Whereabouts};

use self::rig::{Rig, TICK, pack, places};

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// All of so many `packs` of ten chunks.
fn all_of(packs: u32) -> Vec<(u32, u32)> {
    (0..packs).flat_map(|pack| (0..10).map(move |at| (pack, at))).collect()
}

/// Its one copy knows the places of all chunks, and the reads of their packs.
fn warm(packs: u32) -> (Rig, Vec<(u32, u32)>) {
    let (mut rig, chunks) = (Rig::new(1, packs, 10), all_of(packs));
    assert_eq!(rig.find(&chunks), (places(&chunks), chunks.len() as u64));
    (rig, chunks)
}

#[test]
fn a_copy_forgets_nothing_while_a_pack_is_being_read_and_asks_only_for_that_packs_hashes() {
    let (mut rig, chunks) = warm(4);
    let (_, usual) = rig.find(&chunks);
    rig.replaced.insert(pack(3));
    rig.read_time = secs(3);
    let expected = [places(&chunks[..30]), vec![Whereabouts::Coming; 10]].concat();
    assert_eq!(rig.find(&chunks), (expected, usual + 10));
    rig.run_for(secs(5));
    assert_eq!(rig.find(&chunks), (places(&chunks), usual));
}

#[test]
fn the_reads_of_one_leader_outlast_a_second_that_knew_few_of_them() {
    let (mut rig, chunks) = warm(20);
    rig.run_for(secs(30));
    rig.elect_unannounced();
    rig.run_for(secs(1));
    assert_eq!(rig.find(&chunks[..1]).0, places(&chunks[..1]));
    rig.elect();
    rig.run_for(secs(1));
    let before = rig.reads;
    assert_eq!((rig.find(&chunks).0, rig.reads - before), (places(&chunks), 0));
}

#[test]
fn the_notes_of_a_busy_copy_do_not_grow_with_its_batches_however_scattered_those_are() {
    let notes = [10, 100].map(|batches_per_tick| {
        let (mut rig, chunks) = warm(400);
        let (notes, hashes, mut asked) = (rig.notes, rig.index.counts().hashes, Vec::new());
        for tick in 0..40 {
            for batch in 0..batches_per_tick {
                let batch = Vec::from_iter(chunks.iter().copied().skip((tick + batch) % 27).step_by(27));
                asked.push((rig.ask(0, &batch), batch));
            }
            rig.run_for(TICK);
        }
        asked.into_iter().for_each(|(asker, batch)| assert_eq!(rig.wait(asker), places(&batch)));
        assert_eq!(rig.index.counts().hashes, hashes);
        rig.notes - notes
    });
    assert!(notes[0] == notes[1] && notes[0] < 80, "{notes:?}");
}

#[test]
fn a_question_is_not_served_by_a_roll_call_that_began_before_it_came() {
    // So many earlier questions are open that it has a request of its own, or shares one.
    for earlier in [1, 20] {
        let (mut rig, chunks) = warm(2);
        let askers = Vec::from_iter((0..earlier).map(|_| rig.ask(0, &chunks)));
        rig.store.remove(&pack(1));
        let (answer, _) = rig.find(&chunks);
        assert_eq!(rig.wait(askers[0]), places(&chunks));
        assert_eq!(answer[..10], places(&chunks[..10]));
        assert!(answer[10..].iter().all(|it| it.pack().is_none()), "{answer:?}");
    }
}

#[test]
fn a_pack_is_not_approved_once_its_read_is_old() {
    let (mut rig, chunks) = warm(1);
    // Not even a scrub ends meanwhile.
    rig.read_time = 2 * SHARING_WINDOW;
    rig.run_for(SHARING_WINDOW);
    assert_eq!(rig.find(&chunks).0, [Whereabouts::Coming; 10]);
}

#[test]
fn a_pack_that_a_new_index_finds_compacted_is_not_approved_though_its_read_is_fresh() {
    let (mut rig, chunks) = warm(1);
    rig.store.insert(pack(0), Vec::new());
    rig.elect();
    rig.run_for(secs(1));
    assert_eq!(rig.find(&chunks).0, [Whereabouts::Unknown; 10]);
}

#[test]
fn an_approval_that_comes_very_late_is_not_passed_on() {
    let (mut rig, chunks) = warm(1);
    rig.roll_call_time = secs(11);
    let asker = rig.ask(0, &chunks);
    rig.run_for(secs(12));
    assert_eq!(rig.answers.get(&asker), None);
}

#[test]
fn a_new_index_that_has_yet_to_read_the_lists_is_sent_no_hash_that_a_copy_knows() {
    let (mut rig, chunks) = warm(4);
    rig.listing_time = secs(2);
    rig.elect();
    assert_eq!(rig.find(&chunks), (vec![Whereabouts::Unread; 40], 0));
    rig.run_for(secs(2));
    assert_eq!(rig.find(&chunks), (places(&chunks), 0));
}

#[test]
fn a_mostly_dead_pack_costs_no_hashes_and_stays_only_if_all_copies_together_use_half_of_it() {
    let mut rig = Rig::new(2, 2, 10);
    let parts = [[(0, 0), (0, 1), (0, 2), (1, 0), (1, 1)], [(0, 3), (0, 4), (0, 5), (1, 1), (1, 2)]];
    let round = |rig: &mut Rig| {
        let askers = [0, 1].map(|copy| rig.ask(copy, &parts[copy]));
        let answers = askers.map(|asker| rig.wait(asker));
        rig.run_for(secs(10));
        rig.take_stock(true);
        answers
    };
    for _ in 0..15 {
        assert_eq!(round(&mut rig), parts.map(|part| places(&part)));
    }
    assert_eq!(rig.index.counts().hashes, 10);
    (0..30).for_each(|_| _ = round(&mut rig));
    for (answer, part) in round(&mut rig).iter().zip(parts) {
        assert_eq!(answer[..3], places(&part[..3]));
        assert!(answer[3..].iter().all(|it| it.pack().is_none()), "{answer:?}");
    }
}

#[test]
fn a_claim_does_not_lapse_while_its_batch_waits_for_an_approval() {
    let (mut rig, _) = warm(1);
    rig.roll_call_time = secs(3);
    let askers = [(); 2].map(|()| rig.ask(0, &[(0, 0), (7, 7)]));
    assert_eq!(askers.map(|asker| rig.wait(asker)[1]), [Whereabouts::Unknown, Whereabouts::Coming]);
}

#[test]
fn no_question_takes_a_detour_because_the_index_or_its_store_is_slow() {
    for is_index_slow in [false, true] {
        let (mut rig, chunks) = warm(1);
        (rig.is_index_stalled, rig.roll_call_time) = (is_index_slow, secs(2));
        let askers = [(); 3].map(|()| (rig.ask(0, &chunks), rig.run_for(secs(1))).0);
        rig.is_index_stalled = false;
        askers.into_iter().for_each(|asker| assert_eq!(rig.wait(asker), places(&chunks)));
        assert_eq!((rig.find(&chunks).0, rig.detours), (places(&chunks), 0));
    }
}

#[test]
fn questions_take_detours_before_a_client_would_repeat_them_and_only_while_the_link_is_dead() {
    let (mut rig, chunks) = warm(1);
    rig.is_link_dead = true;
    for limit in [16 * TICK, rig.roll_call_time, rig.roll_call_time] {
        let began = rig.now;
        assert_eq!(rig.find(&chunks).0, places(&chunks));
        assert!(rig.now.since(began) <= limit);
        rig.run_for(secs(40));
    }
    rig.is_link_dead = false;
    rig.find(&chunks);
    let before = rig.detours;
    assert_eq!((rig.find(&chunks).0, rig.detours), (places(&chunks), before));
}

#[test]
#[should_panic(expected = "known issue: each answer waits for every lane")]
fn a_slow_lane_of_the_store_holds_up_no_question_about_another() {
    let wait_beside = |others_pack| {
        let (mut rig, _) = warm(3);
        rig.slow_pack = Some((pack(0), secs(8)));
        rig.ask(0, &[(others_pack, 0)]);
        let began = rig.now;
        assert_eq!(rig.find(&[(1, 0)]).0, places(&[(1, 0)]));
        rig.now.since(began)
    };
    assert!(wait_beside(2) < secs(1));
    assert!(wait_beside(0) < secs(2), "known issue: each answer waits for every lane");
}

/// Every batch of a farm has some new bytes.
#[test]
fn a_new_index_that_lacks_one_list_answers_for_the_chunks_that_it_knows() {
    // It waits longer for a list that is a large share of all.
    for (packs, answer) in [(4, Whereabouts::Coming), (16, Whereabouts::Unknown)] {
        let mut rig = Rig::new(1, packs, 10);
        rig.slow_pack = Some((pack(3), secs(8)));
        rig.elect();
        rig.run_for(secs(1));
        assert_eq!(rig.find(&[(0, 0), (77, 7)]).0, [places(&[(0, 0)])[0], answer]);
    }
}

#[test]
fn a_standby_that_is_elected_answers_after_one_roll_call_and_repeats_no_read_that_is_a_few_seconds_old() {
    let (mut rig, chunks) = warm(40);
    // All packs are read again.
    rig.replaced.extend((0..40).map(pack));
    for _ in 0..3 {
        rig.run_for(secs(1));
        assert_eq!(rig.find(&chunks).0, places(&chunks));
    }
    (rig.has_standby, rig.listing_time) = (true, secs(8));
    let (began, before) = (rig.now, rig.reads);
    rig.elect();
    let answer = rig.find(&[&chunks[..], &[(77, 7)]].concat()).0;
    assert_eq!(answer, [places(&chunks), vec![Whereabouts::Unknown]].concat());
    assert_eq!((rig.now.since(began), rig.reads - before), (rig.roll_call_time, 0));
}

#[test]
fn an_election_has_no_busy_pack_read_before_its_time() {
    // Scrubs get to fewer than half of them.
    let (mut rig, chunks) = warm(400);
    let end = rig.now + secs(180);
    while rig.now < end {
        rig.run_for(secs(1));
        rig.find(&chunks[..1]);
    }
    rig.has_standby = true;
    rig.elect();
    let before = rig.reads;
    assert_eq!((rig.find(&chunks).0, rig.reads - before), (places(&chunks), 0));
}

#[test]
fn a_standbys_list_sends_nobody_to_a_pack_that_is_lost_or_replaced_or_has_not_lately_been_read() {
    for harm in ["lose", "replace", "wait"] {
        let (mut rig, chunks) = warm(1);
        (rig.has_standby, rig.read_time) = (true, 2 * SHARING_WINDOW);
        if harm == "wait" {
            rig.run_for(SHARING_WINDOW);
        }
        rig.elect();
        match harm {
            "lose" => _ = rig.store.remove(&pack(0)),
            "replace" => _ = rig.replaced.insert(pack(0)),
            _ => {}
        }
        assert!(rig.find(&chunks).0.iter().all(|it| it.pack().is_none()), "{harm}");
    }
}

#[test]
fn a_busy_copy_is_told_of_an_old_read_only_a_few_times_a_minute() {
    let (mut rig, chunks) = warm(40);
    rig.run_for(secs(10));
    let (before, end) = (rig.told_reads, rig.now + secs(40));
    while rig.now < end {
        rig.find(&chunks);
    }
    assert!((40..=3 * 40).contains(&(rig.told_reads - before)), "{}", rig.told_reads - before);
}

#[test]
fn a_read_that_writers_wait_for_passes_those_that_are_only_due() {
    let (mut rig, chunks) = warm(400);
    rig.run_for(secs(130));
    rig.read_time = 16 * TICK;
    assert_eq!(rig.find(&chunks[..3990]).0, places(&chunks[..3990]));
    rig.replaced.insert(pack(399));
    assert_eq!(rig.find(&chunks[3990..]).0, [Whereabouts::Coming; 10]);
    rig.run_for(2 * rig.read_time);
    assert_eq!(rig.find(&chunks[3990..]).0, places(&chunks[3990..]));
    assert!(rig.index.counts().backlog > 0, "all reads have had their turn");
}
