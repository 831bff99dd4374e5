//! `deputy up` and `deputy down`, as scripts use them.

use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use deputy_local::{Condition, Node, Signal, mountpoint};

use crate::harness::{DEPUTY, TestCluster, accept_loss, bash, eventually, fail, list, succeed, syncfs};
use crate::loss::without_store;

fn down(cluster: &TestCluster) {
    succeed(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()));
}

fn pid(cluster: &TestCluster, node: Node) -> Option<i32> {
    cluster.layout.process(node).pid().unwrap()
}

/// Where the kernel counts the attachments of the loop device under a mount, and that count now.
fn loop_device(cluster: &TestCluster, k: u32) -> Option<(String, String)> {
    let source = bash("/".as_ref(), &format!("findmnt -no SOURCE '{}'", cluster.mount(k).display()));
    let counter = format!("/sys/block/{}/diskseq", source.trim().strip_prefix("/dev/")?);
    Some((counter.clone(), fs::read_to_string(counter).unwrap()))
}

#[test]
fn the_version_names_the_commit() {
    let version = succeed(std::process::Command::new(crate::harness::DEPUTY).arg("--version"));
    let mut git = std::process::Command::new("git");
    let head = git.args(["rev-parse", "--short=7", "HEAD"]).output().unwrap();
    let commit = String::from_utf8(head.stdout).unwrap();
    let commit = if head.status.success() { commit.trim() } else { "commit unknown" };
    assert!(version.trim_end().ends_with(&format!("({commit})")), "{version}");
}

#[test]
fn nodes_that_log_only_errors_serve_until_they_are_stopped() {
    let cluster = TestCluster::empty();
    succeed(cluster.up_command().args(["--mounts", "2"]).env("DEPUTY_LOG", "error"));
    bash(&cluster.mount(0), "echo saved >f; sync -f .");
    assert_eq!(fs::read_to_string(cluster.mount(1).join("f")).unwrap(), "saved\n");
    assert!(!cluster.log(Node::Server(0)).contains("INFO"));
    down(&cluster);
}

