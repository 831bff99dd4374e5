//! Where FUSE would break a promise if left to itself: syncs, errors, signals and deadlocks.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use deputy_local::{Node, Signal};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, statx};
use rustix::io::Errno;
use rustix::mm::ProtFlags;
use rustix::mount::{MountFlags, mount_remount};
use rustix::process::{Pid, kill_process};

use crate::coherence::{assert_no_eviction, shared_directory};
use crate::harness::{Cover, NO_TIMEOUTS, TestCluster, bash, eventually, list, succeed, syncfs, under_load};
use crate::open_files::Mapping;
use crate::permissions::as_user;
use crate::posix::open_cluster;
use crate::read_buffers::has_thread_in;

pub(crate) fn errno<T>(result: io::Result<T>) -> Option<Errno> {
    Errno::from_io_error(&result.err()?)
}

/// Whether a thread of that process sleeps in a kernel function whose name has `word` in it.
pub(crate) fn is_waiting(pid: i32, word: &str) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads.any(|thread| fs::read_to_string(thread.path().join("wchan")).is_ok_and(|at| at.contains(word)))
}

#[test]
fn trap_36_syncfs_reaches_the_mount() {
    // The write needs the lease to last.
    let cluster = TestCluster::up("--mounts 2 --recall-timeout 15s");
    let [here, there] = shared_directory(&cluster);
    fs::write(here.join("first"), "").unwrap();
    syncfs(&here).unwrap();
    cluster.pause(&cluster.servers());
    fs::write(here.join("pending"), "saved").unwrap();

    let mut sync = Command::new("sync").arg("-f").arg(&here).spawn().unwrap();
    eventually("syncfs waits", || {
        assert_eq!(sync.try_wait().unwrap(), None, "syncfs returned with no server to save to");
        // On old kernels it waits for its job's listener.
        ["answer", "seccomp"].iter().any(|word| is_waiting(sync.id().cast_signed(), word))
    });
    thread::sleep(Duration::from_millis(500));
    assert_eq!(sync.try_wait().unwrap(), None, "syncfs returned with no server to save to");
    cluster.resume(&cluster.servers());
    assert!(sync.wait().unwrap().success());
    cluster.kill(&[Node::Mount(0)]);
    assert_eq!(fs::read_to_string(there.join("pending")).unwrap(), "saved");
}

