//! The directory of a job: what others may do there, and what the job's kernel keeps.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::thread;

use deputy_admin::Admin;
use deputy_local::Node;
use rustix::process::{Signal, kill_process};

use crate::harness::{DEPUTY, TestCluster, bash, list, slowdown, stop, succeed};
use crate::jobs::{Job, job, on_another_machine};
use crate::loss::{cluster_with, without_store};

pub(crate) fn python_job(setup: &str, program: &str) -> String {
    let cluster = cluster_with(&format!("mkdir job; cd job; {setup}"));
    succeed(
        Command::new(DEPUTY)
            .arg("run")
            .arg(cluster.mount(0).join("job"))
            .args(["--", "python3", "-c", program]),
    )
}

#[test]
fn other_mounts_read_a_jobs_tree_fresh_and_change_it_only_after_the_job() {
    let cluster = cluster_with("mkdir -p job/old; echo 0 >job/old/f");
    let script = "for n in 1 2; do echo $n >>old/f; touch new$n; echo; read; done";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    let changes = "for it in 'touch job/g' 'rm job/new1' 'tee -a job/old/f' 'flock job/old/f true' 'ln job/old/f g' 'mv job moved'
        do $it </dev/null 2>&1 | grep -c busy || :; done | xargs";
    for seen in ["0 1 new1 old\n", "0 1 2 new1 new2 old\n"] {
        job.line();
        assert_eq!(bash(&cluster.mount(1), "(cat job/old/f; ls job) | xargs"), seen);
        assert_eq!(bash(&cluster.mount(1), changes), "1 1 1 1 1 1\n");
        job.go_on();
    }
    assert_eq!(job.end(), (Some(0), String::new()));
    assert_eq!(bash(&cluster.mount(1), changes), "0 0 0 0 0 0\n");
}

#[test]
fn a_claim_outlasts_its_daemon_and_keeps_the_next_job_out_until_that_forces_it() {
    let cluster = cluster_with("true");
    let mut first = Job::start(&mut job(&cluster.mount(0).join("job"), "echo 1 >f; sync f; echo; read"));
    first.line();
    kill_process(first.daemon(), Signal::KILL).unwrap();
    assert_eq!(first.end().0, Some(125));
    let script = r#"
        cat mnt1/job/f
        for dir in mnt1/job mnt1; do "$0" run $dir -- true 2>&1 | grep -o '[^ ]* is claimed by' || :; done
        "$0" run mnt1/job --force -- rm f; rmdir mnt0/job"#;
    assert_eq!(on_another_machine(&cluster, script), "1\n. is claimed by\n./job is claimed by\n");
}

/// A job's first entry moves its directory, mostly to a shard that is asked earlier. Since a listing is always under way,
/// about one move in four comes between the two shards' answers. An emulated machine has time for fewer jobs.
#[test]
fn a_job_is_listed_while_its_directory_moves_to_another_shard() {
    let cluster = TestCluster::up("--mounts 2 --shards 8");
    bash(&cluster.mount(1), "mkdir {0..63}; sync -f .");
    bash(&cluster.mount(0), "touch {0..63}/first; sync -f .");
    let parents = (0..64).map(|name| cluster.mount(0).join(name.to_string()));
    let parent = parents.max_by_key(|it| it.join("first").metadata().unwrap().ino()).unwrap();
    let mut admin = Admin::new(&cluster.description()).unwrap();
    for name in 0..if slowdown().is_some() { 40 } else { 200 } {
        let script = "echo; read; touch first; sync -f .; echo; read";
        let mut job = Job::start(&mut job(&parent.join(name.to_string()), script));
        job.line();
        thread::scope(|scope| {
            let moving = scope.spawn(|| (job.go_on(), job.line()));
            while !moving.is_finished() {
                assert_eq!(admin.jobs().unwrap().len(), 1);
            }
        });
        job.go_on();
        assert_eq!(job.end().0, Some(0));
    }
}

