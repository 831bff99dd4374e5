//! A claim's kernel keeps pages and sizes for good. They are right after a killed call, and after a read that has landed late.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use rustix::io::ioctl_fionread;
use rustix::mm::ProtFlags;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

use crate::doubts::{start, three_mounts};
use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, list, stop};
use crate::jobs::{Job, job_arguments};
use crate::mapped_pages::{READ, after_a_read_into, fail_on_old_kernels, start_python};
use crate::open_files::{Mapping, open_both_ways};
use crate::read_buffers::has_thread_in;

/// An idle job, whose claim the test uses through that job's working directory.
pub(crate) struct Claim {
    pub(crate) dir: PathBuf,
    pub(crate) daemon: Pid,
    _job: Job,
}

impl Claim {
    pub(crate) fn on(cluster: &TestCluster, name: &str) -> Claim {
        Claim::by(Command::new(DEPUTY), cluster, name)
    }

    fn by(mut deputy: Command, cluster: &TestCluster, name: &str) -> Claim {
        job_arguments(&mut deputy, &cluster.mount(0).join(name), "echo $$; read");
        let mut job = Job::start(&mut deputy);
        Claim { dir: format!("/proc/{}/cwd", job.line()).into(), daemon: job.daemon(), _job: job }
    }

    pub(crate) fn resume(&self) {
        kill_process(self.daemon, Signal::CONT).unwrap();
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _ = kill_process(self.daemon, Signal::CONT);
    }
}

/// Mount 1 has `f` open and is paused, so each change is saved, and can't return.
#[test]
fn a_call_in_a_claim_can_be_killed_after_its_change_and_its_kernel_has_that() {
    let cluster = three_mounts();
    let claim = Claim::on(&cluster, "job");
    bash(&claim.dir, "echo old >f; sync -f .");
    let mut watcher = start(&cluster.mount(1), "exec 3<job/f", "true");
    let (here, seen) = (claim.dir.join("f"), cluster.mount(2).join("job/f"));
    let changes = [
        ("os.ftruncate(file, 5000)", 5000),
        ("os.pwrite(file, os.urandom(3000), 3000)", 6000),
        ("os.pwritev(file, [os.urandom(500)], 0, os.RWF_APPEND | os.RWF_DSYNC)", 6500),
        ("os.posix_fallocate(file, 0, 7000)", 7000),
        ("os.writev(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), [b'b'] * 600)", 7600),
        ("os.ftruncate(file, 2)", 2),
    ];
    // Beside a reader, a writer uses the page cache.
    for has_reader in [false, true] {
        let _reader = has_reader.then(|| File::open(&here).unwrap());
        for (change, size) in changes {
            fs::read(&here).unwrap();
            let mut changer =
                start_python(&here, "os.close(file); file = os.open(sys.argv[1], os.O_WRONLY)", change);
            cluster.pause(&[Node::Mount(1)]);
            drop(changer.stdin.take());
            eventually(&format!("`{change}` is saved"), || fs::metadata(&seen).unwrap().len() == size);
            changer.kill().unwrap();
            assert_eq!(changer.wait().unwrap().code(), None);
            cluster.resume(&[Node::Mount(1)]);
            let reader = File::open(&here).unwrap();
            eventually("the kernel has the size", || ioctl_fionread(&reader) == Ok(size));
            assert!(fs::read(&here).unwrap() == fs::read(&seen).unwrap(), "{change}");
        }
    }
    watcher.wait().unwrap();
}

#[test]
fn a_write_in_a_claim_that_is_killed_before_the_daemon_has_read_it_leaves_nothing_in_its_page() {
    ends_an_unread_write("os.pwrite(file, b'new', 0)", Signal::KILL);
}

/// The thread that closes the file has had no fatal signal.
#[test]
fn a_write_in_a_claim_that_another_threads_exit_ends_leaves_nothing_in_its_page() {
    ends_an_unread_write(&format!("{WRITE_IN_A_THREAD}; os._exit(0)"), Signal::USR1);
}

/// Nor is it exiting. This is expected to fail on the kernels where it is known to.
#[test]
fn a_write_in_a_claim_that_another_threads_exec_ends_leaves_nothing_in_its_page() {
    let exec =
        || ends_an_unread_write(&format!("{WRITE_IN_A_THREAD}; os.execlp('true', 'true')"), Signal::USR1);
    fail_on_old_kernels(exec, PAGE_KEEPS_THE_WRITE);
}

