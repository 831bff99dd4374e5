//! Moves across the edge of a job or of a quota lose no synced file, wherever a daemon dies.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use deputy_local::Node;
use rustix::fs::{FlockOperation, Mode, OFlags, flock, openat};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::claims::lose_during_move;
use crate::harness::{NO_TIMEOUTS, TestCluster, bash, eventually, stop, succeed, syncfs};
use crate::jobs::{Job, job};
use crate::loss::{cluster_with, without_store};
use crate::workspaces::{hears_all, on_the_worker, processes_of_job, processes_of_job_in, worker};

/// Makes and maps a copy of each file in the directory that comes last. Then it fills each copy in turn, and removes its original.
const MOVE_THROUGH_MAPPINGS: &str = "
import mmap, os, sys
*files, target = sys.argv[1:]
def mapped(name):
    copy = os.open(target + '/' + os.path.basename(name), os.O_RDWR | os.O_CREAT)
    os.ftruncate(copy, os.stat(name).st_size); os.fsync(copy)
    return mmap.mmap(copy, 0)
copies = {name: mapped(name) for name in files}
for name, copy in copies.items():
    copy[:] = open(name, 'rb').read(); os.unlink(name)
input('\\n')";

fn kill_job_daemon(cluster: &TestCluster) {
    kill_process(processes_of_job(cluster)[1], Signal::KILL).unwrap();
}

fn start(cluster: &TestCluster, script: &str) -> Job {
    Job::start(worker(cluster, script).env("MOVE", MOVE_THROUGH_MAPPINGS))
}

#[test]
fn an_edited_file_outlives_a_loss_during_its_move_across_the_edge_of_a_claim() {
    lose_during_move("sed -i s/x/y/ $from/f; mv $from/f $to");
}

#[test]
fn a_file_that_is_emptied_after_a_copy_across_the_edge_of_a_claim_outlives_a_loss() {
    lose_during_move("cp $from/f $to; : >$from/f");
}

#[test]
fn a_file_that_is_punched_out_after_a_copy_across_the_edge_of_a_claim_outlives_a_loss() {
    lose_during_move("cp $from/f $to; fallocate --punch-hole --length 6 $from/f");
}

#[test]
fn a_file_that_is_replaced_after_a_copy_across_the_edge_of_a_claim_outlives_a_loss() {
    lose_during_move("cp $from/f $to; touch $from/g; mv $from/g $from/f");
}

#[test]
fn a_file_that_is_moved_through_a_mapping_across_the_edge_of_a_quota_outlives_its_mount() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir in quota; echo saved >in/f");
    let mut mover =
        start(&cluster, r#"deputy quota mnt0/quota --bytes 1G >&2; python3 -c "$MOVE" mnt0/in/f mnt0/quota"#);
    mover.line();
    assert_eq!(bash(&cluster.mount(1), "ls in"), "");
    cluster.kill(&[Node::Mount(0)]);
    assert_eq!(bash(&cluster.mount(1), "cat quota/f"), "saved\n");
}

#[test]
fn files_that_are_moved_into_a_job_through_mappings_outlive_its_daemon() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir in job; echo saved | tee in/f >in/g");
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let mut mover = start(&cluster, r#"python3 -c "$MOVE" mnt0/in/{f,g} mnt0/job"#);
    mover.line();
    kill_job_daemon(&cluster);
    assert_eq!(bash(&cluster.mount(1), "ls in; cat job/f job/g"), "saved\nsaved\n");
    assert_eq!(on_the_worker(&cluster, "status deputy job finish mnt0/job"), "125\n");
}

#[test]
fn a_file_that_is_open_when_its_job_ends_well_refuses_no_later_removal() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("touch f");
    on_the_worker(
        &cluster,
        "deputy job start mnt0/job; exec 3<>mnt0/job/open; deputy job finish mnt0/job 3>&-; rm mnt0/f",
    );
}

