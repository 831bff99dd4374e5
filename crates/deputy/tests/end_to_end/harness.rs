//! A real cluster for one test, from the built program, that is cleaned up however the test ends.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, TryRecvError};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use deputy_admin::Admin;
use deputy_cluster::Cluster;
use deputy_local::{Condition, Layout, Node, Signal, reserve_ports};
use rustix::process::{Pid, kill_process};

pub(crate) const DEPUTY: &str = env!("CARGO_BIN_EXE_deputy");
/// Only so that a hang ends with a message. Nothing should come near it, even on two busy cores.
pub(crate) const PATIENCE: Duration = Duration::from_secs(180);

/// Waits for the test to close its pipe, or to die or hang, and then takes the cluster down. Ending the
/// mounts also frees a test that is stuck in one.
const JANITOR: &str = r#"timeout 1700 cat; "$0" down "$1" --timeout 0s; rm -rf --one-file-system "$1""#;

pub(crate) struct TestCluster {
    pub(crate) layout: Layout,
    janitor: Child,
}

impl TestCluster {
    /// `deputy up` with `options`, in a new directory. `DEPUTY_TEST_SERVERS` is the default for `--servers`.
    pub(crate) fn up(options: &str) -> TestCluster {
        let cluster = TestCluster::empty();
        let servers = std::env::var("DEPUTY_TEST_SERVERS").ok().filter(|_| !options.contains("--servers"));
        let servers = servers.map(|count| format!("--servers={count}"));
        succeed(cluster.up_command().args(with_slowed_timeouts(options)).args(servers));
        cluster
    }

    /// The same, for a test of the object store, in which a few bytes stand for a large file.
    pub(crate) fn up_uploading_all(options: &str) -> TestCluster {
        TestCluster::up(&format!("{options} --small-write-bytes 0"))
    }

    /// `up`, as in a container without `CAP_SYS_PTRACE`. Its mounts can read neither the test's system calls nor its memory.
    pub(crate) fn up_with_hidden_calls(options: &str) -> TestCluster {
        TestCluster::up_without("-sys_ptrace", options)
    }

    /// `up`, with `capabilities` taken away, as `setpriv` spells that.
    pub(crate) fn up_without(capabilities: &str, options: &str) -> TestCluster {
        let cluster = TestCluster::up(&format!("{options} --no-start"));
        let mut setpriv = Command::new("setpriv");
        succeed(setpriv.args(["--bounding-set", capabilities, DEPUTY]).args(cluster.up_command().get_args()));
        cluster
    }

    /// `up`, with servers that checkpoint and trim their logs after every few hundred files.
    pub(crate) fn up_with_short_logs(options: &str) -> TestCluster {
        TestCluster::up_with_short_logs_and(options, "")
    }

    /// The same, with more lines of environment for the servers.
    pub(crate) fn up_with_short_logs_and(options: &str, environment: &str) -> TestCluster {
        let cluster = TestCluster::up(&format!("{options} --no-start"));
        cluster.set_environment_of_servers(&format!("DEPUTY_CHECKPOINT_BYTES=20000\n{environment}"));
        cluster.revive();
        cluster
    }

