//! Appends that the kernel sends in several requests.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use nix::libc;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::mm::ProtFlags;

use crate::harness::{NO_TIMEOUTS, TestCluster, bash, eventually, under_load};
use crate::open_files::{Mapping, open_both_ways};
use crate::read_buffers::has_thread_in;
use crate::signals::await_waiting_calls;

/// So many of each thread's appends make a round. Within one, a call follows its thread's last with no pause.
const ROUND: usize = 2;

/// Threads begin each round together, so none can run ahead. A failure waits for the end, lest it leave the others waiting.
fn in_rounds<T, U>(
    round: &Barrier,
    records: impl Iterator<Item = T>,
    mut append: impl FnMut(T) -> io::Result<U>,
) -> Vec<U> {
    let outcomes = Vec::from_iter(records.enumerate().map(|(n, record)| {
        (n % ROUND == 0).then(|| round.wait());
        append(record)
    }));
    outcomes.into_iter().map(Result::unwrap).collect()
}

/// `writers` has the mount of each piece of a file. That must have changed hands in every round.
fn assert_interleaved(writers: impl Iterator<Item = u8>, records_of_each: usize) {
    let turns = Vec::from_iter(writers).chunk_by(|a, b| a == b).count();
    assert!(turns > records_of_each / ROUND, "the mounts took only {turns} turns");
}

/// Each mount appends records of 1,024 pieces, all of one letter. Returns how many are mixed in the file.
fn torn_records(cluster: &TestCluster) -> usize {
    const RECORDS: usize = 200;
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    fs::write(&paths[0], "").unwrap();
    let round = &Barrier::new(2);
    thread::scope(|scope| {
        for (path, piece) in paths.iter().zip([b"aaa", b"bbb"]) {
            scope.spawn(move || {
                let mut log = File::options().append(true).open(path).unwrap();
                let outcomes = in_rounds(round, 0..RECORDS, |_| {
                    let count = log.write_vectored(&[IoSlice::new(piece); 1024])?;
                    log.sync_all().map(|()| count)
                });
                assert_eq!(outcomes, [3072; RECORDS]);
            });
        }
    });
    let log = fs::read(&paths[1]).unwrap();
    assert_eq!(log.len(), 2 * RECORDS * 3072);
    assert_interleaved(log.iter().copied(), RECORDS);
    log.chunks(3072).filter(|record| record.iter().any(|&byte| byte != record[0])).count()
}

#[test]
fn an_append_of_a_thousand_pieces_is_whole() {
    assert_eq!(torn_records(&TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"))), 0);
}

#[test]
fn a_hidden_append_of_one_piece_is_never_refused_or_cut_short() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1, 2].map(|mount| cluster.mount(mount).join("log"));
    fs::write(&paths[0], "").unwrap();
    let look = |mount: usize| drop(File::open(&paths[mount]).unwrap());
    let round = &Barrier::new(3);
    under_load(3, look, || {
        thread::scope(|scope| {
            for (path, letter) in paths.iter().zip(b'a'..) {
                scope.spawn(move || {
                    let mut log = File::options().append(true).open(path).unwrap();
                    assert_eq!(in_rounds(round, 0..300, |_| log.write(&[letter; 300])), [300; 300]);
                });
            }
        });
    });
    let log = fs::read(&paths[1]).unwrap();
    assert_eq!(log.chunks(300).filter(|record| **record == [record[0]; 300]).count(), 900);
    assert_interleaved(log.into_iter(), 300);
}

