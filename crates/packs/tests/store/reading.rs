//! Reads from a healthy store, and what they cost.

use deputy_packs::{Packs, ReadError};
use deputy_proto::Resident;

use crate::site::{MIB, Site, contents, eventually, pack, read, start_read, start_upload, wait};

crate::on_each_store!(
    any_range_of_a_pack_of_any_size_comes_back,
    a_writer_reads_its_own_packs_without_fetching,
    small_files_cost_a_fetch_a_megabyte,
    a_reader_in_order_is_read_ahead_of_and_a_stray_one_is_not,
    reading_ahead_into_a_pack_that_comes_later_does_not_hide_it,
    a_pack_that_is_shelved_again_with_more_parts_has_them_for_an_old_reader,
    readers_share_a_fetch,
    the_cache_keeps_to_its_size,
);

fn any_range_of_a_pack_of_any_size_comes_back(site: Site) {
    let mut random = fastrand::Rng::with_seed(1);
    for (batch, len) in (1..).zip([0, 1, 4095, 4096, 4097, MIB - 1, MIB, MIB + 1, 3 * MIB + 12_345]) {
        site.write(pack(batch), len);
        let reader = site.client();
        for _ in 0..50 {
            let offset = random.u32(..=len);
            assert_eq!(read(&reader, pack(batch), offset, random.u32(..=len - offset)), Ok(()));
        }
        assert_eq!(read(&reader, pack(batch), 0, len), Ok(()));
        for (offset, len) in [(0, len + 1), (len, 1), (len + 2 * MIB, 1), (u32::MAX, 10)] {
            assert_eq!(read(&reader, pack(batch), offset, len), Err(ReadError::Gone));
        }
    }
}

fn a_writer_reads_its_own_packs_without_fetching(site: Site) {
    let writer = site.client();
    wait(start_upload(&writer, pack(1), 3 * MIB));
    assert_eq!(read(&writer, pack(1), 0, 3 * MIB), Ok(()));
    assert_eq!(writer.counters().fetches, 0);
}

fn small_files_cost_a_fetch_a_megabyte(site: Site) {
    (1..=4).for_each(|batch| site.write(pack(batch), 3 * MIB));
    let mut files: Vec<_> = (1..=4).flat_map(|batch| (0..786).map(move |n| (batch, n * 4000))).collect();
    fastrand::Rng::with_seed(2).shuffle(&mut files);
    let reader = site.client();
    files.iter().for_each(|&(batch, offset)| read(&reader, pack(batch), offset, 4000).unwrap());
    let counters = reader.counters();
    assert!(counters.blocking_fetches <= 12 && counters.fetched_bytes < u64::from(13 * MIB), "{counters:?}");
}

fn a_reader_in_order_is_read_ahead_of_and_a_stray_one_is_not(site: Site) {
    (1..=3).for_each(|batch| site.write(pack(batch), 4 * MIB));
    let reader = site.client();
    for segment in 0..12 {
        let (pack, offset) = (pack(1 + u64::from(segment / 4)), segment % 4 * MIB);
        if segment >= 2 {
            eventually(|| reader.read_cached(pack, offset, MIB).is_some());
        }
        read(&reader, pack, offset, MIB).unwrap();
    }
    assert_eq!(reader.counters().blocking_fetches, 2);

    let stray = site.client();
    [(1, 2), (1, 0), (3, 1)]
        .into_iter()
        .for_each(|(batch, n)| read(&stray, pack(batch), n * MIB, 1).unwrap());
    assert_eq!(stray.counters().fetches, 3);
}

fn reading_ahead_into_a_pack_that_comes_later_does_not_hide_it(site: Site) {
    site.write(pack(1), 2 * MIB);
    let reader = site.client();
    (0..2).for_each(|n| read(&reader, pack(1), n * MIB, MIB).unwrap());
    eventually(|| reader.counters().fetches == 3);
    site.write(pack(2), 100);
    assert_eq!(read(&reader, pack(2), 0, 100), Ok(()));
}

/// As after an override, which brings dead parts back to life.
fn a_pack_that_is_shelved_again_with_more_parts_has_them_for_an_old_reader(site: Site) {
    let (pack, store, reader) = (pack(1).resident(), site.store(), site.client());
    let shelve = |offset, len| {
        let (done, is_durable) = std::sync::mpsc::channel();
        let part = Resident { pack, offset, bytes: contents(pack, offset, len) };
        store.shelve(pack, offset > 0, vec![part], move |it| done.send(it).unwrap());
        assert!(wait(is_durable));
    };
    shelve(8000, 1000);
    assert_eq!(read(&reader, pack, 8192, 808), Ok(()));
    for (offset, len) in [(0, 10), (7990, 10), (9000, 10)] {
        assert_eq!(read(&reader, pack, offset, len), Err(ReadError::Gone));
    }
    for len in [9000, 9010] {
        shelve(0, len);
        assert_eq!(read(&reader, pack, 0, len), Ok(()));
    }
}

fn readers_share_a_fetch(site: Site) {
    site.write(pack(1), MIB);
    let reader = site.client();
    let reads: Vec<_> = (0..200).map(|n| start_read(&reader, pack(1), n * 5000, 5000)).collect();
    reads.into_iter().for_each(|read| wait(read).unwrap());
    assert_eq!(reader.counters().fetches, 1);
}

fn the_cache_keeps_to_its_size(site: Site) {
    for (cache_bytes, batches) in [(0, 1..=4), (5 * MIB, 5..=8)] {
        let packs = Packs::new(site.store(), cache_bytes as usize);
        batches.clone().for_each(|batch| wait(start_upload(&packs, pack(batch), 3 * MIB)));
        for batch in batches {
            assert_eq!(read(&packs, pack(batch), 0, 3 * MIB), Ok(()));
            assert!(packs.counters().cached_bytes <= cache_bytes.into());
        }
    }
}

/// A read keeps its pieces until it has all, and each may come from another segment.
#[test]
fn a_short_piece_does_not_keep_its_segment_in_memory() {
    let site = Site::directory();
    let packs = site.client();
    wait(start_upload(&packs, pack(1), MIB));
    let piece = packs.read_cached(pack(1), 100, 50).unwrap();
    assert!(piece.try_into_mut().is_ok_and(|own| own.capacity() < 4096));
}