#[test]
fn down_saves_what_is_pending_and_up_brings_it_back_with_the_same_settings() {
    let cluster = TestCluster::up("--servers 5 --shards 3 --mounts 2 --rtt-us 300");
    let description = fs::read(cluster.layout.cluster_file()).unwrap();
    let nodes = cluster.layout.started_nodes();
    assert_eq!(nodes.len(), 7);
    fs::write(cluster.mount(1).join("unsynced"), "kept").unwrap();

    down(&cluster);
    down(&cluster);
    assert!(nodes.iter().all(|&node| pid(&cluster, node).is_none()));
    assert!(list(&cluster.mount(1)).is_empty());

    let output = cluster.up_command().args(["--shards", "1"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("keeps its earlier settings"));
    assert_eq!(cluster.layout.started_nodes(), nodes);
    assert_eq!(fs::read(cluster.layout.cluster_file()).unwrap(), description);
    assert_eq!(fs::read_to_string(cluster.mount(0).join("unsynced")).unwrap(), "kept");
}

#[test]
fn up_restarts_the_dead_and_leaves_a_paused_mount_alone() {
    let cluster = TestCluster::up("--mounts 3");
    fs::write(cluster.mount(1).join("file"), "saved").unwrap();
    syncfs(&cluster.mount(1)).unwrap();
    let _keeps_it_busy = fs::File::open(cluster.mount(2)).unwrap();
    let nodes = cluster.layout.started_nodes();
    let before: Vec<_> = nodes.iter().map(|&node| pid(&cluster, node)).collect();

    cluster.pause(&[Node::Mount(1)]);
    // No waiting between the signal and `up`, as in a script.
    bash(cluster.layout.root(), "kill -9 $(cat run/server-1.pid run/mount-2.pid)");
    cluster.revive();

    for (&node, before) in nodes.iter().zip(before) {
        let now = pid(&cluster, node);
        assert!(now.is_some());
        assert_eq!(now != before, [Node::Server(1), Node::Mount(2)].contains(&node), "{node}");
    }
    assert_eq!(cluster.layout.process(Node::Mount(1)).condition().unwrap(), Condition::Paused);
    cluster.resume(&[Node::Mount(1)]);
    assert_eq!(fs::read_to_string(cluster.mount(2).join("file")).unwrap(), "saved");
    syncfs(&cluster.mount(1)).unwrap();
}

#[test]
fn down_leaves_nothing_of_paused_or_dead_nodes() {
    let cluster = TestCluster::up("--mounts 3");
    let nodes = cluster.layout.started_nodes();
    let devices: Vec<_> = (0..3).filter_map(|k| loop_device(&cluster, k)).collect();
    cluster.pause(&[Node::Server(0), Node::Mount(0)]);
    cluster.kill(&[Node::Server(1), Node::Mount(1)]);
    let pids: Vec<_> = nodes.iter().filter_map(|&node| pid(&cluster, node)).collect();

    down(&cluster);
    for pid in pids {
        let files = fs::read_dir(format!("/proc/{pid}/fd"));
        assert!(files.map_or(true, |mut files| files.next().is_none()), "process {pid} lives");
    }
    assert!((0..3).all(|k| !mountpoint::is_mounted(&cluster.mount(k)).unwrap()));
    for (sequence, before) in devices {
        eventually("the loop device is free", || fs::read_to_string(&sequence).unwrap() != before);
    }
}

#[test]
fn down_stops_everything_and_fails_if_a_mount_gives_up_on_its_work() {
    let cluster = TestCluster::up_uploading_all("--shards 1");
    cluster.signal(&[Node::Mount(0)], Signal::TERM, Condition::Dead);
    let mut mount = cluster.command("mount --save-timeout 1s");
    mount.arg(cluster.mount(0));
    cluster.start(Node::Mount(0), mount);
    eventually("it is mounted", || cluster.log(Node::Mount(0)).contains("mounted path"));
    bash(&cluster.mount(0), "mkdir p; sync -f .");
    let said = without_store(&cluster, || {
        fs::write(cluster.mount(0).join("p/file"), "unsaved").unwrap();
        fail(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()).args(["--timeout", "100s"]))
    });
    assert!(said.contains("were lost on mount-0"), "{said}");
    assert!(cluster.layout.started_nodes().is_empty() && !mountpoint::is_mounted(&cluster.mount(0)).unwrap());

    // The next mount leaves that loss behind too, until it is accepted.
    cluster.revive();
    let said = fail(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()));
    assert!(said.contains("were lost on mount-0"), "{said}");
    cluster.revive();
    accept_loss(&cluster.mount(0));
    down(&cluster);
}

#[test]
fn a_down_that_follows_an_interrupted_one_tells_of_the_loss() {
    let cluster = TestCluster::up_uploading_all("--shards 1");
    bash(&cluster.mount(0), "mkdir p; sync -f .");
    let mut command = Command::new(DEPUTY);
    command.arg("down").arg(cluster.layout.root()).args(["--timeout", "1000s"]);
    let said = without_store(&cluster, || {
        fs::write(cluster.mount(0).join("p/file"), "unsaved").unwrap();
        // `down` wakes a mount once it has told that to stop.
        cluster.pause(&[Node::Mount(0)]);
        let (mut first, mount) = (command.spawn().unwrap(), cluster.layout.process(Node::Mount(0)));
        eventually("the mount is stopping", || mount.condition().unwrap() != Condition::Paused);
        first.kill().unwrap();
        assert_eq!(first.wait().unwrap().code(), None);
        cluster.kill(&[Node::Mount(0)]);
        fail(&mut command)
    });
    assert!(said.contains("were lost on mount-0"), "{said}");
    down(&cluster);
}

