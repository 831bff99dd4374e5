//! Garage on loopback, with one bucket, for as long as a test lasts. `make test` puts it on `PATH`.
//!
//! It fails the test if any key was sent a second PUT. On several nodes, one that is abandoned can erase the first.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Mutex;
use std::thread::{panicking, sleep};
use std::time::{Duration, Instant};

use deputy_cluster::{Cluster, Store};
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tempfile::TempDir;

pub const REGION: &str = "garage";
pub const BUCKET: &str = "deputy";
pub const ACCESS_KEY_ID: &str = "GK000000000000000000000001";
/// Also the node's own secret. It guards nothing but a test's data.
pub const SECRET_ACCESS_KEY: &str = "0000000000000000000000000000000000000000000000000000000000000001";

/// Only so that a hang ends with a message.
const PATIENCE: Duration = Duration::from_secs(120);

/// It is killed when the thread that started it ends, however that happens.
pub struct Garage {
    /// Clients talk to the first.
    nodes: Vec<Node>,
    /// Each is a key that the test itself has written over once.
    excused: Mutex<Vec<String>>,
    _dir: TempDir,
}

impl Garage {
    /// One node. Returns once it serves.
    pub fn start() -> Garage {
        Garage::of_nodes(1, 1)
    }

    /// Returns once they serve. With three `copies` of each object, a listing may show one that has just been deleted.
    pub fn of_nodes(count: usize, copies: usize) -> Garage {
        Garage::with((count, copies), Disks::Synced)
    }

    /// One node that has both of Garage's settings for syncs, but no `chattr +S`. Its SQLite database is in `dir`.
    pub fn with_plain_metadata_in(dir: &Path) -> Garage {
        Garage::with((1, 1), Disks::PlainMetadata(dir))
    }

    /// One node, whose disk for contents takes only so many `bytes`. Mounting that takes root.
    pub fn on_a_small_disk(bytes: u32) -> Garage {
        Garage::with((1, 1), Disks::Small(bytes))
    }

    fn with((count, copies): (usize, usize), disks: Disks<'_>) -> Garage {
        let dir = tempfile::Builder::new().prefix("deputy-garage-").tempdir().unwrap();
        let ports = deputy_local::reserve_ports(dir.path(), 2 * count).unwrap();
        let start = |(number, ports): (usize, &[SocketAddr])| {
            Node::start(dir.path().join(number.to_string()), ports[0], ports[1], (count, copies), disks)
        };
        let garage = Garage {
            nodes: ports.chunks(2).enumerate().map(start).collect(),
            excused: Mutex::default(),
            _dir: dir,
        };
        if count > 1 {
            garage.join_nodes();
        }
        garage
    }

    fn join_nodes(&self) {
        let (first, ids) =
            (&self.nodes[0], Vec::from_iter(self.nodes.iter().map(|it| it.order("node id -q"))));
        for (number, node) in self.nodes.iter().enumerate() {
            ids[..number].iter().for_each(|id| _ = node.order(&format!("node connect {id}")));
        }
        ids.iter().for_each(|id| _ = first.order(&format!("layout assign -z here -c 10G {}", &id[..16])));
        first.order("layout apply --version 1");
        self.nodes.iter().for_each(|node| _ = node.order("bucket list"));
        first.order(&format!("key import --yes -n test {ACCESS_KEY_ID} {SECRET_ACCESS_KEY}"));
        first.order(&format!("bucket create {BUCKET}"));
        first.order(&format!("bucket allow --read --write --key test {BUCKET}"));
    }

    pub fn endpoint(&self) -> String {
        format!("http://{}", self.nodes[0].address)
    }

    /// Points `cluster` at the bucket, and leaves the keys with its credentials.
    pub fn host(&self, cluster: &mut Cluster) {
        cluster.store =
            Store::S3 { endpoint: Some(self.endpoint()), region: REGION.into(), bucket: BUCKET.into() };
        let keys = format!("access_key_id = {ACCESS_KEY_ID:?}\nsecret_access_key = {SECRET_ACCESS_KEY:?}\n");
        fs::create_dir_all(cluster.credentials_dir()).unwrap();
        fs::write(cluster.store_keys_file(), keys).unwrap();
    }

    /// Allows one more PUT to `key`, with which a test damages or restores it.
    pub fn excuse(&self, key: &str) {
        self.excused.lock().unwrap().push(key.into());
    }

    /// The method and target of each request so far, without the bucket's name.
    pub fn requests(&self) -> Vec<(String, String)> {
        let request = |line: &str| {
            let mut words = line.split_once("generic_server")?.1.split(' ');
            let method = words.find(|word| ["GET", "HEAD", "PUT", "POST", "DELETE"].contains(word))?;
            let target = words.next()?.strip_prefix('/')?.strip_prefix(BUCKET)?;
            Some((method.to_owned(), target.trim_start_matches('/').to_owned()))
        };
        // One that fails is logged again, with its error.
        self.nodes[0]
            .log()
            .lines()
            .filter(|line| !line.contains(" in response to "))
            .filter_map(request)
            .collect()
    }

