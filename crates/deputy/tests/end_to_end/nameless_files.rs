//! `O_TMPFILE`, and the `linkat` that names such a file.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, open, statvfs};
use rustix::io::Errno;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, list, succeed, syncfs};

fn nameless(dir: &Path, flags: OFlags) -> File {
    let mut file =
        File::from(open(dir, OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC | flags, Mode::RUSR).unwrap());
    file.write_all(b"whole").unwrap();
    file
}

fn name(file: &File, path: &Path) -> Result<(), Errno> {
    linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, path, AtFlags::SYMLINK_FOLLOW)
}

#[test]
fn a_nameless_file_changes_no_directory_until_it_is_linked_and_then_lasts() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    let before = fs::metadata(&there).unwrap().modified().unwrap();
    let files = [(); 2].map(|()| nameless(&here, OFlags::empty()));
    files[0].sync_all().unwrap();
    assert_eq!((list(&there), fs::metadata(&there).unwrap().modified().unwrap()), (vec![], before));
    assert_eq!(files[0].metadata().unwrap().nlink(), 0);
    for (file, path) in files.into_iter().chain([nameless(&here, OFlags::empty())]).zip(["a", "b", "c"]) {
        name(&file, &here.join(path)).unwrap();
        assert_eq!(file.metadata().map(|it| (it.nlink(), it.mode() & 0o777)).unwrap(), (1, 0o400));
    }
    syncfs(&here).unwrap();
    bash(&there, "chmod 600 a b c; sync -f .");
    cluster.kill(&cluster.servers());
    cluster.revive();
    // An orphan is kept for ten seconds.
    thread::sleep(Duration::from_secs(12));
    assert_eq!(bash(&here, "cat a b c"), "whole".repeat(3));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_nameless_file_gets_no_name_that_is_taken_and_none_with_o_excl_or_after_a_removal() {
    let cluster = TestCluster::up("--mounts 2");
    let here = cluster.mount(0);
    assert_eq!(name(&nameless(&here, OFlags::EXCL), &here.join("f")), Err(Errno::NOENT));
    let file = nameless(&here, OFlags::empty());
    bash(&cluster.mount(1), "touch taken");
    assert_eq!(name(&file, &here.join("taken")), Err(Errno::EXIST));
    name(&file, &here.join("f")).unwrap();
    bash(&cluster.mount(1), "rm f");
    assert_eq!(name(&file, &here.join("f")), Err(Errno::NOENT));
}

#[test]
fn a_nameless_file_is_freed_when_it_is_closed_or_its_mount_is_evicted() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let inodes = || statvfs(cluster.mount(1)).map(|it| it.f_files - it.f_ffree).unwrap();
    let before = inodes();
    let [closed, _kept] = [(); 2].map(|()| nameless(&cluster.mount(0), OFlags::empty()));
    bash(&cluster.mount(0), "touch held; sync -f .");
    eventually("all are counted", || inodes() == before + 3);
    drop(closed);
    eventually("one is freed", || inodes() == before + 2);
    bash(&cluster.mount(0), "touch held; sync -f .");
    cluster.kill(&[Node::Mount(0)]);
    bash(&cluster.mount(1), "touch held");
    thread::sleep(Duration::from_secs(10));
    eventually("the other is freed", || inodes() == before + 1);
}

#[test]
fn a_job_names_a_nameless_file_in_its_claim() {
    let cluster = TestCluster::up("--mounts 2");
    let program = "import os
file = os.open('.', os.O_TMPFILE | os.O_RDWR); os.write(file, b'whole')
assert os.listdir() == [] and not os.path.exists('f') and os.fstat(file).st_nlink == 0
os.link(f'/proc/self/fd/{file}', 'f', dst_dir_fd=os.open('.', os.O_PATH))
assert os.listdir() == ['f'] and os.stat('f').st_nlink == 1";
    bash(cluster.layout.root(), &format!("{DEPUTY} run mnt0/job -- python3 -c \"{program}\""));
    assert_eq!(bash(&cluster.mount(1), "cat job/f"), "whole");
}

#[test]
fn a_nameless_file_counts_for_all_once_it_is_linked_and_is_not_linked_past_a_quota() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("team"));
    bash(&cluster.mount(0), &format!("mkdir team; {DEPUTY} quota team --bytes 12"));
    let [first, second] = [(); 2].map(|()| nameless(&here, OFlags::empty()));
    assert_eq!(name(&first, &cluster.mount(0).join("outside")), Err(Errno::XDEV));
    name(&first, &here.join("first")).unwrap();
    syncfs(&here).unwrap();
    assert_eq!(Errno::from_io_error(&fs::write(there.join("more"), [0; 8]).unwrap_err()), Some(Errno::DQUOT));
    bash(&here, &format!("{DEPUTY} quota . --bytes 7"));
    assert_eq!(name(&second, &here.join("second")), Err(Errno::DQUOT));
}