/// `beside` stands for a `mv` that is still running.
#[test]
fn a_copy_that_was_lost_with_a_job_refuses_each_removal_by_its_writer_until_that_has_heard() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir job; echo saved | tee f g >h");
    let mut job = start(&cluster, "cat mnt0/f; setsid --wait deputy run mnt0/job -- sh -c 'echo; read line'");
    assert_eq!([job.line(), job.line()], ["saved", ""]);
    let script = "cp mnt0/f mnt0/job; coproc beside { read; status rm mnt0/f; }; exec 4<&${beside[0]}; echo; read
        echo $(status rm mnt0/f) $(status setsid --wait rm mnt0/g) $(status deputy job finish mnt0/job) $(status rm mnt0/h)
        echo >&${beside[1]}; cat <&4";
    let mut sidecar = without_store(&cluster, || {
        let mut sidecar = start(&cluster, script);
        sidecar.line();
        kill_job_daemon(&cluster);
        assert_eq!(job.end().0, Some(125));
        sidecar
    });
    sidecar.go_on();
    assert_eq!([sidecar.line(), sidecar.line()], ["1 0 125 0", "1"]);
    assert_eq!(bash(&cluster.mount(1), "cat f"), "saved\n");
}

/// Loses the copy that `cp` has made of a saved file with a job. Returns the status of `rm` for the original. Each has a launcher.
fn remove_after_a_lost_copy([copier, remover]: [&str; 2]) -> String {
    let cluster = cluster_with("chmod 777 .; mkdir job; echo saved >f");
    on_the_worker(&cluster, "deputy job start mnt0/job; cat mnt0/f");
    let status = without_store(&cluster, || {
        on_the_worker(&cluster, &format!("{copier} 'cp mnt0/f mnt0/job'"));
        kill_job_daemon(&cluster);
        on_the_worker(&cluster, &format!("status {remover} 'rm -f mnt0/f'"))
    });
    on_the_worker(&cluster, "status deputy job finish mnt0/job");
    status
}

#[test]
fn a_removal_through_su_has_the_writer_of_its_caller() {
    if hears_all() {
        assert_eq!(remove_after_a_lost_copy(["sh -c", "su nobody -s /bin/sh -c"]), "1\n");
    }
}

#[test]
fn a_job_loses_no_file_that_it_moves_to_or_from_another_mount_of_its_machine() {
    if !hears_all() {
        return;
    }
    for (from, to) in [("$OTHER", "."), (".", "$OTHER")] {
        let cluster = cluster_with("mkdir job; echo saved | tee f >job/f");
        let script = format!("mv {from}/f {to}/moved; echo; read");
        let mut job = Job::start(job(&cluster.mount(0).join("job"), &script).env("OTHER", cluster.mount(1)));
        job.line();
        kill_process(job.daemon(), Signal::KILL).unwrap();
        cluster.kill(&[Node::Mount(1)]);
        assert_eq!(job.end().0, Some(125));
        assert_eq!(bash(&cluster.mount(0), "cat moved 2>/dev/null || cat job/moved"), "saved\n");
    }
}

/// Has `command` move `f` from the first mount to `moved` on the second, which is killed as soon as it can be. Returns what is left of it.
fn lose_the_target_of(command: &str) -> String {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 3 {NO_TIMEOUTS}"));
    on_the_worker(&cluster, "mkdir mnt0/from mnt1/to; echo saved >mnt0/from/f; sync -f mnt0 mnt1");
    without_store(&cluster, || {
        let mut mover = worker(&cluster, command).stderr(Stdio::null()).spawn().unwrap();
        eventually("it is copied", || {
            fs::metadata(cluster.mount(1).join("to/moved")).is_ok_and(|it| it.len() > 0)
        });
        // No other program's removals wait for that mount.
        on_the_worker(&cluster, "touch mnt1/to/other; mkdir mnt0/d; sync mnt0; rmdir mnt0/d");
        eventually("it has ended, or waits in its removal", || {
            let call = fs::read_to_string(format!("/proc/{}/syscall", mover.id())).unwrap_or_default();
            call.starts_with(&format!("{} ", nix::libc::SYS_unlinkat)) || mover.try_wait().unwrap().is_some()
        });
        cluster.kill(&[Node::Mount(1)]);
        mover.wait().unwrap();
    });
    bash(&cluster.mount(0), "cat from/f 2>/dev/null || echo nothing")
}

