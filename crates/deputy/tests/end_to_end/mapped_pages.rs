//! The kernel writes a mapped page back whole. That must not undo what the same mount has done to its other bytes.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use rustix::fs::{
    Advice, AtFlags, CWD, FallocateFlags, Mode, OFlags, StatxFlags, fadvise, fallocate, openat, statx,
};
use rustix::io::Errno;
use rustix::mm::ProtFlags;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use crate::harness::{
    Cover, NO_TIMEOUTS, TestCluster, bash, eventually, loss, slowdown, succeed, syncfs, under_load,
};
use crate::loss::{assert_stores_are_lost, without_store};
use crate::open_files::{Mapping, open_both_ways};
use crate::page_cache::has_shared_mappings;
use crate::space::{SMALL, assert_no_space, await_refusal, with_a_disk_of};

/// Has the kernel send the write-backs that it has held back.
fn read_ahead(path: &Path) {
    let _ = File::open(path).map(|file| fadvise(file, 0, None, Advice::WillNeed));
}

/// An emulated machine does fewer.
fn rounds(usually: usize) -> usize {
    if slowdown().is_some() { usually / 15 } else { usually }
}

/// In each round `change` returns what the file's first bytes are to be. Meanwhile one thread stores to another byte of
/// that page, and the `readers` have it dropped.
fn assert_changes_stand(can_read: bool, readers: usize, change: impl Fn(&File, u64) -> [u8; 8]) {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, [0; 8192]).unwrap();
    let file = File::options().read(can_read).write(true).open(&path).unwrap();
    let disturb = |thread| {
        if thread > 0 {
            return drop(fs::read(&path).unwrap());
        }
        let mapping = Mapping::new(&open_both_ways(&path), ProtFlags::WRITE).unwrap();
        (0..1_000_000).for_each(|n| mapping.store(2048, n as u8));
    };
    under_load(1 + readers, disturb, || {
        for round in 1..=rounds(1500) as u64 {
            let expected = change(&file, round);
            file.sync_all().unwrap();
            assert_eq!(fs::read(&path).unwrap()[..8], expected, "round {round}");
        }
    });
    syncfs(&cluster.mount(0)).unwrap();
}

fn write(file: &File, round: u64) -> [u8; 8] {
    file.write_all_at(&round.to_le_bytes(), 0).unwrap();
    round.to_le_bytes()
}

#[test]
fn a_write_that_bypasses_a_mapped_page_is_not_undone() {
    assert_changes_stand(false, 0, write);
}

#[test]
fn a_write_into_a_mapped_page_that_is_dropped_meanwhile_is_not_undone() {
    assert_changes_stand(true, 3, write);
}

#[test]
fn a_hole_in_a_mapped_page_is_not_filled_again() {
    assert_changes_stand(false, 1, |file, round| {
        if round % 2 == 1 {
            return write(file, round);
        }
        fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 8).unwrap();
        [0; 8]
    });
}

/// Linux 6.1 leaves the page as it is.
#[test]
fn a_mapping_that_only_reads_shows_a_write_that_bypasses_its_page() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, "a").unwrap();
    let mapping = Mapping::view(&File::open(&path).unwrap());
    assert_eq!(mapping.load(0), b'a');
    File::options().write(true).open(&path).unwrap().write_all(b"b").unwrap();
    assert_eq!(mapping.load(0), b'b');
    File::options().append(true).open(&path).unwrap().write_all(b"c").unwrap();
    assert_eq!(mapping.load(1), b'c');
}

#[test]
fn a_store_over_a_write_that_has_returned_stands() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, [0; 8192]).unwrap();
    let writers = [open_both_ways(&path), File::options().write(true).open(&path).unwrap()];
    let mapping = Mapping::new(&writers[0], ProtFlags::WRITE).unwrap();
    let read = |_| drop(fs::read(&path).unwrap());
    under_load(2, read, || {
        for writer in writers.iter().cycle().take(rounds(500)) {
            writer.write_all_at(&[1], 0).unwrap();
            mapping.store(0, 0);
            mapping.sync().unwrap();
            assert_eq!(fs::read(&path).unwrap()[0], 0);
        }
    });
}

/// One of the files that control the kernel's connection to `mount`.
pub(crate) fn control(mount: &Path, name: &str) -> File {
    let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC).unwrap();
    fsconfig_create(&context).unwrap();
    let controls = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty()).unwrap();
    let stat = statx(CWD, mount, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).unwrap();
    let path = format!("{}/{name}", stat.stx_dev_major << 20 | stat.stx_dev_minor);
    openat(controls, path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).unwrap().into()
}

/// The write-back of the write's first page is slow to come, as on a busy machine, and the drop has yet to get to its second.
#[test]
fn a_store_over_a_write_stands_while_an_earlier_page_is_slow_to_be_dropped() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    // It limits the requests that are sent in the background, such as write-backs.
    let mut limit = &control(&cluster.mount(0), "max_background");
    for end in [8000, 8192] {
        let path = cluster.mount(0).join(end.to_string());
        fs::write(&path, [0; 8192]).unwrap();
        let (file, other) = (open_both_ways(&path), path.with_extension("other"));
        fs::write(&other, [0; 8192]).unwrap();
        let (stored, has_stored) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(move || {
                let mapping = Mapping::new(&file, ProtFlags::WRITE).unwrap();
                mapping.store(0, 1);
                mapping.store(4096, 1);
                limit.write_all(b"0").unwrap();
                stored.send(()).unwrap();
                file.write_all_at(&vec![2; end - 8], 8).unwrap();
                mapping.store(7000, 3);
                stored.send(()).unwrap();
                mapping.sync().unwrap();
            });
            has_stored.recv().unwrap();
            // Only a write that returns too soon gets that far.
            let _ = has_stored.recv_timeout(Duration::from_millis(500));
            limit.write_all(b"1024").unwrap();
            read_ahead(&other);
        });
        let bytes = fs::read(&path).unwrap();
        assert_eq!([bytes[0], bytes[8], bytes[4096], bytes[7000]], [1, 2, 2, 3]);
    }
    syncfs(&cluster.mount(0)).unwrap();
}

