//! A mount's figures for Prometheus, read when it asks. They include those of its jobs, whose daemons send them.

use std::collections::BTreeMap;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::{fmt, io};

use deputy_client::WriteWait;
use deputy_driver::Waits;
use deputy_packs::Packs;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, prometheus_text};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use crate::link;
use crate::shell::Mount;

const LOST_JOBS: &str = "lost_jobs";

/// Returns a function that gives the current page.
pub(crate) fn page(mount: &'static Mount, packs: Packs, jobs: &'static Jobs) -> impl Fn() -> String {
    let mut registry = Registry::with_prefix("deputy_mount");
    registry.register_collector(Box::new(Page { mount, packs, jobs }));
    let Waits { calls, syncs } = mount.host().driver.waits();
    registry.register("wait_seconds", "Calls other than syncs that waited for a server or the store", calls);
    registry.register("sync_seconds", "Syncs that had to wait", syncs);
    move || {
        let mut page = String::new();
        prometheus_text::encode(&mut page, &registry).expect("writing to a string cannot fail");
        page
    }
}

pub(crate) fn problems(mount: &Mount) -> Vec<String> {
    let has_lost = mount.host().driver.counters().lost_records > 0;
    Vec::from_iter(has_lost.then(|| "it has lost work, and is read-only: see `deputy loss`".to_owned()))
}

/// A mount's, with those of the jobs that have been started on it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Figures {
    totals: BTreeMap<String, u64>,
    levels: BTreeMap<String, u64>,
}

impl Figures {
    /// Of a job's two connections, only one is given with its `packs`, since they share those.
    pub(crate) fn of(mount: &Mount, packs: Option<&Packs>) -> Figures {
        let [totals, levels] = series(mount, packs)
            .map(|all| all.into_iter().map(|(name, _, value)| (name.into(), value)).collect());
        Figures { totals, levels }
    }

    pub(crate) fn add(&mut self, other: &Figures) {
        for (own, its) in [(&mut self.totals, &other.totals), (&mut self.levels, &other.levels)] {
            its.iter().for_each(|(name, value)| *own.entry(name.clone()).or_default() += value);
        }
    }

    /// A job's loss leaves the machine's mount as it is, so it counts as another thing.
    pub(crate) fn into_jobs(mut self, has_failed: bool) -> Figures {
        self.levels.remove("lost_records");
        *self.totals.entry("jobs".into()).or_default() += 1;
        *self.levels.entry("running_jobs".into()).or_default() += 1;
        *self.totals.entry(LOST_JOBS.into()).or_default() += u64::from(has_failed);
        self
    }
}

/// What the daemons of jobs have sent.
#[derive(Default)]
pub(crate) struct Jobs(Mutex<(Figures, Vec<Arc<Mutex<Figures>>>)>);

impl Jobs {
    /// Returns when the daemon on `stream` has ended. Each message says whether it is the last.
    pub(crate) fn count(&self, stream: &UnixStream) -> io::Result<()> {
        let (latest, mut has_left) = (Arc::<Mutex<Figures>>::default(), false);
        stream.set_read_timeout(None)?;
        let messages = link::receive(stream)?;
        link::send(stream, &());
        self.0.lock().1.push(Arc::clone(&latest));
        messages.for_each(|(figures, is_last)| (*latest.lock(), has_left) = (figures, is_last));
        let (ended, running) = &mut *self.0.lock();
        running.retain(|it| !Arc::ptr_eq(it, &latest));
        ended.add(&Figures { totals: latest.lock().totals.clone(), levels: BTreeMap::new() });
        *ended.totals.entry(LOST_JOBS.into()).or_default() += u64::from(!has_left);
        Ok(())
    }

    pub(crate) fn sum(&self) -> Figures {
        let (ended, running) = &*self.0.lock();
        let mut sum = ended.clone();
        running.iter().for_each(|it| sum.add(&it.lock()));
        sum
    }
}

