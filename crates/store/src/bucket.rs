//! A store in an S3 bucket.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_proto::{PackId, PackStamp, ShardId};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig, RetryError};
use parking_lot::Mutex;
use reqwest::StatusCode;
use tokio::sync::Semaphore;

use crate::backend::{
    DISCARD_PATIENCE, Declined, LASTING_MARKS_AFTER, LISTING_INTERVAL, MARKER, MARKER_TEXT, MARKS,
    MAX_LISTING_LAG, MaybeDamage, SCRATCH, Slice, dir_name, group_name, lane_of, missing_marker, pack_name,
    pack_named, stamp,
};
use crate::http::{BrokenOff, causes};
use crate::key::{Key, tries_dir};
use crate::listing::{Listing, TempFile};
use crate::read_back::{ReadBack, SERVICE_BLOCK_BYTES, compare};

type Result<T> = std::io::Result<T>;

/// For so long after the marker or a token was missed, the address may still lead to another bucket now and then.
const DOUBTED_FOR: Duration = Duration::from_secs(600);
/// What follows a key in the name of a copy of the marker.
const PROOF: &str = ".proof";
/// Garage deletes a request's keys one by one, and under load a thousand outlast the time limit.
/// So a request has this many at most, and fewer while requests take longer than `QUICK_DELETION`.
const KEYS_PER_DELETION: usize = 100;
const QUICK_DELETION: Duration = Duration::from_secs(4);
/// Of all of a process's collectors together.
const MAX_DELETIONS: usize = 8;
/// How often a throttled read is repeated before the write that it checks is given up. That takes about ten seconds.
const THROTTLED_REPEATS: usize = 16;
const THROTTLED_PAUSE: Duration = Duration::from_millis(100);
/// Garage remembers each deletion for a day. A listing walks over those until it has met a whole page of objects, even beyond its
/// prefix. So a listing that expects few asks for few. Most packs have one later try at most.
const TRIES_PER_PAGE: usize = 3;
/// For the same reason, so many empty objects sort after all marks. A listing of those asks for a few more than it expects, and ends there.
const STOPPERS: usize = 16;
const STOPPER: &str = "z";

/// How a look for the servers' latest marks has ended.
pub(crate) enum StampLook {
    Found,
    /// None are known that should be there.
    NotMade,
    Failed,
}

pub(crate) struct Bucket {
    service: AmazonS3,
    /// The same, but it sends no request twice.
    writer: AmazonS3,
    /// The cluster's own part of it.
    root: Path,
    /// After the latest upload.
    has_seen_marker: AtomicBool,
    doubted_at: Mutex<Option<Instant>>,
    /// How many objects the last listing of lasting marks has shown.
    lasting_marks: AtomicUsize,
    keys_per_deletion: AtomicUsize,
    deletion_turns: Semaphore,
}

impl Bucket {
    pub(crate) fn new(builder: AmazonS3Builder, cluster: &str) -> Result<Bucket> {
        let retries = |max_retries| RetryConfig { max_retries, ..RetryConfig::default() };
        let service = builder.clone().with_retry(retries(2)).build()?;
        let writer = builder.with_retry(retries(0)).build()?;
        Ok(Bucket {
            service,
            writer,
            root: cluster.into(),
            has_seen_marker: false.into(),
            doubted_at: None.into(),
            lasting_marks: 100.into(),
            keys_per_deletion: KEYS_PER_DELETION.into(),
            deletion_turns: Semaphore::new(MAX_DELETIONS),
        })
    }

    pub(crate) async fn create(&self) -> Result<()> {
        self.writer.put(&self.marker(), MARKER_TEXT.into()).await?;
        let write_once = async |number: usize| {
            let path = self.shard_path(MARKS).join(format!("{STOPPER}{number:x}"));
            match self.service.head(&path).await {
                Err(Error::NotFound { .. }) => self.writer.put(&path, Default::default()).await.map(drop),
                found => found.map(drop),
            }
        };
        future::try_join_all((0..STOPPERS).map(write_once)).await?;
        Ok(())
    }

