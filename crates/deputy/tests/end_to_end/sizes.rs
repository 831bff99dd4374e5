//! Another mount changes a file, and then several threads of this one use it at once.
//!
//! The kernel discards the reply to a getattr if a write, a truncate or another reply comes between, and goes on with
//! the size and pages that it had.

use std::fs::{File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::thread::{self, Scope, sleep};
use std::time::Duration;

use deputy_local::Node;
use rustix::fs::{SeekFrom, seek};
use rustix::thread::gettid;

use crate::harness::{NO_TIMEOUTS, TestCluster, eventually, under_load};

const OLD: [u8; 200] = [b'o'; _];
/// What the other mount leaves in the file.
const LONGER: &[u8] = &[b'n'; 300];
const SHORTER: &[u8] = &[b'n'; 100];
const AS_LONG: &[u8] = &[b'n'; 200];

/// One file, open on two mounts.
struct Shared {
    here: File,
    there: File,
    cluster: TestCluster,
}

impl Shared {
    fn new() -> Shared {
        let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
        let open = |k| {
            let mut options = File::options();
            options.read(true).write(true).create(true).open(cluster.mount(k).join("file")).unwrap()
        };
        Shared { here: open(0), there: open(1), cluster }
    }

    /// Leaves this mount's kernel with the size and pages of [`OLD`], and the file with `new`.
    fn change_there(&self, new: &[u8]) {
        rewrite(&self.here, &OLD);
        assert_eq!(read(&self.here), OLD);
        rewrite(&self.there, new);
    }

    /// Has both calls wait for the other mount's right, so that they are answered together.
    fn together<T: Send>(&self, first: impl FnOnce() -> T + Send, second: impl FnOnce() -> T + Send) {
        self.cluster.pause(&[Node::Mount(1)]);
        thread::scope(|scope| {
            start_until_it_waits(scope, first);
            start_until_it_waits(scope, second);
            self.cluster.resume(&[Node::Mount(1)]);
        });
    }

    /// Runs `look` beside `call`, which changes nothing, in both orders. Each is given the file's true contents.
    fn race(&self, news: &[&[u8]], call: fn(&File, &[u8]), look: fn(&File, &[u8])) {
        for _ in 0..10 {
            for new in news {
                let (call, look) = (|| call(&self.here, new), || look(&self.here, new));
                self.change_there(new);
                self.together(call, look);
                self.change_there(new);
                self.together(look, call);
            }
        }
    }
}

/// Returns once `call` waits for a mount, or has ended.
fn start_until_it_waits<'a, T: Send + 'a>(scope: &'a Scope<'a, '_>, call: impl FnOnce() -> T + Send + 'a) {
    let (tell, told) = mpsc::channel();
    let caller = scope.spawn(move || {
        tell.send(gettid()).unwrap();
        call()
    });
    let stack = format!("/proc/self/task/{}/stack", told.recv().unwrap());
    eventually("the call waits or has ended", || {
        caller.is_finished() || std::fs::read_to_string(&stack).is_ok_and(|it| it.contains("fuse_"))
    });
}

fn rewrite(file: &File, contents: &[u8]) {
    file.write_all_at(contents, 0).unwrap();
    truncate(file, contents);
}

fn read(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; 1 << 16];
    let len = file.read_at(&mut bytes, 0).unwrap();
    bytes.truncate(len);
    bytes
}

fn truncate(file: &File, contents: &[u8]) {
    file.set_len(contents.len() as u64).unwrap();
}

fn write_first_byte(file: &File, contents: &[u8]) {
    file.write_all_at(&contents[..1], 0).unwrap();
}

fn write_last_byte(file: &File, contents: &[u8]) {
    file.write_all_at(&contents[..1], contents.len() as u64 - 1).unwrap();
}

fn check_read(file: &File, contents: &[u8]) {
    assert_eq!(String::from_utf8_lossy(&read(file)), String::from_utf8_lossy(contents));
}

fn check_stat(file: &File, contents: &[u8]) {
    assert_eq!(file.metadata().unwrap().len(), contents.len() as u64);
}

fn check_seek(file: &File, contents: &[u8]) {
    assert_eq!(seek(file, SeekFrom::End(0)).unwrap(), contents.len() as u64);
}

#[test]
fn a_stat_beside_a_truncate_has_the_other_mounts_size() {
    Shared::new().race(&[LONGER, SHORTER], truncate, check_stat);
}

#[test]
fn a_read_beside_a_truncate_has_the_other_mounts_bytes() {
    Shared::new().race(&[LONGER, SHORTER, AS_LONG], truncate, check_read);
}

#[test]
fn a_read_beside_a_write_has_the_other_mounts_bytes() {
    let shared = Shared::new();
    shared.race(&[LONGER, SHORTER, AS_LONG], write_first_byte, check_read);
    shared.race(&[LONGER], write_last_byte, check_read);
}

#[test]
fn a_read_beside_a_read_has_the_other_mounts_bytes() {
    Shared::new().race(&[LONGER, SHORTER, AS_LONG], check_read, check_read);
}

#[test]
fn a_read_or_seek_amid_ceaseless_writes_has_the_other_mounts_size() {
    let shared = Shared::new();
    let write = |_| write_first_byte(&shared.here, LONGER);
    under_load(1, write, || {
        for round in 0..200 {
            let new = [LONGER, SHORTER][round % 2];
            rewrite(&shared.there, new);
            // By then the writer has the right back, and is at full speed.
            sleep(Duration::from_millis(10));
            [check_read, check_seek][round / 2 % 2](&shared.here, new);
        }
    });
}

