//! While one program on a mount waits for the store, others there look at what is saved.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

use deputy_local::Node::{self, Mount, Server};
use rustix::io::Errno;
use rustix::mm::ProtFlags;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::harness::{Cover, DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, succeed};
use crate::kernel::is_waiting;
use crate::loss::without_store;
use crate::open_files::Mapping;
use crate::permissions::as_user;
use crate::posix::open_cluster;

/// Whether the thread sleeps in a function of the kernel's that has one of `words` in its name.
pub(crate) fn sleeps_in(thread: Pid, words: &[&str]) -> bool {
    let place = fs::read_to_string(format!("/proc/self/task/{}/wchan", thread.as_raw_pid())).unwrap();
    words.iter().any(|word| place.contains(word))
}

/// It loads from a mapping of `path`. A `read` would keep no page locked.
fn start_loader(path: &Path) -> std::process::Child {
    let script =
        "import mmap, sys; file = open(sys.argv[1]); mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)[0]";
    Command::new("python3").args(["-c", script]).arg(path).spawn().unwrap()
}

/// A copy of each descriptor that the process has of `/dev/fuse`.
pub(crate) fn devices_of(pid: i32) -> Vec<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(pid).unwrap(), PidfdFlags::empty()).unwrap();
    let all = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let devices = all.filter(|it| fs::read_link(it.path()).is_ok_and(|to| to == Path::new("/dev/fuse")));
    let numbers = devices.map(|it| it.file_name().to_str().unwrap().parse().unwrap());
    numbers.map(|number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).unwrap()).collect()
}

/// On older kernels the daemon's thread can't die until the read ends, and keeps the connection open. Only the guardian ends
/// that. Linux 7.3 lets the thread die, so the test keeps the connection open too.
#[test]
fn a_mount_that_is_killed_while_it_drops_a_page_that_is_being_read_lets_its_programs_go() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    bash(&there, "head -c 100K /dev/urandom > f; sync -f .");
    let daemon = cluster.layout.process(Mount(0)).pid().unwrap().unwrap();
    let start = |program| Command::new(program).arg(here.join("f")).stdout(Stdio::null()).spawn().unwrap();
    let waits_for_a_page = |pid| ["folio", "page"].iter().any(|word| is_waiting(pid, word));
    without_store(&cluster, || {
        let reader = start_loader(&here.join("f"));
        eventually("the read waits", || cluster.metric(Mount(0), "deputy_mount_store_retries_total") > 0.0);
        // At a new size or mtime, the next lookup would wait for the page by itself.
        bash(&there, "chmod 600 f");
        let looker = start("stat");
        eventually("the daemon waits for the page", || waits_for_a_page(daemon));
        let devices = devices_of(daemon);
        assert!(!devices.is_empty());
        cluster.kill(&[Mount(0)]);
        for mut program in [reader, looker] {
            eventually("the program ends", || program.try_wait().unwrap().is_some());
            assert!(!program.wait().unwrap().success());
        }
    });
}

#[test]
fn a_page_fault_that_waits_for_the_store_holds_up_no_directory() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    bash(&there, "mkdir lib; echo old > lib/saved; head -c 100K /dev/urandom > program; sync -f .");
    // Rights to cache come only once the writer has been idle.
    for _ in 0..2 {
        thread::sleep(Duration::from_secs(3));
        bash(&here, "ls lib");
    }
    let (program, (sender, id)) = (File::open(here.join("program")).unwrap(), channel());
    thread::scope(|scope| {
        let has_answered = without_store(&cluster, || {
            scope.spawn(|| {
                let mapping = Mapping::new(&program, ProtFlags::READ).unwrap();
                sender.send(rustix::thread::gettid()).unwrap();
                assert!(!here.join("lib/absent").exists());
                std::hint::black_box(mapping.bytes()[0])
            });
            let id = id.recv().unwrap();
            eventually("the fault waits", || sleeps_in(id, &["folio", "page"]));
            fs::create_dir(there.join("lib/new")).unwrap();
            let (answer, answered) = channel();
            let saved = here.join("lib/saved");
            scope.spawn(move || answer.send(fs::metadata(saved).unwrap().len()).is_ok());
            answered.recv_timeout(Duration::from_secs(60)) == Ok(4)
        });
        assert!(has_answered);
    });
}