    pub(crate) async fn probe(&self) -> Result<()> {
        match self.service.head(&self.marker()).await {
            Err(Error::NotFound { .. }) => {
                self.doubt();
                Err(std::io::Error::other(missing_marker(&self.root)))
            }
            found => Ok(found.map(drop)?),
        }
    }

    pub(crate) fn doubt(&self) {
        *self.doubted_at.lock() = Some(Instant::now());
    }

    pub(crate) fn is_doubted(&self) -> bool {
        self.doubted_at.lock().is_some_and(|at| at.elapsed() < DOUBTED_FOR)
    }

    /// Fails only if one is refused. The right to write can't be tested, since a full bucket may refuse with the same answer.
    pub(crate) async fn check_rights(&self) -> Result<()> {
        let needs = |right: &str, error: Option<Error>| match error.filter(is_refusal) {
            Some(error) => Err(std::io::Error::other(format!("this node's keys may not {right}: {error}"))),
            None => Ok(()),
        };
        if let Err(error) = self.service.head(&self.marker()).await {
            return needs("read objects (s3:GetObject)", Some(error));
        }
        // What follows the marker is never deleted, so this costs the same however old the bucket is.
        let options = PaginatedListOptions { max_keys: Some(1), ..Default::default() };
        let listed = self.service.list_paginated(Some(self.marker().as_ref()), options).await;
        needs("list the bucket (s3:ListBucket)", listed.err())
    }

    /// `stamp` says whether the bucket has recent marks, which shows more than the marker would. It is awaited after the write.
    pub(crate) async fn put(
        &self,
        (key, parts): (Key, Vec<Bytes>),
        read_back: ReadBack,
        stamp: impl Future<Output = StampLook>,
    ) -> Result<()> {
        if !self.has_seen_marker.load(Ordering::Relaxed) {
            self.probe().await?;
        }
        self.writer.put(&self.path(key), parts.iter().cloned().collect()).await.map_err(failed_write)?;
        // The service may have started again without its disk, and made the bucket anew.
        let look = async {
            match stamp.await {
                StampLook::Found => Some(Ok(())),
                StampLook::NotMade => Some(self.probe().await),
                StampLook::Failed => None,
            }
        };
        let (probed, mut checked) = future::join(look, self.check(key, &parts, read_back)).await;
        let is_settled =
            probed.as_ref().is_some_and(|it| checked.is_err() || !it.as_ref().is_err_and(is_throttled));
        let mut probed = probed.unwrap_or(Ok(()));
        if !is_settled {
            probed = despite_throttling(|| self.probe()).await;
            // The bucket that answers now may not be the one that took the bytes.
            if probed.is_ok() && checked.is_ok() {
                checked = self.check(key, &parts, read_back).await;
            }
        }
        self.has_seen_marker.store(probed.is_ok(), Ordering::Relaxed);
        probed?;
        let error = match checked {
            // A full store must take tickets, and servers look for their last marks before each write.
            Ok(()) if self.is_doubted() && key.pack.shard != MARKS => return self.prove_place(key).await,
            Ok(()) => return Ok(()),
            Err(error) => error,
        };
        // Readers and collectors would take it for a try that the store can't serve just now.
        let _ = tokio::time::timeout(DISCARD_PATIENCE, self.delete(key.pack.shard, vec![key.name()])).await;
        if is_throttled(&error) {
            return Err(error);
        }
        Err(std::io::Error::new(
            error.kind(),
            format!("it confirms writes that can't be read back; is it full? {error}"),
        ))
    }

