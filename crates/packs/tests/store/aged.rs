//! Steady work costs the store the same, however many servers there are and however much has been deleted.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use deputy_packs::Packs;
use deputy_proto::{Echo, ServerId, Stamp};
use deputy_store::key::NewKey;
use deputy_store::{Echoes, Key, MarksWriter, Store};
use parking_lot::Mutex;

use crate::gateway::{behind, reply};
use crate::on_each_store;
use crate::site::{Site, pack, read, start_upload, wait};

on_each_store!(a_running_server_reads_each_lasting_write_and_a_new_one_every_write);

/// The function takes the requests that the store has had since its last call.
fn watched(site: &Site) -> (Store, impl Fn() -> Vec<String>) {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let noted = requests.clone();
    let store = behind(site, move |request, service| {
        noted.lock().push(request.to_owned());
        service()
    });
    (store, move || std::mem::take(&mut *requests.lock()))
}

fn started(store: Store, server: u32) -> MarksWriter {
    let mut writer = MarksWriter::new(store, ServerId(server));
    writer.read().unwrap();
    writer.write_routine("first".into()).unwrap();
    writer
}

#[test]
fn an_upload_looks_for_the_latest_marks_and_only_without_those_for_the_marker() {
    let site = Site::garage();
    let (mut server, (store, requests)) = (started(site.store(), 0), watched(&site));
    let client = Packs::new(store.clone(), 0);
    let asks_for_marker = |batch| {
        wait(start_upload(&client, pack(batch), 10));
        Vec::from_iter(requests().iter().map(|it| it.contains("deputy-store")))
    };
    assert!(asks_for_marker(1).contains(&true));
    for batch in 2..5 {
        store.expect_stamp(Some(server.write_routine("later".into()).unwrap()));
        assert_eq!(asks_for_marker(batch), [false; 3], "the write, its sample and the marks");
    }
    (0..2).for_each(|_| _ = server.write_routine("unheard".into()).unwrap());
    assert!((5..7).all(|batch| asks_for_marker(batch).contains(&true)));
}

/// A slow store gets no echo in time.
fn echoed(site: &Site) -> (Stamp, Echo) {
    let (server, (announce, announced)) = (site.store(), std::sync::mpsc::channel());
    let stamp = started(server.clone(), 0).write("marks".into()).unwrap();
    server.expect_stamp(Some(stamp));
    let echoes = Echoes::start(&server, 4, move |stamp, echo| _ = announce.send((stamp, echo)));
    loop {
        echoes.follow(stamp);
        if let (stamp, Some(echo)) = announced.recv().unwrap() {
            return (stamp, echo);
        }
    }
}

#[test]
fn an_upload_that_finds_the_echo_of_the_stamp_asks_for_nothing_among_the_marks() {
    let site = Site::garage();
    let ((stamp, echo), (store, requests)) = (echoed(&site), watched(&site));
    let client = Packs::new(store.clone(), 0);
    // A look that is slow, as on a starved machine, is followed by one for the stamp.
    let is_spread = |batch| {
        store.expect_echo(stamp, echo);
        wait(start_upload(&client, pack(batch), 10));
        let requests = requests();
        requests.len() == 3 && !requests.iter().any(|it| it.contains("marks") || it.contains("deputy-store"))
    };
    assert!((1..100).any(is_spread));
}

#[test]
fn an_upload_without_the_echo_counts_only_if_the_stamp_is_there() {
    let site = Site::garage();
    let (stamp, echo) = echoed(&site);
    let (store, gone) = (site.store(), Echo { nonce: !echo.nonce, ..echo });
    let mut batches = 1..;
    let mut upload = |stamp, echo| {
        store.expect_echo(stamp, echo);
        let key = NewKey::first(pack(batches.next().unwrap()));
        store.runtime().block_on(store.objects.upload(key, vec!["bytes".into()])).is_ok()
    };
    assert_eq!([upload(stamp, gone), upload(Stamp::Spent(u64::MAX), gone)], [true, false]);
}

/// As after a cold start: the stamp is a spent ticket, which only a listing shows.
fn spend_a_ticket(site: &Site) -> Stamp {
    (0..2).for_each(|number| site.store().add_ticket(number).unwrap());
    site.store().delete_tickets_below(1).unwrap();
    Stamp::Spent(1)
}

#[test]
fn a_spent_ticket_gets_an_echo_only_in_a_store_that_lacks_it() {
    let site = Site::garage();
    site.store().add_ticket(0).unwrap();
    assert_eq!(site.store().write_echo(Stamp::Spent(1), 4), None);
    let stamp = spend_a_ticket(&site);
    let (echo, (store, requests)) = (site.store().write_echo(stamp, 4).unwrap(), watched(&site));
    let client = Packs::new(store.clone(), 0);
    // A look that is slow, as on a starved machine, is followed by one for the stamp.
    let needs_no_listing = |batch| {
        store.expect_echo(stamp, echo);
        wait(start_upload(&client, pack(batch), 10));
        !requests().iter().any(|it| it.contains("list-type"))
    };
    assert!((1..100).any(needs_no_listing));
}

