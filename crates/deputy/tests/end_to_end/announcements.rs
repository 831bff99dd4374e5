//! Calls that go by the kernel's own size, after another mount has changed that, and what the writer's wait costs.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use deputy_local::Node;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::ioctl_fionread;
use rustix::mm::ProtFlags;

use crate::harness::{Cover, NO_TIMEOUTS, PATIENCE, TestCluster, eventually, syncfs};
use crate::locks::{at_end, grown_elsewhere};
use crate::open_files::{Mapping, open_both_ways};

fn two_mounts() -> TestCluster {
    TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"))
}

/// A saved file of four bytes, by its path on each mount.
fn saved_file(cluster: &TestCluster) -> [PathBuf; 2] {
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("file"));
    fs::write(&paths[1], "old;").unwrap();
    syncfs(&cluster.mount(1)).unwrap();
    paths
}

fn open_to_append(path: &Path) -> File {
    File::options().append(true).open(path).unwrap()
}

#[test]
fn the_count_of_bytes_to_read_follows_each_way_in_which_another_mount_changes_the_size() {
    let cluster = two_mounts();
    let [here, there] = saved_file(&cluster);
    let (reader, writer) = (File::open(here).unwrap(), open_both_ways(&there));
    let changes: [(&dyn Fn(), u64); 5] = [
        (&|| writer.write_all_at(b"new", 97).unwrap(), 100),
        (&|| writer.set_len(7).unwrap(), 7),
        (&|| fallocate(&writer, FallocateFlags::empty(), 0, 5000).unwrap(), 5000),
        (&|| open_to_append(&there).write_all(b"more").unwrap(), 5004),
        (&|| drop(File::create(&there).unwrap()), 0),
    ];
    for (change, size) in changes {
        change();
        assert_eq!(ioctl_fionread(&reader), Ok(size));
    }
}

#[test]
fn a_first_fault_past_the_old_end_shows_what_another_mount_has_added() {
    let cluster = two_mounts();
    let [here, there] = saved_file(&cluster);
    let mapping = Mapping::new(&File::open(here).unwrap(), ProtFlags::READ).unwrap();
    File::options().write(true).open(there).unwrap().write_all_at(b"n", 4096).unwrap();
    assert_eq!(mapping.load(4096), b'n');
}

#[test]
fn a_lock_may_reach_back_over_what_another_mount_has_added() {
    let cluster = two_mounts();
    let [here, _there] = grown_elsewhere(&cluster);
    fcntl(&here, FcntlArg::F_OFD_SETLK(&at_end(libc::F_WRLCK, -8))).unwrap();
}

#[test]
fn a_lock_at_the_end_goes_by_the_new_size_on_any_descriptor_whether_or_not_its_call_is_hidden() {
    for up in [TestCluster::up, TestCluster::up_with_hidden_calls] {
        let cluster = up(&format!("--mounts 2 {NO_TIMEOUTS}"));
        let paths = saved_file(&cluster);
        for open in [open_to_append, open_both_ways] {
            let [here, there] = paths.each_ref().map(|path| open(path));
            there.set_len(there.metadata().unwrap().len() + 100).unwrap();
            let set = |file: &File| fcntl(file, FcntlArg::F_OFD_SETLK(&at_end(libc::F_WRLCK, 0)));
            set(&here).unwrap();
            assert_eq!(set(&there), Err(nix::Error::EAGAIN));
            drop(here);
            eventually("the lock has ended", || set(&there).is_ok());
        }
    }
}

#[test]
fn the_offset_after_an_append_is_where_that_ended_on_a_descriptor_that_can_read() {
    let cluster = two_mounts();
    let open = |path| File::options().read(true).append(true).open(path).unwrap();
    let [mut here, mut there] = saved_file(&cluster).map(open);
    there.write_all(b"B;").unwrap();
    here.write_all(b"A;").unwrap();
    assert_eq!(here.stream_position().unwrap(), 8);
}

/// With no timeouts, a wait of each for the other would last for minutes.
#[test]
fn two_mounts_that_change_a_size_at_once_do_not_wait_for_each_other() {
    let cluster = two_mounts();
    let files = saved_file(&cluster).each_ref().map(|path| open_both_ways(path));
    let start = Barrier::new(2);
    thread::scope(|scope| {
        for (file, seed) in files.iter().zip(1..) {
            let (start, mut rng) = (&start, fastrand::Rng::with_seed(seed));
            scope.spawn(move || {
                for round in 1..300 {
                    start.wait();
                    let (began, size) = (Instant::now(), round * 10 + seed);
                    match rng.u8(..3) {
                        0 => file.write_all_at(b"x", size).unwrap(),
                        1 => file.set_len(size).unwrap(),
                        _ => fallocate(file, FallocateFlags::empty(), 0, size).unwrap(),
                    }
                    assert!(began.elapsed() < Duration::from_secs(20));
                }
            });
        }
    });
    let size = files[0].metadata().unwrap().len();
    eventually("both kernels have the size", || files.iter().all(|file| ioctl_fionread(file) == Ok(size)));
}

#[test]
fn a_stopped_mount_holds_a_writer_up_for_one_lease_is_not_evicted_and_has_the_size_when_it_is_back() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let [here, there] = saved_file(&cluster);
    let (reader, mut writer) = (File::open(here).unwrap(), open_to_append(&there));
    writer.write_all(b"x").unwrap();
    // An eviction would lose this lock, and fail the descriptor.
    reader.lock_shared().unwrap();
    cluster.pause(&[Node::Mount(0)]);
    let began = Instant::now();
    (0..100).for_each(|_| writer.write_all(b"x").unwrap());
    let waited = began.elapsed();
    cluster.resume(&[Node::Mount(0)]);
    assert!(waited < Duration::from_secs(50), "{waited:?}");
    eventually("the kernel has the size", || ioctl_fionread(&reader) == Ok(105));
    reader.sync_all().unwrap();
}

#[test]
fn a_mount_that_was_evicted_has_the_size_again_with_no_call() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let [here, there] = saved_file(&cluster);
    let (held, mut writer) = (open_both_ways(&here), open_to_append(&there));
    held.write_all_at(b"O", 0).and_then(|()| held.sync_all()).unwrap();
    cluster.pause(&[Node::Mount(0)]);
    writer.write_all(b"new").unwrap();
    cluster.resume(&[Node::Mount(0)]);
    eventually("the kernel has the size", || ioctl_fionread(&held) == Ok(7));
    writer.write_all(b"er").unwrap();
    assert_eq!(ioctl_fionread(&held), Ok(9));
}

/// The last write could not be saved, so it has not waited for that.
#[test]
fn a_write_is_not_announced_to_a_mount_that_only_appends_or_has_closed_the_file() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = saved_file(&cluster);
    let (_appender, reader, mut writer) =
        (open_to_append(&here), File::open(&here).unwrap(), open_to_append(&there));
    writer.write_all(b"x").unwrap();
    drop(reader);
    // Each gives the shard two commits in which to hear of that.
    (0..20).for_each(|_| writer.write_all(b"x").and_then(|()| writer.sync_all()).unwrap());
    let _cover = Cover::new(cluster.layout.root().join("store"), "ro");
    let (done, written) = mpsc::channel();
    thread::spawn(move || done.send(writer.write_all(b"x").map(|()| writer)));
    written.recv_timeout(PATIENCE).unwrap().unwrap();
}
