//! `deputy init`: the description and credentials of a new cluster.

use std::env;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use deputy_cluster::{Address, Cluster, FILE_NAME, Server, Store, StoreKeys};
use deputy_net::{Authority, Role};
use deputy_proto::{MAX_SHARDS, ServerId};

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
    /// Parts of the tree that work in parallel, each on one core. `add-shards` adds more [default: two for each server, and at least 8; 1 for `up`]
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
    /// The longest that a reader should wait for failed clients. A client that others wait for is evicted after 0.44 of this [default: 5s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    recall_timeout: Option<Duration>,
    /// How long a silent client keeps its session if nobody needs its rights [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    reconnect_window: Option<Duration>,
    /// How long the shards serve on without the object store. A cold start after a reboot waits as long [default: 45s]
    #[arg(long, env = "DEPUTY_STORE_LEASE", value_name = "TIME", value_parser = humantime::parse_duration)]
    store_lease: Option<Duration>,
    /// How long deduplicated contents stay in the store after their last file is removed [default: 3m]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    shared_pack_grace: Option<Duration>,
    /// Writes up to this size are saved on the servers, so that their sync does not wait for the store [default: 32K]
    #[arg(long, value_name = "SIZE", value_parser = deputy_cluster::size_in(0..=64 << 10))]
    small_write_bytes: Option<u64>,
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
        cluster.small_write_bytes = self.small_write_bytes.map_or(cluster.small_write_bytes, |it| it as u32);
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

/// Each server then keeps six to eight replicas, a core each, and has more than one lead to even out its load with.
fn default_shards(servers: usize) -> u16 {
    (2 * servers).clamp(8, MAX_SHARDS.into()) as u16
}

pub(crate) fn run(args: Args) -> Result<()> {
    let file = args.dir.join(FILE_NAME);
    ensure!(!file.exists(), "{} exists already, and describes another cluster", file.display());
    let servers = (0..).zip(args.servers).map(|(id, address)| Server {
        metrics: args.metrics_port.map(|port| address.with_port(port)),
        ..Server::new(ServerId(id), address)
    });
    let mut cluster = Cluster::new(std::path::absolute(&args.dir)?, servers.collect());
    cluster.shards = default_shards(cluster.servers.len());
    args.settings.apply(&mut cluster)?;
    prepare(&mut cluster)?;
    cluster.save(&file)?;

    let name = cluster.credentials.display();
    println!(
        "Wrote {file} and {credentials}/.\n\n\
         Copy these to /etc/deputy on each machine:\n  \
           server K   cluster.toml, {name}/server-K.pem, {name}/client.pem{keys}\n  \
           a client   cluster.toml, {name}/client.pem{keys} (`deputy issue` makes each its own)\n\
         Keep {name}/authority.pem and {name}/admin.pem to yourself.\n\n\
         Then start each server, with --form this once only:\n  \
           deputy server --id K --data /var/lib/deputy/K --form\n\
         Once it logs \"listening\", stop it, and let systemd run it:\n  \
           systemctl enable --now deputy-server@K",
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
    if holds_keys(cluster).with_context(|| format!("cannot read {}", usual.display()))? {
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
        if session_token.is_some() {
            eprintln!(
                "The keys in {} are temporary. Replace them before they expire, or leave that file off machines that have a role.",
                cluster.store_keys_file().display()
            );
        }
        cluster.save_store_keys(&StoreKeys { access_key_id, secret_access_key, session_token })?;
    }
    deputy_store::Store::open(cluster)?.create()?;

    let authority = Authority::generate()?;
    authority.save(&cluster.authority_file())?;
    authority.issue(Role::Admin)?.save(&cluster.admin_credentials())?;
    authority.issue(Role::Client)?.save(&cluster.client_credentials())?;
    for id in cluster.server_ids() {
        authority.issue(Role::Server(id))?.save(&cluster.server_credentials(id))?;
    }
    Ok(())
}

fn holds_keys(cluster: &Cluster) -> io::Result<bool> {
    let entries = match fs::read_dir(cluster.credentials_dir()) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let is_key = |path: PathBuf| {
        path.extension().is_some_and(|it| it == "pem") && path != cluster.store_authority_file()
    };
    Ok(entries.iter().map(fs::DirEntry::path).any(is_key))
}
