//! A farm's raw counts, which add up across processes, and the figures that follow from them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use deputy_client::WriteWait;
use deputy_packs::Counters;
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::phases::{self, Progress};
use super::projects::Unpacked;
use super::storage::Reading;
use super::workers::{self, Stint};
use crate::contents::Seed;
use crate::latency::Latencies;
use crate::report::{self, Throughput};
use crate::rounding::ratio;
use crate::servers::Work;
use crate::tally::{Mishaps, Second, Tally};
use crate::waits::Wait;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Counts {
    pub(super) jobs: u64,
    pub(super) workers_with_a_whole_job: u64,
    pub(super) samples: u64,
    pub(super) private_changes: u64,
    pub(super) scratch_changes: u64,
    pub(super) imports: u64,
    pub(super) unpacked: Unpacked,
}

impl Counts {
    pub(super) fn merge(&mut self, other: &Counts) {
        self.jobs += other.jobs;
        self.workers_with_a_whole_job += other.workers_with_a_whole_job;
        self.samples += other.samples;
        self.private_changes += other.private_changes;
        self.scratch_changes += other.scratch_changes;
        self.imports += other.imports;
        self.unpacked.merge(&other.unpacked);
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Measurement {
    sessions: usize,
    elapsed: Duration,
    tally: Tally,
    /// The seed of their shapes, and the files in each.
    pub(super) projects: (u64, usize),
    store_requests: u64,
    uploads: u64,
    uploaded_bytes: u64,
    fetched_bytes: u64,
    /// Of those, by the one worker that has its caches to itself.
    separately_fetched_bytes: Option<u64>,
    /// The load generator's, at its highest.
    resident_bytes: u64,
    /// Of several processes, only the first reads the store's size.
    pub(super) store: Vec<Reading>,
    pub(super) counts: Counts,
    pub(super) jobs: Vec<Progress>,
    pub(super) stints: Vec<Stint>,
    pub(super) work: Option<Work>,
    pub(super) mishaps: Mishaps,
}

#[derive(Serialize)]
struct Figures<'a> {
    sessions: usize,
    #[serde(flatten)]
    throughput: Throughput,
    jobs_finished: u64,
    /// A first job, whose tree is cut short, is not a whole one.
    workers_with_a_whole_job: u64,
    samples_read_back: u64,
    scratch_share: f64,
    scratch_rename_share: f64,
    /// By the jobs.
    written_bytes: u64,
    /// By their clients. What servers copy within the store is not counted.
    uploaded_bytes: u64,
    /// The distinct contents of all batches.
    new_bytes: u64,
    /// What clients uploaded or sent to shards, over that.
    sent_over_new_bytes: f64,
    /// By clients and servers.
    store_requests_per_1000_changes: Option<f64>,
    uploads: u64,
    fetched_bytes: u64,
    /// If all were like the one that has a machine's caches to itself.
    separate_workers_would_fetch_bytes: Option<u64>,
    /// The store's size at the end and at its highest, garbage included.
    stored_bytes: Option<u64>,
    most_stored_bytes: Option<u64>,
    stored_objects: Option<u64>,
    client_memory_mb_per_session: f64,
    calls_that_waited: BTreeMap<Wait, Value>,
    /// The mean share of workers whose writes were waiting, by cause: in the whole run, and in each ten seconds.
    percent_in_writes: Map<String, Value>,
    percent_in_writes_by_10_s: Map<String, Value>,
    workers: Value,
    /// Of each worker's first whole job.
    phases: Map<String, Value>,
    store_by_second: &'a [Reading],
    #[serde(skip_serializing_if = "Option::is_none")]
    raw: Option<&'a Measurement>,
}

impl Measurement {
    pub(super) fn new(sessions: usize, elapsed: Duration, tally: Tally, packs: Counters) -> Measurement {
        let Counters { uploads, uploaded_bytes, fetched_bytes, .. } = packs;
        let status = Process::myself().and_then(|process| process.status());
        let resident_bytes = status.ok().and_then(|status| status.vmhwm).unwrap_or(0) * 1024;
        let rest = Measurement { store_requests: deputy_store::requests_made(), ..Measurement::default() };
        Measurement {
            sessions,
            elapsed,
            tally,
            uploads,
            uploaded_bytes,
            fetched_bytes,
            resident_bytes,
            ..rest
        }
    }

    pub(super) fn add_separate_worker(&mut self, packs: Counters) {
        self.uploads += packs.uploads;
        self.uploaded_bytes += packs.uploaded_bytes;
        self.fetched_bytes += packs.fetched_bytes;
        self.separately_fetched_bytes = Some(packs.fetched_bytes);
    }