#[test]
fn up_does_not_succeed_while_a_live_mount_has_left_its_mount_point() {
    let cluster = TestCluster::up("--shards 1");
    let inside = fs::File::open(cluster.mount(0)).unwrap();
    bash(cluster.layout.root(), "umount --lazy mnt0");
    let said = fail(Command::new(DEPUTY).arg("up").arg(cluster.layout.root()).args(["--timeout", "1s"]));
    assert!(said.contains("mount-0 has not mounted"), "{said}");
    drop(inside);
    cluster.revive();
    assert!(mountpoint::is_mounted(&cluster.mount(0)).unwrap());
}

#[test]
fn a_mount_under_nohup_goes_on_ignoring_a_hang_up() {
    let cluster = TestCluster::up("--shards 1 --no-start");
    succeed(Command::new("nohup").arg(DEPUTY).args(cluster.up_command().get_args()));
    let daemon = pid(&cluster, Node::Mount(0)).unwrap();
    let script =
        format!("grep '^SigIgn:.*[13579bdf]$' /proc/{daemon}/status; kill -HUP {daemon}; mkdir p; sync p");
    bash(&cluster.mount(0), &script);
    assert!(mountpoint::is_mounted(&cluster.mount(0)).unwrap());
}

#[test]
fn a_first_up_that_stopped_halfway_is_finished_by_the_next() {
    let cluster = TestCluster::empty();
    fs::write(cluster.layout.disk(1), "in the way").unwrap();
    fail(&mut cluster.up_command());
    assert!(cluster.layout.disk(0).join("identity").exists());
    fs::remove_file(cluster.layout.disk(1)).unwrap();
    cluster.revive();
    bash(&cluster.mount(0), "echo saved >file; sync -f .");
}

#[test]
fn a_mount_that_is_terminated_or_unmounted_saves_first() {
    let cluster = TestCluster::up("--mounts 3");
    bash(&cluster.mount(0), "mkdir first; echo terminated >first/file");
    cluster.signal(&[Node::Mount(0)], Signal::TERM, Condition::Dead);
    bash(&cluster.mount(1), "mkdir second; echo unmounted >second/file");
    succeed(Command::new("umount").arg(cluster.mount(1)));
    cluster.signal(&[Node::Mount(1)], Signal::CONT, Condition::Dead);

    assert!((0..2).all(|k| !mountpoint::is_mounted(&cluster.mount(k)).unwrap()));
    assert_eq!(bash(&cluster.mount(2), "cat first/file second/file"), "terminated\nunmounted\n");
}

#[test]
fn a_mount_that_ends_during_a_short_outage_leaves_a_shared_directory_its_true_times() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let dirs = crate::coherence::shared_directory(&cluster);
    let links = |k: usize| rustix::fs::stat(&dirs[k]).unwrap().st_nlink;
    let mut made = 0;
    eventually("both mounts write names there", || {
        for dir in dirs.iter().rev() {
            made += 1;
            fs::create_dir(dir.join(made.to_string())).unwrap();
            fs::File::open(dir.join(made.to_string())).unwrap().sync_all().unwrap();
        }
        made >= 10 && links(0) == 1
    });
    cluster.kill(&cluster.servers());
    cluster.layout.process(Node::Mount(0)).signal(Signal::TERM).unwrap();
    // Longer than a sync and a goodbye wait for anything but unsaved work.
    std::thread::sleep(std::time::Duration::from_secs(8));
    for (id, server) in cluster.servers().into_iter().enumerate() {
        let mut command = cluster.command(&format!("server --id {id}"));
        command.arg("--data").arg(cluster.layout.disk(id as u32));
        cluster.start(server, command);
    }
    eventually("the true link count is back", || links(1) == made + 2);
}

