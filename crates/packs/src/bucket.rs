//! A store in an S3 bucket.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{PackId, ShardId, Stamp};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::HttpError;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;

use crate::backend::{
    MARKER, MARKER_TEXT, MARKS, Slice, dir_name, group_name, missing_marker, pack_name, pack_named, stamp,
};
use crate::http::{Connector, causes};
use crate::key::{Key, tries_dir};
use crate::listing::Listing;
use crate::voucher::Voucher;

type Result<T> = std::io::Result<T>;

/// Garage deletes a request's keys one by one, and under load a thousand outlast the time limit.
const KEYS_PER_DELETION: usize = 100;
const MAX_DELETIONS: usize = 8;

pub(crate) struct Bucket {
    service: AmazonS3,
    /// The same, but it sends no request twice.
    writer: AmazonS3,
    /// The cluster's own part of it.
    root: Path,
    connector: Connector,
    /// How many connections had been made when this process last looked for the marker, if it saw it then.
    sighting: Mutex<Option<u64>>,
}

impl Bucket {
    pub(crate) fn new((builder, connector): (AmazonS3Builder, Connector), cluster: &str) -> Result<Bucket> {
        let retries = |max_retries| RetryConfig { max_retries, ..RetryConfig::default() };
        let service = builder.clone().with_retry(retries(2)).build()?;
        let writer = builder.with_retry(retries(0)).build()?;
        Ok(Bucket { service, writer, root: cluster.into(), connector, sighting: Mutex::default() })
    }

    pub(crate) async fn create(&self) -> Result<()> {
        self.writer.put(&self.marker(), MARKER_TEXT.into()).await?;
        Ok(())
    }

    pub(crate) async fn probe(&self) -> Result<()> {
        self.look_for_marker(&self.service).await
    }

    async fn look_for_marker(&self, service: &AmazonS3) -> Result<()> {
        let connections = self.connector.connections();
        let found = service.head(&self.marker()).await;
        *self.sighting.lock() = found.is_ok().then_some(connections);
        match found {
            Err(Error::NotFound { .. }) => Err(std::io::Error::other(missing_marker(&self.root))),
            found => Ok(found.map(drop)?),
        }
    }

    pub(crate) async fn put(&self, key: Key, parts: Vec<Bytes>, ask: impl FnOnce(Voucher)) -> Result<()> {
        if self.sighting.lock().is_none() {
            self.probe().await?;
        }
        let path = self.path(key);
        self.writer.put(&path, parts.into_iter().collect()).await?;
        // A new connection may lead elsewhere than a server's do.
        let is_same_route = *self.sighting.lock() == Some(self.connector.connections());
        if is_same_route && Voucher::obtain(ask).await || self.look_for_marker(&self.writer).await.is_ok() {
            return Ok(());
        }
        // That is no reason yet to send the bytes again. But the store that answers next may not be the one that took them.
        self.probe().await?;
        Ok(self.service.head(&path).await.map(drop)?)
    }

    pub(crate) async fn get(&self, key: Key, range: Range<u64>) -> Result<Option<Slice>> {
        let path = self.path(key);
        let read = async {
            let found =
                self.service.get_opts(&path, GetOptions::new().with_range(Some(range.clone()))).await?;
            let object_bytes = found.meta.size;
            Ok(Slice { bytes: found.bytes().await?, object_bytes })
        };
        match read.await {
            Ok(slice) => Ok(Some(slice)),
            Err(Error::NotFound { .. }) => Ok(None),
            // Some policies hide in this way that a key is missing.
            Err(Error::PermissionDenied { .. }) if !self.is_listed(&path).await? => Ok(None),
            Err(error @ Error::PermissionDenied { .. }) => Err(error.into()),
            Err(error) if causes(&error).any(|it| it.is::<HttpError>()) => Err(error.into()),
            // A range that starts past the end has no error of its own.
            Err(error) => match self.service.head(&path).await {
                Ok(meta) if meta.size <= range.start => {
                    Ok(Some(Slice { bytes: Bytes::new(), object_bytes: meta.size }))
                }
                _ => Err(error.into()),
            },
        }
    }

    async fn is_listed(&self, path: &Path) -> Result<bool> {
        let mut options = PaginatedListOptions::default();
        loop {
            let page = self.service.list_paginated(Some(path.as_ref()), options.clone()).await?;
            let is_listed = page.result.objects.iter().any(|object| object.location == *path);
            if is_listed || page.page_token.is_none() {
                return Ok(is_listed);
            }
            options.page_token = page.page_token;
        }
    }

    pub(crate) async fn list(&self, shard: ShardId) -> Result<Listing> {
        self.probe().await?;
        Ok(Listing { objects: self.objects_in(shard, self.shard_path(shard)).await?, temp_files: Vec::new() })
    }

