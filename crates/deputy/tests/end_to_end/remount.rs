//! What a mount passes on to the next one in its place.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deputy_local::{Condition, Node, Signal, mountpoint};
use rustix::mm::ProtFlags;

use crate::harness::{DEPUTY, TestCluster, accept_loss, bash, eventually, loss, succeed, syncfs, under_load};
use crate::jobs::Job;
use crate::loss::{assert_lost, assert_refused, assert_syncs_fail, cluster_with, without_store};
use crate::open_files::{Mapping, open_both_ways};

const MOUNT: Node = Node::Mount(0);

fn crash_with_unsaved_work(cluster: &TestCluster, mount: &Path) {
    without_store(cluster, || {
        fs::write(mount.join("p/part1"), "1").unwrap();
        cluster.kill(&[MOUNT]);
    });
}

fn start(cluster: &TestCluster, command: Command) {
    cluster.start(MOUNT, command);
    eventually("it is mounted", || cluster.log(MOUNT).contains("mounted path="));
}

fn mount_by_hand(cluster: &TestCluster, path: &Path) {
    let mut command = cluster.command("mount");
    command.arg(cluster.layout.root().join(path));
    start(cluster, command);
}

#[track_caller]
fn assert_follows_crash(cluster: &TestCluster, mount: &Path) {
    assert_refused(mount, "mkdir p/DONE");
    assert_syncs_fail(cluster, mount);
    assert!(accept_loss(mount).contains("ended without saving"));
    bash(mount, "touch p; sync -f .");
}

#[test]
fn a_crash_with_unsaved_work_is_a_loss_however_the_mount_is_started_again() {
    let cluster = cluster_with("mkdir p");
    let (root, mount) = (cluster.layout.root(), cluster.mount(0));
    let by_hand = |path: &'static str| || mount_by_hand(&cluster, path.as_ref());
    symlink("mnt0/", root.join("link")).unwrap();

    let as_systemd_does = || {
        let unit = include_str!("../../../../deploy/deputy-mount@.service");
        let line =
            unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/deputy ")).unwrap();
        start(
            &cluster,
            cluster.command(&line.replace("%f", mount.to_str().unwrap()).replace("$OPTIONS", "")),
        );
    };
    let after_umount = || {
        succeed(Command::new("umount").arg(&mount));
        mount_by_hand(&cluster, &mount);
    };
    let as_fstab_does = || {
        let helper = cluster.scratch().join("mount.deputy");
        symlink(DEPUTY, &helper).unwrap();
        let options = format!("logfile={}", cluster.scratch().join("log").display());
        succeed(Command::new(helper).arg(cluster.layout.cluster_file()).arg(&mount).args(["-o", &options]));
    };
    let ways: [&dyn Fn(); 8] = [
        &|| cluster.revive(),
        &by_hand("mnt0"),
        &by_hand("./mnt0//"),
        &by_hand("run/../mnt0"),
        &by_hand("link"),
        &as_systemd_does,
        &after_umount,
        &as_fstab_does,
    ];
    for restart in ways {
        crash_with_unsaved_work(&cluster, &mount);
        restart();
        assert_follows_crash(&cluster, &mount);
    }
    succeed(Command::new("umount").arg(&mount));
    assert!(!mountpoint::is_mounted(&mount).unwrap(), "no dead mount is left below");
}

#[test]
fn a_loss_follows_a_mount_point_whose_parent_is_renamed() {
    let cluster = cluster_with("mkdir p");
    let [old, new] = ["old", "new"].map(|parent| cluster.scratch().join(parent));
    fs::create_dir_all(old.join("mnt")).unwrap();
    cluster.signal(&[MOUNT], Signal::TERM, Condition::Dead);
    mount_by_hand(&cluster, &old.join("mnt"));
    crash_with_unsaved_work(&cluster, &old.join("mnt"));
    succeed(Command::new("umount").arg(old.join("mnt")));

    fs::rename(&old, &new).unwrap();
    mount_by_hand(&cluster, &new.join("mnt"));
    assert_follows_crash(&cluster, &new.join("mnt"));
    succeed(Command::new("umount").arg(new.join("mnt")));
}

