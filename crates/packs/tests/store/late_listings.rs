//! A reader's node of a service may list a key later than its writer's, and may end a listing oddly.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use deputy_packs::{Packs, ReadError};
use deputy_proto::{PackId, PackRange};
use deputy_store::Key;

use crate::gateway::{behind, reply};
use crate::site::{Site, contents, pack, read, wait};

fn read_patiently(reader: &Packs, batch: u64) -> Receiver<Result<Bytes, ReadError>> {
    let (done, outcome) = channel();
    let range = PackRange { pack: pack(batch), offset: 0, len: 9000 };
    reader.read_range(range, true, move |it| _ = done.send(it));
    outcome
}

#[test]
fn a_pack_is_called_lost_only_once_listings_have_caught_up() {
    let (site, lags) = (Site::garage(), Arc::new(AtomicBool::new(true)));
    site.write_again(pack(1), 9000);
    let is_lagging = lags.clone();
    let store = behind(&site, move |request, service| {
        match request.contains("list-type") && is_lagging.load(SeqCst) {
            true => reply("200 OK", "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"),
            false => service(),
        }
    });
    let reader = Packs::new(store, 0);
    assert_eq!(read(&reader, pack(1), 0, 9000), Err(ReadError::Gone), "only a listing shows it");
    let [late, lost] = [1, 2].map(|batch| read_patiently(&reader, batch));
    // That is longer than the wait which a pack gets in any case.
    assert!(late.recv_timeout(Duration::from_secs(7)).is_err());
    lags.store(false, SeqCst);
    assert_eq!((wait(late), wait(lost)), (Ok(contents(pack(1), 0, 9000)), Err(ReadError::Gone)));
}

/// The reader's tracer is listed at once.
#[test]
#[should_panic(expected = "known issue: a pack that is listed late is called lost")]
fn a_pack_is_not_called_lost_though_it_is_listed_long_after_a_later_key() {
    let (site, lags) = (Site::garage(), Arc::new(AtomicBool::new(true)));
    site.write_again(pack(1), 9000);
    let (is_lagging, first_try) = (lags.clone(), Key::first(pack(1)).name());
    let store = behind(&site, move |request, service| {
        match request.contains("list-type") && request.contains(&first_try) && is_lagging.load(SeqCst) {
            true => reply("200 OK", "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"),
            false => service(),
        }
    });
    let reader = Packs::new(store, 0);
    // The lag lasts until the reader gives up, so that a slow machine does not outlast it.
    let outcome = read_patiently(&reader, 1).recv_timeout(Duration::from_secs(200));
    lags.store(false, SeqCst);
    assert_eq!(read(&site.client(), pack(1), 0, 9000), Ok(()));
    assert_ne!(outcome, Ok(Err(ReadError::Gone)), "known issue: a pack that is listed late is called lost");
}

#[test]
fn a_listing_ends_at_an_empty_token() {
    let (site, listings) = (Site::garage(), AtomicU32::new(0));
    let last_page =
        "<ListBucketResult><IsTruncated>false</IsTruncated><NextContinuationToken/></ListBucketResult>";
    let store = behind(&site, move |request, service| match request.contains("list-type") {
        true if listings.fetch_add(1, SeqCst) < 100 => reply("200 OK", last_page),
        true => reply("403 Forbidden", ""),
        false => service(),
    });
    let (runtime, objects) = (store.runtime(), &store.objects);
    assert_eq!(runtime.block_on(objects.later_tries(pack(1))), Ok(vec![]));
    assert!(runtime.block_on(objects.list_shared_packs()).unwrap().is_empty());
    assert_eq!(runtime.block_on(objects.stamps(vec![PackId::in_lane(1, 1000, 0)])), Ok(vec![None]));
}