    pub(crate) async fn later_tries(&self, pack: PackId) -> Result<Vec<Key>> {
        let objects = self.objects_in(pack.shard, self.shard_path(pack.shard).join(tries_dir(pack))).await?;
        Ok(objects.into_iter().map(|(key, _)| key).filter(|key| key.pack == pack).collect())
    }

    async fn objects_in(&self, shard: ShardId, dir: Path) -> Result<Vec<(Key, u64)>> {
        let prefix = format!("{}/", self.shard_path(shard));
        let objects = self.service.list(Some(&dir)).try_filter_map(|object| {
            let key = object.location.as_ref().strip_prefix(&prefix).and_then(|it| Key::named(shard, it));
            future::ok(key.map(|key| (key, object.size)))
        });
        Ok(objects.try_collect().await?)
    }

    /// One listing for each thousand of neighbours, all at once.
    pub(crate) async fn stamps(&self, packs: &[PackId]) -> Result<Vec<Option<Stamp>>> {
        let groups = packs.chunk_by(|a, b| a.group() == b.group());
        let found = future::try_join_all(groups.map(|it| self.stamps_around(it))).await?;
        let found = BTreeMap::from_iter(found.into_iter().flatten());
        // Any pack shows that the store is this cluster's.
        if found.is_empty() {
            self.probe().await?;
        }
        Ok(packs.iter().map(|pack| found.get(pack).copied()).collect())
    }

    /// Lists from the first of these `packs`, which are of one group, to the last. A service's work grows with each key that it is asked for.
    async fn stamps_around(&self, packs: &[PackId]) -> Result<Vec<(PackId, Stamp)>> {
        let dir = self.shard_path(PackId::SHARED);
        let mut keys = Vec::from_iter(packs.iter().map(|&pack| format!("{dir}/{}", pack_name(pack))));
        keys.sort_unstable();
        let (first, last) = (&keys[0], &keys[keys.len() - 1]);
        let span = packs[0].batch.0.abs_diff(packs[packs.len() - 1].batch.0) as usize;
        // Without its last digit the first key sorts before itself, and before nine other packs at most.
        let mut options = PaginatedListOptions {
            offset: Some(first[..first.len() - 1].into()),
            max_keys: Some((span + 10).min(1000)),
            ..Default::default()
        };
        let (prefix, mut found) = (format!("{dir}/{}", group_name(packs[0])), Vec::new());
        loop {
            let page = self.service.list_paginated(Some(&prefix), options).await?;
            let has_all = page.result.objects.last().is_some_and(|it| it.location.as_ref() >= last.as_str());
            found.extend(page.result.objects.into_iter().filter_map(|it| {
                let pack = pack_named(PackId::SHARED, it.location.filename()?)?;
                Some((pack, stamp(&(it.size, it.last_modified.timestamp_millis(), it.e_tag))))
            }));
            if has_all || page.page_token.is_none() {
                return Ok(found);
            }
            options = PaginatedListOptions { page_token: page.page_token, ..Default::default() };
        }
    }

    pub(crate) async fn has_packs(&self) -> Result<bool> {
        let objects = self.service.list(Some(&self.root));
        let is_pack = |path: Path| {
            let name =
                path.as_ref().strip_prefix(self.root.as_ref()).unwrap_or_default().trim_start_matches('/');
            path != self.marker()
                && !path.prefix_matches(&self.shard_path(MARKS))
                && !crate::key::is_for_a_test(name)
        };
        Ok(objects.try_any(|object| future::ready(is_pack(object.location))).await?)
    }

    /// One object that cannot be deleted does not stop the others from being deleted.
    pub(crate) async fn delete(&self, shard: ShardId, names: Vec<String>) -> Result<()> {
        let dir = self.shard_path(shard);
        let paths = stream::iter(names).map(move |name| Ok(Path::from(format!("{dir}/{name}"))));
        let request = |paths: Vec<_>| self.service.delete_stream(stream::iter(paths).boxed());
        let mut results = paths.chunks(KEYS_PER_DELETION).flat_map_unordered(MAX_DELETIONS, request);
        let mut failure = None;
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                // Some services fail a missing key in a bulk deletion, and `object_store` has no variant for that.
                Err(error) if error.to_string().ends_with("(code: NoSuchKey)") => {}
                Err(error) => failure = Some(error.into()),
            }
        }
        failure.map_or(Ok(()), Err)
    }

    fn path(&self, key: Key) -> Path {
        format!("{}/{key}", self.root).into()
    }

    fn shard_path(&self, shard: ShardId) -> Path {
        self.root.clone().join(dir_name(shard))
    }

    fn marker(&self) -> Path {
        self.root.clone().join(MARKER)
    }
}