/// The second part's bytes are not to be had until a third mount goes on. Returns the count, and what follows the first part.
fn append_around_another_mounts(is_hidden: bool, meanwhile: fn(&File)) -> (usize, Vec<u8>) {
    let up = if is_hidden { TestCluster::up_with_hidden_calls } else { TestCluster::up };
    let cluster = up(&format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    bash(&cluster.mount(0), "touch log; printf zz >source; sync -f .");
    let mapping = Mapping::private_view(&File::open(cluster.mount(2).join("source")).unwrap());
    // These take away any right on the log that the third mount has got with its neighbour.
    let log = File::options().write(true).append(is_hidden).open(here).unwrap();
    let rival = File::options().append(true).open(&there).unwrap();
    let mut pieces = vec![IoSlice::new(b"a"); 256];
    pieces.push(IoSlice::new(&mapping.bytes()[..2]));
    cluster.pause(&[Node::Mount(2)]);
    let count = thread::scope(|scope| {
        let append = scope.spawn(|| pwritev2(&log, &pieces, 0, ReadWriteFlags::APPEND).unwrap());
        eventually("the first part is written", || rival.metadata().unwrap().len() == 256);
        let waits = || has_thread_in("self", &["fuse_direct_io", "filemap_fault", "folio_wait"]);
        eventually("the second part waits for its bytes", waits);
        meanwhile(&log);
        // A thread that waits for a page may be filing a reply, so this returns only after the append has gone on.
        scope.spawn(|| (&rival).write_all(b"B;").unwrap());
        eventually("the rival's append is made", || rival.metadata().unwrap().len() == 258);
        cluster.resume(&[Node::Mount(2)]);
        append.join().unwrap()
    });
    (count, fs::read(there).unwrap().split_off(256))
}

#[test]
fn an_append_that_is_hidden_or_by_flag_returns_a_short_count_if_another_mounts_comes_between_its_parts() {
    for is_hidden in [true, false] {
        assert_eq!(append_around_another_mounts(is_hidden, |_| ()), (256, b"B;".to_vec()));
    }
}

#[test]
fn a_hidden_append_is_not_split_though_its_mount_asks_for_the_size_between_its_parts() {
    let outcome = append_around_another_mounts(true, |log| _ = log.metadata().unwrap());
    assert_eq!(outcome, (256, b"B;".to_vec()));
}

fn reopen(log: &File) -> File {
    File::open(format!("/proc/self/fd/{}", log.as_raw_fd())).unwrap()
}

#[test]
fn a_hidden_append_is_not_split_though_its_file_is_opened_and_closed_between_its_parts() {
    assert_eq!(append_around_another_mounts(true, |log| drop(reopen(log))), (256, b"B;".to_vec()));
}

/// A thread that sleeps after its answer may then be ending its call, and waiting to drop a page.
fn append_around_another_mounts_beside_a_mapping(lacking: &str) -> (usize, Vec<u8>) {
    let cluster = TestCluster::up_without(lacking, &format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    bash(&cluster.mount(0), "touch log; printf zz >source; sync -f .");
    let map = |path: &Path| Mapping::private_view(&File::open(path).unwrap());
    let (source, follower) = (map(&cluster.mount(2).join("source")), map(&here));
    let [mut log, mut rival] = [&here, &there].map(|it| File::options().append(true).open(it).unwrap());
    log.write_all(b"0;").unwrap();
    let same_log = log.try_clone().unwrap();
    assert_eq!(same_log.metadata().unwrap().len(), 2);
    let mut pieces = vec![IoSlice::new(b"a"); 256];
    pieces.push(IoSlice::new(&source.bytes()[..2]));
    cluster.pause_every_thread(Node::Mount(2));
    let count = thread::scope(|scope| {
        let append = scope.spawn(|| log.write_vectored(&pieces).unwrap());
        let waits = || has_thread_in("self", &["fuse_direct_io", "filemap_fault", "folio_wait"]);
        eventually("the second part waits for its bytes", waits);
        follower.load(0);
        same_log.metadata().unwrap();
        rival.write_all(b"B;").unwrap();
        cluster.resume(&[Node::Mount(2)]);
        append.join().unwrap()
    });
    (count, fs::read(there).unwrap().split_off(258))
}

#[test]
fn a_hidden_append_is_not_split_though_its_mount_maps_the_end_of_the_file() {
    assert_eq!(append_around_another_mounts_beside_a_mapping("-sys_ptrace"), (256, b"B;".to_vec()));
}

#[test]
fn a_hidden_append_beside_a_mapping_is_not_split_on_a_mount_without_real_time_priority() {
    let outcome = append_around_another_mounts_beside_a_mapping("-sys_ptrace,-sys_nice");
    assert_eq!(outcome, (256, b"B;".to_vec()));
}

/// Two mounts append records of 1,024 pieces, while each repeats a `look`. What each call has counted must be in the file, in one run.
fn assert_racing_appends_are_whole_or_short(cluster: &TestCluster, has_o_append: bool, look: fn(&Path)) {
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    fs::write(&paths[0], "").unwrap();
    let round = Barrier::new(2);
    let append = |mount: u8| {
        let log = File::options().write(true).append(has_o_append).open(&paths[usize::from(mount)]).unwrap();
        in_rounds(&round, 0..150, |record| {
            let piece = [mount, record];
            let count = pwritev2(&log, &[IoSlice::new(&piece); 1024], 0, ReadWriteFlags::APPEND)?;
            log.sync_all().map(|()| (piece, count))
        })
    };
    let mut counted = Vec::new();
    under_load(
        2,
        |mount| look(&paths[mount]),
        || {
            counted = thread::scope(|scope| {
                [0, 1].map(|it| scope.spawn(move || append(it))).map(|it| it.join().unwrap())
            })
            .concat();
        },
    );
    let log = fs::read(&paths[1]).unwrap();
    let mut runs =
        Vec::from_iter(log.as_chunks().0.chunk_by(|a, b| a == b).map(|run| (run[0], 2 * run.len())));
    assert_interleaved(runs.iter().map(|([mount, _], _)| *mount), 150);
    runs.sort_unstable();
    assert_eq!(runs.len(), counted.len(), "records are torn or missing");
    assert_eq!(runs, counted);
}

#[test]
fn hidden_appends_of_a_thousand_pieces_that_race_are_whole_or_return_a_short_count() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    assert_racing_appends_are_whole_or_short(&cluster, true, |log| _ = fs::metadata(log).unwrap());
}

#[test]
fn hidden_appends_of_a_thousand_pieces_that_race_beside_pages_are_whole_or_return_a_short_count() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    assert_racing_appends_are_whole_or_short(&cluster, true, |log| {
        let (log, sink) = (File::open(log).unwrap(), File::create("/dev/null").unwrap());
        let last = log.metadata().unwrap().len().saturating_sub(1);
        (0..100).for_each(|_| _ = rustix::fs::sendfile(&sink, &log, Some(&mut { last }), 1));
    });
}