#[test]
fn mv_loses_no_file_between_two_mounts_of_a_machine() {
    for prelude in ["", ": >mnt1/to/log; : >mnt0/from/log;"].into_iter().filter(|_| hears_all()) {
        assert_eq!(lose_the_target_of(&format!("{prelude} exec mv mnt0/from/f mnt1/to/moved")), "saved\n");
    }
}

#[test]
fn nor_does_mv_that_a_busy_shell_has_become() {
    let command = "for i in {1..300}; do echo $i; done >mnt1/to/log; exec mv mnt0/from/f mnt1/to/moved";
    if hears_all() {
        assert_eq!(lose_the_target_of(command), "saved\n");
    }
}

#[test]
#[should_panic(expected = "known issue: the only copy is removed")]
fn nor_does_a_copy_and_a_removal_between_two_mounts_of_a_machine() {
    let known = "known issue: the only copy is removed";
    // Before Linux 6.18 the machine's mounts are synchronous.
    assert!(hears_all(), "{known}");
    assert_eq!(lose_the_target_of("cp mnt0/from/f mnt1/to/moved; exec rm mnt0/from/f"), "saved\n", "{known}");
}

/// To the mount, that is a runner which has heard of the loss on another thread, and cleans up.
#[test]
#[should_panic(expected = "known issue: the only copy is removed")]
fn a_thread_removes_no_original_of_a_lost_copy_though_another_has_finished_the_job() {
    let known = "known issue: the only copy is removed";
    // Before Linux 6.18 there is no public mount.
    assert!(hears_all(), "{known}");
    let cluster = cluster_with("mkdir job; echo saved >f");
    on_the_worker(&cluster, "deputy job start mnt0/job; cat mnt0/f");
    let script = r#"exec python3 -uc '
import os, shutil, subprocess, threading
shutil.copy("mnt0/f", "mnt0/job"); input("\n")
finish = threading.Thread(target=subprocess.run, args=["deputy job finish mnt0/job".split()])
finish.start(); finish.join()
print(os.path.exists("mnt0/job/f"))
try: os.unlink("mnt0/f")
finally: print()'"#;
    let mut mover = without_store(&cluster, || {
        let mut mover = start(&cluster, script);
        mover.line();
        kill_job_daemon(&cluster);
        mover
    });
    mover.go_on();
    assert_eq!([mover.line(), mover.line()], ["False", ""]);
    assert!(cluster.mount(0).join("f").exists(), "{known}");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_copy_across_an_edge_is_saved_before_its_original_is_removed_from_another_session() {
    assert!(hears_all(), "known issue: it takes a public mount");
    let status = remove_after_a_lost_copy(["setsid --wait sh -c"; 2]);
    assert_eq!(status, "1\n", "known issue: the only copy is removed");
}

#[test]
fn a_lock_outside_a_jobs_directory_is_handed_over_only_once_the_work_in_there_is_saved() {
    let user = hears_all().then_some("as 4321");
    for (launcher, end) in [""].into_iter().chain(user).flat_map(|it| [(it, "flock -u 3"), (it, "exec 3<&-")])
    {
        let cluster = cluster_with("touch lock; mkdir job; chown 4321 job");
        let script = format!("exec 3<../lock; flock 3; echo; read; echo result >f; {end}; echo; read");
        let mut job = start(&cluster, &format!("{launcher} deputy run mnt0/job -- bash -ec '{script}'"));
        job.line();
        let daemon = processes_of_job(&cluster)[1];
        job.go_on();
        job.line();
        bash(&cluster.mount(1), "flock lock true");
        kill_process(daemon, Signal::KILL).unwrap();
        assert_eq!(bash(&cluster.mount(1), "cat job/f"), "result\n", "{launcher}: {end}");
    }
}

#[test]
fn a_session_whose_lost_job_has_been_removed_can_remove_other_things_again() {
    if !hears_all() {
        return;
    }
    let elsewhere = "deputy remove --force mnt1/job; [[ $(status rm mnt0/f) = 1 ]]; [[ $(status deputy job finish mnt0/job) = 125 ]]";
    for cure in ["deputy remove --force mnt0/job", elsewhere] {
        let cluster = cluster_with("mkdir job; touch f");
        let mut job = start(&cluster, "deputy run mnt0/job -- sh -c 'echo; read line'");
        job.line();
        let mut sidecar = start(
            &cluster,
            &format!(
                "exec 3<>mnt0/job/open; echo; read; exec 3>&-; {cure}; rm mnt0/f; status deputy job finish mnt0/job"
            ),
        );
        sidecar.line();
        kill_job_daemon(&cluster);
        assert_eq!(job.end().0, Some(125));
        sidecar.go_on();
        assert_eq!(sidecar.line(), "1", "a loss is reported once");
    }
}

#[test]
fn a_stopped_job_keeps_no_lock_that_its_sidecar_has_let_go() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir job; touch lock");
    let mut sidecar = start(
        &cluster,
        "deputy job start mnt0/job; (exec 3<>mnt0/job/open; echo; exec sleep 100) & read; flock mnt0/lock true; echo; read; kill $!",
    );
    sidecar.line();
    let daemon = processes_of_job(&cluster)[1];
    stop(&[daemon]);
    sidecar.go_on();
    sidecar.line();
    let status = on_the_worker(&cluster, "status flock --wait 60 mnt1/lock true");
    kill_process(daemon, Signal::CONT).unwrap();
    sidecar.go_on();
    assert_eq!(status, "0\n");
    on_the_worker(&cluster, "status deputy job finish mnt0/job");
}

