//! A direct read from another mount lands in the pages of a mapping after they have been dropped.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;

use deputy_local::Node;
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, accept_loss, bash, fsync, syncfs};
use crate::jobs::{Job, job};
use crate::kernel::errno;
use crate::mapped_pages::{READ, after_a_read, after_a_read_in, keeps_a_read, map_again};
use crate::open_files::Mapping;

/// The file gets new pages, which lack what is being read.
fn fill_again(_: &TestCluster, file: &File) {
    let mapping = Mapping::new(file, ProtFlags::READ).unwrap();
    assert_eq!(mapping.load(200), 0);
}

#[test]
fn a_read_outlasts_whatever_drops_its_pages() {
    let drops: [fn(&TestCluster, &File); 6] = [
        map_again,
        fill_again,
        |_, file| file.write_all_at(b"progress", 0).unwrap(),
        |_, file| file.set_len(4 << 20).unwrap(),
        |cluster, file| {
            file.sync_all().unwrap();
            map_again(cluster, file);
        },
        |cluster, _| {
            let _reader = File::open(cluster.mount(0).join("out/f")).unwrap();
            bash(&cluster.mount(1), "chmod 600 out/f");
        },
    ];
    assert_eq!(drops.map(|drop_pages| keeps_a_read(1, READ, drop_pages)), [true; 6]);
}

#[test]
fn each_call_that_shows_or_saves_stores_does_so_for_a_read_into_dropped_pages() {
    let elsewhere = "open(there, 'rb').read(104)[100:]";
    for (call, seen) in [
        ("pass", "pages[100:104]"),
        ("pass", "os.pread(file, 4, 100)"),
        ("pages.flush()", elsewhere),
        ("os.close(file)", elsewhere),
        ("os.fsync(os.open(os.path.dirname(os.readlink(f'/dev/fd/{file}')), 0))", elsewhere),
        ("import ctypes; assert ctypes.CDLL(None).syncfs(file) == 0", elsewhere),
    ] {
        after_a_read(1, &format!("{READ}; {call}; assert {seen} == b'1\\n2\\n', {call:?}"), map_again);
    }
}

/// They put back the zeros that the dropped page had.
#[test]
fn a_read_into_dropped_pages_undoes_no_later_change() {
    for change in [
        "os.pwrite(file, bytes(8), 200)",
        "pages[200:208] = bytes(8)",
        "os.ftruncate(file, 200); os.ftruncate(file, 3 << 20)",
    ] {
        let [saved, source] = after_a_read(1, &format!("{READ}; {change}"), map_again);
        assert_eq!((&saved[100..200], &saved[200..208]), (&source[..100], &[0; 8][..]), "{change}");
    }
}

