//! A store that is away makes callers wait. One that is damaged makes them fail, and only where it is.

use std::os::unix::fs::MetadataExt;

use deputy_cluster::{Cluster, ClusterId};
use deputy_collector::{Depth, Fault, Sweeper, scrub};
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs, ReadError};
use deputy_proto::{PackId, ServerId, ShardId};
use deputy_store::Store;
use deputy_store::format::{Damage, SLOT_BYTES};

use crate::site::{
    MIB, SHARD, Shard, Site, eventually, pack, read, start_read, start_upload, upload_again, wait,
};

crate::on_each_store!(
    uploads_and_reads_wait_out_an_outage,
    a_pack_that_was_stored_is_written_again_unless_it_is_whole,
    a_store_that_was_never_created_takes_nothing,
    writes_of_one_pack_side_by_side_leave_it_whole,
    a_flipped_bit_spoils_one_block_until_it_is_repaired,
    a_pack_cut_short_is_damaged_and_not_gone,
    one_pack_under_the_name_of_another_is_refused,
    tickets_are_counted_apart_from_marks_and_packs_and_not_in_an_outage,
);

fn tickets_are_counted_apart_from_marks_and_packs_and_not_in_an_outage(mut site: Site) {
    let (store, server) = (site.store(), ServerId(1));
    deputy_store::MarksWriter::new(store.clone(), server).write("far".into()).unwrap();
    assert_eq!(store.tickets(), Ok(0..0));
    (0..12).chain(0..3).for_each(|number| store.add_ticket(number).unwrap());
    // Servers that start together delete the same one.
    (0..2).for_each(|_| store.delete_tickets_below(2).unwrap());
    assert_eq!(store.tickets(), Ok(2..12));
    // One that lands late must not take the count back.
    store.add_ticket(0).unwrap();
    assert_eq!(store.tickets(), Ok(2..12));
    let marks = store.marks(server).unwrap().into_iter().map(|(name, bytes)| (name.server(), bytes));
    assert_eq!(Vec::from_iter(marks), [(server, Ok("far".into()))]);
    assert_eq!(store.has_packs(), Ok(false));
    site.take_away();
    assert!(store.tickets().is_err() && store.delete_tickets_below(3).is_err());
}

fn a_pack_that_was_stored_is_written_again_unless_it_is_whole(site: Site) {
    let writer = site.client();
    (1..=4).for_each(|batch| wait(start_upload(&writer, pack(batch), MIB)));
    site.tamper(pack(1), |object| object[9000] ^= 1);
    site.tamper(pack(2), |object| object.truncate(9000));
    site.drop_object(&site.name(pack(3)));
    for pack in [1, 2, 3, 4].map(pack) {
        upload_again(&writer, pack, MIB);
        assert_eq!(read(&site.client(), pack, 0, MIB), Ok(()));
    }
    assert_eq!(site.tries(pack(4)).len(), 1);
}

#[test]
fn a_pack_that_is_still_whole_takes_no_room_in_the_store() {
    let site = Site::directory();
    let writer = site.client();
    wait(start_upload(&writer, pack(1), MIB));
    let file = || std::fs::metadata(site.root().join(site.name(pack(1)))).unwrap().ino();
    let before = file();
    upload_again(&writer, pack(1), MIB);
    assert_eq!((file(), site.tries(pack(1)).len()), (before, 1));
}

fn uploads_and_reads_wait_out_an_outage(mut site: Site) {
    site.write(pack(1), 2 * MIB);
    let (writer, reader, store) = (site.client(), site.client(), site.store());
    site.take_away();
    let (upload, fetch) = (start_upload(&writer, pack(2), 2 * MIB), start_read(&reader, pack(1), 5, MIB));
    eventually(|| writer.counters().retries >= 3 && reader.counters().retries >= 3);
    assert!(upload.try_recv().is_err() && fetch.try_recv().is_err());
    assert!(Sweeper::new(store.clone(), SHARD).sweep(&mut Shard::new(9, &[])).is_err());
    assert!(scrub(&store, [pack(1)], Depth::Headers).is_err());

    site.bring_back();
    wait(upload);
    assert_eq!(wait(fetch), Ok(()));
    assert_eq!(read(&reader, pack(2), 0, 2 * MIB), Ok(()));
}