#[test]
fn trap_37_every_descriptor_reports_a_loss_however_often_it_succeeded_before() {
    let cluster = TestCluster::up_uploading_all("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let file = File::create_new(here.join("f")).unwrap();
    file.write_all_at(&[1; 8192], 0).unwrap();
    let (dir, reader) = (File::open(&here).unwrap(), File::open(here.join("f")).unwrap());
    // Had any of these met ENOSYS, the kernel would never ask again.
    drop(file.try_clone().unwrap());
    file.sync_all().unwrap();
    dir.sync_all().unwrap();

    let (store, mut bytes) = (cluster.layout.root().join("store"), [0; 4096]);
    bash(&store, "mount -t tmpfs -o ro none .");
    file.write_all_at(&[2; 8192], 0).unwrap();
    File::create(here.join("lost")).unwrap();
    reader.read_exact_at(&mut bytes, 0).unwrap();
    cluster.pause(&[Node::Mount(0)]);
    rustix::mount::unmount(&store, rustix::mount::UnmountFlags::DETACH).unwrap();
    assert_eq!(list(&there), ["f"]);
    cluster.resume(&[Node::Mount(0)]);

    // This fills the page cache anew, which must not bring the old descriptors back to life.
    for _ in 0..3 {
        thread::sleep(Duration::from_millis(100));
        assert!(fs::read(here.join("f")).unwrap() == [1; 8192]);
        fs::metadata(here.join("f")).unwrap();
    }
    assert_eq!(errno(reader.read_exact_at(&mut bytes, 0)), Some(Errno::IO));
    assert_eq!(errno(file.write_all_at(b"x", 0)), Some(Errno::IO));
    assert_eq!(errno(file.sync_all()), Some(Errno::IO));
    assert_eq!(nix::unistd::close(file), Err(nix::errno::Errno::EIO));
    assert_eq!(errno(dir.sync_all()), Some(Errno::IO));
    assert_eq!(errno(syncfs(&here)), Some(Errno::IO));
    eventually("the log names what was lost", || cluster.log(Node::Mount(0)).contains("dir/lost"));
}

/// Whatever the kernel may answer by itself, it sometimes answers for too long.
#[test]
fn the_kernel_asks_the_mount_about_every_name_and_attribute() {
    let cluster = TestCluster::up(&format!("--mounts 1 {NO_TIMEOUTS}"));
    let here = cluster.mount(0);
    bash(&here, "mkdir d; touch d/f; sync -f .");
    let file = File::open(here.join("d/f")).unwrap();
    let looks: [(&str, &(dyn Fn() -> bool + Sync)); 3] = [
        ("a name", &|| rustix::fs::open(here.join("d/f"), OFlags::PATH, Mode::empty()).is_ok()),
        ("an absent name", &|| !here.join("d/absent").exists()),
        ("attributes", &|| file.metadata().is_ok()),
    ];
    for (what, look) in looks {
        assert!((0..200).all(|_| look()));
        cluster.pause(&[Node::Mount(0)]);
        thread::scope(|scope| {
            let looker = scope.spawn(look);
            eventually("the call waits or ends", || {
                is_waiting(std::process::id().cast_signed(), "answer") || looker.is_finished()
            });
            let was_cached = looker.is_finished();
            cluster.resume(&[Node::Mount(0)]);
            assert!(looker.join().unwrap() && !was_cached, "the kernel had cached {what}");
        });
    }
}

#[test]
fn trap_38_creates_that_hold_the_lock_while_rights_change_hands() {
    let cluster = TestCluster::up("--mounts 2");
    let dirs = shared_directory(&cluster);
    thread::scope(|scope| {
        for (worker, dir) in dirs.iter().cycle().take(6).enumerate() {
            scope.spawn(move || {
                for n in 0..100 {
                    _ = dir.join(format!("{n}-{}", (worker + 1) % 6)).exists();
                    File::create_new(dir.join(format!("{n}-{worker}"))).unwrap();
                }
            });
        }
    });
    assert_eq!(dirs.map(|dir| list(&dir).len()), [600; 2]);
    assert_no_eviction(&cluster, &[0, 1]);
}

/// Starts a rename on mount 0 that waits, with the kernel's locks held, until mount 2 is resumed.
fn stall_a_rename(cluster: &TestCluster, to: &str) -> JoinHandle<io::Result<()>> {
    let [from, to] = ["private/new", to].map(|path| cluster.mount(0).join(path));
    cluster.pause(&[Node::Mount(2)]);
    let rename = thread::spawn(move || fs::rename(from, to));
    eventually("rename waits", || is_waiting(std::process::id().cast_signed(), "answer"));
    rename
}

#[test]
fn a_directory_that_another_mount_moved_is_found_while_a_rename_waits() {
    let cluster = TestCluster::up(&format!("--mounts 3 {NO_TIMEOUTS}"));
    bash(
        cluster.layout.root(),
        "cd mnt0; mkdir -p private shared old/moved new; touch private/new shared/held; sync -f .",
    );
    let in_use = File::open(cluster.mount(0).join("old/moved")).unwrap();
    fs::rename(cluster.mount(1).join("old/moved"), cluster.mount(1).join("new/moved")).unwrap();
    fs::write(cluster.mount(2).join("shared/held"), "by another").unwrap();

    let rename = stall_a_rename(&cluster, "shared/held");
    let found = fs::metadata(cluster.mount(0).join("new/moved")).unwrap();
    assert_eq!(found.ino(), in_use.metadata().unwrap().ino());
    cluster.resume(&[Node::Mount(2)]);
    rename.join().unwrap().unwrap();
}

#[test]
fn a_rename_that_waits_to_be_saved_leaves_no_stale_name() {
    let cluster = TestCluster::up("--mounts 4 --sync --rtt-us 20000");
    let here = cluster.mount(0);
    bash(&here, "mkdir {private,shared}{0..9}; touch private{0..9}/new");
    // Idle rights go back meanwhile.
    thread::sleep(Duration::from_secs(3));
    for round in 0..10 {
        let target = |k| cluster.mount(k).join(format!("shared{round}/target"));
        let (from, to) = (here.join(format!("private{round}/new")), target(0));
        let rename = thread::spawn(move || {
            thread::sleep(Duration::from_millis(300));
            fs::rename(from, to).unwrap();
        });
        // With a queue for the name, it is recalled between the rename and its answer.
        let fight = |path: PathBuf| {
            while !rename.is_finished() {
                let _ = (fs::File::create_new(&path), fs::remove_file(&path));
            }
        };
        thread::scope(|scope| [1, 2, 3].map(target).map(|path| drop(scope.spawn(move || fight(path)))));
        rename.join().unwrap();
        assert_eq!(target(0).exists(), target(1).exists(), "round {round}");
    }
}

/// Whether the kernel has kept the dentry of what is `open`. To drop it breaks `getcwd`, and detaches what is mounted below.
fn is_at(open: &File, path: &Path) -> bool {
    fs::read_link(format!("/proc/self/fd/{}", open.as_raw_fd())).unwrap() == path
}

/// Renames a directory between two paths, beside threads that ask for both.
fn rename_beside_lookups(up: fn(&str) -> TestCluster, options: &str, paths: [&str; 2]) {
    rename_beside_lookups_by(|look| look(), up, options, paths);
}

fn rename_beside_lookups_by(
    looker: fn(&(dyn Fn() + Sync)),
    up: fn(&str) -> TestCluster,
    options: &str,
    paths: [&str; 2],
) {
    let cluster = up(&format!("--mounts 1 {NO_TIMEOUTS} {options}"));
    bash(&cluster.mount(0), "mkdir p q");
    let (top, full) = (File::open(cluster.mount(0)).unwrap(), paths.map(|path| cluster.mount(0).join(path)));
    let mut below = Cover::new(full[0].join("out"), "size=4k");
    fs::write(full[0].join("out/inside"), "").unwrap();
    let dir = File::open(&full[0]).unwrap();
    let look = |thread: usize| looker(&|| _ = rustix::fs::statat(&top, paths[thread % 2], AtFlags::empty()));
    for round in 0..30 {
        let [old, new] = [round, round + 1].map(|it| &full[it % 2]);
        under_load(4, look, || {
            thread::sleep(Duration::from_millis(20));
            fs::rename(old, new).unwrap();
            below.0 = new.join("out");
            assert!(!old.exists(), "the old name outlasted rename {round}");
        });
        assert!(is_at(&dir, new) && new.join("out/inside").exists(), "rename {round} lost its dentry");
    }
}

#[test]
fn a_rename_beside_lookups_of_the_old_name_unmounts_nothing() {
    rename_beside_lookups(TestCluster::up, "", ["new", "old"]);
}

#[test]
fn a_rename_beside_lookups_unmounts_nothing_on_a_mount_that_cannot_see_its_callers() {
    rename_beside_lookups(TestCluster::up_with_hidden_calls, "", ["new", "old"]);
}

/// A name of 40 bytes is not kept within its dentry, and is freed at the move.
#[test]
fn a_rename_beside_lookups_unmounts_nothing_between_a_short_name_and_a_long_one() {
    rename_beside_lookups(TestCluster::up, "", ["new", "a-name-that-is-longer-than-a-dentry-has-room-for"]);
}

#[test]
fn a_rename_between_directories_that_waits_to_be_saved_unmounts_nothing() {
    rename_beside_lookups(TestCluster::up, "--sync", ["p/new", "q/old"]);
}

/// They ask for the parent's ACL between its attributes and the name.
#[test]
fn a_rename_beside_lookups_by_users_who_do_not_own_the_parent_unmounts_nothing() {
    rename_beside_lookups_by(
        |look| as_user(|| (0..20).for_each(|_| look())),
        open_cluster,
        "",
        ["new", "longer"],
    );
}

#[test]
fn a_chmod_that_shuts_out_those_who_look_unmounts_nothing() {
    let cluster = open_cluster(&format!("--mounts 1 {NO_TIMEOUTS}"));
    let (top, names) = (cluster.mount(0).join("top"), ["dir", "file"]);
    let _below = Cover::new(top.join("dir/out"), "size=4k");
    bash(&top, "touch file dir/out/inside");
    let (start, open) = (File::open(&top).unwrap(), names.map(|name| File::open(top.join(name)).unwrap()));
    let look = |name: &str| rustix::fs::statat(&start, name, AtFlags::empty()).map(drop);
    let keep_looking = |thread: usize| as_user(|| (0..20).for_each(|_| _ = look(names[thread])));
    under_load(2, keep_looking, || {
        for round in 0..30 {
            for mode in [0o755, 0o700] {
                fs::set_permissions(&top, PermissionsExt::from_mode(mode)).unwrap();
                thread::sleep(Duration::from_millis(20));
            }
            assert_eq!(as_user(|| names.map(look)), [Err(Errno::ACCESS); 2]);
            let are_kept = open.iter().zip(names).all(|(open, name)| is_at(open, &top.join(name)));
            assert!(are_kept && top.join("dir/out/inside").exists(), "chmod {round} lost a dentry");
        }
    });
}

#[test]
fn a_rename_that_is_killed_unmounts_nothing() {
    let cluster = TestCluster::up(&format!("--mounts 1 --sync {NO_TIMEOUTS}"));
    let [old, new] = ["old", "new"].map(|name| cluster.mount(0).join(name));
    let mut below = Cover::new(old.join("out"), "size=4k");
    fs::write(old.join("out/inside"), "").unwrap();
    cluster.pause(&cluster.servers());
    let mut rename =
        Command::new("perl").args(["-e", "rename $ARGV[0], $ARGV[1]"]).args([&old, &new]).spawn().unwrap();
    eventually("rename waits", || is_waiting(rename.id().cast_signed(), "answer"));
    thread::sleep(Duration::from_millis(500));
    rename.kill().unwrap();
    rename.wait().unwrap();
    cluster.resume(&cluster.servers());
    // It may have been killed before its change. If not, the kernel follows that now.
    below.0 = if new.exists() { new } else { old }.join("out");
    assert!(below.0.join("inside").exists());
}

/// In a shared directory, a mount keeps the old name of its rename while another takes the new one.
#[test]
fn a_directory_that_is_published_by_rename_is_gone_once_another_mount_has_claimed_it() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    // Which mount renames it to what.
    let routes: [&[(u32, &str)]; 3] =
        [&[(0, "p/ready")], &[(0, "q/ready"), (0, "p/ready")], &[(0, "q/ready"), (1, "p/ready")]];
    let mut stale = Vec::new();
    for (round, route) in routes.iter().cycle().take(12).enumerate() {
        let at = |k, path: &str| cluster.mount(k).join(format!("{round}/{path}"));
        ["p", "q"].iter().for_each(|dir| fs::create_dir_all(at(0, dir)).unwrap());
        (0..6).for_each(|n| fs::write(at(n % 2, &format!("p/{n}")), "").unwrap());
        let mut from = "p/job.tmp";
        fs::create_dir(at(0, from)).unwrap();
        for &(k, to) in *route {
            fs::rename(at(k, from), at(k, to)).unwrap();
            assert!(at(0, to).exists());
            from = to;
        }
        fs::rename(at(1, from), at(1, "q/taken")).unwrap();
        stale.extend(at(0, from).exists().then_some(round));
    }
    assert!(stale.is_empty(), "the name was still found in rounds {stale:?}");
}