const WRITE_IN_A_THREAD: &str = "import signal, threading; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); \
    threading.Thread(target=os.pwrite, args=(file, b'new', 0)).start(); signal.sigwait([signal.SIGUSR1])";
const PAGE_KEEPS_THE_WRITE: &str = "the page has bytes that the file never had";

fn ends_an_unread_write(write: &str, signal: Signal) {
    let cluster = three_mounts();
    let claim = Claim::on(&cluster, "job");
    bash(&claim.dir, "echo old >f; sync -f .; cat f");
    let mapping = Mapping::view(&File::open(claim.dir.join("f")).unwrap());
    assert_eq!(mapping.load(0), b'o');
    // The first write spares the second all other requests, unless a getattr comes between them.
    let mut writer = start_python(&claim.dir.join("f"), "os.pwrite(file, b'o', 0)", write);
    stop(&[claim.daemon]);
    drop(writer.stdin.take());
    eventually("its write waits", || has_thread_in(writer.id(), &["fuse_", "write_iter"]));
    eventually("it has filled its page", || mapping.load(0) == b'n');
    kill_process(Pid::from_child(&writer), signal).unwrap();
    eventually("it closes the file", || has_thread_in(writer.id(), &["fuse_flush"]));
    claim.resume();
    writer.wait().unwrap();
    // An `open` waits for the drop.
    File::open(claim.dir.join("f")).unwrap();
    assert_eq!(mapping.load(0), b'o', "{PAGE_KEEPS_THE_WRITE}");
    let paths = [claim.dir.join("f"), cluster.mount(1).join("job/f")];
    assert_eq!(paths.map(|it| fs::read_to_string(it).unwrap()), ["old\n"; 2]);
}

#[test]
fn a_write_in_a_claim_can_be_killed_while_the_servers_are_away_and_leaves_its_page_as_the_file_is() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let claim = Claim::on(&cluster, "job");
    bash(&claim.dir, "echo 0 >f; sync -f .; cat f");
    let path = claim.dir.join("f");
    let count = "for n in range(1 << 30): os.pwrite(file, bytes([n % 251]), 0); time.sleep(0.01)";
    let mut writer = start_python(&path, "import time", count);
    let mapping = Mapping::view(&File::open(&path).unwrap());
    assert_eq!(mapping.load(0), b'0');
    cluster.pause(&cluster.servers());
    drop(writer.stdin.take());
    eventually("a write waits for the lease", || {
        let earlier = mapping.load(0);
        thread::sleep(Duration::from_millis(500));
        mapping.load(0) == earlier && has_thread_in(writer.id(), &["fuse_", "write_iter"])
    });
    writer.kill().unwrap();
    writer.wait().unwrap();
    cluster.resume(&cluster.servers());
    assert_eq!(mapping.load(0), fs::read(cluster.mount(1).join("job/f")).unwrap()[0]);
}

#[test]
fn a_mkdir_in_a_synchronous_claim_can_be_killed_while_the_servers_are_away_and_its_kernel_has_the_name() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 --sync {NO_TIMEOUTS}"));
    let claim = Claim::on(&cluster, "job");
    let mut maker = start(&claim.dir, "mkdir a; [[ ! -e b ]]", "mkdir b");
    cluster.pause(&cluster.servers());
    drop(maker.stdin.take());
    eventually("it waits", || has_thread_in(maker.id(), &["fuse_mkdir"]));
    maker.kill().unwrap();
    maker.wait().unwrap();
    cluster.resume(&cluster.servers());
    assert_eq!(claim.dir.join("b").exists(), list(&cluster.mount(1).join("job")).len() == 2);
}

/// Returns the outcome of a sync, what `f` has after it, and the source.
fn after_a_read(script: &str, meanwhile: fn(&TestCluster, &File)) -> (std::io::Result<()>, [Vec<u8>; 2]) {
    let cluster = three_mounts();
    bash(&cluster.mount(0), "mkdir in; sync -f .");
    let claim = Claim::on(&cluster, "out");
    after_a_read_into(&cluster, &claim.dir, 1, script, meanwhile)
}

fn extend(_: &TestCluster, file: &File) {
    file.set_len(4 << 20).unwrap();
}