#[test]
fn a_job_whose_claim_is_forced_fails_though_it_is_idle() {
    let cluster = cluster_with("true");
    let mut first = Job::start(&mut job(&cluster.mount(0).join("job"), "echo; read"));
    first.line();
    on_another_machine(&cluster, r#""$0" run mnt1/job --force -- touch f"#);
    let (status, said) = first.end();
    assert!(status == Some(125) && said.contains("ended by force"), "{status:?}: {said}");
}

#[test]
fn a_job_does_not_start_beside_a_writer_a_lock_or_a_link_that_leads_out() {
    let script = r#"
        try() { "$0" run mnt0/job -- echo started 2>&1 3>&- | grep -o -e started -e 'open for writing' -e 'lock on .*' -e '\./.* link' || :; }
        try 3>>mnt1/job/d/f
        (flock -s 3; try) 3<mnt1/job/d/f
        ln mnt1/job/d/f mnt1/twin; try
        mv mnt1/twin mnt1/job; try 3<mnt1/job/d/f"#;
    let said = on_another_machine(&cluster_with("mkdir -p job/d; touch job/d/f"), script);
    assert_eq!(said, "open for writing\nlock on ./d/f\n./d/f has a hard link\nstarted\n");
}

#[test]
fn mv_crosses_the_edge_of_a_claim_and_a_syncfs_of_either_side_saves_both() {
    for side in [".", ".."] {
        let cluster = cluster_with("mkdir job; echo in >input; echo out >job/output");
        let script = format!("mv ../input .; mv output ..; sync -f {side}; echo; read");
        let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), &script));
        job.line();
        kill_process(job.daemon(), Signal::KILL).unwrap();
        assert_eq!(bash(&cluster.mount(1), "grep -r . | sort"), "job/input:in\noutput:out\n");
    }
}

