//! `deputy issue`: credentials for one more client or operator.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use deputy_admin::issued;
use deputy_cluster::{Cluster, ClusterOption};
use deputy_net::{Authority, Role};
use deputy_proto::CertificateName;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The file to write. On the client, it goes to credentials/client.pem beside cluster.toml
    file: PathBuf,
    /// What `who` and `top` show, and `revoke` takes. No two clients may have the same
    #[arg(long, conflicts_with = "admin")]
    name: Option<CertificateName>,
    // Gains the operator's commands; nothing to measure. Off since those can evict any mount and give up saved data.
    // Turn it on only for an operator's machine. No journal entry.
    /// Credentials for an operator's tools, such as `status` and `evict`, instead of a mount
    #[arg(long)]
    admin: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    ensure!(!args.file.exists(), "{} exists already", args.file.display());
    let cluster = args.cluster.load()?;
    let Some(name) = &args.name else {
        let role = if args.admin { Role::Admin } else { Role::Client };
        return Ok(Authority::load(&cluster.authority_file())?.issue(role)?.save(&args.file)?);
    };
    ensure!(name.as_number().is_none(), "names of that form stand for certificates that have none");
    ensure!(
        !issued::contains(&cluster, name)?,
        "a certificate named {name} has been issued already, and `revoke` could not tell the two apart"
    );
    issue(&cluster, name, &args.file)
}

pub(crate) fn issue(cluster: &Cluster, name: &CertificateName, file: &Path) -> Result<()> {
    Authority::load(&cluster.authority_file())?.issue_named(name)?.save(file)?;
    issued::add(cluster, name)
}
