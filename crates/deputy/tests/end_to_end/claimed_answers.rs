//! A claim's kernel gives no old or partial answer: beside tree commands and copies, in listings, and after the job's end.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::claimed_gates::in_a_job;
use crate::jobs::{Job, job};
use crate::loss::cluster_with;

/// A watcher's first lookup may be filed after the daemon has changed that file again.
#[test]
fn files_that_are_watched_while_they_are_unpacked_show_their_last_attributes() {
    let program = "
names, seen = [f'f{n}' for n in range(300)], set()
archive('tar', [(name, b'x' * 10000) for name in names])
def watch(dir, names):
    os.nice(5)
    for name in names:
        while not os.access(f'{dir}/{name}', os.F_OK): pass
    os._exit(0)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2]); end = time.time() + 4
while not seen or time.time() < end:
    os.mkdir(dir := str(time.time_ns())); watchers = [os.fork() or watch(dir, names[first::6]) for first in range(6)]
    assert deputy('unpack', 'tar', dir) == 0
    for it in watchers: os.waitpid(it, 0)
    seen |= {f'{it.st_size} {it.st_mode:o} {it.st_mtime}' for it in (os.stat(f'{dir}/{name}') for name in names)}
print(*seen)";
    assert_eq!(in_a_job(program), "10000 100644 0.0\n");
}

const REPLACE_X: &str = "
archive('tar', [('x', b'%d' % n) for n in range(1000)])
def beside_unpacks(count, act):
    unpacks = [subprocess.Popen([DEPUTY, 'unpack', 'tar', '.'], stderr=subprocess.DEVNULL) for _ in range(count)]
    outcomes = set()
    while any(it.poll() is None for it in unpacks): outcomes.add(outcome(act))
    return outcomes";

#[test]
fn a_create_that_is_not_exclusive_succeeds_beside_an_unpack_of_its_name() {
    let program = "
def create():
    for _ in range(50): os.close(os.open('x', os.O_CREAT | os.O_WRONLY))
end, outcomes = time.time() + 3, set()
while not outcomes or time.time() < end: outcomes |= beside_unpacks(1, create)
print(*outcomes)";
    assert_eq!(in_a_job(&[REPLACE_X, program].concat()), "ok\n");
}

/// A listing has its inode numbers from the daemon, and a `stat` from the kernel's dentry.
#[test]
fn a_rename_beside_unpacks_of_its_name_moves_the_file_that_the_kernel_takes_it_for() {
    let program = "
import itertools; numbers = itertools.count()
def move(): os.stat('x'); os.rename('x', f'z{next(numbers)}')
outcomes = set().union(*(beside_unpacks(3, move) for _ in range(3)))
print(outcomes - {'ok', 'ENOENT'}, [it.name for it in os.scandir() if it.inode() != os.stat(it.name).st_ino])";
    assert_eq!(in_a_job(&[REPLACE_X, program].concat()), "set() []\n");
}

/// Each of these names takes 32 bytes of a page, as do the dots.
#[test]
fn a_listing_is_whole_though_an_earlier_one_that_fills_its_pages_ends_during_it() {
    let program = "
os.mkdir('d'); os.chdir('d')
for n in range(3070): open(f'f{n}', 'w').close()
first = os.scandir(); next(first); open('new', 'w').close()
second = os.scandir(); next(second)
print(1 + len(list(first)), 1 + len(list(second)))";
    assert_eq!(in_a_job(program), "3070 3071\n");
}

#[test]
fn a_read_finds_what_a_stat_has_shown_of_a_copy() {
    let program = "
os.write(source := os.open('source', os.O_CREAT | os.O_RDWR), os.urandom(100000)); os.fsync(source)
(turns, go), lengths = os.pipe(), set()
if not os.fork():
    os.close(go); os.nice(19)
    while os.read(turns, 1):
        target = os.open('f', os.O_WRONLY); os.copy_file_range(source, target, 100000, 0); os.close(target)
    os._exit(0)
end = time.time() + 4
while not lengths or time.time() < end:
    file = os.open('f', os.O_CREAT); os.write(go, b'.')
    while not os.fstat(file).st_size: pass
    lengths.add(len(os.read(file, 1))); os.close(file); os.unlink('f')
print(*lengths)";
    assert_eq!(in_a_job(program), "1\n");
}

/// An inode that nobody is known to have open is freed within 20 s of its removal.
#[test]
fn an_open_fifo_in_a_job_outlives_its_name() {
    let program = "
os.mkfifo('p'); fifo = os.open('p', os.O_RDWR); os.unlink('p'); time.sleep(25); print(os.fstat(fifo).st_nlink)";
    assert_eq!(in_a_job(program), "0\n");
}

/// The more that the kernel has, the longer it is between the emptying of a file's cache and the end of the connection.
#[test]
fn an_outsider_that_watches_files_while_their_job_ends_gets_no_answer_afterwards() {
    let cluster = cluster_with("true");
    let script = "seq 5000 | xargs touch; echo $$; read";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    let dir = format!("/proc/{}/cwd", job.line());
    let files = Vec::from_iter((1..=50).map(|name| File::open(format!("{dir}/{name}")).unwrap()));
    let answers = || {
        let is_answered = |it: &&File| it.metadata().is_ok() || it.read_at(&mut [0], 0).is_ok();
        files.iter().filter(is_answered).count()
    };
    assert_eq!([answers(), answers(), answers()], [files.len(); 3]);
    let has_ended = AtomicBool::new(false);
    let end = thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Ordering::SeqCst) {
                answers();
            }
        });
        job.go_on();
        let end = job.end();
        has_ended.store(true, Ordering::SeqCst);
        end
    });
    assert_eq!((end.0, answers()), (Some(0), 0), "{}", end.1);
}

#[test]
#[should_panic(expected = "known issue: a lock is given after its job's end")]
fn an_outsider_gets_no_lock_through_a_descriptor_that_has_outlived_its_job() {
    let cluster = cluster_with("mkdir job; touch job/f");
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), "echo $$; read"));
    let file = File::open(format!("/proc/{}/cwd/f", job.line())).unwrap();
    job.go_on();
    assert_eq!(job.end().0, Some(0));
    let rival = File::open(cluster.mount(1).join("job/f")).unwrap();
    rival.lock().unwrap();
    assert!(file.try_lock().is_err(), "known issue: a lock is given after its job's end");
}
