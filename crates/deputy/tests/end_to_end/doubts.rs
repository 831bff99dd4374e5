//! After a call that was killed, a loss or a gap in a lease, the kernel's pages and size are put right with no request from it.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use nix::libc;
use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ioctl_fionread};
use rustix::mm::ProtFlags;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::harness::{NO_TIMEOUTS, TestCluster, accept_loss, bash, eventually, succeed, syncfs, under_load};
use crate::loss::{cluster_with, lose, without_store};
use crate::open_files::{Mapping, open_both_ways};
use crate::read_buffers::has_thread_in;
use crate::signals::await_waiting_calls;

pub(crate) fn three_mounts() -> TestCluster {
    TestCluster::up_uploading_all(&format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"))
}

/// Runs `first` in `dir`, and becomes the program `then` once its input is closed.
pub(crate) fn start(dir: &Path, first: &str, then: &str) -> Child {
    let mut bash = Command::new("bash");
    bash.args(["-ec", &format!("{first}; echo; cat >/dev/null; exec {then}")]).current_dir(dir);
    let mut child = bash.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    child
}

/// Its first byte, or `None` where a load would give `SIGBUS`.
fn first_byte(mapping: &Mapping) -> Option<u8> {
    let ((mut reader, mut writer), mut byte) = (io::pipe().unwrap(), [0]);
    writer.write_all(&mapping.bytes()[..1]).ok()?;
    reader.read_exact(&mut byte).unwrap();
    Some(byte[0])
}

/// Mount 1 has `f` open and is paused, so the change that gives it this `size` is saved, and can't return.
fn kill_after_its_change(cluster: &TestCluster, mut victim: Child, size: u64) {
    eventually("the change is saved", || fs::metadata(cluster.mount(2).join("f")).unwrap().len() == size);
    victim.kill().unwrap();
    assert_eq!(victim.wait().unwrap().code(), None);
    cluster.resume(&[Node::Mount(1)]);
}

#[test]
fn a_store_is_saved_to_a_page_that_was_asked_for_during_a_copy_that_was_killed() {
    let cluster = three_mounts();
    bash(&cluster.mount(2), "seq 10000 >source; truncate -s 4096 f; sync -f .");
    let mut watcher = start(&cluster.mount(1), "exec 3<f", "true");
    let copy = "python3 -c 'import os; os.copy_file_range(3, 4, 8192)'";
    let mut copier = start(&cluster.mount(0), "exec 3<source 4<>f", copy);
    let file = open_both_ways(&cluster.mount(0).join("f"));
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    cluster.pause_every_thread(Node::Mount(1));
    without_store(&cluster, || {
        // A byte that is not saved can't be shared, so the copy has to fetch those that follow it.
        open_both_ways(&cluster.mount(0).join("source")).write_all_at(b"1", 0).unwrap();
        let fetches = || cluster.metric(Node::Mount(0), "deputy_mount_blocking_fetches_total");
        assert_eq!(fetches(), 0.0);
        drop(copier.stdin.take());
        eventually("the copy waits", || fetches() > 0.0);
        fadvise(&file, 0, None, Advice::WillNeed).unwrap();
    });
    kill_after_its_change(&cluster, copier, 8192);

    let shown = mapping.load(0);
    mapping.store(0, b'S');
    mapping.sync().unwrap();
    assert_eq!((shown, &fs::read(cluster.mount(2).join("f")).unwrap()[..3]), (b'1', &b"S\n2"[..]));
    watcher.wait().unwrap();
}

#[test]
fn the_size_that_a_killed_call_has_left_reaches_its_own_kernel() {
    let cluster = three_mounts();
    bash(&cluster.mount(0), "echo old >f; sync -f .");
    let mut watcher = start(&cluster.mount(1), "exec 3<f", "true");
    let reader = File::open(cluster.mount(0).join("f")).unwrap();
    let changes = [
        ("truncate -s 5000 f", 5000),
        ("dd if=/dev/zero of=f bs=3000 seek=1 count=1 conv=notrunc", 6000),
        ("fallocate -l 7000 f", 7000),
        ("truncate -s 2 f", 2),
    ];
    for (change, size) in changes {
        let mut changer = start(&cluster.mount(0), "exec 3>>f", change);
        cluster.pause_every_thread(Node::Mount(1));
        drop(changer.stdin.take());
        kill_after_its_change(&cluster, changer, size);
        eventually("the kernel has the size", || ioctl_fionread(&reader) == Ok(size));
    }
    watcher.wait().unwrap();
}

/// The first of its requests brings all 600 bytes, and succeeds. The others are never sent.
#[test]
fn the_size_that_a_killed_append_of_many_pieces_has_left_reaches_its_own_kernel() {
    let cluster = three_mounts();
    bash(&cluster.mount(0), "echo old >f; sync -f .");
    let mut watcher = start(&cluster.mount(1), "exec 3<f", "true");
    let reader = File::open(cluster.mount(0).join("f")).unwrap();
    let append = "exec 3>>f; exec python3 -c 'import os
print(flush=True); os.read(0, 1); os.writev(3, [b\"b\"] * 600)'";
    let mut appender = start(&cluster.mount(0), append, "true");
    cluster.pause(&[Node::Mount(1)]);
    drop(appender.stdin.take());
    eventually("it is saved", || fs::metadata(cluster.mount(2).join("f")).unwrap().len() == 604);
    appender.kill().unwrap();
    cluster.resume(&[Node::Mount(1)]);
    assert_eq!(appender.wait().unwrap().code(), None);
    eventually("the kernel has the size", || match ioctl_fionread(&reader).unwrap() {
        4 => false,
        size => size == 604 || panic!("the kernel has {size}"),
    });
    watcher.wait().unwrap();
}

/// After the first, the mount puts its kernel's size right, for which it takes the inode's lock.
#[test]
fn a_second_write_can_be_killed_while_the_servers_are_away() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "echo old >f; sync -f .");
    let write = "exec 3<>f; exec python3 -c 'import os
print(flush=True); os.read(0, 1); os.pwrite(3, b\"x\", 9)'";
    let writers = [(); 2].map(|()| start(&cluster.mount(0), write, "true"));
    bash(&cluster.mount(1), "chmod 600 f");
    cluster.pause(&cluster.servers());
    for mut writer in writers {
        drop(writer.stdin.take());
        eventually("it waits", || has_thread_in(writer.id(), &["fuse_", "write_iter"]));
        thread::sleep(Duration::from_millis(200));
        writer.kill().unwrap();
        eventually("it has ended", || writer.try_wait().unwrap().is_some());
        thread::sleep(Duration::from_millis(200));
    }
    cluster.resume(&cluster.servers());
}

#[test]
fn a_store_that_could_not_be_written_back_shows_no_longer() {
    let cluster = cluster_with("echo old >f");
    let (mount, path) = (cluster.mount(0), cluster.mount(0).join("f"));
    lose(&cluster, 0, "echo lost >other");
    let mapping = Mapping::new(&open_both_ways(&path), ProtFlags::READ | ProtFlags::WRITE).unwrap();
    mapping.store(0, b'L');
    assert_eq!(mapping.sync(), Err(Errno::IO));
    eventually("the page has gone", || first_byte(&mapping).is_none());
    drop(mapping);

    accept_loss(&mount);
    let (copy, mut byte) = (tempfile::tempfile().unwrap(), [0]);
    assert_eq!(rustix::fs::sendfile(&copy, File::open(&path).unwrap(), None, 1), Ok(1));
    copy.read_exact_at(&mut byte, 0).unwrap();
    assert_eq!(byte, *b"o");
}

#[test]
fn lost_bytes_leave_the_pages_of_a_file_whose_removal_is_lost_too() {
    let cluster = cluster_with("echo old >f");
    let (mount, path) = (cluster.mount(0), cluster.mount(0).join("f"));
    let mapping = Mapping::view(&File::open(&path).unwrap());
    without_store(&cluster, || {
        bash(&mount, "echo new 1<>f; rm f");
        assert_eq!(first_byte(&mapping), Some(b'n'));
        succeed(&mut cluster.command("evict --label mount-0"));
        eventually("the page has gone", || first_byte(&mapping).is_none());
    });
    accept_loss(&mount);
    syncfs(&mount).unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"old\n");
}

#[test]
fn a_mapping_shows_another_mounts_write_while_a_thread_reads_its_file_ahead() {
    const SIZE: u64 = 256 << 20;
    const STEP: u64 = 128 << 10;
    let cluster = three_mounts();
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("f"));
    let writer = File::create(there).unwrap();
    writer.set_len(SIZE + 8192).unwrap();
    let reader = File::open(here).unwrap();
    let (mapping, steps) = (Mapping::at(&reader, SIZE, ProtFlags::READ).unwrap(), AtomicU64::new(0));
    let read_ahead = |_| {
        let offset = steps.fetch_add(1, Ordering::Relaxed) * STEP % SIZE;
        fadvise(&reader, offset, NonZeroU64::new(4096), Advice::WillNeed).unwrap();
    };
    under_load(1, read_ahead, || {
        for round in 1..=20 {
            assert_eq!(mapping.load(0), round - 1);
            writer.write_all_at(&[round], SIZE).unwrap();
        }
    });
    assert_ne!(steps.into_inner(), 0);
}

