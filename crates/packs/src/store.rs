//! One cluster's part of a directory or bucket.
//!
//! ```text
//! <cluster>/deputy-store                  the marker
//! <cluster>/<shard>/<session>-<batch>     a pack
//! ```
//!
//! Cluster ids are random, so clusters that share a bucket never see each other's packs. The marker is
//! written once, when the cluster is made. A store without it is not ours: an unmounted disk, say, or a
//! mistyped bucket. Nothing counts as saved there, and nothing as missing.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use deputy_cluster::{Cluster, StoreKeys};
use deputy_proto::{PackId, ShardId};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig};
use tokio::runtime::{Builder, Runtime};

use crate::format::Seal;
use crate::http::{Connector, REQUEST_TIMEOUT};

const MARKER: &str = "deputy-store";
/// They compute checksums and TLS. Waiting for files is done on other threads.
const MAX_WORKER_THREADS: usize = 4;
const MAX_FILE_THREADS: usize = 128;

/// The store cannot be used just now, or not at all with these settings.
#[derive(Clone, Debug, thiserror::Error)]
#[error("object store {store}: {why}")]
pub struct StoreError {
    store: Arc<str>,
    why: Arc<str>,
}

impl StoreError {
    fn new(store: impl Display, why: impl Display) -> StoreError {
        StoreError { store: store.to_string().into(), why: why.to_string().into() }
    }
}

/// The store, and the threads that wait for it. Clones share both; the last one abandons what is in flight.
#[derive(Clone)]
pub struct Store {
    pub(crate) objects: Arc<Objects>,
    threads: Arc<Threads>,
}

impl Store {
    /// Checks the settings, but does not touch the store.
    pub fn open(cluster: &Cluster) -> Result<Store, StoreError> {
        let id = cluster.id.to_string();
        match cluster.resolved_store() {
            deputy_cluster::Store::Directory { path } => {
                let failed = |why: &dyn Display| StoreError::new(path.display(), why);
                let path =
                    path.canonicalize().or_else(|_| std::path::absolute(&path)).map_err(|e| failed(&e))?;
                let root = Path::from_absolute_path(&path).map_err(|error| failed(&error))?;
                let backend = Box::new(LocalFileSystem::new().with_fsync(true));
                Store::new(path.display(), backend, root, &id, Some(path.join(&id)))
            }
            deputy_cluster::Store::S3 { endpoint, region, bucket } => {
                let name = format!("{}/{bucket}", endpoint.as_deref().unwrap_or("s3:/"));
                let keys = cluster.store_keys().map_err(|error| StoreError::new(&name, error))?;
                let backend = s3(endpoint, region, bucket, keys).map_err(|e| StoreError::new(&name, e))?;
                Store::new(name, Box::new(backend), Path::default(), &id, None)
            }
        }
    }

    fn new(
        name: impl Display,
        backend: Box<dyn ObjectStore>,
        root: Path,
        cluster: &str,
        directory: Option<PathBuf>,
    ) -> Result<Store, StoreError> {
        let threads = Threads::start().map_err(|error| StoreError::new(&name, error))?;
        let objects = Objects {
            backend,
            name: name.to_string(),
            root: root.join(cluster),
            cluster: cluster.to_owned(),
            directory,
            has_seen_marker: AtomicBool::new(false),
        };
        Ok(Store { objects: Arc::new(objects), threads: Arc::new(threads) })
    }

    /// Marks the store as this cluster's. For whoever makes the cluster to call, and nobody later.
    pub fn create(&self) -> Result<(), StoreError> {
        let (objects, text) = (&self.objects, "Packs of a Deputy file system. Without this file it waits.\n");
        let written = self.runtime().block_on(objects.backend.put(&objects.marker(), text.into()));
        written.map(drop).map_err(|error| objects.error(error))
    }

    /// Whether the store answers, and is this cluster's. Blocks.
    pub fn probe(&self) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.in_time(self.objects.probe()))?
    }

    /// Whether any client of this cluster has a pack in the store. Blocks.
    pub fn has_packs(&self) -> Result<bool, StoreError> {
        self.runtime().block_on(self.objects.in_time(self.objects.has_packs()))?
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        self.threads.0.as_ref().expect("taken only on drop")
    }
}

/// What is not given is taken from the usual `AWS_*` variables.
fn s3(
    endpoint: Option<String>,
    region: String,
    bucket: String,
    keys: Option<StoreKeys>,
) -> object_store::Result<AmazonS3> {
    // Fails only if the process has a provider already, which serves as well.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let mut builder = AmazonS3Builder::from_env()
        .with_region(region)
        .with_bucket_name(bucket)
        .with_allow_http(true)
        .with_http_connector(Connector)
        .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
    if let Some(endpoint) = endpoint {
        builder = builder.with_endpoint(endpoint);
    }
    if let Some(keys) = keys {
        builder =
            builder.with_access_key_id(keys.access_key_id).with_secret_access_key(keys.secret_access_key);
    }
    builder.build()
}

