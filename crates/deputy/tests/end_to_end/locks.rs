//! `flock` and `fcntl` locks between mounts.

use std::fs::{self, File, TryLockError};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rustix::fs::{Advice, FlockOperation, fadvise, fcntl_lock};
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::behind_the_store::sleeps_in;
use crate::coherence::shared_directory;
use crate::harness::{Cover, NO_TIMEOUTS, TestCluster, bash, eventually, succeed};
use crate::open_files::Mapping;

fn shared_file(cluster: &TestCluster) -> [PathBuf; 2] {
    let paths = shared_directory(cluster).map(|dir| dir.join("lock"));
    fs::write(&paths[0], [0; 4]).unwrap();
    paths
}

fn open(path: &PathBuf) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

#[test]
fn locks_guard_a_counter() {
    let cluster = TestCluster::up("--mounts 2");
    let paths = shared_file(&cluster);
    thread::scope(|scope| {
        for path in paths.iter().chain(&paths) {
            scope.spawn(|| {
                let (file, mut count) = (open(path), [0; 4]);
                for _ in 0..25 {
                    file.lock().unwrap();
                    file.read_exact_at(&mut count, 0).unwrap();
                    file.write_all_at(&(u32::from_le_bytes(count) + 1).to_le_bytes(), 0).unwrap();
                    file.unlock().unwrap();
                }
            });
        }
    });
    assert_eq!(fs::read(&paths[0]).unwrap(), 100u32.to_le_bytes());
}

#[test]
fn each_kind_of_lock_ends_at_its_own_close() {
    let cluster = TestCluster::up("--mounts 2");
    let paths = shared_file(&cluster);
    let (holder, rival) = (open(&paths[0]), open(&paths[1]));
    let try_fcntl = || fcntl_lock(&rival, FlockOperation::NonBlockingLockShared);
    holder.lock().unwrap();
    fcntl_lock(&holder, FlockOperation::LockExclusive).unwrap();
    assert_eq!(try_fcntl(), Err(Errno::AGAIN));

    drop(open(&paths[0]));
    eventually("any close has ended the fcntl lock", || try_fcntl().is_ok());
    assert!(matches!(rival.try_lock_shared(), Err(TryLockError::WouldBlock)));
    drop(holder);
    rival.lock().unwrap();
}

#[test]
fn a_wait_for_a_lock_ends_at_a_signal_or_with_the_holders_mount() {
    let cluster = TestCluster::up("--mounts 2");
    let paths = shared_file(&cluster);
    let holder = open(&paths[0]);
    holder.lock().unwrap();
    let dir = paths[1].parent().unwrap();
    // flock(1) gives up when a timer's signal interrupts it.
    assert_eq!(bash(dir, "flock --wait 0.3 -E 7 lock true || echo $?"), "7\n");
    assert_eq!(bash(dir, "timeout 0.3 flock lock true || echo $?"), "124\n");

    cluster.kill(&[Node::Mount(0)]);
    open(&paths[1]).lock().unwrap();
}

#[test]
fn two_holders_of_a_shared_flock_that_both_ask_for_more_get_it_in_turn() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    for other in [&here, &there] {
        let files = [open(&here), open(other)];
        files.iter().for_each(|file| file.lock_shared().unwrap());
        let upgrades = files.map(|file| thread::spawn(move || file.lock().unwrap()));
        eventually("both have had the lock", || upgrades.iter().all(|it| it.is_finished()));
        upgrades.into_iter().for_each(|it| it.join().unwrap());
    }
}

#[test]
fn random_sequences_of_every_kind_of_lock_get_the_answers_that_tmpfs_gives() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [tmpfs, fusectl] = ["tmpfs", "fusectl"].map(|name| cluster.scratch().join(name));
    let _covers = [Cover::new(tmpfs.clone(), "size=1m"), Cover::of_type("fusectl", fusectl.clone(), "rw")];
    let mut python = Command::new("python3");
    python.args(["-c", include_str!("lock_sequences.py")]).arg(tmpfs).args(shared_directory(&cluster));
    succeed(python.arg(fusectl).arg("20"));
}

/// Whether a `flock` is free just after its last `close`, while the read-ahead that `read_ahead` starts can't end. The kernel
/// does not say that a `close` is the last, and releases the file only after its reads.
fn is_free_after_close(read_ahead: impl FnOnce(File)) -> bool {
    is_free_after_close_on(TestCluster::up, read_ahead)
}

fn is_free_after_close_on(up: fn(&str) -> TestCluster, read_ahead: impl FnOnce(File)) -> bool {
    let cluster = up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let [holder, rival] = [&here, &here].map(|path| File::open(path).unwrap());
    holder.lock().unwrap();
    // The writer has the file to itself now, so a read waits for it.
    fs::write(there, [1; 4]).unwrap();
    cluster.pause(&[Node::Mount(1)]);
    read_ahead(holder);
    let outcome = rival.try_lock();
    cluster.resume(&[Node::Mount(1)]);
    rival.lock().unwrap();
    let mut bytes = [0; 4];
    rival.read_exact_at(&mut bytes, 0).unwrap();
    assert_eq!(bytes, [1; 4]);
    !matches!(outcome, Err(TryLockError::WouldBlock))
}

