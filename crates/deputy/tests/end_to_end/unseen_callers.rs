//! What a mount does when it can't read its callers in `/proc`.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::process::Command;

use deputy_local::Node;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rustix::io::{Errno, ReadWriteFlags, pwritev2};
use rustix::mm::ProtFlags;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, succeed};
use crate::locks::at_end;
use crate::open_files::{Mapping, open_both_ways};

/// Makes `call` on a descriptor that only appends, after another mount has appended `B;` to `0;`. Its mount can open no file meanwhile.
/// Returns the outcome, and what the file has then.
fn with_a_failed_look<T>(call: impl FnOnce(&File) -> T) -> (T, String) {
    let cluster = TestCluster::up(&format!("--mounts 2 --servers 1 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1].map(|k| cluster.mount(k).join("log"));
    fs::write(&paths[0], "0;").unwrap();
    let [here, mut there] = paths.each_ref().map(|path| File::options().append(true).open(path).unwrap());
    there.write_all(b"B;").and_then(|()| there.sync_all()).unwrap();
    let daemon = Pid::from_raw(cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap());
    let none = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(daemon, Resource::Nofile, none).unwrap();
    let outcome = call(&here);
    prlimit(daemon, Resource::Nofile, usual).unwrap();
    (outcome, fs::read_to_string(&paths[1]).unwrap())
}

#[test]
fn a_lock_whose_call_cannot_be_read_is_refused_and_not_counted_from_an_old_end() {
    let lock = |file: &File| fcntl(file, FcntlArg::F_OFD_SETLK(&at_end(libc::F_WRLCK, 0)));
    assert_eq!(with_a_failed_look(lock).0, Err(nix::Error::ENOLCK));
}

#[test]
fn a_write_at_an_old_end_whose_flags_cannot_be_read_is_refused_and_not_appended() {
    let no_append = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND.cast_unsigned());
    let (outcome, log) = with_a_failed_look(|file| pwritev2(file, &[IoSlice::new(b"A")], 2, no_append));
    // The flag came with Linux 6.9.
    assert!(matches!(outcome, Err(Errno::STALE | Errno::OPNOTSUPP)), "{outcome:?}");
    assert_eq!(log, "0;B;");
}

#[test]
fn a_mount_that_cannot_see_its_callers_refuses_shared_mappings_and_says_so_as_it_starts() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--shards 1 {NO_TIMEOUTS}"));
    eventually("it has said why", || cluster.log(Node::Mount(0)).contains("refuses shared mappings"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, "x").unwrap();
    let first_byte = |file: File| Mapping::new(&file, ProtFlags::READ).map(|it| it.load(0));
    assert_eq!([File::open(&path).unwrap(), open_both_ways(&path)].map(first_byte), [Err(Errno::NODEV); 2]);
    assert_eq!(Mapping::private_view(&File::open(&path).unwrap()).load(0), b'x');
    assert_eq!(bash(&cluster.mount(0), "cp /bin/echo .; ./echo runs"), "runs\n");
}

/// A read that takes a page in hand can copy the zeros at its end, if the size is raised just then.
#[test]
fn a_mount_that_cannot_see_its_callers_reads_past_the_page_cache() {
    let script = "
import ctypes, mmap, os
file = os.open('f', os.O_RDONLY)
pages, present = mmap.mmap(file, 1, access=mmap.ACCESS_COPY), ctypes.c_char(b'?')
assert os.pread(file, 1, 0) == b'x'
at = ctypes.byref(ctypes.c_char.from_buffer(pages))
assert ctypes.CDLL(None).mincore(at, ctypes.c_size_t(1), ctypes.byref(present)) == 0
print(ord(present.value) & 1)";
    let cluster = TestCluster::up_with_hidden_calls(&format!("--shards 1 {NO_TIMEOUTS}"));
    fs::write(cluster.mount(0).join("f"), "x").unwrap();
    assert_eq!(succeed(Command::new("python3").args(["-c", script]).current_dir(cluster.mount(0))), "0\n");
}

/// As under a security module. The program covers its call with a file that not even root may read, and then starts the mount.
#[test]
fn a_mount_that_has_the_capability_but_may_not_look_refuses_writable_mappings_and_serves_reads() {
    let script = "
import errno, mmap, os, subprocess, sys
call = '/proc/{0}/task/{0}/syscall'.format(os.getpid())
subprocess.run(['mount', '--bind', '-o', 'ro', '/proc/sys/net/ipv4/route/flush', call], check=True)
try:
    subprocess.run(sys.argv[2:], check=True, stdout=subprocess.DEVNULL)
    file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
    os.write(file, b'x')
    try:
        mapping = mmap.mmap(file, 1)
        mapping[0]
    except OSError as error:
        print(errno.errorcode[error.errno])
    print(os.pread(file, 1, 0).decode())
finally:
    subprocess.run(['umount', call], check=True)";
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS} --no-start"));
    let mut python = Command::new("python3");
    python.args(["-c", script]).arg(cluster.mount(0).join("f"));
    assert_eq!(succeed(python.arg(DEPUTY).args(cluster.up_command().get_args())), "ENODEV\nx\n");
}

/// The same cover comes too late for the mount to know of it.
#[test]
#[should_panic(expected = "known issue: a hidden read beside a writable mapping fails")]
fn a_program_that_a_policy_hides_from_a_running_mount_can_read_beside_a_writable_mapping() {
    let script = "
import errno, mmap, os, subprocess
file = os.open('f', os.O_RDWR | os.O_CREAT)
os.write(file, b'x')
mapping = mmap.mmap(file, 1)
assert mapping[0] == os.pread(file, 1, 0)[0]
call = '/proc/{0}/task/{0}/syscall'.format(os.getpid())
subprocess.run(['mount', '--bind', '-o', 'ro', '/proc/sys/net/ipv4/route/flush', call], check=True)
try:
    print(os.pread(file, 1, 0).decode())
except OSError as error:
    print(errno.errorcode[error.errno])
finally:
    subprocess.run(['umount', call], check=True)";
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let read = succeed(Command::new("python3").args(["-c", script]).current_dir(cluster.mount(0)));
    assert_ne!(read, "EIO\n", "known issue: a hidden read beside a writable mapping fails");
    assert_eq!(read, "x\n");
}

/// Its parent is then process 1, which some machines hide even from root.
#[test]
fn a_job_that_is_started_detached_can_map_a_file_for_writing() {
    let script = "import mmap; f = open('f', 'w+b', 0); f.write(b'x'); print(len(mmap.mmap(f.fileno(), 1)))";
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let mut job = Command::new("setsid");
    job.args(["--fork", DEPUTY, "run"]).arg(cluster.mount(0).join("job"));
    assert_eq!(succeed(job.args(["--", "python3", "-c", script])), "1\n");
}
