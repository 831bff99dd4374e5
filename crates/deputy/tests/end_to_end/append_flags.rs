//! Writes that append, or don't, by a flag of their own, which the kernel's request does not show.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread;

use nix::libc;
use rustix::fs::{OFlags, fcntl_setfl, ftruncate};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use crate::harness::{NO_TIMEOUTS, TestCluster, succeed, under_load};

fn shared_log() -> (TestCluster, [PathBuf; 2]) {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    fs::write(&paths[0], "0;").unwrap();
    (cluster, paths)
}

fn write(file: &File, text: &str, offset: u64, flags: ReadWriteFlags) -> Result<usize, Errno> {
    pwritev2(file, &[IoSlice::new(text.as_bytes())], offset, flags)
}

#[test]
fn an_append_by_flag_lands_after_another_mounts() {
    let (_cluster, [here, there]) = shared_log();
    let mut expected = String::from("0;");
    for can_read in [false, true] {
        let file = File::options().read(can_read).write(true).open(&here).unwrap();
        File::options().append(true).open(&there).unwrap().write_all(b"B;").unwrap();
        write(&file, "A;", 0, ReadWriteFlags::APPEND).unwrap();
        expected += "B;A;";
        assert_eq!([&here, &there].map(|path| fs::read_to_string(path).unwrap()), [&*expected; 2]);
    }
}

#[test]
fn appends_by_flag_from_two_mounts_at_once_all_stand() {
    let (_cluster, paths) = shared_log();
    thread::scope(|scope| {
        for path in paths.iter().chain(&paths) {
            scope.spawn(move || {
                let file = File::options().write(true).open(path).unwrap();
                for _ in 0..100 {
                    write(&file, "A;", 0, ReadWriteFlags::APPEND).unwrap();
                    file.metadata().unwrap();
                }
            });
        }
    });
    assert_eq!(fs::read_to_string(&paths[0]).unwrap(), format!("0;{}", "A;".repeat(400)));
}

#[test]
fn a_plain_write_at_the_old_end_stays_there() {
    let (_cluster, [here, there]) = shared_log();
    let file = File::options().write(true).open(&here).unwrap();
    File::options().append(true).open(&there).unwrap().write_all(b"B;B;").unwrap();
    write(&file, "A;", 2, ReadWriteFlags::DSYNC).unwrap();
    assert_eq!(fs::read_to_string(&there).unwrap(), "0;A;B;");
}

#[test]
fn a_write_that_waives_o_append_goes_where_it_says() {
    let (_cluster, [here, there]) = shared_log();
    let file = File::options().append(true).open(&here).unwrap();
    let no_append = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND.cast_unsigned());
    // The flag came with Linux 6.9.
    if write(&file, "1", 0, no_append) != Err(Errno::OPNOTSUPP) {
        assert_eq!(fs::read_to_string(&there).unwrap(), "1;");
    }
}

/// Defines ways to write whose flags are no arguments of a system call. Each returns the length, or the name of the error.
pub(crate) const WRITERS: &str = "
import ctypes as c, errno, mmap, os, struct, sys
io_setup, io_submit, io_getevents, ring_setup, ring_enter = map(int, sys.argv[3:])
def call(*words):
    result = c.CDLL(None).syscall(*(c.c_long(it if type(it) is int else c.addressof(it)) for it in words))
    assert result >= 0
    return result
def unannounced():
    # A descriptor for writing anywhere, whose mount hears of no new size, as in a race.
    import fcntl
    os.close(here)
    file = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
    fcntl.fcntl(file, fcntl.F_SETFL, 0)
    return file
def outcome(result): return errno.errorcode[-result] if result < 0 else result
def by_submit(file, text, offset, flags, reads=False, mixed=False, longer=0):
    context, data, events = c.c_long(), c.create_string_buffer(text), c.create_string_buffer(64)
    def block(number, file, flags, writes):
        fields = number, 0, flags, writes, 0, file, c.addressof(data), len(text) + longer * (1 - number), offset
        return c.create_string_buffer(struct.pack('QIIHhIQQQ16x', *fields))
    blocks = block(0, os.open('/dev/null', os.O_RDWR), flags & os.RWF_APPEND ^ os.RWF_APPEND, mixed), block(1, file, flags, 1 - reads)
    call(io_setup, 2, context)
    if call(io_submit, context.value, 2, (c.c_void_p * 2)(*map(c.addressof, blocks))) < 2:
        # Only a batch that begins with it says why it is refused.
        alone = c.byref(c.c_void_p(c.addressof(blocks[1])))
        assert c.CDLL(None, use_errno=True).syscall(io_submit, context, c.c_long(1), alone) < 0
        return outcome(-c.get_errno())
    call(io_getevents, context.value, 2, 2, events, 0)
    return outcome(dict(struct.iter_unpack('Q8xq8x', events))[1])