#[test]
fn a_forced_removal_passes_over_only_the_jobs_in_its_own_tree() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir job; echo saved >f");
    on_the_worker(&cluster, "deputy job start mnt0/job; cat mnt0/f");
    let script = "cd mnt0; cp f job; echo; read; echo $(status deputy remove --force f) $(status deputy remove --force job)";
    let mut mover = without_store(&cluster, || {
        let mut mover = start(&cluster, script);
        mover.line();
        kill_job_daemon(&cluster);
        mover
    });
    mover.go_on();
    assert_eq!(mover.line(), "1 0");
    assert_eq!(bash(&cluster.mount(1), "cat *"), "saved\n");
    on_the_worker(&cluster, "status deputy job finish mnt0/job");
}

#[test]
fn a_jobs_removal_outside_its_directory_is_refused_if_its_copy_through_an_inherited_descriptor_is_lost() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir job; echo saved >f");
    let script = "data=$(<../f); echo; read; echo $data >&3; echo; read; rm ../f; echo $?";
    let mut job = start(&cluster, &format!("deputy run mnt0/job -- bash -c '{script}' 3>mnt0/copy"));
    job.line();
    without_store(&cluster, || {
        job.go_on();
        job.line();
        cluster.kill(&[Node::Mount(0)]);
    });
    job.go_on();
    assert_eq!(job.line(), "1");
    assert_eq!(bash(&cluster.mount(1), "cat f"), "saved\n");
}

#[test]
fn a_users_job_that_renames_a_directory_above_its_own_saves_its_work_first_and_for_no_other_rename() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir -p stage/new/job stage/other; chown -R 4321 stage");
    let script =
        "echo result >f; mv ../../other ../../moved; echo; read; mv ../../new ../../done; echo; read";
    let mut job =
        start(&cluster, &format!("as 4321 deputy run mnt0/stage/new/job -- bash -ec 'echo; read; {script}'"));
    job.line();
    let daemon = processes_of_job_in(&cluster.mount(0).join("stage/new/job"))[1];
    without_store(&cluster, || {
        job.go_on();
        job.line();
    });
    job.go_on();
    job.line();
    kill_process(daemon, Signal::KILL).unwrap();
    assert_eq!(bash(&cluster.mount(1), "cat stage/done/job/f"), "result\n");
}