/// Whether lookups of saved files in `d` end within `patience`, while each of `changes` waits there for an unsaved name.
fn lookups_pass(changes: &[fn(&Path) -> io::Result<()>], patience: Duration) -> bool {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    bash(&there, "mkdir d; ln -s d link; touch d/old{0..99}; sync -f .");
    thread::scope(|scope| {
        without_store(&cluster, || {
            bash(&there, "for k in {0..3}; do echo pending > d/new$k; done");
            changes.iter().for_each(|change| drop(scope.spawn(|| change(&here).unwrap())));
            // A change may still be waiting for something on its path, without the lock. So there are many tries, which need all of that too.
            (0..100).all(|number| {
                eventually("the changes wait", || {
                    cluster.metric(Mount(0), "deputy_mount_waiting_calls") > 0.0
                });
                let ((answer, answered), saved) = (channel(), here.join(format!("link/old{number}")));
                scope.spawn(move || answer.send(fs::metadata(saved).unwrap()).is_ok());
                answered.recv_timeout(patience).inspect_err(|_| print_waiting_calls()).is_ok()
            })
        })
    })
}

/// The kernel's stack of each of this test's threads that is in a call on a mount.
fn print_waiting_calls() {
    let threads = fs::read_dir("/proc/self/task").unwrap().flatten();
    let stacks = threads.filter_map(|it| fs::read_to_string(it.path().join("stack")).ok());
    stacks.filter(|it| it.contains("fuse") || it.contains("lookup")).for_each(|it| eprintln!("{it}"));
}

#[test]
fn a_change_that_waits_for_the_store_holds_up_no_lookup_of_a_saved_file() {
    let changes: [fn(&Path) -> io::Result<()>; 4] = [
        |top| fs::remove_file(top.join("d/new0")),
        |top| fs::rename(top.join("d/new1"), top.join("d/moved")),
        |top| fs::write(top.join("d/new2"), ""),
        |top| fs::create_dir(top.join("d/new3")).or_else(|_| fs::metadata(top.join("d/new3")).map(drop)),
    ];
    assert!(lookups_pass(&changes, Duration::from_secs(60)));
}

/// The mount can't tell from the path that the call ends in `d`.
#[test]
#[should_panic(expected = "known issue: a change that waits keeps its directory's lock")]
fn nor_does_a_removal_through_a_symbolic_link() {
    let was_in_time = lookups_pass(&[|top| fs::remove_file(top.join("link/new0"))], Duration::from_secs(10));
    assert!(was_in_time, "known issue: a change that waits keeps its directory's lock");
}