fn three_mounts() -> TestCluster {
    TestCluster::up(&format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"))
}

/// The store's zeros are what the page had before, so nothing shows which bytes are the later ones.
#[test]
fn a_store_to_a_page_that_was_filled_during_a_read_is_a_loss_that_every_sync_reports() {
    let cluster = three_mounts();
    let script = format!("{READ}; pages[200:208] = (1).to_bytes(8, 'little')");
    let (synced, [saved, _]) = after_a_read_in(&cluster, 1, &script, fill_again);
    assert_eq!(saved[200..208], [0; 8]);
    let mount = cluster.mount(0);
    let sync = |name| fsync(&mount.join(name));
    let later = [sync("out/f"), sync("out/f"), sync("out"), syncfs(&mount), syncfs(&mount)];
    assert_eq!((errno(synced), later.map(errno)), (Some(Errno::IO), [Some(Errno::IO); 5]));
    assert_eq!(errno(std::fs::write(mount.join("out/done"), "")), Some(Errno::IO));
    assert!(accept_loss(&mount).contains("stores overtook a direct read into a mapping"));
    bash(&mount, "touch out/done; sync out/f out");
}

#[test]
fn a_job_fails_if_its_mount_has_given_up_a_read() {
    give_up_a_read_for_a_job_in("out");
}

#[test]
fn a_job_fails_if_its_mount_has_given_up_a_read_outside_its_directory() {
    give_up_a_read_for_a_job_in("job");
}

/// A truncation drops the pages, also in a claim.
fn give_up_a_read_for_a_job_in(dir: &str) {
    const PROGRAM: &str = "
import mmap, os, threading, time
source, file = os.open(os.environ['SOURCE'], os.O_RDONLY), os.open('f', os.O_RDWR)
pages = mmap.mmap(file, 0); pages[0] = 0
print(flush=True); input()
reader = threading.Thread(target=os.readv, args=(source, [memoryview(pages)[512:]])); reader.start()
stack = lambda: open(f'/proc/thread-self/../{reader.native_id}/stack').read()
while not ('fuse_direct_io' in stack() and 'request_wait' in stack()): time.sleep(0.01)
# In a claim a new mapping drops no page, but this does.
if os.path.ismount('.'): os.pwrite(os.open('f', os.O_WRONLY | os.O_DIRECT), bytes(1), 300)
os.ftruncate(file, 60 << 10); assert pages[600] == 0
print(flush=True); reader.join(); pages[:6] = b'header'";
    let cluster = three_mounts();
    let (status, said) = read_in_a_job(&cluster, dir, &[], PROGRAM);
    let saved = std::fs::read(cluster.mount(1).join("out/f")).unwrap();
    assert_eq!((&saved[..6], saved[600]), (&[0; 6][..], 0));
    assert!(status == Some(125) && said.contains("a direct read into a mapping"), "{status:?} {said}");
}

/// The refusal drops the file's last page, and some kernels then mark that as not up to date.
#[test]
fn a_read_outlasts_a_refused_write_to_one_of_its_pages() {
    const PROGRAM: &str = "
import errno, mmap, os, threading, time
source, file = os.open(os.environ['SOURCE'], os.O_RDONLY), os.open('f', os.O_RDWR)
os.ftruncate(file, 6000); pages = mmap.mmap(file, 0); pages[0] = 0
print(flush=True); input()
reader = threading.Thread(target=os.readv, args=(source, [memoryview(pages)[512:]])); reader.start()
stack = lambda: open(f'/proc/thread-self/../{reader.native_id}/stack').read()
while not ('fuse_direct_io' in stack() and 'request_wait' in stack()): time.sleep(0.01)
try: assert not os.pwrite(file, b'!' * 70000, 6000)
except OSError as error: assert error.errno == errno.EDQUOT
print(flush=True); reader.join(); pages.flush()";
    let cluster = three_mounts();
    let (status, said) = read_in_a_job(&cluster, "out", &["--bytes=6000"], PROGRAM);
    assert_eq!(status, Some(0), "{said}");
    let [saved, source] = ["out/f", "in/source"].map(|it| std::fs::read(cluster.mount(1).join(it)).unwrap());
    assert!(saved[512..] == source[..6000 - 512]);
}

/// A job in `dir` runs the Python `program` in `out`. Its reads of `$SOURCE` wait from its first line until its second.
fn read_in_a_job(cluster: &TestCluster, dir: &str, options: &[&str], program: &str) -> (Option<i32>, String) {
    bash(&cluster.mount(2), "mkdir in out; truncate -s 64K out/f; seq 20000 >in/source; sync -f .");
    let plain = job(&cluster.mount(0).join(dir), r#"cd ../out; python3 -c "$PROGRAM""#);
    let mut command = Command::new(DEPUTY);
    command.env("PROGRAM", program).env("SOURCE", cluster.mount(1).join("in/source"));
    let mut job = Job::start(command.arg("run").args(options).args(plain.get_args().skip(1)));
    job.line();
    // Whoever reads the source must now wait for the third mount.
    bash(&cluster.mount(2), "touch in/source; sync -f .");
    cluster.pause_every_thread(Node::Mount(2));
    job.go_on();
    job.line();
    cluster.resume(&[Node::Mount(2)]);
    job.end()
}

#[test]
fn copy_file_range_copies_a_read_into_dropped_pages() {
    let copy = "copy = os.open(os.readlink(f'/dev/fd/{file}') + '2', os.O_RDWR | os.O_CREAT)
assert os.copy_file_range(file, copy, 4, 100, 0) == 4 and os.pread(copy, 4, 0) == b'1\\n2\\n'";
    after_a_read(1, &format!("{READ}; {copy}"), map_again);
}

/// The mount may hold 1,024 write-backs, and the drop makes about 610.
#[test]
fn old_holds_make_room_for_a_reads_on_a_mount_with_few_descriptors() {
    let cluster = three_mounts();
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let mut file =
        File::options().read(true).write(true).create_new(true).open(cluster.mount(0).join("old")).unwrap();
    file.write_all(&vec![0; 1100 << 13]).unwrap();
    bash(&cluster.mount(0), &format!("prlimit --pid {daemon} --nofile=4096:4096"));
    let stores =
        "pages = mmap.mmap(os.open('old', os.O_RDWR), 0); pages[::8192] = bytes(1100); pages.flush()";
    bash(&cluster.mount(0), &format!("python3 -c \"import mmap, os; {stores}\""));
    let (synced, [saved, source]) = after_a_read_in(&cluster, 1, READ, map_again);
    assert!(synced.is_ok() && saved[100..2_500_100] == source[..2_500_000]);
}

#[test]
#[should_panic(expected = "known issue: a mapping lacks a direct read until a sync")]
fn a_page_that_was_filled_during_a_read_shows_it_at_once() {
    let [saved, source] = after_a_read(1, &format!("{READ}; pages[3_000_000] = pages[200]"), fill_again);
    assert_eq!(saved[200], source[100]);
    assert_eq!(saved[3_000_000], source[100], "known issue: a mapping lacks a direct read until a sync");
}

/// Whether the read is saved, if `mebibytes` of another file are written back after its pages. What is not must be as it was.
fn outlasts_stores(mebibytes: u32) -> bool {
    let [saved, source] = after_a_read(
        1,
        &format!("assert {READ} == 2500000; pages.flush()"),
        |cluster, file| {
            map_again(cluster, file);
            let flood = "pages = mmap.mmap(os.open('flood', os.O_RDWR), 0); pages[:] = bytes(len(pages)); pages.flush()";
            bash(
                &cluster.mount(0).join("out"),
                &format!("truncate -s {mebibytes}M flood; python3 -c \"import mmap, os; {flood}\""),
            );
        },
    );
    let (saved, source) = (&saved[100..2_500_100], &source[..2_500_000]);
    assert!(saved.iter().zip(source).all(|(saved, read)| saved == read || *saved == 0));
    saved == source
}

#[test]
#[should_panic(expected = "known issue: a direct read into a mapping is lost")]
fn a_read_into_dropped_pages_outlasts_a_flood_of_stores() {
    assert!(outlasts_stores(4), "it takes no flood");
    assert!(outlasts_stores(40), "known issue: a direct read into a mapping is lost");
}

/// The mount must not open the file for its pages. A broken lease would kill the program.
#[test]
fn msync_keeps_a_write_lease_that_was_taken_since_the_last() {
    const SCRIPT: &str = "truncate -s 1 f; python3 - <<END
import fcntl, mmap, os
file = os.open('f', os.O_RDWR); pages = mmap.mmap(file, 0)
pages[0] = 1; pages.flush()
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
pages[0] = 2; pages.flush()
assert fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK
END";
    bash(&TestCluster::up("--shards 1").mount(0), SCRIPT);
}

/// Such a descriptor shows no lease.
#[test]
fn msync_keeps_a_write_lease_beside_an_o_path_descriptor() {
    const SCRIPT: &str = "python3 - <<END
import fcntl, mmap, os
os.mknod('f'); path = os.open('f', os.O_PATH)
file = os.open('f', os.O_RDWR); os.ftruncate(file, 1); pages = mmap.mmap(file, 0)
assert path < file
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
pages[0] = 1; pages.flush()
assert fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK
END";
    bash(&TestCluster::up("--shards 1").mount(0), SCRIPT);
}

/// A walk for each file would read over 20,000 descriptors.
#[test]
fn write_backs_of_many_files_share_a_walk_of_their_programs_descriptors() {
    let cluster = TestCluster::up("--shards 1");
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let script = format!(
        "python3 - <<END
import mmap, os
others = [os.open('/dev/null', os.O_RDONLY) for _ in range(400)]
files = [os.open(str(n), os.O_RDWR | os.O_CREAT) for n in range(50)]
for file in files: os.ftruncate(file, 1)
mappings = [mmap.mmap(file, 0) for file in files]
reads = lambda: int(open('/proc/{daemon}/io').read().split('syscr:')[1].split()[0])
before = reads()
for pages in mappings: pages[0] = 1; pages.flush()
assert reads() - before < 20000, reads() - before
END"
    );
    bash(&cluster.mount(0), &script);
}

/// Counts the daemon's reads, since times depend on the machine. The limit is that of files which stay open.
#[test]
#[should_panic(expected = "known issue: each write-back walks all descriptors")]
fn write_backs_of_closed_files_share_a_walk_of_their_programs_descriptors() {
    let cluster = TestCluster::up("--shards 1");
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let script = format!(
        "python3 - <<END
import ctypes as c, os
libc, others = c.CDLL(None), [os.open('/dev/null', os.O_RDONLY) for _ in range(400)]
libc.mmap.restype = c.c_void_p
def map_and_close(name):
    file = os.open(name, os.O_RDWR | os.O_CREAT); os.ftruncate(file, 1)
    page = libc.mmap(None, c.c_size_t(1), 3, 1, file, c.c_long(0)); os.close(file)
    return c.c_void_p(page)
pages = [map_and_close(str(n)) for n in range(100)]
reads = lambda: int(open('/proc/{daemon}/io').read().split('syscr:')[1].split()[0])
before = reads()
for page in pages: c.memset(page, 1, 1); assert libc.msync(page, c.c_size_t(1), 4) == 0
print(reads() - before)
END"
    );
    let reads: u32 = bash(&cluster.mount(0), &script).trim().parse().unwrap();
    assert!(reads < 40_000, "known issue: each write-back walks all descriptors: {reads} reads");
}

/// A watcher of the file holds the mount's own `open` up.
#[test]
#[should_panic(expected = "known issue: a write-back keeps a write lease away")]
fn a_write_lease_can_be_taken_during_a_write_back() {
    const SCRIPT: &str = "truncate -s 1 f; python3 - <<END
import ctypes, fcntl, mmap, os, select, threading
libc, FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_OPEN_PERM = ctypes.CDLL(None), 4, 1, ctypes.c_uint64(0x10000)
file = os.open('f', os.O_RDWR); pages = mmap.mmap(file, 0)
watcher = libc.fanotify_init(FAN_CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(watcher, FAN_MARK_ADD, FAN_OPEN_PERM, file, None) == 0
pages[0] = 1
sync = threading.Thread(target=os.fsync, args=[file]); sync.start()
while sync.is_alive() and not select.select([watcher], [], [], 0.01)[0]: pass
try: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
except BlockingIOError: print('refused')
finally: os.close(watcher)
END";
    let said = bash(&TestCluster::up("--shards 1").mount(0), SCRIPT);
    assert_eq!(said, "", "known issue: a write-back keeps a write lease away");
}

#[test]
#[should_panic(expected = "known issue: a close compares all held pages")]
fn a_readers_close_has_the_mount_read_no_held_pages() {
    let cluster = TestCluster::up("--shards 1");
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let script = format!(
        "truncate -s 4M f; python3 - <<END
import mmap, os
pages = mmap.mmap(os.open('f', os.O_RDWR), 0); pages[:] = bytes(len(pages)); pages.flush()
read = lambda: int(open('/proc/{daemon}/io').read().split()[1])
before = read()
for _ in range(10): open('f').close()
print(read() - before)
END"
    );
    let read: u64 = bash(&cluster.mount(0), &script).trim().parse().unwrap();
    assert!(read < 8 << 20, "known issue: a close compares all held pages");
}
