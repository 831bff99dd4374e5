//! A store for one test, with a back door for doing it harm.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_cluster::Cluster;
use deputy_collector::{ShardSnapshot, Source};
use deputy_garage::Garage;
use deputy_net::{Authority, Role};
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs, ReadError};
use deputy_proto::{Extent, PackId, Reference, Retired, Seq, ServerId, SessionId, ShardId, Stock};
use deputy_store::{Key, Store};
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use tempfile::TempDir;

pub(crate) const MIB: u32 = 1 << 20;
pub(crate) const SHARD: ShardId = ShardId(3);
pub(crate) const SERVER: Role = Role::Server(ServerId(0));
/// Only so that a hang ends with a message.
pub(crate) const PATIENCE: Duration = Duration::from_secs(180);

pub(crate) struct Site {
    pub(crate) cluster: Cluster,
    pub(crate) garage: Option<Garage>,
    pub(crate) authority: Authority,
    dir: TempDir,
}

impl Site {
    pub(crate) fn directory() -> Site {
        Site::new(None)
    }

    pub(crate) fn garage() -> Site {
        Site::new(Some(Garage::start()))
    }

    pub(crate) fn garage_cluster(copies: usize) -> Site {
        Site::new(Some(Garage::of_nodes(3, copies)))
    }

    pub(crate) fn new(garage: Option<Garage>) -> Site {
        let dir = tempfile::tempdir().unwrap();
        let mut cluster = Cluster::new(dir.path().to_owned(), Vec::new());
        garage.iter().for_each(|garage| garage.host(&mut cluster));
        let site = Site { cluster, garage, authority: Authority::generate().unwrap(), dir };
        site.store().create().unwrap();
        site
    }

    pub(crate) fn store(&self) -> Store {
        self.open(&self.cluster, SERVER)
    }

    pub(crate) fn open(&self, cluster: &Cluster, role: Role) -> Store {
        Store::open_as(cluster, &self.authority.issue(role).unwrap()).unwrap()
    }

    /// A client with nothing cached.
    pub(crate) fn client(&self) -> Packs {
        Packs::new(self.open(&self.cluster, Role::Client), DEFAULT_CACHE_BYTES)
    }

    /// Stores a pack of `len` bytes of its [`contents`].
    pub(crate) fn write(&self, pack: PackId, len: u32) {
        wait(start_upload(&self.client(), pack, len));
    }

    /// Adds a whole try of it, as a client does that has forgotten which one was confirmed.
    pub(crate) fn write_again(&self, pack: PackId, len: u32) {
        upload_again(&self.client(), pack, len);
    }

    /// Where the store is, if it is a directory.
    pub(crate) fn root(&self) -> PathBuf {
        self.dir.path().join("store")
    }

    /// The name of `pack` under the root.
    pub(crate) fn name(&self, pack: PackId) -> String {
        format!("{}/{pack}", self.cluster.id)
    }

    fn back_door(&self) -> Box<dyn ObjectStore> {
        match &self.garage {
            None => Box::new(LocalFileSystem::new_with_prefix(self.root()).unwrap()),
            Some(garage) => Box::new(
                AmazonS3Builder::new()
                    .with_endpoint(garage.endpoint())
                    .with_allow_http(true)
                    .with_region(deputy_garage::REGION)
                    .with_bucket_name(deputy_garage::BUCKET)
                    .with_access_key_id(deputy_garage::ACCESS_KEY_ID)
                    .with_secret_access_key(deputy_garage::SECRET_ACCESS_KEY)
                    .build()
                    .unwrap(),
            ),
        }
    }

    /// The names under the root of the tries of `pack`, by rank.
    pub(crate) fn tries(&self, pack: PackId) -> Vec<String> {
        let (name, store) = (self.name(pack), self.back_door());
        let dir = name.rsplit_once('/').unwrap().0.into();
        let objects: Vec<_> = block_on(async { store.list(Some(&dir)).try_collect().await.unwrap() });
        let mut names = Vec::from_iter(objects.into_iter().map(|it| it.location.to_string()));
        let mirror = Key::mirror(pack).map(|key| format!("{}/{key}", self.cluster.id));
        names.retain(|it| {
            *it == name || it.starts_with(&format!("{name}.tries/")) || Some(it) == mirror.as_ref()
        });
        names.retain(|it| block_on(self.back_door().head(&it.as_str().into())).is_ok());
        names.sort_by_key(|it| (it.contains(".tries/"), *it != name, it.clone()));
        names
    }

    /// As a store does with a write that it has never confirmed.
    pub(crate) fn drop_object(&self, name: &str) {
        block_on(self.back_door().delete(&name.into())).unwrap();
    }

    /// Changes the stored form of the lowest try of `pack` behind everyone's back.
    pub(crate) fn tamper(&self, pack: PackId, edit: impl FnOnce(&mut Vec<u8>)) {
        self.tamper_with(&self.tries(pack)[0], edit);
    }

    pub(crate) fn tamper_with(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        self.garage.iter().for_each(|garage| garage.excuse(name));
        let (store, path) = (self.back_door(), name.into());
        block_on(async {
            let mut object = store.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
            edit(&mut object);
            store.put(&path, object.into()).await.unwrap();
        });
    }

    /// Kills the service, or leaves an empty mount point where the directory was.
    pub(crate) fn take_away(&mut self) {
        match &mut self.garage {
            Some(garage) => garage.kill(),
            None => {
                fs::rename(self.root(), self.dir.path().join("away")).unwrap();
                fs::create_dir(self.root()).unwrap();
            }
        }
    }