    /// Fails unless one bucket has both `key` and the marker. Only a bucket with the marker can copy it, and only one answers a listing.
    async fn prove_place(&self, key: Key) -> Result<()> {
        let both = [self.path(key), format!("{}{PROOF}", self.path(key)).into()];
        self.writer.copy(&self.marker(), &both[1]).await?;
        let (began, options) =
            (Instant::now(), PaginatedListOptions { max_keys: Some(2), ..Default::default() });
        while began.elapsed() < MAX_LISTING_LAG {
            let listed = self.service.list_paginated(Some(both[0].as_ref()), options.clone()).await?;
            if listed.result.objects.iter().map(|it| &it.location).eq(&both) {
                _ = tokio::time::timeout(DISCARD_PATIENCE, self.service.delete(&both[1])).await;
                return Ok(());
            }
            // The collector may have taken it for garbage.
            self.service.head(&both[0]).await?;
            tokio::time::sleep(LISTING_INTERVAL).await;
        }
        Err(std::io::Error::other(format!(
            "{key} is not beside the marker; does the address lead to two buckets?"
        )))
    }

    async fn check(&self, key: Key, parts: &[Bytes], read_back: ReadBack) -> Result<()> {
        let ranges = read_back.ranges(parts.iter().map(|part| part.len() as u64).sum());
        let check = |range: Range<u64>| async move {
            compare(parts, range.clone(), despite_throttling(|| self.get(key, range.clone())).await?)
        };
        future::try_join_all(ranges.map(check)).await.map(drop)
    }

    /// Whether the object can be read, for the check of a write.
    pub(crate) async fn gives(&self, key: Key) -> Result<bool> {
        Ok(despite_throttling(|| self.get(key, 0..1)).await?.is_some())
    }

