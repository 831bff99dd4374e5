//! A service may confirm a write and lose some of its bytes, as Garage 2.2 does once its disks are full.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::channel;

use deputy_collector::{Sharer, Sweeper};
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs};
use deputy_proto::{Checkup, Chunk, ChunkHash, Health, PackId, Resident, ServerId};
use deputy_store::{Store, StoreTester};
use parking_lot::Mutex;

use crate::gateway::{behind, reply};
use crate::site::{MIB, SHARD, Shard, Site, contents, eventually, pack, read, start_upload, wait};

/// Neither the start nor the end of any object here.
const MIDDLE: Range<u32> = 5000..5001;

/// Reads fail that touch the `lost` bytes of the first `count` objects that are written through it.
fn losing(site: &Site, lost: Range<u32>, count: usize) -> Store {
    let spoilt = Mutex::new(Vec::new());
    behind(site, move |request, service| {
        let ((method, target), answer) = (request.split_once(' ').unwrap(), service());
        let mut spoilt = spoilt.lock();
        if method == "PUT" && spoilt.len() < count {
            spoilt.push(target.to_owned());
        }
        let is_lost = range_of(&answer).is_some_and(|sent| sent.start < lost.end && lost.start < sent.end);
        if is_lost && spoilt.iter().any(|it| it == target) { reply("500 Internal Error", "") } else { answer }
    })
}

fn range_of(answer: &[u8]) -> Option<Range<u32>> {
    let text = String::from_utf8_lossy(answer);
    let (first, last) = text.split_once("content-range: bytes ")?.1.split_once('/')?.0.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u32>().ok()? + 1)
}

#[test]
fn an_upload_that_has_lost_any_of_its_blocks_is_deleted_and_made_again() {
    let site = Site::garage();
    for block in 0..3 {
        let (pack, store) = (pack(block.into()), losing(&site, block * MIB..(block + 1) * MIB, 1));
        wait(start_upload(&Packs::new(store.clone(), DEFAULT_CACHE_BYTES), pack, 2 * MIB));
        assert!(matches!(&site.tries(pack)[..], [only] if *only != site.name(pack)), "block {block}");
        assert_eq!(read(&Packs::new(store, DEFAULT_CACHE_BYTES), pack, 0, 2 * MIB), Ok(()));
    }
}

#[test]
fn an_advance_is_read_back_like_any_other_upload() {
    let (site, advance) = (Site::garage(), pack(1).advance(PackId::MAX_ADVANCES - 1));
    let store = losing(&site, 0..MIB, 1);
    wait(start_upload(&Packs::new(store.clone(), DEFAULT_CACHE_BYTES), advance, 9000));
    assert!(matches!(&site.tries(advance)[..], [only] if *only != site.name(advance)));
    assert_eq!(read(&Packs::new(store, DEFAULT_CACHE_BYTES), advance, 0, 9000), Ok(()));
}

#[test]
fn uploads_to_a_store_that_fills_up_and_loses_what_it_confirms_wait_and_all_can_be_read_afterwards() {
    const LEN: u32 = 700_000;
    let (site, room, lost) = (Site::garage(), Arc::new(Mutex::new(0..21)), Mutex::new(Vec::new()));
    let left = room.clone();
    let store = behind(&site, move |request, service| match request.split_once(' ').unwrap() {
        ("PUT", target) if left.lock().next().is_none() => {
            lost.lock().push(target.to_owned());
            service()
        }
        ("GET", target) if lost.lock().iter().any(|it| it == target) => reply("500 Internal Error", ""),
        _ => service(),
    });
    let writer = Packs::new(store.clone(), DEFAULT_CACHE_BYTES);
    (0..21).for_each(|batch| wait(start_upload(&writer, pack(batch), LEN)));
    let waiting = Vec::from_iter((21..30).map(|batch| start_upload(&writer, pack(batch), LEN)));
    eventually(|| writer.counters().retries >= 27 || writer.counters().uploads > 21);
    assert_eq!(writer.counters().uploads, 21);
    *room.lock() = 0..u32::MAX;
    waiting.into_iter().for_each(wait);
    let reader = Packs::new(store, 0);
    (0..30).for_each(|batch| assert_eq!(read(&reader, pack(batch), 0, LEN), Ok(()), "{batch}"));
}

/// The first `count` of the reads after the first write get `status`, if they begin with `method`.
fn throttling(site: &Site, method: &'static str, status: &'static str, count: u32) -> Store {
    let left = Mutex::new(None);
    behind(site, move |request, service| {
        if request.starts_with("PUT") {
            left.lock().get_or_insert(0..count);
        }
        let is_refused = request.starts_with(method) && left.lock().as_mut().and_then(Range::next).is_some();
        if is_refused { reply(status, "") } else { service() }
    })
}