/// So it is once the collector has deleted the echo of a server that writes no marks.
#[test]
#[should_panic(expected = "known issue: an upload lists the tickets")]
fn an_upload_lists_nothing_though_a_spent_ticket_has_no_echo() {
    let site = Site::garage();
    let (stamp, (store, requests)) = (spend_a_ticket(&site), watched(&site));
    let client = Packs::new(store.clone(), 0);
    wait(start_upload(&client, pack(1), 10));
    requests();
    store.expect_stamp(Some(stamp));
    wait(start_upload(&client, pack(2), 10));
    assert!(
        !requests().iter().any(|it| it.contains("list-type")),
        "known issue: an upload lists the tickets"
    );
}

/// Some requests go to a bucket that has neither marks nor marker.
#[test]
fn an_upload_that_looks_for_marks_notices_that_the_address_leads_to_another_bucket_too() {
    for lies in [1, 3] {
        let (site, lies_left) = (Site::garage(), Arc::new(AtomicU32::new(0)));
        let left = lies_left.clone();
        let store = behind(&site, move |request, service| {
            let is_for_others = request.contains("/marks/") || request.contains("deputy-store");
            match is_for_others && left.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)).is_ok() {
                true => reply("404 Not Found", ""),
                false => service(),
            }
        });
        let writer = Packs::new(store.clone(), 0);
        wait(start_upload(&writer, pack(1), 10));
        store.expect_stamp(Some(started(site.store(), 0).write("marks".into()).unwrap()));
        lies_left.store(lies, SeqCst);
        wait(start_upload(&writer, pack(2), 10));
        assert_eq!((lies_left.load(SeqCst), store.is_doubted()), (0, true), "{lies}");
        assert_eq!(read(&site.client(), pack(2), 0, 10), Ok(()));
    }
}

#[test]
fn an_upload_is_sent_once_though_its_look_for_the_marks_is_throttled() {
    let (site, reads, writes) = (Site::garage(), AtomicU32::new(0), Arc::new(AtomicU32::new(0)));
    let counted = writes.clone();
    let store = behind(&site, move |request, service| {
        counted.fetch_add(request.starts_with("PUT").into(), SeqCst);
        match request.contains("marks") && reads.fetch_add(1, SeqCst) < 12 {
            true => reply("503 Slow Down", ""),
            false => service(),
        }
    });
    store.expect_stamp(Some(started(site.store(), 0).write("marks".into()).unwrap()));
    wait(start_upload(&Packs::new(store, 0), pack(1), 10));
    assert_eq!(writes.load(SeqCst), 1);
}

#[test]
fn a_running_servers_reading_takes_two_requests_and_its_listing_passes_no_routine_marks() {
    let site = Site::garage();
    let (store, requests) = watched(&site);
    let mut servers = Vec::from_iter((1..8).map(|server| started(site.store(), server)));
    let mut reader = started(store, 0);
    // A listing that is slow, as on a starved machine, is followed by a reading of all objects.
    let is_cheap = |_| {
        servers.iter_mut().for_each(|server| _ = server.write_routine("later".into()).unwrap());
        requests();
        reader.read_lasting().unwrap();
        matches!(&requests()[..], [listing, _own] if listing.contains("start-after") && listing.contains("max-keys"))
    };
    assert!((0..100).any(is_cheap));
}

fn a_running_server_reads_each_lasting_write_and_a_new_one_every_write(site: Site) {
    let [mut writer, mut reader] = [0, 1].map(|server| started(site.store(), server));
    let has = |objects: &[deputy_store::MarksObject], text: &str| {
        objects.iter().any(|(_, bytes)| bytes.as_ref().is_ok_and(|it| it == text))
    };
    for era in ["second era", "third era"] {
        reader.read_lasting().unwrap();
        writer.write(era.into()).unwrap();
        (0..4).for_each(|turn| _ = writer.write_routine(format!("{era}, {turn}").into()).unwrap());
        assert!(has(&reader.read_lasting().unwrap().0, era));
        let (all, _) = MarksWriter::new(site.store(), ServerId(2)).read().unwrap();
        assert!(has(&all, &format!("{era}, 3")));
    }
}

#[test]
fn a_running_server_learns_from_routine_writes_what_a_damaged_lasting_one_had() {
    let site = Site::directory();
    let [mut writer, mut reader] = [0, 1].map(|server| started(site.store(), server));
    let Ok(Stamp::Marks(lasting)) = writer.write("new era".into()) else { panic!("it should be written") };
    std::fs::write(site.root().join(format!("{}/{}", site.cluster.id, Key::first(lasting))), "damage")
        .unwrap();
    let mut has_era = || {
        let (objects, _) = reader.read_lasting().unwrap();
        objects.iter().any(|(_, bytes)| bytes.as_ref().is_ok_and(|it| it.starts_with(b"new era")))
    };
    assert!(!has_era());
    writer.write_routine("new era, further on".into()).unwrap();
    assert!(has_era());
}

#[test]
fn a_mounts_check_of_its_rights_lists_one_key() {
    let site = Site::garage();
    let (store, requests) = watched(&site);
    // A starved store counts as away.
    crate::site::eventually(|| {
        store.check_rights().unwrap();
        let listings = Vec::from_iter(requests().into_iter().filter(|it| it.contains("list-type")));
        matches!(&listings[..], [only] if only.contains("max-keys=1") && only.contains("deputy-store"))
    });
}