/// A program, as what it does first and what it does at its turn.
type Turn = (&'static str, &'static str);
const WRITE: Turn = ("", "os.pwrite(file, bytes([1] * 8), 0)");
const MAP_AND_STORE: Turn = ("", "mmap.mmap(file, 8192)[0] = 2");
const STORE: Turn = ("pages = mmap.mmap(file, 8192)", "pages[100] = 3");

/// For each order, its programs use one page in turn while the servers are stopped, and no page is read ahead or written back.
///
/// None is a thread of the test's. `mmap` waits for such a page with its address space locked, which would stop the test too.
fn assert_nothing_is_lost_in(orders: &[&[Turn]]) {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let mut limit = control(&cluster.mount(0), "max_background");
    for (round, order) in orders.iter().enumerate() {
        bash(&cluster.mount(0), &format!("head -c 8192 /dev/zero >{round}; echo >{round}.other; sync -f ."));
        let [here, there] = [0, 1].map(|k| cluster.mount(k).join(round.to_string()));
        let mut programs = Vec::from_iter(order.iter().map(|(first, then)| start_python(&here, first, then)));
        let mapping = Mapping::new(&open_both_ways(&here), ProtFlags::READ | ProtFlags::WRITE).unwrap();
        mapping.lock_first_page();
        // This takes the right to write, so the write has to wait for the servers.
        fs::read(&there).unwrap();
        cluster.pause(&cluster.servers());
        limit.write_all(b"0").unwrap();
        programs.iter_mut().for_each(let_go_until_it_waits);
        cluster.resume(&cluster.servers());
        // Only a write that returns too soon ends meanwhile.
        thread::sleep(Duration::from_secs(1) * slowdown().unwrap_or(1));
        limit.write_all(b"1024").unwrap();
        read_ahead(&here.with_extension("other"));

        assert!(programs.iter_mut().all(|it| it.wait().unwrap().success()), "round {round}");
        mapping.sync().unwrap();
        syncfs(&cluster.mount(0)).unwrap();
        let (bytes, stored) = (fs::read(there).unwrap(), if order.contains(&STORE) { 3 } else { 0 });
        assert_eq!((&bytes[1..8], bytes[100]), (&[1; 7][..], stored), "round {round}");
        succeed(&mut loss(&cluster.mount(0)));
    }
}

#[test]
fn a_store_to_the_last_page_of_a_write_under_way_is_no_loss() {
    assert_nothing_is_lost_in(&[&[WRITE, MAP_AND_STORE], &[MAP_AND_STORE, WRITE]]);
}

/// Its lock is with whichever of the other two programs first waits for it to be filled or written back.
#[test]
fn a_store_beside_a_write_is_no_loss_while_another_thread_has_their_page_locked() {
    assert_nothing_is_lost_in(&[
        &[WRITE, MAP_AND_STORE, STORE],
        &[WRITE, STORE, MAP_AND_STORE],
        &[STORE, WRITE, MAP_AND_STORE],
        &[STORE, MAP_AND_STORE, WRITE],
        &[MAP_AND_STORE, WRITE, STORE],
        &[MAP_AND_STORE, STORE, WRITE],
    ]);
}

/// Closes its input, and returns once it waits for a mount or a page, or has ended.
fn let_go_until_it_waits(child: &mut Child) {
    drop(child.stdin.take());
    await_wait_or_end(child);
}

fn await_wait_or_end(child: &mut Child) {
    eventually("it waits or has ended", || {
        is_in(child, "fuse") || is_in(child, "filemap_fault") || child.try_wait().unwrap().is_some()
    });
}

/// Whether it sleeps in a function of the kernel's that has `name` in its own.
fn is_in(child: &Child, name: &str) -> bool {
    let read = |file| fs::read_to_string(format!("/proc/{}/{file}", child.id())).unwrap();
    // The stack of one that runs shows where it has passed.
    let is_there = || read("stack").contains(name);
    is_there() && !read("status").contains("State:\tR") && is_there()
}

/// Runs `fail` on a file of two pages while the servers are full, and then `check` on what it returned.
fn with_full_servers<T>(fail: impl FnOnce(&File) -> T, check: impl FnOnce(&TestCluster, T)) {
    let (cluster, small) = with_a_disk_of("512m", &format!("--mounts 2 --shards 1 --no-start {NO_TIMEOUTS}"));
    let (mount, disk) = (cluster.mount(0), cluster.layout.disk(SMALL));
    bash(&mount, "head -c 8192 /dev/zero >f; sync -f .");
    let file = open_both_ways(&mount.join("f"));
    bash(&disk, "fallocate -l $(($(stat -fc '%a * %S' .) - (32 << 20))) filler");
    await_refusal(&mount);
    let left = fail(&file);
    fs::remove_file(disk.join("filler")).unwrap();
    eventually("there is room again", || File::create(cluster.mount(1).join("new")).is_ok());
    // Only a new name takes room. A mount that has had a loss refuses for that.
    let is_full = || File::create(mount.join("newer")).is_err_and(|it| it.kind() == ErrorKind::StorageFull);
    eventually("both mounts know of it", || !is_full());
    drop(file);
    check(&cluster, left);
    drop(small);
}