#[test]
fn an_upload_whose_checks_are_throttled_is_neither_deleted_nor_sent_again() {
    let site = Site::garage();
    let cases = [("GET", "503 Slow Down"), ("HEAD", "503 Slow Down"), ("GET", "429 Too Many")];
    for (pack, (method, status)) in (1..).map(pack).zip(cases) {
        let writer = Packs::new(throttling(&site, method, status, 12), DEFAULT_CACHE_BYTES);
        wait(start_upload(&writer, pack, 10_000));
        assert_eq!(site.tries(pack), [site.name(pack)], "{method} {status}");
    }
}

#[test]
fn an_upload_that_stays_throttled_does_not_count_and_is_made_again() {
    let site = Site::garage();
    let name = site.name(pack(1)) + " ";
    let store = behind(&site, move |request, service| {
        if request.starts_with("GET") && request.contains(&name) { reply("503 Busy", "") } else { service() }
    });
    wait(start_upload(&Packs::new(store, DEFAULT_CACHE_BYTES), pack(1), 10_000));
    assert!(matches!(&site.tries(pack(1))[..], [only] if *only != site.name(pack(1))));
}

#[test]
fn compaction_keeps_the_old_copy_if_the_new_one_cannot_be_read_whole() {
    let (site, shard) = (Site::garage(), Shard::new(1, &[(1, 0, 20_000)]));
    site.write(pack(1), MIB);
    let compacts = |store| {
        let mut sweeper = Sweeper::new(store, SHARD);
        (0..2).any(|_| sweeper.sweep(&mut shard.clone()).is_ok_and(|round| round.compacted == 1))
    };
    assert!(!compacts(losing(&site, MIDDLE, usize::MAX)));
    assert_eq!(site.tries(pack(1)), [site.name(pack(1))]);
    assert!(compacts(site.store()));
}

#[test]
fn a_shelving_counts_only_if_it_can_be_read_whole() {
    let (site, pack) = (Site::garage(), pack(1).resident());
    let store = losing(&site, MIDDLE, 1);
    let outcomes = [true, false].map(|is_first| {
        let ((done, is_durable), bytes) = (channel(), contents(pack, 0, 20_000));
        store.shelve(pack, is_first, vec![Resident { pack, offset: 0, bytes }], move |it| {
            done.send(it).unwrap()
        });
        wait(is_durable)
    });
    assert_eq!(outcomes, [false, true]);
}

#[test]
fn a_shared_pack_is_made_or_mended_only_if_it_can_be_read_whole() {
    let site = Site::garage();
    site.write(pack(1), 20_000);
    let chunk = Chunk { hash: ChunkHash::of([&contents(pack(1), 0, 20_000)[..]]), offset: 0, len: 20_000 };
    let [bad, good] = [losing(&site, MIDDLE, usize::MAX), site.store()].map(Sharer);
    let copy = |sharer: &Sharer, to| {
        let (done, list) = channel();
        sharer.copy(vec![(pack(1), vec![chunk])], to, move |it| done.send(it.unzip().0).unwrap());
        wait(list)
    };
    let shared = PackId::shared(1, 1).signed();
    assert_eq!(copy(&bad, PackId::shared(1, 0).signed()), None);
    let list = copy(&good, shared).unwrap();

    site.tamper(shared, |object| *object.last_mut().unwrap() ^= 1);
    let mends = |sharer: &Sharer| {
        let (done, health) = channel();
        let checkup = Checkup { pack: shared, list: list.clone(), spares: vec![(pack(1), chunk)] };
        sharer.check(checkup, move |health| done.send(health).unwrap());
        wait(health) == Health::Sound
    };
    assert_eq!((mends(&bad), site.tries(shared)), (false, vec![site.name(shared)]));
    assert!(mends(&good));
}

#[test]
fn a_store_that_loses_what_it_confirms_fails_its_test_but_a_collected_object_does_not_fail_it() {
    let site = Site::garage();
    let dropping = |count: u32| {
        let left = Mutex::new(0..count);
        behind(&site, move |request, service| {
            if request.starts_with("PUT") && left.lock().next().is_some() {
                reply("200 OK", "")
            } else {
                service()
            }
        })
    };
    let verdicts = [losing(&site, MIB..2 * MIB, 1), dropping(u32::MAX), dropping(1)].map(|store| {
        let ((done, has_passed), tester) = (channel(), StoreTester::new(store, SHARD, ServerId(1)));
        tester.test(2 * MIB, move |it| done.send(it).unwrap());
        wait(has_passed)
    });
    assert_eq!(verdicts, [false, false, true]);
}