struct Threads(Option<Runtime>);

impl Threads {
    fn start() -> io::Result<Threads> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = Builder::new_multi_thread()
            .thread_name("store")
            .worker_threads(cores.min(MAX_WORKER_THREADS))
            .max_blocking_threads(MAX_FILE_THREADS)
            .enable_all()
            .build()?;
        Ok(Threads(Some(runtime)))
    }
}

impl Drop for Threads {
    // A plain drop would wait for a stalled store, and panic if it came from one of these threads.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Single attempts at the store's operations.
pub(crate) struct Objects {
    pub(crate) backend: Box<dyn ObjectStore>,
    name: String,
    root: Path,
    cluster: String,
    /// Where `root` is, if it is in a file system.
    pub(crate) directory: Option<PathBuf>,
    has_seen_marker: AtomicBool,
}

/// Part of an object, and what tells that object from a rewritten one.
pub(crate) struct Slice {
    pub(crate) bytes: Bytes,
    pub(crate) object_bytes: u64,
    pub(crate) tag: Option<String>,
}

impl Objects {
    pub(crate) fn seal(&self, pack: PackId) -> Seal {
        Seal::new(&self.cluster, pack)
    }

    pub(crate) async fn probe(&self) -> Result<(), StoreError> {
        match self.backend.head(&self.marker()).await {
            Ok(_) => Ok(()),
            Err(object_store::Error::NotFound { .. }) => Err(self.error(format_args!(
                "{}/{MARKER} is missing: the store is not mounted, or is not this cluster's",
                self.cluster
            ))),
            Err(error) => Err(self.error(error)),
        }
    }

    /// On success the object is durable.
    pub(crate) async fn put(&self, pack: PackId, object: PutPayload) -> Result<(), StoreError> {
        // A bucket that is there stays there. A directory may be unmounted at any moment, and `put` would
        // then make another in its place.
        let may_vanish = self.directory.is_some();
        if may_vanish || !self.has_seen_marker.load(Ordering::Relaxed) {
            self.probe().await?;
            self.has_seen_marker.store(true, Ordering::Relaxed);
        }
        self.backend.put(&self.path(pack), object).await.map_err(|error| self.error(error))?;
        if may_vanish { self.probe().await } else { Ok(()) }
    }

    /// As much of `range` as the object has. `None` if it was not found, which only a probe makes credible.
    pub(crate) async fn get(&self, pack: PackId, range: Range<u64>) -> Result<Option<Slice>, StoreError> {
        let path = self.path(pack);
        let read = async {
            let found =
                self.backend.get_opts(&path, GetOptions::new().with_range(Some(range.clone()))).await?;
            let (object_bytes, tag) = (found.meta.size, found.meta.e_tag.clone());
            Ok(Slice { bytes: found.bytes().await?, object_bytes, tag })
        };
        match read.await {
            Ok(slice) => Ok(Some(slice)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            // A range that starts past the end has no error of its own.
            Err(error) => match self.backend.head(&path).await {
                Ok(meta) if meta.size <= range.start => {
                    Ok(Some(Slice { bytes: Bytes::new(), object_bytes: meta.size, tag: meta.e_tag }))
                }
                _ => Err(self.error(error)),
            },
        }
    }

    /// For callers that somebody is waiting for. A directory, unlike a service, may hang for ever.
    pub(crate) async fn in_time<T>(&self, operation: impl Future<Output = T>) -> Result<T, StoreError> {
        tokio::time::timeout(REQUEST_TIMEOUT, operation).await.map_err(|_| self.error("it does not answer"))
    }

    async fn has_packs(&self) -> Result<bool, StoreError> {
        let objects = self.backend.list(Some(&self.root));
        objects
            .try_any(async |object| object.location != self.marker())
            .await
            .map_err(|error| self.error(error))
    }

    pub(crate) fn path(&self, pack: PackId) -> Path {
        self.shard_path(pack.shard).join(format!("{}-{}", pack.session, pack.batch))
    }

    pub(crate) fn shard_path(&self, shard: ShardId) -> Path {
        self.root.clone().join(shard.to_string())
    }

    pub(crate) fn error(&self, why: impl Display) -> StoreError {
        StoreError::new(&self.name, why)
    }

    fn marker(&self) -> Path {
        self.root.clone().join(MARKER)
    }
}