fn read_ahead(file: &File) {
    fadvise(file, 0, None, Advice::WillNeed).unwrap();
}

#[test]
fn a_flock_ends_at_its_last_close_though_the_file_is_being_read_ahead() {
    assert!(is_free_after_close(|file| read_ahead(&file)));
}

/// If it went on, the mount would take pages for fresh that the kernel has had from a later read, and may have had for long.
#[test]
fn read_ahead_that_a_close_has_failed_does_not_go_on() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let holder = open(&here);
    holder.lock().unwrap();
    fs::write(there, [1; 4]).unwrap();
    cluster.pause(&[Node::Mount(1)]);
    let waiting = || cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls");
    read_ahead(&holder);
    eventually("the read waits", || waiting() == 1.0);
    drop(holder.try_clone().unwrap());
    let left = waiting();
    cluster.resume(&[Node::Mount(1)]);
    assert_eq!((left, fs::read(here).unwrap()), (0.0, vec![1; 4]));
}

#[test]
fn a_flock_ends_at_its_last_close_though_another_thread_has_the_file_read_ahead() {
    let by_another = |file: File| thread::scope(|scope| scope.spawn(|| read_ahead(&file)).join().unwrap());
    assert!(is_free_after_close(by_another));
}

/// Such a mount can't tell that the thread waits for something else.
#[test]
#[should_panic(expected = "known issue: a hidden thread's read-ahead keeps a lock")]
fn a_flock_ends_at_its_last_close_though_a_hidden_thread_that_lives_on_has_the_file_read_ahead() {
    let is_free = |up| {
        let (_leash, pulled) = mpsc::channel::<()>();
        is_free_after_close_on(up, |file| {
            let (sender, returned) = mpsc::channel();
            thread::spawn(move || {
                read_ahead(&file);
                sender.send((file, rustix::thread::gettid())).unwrap();
                pulled.recv()
            });
            let (file, reader) = returned.recv().unwrap();
            eventually("the thread sleeps", || sleeps_in(reader, &["futex"]));
            drop(file);
        })
    };
    assert!(is_free(TestCluster::up));
    assert!(
        is_free(TestCluster::up_with_hidden_calls),
        "known issue: a hidden thread's read-ahead keeps a lock"
    );
}

#[test]
fn a_flock_ends_with_its_last_mapping_though_the_file_is_being_read_ahead() {
    assert!(is_free_after_close(|file| {
        let mapping = Mapping::view(&file);
        drop(file);
        mapping.read_ahead();
    }));
}

