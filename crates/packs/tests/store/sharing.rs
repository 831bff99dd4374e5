//! Copying to shared packs, and collecting those.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::mpsc::channel;

use deputy_collector::{
    Census, Depth, Fault, Reach, Round, Sharer, Shelves, Sweeper, Tally, delete_dead_packs, scrub,
};
use deputy_packs::ReadError;
use deputy_proto::{Checkup, Chunk, ChunkHash, Extent, Health, PackId, PackStamp, Retired, ShardId};
use deputy_store::{Key, Listing, TempFile};

use crate::gateway::{behind, reply};
use crate::site::{MIB, Shard, Site, contents, pack, start_upload, wait};

crate::on_each_store!(
    only_chunks_that_have_their_hashes_are_shared,
    a_shared_pack_is_collected_only_by_what_every_shard_says_after_retiring_it,
    a_census_of_a_history_that_was_given_up_deletes_nothing,
    a_compacted_pack_lists_nothing_to_share,
    a_roll_call_tells_unchanged_packs_from_replaced_and_lost_ones_and_from_an_outage,
    packs_in_any_lane_or_none_are_listed_once_and_deleted,
    a_damaged_pack_is_mended_only_when_all_of_it_can_be,
);

fn shared() -> PackId {
    PackId::shared(1, 0).signed()
}

pub(crate) fn chunk(offset: u32, len: u32) -> Chunk {
    Chunk { hash: ChunkHash::of([&contents(pack(1), offset, len)[..]]), offset, len }
}

fn share(site: &Site, chunks: &[Chunk]) -> Option<Vec<Chunk>> {
    share_as(site, shared(), chunks).map(|(list, _)| list)
}

pub(crate) fn share_as(site: &Site, to: PackId, chunks: &[Chunk]) -> Option<(Vec<Chunk>, PackStamp)> {
    let ((done, list), sharer) = (channel(), Sharer(site.store()));
    sharer.copy(vec![(pack(1), chunks.into())], to, move |list| done.send(list).unwrap());
    wait(list)
}

fn check(site: &Site, chunk: Chunk) -> Result<(), ReadError> {
    let ((done, bytes), client) = (channel(), site.client());
    client.read(shared(), chunk.offset, chunk.len, move |bytes| done.send(bytes).unwrap());
    wait(bytes).map(|bytes| assert_eq!(ChunkHash::of([&bytes[..]]), chunk.hash))
}

fn only_chunks_that_have_their_hashes_are_shared(site: Site) {
    let honest = [chunk(5, 10), chunk(4000, MIB)];
    assert_eq!(share(&site, &honest), None);
    wait(start_upload(&site.client(), pack(1), 2 * MIB));
    let lies =
        [Chunk { offset: 6, ..honest[0] }, chunk(2 * MIB - 1, 2), Chunk { offset: u32::MAX, ..honest[1] }];
    assert_eq!(share(&site, &lies), None);

    let list = share(&site, &[lies[0], honest[0], lies[1], honest[1]]).unwrap();
    assert!(list.iter().map(|it| it.hash).eq(honest.map(|it| it.hash)));
    list.iter().for_each(|&chunk| check(&site, chunk).unwrap());
    let ((done, read), sharer) = (channel(), Sharer(site.store()));
    sharer.read_list(shared(), move |list| done.send(list).unwrap());
    assert_eq!(wait(read), Some(list));
}

