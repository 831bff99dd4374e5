//! `deputy revoke`: ends a certificate's sessions, and keeps it from opening more.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deputy_cluster::{Cluster, ClusterOption};
use deputy_proto::CertificateName;

use crate::{Admin, Call, issued};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RECORDING_PATIENCE: Duration = Duration::from_secs(10);
const MAX_MACHINES_SHOWN: usize = 5;
const REISSUE: &str = "Give them a new credentials/client.pem, from `deputy issue`; they need no restart";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// The certificate's name, as `deputy who` shows it
    pub name: CertificateName,
    /// Even if several machines are using it, or nothing is known of it
    #[arg(long)]
    pub force: bool,
}

pub fn run(Args { cluster, name, force }: Args) -> Result<()> {
    let cluster = cluster.load()?;
    let mut admin = Admin::new(&cluster)?;
    let answers = admin.call_each(&Call::ActsAs(name.principal()), |_| true);
    let servers = answers.iter().filter(|(_, answer)| matches!(answer, Ok(true)));
    let servers = Vec::from_iter(servers.map(|(server, _)| server.to_string())).join(", ");
    let advice = format!(
        "servers {servers} use {name} to remove expired trees and to move busy directories. {REISSUE}"
    );
    if !force {
        ensure!(servers.is_empty(), "nothing is revoked; --force would go on: {advice}");
        check(&cluster, &mut admin, &name).context("nothing is revoked; --force would go on")?;
    }
    if let Err(error) = cluster.revocation_list().add(&name) {
        eprintln!("A restore of an earlier backup will undo this, since it can't be listed here: {error}");
    }
    eprintln!("Waiting for leases to run out, which takes less than {:?}", cluster.recall_timeout);
    admin.cluster_status();
    let (mut pending, mut failure) = (Vec::from_iter(admin.shards_heard_of()), None);
    let mut shards = pending.len();
    while !pending.is_empty() {
        // A shard that is down must not keep the others open.
        pending.retain(|&shard| {
            admin.revoke(shard, name.principal()).map_err(|error| failure = Some(error)) == Ok(false)
        });
        thread::sleep(POLL_INTERVAL);
        if pending.is_empty() {
            // Any that is added after this inherits the revocation.
            failure = admin.shards().err().or(failure);
            pending.extend(admin.shards_heard_of().skip(shards));
            shards += pending.len();
        }
    }
    failure
        .map_or(Ok(()), Err)
        .with_context(|| format!("{name} is not revoked on every shard; run this again"))?;
    println!("{name} is revoked, and its sessions have ended. Whatever they had not saved is lost.");
    println!("If its holder had the object store's keys, rotate those too.");
    if !servers.is_empty() {
        println!("One step is left: {advice}.");
    }
    if let Err(error) = admin.record_revocations(RECORDING_PATIENCE) {
        eprintln!("The servers will record that in the object store once they can: {error}");
    }
    Ok(())
}

fn check(cluster: &Cluster, admin: &mut Admin, name: &CertificateName) -> Result<()> {
    let (mut machines, text) = (BTreeSet::new(), name.to_string());
    for shard in admin.shards()? {
        let sessions = admin.sessions(shard)?.into_iter().filter(|session| session.certificate == text);
        machines.extend(sessions.map(|it| it.label.split(':').next().unwrap_or_default().to_owned()));
    }
    let shown = Vec::from_iter(machines.iter().take(MAX_MACHINES_SHOWN));
    ensure!(machines.len() <= 1, "{} machines are using {name}, such as {shown:?}", machines.len());
    ensure!(
        machines.len() == 1 || issued::contains(cluster, name)?,
        "no session has a certificate named {name}, and none was issued here"
    );
    Ok(())
}