/// The kernel writes the page back before it sends the write.
#[test]
fn a_write_that_fails_on_a_page_with_stores_has_no_effect_and_they_are_a_loss() {
    let fail = |file: &File| {
        let mappings = [(); 2].map(|()| Mapping::new(file, ProtFlags::READ | ProtFlags::WRITE).unwrap());
        mappings[0].store(0, 1);
        // It gives EIO if the kernel happens to write the page back first, which is the same loss.
        let errno = file.write_at(&[2], 100).map_err(|it| Errno::from_io_error(&it)).unwrap_err();
        assert!(matches!(errno, Some(Errno::NOSPC | Errno::IO)), "{errno:?}");
        mappings
    };
    with_full_servers(fail, |cluster, mappings| {
        // Once the loss is known, its descriptor can read no page.
        if loss(&cluster.mount(0)).output().unwrap().status.success() {
            mappings[1].load(0);
        }
        assert!(mappings[0].sync().is_err());
        drop(mappings);
        assert_eq!(fs::read(cluster.mount(1).join("f")).unwrap(), [0; 8192]);
        assert_stores_are_lost(&cluster.mount(0), &cluster.mount(0).join("f"));
    });
}

#[test]
fn a_write_that_fails_on_pages_without_stores_leaves_nothing_in_them() {
    let fail = |file: &File| {
        let mapping = Mapping::new(file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
        for (offset, len) in [(100, 1), (100, 1), (0, 5000), (0, 8192), (8000, 1000)] {
            assert_no_space(file.write_at(&vec![2; len], offset));
            assert!(mapping.bytes() == [0; 8192], "{len} bytes at {offset}");
        }
        assert_no_space(file.write_at(&[2; 8192], 0));
        mapping
    };
    with_full_servers(fail, |cluster, mapping| {
        mapping.store(100, 1);
        mapping.store(8100, 1);
        mapping.sync().unwrap();
        assert_eq!(fs::read(cluster.mount(1).join("f")).unwrap()[99..102], [0, 1, 0]);
        syncfs(&cluster.mount(0)).unwrap();
    });
}

/// Opens `path` as `file` and does `first`. It does `then` once its input is closed.
pub(crate) fn start_python(path: &Path, first: &str, then: &str) -> Child {
    let script = format!(
        "
import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
{first}
print(flush=True)
sys.stdin.read()
{then}"
    );
    let mut python = Command::new("python3");
    python.args(["-c", &script]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = python.spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    child
}

/// It writes a 2 at offset 100.
fn start_writer(path: &Path) -> Child {
    start_python(path, "os.pwrite(file, b'\\0', 100); os.fsync(file)", "os.pwrite(file, b'\\2', 100)")
}

/// Nobody hears that it failed, so it may stand.
#[test]
fn a_write_that_is_killed_on_a_page_with_stores_is_no_loss() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, [0; 8192]).unwrap();
    let (file, mut writer) = (open_both_ways(&path), start_writer(&path));
    let mappings = [(); 2].map(|()| Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap());
    mappings[0].store(0, 1);
    bash(&cluster.mount(1), "chmod 600 f");
    cluster.pause(&cluster.servers());
    drop(writer.stdin.take());
    eventually("it waits for the mount", || is_in(&writer, "fuse"));
    // This gives the mount time to read the request, and then to hear of the signal. The test holds however far it gets.
    thread::sleep(Duration::from_millis(500));
    writer.kill().unwrap();
    thread::sleep(Duration::from_secs(2));
    cluster.resume(&cluster.servers());
    writer.wait().unwrap();
    assert_eq!(mappings[1].load(0), 1);
    mappings[0].sync().unwrap();
    assert_eq!(fs::read(cluster.mount(1).join("f")).unwrap()[0], 1);
    syncfs(&cluster.mount(0)).unwrap();
}

pub(crate) fn is_old_kernel() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    ["6.1.", "6.12."].iter().any(|it| release.starts_with(it))
}

pub(crate) fn fail_on_old_kernels(test: fn(), issue: &str) {
    if is_old_kernel() {
        let failure = std::panic::catch_unwind(test).expect_err("the known issue has gone");
        assert!(failure.downcast::<String>().unwrap().contains(issue));
    }
}

/// The kernel takes back a request that the mount has yet to read.
#[test]
fn a_write_that_is_killed_before_the_mount_reads_it_leaves_nothing_in_its_page() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, [0; 8192]).unwrap();
    let (file, mut writer) = (open_both_ways(&path), start_writer(&path));
    let mapping = Mapping::view(&file);
    mapping.lock_first_page();
    stop_and_kill(&cluster, &mut writer);
    cluster.resume(&[Node::Mount(0)]);
    writer.wait().unwrap();
    let (here, there) = (mapping.load(100), fs::read(cluster.mount(1).join("f")).unwrap()[100]);
    assert_eq!(here, there);
}

/// Stops the first mount, and kills `writer` in its write.
fn stop_and_kill(cluster: &TestCluster, writer: &mut Child) {
    cluster.pause_every_thread(Node::Mount(0));
    // No program can be started now, since it would close the file.
    drop(writer.stdin.take());
    eventually("it waits for the mount", || is_in(writer, "fuse"));
    // That wakes it, unless no signal can end its wait.
    writer.kill().unwrap();
    await_wait_or_end(writer);
}

/// The dying writer is held up in closing another file, so the page is still dirty when a second mapping faults on it.
#[test]
fn a_store_outlives_a_write_that_is_killed_before_the_mount_reads_it() {
    assert_store_outlives_a_killed_write(false);
}

#[test]
fn a_store_outlives_a_killed_write_on_a_mount_that_is_covered() {
    assert_store_outlives_a_killed_write(true);
}