def by_mixed_submit(*how, reads=False): return by_submit(*how, reads, mixed=True)
def by_ring(file, text, offset, flags, reads=False):
    layout, data = c.create_string_buffer(120), c.create_string_buffer(text)
    ring, at = call(ring_setup, 1, layout), struct.unpack('30I', layout)
    queues, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=1 << 28)
    struct.pack_into('BBHiQQII', entries, 0, 23 - reads, 0, 0, file, offset, c.addressof(data), len(text), flags)
    struct.pack_into('I', queues, at[11], 1)
    call(ring_enter, ring, 1, 1, 1, 0, 0)
    return outcome(struct.unpack_from('i', queues, at[25] + 8)[0])
";

/// `RWF_NOAPPEND` came with Linux 6.9.
fn can_waive() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split(|it: char| !it.is_ascii_digit()).take(2).map(|it| it.parse::<u32>().unwrap()).ge([6, 9])
}
/// The arguments from the third on.
pub(crate) fn calls_of_writers() -> [String; 5] {
    use libc::{SYS_io_getevents, SYS_io_setup, SYS_io_submit, SYS_io_uring_enter, SYS_io_uring_setup};
    [SYS_io_setup, SYS_io_submit, SYS_io_getevents, SYS_io_uring_setup, SYS_io_uring_enter]
        .map(|it| it.to_string())
}

const WAIVE_O_APPEND: &str = "print(write(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), b'1', 0, 0x20))";

/// The mount can't read the flags of a ring's entry, nor tell which of a batch's writes is under way.
fn with_hidden_flags(script: &str) -> Vec<String> {
    let has_rings = fs::read("/proc/sys/kernel/io_uring_disabled").is_ok_and(|it| it == b"0\n");
    with_each(["by_mixed_submit"].into_iter().chain(has_rings.then_some("by_ring")), script)
}

/// Runs `script` with each way as `write`. It has the log open as `here` and as `there`. Returns what it printed, and then the log.
fn with_each(ways: impl IntoIterator<Item = &'static str>, script: &str) -> Vec<String> {
    let (_cluster, logs) = shared_log();
    let mut outputs = Vec::new();
    for way in ways {
        for access in ["O_WRONLY", "O_RDWR"] {
            // A file of its own, since the mount may still be telling the kernel the last one's size.
            let paths = logs.each_ref().map(|log| log.with_extension(outputs.len().to_string()));
            fs::write(&paths[0], "0;").unwrap();
            let opening =
                format!("here, there = os.open(sys.argv[1], os.{access}), os.open(sys.argv[2], os.O_WRONLY)");
            let program = format!("{WRITERS}write = {way}\n{opening}\n{script}");
            let printed =
                succeed(Command::new("python3").args(["-c", &program]).args(&paths).args(calls_of_writers()));
            outputs.push(printed.replace('\n', " ") + &fs::read_to_string(&paths[1]).unwrap());
        }
    }
    outputs.dedup();
    outputs
}

#[test]
fn a_submitted_write_appends_or_not_as_its_flags_say() {
    let script = "
here = unannounced()
os.pwrite(there, b'B;', 2)
print(write(here, b'A;', 0, os.RWF_APPEND))
os.fstat(here)
os.pwrite(there, b'B;B;', 6)
print(write(here, b'C;', 6, 0))
os.fstat(here)
os.ftruncate(there, 8)
print(write(here, b'D;', 0, os.RWF_APPEND))";
    assert_eq!(with_each(["by_submit"], script), ["2 2 2 0;B;A;C;D;"]);
}

#[test]
fn a_submitted_write_that_waives_o_append_goes_where_it_says() {
    let outputs = with_each(["by_submit"], WAIVE_O_APPEND);
    assert_eq!(outputs, [if can_waive() { "1 1;" } else { "ENOTSUP 0;" }]);
}

#[test]
fn an_asynchronous_append_by_flag_lands_after_another_mounts() {
    let script = "
os.pwrite(there, b'B;', 2)
print(write(here, b'A;', 0, os.RWF_APPEND))";
    assert_eq!(with_hidden_flags(script), ["2 0;B;A;"]);
}

