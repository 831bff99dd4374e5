//! `deputy init`: the description and credentials of a new cluster.

use std::env;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use deputy_cluster::{Address, Cluster, FILE_NAME, MAX_SHARDS, Server, Store, StoreKeys};
use deputy_net::{Authority, Role};
use deputy_proto::ServerId;

#[derive(clap::Args)]
#[command(mut_arg("store", |store| store.required(true)))]
pub(crate) struct Args {
    /// Where to write cluster.toml and credentials/
    dir: PathBuf,
    /// A server's address. Give one for each; they get the ids 0, 1, 2...
    #[arg(long = "server", value_name = "HOST:PORT", required = true, value_delimiter = ',')]
    servers: Vec<Address>,
    // Gains monitoring, and the alerts in deploy/; its price was not measured. Off since it opens a port with no TLS.
    // Turn it on if Prometheus scrapes over a trusted network. No journal entry.
    /// The port on which each server offers Prometheus metrics
    #[arg(long, value_name = "PORT")]
    metrics_port: Option<u16>,
    #[command(flatten)]
    settings: Settings,
}

/// What `init` and `up` can both be told about a new cluster.
#[derive(clap::Args)]
pub(crate) struct Settings {
    /// Parts of the tree that work in parallel, each on one core. Fixed for good [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_SHARDS)))]
    shards: Option<u16>,
    /// Copies of each shard [default: 3, or the number of servers if that is less]
    #[arg(long, value_name = "N")]
    replicas: Option<u16>,
    /// Where file contents go: s3://BUCKET, or a directory that every node sees at the same path
    ///
    /// The keys for S3 are taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and kept in
    /// credentials/store.toml.
    #[arg(long, value_name = "WHERE")]
    store: Option<String>,
    /// The S3 service, if it is not Amazon's
    #[arg(long, value_name = "URL", requires = "store")]
    s3_endpoint: Option<String>,
    /// The bucket's region
    #[arg(long, value_name = "NAME", default_value = "us-east-1")]
    s3_region: String,
    /// The longest that a reader should wait for failed clients. Each may be silent for 0.44 of it [default: 5s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    recall_timeout: Option<Duration>,
    /// How long a silent client keeps its session if nobody needs its rights [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    reconnect_window: Option<Duration>,
    /// How long the shards serve on without the object store. A cold start after a reboot waits as long [default: 45s]
    #[arg(long, env = "DEPUTY_STORE_LEASE", value_name = "TIME", value_parser = humantime::parse_duration)]
    store_lease: Option<Duration>,
    /// How long repeated bytes that no file has are kept for the next writer [default: 3m]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    shared_pack_grace: Option<Duration>,
    /// Up to how many bytes a client takes to the servers, instead of waiting for the store [default: 32768]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=64 << 10))]
    small_write_bytes: Option<u32>,
}

impl Settings {
    /// Changes in `cluster` the settings that were given.
    pub(crate) fn apply(&self, cluster: &mut Cluster) -> Result<()> {
        cluster.shards = self.shards.unwrap_or(cluster.shards);
        cluster.replicas = self.replicas.unwrap_or(cluster.replicas);
        cluster.recall_timeout = self.recall_timeout.unwrap_or(cluster.recall_timeout);
        cluster.reconnect_window = self.reconnect_window.unwrap_or(cluster.reconnect_window);
        cluster.store_lease = self.store_lease.unwrap_or(cluster.store_lease);
        cluster.shared_pack_grace = self.shared_pack_grace.unwrap_or(cluster.shared_pack_grace);
        cluster.small_write_bytes = self.small_write_bytes.unwrap_or(cluster.small_write_bytes);
        if let Some(store) = &self.store {
            cluster.store = self.parse_store(store).with_context(|| format!("--store {store}"))?;
        }
        Ok(())
    }