fn assert_store_outlives_a_killed_write(is_covered: bool) {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "head -c 8192 /dev/zero >f; echo >f.other");
    let path = cluster.mount(0).join("f");
    let file = open_both_ways(&path);
    let mut reader = start_python(&path, "pages = mmap.mmap(file, 8192)", "pages[0]");
    let first = "os.dup2(os.open(sys.argv[1] + '.other', os.O_RDONLY), 2); os.pwrite(file, b'\\0', 100)";
    let mut writer = start_python(&path, first, "os.pwrite(file, b'\\2', 100)");
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    let cover = is_covered.then(|| Cover::new(cluster.mount(0), "size=1m"));
    mapping.lock_first_page();
    mapping.store(0, 1);
    stop_and_kill(&cluster, &mut writer);
    let_go_until_it_waits(&mut reader);
    cluster.resume(&[Node::Mount(0)]);
    assert!(reader.wait().unwrap().success());
    writer.wait().unwrap();
    mapping.sync().unwrap();
    assert_eq!([mapping.load(0), fs::read(cluster.mount(1).join("f")).unwrap()[0]], [1; 2]);
    drop(cover);
    succeed(&mut loss(&cluster.mount(0)));
    syncfs(&cluster.mount(0)).unwrap();
}

/// An exit status.
const LEASE_IS_BROKEN: i32 = 3;
const TAKE_LEASE: &str = "
import fcntl, signal
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)";

/// It has a write lease on `f`. Once its input is closed it does `meanwhile`, reads one page, and succeeds if it still has that.
fn start_leaseholder(cluster: &TestCluster, meanwhile: &str) -> Child {
    start_reader(cluster, TAKE_LEASE, meanwhile)
}

/// The same, but the lease is left to `first` or `meanwhile`.
fn start_reader(cluster: &TestCluster, first: &str, meanwhile: &str) -> Child {
    let then = format!(
        "
assert os.read(file, 1) == b'0'
sys.exit(0 if fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK else {LEASE_IS_BROKEN})"
    );
    bash(&cluster.mount(1), "echo 0 >f; echo >other");
    start_python(&cluster.mount(0).join("f"), first, &format!("{meanwhile}{then}"))
}

#[test]
fn a_read_of_one_page_keeps_its_readers_own_lease() {
    const REQUESTS: &str = r#"
import select, subprocess
os.chdir(os.path.dirname(sys.argv[1]))
select.select([file], [], [], 0)
for call in ["os.isatty(file)", "os.getxattr(file, 'user.a')", "os.setxattr(file, 'user.a', b'')", "os.listdir()",
             "os.stat('x' * 300)", "os.open('.', os.O_TMPFILE | os.O_RDWR)"]:
    try: exec(call)
    except OSError: pass
subprocess.run('stat other; touch new; rm new; fallocate -c -l 1 other', shell=True, capture_output=True)"#;
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    // A gap that `syncfs` left would count for as long as the file is open.
    let sync = "import ctypes; assert ctypes.CDLL(None).syncfs(file) == 0";
    let mut reader = start_reader(&cluster, sync, &format!("{TAKE_LEASE}{REQUESTS}"));
    assert!(reader.wait().unwrap().success());
}

#[test]
fn a_read_keeps_its_readers_own_lease_after_a_call_was_killed_unread() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let mut reader = start_leaseholder(&cluster, "");
    let mut victim = start_python(&cluster.mount(0).join("other"), "", "os.fstat(file)");
    cluster.pause_every_thread(Node::Mount(0));
    drop(victim.stdin.take());
    eventually("it waits for the mount", || is_in(&victim, "fuse"));
    victim.kill().unwrap();
    eventually("it has left its call", || fs::read_link(format!("/proc/{}/exe", victim.id())).is_err());
    cluster.resume(&[Node::Mount(0)]);
    victim.wait().unwrap();
    assert!(reader.wait().unwrap().success());
}

/// The first mount maps a file of 100 bytes, and the second appends 900. Returns what that reads after `use_it` and a sync.
fn after_an_append(cluster: &TestCluster, use_it: impl FnOnce(&File, &Mapping)) -> Vec<u8> {
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("f"));
    fs::write(&here, [b'a'; 100]).unwrap();
    let file = open_both_ways(&here);
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    let mut appender = File::options().append(true).open(&there).unwrap();
    appender.write_all(&[b'b'; 900]).and_then(|()| appender.sync_all()).unwrap();
    drop(appender);
    use_it(&file, &mapping);
    file.sync_all().unwrap();
    fs::read(&there).unwrap()
}

#[test]
fn a_store_into_what_another_mount_has_appended_to_its_page_is_saved() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    assert_eq!(after_an_append(&cluster, |_, mapping| mapping.store(500, b'S'))[499..502], *b"bSb");
}

#[test]
fn a_store_below_the_old_end_leaves_what_another_mount_has_appended() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let calls: [fn(&File); 4] = [
        |file| rustix::fs::fchmod(file, Mode::RWXU).unwrap(),
        |file| file.set_len(8192).unwrap(),
        |file| fallocate(file, FallocateFlags::empty(), 0, 8192).unwrap(),
        |file| file.write_all_at(b"far", 5000).unwrap(),
    ];
    for call in calls {
        let bytes = after_an_append(&cluster, |file, mapping| {
            mapping.store(0, b'S');
            call(file);
            mapping.store(1, b'T');
        });
        assert_eq!((&bytes[..3], &bytes[100..1000]), (&b"STa"[..], &[b'b'; 900][..]));
    }
}