#[test]
fn a_dead_mount_whose_record_cannot_be_found_is_a_loss() {
    let cluster = cluster_with("mkdir p");
    let (mount, record) = (cluster.mount(0), record_of(&cluster));
    crash_with_unsaved_work(&cluster, &mount);
    fs::remove_file(record).unwrap();
    cluster.revive();
    assert_follows_crash(&cluster, &mount);
}

#[test]
fn an_earlier_mounts_clean_record_does_not_pass_for_a_dead_mounts() {
    let cluster = cluster_with("mkdir p");
    let (mount, earlier) = (cluster.mount(0), record_of(&cluster));
    cluster.kill(&[MOUNT]);
    let clean = fs::read(&earlier).unwrap();
    cluster.revive();
    let record = record_of(&cluster);
    crash_with_unsaved_work(&cluster, &mount);
    fs::remove_file(record).unwrap();
    fs::write(earlier, clean).unwrap();
    cluster.revive();
    assert_follows_crash(&cluster, &mount);
}

/// Runs `script` in a mount namespace of its own. `start` mounts on `$dir`, and prints whether a sync works, or that it was
/// refused. `crash` kills that mount with a lock at stake, and `stop` ends it cleanly.
fn take_turns(script: &str) -> String {
    const TOOLS: &str = r#"
        umount -lca -t fuseblk.deputy,fuse.deputy || :
        mkdir mnt; dir=$PWD/mnt
        trap '[[ -z $(jobs -p) ]] || kill -9 $(jobs -p)' EXIT
        start() {
            : >log; "$0" mount --cluster "$cluster" "$dir" 2>log >&2 & daemon=$!
            until grep -q 'mounted path' log; do
                kill -0 $daemon 2>/dev/null || { grep -q 'could not be passed on' log; echo -n 'refused '; return; }
                sleep 0.05
            done
            if sync "$dir" 2>/dev/null; then echo -n 'clean '; else echo -n 'loss '; "$0" loss --accept "$dir" >&2; fi
        }
        crash() { { flock 9; kill -9 $daemon; wait $daemon || :; } 9<"$dir/f"; }
        stop() { kill $daemon; wait $daemon; }
        cluster=$1"#;
    let cluster = cluster_with("touch f");
    let mut command = Command::new("unshare");
    command.args(["--mount", "bash", "-ec", &format!("{TOOLS}\n{script}"), DEPUTY]);
    succeed(command.arg(cluster.layout.cluster_file()).current_dir(cluster.scratch()))
}

#[test]
fn a_mount_that_could_not_find_an_earlier_ones_record_or_lock_does_not_start() {
    let script = "
        mount -t ramfs none $dir; start; crash; umount $dir
        for state in /run/deputy-losses /run/deputy-mounts; do mount -t tmpfs none $state; start; umount $state; done
        start; stop";
    assert_eq!(take_turns(script), "clean refused refused loss ");
}

#[test]
fn a_mount_with_a_run_of_its_own_does_not_start_where_mounts_propagate() {
    let script = "
        mount -t tmpfs none /run; mount -t tmpfs --make-shared none $dir; start
        mkdir slave; mount --bind --make-slave $dir slave; dir=$PWD/slave; start";
    assert_eq!(take_turns(script), "refused refused ");
}

#[test]
fn mounts_with_a_run_of_their_own_pass_losses_on_where_no_other_mount_can_come() {
    let script = "mount -t tmpfs none /run; mount -t tmpfs none $dir; start; crash; start; crash; umount $dir; start; stop";
    assert_eq!(take_turns(script), "clean loss loss ");
}

