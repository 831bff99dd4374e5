//! `syncfs` in a job, through its seccomp filter. Without a loop device a new kernel keeps the call to itself as an old one does.

use std::fs::{self, File};
use std::process::Command;

use deputy_local::Node;
use rustix::io::Errno;
use rustix::process::{Signal, kill_process};

use crate::harness::{DEPUTY, TestCluster, bash, eventually, stop, succeed};
use crate::jobs::{Job, evict_job, job_arguments};
use crate::loss::{cluster_with, without_store};
use crate::syncfs::{await_child, is_running};

/// Runs the program with the arguments that are added.
fn without_loop_devices() -> Command {
    let mut unshare = Command::new("unshare");
    unshare.args([
        "--mount",
        "sh",
        "-ec",
        r#"mount --bind /dev/null /dev/loop-control; exec "$0" "$@""#,
        DEPUTY,
    ]);
    unshare
}

fn filtered_job(cluster: &TestCluster, script: &str) -> Command {
    let mut command = without_loop_devices();
    let script = format!("grep -q '^Seccomp:.2' /proc/self/status; {script}");
    job_arguments(&mut command, &cluster.mount(0).join("job"), &script).env("SCRATCH", cluster.scratch());
    command
}

/// `crowd` makes 400 calls of `syncfs` on one open file, from eight threads, and prints how they ended.
const CROWD: &str = "
import collections, ctypes, errno, mmap, os, threading
libc, top = ctypes.CDLL(None, use_errno=True), os.open('.', os.O_RDONLY)
def syncfs(file): return errno.errorcode[ctypes.get_errno()] if libc.syncfs(file) else 'ok'
def crowd():
    seen = []
    threads = [threading.Thread(target=lambda: seen.extend([syncfs(top) for _ in range(50)])) for _ in range(8)]
    [it.start() for it in threads]; [it.join() for it in threads]
    print(dict(collections.Counter(seen)), flush=True)
";