fn a_shared_pack_is_collected_only_by_what_every_shard_says_after_retiring_it(site: Site) {
    site.write(pack(1), 2 * MIB);
    let [small, late, large] = share(&site, &[chunk(0, 10), chunk(10, 9000), chunk(MIB, MIB)]).unwrap()[..]
    else {
        panic!("all three are true")
    };
    let extent = |it: Chunk| Extent { offset: 0, len: it.len, pack: shared(), pack_offset: it.offset };
    let mut all = [0, 1, 2, 3].map(|id| (Sweeper::new(site.store(), ShardId(id)), Shard::new(1, &[])));
    let sweep = |all: &mut [(Sweeper, Shard)]| {
        (0..4).for_each(|_| all.iter_mut().for_each(|(sweeper, shard)| _ = sweeper.sweep(shard).unwrap()));
    };
    all[1].1.extents = vec![extent(small), extent(large)];
    sweep(&mut all);
    assert!(matches!(all[0].1.stock[..], [it] if !it.is_mostly_dead));
    all[1].1.extents.pop();
    sweep(&mut all);
    assert!(matches!(all[0].1.stock[..], [it] if it.is_mostly_dead));

    // The last shard has not heard of the retirement, and takes one more pointer.
    all[0].1.retired = Retired::all_before(PackId::shared(2, 0), []);
    sweep(&mut all[..3]);
    assert_eq!(check(&site, large), Ok(()));
    all[3].1.extents = vec![extent(late)];
    sweep(&mut all);
    assert_eq!([small, late, large].map(|it| check(&site, it)), [Ok(()), Ok(()), Err(ReadError::Gone)]);

    all.iter_mut().for_each(|(_, shard)| shard.extents.clear());
    sweep(&mut all);
    assert!(!site.store().has_packs().unwrap(), "not even a census is left");
}

fn a_census_of_a_history_that_was_given_up_deletes_nothing(site: Site) {
    site.write(pack(1), 100);
    let chunk = share(&site, &[chunk(0, 10)]).unwrap()[0];
    let [mut first, mut second, mut passed_over] =
        [0, 1, 1].map(|id| Sweeper::new(site.store(), ShardId(id)));
    let (mut index, mut old, mut new) = (Shard::new(1, &[]), Shard::new(1, &[]), Shard::new(1, &[]));
    index.shards = 2;
    index.retired = Retired::all_before(PackId::shared(2, 0), []);
    first.sweep(&mut index).unwrap();
    new.extents = vec![Extent { offset: 0, len: 10, pack: shared(), pack_offset: chunk.offset }];
    (new.term, index.eras) = (1001, [(ShardId(1), 1000)].into());
    // Both before the new history's first census, and in its place.
    for _ in 0..2 {
        passed_over.sweep(&mut old).unwrap();
        first.sweep(&mut index).unwrap();
        assert_eq!(check(&site, chunk), Ok(()));
        second.sweep(&mut new).unwrap();
    }
    new.extents.clear();
    second.sweep(&mut new).unwrap();
    first.sweep(&mut index).unwrap();
    assert_eq!(check(&site, chunk), Err(ReadError::Gone));
}

/// It has one shared pack, and goes on showing the first shard's first census, as if that had been written last.
struct LateStore {
    census: Option<Census>,
    deleted: Vec<Key>,
}

impl Shelves for LateStore {
    type Error = Infallible;

    fn list(&mut self, dir: ShardId) -> Result<Listing, Infallible> {
        let objects = Vec::from_iter((dir == PackId::SHARED).then_some((Key::first(shared()), 100)));
        Ok(Listing { objects, temp_files: Vec::new() })
    }

    fn delete(&mut self, _: ShardId, keys: Vec<Key>, _: Vec<TempFile>) -> Result<(), Infallible> {
        self.deleted.extend(keys);
        Ok(())
    }

    fn census(&mut self, shard: ShardId) -> Result<Option<Census>, Infallible> {
        Ok(self.census.clone().filter(|_| shard == ShardId(0)))
    }

    fn replace_census(&mut self, _: ShardId, new: Option<&Census>) -> Result<(), Infallible> {
        self.census = self.census.take().or(new.cloned());
        Ok(())
    }
}

#[test]
fn a_deposed_collector_deletes_nothing_that_a_shard_added_since_uses() {
    let mut deposed = Shard { shards: 1, ..Shard::new(1, &[]) };
    let mut present =
        Shard { shards: 2, retired: Retired::all_before(PackId::shared(2, 0), []), ..deposed.clone() };
    let mut store = LateStore { census: None, deleted: Vec::new() };
    for source in [&mut present, &mut deposed] {
        let (tally, round) = (&mut Tally::default(), &mut Round::default());
        let Ok(_) = delete_dead_packs(ShardId(0), &mut store, (source, tally), Reach::All, round);
    }
    assert_eq!(store.deleted, []);
}

