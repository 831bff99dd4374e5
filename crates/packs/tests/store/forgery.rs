//! A bucket may let clients write where only servers should.

use std::fs;
use std::sync::mpsc::channel;

use deputy_net::{Authority, Role};
use deputy_packs::format::{ChecksumSeed, Layout};
use deputy_packs::{Depth, Fault, Key, MarksWriter, ReadError, Sharer, Store, Sweeper};
use deputy_proto::{Chunk, ChunkHash, Extent, PackId, Retired, ServerId, ShardId};

use crate::sharing::chunk;
use crate::site::{SERVER, Shard, Site, pack, wait};

crate::on_each_store!(scrubbing_finds_bytes_that_do_not_have_their_hash);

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
    sharer.copy(pack(1), to, vec![chunk(0, 10), chunk(offset, 10)], move |list| done.send(list).unwrap());
    wait(list).unwrap()
}

/// Whether a client gets the true bytes.
fn read(site: &Site, pack: PackId, chunk: Chunk) -> Result<bool, ReadError> {
    let ((done, bytes), client) = (channel(), site.client());
    client.read(pack, chunk.offset, chunk.len, move |bytes| done.send(bytes).unwrap());
    wait(bytes).map(|bytes| ChunkHash::of([&bytes[..]]) == chunk.hash)
}

/// Shares two chunks, and changes the second along with its checksum.
fn share_and_change(site: &Site, to: PackId) -> Vec<Chunk> {
    site.write(pack(1), 100);
    let list = share(site.store(), to, 10);
    assert_eq!(read(site, to, list[1]), Ok(true));
    site.tamper(to, |object| {
        let seed = ChecksumSeed::new(&site.cluster.id.to_string(), Key::first(to));
        let encode = |mut bytes: &[u8]| Layout::whole(LEN as u32).encode_blocks(seed, 0..1, &mut bytes);
        let mut slot = object.split_off(object.len() - encode(&[0; LEN]).len());
        assert_eq!(encode(&slot), slot, "anybody can compute that");
        slot[list[1].offset as usize] ^= 1;
        object.extend(encode(&slot));
    });
    list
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

#[test]
#[should_panic(expected = "known issue: nobody has signed it")]
fn a_reader_gets_no_bytes_that_a_client_has_put_into_a_shared_pack_of_format_7() {
    let site = Site::directory();
    let list = share_and_change(&site, of_format_7());
    assert!(read(&site, of_format_7(), list[1]) != Ok(false), "known issue: nobody has signed it");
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
    let condition = &site.store().scrub([of_format_7()], Depth::Contents).unwrap()[&of_format_7()];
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
    let [mut first, mut second] = [0, 1].map(|id| Sweeper::new(site.store(), ShardId(id), 2));
    let (mut index, mut user) = (Shard::new(1, &[]), Shard::new(1, &[]));
    index.retired = Retired::all_before(PackId::shared(2, 0), []);
    user.extents = vec![Extent { offset: 0, len: 10, pack: shared(), pack_offset: chunk.offset }];
    first.sweep(&mut index).unwrap();
    for outsider in outsiders(&site) {
        second.sweep(&mut user).unwrap();
        Sweeper::new(outsider, ShardId(1), 2).sweep(&mut Shard::new(1, &[])).unwrap();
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