#[test]
fn appends_by_flag_of_a_thousand_pieces_that_race_are_whole_or_return_a_short_count() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    assert_racing_appends_are_whole_or_short(&cluster, false, |log| _ = fs::metadata(log).unwrap());
}

#[test]
fn plain_appends_from_two_mounts_succeed_while_one_follows_the_log_with_sendfile() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    fs::write(&paths[0], "0").unwrap();
    let (followed, sink) =
        (File::open(&paths[0]).unwrap(), File::create(cluster.scratch().join("sink")).unwrap());
    let follow = |_| {
        let mut last = followed.metadata().unwrap().len() - 1;
        let _ = rustix::fs::sendfile(&sink, &followed, Some(&mut last), 1);
    };
    let round = Barrier::new(2);
    let append = |mount: u8| {
        let mut log = File::options().append(true).open(&paths[usize::from(mount)]).unwrap();
        let counts = in_rounds(&round, 300..600, |len| {
            // So that the other mount comes between.
            thread::sleep(Duration::from_micros(len as u64 * 37 % 1000));
            log.write(&vec![mount; len])
        });
        assert_eq!(counts, Vec::from_iter(300..600));
    };
    under_load(1, follow, || {
        thread::scope(|scope| (0..2).for_each(|mount| _ = scope.spawn(move || append(mount))))
    });
    assert_eq!(fs::metadata(&paths[1]).unwrap().len(), 1 + 2 * (300..600).sum::<u64>());
    assert_interleaved(fs::read(&paths[1]).unwrap().into_iter(), 300);
}

/// The mount has taken all the pieces with the first part, when the last one's page goes.
#[test]
fn an_append_is_written_after_one_that_lost_its_buffer_between_its_parts() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    fs::write(cluster.scratch().join("source"), "zzzz").unwrap();
    let source = open_both_ways(&cluster.scratch().join("source"));
    let mapping = Mapping::new(&source, ProtFlags::READ).unwrap();
    let mut pieces = vec![IoSlice::new(b"a"); 256];
    pieces.push(IoSlice::new(&mapping.bytes()[..4]));
    let mut log = File::options().append(true).create(true).custom_flags(libc::O_DSYNC).open(&here).unwrap();
    log.write_all(b"0;").unwrap();
    cluster.servers().into_iter().for_each(|server| cluster.pause_every_thread(server));
    thread::scope(|scope| {
        let appends = scope.spawn(|| [log.write_vectored(&pieces).unwrap(), log.write(b"B;").unwrap()]);
        await_waiting_calls(&cluster, 1.0);
        source.set_len(0).unwrap();
        cluster.resume(&cluster.servers());
        assert_eq!(appends.join().unwrap(), [256, 2]);
    });
    assert_eq!(fs::read(there).unwrap()[258..], *b"zzzzB;");
}

#[test]
fn an_append_of_many_pieces_writes_just_what_it_says() {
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

#[test]
fn a_hidden_append_is_whole_on_a_descriptor_that_got_the_flag_later() {
    const RECORDS: usize = 300;
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    let mut log = File::create_new(&paths[0]).unwrap();
    fcntl_setfl(&log, OFlags::APPEND).unwrap();
    let rival = File::options().append(true).open(&paths[1]).unwrap();
    let dots = AtomicUsize::new(0);
    let rival_appends = |_| {
        (&rival).write_all(b".").unwrap();
        dots.fetch_add(1, Ordering::SeqCst);
    };
    under_load(1, rival_appends, || {
        for round in 0..RECORDS {
            if round % 10 == 0 {
                // The first may have landed already.
                let awaited = dots.load(Ordering::SeqCst) + 2;
                eventually("the rival has come between", || dots.load(Ordering::SeqCst) >= awaited);
            }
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
    assert!(runs.iter().filter(|&&len| len > 0).count() >= RECORDS / 10);
    assert!(here == there);
}

/// Beside stores through a mapping, and another mount's appends. The kernel stops short at a page that the caller may not read.
#[test]
fn an_append_on_a_descriptor_that_got_the_flag_later_writes_just_what_it_says() {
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
