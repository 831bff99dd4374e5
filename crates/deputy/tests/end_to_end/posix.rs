//! POSIX on one mount: two suites written by others, and what they leave out.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{
    CWD, FallocateFlags, Mode, OFlags, RenameFlags, StatVfsMountFlags, XattrFlags, fallocate, open,
    renameat_with, setxattr, statvfs,
};
use rustix::io::Errno;

use crate::harness::{TestCluster, bash, succeed};

const PJDFSTEST: &str = include_str!("pjdfstest.toml");
const FSX: &str = include_str!("fsx.toml");

/// A cluster whose mounts any user can reach.
pub(crate) fn open_cluster(options: &str) -> TestCluster {
    let cluster = TestCluster::up(options);
    for path in [cluster.layout.root(), &cluster.mount(0)] {
        fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
    }
    cluster
}

fn pjdfstest(options: &str) {
    run_pjdfstest(options, |_| Command::new("pjdfstest"));
}

#[test]
fn pjdfstest_in_a_claimed_tree() {
    run_pjdfstest("--shards 4", |dir| {
        let mut job = Command::new(crate::harness::DEPUTY);
        job.arg("run").arg(dir).args(["--", "pjdfstest"]);
        job
    });
}

fn run_pjdfstest(options: &str, command: impl FnOnce(&std::path::Path) -> Command) {
    let cluster = open_cluster(options);
    let (config, dir) = (cluster.scratch().join("pjdfstest.toml"), cluster.mount(0).join("suite"));
    fs::write(&config, PJDFSTEST).unwrap();
    fs::create_dir(&dir).unwrap();
    let mut suite = command(&dir);
    let report = succeed(suite.arg("-c").arg(config).arg("-p").arg(dir).arg("-s").arg(cluster.scratch()));
    let summary = report.lines().last().unwrap();
    assert!(summary.contains(" 0 failed") && !summary.contains(" 0 passed"), "{report}");
}

#[test]
fn pjdfstest_on_one_shard() {
    pjdfstest("");
}

#[test]
fn pjdfstest_on_four_shards() {
    pjdfstest("--shards 4");
}

fn fsx(options: &str, seed: &str) {
    let cluster = TestCluster::up(options);
    let config = cluster.scratch().join("fsx.toml");
    fs::write(&config, FSX).unwrap();
    let [written, read] = [0, 1].map(|k| cluster.mount(k).join("job/file"));
    fs::create_dir(written.parent().unwrap()).unwrap();
    let mut suite = Command::new("fsx");
    succeed(
        suite
            .args(["-N", "10000", "-S", seed, "-f"])
            .arg(config)
            .arg("-P")
            .arg(cluster.scratch())
            .arg(&written),
    );
    assert!(fs::read(written).unwrap() == fs::read(read).unwrap());
}

#[test]
fn fsx_on_one_shard() {
    fsx("--mounts 2", "1");
}

#[test]
fn fsx_on_four_shards() {
    fsx("--mounts 2 --shards 4", "2");
}

#[test]
fn what_is_unsupported_is_refused_and_the_rest_works() {
    let cluster = TestCluster::up("");
    let [a, b, c] = ["a", "b", "c"].map(|name| cluster.mount(0).join(name));
    fs::write(&a, "aaaaaa").unwrap();
    fs::write(&b, "b").unwrap();
    let rename = |from, to, flags| renameat_with(CWD, from, CWD, to, flags);
    assert_eq!(rename(&a, &b, RenameFlags::NOREPLACE), Err(Errno::EXIST));
    assert_eq!(rename(&a, &b, RenameFlags::WHITEOUT | RenameFlags::EXCHANGE), Err(Errno::INVAL));
    assert_eq!(rename(&a, &c, RenameFlags::NOREPLACE), Ok(()));
    assert_eq!(setxattr(&c, "user.x", b"1", XattrFlags::empty()), Err(Errno::OPNOTSUPP));

    let file = File::options().write(true).open(&c).unwrap();
    fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 1, 2).unwrap();
    fallocate(&file, FallocateFlags::KEEP_SIZE, 0, 100).unwrap();
    fallocate(&file, FallocateFlags::ZERO_RANGE, 5, 2).unwrap();
    fallocate(&file, FallocateFlags::empty(), 0, 8).unwrap();
    assert_eq!(fs::read(&c).unwrap(), b"a\0\0aa\0\0\0");
    assert_eq!(fallocate(&file, FallocateFlags::COLLAPSE_RANGE, 0, 4096), Err(Errno::OPNOTSUPP));

    let long_ago = UNIX_EPOCH - Duration::new(1_000_000, 250);
    file.set_modified(long_ago).unwrap();
    assert_eq!(fs::metadata(&c).unwrap().modified().unwrap(), long_ago);
    file.sync_all().unwrap();
    let usage = statvfs(&c).unwrap();
    assert_eq!((usage.f_files - usage.f_ffree, usage.f_namemax), (3, 255));
    assert!(usage.f_flag.contains(StatVfsMountFlags::NOSUID | StatVfsMountFlags::NODEV));

    let odd: Vec<u8> = (1..=255).filter(|&byte| byte != b'/').collect();
    let odd = cluster.mount(0).join(std::ffi::OsStr::from_bytes(&odd));
    fs::rename(&b, &odd).unwrap();
    assert!(fs::read_dir(cluster.mount(0)).unwrap().any(|entry| entry.unwrap().path() == odd));
}

