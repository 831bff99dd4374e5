//! A mount's figures for Prometheus, read when it asks.

use std::fmt;

use deputy_driver::Waits;
use deputy_packs::Packs;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, prometheus_text};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::shell::Mount;

/// Returns a function that gives the current page.
pub(crate) fn page(mount: &'static Mount, packs: Packs) -> impl Fn() -> String {
    let mut registry = Registry::with_prefix("deputy_mount");
    registry.register_collector(Box::new(Figures { mount, packs }));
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

struct Figures {
    mount: &'static Mount,
    packs: Packs,
}

impl fmt::Debug for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Figures").finish_non_exhaustive()
    }
}

impl Collector for Figures {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (core, packs) = (self.mount.host().driver.counters(), self.packs.counters());
        let totals = [
            ("requests", "Requests from the kernel", self.mount.host().placement.requests()),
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
            ("store_retries", "Attempts that found the object store away or full", packs.retries),
            ("store_repeats", "Slow calls to the object store that were made again", packs.repeats),
            ("damaged_reads", "Reads that met a damaged pack", packs.damaged_reads),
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
            ("waiting_calls", "Calls that are waiting", core.waiting_calls),
            ("cached_items", "Inodes and entries held under rights", core.cached_items),
            ("cached_bytes", "Contents in the cache of packs", packs.cached_bytes),
            (
                "kernel_inodes",
                "Inodes that the kernel refers to",
                self.mount.inspect_cache(|cache| cache.inodes()) as u64,
            ),
        ];
        for (name, help, total) in totals {
            emit(&mut encoder, name, help, &ConstCounter::new(total))?;
        }
        levels
            .into_iter()
            .try_for_each(|(name, help, level)| emit(&mut encoder, name, help, &ConstGauge::new(level)))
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