#[test]
fn what_garage_has_confirmed_survives_its_being_killed_under_load() {
    let mut site = Site::garage();
    let writer = site.client();
    let uploads: Vec<_> = (1..=60).map(|batch| start_upload(&writer, pack(batch), MIB + 1)).collect();
    for confirmed in [1, 20, 40] {
        eventually(|| writer.counters().uploads >= confirmed);
        site.take_away();
        site.bring_back();
    }
    uploads.into_iter().for_each(wait);
    let reader = site.client();
    (1..=60).for_each(|batch| assert_eq!(read(&reader, pack(batch), 0, MIB + 1), Ok(())));
}

fn writes_of_one_pack_side_by_side_leave_it_whole(mut site: Site) {
    let writer = site.client();
    site.take_away();
    let uploads: Vec<_> = (1..=8).map(|batch| start_upload(&writer, pack(batch), 2 * MIB)).collect();
    let repeat_all = || (1..=8).for_each(|batch| writer.upload_again(pack(batch)));
    eventually(|| {
        repeat_all();
        writer.counters().repeats >= 8
    });
    site.bring_back();
    eventually(|| {
        repeat_all();
        writer.counters().pending_uploads == 0
    });
    uploads.into_iter().for_each(wait);
    (1..=8).for_each(|batch| assert_eq!(read(&site.client(), pack(batch), 0, 2 * MIB), Ok(())));
}

fn a_store_that_was_never_created_takes_nothing(site: Site) {
    let store = Store::open(&Cluster { id: ClusterId::new_v4(), ..site.cluster.clone() }).unwrap();
    assert!(store.probe().unwrap_err().to_string().contains("is not this cluster's"));
    let packs = Packs::new(store.clone(), DEFAULT_CACHE_BYTES);
    let upload = start_upload(&packs, pack(1), 10);
    eventually(|| packs.counters().retries >= 2);
    assert!(!store.has_packs().unwrap());
    store.create().unwrap();
    wait(upload);
    assert!(store.has_packs().unwrap());
}

fn a_flipped_bit_spoils_one_block_until_it_is_repaired(site: Site) {
    let flip = |object: &mut Vec<u8>| object[300 * SLOT_BYTES as usize + 1000] ^= 4;
    site.write(pack(1), 2 * MIB);
    site.tamper(pack(1), flip);
    let reader = site.client();
    assert_eq!(read(&reader, pack(1), 300 * 4096 - 1, 2), Err(ReadError::Damaged));
    assert_eq!(read(&reader, pack(1), 0, 300 * 4096), Ok(()));
    assert_eq!(read(&reader, pack(1), 301 * 4096, 4096), Ok(()));
    let condition = &scrub(&site.store(), [pack(1)], Depth::Contents).unwrap()[&pack(1)];
    assert_eq!(condition.fault(0, 300 * 4096), None);
    assert_eq!(condition.fault(0, 2 * MIB), Some(Fault::Damaged(Damage::Block(300))));

    site.tamper(pack(1), flip);
    assert_eq!(read(&reader, pack(1), 0, 2 * MIB), Ok(()));
}

fn a_pack_cut_short_is_damaged_and_not_gone(site: Site) {
    site.write(pack(1), 2 * MIB);
    // At each of these the rest would pass for a whole pack, but for its last block.
    let boundary = |blocks| 32 + blocks * SLOT_BYTES as usize;
    for len in [boundary(300) + 8, boundary(300), boundary(256), boundary(10) + 100, 20, 0] {
        site.tamper(pack(1), |object| object.truncate(len));
        assert_eq!(read(&site.client(), pack(1), 400 * 4096, 1), Err(ReadError::Damaged), "cut to {len}");
        let condition = &scrub(&site.store(), [pack(1)], Depth::Headers).unwrap()[&pack(1)];
        assert!(matches!(condition.fault(400 * 4096, 1), Some(Fault::Damaged(_))), "cut to {len}");
    }
}