    fn parse_store(&self, store: &str) -> Result<Store> {
        match store.split_once("://") {
            Some(("s3", bucket)) => {
                let bucket = bucket.trim_end_matches('/').to_owned();
                ensure!(
                    !bucket.is_empty() && !bucket.contains('/'),
                    "give the name of a bucket, with no path"
                );
                Ok(Store::S3 { endpoint: self.s3_endpoint.clone(), region: self.s3_region.clone(), bucket })
            }
            Some(_) => {
                bail!("a store is s3://BUCKET or a directory; the service's URL goes in --s3-endpoint")
            }
            None => {
                ensure!(self.s3_endpoint.is_none(), "--s3-endpoint needs a store of the form s3://BUCKET");
                Ok(Store::Directory { path: std::path::absolute(store)? })
            }
        }
    }
}

pub(crate) fn run(args: Args) -> Result<()> {
    let file = args.dir.join(FILE_NAME);
    ensure!(!file.exists(), "{} exists already, and describes another cluster", file.display());
    let servers = (0..).zip(args.servers).map(|(id, address)| Server {
        metrics: args.metrics_port.map(|port| address.with_port(port)),
        ..Server::new(ServerId(id), address)
    });
    let mut cluster = Cluster::new(std::path::absolute(&args.dir)?, servers.collect());
    args.settings.apply(&mut cluster)?;
    prepare(&mut cluster)?;
    cluster.save(&file)?;

    let name = cluster.credentials.display();
    println!(
        "Wrote {file} and {credentials}/.\n\n\
         Copy these to /etc/deputy on each machine:\n  \
           server K   cluster.toml, {name}/server-K.pem{keys}\n  \
           a client   cluster.toml, {name}/client.pem{keys} (`deputy issue` makes each its own)\n\
         Keep {name}/authority.pem and {name}/admin.pem to yourself.\n\n\
         Then start each server, with --form this once only:\n  \
           deputy server --id K --data /var/lib/deputy/K --form",
        file = file.display(),
        credentials = args.dir.join(&cluster.credentials).display(),
        keys =
            if cluster.store_keys_file().exists() { format!(", {name}/store.toml") } else { String::new() },
    );
    Ok(())
}

/// Makes everything that a new cluster needs but its description, which goes last: until that is there, an
/// attempt that failed can simply be repeated.
///
/// Keys that are there already may be a live cluster's, whose description could be anywhere. So the new ones go beside them.
pub(crate) fn prepare(cluster: &mut Cluster) -> Result<()> {
    cluster.validate()?;
    let usual = cluster.credentials_dir();
    if holds_keys(&usual).with_context(|| format!("cannot read {}", usual.display()))? {
        cluster.credentials.as_mut_os_string().push(format!("-{}", cluster.id));
        eprintln!(
            "deputy: {} has another cluster's keys, so this one's go in {}",
            usual.display(),
            cluster.credentials_dir().display()
        );
    }
    let secrets = cluster.credentials_dir();
    fs::create_dir_all(&cluster.base)
        .and_then(|()| DirBuilder::new().recursive(true).mode(0o700).create(&secrets))
        .with_context(|| format!("cannot make {}", secrets.display()))?;

    if let (Store::S3 { .. }, Ok(access_key_id), Ok(secret_access_key)) =
        (&cluster.store, env::var("AWS_ACCESS_KEY_ID"), env::var("AWS_SECRET_ACCESS_KEY"))
    {
        let session_token = env::var("AWS_SESSION_TOKEN").ok().filter(|token| !token.is_empty());
        cluster.save_store_keys(&StoreKeys { access_key_id, secret_access_key, session_token })?;
    }
    deputy_packs::Store::open(cluster)?.create()?;

    let authority = Authority::generate()?;
    authority.save(&cluster.authority_file())?;
    authority.issue(Role::Admin)?.save(&cluster.admin_credentials())?;
    authority.issue(Role::Client)?.save(&cluster.client_credentials())?;
    for id in cluster.server_ids() {
        authority.issue(Role::Server(id))?.save(&cluster.server_credentials(id))?;
    }
    Ok(())
}

fn holds_keys(dir: &Path) -> io::Result<bool> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().any(|entry| entry.path().extension().is_some_and(|it| it == "pem")))
}