/// A drop could lose a direct read into that page.
#[test]
fn fsync_of_a_directory_drops_no_page_of_its_files_nor_of_a_leased_one_elsewhere() {
    const SCRIPT: &str = "
import ctypes
os.chdir(os.path.dirname(sys.argv[1])); os.mkdir('d')
inside = os.open('d/f', os.O_RDWR | os.O_CREAT); os.ftruncate(inside, 2)
mappings, present = [mmap.mmap(it, 2) for it in (file, inside)], ctypes.c_ubyte()
for pages in mappings: pages[1] = 7
os.fsync(os.open('d', os.O_RDONLY))
for pages in mappings:
    at = ctypes.byref(ctypes.c_char.from_buffer(pages))
    assert ctypes.CDLL(None).mincore(at, ctypes.c_size_t(2), ctypes.byref(present)) == 0 and present.value & 1";
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let status = start_leaseholder(&cluster, SCRIPT).wait().unwrap();
    assert!(status.success(), "{status}");
}

/// To wait for its pages, the mount would open the file.
#[test]
fn syncfs_keeps_a_write_lease_and_saves_the_holders_stores() {
    sync_beside_a_lease("", "syncfs(file)");
}

#[test]
fn fsync_of_a_directory_keeps_a_write_lease_and_saves_the_holders_stores() {
    sync_beside_a_lease("", "fsync(os.open(os.path.dirname(sys.argv[1]), os.O_RDONLY))");
}

#[test]
fn syncfs_keeps_a_write_lease_whose_opener_has_ended() {
    const REOPEN: &str = "
import threading, time
os.close(file)
opened = []
opener = threading.Thread(target=lambda: opened.append(os.open(sys.argv[1], os.O_RDWR)))
opener.start()
opener.join()
while os.path.exists(f'/proc/self/task/{opener.native_id}'): time.sleep(0.01)
[file] = opened
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)";
    sync_beside_a_lease(REOPEN, "syncfs(file)");
}

fn sync_beside_a_lease(first: &str, sync: &str) {
    const SCRIPT: &str = "
import ctypes, threading
signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK))
pages, outcomes = mmap.mmap(file, 2), []
pages[1] = 7
thread = threading.Thread(target=lambda: outcomes.append(ctypes.CDLL(None).SYNC))
thread.start()
while thread.is_alive(): thread.join(0.01)
assert outcomes == [0] and open(sys.argv[1].replace('mnt0/f', 'mnt1/f'), 'rb').read() == bytes([48, 7])";
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let script = format!("{first}{}", SCRIPT.replace("SYNC", sync));
    let status = start_leaseholder(&cluster, &script).wait().unwrap();
    assert_ne!(status.code(), Some(LEASE_IS_BROKEN), "syncfs has broken the lease");
    assert!(status.success(), "{status}");
}

/// Counts the daemon's reads, since times depend on the machine.
#[test]
fn syncfs_is_not_held_up_by_a_program_with_many_threads_and_descriptors() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let script = format!(
        r"python3 - <<END
import ctypes, os, threading
others, opened = [os.open('/dev/null', os.O_RDONLY) for _ in range(400)], threading.Semaphore(0)
def hold(name):
    file = os.open(name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 1)
    os.posix_fadvise(file, 0, 1, os.POSIX_FADV_WILLNEED)
    opened.release()
    threading.Event().wait()
for n in range(40):
    threading.Thread(target=hold, args=[str(n)], daemon=True).start()
    opened.acquire()
reads = lambda: int(open('/proc/{daemon}/io').read().split('syscr:')[1].split()[0])
before = reads()
assert ctypes.CDLL(None).syncfs(os.open('.', os.O_RDONLY)) == 0
assert reads() - before < 16000, reads() - before
END"
    );
    bash(&cluster.mount(0), &script);
}

/// The fault's read is short, but the kernel takes no size from it: a purge or, as here, an allocation has overtaken it.
#[test]
fn a_store_leaves_a_file_as_short_as_another_mount_has_cut_it() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("f"));
    bash(&cluster.mount(1), "head -c 4000 /dev/urandom >f; sync -f .");
    syncfs(&cluster.mount(1)).unwrap();
    let file = open_both_ways(&here);
    let mut storer = start_python(&here, "pages = mmap.mmap(file, 4000)", "pages[0] = 83; pages.flush()");
    bash(&cluster.mount(1), "truncate -s 100 f; sync f");
    without_store(&cluster, || {
        drop(storer.stdin.take());
        eventually("the read waits", || {
            cluster.metric(Node::Mount(0), "deputy_mount_store_retries_total") > 0.0
        });
        fallocate(&file, FallocateFlags::empty(), 0, 1).unwrap();
    });
    assert!(storer.wait().unwrap().success());
    let bytes = fs::read(&there).unwrap();
    assert_eq!((bytes.len(), bytes[0]), (100, b'S'));
}

/// The write-back waits for the other mount, which is stopped. An old kernel's `munmap` does not.
#[test]
fn nothing_that_follows_munmap_overtakes_its_stores() {
    const SCRIPT: &str = "
import ctypes, fcntl
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
at = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(4096), 3, 1, file, ctypes.c_long(0))); os.close(file)
os.chdir(sys.argv[1] + '.out'); other = os.open('other', os.O_WRONLY); fcntl.flock(other, fcntl.LOCK_EX)
ctypes.memset(at, 0, 1)";
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let signs = [
        "os.mkdir('DONE')",
        "os.write(other, b'done')",
        "fcntl.flock(other, fcntl.LOCK_UN)",
        "os.close(other)",
    ];
    for (k, sign) in signs.into_iter().enumerate() {
        bash(
            &cluster.mount(0),
            &format!("head -c 4096 /dev/zero >{k}; mkdir {k}.out; : >{k}.out/other; sync -f ."),
        );
        let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join(k.to_string()));
        let then = format!("ctypes.memset(at, 1, 1); libc.munmap(at, 4096); {sign}; print(flush=True)");
        let mut storer = start_python(&here, SCRIPT, &then);
        (0..3).for_each(|_| drop(fs::read(&there).unwrap()));
        cluster.pause(&[Node::Mount(1)]);
        drop(storer.stdin.take());
        let (mut output, (sender, has_signed)) = (storer.stdout.take().unwrap(), mpsc::channel());
        thread::spawn(move || sender.send(output.read_exact(&mut [0]).is_ok()));
        let was_early = has_signed.recv_timeout(Duration::from_secs(2)).is_ok();
        // The other mount may have been given no right to cache the file, and then nothing had to wait.
        let was_waiting = cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls") > 0.0;
        cluster.resume(&[Node::Mount(1)]);
        assert!(storer.wait().unwrap().success());
        assert!(!(was_early && was_waiting), "{sign} has overtaken the stores");
        assert_eq!(fs::read(&there).unwrap()[0], 1);
    }
}