#[test]
fn up_holds_none_of_its_callers_pipes_and_copes_with_blanks_in_a_path() {
    let cluster = TestCluster::empty();
    let script = format!(
        "trap \"'{DEPUTY}' down 'my cluster'\" EXIT
         '{DEPUTY}' up 'my cluster' --servers 1 5>&1 2>&1 | cat
         echo hello >'my cluster/mnt0/file'"
    );
    assert!(bash(cluster.layout.root(), &script).ends_with("my cluster/mnt0\n"));
    assert!(!mountpoint::is_mounted(&cluster.layout.root().join("my cluster/mnt0")).unwrap());
}

#[test]
fn up_tells_why_a_node_would_not_start() {
    let cluster = TestCluster::up("--no-start --mounts 0");

    let address = cluster.description().servers[1].address.to_string();
    let _squatter = std::net::TcpListener::bind(&address).unwrap();
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("server-1 ended") && complaint.contains(&address), "{complaint}");
}

/// Only there do `umount` and a file's last `close` wait for the daemon.
#[test]
fn with_a_loop_device_a_mount_is_of_type_fuseblk_whether_or_not_it_hears_syncfs() {
    let cluster = TestCluster::up("--shards 1");
    assert_eq!(
        succeed(Command::new("findmnt").args(["-no", "FSTYPE"]).arg(cluster.mount(0))),
        "fuseblk.deputy\n"
    );
}

#[test]
fn without_a_loop_device_a_mount_either_hears_of_syncfs_or_says_that_it_runs_synchronously() {
    let cluster = TestCluster::empty();
    let script = format!(
        "trap \"'{DEPUTY}' down .\" EXIT
         mount --bind /dev/null /dev/loop-control
         '{DEPUTY}' up . 2>&1
         echo saved >mnt0/file; sync -f mnt0; kill -9 $(cat run/mount-0.pid)
         '{DEPUTY}' up . >/dev/null 2>&1; cat mnt0/file"
    );
    let printed = succeed(
        Command::new("unshare").args(["--mount", "bash", "-ec", &script]).current_dir(cluster.layout.root()),
    );
    assert!(printed.ends_with("saved\n"), "{printed}");
    assert_eq!(
        printed.contains("so it runs synchronously"),
        cluster.log(Node::Mount(0)).contains("synchronous=true")
    );
}

#[test]
fn updatedb_is_told_once_to_skip_the_type_that_a_mount_has() {
    let cluster = TestCluster::up("--mounts 1 --servers 1");
    let spare = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/spare-updatedb");
    let script = format!(
        r#"'{spare}' settings; echo 'PRUNEFS="nfs"' >settings; '{spare}' settings; '{spare}' settings
        . ./settings; printf '%s\n' $PRUNEFS | grep -cxF -e nfs -e "$(findmnt -no FSTYPE mnt0)""#
    );
    assert_eq!(bash(cluster.layout.root(), &script), "2\n");
}

/// A mount exits right afterwards, and `down` goes by what it has recorded of its last loss.
#[test]
fn a_client_has_shut_down_only_when_its_last_notice_is_handled() {
    let cluster = TestCluster::up("--no-start");
    let description = cluster.description();
    let credentials =
        deputy_net::Credentials::load(&description.client_credentials(), description.identity()).unwrap();
    let addresses = description.servers.iter().map(|it| (it.id, it.address.to_string()));
    let dialer = deputy_net::Dialer::new(&credentials, addresses.collect(), Duration::ZERO).unwrap();
    let packs = deputy_packs::Packs::new(deputy_store::Store::open(&description).unwrap(), 0);
    let config = deputy_client::Config::new(1, Vec::from_iter(description.server_ids()), "leaver".into());
    let (sender, handled) = mpsc::channel();
    let slowly = move |_| {
        thread::sleep(Duration::from_millis(200));
        let _ = sender.send(());
    };
    let driver = deputy_driver::Driver::start(config, dialer, packs, slowly, drop).unwrap();
    driver.inherit_loss();
    assert!(driver.shut_down(Duration::from_secs(600)));
    assert!(handled.try_recv().is_ok());
}
