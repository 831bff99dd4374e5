//! Copies that the kernel makes from its own pages, through a descriptor that was open before another mount's write.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::Duration;

use rustix::fs::{copy_file_range, sendfile};
use rustix::mm::ProtFlags;

use crate::harness::{NO_TIMEOUTS, TestCluster, eventually};
use crate::open_files::{Mapping, open_both_ways};

const PAGE: usize = 4096;

/// The first mount has read "old", and the second has then written `text` over it.
fn overwritten_source(text: &str) -> (TestCluster, File) {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    fs::write(cluster.mount(1).join("source"), "old").unwrap();
    let mut source = File::options().read(true).write(true).open(cluster.mount(0).join("source")).unwrap();
    source.read_to_end(&mut Vec::new()).unwrap();
    let writer = File::options().write(true).open(cluster.mount(1).join("source")).unwrap();
    writer.write_all_at(text.as_bytes(), 0).unwrap();
    (cluster, source)
}

#[test]
fn copy_file_range_copies_what_another_mount_has_written() {
    for text in ["new", "new and longer"] {
        let (cluster, source) = overwritten_source(text);
        let (copy, mut offset) = (File::create(cluster.mount(0).join("copy")).unwrap(), 0);
        while copy_file_range(&source, Some(&mut offset), &copy, None, 100).unwrap() > 0 {}
        assert_eq!(fs::read_to_string(cluster.mount(1).join("copy")).unwrap(), text);
    }
}

#[test]
fn copy_file_range_within_one_file_copies_what_another_mount_has_written() {
    let (cluster, source) = overwritten_source("new and");
    assert_eq!(copy_file_range(&source, Some(&mut 0), &source, Some(&mut 7), 3), Ok(3));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("source")).unwrap(), "new andnew");
}

/// The kernel takes no size for a file that a copy extends, so neither copy may wait until it has its source's.
#[test]
fn copies_each_way_between_two_files_do_not_wait_for_each_other() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let paths = |mount| ["x", "y"].map(|name| cluster.mount(mount).join(name));
    paths(1).iter().for_each(|path| fs::write(path, "old").unwrap());
    let files = Arc::new(paths(0).map(|path| open_both_ways(&path)));
    let mut appenders = paths(1).map(|path| File::options().append(true).open(path).unwrap());
    for round in 1..=300 {
        appenders.iter_mut().for_each(|file| file.write_all(b"more").unwrap());
        let ((done, results), start) = (mpsc::channel(), Arc::new(Barrier::new(2)));
        for source in 0..2 {
            let (files, done, start) = (Arc::clone(&files), done.clone(), Arc::clone(&start));
            thread::spawn(move || {
                let (mut from, mut to) = (0, round * 100);
                start.wait();
                done.send(copy_file_range(
                    &files[source],
                    Some(&mut from),
                    &files[1 - source],
                    Some(&mut to),
                    1,
                ))
            });
        }
        for _ in 0..2 {
            assert_eq!(results.recv_timeout(Duration::from_secs(60)), Ok(Ok(1)), "round {round}");
        }
    }
}

#[test]
fn a_mapping_and_sendfile_show_what_another_mount_has_written() {
    let (cluster, source) = overwritten_source("new");
    let mapped = Mapping::new(&source, ProtFlags::READ).unwrap().bytes()[..3].to_vec();
    let path = cluster.scratch().join("copy");
    assert_eq!(sendfile(File::create(&path).unwrap(), &source, Some(&mut 0), 3), Ok(3));
    let seen = [mapped, fs::read(path).unwrap()];
    assert_eq!(seen, [b"new"; 2]);
}

