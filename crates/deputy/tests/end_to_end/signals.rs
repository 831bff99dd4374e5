//! What a signal does to a call that waits, be it sent to the caller or to the mount.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use deputy_local::{Condition, Node, Signal};
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};
use rustix::fs::{FlockOperation, OFlags, flock};
use rustix::io::Errno;
use rustix::process::{Pid, kill_process};

use crate::harness::{NO_TIMEOUTS, TestCluster, eventually, syncfs};

pub(crate) fn await_waiting_calls(cluster: &TestCluster, calls: f64) {
    eventually("the calls wait", || cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls") >= calls);
}

#[test]
fn calls_that_wait_when_their_mount_is_stopped_find_it_disconnected() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    let holder = File::create(there.join("locked")).unwrap();
    flock(&holder, FlockOperation::LockExclusive).unwrap();
    let waiter = File::open(here.join("locked")).unwrap();
    let reader = File::open(here.join("locked")).unwrap();
    cluster.pause(&cluster.servers());
    let lock = thread::spawn(move || flock(waiter, FlockOperation::LockExclusive));
    let chmod = thread::spawn(move || rustix::fs::fchmod(reader, rustix::fs::Mode::RUSR));
    await_waiting_calls(&cluster, 2.0);
    cluster.signal(&[Node::Mount(0)], Signal::TERM, Condition::Dead);
    cluster.resume(&cluster.servers());
    assert_eq!([lock, chmod].map(|call| call.join().unwrap()), [Err(Errno::NOTCONN); 2]);
}

#[test]
fn a_synchronous_append_that_its_stopping_mount_saves_does_not_fail() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let mut options = File::options();
    options.create(true).append(true).custom_flags(OFlags::DSYNC.bits() as i32);
    let mut log = options.open(cluster.mount(0).join("log")).unwrap();
    log.write_all(b"1").unwrap();
    let probe = File::open(cluster.mount(0)).unwrap();
    cluster.pause(&cluster.servers());
    let append = thread::spawn(move || rustix::io::write(log, b"2"));
    await_waiting_calls(&cluster, 1.0);
    cluster.layout.process(Node::Mount(0)).signal(Signal::TERM).unwrap();
    eventually("the mount refuses calls", || probe.metadata().is_err());
    cluster.resume(&cluster.servers());
    let outcome = append.join().unwrap();
    assert_eq!((outcome, fs::read(cluster.mount(1).join("log")).unwrap()), (Ok(1), b"12".into()));
}

#[test]
fn an_exclusive_create_that_its_stopping_mount_saves_does_not_fail() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 --sync {NO_TIMEOUTS}"));
    fs::write(cluster.mount(0).join("earlier"), "").unwrap();
    let (probe, path) = (File::open(cluster.mount(0)).unwrap(), cluster.mount(0).join("new"));
    cluster.pause(&cluster.servers());
    let create = thread::spawn(move || File::create_new(path).map_err(|it| Errno::from_io_error(&it)));
    eventually("it is made", || cluster.metric(Node::Mount(0), "deputy_mount_unsaved_records") > 0.0);
    await_waiting_calls(&cluster, 1.0);
    cluster.layout.process(Node::Mount(0)).signal(Signal::TERM).unwrap();
    eventually("the mount refuses calls", || rustix::fs::fstatfs(&probe).is_err());
    cluster.resume(&cluster.servers());
    let error = create.join().unwrap().err();
    assert!(cluster.mount(1).join("new").exists());
    assert_eq!(error, None);
}

/// A watcher of the directory holds the call up between its two requests.
#[test]
fn an_exclusive_create_does_not_fail_if_its_mount_is_stopped_just_after_making_the_file() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let (dir, path) = (File::open(cluster.mount(0)).unwrap(), cluster.mount(0).join("new"));
    let watcher =
        Fanotify::init(InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_CLOEXEC, EventFFlags::O_RDONLY).unwrap();
    let opens = MaskFlags::FAN_OPEN_PERM | MaskFlags::FAN_EVENT_ON_CHILD;
    watcher.mark(MarkFlags::FAN_MARK_ADD, opens, &dir, None::<&str>).unwrap();
    let create = thread::spawn(move || {
        let made = File::options().write(true).create_new(true).open(path);
        made.map(drop).map_err(|it| Errno::from_io_error(&it))
    });
    eventually("it is held up", || rustix::io::ioctl_fionread(&watcher).unwrap() > 0);
    cluster.layout.process(Node::Mount(0)).signal(Signal::TERM).unwrap();
    eventually("the mount refuses calls", || rustix::fs::fstatfs(&dir).is_err());
    assert!(cluster.mount(1).join("new").exists());
    drop(watcher);
    assert_eq!(create.join().unwrap(), Ok(()));
    eventually("it has left", || cluster.log(Node::Mount(0)).contains("everything is saved"));
}

/// `dd` catches `SIGUSR1`, and writes again after `EINTR`. Its name is not UTF-8 here, which once made it pass for dying.
#[test]
fn a_caught_signal_does_not_repeat_a_synchronous_append() {
    let cluster = TestCluster::up(NO_TIMEOUTS);
    let log = cluster.mount(0).join("log");
    let link = cluster.scratch().join(OsStr::from_bytes(b"dd\xe3\x83"));
    symlink("/bin/dd", &link).unwrap();
    let mut dd = Command::new(link);
    dd.args(["bs=1", "oflag=append,dsync", "conv=notrunc"]).arg(format!("of={}", log.display()));
    let mut dd = dd.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut input = dd.stdin.take().unwrap();
    input.write_all(b"1").unwrap();
    eventually("dd has written", || fs::read(&log).is_ok_and(|bytes| bytes == b"1"));
    syncfs(&log).unwrap();
    cluster.pause(&cluster.servers());
    input.write_all(b"2").unwrap();
    await_waiting_calls(&cluster, 1.0);
    for _ in 0..25 {
        thread::sleep(Duration::from_millis(20));
        kill_process(Pid::from_child(&dd), Signal::USR1).unwrap();
    }
    cluster.resume(&cluster.servers());
    drop(input);
    assert!(dd.wait().unwrap().success());
    assert_eq!(fs::read_to_string(&log).unwrap(), "12");
}