    /// Takes effect when `up` next starts them.
    pub(crate) fn set_environment_of_servers(&self, lines: &str) {
        for id in self.description().server_ids() {
            let file = self.layout.environment_file(Node::Server(id.0));
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, lines).unwrap();
        }
    }

    /// The directory alone.
    pub(crate) fn empty() -> TestCluster {
        take_turn();
        let dir = tempfile::Builder::new().prefix("deputy-test-").tempdir().unwrap().keep();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, DEPUTY]).arg(&dir).process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        TestCluster { layout: Layout::new(&dir).unwrap(), janitor: janitor.spawn().unwrap() }
    }

    pub(crate) fn up_command(&self) -> Command {
        let mut command = Command::new(DEPUTY);
        command.arg("up").arg(self.layout.root()).args(["--timeout", &format!("{}s", PATIENCE.as_secs())]);
        // On a slow machine, a test's outage of the store may outlast the usual lease.
        command.env("DEPUTY_STORE_LEASE", "5m");
        command
    }

    /// `deputy up` again: restarts whatever is dead, and returns when all serve.
    pub(crate) fn revive(&self) {
        succeed(&mut self.up_command());
    }

    /// `deputy SUBCOMMAND... --cluster FILE`
    pub(crate) fn command(&self, words: &str) -> Command {
        let mut command = Command::new(DEPUTY);
        command.args(words.split_whitespace()).arg("--cluster").arg(self.layout.cluster_file());
        // It would hide what the store lacks.
        command.env("DEPUTY_CACHE_SIZE", "0");
        command
    }

    pub(crate) fn description(&self) -> Cluster {
        Cluster::load(&self.layout.cluster_file()).unwrap()
    }

    /// What `deputy status --json` says, healthy or not.
    pub(crate) fn status(&self) -> serde_json::Value {
        let output = self.command("status --json").stderr(Stdio::inherit()).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// The same, once it has every shard's figures. Those are missing while the lead changes hands, or the leader stalls.
    pub(crate) fn led_status(&self) -> serde_json::Value {
        let mut status = serde_json::Value::Null;
        eventually("every shard has a leader", || {
            status = self.status();
            status["shards"].as_array().unwrap().iter().all(|shard| shard["changes"].is_u64())
        });
        status
    }

    /// Waits until every member's disk has its shard's whole log. A sync waits only for most of them.
    pub(crate) fn await_replication(&self) {
        eventually("every member has the whole log", || {
            let statuses = Admin::new(&self.description()).unwrap().cluster_status();
            let is_replicated = |shard| {
                statuses.leader(shard).is_some_and(|(_, it)| {
                    it.replica
                        .followers
                        .iter()
                        .all(|follower| follower.matched_index == it.replica.last_index)
                })
            };
            statuses.answers().count() == statuses.servers.len() && statuses.shards().all(is_replicated)
        });
    }

    /// Runs `add-server` or `replace-server` with a free address, and starts the newcomer `id`.
    #[track_caller]
    pub(crate) fn admit(&self, command: &str, id: u32) {
        let admission = self.announce(command, id);
        self.start_server(id, "");
        admission.finish();
    }

    /// Starts such a command, and returns once it waits for the newcomer `id`.
    ///
    /// Neither `cluster.toml` nor a server's status shows that: they name the newcomer while the command still needs the servers' answers.
    #[track_caller]
    pub(crate) fn announce(&self, command: &str, id: u32) -> Admission {
        let address = reserve_ports(self.layout.root(), 1).unwrap()[0];
        let log = self.scratch().join(format!("admission-{id}.log"));
        let mut command = self.command(&format!("{command} --address {address}"));
        let child = command.stdout(Stdio::null()).stderr(File::create(&log).unwrap()).spawn().unwrap();
        let mut admission = Admission { child, log };
        eventually("the command waits for the newcomer", || {
            assert_eq!(admission.child.try_wait().unwrap(), None, "{}", admission.said());
            admission.said().contains(&format!("Waiting for server {id}"))
        });
        admission
    }

    /// Starts a server by hand, on its usual disk.
    pub(crate) fn start_server(&self, id: u32, options: &str) {
        let mut server = self.command(&format!("server --id {id} {options}"));
        server.arg("--data").arg(self.layout.disk(id));
        self.start(Node::Server(id), server);
    }

    /// The namespace changes that the shards with a leader have applied.
    pub(crate) fn changes(&self) -> u64 {
        self.status()["shards"].as_array().unwrap().iter().filter_map(|shard| shard["changes"].as_u64()).sum()
    }

    pub(crate) fn mount(&self, k: u32) -> PathBuf {
        self.layout.mountpoint(k)
    }

    /// A directory outside the mounts that goes away with the cluster.
    pub(crate) fn scratch(&self) -> PathBuf {
        let path = self.layout.root().join("scratch");
        fs::create_dir_all(&path).unwrap();
        path
    }

    /// Copies one of the cluster's directories as it is at one moment. `cp` will do only once every process is dead.
    #[track_caller]
    pub(crate) fn snapshot(&self, dir: &str, copy: &str) {
        let root = self.layout.root();
        deputy_local::snapshot(&root.join(dir), &root.join(copy)).unwrap();
    }

    /// Copies the disks of `servers` into `backup`, while all of those are paused.
    #[track_caller]
    pub(crate) fn back_up(&self, servers: &[Node]) {
        self.pause(servers);
        servers.iter().for_each(|it| self.snapshot(&it.to_string(), &format!("backup/{it}")));
        self.resume(servers);
    }

    /// The files in the directory store, with their sizes. `find` would fail on those that vanish.
    pub(crate) fn store_files(&self) -> BTreeMap<PathBuf, u64> {
        deputy_local::files_below(&self.layout.root().join("store")).unwrap()
    }

    pub(crate) fn servers(&self) -> Vec<Node> {
        self.layout.started_nodes().into_iter().filter(|node| matches!(node, Node::Server(_))).collect()
    }

    pub(crate) fn log(&self, node: Node) -> String {
        String::from_utf8_lossy(&fs::read(self.layout.log(node)).unwrap_or_default()).into_owned()
    }

    /// The page that Prometheus would get from `node`.
    pub(crate) fn metrics(&self, node: Node) -> String {
        let address = self.metrics_address(node);
        succeed(Command::new("curl").args(["-fsS", "--noproxy", "*", &format!("http://{address}/metrics")]))
    }

    pub(crate) fn metrics_address(&self, node: Node) -> String {
        match node {
            Node::Server(k) => self.description().servers[k as usize].metrics.as_ref().unwrap().to_string(),
            Node::Mount(k) => {
                let mounts: toml::Table =
                    fs::read_to_string(self.layout.mounts_file()).unwrap().parse().unwrap();
                mounts["metrics"][k as usize].as_str().unwrap().to_owned()
            }
        }
    }

    /// The sum of the series called `name` on that page.
    pub(crate) fn metric(&self, node: Node, name: &str) -> f64 {
        let page = self.metrics(node);
        let series = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
        let values = series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        values.reduce(|sum, value| sum + value).unwrap_or_else(|| panic!("{node} has no metric {name}"))
    }

    /// Starts a node by hand. It is cleaned up like any other.
    pub(crate) fn start(&self, node: Node, command: Command) {
        let log = self.layout.log(node);
        fs::create_dir_all(log.parent().unwrap()).unwrap();
        let mut child = self.layout.process(node).start(command, File::create(log).unwrap()).unwrap();
        thread::spawn(move || child.wait());
    }

    pub(crate) fn kill(&self, nodes: &[Node]) {
        self.signal(nodes, Signal::KILL, Condition::Dead);
    }

    pub(crate) fn pause(&self, nodes: &[Node]) {
        let pid = |&node| self.layout.process(node).pid().unwrap().and_then(Pid::from_raw).expect("it lives");
        stop(&Vec::from_iter(nodes.iter().map(pid)));
    }

    pub(crate) fn pause_every_thread(&self, node: Node) {
        self.pause(&[node]);
    }

    pub(crate) fn resume(&self, nodes: &[Node]) {
        self.signal(nodes, Signal::CONT, Condition::Running);
    }

    /// Signals all of `nodes` at once, and waits until each is in the `expected` condition.
    pub(crate) fn signal(&self, nodes: &[Node], signal: Signal, expected: Condition) {
        for &node in nodes {
            self.layout.process(node).signal(signal).unwrap();
        }
        for &node in nodes {
            let process = self.layout.process(node);
            eventually(&format!("{node} is {expected:?}"), || process.condition().unwrap() == expected);
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for node in self.layout.started_nodes() {
                let log = self.log(node);
                let last: Vec<_> = log.lines().rev().take(30).collect();
                eprintln!("--- the end of the log of {node}");
                last.iter().rev().for_each(|line| eprintln!("{line}"));
            }
        }
        // This closes the janitor's pipe first.
        let _ = self.janitor.wait();
    }
}