/// A `stat` during an `ftruncate` puts the size in doubt. A page that is refused ends the test with `SIGBUS`.
#[test]
fn stores_below_the_end_of_a_file_that_only_grows_all_succeed_beside_a_stat() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, [0; 8]).unwrap();
    let file = open_both_ways(&path);
    let (is_growing, start) = (AtomicBool::new(true), Barrier::new(4));
    thread::scope(|scope| {
        let (file, is_growing, start) = (&file, &is_growing, &start);
        for byte in 0..3 {
            scope.spawn(move || {
                let mapping = Mapping::new(file, ProtFlags::WRITE).unwrap();
                mapping.store(byte, 1);
                start.wait();
                while is_growing.load(Ordering::Relaxed) {
                    mapping.store(byte, 1);
                    thread::yield_now();
                }
            });
        }
        start.wait();
        let mut grown = Ok(());
        under_load(
            1,
            |_| drop(file.metadata()),
            || grown = (9..1000).try_for_each(|size| file.set_len(size)),
        );
        is_growing.store(false, Ordering::Relaxed);
        grown.unwrap();
    });
    assert_eq!(fs::read(&path).unwrap()[..4], [1, 1, 1, 0]);
}

/// A program on mount 0 keeps storing `S` to `f`. The end of the lease has its page written back, and then the program is killed.
fn kill_a_storer_while_the_servers_are_paused() -> TestCluster {
    const STORE: &str = "exec 3<>f; exec python3 -c 'import mmap, time
pages = mmap.mmap(3, 0); pages[0] = 83; print(flush=True)
while True: pages[0] = 83; time.sleep(.001)'";
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    bash(&cluster.mount(0), "echo old >f; sync -f .");
    let mut storer = start(&cluster.mount(0), STORE, "true");
    cluster.pause(&cluster.servers());
    await_waiting_calls(&cluster, 1.0);
    storer.kill().unwrap();
    eventually("it has ended", || storer.try_wait().unwrap().is_some());
    cluster
}