#[test]
fn a_crash_with_nothing_at_stake_is_no_loss_though_the_dead_mount_was_unmounted() {
    let script = "start; kill -9 $daemon; wait $daemon || :; umount $dir; start; stop";
    assert_eq!(take_turns(script), "clean clean ");
}

fn record_of(cluster: &TestCluster) -> std::path::PathBuf {
    let daemon = cluster.layout.process(MOUNT).pid().unwrap().unwrap();
    let files = fs::read_dir(format!("/proc/{daemon}/fd")).unwrap().flat_map(|fd| fs::read_link(fd?.path()));
    files.into_iter().find(|file| file.starts_with("/run/deputy-losses")).unwrap()
}

#[test]
fn a_crash_with_nothing_at_stake_is_no_loss() {
    let cluster = cluster_with("mkdir p");
    let mount = cluster.mount(0);
    let restart = || {
        cluster.kill(&[MOUNT]);
        let said = String::from_utf8(cluster.up_command().output().unwrap().stderr).unwrap();
        assert!(!said.contains("loss") && !said.contains("without saving"), "{said}");
        succeed(&mut loss(&mount));
    };
    // Not even a moment after the sync, nor with files open that can't be mapped for writing.
    for round in 0..5 {
        bash(&mount, &format!("echo {round} >p/f; flock p/f cat <>p/f"));
        let _open = (File::open(mount.join("p/f")).unwrap(), File::create(mount.join("p/g")).unwrap());
        syncfs(&mount).unwrap();
        restart();
    }
    fs::write(mount.join("p/unsynced"), "saved all the same").unwrap();
    eventually("it is saved", || cluster.metric(MOUNT, "deputy_mount_unsaved_records") == 0.0);
    restart();
}

/// What `hold` returns is kept while the mount ends.
fn assert_ending_is_a_loss<T>(hold: impl Fn(&Path) -> T) {
    let cluster = cluster_with("mkdir p; head -c 8192 /dev/zero >p/f");
    let mount = cluster.mount(0);
    for signal in [Signal::KILL, Signal::TERM] {
        let _held = hold(&mount.join("p/f"));
        cluster.signal(&[MOUNT], signal, Condition::Dead);
        cluster.revive();
        assert_follows_crash(&cluster, &mount);
    }
}

#[test]
fn a_mount_that_ends_under_a_writable_mapping_leaves_a_loss() {
    assert_ending_is_a_loss(|path| {
        let file = open_both_ways(path);
        let mapping = Mapping::new(&file, ProtFlags::WRITE).unwrap();
        rustix::fs::syncfs(file).unwrap();
        mapping.store(0, 1);
        mapping
    });
}

#[test]
fn a_mount_that_ends_under_a_lock_leaves_a_loss() {
    assert_ending_is_a_loss(|path| {
        let file = File::open(path).unwrap();
        file.lock().unwrap();
        file
    });
}

#[test]
fn a_mount_that_is_still_saving_after_a_lazy_umount_leaves_a_loss() {
    let cluster = cluster_with("mkdir p");
    let mount = cluster.mount(0);
    without_store(&cluster, || {
        let _keeps_it_alive = File::open(&mount).unwrap();
        fs::write(mount.join("p/part1"), "1").unwrap();
        succeed(Command::new("umount").arg("--lazy").arg(&mount));
        let (mut command, successor) = (cluster.command("mount"), Node::Mount(2));
        command.arg(&mount);
        cluster.start(successor, command);
        eventually("it is mounted", || cluster.log(successor).contains("mounted path="));
        assert_lost(syncfs(&mount));
        cluster.kill(&[MOUNT]);
    });
}