/// Their requests keep the first page locked until the right has gone. A drop that waited for one would never reach the second.
#[test]
fn a_mapping_shows_another_mounts_write_while_other_threads_read_and_write_an_earlier_page() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    fs::write(cluster.mount(1).join("f"), [0; 2 * PAGE]).unwrap();
    let (own_writer, file) =
        (open_both_ways(&cluster.mount(0).join("f")), File::open(cluster.mount(0).join("f")).unwrap());
    let writer = File::options().write(true).open(cluster.mount(1).join("f")).unwrap();
    let (mapping, stop) = (Mapping::new(&file, ProtFlags::READ).unwrap(), AtomicBool::new(false));
    let busily = |work: &dyn Fn()| {
        while !stop.load(Ordering::Relaxed) {
            work();
            thread::yield_now();
        }
    };
    let stale = thread::scope(|scope| {
        scope.spawn(|| {
            let own = Mapping::new(&file, ProtFlags::READ).unwrap();
            busily(&|| _ = own.load(0));
        });
        scope.spawn(|| busily(&|| own_writer.write_all_at(b"x", 1).unwrap()));
        let stale = (1..=250).find(|&round| {
            writer.write_all_at(&[round], PAGE as u64).is_err() || mapping.load(PAGE) != round
        });
        stop.store(true, Ordering::Relaxed);
        stale
    });
    assert_eq!(stale, None);
}

/// The first page can't be written back until the other mount has had its turn, since a reader has taken the right to write.
#[test]
fn stores_that_must_wait_keep_another_mount_from_writing_a_later_page_too() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("f"));
    fs::write(&there, [b'.'; 2 * PAGE]).unwrap();
    let (writer, file) = (File::options().write(true).open(&there).unwrap(), open_both_ways(&here));
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    // Pages that are filled through a reader reserve nothing.
    let view = Mapping::new(&File::open(&here).unwrap(), ProtFlags::READ).unwrap();
    assert_eq!([view.load(0), view.load(PAGE)], [b'.'; 2]);
    mapping.store(0, b's');
    fs::read(&there).unwrap();
    let write = || writer.write_all_at(b"w", PAGE as u64);
    assert_eq!(write().unwrap_err().kind(), std::io::ErrorKind::ExecutableFileBusy);
    assert_eq!((view.load(PAGE), mapping.load(0), mapping.sync()), (b'.', b's', Ok(())));
    drop((mapping, file));
    eventually("the file is closed", || write().is_ok());
    assert_eq!([view.load(0), view.load(PAGE)], *b"sw");
}

#[test]
fn copies_go_on_from_the_old_end_to_what_another_mount_has_added() {
    let ways: [fn(&File, &File) -> rustix::io::Result<usize>; 2] = [
        |source, copy| sendfile(copy, source, Some(&mut 3), 100),
        |source, copy| copy_file_range(source, Some(&mut 3), copy, None, 100),
    ];
    for copy in ways {
        let (cluster, source) = overwritten_source("old and new");
        let path = cluster.mount(0).join("copy");
        assert_eq!(copy(&source, &File::create(&path).unwrap()), Ok(8));
        assert_eq!(fs::read_to_string(path).unwrap(), " and new");
    }
}

/// The kernel's own copy would go through the source's pages, and so reserve that.
#[test]
fn a_copy_to_a_file_that_was_once_mapped_keeps_no_other_mount_from_writing_its_source() {
    let (cluster, source) = overwritten_source("new");
    let path = cluster.mount(0).join("copy");
    fs::write(&path, "old").unwrap();
    let first_byte = |file| Mapping::new(&file, ProtFlags::READ).unwrap().load(0);
    let reader = File::open(&path).unwrap();
    reader.lock().unwrap();
    assert_eq!(first_byte(reader), b'o');
    // That lock ends when the mount hears that the file is closed.
    File::open(cluster.mount(1).join("copy")).unwrap().lock().unwrap();
    let copy = File::options().write(true).open(&path).unwrap();
    assert_eq!(copy_file_range(&source, Some(&mut 0), &copy, None, 3), Ok(3));
    assert_eq!(first_byte(File::open(&path).unwrap()), b'n');
    fs::write(cluster.mount(1).join("source"), "newer").unwrap();
}
