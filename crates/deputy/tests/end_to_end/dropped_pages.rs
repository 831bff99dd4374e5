//! Which pages of a mapping are dropped, and what becomes of the bytes that land in them afterwards.

use std::fs::{self, File};
use std::thread;

use deputy_local::Node;
use rustix::mm::ProtFlags;

use crate::harness::{NO_TIMEOUTS, TestCluster, bash, eventually};
use crate::mapped_pages::{READ, after_a_read, keeps_a_read, map_again};
use crate::open_files::{Mapping, open_both_ways};
use crate::read_buffers::has_thread_in;

/// Stores to 50 of a file's 2,048 pages, and has the mount lose its lease after `meanwhile`. Once the pages before and behind those
/// have gone, it runs `then`. Both are Python. Returns what that prints.
fn without_a_lease(cluster: &TestCluster, meanwhile: &str, then: &str) -> String {
    let [server, daemon] =
        [Node::Server(0), Node::Mount(0)].map(|it| cluster.layout.process(it).pid().unwrap().unwrap());
    // A store must not wait for the stopped mount to make room.
    let script = format!(
        "truncate -s 8M f; sync f; echo 0 >/sys/class/bdi/$(stat -c %Hd:%Ld .)-fuseblk/strict_limit; python3 - <<END
import ctypes, glob, mmap, os, select, signal, time
pages = mmap.mmap(os.open('f', os.O_RDWR), 0)
at, cached = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages))), (ctypes.c_char * 2048)()
def count(first, last):
    assert ctypes.CDLL(None).mincore(at, ctypes.c_size_t(len(pages)), cached) == 0
    return sum(cached.raw[first:last + 1])
def runs(thread):
    try: return 'stopped' not in open(thread).read()
    except OSError: return False
def stop(process):
    os.kill(process, signal.SIGSTOP)
    for _ in range(100):
        if not any(map(runs, glob.glob(f'/proc/{{process}}/task/*/status'))): return True
        time.sleep(0.01)
while True:
    pages[:]
    # A thread that waits for its own mount never stops.
    if stop({daemon}) and count(0, 2047) == 2048: break
    os.kill({daemon}, signal.SIGCONT)
try:
    for page in range(1100, 1200, 2): pages[page * 4096] = 1
    {meanwhile}
    while not stop({server}): pass
    os.kill({daemon}, signal.SIGCONT)
    end = time.monotonic() + 60
    while count(0, 1023) + count(1536, 2047):
        assert time.monotonic() < end, 'clean pages are left'
        time.sleep(0.05)
    {then}
finally:
    for process in {server}, {daemon}: os.kill(process, signal.SIGCONT)
END"
    );
    bash(&cluster.mount(0), &script)
}

/// Another mount may be about to write them.
#[test]
fn clean_pages_on_both_sides_of_many_stores_are_dropped_when_the_lease_ends() {
    let cluster = TestCluster::up("--servers 1 --mounts 2 --shards 1");
    without_a_lease(&cluster, "pass", "pass");
    assert_eq!(fs::read(cluster.mount(1).join("f")).unwrap().iter().filter(|&&it| it == 1).count(), 50);
}

#[test]
#[should_panic(expected = "known issue: a page with stores shows old bytes")]
fn the_last_of_many_pages_with_stores_is_hidden_when_the_lease_ends() {
    let cluster = TestCluster::up("--servers 1 --mounts 2 --shards 1");
    let write = format!(
        "os.pwrite(os.open({:?}, os.O_WRONLY | os.O_SYNC), b'x', 1198 * 4096 + 1)",
        cluster.mount(1).join("f")
    );
    let load = "out, into = os.pipe()
    if not os.fork(): os.write(into, bytes([pages[1198 * 4096 + 1]])); os._exit(0)
    print(os.read(out, 1)[0] if select.select([out], [], [], 60)[0] else 'hidden')";
    assert_ne!(
        without_a_lease(&cluster, &write, load),
        "0\n",
        "known issue: a page with stores shows old bytes"
    );
}

