//! A direct read from another mount lands in the pages of a mapping after they have been dropped.

use std::fs::File;
use std::os::unix::fs::FileExt;

use deputy_local::Node;
use rustix::mm::ProtFlags;

use crate::harness::{TestCluster, bash};
use crate::mapped_pages::{READ, after_a_read, keeps_a_read, map_again};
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

#[test]
fn a_store_to_a_page_that_was_filled_during_a_read_is_saved_with_that_read() {
    let [saved, mut source] = after_a_read(1, &format!("{READ}; pages[200:205] = b'store'"), fill_again);
    source[100..105].copy_from_slice(b"store");
    assert!(saved[100..2_500_100] == source[..2_500_000]);
}

#[test]
#[should_panic(expected = "known issue: a mapping lacks a direct read until a sync")]
fn a_page_that_was_filled_during_a_read_shows_it_at_once() {
    let [saved, source] = after_a_read(1, &format!("{READ}; pages[0] = pages[200]"), fill_again);
    assert_eq!(saved[200], source[100]);
    assert_eq!(saved[0], source[100], "known issue: a mapping lacks a direct read until a sync");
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
