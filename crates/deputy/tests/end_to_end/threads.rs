//! How many threads a program can have its mount start.

use std::fs;
use std::process::Command;
use std::time::Duration;

use deputy_local::Node;

use crate::harness::{DEPUTY, TestCluster, bash, eventually, succeed};
use crate::jobs::Job;

#[test]
fn stores_in_many_files_take_no_thread_each_while_the_servers_are_away_and_are_saved_later() {
    const STORE: &str = "
import mmap, os, resource, select
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
def mapped(name):
    with open(name, 'w+b') as file: return mmap.mmap(file.fileno(), file.truncate(1))
pages = [mapped(str(number)) for number in range(1500)]
for page in pages * 2: page[0] = ord('x')
print(flush=True)
while not select.select([0], [], [], 0.05)[0]: os.stat('0')";
    let cluster = TestCluster::up("--servers 1 --shards 1");
    let dirty_limit =
        || bash(&cluster.mount(0), "cat /sys/class/bdi/$(stat -c %Hd:%Ld .)-fuseblk/max_ratio_fine");
    let usual_limit = dirty_limit();
    let mut program = Job::start(Command::new("python3").args(["-c", STORE]).current_dir(cluster.mount(0)));
    program.line();
    cluster.pause(&[Node::Server(0)]);
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    eventually("the lease has ended", || cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls") > 0.0);
    // All drops begin together.
    let counts = (0..50).map(|_| {
        std::thread::sleep(Duration::from_millis(100));
        fs::read_dir(format!("/proc/{daemon}/task")).unwrap().count()
    });
    let most = counts.max().unwrap();
    cluster.resume(&[Node::Server(0)]);
    program.go_on();
    assert_eq!(program.end().0, Some(0));
    assert_eq!(bash(&cluster.mount(0), "sync -f .; cat *"), "x".repeat(1500));
    assert!(most < 1000, "{most} threads");
    eventually("the limit on dirty pages is what it was", || dirty_limit() == usual_limit);
}

#[test]
fn a_mount_whose_sys_is_read_only_limits_its_dirty_pages_all_the_same() {
    const STORE: &str = "
import mmap, os
def mapped(name):
    with open(name, 'w+b') as file: return mmap.mmap(file.fileno(), file.truncate(1))
def limit():
    device = os.stat('.').st_dev
    return int(open(f'/sys/class/bdi/{os.major(device)}:{os.minor(device)}-fuseblk/max_ratio_fine').read())
usual, pages = limit(), [mapped(str(number)) for number in range(300)]
for page in pages: page[0] = 1
assert limit() < usual";
    const CONTAINER: &str = r#"
mount -o remount,bind,ro /sys
mkdir mounted
"$0" mount --cluster "$1" mounted & daemon=$!
trap 'cd /; kill $daemon; wait' EXIT
until mountpoint -q mounted; do kill -0 $daemon; sleep 0.05; done
cd mounted
python3 -c "$2"
"#;
    let cluster = TestCluster::up("--servers 1 --shards 1");
    let mut unshare = Command::new("unshare");
    unshare.args(["--mount", "bash", "-euc", CONTAINER, DEPUTY]).arg(cluster.layout.cluster_file());
    succeed(unshare.arg(STORE).current_dir(cluster.scratch()));
}
