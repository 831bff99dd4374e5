//! Collection frees what is dead, and is invisible to whoever needs the rest.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};

use deputy_cluster::{Cluster, ClusterId};
use deputy_collector::{Collector, Depth, Fault, Reach, Round, ShardSnapshot, Source, Sweeper, scrub};
use deputy_packs::{Packs, ReadError};
use deputy_proto::{PackId, PackRange, Reference, Retired, ShardId, Stock};
use deputy_store::Store;

use crate::site::{MIB, SHARD, Shard, Site, eventually, pack, read};

crate::on_each_store!(
    only_packs_that_nothing_can_need_are_deleted,
    a_mostly_dead_pack_shrinks_under_its_readers,
    a_damaged_pack_is_not_rewritten,
    packs_are_deleted_and_compacted_with_no_walk_and_no_listing,
    another_cluster_in_the_same_store_is_left_alone,
);

#[test]
fn readers_and_rival_collectors_never_lose_a_live_byte_in_a_directory() {
    readers_and_rival_collectors_never_lose_a_live_byte(Site::directory());
}

#[test]
fn readers_and_rival_collectors_never_lose_a_live_byte_in_three_copies_in_garage() {
    readers_and_rival_collectors_never_lose_a_live_byte(Site::garage_cluster(3));
}

struct LateLeader {
    is_leading: bool,
}

impl Source for LateLeader {
    fn is_leading(&mut self) -> bool {
        std::mem::replace(&mut self.is_leading, true)
    }

    fn snapshot(&mut self) -> Option<impl ShardSnapshot> {
        self.is_leading.then(|| Shard::new(1, &[]))
    }

    fn era_of(&mut self, _: ShardId) -> u64 {
        0
    }

    fn retire(&mut self, _: &Retired) {}

    fn take_stock(&mut self, _: Vec<Stock>) {}

    fn has_loans(&mut self) -> bool {
        false
    }

    fn end_holds(&mut self, _: deputy_proto::PackHolds) -> Option<std::sync::Arc<deputy_proto::PackHolds>> {
        Some(Default::default())
    }
}

fn sweep(sweeper: &mut Sweeper, shard: &Shard) -> Round {
    sweeper.sweep(&mut shard.clone()).unwrap()
}

fn only_packs_that_nothing_can_need_are_deleted(site: Site) {
    let [dead, used, unclaimed] = [1, 2, 3].map(pack);
    let elsewhere = PackId { shard: ShardId(SHARD.0 * 10), ..dead };
    [dead, used, unclaimed, elsewhere].into_iter().for_each(|pack| site.write(pack, 10_000));
    let mut sweeper = Sweeper::new(site.store(), SHARD);
    assert_eq!(sweeper.sweep(&mut LateLeader { is_leading: false }).unwrap().deleted, 0);
    assert_eq!(sweep(&mut sweeper, &Shard::new(2, &[(2, 9_999, 1)])).deleted, 1);
    let reader = site.client();
    assert_eq!(read(&reader, dead, 0, 1), Err(ReadError::Gone));
    [used, unclaimed, elsewhere].into_iter().for_each(|pack| read(&reader, pack, 0, 10_000).unwrap());
    assert_eq!(scrub(&site.store(), [dead], Depth::Headers).unwrap()[&dead].fault(0, 1), Some(Fault::NoPack));
}

fn a_mostly_dead_pack_shrinks_under_its_readers(site: Site) {
    site.write(pack(1), 4 * MIB + 5);
    let files = [(1, 10_000, 5000), (1, MIB - 1, MIB), (1, 3 * MIB, 70_000), (1, 4 * MIB, 5)];
    // With no cache, this reader has only the layout that it remembers from last time.
    let (reader, mut sweeper) = (Packs::new(site.store(), 0), Sweeper::new(site.store(), SHARD));
    for live in [&files[..], &files[2..], &files[3..]] {
        let shard = Shard::new(1, live);
        assert_eq!(sweep(&mut sweeper, &shard).deferred, 1);
        assert_eq!(sweep(&mut sweeper, &shard).compacted, 1);
        let after = sweep(&mut sweeper, &shard);
        let live_bytes: u32 = live.iter().map(|file| file.2 + 2 * 4104).sum();
        assert!(after.compacted + after.deferred == 0 && after.stored_bytes < live_bytes.into(), "{after:?}");
        let condition = &scrub(&site.store(), [pack(1)], Depth::Contents).unwrap()[&pack(1)];
        for file @ (_, offset, len) in files {
            let is_live = live.contains(&file);
            let expected = if is_live { Ok(()) } else { Err(ReadError::Gone) };
            assert_eq!(read(&reader, pack(1), offset, len), expected);
            assert_eq!(read(&site.client(), pack(1), offset, len), expected);
            assert_eq!(condition.fault(offset, len), (!is_live).then_some(Fault::NoBytes));
        }
    }
}