    pub(crate) async fn has(&self, key: Key) -> Result<bool> {
        match self.service.head(&self.path(key)).await {
            Err(Error::NotFound { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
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
            // A range that starts past the end has no error of its own.
            Err(error) => match self.service.head(&path).await {
                Ok(meta) if meta.size <= range.start => {
                    Ok(Some(Slice { bytes: Bytes::new(), object_bytes: meta.size }))
                }
                head if may_be_damage(&error) => {
                    let rest = head.map_or(SERVICE_BLOCK_BYTES, |meta| meta.size - range.start);
                    Err(MaybeDamage::error(rest.min(range.end - range.start), error.into()))
                }
                _ => Err(error.into()),
            },
        }
    }

    /// Its token is `None` if it is the last. Some services give an empty one then.
    async fn page(&self, prefix: &str, options: PaginatedListOptions) -> Result<PaginatedListResult> {
        let asked = options.page_token.clone();
        let mut page = self.service.list_paginated(Some(prefix), options).await?;
        page.page_token.take_if(|token| token.is_empty());
        if asked.is_some() && page.page_token == asked {
            return Err(std::io::Error::other("a page of a listing names itself as the next"));
        }
        Ok(page)
    }

    async fn is_listed(&self, path: &Path) -> Result<bool> {
        let mut options = PaginatedListOptions::default();
        loop {
            let page = self.page(path.as_ref(), options.clone()).await?;
            let is_listed = page.result.objects.iter().any(|object| object.location == *path);
            if is_listed || page.page_token.is_none() {
                return Ok(is_listed);
            }
            options.page_token = page.page_token;
        }
    }

    pub(crate) async fn list(&self, shard: ShardId) -> Result<Listing> {
        self.probe().await?;
        if shard == PackId::SHARED {
            self.list_shared(None).await
        } else {
            self.list_start(shard, usize::MAX).await
        }
    }

    /// The first `count` of a shard's objects.
    pub(crate) async fn list_start(&self, shard: ShardId, count: usize) -> Result<Listing> {
        let mut listing = Listing::default();
        let mut objects = self.service.list(Some(&self.shard_path(shard))).take(count);
        while let Some(object) = objects.try_next().await? {
            self.note(shard, &object, &mut listing);
        }
        Ok(listing)
    }

    /// All beside the marks but the routine ones and the signs, whose names come first.
    pub(crate) async fn list_lasting_marks(&self) -> Result<Listing> {
        let (dir, mut listing) = (format!("{}/", self.shard_path(MARKS)), Listing::default());
        let max_keys = Some((self.lasting_marks.load(Ordering::Relaxed) + STOPPERS / 2).min(1000));
        let offset = Some(format!("{dir}{LASTING_MARKS_AFTER}"));
        let mut options = PaginatedListOptions { offset, max_keys, ..Default::default() };
        loop {
            let page = self.page(&dir, options).await?;
            page.result.objects.iter().for_each(|object| self.note(MARKS, object, &mut listing));
            self.lasting_marks.store(listing.objects.len(), Ordering::Relaxed);
            // Like the marker, those are written only when the cluster is made.
            if page
                .result
                .objects
                .iter()
                .any(|it| it.location.filename().is_some_and(|it| it.starts_with(STOPPER)))
            {
                return Ok(listing);
            }
            if page.page_token.is_none() {
                return self.probe().await.map(|()| listing);
            }
            options = PaginatedListOptions { page_token: page.page_token, max_keys, ..Default::default() };
        }
    }

    /// The shared packs without the censuses, whose names come first.
    pub(crate) async fn list_shared_packs(&self) -> Result<Listing> {
        let listing = self.list_shared(Some("1")).await?;
        self.probe().await.map(|()| listing)
    }

    /// All lanes side by side, and those objects in none whose names come `after` that.
    async fn list_shared(&self, after: Option<&str>) -> Result<Listing> {
        let dir = format!("{}/", self.shard_path(PackId::SHARED));
        let list = async |prefix: &str, after: Option<&str>| {
            let (prefix, mut found) = (format!("{dir}{prefix}"), Vec::new());
            let lane = |key: &str| lane_of(PackId::SHARED, key.strip_prefix(&dir)?);
            let mut options =
                PaginatedListOptions { offset: after.map(|it| format!("{dir}{it}")), ..Default::default() };
            loop {
                let page = self.page(&prefix, options).await?;
                for object in page.result.objects {
                    if lane(object.location.as_ref()) != lane(&prefix) {
                        return Result::Ok(found);
                    }
                    found.push(object);
                }
                if page.page_token.is_none() {
                    return Ok(found);
                }
                options = PaginatedListOptions { page_token: page.page_token, ..Default::default() };
            }
        };
        let lanes = future::try_join_all(PackId::LANE_PREFIXES.map(|prefix| list(prefix, None)));
        let ((others, lanes), mut listing) =
            (future::try_join(list("", after), lanes).await?, Listing::default());
        others
            .iter()
            .chain(lanes.iter().flatten())
            .for_each(|it| self.note(PackId::SHARED, it, &mut listing));
        Ok(listing)
    }

    /// The first `count` of a shard's objects whose names begin with `start`, or as many as one answer has.
    pub(crate) async fn keys_beginning(&self, shard: ShardId, start: &str, count: usize) -> Result<Vec<Key>> {
        let dir = format!("{}/", self.shard_path(shard));
        let options = PaginatedListOptions { max_keys: Some(count), ..Default::default() };
        let page = self.service.list_paginated(Some(&format!("{dir}{start}")), options).await?.result.objects;
        let keys = page.iter().filter_map(|it| Key::named(shard, it.location.as_ref().strip_prefix(&dir)?));
        Ok(keys.take(count).collect())
    }

    pub(crate) async fn later_tries(&self, pack: PackId) -> Result<Vec<Key>> {
        let (dir, mut listing) = (format!("{}/", self.tries_path(pack)), Listing::default());
        let mut options = PaginatedListOptions { max_keys: Some(TRIES_PER_PAGE), ..Default::default() };
        loop {
            let page = self.page(&dir, options).await?;
            page.result.objects.iter().for_each(|object| self.note(pack.shard, object, &mut listing));
            if page.page_token.is_none() {
                return Ok(listing
                    .objects
                    .into_iter()
                    .map(|(key, _)| key)
                    .filter(|key| key.pack == pack)
                    .collect());
            }
            options = PaginatedListOptions { page_token: page.page_token, ..Default::default() };
        }
    }

    fn note(&self, shard: ShardId, object: &ObjectMeta, listing: &mut Listing) {
        let dir = self.shard_path(shard);
        let name = object.location.as_ref().strip_prefix(dir.as_ref()).and_then(|it| it.strip_prefix('/'));
        let Some(name) = name else { return };
        let proved = name.strip_suffix(PROOF).and_then(|it| Key::named(shard, it));
        listing.temp_files.extend(proved.map(|key| TempFile { pack: key.pack, name: name.into() }));
        listing.objects.extend(Key::named(shard, name).map(|key| (key, object.size)));
    }

    /// One listing for each group in each lane, all at once.
    pub(crate) async fn stamps(&self, packs: &[PackId]) -> Result<Vec<Option<PackStamp>>> {
        let mut by_lane = packs.to_vec();
        by_lane.sort_by_key(|pack| pack.lane());
        let groups = by_lane.chunk_by(|a, b| (a.lane(), a.group()) == (b.lane(), b.group()));
        let found = future::try_join_all(groups.map(|it| self.stamps_around(it))).await?;
        let found = BTreeMap::from_iter(found.into_iter().flatten());
        // Any pack shows that the store is this cluster's.
        if found.is_empty() {
            self.probe().await?;
        }
        Ok(packs.iter().map(|pack| found.get(pack).copied()).collect())
    }

    /// Lists from the first of these `packs`, which are of one group and lane, to the last. A service's work grows with each key that it is asked for.
    async fn stamps_around(&self, packs: &[PackId]) -> Result<Vec<(PackId, PackStamp)>> {
        let dir = self.shard_path(PackId::SHARED);
        let mut keys = Vec::from_iter(packs.iter().map(|&pack| format!("{dir}/{}", pack_name(pack))));
        keys.sort_unstable();
        let (first, last) = (&keys[0], &keys[keys.len() - 1]);
        let span = packs[0].number().abs_diff(packs[packs.len() - 1].number()) as usize;
        // Without its last digit the first key sorts before itself, and before nine other packs at most.
        let mut options = PaginatedListOptions {
            offset: Some(first[..first.len() - 1].into()),
            max_keys: Some((span + 10).min(1000)),
            ..Default::default()
        };
        let (prefix, mut found) = (format!("{dir}/{}", group_name(packs[0])), Vec::new());
        loop {
            let page = self.page(&prefix, options).await?;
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
        let others = [self.marker(), self.shard_path(MARKS), self.tries_path(SCRATCH)];
        let is_pack = |path: Path| !others.iter().any(|other| path.prefix_matches(other));
        Ok(objects.try_any(|object| future::ready(is_pack(object.location))).await?)
    }

    /// One object that cannot be deleted does not stop the others from being deleted.
    pub(crate) async fn delete(&self, shard: ShardId, mut names: Vec<String>) -> Result<()> {
        // Marks, tokens and failed tries wait for no collector.
        if shard == MARKS && names.len() <= KEYS_PER_DELETION || names.len() == 1 {
            return self.delete_at_once(shard, &names).await;
        }
        names.sort_by_key(|name| lane_of(shard, name));
        let rest = &Mutex::new(&names[..]);
        let delete_some = async || {
            let _turn = self.deletion_turns.acquire().await;
            let count = self.keys_per_deletion.load(Ordering::Relaxed);
            let names = take_some(shard, &mut rest.lock(), count)?;
            let (began, result) = (Instant::now(), self.delete_at_once(shard, names).await);
            let next = fitting_keys(count, names.len(), began.elapsed());
            self.keys_per_deletion.store(next, Ordering::Relaxed);
            Some(result)
        };
        let delete_all = |_| async {
            let mut outcome = Ok(());
            while !rest.lock().is_empty() {
                outcome = outcome.and(delete_some().await.unwrap_or(Ok(())));
            }
            outcome
        };
        future::join_all((0..MAX_DELETIONS).map(delete_all)).await.into_iter().collect()
    }

    async fn delete_at_once(&self, shard: ShardId, names: &[String]) -> Result<()> {
        let dir = self.shard_path(shard);
        let paths = Vec::from_iter(names.iter().map(|name| Ok(Path::from(format!("{dir}/{name}")))));
        let mut results = self.service.delete_stream(stream::iter(paths).boxed());
        let mut failure = None;
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                // Garage 2.2 reports that for one key among many, and `object_store` gives only the text.
                Err(error) if error.to_string().contains("(code: NoSuchKey)") => {}
                Err(error) => failure = Some(error.into()),
            }
        }
        failure.map_or(Ok(()), Err)
    }

    fn path(&self, key: Key) -> Path {
        format!("{}/{key}", self.root).into()
    }

    fn tries_path(&self, pack: PackId) -> Path {
        self.shard_path(pack.shard).join(tries_dir(pack))
    }

    fn shard_path(&self, shard: ShardId) -> Path {
        self.root.clone().join(dir_name(shard))
    }

    fn marker(&self) -> Path {
        self.root.clone().join(MARKER)
    }
}

/// The keys of one request have one prefix.
fn take_some<'a>(shard: ShardId, names: &mut &'a [String], count: usize) -> Option<&'a [String]> {
    let lane = lane_of(shard, names.first()?);
    let count = names.iter().take(count).take_while(|name| lane_of(shard, name) == lane).count();
    names.split_off(..count).filter(|it| !it.is_empty())
}

