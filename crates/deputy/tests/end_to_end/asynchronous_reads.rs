//! An `io_submit` reads a device into a mapping. No thread waits for that, and it lands after its pages have been dropped.

use std::process::Command;

use deputy_local::Node;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, succeed};
use crate::mapped_pages::is_old_kernel;

/// Reads a loop device into a mapping of `f` with `io_submit`, after `first`. It runs `meanwhile` while that is under way, and `then` at its end.
const ASYNCHRONOUS_READ: &str = "
import ctypes, mmap, os, platform, struct, sys, time
libc, context, size = ctypes.CDLL(None), ctypes.c_ulong(), 1 << 20
setup, submit, collect = (206, 209, 208) if platform.machine() == 'x86_64' else (0, 2, 4)
file, expected = os.open('f', os.O_RDWR), open(os.environ['SOURCE'], 'rb').read()
pages, source = mmap.mmap(file, size), os.open(os.environ['DEVICE'], os.O_RDONLY | os.O_DIRECT)
assert pages[:] == bytes(size)
exec(os.environ['FIRST'])
assert libc.syscall(setup, 1, ctypes.byref(context)) == 0
at = ctypes.addressof(ctypes.c_char.from_buffer(pages))
read = ctypes.create_string_buffer(struct.pack('QIIHhIQQqQII', 0, 0, 0, 0, 0, source, at, size, 0, 0, 0, 0))
os.kill(int(os.environ['DAEMON']), 19)
# Its other threads serve until the first has had a processor, and has taken the signal.
while 'T (stopped)' not in open('/proc/' + os.environ['DAEMON'] + '/status').read(): time.sleep(0.001)
assert libc.syscall(submit, context, ctypes.c_long(1), ctypes.byref(ctypes.pointer(read))) == 1
exec(os.environ['MEANWHILE'])
os.kill(int(os.environ['DAEMON']), 18)
assert libc.syscall(collect, context, ctypes.c_long(1), ctypes.c_long(1), ctypes.create_string_buffer(32), None) == 1
exec(os.environ['THEN'])";

/// Returns whether another mount then finds the bytes that were read. `runner` comes before the program's command.
fn keeps_an_asynchronous_read(cluster: &TestCluster, runner: &str, meanwhile: &str, then: &str) -> bool {
    keeps_an_asynchronous_read_after("", cluster, runner, meanwhile, then)
}

fn keeps_an_asynchronous_read_after(
    first: &str,
    cluster: &TestCluster,
    runner: &str,
    meanwhile: &str,
    then: &str,
) -> bool {
    let script = r#"
        mkdir -p mnt0/job; head -c 1M /dev/urandom | tee mnt1/source >source; rm -f mnt0/job/f; truncate -s 1M mnt0/job/f
        export SOURCE=$PWD/source DEVICE=$(losetup --find --show --read-only mnt1/source)
        trap 'kill -CONT $DAEMON; losetup -d $DEVICE' EXIT
        sync -f mnt0 mnt1; (cd mnt0/job; $RUNNER python3 -c "$0")
        cmp source mnt1/job/f -n 1M || true"#;
    let daemon = cluster.layout.process(Node::Mount(1)).pid().unwrap().unwrap().to_string();
    // An old kernel may be writing a copy of a page back just then, and drop the page before the mount has heard of that.
    let meanwhile = format!("{}{meanwhile}", if is_old_kernel() { "os.fsync(file); " } else { "" });
    let mut shell = Command::new("bash");
    shell.args(["-ec", script, ASYNCHRONOUS_READ]).current_dir(cluster.layout.root());
    shell.envs([("DAEMON", &*daemon), ("RUNNER", runner), ("MEANWHILE", &meanwhile), ("THEN", then)]);
    succeed(shell.env("FIRST", first)).is_empty()
}

/// The child goes on. It has had no page filled, so the mount does not know of it.
const FORK: &str = "if os.fork(): os.close(source); os._exit(os.wait()[1] != 0)
while os.path.exists(f'/proc/{os.getppid()}/fd/{source}'): time.sleep(0.001)";

#[test]
fn an_asynchronous_direct_read_that_shows_no_sign_outlasts_another_mmap_of_its_file() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    for (first, meanwhile) in
        [("", "os.close(source); mmap.mmap(file, size)"), (FORK, "mmap.mmap(file, size)")]
    {
        assert!(
            keeps_an_asynchronous_read_after(first, &cluster, "", meanwhile, "pages.flush()"),
            "{meanwhile}"
        );
    }
}

#[test]
fn an_asynchronous_direct_read_that_shows_no_sign_outlasts_a_drop_and_eight_syncs() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let meanwhile = "mmap.mmap(file, size); [os.fsync(file) for _ in range(8)]";
    assert!(keeps_an_asynchronous_read_after(FORK, &cluster, "", meanwhile, "pages.flush()"));
}

#[test]
fn an_asynchronous_direct_read_into_a_mapping_outlasts_another_mmap_of_that_file() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let is_saved = "assert open('../../mnt1/job/f', 'rb').read() == expected";
    for then in [
        &format!("pages.flush(); {is_saved}"),
        &format!("assert libc.syncfs(file) == 0; {is_saved}"),
        "assert pages[:] == expected",
        "assert os.pread(file, size, 0) == expected",
        "",
    ] {
        assert!(keeps_an_asynchronous_read(&cluster, "", "mmap.mmap(file, size)", then), "{then}");
    }
}

#[test]
fn an_asynchronous_direct_read_into_a_mapping_outlasts_a_truncation_in_a_claimed_tree() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let (runner, meanwhile) = (format!("{DEPUTY} run . --"), "os.ftruncate(file, 2 * size)");
    assert!(keeps_an_asynchronous_read(&cluster, &runner, meanwhile, "assert pages[:] == expected"));
}

#[test]
fn an_asynchronous_direct_read_into_a_dropped_page_undoes_no_later_write_or_cut() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let then =
        "os.pwrite(file, bytes(8), 0); os.ftruncate(file, 5000); os.ftruncate(file, size); os.fsync(file)
assert pages[:] == bytes(8) + expected[8:5000] + bytes(size - 5000)";
    assert!(!keeps_an_asynchronous_read(&cluster, "", "mmap.mmap(file, size)", then));
}

#[test]
fn an_asynchronous_direct_read_into_a_page_that_is_dropped_and_loaded_from_again_is_saved() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let (meanwhile, then) =
        ("mmap.mmap(file, size)[size - 1]", "os.fsync(file); assert pages[:] == expected");
    for first in ["", FORK] {
        assert!(keeps_an_asynchronous_read_after(first, &cluster, "", meanwhile, then));
    }
}