#[test]
fn a_program_with_a_mapped_store_can_be_killed_while_the_servers_are_away_and_the_store_is_saved() {
    let cluster = kill_a_storer_while_the_servers_are_paused();
    cluster.resume(&cluster.servers());
    syncfs(&cluster.mount(0)).unwrap();
    assert_eq!(fs::read(cluster.mount(1).join("f")).unwrap(), b"Sld\n");
}

#[test]
fn a_killed_programs_store_is_a_loud_loss_if_its_mount_is_evicted_and_covers_no_later_write() {
    let cluster = kill_a_storer_while_the_servers_are_paused();
    cluster.pause(&[Node::Mount(0)]);
    cluster.resume(&cluster.servers());
    let seen = bash(&cluster.mount(1), "cat f; until echo new >f; do sleep .1; done; sync -f .");
    cluster.resume(&[Node::Mount(0)]);
    assert_eq!(fs::read(cluster.mount(0).join("f")).unwrap(), b"new\n");
    // The kernel may write a page back at any time.
    assert!(seen == "Sld\n" || syncfs(&cluster.mount(0)).is_err(), "{seen}");
}

/// The kernel drops the page before it sends the write, and no signal ends its wait for that page's lock.
#[test]
#[should_panic(expected = "known issue: a write behind a fault can't be killed")]
fn a_write_to_a_page_that_a_fault_waits_for_can_be_killed() {
    let cluster = TestCluster::up("--mounts 1 --shards 1");
    bash(&cluster.mount(0), "echo old >f; sync -f .");
    let mut writer = start(&cluster.mount(0), "exec 3>>f; echo; read -r || :; echo more >&3", "true");
    let mapping = Mapping::new(&File::open(cluster.mount(0).join("f")).unwrap(), ProtFlags::READ).unwrap();
    cluster.servers().into_iter().for_each(|server| cluster.pause_every_thread(server));
    // The lease ends meanwhile.
    thread::sleep(Duration::from_secs(3));
    let has_ended = thread::scope(|scope| {
        let bytes = mapping.bytes();
        scope.spawn(|| std::hint::black_box(bytes[0]));
        eventually("the fault waits", || has_thread_in("self", &["filemap_fault", "folio_wait"]));
        drop(writer.stdin.take());
        eventually("the write waits for the page", || {
            has_thread_in(writer.id(), &["fuse_file_write_iter", "folio_wait"])
        });
        writer.kill().unwrap();
        // Any other call ends within 1.25 s.
        thread::sleep(Duration::from_secs(3));
        let has_ended = writer.try_wait().unwrap().is_some();
        cluster.resume(&cluster.servers());
        has_ended
    });
    writer.wait().unwrap();
    assert!(has_ended, "known issue: a write behind a fault can't be killed");
}