/// Each page is a write-back of its own, and the kernel sends 1,024 at a time.
#[test]
fn a_change_after_munmap_overtakes_none_of_thousands_of_scattered_stores() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    // On a small machine the mount would be allowed too few dirty pages.
    let prepare = "truncate -s 64M f; : >DONE; sync .
        number=$(stat -c %Hd:%Ld .); cd /sys/class/bdi; cd $number-fuseblk || cd $number
        echo 100 >max_ratio; echo 0 >strict_limit";
    bash(&cluster.mount(0), prepare);
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let script = format!(
        "python3 - <<END
import ctypes, os, re, signal
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
file, done, size = os.open('f', os.O_RDWR), os.open('DONE', os.O_WRONLY), ctypes.c_size_t(64 << 20)
os.write(done, b'not ')
at = libc.mmap(None, size, 3, 1, file, ctypes.c_long(0)); os.close(file)
for n in range(8192): ctypes.string_at(at + n * 8192, 1)
is_old = [int(it) for it in re.findall('[0-9]+', os.uname().release)] < [6, 16]
if is_old: os.kill({daemon}, signal.SIGSTOP)
for n in range(8192): ctypes.memset(at + n * 8192, 1, 1)
libc.munmap(ctypes.c_void_p(at), size)
counts = dict(map(str.split, open('/proc/vmstat')))
os.kill({daemon}, signal.SIGCONT)
os.pwrite(done, b'done', 0)
print(os.pread(os.open('{}/f', os.O_RDONLY), 1, 8191 * 8192)[0])
assert not is_old or int(counts['nr_writeback_temp']) > 4096, counts['nr_writeback_temp']
END
        sync f; [ f -nt DONE ] && echo later || echo earlier",
        cluster.mount(1).display()
    );
    assert_eq!(bash(&cluster.mount(0), &script), "1\nearlier\n");
}

/// No request of the program's waits, so nothing can. This is expected to fail on the kernels where it is known to.
#[test]
fn munmap_returns_before_an_old_kernel_has_written_its_stores_back() {
    const ISSUE: &str = "known issue: munmap does not wait";
    fail_on_old_kernels(|| assert!(is_read_after_munmap(|_| {}), "{ISSUE}"), ISSUE);
}

/// Likewise expected to fail. A limit of zero stands for reads that have taken all of it.
#[test]
fn a_change_follows_stores_that_an_old_kernel_holds_behind_other_requests() {
    const ISSUE: &str = "known issue: a change overtakes stores that the kernel holds";
    fn sign(cluster: &TestCluster) {
        fs::create_dir(cluster.mount(0).join("DONE")).unwrap();
        assert!(cluster.mount(1).join("DONE").is_dir());
    }
    fail_on_old_kernels(|| assert!(is_read_after_munmap(sign), "{ISSUE}"), ISSUE);
}

/// Whether another mount has the store after `then`. It must have the old byte otherwise, and the store in the end.
fn is_read_after_munmap(then: fn(&TestCluster)) -> bool {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "head -c 8192 /dev/zero >f; echo >other; sync -f .");
    let file = open_both_ways(&cluster.mount(0).join("f"));
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    drop(file);
    let mut limit = control(&cluster.mount(0), "max_background");
    mapping.lock_first_page();
    // The write-back is slow to come. The kernel may begin it as soon as the store is made.
    limit.write_all(b"0").unwrap();
    mapping.store(0, 1);
    drop(mapping);
    then(&cluster);
    let first_byte = || fs::read(cluster.mount(1).join("f")).unwrap()[0];
    let byte = first_byte();
    limit.write_all(b"1024").unwrap();
    read_ahead(&cluster.mount(0).join("other"));
    assert!(byte <= 1, "{byte}");
    eventually("the store has arrived", || first_byte() == 1);
    byte == 1
}

/// Whether the bytes are saved that a read on `mount` puts into a mapping of `f`, if it waits while `meanwhile` runs.
pub(crate) fn keeps_a_read(mount: u32, read: &str, meanwhile: impl FnOnce(&TestCluster, &File)) -> bool {
    let [saved, source] = after_a_read(mount, &format!("assert {read} == 2500000; pages.flush()"), meanwhile);
    saved[100..2_500_100] == source[..2_500_000]
}