#[test]
fn an_asynchronous_append_by_flag_from_an_old_size_does_not_overwrite_another_mounts() {
    let script = "
here = unannounced()
os.pwrite(there, b'B;', 2)
print(write(here, b'A;', 0, os.RWF_APPEND))
os.fstat(here)
print(write(here, b'A;', 0, os.RWF_APPEND))";
    assert_eq!(with_hidden_flags(script), ["ESTALE 2 0;B;A;"]);
}

#[test]
fn an_asynchronous_append_by_flag_from_an_old_size_leaves_no_gap_behind_another_mounts_cut() {
    let script = "
here = unannounced()
os.ftruncate(there, 1)
print(write(here, b'A;', 0, os.RWF_APPEND))";
    assert_eq!(with_hidden_flags(script), ["ESTALE 0"]);
}

#[test]
fn asynchronous_writes_fill_their_part_of_a_file_below_another_mounts_and_overwrite_it() {
    let script = "
os.pwrite(there, b'B;B;', 6)
print(*(write(here, b'A;', offset, 0) for offset in (2, 4, 0, 8, 2)))";
    assert_eq!(with_hidden_flags(script), ["2 2 2 2 2 A;A;A;B;A;"]);
}

#[test]
fn an_asynchronous_append_by_flag_from_an_old_size_does_not_land_in_another_mounts_hole() {
    let script = "
here = unannounced()
os.ftruncate(there, 4)
print(write(here, b'A;', 0, os.RWF_APPEND))
os.fstat(here)
print(write(here, b'A;', 0, os.RWF_APPEND))
os.pwrite(there, b'B;', 2)";
    assert_eq!(with_hidden_flags(script), ["ESTALE 2 0;B;A;"]);
}

/// As in a container without `CAP_SYS_PTRACE`. There every write has hidden flags, and no `ftruncate` is seen.
#[test]
fn a_write_or_cut_at_the_old_end_and_an_append_by_flag_are_made_though_their_calls_are_hidden() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|mount| File::create(cluster.mount(mount).join("log")).unwrap());
    let add = |offset| there.write_all_at(b"B;B;", offset).unwrap();
    add(0);
    add(4);
    assert_eq!(write(&here, "A;", 4, ReadWriteFlags::empty()), Ok(2));
    add(8);
    assert_eq!(ftruncate(&here, 8), Ok(()));
    add(8);
    assert_eq!(write(&here, "A;", 0, ReadWriteFlags::APPEND), Ok(2));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("log")).unwrap(), "B;B;A;B;B;B;A;");
}

#[test]
fn an_asynchronous_write_overwrites_what_another_mount_has_appended() {
    let script = "
import concurrent.futures
here = unannounced()
os.pwrite(there, b'B;', 2)
concurrent.futures.ThreadPoolExecutor().submit(os.fstat, here).result()
print(*(write(here, b'A;', 2, 0) for _ in range(2)))";
    assert_eq!(with_hidden_flags(script), ["2 2 0;A;"]);
}

/// Nothing but the lookup of `O_PATH` shows the new size. Whether the write is refused is for the next test to say.
#[test]
fn a_store_outlives_an_asynchronous_write_at_the_old_end_after_a_lookup() {
    let script = "
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 2)
os.pwrite(there, b'B;', 2)
os.open(sys.argv[1], os.O_PATH)
pages[0] = ord('!')
write(here, b'B;', 2, 0)
pages.flush()
os.fsync(here)";
    assert_eq!(with_hidden_flags(script), ["!;B;"]);
}

#[test]
fn an_asynchronous_write_at_the_old_end_is_made_before_anybody_on_its_mount_has_asked_for_the_size() {
    let script = "
os.pwrite(there, b'B;', 2)
print(write(here, b'A;', 2, 0))";
    assert_eq!(with_hidden_flags(script), ["2 0;A;"]);
}

#[test]
fn an_asynchronous_append_by_flag_lands_at_the_end_after_another_mounts_truncation() {
    let after = |size| {
        with_hidden_flags(&format!("os.ftruncate(there, {size}); write(here, b'A;', 0, os.RWF_APPEND)"))
    };
    assert_eq!([4, 1].map(after), [["0;\0\0A;"], ["0A;"]]);
}

/// The kernel then cuts the file to the size that it knows. This write fails before it gets to the mount.
#[test]
fn a_direct_write_that_fails_leaves_what_another_mount_has_appended() {
    let script = "
import fcntl
here = unannounced()
fcntl.fcntl(here, fcntl.F_SETFL, os.O_DIRECT)
os.pwrite(there, b'B;', 2)
print(c.CDLL(None).pwrite(here, c.c_long(4096), c.c_long(4096), c.c_long(4096)))";
    assert_eq!(with_hidden_flags(script), ["-1 0;B;"]);
}