    pub(crate) fn bring_back(&mut self) {
        match &mut self.garage {
            Some(garage) => garage.restart(),
            None => fs::rename(self.dir.path().join("away"), self.root()).expect("nothing was put there"),
        }
    }
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future)
}

/// A shard whose one session has had its batches up to `saved` applied.
#[derive(Clone)]
pub(crate) struct Shard {
    pub(crate) saved: Seq,
    pub(crate) shards: u16,
    pub(crate) term: u64,
    /// The eras that it knows shards to have begun.
    pub(crate) eras: BTreeMap<ShardId, u64>,
    pub(crate) extents: Vec<Extent>,
    /// What it reports in their place.
    pub(crate) trail: Option<Vec<Reference>>,
    pub(crate) retired: Retired,
    /// What it was last told.
    pub(crate) stock: Vec<Stock>,
}

impl Shard {
    /// Each of `files` is a batch, an offset in its pack and a length.
    pub(crate) fn new(saved: u64, files: &[(u64, u32, u32)]) -> Shard {
        let extent = |&(batch, pack_offset, len)| Extent { offset: 0, len, pack: pack(batch), pack_offset };
        Shard {
            saved: Seq(saved),
            shards: 4,
            term: 1,
            eras: BTreeMap::new(),
            extents: files.iter().map(extent).collect(),
            trail: None,
            retired: Retired::default(),
            stock: Vec::new(),
        }
    }
}

impl Source for Shard {
    fn is_leading(&mut self) -> bool {
        true
    }

    fn snapshot(&mut self) -> Option<impl ShardSnapshot> {
        Some(self.clone())
    }

    fn era_of(&mut self, shard: ShardId) -> u64 {
        self.eras.get(&shard).copied().unwrap_or_default()
    }

    fn retire(&mut self, packs: &Retired) {
        self.retired = self.retired.union(packs);
    }

    fn take_stock(&mut self, stock: Vec<Stock>) {
        self.stock = stock;
    }

    fn has_loans(&mut self) -> bool {
        false
    }

    fn end_holds(&mut self, _: deputy_proto::PackHolds) -> Option<std::sync::Arc<deputy_proto::PackHolds>> {
        Some(Default::default())
    }
}

impl ShardSnapshot for Shard {
    fn term(&self) -> u64 {
        self.term
    }

    fn retired(&self) -> &Retired {
        &self.retired
    }

    fn shards(&self) -> u16 {
        self.shards
    }

    fn may_yet_claim(&self, pack: PackId) -> bool {
        pack.batch > self.saved
    }

    fn holds(&self) -> std::sync::Arc<deputy_proto::PackHolds> {
        Default::default()
    }

    fn loan_horizon(&self) -> Option<deputy_proto::Moment> {
        None
    }

    fn is_whole(&self) -> bool {
        self.trail.is_none()
    }

    fn references(&self) -> impl Iterator<Item = Reference> {
        let all = self.extents.iter().map(|extent| Reference::Gained(extent.source()));
        self.trail.clone().unwrap_or_else(|| all.collect()).into_iter()
    }
}

pub(crate) fn pack(batch: u64) -> PackId {
    PackId { shard: SHARD, session: SessionId(7), batch: Seq(batch) }
}

/// Bytes that are found in no other place of any pack.
pub(crate) fn contents(pack: PackId, offset: u32, len: u32) -> Bytes {
    let word = |n: u32| (pack.batch.0 << 32 | u64::from(n)).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
    let words: Vec<_> = (offset / 8..=(offset + len) / 8).map(word).collect();
    Bytes::from(words.into_flattened()).slice(offset as usize % 8..).slice(..len as usize)
}

/// In parts of uneven sizes, some of them empty.
pub(crate) fn start_upload(packs: &Packs, pack: PackId, len: u32) -> Receiver<()> {
    let (mut rest, mut parts) = (contents(pack, 0, len), Vec::new());
    while !rest.is_empty() {
        parts.push(rest.split_to(rest.len().min(parts.len() % 5 * 7001)));
    }
    let (done, receiver) = channel();
    packs.upload(pack, parts, false, move || done.send(()).unwrap());
    receiver
}

/// Says that it was stored before.
pub(crate) fn upload_again(packs: &Packs, pack: PackId, len: u32) {
    let (done, is_durable) = channel();
    packs.upload(pack, vec![contents(pack, 0, len)], true, move || done.send(()).unwrap());
    wait(is_durable);
}

/// Yields no bytes: they are compared here, so that no test can overlook wrong ones.
pub(crate) fn start_read(
    packs: &Packs,
    pack: PackId,
    offset: u32,
    len: u32,
) -> Receiver<Result<(), ReadError>> {
    let (done, receiver) = channel();
    packs.read(pack, offset, len, move |result| {
        let check =
            |bytes| assert!(bytes == contents(pack, offset, len), "wrong bytes at {offset} of {pack:?}");
        done.send(result.map(check)).unwrap();
    });
    receiver
}

#[track_caller]
pub(crate) fn read(packs: &Packs, pack: PackId, offset: u32, len: u32) -> Result<(), ReadError> {
    wait(start_read(packs, pack, offset, len))
}

#[track_caller]
pub(crate) fn wait<T>(receiver: Receiver<T>) -> T {
    receiver.recv_timeout(PATIENCE).unwrap()
}

#[track_caller]
pub(crate) fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain");
        sleep(Duration::from_millis(5));
    }
}