/// The kernel takes a link off the inode that it looked up, which need not be the one that loses it.
#[test]
fn a_file_that_is_renamed_over_a_name_as_that_is_removed_shows_its_link_count() {
    let cluster = TestCluster::up("--mounts 3");
    let [here, there] = shared_directory(&cluster);
    bash(
        &here,
        "mkdir d ../far; touch d/victim kept; ln kept spare; truncate -s 8192 ../far/source; sync -f .",
    );
    let source = File::open(cluster.mount(2).join("far/source")).unwrap();
    let victim = File::options().write(true).open(here.join("d/victim")).unwrap();
    let (links, this) =
        (|| fs::metadata(here.join("kept")).unwrap().nlink(), std::process::id().cast_signed());
    cluster.pause(&[Node::Mount(2)]);
    thread::scope(|scope| {
        // This keeps the victim's lock while it waits for its bytes, and the unlink takes that lock after its lookup.
        scope.spawn(|| {
            victim.write_all_at(Mapping::new(&source, ProtFlags::READ).unwrap().bytes(), 0).unwrap()
        });
        eventually("the write waits", || has_thread_in(this, &["fuse_direct_io", "filemap_fault"]));
        let unlink = scope.spawn(|| fs::remove_file(here.join("d/victim")).unwrap());
        eventually("unlink waits", || is_waiting(this, "unlink") || is_waiting(this, "rwsem"));
        fs::rename(there.join("spare"), there.join("d/victim")).unwrap();
        // Attributes are cached only once the other mount has been idle for long enough to share them.
        for _ in 0..4 {
            thread::sleep(Duration::from_millis(400));
            assert_eq!(links(), 2);
        }
        cluster.resume(&[Node::Mount(2)]);
        unlink.join().unwrap();
        assert_eq!(links(), 1);
    });
}