/// The same for a `script` that begins with the read. Returns what `f` and the source have after it and a sync.
pub(crate) fn after_a_read(
    mount: u32,
    script: &str,
    meanwhile: impl FnOnce(&TestCluster, &File),
) -> [Vec<u8>; 2] {
    let cluster = TestCluster::up(&format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"));
    let (synced, contents) = after_a_read_in(&cluster, mount, script, meanwhile);
    synced.unwrap();
    contents
}

/// The same, with the outcome of that sync.
pub(crate) fn after_a_read_in(
    cluster: &TestCluster,
    mount: u32,
    script: &str,
    meanwhile: impl FnOnce(&TestCluster, &File),
) -> (std::io::Result<()>, [Vec<u8>; 2]) {
    bash(&cluster.mount(0), "mkdir in out; sync -f .");
    after_a_read_into(cluster, &cluster.mount(0).join("out"), mount, script, meanwhile)
}

/// The same, if the directories are there, and `out` leads to that one.
pub(crate) fn after_a_read_into(
    cluster: &TestCluster,
    out: &Path,
    mount: u32,
    script: &str,
    meanwhile: impl FnOnce(&TestCluster, &File),
) -> (std::io::Result<()>, [Vec<u8>; 2]) {
    bash(out, "truncate -s 3M f; sync -f .");
    bash(&cluster.mount(2), "seq 400000 >in/source; sync -f .");
    let (path, source) = (out.join("f"), cluster.mount(mount).join("in/source"));
    let first = format!(
        "source = os.open({source:?}, os.O_RDONLY); raw = open(source, 'rb', 0); pages = mmap.mmap(file, 0); view = memoryview(pages); pages[0] = 0"
    );
    let file = open_both_ways(&path);
    let mut reader =
        start_python(&path, &format!("{first}; there = {:?}", cluster.mount(1).join("out/f")), script);
    // Whoever reads the source must now wait for the third mount.
    bash(&cluster.mount(2), "touch in/source; sync -f .");
    cluster.pause_every_thread(Node::Mount(2));
    drop(reader.stdin.take());
    eventually("the read waits", || is_in(&reader, "fuse_direct_io") && is_in(&reader, "request_wait"));
    meanwhile(cluster, &file);
    cluster.resume(&[Node::Mount(2)]);
    assert!(reader.wait().unwrap().success());
    (file.sync_all(), ["out/f", "in/source"].map(|name| fs::read(cluster.mount(1).join(name)).unwrap()))
}

pub(crate) const READ: &str = "os.readv(source, [view[100:2500100]])";
const READ_IN_PIECES: &str = "os.preadv(source, [view[100:5000], view[5000:2500100]], 0)";

pub(crate) fn map_again(_: &TestCluster, file: &File) {
    Mapping::new(file, ProtFlags::READ).unwrap();
}

#[test]
fn a_read_into_a_mapping_outlasts_a_write_to_one_of_its_pages() {
    assert!(keeps_a_read(0, READ, |_, file| file.write_all_at(b"progress", 0).unwrap()));
}

#[test]
fn a_read_into_a_mapping_outlasts_another_mmap_of_that_file() {
    let plain = "raw.readinto(view[100:2500100])";
    assert_eq!([READ, READ_IN_PIECES, plain].map(|read| keeps_a_read(0, read, map_again)), [true; 3]);
}

#[test]
fn a_direct_read_from_elsewhere_into_a_mapping_outlasts_a_write_to_another_page() {
    assert!(keeps_a_read(1, READ, |cluster, file| {
        for _ in 0..3 {
            file.write_all_at(b"progress", 3_000_000).unwrap();
            file.metadata().unwrap();
            fs::metadata(cluster.mount(0).join("out/f")).unwrap();
        }
    }));
}

#[test]
fn a_direct_read_from_elsewhere_into_a_mapping_outlasts_another_mounts_chmod() {
    assert!(keeps_a_read(1, READ, |cluster, _| drop(bash(&cluster.mount(1), "chmod 600 out/f"))));
}

/// The mapping's mount hears nothing of that read, and the kernel drops the pages unasked. `late_reads` has this for newer kernels.
#[test]
fn a_direct_read_from_elsewhere_into_a_mapping_outlasts_another_mmap_of_that_file() {
    const ISSUE: &str = "known issue: a direct read into a mapping is lost";
    fail_on_old_kernels(|| assert!(keeps_a_read(1, READ, map_again), "{ISSUE}"), ISSUE);
}

/// As [`after_an_append`], but the first mount has also written through its descriptor.
fn after_a_write_and(change: impl FnOnce(&File), use_it: impl FnOnce(&File, &Mapping)) -> Vec<u8> {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("f"));
    fs::write(&here, "").unwrap();
    let file = open_both_ways(&here);
    file.write_all_at(&[b'a'; 100], 0).unwrap();
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    let other = File::options().append(true).open(&there).unwrap();
    change(&other);
    other.sync_all().unwrap();
    drop(other);
    use_it(&file, &mapping);
    file.sync_all().unwrap();
    fs::read(&there).unwrap()
}

#[test]
fn a_store_beside_a_writer_undoes_neither_an_append_nor_a_cut() {
    let append = |mut file: &File| file.write_all(&[b'b'; 900]).unwrap();
    let bytes = after_a_write_and(append, |file, mapping| {
        mapping.store(0, b'S');
        file.write_all_at(b"far", 5000).unwrap();
    });
    assert_eq!((bytes[0], &bytes[100..1000]), (b'S', &[b'b'; 900][..]));
    assert_eq!(after_a_write_and(|file| file.set_len(3).unwrap(), |_, it| it.store(0, b'S')), b"Saa");
}