#[test]
fn a_jobs_kernel_answers_for_names_listings_attributes_and_pages_while_the_daemon_is_stopped() {
    const LOOK: &str = "
import os
file = os.open('d/f', os.O_RDONLY)
# Where syncfs needs a filter, the daemon is asked who may open a directory.
listed = os.open('d', os.O_RDONLY) if 'Seccomp:\t2' in open('/proc/self/status').read() else 'd'
def look():
    return os.listdir(listed), os.stat('d/f').st_size, os.stat('d').st_nlink, os.path.exists('d/g'), os.pread(file, 9, 0)
for _ in range(50): look()
input('\\n')
print(look(), flush=True)";
    let cluster = cluster_with("true");
    let mut command = job(&cluster.mount(0).join("job"), r#"mkdir d; echo 1 >d/f; python3 -c "$LOOK""#);
    let mut job = Job::start(command.env("LOOK", LOOK));
    job.line();
    stop(&[job.daemon()]);
    job.go_on();
    assert_eq!(job.line(), r"(['f'], 2, 2, False, b'1\n')");
    kill_process(job.daemon(), Signal::CONT).unwrap();
    assert_eq!(job.end().0, Some(0));
}

#[test]
fn each_change_in_a_claimed_tree_shows_at_once_to_threads_that_keep_looking() {
    const RACE: &str = "
import mmap, os, random, time
files = [os.open(it, os.O_RDONLY) for it in ['d', 'd/f', 'd/linked']]
done = memoryview(mmap.mmap(-1, 8)).cast('q')
def look():
    while (began := done[0]) >= 0:
        file = random.choice(files)
        if (age := began - os.stat(file).st_ctime_ns) > 0:
            print('descriptor', file, 'is', age, 'ns behind', flush=True); os._exit(1)
        # One must come just as another's reply is being filed.
        for _ in range(random.randrange(2000)): pass
    os._exit(0)
lookers = [os.fork() or look() for _ in range(6)]
end, local = time.monotonic() + 5, os.memfd_create('local')
while time.monotonic() < end:
    began = time.time_ns()
    # Before Linux 6.13, all files are stamped with a tick that lags.
    while os.stat(local).st_ctime_ns < began: os.utime(local)
    with open('d/f', 'a') as file: file.write('x')
    os.link('d/linked', 'd/twin'); os.unlink('d/twin')
    done[0] = began
    assert os.stat('d/linked').st_nlink == 1
    time.sleep(0.0005)
done[0] = -1
print({os.waitpid(it, 0)[1] for it in lookers})";
    assert_eq!(python_job("mkdir d; touch d/f d/linked", RACE), "{0}\n");
}

#[test]
fn a_listing_in_a_claimed_tree_has_each_name_once_though_others_go_and_it_is_listed_anew() {
    const LIST: &str = "
import os
before, seen = os.listdir(), []
for entry in os.scandir():
    seen.append(entry.name); os.unlink(entry)
    if len(seen) % 100 == 0: assert len(os.listdir()) == len(before) - len(seen)
print(len(seen), sorted(seen) == sorted(before))";
    assert_eq!(python_job("seq -f %0100g 1000 | xargs touch", LIST), "1000 True\n");
}

/// With the dots, 159 such names fill the kernel's last page exactly.
#[test]
fn a_listing_in_a_claimed_tree_shows_one_moment_though_names_change_and_it_is_listed_anew() {
    const LIST: &str = "
import os
numbers = iter(range(99))
for count in 160, 159, 158:
    os.unlink(min(os.listdir()))
    for is_cached in True, False:
        before = sorted(os.listdir())
        if not is_cached: os.mkdir('d'); os.rmdir('d')
        reader = os.scandir(); seen = [next(reader).name]
        for name in {seen[0], before[0], before[-1]}: os.rename(name, 'x%0231d' % next(numbers))
        assert len(os.listdir()) == len(os.listdir()) == count
        print(sorted(seen + [it.name for it in reader]) == before)";
    assert_eq!(python_job("seq -f %0232g 161 | xargs touch", LIST), "True\n".repeat(6));
}

#[test]
fn mappings_writes_and_locks_in_a_claimed_tree_work_as_on_a_local_disk() {
    const MAP: &str = "
import fcntl, mmap, os
file = os.open('f', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 4)
mapped = mmap.mmap(file, 4)
mapped[:2] = b'ab'; os.pwrite(file, b'c', 2); mapped[3:] = b'd'
def is_free():
    if os.fork(): return os.wait()[1] == 0
    try: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB); os._exit(0)
    finally: os._exit(1)
fcntl.lockf(file, fcntl.LOCK_EX)
was_free = is_free()
print(open('f').read(), was_free, is_free(), os.system('sync -f ..'), flush=True)
input()";
    let cluster = cluster_with("true");
    let mut job = Job::start(job(&cluster.mount(0).join("job"), r#"python3 -c "$MAP""#).env("MAP", MAP));
    assert_eq!(job.line(), "abcd False True 0");
    kill_process(job.daemon(), Signal::KILL).unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/f")).unwrap(), "abcd");
}

#[test]
fn fsync_of_a_claimed_directory_saves_stores_through_a_mapping() {
    const MAP: &str = "
import mmap, os
mapped = mmap.mmap(os.open('f', os.O_RDWR), 0); mapped[:3] = b'new'
os.fsync(os.open('.', os.O_RDONLY))
input('\\n')";
    let cluster = cluster_with("mkdir job; echo old >job/f");
    let mut job = Job::start(job(&cluster.mount(0).join("job"), r#"python3 -c "$MAP""#).env("MAP", MAP));
    job.line();
    kill_process(job.daemon(), Signal::KILL).unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/f")).unwrap(), "new\n");
}

#[test]
fn absolute_paths_into_a_claimed_tree_recall_nothing() {
    let cluster = cluster_with("true");
    let script =
        "touch first; echo; read; for n in $(seq 30); do echo $n >$PWD/$n; chmod 755 $PWD; sleep 0.02; done";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    job.line();
    let recalls = || cluster.metric(Node::Server(0), "deputy_shard_recalls_total");
    let before = recalls();
    job.go_on();
    assert_eq!(job.end().0, Some(0));
    assert!(recalls() - before < 10.0, "{} after {before}", recalls());
}

#[test]
fn force_takes_over_from_a_job_that_has_a_file_open_for_writing() {
    let cluster = cluster_with("true");
    let mut first = Job::start(&mut job(&cluster.mount(0).join("job"), "exec 3>log; echo; read"));
    first.line();
    // So the job outlives its claim for a moment.
    stop(&[first.supervisor()]);
    let script = format!(
        r#"(until chmod 755 mnt1/job 2>/dev/null; do sleep 0.05; done; sleep 0.5; kill -CONT {}) &
        "$0" run mnt1/job --force -- echo started || :; wait"#,
        first.supervisor().as_raw_nonzero()
    );
    assert_eq!(on_another_machine(&cluster, &script), "started\n");
    assert_eq!(first.end().0, Some(125));
}

#[test]
fn a_jobs_rename_of_a_directory_above_its_claim_is_not_saved_without_its_work_there() {
    let cluster = cluster_with("true");
    let script = "echo; read; echo 1 >result; cd ../../..; (mv draft done; sync .) & sleep 2; echo; read";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("draft/a/job"), script));
    job.line();
    without_store(&cluster, || {
        job.go_on();
        job.line();
        kill_process(job.daemon(), Signal::KILL).unwrap();
        assert_eq!(job.end().0, Some(125));
    });
    assert_eq!(list(&cluster.mount(1)), ["draft"]);
    let script =
        r#""$0" run mnt0/draft/b -- sh -c 'echo 2 >result; cd ../..; mv draft done'; cat mnt1/done/b/result"#;
    assert_eq!(on_another_machine(&cluster, script), "2\n");
}

#[test]
fn a_saved_file_outlives_a_loss_during_its_move_across_the_edge_of_a_claim() {
    lose_during_move("mv $from/f $to");
}

#[test]
fn a_saved_file_outlives_a_loss_while_two_programs_move_it_across_the_edge_of_a_claim() {
    lose_during_move("cp $from/f $to; rm $from/f");
}

#[test]
fn a_saved_file_outlives_a_loss_while_the_commands_for_trees_move_it_across_the_edge_of_a_claim() {
    lose_during_move(r#""$0" clone $from/f $to/f; "$0" remove $from/f"#);
}

#[test]
fn a_removal_on_one_side_of_a_claims_edge_saves_stores_through_a_mapping_on_the_other() {
    const MOVE: &str = "
import mmap, os, sys
source, target = sys.argv[1] + '/f', sys.argv[2] + '/copy'
mapped = mmap.mmap(os.open(target, os.O_RDWR), 0); mapped[:] = open(source, 'rb').read()
os.unlink(source); input('\\n')";
    // Linux 6.1 has no shared mappings outside a claim.
    let sides = if bash("/".as_ref(), "uname -r").starts_with("6.1.") { 1 } else { 2 };
    for (from, to) in [("..", "."), (".", "..")].into_iter().take(sides) {
        let cluster =
            cluster_with(&format!("mkdir job; cd job; echo saved >{from}/f; echo blank >{to}/copy"));
        let script = format!(r#"python3 -c "$MOVE" {from} {to}"#);
        let mut job = Job::start(job(&cluster.mount(0).join("job"), &script).env("MOVE", MOVE));
        job.line();
        kill_process(job.daemon(), Signal::KILL).unwrap();
        assert_eq!(bash(&cluster.mount(1).join("job"), &format!("cat {to}/copy")), "saved\n");
    }
}

pub(crate) fn lose_during_move(commands: &str) {
    for (from, to) in [("..", "."), (".", "..")] {
        let cluster = cluster_with(&format!("mkdir job; cd job; echo saved >{from}/f"));
        let script =
            format!("from={from} to={to}; cat $from/f; read; ({commands}; sync $from) & sleep 2; echo; read");
        let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), &script));
        job.line();
        without_store(&cluster, || {
            job.go_on();
            job.line();
            kill_process(job.daemon(), Signal::KILL).unwrap();
            assert_eq!(job.end().0, Some(125));
        });
        assert_eq!(bash(&cluster.mount(1), "find -name f -exec cat {} + | uniq"), "saved\n");
    }
}

/// The kernel marks attributes as valid before it has filed them.
#[test]
fn the_reply_that_brings_new_attributes_to_a_jobs_kernel_has_no_timeout() {
    let cluster = cluster_with("true");
    let script = "echo 1 >f; exec 3<f; stat f f f >/dev/null; echo 2 >>f; sleep 0.5; stat -c %s - <&3; read
        stat -c %s - <&3 & sleep 2; echo waits; wait";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    assert_eq!(job.line(), "4");
    stop(&[job.daemon()]);
    job.go_on();
    let first = job.line();
    kill_process(job.daemon(), Signal::CONT).unwrap();
    assert_eq!([first, job.line()], ["waits", "4"]);
}

#[test]
fn a_job_keeps_its_directory_while_another_mount_moves_those_above_it() {
    let cluster = cluster_with("mkdir other");
    let moves = [
        ("mv a x", "x/b"),
        ("mv x a", "a/b"),
        ("mv a/b other", "other/b"),
        ("mv other x; mkdir other; mv x other", "other/x/b"),
        ("mv other/x/b a", "a/b"),
    ];
    let paths = moves.map(|(_, path)| path).join(" ");
    let script = format!(
        r#"top=${{PWD%/a/b/job}} old=a/b; echo
        for new in {paths}; do
            read; [[ ! -e $top/$old/job ]]; touch $top/$new/job/f; old=$new
            realpath --relative-to $top "$(env pwd -P)"
        done"#
    );
    let mut job = Job::start(&mut job(&cluster.mount(0).join("a/b/job"), &script));
    job.line();
    for (commands, path) in moves {
        bash(&cluster.mount(1), commands);
        job.go_on();
        assert_eq!(job.line(), format!("{path}/job"));
    }
    assert_eq!(job.end(), (Some(0), String::new()));
}

#[test]
fn a_job_keeps_its_directory_though_its_paths_race_another_mounts_renames_above_it() {
    let cluster = cluster_with("true");
    let script =
        "echo; until read -t 0; do [[ -e $PWD ]] || :; done; touch $PWD/f; [[ $(env pwd -P) == $PWD ]]";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("a/job"), script));
    job.line();
    for _ in 0..100 {
        for [from, to] in [["a", "x"], ["x", "a"]] {
            fs::rename(cluster.mount(1).join(from), cluster.mount(1).join(to)).unwrap();
        }
    }
    job.go_on();
    assert_eq!(job.end(), (Some(0), String::new()));
}