/// Only an override can make an index ask. The list is still there, in the same block as a live chunk.
fn a_compacted_pack_lists_nothing_to_share(site: Site) {
    site.write(pack(1), MIB);
    let list = share(&site, &[chunk(0, 10), chunk(10, MIB / 2)]).unwrap();
    let (mut sweeper, mut shard) = (Sweeper::new(site.store(), ShardId(0)), Shard::new(1, &[]));
    shard.extents = vec![Extent { offset: 0, len: 10, pack: shared(), pack_offset: list[0].offset }];
    shard.shards = 1;
    shard.retired = Retired::all_before(PackId::shared(2, 0), []);
    (0..4).for_each(|_| _ = sweeper.sweep(&mut shard).unwrap());
    assert_eq!((check(&site, list[0]), check(&site, list[1])), (Ok(()), Err(ReadError::Gone)));
    let ((done, read), sharer) = (channel(), Sharer(site.store()));
    sharer.read_list(shared(), move |list| done.send(list).unwrap());
    assert_eq!(wait(read), Some(Vec::new()));
}

fn a_roll_call_tells_unchanged_packs_from_replaced_and_lost_ones_and_from_an_outage(mut site: Site) {
    site.write(pack(1), MIB);
    let packs = [0, 1_000_000_999, 1_000_001_000].map(|number| PackId::shared(1, number).signed());
    let written = packs.map(|to| Some(share_as(&site, to, &[chunk(0, 9000)]).unwrap().1));
    let sharer = Sharer(site.store());
    let call_roll = || {
        let (done, stamps) = channel();
        sharer.call_roll(packs.into(), move |it| done.send(it).unwrap());
        wait(stamps)
    };
    assert_eq!(call_roll().unwrap(), written);
    site.tamper(packs[0], |object| *object.last_mut().unwrap() ^= 1);
    site.drop_object(&site.name(packs[1]));
    let stamps = call_roll().unwrap();
    assert!(stamps[0].is_some() && stamps[0] != written[0]);
    assert_eq!(stamps[1..], [None, written[2]]);
    site.take_away();
    assert_eq!(call_roll(), None);
}

fn packs_in_any_lane_or_none_are_listed_once_and_deleted(site: Site) {
    site.write(pack(1), MIB);
    let in_lanes =
        [(9_999, 7), (10_000, 0), (10_001, 7), (10_002, 0)].map(|it| PackId::in_lane(1, it.0, it.1));
    let packs = Vec::from_iter([shared()].into_iter().chain(in_lanes));
    let written = packs.iter().map(|&to| Some(share_as(&site, to, &[chunk(0, 9000)]).unwrap().1));
    let (written, store) = (Vec::from_iter(written), site.store());
    let (runtime, objects) = (store.runtime(), &store.objects);
    assert_eq!(runtime.block_on(objects.stamps(packs.clone())).unwrap(), written);
    let keys =
        Vec::from_iter(packs.into_iter().flat_map(|it| [Some(Key::first(it)), Key::mirror(it)]).flatten());
    for listing in
        [runtime.block_on(objects.list(PackId::SHARED)), runtime.block_on(objects.list_shared_packs())]
    {
        let mut listed = Vec::from_iter(listing.unwrap().objects.into_iter().map(|(key, _)| key));
        listed.sort();
        assert_eq!(listed, keys);
    }
    runtime.block_on(objects.delete_keys(&keys)).unwrap();
    assert!(runtime.block_on(objects.list(PackId::SHARED)).unwrap().is_empty());
}