#[test]
fn ftruncate_to_the_old_end_cuts_what_another_mount_has_appended() {
    let (_cluster, [here, there]) = shared_log();
    let file = File::options().write(true).open(&here).unwrap();
    File::options().append(true).open(&there).unwrap().write_all(b"B;").unwrap();
    file.set_len(2).unwrap();
    assert_eq!(fs::read_to_string(&there).unwrap(), "0;");
}

#[test]
fn an_asynchronous_read_finds_what_another_mount_has_appended() {
    let script = "
readers = [os.open(sys.argv[1], flags) for flags in (os.O_RDONLY, os.O_RDWR | os.O_APPEND | os.O_DIRECT)]
for n, reader in enumerate(readers, 1):
    os.pwrite(there, b'B;', 2 * n)
    print(write(reader, b'..', 2 * n, 0, reads=True))";
    assert_eq!(with_hidden_flags(script), ["2 2 0;B;B;"]);
}

#[test]
fn an_asynchronous_write_that_waives_o_append_goes_where_it_says() {
    let outputs = with_hidden_flags(WAIVE_O_APPEND);
    assert_eq!(outputs, [if can_waive() { "1 1;" } else { "ENOTSUP 0;" }]);
}

#[test]
fn an_asynchronous_write_that_waives_o_append_goes_where_it_says_at_the_old_end() {
    let script = "
here = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND)
os.pwrite(there, b'B;', 2)
print(write(here, b'1', 2, 0x20))";
    let outputs = with_hidden_flags(script);
    assert_eq!(outputs, [if can_waive() { "1 0;1;" } else { "ENOTSUP 0;B;" }]);
}

#[test]
fn a_hidden_write_that_waives_o_append_goes_where_it_says_while_another_mount_appends() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    fs::write(&paths[0], "0;").unwrap();
    let [here, there] = paths.each_ref().map(|path| File::options().append(true).open(path).unwrap());
    let no_append = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND.cast_unsigned());
    under_load(
        1,
        |_| (&there).write_all(b".").unwrap(),
        || {
            (0..300).for_each(|_| {
                assert_eq!(
                    write(&here, "1", 0, no_append),
                    if can_waive() { Ok(1) } else { Err(Errno::OPNOTSUPP) }
                )
            })
        },
    );
    assert_eq!(fs::read_to_string(&paths[1]).unwrap()[1..].trim_end_matches('.'), ";");
}

/// It begins at the size that the kernel has, so an append would make the same request.
#[test]
#[should_panic(expected = "known issue: an asynchronous write can't waive O_APPEND")]
fn an_asynchronous_write_that_waives_o_append_at_an_appenders_old_end_goes_where_it_says() {
    let script = "
os.close(here)
here = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
os.pwrite(there, b'B;', 2)
print(write(here, b'1', 2, 0x20))";
    let outputs = with_hidden_flags(script);
    let is_unheeded = outputs == ["1 0;B;1"] || !can_waive() && outputs == ["ENOTSUP 0;B;"];
    assert!(!is_unheeded, "known issue: an asynchronous write can't waive O_APPEND");
    assert_eq!(outputs, ["1 0;1;"]);
}

/// None may pass for a write that waives `O_APPEND`. The long ones come in several parts.
#[test]
fn appends_whose_calls_are_hidden_all_stand() {
    let cluster = TestCluster::up_with_hidden_calls(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let paths = [0, 1].map(|mount| cluster.mount(mount).join("log"));
    let length = |round| if round % 20 == 0 { 1_200_000 } else { 3001 };
    File::create(&paths[0]).unwrap();
    thread::scope(|scope| {
        for (letter, path) in (b'a'..).zip(paths.iter().chain(&paths)) {
            scope.spawn(move || {
                let mut file = File::options().read(letter > b'b').write(true).open(path).unwrap();
                fcntl_setfl(&file, OFlags::APPEND).unwrap();
                for round in 0..60 {
                    file.write_all(&vec![letter; length(round)]).unwrap();
                    (round % 3 == 0).then(|| file.metadata().unwrap());
                }
            });
        }
    });
    let (log, each) = (fs::read(&paths[0]).unwrap(), (0..60).map(length).sum::<usize>());
    assert_eq!(
        b"abcd\0".map(|it| log.iter().filter(|&&byte| byte == it).count()),
        [each, each, each, each, 0]
    );
}
