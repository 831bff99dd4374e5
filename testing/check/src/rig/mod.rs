//! A cluster on one machine in which every part can be made to fail.
//!
//! Nodes are the shipped command, unchanged. Each has its own network namespace and wall clock, and each
//! server its own disk. Nothing outside the rig's directory is touched, and dropping the rig undoes it all.

mod clock;
mod disk;
mod janitor;
mod keys;
mod network;
mod operator;
mod oversteps;
mod shared_packs;
mod store;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{fmt, io};

use anyhow::{Context, ensure};
use deputy_cluster::{Cluster, FILE_NAME, Server};
use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, Signal, kill_process};

use self::clock::Clocks;
pub use self::disk::Disk;
use self::janitor::Janitor;
pub(crate) use self::network::{Impairment, Network};
pub(crate) use self::operator::{Operator, Status};
pub(crate) use self::store::{Outage, Store};

const PORT: u16 = 7400;
/// Small, so that a run sees hundreds of checkpoints.
const CHECKPOINT_BYTES: u32 = 512 << 10;
/// Short, so that shared packs are retired all through a run, and a pause is enough to make a batch bounce.
const SHARED_PACK_GRACE: Duration = Duration::from_secs(2);
const SERVER_INODES: u32 = 8192;
const START_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Node {
    Server(u16),
    Mount(u16),
}

impl Node {
    pub(crate) fn mount(self) -> Option<u16> {
        if let Node::Mount(number) = self { Some(number) } else { None }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Node::Server(number) => write!(f, "server-{number}"),
            Node::Mount(number) => write!(f, "mount-{number}"),
        }
    }
}

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Size {
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=15))]
    pub servers: u16,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=64))]
    pub shards: u16,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(3..=32))]
    pub mounts: u16,
    /// How many of the mounts run with delegation off
    #[arg(long, default_value_t = 0)]
    pub sync_mounts: u16,
}

impl Size {
    pub(crate) fn all_servers(self) -> impl Iterator<Item = Node> + Clone {
        (0..self.servers).map(Node::Server)
    }

    pub(crate) fn all_mounts(self) -> impl Iterator<Item = Node> + Clone {
        (0..self.mounts).map(Node::Mount)
    }

    pub(crate) fn all_nodes(self) -> impl Iterator<Item = Node> + Clone {
        self.all_servers().chain(self.all_mounts())
    }
}

/// Where a mount runs, for starting jobs there.
pub(crate) struct Machine {
    pub mountpoint: PathBuf,
    pub jobs_log: PathBuf,
    namespace: PathBuf,
    deputy: PathBuf,
}

impl Machine {
    /// It ends with the thread that starts it.
    pub(crate) fn deputy(&self) -> Command {
        let mut command = network::enter(&self.namespace);
        command.args(["setpriv", "--pdeathsig", "KILL"]).arg(&self.deputy).process_group(0);
        command
    }
}

/// Nodes end with the thread that started them, so one thread must own the rig for its whole life.
pub(crate) struct Rig {
    pub size: Size,
    pub network: Network,
    pub disks: Vec<Disk>,
    pub store: Store,
    pub clocks: Clocks,
    pub operator: Operator,
    dir: PathBuf,
    running: BTreeMap<Node, Child>,
    /// Last, so that it is dismissed only after everything has been unmounted.
    _janitor: Janitor,
}

