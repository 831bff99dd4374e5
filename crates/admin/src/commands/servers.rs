//! `deputy add-server`, `replace-server` and `remove-server`.

use anyhow::ensure;
use deputy_cluster::{Address, ClusterOption, Server};
use deputy_proto::ServerId;

use crate::membership::Change;

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    pub cluster: ClusterOption,
    #[command(flatten)]
    pub consent: Consent,
    #[command(flatten)]
    pub newcomer: Newcomer,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    #[command(flatten)]
    pub cluster: ClusterOption,
    #[command(flatten)]
    pub consent: Consent,
    /// The id of the server to replace, dead or alive
    pub old: u32,
    #[command(flatten)]
    pub newcomer: Newcomer,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    pub cluster: ClusterOption,
    #[command(flatten)]
    pub consent: Consent,
    /// The id of the server to remove, dead or alive
    pub old: u32,
}

#[derive(Default, clap::Args)]
pub struct Consent {
    // Gains a cluster on fewer servers; nothing to measure. Off since an old cluster.toml would erase replicas. Turn it
    // on after lowering `replicas` on purpose. See journal/bugs/operating/old-description-erases-replicas.md.
    /// Erase replicas, if cluster.toml asks for fewer than the shards have
    #[arg(long)]
    pub drop_replicas: bool,
}

#[derive(clap::Args)]
pub struct Newcomer {
    /// Where clients and other servers will reach the new server
    #[arg(long, value_name = "HOST:PORT")]
    pub address: Address,
    /// What it binds, if that is not its address
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<Address>,
    // Gains monitoring; its price was not measured. Off since it opens a port with no TLS. Turn it on if the other
    // servers have it. No journal entry.
    /// Where it serves Prometheus metrics
    #[arg(long, value_name = "HOST:PORT")]
    pub metrics: Option<Address>,
}

pub fn add(args: AddArgs) -> anyhow::Result<()> {
    let mut change = Change::begin(&args.cluster, args.consent.drop_replicas)?;
    let server = args.newcomer.describe(&change);
    let id = server.id;
    change.admit(server)?;
    change.rebalance(None)?;
    println!("Server {id} has joined the cluster.");
    Ok(())
}

pub fn replace(args: ReplaceArgs) -> anyhow::Result<()> {
    let mut change = Change::begin(&args.cluster, args.consent.drop_replicas)?;
    let old = member(&change, args.old)?;
    let server = args.newcomer.describe(&change);
    let new = server.id;
    ensure!(
        new != old,
        "--address {} is server {old}'s own. To give it a new disk, just start it on an empty directory",
        server.address
    );
    ensure!(
        !change.has_left(old) || change.cluster().server(new).is_some(),
        "server {old} has left the cluster already. To add a server, use add-server"
    );
    change.admit(server)?;
    change.rebalance(Some(old))?;
    change.dismiss(old)?;
    println!(
        "Server {new} has replaced server {old}, whose disk is needed only if an override has passed it over."
    );
    Ok(())
}

pub fn remove(args: RemoveArgs) -> anyhow::Result<()> {
    let mut change = Change::begin(&args.cluster, args.consent.drop_replicas)?;
    let old = member(&change, args.old)?;
    change.rebalance(Some(old))?;
    change.dismiss(old)?;
    println!(
        "Server {old} has left the cluster. It can be stopped, and its disk is needed only if an override has passed it over."
    );
    Ok(())
}

/// One that has left will do, since the command may have been interrupted after that step.
fn member(change: &Change, id: u32) -> anyhow::Result<ServerId> {
    let id = ServerId(id);
    ensure!(change.cluster().server(id).is_some() || change.has_left(id), "there is no server {id}");
    Ok(id)
}

impl Newcomer {
    /// A server that is listed at this address already is the one meant: the command is being run again.
    fn describe(self, change: &Change) -> Server {
        let Newcomer { address, listen, metrics } = self;
        let listed = change.cluster().servers.iter().find(|server| server.address == address).cloned();
        listed.unwrap_or_else(|| Server { id: change.fresh_id(), address, listen, metrics })
    }
}