#[test]
fn a_mount_that_has_been_replaced_after_a_lazy_umount_answers_no_change_before_it_is_saved() {
    let cluster = cluster_with("touch f");
    let (mount, answered) = (cluster.mount(0), cluster.scratch().join("answered"));
    let script = "exec 3>>$0/f; echo; read; printf data >&3; : >$1; echo; read";
    let mut writer = Job::start(Command::new("bash").args(["-ec", script]).args([&mount, &answered]));
    writer.line();
    succeed(Command::new("umount").arg("--lazy").arg(&mount));
    let (mut command, successor) = (cluster.command("mount"), Node::Mount(2));
    command.arg(&mount);
    cluster.start(successor, command);
    eventually("it is mounted", || cluster.log(successor).contains("mounted"));
    without_store(&cluster, || {
        writer.go_on();
        eventually("it is written", || cluster.metric(MOUNT, "deputy_mount_unsaved_bytes") > 0.0);
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!answered.exists(), "it was answered, though nothing can be saved");
    });
    writer.line();
    assert_eq!(fs::read_to_string(mount.join("f")).unwrap(), "data");
}

#[test]
fn an_unpacking_whose_mount_is_replaced_meanwhile_ends_only_once_it_is_saved() {
    let cluster = crate::others_work::cluster();
    let (mount, daemon) = (cluster.mount(0), cluster.layout.process(MOUNT).pid().unwrap().unwrap());
    bash(&cluster.scratch(), "touch empty late; tar -cf first.tar empty; tar -cf last.tar late");
    let script = r#"exec 3<$1; (head -c 512 first.tar; echo >&4; read; cat last.tar) | "$0" unpack - $1/dir"#;
    let mut command = Command::new("bash");
    command.args(["-ec", &format!("exec 4>&1; {script}; echo; read"), DEPUTY]).arg(&mount);
    let mut unpacker = Job::start(command.current_dir(cluster.scratch()));
    unpacker.line();
    eventually("the command has begun", || {
        bash("/proc".as_ref(), &format!("cat {daemon}/task/*/comm || :")).contains("progress")
    });
    succeed(Command::new("umount").arg("--lazy").arg(&mount));
    let (mut command, successor) = (cluster.command("mount"), Node::Mount(2));
    command.arg(&mount);
    cluster.start(successor, command);
    eventually("it is mounted", || cluster.log(successor).contains("mounted path="));
    unpacker.go_on();
    unpacker.line();
    cluster.kill(&[MOUNT]);
    assert!(cluster.mount(1).join("dir/late").exists());
}

#[test]
fn no_sync_reaches_the_bare_mount_point_while_a_dead_mount_is_replaced() {
    let cluster = cluster_with("mkdir p");
    let mount = cluster.mount(0);
    crash_with_unsaved_work(&cluster, &mount);
    let successes = AtomicUsize::new(0);
    let sync = |_| _ = successes.fetch_add(syncfs(&mount).is_ok().into(), Relaxed);
    under_load(2, sync, || {
        for _ in 0..4 {
            cluster.revive();
            // It leaves with the loss that it has inherited.
            cluster.signal(&[MOUNT], Signal::TERM, Condition::Dead);
            cluster.revive();
            cluster.kill(&[MOUNT]);
            mount_by_hand(&cluster, &mount);
            cluster.kill(&[MOUNT]);
        }
    });
    assert_eq!(successes.into_inner(), 0);
}

#[test]
fn a_synchronous_mount_that_crashes_with_a_killed_calls_change_unsaved_passes_a_loss_on() {
    let cluster = TestCluster::up_uploading_all("--mounts 1 --shards 1 --sync");
    let mount = cluster.mount(0);
    bash(&mount, "mkdir p; touch p/part1");
    without_store(&cluster, || {
        let mut writer =
            Command::new("sh").args(["-c", "echo 1 1<>p/part1"]).current_dir(&mount).spawn().unwrap();
        eventually("its upload fails", || cluster.metric(MOUNT, "deputy_mount_store_retries_total") > 0.0);
        writer.kill().unwrap();
        writer.wait().unwrap();
        assert_eq!(fs::read(mount.join("p/part1")).unwrap(), b"1\n");
        cluster.kill(&[MOUNT]);
    });
    cluster.revive();
    assert_follows_crash(&cluster, &mount);
}