/// That fetch keeps its pages locked.
#[test]
fn a_mapping_shows_another_mounts_write_while_an_earlier_page_waits_for_the_store() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("f"));
    bash(&cluster.mount(1), "head -c 32M /dev/urandom >f; sync -f .");
    let (writer, last) = (File::options().write(true).open(&there).unwrap(), 64 << 20);
    writer.write_all_at(b"old", last).and_then(|()| writer.sync_all()).unwrap();
    let kind = if has_shared_mappings() { "SHARED" } else { "PRIVATE" };
    let first = format!(
        "pages = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_{kind}, prot=mmap.PROT_READ); pages[{last}]"
    );
    let mut slow = start_python(&here, &first, "pages[24 << 20]");
    let mut looker = start_python(&here, &first, &format!("assert pages[{last}:] == b'new'"));
    // The small write needs no store.
    let [store, away] = ["store", "store.away"].map(|name| cluster.layout.root().join(name));
    fs::rename(&store, &away).unwrap();
    drop(slow.stdin.take());
    eventually("the read waits", || cluster.metric(Node::Mount(0), "deputy_mount_store_retries_total") > 0.0);
    writer.write_all_at(b"new", last).unwrap();
    let looked = looker.wait().unwrap();
    fs::rename(&away, &store).unwrap();
    assert!(looked.success());
    assert!(slow.wait().unwrap().success());
}

#[test]
fn an_mtime_that_is_set_after_a_store_outlasts_munmap_but_not_a_later_store() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let (path, time) = (cluster.mount(0).join("f"), std::time::UNIX_EPOCH + Duration::from_secs(1 << 30));
    fs::write(&path, [0; 8192]).unwrap();
    for stores_again in [false, true] {
        let file = open_both_ways(&path);
        let mapping = Mapping::new(&file, ProtFlags::WRITE).unwrap();
        mapping.store(0, 1);
        file.set_modified(time).unwrap();
        if stores_again {
            mapping.store(1, 2);
        }
        drop(mapping);
        file.sync_all().unwrap();
        assert_eq!(file.metadata().unwrap().modified().unwrap() > time, stores_again);
    }
    assert_eq!(fs::read(&path).unwrap()[..2], [1, 2]);
}

/// Each read has its pages dropped, and they are filled again before its bytes reach the old ones.
#[test]
fn reads_into_a_mapping_that_another_process_loads_from_are_no_loss() {
    const SCRIPT: &str = "
import time
pages, source = mmap.mmap(file, 0), os.open(sys.argv[1] + '.source', os.O_RDONLY)
if (loader := os.fork()) == 0:
    while True: pages[0]; time.sleep(0.0001)
try:
    for at in range(rounds):
        assert os.preadv(source, [memoryview(pages)[9:]], at) == 65527 and pages[9:] == os.pread(source, 65527, at)
    pages.flush()
finally:
    os.kill(loader, 9); os.wait()";
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "truncate -s 64K f; head -c 100K /dev/urandom >f.source");
    let mut reader = start_python(&cluster.mount(0).join("f"), &format!("rounds = {}", rounds(60)), SCRIPT);
    assert!(reader.wait().unwrap().success());
    syncfs(&cluster.mount(0)).unwrap();
}

/// Before Linux 6.16 no page can be held, which is a known issue. A byte that is not saved there must be as it was.
fn assert_read_outlasts(meanwhile: impl FnOnce(&TestCluster, &File)) {
    let [saved, source] = after_a_read(1, &format!("assert {READ} == 2500000; pages.flush()"), meanwhile);
    let may_be_lost = is_old_kernel();
    let is_right = |(saved, read): (&u8, &u8)| saved == read || may_be_lost && *saved == 0;
    assert!(saved[100..2_500_100].iter().zip(&source).all(is_right));
}

#[test]
fn a_direct_read_from_elsewhere_into_a_mapping_outlasts_a_write_to_its_page_and_a_truncation() {
    assert_read_outlasts(|_, file| file.write_all_at(b"progress", 0).and(file.set_len(2_600_000)).unwrap());
}

#[test]
fn a_direct_read_from_elsewhere_into_a_mapping_outlasts_a_sync_and_then_a_purge() {
    assert_read_outlasts(|cluster, file| {
        let _reader = File::open(cluster.mount(0).join("out/f")).unwrap();
        file.sync_all().unwrap();
        bash(&cluster.mount(1), "chmod 600 out/f");
    });
}

#[test]
fn stores_to_more_pages_than_are_kept_are_saved() {
    let (cluster, pages) = (TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}")), rounds(12_000));
    bash(&cluster.mount(0), &format!("truncate -s {} f", pages * 4096));
    let store = format!("pages = mmap.mmap(file, 0); pages[::4096] = b'S' * {pages}; pages.flush()");
    assert!(start_python(&cluster.mount(0).join("f"), "", &store).wait().unwrap().success());
    assert!(fs::read(cluster.mount(1).join("f")).unwrap().iter().step_by(4096).all(|&byte| byte == b'S'));
}

/// The kernel locks the pages of read-ahead before it waits for room in its queue.
#[test]
fn another_mounts_write_returns_though_read_ahead_fills_the_kernels_queue() {
    const SCRIPT: &str = "
import mmap, os, subprocess, sys, time
pages = mmap.mmap(os.open('mnt0/f', os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
if (reader := os.fork()) == 0:
    while True:
        for at in range(0, len(pages), 8192): pages.madvise(mmap.MADV_WILLNEED, at, 4096)
try:
    for digit in sys.argv[1]:
        time.sleep(0.1)
        subprocess.Popen(f'printf {digit} | dd of=mnt1/f bs=8K seek=16383 conv=notrunc', shell=True).wait(int(sys.argv[2]))
        print(chr(pages[-8192]), end='')
finally:
    os.kill(reader, 9)";
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(1), "truncate -s 128M f");
    let mut python = Command::new("python3");
    let [digits, seconds] = if slowdown().is_some() { ["1", "900"] } else { ["12345", "120"] };
    assert_eq!(
        succeed(python.args(["-c", SCRIPT, digits, seconds]).current_dir(cluster.layout.root())),
        digits
    );
}
