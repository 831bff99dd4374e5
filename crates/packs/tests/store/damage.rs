//! Which packs a shard's leader counts as damaged.

use std::sync::Arc;

use deputy_collector::{DamagedPacks, Sweeper};

use crate::site::{SHARD, Shard, Site, pack};

#[test]
fn a_reported_pack_counts_under_every_leader_until_it_is_whole_or_no_file_needs_its_damaged_bytes() {
    let site = Site::directory();
    let count_of_a_new_leader = |reported: &[u64], files: &[(u64, u32, u32)]| {
        let damaged = Arc::new(DamagedPacks::default());
        reported.iter().for_each(|&batch| damaged.suspect(pack(batch)));
        let mut sweeper = Sweeper::new(site.store(), SHARD).with_damaged_packs(damaged.clone());
        sweeper.review_damage(&mut Shard::new(9, files)).unwrap();
        damaged.count()
    };
    let flip = |batch| site.tamper(pack(batch), |object| *object.last_mut().unwrap() ^= 1);
    let [sound, restored, cut, lost, unused] = [1, 2, 3, 4, 5];
    [sound, restored, cut].into_iter().for_each(|batch| site.write(pack(batch), 9000));
    [restored, cut].into_iter().for_each(flip);
    let mut files = [sound, restored, cut, lost].map(|batch| (batch, 0, 9000));
    assert_eq!(count_of_a_new_leader(&[sound, restored, cut, lost, unused], &files), 3);
    assert_eq!(count_of_a_new_leader(&[], &files), 3);
    flip(restored);
    assert_eq!(count_of_a_new_leader(&[], &files), 2);
    files[2] = (cut, 0, 100);
    assert_eq!(count_of_a_new_leader(&[], &files), 1);
    assert_eq!(count_of_a_new_leader(&[], &files[..3]), 0);
    assert_eq!(site.store().size(SHARD.0 + 1).unwrap().objects, 3, "the list goes with its last pack");
}

#[test]
fn many_lost_packs_stop_counting_in_one_round_when_their_files_go() {
    let (site, damaged) = (Site::directory(), Arc::new(DamagedPacks::default()));
    let mut sweeper = Sweeper::new(site.store(), SHARD).with_damaged_packs(damaged.clone());
    let mut shard = Shard::new(50, &Vec::from_iter((1..=50).map(|batch| (batch, 0, 10))));
    (1..=50).for_each(|batch| damaged.suspect(pack(batch)));
    (0..50).for_each(|_| sweeper.review_damage(&mut shard).unwrap());
    assert_eq!(damaged.count(), 50);
    shard.extents.clear();
    sweeper.review_damage(&mut shard).unwrap();
    assert_eq!(damaged.count(), 0);
}