#[test]
fn a_running_program_is_not_truncated_by_an_open_that_is_refused() {
    let cluster = TestCluster::up("");
    let program = cluster.mount(0).join("cat");
    // By another process, so that no child of this one can inherit a descriptor that writes to it.
    bash(&cluster.mount(0), "cp /bin/cat .");
    let mut running = Command::new(&program).stdin(Stdio::piped()).spawn().unwrap();
    let refusal = open(&program, OFlags::RDONLY | OFlags::TRUNC, Mode::empty()).err();
    assert!(fs::read(&program).unwrap() == fs::read("/bin/cat").unwrap(), "the program was changed");
    assert_eq!(refusal, Some(Errno::TXTBSY));
    assert!(running.wait().unwrap().success());
}

#[test]
fn a_file_that_a_user_changes_loses_its_privileges() {
    let cluster = open_cluster("");
    let file = cluster.mount(0).join("f");
    let changes = [
        "echo x >>f",
        ": >f",
        "echo x 1<>f",
        "truncate -s 1 f",
        "fallocate -l 9999 f",
        "dd if=/dev/zero of=f count=1 conv=notrunc",
    ];
    for change in changes {
        bash(&cluster.mount(0), "echo text >f; chmod 6777 f; echo root >>f");
        assert_eq!(fs::metadata(&file).unwrap().mode() & 0o7777, 0o6777);
        bash(&cluster.mount(0), &format!("setpriv --reuid 1 --regid 1 --clear-groups sh -c '{change}'"));
        assert_eq!(bash(&cluster.mount(0), "stat -c %a f"), "777\n", "{change}");
    }
}

#[test]
fn setgid_without_execute_survives_only_a_change_by_root_or_a_member_of_the_group() {
    let cluster = open_cluster("");
    let users = [
        ("--reuid 1 --regid 1 --clear-groups", "666\n"),
        ("--reuid 1 --regid 7 --clear-groups", "2666\n"),
        ("--reuid 1 --regid 1 --groups 5,7", "2666\n"),
        ("--reuid 0 --regid 1 --clear-groups", "2666\n"),
    ];
    for change in ["echo x >>f", ": >f", "echo x 1<>f", "truncate -s 1 f", "fallocate -l 9999 f", "chown 1 f"]
    {
        for (user, mode) in users {
            let script = format!(
                "echo text >f; chown 1:7 f; chmod 2666 f; setpriv {user} sh -c '{change}'; stat -c %a f"
            );
            assert_eq!(bash(&cluster.mount(0), &script), mode, "{change} by {user}");
        }
    }
}

#[test]
fn fallocate_takes_away_privileges_that_another_mount_gave_after_the_open() {
    let cluster = open_cluster("--mounts 2");
    for (uid, mode) in [(0, 0o6777), (1, 0o777)] {
        let [here, there] = [0, 1].map(|k| cluster.mount(k).join(format!("f{uid}")));
        let file = File::create_new(here).unwrap();
        file.set_permissions(PermissionsExt::from_mode(0o777)).unwrap();
        // This has the kernel note that the file has no privileges to lose.
        fallocate(&file, FallocateFlags::empty(), 0, 1).unwrap();
        fs::set_permissions(&there, PermissionsExt::from_mode(0o6777)).unwrap();
        let as_user = std::thread::spawn(move || {
            rustix::thread::set_thread_uid(rustix::fs::Uid::from_raw(uid))?;
            fallocate(&file, FallocateFlags::empty(), 0, 9999)
        });
        as_user.join().unwrap().unwrap();
        assert_eq!(fs::metadata(&there).unwrap().mode() & 0o7777, mode, "by user {uid}");
    }
}

#[test]
fn the_root_is_dated_from_the_clusters_first_start() {
    let before = std::time::SystemTime::now();
    let cluster = TestCluster::up("");
    let date = || fs::metadata(cluster.mount(0)).unwrap().modified().unwrap();
    let first = date();
    assert!(first >= before, "{first:?}");
    cluster.kill(&cluster.layout.started_nodes());
    cluster.revive();
    assert_eq!(date(), first);
}
