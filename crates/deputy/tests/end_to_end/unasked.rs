//! Open bugs: what the kernel decides without asking the mount, and gets wrong after another mount's change.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread;

use deputy_local::Node;
use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, fcntl_setfl, statat, statx};
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::coherence::shared_directory;
use crate::harness::{Cover, NO_TIMEOUTS, TestCluster, bash, eventually, fsync, list, syncfs};
use crate::loss::{assert_lost, cluster_with, lose, without_store};
use crate::open_files::Mapping;

#[test]
#[should_panic(expected = "limit: locks on directories")]
fn a_lock_on_a_directory_keeps_another_mount_out() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster).map(|dir| File::open(dir).unwrap());
    here.lock().unwrap();
    assert!(there.try_lock().is_err(), "limit: locks on directories");
}

#[test]
#[should_panic(expected = "limit: locks on FIFOs")]
fn so_does_a_lock_on_a_fifo() {
    let cluster = TestCluster::up("--mounts 2");
    let dirs = shared_directory(&cluster);
    bash(&dirs[0], "mkfifo fifo");
    let [here, there] =
        dirs.map(|dir| File::options().read(true).write(true).open(dir.join("fifo")).unwrap());
    here.lock().unwrap();
    assert!(there.try_lock().is_err(), "limit: locks on FIFOs");
}

#[test]
#[should_panic(expected = "limit: leases")]
fn no_lease_is_given_on_a_file_that_another_mount_is_writing() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let _writer = File::create(there.join("file")).unwrap();
    let script = "import fcntl, os
try: fcntl.fcntl(os.open('file', os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)
except BlockingIOError: print('refused')";
    assert!(bash(&here, &format!("python3 -c \"{script}\"")).contains("refused"), "limit: leases");
}

#[test]
#[should_panic(expected = "limit: a bare mount point")]
fn a_sync_by_path_reports_a_loss_after_root_has_unmounted() {
    let cluster = cluster_with("mkdir p");
    lose(&cluster, 0, "echo lost >p/f");
    assert_lost(syncfs(&cluster.mount(0)));
    rustix::mount::unmount(cluster.mount(0), rustix::mount::UnmountFlags::DETACH).unwrap();
    assert!(fsync(&cluster.mount(0)).is_err(), "limit: a bare mount point");
}

#[test]
#[should_panic(expected = "limit: read-only superblock")]
fn syncfs_reports_a_loss_after_root_has_made_the_mount_read_only() {
    let cluster = cluster_with("mkdir p");
    lose(&cluster, 0, "echo lost >p/f");
    assert_lost(syncfs(&cluster.mount(0)));
    rustix::mount::mount_remount(cluster.mount(0), rustix::mount::MountFlags::RDONLY, "").unwrap();
    assert_lost(fsync(&cluster.mount(0)));
    assert!(syncfs(&cluster.mount(0)).is_err(), "limit: read-only superblock");
}

#[test]
#[should_panic(expected = "limit: short offset")]
fn the_offset_after_an_append_is_where_that_ended() {
    let cluster = TestCluster::up("--mounts 2");
    let append = |dir: PathBuf| File::options().create(true).append(true).open(dir.join("log"));
    let [mut here, mut there] = shared_directory(&cluster).map(|dir| append(dir).unwrap());
    there.write_all(b"B;").unwrap();
    here.write_all(b"A;").unwrap();
    assert_eq!(here.stream_position().unwrap(), 4, "limit: short offset");
}

#[test]
fn a_hidden_append_is_whole_on_a_descriptor_that_got_the_flag_later() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 3 {NO_TIMEOUTS}"));
    let [here, there] = shared_directory(&cluster).map(|dir| dir.join("log"));
    bash(&cluster.mount(0), "printf '0;' >dir/log; truncate -s 4096 source; sync -f .");
    let mut log = File::options().read(true).write(true).open(&here).unwrap();
    fcntl_setfl(&log, OFlags::APPEND).unwrap();
    let source = File::open(cluster.mount(2).join("source")).unwrap();
    let (mapping, start) = (Mapping::private_view(&source), [b'a'; 4094]);
    let parts = [IoSlice::new(&start), IoSlice::new(&mapping.bytes()[..2])];
    // The second part's bytes are not to be had until this mount goes on.
    cluster.pause(&[Node::Mount(2)]);
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(log.write_vectored(&parts).unwrap(), 4096));
        // The test holds however far it gets.
        thread::sleep(std::time::Duration::from_millis(500));
        File::options().append(true).open(&there).unwrap().write_all(b"B;").unwrap();
        cluster.resume(&[Node::Mount(2)]);
    });
    assert_eq!(fs::read(&there).unwrap(), [&b"0;B;"[..], &start, &[0; 2]].concat());
}

