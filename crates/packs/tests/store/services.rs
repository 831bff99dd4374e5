//! What differs among S3 services, and what they are spared.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use deputy_garage::Garage;
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs, ReadError};

use crate::gateway::{behind, reply};
use crate::site::{MIB, Site, eventually, pack, read, start_upload, wait};

#[test]
fn no_sync_succeeds_in_a_bucket_that_was_wiped_a_moment_ago() {
    let site = Site::garage();
    let writer = site.client();
    (1..4).for_each(|batch| wait(start_upload(&writer, pack(batch), 10)));
    site.drop_object(&format!("{}/deputy-store", site.cluster.id));
    let upload = start_upload(&writer, pack(4), 10);
    eventually(|| {
        assert!(upload.try_recv().is_err());
        writer.counters().retries > 2
    });
}

#[test]
fn a_pack_is_not_sent_again_because_the_look_at_the_marker_has_failed() {
    let (site, looks) = (Site::garage(), AtomicU32::new(0));
    let store = behind(&site, move |request, service| {
        let fails = request.starts_with("HEAD") && (1..=3).contains(&looks.fetch_add(1, SeqCst));
        if fails { reply("503 Slow Down", "") } else { service() }
    });
    wait(start_upload(&Packs::new(store, DEFAULT_CACHE_BYTES), pack(1), 10));
    assert_eq!(site.tries(pack(1)).len(), 1);
}

#[test]
fn a_key_that_gives_403_is_missing_only_if_a_listing_lacks_it() {
    for is_there in [false, true] {
        let (site, is_mended) = (Site::garage(), Arc::new(AtomicBool::new(false)));
        site.write(pack(if is_there { 1 } else { 10 }), 10);
        let mended = is_mended.clone();
        let store = behind(&site, move |request, service| {
            let is_refused = match request.contains("list-type") {
                true => !is_there && !mended.load(SeqCst),
                false => request.starts_with("GET") && !(is_there && mended.load(SeqCst)),
            };
            if is_refused { reply("403 Forbidden", "") } else { service() }
        });
        let reader = Packs::new(store, DEFAULT_CACHE_BYTES);
        let same = reader.clone();
        let reading = std::thread::spawn(move || read(&same, pack(1), 0, 10));
        eventually(|| reader.counters().retries > 2 || reading.is_finished());
        assert!(!reading.is_finished());
        is_mended.store(true, SeqCst);
        eventually(|| reading.is_finished());
        assert_eq!(reading.join().unwrap(), if is_there { Ok(()) } else { Err(ReadError::Gone) });
    }
}

#[test]
fn every_pack_that_a_store_confirms_as_its_disk_fills_can_be_read() {
    let site = Site::new(Some(Garage::on_a_small_disk(4 * MIB)));
    let (writer, len) = (site.client(), 700_000);
    let is_confirmed = |&batch: &u64| {
        let (upload, mut is_durable) = (start_upload(&writer, pack(batch), len), false);
        eventually(|| {
            is_durable = upload.try_recv().is_ok();
            is_durable || writer.counters().retries > 2
        });
        is_durable
    };
    let confirmed = Vec::from_iter((1..=8).take_while(is_confirmed));
    assert!((1..8).contains(&confirmed.len()), "no more than 4 MiB fit, but it has confirmed {confirmed:?}");
    confirmed.into_iter().for_each(|batch| read(&site.client(), pack(batch), 0, len).unwrap());
}
