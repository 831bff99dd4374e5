//! A bucket may let clients write where only servers should.

use std::fs;
use std::sync::mpsc::{Receiver, channel};

use deputy_collector::{Depth, Fault, Sharer, Sweeper, scrub};
use deputy_net::{Authority, Role, StoreNews};
use deputy_packs::{Packs, ReadError};
use deputy_proto::{Chunk, ChunkHash, Extent, PackId, Retired, ServerId, ShardId};
use deputy_store::format::{ChecksumSeed, Damage, Layout};
use deputy_store::{Key, MarksWriter, Stage, Store};

use crate::sharing::chunk;
use crate::site::{SERVER, Shard, Site, eventually, pack, wait};

crate::on_each_store!(
    scrubbing_finds_bytes_that_do_not_have_their_hash,
    a_reader_gets_no_bytes_that_a_client_has_put_into_a_shared_pack_of_format_7
);

/// The list of two chunks, and their ten bytes each.
const LEN: usize = 4 + 2 * 36 + 20;

fn of_format_7() -> PackId {
    PackId::shared(1, 0)
}

fn shared() -> PackId {
    of_format_7().signed()
}

/// Shares two chunks of the first pack, the second from `offset`.
fn share(store: Store, to: PackId, offset: u32) -> Vec<Chunk> {
    let ((done, list), sharer) = (channel(), Sharer(store));
    sharer.copy(vec![(pack(1), vec![chunk(0, 10), chunk(offset, 10)])], to, move |it| {
        done.send(it.unzip().0).unwrap()
    });
    wait(list).unwrap()
}

/// Whether a client gets the true bytes.
fn read(site: &Site, pack: PackId, chunk: Chunk) -> Result<bool, ReadError> {
    read_through(&site.client(), pack, chunk)
}

/// The same of the pack of format 7, for a client that has heard that it is endorsed.
fn read_endorsed(site: &Site, chunk: Chunk) -> Result<bool, ReadError> {
    let client = site.client();
    client.hear(StoreNews::Endorsed);
    read_through(&client, of_format_7(), chunk)
}

fn read_through(client: &Packs, pack: PackId, chunk: Chunk) -> Result<bool, ReadError> {
    let (done, bytes) = channel();
    client.read(pack, chunk.offset, chunk.len, move |bytes| done.send(bytes).unwrap());
    wait(bytes).map(|bytes| ChunkHash::of([&bytes[..]]) == chunk.hash)
}

/// Shares two chunks, and changes the second along with its checksum.
fn share_and_change(site: &Site, to: PackId) -> Vec<Chunk> {
    site.write(pack(1), 100);
    let list = share(site.store(), to, 10);
    change(site, to, &list);
    list
}

fn change(site: &Site, to: PackId, list: &[Chunk]) {
    assert_eq!(read(site, to, list[1]), Ok(true));
    site.tamper(to, |object| {
        let seed = ChecksumSeed::new(&site.cluster.id.to_string(), Key::first(to));
        let encode = |mut bytes: &[u8]| Layout::whole(LEN as u32).encode_blocks(seed, 0..1, &mut bytes);
        let mut slot = object.split_off(object.len() - encode(&[0; LEN]).len());
        assert_eq!(encode(&slot), slot, "anybody can compute that");
        slot[list[1].offset as usize] ^= 1;
        object.extend(encode(&slot));
    });
}

/// Has a server with this `store` do all that it does for the packs of format 7.
fn endorse(store: &Store) {
    let mut sweeper = Sweeper::new(store.clone(), ShardId(0));
    sweeper.sweep(&mut Shard { shards: 1, ..Shard::new(1, &[]) }).unwrap();
    assert_eq!((sweeper.endorse(), store.endorsement_stage()), (Ok(false), Stage::Required));
}

/// Returns the pack's list, and the store of the server that has endorsed it.
fn share_and_endorse(site: &Site) -> (Vec<Chunk>, Store) {
    site.write(pack(1), 100);
    let (list, store) = (share(site.store(), of_format_7(), 10), site.store());
    endorse(&store);
    (list, store)
}

fn roll() -> PackId {
    PackId::shared(0, 1 << 61).signed()
}

fn endorsement() -> PackId {
    PackId::shared(0, 1 << 61 | 1 << 29).signed()
}

fn drop_all_tries(site: &Site, pack: PackId) {
    let tries = site.tries(pack);
    assert!(!tries.is_empty());
    tries.iter().for_each(|name| site.drop_object(name));
}

