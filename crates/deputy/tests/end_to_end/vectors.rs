//! Appends that the kernel sends in several requests.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::process::Command;
use std::thread;

use rustix::fs::{OFlags, fcntl_setfl};

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, succeed, under_load};

/// Each mount appends records of 1,024 pieces, all of one letter. Returns how many are mixed in the file.
fn torn_records(cluster: &TestCluster) -> usize {
    const RECORDS: usize = 200;
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    fs::write(&paths[0], "").unwrap();
    thread::scope(|scope| {
        for (path, piece) in paths.iter().zip([b"aaa", b"bbb"]) {
            scope.spawn(move || {
                let mut log = File::options().append(true).open(path).unwrap();
                for _ in 0..RECORDS {
                    assert_eq!(log.write_vectored(&[IoSlice::new(piece); 1024]).unwrap(), 3072);
                    // So that the file keeps changing hands.
                    log.sync_all().unwrap();
                }
            });
        }
    });
    let log = fs::read(&paths[1]).unwrap();
    assert_eq!(log.len(), 2 * RECORDS * 3072);
    log.chunks(3072).filter(|record| record.iter().any(|&byte| byte != record[0])).count()
}

#[test]
fn an_append_of_a_thousand_pieces_is_whole() {
    assert_eq!(torn_records(&TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"))), 0);
}

/// The same goes for io_uring, `io_submit` and 32-bit programs.
#[test]
#[should_panic(expected = "known issue: hidden pieces")]
fn so_is_one_whose_call_is_hidden() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS} --no-start"));
    let mut setpriv = Command::new("setpriv");
    succeed(setpriv.args(["--bounding-set", "-sys_ptrace", DEPUTY]).args(cluster.up_command().get_args()));
    for _ in 0..10 {
        assert_eq!(torn_records(&cluster), 0, "known issue: hidden pieces");
    }
}

#[test]
fn such_an_append_writes_just_what_it_says() {
    let cluster = TestCluster::up(&format!("--mounts 1 --shards 1 {NO_TIMEOUTS}"));
    let script = r#"python3 - <<END
import ctypes, os, resource, struct
log = os.open('log', os.O_WRONLY | os.O_APPEND | os.O_CREAT)
expected = b''
def check(pieces, count):
    global expected
    expected += b''.join(pieces)[:count]
    assert open('log', 'rb').read() == expected
def append(pieces):
    count = os.writev(log, pieces)
    check(pieces, count)
    return count
for size in 1, 7, 128, 129:
    assert append([bytes([n % 251]) * size for n in range(1024)]) == 1024 * size
assert append([b'', b'x'] * 512) == 512
resource.setrlimit(resource.RLIMIT_FSIZE, (len(expected) + 700, -1))
assert append([b'yy'] * 1024) == 700
resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
byte = ctypes.create_string_buffer(b'z')
bad_end = struct.pack('PN', ctypes.addressof(byte), 1) * 600 + struct.pack('PN', 8, 1)
check([b'z'] * 600, max(0, ctypes.CDLL(None).writev(log, bad_end, 601)))
assert append([b'z'] * 600) == 600
END"#;
    bash(&cluster.mount(0), script);
}

/// Such a descriptor stays with the page cache, if it can read. Only one mount can have one.
#[test]
fn an_append_is_whole_on_a_descriptor_that_got_the_flag_later() {
    const RECORDS: usize = 300;
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    let mut log = File::create_new(&paths[0]).unwrap();
    fcntl_setfl(&log, OFlags::APPEND).unwrap();
    let rival = File::options().append(true).open(&paths[1]).unwrap();
    let rival_appends = |_| (&rival).write_all(b".").unwrap();
    under_load(1, rival_appends, || {
        for round in 0..RECORDS {
            let record = [b'a'; 5000];
            let pieces = [IoSlice::new(&record[..100]), IoSlice::new(&record[100..])];
            let written = if round % 2 == 0 { log.write(&record) } else { log.write_vectored(&pieces) };
            assert_eq!(written.unwrap(), 5000);
            log.sync_all().unwrap();
        }
    });
    let [here, there] = paths.map(|path| fs::read(path).unwrap());
    let runs = Vec::from_iter(there.split(|&byte| byte == b'.').map(<[u8]>::len));
    assert_eq!((runs.iter().sum(), runs.iter().filter(|&len| len % 5000 != 0).count()), (RECORDS * 5000, 0));
    assert!(here == there);
}

/// Beside stores through a mapping, and another mount's appends. The kernel stops short at a page that the caller may not read.
#[test]
fn and_writes_just_what_it_says() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let script = r#"python3 - <<END
import ctypes as c, fcntl, mmap, os, random, resource
def opened():
    log = os.open('mnt0/log', os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)
    return log
log, rival, expected = opened(), os.open('mnt1/log', os.O_WRONLY | os.O_APPEND), bytearray()
def check():
    os.fsync(log)
    assert open('mnt0/log', 'rb').read() == open('mnt1/log', 'rb').read() == expected
def append(file, data):
    count = os.write(file, data)
    expected.extend(data[:count])
    return count
def append_as_rival(data):
    global log
    # Its mappings have reserved the file.
    os.close(log)
    append(rival, data)
    log = opened()
random.seed(1)
for _ in range(150):
    if random.random() < .2: append_as_rival(b'rival')
    size = random.choice([1, 100, 4096, 5000, 13000, 128 << 10, 140000])
    assert append(log, random.choice([random.randbytes, bytes])(size)) == size
    if random.random() < .5:
        with mmap.mmap(log, 0) as pages:
            assert pages[-size:] == expected[-size:]
            at = -random.randint(1, size)
            pages[at] = expected[at] = 7
            if random.random() < .5: append(log, b'more' * 1100)
    if random.random() < .1: check()
resource.setrlimit(resource.RLIMIT_FSIZE, (os.fstat(log).st_size + 5000, -1))
assert append(log, b'y' * 9000) == 5000
resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
check()
source = mmap.mmap(-1, 3 * 4096)
start = c.addressof(c.c_char.from_buffer(source))
assert c.CDLL(None).mprotect(c.c_long(start + 8192), c.c_long(4096), 0) == 0
append_as_rival(b'.' * (1 + -len(expected) % 4096))
expected.extend(bytes(c.CDLL(None).write(opened(), c.c_long(start), c.c_long(3 * 4096))))
check()
END"#;
    bash(cluster.layout.root(), script);
}

#[test]
fn an_append_whose_bytes_change_meanwhile_is_made_once() {
    let cluster = TestCluster::up(&format!("--mounts 1 --shards 1 {NO_TIMEOUTS}"));
    let script = r"python3 - <<END
import fcntl, mmap, os
block, parent = memoryview(mmap.mmap(-1, 6000)), os.getpid()
counters = block.cast('Q')
if not os.fork():
    while os.getppid() == parent: counters[-1] += 1
    os._exit(0)
while not counters[-1]: pass
direct = os.open('direct', os.O_WRONLY | os.O_APPEND | os.O_CREAT)
cached = os.open('cached', os.O_RDWR | os.O_CREAT)
fcntl.fcntl(cached, fcntl.F_SETFL, os.O_APPEND)
for _ in range(100):
    assert os.writev(direct, [block[at:at + 20] for at in range(0, 6000, 20)]) == os.write(cached, block) == 6000
assert os.stat('direct').st_size == os.stat('cached').st_size == 600000
END";
    bash(&cluster.mount(0), script);
}
