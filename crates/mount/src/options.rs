//! The options that a job's mount takes over from the machine's.

mod environment;

use std::io;
use std::path::{PathBuf, absolute};
use std::time::Duration;

use deputy_cluster::ClusterOption;
use deputy_packs::DiskCacheSettings;
use serde::{Deserialize, Serialize};

use self::environment::Environment;
pub(crate) use self::environment::Limits;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub(crate) struct Options {
    #[command(flatten)]
    pub(crate) cluster: ClusterOption,
    /// This client's key and certificate [default: credentials/client.pem beside the cluster's file]
    #[arg(long, value_name = "FILE")]
    pub(crate) credentials: Option<PathBuf>,
    // Gains that a crash or an eviction loses no answered change. Off for its price: one job took 132 to 154 s against
    // 4.3 to 4.8 (journal/measurements/figures-of-earlier-builds.md). Turn it on for programs that never sync, and can't be run again. See
    // journal/decisions/kernel/core-placement.md.
    /// Answer no change until it is saved
    #[arg(long)]
    pub(crate) sync: bool,
    // Gains no speed, only a large backlog to time a recall against. Off since changes then stay unsaved for up to a
    // minute. Turn it on for `bench fights --only unsent_creates`. See journal/decisions/rights/fights.md.
    /// For benchmarks: send no change until there are this many, or something waits for them
    #[arg(long, env = "DEPUTY_HOLD_RECORDS", hide = true)]
    pub(crate) hold_records: Option<u16>,
    // Gains attributes in `user`, `trusted` and `security`. Off since the kernel then asks for capabilities before each
    // file's first write: tar made 6.5% more requests, and the time was not measured. Turn it on if jobs use setcap,
    // `rsync -X` or `tar --xattrs`. See journal/decisions/kernel/xattrs.md.
    /// Allow extended attributes other than POSIX ACLs, which every mount has
    #[arg(long, env = "DEPUTY_XATTRS")]
    pub(crate) xattrs: bool,
    // Gains a serving thread at ordinary priority, and no speed that was measured: at a load of 150 tar took 1.09 s
    // against 1.12. Off since on a quiet machine, over a core in memory, tar took 6.6 to 7.0 s against 1.3. Turn it on
    // if the thread's priority and cores must be left alone. See journal/decisions/kernel/core-placement.md.
    /// Leave the serving thread to the scheduler, instead of following a busy program to its core
    #[arg(long)]
    pub(crate) no_follow: bool,
    /// Memory for file contents read from the object store, in MiB unless it ends in K, M, G or T
    #[arg(long, value_name = "MIB", default_value_t = (deputy_packs::DEFAULT_CACHE_BYTES >> 20) as u32)]
    #[arg(value_parser = parse_mib)]
    pub(crate) cache_mib: u32,
    /// Where this machine keeps file contents, for all its mounts and jobs
    #[arg(long, env = "DEPUTY_CACHE_DIR", value_name = "DIR", default_value = "/var/cache/deputy")]
    pub(crate) cache_dir: PathBuf,
    /// The size of the cache in --cache-dir; 0 turns it off
    #[arg(long, env = "DEPUTY_CACHE_SIZE", value_name = "SIZE", default_value = "20G", value_parser = deputy_cluster::parse_size)]
    pub(crate) cache_size: u64,
    /// How long umount and SIGTERM wait for pending changes to be saved
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = humantime::parse_duration)]
    pub(crate) save_timeout: Duration,
    #[arg(skip = Environment::own())]
    pub(crate) environment: Environment,
}

fn parse_mib(text: &str) -> Result<u32, String> {
    text.parse().or_else(|_| {
        deputy_cluster::parse_size(text)?.div_ceil(1 << 20).try_into().map_err(|_| "it is too large".into())
    })
}

impl Options {
    pub(crate) fn disk_cache(&self) -> Option<DiskCacheSettings> {
        (self.cache_size > 0).then(|| DiskCacheSettings::new(self.cache_dir.clone(), self.cache_size))
    }

    /// The same, for a process in any directory.
    pub(crate) fn made_absolute(&self) -> io::Result<Options> {
        let cluster = ClusterOption { path: absolute(&self.cluster.path)? };
        Ok(Options {
            cluster,
            cache_dir: absolute(&self.cache_dir)?,
            credentials: self.credentials.as_ref().map(absolute).transpose()?,
            ..self.clone()
        })
    }
}
