//! Writes in a job's directory, through the page cache and past it.

use std::collections::BTreeSet;
use std::fs::{self, File};

use crate::append_flags::{WRITERS, calls_of_writers};
use crate::claims::python_job;
use crate::jobs::{Job, job};
use crate::loss::{cluster_with, without_store};

#[test]
fn another_mount_sees_only_whole_appends_in_a_claimed_tree() {
    for flags in ["O_WRONLY | O_APPEND", "O_RDWR | O_APPEND"] {
        watch_appends(flags, "os.write(log, line); os.writev(log, [line[:-1], b'\\n'])");
    }
}

#[test]
fn an_append_by_its_flag_alone_is_seen_whole_from_outside_a_claimed_tree() {
    for flags in ["O_WRONLY", "O_RDWR"] {
        watch_appends(flags, "os.pwritev(log, [line], 0, os.RWF_APPEND)");
    }
}

#[test]
fn an_append_of_a_thousand_pieces_by_its_flag_alone_is_seen_whole_from_outside_a_claimed_tree() {
    watch_appends(
        "O_WRONLY",
        "os.pwritev(log, [line[n:n + 3] for n in range(0, 3000, 3)], 0, os.RWF_APPEND)",
    );
}

#[test]
fn a_hidden_append_is_seen_whole_from_outside_a_claimed_tree() {
    watch_appends("O_WRONLY", "by_mixed_submit(log, line, 0, os.RWF_APPEND)");
}

#[test]
fn an_append_by_io_submit_through_the_page_cache_is_seen_whole_from_outside_a_claimed_tree() {
    watch_appends("O_RDWR", "by_mixed_submit(log, line, 0, os.RWF_APPEND)");
}

/// Another write in its batch has the same bytes and one more. That hides its length as io_uring would, which a machine may lack.
#[test]
fn an_append_through_the_page_cache_whose_length_is_hidden_is_refused_in_a_claimed_tree() {
    let program = format!(
        "import sys; sys.argv = ['', '', '', *{:?}]{WRITERS}
for flags, flag in (os.O_APPEND, 0), (0, os.RWF_APPEND):
    log = os.open('log', os.O_RDWR | os.O_CREAT | flags); os.write(log, b'a' * 3000)
    print(by_submit(log, b'b' * 3000, 0, flag, mixed=True, longer=1), set(open('log').read()))",
        calls_of_writers()
    );
    assert_eq!(python_job("true", &program), "EBUSY {'a'}\n".repeat(2));
}

/// Nothing tells it from a plain write at the end. A batch of over 1,024 entries hides its call as io_uring would.
#[test]
#[should_panic(expected = "known issue: a part of an append")]
fn a_hidden_append_by_its_flag_alone_through_the_page_cache_is_seen_whole_from_outside_a_claimed_tree() {
    watch_appends("O_RDWR", "by_long_submit(log, line, os.RWF_APPEND)");
}