fn one_pack_under_the_name_of_another_is_refused(site: Site) {
    (1..=2).for_each(|batch| site.write(pack(batch), 10_000));
    let mut first = Vec::new();
    site.tamper(pack(1), |object| first = object.clone());
    site.tamper(pack(2), |object| *object = first);
    assert_eq!(read(&site.client(), pack(2), 0, 100), Err(ReadError::Damaged));
}

#[test]
fn an_upload_that_somebody_waits_for_overtakes_the_queue() {
    let (site, clogged) = (Site::directory(), ShardId(77));
    let writer = site.client();
    site.write(pack(1), 10);
    let shard_dir = site.root().join(site.name(pack(1))).parent().unwrap().to_owned();
    std::fs::write(shard_dir.with_file_name(clogged.to_string()), "not a directory").unwrap();
    let _stuck: Vec<_> =
        (1..100).map(|batch| start_upload(&writer, PackId { shard: clogged, ..pack(batch) }, 10)).collect();
    eventually(|| writer.counters().retries >= 200);
    let upload = start_upload(&writer, pack(2), 10);
    eventually(|| writer.counters().retries >= 400);
    assert!(upload.try_recv().is_err());
    writer.expedite(SHARD, pack(2).session);
    wait(upload);
}

#[test]
fn a_fetch_that_hangs_is_made_again() {
    let site = Site::directory();
    site.write(pack(1), 10);
    let object = site.root().join(site.name(pack(1)));
    let (aside, reader) = (object.with_extension("aside"), site.client());
    std::fs::rename(&object, &aside).unwrap();
    // Opening it waits for a writer, and none comes.
    rustix::fs::mkfifoat(rustix::fs::CWD, &object, rustix::fs::Mode::RWXU).unwrap();
    let fetch = start_read(&reader, pack(1), 0, 10);
    eventually(|| reader.counters().repeats > 0);
    std::fs::rename(&aside, &object).unwrap();
    assert_eq!(wait(fetch), Ok(()));
}

#[test]
fn other_users_can_read_nothing_in_a_directory_store() {
    use std::os::unix::fs::PermissionsExt;

    let site = Site::directory();
    site.write(pack(1), 10);
    site.write_again(pack(1), 10);
    let objects = Vec::from_iter(site.tries(pack(1)).iter().map(|name| site.root().join(name)));
    for path in objects.iter().flat_map(|it| it.ancestors().take_while(|path| *path != site.root())) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

/// A store that is full may still take what it can compress, or has already.
#[test]
fn a_test_of_the_store_takes_as_much_room_as_a_pack() {
    let site = Site::directory();
    let tester = deputy_store::StoreTester::new(site.store(), crate::site::SHARD, deputy_proto::ServerId(1));
    let name = deputy_proto::PackId { session: deputy_proto::SessionId(0), ..pack(1) };
    let path = site.root().join(site.name(name) + ".tries");
    let [first, second] = [(); 2].map(|()| {
        let ((done, written), dir) = (std::sync::mpsc::channel(), path.clone());
        let object = move || dir.read_dir().unwrap().next().unwrap().unwrap().path();
        tester.test(MIB, move |_| done.send(std::fs::read(object()).unwrap()).unwrap());
        let written = wait(written);
        crate::site::eventually(|| !path.exists());
        written
    });
    let words: std::collections::BTreeSet<_> = first.chunks(16).chain(second.chunks(16)).collect();
    site.write(pack(1), MIB);
    let stored = std::fs::metadata(site.root().join(site.name(pack(1)))).unwrap().len();
    assert!(16 * words.len() as u64 >= 2 * stored, "only {} words differ", words.len());
}
