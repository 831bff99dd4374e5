//! `deputy issue`: credentials for one more client or operator.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use deputy_cluster::{Cluster, ClusterOption};
use deputy_net::{Authority, Role};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The file to write. On the client, it goes to credentials/client.pem beside cluster.toml
    file: PathBuf,
    // Gains the operator's commands; nothing to measure. Off since those can evict any mount and give up saved data.
    // Turn it on only for an operator's machine. No journal entry.
    /// Credentials for an operator's tools, such as `status` and `evict`, instead of a mount
    #[arg(long)]
    admin: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    ensure!(!args.file.exists(), "{} exists already", args.file.display());
    issue(&args.cluster.load()?, if args.admin { Role::Admin } else { Role::Client }, &args.file)
}

pub(crate) fn issue(cluster: &Cluster, role: Role, file: &Path) -> Result<()> {
    Ok(Authority::load(&cluster.authority_file())?.issue(role)?.save(file)?)
}
