//! Mounts of a subdirectory.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use deputy_local::{Condition, Node, Signal, mountpoint};

use crate::harness::{DEPUTY, TestCluster, bash, eventually, fail, list, loss, succeed, syncfs};
use crate::loss::{assert_lost, lose};

fn mount_command(cluster: &TestCluster, k: u32, subdir: &str) -> Command {
    if !mountpoint::is_mounted(&cluster.mount(k)).unwrap() {
        fs::create_dir_all(cluster.mount(k)).unwrap();
    }
    let mut command = cluster.command(&format!("mount --label mount-{k} --subdir {subdir}"));
    command.arg(cluster.mount(k));
    command
}

pub(crate) fn mount(cluster: &TestCluster, k: u32, subdir: &str) -> PathBuf {
    cluster.start(Node::Mount(k), mount_command(cluster, k, subdir));
    eventually("it is mounted", || cluster.log(Node::Mount(k)).contains("mounted path="));
    cluster.mount(k)
}

#[test]
fn jobs_with_mounts_of_their_own_have_fates_of_their_own() {
    let cluster = TestCluster::up_uploading_all("--shards 1");
    bash(&cluster.mount(0), "mkdir -p jobs/a jobs/b; sync -f .");
    let (a, b) = (mount(&cluster, 1, "/jobs/a"), mount(&cluster, 2, "jobs/b"));
    lose(&cluster, 1, "echo 1 >part1");
    assert_lost(syncfs(&a));
    assert_lost(fs::write(a.join("DONE"), ""));
    assert!(fail(&mut loss(&a)).contains(&a.join("part1").display().to_string()));

    bash(&b, "echo 1 >part1; sync -f .; echo unsynced >DONE");
    succeed(Command::new("umount").arg(&b));
    eventually("its process ends", || cluster.log(Node::Mount(2)).contains("everything is saved"));
    assert_eq!(
        bash(&cluster.mount(0), "find jobs -name DONE -o -path '*b/part1' | sort"),
        "jobs/b/DONE\njobs/b/part1\n"
    );
}

#[test]
fn renaming_the_directory_of_a_mount_does_not_end_its_loss() {
    let cluster = TestCluster::up_uploading_all("--shards 1");
    bash(&cluster.mount(0), "mkdir job; sync -f .");
    let job = mount(&cluster, 1, "job");
    lose(&cluster, 1, "echo 1 >part1");
    bash(&cluster.mount(0), "mv job moved; sync -f .");
    assert_lost(syncfs(&job));

    cluster.signal(&[Node::Mount(1)], Signal::TERM, Condition::Dead);
    mount(&cluster, 1, "moved");
    assert_lost(syncfs(&job));
    assert_lost(fs::write(job.join("DONE"), ""));
}

#[test]
fn a_mount_follows_its_directory_and_lets_nobody_out() {
    let cluster = TestCluster::up_uploading_all("--shards 2");
    let whole = cluster.mount(0);
    bash(&whole, "mkdir -p jobs/a/inner elsewhere; touch jobs/secret elsewhere/secret jobs/a/f");
    let part = mount(&cluster, 1, "jobs/a");
    assert_eq!(list(&part.join("inner/../..")), list(cluster.layout.root()));

    // Not from a directory that another mount moves out from under a program, either.
    let (from, to) = (whole.join("jobs/a/inner"), whole.join("elsewhere/inner"));
    bash(&part.join("inner"), &format!("mv {} {}; ls; [[ ! -e ../secret ]]", from.display(), to.display()));

    bash(&whole, "mv jobs/a elsewhere/moved; mkdir jobs/a");
    bash(&part, "echo here >g; [[ ! -e ../secret ]]");
    assert_eq!(list(&whole.join("elsewhere/moved")), ["f", "g"]);

    bash(&whole, "rm -r elsewhere/moved");
    assert!(fs::write(part.join("h"), "").is_err());
    succeed(Command::new("umount").arg(&part));
}

#[test]
fn only_an_existing_directory_is_mounted() {
    let cluster = TestCluster::up_uploading_all("");
    bash(&cluster.mount(0), "mkdir dir; touch file; ln -s /etc link");
    for (subdir, why) in
        [("absent", "No such file"), ("file", "Not a directory"), ("link", "symlinks"), ("dir/..", "`..`")]
    {
        let said = fail(&mut mount_command(&cluster, 1, subdir));
        assert!(said.contains(why) && !mountpoint::is_mounted(&cluster.mount(1)).unwrap(), "{said}");
    }

    cluster.kill(&cluster.servers());
    for signal in [Signal::TERM, Signal::KILL] {
        cluster.start(Node::Mount(1), mount_command(&cluster, 1, "dir"));
        eventually("it waits", || cluster.log(Node::Mount(1)).contains("asking the servers"));
        cluster.signal(&[Node::Mount(1)], signal, Condition::Dead);
    }
}

#[test]
fn the_helper_of_fstab_takes_a_subdirectory() {
    let cluster = TestCluster::up_uploading_all("--mounts 1");
    bash(&cluster.mount(0), "mkdir dir; touch dir/f");
    let (helper, part) = (cluster.scratch().join("mount.deputy"), cluster.mount(1));
    std::os::unix::fs::symlink(DEPUTY, &helper).unwrap();
    fs::create_dir(&part).unwrap();
    let options = format!("ro,subdir=/dir,logfile={}", cluster.scratch().join("log").display());
    succeed(Command::new(helper).arg(cluster.layout.cluster_file()).arg(&part).args(["-o", &options]));
    let (names, written) = (fs::read_dir(&part).map(Iterator::count), fs::write(part.join("g"), ""));
    succeed(Command::new("umount").arg(&part));
    assert_eq!((names.unwrap(), written.unwrap_err().kind()), (1, std::io::ErrorKind::ReadOnlyFilesystem));
}
