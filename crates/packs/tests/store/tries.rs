//! Each try at writing a pack has a key of its own. Readers find one, and collectors leave one that the store has confirmed.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use deputy_collector::{Depth, Sweeper, scrub};
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs};
use deputy_proto::Resident;
use deputy_store::Store;

use crate::gateway::{behind, reply};
use crate::site::{
    MIB, SHARD, Shard, Site, contents, eventually, pack, read, start_read, start_upload, upload_again, wait,
};

crate::on_each_store!(
    spare_tries_go_once_their_batch_is_applied_and_not_before,
    a_reader_whose_try_has_gone_finds_another,
    tries_that_are_damaged_in_different_places_make_one_that_is_whole,
    the_blocks_of_every_shelving_survive_a_rewrite,
);

const LEN: u32 = 200_000;

/// Two rounds, since a pack is rewritten only if it was worth that in the last one too.
fn collect(store: Store, shard: &Shard) -> bool {
    let mut sweeper = Sweeper::new(store, SHARD);
    (0..2).all(|_| sweeper.sweep(&mut shard.clone()).is_ok())
}

fn using(len: u32) -> Shard {
    Shard::new(1, &[(1, 0, len)])
}

fn is_put(request: &str) -> bool {
    request.starts_with("PUT")
}

fn is_deletion(request: &str) -> bool {
    request.starts_with("POST") || request.starts_with("DELETE")
}

/// It stores what it is sent, but says of so many writes that they have failed.
fn losing_receipts(site: &Site, count: u32) -> Store {
    let puts = AtomicU32::new(0);
    behind(site, move |request, service| match service() {
        _ if is_put(request) && puts.fetch_add(1, SeqCst) < count => reply("503 Slow Down", ""),
        answer => answer,
    })
}

/// The same, for a writer that may delete nothing.
fn losing_receipts_and_deleting_nothing(site: &Site, count: u32) -> Store {
    let puts = AtomicU32::new(0);
    behind(site, move |request, service| match request {
        _ if is_deletion(request) => reply("403 Forbidden", ""),
        _ if is_put(request) && puts.fetch_add(1, SeqCst) < count => {
            (service(), reply("503 Slow Down", "")).1
        }
        _ => service(),
    })
}

fn spare_tries_go_once_their_batch_is_applied_and_not_before(site: Site) {
    site.write(pack(1), LEN);
    (0..2).for_each(|_| site.write_again(pack(1), LEN));
    let before = site.tries(pack(1));
    assert!(collect(site.store(), &Shard::new(0, &[])));
    assert_eq!((before.len(), site.tries(pack(1))), (3, before.clone()));

    assert!(collect(site.store(), &using(LEN)));
    let [left] = &site.tries(pack(1))[..] else { panic!("one should be left") };
    assert!(before.iter().all(|old| old < left), "no listing shows which of the old was confirmed");
    assert_eq!(read(&site.client(), pack(1), 0, LEN), Ok(()));

    assert!(collect(site.store(), &Shard::new(1, &[])));
    assert!(!site.store().has_packs().unwrap());
    assert!(!site.root().join(site.name(pack(1)) + ".tries").exists());
}

fn a_reader_whose_try_has_gone_finds_another(site: Site) {
    site.write(pack(1), LEN);
    (0..2).for_each(|_| site.write_again(pack(1), LEN));
    let (reader, tries) = (Packs::new(site.store(), 0), site.tries(pack(1)));
    for name in [&tries[0], &tries[2]] {
        assert_eq!(read(&reader, pack(1), 0, LEN), Ok(()));
        site.drop_object(name);
    }
    assert_eq!(read(&reader, pack(1), 0, LEN), Ok(()));
    assert!(scrub(&site.store(), [pack(1)], Depth::Contents).unwrap()[&pack(1)].is_sound());
}

fn tries_that_are_damaged_in_different_places_make_one_that_is_whole(site: Site) {
    site.write_again(pack(1), LEN);
    site.tamper(pack(1), |object| object[50_000] ^= 1);
    site.write(pack(1), LEN);
    site.tamper(pack(1), |object| object[100] ^= 1);
    assert_eq!(read(&site.client(), pack(1), 0, LEN), Ok(()));
    assert!(collect(site.store(), &using(LEN)));
    assert_eq!((site.tries(pack(1)).len(), read(&site.client(), pack(1), 0, LEN)), (1, Ok(())));
}