/// Runs `program` in a process that is not the command itself, and so outlives the supervisor.
fn python_job(cluster: &TestCluster, program: &str) -> Job {
    Job::start(
        filtered_job(cluster, r#"python3 -c "$PROGRAM"; exit"#).env("PROGRAM", [CROWD, program].concat()),
    )
}

/// As when all of a mount's processes are killed at once.
fn kill_all_but_the_job(job: &Job) {
    let daemon = job.daemon();
    let guardian = await_child(daemon, |_| true);
    let helpers = [guardian, await_child(daemon, |it| it != guardian), job.supervisor(), daemon];
    helpers.into_iter().rev().for_each(|it| stop(&[it]));
    helpers.into_iter().for_each(|it| kill_process(it, Signal::KILL).unwrap());
    eventually("they are dead", || !helpers.into_iter().any(is_running));
}

#[test]
fn syncfs_saves_and_then_fails_for_good_once_all_of_the_mounts_processes_are_killed() {
    let cluster = cluster_with("mkdir job");
    let program = "
with open('synced', 'w') as file: file.write('data')
crowd(); input()
with open('unsynced', 'w') as file: file.write('data')
print(flush=True); input(); crowd()";
    let mut job = python_job(&cluster, program);
    assert_eq!(job.line(), "{'ok': 400}");
    without_store(&cluster, || {
        job.go_on();
        job.line();
        kill_all_but_the_job(&job);
    });
    job.go_on();
    assert_eq!(job.line(), "{'ENOSYS': 400}");
    assert_eq!(bash(&cluster.mount(1), "cat job/*"), "data");
}

/// Linux 6.1 allows no such mapping at all.
#[test]
fn syncfs_saves_stores_through_a_mapping_and_fails_over_lost_ones() {
    let cluster = cluster_with("mkdir job; head -c 8192 /dev/zero >job/f");
    let program = "
try: pages = mmap.mmap(os.open('f', os.O_RDWR), 8192)
except OSError as error: print(errno.errorcode[error.errno]); exit()
pages[0] = 1; print(syncfs(top)); pages[4096] = 2; print(flush=True); input(); crowd()";
    let mut job = python_job(&cluster, program);
    match &*job.line() {
        "ENODEV" => return assert!(bash("/".as_ref(), "uname -r").starts_with("6.1.")),
        outcome => assert_eq!(outcome, "ok"),
    }
    job.line();
    kill_all_but_the_job(&job);
    job.go_on();
    assert_eq!(job.line(), "{'ENOSYS': 400}");
    assert_eq!(fs::read(cluster.mount(1).join("job/f")).unwrap()[0], 1);
}

/// Calls `syncfs` on its directory as a 32-bit program does, or else as a 64-bit one under a filter of its own. Prints the result.
const CALLER: &str = r#"
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
int main(int argc, char **argv) {
    int dir = open(".", O_RDONLY), result;
    struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    if (argc > 1) __asm__ volatile("int $0x80" : "=a"(result) : "a"(344), "b"(dir) : "r8", "r9", "r10", "r11");
    else if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return 1;
    else __asm__ volatile("syscall" : "=a"(result) : "a"(306), "D"(dir) : "rcx", "r11");
    printf("%d ", result);
}"#;

/// The job enters the mount of another whose supervisor is stopped, since its own loss would end it.
#[test]
#[cfg(target_arch = "x86_64")]
fn callers_with_32_bits_their_own_filter_or_a_sandbox_are_told_of_a_loss() {
    let cluster = cluster_with("mkdir job");
    fs::write(cluster.scratch().join("caller.c"), CALLER).unwrap();
    bash(&cluster.scratch(), "cc -o caller caller.c");
    let script = r#"
        cd ..; "$0" run inner -- sh -c 'sync -f .; echo $PPID >$SCRATCH/supervisor; exec sleep 1000' &
        until [[ -s $SCRATCH/supervisor ]]; do sleep 0.05; done
        inner=$(cat $SCRATCH/supervisor); kill -STOP $inner
        while grep -hs ^State /proc/$inner/task/*/status | grep -v stopped >/dev/null; do sleep 0.01; done
        cd /proc/$inner/root$PWD/inner
        call() {
            $SCRATCH/caller 32; $SCRATCH/caller
            nsenter --mount --target $inner bwrap --unshare-all --bind / / --chdir $OLDPWD/inner $SCRATCH/caller
            echo
        }
        call; read; echo lost >f; echo; read; call; kill -CONT $inner; wait"#;
    let mut job = Job::start(&mut filtered_job(&cluster, script));
    assert_eq!(job.line(), "0 0 0");
    without_store(&cluster, || {
        job.go_on();
        job.line();
        evict_job(&cluster, &cluster.mount(0).join("inner"));
        job.go_on();
        assert_eq!(job.line(), "-5 -5 -5");
    });
    assert_eq!(job.end().0, Some(0));
}

/// It has no filter, so its `syncfs` reaches nobody. The job's own write keeps all that follows from being saved.
#[test]
fn changes_by_a_process_that_enters_a_job_are_saved_before_they_are_answered() {
    let cluster = cluster_with("mkdir job");
    let mut job = Job::start(&mut filtered_job(&cluster, "echo $$; read; echo own >own; echo; read"));
    let dir = format!("/proc/{}/cwd", job.line());
    let visitor = without_store(&cluster, || {
        job.go_on();
        job.line();
        let visitor = std::thread::spawn(move || fs::rename(format!("{dir}/own"), format!("{dir}/entered")));
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!visitor.is_finished(), "it was answered, though nothing can be saved");
        visitor
    });
    visitor.join().unwrap().unwrap();
    kill_all_but_the_job(&job);
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/entered")).unwrap(), "own\n");
}

#[test]
fn a_process_that_enters_a_job_gets_no_descriptor_for_a_syncfs_that_would_reach_nobody() {
    let cluster = cluster_with("mkdir job");
    let mut job = Job::start(&mut filtered_job(
        &cluster,
        "echo data >f; ls >/dev/null; exec 3<f; echo $$; read; cat *",
    ));
    let process = format!("/proc/{}", job.line());
    let refusal = |opened: std::io::Result<File>| Errno::from_io_error(&opened.unwrap_err());
    for path in ["cwd", "cwd/..", "cwd/f", "fd/3"] {
        assert_eq!(refusal(File::open(format!("{process}/{path}"))), Some(Errno::ACCESS), "{path}");
    }
    assert_eq!(refusal(File::create(format!("{process}/cwd/new"))), Some(Errno::ACCESS));
    job.go_on();
    assert_eq!((job.line(), job.end().0), ("data".into(), Some(0)));
    assert_eq!(bash(&cluster.mount(1), "ls job"), "f\n");
}

/// As the entry point of a container.
#[test]
fn a_job_delegates_though_its_supervisor_is_process_1() {
    let cluster = cluster_with("true");
    let script = r#"
        mount --bind /dev/null /dev/loop-control; mkdir inside; touch log
        "$0" mount inside --cluster ../cluster.toml 2>log &
        until grep -q 'mounted path' log; do kill -0 $!; sleep 0.05; done
        exec "$0" run inside -- touch done 2>&1"#;
    let mut unshare = Command::new("unshare");
    unshare.args(["--pid", "--fork", "--mount-proc", "sh", "-ec", script, DEPUTY]);
    assert_eq!(succeed(unshare.current_dir(cluster.scratch())), "");
    assert!(cluster.mount(1).join("done").exists());
}

#[test]
fn syncfs_of_anything_else_ends_as_it_does_without_the_filter() {
    let cluster = cluster_with("mkdir job; mkfifo job/fifo");
    let program = "
assert 'NoNewPrivs:\t0' in open('/proc/self/status').read()
files = [os.open(path, os.O_RDWR if path == 'fifo' else 0) for path in ['/proc', os.environ['SCRATCH'], '/dev/null', 'fifo']]
print(*map(syncfs, [*files, os.pipe()[0], os.open('.', os.O_PATH), 999, -1]))";
    assert_eq!(python_job(&cluster, program).line(), "ok ok ok ok ok EBADF EBADF EBADF");
}

#[test]
fn a_mount_that_syncfs_does_not_reach_has_saved_all_that_it_answered_when_it_is_killed_whole() {
    let cluster = cluster_with("true");
    let (node, path) = (Node::Mount(2), cluster.mount(2));
    fs::create_dir(&path).unwrap();
    let mut mount = without_loop_devices();
    mount.args(cluster.command("mount").get_args()).arg(&path);
    cluster.start(node, mount);
    eventually("it is mounted", || cluster.log(node).contains("mounted path"));
    let daemon = cluster.layout.process(node).pid().unwrap().unwrap();
    let script = format!(
        "cd /proc/{daemon}/root{}; mkdir job; echo data >job/new; mv job/new job/result
         kill -9 $(cat /proc/{daemon}/task/{daemon}/children) {daemon}",
        path.display()
    );
    succeed(Command::new("bash").args(["-ec", &script]));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/result")).unwrap(), "data\n");
    assert!(cluster.log(node).contains("so it runs synchronously"));
}
