//! Once a claim or a seal has been ended, no kernel answers from what it had of the tree, though its daemon could not be told.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use deputy_local::Node;

use crate::claimed_doubts::Claim;
use crate::harness::{DEPUTY, TestCluster, bash, eventually, stop, succeed};
use crate::jobs::on_another_machine;
use crate::loss::cluster_with;

/// A path to `name` that begins at `dir`, as one from a working directory does.
fn within(dir: &File, name: &str) -> PathBuf {
    format!("/proc/{}/fd/{}/{name}", std::process::id(), dir.as_raw_fd()).into()
}

/// What a `stat` of `path` gives in three seconds, if anything.
fn size_or_error(path: &Path) -> String {
    let said =
        Command::new("timeout").args(["--signal=KILL", "3", "stat", "-c", "%s"]).arg(path).output().unwrap();
    String::from_utf8([said.stdout, said.stderr].concat()).unwrap()
}

fn have_kept(path: &Path) {
    (0..50).for_each(|_| assert_eq!(fs::metadata(path).unwrap().len(), 4));
}

/// The job's `f` is open, and its kernel has all of that.
fn watched_job() -> (TestCluster, Claim, File) {
    let cluster = cluster_with("mkdir job; echo old >job/f");
    let claim = Claim::on(&cluster, "job");
    let file = File::open(claim.dir.join("f")).unwrap();
    assert_eq!(first_bytes(&file), Some(*b"old"));
    have_kept(&claim.dir.join("f"));
    (cluster, claim, file)
}

fn first_bytes(file: &File) -> Option<[u8; 3]> {
    let mut bytes = [0; 3];
    file.read_exact_at(&mut bytes, 0).ok().map(|()| bytes)
}

fn take_over(cluster: &TestCluster) {
    on_another_machine(cluster, r#""$0" run mnt1/job --force -- sh -c 'echo newer >f; touch g'"#);
}

#[test]
fn a_paused_jobs_directory_shows_no_old_name_or_size_once_its_claim_is_forced() {
    let (cluster, claim, file) = watched_job();
    assert!(!claim.dir.join("g").exists());
    stop(&[claim.daemon]);
    take_over(&cluster);
    let seen = [claim.dir.join("f"), claim.dir.join("g"), claim.dir.join(".")].map(|it| size_or_error(&it));
    claim.resume();
    assert_eq!(seen, ["", "", ""]);
    drop(file);
}

#[test]
#[should_panic(expected = "known issue: an open file gives old bytes")]
fn a_paused_jobs_open_file_gives_no_old_bytes_once_its_claim_is_forced() {
    let (cluster, claim, file) = watched_job();
    stop(&[claim.daemon]);
    take_over(&cluster);
    let (sender, read) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(first_bytes(&file)));
    let seen = read.recv_timeout(std::time::Duration::from_secs(60));
    claim.resume();
    assert_ne!(seen, Ok(Some(*b"old")), "known issue: an open file gives old bytes");
}

#[test]
fn a_running_jobs_kernel_has_nothing_left_when_its_claim_has_been_forced() {
    let (cluster, _claim, file) = watched_job();
    bash(&cluster.mount(1), &format!("{DEPUTY} remove --force job"));
    assert_eq!((file.metadata().ok().map(|it| it.len()), first_bytes(&file)), (None, None));
}

#[test]
fn a_job_that_is_cut_off_stops_answering_from_its_pages_and_goes_on_when_it_is_back() {
    let (cluster, claim, file) = watched_job();
    let servers = [0, 1, 2].map(Node::Server);
    cluster.pause(&servers);
    std::thread::scope(|scope| {
        let (sender, reads) = std::sync::mpsc::sync_channel(0);
        scope.spawn(move || while sender.send(first_bytes(&file)).is_ok() {});
        eventually("a read waits", || reads.recv_timeout(std::time::Duration::from_secs(2)).is_err());
        cluster.resume(&servers);
        assert_eq!(reads.recv(), Ok(Some(*b"old")));
    });
    fs::write(claim.dir.join("g"), "new").unwrap();
}

#[test]
fn a_paused_mount_shows_nothing_of_a_sealed_tree_that_has_been_removed() {
    let cluster = cluster_with(&format!("mkdir t; echo old >t/f; {DEPUTY} seal t"));
    let dir = File::open(cluster.mount(1).join("t")).unwrap();
    have_kept(&within(&dir, "f"));
    cluster.pause(&[Node::Mount(1)]);
    bash(&cluster.mount(0), &format!("{DEPUTY} remove t; sync -f ."));
    let seen = size_or_error(&within(&dir, "f"));
    cluster.resume(&[Node::Mount(1)]);
    assert_eq!(seen, "");
}

/// If it ended one after another, the last would still be claimed when the first had gone.
#[test]
fn a_forced_removal_waits_out_the_claims_of_many_silent_jobs_at_once() {
    let cluster = cluster_with("mkdir -p jobs/{a,b,c}; touch jobs/{a,b,c}/f");
    let claims = ["a", "b", "c"].map(|name| Claim::on(&cluster, &format!("jobs/{name}")));
    let claimed = || succeed(&mut cluster.command("jobs --json")).matches("\"path\"").count();
    assert_eq!(claimed(), 3);
    stop(&claims.each_ref().map(|it| it.daemon));
    let jobs = cluster.mount(1).join("jobs");
    let mut removal = Command::new(DEPUTY).args(["remove", "--force"]).arg(&jobs).spawn().unwrap();
    eventually("one has gone", || ["a", "b", "c"].iter().any(|it| !jobs.join(it).exists()));
    assert_eq!(claimed(), 0);
    assert!(removal.wait().unwrap().success());
}