/// As after an override, which brings dead parts back to life. Either try may be the higher.
fn the_blocks_of_every_shelving_survive_a_rewrite(site: Site) {
    let (pack, store, parts) = (pack(1).resident(), site.store(), [(0, 8192), (16_384, 1000)]);
    for (offset, len) in parts {
        let (done, is_durable) = std::sync::mpsc::channel();
        let part = Resident { pack, offset, bytes: contents(pack, offset, len) };
        store.shelve(pack, false, vec![part], move |it| done.send(it).unwrap());
        assert!(wait(is_durable));
    }
    let shard = Shard::new(u64::MAX, &parts.map(|(offset, len)| (pack.batch.0, offset, len)));
    for tries in [2, 1] {
        assert_eq!(site.tries(pack).len(), tries);
        let condition = &scrub(&site.store(), [pack], Depth::Contents).unwrap()[&pack];
        for (offset, len) in parts {
            assert_eq!(
                (read(&site.client(), pack, offset, len), condition.fault(offset, len)),
                (Ok(()), None)
            );
        }
        assert!(collect(site.store(), &shard));
    }
}

#[test]
fn an_upload_and_a_read_that_meet_no_trouble_list_nothing() {
    let site = Site::garage();
    let (writer, garage) = (site.client(), site.garage.as_ref().unwrap());
    wait(start_upload(&writer, pack(9), 10));
    let before = garage.requests().len();
    wait(start_upload(&writer, pack(1), 2 * MIB));
    let reader = site.client();
    (0..2).for_each(|segment| read(&reader, pack(1), segment * MIB, MIB).unwrap());
    // It also reads ahead, into a pack that is not there.
    eventually(|| reader.counters().fetches == 3);
    let mut methods =
        Vec::from_iter(garage.requests().split_off(before).into_iter().map(|(method, _)| method));
    // The ends of the pack's three blocks are read back beside the check of the marker.
    methods[1..5].sort();
    assert!(
        methods == ["PUT", "GET", "GET", "GET", "HEAD", "GET", "GET", "GET"] || reader.counters().repeats > 0,
        "{methods:?}"
    );
}

#[test]
#[should_panic(expected = "keys were written twice")]
fn the_test_store_notices_a_second_write_to_a_key() {
    let site = Site::garage();
    (0..2).for_each(|_| site.write(pack(1), 10));
}

#[test]
fn an_upload_whose_receipts_are_lost_rests_on_none_of_those_tries() {
    let site = Site::garage_cluster(3);
    let writer = Packs::new(losing_receipts_and_deleting_nothing(&site, 3), DEFAULT_CACHE_BYTES);
    wait(start_upload(&writer, pack(1), LEN));
    let mut puts = site.garage.as_ref().unwrap().requests();
    puts.retain(|(method, key)| method == "PUT" && key.starts_with(&site.name(pack(1))));
    assert_eq!((puts.len(), site.tries(pack(1)).len()), (4, 4));

    // A new era has collected the one that was confirmed. The others are whole, for now.
    site.drop_object(&puts[3].1);
    upload_again(&writer, pack(1), LEN);
    puts[..3].iter().for_each(|(_, key)| site.drop_object(key));
    assert_eq!(read(&site.client(), pack(1), 0, LEN), Ok(()));
}

/// No collector may touch them before the batch is saved, and a store that they had filled would never let it be.
#[test]
fn an_upload_that_fails_again_and_again_does_not_fill_the_store() {
    let site = Site::garage();
    wait(start_upload(&Packs::new(losing_receipts(&site, 7), DEFAULT_CACHE_BYTES), pack(1), LEN));
    eventually(|| site.tries(pack(1)).len() == 2);
    site.drop_object(&site.name(pack(1)));
    assert_eq!(read(&site.client(), pack(1), 0, LEN), Ok(()));
}

#[test]
fn shelving_that_fails_again_and_again_does_not_fill_the_store() {
    let site = Site::garage();
    let (pack, store) = (pack(1).resident(), losing_receipts(&site, 4));
    for number in 0..=4 {
        let (done, is_durable) = std::sync::mpsc::channel();
        let part = Resident { pack, offset: 0, bytes: contents(pack, 0, 1000) };
        store.shelve(pack, false, vec![part], move |it| done.send(it).unwrap());
        assert_eq!(wait(is_durable), number == 4);
    }
    eventually(|| site.tries(pack).len() == 1);
    assert_eq!(read(&site.client(), pack, 0, 1000), Ok(()));
}

