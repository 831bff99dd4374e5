//! Open bugs: what others do to the store, which no node can see.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use deputy_collector::Sweeper;
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs};
use parking_lot::Mutex;

use crate::gateway::behind;
use crate::site::{MIB, SHARD, Shard, Site, eventually, pack, read, start_upload, wait};

/// As `rsync` does, it lists first.
#[test]
#[should_panic(expected = "limit: a copy misses a pack that moves")]
fn a_copy_of_a_store_that_is_in_use_has_a_pack_that_is_compacted_meanwhile() {
    let (site, mut shard) = (Site::directory(), Shard::new(1, &[(1, 0, 20_000)]));
    site.write(pack(1), MIB);
    let listed = site.tries(pack(1));
    let is_copied = || listed.iter().any(|name| fs::read(site.root().join(name)).is_ok());
    assert!(is_copied());
    let mut sweeper = Sweeper::new(site.store(), SHARD);
    assert!((0..2).any(|_| sweeper.sweep(&mut shard).unwrap().compacted == 1));
    assert!(is_copied(), "limit: a copy misses a pack that moves");
}

/// The service loses its marker, and so is the wrong bucket. The gateway goes on answering for the marker as the right one did.
#[test]
#[should_panic(expected = "known issue: two buckets at one address")]
fn an_upload_does_not_count_if_only_another_bucket_at_that_address_has_the_marker() {
    let (site, answers) = (Site::garage(), Mutex::new(BTreeMap::new()));
    let store = behind(&site, move |request, service| match request.contains("/deputy-store") {
        true => answers.lock().entry(request.to_owned()).or_insert_with(service).clone(),
        false => service(),
    });
    let writer = Packs::new(store, DEFAULT_CACHE_BYTES);
    wait(start_upload(&writer, pack(1), 10));
    site.drop_object(&format!("{}/deputy-store", site.cluster.id));
    let outcome = start_upload(&writer, pack(2), 10).recv_timeout(Duration::from_secs(120));
    assert!(outcome.is_err(), "known issue: two buckets at one address");
}

/// As above, but one answer has shown the other bucket. That takes uploads, and gives them back.
#[test]
fn a_writer_that_has_once_met_another_bucket_counts_no_upload_to_that() {
    let (site, answers) = (Site::garage(), Mutex::new(Vec::new()));
    let store = behind(&site, move |request, service| {
        if !request.contains("/deputy-store") {
            return service();
        }
        let (answer, mut answers) = (service(), answers.lock());
        let has_missed = answers.iter().any(|it: &Vec<u8>| it.starts_with(b"HTTP/1.1 404"));
        answers.push(answer.clone());
        if has_missed { answers[0].clone() } else { answer }
    });
    let (writer, marker) =
        (Packs::new(store.clone(), DEFAULT_CACHE_BYTES), format!("{}/deputy-store", site.cluster.id));
    wait(start_upload(&writer, pack(1), 10));
    site.drop_object(&marker);
    assert_eq!([(); 2].map(|()| store.probe().is_ok()), [false, true]);

    let upload = start_upload(&writer, pack(2), 10);
    eventually(|| writer.counters().retries >= 3 || writer.counters().uploads == 2);
    assert_eq!(writer.counters().uploads, 1);
    site.garage.as_ref().unwrap().excuse(&marker);
    site.store().create().unwrap();
    wait(upload);
    assert_eq!(read(&site.client(), pack(2), 0, 10), Ok(()));
}
