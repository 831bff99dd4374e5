//! Appends of more pieces than the kernel puts in one request.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::process::Command;
use std::thread;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, succeed};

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