#[test]
fn a_repeat_has_another_key_and_other_bytes_and_is_found_while_the_first_try_hangs() {
    let site = Site::garage_cluster(3);
    let first = format!("{} ", site.name(pack(1)));
    let store = behind(&site, move |request, service| {
        let answer = service();
        while request.contains(&first) {
            std::thread::park();
        }
        answer
    });
    let writer = Packs::new(store.clone(), DEFAULT_CACHE_BYTES);
    let upload = start_upload(&writer, pack(1), LEN);
    eventually(|| !site.tries(pack(1)).is_empty());
    eventually(|| {
        writer.upload_again(pack(1));
        upload.try_recv().is_ok()
    });
    let began = std::time::Instant::now();
    assert_eq!(read(&Packs::new(store, DEFAULT_CACHE_BYTES), pack(1), 0, LEN), Ok(()));
    assert!(began.elapsed().as_secs() < 55, "it has waited for the request to be given up");

    let mut last_words = Vec::new();
    for name in &site.tries(pack(1))[..2] {
        site.tamper(pack(1), |object| last_words.push(*object.last_chunk::<8>().unwrap()));
        site.drop_object(name);
    }
    assert_ne!(last_words[0], last_words[1]);
}

#[test]
fn a_rewrite_that_is_not_confirmed_deletes_no_other_try() {
    let site = Site::garage_cluster(3);
    site.write(pack(1), MIB);
    assert!(!collect(losing_receipts(&site, u32::MAX), &using(10)));
    assert_eq!(site.tries(pack(1)), [site.name(pack(1))]);
}

/// Its collector has died before the receipt came. The next one sees a small try that has all that files need.
#[test]
fn a_try_that_was_left_by_a_crash_is_not_relied_on() {
    let site = Site::garage_cluster(3);
    site.write(pack(1), MIB);
    assert!(!collect(losing_receipts_and_deleting_nothing(&site, u32::MAX), &using(10)));
    let [_, unconfirmed] = &site.tries(pack(1))[..] else { panic!("there should be two") };
    assert!(collect(site.store(), &using(10)));
    site.drop_object(unconfirmed);
    assert_eq!((site.tries(pack(1)).len(), read(&site.client(), pack(1), 0, 10)), (1, Ok(())));
}

/// Garage does that for a moment, if it keeps three copies.
#[test]
fn a_try_that_is_listed_though_it_has_been_deleted_causes_no_rewrite() {
    let (site, stale) = (Site::garage(), Mutex::new(None));
    site.write(pack(1), LEN);
    site.write_again(pack(1), LEN);
    let store = behind(&site, move |request, service| {
        match request.contains("list-type") && !request.contains("tries") {
            true => stale.lock().unwrap().get_or_insert_with(service).clone(),
            false => service(),
        }
    });
    assert!(collect(store.clone(), &using(LEN)));
    let rewritten = site.tries(pack(1));
    assert!(collect(store, &using(LEN)));
    assert_eq!((rewritten.len(), site.tries(pack(1))), (1, rewritten));
}

/// A second cold start would spend it again, and use the ids of the first.
#[test]
fn a_ticket_that_is_listed_though_it_has_been_deleted_stays_spent() {
    let (site, stale) = (Site::garage(), Mutex::new(None));
    [0, 1, 2, 2, 3].into_iter().for_each(|number| site.store().add_ticket(number).unwrap());
    let store = behind(&site, move |request, service| match request.contains("list-type") {
        true => stale.lock().unwrap().get_or_insert_with(service).clone(),
        false => service(),
    });
    assert_eq!(store.tickets(), Ok(0..4));
    store.delete_tickets_below(2).unwrap();
    assert_eq!(store.tickets(), Ok(2..4));
}

#[test]
fn a_store_that_deletes_nothing_is_not_filled_with_rewrites() {
    let (site, is_refusing) = (Site::garage(), Arc::new(AtomicBool::new(true)));
    site.write(pack(1), MIB);
    let refuses = is_refusing.clone();
    let store = behind(&site, move |request, service| match request {
        _ if is_deletion(request) && refuses.load(SeqCst) => reply("403 Forbidden", ""),
        _ => service(),
    });
    let mut sweeper = Sweeper::new(store, SHARD);
    (0..8).for_each(|_| _ = sweeper.sweep(&mut using(10)));
    assert_eq!(site.tries(pack(1)).len(), 2);
    is_refusing.store(false, SeqCst);
    sweeper.sweep(&mut using(10)).unwrap();
    assert_eq!(site.tries(pack(1)).len(), 1);
}

/// A service that deletes a request's keys one by one could not finish a thousand in time.
#[test]
fn dead_packs_are_deleted_a_hundred_to_a_request() {
    let (site, deletions) = (Site::garage(), Arc::new(AtomicU32::new(0)));
    (1..=101).for_each(|batch| site.write(pack(batch), 1));
    let count = deletions.clone();
    let store = behind(&site, move |request, service| {
        count.fetch_add(is_deletion(request).into(), SeqCst);
        service()
    });
    let round = Sweeper::new(store, SHARD).sweep(&mut Shard::new(101, &[])).unwrap();
    assert_eq!((round.deleted, deletions.load(SeqCst)), (101, 2));
    assert_eq!(site.store().size(SHARD.0 + 1).unwrap().objects, 0);
}