impl Rig {
    pub(crate) fn start(dir: &Path, size: Size, reconnect_window: Option<Duration>) -> anyhow::Result<Rig> {
        let deputy = std::env::current_exe()?;
        let (servers, shards) = (size.servers.to_string(), size.shards.to_string());
        run(Command::new(&deputy).arg("up").arg(dir).args([
            "--no-start",
            "--servers",
            &servers,
            "--shards",
            &shards,
        ]))?;
        let description = dir.join(FILE_NAME);
        let mut cluster = Cluster::load(&description)?;
        for (server, node) in cluster.servers.iter_mut().zip(size.all_servers()) {
            *server = Server::new(
                server.id,
                std::net::SocketAddr::from((Network::address(Some(node)), PORT)).into(),
            );
        }
        cluster.reconnect_window = reconnect_window.unwrap_or(cluster.reconnect_window);
        cluster.shared_pack_grace = SHARED_PACK_GRACE;
        let small_write_bytes = cluster.small_write_bytes;
        let store_users = || (0..size.mounts).map(Some).chain([None]);
        for mount in store_users() {
            cluster.store = deputy_cluster::Store::Directory { path: Store::path(dir, mount) };
            // Nearly all of the workload's writes are small, so every other mount uploads those too.
            cluster.small_write_bytes =
                if mount.is_some_and(|it| it % 2 == 0) { 0 } else { small_write_bytes };
            cluster.save(&description_for(dir, mount))?;
        }
        fs::create_dir_all(dir.join("log"))?;

        let network = Network::new(size).context("cannot make the nodes' network")?;
        let disks = size.all_servers().map(|node| dir.join(node.to_string()));
        let mounts = (0..size.mounts).map(|number| mountpoint(dir, number));
        // Each twice, since an outage may cover it.
        let stores = store_users().chain(store_users()).map(|mount| Store::root(dir, mount));
        let janitor = Janitor::start(mounts.chain(disks.clone()).chain(stores))?;
        let mut rig = Rig {
            size,
            disks: disks.map(|path| Disk::new(&path, SERVER_INODES)).collect::<Result<_, _>>()?,
            store: Store::new(dir, size.mounts)?,
            clocks: Clocks::new(&dir.join("clocks"), size)?,
            operator: Operator { namespace: network.namespace(None), deputy, description },
            network,
            dir: dir.to_owned(),
            running: BTreeMap::new(),
            _janitor: janitor,
        };
        for node in size.all_nodes() {
            rig.launch(node, true)?;
        }
        rig.wait_until_serving()?;
        Ok(rig)
    }

    pub(crate) fn wait_until_serving(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            if let Some((node, status)) = self.find_crash() {
                anyhow::bail!("{node} ended with {status}; see {}", self.log(node).display());
            }
            let local = fs::metadata(&self.dir)?.dev();
            let is_mounted = |number| {
                // Without asking the mount, which would wait for as long as the servers do.
                let stat = statx(CWD, self.mountpoint(number), AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
                stat.is_ok_and(|stat| makedev(stat.stx_dev_major, stat.stx_dev_minor) != local)
            };
            if (0..self.size.mounts).all(is_mounted)
                && self.operator.status().is_some_and(|status| status.healthy)
            {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "the cluster is not healthy:\n{}", self.operator.describe());
            sleep(Duration::from_millis(200));
        }
    }

    pub(crate) fn mountpoint(&self, number: u16) -> PathBuf {
        mountpoint(&self.dir, number)
    }

    pub(crate) fn machine(&self, number: u16) -> Machine {
        Machine {
            mountpoint: self.mountpoint(number),
            jobs_log: self.dir.join(format!("log/jobs-{number}.log")),
            namespace: self.network.namespace(Some(Node::Mount(number))),
            deputy: self.operator.deputy.clone(),
        }
    }

    pub(crate) fn log(&self, node: Node) -> PathBuf {
        self.dir.join(format!("log/{node}.log"))
    }

    /// What the servers have logged of evictions for overstepping. Every mount here is honest, so no fault excuses one.
    pub(crate) fn oversteps(&self) -> Vec<String> {
        self.size.all_servers().flat_map(|server| oversteps::in_log(&self.log(server))).collect()
    }

    pub(crate) fn pid(&self, node: Node) -> Option<u32> {
        self.running.get(&node).map(Child::id)
    }

    pub(crate) fn restart(&mut self, node: Node) -> anyhow::Result<()> {
        self.launch(node, false)
    }