    /// Returns once every thread has stopped.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        for node in &self.nodes {
            waitpid(Some(Pid::from_child(&node.process)), WaitOptions::UNTRACED).unwrap();
        }
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    fn signal(&self, signal: Signal) {
        self.nodes.iter().for_each(|node| kill_process(Pid::from_child(&node.process), signal).unwrap());
    }

    /// Kills the node that clients talk to.
    pub fn kill(&mut self) {
        self.nodes[0].kill();
    }

    /// Starts it again after [`kill`](Garage::kill), on the same data and address.
    pub fn restart(&mut self) {
        let is_alone = self.nodes.len() == 1;
        let node = &mut self.nodes[0];
        node.process = launch(&node.dir, node.address, is_alone, None);
    }
}

impl Drop for Garage {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(Node::kill);
        if panicking() {
            return;
        }
        let mut puts = BTreeMap::<String, i64>::new();
        let keys = self.requests().into_iter().filter(|(method, _)| method == "PUT").map(|(_, key)| (key, 1));
        let excused = self.excused.get_mut().unwrap().drain(..).map(|key| (key, -1));
        keys.chain(excused).for_each(|(key, step)| *puts.entry(key).or_default() += step);
        puts.retain(|_, &mut count| count > 1);
        assert!(puts.is_empty(), "keys were written twice: {puts:?}");
    }
}

#[derive(Clone, Copy)]
enum Disks<'a> {
    Synced,
    PlainMetadata(&'a Path),
    /// With room for so many bytes of contents.
    Small(u32),
}

struct Node {
    dir: PathBuf,
    address: SocketAddr,
    process: Child,
}

impl Node {
    fn start(
        dir: PathBuf,
        address: SocketAddr,
        rpc: SocketAddr,
        (nodes, copies): (usize, usize),
        disks: Disks<'_>,
    ) -> Node {
        fs::create_dir(&dir).unwrap();
        let engine = match disks {
            Disks::Synced | Disks::Small(_) => {
                sync_every_write(&dir.join("meta"));
                "lmdb"
            }
            Disks::PlainMetadata(place) => {
                symlink(place, dir.join("meta")).unwrap();
                "sqlite"
            }
        };
        let config = format!(
            r#"
            metadata_dir = "meta"
            data_dir = "data"
            metadata_fsync = true
            data_fsync = true
            db_engine = "{engine}"
            replication_factor = {copies}
            rpc_bind_addr = "{rpc}"
            rpc_public_addr = "{rpc}"
            rpc_secret = "{SECRET_ACCESS_KEY}"
            [s3_api]
            s3_region = "{REGION}"
            api_bind_addr = "{address}"
            "#
        );
        fs::write(dir.join("garage.toml"), config).unwrap();
        let room = if let Disks::Small(bytes) = disks { Some(bytes) } else { None };
        Node { process: launch(&dir, address, nodes == 1, room), dir, address }
    }

    /// Runs Garage's own command line until that works, since news takes a while to reach each node. Returns its output.
    fn order(&self, arguments: &str) -> String {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let mut command = Command::new("garage");
            command.args(["--config", "garage.toml"]).args(arguments.split(' ')).current_dir(&self.dir);
            let output = command.output().unwrap();
            if output.status.success() {
                return String::from_utf8(output.stdout).unwrap().trim().to_owned();
            }
            assert!(
                Instant::now() < deadline,
                "garage {arguments}: {}",
                String::from_utf8_lossy(&output.stderr)
            );
            sleep(Duration::from_millis(100));
        }
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.join("log")).unwrap()
    }

    fn kill(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

/// `chattr +S`, as docs/STORE.md asks: `metadata_fsync` alone does not sync each commit.
pub fn sync_every_write(dir: &Path) {
    fs::create_dir_all(dir).unwrap();
    let dir = File::open(dir).unwrap();
    // Not every file system has the flag. A test that cuts the power brings one that has.
    let _ = ioctl_getflags(&dir).and_then(|flags| ioctl_setflags(&dir, flags | IFlags::SYNC));
}

fn launch(dir: &Path, address: SocketAddr, is_alone: bool, room: Option<u32>) -> Child {
    let log = dir.join("log");
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]);
    if let Some(bytes) = room {
        let script = format!("mkdir data && mount -t tmpfs -o size={bytes} none data && exec \"$@\"");
        command.args(["unshare", "--mount", "sh", "-c", &script, "sh"]);
    }
    let mut process = command
        .args("garage --config garage.toml server".split(' '))
        .args(if is_alone { &["--single-node", "--default-bucket"][..] } else { &[] })
        .env("GARAGE_DEFAULT_BUCKET", BUCKET)
        .env("GARAGE_DEFAULT_ACCESS_KEY", ACCESS_KEY_ID)
        .env("GARAGE_DEFAULT_SECRET_KEY", SECRET_ACCESS_KEY)
        .env("RUST_LOG", "warn,garage_api_common::generic_server=info")
        .env("NO_COLOR", "1")
        .current_dir(dir)
        .stderr(File::options().create(true).append(true).open(&log).unwrap())
        .spawn()
        .unwrap();
    while TcpStream::connect(address).is_err() {
        let exit = process.try_wait().unwrap();
        assert!(exit.is_none(), "garage did not start: {}", fs::read_to_string(&log).unwrap());
        sleep(Duration::from_millis(20));
    }
    process
}