/// The mount brings the kernel up to date by calls on itself, which it usually reaches through its mount point.
#[test]
fn a_descriptor_stays_fresh_after_a_lazy_unmount_and_nothing_keeps_the_mount_alive_after_that() {
    stays_fresh_after_a_lazy_unmount(|_| ());
}

#[test]
fn so_does_one_on_a_mount_that_was_made_read_only_first() {
    stays_fresh_after_a_lazy_unmount(|mount| mount_remount(mount, MountFlags::RDONLY, "").unwrap());
}

fn stays_fresh_after_a_lazy_unmount(first: fn(PathBuf)) {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    fs::write(here.join("f"), "long and old").unwrap();
    let file = File::open(here.join("f")).unwrap();
    first(cluster.mount(0));
    rustix::mount::unmount(cluster.mount(0), rustix::mount::UnmountFlags::DETACH).unwrap();
    for contents in ["short", "longer again"] {
        fs::write(there.join("f"), contents).unwrap();
        let mut bytes = [0; 100];
        let len = file.read_at(&mut bytes, 0).unwrap();
        assert_eq!(&bytes[..len], contents.as_bytes());
    }
    // The kernel discards the reply to a held getattr, so only the mount's own can have told it this.
    fs::set_permissions(there.join("f"), PermissionsExt::from_mode(0o400)).unwrap();
    file.metadata().unwrap();
    let cached = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::MODE).unwrap();
    assert_eq!(cached.stx_mode & 0o777, 0o400);
    drop(file);
    eventually("the daemon is gone", || !fs::exists(format!("/proc/{daemon}/fd/0")).unwrap_or(false));
    assert!(!cluster.log(Node::Mount(0)).contains("ERROR"));
}