    fn launch(&mut self, node: Node, is_first: bool) -> anyhow::Result<()> {
        let mut command = network::enter(&self.network.namespace(Some(node)));
        command.args(["setpriv", "--pdeathsig", "KILL", "env"]).args(self.clocks.environment(node));
        command.arg(&self.operator.deputy);
        match node {
            Node::Server(number) => {
                command.args(["server", "--id", &number.to_string(), "--data"]);
                command.arg(self.disks[usize::from(number)].data());
                command.args(["--checkpoint-bytes", &CHECKPOINT_BYTES.to_string()]);
                command.args(["--test-eager-balancer", "--replace-after", "20"]);
                command.args(is_first.then_some("--form"));
                command.arg("--cluster").arg(&self.operator.description);
            }
            Node::Mount(number) => {
                fs::create_dir_all(self.mountpoint(number))?;
                command.args(["mount", "--label", &node.to_string()]).arg(self.mountpoint(number));
                // Every second mount shares a small cache. The others see only what the store has.
                command.arg("--cache-dir").arg(self.dir.join("cache"));
                command.args(["--cache-size", if number % 2 == 1 { "16M" } else { "0" }]);
                command.args((self.size.mounts - number <= self.size.sync_mounts).then_some("--sync"));
                command.arg("--cluster").arg(description_for(&self.dir, Some(number)));
            }
        }
        let log = File::options().create(true).append(true).open(self.log(node))?;
        // In a group of its own, so that an interrupt at the terminal reaches only the checker.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        self.running.insert(node, command.spawn().with_context(|| format!("cannot start {node}"))?);
        Ok(())
    }

    pub(crate) fn signal(&self, node: Node, signal: Signal) {
        if let Some(child) = self.running.get(&node) {
            // It fails only if the node has just ended, which `find_crash` reports.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Returns once the node is gone.
    pub(crate) fn kill(&mut self, node: Node) -> io::Result<()> {
        self.signal(node, Signal::KILL);
        let Some(mut child) = self.running.remove(&node) else { return Ok(()) };
        if let Node::Mount(number) = node {
            // A mount that waits for an answer from itself can die only once it is forced off.
            let patience = Instant::now() + Duration::from_millis(200);
            while child.try_wait()?.is_none() && Instant::now() < patience {
                sleep(Duration::from_millis(1));
            }
            self.clear_mountpoint(number);
            child.wait()?;
            self.clear_mountpoint(number);
        }
        child.wait().map(|_| Clocks::forget(child.id()))
    }

    fn clear_mountpoint(&self, number: u16) {
        while unmount(self.mountpoint(number), UnmountFlags::FORCE | UnmountFlags::DETACH).is_ok() {}
    }

    /// Finds a node that ended without being killed.
    pub(crate) fn find_crash(&mut self) -> Option<(Node, ExitStatus)> {
        let (node, status) =
            self.running.iter_mut().find_map(|(node, child)| Some((*node, child.try_wait().ok()??)))?;
        self.running.remove(&node).inspect(|child| Clocks::forget(child.id()));
        if let Node::Mount(number) = node {
            self.clear_mountpoint(number);
        }
        Some((node, status))
    }

    /// Ends the cluster, and returns where its bulky remains are.
    pub(crate) fn stop(self) -> Vec<PathBuf> {
        let remains = self.disks.iter().chain([self.store.disk()]).flat_map(Disk::files);
        remains.filter(|path| path.exists()).collect()
    }

    fn kill_all(&mut self) {
        self.store.end_stalls();
        for node in self.size.all_nodes() {
            self.signal(node, Signal::KILL);
        }
        for node in self.size.all_nodes() {
            let _ = self.kill(node);
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.kill_all();
    }
}

fn mountpoint(dir: &Path, number: u16) -> PathBuf {
    dir.join(format!("mnt{number}"))
}

/// Each mount has its own, which names its own view of the store.
fn description_for(dir: &Path, mount: Option<u16>) -> PathBuf {
    dir.join(mount.map_or(FILE_NAME.into(), |number| format!("mount-{number}.toml")))
}

fn run(command: &mut Command) -> anyhow::Result<()> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