/// The write-back needs a right that another mount has taken. No signal ends the kernel's wait for that page.
#[test]
#[should_panic(expected = "known issue: msync can't be killed")]
fn an_msync_that_waits_for_the_servers_can_be_killed() {
    const STORE: &str = "exec 3<>f; exec python3 -c 'import mmap, sys
pages = mmap.mmap(3, 0); pages[0]; print(flush=True); sys.stdin.read(); pages[0] = 1; pages.flush()'";
    let cluster = three_mounts();
    bash(&cluster.mount(0), "echo old >f; sync -f .");
    let mut storer = start(&cluster.mount(0), STORE, "true");
    bash(&cluster.mount(1), "chmod 600 f");
    cluster.pause_every_thread(Node::Mount(1));
    cluster.pause(&cluster.servers());
    drop(storer.stdin.take());
    let stack = format!("/proc/{}/stack", storer.id());
    eventually("it waits", || fs::read_to_string(&stack).unwrap().contains("msync"));
    storer.kill().unwrap();
    // Any other call ends within 1.25 s.
    thread::sleep(Duration::from_secs(3));
    let has_ended = storer.try_wait().unwrap().is_some();
    cluster.resume(&[cluster.servers(), vec![Node::Mount(1)]].concat());
    storer.wait().unwrap();
    assert!(has_ended, "known issue: msync can't be killed");
}

/// The kernel sends no request at a store, so it is dated when it is written back.
#[test]
#[should_panic(expected = "limit: a store is dated late")]
fn a_mapped_file_is_no_newer_than_a_local_one_that_was_written_after_its_last_store() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, "old").unwrap();
    let file = open_both_ways(&path);
    let mapping = Mapping::new(&file, ProtFlags::WRITE).unwrap();
    // The kernel may write any one of them back early.
    for round in 0..20 {
        mapping.store(0, round);
        thread::sleep(Duration::from_millis(20));
        let local = tempfile::tempfile().unwrap();
        thread::sleep(Duration::from_millis(20));
        mapping.sync().unwrap();
        let [stored, written] = [&file, &local].map(|it| it.metadata().unwrap().modified().unwrap());
        assert!(stored <= written, "limit: a store is dated late");
    }
}

/// Each mount's appends make its kernel discard the size in a `stat`, so it is brought by a setattr, which zeroes the last page.
#[test]
fn the_end_of_a_log_that_three_mounts_append_to_can_be_sent_from_each() {
    let cluster = TestCluster::up(&format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1, 2].map(|k| cluster.mount(k).join("log"));
    fs::write(&paths[0], "x").unwrap();
    let readers = paths.each_ref().map(|it| File::open(it).unwrap());
    let sink = File::options().write(true).open("/dev/null").unwrap();
    let follow = |mount: usize| {
        let mut last = readers[mount].metadata().unwrap().len() - 1;
        assert_eq!(rustix::fs::sendfile(&sink, &readers[mount], Some(&mut last), 1), Ok(1));
    };
    under_load(3, follow, || {
        thread::scope(|scope| {
            for path in &paths {
                let mut log = File::options().append(true).open(path).unwrap();
                scope.spawn(move || (0..200).for_each(|_| log.write_all(&[b'x'; 200]).unwrap()));
            }
        });
    });
}