/// The store, as it is opened by those who have its keys and are none of this cluster's servers.
fn outsiders(site: &Site) -> [Store; 3] {
    let stranger = Authority::generate().unwrap().issue(SERVER).unwrap();
    let [client, admin] = [Role::Client, Role::Admin].map(|role| site.open(&site.cluster, role));
    [client, admin, Store::open_as(&site.cluster, &stranger).unwrap()]
}

#[test]
fn a_reader_gets_no_bytes_that_another_client_has_put_into_a_shared_pack() {
    let site = Site::directory();
    let list = share_and_change(&site, shared());
    assert_eq!(read(&site, shared(), list[1]), Err(ReadError::Damaged));
}

fn a_reader_gets_no_bytes_that_a_client_has_put_into_a_shared_pack_of_format_7(site: Site) {
    let (list, store) = share_and_endorse(&site);
    assert_eq!(read_endorsed(&site, list[1]), Ok(true));
    change(&site, of_format_7(), &list);
    assert_eq!(read_endorsed(&site, list[1]), Err(ReadError::Damaged));
    drop_all_tries(&site, endorsement());
    endorse(&store);
    assert_eq!(read_endorsed(&site, list[1]), Err(ReadError::Damaged));
    drop_all_tries(&site, roll());
    endorse(&store);
    start_a_read_that_must_wait(&site, list[1]);
}

/// Of the pack of format 7. Returns the reader, and whether it gets bytes in the end.
fn start_a_read_that_must_wait(site: &Site, chunk: Chunk) -> (Packs, Receiver<bool>) {
    let ((done, outcome), client) = (channel(), site.client());
    client.hear(StoreNews::Endorsed);
    client.read(of_format_7(), chunk.offset, chunk.len, move |bytes| _ = done.send(bytes.is_ok()));
    eventually(|| {
        assert_eq!(outcome.try_recv().ok(), None);
        client.counters().retries > 1
    });
    (client, outcome)
}

#[test]
fn a_reader_waits_and_nothing_counts_as_damaged_until_an_accepted_copy_of_the_store_is_endorsed() {
    let site = Site::directory();
    let (list, store) = share_and_endorse(&site);
    [endorsement(), roll()].into_iter().for_each(|object| drop_all_tries(&site, object));
    store.renew_endorsements();
    let (_reader, outcome) = start_a_read_that_must_wait(&site, list[1]);
    assert!(scrub(&store, [of_format_7()], Depth::Contents).is_err());
    endorse(&store);
    assert!(wait(outcome));
}

#[test]
fn an_endorsement_that_anybody_but_a_server_has_signed_counts_for_nothing() {
    let site = Site::directory();
    let (list, _) = share_and_endorse(&site);
    site.drop_object(&site.name(of_format_7()));
    share(site.store(), of_format_7(), 11);
    for outsider in outsiders(&site) {
        [endorsement(), roll()].into_iter().for_each(|object| drop_all_tries(&site, object));
        endorse(&outsider);
        start_a_read_that_must_wait(&site, list[1]);
    }
}

#[test]
fn a_pack_of_format_7_that_was_missing_or_wrong_at_the_upgrade_can_be_put_back() {
    for is_missing in [false, true] {
        let site = Site::directory();
        let (list, path) = (share_and_change(&site, of_format_7()), site.name(of_format_7()));
        share(site.store(), PackId::shared(1, 1), 10);
        is_missing.then(|| site.drop_object(&path));
        endorse(&site.store());
        (!is_missing).then(|| site.drop_object(&path));
        share(site.store(), of_format_7(), 10);
        assert_eq!(read_endorsed(&site, list[1]), Ok(true));
    }
}

#[test]
fn scrubbing_finds_that_an_endorsement_is_lost_and_an_accepted_copy_of_the_store_gets_it_again() {
    let site = Site::directory();
    let (list, store) = share_and_endorse(&site);
    let fault =
        |depth| scrub(&store, [of_format_7()], depth).unwrap()[&of_format_7()].fault(list[1].offset, 10);
    assert_eq!(fault(Depth::Contents), None);
    drop_all_tries(&site, endorsement());
    assert_eq!([Depth::Headers, Depth::Contents].map(fault), [Some(Fault::Damaged(Damage::Unsigned)); 2]);
    store.renew_endorsements();
    endorse(&store);
    assert_eq!(read_endorsed(&site, list[1]), Ok(true));
}