#[test]
fn a_flock_that_only_a_live_threads_read_ahead_keeps_refuses_no_other_mount() {
    let cluster = TestCluster::up(&format!("--mounts 3 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let [holder, rival] = [here, cluster.mount(2).join("dir/lock")].map(|path| File::open(path).unwrap());
    holder.lock().unwrap();
    let mapping = Mapping::view(&holder);
    fs::write(there, [1; 4]).unwrap();
    cluster.pause(&[Node::Mount(1)]);
    drop(holder);
    mapping.read_ahead();
    eventually("the read waits", || cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls") == 1.0);
    drop(mapping);
    let outcome = rival.try_lock();
    cluster.resume(&[Node::Mount(1)]);
    outcome.unwrap();
}

/// The first refusal fails the fault's read-ahead. It then reads by itself, and would get `SIGBUS` if that kept failing.
#[test]
fn a_fault_outlasts_any_number_of_tries_at_its_files_lock() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let [holder, rival] = [&here, &here].map(|path| File::open(path).unwrap());
    holder.lock().unwrap();
    let mapping = Mapping::view(&holder);
    fs::write(there, [1; 4]).unwrap();
    cluster.pause(&[Node::Mount(1)]);
    let page = mapping.bytes();
    thread::scope(|scope| {
        let load = scope.spawn(|| page[0]);
        for _ in 0..20 {
            eventually("it waits", || cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls") == 1.0);
            assert!(matches!(rival.try_lock(), Err(TryLockError::WouldBlock)));
        }
        cluster.resume(&[Node::Mount(1)]);
        assert_eq!(load.join().unwrap(), 1);
    });
}

/// The files are last held by mappings, since `munmap` does not wait for a stopped mount as `close` does.
#[test]
fn a_flock_refuses_no_other_mount_while_its_release_is_queued_behind_many_others() {
    let cluster = TestCluster::up(&format!("--mounts 2 --servers 1 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let [holder, rival] = [&here, &there].map(|path| File::open(path).unwrap());
    holder.lock().unwrap();
    assert!(matches!(rival.try_lock(), Err(TryLockError::WouldBlock)));
    let files = (0..2000).map(|_| File::open(&here).unwrap()).chain([holder]);
    let mappings = Vec::from_iter(files.map(|file| Mapping::new(&file, ProtFlags::READ).unwrap()));
    cluster.pause_every_thread(Node::Mount(0));
    drop(mappings);
    thread::scope(|scope| {
        let attempt = scope.spawn(|| rival.try_lock());
        eventually("the rival waits", || cluster.metric(Node::Mount(1), "deputy_mount_waiting_calls") >= 1.0);
        cluster.resume(&[Node::Mount(0)]);
        attempt.join().unwrap().unwrap();
    });
}

/// The first file's kernel has not heard that the second has made it 100 bytes long.
pub(crate) fn grown_elsewhere(cluster: &TestCluster) -> [File; 2] {
    let files = shared_file(cluster).each_ref().map(open);
    files[1].write_all_at(&[1; 96], 4).unwrap();
    files
}

pub(crate) fn at_end(kind: i32, l_start: i64) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: libc::SEEK_END as i16, l_start, l_len: 8, l_pid: 0 }
}

#[test]
fn a_lock_at_the_end_goes_by_the_size_that_another_mount_has_given_the_file() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = grown_elsewhere(&cluster);
    let set = |file, kind| fcntl(file, FcntlArg::F_OFD_SETLK(&at_end(kind, 0))).map(drop);
    set(&here, libc::F_WRLCK).unwrap();
    assert_eq!(set(&there, libc::F_WRLCK), Err(nix::Error::EAGAIN));
    set(&here, libc::F_UNLCK).unwrap();
    set(&there, libc::F_WRLCK).unwrap();
    let mut rival = at_end(libc::F_RDLCK, 0);
    fcntl(&here, FcntlArg::F_OFD_GETLK(&mut rival)).unwrap();
    assert_eq!((rival.l_type.into(), rival.l_start), (libc::F_WRLCK, 100));
}

/// Each call's `struct flock` is in a private copy of a page of the second mount, which is stopped. The copy is dropped
/// once the kernel has read it. The second twenty calls come when the first have been given up on.
#[test]
fn lock_calls_whose_memory_cannot_be_read_tie_up_no_more_and_more_threads() {
    const SCRIPT: &str = r#"
import ctypes, fcntl, mmap, os, signal, sys, threading, time
libc, daemon, other = ctypes.CDLL(None), int(sys.argv[3]), int(sys.argv[4])
file, slow = os.open(sys.argv[1], os.O_RDWR), os.open(sys.argv[2], os.O_RDONLY)
pages = mmap.mmap(slow, 2 * mmap.PAGESIZE, mmap.MAP_PRIVATE)
pages[:] = bytes(len(pages))
os.posix_fadvise(slow, 0, 0, os.POSIX_FADV_DONTNEED)
def count(process, name, word):
    def has_it(thread):
        try: return word in open(f'/proc/{process}/task/{thread}/{name}').read()
        except OSError: return False
    return sum(map(has_it, os.listdir(f'/proc/{process}/task')))
def stop(process):
    os.kill(process, signal.SIGSTOP)
    while count(process, 'status', '(sleeping)') + count(process, 'status', '(running)'): time.sleep(0.01)
begin, done = [threading.Event(), threading.Event()], threading.Semaphore(0)
def lock(wave):
    address = ctypes.byref(ctypes.c_char.from_buffer(pages, wave * mmap.PAGESIZE))
    begin[wave].wait()
    libc.fcntl(file, fcntl.F_SETLK, address)
    done.release()
    threading.Event().wait()
for n in range(40): threading.Thread(target=lock, args=[n % 2], daemon=True).start()
stop(other)
for wave in range(2):
    stop(daemon)
    begin[wave].set()
    while count('self', 'stack', 'fuse_setlk') < 20: time.sleep(0.01)
    pages.madvise(mmap.MADV_DONTNEED, wave * mmap.PAGESIZE, mmap.PAGESIZE)
    os.kill(daemon, signal.SIGCONT)
    for _ in range(20): done.acquire()
print(count(daemon, 'stack', 'mem_rw'), flush=True)"#;
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    bash(&cluster.mount(1), "head -c 128k /dev/zero >slow; touch f; sync -f .");
    let daemons =
        [0, 1].map(|it| cluster.layout.process(Node::Mount(it)).pid().unwrap().unwrap().to_string());
    let mut python = Command::new("python3");
    python.args(["-c", SCRIPT]).arg(cluster.mount(0).join("f")).arg(cluster.mount(1).join("slow"));
    let mut child = python.args(daemons).stdout(Stdio::piped()).spawn().unwrap();
    let (printed, (sender, said)) = (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
    thread::spawn(move || sender.send(printed.lines().next()));
    // Should it need more memory meanwhile, it waits behind those reads, and shows nothing.
    let threads = said.recv_timeout(Duration::from_secs(60));
    child.kill().unwrap();
    cluster.resume(&[Node::Mount(0), Node::Mount(1)]);
    child.wait().unwrap();
    if let Ok(threads) = threads {
        let threads: usize = threads.unwrap().unwrap().parse().unwrap();
        println!("{threads} threads are tied up");
        assert!(threads <= 20);
    }
}