#[test]
fn an_append_whose_memory_faults_midway_is_seen_whole_from_outside_a_claimed_tree() {
    let calls = "it = mmap.mmap(-1, 8192); it[4000:7000] = line; it.madvise(mmap.MADV_DONTNEED, 4096); \
        os.write(log, memoryview(it)[4000:7000])";
    watch_appends("O_RDWR | O_APPEND", calls);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_appends_of_a_32_bit_program_are_seen_whole_from_outside_a_claimed_tree() {
    // push %rbx; mov %edi,%eax; mov %esi,%ebx; xchg %edx,%ecx; int $0x80; pop %rbx; ret
    let calls = "it = mmap.mmap(-1, 4096, 0x62, 7); at = c.addressof(c.c_char.from_buffer(it)); \
        it.write(line + struct.pack('4I', at, 9, at + 9, 2991) + bytes.fromhex('5389f889f387d1cd805bc3')); \
        call32 = c.CFUNCTYPE(*[c.c_int] * 5)(at + 3016); call32(4, log, at, 3000); call32(146, log, at + 3000, 2)";
    watch_appends("O_RDWR | O_APPEND", calls);
}

/// Each size is announced to the other mount before the job's kernel gets its answer, so a part would stay there for a while.
fn watch_appends(flags: &str, calls: &str) {
    let program = format!(
        "{WRITERS}
from os import O_APPEND, O_RDWR, O_WRONLY
from select import select
def by_long_submit(file, text, flags):
    context, data = c.c_long(), c.create_string_buffer(text)
    block = c.create_string_buffer(struct.pack('QIIHhIQQQ16x', 0, 0, flags, 1, 0, file, c.addressof(data), len(text), 0))
    call(io_setup, 2, context)
    assert call(io_submit, context.value, 1025, (c.c_void_p * 1025)(c.addressof(block))) == 1
log, line = os.open('log', {flags} | os.O_CREAT), b'a' * 2999 + b'\\n'
input('\\n')
while not select([0], [], [], 0)[0]: {calls}
assert set(open('log', 'rb')) == {{line}}"
    );
    let cluster = cluster_with("true");
    let script = format!(r#"python3 -c "$APPEND" - - {}"#, calls_of_writers().join(" "));
    let mut job = Job::start(job(&cluster.mount(0).join("job"), &script).env("APPEND", program));
    job.line();
    let log = File::open(cluster.mount(1).join("job/log")).unwrap();
    job.go_on();
    let mut sizes = BTreeSet::new();
    while sizes.len() < 200 {
        let size = log.metadata().unwrap().len();
        let known = if calls.starts_with("by_long_submit") { "known issue: " } else { "" };
        assert_eq!(size % 3000, 0, "{known}a part of an append");
        sizes.insert(size);
    }
    job.go_on();
    assert_eq!(job.end(), (Some(0), String::new()));
}

#[test]
fn no_append_in_a_claimed_tree_covers_the_end_of_one_whose_process_was_killed() {
    const APPEND: &str = "
import errno, itertools, mmap, os, time
log, line = os.open('log', os.O_RDWR | os.O_APPEND | os.O_CREAT), b'a' * 2999 + b'\\n'
memory = mmap.mmap(-1, 8192); memory[4000:7000] = line
def append(faults):
    memory[0] = 0
    if not faults: memory[-1] = 0
    os._exit(os.write(log, memoryview(memory)[4000:7000]))
for faults in itertools.cycle([False, True]):
    os.ftruncate(log, 0); os.write(log, line)
    input('\\n')
    child = os.fork() or append(faults)
    time.sleep(0.2); os.kill(child, 9); print(flush=True); os.wait()
    while True:
        try: os.write(log, line); break
        except OSError as error: assert faults and error.errno == errno.ESTALE
    print({len(it) - it.count(0) for it in open('log', 'rb')})";
    let cluster = cluster_with("true");
    let mut job = Job::start(
        job(&cluster.mount(0).join("job"), r#"touch log; echo; read; python3 -c "$APPEND""#)
            .env("APPEND", APPEND),
    );
    job.line();
    // So each append waits until it is saved.
    let _watched = File::open(cluster.mount(1).join("job/log")).unwrap();
    job.go_on();
    for _ in 0..8 {
        job.line();
        without_store(&cluster, || {
            job.go_on();
            job.line();
        });
        assert_eq!(job.line(), "{3000}");
    }
}

#[test]
fn readers_in_a_claimed_tree_see_no_zeros_at_the_end_of_a_file_that_an_older_descriptor_extends() {
    const FOLLOW: &str = "
import os
log = os.open('log', os.O_WRONLY | os.O_CREAT)
def follow():
    file, seen = os.open('log', os.O_RDONLY), b''
    while len(seen) < 70_000: seen += os.read(file, 9999)
    os._exit(seen != b'a' * 70_000)
readers = [os.fork() or follow() for _ in range(2)]
for _ in range(1000): os.write(log, b'a' * 70)
print({os.waitpid(it, 0)[1] for it in readers})";
    assert_eq!(python_job("true", FOLLOW), "{0}\n");
}

#[test]
fn stores_through_a_mapping_in_a_claimed_tree_undo_no_write_of_an_older_descriptor() {
    const RACE: &str = "
import mmap, os
writer = os.open('f', os.O_WRONLY | os.O_CREAT); os.write(writer, bytes(8))
mapped = mmap.mmap(os.open('f', os.O_RDWR), 8)
def store():
    while not mapped[7]:
        mapped[0] = value = mapped[0] ^ 1
        if mapped[0] != value: os._exit(1)
    os._exit(0)
storer, undone = os.fork() or store(), 0
for n in range(500):
    os.pwrite(writer, b'%4d' % n, 1)
    undone += mapped[1:5] != b'%4d' % n
mapped[7] = 1
print(undone, os.wait()[1])";
    assert_eq!(python_job("true", RACE), "0 0\n");
}

#[test]
fn a_write_with_o_dsync_in_a_claimed_tree_is_saved_when_it_returns() {
    let cluster = cluster_with("true");
    let script = "echo saved | dd of=f oflag=dsync status=none; echo; read";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    job.line();
    rustix::process::kill_process(job.daemon(), rustix::process::Signal::KILL).unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/f")).unwrap(), "saved\n");
}
