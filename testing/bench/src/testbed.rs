//! The cluster under test, and the options that every benchmark has.

use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, ensure};
use deputy_client::Config;
use deputy_cluster::{Cluster, ClusterOption};
use deputy_driver::{Pool, now};
use deputy_net::{Credentials, Dialer};
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs};
use deputy_proto::{Ino, Name};
use deputy_store::Store;
use rustix::process::{Resource, getrlimit};

use crate::executor::{Executor, Worker, name};
use crate::servers::Servers;

#[derive(clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Decides trees, names and choices
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub(crate) seed: u64,
    /// Threads to run the sessions on [default: half the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Give up, with no report, once a call has had no answer for this long
    #[arg(long, value_name = "S", default_value = "120", value_parser = parse_seconds)]
    longest_call: Duration,
    // Gains a baseline without delegation, and no speed; we have no figure for it with these sessions. Off since the
    // farm delegates. Turn it on to compare. See journal/decisions/testing/load-generator.md for the benchmarks.
    /// Answer no change until it is saved, as `deputy mount --sync` does
    #[arg(long)]
    sync: bool,
    // Gains the time of removing them, which was not measured. Off since they would weigh on the next run. Turn it on
    // to look at them, or if the cluster is thrown away. See journal/decisions/testing/load-generator.md for the benchmarks.
    /// Leave the files behind
    #[arg(long)]
    pub(crate) keep: bool,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print the report as one JSON object
    #[arg(long)]
    pub(crate) json: bool,
}

pub(crate) fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    const MAX_SECONDS: f64 = 1e10;
    let seconds = text.parse().ok().filter(|seconds| (0.0..MAX_SECONDS).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds")
}

pub(crate) struct Testbed {
    pub(crate) cluster: Cluster,
    pub(crate) servers: Servers,
    pub(crate) credentials: Credentials,
    pub(crate) store: Store,
    threads: usize,
    longest_call: Duration,
    synchronous: bool,
}

impl Testbed {
    pub(crate) fn open(options: &Options) -> anyhow::Result<Testbed> {
        let cluster = options.cluster.load()?;
        let half_the_cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
        let credentials = Credentials::load(&cluster.client_credentials(), cluster.identity())?;
        Ok(Testbed {
            servers: Servers::new(&cluster),
            store: Store::open_as(&cluster, &credentials)?,
            credentials,
            threads: options.threads.map_or(half_the_cores, NonZero::get),
            longest_call: options.longest_call,
            synchronous: options.sync,
            cluster,
        })
    }

    /// Threads enough for `sessions`, with no workers yet. Each thread has a cache of contents to itself, so that most
    /// reads of another's files reach the store.
    pub(crate) fn executor(&self, sessions: usize) -> anyhow::Result<Executor> {
        self.executor_with(sessions, || Ok(self.packs(DEFAULT_CACHE_BYTES)))
    }

    /// The same, but each thread reaches the store through what `packs` returns.
    pub(crate) fn executor_with(
        &self,
        sessions: usize,
        packs: impl Fn() -> anyhow::Result<Packs>,
    ) -> anyhow::Result<Executor> {
        const OTHER_FILES: usize = 256;
        let needed = sessions * self.cluster.servers.len() + OTHER_FILES;
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        ensure!(
            needed as u64 <= limit,
            "--sessions needs {needed} open files, and the limit is {limit}: use more processes"
        );
        let pools = (0..self.threads.min(sessions)).map(|_| self.pool(packs()?));
        Executor::new(pools.collect::<Result<_, _>>()?, self.longest_call)
    }

    pub(crate) fn packs(&self, cache_bytes: usize) -> Packs {
        Packs::new(self.store.clone(), cache_bytes)
    }

    pub(crate) fn pool(&self, packs: Packs) -> anyhow::Result<Pool> {
        let addresses = self.cluster.servers.iter().map(|server| (server.id, server.address.to_string()));
        let dialer = Dialer::new(&self.credentials, addresses.collect(), self.cluster.added_round_trip)
            .context("cannot wait on sockets")?;
        Ok(Pool::new(dialer, packs))
    }

    /// A mount's settings, but with no kernel.
    pub(crate) fn config(&self, label: impl std::fmt::Display) -> Config {
        let config = Config::new(self.cluster.shards, self.cluster.server_ids(), format!("bench {label}"));
        Config { synchronous: self.synchronous, max_resident_bytes: self.cluster.small_write_bytes, ..config }
    }
}

/// A directory under the root for one run, and the session that makes and removes it.
pub(crate) struct Workspace {
    pub(crate) owner: Worker,
    pub(crate) dir: Ino,
    name: Name,
}

impl Workspace {
    /// Processes that give the same `run` share the directory. With `None` it is this process's alone.
    pub(crate) fn make(
        testbed: &Testbed,
        executor: &mut Executor,
        run: Option<u64>,
    ) -> anyhow::Result<Workspace> {
        let name = name(format_args!("bench-{}", run.unwrap_or(now().wall.0.cast_unsigned())));
        let owner = executor.add_worker(testbed.config("owner"))?;
        let entry = name.clone();
        let dir = owner.run(async move |session| {
            let dir = session.ensure_dir(Ino::ROOT, &entry).await?;
            session.sync().await.map(|()| dir)
        })?;
        Ok(Workspace { owner, dir, name })
    }

    /// Makes and saves a directory for each name.
    pub(crate) fn dirs(&self, names: Vec<Name>) -> anyhow::Result<Vec<Ino>> {
        let parent = self.dir;
        self.owner.run(async move |session| {
            let mut dirs = Vec::new();
            for name in &names {
                dirs.push(session.ensure_dir(parent, name).await?);
            }
            session.sync().await.map(|()| dirs)
        })
    }

    pub(crate) fn dir(&self, name: Name) -> anyhow::Result<Ino> {
        Ok(self.dirs(vec![name])?[0])
    }

    /// One session does this alone, so workers remove their own large trees first.
    pub(crate) fn remove(self) -> anyhow::Result<()> {
        let Workspace { owner, name, .. } = self;
        owner.start(async move |session| session.clean_up(Ino::ROOT, &name).await).wait()
    }
}
