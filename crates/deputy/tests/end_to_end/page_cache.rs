//! What works with no shared mapping, and so on every kernel: `read` and `write` go past the page cache.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::harness::{NO_TIMEOUTS, TestCluster, bash};
use crate::open_files::{Mapping, open_both_ways};

fn with_two_mounts(script: &str) -> String {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(cluster.layout.root(), script)
}

pub(crate) fn has_shared_mappings() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let numbers = release.split(|it: char| !it.is_ascii_digit()).take(2).map(|it| it.parse::<u32>().unwrap());
    numbers.ge([6, 6])
}

#[test]
fn shared_mappings_are_refused_only_before_linux_6_6() {
    let expected = if has_shared_mappings() { Ok(b'x') } else { Err(Errno::NODEV) };
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    let path = cluster.mount(0).join("f");
    fs::write(&path, "x").unwrap();
    for file in [File::open(&path).unwrap(), open_both_ways(&path)] {
        assert_eq!(Mapping::new(&file, ProtFlags::READ).map(|it| it.load(0)), expected);
    }
}

#[test]
fn a_private_mapping_shows_the_writes_of_both_mounts() {
    with_two_mounts(
        r"python3 - <<END
import mmap, os
writers = [os.open(f'mnt{k}/f', os.O_RDWR | os.O_CREAT) for k in (0, 1)]
os.pwrite(writers[0], bytes(5000), 0)
pages = mmap.mmap(os.open('mnt0/f', os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
for round in range(1, 20):
    os.pwrite(writers[round % 2], bytes([round]), 4500)
    assert pages[4500] == round
END",
    );
}

#[test]
fn tail_follows_the_appends_of_both_mounts() {
    with_two_mounts(
        r#": >mnt0/log; tail -s 0.01 -n +1 -f mnt0/log >seen & tail=$!; trap 'kill $tail' EXIT
        append() { for n in $(seq 100); do echo "line $n" >>$1/log; done; }
        append mnt0 & first=$!; append mnt1; wait $first
        until (($(wc -l <seen) >= 200)); do sleep 0.1; done
        cmp seen mnt1/log"#,
    );
}

#[test]
fn a_lock_file_that_both_mounts_keep_open_and_write_guards_a_counter() {
    let printed = with_two_mounts(
        r#"echo 0 >mnt0/count
        count() (exec 9<>$1/lock; for n in $(seq 25); do flock 9; echo $(($(<$1/count) + 1)) >$1/count; echo $n >&9; flock -u 9; done)
        count mnt0 & first=$!; count mnt1; wait $first; cat mnt1/count"#,
    );
    assert_eq!(printed, "50\n");
}

#[test]
fn a_read_at_a_growing_end_gets_no_zeros() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let open = |k| File::options().create(true).append(true).open(cluster.mount(k).join("log")).unwrap();
    let (appenders, reader) = ([0, 1].map(open), File::open(cluster.mount(0).join("log")).unwrap());
    let read = |_| {
        let mut bytes = [1; 8192];
        let len = reader.read_at(&mut bytes, 0).unwrap();
        assert!(len % 20 == 0 && !bytes.contains(&0), "{len} bytes");
    };
    crate::harness::under_load(4, read, || {
        appenders
            .iter()
            .cycle()
            .take(200)
            .for_each(|mut log| std::io::Write::write_all(&mut log, &[b'x'; 20]).unwrap());
    });
}

/// The kernel zeroes its pages from the size that it had, whichever attributes are being set.
#[test]
fn sendfile_gets_no_zeros_while_its_mount_changes_the_mode_and_another_appends() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("log"));
    fs::write(&here, "x").unwrap();
    let (log, mut appender) = (File::open(here).unwrap(), File::options().append(true).open(there).unwrap());
    let use_it = |thread| {
        if thread == 0 {
            return rustix::fs::fchmod(&log, 0o644.into()).unwrap();
        }
        let copy = File::from(rustix::fs::memfd_create("copy", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        let mut bytes = [1; 4096];
        match rustix::fs::sendfile(&copy, &log, Some(&mut 0), bytes.len()) {
            Ok(len) => copy.read_exact_at(&mut bytes[..len], 0).unwrap(),
            // It has raced a change of the size.
            Err(errno) => assert_eq!(errno, Errno::IO),
        }
        assert!(!bytes.contains(&0));
    };
    crate::harness::under_load(4, use_it, || {
        (0..150).for_each(|_| std::io::Write::write_all(&mut appender, b"xxxxxxx").unwrap());
    });
}