/// A running `add-server` or `replace-server`. Dropping it interrupts it.
pub(crate) struct Admission {
    child: Child,
    log: PathBuf,
}

impl Admission {
    fn said(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    #[track_caller]
    pub(crate) fn finish(mut self) {
        assert!(self.child.wait().unwrap().success(), "{}", self.said());
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// For a test in which no lease must run out, and nobody is to be evicted, however slowly it runs.
pub(crate) const NO_TIMEOUTS: &str = "--recall-timeout 900s";

/// `DEPUTY_TEST_SLOWDOWN` stretches the cluster's timeouts by that factor, up to 4, for a machine that is emulated.
pub(crate) fn with_slowed_timeouts(options: &str) -> Vec<String> {
    let mut words = Vec::from_iter(options.split_whitespace().map(String::from));
    let Some(factor) = slowdown() else { return words };
    if !options.contains("--recall-timeout") {
        words.extend(["--recall-timeout", "5s"].map(String::from));
    }
    for at in 1..words.len() {
        if ["--recall-timeout", "--reconnect-window"].contains(&&*words[at - 1]) {
            words[at] = format!("{}s", words[at].trim_end_matches('s').parse::<u32>().unwrap() * factor);
        }
    }
    words
}

pub(crate) fn slowdown() -> Option<u32> {
    std::env::var("DEPUTY_TEST_SLOWDOWN").ok().map(|factor| factor.parse().unwrap())
}

/// SIGSTOP takes effect only as each thread next runs, so this waits for all. One that waits for a mount never stops.
pub(crate) fn stop(processes: &[Pid]) {
    processes.iter().for_each(|&process| kill_process(process, Signal::STOP).unwrap());
    let is_in =
        |task: &Path, state| fs::read_to_string(task.join("status")).is_ok_and(|it| it.contains(state));
    for process in processes.iter().map(|it| PathBuf::from(format!("/proc/{it}"))) {
        eventually("none of its threads runs", || {
            let mut threads = fs::read_dir(process.join("task")).unwrap().flatten();
            is_in(&process, "State:\tT") && !threads.any(|it| is_in(&it.path(), "State:\tR"))
        });
    }
}

/// A tmpfs over a directory, until it is dropped.
pub(crate) struct Cover(pub(crate) PathBuf);

impl Cover {
    pub(crate) fn new(dir: PathBuf, options: &str) -> Cover {
        Cover::of_type("tmpfs", dir, options)
    }

    pub(crate) fn of_type(kind: &str, dir: PathBuf, options: &str) -> Cover {
        fs::create_dir_all(&dir).unwrap();
        succeed(Command::new("mount").args(["-t", kind, "-o", options, "none"]).arg(&dir));
        Cover(dir)
    }
}

impl Drop for Cover {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// Where tests share a process, those with clusters run one at a time. A child of one test closes its copies of
/// another's descriptors as it starts, and would wait for that test's paused mount.
fn take_turn() {
    static TURN: Mutex<()> = Mutex::new(());
    thread_local! {
        static HELD: MutexGuard<'static, ()> = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    }
    HELD.with(|_| ());
}

/// The standard output of a command that must succeed.
#[track_caller]
pub(crate) fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?}: {}\n{out}{err}", output.status);
    out.into_owned()
}

/// Everything printed by a command that must fail, though not by a panic.
#[track_caller]
pub(crate) fn fail(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{command:?}: {}\n{printed}", output.status);
    printed
}

/// Runs a script in `dir`. Each of its commands must succeed.
#[track_caller]
pub(crate) fn bash(dir: &Path, script: &str) -> String {
    succeed(Command::new("bash").args(["-euo", "pipefail", "-c", script]).current_dir(dir))
}

pub(crate) fn syncfs(path: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(path)?)?)
}

/// `deputy loss MOUNTPOINT`
pub(crate) fn loss(mount: &Path) -> Command {
    let mut command = Command::new(DEPUTY);
    command.arg("loss").arg(mount);
    command
}

#[track_caller]
pub(crate) fn accept_loss(mount: &Path) -> String {
    succeed(loss(mount).arg("--accept"))
}

pub(crate) fn fsync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// The names in a directory, sorted.
#[track_caller]
pub(crate) fn list(dir: &Path) -> Vec<String> {
    let entries = fs::read_dir(dir).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[track_caller]
pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE * slowdown().unwrap_or(1);
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep(Duration::from_millis(20));
    }
}

/// Runs `body` while each of `threads` threads repeats `step`, which is given that thread's number.
pub(crate) fn under_load(threads: usize, step: impl Fn(usize) + Sync, body: impl FnOnce()) {
    thread::scope(|scope| {
        // A thread stops when its sender is dropped, which a panic in `body` does too.
        let start = |number| {
            let (leash, pulled) = mpsc::sync_channel::<()>(0);
            let step = &step;
            scope.spawn(move || {
                while pulled.try_recv() == Err(TryRecvError::Empty) {
                    step(number);
                }
            });
            leash
        };
        let _leashes: Vec<_> = (0..threads).map(start).collect();
        body();
    });
}
