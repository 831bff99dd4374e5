//! `RENAME_EXCHANGE`

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::harness::{Cover, DEPUTY, NO_TIMEOUTS, TestCluster, bash, list, succeed, under_load};

fn exchange(dir: &Path, one: &str, other: &str) -> Result<(), Errno> {
    renameat_with(CWD, dir.join(one), CWD, dir.join(other), RenameFlags::EXCHANGE)
}

fn ino(path: impl AsRef<Path>) -> u64 {
    fs::metadata(path).unwrap().ino()
}

#[test]
fn an_exchange_swaps_any_two_inodes_and_keeps_parents_and_link_counts_right() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    bash(&here, "mkdir -p p/{d,e} q/d; touch p/{f,g} q/f");
    for (one, other) in [("p/f", "p/g"), ("p/d", "p/e"), ("p/f", "q/f"), ("p/d", "q/d"), ("q/f", "p/e")] {
        let before = [one, other].map(|it| ino(there.join(it)));
        exchange(&here, one, other).unwrap();
        assert_eq!([&here, &there].map(|top| [other, one].map(|it| ino(top.join(it)))), [before; 2]);
    }
    bash(&here, "sync -f .");
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn an_exchange_is_refused_with_a_missing_name_or_an_ancestor() {
    let cluster = TestCluster::up("--mounts 2");
    let here = cluster.mount(0);
    bash(&here, "mkdir -p a b/c");
    assert_eq!(exchange(&here, "a", "missing"), Err(Errno::NOENT));
    let inside = File::open(here.join("b")).unwrap();
    // This kernel does not hear of it.
    bash(&cluster.mount(1), "mv b a");
    let below = format!("/proc/self/fd/{}/c", inside.as_raw_fd());
    assert_eq!([exchange(&here, "a", &below), exchange(&here, &below, "a")], [Err(Errno::INVAL); 2]);
}

/// The other mount's exchange may come between the kernel's two lookups.
#[test]
fn every_exchange_counts_though_two_mounts_make_the_same_at_once() {
    for up in [TestCluster::up, TestCluster::up_with_hidden_calls] {
        let cluster = up(&format!("--mounts 2 {NO_TIMEOUTS}"));
        bash(&cluster.mount(0), "mkdir -p c d p/e; touch f g h");
        for (one, other) in [("f", "g"), ("d", "p/e"), ("c", "h")] {
            for _ in 0..4 {
                let before = ino(cluster.mount(0).join(one));
                thread::scope(|scope| {
                    for top in [0, 1].map(|k| cluster.mount(k)) {
                        scope.spawn(move || (0..15).for_each(|_| exchange(&top, one, other).unwrap()));
                    }
                });
                assert_eq!(ino(cluster.mount(0).join(one)), before, "{one}");
            }
        }
    }
}

#[test]
fn an_exchange_beside_lookups_unmounts_nothing() {
    let cluster = TestCluster::up(NO_TIMEOUTS);
    let here = cluster.mount(0);
    let names = ["p/a", "p/b", "q/c"];
    let below = names.map(|name| Cover::new(here.join(name).join("out"), "size=4k"));
    below.iter().for_each(|it| fs::write(it.0.join("kept"), "").unwrap());
    under_load(
        3,
        |thread| _ = ino(here.join(names[thread])),
        || {
            for other in ["p/b", "p/b", "q/c", "q/c"].repeat(20) {
                exchange(&here, "p/a", other).unwrap();
            }
        },
    );
    assert_eq!(below.each_ref().map(|it| list(&it.0)), [["kept"]; 3]);
}

/// The client core has made the second exchange by then, but the kernel has not heard so.
#[test]
fn an_exchange_beside_lookups_that_come_before_its_answer_unmounts_nothing() {
    let cluster = TestCluster::up(&format!("--sync {NO_TIMEOUTS}"));
    let (here, names) = (&cluster.mount(0), ["a", "b"]);
    let below = names.map(|name| Cover::new(here.join(name).join("out"), "size=4k"));
    below.iter().for_each(|it| fs::write(it.0.join("kept"), "").unwrap());
    exchange(here, "a", "b").unwrap();
    cluster.pause(&cluster.servers());
    thread::scope(|scope| {
        scope.spawn(|| exchange(here, "a", "b").unwrap());
        thread::sleep(Duration::from_millis(300));
        for name in names {
            scope.spawn(move || ino(here.join(name)));
        }
        thread::sleep(Duration::from_millis(300));
        cluster.resume(&cluster.servers());
    });
    assert_eq!(below.each_ref().map(|it| list(&it.0)), [["kept"]; 2]);
}

#[test]
fn a_job_exchanges_in_its_claim_but_not_across_its_edge() {
    let cluster = TestCluster::up("--mounts 2");
    let program = "import ctypes, errno, os
libc = ctypes.CDLL(None, use_errno=True)
def exchange(one, other): return libc.renameat2(-100, one, -100, other, 2) and ctypes.get_errno()
def kinds(): return [[it.is_dir() for it in os.scandir(top)] + [os.stat(top).st_nlink] for top in 'pq']
os.makedirs('p/a/inner'); os.mkdir('q'); os.mknod('q/b')
assert kinds() == [[True, 3], [False, 2]] and exchange(b'p/a', b'q/b') == 0
assert kinds() == [[False, 2], [True, 3]] and exchange(b'p/a', b'../outside') == errno.EXDEV";
    bash(
        cluster.layout.root(),
        &format!("touch mnt0/outside; {DEPUTY} run mnt0/job -- python3 -c \"{program}\""),
    );
    assert_eq!(list(&cluster.mount(1).join("job/q/b")), ["inner"]);
}

/// Before 7.3 a late lookup of either name could detach the mount.
#[test]
fn an_exchange_in_a_claim_is_refused_where_it_could_unmount_and_unmounts_nothing() {
    const PROGRAM: &str = "import ctypes, errno, os, threading
libc = ctypes.CDLL(None, use_errno=True)
def exchange(): return libc.renameat2(-100, b'a', -100, b'b', 2) and ctypes.get_errno()
os.makedirs('a/out'); os.mkdir('b')
assert libc.mount(b'none', b'a/out', b'tmpfs', 0, None) == 0; os.mknod('a/out/kept')
def look():
    while True: os.stat('a'); os.stat('b')
for _ in range(2): threading.Thread(target=look, daemon=True).start()
outcomes = {exchange() for _ in range(40)}
is_old = tuple(map(int, os.uname().release.split('-')[0].split('.')[:2])) < (7, 3)
assert outcomes == {errno.EBUSY if is_old else 0} and os.listdir('a/out') == ['kept'], outcomes
assert libc.umount2(b'a/out', 2) == 0 and exchange() == 0
print(os.listdir('b'))";
    assert_eq!(crate::claims::python_job("true", PROGRAM), "['out']\n");
}