/// The totals and the levels, each with its name and its help. Times are counted in milliseconds.
fn series(mount: &Mount, packs: Option<&Packs>) -> [Vec<(&'static str, &'static str, u64)>; 2] {
    let (core, packs) = (mount.host().driver.counters(), packs.map(Packs::counters).unwrap_or_default());
    let waited = |cause: WriteWait| core.write_waits[cause as usize].as_millis() as u64;
    let totals = [
        ("requests", "Requests from the kernel", mount.host().placement.requests()),
        ("changes", "Namespace changes answered", core.changes),
        ("saved_changes", "Namespace changes that a shard has confirmed", core.saved_changes),
        (
            "blocking_round_trips",
            "Round trips that a call other than a sync waited for",
            core.blocking_round_trips,
        ),
        ("queries", "Queries sent to shards", core.queries),
        ("recalls", "Rights that a shard asked to have back", core.recalls),
        ("evictions", "Sessions that were ended against this mount's will", core.evictions),
        ("hashed_bytes", "Contents that were looked for in the cluster", core.hashed_bytes),
        ("found_bytes", "Contents that the cluster had already", core.found_bytes),
        ("borrowed_bytes", "Contents that were copied without being moved", core.borrowed_bytes),
        ("uploaded_bytes", "Contents sent to the object store", packs.uploaded_bytes),
        ("fetched_bytes", "Contents read from the object store", packs.fetched_bytes),
        ("loaded_bytes", "Contents read from the disk cache", packs.loaded_bytes),
        ("blocking_fetches", "Fetches that a read waited for", packs.blocking_fetches),
        ("hashing_wait_seconds", "Writes waited for this mount's own hashing", waited(WriteWait::Hashing)),
        ("index_wait_seconds", "Writes waited for the index to answer", waited(WriteWait::Index)),
        (
            "sharing_wait_seconds",
            "Writes waited for bytes that others were storing",
            waited(WriteWait::Sharing),
        ),
        ("upload_wait_seconds", "Writes waited for this mount's uploads", waited(WriteWait::Upload)),
        ("shard_wait_seconds", "Writes waited for a shard", waited(WriteWait::Shard)),
        ("store_retries", "Attempts that found the object store away or full", packs.retries),
        ("store_repeats", "Slow calls to the object store that were made again", packs.repeats),
        ("damaged_reads", "Reads that met a damaged pack", packs.damaged_reads),
        ("jobs", "Jobs that have been started on this mount", 0),
        (LOST_JOBS, "Those that have lost work, or whose daemons have died", 0),
    ];
    let levels = [
        (
            "lost_records",
            "Lost records that fail changes and syncs, and at least 1 for any loss; see `deputy loss`",
            core.lost_records,
        ),
        ("unsaved_records", "Records that no shard has confirmed", core.unsaved_records),
        ("unsaved_bytes", "Contents that no shard has confirmed", core.unsaved_bytes),
        (
            "unsaved_at_last_recall",
            "Records that were unsaved at the latest recall",
            core.unsaved_at_last_recall,
        ),
        ("running_jobs", "Jobs that were started on this mount, and have not ended", 0),
        ("waiting_calls", "Calls that are waiting", core.waiting_calls),
        ("cached_items", "Inodes and entries held under rights", core.cached_items),
        ("cached_bytes", "Contents in the cache of packs", packs.cached_bytes),
        (
            "kernel_inodes",
            "Inodes that the kernel refers to",
            mount.inspect_cache(|cache| cache.inodes()) as u64,
        ),
    ];
    [totals.into(), levels.into()]
}

struct Page {
    mount: &'static Mount,
    packs: Packs,
    jobs: &'static Jobs,
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Page").finish_non_exhaustive()
    }
}

impl Collector for Page {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let ([totals, levels], jobs) = (series(self.mount, Some(&self.packs)), self.jobs.sum());
        for (name, help, own) in totals {
            let total = own + jobs.totals.get(name).unwrap_or(&0);
            if name.ends_with("_seconds") {
                emit(&mut encoder, name, help, &ConstCounter::new(total as f64 / 1e3))?;
            } else {
                emit(&mut encoder, name, help, &ConstCounter::new(total))?;
            }
        }
        for (name, help, own) in levels {
            emit(&mut encoder, name, help, &ConstGauge::new(own + jobs.levels.get(name).unwrap_or(&0)))?;
        }
        Ok(())
    }
}

fn emit(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    metric: &impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}
