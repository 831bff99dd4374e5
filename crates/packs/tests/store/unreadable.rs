//! A real service answers for a bad byte with an error, which must be told from an outage.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::channel;

use deputy_collector::{Depth, Fault, Sharer, Sweeper, scrub};
use deputy_packs::{Packs, ReadError};
use deputy_proto::{Checkup, Chunk, ChunkHash, Health, PackId, ServerId};
use deputy_store::{MarksWriter, Store};

use crate::gateway::{behind, reply};
use crate::site::{SHARD, Shard, Site, contents, eventually, pack, read, start_read, wait};

const LEN: u32 = 200_000;

/// It breaks off every long answer to the reads that it `spoils`.
fn breaking_off(site: &Site, spoils: impl Fn(&str) -> bool + Send + Sync + 'static) -> Store {
    behind(site, move |request, service| {
        let mut answer = service();
        if request.starts_with("GET") && spoils(request) {
            answer.truncate(10_000);
        }
        answer
    })
}

#[test]
fn a_pack_that_a_working_store_cannot_read_is_damaged_until_it_can_and_is_not_deleted() {
    let (site, is_bad) = (Site::garage(), Arc::new(AtomicBool::new(true)));
    (1..=2).for_each(|batch| site.write(pack(batch), LEN));
    let (name, is_still_bad) = (site.name(pack(1)) + " ", is_bad.clone());
    let store = breaking_off(&site, move |request| request.contains(&name) && is_still_bad.load(SeqCst));
    let conditions = scrub(&store, [1, 2].map(pack), Depth::Contents).unwrap();
    assert!(matches!(conditions[&pack(1)].fault(0, 1), Some(Fault::Damaged(_))));
    assert!(conditions[&pack(2)].is_sound());
    let reader = Packs::new(store.clone(), 0);
    assert_eq!(read(&reader, pack(1), 0, LEN), Err(ReadError::Damaged));
    is_bad.store(false, SeqCst);
    assert_eq!(read(&reader, pack(1), 0, LEN), Ok(()));

    is_bad.store(true, SeqCst);
    site.write_again(pack(1), LEN);
    let (before, mut sweeper) = (site.tries(pack(1)), Sweeper::new(store, SHARD));
    (0..2).for_each(|_| _ = sweeper.sweep(&mut Shard::new(1, &[(1, 0, 10)])).unwrap());
    assert_eq!((site.tries(pack(1)), read(&reader, pack(1), 0, LEN)), (before, Ok(())));
}

#[test]
fn neither_throttling_nor_a_service_without_its_disks_is_damage_though_the_marker_is_served() {
    let site = Site::garage();
    site.write(pack(1), LEN);
    let refusing = ["503 Slow Down", "429 Too Many", "502 Bad Gateway", "403 Forbidden"].map(|status| {
        let name = site.name(pack(1));
        behind(
            &site,
            move |request, service| if request.contains(&name) { reply(status, "") } else { service() },
        )
    });
    for store in refusing.into_iter().chain([breaking_off(&site, |_| true)]) {
        assert_eq!(store.probe(), Ok(()));
        assert!(scrub(&store, [pack(1)], Depth::Contents).is_err());
    }
}

#[test]
fn a_short_read_that_fails_is_no_damage_while_the_store_serves_only_small_objects() {
    let site = Site::garage();
    site.write(pack(1), 1000);
    let name = site.name(pack(1)) + " ";
    let store = behind(&site, move |request, service| match request.starts_with("GET") {
        true if request.contains(&name) => reply("500 Internal Error", ""),
        true => service().into_iter().take(10_000).collect(),
        false => service(),
    });
    assert!(scrub(&store, [pack(1)], Depth::Contents).is_err());
}