fn a_damaged_pack_is_mended_only_when_all_of_it_can_be(site: Site) {
    site.write(pack(1), MIB);
    let chunks = [chunk(0, 9000), chunk(9000, 9000), chunk(18_000, 9000)];
    let (list, other) = (share(&site, &chunks).unwrap(), PackId::shared(1, 1).signed());
    let (sharer, (copied, _)) =
        (Sharer(site.store()), share_as(&site, other, &[chunks[2], chunks[1], chunks[0]]).unwrap());
    let spares = Vec::from_iter(copied.into_iter().map(|chunk| (other, chunk)));
    let checkup = |list: &[Chunk], spares: &[(PackId, Chunk)]| {
        let ((done, health), list, spares) = (channel(), list.into(), spares.into());
        sharer.check(Checkup { pack: shared(), list, spares }, move |health| done.send(health).unwrap());
        wait(health)
    };
    let is_whole =
        || list.iter().all(|&chunk| check(&site, chunk).is_ok()) && site.tries(shared()).len() == 1;
    let damaged = Health::Damaged(list.clone());
    assert_eq!(checkup(&[], &[]), Health::Sound);

    for copy in site.tries(shared()) {
        site.tamper_with(&copy, |object| *object.last_mut().unwrap() ^= 1);
    }
    assert_eq!((checkup(&[], &[]), checkup(&list, &spares[1..])), (Health::Damaged(list.clone()), damaged));
    assert_eq!((checkup(&list, &spares[..1]), is_whole()), (Health::Sound, true));

    site.tamper(shared(), Vec::clear);
    let before = site.tries(shared());
    assert_eq!((checkup(&list, &spares[..2]), site.tries(shared())), (Health::Damaged(list.clone()), before));
    assert_eq!((checkup(&list, &spares), is_whole()), (Health::Sound, true));
    assert_eq!(checkup(&[], &[]), Health::Sound, "its own list is back too");
}

#[test]
fn nothing_rests_on_a_mend_that_the_store_has_not_confirmed() {
    let site = Site::garage();
    site.write(pack(1), 9000);
    let list = share(&site, &[chunk(0, 9000)]).unwrap();
    site.drop_object(&site.name(shared()));
    let [failing, working] = [
        behind(&site, |request, service| match request.split(' ').next() {
            Some("PUT") => (service(), reply("500 Internal Error", "")).1,
            Some("POST" | "DELETE") => reply("403 Forbidden", ""),
            _ => service(),
        }),
        site.store(),
    ]
    .map(Sharer);
    let checkup = |sharer: &Sharer| {
        let ((done, health), spares) = (channel(), vec![(pack(1), chunk(0, 9000))]);
        sharer
            .check(Checkup { pack: shared(), list: list.clone(), spares }, move |it| done.send(it).unwrap());
        wait(health)
    };
    assert_eq!(checkup(&failing), Health::Unknown);
    let [unconfirmed] = &site.tries(shared())[..] else { panic!("it should be visible") };
    let fault = |Sharer(store): &Sharer| {
        scrub(store, [shared()], Depth::Confirmed).unwrap()[&shared()].fault(list[0].offset, 9000)
    };
    assert_eq!(fault(&failing), Some(Fault::Unconfirmed));

    let (done, stamps) = channel();
    working.call_roll(vec![shared()], move |it| done.send(it).unwrap());
    let verdicts = (wait(stamps), checkup(&working));
    site.drop_object(unconfirmed);
    assert_eq!((verdicts, check(&site, list[0])), ((Some(vec![None]), Health::Sound), Ok(())));
    assert_eq!(fault(&working), None);
}

#[test]
fn a_copy_waits_until_a_listing_shows_its_pack() {
    let (site, listings) = (Site::garage(), AtomicU32::new(0));
    site.write(pack(1), 9000);
    let lagging = behind(&site, move |request, service| {
        let is_late = request.contains("list-type") && listings.fetch_add(1, SeqCst) < 2;
        if is_late { reply("200 OK", "<ListBucketResult></ListBucketResult>") } else { service() }
    });
    let ((done, copied), sharer) = (channel(), Sharer(lagging));
    sharer.copy(vec![(pack(1), vec![chunk(0, 9000)])], shared(), move |it| done.send(it).unwrap());
    assert_eq!(check(&site, wait(copied).unwrap().0[0]), Ok(()));
}