#[test]
fn threads_that_read_a_file_see_all_that_another_mount_has_appended() {
    let (shared, written) = (Shared::new(), AtomicUsize::new(0));
    let check = |_| {
        let (before, bytes) = (written.load(SeqCst), read(&shared.here));
        assert!(bytes.len() >= before, "read {} bytes of {before}", bytes.len());
        assert_eq!(bytes.iter().position(|&byte| byte != b'n'), None);
    };
    under_load(4, check, || {
        for offset in 0..3000 {
            shared.there.write_all_at(b"n", offset as u64).unwrap();
            written.store(offset + 1, SeqCst);
            sleep(Duration::from_micros(500));
        }
    });
}

/// Telling the kernel a size makes it discard attributes that are on their way, and it checks permissions by those.
#[test]
fn a_mode_that_changed_with_the_size_reaches_the_kernel() {
    let shared = Shared::new();
    for (look, mode) in [(check_stat as fn(&File, &[u8]), 0o600), (check_seek, 0o640)] {
        shared.change_there(LONGER);
        shared.there.set_permissions(Permissions::from_mode(mode)).unwrap();
        look(&shared.here, LONGER);
        let flags = rustix::fs::AtFlags::EMPTY_PATH | rustix::fs::AtFlags::STATX_DONT_SYNC;
        let cached = rustix::fs::statx(&shared.here, "", flags, rustix::fs::StatxFlags::MODE).unwrap();
        assert_eq!(u32::from(cached.stx_mode) & 0o777, mode);
    }
}

#[test]
fn a_log_that_two_mounts_append_to_can_be_followed_beside_a_descriptor_that_might_map_it() {
    use std::io::Write;
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("log"));
    std::fs::write(&here, "x").unwrap();
    let follower = File::options().read(true).write(true).open(&here).unwrap();
    let [own, other] = [&here, &there].map(|path| File::options().append(true).open(path).unwrap());
    let append = |mut log: &File, pause| {
        log.write_all(&[b'x'; 70]).unwrap();
        sleep(Duration::from_millis(pause));
    };
    let step = |thread| {
        if thread == 0 {
            return append(&own, 1);
        }
        let (mut tail, size) = ([0; 64], follower.metadata().unwrap().len());
        follower.read_at(&mut tail, size.saturating_sub(64)).unwrap();
    };
    under_load(4, step, || (0..150).for_each(|_| append(&other, 20)));
    own.sync_all().unwrap();
}

#[test]
fn a_store_to_a_page_that_was_appended_after_another_mounts_cut_is_saved() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let script = r"python3 - <<END
import ctypes, os
here, there = 'mnt0/f', 'mnt1/f'
file = os.open(here, os.O_RDWR | os.O_CREAT)
os.write(file, b'h' * 16384)
os.pread(file, 1, 0)
os.truncate(there, 4096)
os.fstat(file)
os.pwrite(file, b'a', 0)
open(there).read()
os.pwritev(file, [b'x' * 8192], 0, os.RWF_APPEND)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
ctypes.memset(libc.mmap(None, 12288, 3, 1, file, 0) + 9000, ord('S'), 1)
os.fsync(file)
assert open(there).read()[9000] == 'S'
END";
    crate::harness::bash(cluster.layout.root(), script);
}

#[test]
fn a_write_after_another_mounts_cut_is_not_zeroed_beside_a_reader() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    for round in 0..60 {
        let [here, there] = [0, 1].map(|k| cluster.mount(k).join(round.to_string()));
        std::fs::write(&here, [b'a'; 1000]).unwrap();
        let file = File::options().read(true).write(true).open(&here).unwrap();
        // A mapping of the writer's descriptor would keep the cut out.
        let reader = File::open(&here).unwrap();
        let mapping = || crate::open_files::Mapping::new(&reader, rustix::mm::ProtFlags::READ).unwrap();
        let load = |_| {
            let mapping = mapping();
            (0..100_000).for_each(|_| _ = mapping.load(0));
        };
        under_load(1, load, || {
            File::options().write(true).open(&there).unwrap().set_len(100).unwrap();
            file.write_all_at(b"far", 2990).and_then(|()| file.sync_all()).unwrap();
        });
        assert_eq!(std::fs::read(&there).unwrap()[2990..], *b"far", "round {round}");
    }
}

#[test]
fn a_store_into_room_that_is_allocated_after_another_mounts_cut_is_saved() {
    use crate::open_files::Mapping;
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    for round in 0..40 {
        let [here, there] = [0, 1].map(|k| cluster.mount(k).join(round.to_string()));
        let file = File::create_new(&here).unwrap();
        file.write_all_at(&[b'a'; 1000], 0).unwrap();
        let map = || Mapping::new(&file, rustix::mm::ProtFlags::READ | rustix::mm::ProtFlags::WRITE).unwrap();
        // A mapping of the writer's descriptor would keep the cut out.
        let reader = File::open(&here).unwrap();
        let load = |_| {
            let mapping = Mapping::new(&reader, rustix::mm::ProtFlags::READ).unwrap();
            (0..100_000).for_each(|_| _ = mapping.load(0));
        };
        under_load(1, load, || {
            File::options().write(true).open(&there).unwrap().set_len(100).unwrap();
            rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, 3000).unwrap();
            map().store(500, b'S');
            file.sync_all().unwrap();
        });
        assert_eq!(std::fs::read(&there).unwrap()[500], b'S', "round {round}");
    }
}
