//! Telling an object that the store can't read from a store that is in trouble.
//!
//! A service or a disk has checksums of its own, so it answers for a bad byte with an error, as it does in an outage. An object
//! counts as damaged only if it goes on failing, in a way that [may be its own](MaybeDamage), between *witnesses*: new objects at least as
//! large as the read, which the store takes and gives back whole. The marker would not do, since it is served without the disks that
//! hold packs. If a service declines writes, an old object will do.
//!
//! A service that lacks one of its nodes puts witnesses on the others. But that node has had more than one object. So before a program
//! gets an error, a *sample* of the old objects is read too: first those with the nearest names, since services place objects by name or
//! by age, and then others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_proto::PackId;
use futures_util::{StreamExt, future, stream};

use crate::StoreError;
use crate::backend::{Declined, MARKS, MaybeDamage, SCRATCH, Slice, pack_name};
use crate::format::Damage;
use crate::key::Key;
use crate::read_back::ReadBack;
use crate::store::Objects;
use crate::tester::filler;
use crate::tries::Failure;
use crate::verdicts::{Absence, Sample, Witness};

/// With the pauses, that is longer than a hiccup.
const WITNESSES: usize = 8;
/// Services keep smaller objects with their metadata: Garage up to 3 KiB, and MinIO up to 128.
const MIN_WITNESS_BYTES: u64 = 256 << 10;
/// A bad checksum shows at once. A service that takes so long to fail is trying a node that is away, while others take the witnesses.
const SLOW_FAILURE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(500);
/// For so long, one more failure is enough. A pack may have thousands of files.
const BELIEVED_FOR: Duration = Duration::from_secs(60);
/// A sample is drawn evenly from so many objects. One node among forty is likely to show in it.
const LISTED: usize = 4000;
const SAMPLED: usize = 256;
/// Before those, so many for each beginning of the failing pack's name.
const NEIGHBOURS: usize = 16;
const CONCURRENT_SAMPLES: usize = 32;
/// Fewer may well be damaged too.
const FAILURES_OF_A_NODE: usize = 3;
/// So often one of those is read again.
const RETURN_INTERVAL: Duration = Duration::from_secs(2);

impl Objects {
    /// Like `get`, but it takes some seconds over an error that may be damage. It always asks the store, so a verdict ends as soon as
    /// the object can be read.
    pub(crate) async fn get_or_judge(&self, key: Key, range: Range<u64>) -> Result<Slice, Failure> {
        let (verdicts, mut witnesses) = (&self.verdicts.reached, 0);
        loop {
            let began = Instant::now();
            let error = match self.read(key, range.clone()).await {
                Ok(slice) => return slice.ok_or(Failure::NotFound),
                Err(error) => error,
            };
            let Some(bytes) = MaybeDamage::bytes_of(&error).filter(|_| began.elapsed() < SLOW_FAILURE) else {
                return Err(Failure::Store(self.error(error)));
            };
            if witnesses == WITNESSES {
                tracing::error!(%key, %error, "the object store works, but cannot read this object");
                verdicts.lock().put(key, Instant::now());
            }
            // No marks are written while some are judged, so that is done only once.
            let stands = |reached: &Instant| key.pack.shard == MARKS || reached.elapsed() < BELIEVED_FOR;
            if verdicts.lock().get(&key).is_some_and(stands) {
                return Err(Failure::Damaged(Damage::Unreadable));
            }
            let failed_at = Instant::now();
            tokio::time::sleep(PAUSE).await;
            self.witness(key, failed_at, bytes.max(MIN_WITNESS_BYTES)).await.map_err(|why| {
                Failure::Store(self.error(format!("cannot read {key}: {error}; and it fails a test: {why}")))
            })?;
            witnesses += 1;
        }
    }

    /// Fails for some minutes if the store can't read other old objects either, so that the verdict on `pack` may be a node's absence.
    pub async fn check_nodes(self: &Arc<Objects>, pack: PackId) -> Result<(), StoreError> {
        let mut latest = self.verdicts.sample.lock().await;
        let judged_at =
            self.verdicts.reached.lock().iter().filter(|it| it.0.pack == pack).map(|it| *it.1).max();
        let sample = match latest.take().filter(|it| it.ended.elapsed() < SLOW_FAILURE) {
            Some(sample) => sample,
            None if self.verdicts.alone.lock().get(&pack).is_some_and(|&at| Some(at) >= judged_at) => {
                return Ok(());
            }
            None => {
                let (began, failures) = (Instant::now(), self.failures_beside(pack).await?);
                if failures.len() < FAILURES_OF_A_NODE {
                    self.verdicts.alone.lock().put(pack, began);
                    return Ok(());
                }
                Sample { ended: Instant::now(), failures }
            }
        };
        let sample = latest.insert(sample);
        let is_worth_waiting = self.verdicts.absence.lock().extend(Instant::now());
        tokio::spawn(self.clone().await_return(sample.failures.clone()));
        if !is_worth_waiting {
            return Ok(());
        }
        Err(self
            .error(format!("it cannot read {pack}, nor several other objects; is one of its nodes down? If not, run deputy fsck")))
    }