    pub(super) fn print(&self, is_part: bool, json: bool) -> anyhow::Result<()> {
        let Counts { jobs, samples, private_changes, scratch_changes, imports, ref unpacked, .. } =
            self.counts;
        let repeated_bytes = unpacked.repeated_bytes(Seed(self.projects.0), self.projects.1);
        let new_bytes = self.tally.sealed_bytes.saturating_sub(repeated_bytes);
        let store_requests = self.work.as_ref().map(|work| work.store_requests + self.store_requests);
        let changes = (private_changes + scratch_changes) as f64;
        let figures = Figures {
            sessions: self.sessions,
            throughput: Throughput::new(&self.tally, self.elapsed, self.work.as_ref()),
            jobs_finished: jobs,
            workers_with_a_whole_job: self.counts.workers_with_a_whole_job,
            samples_read_back: samples,
            scratch_share: ratio(scratch_changes as f64, changes),
            scratch_rename_share: ratio(imports as f64, changes),
            written_bytes: self.tally.written_bytes,
            uploaded_bytes: self.uploaded_bytes,
            new_bytes,
            sent_over_new_bytes: ratio(
                (self.uploaded_bytes + self.tally.resident_bytes) as f64,
                new_bytes as f64,
            ),
            store_requests_per_1000_changes: store_requests
                .map(|it| ratio(1e3 * it as f64, self.tally.saved_changes as f64)),
            uploads: self.uploads,
            fetched_bytes: self.fetched_bytes,
            separate_workers_would_fetch_bytes: self
                .separately_fetched_bytes
                .map(|bytes| bytes * self.sessions as u64),
            stored_bytes: self.store.last().map(|reading| reading.bytes),
            most_stored_bytes: self.store.iter().map(|reading| reading.bytes).max(),
            stored_objects: self.store.last().map(|reading| reading.objects),
            client_memory_mb_per_session: ratio(self.resident_bytes as f64 / 1e6, self.sessions as f64),
            calls_that_waited: self.tally.waits.iter().map(|(&wait, spans)| (wait, summary(spans))).collect(),
            percent_in_writes: by_cause(|cause| self.percent_waiting(cause, &self.tally.timeline).into()),
            percent_in_writes_by_10_s: by_cause(|cause| {
                self.tally
                    .timeline
                    .chunks(10)
                    .map(|it| self.percent_waiting(cause, it).round() as u64)
                    .collect()
            }),
            workers: workers::figures(&self.stints),
            phases: phases::figures(&self.jobs),
            store_by_second: &self.store,
            raw: is_part.then_some(self),
        };
        let mut mishaps = self.mishaps.clone();
        self.work.iter().for_each(|work| work.cross_check(self.tally.saved_changes, 0, &mut mishaps));
        report::print(figures, &mishaps, json)
    }

    fn percent_waiting(&self, cause: WriteWait, seconds: &[Second]) -> f64 {
        let waited: Duration = seconds.iter().map(|second| second.write_waits[cause as usize]).sum();
        ratio(100.0 * waited.as_secs_f64(), (self.sessions * seconds.len()) as f64)
    }

    fn load(path: &Path) -> anyhow::Result<Measurement> {
        #[derive(Deserialize)]
        struct Part {
            raw: Measurement,
        }
        let text = fs::read_to_string(path)?;
        let part: Part = serde_json::from_str(text.lines().last().unwrap_or_default())
            .context("not the output of `deputy bench farm --start-at TIME --json`")?;
        Ok(part.raw)
    }

    fn merge(&mut self, other: Measurement) {
        self.sessions += other.sessions;
        self.elapsed = self.elapsed.max(other.elapsed);
        self.tally.merge(&other.tally);
        self.projects = other.projects;
        self.store_requests += other.store_requests;
        self.uploads += other.uploads;
        self.uploaded_bytes += other.uploaded_bytes;
        self.fetched_bytes += other.fetched_bytes;
        self.separately_fetched_bytes = self.separately_fetched_bytes.or(other.separately_fetched_bytes);
        self.resident_bytes += other.resident_bytes;
        self.store.extend(other.store);
        self.counts.merge(&other.counts);
        self.jobs.extend(other.jobs);
        self.stints.extend(other.stints);
        self.work = self.work.take().or(other.work);
        self.mishaps.merge(other.mishaps);
    }
}

fn by_cause(figure: impl Fn(WriteWait) -> Value) -> Map<String, Value> {
    WriteWait::ALL.into_iter().map(|cause| (format!("{cause:?}").to_lowercase(), figure(cause))).collect()
}

fn summary(spans: &Latencies) -> Value {
    json!({"calls": spans.count(), "p50_ms": spans.quantile_ms(0.5), "p99_ms": spans.quantile_ms(0.99)})
}

#[derive(clap::Args)]
pub(crate) struct MergeArgs {
    /// What each `deputy bench farm --start-at TIME --json` printed
    #[arg(value_name = "FILE", required = true)]
    reports: Vec<PathBuf>,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

pub(crate) fn merge(args: &MergeArgs) -> anyhow::Result<()> {
    let mut whole = Measurement::default();
    for path in &args.reports {
        whole.merge(Measurement::load(path).with_context(|| path.display().to_string())?);
    }
    whole.print(false, args.json)
}