/// Files die one by one. One collector keeps up, one works from old censuses, and the pack's
/// upload is repeated now and then, as by a request that was delayed.
fn readers_and_rival_collectors_never_lose_a_live_byte(site: Site) {
    let mut files: Vec<_> = (0..128).map(|n| (1, n * 20_000, 20_000)).collect();
    fastrand::Rng::with_seed(3).shuffle(&mut files);
    site.write(pack(1), 128 * 20_000);
    let (dead, compactions) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let while_files_die = || std::iter::repeat_with(|| dead.load(Ordering::SeqCst)).take_while(|&n| n < 127);
    let collect = |sweeper: &mut Sweeper, dead: usize| {
        let round = sweep(sweeper, &Shard::new(1, &files[dead..]));
        compactions.fetch_add(round.compacted as usize, Ordering::SeqCst);
    };
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                let reader = Packs::new(site.store(), 0);
                for first_alive in while_files_die() {
                    let file = fastrand::usize(first_alive..files.len());
                    match read(&reader, pack(1), files[file].1, files[file].2) {
                        Err(ReadError::Gone) => assert!(file < dead.load(Ordering::SeqCst)),
                        result => result.unwrap(),
                    }
                }
            });
        }
        scope.spawn(|| {
            let mut rival = Sweeper::new(site.store(), SHARD);
            while_files_die().for_each(|dead| collect(&mut rival, dead.saturating_sub(10)));
        });
        let mut sweeper = Sweeper::new(site.store(), SHARD);
        for n in 1..=127 {
            dead.store(n, Ordering::SeqCst);
            if n % 4 == 0 {
                site.write_again(pack(1), 128 * 20_000);
            }
            collect(&mut sweeper, n);
        }
    });
    assert!(compactions.into_inner() >= 8);
    assert_eq!(read(&site.client(), pack(1), files[127].1, files[127].2), Ok(()));
}

fn packs_are_deleted_and_compacted_with_no_walk_and_no_listing(site: Site) {
    let (mut sweeper, mut shard) = (Sweeper::new(site.store(), SHARD), Shard::new(9, &[(1, 0, MIB)]));
    site.write(pack(1), MIB);
    sweep(&mut sweeper, &shard);
    (2..=4).for_each(|batch| site.write(pack(batch), MIB));
    let range = |batch, len| PackRange { pack: pack(batch), offset: 0, len };
    let gained = [2, 3].map(|batch| Reference::Gained(range(batch, MIB)));
    let lost = [range(1, MIB), range(2, MIB - 10), range(3, 10)].map(Reference::Lost);
    let rounds = [gained.to_vec(), lost.to_vec(), Vec::new(), Vec::new()].map(|trail| {
        shard.trail = Some(trail);
        let round = sweeper.sweep_within(Reach::Shrunk, &mut shard).unwrap();
        (round.packs, round.deleted, round.compacted)
    });
    assert_eq!(rounds, [(0, 0, 0), (0, 1, 0), (0, 0, 1), (0, 0, 0)]);
    assert_eq!(sweep(&mut sweeper, &shard).deleted, 1, "no file ever had the last");
    assert_eq!([2, 3].map(|batch| read(&site.client(), pack(batch), MIB - 10, 10)), [Ok(()); 2]);
}

fn a_damaged_pack_is_not_rewritten(site: Site) {
    let flip = |object: &mut Vec<u8>| object[100] ^= 1;
    site.write(pack(1), MIB);
    site.tamper(pack(1), flip);
    let mut sweeper = Sweeper::new(site.store(), SHARD);
    (0..3).for_each(|_| assert_eq!(sweep(&mut sweeper, &Shard::new(1, &[(1, 0, 10)])).freed_bytes, 0));
    site.tamper(pack(1), flip);
    assert_eq!(read(&site.client(), pack(1), 0, MIB), Ok(()));
    assert_eq!(sweep(&mut sweeper, &Shard::new(1, &[])).deleted, 1);
}

fn another_cluster_in_the_same_store_is_left_alone(site: Site) {
    site.write(pack(1), 100);
    let other = Store::open(&Cluster { id: ClusterId::new_v4(), ..site.cluster.clone() }).unwrap();
    other.create().unwrap();
    let round @ Round { listing_time, census_time, .. } =
        sweep(&mut Sweeper::new(other, SHARD), &Shard::new(9, &[]));
    assert_eq!(round, Round { listing_time, census_time, ..Round::default() });
    assert_eq!(read(&site.client(), pack(1), 0, 100), Ok(()));
}

#[test]
fn half_written_files_go_with_their_packs_and_strangers_stay() {
    let site = Site::directory();
    site.write(pack(2), 100);
    let beside = |batch, suffix| site.root().join(site.name(pack(batch)) + suffix);
    let files = [beside(1, "#1"), beside(2, "#1"), beside(3, "#1"), beside(1, ".bak")];
    files.iter().for_each(|file| fs::write(file, "half").unwrap());
    sweep(&mut Sweeper::new(site.store(), SHARD), &Shard::new(2, &[(2, 0, 1)]));
    assert_eq!(files.map(|file| file.exists()), [false, true, true, true]);
    assert_eq!(read(&site.client(), pack(2), 0, 100), Ok(()));
}

#[test]
fn a_collector_starts_work_when_its_replica_leads() {
    let site = Site::directory();
    site.write(pack(1), 100);
    let store = site.store();
    let _collector =
        Collector::start(Sweeper::new(store.clone(), SHARD), LateLeader { is_leading: false }).unwrap();
    eventually(|| !store.has_packs().unwrap());
}
