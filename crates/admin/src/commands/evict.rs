//! `deputy evict`: ends one session, or all of a client's or a worker's.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use deputy_cluster::ClusterOption;
use deputy_proto::{Claim, SessionId, ShardId, cut_label};

use crate::{Admin, AdminError, Declined, LeaderCall, Worker};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// The session, as `deputy who` shows it
    #[arg(value_name = "SHARD:SESSION", value_parser = parse_session, required_unless_present_any = ["label", "worker"])]
    pub session: Option<(ShardId, SessionId)>,
    /// End every session with this label, on all shards
    #[arg(long, conflicts_with = "session")]
    pub label: Option<String>,
    /// End every session of this worker and its jobs, by the name of its host or of its certificate
    #[arg(long, value_name = "NAME", conflicts_with_all = ["session", "label"])]
    pub worker: Option<String>,
    // Gains the directories of jobs that will never end their claims; nothing to measure. Off since a job that still runs
    // fails. Turn it on for a dead worker. See journal/decisions/jobs/seeing-jobs.md.
    /// End the claims of that worker's jobs too. One that still runs fails
    #[arg(long, requires = "worker", conflicts_with_all = ["session", "label"])]
    pub end_claims: bool,
}

fn parse_session(text: &str) -> Result<(ShardId, SessionId), &'static str> {
    let parse = |(shard, session): (&str, &str)| {
        Some((ShardId(shard.parse().ok()?), SessionId(session.parse().ok()?)))
    };
    text.split_once(':').and_then(parse).ok_or("expected two numbers, such as 0:17")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let mut admin = Admin::new(&cluster)?;
    let mut doomed = Vec::new();
    if let Some((shard, id)) = args.session {
        ensure!(
            admin.sessions(shard)?.iter().any(|session| session.id == id),
            "there is no session {shard}:{id}"
        );
        doomed.push((shard, id));
    }
    if let Some(label) = &args.label {
        for shard in admin.shards()? {
            let labelled =
                admin.sessions(shard)?.into_iter().filter(|session| session.label == cut_label(label));
            doomed.extend(labelled.map(|session| (shard, session.id)));
        }
        ensure!(!doomed.is_empty(), "no session has the label {label}");
    }
    let mut jobs = Vec::new();
    if let Some(name) = &args.worker {
        jobs = admin.jobs()?;
        jobs.retain(|it| Worker::of_job(&it.top).is_called(name));
        let mut hosts =
            BTreeSet::from_iter(jobs.iter().filter_map(|it| Worker::of_job(&it.top).host.map(str::to_owned)));
        for shard in admin.shards()? {
            for session in admin.sessions(shard)?.iter().filter(|it| Worker::of_session(it).is_called(name)) {
                hosts.extend(Worker::of_session(session).host.map(str::to_owned));
                doomed.push((shard, session.id));
            }
        }
        ensure!(hosts.len() <= 1, "{} hosts use the certificate {name}; name one of them", hosts.len());
        ensure!(!doomed.is_empty() || !jobs.is_empty(), "no worker called {name} has a session or a claim");
    }
    eprintln!("Waiting for leases to run out, which takes less than {:?}", cluster.recall_timeout);
    // Only a leader remembers the request, so it is repeated until the session is gone.
    while !doomed.is_empty() {
        for (shard, id) in std::mem::take(&mut doomed) {
            match admin.evict(shard, id) {
                Ok(()) => doomed.push((shard, id)),
                Err(AdminError::Declined { reason: Declined::NoSuchSession(_), .. }) => {
                    println!("Session {shard}:{id} has ended. Whatever it had not saved is lost.");
                }
                Err(error) => return Err(error.into()),
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
    if args.end_claims {
        let paths = admin.paths_of_jobs(&jobs)?;
        // Any server can end them all, and so waits out their notices at once.
        if let Some(first) = jobs.first() {
            let volumes = jobs.iter().map(|it| it.top.volume).collect();
            eprintln!("Waiting for its kernel's caches to run out, which takes up to {:?}", Claim::NOTICE);
            admin
                .with_timeout(3 * Claim::NOTICE)
                .call_leader::<()>(first.shard, LeaderCall::EndClaims(volumes))?;
        }
        paths.values().for_each(|path| println!("The claim on {} has ended.", path.escape_debug()));
    } else if !jobs.is_empty() {
        eprintln!("Its jobs keep their {} claims; --end-claims ends those.", jobs.len());
    }
    Ok(())
}