#[test]
fn many_removals_that_wait_for_one_job_take_few_threads_and_descriptors() {
    const REMOVALS: usize = 200;
    const PROGRAM: &str = "
import os, sys, threading, time
with open('mnt0/job/out', 'w') as out: out.write('unsaved')
threads = [threading.Thread(target=os.unlink, args=[f'mnt0/{n}/f']) for n in range(int(sys.argv[1]))]
for it in threads: it.start()
time.sleep(1); assert all(it.is_alive() for it in threads); print(flush=True)
for it in threads: it.join()
print(flush=True)";
    if !hears_all() {
        return;
    }
    let cluster = cluster_with(&format!("for n in {{0..{}}}; do mkdir $n; : >$n/f; done", REMOVALS - 1));
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let daemons = [
        Pid::from_raw(cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap()).unwrap(),
        processes_of_job(&cluster)[1],
    ];
    let descriptors =
        || daemons.map(|it| fs::read_dir(format!("/proc/{}/fd", it.as_raw_pid())).unwrap().count());
    let mut remover = without_store(&cluster, || {
        let mut remover = Job::start(
            worker(&cluster, &format!(r#"python3 -c "$PROGRAM" {REMOVALS}"#)).env("PROGRAM", PROGRAM),
        );
        remover.line();
        assert!(descriptors().iter().all(|&it| it < REMOVALS), "{:?}", descriptors());
        remover
    });
    remover.line();
    assert_eq!(on_the_worker(&cluster, "deputy job finish mnt0/job; find mnt1 -name f"), "");
}

#[test]
fn a_mount_that_has_been_replaced_takes_no_lock_and_opens_no_file_that_could_be_mapped_for_writing() {
    let cluster = cluster_with("touch f");
    let (mount, successor) = (cluster.mount(0), Node::Mount(2));
    let old = File::open(&mount).unwrap();
    succeed(Command::new("umount").arg("--lazy").arg(&mount));
    let mut command = cluster.command("mount");
    command.arg(&mount);
    cluster.start(successor, command);
    eventually("it is mounted", || cluster.log(successor).contains("mounted path="));
    syncfs(&mount).unwrap();
    let open = |name, flags| openat(&old, name, flags | OFlags::CLOEXEC, Mode::RWXU);
    assert_eq!(flock(open("f", OFlags::WRONLY).unwrap(), FlockOperation::LockExclusive), Err(Errno::NOLCK));
    // Otherwise the mount allows no such mapping.
    if hears_all() {
        for (name, flags) in [("f", OFlags::RDWR), ("new", OFlags::RDWR | OFlags::CREATE)] {
            assert_eq!(open(name, flags).err(), Some(Errno::STALE));
        }
    }
    cluster.kill(&[Node::Mount(0)]);
}

#[test]
fn a_nameless_file_that_is_linked_under_a_quota_can_be_read_at_once() {
    const PROGRAM: &str = "
import os
for n, size in enumerate([100, 100_000] * 5):
    data, file = os.urandom(size), os.open('.', os.O_TMPFILE | os.O_WRONLY, 0o644)
    os.write(file, data); os.link(str(file), str(n), src_dir_fd=os.open('/proc/self/fd', os.O_RDONLY))
    assert open(str(n), 'rb').read() == data";
    let cluster = cluster_with("mkdir quota");
    let script = r#"deputy quota mnt0/quota --bytes 1G; cd mnt0/quota; python3 -c "$PROGRAM""#;
    succeed(worker(&cluster, script).env("PROGRAM", PROGRAM));
}