#[test]
#[should_panic(expected = "known issue: dead directory")]
fn a_directory_whose_removal_is_lost_works_again_for_those_inside() {
    let cluster = TestCluster::up_uploading_all("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    bash(&here, "mkdir removed; touch dam; sync -f .");
    let inside = File::open(here.join("removed")).unwrap();
    let cover = Cover::new(cluster.layout.root().join("store"), "ro");
    bash(&here, "echo unsaved 1<>dam; rmdir removed");
    cluster.pause(&[Node::Mount(0)]);
    drop(cover);
    assert_eq!(list(&there), ["dam", "removed"]);
    cluster.resume(&[Node::Mount(0)]);
    fs::write(there.join("removed/new"), "").unwrap();
    let found = statat(&inside, "new", AtFlags::empty()).map(drop);
    assert_ne!(found, Err(Errno::NOENT), "known issue: dead directory");
    found.unwrap();
}

#[test]
#[should_panic(expected = "limit: a stopped mount keeps old pages")]
fn a_mapping_on_a_stopped_mount_does_not_show_what_has_been_overwritten() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    bash(&cluster.mount(1), "echo old >f; sync -f .");
    let writer = File::options().write(true).open(cluster.mount(1).join("f")).unwrap();
    let mapping = Mapping::new(&File::open(cluster.mount(0).join("f")).unwrap(), ProtFlags::READ).unwrap();
    mapping.pause_with_first_page(&cluster);
    writer.write_all_at(b"new", 0).unwrap();
    let seen = mapping.load(0);
    cluster.resume(&[Node::Mount(0)]);
    assert_ne!(seen, b'o', "limit: a stopped mount keeps old pages");
}

/// The kernel releases a file only after its reads.
#[test]
fn a_reservation_ends_with_a_program_that_is_killed_while_its_page_waits_for_the_store() {
    assert!(is_unreserved_at_once_by_a_kill("pass"));
}

#[test]
fn a_reservation_ends_soon_if_that_program_had_only_the_mapping_left() {
    is_unreserved_at_once_by_a_kill("os.closerange(3, 99)");
}

fn is_unreserved_at_once_by_a_kill(before_load: &str) -> bool {
    let load =
        format!("import mmap, os; page = mmap.mmap(os.open('f', os.O_RDWR), 0); {before_load}; page[0]");
    let cluster = cluster_with("true");
    bash(&cluster.mount(1), "head -c 100000 /dev/urandom >f; sync f");
    let open = || File::options().write(true).open(cluster.mount(1).join("f")).map_err(|it| it.kind());
    without_store(&cluster, || {
        let mut python = std::process::Command::new("python3");
        let mut program = python.args(["-c", &load]).current_dir(cluster.mount(0)).spawn().unwrap();
        eventually("it waits", || cluster.log(Node::Mount(0)).contains("waiting for the object store"));
        assert_eq!(open().err(), Some(std::io::ErrorKind::ExecutableFileBusy));
        program.kill().and_then(|()| program.wait()).unwrap();
        follow_releases(&cluster);
        let is_free = open().is_ok();
        eventually("the file is free", || open().is_ok());
        is_free
    })
}

/// A request that the kernel must send to mount 0, and does behind the releases so far. A plain `stat` may need none.
fn follow_releases(cluster: &TestCluster) {
    statx(CWD, cluster.mount(0), AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS).unwrap();
}

/// Whether another mount can write a file once `let_go` has ended its use here, while read-ahead can't end. It must once that has.
fn is_unreserved_after(let_go: fn(File, &dyn Fn())) -> bool {
    let cluster = cluster_with("true");
    bash(&cluster.mount(1), "head -c 100000 /dev/urandom >f; sync f");
    let open = |mount| File::options().read(true).write(true).open(cluster.mount(mount).join("f"));
    let await_read = || {
        eventually("it waits", || cluster.log(Node::Mount(0)).contains("waiting for the object store"));
        assert_eq!(open(1).unwrap_err().kind(), std::io::ErrorKind::ExecutableFileBusy);
    };
    let refusal = without_store(&cluster, || {
        let_go(open(0).unwrap(), &await_read);
        follow_releases(&cluster);
        open(1).err().map(|it| it.kind())
    });
    assert!(refusal.is_none_or(|it| it == std::io::ErrorKind::ExecutableFileBusy), "{refusal:?}");
    eventually("the file is free", || open(1).is_ok());
    refusal.is_none()
}

#[test]
fn a_reservation_ends_at_the_last_close_though_read_ahead_waits_for_the_store() {
    assert!(is_unreserved_after(|file, await_read| {
        Mapping::view(&file).read_ahead();
        await_read();
    }));
}

#[test]
#[should_panic(expected = "known issue: read-ahead keeps a reservation")]
fn a_reservation_ends_with_the_last_mapping_though_read_ahead_waits_for_the_store() {
    let is_free = is_unreserved_after(|file, await_read| {
        let mapping = Mapping::view(&file);
        drop(file);
        mapping.read_ahead();
        await_read();
    });
    assert!(is_free, "known issue: read-ahead keeps a reservation");
}

/// For a larger one the kernel fails a `stat` that has no room for it.
#[test]
#[should_panic(expected = "known issue: wide inode numbers")]
fn a_new_files_number_fits_in_32_bits_after_a_cold_start() {
    let cluster = TestCluster::up("--servers 1 --shards 1");
    let number_of_new = |name: &str| -> u64 {
        bash(&cluster.mount(0), &format!("touch {name}; sync -f .; stat -c %i {name}"))
            .trim()
            .parse()
            .unwrap()
    };
    assert!(number_of_new("before") < 1 << 32);
    cluster.kill(&[Node::Mount(0), Node::Server(0)]);
    cluster.revive();
    assert!(number_of_new("after") < 1 << 32, "known issue: wide inode numbers");
}
