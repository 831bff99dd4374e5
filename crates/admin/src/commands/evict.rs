//! `deputy evict`: ends one session, or all of a client's.

use std::thread;
use std::time::Duration;

use anyhow::ensure;
use deputy_cluster::ClusterOption;
use deputy_proto::{SessionId, ShardId, cut_label};

use crate::{Admin, AdminError, Declined};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// The session, as `deputy who` shows it
    #[arg(value_name = "SHARD:SESSION", value_parser = parse_session, required_unless_present = "label")]
    pub session: Option<(ShardId, SessionId)>,
    /// End every session with this label, on all shards
    #[arg(long, conflicts_with = "session")]
    pub label: Option<String>,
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
        for shard in admin.shards() {
            let labelled =
                admin.sessions(shard)?.into_iter().filter(|session| session.label == cut_label(label));
            doomed.extend(labelled.map(|session| (shard, session.id)));
        }
        ensure!(!doomed.is_empty(), "no session has the label {label}");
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
    Ok(())
}