#[test]
fn a_read_into_a_mapping_in_a_claim_outlasts_a_truncation_and_each_call_shows_or_saves_it() {
    let elsewhere = "open(there, 'rb').read(104)[100:]";
    for (call, seen) in [
        ("pass", "pages[100:104]"),
        ("pass", "os.pread(file, 4, 100)"),
        ("pages.flush()", elsewhere),
        ("os.close(file)", elsewhere),
        ("import ctypes; assert ctypes.CDLL(None).syncfs(file) == 0", elsewhere),
    ] {
        let script = format!("{READ}; {call}; assert {seen} == b'1\\n2\\n', {call:?}");
        let (synced, [saved, source]) = after_a_read(&script, extend);
        assert!(synced.is_ok() && saved[100..2_500_100] == source[..2_500_000], "{call}");
    }
}

/// They put back the zeros that the dropped page had.
#[test]
fn a_read_into_dropped_pages_in_a_claim_undoes_no_later_change() {
    for change in [
        "os.pwrite(file, bytes(8), 200)",
        "pages[200:208] = bytes(8)",
        "os.ftruncate(file, 200); os.ftruncate(file, 3 << 20)",
    ] {
        let (synced, [saved, source]) = after_a_read(&format!("{READ}; {change}"), extend);
        synced.unwrap();
        assert_eq!((&saved[100..200], &saved[200..208]), (&source[..100], &[0; 8][..]), "{change}");
    }
}

#[test]
fn the_write_back_of_an_earlier_store_in_a_claim_undoes_no_set_mtime() {
    let cluster = three_mounts();
    let claim = Claim::on(&cluster, "job");
    let store = "pages = mmap.mmap(file, 0); pages[0] = 1; os.utime(file, (7, 7)); pages.flush()";
    bash(&claim.dir, "echo old >f");
    assert!(start_python(&claim.dir.join("f"), "", store).wait().unwrap().success());
    assert_eq!(fs::metadata(cluster.mount(1).join("job/f")).unwrap().mtime(), 7);
}

#[test]
fn an_append_through_a_claims_page_cache_whose_call_cannot_be_read_is_refused_and_leaves_nothing() {
    let cluster = three_mounts();
    let claim = Claim::on(&cluster, "job");
    let path = claim.dir.join("log");
    let mut log = File::options().read(true).append(true).create(true).open(&path).unwrap();
    log.write_all(b"0;").and_then(|()| log.sync_all()).unwrap();
    log.read_exact_at(&mut [0; 2], 0).unwrap();
    let none = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(Some(claim.daemon), Resource::Nofile, none).unwrap();
    let outcome = log.write(&[b'A'; 5000]);
    prlimit(Some(claim.daemon), Resource::Nofile, usual).unwrap();
    assert!(outcome.is_err());
    log.write_all(b"B;").and_then(|()| log.set_len(6)).unwrap();
    let paths = [path, cluster.mount(1).join("job/log")];
    assert_eq!(paths.map(|it| fs::read(it).unwrap()), [b"0;B;\0\0"; 2]);
}

#[test]
fn a_claim_that_cannot_see_its_callers_refuses_shared_mappings_and_serves_appends_and_programs() {
    let cluster = three_mounts();
    let mut setpriv = Command::new("setpriv");
    setpriv.args(["--bounding-set", "-sys_ptrace", DEPUTY]);
    let claim = Claim::by(setpriv, &cluster, "job");
    let path = claim.dir.join("log");
    let mut log = File::options().read(true).append(true).create(true).open(&path).unwrap();
    log.write_all(&[b'a'; 3000]).unwrap();
    let first_byte = |file: File| Mapping::new(&file, ProtFlags::READ).map(|it| it.load(0));
    let refusals = [File::open(&path).unwrap(), open_both_ways(&path)].map(first_byte);
    assert_eq!(refusals, [Err(rustix::io::Errno::NODEV); 2]);
    let append = "pages = mmap.mmap(file, 0, mmap.MAP_PRIVATE); assert pages[0] == ord('a')
assert os.pwritev(file, [b'b' * 3000], 0, os.RWF_APPEND) == 3000 and os.pwrite(file, b'c', 0) and pages[0] == ord('c')";
    assert!(start_python(&path, "", append).wait().unwrap().success());
    assert_eq!(log.write(&[b'd'; 3000]).unwrap(), 3000);
    assert_eq!(bash(&claim.dir, "cp /bin/echo .; ./echo $(tr -s a-d <log)"), "cabd\n");
}
