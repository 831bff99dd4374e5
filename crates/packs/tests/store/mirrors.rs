//! A shared pack is kept twice, so that no one object has a new file's only bytes.

use std::sync::mpsc::channel;

use deputy_collector::{Depth, Sharer, Sweeper, scrub};
use deputy_proto::{Checkup, Chunk, ChunkHash, Extent, Health, PackId, Retired, ShardId};

use crate::gateway::{behind, reply};
use crate::sharing::{chunk, share_as};
use crate::site::{MIB, Shard, Site, pack, wait};

crate::on_each_store!(
    either_copy_may_rot_or_be_lost_and_a_checkup_restores_it,
    fsck_restores_either_copy,
    a_pack_from_before_mirrors_gets_a_second_copy_at_its_first_checkup,
    a_mirror_stays_while_its_pack_is_whole_and_goes_with_a_compaction_or_its_last_file,
);

/// Returns a new shared pack, and its two chunks.
fn share(site: &Site, number: u64) -> (PackId, Vec<Chunk>) {
    let shared = PackId::in_lane(1, 1000 + number, number as u8 % PackId::LANES);
    let (list, _) = share_as(site, shared, &[chunk(0, 9000), chunk(9000, MIB)]).unwrap();
    assert_eq!(site.tries(shared).len(), 2);
    (shared, list)
}

/// Reads a chunk with a new client, and returns whether that would report the pack.
fn read(site: &Site, shared: PackId, chunk: Chunk) -> bool {
    let ((done, bytes), client) = (channel(), site.client());
    client.read(shared, chunk.offset, chunk.len, move |bytes| done.send(bytes).unwrap());
    assert_eq!(ChunkHash::of([&wait(bytes).unwrap()[..]]), chunk.hash);
    client.take_suspects().contains(&shared)
}

/// As by a new leader, which knows neither the list nor where else those bytes are.
fn checkup(sharer: &Sharer, pack: PackId) -> Health {
    let (done, health) = channel();
    sharer.check(Checkup { pack, list: Vec::new(), spares: Vec::new() }, move |it| done.send(it).unwrap());
    wait(health)
}

fn rot(site: &Site, name: &str) {
    site.tamper_with(name, |object| object[500_000] ^= 1);
}

/// Drops the copy that is not `harmed`, which a mend must have made unnecessary.
fn assert_restored(site: &Site, (shared, list): (PackId, Vec<Chunk>), old: &[String], harmed: usize) {
    let new = site.tries(shared);
    assert!(new.len() == 2 && !new.contains(&old[harmed]), "{new:?}");
    site.drop_object(&old[1 - harmed]);
    read(site, shared, list[1]);
}

fn either_copy_may_rot_or_be_lost_and_a_checkup_restores_it(site: Site) {
    site.write(pack(1), 2 * MIB);
    let harms: [fn(&Site, &str); 3] =
        [rot, Site::drop_object, |site, name| site.tamper_with(name, |object| object[0] ^= 1)];
    for (number, (harm, harmed)) in (0..).zip(harms.into_iter().flat_map(|harm| [(harm, 0), (harm, 1)])) {
        let (shared, list) = share(&site, number);
        let old = site.tries(shared);
        harm(&site, &old[harmed]);
        assert_eq!(read(&site, shared, list[1]), harmed == 0);
        assert_eq!(checkup(&Sharer(site.store()), shared), Health::Sound);
        assert_restored(&site, (shared, list), &old, harmed);
    }
}

fn fsck_restores_either_copy(site: Site) {
    site.write(pack(1), 2 * MIB);
    for harmed in 0..2 {
        let (shared, list) = share(&site, harmed as u64);
        let old = site.tries(shared);
        rot(&site, &old[harmed]);
        assert!(scrub(&site.store(), [shared], Depth::Confirmed).unwrap()[&shared].is_sound());
        assert_restored(&site, (shared, list), &old, harmed);
    }
}

fn a_pack_from_before_mirrors_gets_a_second_copy_at_its_first_checkup(site: Site) {
    site.write(pack(1), 2 * MIB);
    for shared in [PackId::shared(1, 0).signed(), PackId::in_lane(1, 1000, 0)] {
        let (list, _) = share_as(&site, shared, &[chunk(0, MIB)]).unwrap();
        site.tries(shared)[1..].iter().for_each(|mirror| site.drop_object(mirror));
        let copies = [(); 2].map(|()| (checkup(&Sharer(site.store()), shared), site.tries(shared)));
        assert!(copies[0] == copies[1] && copies[0].0 == Health::Sound, "{copies:?}");
        rot(&site, &site.name(shared));
        read(&site, shared, list[0]);
    }
}

fn a_mirror_stays_while_its_pack_is_whole_and_goes_with_a_compaction_or_its_last_file(site: Site) {
    site.write(pack(1), 2 * MIB);
    let [(shared, list), (orphan, _)] = [0, 1].map(|number| share(&site, number));
    // A collector of format 10 deletes only that.
    site.drop_object(&site.name(orphan));
    let mut sweeper = Sweeper::new(site.store(), ShardId(0));
    let mut sweep_with = |chunks: &[Chunk]| {
        let extent = |it: &Chunk| Extent { offset: 0, len: it.len, pack: shared, pack_offset: it.offset };
        let retired = Retired::all_before(PackId::in_lane(2, 0, 0), []);
        let extents = chunks.iter().map(extent).collect();
        let mut shard = Shard { shards: 1, extents, retired, ..Shard::new(1, &[]) };
        (0..3).for_each(|_| _ = sweeper.sweep(&mut shard).unwrap());
    };
    let both = site.tries(shared);
    sweep_with(&list);
    assert_eq!((site.tries(shared), site.tries(orphan)), (both, vec![]));
    crate::site::eventually(|| {
        sweep_with(&list[..1]);
        site.tries(shared).len() == 1
    });
    read(&site, shared, list[0]);
    sweep_with(&[]);
    assert_eq!(site.tries(shared), [""; 0]);
}

#[test]
fn a_pack_is_shared_only_while_the_store_takes_its_second_copy() {
    let site = Site::garage();
    site.write(pack(1), 2 * MIB);
    let refusing = Sharer(behind(&site, |request, service| {
        let is_second = request.starts_with("PUT") && (request.contains('_') || request.contains(".tries"));
        if is_second { reply("507 Insufficient Storage", "") } else { service() }
    }));
    let ((done, copied), shared) = (channel(), PackId::in_lane(1, 1000, 0));
    refusing.copy(vec![(pack(1), vec![chunk(0, 9000)])], shared, move |it| done.send(it).unwrap());
    assert_eq!((wait(copied), site.tries(shared)), (None, vec![site.name(shared)]));
    assert_eq!(checkup(&refusing, shared), Health::Unknown);
}