#[test]
fn a_call_that_waits_through_an_outage_can_be_killed_but_ignores_other_signals() {
    let cluster = TestCluster::up("--mounts 2");
    let [_, there] = shared_directory(&cluster);
    cluster.pause(&cluster.servers());
    let [mut killed, mut patient] = ["a", "b"].map(|name| {
        let script = "$SIG{USR1} = sub {}; mkdir $ARGV[0] or die $!";
        let child = Command::new("perl").args(["-e", script]).arg(there.join(name)).spawn().unwrap();
        eventually("mkdir waits", || is_waiting(child.id().cast_signed(), "answer"));
        kill_process(Pid::from_child(&child), Signal::USR1).unwrap();
        child
    });
    kill_process(Pid::from_child(&killed), Signal::TERM).unwrap();
    assert_eq!(killed.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    cluster.resume(&cluster.servers());
    assert!(patient.wait().unwrap().success());
    assert_eq!(list(&there), ["b"]);
}

#[test]
fn a_mount_that_cannot_save_says_so() {
    let cluster = TestCluster::up(&format!("--mounts 0 {NO_TIMEOUTS}"));
    let path = cluster.scratch();
    let mut mount = cluster.command("mount --save-timeout 1s");
    let mount = mount.arg(&path).stderr(std::process::Stdio::piped()).spawn().unwrap();
    eventually("it is mounted", || deputy_local::mountpoint::is_mounted(&path).unwrap());
    fs::write(path.join("first"), "").unwrap();
    syncfs(&path).unwrap();
    cluster.pause(&cluster.servers());
    fs::write(path.join("pending"), "").unwrap();

    kill_process(Pid::from_child(&mount), Signal::TERM).unwrap();
    let end = mount.wait_with_output().unwrap();
    assert!(
        end.status.code() == Some(1) && String::from_utf8_lossy(&end.stderr).contains("NOT SAVED"),
        "{end:?}"
    );
    let synced = syncfs(&path);
    succeed(Command::new("umount").arg(&path));
    assert_eq!(synced.unwrap_err().kind(), std::io::ErrorKind::NotConnected);
}

#[test]
fn sixty_mounts_start_at_once_and_syncfs_reaches_each() {
    let cluster = TestCluster::up("--mounts 60");
    for k in 0..60 {
        assert!(!cluster.log(Node::Mount(k)).contains("syncfs does not reach"), "mount {k}");
        fs::write(cluster.mount(k).join(k.to_string()), "").unwrap();
    }
    assert_eq!(list(&cluster.mount(0)).len(), 60);
}
