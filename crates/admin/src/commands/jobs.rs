//! `deputy jobs`: every claim, with its worker and its size.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::time::Duration;

use bytesize::ByteSize;
use deputy_cluster::ClusterOption;
use deputy_proto::{Amount, Volume};
use serde::Serialize;
use tabwriter::TabWriter;

use crate::{Admin, Job, LeaderCall, Worker};

/// So many fit into one call.
const VOLUMES_PER_CALL: usize = 32_768;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    // Gains a shorter list; nothing to measure. Off since most jobs live. Turn it on to clean up. No journal entry.
    /// List only the jobs that no server has heard from lately
    #[arg(long)]
    dead: bool,
    /// List only the jobs of this worker, by the name of its host or of its certificate
    #[arg(long, value_name = "NAME")]
    worker: Option<String>,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print a JSON list
    #[arg(long)]
    json: bool,
}

/// `--json` prints these, so the names of the fields are an interface.
#[derive(Serialize)]
struct Report<'a> {
    path: &'a str,
    worker: &'a str,
    host: Option<&'a str>,
    files: u64,
    bytes: u64,
    dead: bool,
    age_seconds: Option<u64>,
    keep_seconds: Option<u64>,
    seconds_to_removal: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut admin = Admin::new(&args.cluster.load()?)?;
    let all = admin.jobs()?;
    let mut hosts = BTreeMap::<_, BTreeSet<_>>::new();
    all.iter()
        .map(|it| Worker::of_job(&it.top))
        .for_each(|it| _ = hosts.entry(it.certificate).or_default().insert(it.host));
    let is_wanted = |job: &&Job| {
        (job.is_dead || !args.dead)
            && args.worker.as_ref().is_none_or(|name| Worker::of_job(&job.top).is_called(name))
    };
    let jobs = Vec::from_iter(all.iter().filter(is_wanted));
    let paths = admin.paths_of_jobs(jobs.iter().copied())?;
    let mut sizes = BTreeMap::<Volume, Amount>::new();
    for some in jobs.chunks(VOLUMES_PER_CALL) {
        for shard in admin.shards()? {
            let call = LeaderCall::VolumeSizes(some.iter().map(|it| it.top.volume).collect());
            for (volume, part) in admin.call_leader::<BTreeMap<Volume, Amount>>(shard, call)? {
                let size = sizes.entry(volume).or_default();
                *size = *size + part;
            }
        }
    }
    let mut reports = Vec::from_iter(jobs.iter().filter_map(|&Job { top, is_dead, .. }| {
        let (size, Worker { host, certificate }) =
            (sizes.get(&top.volume).copied().unwrap_or_default(), Worker::of_job(top));
        let [age_seconds, keep_seconds, seconds_to_removal] =
            [top.age, top.keep, top.left].map(|it| it.map(|it| it.as_secs()));
        Some(Report {
            path: paths.get(&top.volume.top)?,
            // A certificate that several hosts use tells none of them apart.
            worker: certificate.filter(|_| hosts[&certificate].len() == 1).or(host).unwrap_or(&top.label),
            host,
            files: size.files as u64,
            bytes: size.bytes as u64,
            dead: *is_dead,
            age_seconds,
            keep_seconds,
            seconds_to_removal,
        })
    }));
    reports.sort_by_key(|it| it.path);
    let mut out = io::stdout().lock();
    match args.json {
        true => Ok(writeln!(out, "{}", serde_json::to_string(&reports)?)?),
        false => Ok(print(&reports, out)?),
    }
}

fn print(reports: &[Report<'_>], mut out: impl Write) -> io::Result<()> {
    if reports.is_empty() {
        return writeln!(out, "There is no such job.");
    }
    let time = |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
    let mut table = TabWriter::new(out);
    writeln!(table, "WORKER\tSTATE\tAGE\tFILES\tBYTES\tREMOVAL\tDIRECTORY")?;
    for job in reports {
        let removal = match (job.seconds_to_removal, job.keep_seconds) {
            (Some(left), _) => format!("in {}", time(left)),
            (None, Some(keep)) => format!("{} after its end", time(keep)),
            (None, None) => "never".into(),
        };
        let [worker, path] = [job.worker, job.path].map(|it| it.replace(char::is_control, "?"));
        let (state, age) =
            (if job.dead { "dead" } else { "running" }, job.age_seconds.map_or("-".into(), time));
        writeln!(
            table,
            "{worker}\t{state}\t{age}\t{}\t{}\t{removal}\t{path}",
            job.files,
            ByteSize(job.bytes)
        )?;
    }
    table.flush()
}