/// Whatever the reader is about to ask for has just been replaced, sixteen times in a row.
#[test]
fn a_reader_follows_a_pack_that_is_rewritten_between_each_listing_and_its_fetch() {
    let site = Arc::new(Site::garage());
    site.write(pack(1), LEN);
    let (rewrites, shared) = (Arc::new(Mutex::new(0)), Arc::downgrade(&site));
    let count = rewrites.clone();
    let store = behind(&site, move |request, service| {
        let mut count = count.lock().unwrap();
        if request.starts_with("GET") && !request.contains("list-type") && *count < 16 {
            let site = shared.upgrade().unwrap();
            site.write_again(pack(1), LEN);
            assert!(collect(site.store(), &using(LEN)));
            *count += 1;
        }
        service()
    });
    assert_eq!(wait(start_read(&Packs::new(store, DEFAULT_CACHE_BYTES), pack(1), 0, LEN)), Ok(()));
    assert_eq!(*rewrites.lock().unwrap(), 16);
}

#[test]
fn an_empty_directory_for_tries_goes_with_its_pack() {
    let site = Site::directory();
    site.write(pack(1), 10);
    let left = site.root().join(site.name(pack(1)) + ".tries");
    std::fs::create_dir(&left).unwrap();
    assert!(collect(site.store(), &Shard::new(1, &[])));
    assert!(!left.exists());
}

/// As after an outage, while their connections are in TCP's back-off. They hold all turns, the urgent ones too.
#[test]
fn one_repeat_that_gets_through_has_every_stuck_upload_repeated() {
    const UPLOADS: u32 = 96;
    let (site, stuck) = (Site::garage(), Arc::new(AtomicU32::new(0)));
    let count = stuck.clone();
    let store = behind(&site, move |request, service| {
        if is_put(request) && !request.contains(".tries/") {
            count.fetch_add(1, SeqCst);
            loop {
                std::thread::park();
            }
        }
        service()
    });
    let writer = Packs::new(store, 0);
    let uploads = Vec::from_iter((1..=UPLOADS).map(|batch| start_upload(&writer, pack(batch.into()), 10)));
    eventually(|| stuck.load(SeqCst) == UPLOADS / 2);
    writer.expedite(SHARD, pack(1).session);
    eventually(|| stuck.load(SeqCst) == UPLOADS);
    // On a busy machine it takes longer until the others are slow beside a repeat.
    for batch in (1..).take_while(|_| writer.counters().pending_uploads > 0) {
        std::thread::sleep(std::time::Duration::from_secs(1));
        writer.upload_again(pack(batch));
    }
    uploads.into_iter().for_each(wait);
    assert_eq!(writer.counters().retries, 0, "some have waited until their requests were given up");
}

/// Garage 2.2 says so of a key that it has never had.
#[test]
fn a_deletion_that_finds_no_such_key_has_succeeded() {
    let site = Site::garage();
    site.write(pack(1), MIB);
    let (refused, has_stored) = (std::sync::OnceLock::new(), AtomicBool::new(false));
    let store = behind(&site, move |request, service| match refused.get() {
        None if is_put(request) => {
            let path = request.split(' ').nth(1).unwrap();
            refused.set(path.splitn(3, '/').last().unwrap().to_owned()).unwrap();
            reply("503 Slow Down", "")
        }
        Some(key) if is_deletion(request) && !has_stored.load(SeqCst) => {
            let error = format!("<Key>{key}</Key><Code>NoSuchKey</Code><Message>Key not found</Message>");
            reply("200 OK", &format!("<DeleteResult><Error>{error}</Error></DeleteResult>"))
        }
        _ => {
            has_stored.fetch_or(is_put(request), SeqCst);
            service()
        }
    });
    let mut sweeper = Sweeper::new(store, SHARD);
    let compacted = [(); 3].map(|()| sweeper.sweep(&mut using(10)).ok().map(|round| round.compacted));
    assert_eq!(compacted, [Some(0), None, Some(1)]);
}

#[test]
fn an_old_try_stays_until_a_listing_shows_the_new_one() {
    let (site, late_listings) = (Site::garage(), Mutex::new(0..0));
    site.write(pack(1), MIB);
    let store = behind(&site, move |request, service| {
        if is_put(request) {
            *late_listings.lock().unwrap() = 0..3;
        }
        match request.contains("list-type") && late_listings.lock().unwrap().next().is_some() {
            true => reply("200 OK", "<ListBucketResult></ListBucketResult>"),
            false => service(),
        }
    });
    assert!(collect(store.clone(), &using(10)));
    assert!(!site.tries(pack(1)).contains(&site.name(pack(1))));
    assert_eq!(read(&Packs::new(store, 0), pack(1), 0, 10), Ok(()));
}