#[test]
fn an_endorsement_goes_with_its_pack() {
    let site = Site::directory();
    let ((list, store), mut index) = (share_and_endorse(&site), Shard { shards: 1, ..Shard::new(1, &[]) });
    index.retired = Retired::all_before(PackId::shared(2, 0), []);
    assert_eq!(site.tries(endorsement()).len(), 1);
    Sweeper::new(store, ShardId(0)).sweep(&mut index).unwrap();
    assert_eq!((site.tries(endorsement()).len(), read_endorsed(&site, list[1])), (0, Err(ReadError::Gone)));
}

#[test]
fn no_new_file_is_pointed_into_a_shared_pack_of_format_7() {
    let site = Site::directory();
    site.write(pack(1), 100);
    let lengths = [of_format_7(), shared()].map(|pack| {
        share(site.store(), pack, 10);
        let ((done, list), sharer) = (channel(), Sharer(site.store()));
        sharer.read_list(pack, move |list| done.send(list).unwrap());
        wait(list).unwrap().len()
    });
    assert_eq!(lengths, [0, 2]);
}

fn scrubbing_finds_bytes_that_do_not_have_their_hash(site: Site) {
    let list = share_and_change(&site, of_format_7());
    let condition = &scrub(&site.store(), [of_format_7()], Depth::Contents).unwrap()[&of_format_7()];
    let faults = Vec::from_iter(list.iter().map(|it| condition.fault(it.offset, it.len)));
    assert_eq!(faults, [None, Some(Fault::WrongHash)]);
}

#[test]
fn a_shared_pack_that_anybody_but_a_server_has_signed_is_damaged() {
    let site = Site::directory();
    site.write(pack(1), 100);
    let list = share(site.store(), shared(), 10);
    for outsider in outsiders(&site) {
        site.drop_object(&site.name(shared()));
        share(outsider, shared(), 11);
        assert_eq!(read(&site, shared(), list[1]), Err(ReadError::Damaged));
    }
}

#[test]
fn a_census_that_no_server_has_signed_deletes_nothing() {
    let site = Site::directory();
    site.write(pack(1), 100);
    let chunk = share(site.store(), shared(), 10)[0];
    let [mut first, mut second] = [0, 1].map(|id| Sweeper::new(site.store(), ShardId(id)));
    let (mut index, mut user) = (Shard { shards: 2, ..Shard::new(1, &[]) }, Shard::new(1, &[]));
    index.retired = Retired::all_before(PackId::shared(2, 0), []);
    user.extents = vec![Extent { offset: 0, len: 10, pack: shared(), pack_offset: chunk.offset }];
    first.sweep(&mut index).unwrap();
    for outsider in outsiders(&site) {
        second.sweep(&mut user).unwrap();
        Sweeper::new(outsider, ShardId(1)).sweep(&mut Shard::new(1, &[])).unwrap();
        first.sweep(&mut index).unwrap();
        assert_eq!(read(&site, shared(), chunk), Ok(true));
    }
}

#[test]
fn marks_without_a_servers_signature_count_only_until_a_server_has_signed_some() {
    let site = Site::directory();
    let write = |store, server, text: &'static str| {
        MarksWriter::new(store, ServerId(server)).write(text.into()).unwrap()
    };
    let read = |store: &Store| {
        let objects = store.marks(ServerId(0)).unwrap().into_iter().map(|(_, bytes)| bytes.unwrap());
        Vec::from_iter(objects.filter(|bytes| !bytes.is_empty()))
    };
    write(Store::open(&site.cluster).unwrap(), 1, "of format 7");
    assert_eq!(read(&site.store()), ["of format 7"]);

    let dir = site.root().join(format!("{}/marks", site.cluster.id));
    let files = || Vec::from_iter(fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path()));
    (2..).zip(outsiders(&site)).for_each(|(server, outsider)| _ = write(outsider, server, "false"));
    let (unsigned, stamp) = (files(), write(site.store(), 0, "true"));
    assert_eq!(read(&site.store()), ["true"]);

    files().into_iter().filter(|it| !unsigned.contains(it)).for_each(|it| fs::write(it, "").unwrap());
    let restarted = site.store();
    restarted.expect_stamp(Some(stamp));
    assert!(read(&restarted).is_empty());
}
