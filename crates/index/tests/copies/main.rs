//! What the index and its copies ask of each other.

mod rig;

use std::time::Duration;

use deputy_proto::Whereabouts;

use self::rig::{Rig, pack, places};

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