/// The write-back waits for a paused reader of the file.
#[test]
#[should_panic(expected = "known issue: a directory's fsync waits for another's mapped file")]
fn fsync_of_a_directory_waits_for_no_mapped_file_in_another() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "mkdir own other; truncate -s 8K other/f; sync -f .");
    let (dir, file) = (
        File::open(cluster.mount(0).join("own")).unwrap(),
        open_both_ways(&cluster.mount(0).join("other/f")),
    );
    let (mapping, daemon) = (
        Mapping::new(&file, ProtFlags::WRITE).unwrap(),
        cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap(),
    );
    assert_eq!(mapping.load(0), 0);
    fs::read(cluster.mount(1).join("other/f")).unwrap();
    cluster.pause_every_thread(Node::Mount(1));
    mapping.store(0, 1);
    thread::scope(|scope| {
        let sync = scope.spawn(|| dir.sync_all().unwrap());
        eventually("it has ended or waits", || {
            sync.is_finished() || has_thread_in(daemon, &["sync_file_range", "folio_wait"])
        });
        let has_ended = sync.is_finished();
        cluster.resume(&[Node::Mount(1)]);
        assert!(has_ended, "known issue: a directory's fsync waits for another's mapped file");
    });
}

#[test]
fn a_read_into_a_dropped_page_outlasts_many_stores_to_the_pages_after_it() {
    assert!(keeps_a_read(1, READ, |_, file| {
        for count in 1..=40 {
            let header = Mapping::new(file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
            for _ in 0..10 {
                header.store(0, count);
                header.sync().unwrap();
            }
        }
        assert_eq!(Mapping::new(file, ProtFlags::READ).unwrap().load(0), 40);
    }));
}

/// No descriptor is left, and the last release waits for the right to write.
#[test]
fn fsync_of_a_directory_saves_a_read_into_pages_that_were_dropped_and_then_unmapped() {
    let cluster = TestCluster::up("--mounts 3 --shards 1 --rtt-us 20000");
    bash(&cluster.mount(0), "mkdir in out; truncate -s 8K out/f; sync -f .");
    bash(&cluster.mount(1), "head -c 8K /dev/urandom >in/source; sync -f .");
    let [here, there] = [0, 2].map(|k| cluster.mount(k).join("out/f"));
    let [dir, source] =
        [(0, "out"), (1, "in/source")].map(|(k, it)| File::open(cluster.mount(k).join(it)).unwrap());
    let mut mapping = Mapping::new(&open_both_ways(&here), ProtFlags::WRITE).unwrap();
    mapping.store(0, 0);
    cluster.pause_every_thread(Node::Mount(1));
    let buffer = mapping.buffer();
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(rustix::io::read(&source, buffer).unwrap().0.len(), 8192));
        eventually("the read waits", || has_thread_in("self", &["fuse_direct_io", "request_wait"]));
        map_again(&cluster, &File::open(&here).unwrap());
        assert_eq!(fs::read(&there).unwrap(), [0; 8192]);
        cluster.resume(&[Node::Mount(1)]);
    });
    drop(mapping);
    dir.sync_all().unwrap();
    cluster.kill(&[Node::Mount(0)]);
    drop(dir);
    assert!(fs::read(there).unwrap() == fs::read(cluster.mount(1).join("in/source")).unwrap());
}

#[test]
#[should_panic(expected = "known issue: another mount lacks a direct read")]
fn a_read_into_dropped_pages_shows_on_another_mount_after_munmap() {
    // Python's own way to unmap would close a descriptor too.
    let script = format!(
        "{READ}; import ctypes; at = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages)))
assert ctypes.CDLL(None).munmap(at, ctypes.c_size_t(len(pages))) == 0
os.pwrite(file, open(there, 'rb').read(101)[100:], 0); os._exit(0)"
    );
    let [saved, source] = after_a_read(1, &script, map_again);
    assert_eq!(saved[100], source[0]);
    assert_eq!(saved[0], source[0], "known issue: another mount lacks a direct read");
}