/// As SeaweedFS does while the node with that object is away.
#[test]
fn a_read_that_takes_seconds_to_fail_is_no_damage() {
    let site = Site::garage();
    site.write(pack(1), LEN);
    let name = site.name(pack(1)) + " ";
    let store = behind(&site, move |request, service| {
        if !(request.starts_with("GET") && request.contains(&name)) {
            return service();
        }
        std::thread::sleep(std::time::Duration::from_secs(2));
        reply("500 Internal Error", "")
    });
    assert!(scrub(&store, [pack(1)], Depth::Contents).is_err());
}

#[test]
fn a_reader_waits_for_a_node_whose_absence_is_reported_at_once_but_not_for_a_few_damaged_packs() {
    let (site, absent) = (Site::garage(), Arc::new(AtomicUsize::new(4)));
    (1..=8).for_each(|batch| site.write(pack(batch), 1000));
    let (names, count) = (Vec::from_iter((1..=8).map(|it| site.name(pack(it)) + " ")), absent.clone());
    let store = behind(&site, move |request, service| {
        let is_absent = names[..count.load(SeqCst)].iter().any(|name| request.contains(name));
        if is_absent { reply("500 Internal Error", "") } else { service() }
    });
    let reader = Packs::new(store, 0);
    let [lost, returning] = [1, 4].map(|batch| start_read(&reader, pack(batch), 0, 1000));
    eventually(|| {
        assert_eq!(reader.counters().damaged_reads, 0);
        reader.trouble().is_some_and(|why| why.contains("is one of its nodes down?"))
    });
    absent.store(3, SeqCst);
    assert_eq!([lost, returning].map(wait), [Err(ReadError::Damaged), Ok(())]);
}

/// A listing of the whole shard begins with 4,000 others.
#[test]
fn a_reader_waits_for_a_range_of_keys_that_fails_far_into_a_large_shard() {
    let (site, is_absent) = (Site::garage(), Arc::new(AtomicBool::new(true)));
    (900..905).for_each(|batch| site.write(pack(batch), 1000));
    let entry = |batch| {
        let (key, time) = (site.name(pack(batch)), "<LastModified>2020-01-01T00:00:00Z</LastModified>");
        format!("<Contents><Key>{key}</Key><Size>1000</Size>{time}</Contents>")
    };
    let many =
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter((10_000..14_000).map(entry)));
    let (range, is_still_absent) = (site.name(pack(90)), is_absent.clone());
    let store = behind(&site, move |request, service| match request {
        _ if request.contains(&format!("%2F{SHARD}%2F ")) => reply("200 OK", &many),
        _ if request.contains(&range) && is_still_absent.load(SeqCst) => reply("500 Internal Error", ""),
        _ => service(),
    });
    assert!(store.size(SHARD.0 + 1).unwrap().objects >= 4000);
    let reader = Packs::new(store, 0);
    let waiting = start_read(&reader, pack(904), 0, 1000);
    eventually(|| {
        assert_eq!(reader.counters().damaged_reads, 0);
        reader.trouble().is_some_and(|why| why.contains("is one of its nodes down?"))
    });
    is_absent.store(false, SeqCst);
    assert_eq!(wait(waiting), Ok(()));
}

#[test]
#[should_panic(expected = "known issue: an absent node passes for damage")]
fn a_reader_waits_for_an_absent_node_that_has_only_its_pack() {
    let site = Site::garage();
    (1..=2).for_each(|batch| site.write(pack(batch), 1000));
    let (name, failures) = (site.name(pack(1)) + " ", AtomicUsize::new(0));
    let store = behind(&site, move |request, service| {
        let is_absent = request.contains(&name) && failures.fetch_add(1, SeqCst) < 500;
        if is_absent { reply("500 Internal Error", "") } else { service() }
    });
    let outcome = read(&Packs::new(store, 0), pack(1), 0, 1000);
    assert_ne!(outcome, Err(ReadError::Damaged), "known issue: an absent node passes for damage");
}