/// How many keys the next deletion may have, if this one was `allowed` so many, `had` so many, and `took` so long.
fn fitting_keys(allowed: usize, had: usize, took: Duration) -> usize {
    match took > QUICK_DELETION {
        true => (had as f64 * QUICK_DELETION.div_duration_f64(took)).ceil() as usize,
        false => KEYS_PER_DELETION.min(allowed + had.div_ceil(4)),
    }
}

/// For the checks of a write. To give that up would send all its bytes again, to a service that has asked for less.
async fn despite_throttling<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    for _ in 0..THROTTLED_REPEATS {
        match read().await {
            Err(error) if is_throttled(&error) => tokio::time::sleep(THROTTLED_PAUSE).await,
            result => return result,
        }
    }
    read().await
}

fn is_throttled(error: &std::io::Error) -> bool {
    let status = error.get_ref().and_then(|it| cause(it.downcast_ref()?)).and_then(RetryError::status);
    matches!(status, Some(StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS))
}

/// MinIO, Garage and SeaweedFS all begin an answer, and break it off at a bad checksum. Throttling and outages have other statuses.
fn may_be_damage(error: &Error) -> bool {
    cause::<BrokenOff>(error).is_some()
        || cause(error).and_then(RetryError::status) == Some(StatusCode::INTERNAL_SERVER_ERROR)
}

/// A service that says that it is full, or that this node may not write, is not having an outage.
fn failed_write(error: Error) -> std::io::Error {
    let is_declined = matches!(error, Error::PermissionDenied { .. })
        || cause(&error).and_then(RetryError::status) == Some(StatusCode::INSUFFICIENT_STORAGE);
    if is_declined { std::io::Error::other(Declined(error.into())) } else { error.into() }
}

fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
}

fn cause<T: std::error::Error + 'static>(error: &Error) -> Option<&T> {
    causes(error).find_map(|it| it.downcast_ref())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletions_shrink_at_once_to_what_a_slow_store_does_in_time_and_grow_again() {
        let after = |keys, seconds| fitting_keys(keys, keys, Duration::from_secs(seconds));
        assert_eq!([after(100, 60), after(1, 60), after(1, 0), after(100, 0)], [7, 1, 2, 100]);
    }
}