    /// Ends the absence when one of the objects that have `failed` can be read, so that the next gets a whole wait.
    async fn await_return(self: Arc<Objects>, failed: Vec<Key>) {
        let Ok(_alone) = self.verdicts.watch.try_lock() else { return };
        for &key in failed.iter().cycle() {
            if !self.verdicts.absence.lock().is_remembered(Instant::now()) || !self.fails(key).await {
                return *self.verdicts.absence.lock() = Absence::default();
            }
            tokio::time::sleep(RETURN_INTERVAL).await;
        }
    }

    async fn fails(&self, key: Key) -> bool {
        !tokio::time::timeout(SLOW_FAILURE, self.read(key, 0..1)).await.is_ok_and(|read| read.is_ok())
    }

    async fn failures_beside(&self, pack: PackId) -> Result<Vec<Key>, StoreError> {
        let (name, mut seen, mut failures) = (pack_name(pack), BTreeSet::new(), Vec::new());
        for len in (0..=name.len()).rev() {
            let mut keys = if len > 0 {
                self.objects_beginning(pack.shard, &name[..len], NEIGHBOURS).await?
            } else {
                let listed = self.scattered_objects(pack.shard, LISTED).await?.objects;
                Vec::from_iter(listed.iter().map(|it| it.0).step_by(listed.len().div_ceil(SAMPLED).max(1)))
            };
            keys.retain(|&key| key.pack != pack && seen.insert(key));
            let fails = |key| async move { self.fails(key).await.then_some(key) };
            let failing = stream::iter(keys).map(fails).buffer_unordered(CONCURRENT_SAMPLES).boxed();
            let wanted = FAILURES_OF_A_NODE - failures.len();
            failures.extend(failing.filter_map(future::ready).take(wanted).collect::<Vec<_>>().await);
            if failures.len() == FAILURES_OF_A_NODE {
                break;
            }
        }
        Ok(failures)
    }

    async fn witness(&self, failing: Key, after: Instant, bytes: u64) -> Result<(), String> {
        let mut latest = self.verdicts.witness.lock().await;
        if let Some(witness) = latest.as_ref().filter(|it| it.began >= after && it.bytes >= bytes) {
            return witness.result.clone();
        }
        let began = Instant::now();
        let (contents, mut keys) = (filler(bytes.try_into().unwrap_or(u32::MAX)), Vec::new());
        let result = self.upload_garbage(SCRATCH, contents, ReadBack::Whole, &mut keys).await;
        _ = self.delete_keys(&keys).await;
        if let Err(error) = &result
            && error.get_ref().is_some_and(|it| it.is::<Declined>())
            && failing.pack.shard != MARKS
            && self.has_old_witness(failing, bytes).await == Ok(true)
        {
            return Ok(());
        }
        latest
            .insert(Witness { began, bytes, result: result.map_err(|error| error.to_string()) })
            .result
            .clone()
    }

    /// Whether the store gives so many `bytes` of another pack, or else as many as the `failing` object has in all.
    async fn has_old_witness(&self, failing: Key, bytes: u64) -> Result<bool, StoreError> {
        let listed = self.scattered_objects(failing.pack.shard, LISTED).await?.objects;
        let bytes = listed.iter().find(|it| it.0 == failing).map_or(bytes, |it| it.1.min(bytes));
        let others = listed.into_iter().filter(|&(key, size)| key.pack != failing.pack && size >= bytes);
        for (key, _) in Vec::from_iter(others.take(FAILURES_OF_A_NODE)) {
            if let Ok(Some(_)) = self.read(key, 0..bytes).await {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::Store;

    #[test]
    fn a_node_that_has_returned_gets_a_whole_wait_when_it_goes_again() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = deputy_cluster::Cluster::new(dir.path().to_owned(), Vec::new());
        let (store, key) = (Store::open(&cluster).unwrap(), Key::first(SCRATCH));
        store.create().unwrap();
        let (objects, path) = (&store.objects, store.objects.path(key.pack));
        fs::create_dir_all(format!("{path}/unreadable")).unwrap();
        store.runtime().block_on(async {
            assert!(objects.fails(key).await);
            let later = Instant::now() + Duration::from_secs(1200);
            let sample = Sample { ended: later, failures: vec![key; FAILURES_OF_A_NODE] };
            *objects.verdicts.sample.lock().await = Some(sample);
            assert!(objects.check_nodes(key.pack).await.is_err());
            fs::remove_dir_all(&path).and_then(|()| fs::write(&path, "back")).unwrap();
            for _ in (0..240).take_while(|_| objects.verdicts.absence.lock().is_remembered(later)) {
                tokio::time::sleep(PAUSE).await;
            }
            assert!(objects.verdicts.absence.lock().extend(later));
        });
    }
}