/// Whether the first of so many `packs` is found sound, which can't be read while writes get `status`.
fn verdict_without_writes(packs: u64, status: &'static str) -> Result<bool, String> {
    let site = Site::garage();
    (1..=packs).for_each(|batch| site.write(pack(batch), LEN));
    let name = site.name(pack(1)) + " ";
    let store = behind(&site, move |request, service| match request {
        _ if request.starts_with("PUT") => reply(status, ""),
        _ if request.contains(&name) => reply("500 Internal Error", ""),
        _ => service(),
    });
    scrub(&store, [pack(1)], Depth::Contents).map(|it| it[&pack(1)].is_sound()).map_err(|it| it.to_string())
}

#[test]
fn a_pack_that_cannot_be_read_is_damaged_though_the_store_takes_no_writes() {
    for status in ["507 Insufficient Storage", "403 Forbidden"] {
        assert_eq!(verdict_without_writes(2, status), Ok(false));
    }
}

#[test]
fn no_pack_is_damaged_while_writes_fail_as_they_do_without_a_quorum() {
    assert!(verdict_without_writes(2, "503 Unavailable").unwrap_err().contains("it fails a test"));
}

#[test]
#[should_panic(expected = "known issue: there is no witness")]
fn a_full_stores_only_pack_is_damaged_if_it_cannot_be_read() {
    let outcome = verdict_without_writes(1, "507 Insufficient Storage");
    let lacks_witness = outcome.as_ref().is_err_and(|error| error.contains("it fails a test"));
    assert!(!lacks_witness, "known issue: there is no witness");
    assert_eq!(outcome, Ok(false));
}

#[test]
fn a_shared_pack_that_the_store_cannot_read_is_mended() {
    let (site, shared) = (Site::garage(), PackId::shared(1, 0).signed());
    site.write(pack(1), LEN);
    let chunk = Chunk { hash: ChunkHash::of([&contents(pack(1), 0, LEN)[..]]), offset: 0, len: LEN };
    let ((done, list), sharer) = (channel(), Sharer(site.store()));
    sharer.copy(vec![(pack(1), vec![chunk])], shared, move |it| done.send(it.unzip().0).unwrap());
    let checkup = Checkup { pack: shared, list: wait(list).unwrap(), spares: vec![(pack(1), chunk)] };
    let (name, (done, health)) = (site.name(shared) + " ", channel());
    let store = breaking_off(&site, move |request| request.contains(&name));
    Sharer(store.clone()).check(checkup, move |health| done.send(health).unwrap());
    assert_eq!(wait(health), Health::Sound);
    assert!(scrub(&store, [shared], Depth::Contents).unwrap()[&shared].is_sound());
}

#[test]
fn one_object_of_marks_that_a_working_store_cannot_read_holds_up_no_cold_start() {
    let (site, server) = (Site::garage(), ServerId(1));
    let mut writer = MarksWriter::new(site.store(), server);
    for turn in 1..=2 {
        writer.write(vec![turn].into()).unwrap();
    }
    let read_without = |numbers: &[u64], status: &'static str| {
        let endings =
            Vec::from_iter(numbers.iter().map(|it| format!("-{} ", it << 32 | u64::from(server.0))));
        let store = behind(&site, move |request, service| {
            let is_spoilt = request.contains("/marks/") && endings.iter().any(|it| request.contains(it));
            if is_spoilt { reply(status, "") } else { service() }
        });
        Vec::from_iter(store.marks(server).unwrap().into_iter().map(|(_, bytes)| bytes.ok().map(Vec::from)))
    };
    assert_eq!(read_without(&[1], "503 Slow Down"), [Some(vec![]), Some(vec![2])]);
    assert_eq!(read_without(&[2], "500 Internal Error"), [Some(vec![1]), Some(vec![])]);
    assert_eq!(read_without(&[2], "503 Slow Down"), [Some(vec![1]), None]);
    assert_eq!(read_without(&[1, 2], "500 Internal Error"), [None, None]);
}