/// A wait would tell it that another mount has made that name.
#[test]
fn a_user_who_may_not_search_a_directory_waits_for_no_name_in_it() {
    let cluster = open_cluster(&format!("--mounts 2 --small-write-bytes 0 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    bash(&there, "mkdir -m 750 plain; mkdir -m 755 acl; setfacl -m u:1234:- acl; sync -f .");
    let answers = thread::scope(|scope| {
        without_store(&cluster, || {
            bash(&there, "echo pending | tee {plain,acl}/secret");
            ["plain/secret", "acl/secret"].map(|name| {
                let ((answer, answered), path) = (channel(), here.join(name));
                scope.spawn(move || answer.send(as_user(|| rustix::fs::unlink(&path))).is_ok());
                answered.recv_timeout(Duration::from_secs(60))
            })
        })
    });
    assert_eq!(answers, [Ok(Err(Errno::ACCESS)); 2]);
}

/// Whether a `stat` of `f` ends within `patience`, after a fault on it has begun to wait for the store, and `change` has run on that mount.
fn stat_passes_a_read(kills_reader: bool, (mount, change): (u32, &str), patience: Duration) -> bool {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    bash(&cluster.mount(1), "head -c 100K /dev/urandom > f; sync -f .");
    let (path, (answer, answered)) = (cluster.mount(0).join("f"), channel());
    thread::scope(|scope| {
        let (mut reader, was_in_time) = without_store(&cluster, || {
            let mut reader = start_loader(&path);
            eventually("the read waits", || {
                cluster.metric(Mount(0), "deputy_mount_store_retries_total") > 0.0
            });
            if kills_reader {
                reader.kill().unwrap();
            }
            scope.spawn(|| {
                bash(&cluster.mount(mount), change);
                answer.send(fs::metadata(&path).unwrap()).is_ok()
            });
            (reader, answered.recv_timeout(patience).is_ok())
        });
        assert_eq!(reader.wait().unwrap().success(), !kills_reader);
        was_in_time
    })
}

#[test]
fn the_read_ahead_of_a_program_that_has_gone_holds_up_no_stat() {
    for change in [(1, "chmod 600 f"), (1, "touch f"), (0, "echo line >> f")] {
        assert!(stat_passes_a_read(true, change, Duration::from_secs(60)), "{change:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: a stat waits behind a read")]
fn a_page_that_a_program_waits_for_holds_up_no_stat() {
    let was_in_time = stat_passes_a_read(false, (1, "chmod 600 f"), Duration::from_secs(15));
    assert!(was_in_time, "known issue: a stat waits behind a read");
}

/// Starts a cluster in which these `nodes` reach the store through a mount of their own, which is returned.
fn with_a_route_for(nodes: &[Node], options: &str) -> (TestCluster, Cover) {
    let cluster = TestCluster::up_uploading_all(&format!(
        "--shards 1 --recall-timeout 60s --store-lease 1h --no-start {options}"
    ));
    let root = cluster.layout.root();
    bash(
        root,
        "mkdir -p nodes/store; ln -s ../credentials nodes; mount --bind --make-private store nodes/store",
    );
    let route = Cover(root.join("nodes/store"));
    for &node in nodes {
        cluster.description().save(&cluster.layout.own_cluster_file(node)).unwrap();
    }
    cluster.revive();
    (cluster, route)
}

/// Server 0 and mount 1 get the directory that `cut` puts over their store.
fn assert_the_leader_makes_way(cut: impl FnOnce(&Path) -> Cover) {
    let (cluster, route) = with_a_route_for(&[Server(0), Mount(1)], "--mounts 2");
    let root = cluster.layout.root();
    let is_led_by_0 = || cluster.status()["shards"][0]["leader"] == 0;
    bash(root, "mkdir mnt0/{a,b}; sync -f mnt0");
    eventually("server 0 leads", is_led_by_0);
    let cut = cut(&route.0);
    bash(root, "echo data >mnt1/a/f");
    let file = cluster.mount(0).join("a/f");
    let reader = thread::spawn(|| fs::read_to_string(file));
    eventually("the reader has its answer", || {
        bash(root, "touch mnt0/b/other-work; sync -f mnt0");
        reader.is_finished()
    });
    assert_eq!(reader.join().unwrap().unwrap(), "data\n");
    assert!(cluster.metric(Mount(1), "deputy_mount_store_retries_total") > 0.0);
    drop(cut);
    eventually("server 0 leads again", is_led_by_0);
}

#[test]
fn a_leader_that_has_lost_the_store_along_with_a_writer_makes_way_for_one_that_can_relay() {
    assert_the_leader_makes_way(|store| Cover::new(store.to_owned(), "ro"));
}

#[test]
fn a_leader_that_can_only_read_the_store_makes_way_for_one_that_can_relay() {
    assert_the_leader_makes_way(|store| {
        succeed(Command::new("mount").args(["--bind", "-o", "ro"]).args([store, store]));
        assert!(fs::read_dir(store).unwrap().next().is_some() && fs::create_dir(store.join("new")).is_err());
        Cover(store.to_owned())
    });
}

/// Whether a new job saves a file within `patience`. It must do so after `heal`.
pub(crate) fn does_a_new_job_save_before(
    cluster: &TestCluster,
    patience: Duration,
    heal: impl FnOnce(),
) -> bool {
    let (mut job, (done, ended)) = (Command::new(DEPUTY), channel());
    job.arg("run").arg(cluster.mount(0)).args(["--", "sh", "-c", "echo saved >new && sync new"]);
    thread::spawn(move || done.send(job.status().unwrap().success()));
    let early = ended.recv_timeout(patience).ok();
    heal();
    assert!(early.unwrap_or_else(|| ended.recv().unwrap()));
    early.is_some()
}

#[test]
#[should_panic(expected = "known issue: no server can find its token")]
fn a_new_mount_saves_to_a_directory_that_only_the_servers_have_lost() {
    let (cluster, route) = with_a_route_for(&[Server(0)], "--mounts 1 --servers 1 --replicas 1");
    bash(&cluster.mount(0), "echo saved >early; sync -f .");
    let cut = Cover::new(route.0.clone(), "ro");
    bash(&cluster.mount(0), "echo saved >old; sync -f .");
    let has_saved = does_a_new_job_save_before(&cluster, Duration::from_secs(10), || drop(cut));
    assert!(has_saved, "known issue: no server can find its token");
}