/// The truncation is saved, and waits for mount 1. Till then the kernel keeps the old size.
#[test]
fn sendfile_copies_no_zeros_from_a_file_that_its_own_mount_is_truncating() {
    let cluster = three_mounts();
    let [here, seen] = [0, 2].map(|k| cluster.mount(k).join("f"));
    fs::write(&here, [b'x'; 20_000]).unwrap();
    syncfs(&here).unwrap();
    let mut watcher = start(&cluster.mount(1), "exec 3<f", "true");
    let (reader, writer) = (File::open(&here).unwrap(), File::options().write(true).open(&here).unwrap());
    let copy = cluster.scratch().join("copy");
    cluster.pause(&[Node::Mount(1)]);
    thread::scope(|scope| {
        scope.spawn(|| writer.set_len(3).unwrap());
        eventually("the truncation is saved", || fs::metadata(&seen).unwrap().len() == 3);
        let sender = scope
            .spawn(|| rustix::fs::sendfile(File::create(&copy).unwrap(), &reader, None, 20_000).unwrap());
        eventually("it has asked", || sender.is_finished() || has_thread_in("self", &["sendfile"]));
        thread::sleep(Duration::from_millis(200));
        cluster.resume(&[Node::Mount(1)]);
    });
    watcher.wait().unwrap();
    let sent = fs::read(copy).unwrap();
    assert_eq!((sent.len(), &sent[..3]), (3, &b"xxx"[..]));
}

/// Of the threads that call this, one that `goes_first` keeps the others from running.
#[allow(unsafe_code)]
fn run_on_one_core(goes_first: bool) {
    let (allowed, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set((0..CpuSet::MAX_CPU).find(|&core| allowed.is_set(core)).unwrap());
    sched_setaffinity(None, &one).unwrap();
    if goes_first {
        let lowest = libc::sched_param { sched_priority: 1 };
        // SAFETY: the call reads one `sched_param`.
        assert_eq!(unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &raw const lowest) }, 0);
    }
}

/// Whether a fault succeeds in each of so many new files, during a copy into it. That waits for mount 1, which has the file open.
fn faults_outlast_copies(rounds: u32, was_mapped: bool) -> bool {
    let cluster = three_mounts();
    bash(&cluster.mount(0), "head -c 8192 /dev/zero >source; sync -f .");
    let source = open_both_ways(&cluster.mount(0).join("source"));
    (0..rounds).all(|round| {
        let [here, watched, seen] = [0, 1, 2].map(|k| cluster.mount(k).join(round.to_string()));
        fs::write(&here, [0; 4096]).unwrap();
        if was_mapped {
            assert_eq!(Mapping::view(&File::open(&here).unwrap()).load(0), 0);
        }
        syncfs(&cluster.mount(0)).unwrap();
        let (_watcher, target) = (File::open(watched).unwrap(), open_both_ways(&here));
        let turn = Barrier::new(2);
        thread::scope(|scope| {
            let fault = scope.spawn(|| {
                let mapping = Mapping::view(&target);
                turn.wait();
                turn.wait();
                run_on_one_core(true);
                first_byte(&mapping)
            });
            turn.wait();
            cluster.pause_every_thread(Node::Mount(1));
            let copy = scope.spawn(|| {
                run_on_one_core(false);
                rustix::fs::copy_file_range(&source, Some(&mut 0), &target, None, 8192)
            });
            eventually("the copy is saved", || fs::metadata(&seen).unwrap().len() == 8192);
            turn.wait();
            eventually("it has faulted", || fault.is_finished() || has_thread_in("self", &["filemap_fault"]));
            thread::sleep(Duration::from_millis(100));
            cluster.resume(&[Node::Mount(1)]);
            assert_eq!(copy.join().unwrap(), Ok(8192));
            fault.join().unwrap().is_some()
        })
    })
}

#[test]
fn a_fault_outlasts_a_copy_into_a_file_that_has_been_mapped_before() {
    assert!(faults_outlast_copies(10, true));
}

/// Through the source's pages it could copy zeros beside a truncation, and would leave that source counting as mapped.
#[test]
fn copies_between_files_that_were_never_mapped_reserve_nothing() {
    let cluster = three_mounts();
    bash(&cluster.mount(0), "echo x >x; echo y >y; touch z; sync -f .");
    let [x, y, z] = ["x", "y", "z"].map(|name| cluster.mount(0).join(name));
    let copy =
        |from: &File, to: &File| assert_eq!(rustix::fs::copy_file_range(from, None, to, None, 2), Ok(2));
    let (x_to_read, y) = (File::open(&x).unwrap(), open_both_ways(&y));
    copy(&x_to_read, &open_both_ways(&z));
    copy(&y, &open_both_ways(&x));
    fs::write(cluster.mount(1).join("y"), "another's").unwrap();
}

/// The page is refused, and the fault's next tries lock it before the copier can run.
#[test]
#[should_panic(expected = "known issue: a fault beside a copy gives SIGBUS")]
fn a_files_first_fault_outlasts_a_copy_into_it() {
    assert!(faults_outlast_copies(200, false), "known issue: a fault beside a copy gives SIGBUS");
}
