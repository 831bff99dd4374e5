//! `deputy job`: a job of many steps, which the whole worker can join, with or without root.

use std::fs;
use std::process::Command;

use deputy_local::Node;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{DEPUTY, TestCluster, bash, eventually, list, succeed};
use crate::jobs::{Job, evict_job};
use crate::kept_trees::await_removals;
use crate::loss::{cluster_with, without_store};
use crate::syncfs::is_running;

/// `as N COMMAND...` runs that as the user N, and `status COMMAND...` prints the status in place of the output.
/// `why PATTERN COMMAND...` prints what of its messages matches. `deputy` is a copy that any user can run.
const PRELUDE: &str = r#"
    chmod 755 .; [[ -e bin/deputy ]] || { mkdir bin; cp "$0" bin/deputy; }; PATH=$PWD/bin:$PATH
    as() { setpriv --reuid $1 --regid $1 --clear-groups "${@:2}"; }
    status() { "$@" &>/dev/null && echo 0 || echo $?; }
    why() { "${@:2}" 2>&1 | grep -o -m1 -e "$1" || :; }
"#;

/// Runs `script` in the cluster's directory, and in the machine's own mount namespace.
pub(crate) fn on_the_worker(cluster: &TestCluster, script: &str) -> String {
    succeed(&mut worker(cluster, script))
}

pub(crate) fn worker(cluster: &TestCluster, script: &str) -> Command {
    let mut bash = Command::new("bash");
    bash.args(["-euo", "pipefail", "-c", &[PRELUDE, script].concat(), DEPUTY])
        .current_dir(cluster.layout.root());
    bash
}

/// Only where the kernel passes `syncfs` on is a job's directory shown, and can a user start a job on the test's mounts.
pub(crate) fn hears_all() -> bool {
    let release = bash("/".as_ref(), "uname -r");
    let mut numbers = release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse::<u32>().ok());
    (numbers.next(), numbers.next()) >= (Some(6), Some(18))
}

/// The keeper and the daemon of the job in `mnt0/job`.
pub(crate) fn processes_of_job(cluster: &TestCluster) -> [Pid; 2] {
    processes_of_job_in(&cluster.mount(0).join("job"))
}

pub(crate) fn processes_of_job_in(dir: &std::path::Path) -> [Pid; 2] {
    find_processes_of_job(dir).unwrap()
}

pub(crate) fn find_processes_of_job(dir: &std::path::Path) -> Option<[Pid; 2]> {
    let words = format!("\0{}\0deputy:", dir.display());
    let mut all = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
    // A stranger's command line can't be read while that waits for a paused mount.
    let has = |process: &std::path::Path, file, text: &str| {
        fs::read_to_string(process.join(file)).is_ok_and(|it| it.contains(text))
    };
    let daemon = all.find(|it| has(it, "comm", "deputy-jobmount") && has(it, "cmdline", &words))?;
    let status = fs::read_to_string(daemon.join("status")).unwrap();
    let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).unwrap().trim().parse().unwrap();
    Some(["PPid:", "Pid:"].map(|name| Pid::from_raw(field(name)).unwrap()))
}

#[test]
fn steps_share_a_claim_and_what_they_leave_running_ends_with_the_job() {
    let cluster = cluster_with("true");
    let script = r#"
        deputy job start mnt0/job --files 100
        deputy job exec mnt0/job -- sh -c 'echo 1 >f; sleep 1000 >/dev/null 2>&1 & echo $! >pid; echo' | wc -l
        deputy job exec mnt0/job -- sh -c 'kill -0 $(cat pid) && echo 2 >>f; [ $PWD = $(pwd -P) ]; exit 7' || echo $?
        status deputy job exec mnt0/job -- ./missing
        why busy touch mnt1/job/g
        why 'is claimed by' deputy job start mnt0/job
        status deputy job start mnt1/job
        deputy job finish mnt0/job --json
        cat mnt1/job/f; status kill -0 $(<mnt1/job/pid); touch mnt1/job/g mnt0/job/h
        status deputy job finish mnt0/job; status deputy job exec mnt0/job -- true"#;
    let verdict = r#"{"path":"mnt0/job","saved":true,"lost":false,"error":null}"#;
    let expected = format!("1\n7\n127\nbusy\nis claimed by\n1\n{verdict}\n1\n2\n1\n1\n125\n");
    assert_eq!(on_the_worker(&cluster, script), expected);
}

#[test]
fn finishing_a_job_ends_a_step_that_runs_and_a_step_dies_with_its_caller() {
    let cluster = cluster_with("true");
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let step = |script| {
        Job::start(&mut worker(&cluster, &format!("exec deputy job exec mnt0/job -- sh -c '{script}'")))
    };
    let mut killed = step("trap \"\" TERM; sleep 1000 & echo $$ $!; wait");
    let processes = killed.processes();
    kill_process(killed.supervisor(), Signal::KILL).unwrap();
    eventually("it is ended", || !processes.iter().copied().any(is_running));
    let [mut signalled, mut running] =
        [(); 2].map(|()| step("trap \"echo >>ended; exit 3\" TERM; echo; while :; do sleep 0.1; done"));
    signalled.line();
    running.line();
    kill_process(signalled.supervisor(), Signal::TERM).unwrap();
    assert_eq!(signalled.end().0, Some(3));
    on_the_worker(&cluster, "deputy job finish mnt0/job");
    assert_ne!(running.end().0, Some(0));
    assert!(cluster.mount(1).join("job/ended").exists());
}

#[test]
fn the_worker_writes_in_a_jobs_directory_and_a_container_that_outlives_it_gets_no_old_answer() {
    const CONTAINER: &str = "
import errno, os
os.mkdir('d'); open('d/f', 'w').write('old'); os.symlink('f', 'd/l')
file, dir = os.open('d/f', os.O_RDONLY), os.open('d', os.O_RDONLY)
looks = [lambda: os.pread(file, 9, 0), lambda: os.stat(file), lambda: os.listdir(dir), lambda: os.stat('d/f'),
    lambda: os.stat('d/g'), lambda: os.readlink('d/l'), lambda: open('new', 'w')]
def outcome(look):
    try: return look() and 'ok'
    except OSError as error: return errno.errorcode[error.errno]
for _ in range(50): seen = set(map(outcome, looks))
print(*sorted(seen), flush=True); input()
print(*set(map(outcome, looks)))";
    let cluster = cluster_with("true");
    if !hears_all() {
        let script = "deputy job start mnt0/job; why busy touch mnt0/job/f; deputy job finish mnt0/job";
        return assert_eq!(on_the_worker(&cluster, script), "busy\n");
    }
    on_the_worker(&cluster, "deputy job start mnt0/job; echo runner >mnt0/job/script");
    let script =
        r#"exec unshare --mount sh -ec 'mount --mkdir --bind mnt0/job box; cd box; python3 -c "$CONTAINER"'"#;
    let mut container = Job::start(worker(&cluster, script).env("CONTAINER", CONTAINER));
    assert_eq!(container.line(), "ENOENT ok");
    let script = "deputy job exec mnt0/job -- cat script d/f; deputy job finish mnt0/job; cat mnt0/job/d/f; echo new >mnt1/job/d/f";
    assert_eq!(on_the_worker(&cluster, script), "runner\noldold");
    container.go_on();
    assert_eq!(container.line(), "ENOTCONN");
}

#[test]
fn a_jobs_loss_ends_its_steps_and_is_kept_for_whoever_finishes_it() {
    let cluster = cluster_with("mkdir job; echo 0 >job/dam");
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let [keeper, _] = processes_of_job(&cluster);
    without_store(&cluster, || {
        let script =
            "exec deputy job exec mnt0/job -- bash -c 'echo 1 1<>dam; echo 1 >part; echo; sleep 1000'";
        let mut step = Job::start(&mut worker(&cluster, script));
        step.line();
        evict_job(&cluster, &cluster.mount(0).join("job"));
        assert_eq!(step.end().0, Some(125));
    });
    eventually("the keeper has ended", || !is_running(keeper));
    if hears_all() {
        assert_eq!(on_the_worker(&cluster, "why 'not connected' sync -f mnt0/job"), "not connected\n");
    }
    let script = r#"
        status deputy job exec mnt0/job -- true
        why 'awaits `deputy job finish`' deputy job start mnt0/job
        deputy job finish mnt0/job --json 2>said | grep -o '"lost":true' || echo ${PIPESTATUS[0]}
        grep -q job/part said; ls mnt0/job
        deputy run mnt0/job --force -- true"#;
    assert_eq!(on_the_worker(&cluster, script), "125\nawaits `deputy job finish`\n\"lost\":true\n125\ndam\n");
}

#[test]
fn a_job_whose_processes_are_all_killed_has_lost_work_and_can_be_replaced_by_force() {
    let cluster = cluster_with("true");
    for (next, said) in [
        ("status deputy job finish mnt0/job; ls mnt0/job", "125\nf\n"),
        (
            "deputy job start mnt0/job --force; deputy job exec mnt0/job -- mv f g; deputy job finish mnt0/job; ls mnt0/job",
            "g\n",
        ),
    ] {
        on_the_worker(&cluster, "deputy job start mnt0/job --force");
        on_the_worker(
            &cluster,
            "deputy job exec mnt0/job -- sh -c 'touch f; sync -f .; for n in $(seq 50); do ls -l . f; done'",
        );
        let processes = processes_of_job(&cluster);
        let ends = || cluster.log(Node::Mount(0)).matches("a job has ended").count();
        let earlier_ends = ends();
        crate::harness::stop(&processes);
        processes.into_iter().for_each(|it| kill_process(it, Signal::KILL).unwrap());
        eventually("they are dead", || !processes.into_iter().any(is_running));
        if hears_all() {
            // What is being looked at just then stays.
            eventually("the cache has been dropped", || ends() > earlier_ends);
            let dir = cluster.mount(0).join("job");
            assert!(
                !dir.join("f").exists() && !fs::read_dir(&dir).is_ok_and(|mut it| it.any(|it| it.is_ok()))
            );
        }
        assert_eq!(on_the_worker(&cluster, next), said);
    }
}

#[test]
fn a_user_runs_jobs_in_a_directory_of_their_own_with_their_own_rights() {
    let cluster = cluster_with(
        "mkdir -p own/{closed/roots,limited,above/job} others; chown -R 4321 own; chown 0 own/closed/roots own/above
         chmod 700 own/closed/roots",
    );
    if !hears_all() {
        return;
    }
    let script = r#"
        as 4321 deputy run mnt0/own/a -- sh -c 'id -u; touch f ../beside; exit 3' || echo $?
        as 4321 deputy job start mnt0/own/a --user 4321
        why "only the job's user or root" as 4322 deputy job exec mnt0/own/a -- true
        why "only the job's user or root" as 4322 deputy job finish mnt0/own/a
        as 4321 deputy job exec mnt0/own/a -- touch g; deputy job exec mnt0/own/a -- id -u
        why busy touch mnt1/own/a/h
        as 4321 deputy job finish mnt0/own/a; ls mnt1/own/a
        refusal() { why "$1" as 4321 deputy job start "${@:2}"; }
        refusal "is another user's" mnt0/others
        refusal "./roots is another user's" mnt0/own/closed
        refusal 'only root may end' mnt0/own/a --force
        refusal 'only root may name' mnt0/own/a --user 0
        refusal 'right to remove' mnt0/own/above/job --keep 0s
        deputy quota mnt0/own/limited --files 10 >/dev/null
        for more in 11 none; do refusal 'only root may raise' mnt0/own/limited --files $more; done
        as 4321 deputy run mnt0/own/limited --files 9 --bytes 1M -- true; deputy quota --json mnt0/own/limited | grep -o 'files_limit":9'
        deputy run mnt0/kept --keep 1h -- install -d -o 4321 inner; refusal "another user's kept tree" mnt0/kept/inner
        deputy run mnt0/own/roots --user 4321 --keep 1h -- mkdir d; as 4321 deputy run mnt0/own/roots -- true
        for time in none 2h; do refusal 'only root may change' mnt0/own/roots --keep $time; done
        refusal "another user's kept tree" mnt0/own/roots/d"#;
    let expected = "4321\n3\nonly the job's user or root\nonly the job's user or root\n4321\nbusy\nf\ng\nis another user's\n\
        ./roots is another user's\nonly root may end\nonly root may name\nright to remove\nonly root may raise\nonly root may raise\n\
        files_limit\":9\nanother user's kept tree\nonly root may change\nonly root may change\nanother user's kept tree\n";
    assert_eq!(on_the_worker(&cluster, script), expected);
}

#[test]
fn a_users_jobs_are_bounded_and_their_keep_removes_only_what_that_user_could() {
    let cluster =
        cluster_with("mkdir -p own/roots/d; touch own/roots/d/f; chown 4321 own; chmod 777 own/roots");
    if !hears_all() {
        return;
    }
    let script = r#"
        mkdir farm; touch farm.log; deputy mount farm --cluster cluster.toml --cache-size 0 --jobs-per-user 1 2>farm.log &
        trap 'kill $!; wait' EXIT
        until grep -q 'mounted path' farm.log; do kill -0 $!; sleep 0.05; done
        as 4321 deputy job start farm/own/job --keep 0s
        why 'may have 1 jobs' as 4321 deputy job start farm/own/second
        as 4321 deputy job exec farm/own/job -- sh -c 'mkdir -p mine/d; touch mine/d/f; chmod 0 mine/d'
        deputy run farm/own/third -- true; mkdir -p farm/own/job/mine/roots; touch farm/own/job/mine/roots/f
        as 4321 deputy job finish farm/own/job"#;
    assert_eq!(on_the_worker(&cluster, script), "may have 1 jobs\n");
    await_removals(&cluster);
    assert_eq!(
        bash(&cluster.mount(1), "cd own/.deputy-left-*; find | sort | xargs"),
        ". ./mine ./mine/roots ./mine/roots/f\n"
    );
}

#[test]
fn a_users_job_fails_if_the_machines_mount_loses_what_a_step_wrote_beside_its_directory() {
    let cluster = cluster_with("mkdir own; chown 4321 own");
    if !hears_all() {
        return;
    }
    on_the_worker(&cluster, "as 4321 deputy job start mnt0/own/job");
    without_store(&cluster, || {
        on_the_worker(&cluster, "as 4321 deputy job exec mnt0/own/job -- sh -c 'echo data >../result'");
        succeed(&mut cluster.command("evict --label mount-0"));
        eventually("the mount has heard", || {
            cluster.log(Node::Mount(0)).contains("unsaved changes are lost")
        });
    });
    crate::harness::accept_loss(&cluster.mount(0));
    assert_eq!(on_the_worker(&cluster, "status as 4321 deputy job finish mnt0/own/job"), "125\n");
}

/// Without a loop device a new kernel keeps `syncfs` to itself, as an old one does.
#[test]
fn where_syncfs_needs_a_filter_only_steps_get_in_and_theirs_arrives() {
    let cluster = cluster_with("true");
    let script = r#"
        mount --bind /dev/null /dev/loop-control
        deputy job start mnt0/job --user 4321; why busy touch mnt0/job/f
        step='grep -q "^Seccomp:.2" /proc/self/status; echo data >$PWD/$0; sync -f .'
        deputy job exec mnt0/job -- sh -ec "$step" by-root
        as 4321 deputy job exec mnt0/job -- sh -ec "$step" by-user
        why "can't be shown" unshare --mount setpriv --reuid 4321 deputy job exec mnt0/job -- true"#;
    assert_eq!(
        crate::jobs::on_another_machine(&cluster, &[PRELUDE, script].concat()),
        "busy\ncan't be shown\n"
    );
    kill_process(processes_of_job(&cluster)[1], Signal::KILL).unwrap();
    assert_eq!(on_the_worker(&cluster, "status deputy job finish mnt0/job"), "125\n");
    assert_eq!(list(&cluster.mount(1).join("job")), ["by-root", "by-user"]);
}

#[test]
fn a_user_leads_root_to_no_other_job_by_a_symbolic_link_or_a_rename() {
    let cluster = cluster_with("mkdir -p open/above; chmod 777 open; ln -s open/above roots");
    let script = r#"
        deputy job start mnt0/open/above/job; deputy job exec mnt0/roots/job -- true
        as 4321 ln -s above/job mnt0/open/42
        why "only root's are followed" deputy job exec mnt0/open/42 -- true
        why "only root's are followed" deputy job finish mnt0/open/42
        mv mnt0/open/{above,43}; why 'has been moved' deputy job finish mnt0/open/43/job
        mv mnt0/open/{43,above}; deputy job finish mnt0/open/above/job
        deputy job start mnt0/open/42; deputy job finish mnt0/open/42"#;
    assert_eq!(on_the_worker(&cluster, script), "only root's are followed\n".repeat(2) + "has been moved\n");
}

#[test]
fn a_cache_is_cloned_into_a_job_and_replaced_only_by_one_that_succeeds() {
    let cluster = cluster_with("mkdir caches; chown 4321 caches");
    let script = r#"
        cached() { deputy run mnt0/$1 --user 4321 --cache mnt0/caches/uv:.cache/uv -- sh -ec "$2"; }
        cached first 'ls .cache/uv; echo 1 >.cache/uv/one'
        cached failed 'ln .cache/uv/one linked; echo 2 >>linked; exit 3' || echo $?
        cached failed 'cat .cache/uv/one .cache/uv.deputy-replaced/one | xargs'
        for name in early late dropped; do
            deputy job start mnt0/$name --user 4321 --cache mnt0/caches/uv:uv; deputy job exec mnt0/$name -- touch uv/$name
        done
        deputy job finish mnt0/early; deputy job finish mnt0/late; deputy job finish mnt0/dropped --failed
        cd mnt1/caches; stat -c '%n %u %h' uv/*; cd ../..
        why 'is not published' cached escape 'rm -r .cache/uv; ln -s ../../first .cache/uv'
        refusal() { why "$1" deputy job start mnt0/refused --user ${3:-4321} --cache "$2"; }
        refusal 'could not replace' mnt0/caches/uv:uv 4322
        refusal 'DEST must be' mnt0/caches/uv:../uv
        refusal 'not on the mount' mnt1/caches/uv:uv
        refusal overlaps mnt0/refused/uv:uv
        ls mnt1/caches/uv | xargs"#;
    let expected = "3\n1 1 2\nuv/late 4321 1\nuv/one 4321 1\nis not published\ncould not replace\nDEST must be\nnot on the mount\noverlaps\nlate one\n";
    assert_eq!(on_the_worker(&cluster, script), expected);
    if hears_all() {
        let script = "as 4321 deputy run mnt0/caches/job --cache mnt0/caches/uv:uv -- mv uv/late uv/own; ls mnt1/caches/uv | xargs";
        assert_eq!(on_the_worker(&cluster, script), "one own\n");
    }
}

#[test]
fn a_run_that_is_finished_from_outside_publishes_no_cache() {
    let cluster = cluster_with("mkdir -p own/cache; chown -R 4321 own");
    for user in ["0", "4321"].into_iter().take(if hears_all() { 2 } else { 1 }) {
        let script = format!(
            r#"as {user} deputy run mnt0/own/{user} --cache mnt0/own/cache:copy -- sh -c 'trap "exit 0" TERM; touch copy/half; echo; read _'"#
        );
        let mut job = Job::start(&mut worker(&cluster, &script));
        job.line();
        on_the_worker(&cluster, &format!("deputy job finish mnt0/own/{user}"));
        job.end();
        let names = |path: &str| list(&cluster.mount(1).join("own").join(path));
        assert_eq!(names(&format!("{user}/copy")), ["half"]);
        assert!(names("cache").is_empty(), "{user}");
    }
}

/// The kernel checks an `fchmod` against the owner that it last heard of.
#[test]
fn a_users_overlay_gives_no_right_to_a_directory_that_root_has_taken_over() {
    let cluster = cluster_with("mkdir -p own/{lower,upper,work,merged}; chown -R 4321:4321 own");
    let script = r#"
        mkdir farm; touch farm.log; deputy mount farm --xattrs --cluster cluster.toml --cache-size 0 2>farm.log &
        daemon=$!; trap 'exec 3<&- {COPROC[1]}>&-; kill $daemon; wait' EXIT
        until grep -q 'mounted path' farm.log; do kill -0 $daemon; sleep 0.05; done
        coproc as 4321 unshare --map-root-user --mount sh -ec 'cd farm/own
            mount -t overlay -o userxattr,lowerdir=lower,upperdir=upper,workdir=work overlay merged
            mkdir -m 700 merged/d; echo $$; read _'
        read -u ${COPROC[0]} mounter; exec 3</proc/$mounter/cwd/merged/d
        set_mode() { status as 4321 /usr/bin/python3 -c "import os; os.fchmod(3, 0o$1)"; }
        set_mode 755; chown 0:0 mnt1/own/upper/d; set_mode 777; stat -c '%u %a' mnt1/own/upper/d"#;
    assert_eq!(crate::jobs::on_another_machine(&cluster, &[PRELUDE, script].concat()), "0\n1\n0 755\n");
}

/// Starts jobs in `mnt0/a` and `mnt0/b`, and has the saved file `mnt0/FROM/f` copied to `mnt0/TO` by a shell that goes on with `then`.
/// The store is away, so the copy is lost when `kill` is called with its place.
fn lose_a_copy([from, to]: [&str; 2], then: &str) -> Option<(TestCluster, String)> {
    if !hears_all() {
        return None;
    }
    let cluster = cluster_with(&format!("mkdir a b; echo saved >{from}/f"));
    on_the_worker(&cluster, &format!("deputy job start mnt0/a; deputy job start mnt0/b; cat mnt0/{from}/f"));
    let said = without_store(&cluster, || {
        let script = format!("cd mnt0; cp {from}/f {to}; echo; read; {then}");
        let mut mover = Job::start(&mut worker(&cluster, &script));
        mover.line();
        if to == "." {
            succeed(&mut cluster.command("evict --label mount-0"));
            eventually("the mount has heard", || cluster.log(Node::Mount(0)).contains("changes are lost"));
        } else {
            kill_process(processes_of_job_in(&cluster.mount(0).join(to))[1], Signal::KILL).unwrap();
        }
        mover.go_on();
        let said = mover.line();
        assert_eq!(mover.end().0, Some(0));
        said
    });
    Some((cluster, said))
}

#[test]
fn a_saved_file_outlives_a_loss_while_the_worker_moves_it_into_out_of_or_between_jobs() {
    for [from, to] in [[".", "a"], ["a", "."], ["a", "b"]] {
        let then = format!("echo $(why Input/output rm {from}/f) $(status deputy remove {from}/f)");
        let Some((cluster, said)) = lose_a_copy([from, to], &then) else { return };
        assert_eq!(said.trim(), "Input/output 1", "from {from} to {to}");
        on_the_worker(&cluster, "status deputy job finish mnt0/a; status deputy job finish mnt0/b");
        assert_eq!(bash(&cluster.mount(1), &format!("cat {from}/f")), "saved\n");
    }
}

#[test]
fn a_jobs_loss_refuses_only_its_writers_removals_and_only_until_it_is_reported() {
    let then =
        "echo $(status rm f) $(status setsid --wait rm g) $(status deputy job finish a) $(status rm f)";
    let then = format!("setsid --wait sh -c 'touch g; sync g'; {then}");
    let Some((cluster, said)) = lose_a_copy([".", "a"], &then) else { return };
    assert_eq!(said.trim(), "1 0 125 0");
    on_the_worker(&cluster, "deputy job finish mnt0/b");
}

#[test]
fn a_move_through_a_public_mount_waits_until_its_copy_is_saved_and_can_be_killed_meanwhile() {
    if !hears_all() {
        return;
    }
    let cluster = cluster_with("mkdir -m 777 in; echo saved | tee in/f >in/g; mkdir job; chown 4321 job");
    on_the_worker(&cluster, "as 4321 deputy job start mnt0/job; cat mnt0/in/*");
    without_store(&cluster, || {
        let script = "cp mnt0/in/f mnt0/job; rm mnt0/in/f & sleep 1; kill -KILL $!; status wait $!";
        assert_eq!(on_the_worker(&cluster, script), "137\n");
    });
    on_the_worker(&cluster, "mv mnt0/in/f mnt0/job; as 4321 deputy job exec mnt0/job -- mv ../in/g .");
    kill_process(processes_of_job(&cluster)[1], Signal::KILL).unwrap();
    assert_eq!(on_the_worker(&cluster, "status deputy job finish mnt0/job"), "125\n");
    assert_eq!(bash(&cluster.mount(1), "ls in; cat job/f job/g"), "saved\nsaved\n");
}

/// Each has its file's lock while the other side saves the stores of all its mapped files.
#[test]
fn removals_of_mapped_files_on_both_sides_of_a_jobs_edge_do_not_wait_for_each_other() {
    const PROGRAM: &str = "
import mmap, os, threading
sides = [[f'{side}/{n}' for n in range(20)] for side in ('.', '../out')]
mappings = [mmap.mmap(os.open(name, os.O_RDWR), 0) for names in sides for name in names]
start = threading.Barrier(2)
def remove(names):
    for name in names:
        for it in mappings: it[0] = 1
        start.wait(); os.unlink(name)
threads = [threading.Thread(target=remove, args=[names]) for names in sides]
for it in threads: it.start()
for it in threads: it.join()
print(os.listdir('.') + os.listdir('../out'))";
    if !hears_all() {
        return;
    }
    for run in ["deputy run mnt0/job --", "deputy job start mnt0/job; env --chdir mnt0/job"] {
        let cluster = cluster_with("mkdir job out; truncate -s 1 {job,out}/{0..19}");
        let script = format!(r#"{run} python3 -c "$PROGRAM"; status deputy job finish mnt0/job >/dev/null"#);
        assert_eq!(succeed(worker(&cluster, &script).env("PROGRAM", PROGRAM)), "[]\n", "{run}");
    }
}

#[test]
fn a_job_whose_directory_has_been_removed_by_force_is_finished_with_a_loss() {
    let cluster = cluster_with("true");
    let script = r#"
        for again in true mkdir; do
            deputy job start mnt0/job; deputy job exec mnt0/job -- sh -c 'echo 1 >f'
            deputy remove --force mnt1/job; $again mnt1/job
            status as 4321 deputy job finish mnt0/job
            why '"lost":true' deputy job finish mnt0/job --json; status deputy job finish mnt0/job
        done"#;
    assert_eq!(on_the_worker(&cluster, script), "1\n\"lost\":true\n1\n".repeat(2));
}

#[test]
fn an_overlay_has_its_upper_layer_on_a_mount_or_in_a_job() {
    const CHANGES: &str = r#"
        mkdir -p lower/{gone,moved} upper work merged; cd lower; echo old | tee kept renamed removed gone/f moved/f >/dev/null
        chown 6 kept; chmod 666 kept; cd ..
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged; cd merged
        setpriv --bounding-set -all sh -ec 'echo new >>kept; mv renamed other; rm -r removed gone; mkdir gone; mv moved there; sync -f .'
        grep -r . | sort | xargs; cd ..; umount merged; stat -c '%n %F %t' upper/{renamed,removed}"#;
    let cluster = cluster_with("true");
    let script = r#"
        mkdir farm; touch farm.log; "$0" mount farm --xattrs --cluster cluster.toml --cache-size 0 2>farm.log &
        trap 'kill $!; wait' EXIT
        until grep -q 'mounted path' farm.log; do kill -0 $!; sleep 0.05; done
        mkdir farm/plain; (cd farm/plain; bash -ec "$CHANGES"); "$0" run farm/job -- bash -ec "$CHANGES""#;
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "bash", "-ec", script, DEPUTY]).env("CHANGES", CHANGES);
    let expected = "kept:new kept:old other:old there/f:old\n\
        upper/renamed character special file 0\nupper/removed character special file 0\n";
    assert_eq!(succeed(shell.current_dir(cluster.layout.root())), expected.repeat(2));
}

#[test]
fn operators_see_jobs_and_what_fills_a_tree_and_end_a_dead_workers_claims() {
    let cluster = TestCluster::up("--mounts 2 --shards 3");
    let script = r#"
        export DEPUTY_CLUSTER=cluster.toml
        deputy job start mnt0/jobs/dead; deputy job start mnt1/jobs/live --keep 2h
        deputy job exec mnt1/jobs/live -- sh -c 'mkdir d; printf 12345 >d/f; ln d/f g; sync -f .'
        deputy job exec mnt0/jobs/dead -- sh -c 'for n in $(seq 40); do mkdir $n; printf 12 >$n/f; done; sync -f .'
        deputy who mnt1/jobs/live/d/f | grep -c 'has claimed /jobs/live'
        deputy du mnt1/jobs --top 1 --json; deputy du /jobs/live/g --json"#;
    let expected = r#"1
{"path":"/jobs","files":84,"bytes":85,"entries":[{"path":"/jobs/dead","files":81,"bytes":80}]}
{"path":"/jobs/live/g","files":1,"bytes":5,"entries":[]}
"#;
    assert_eq!(on_the_worker(&cluster, script), expected);
    let jobs = |options: &str| {
        let listed: Vec<serde_json::Value> =
            serde_json::from_str(&succeed(&mut cluster.command(&format!("jobs --json {options}")))).unwrap();
        let fields = |job: &serde_json::Value| {
            ["path", "worker", "files", "bytes", "keep_seconds"].map(|it| job[it].to_string()).join(" ")
        };
        Vec::from_iter(listed.iter().map(fields))
    };
    let [dead, live] = [r#""/jobs/dead" "mount-0" 80 80 null"#, r#""/jobs/live" "mount-1" 2 5 7200"#];
    assert_eq!(jobs(""), [dead, live]);
    assert_eq!(jobs("--worker mount-1"), [live]);
    kill_process(processes_of_job_in(&cluster.mount(0).join("jobs/dead"))[1], Signal::KILL).unwrap();
    eventually("it alone is taken for dead", || jobs("--dead") == [dead]);
    eventually("the worker has counted its end", || {
        cluster.metric(Node::Mount(0), "deputy_mount_lost_jobs_total") == 1.0
    });
    assert_eq!(
        on_the_worker(&cluster, "status deputy job finish mnt0/jobs/dead; why busy touch mnt1/jobs/dead/new"),
        "125\nbusy\n"
    );
    succeed(&mut cluster.command("evict --worker mount-0 --end-claims"));
    assert_eq!(jobs(""), [live]);
    let script = r#"
        export DEPUTY_CLUSTER=cluster.toml
        deputy job finish mnt1/jobs/live; mkdir mnt1/only-on-deputy mnt1/tmp; touch mnt1/tmp/deputy-kept
        deputy clone mnt1/jobs/dead /only-on-deputy/copy; deputy remove /only-on-deputy/copy/1; ls mnt1/only-on-deputy/copy | wc -l
        status deputy remove /tmp/deputy-kept; status deputy remove /on-neither/f; ls mnt1/tmp"#;
    assert_eq!(on_the_worker(&cluster, script), "39\n1\n1\ndeputy-kept\n");
}

#[test]
fn a_workers_metrics_count_the_work_of_its_jobs() {
    let cluster = cluster_with("mkdir job");
    let metric = |name| cluster.metric(Node::Mount(0), &format!("deputy_mount_{name}"));
    let before = metric("saved_changes_total");
    on_the_worker(&cluster, "deputy run mnt0/job -- sh -c 'seq 100 | xargs touch; echo data >1'");
    eventually("it has been counted", || metric("jobs_total") == 1.0 && metric("running_jobs") == 0.0);
    assert_eq!([metric("saved_changes_total") - before, metric("lost_jobs_total")], [100.0, 0.0]);
    assert!(metric("uploaded_bytes_total") > 0.0);
}

#[test]
fn a_job_outlasts_a_restart_of_the_machines_mount_and_is_finished_when_the_cluster_is_taken_down() {
    let cluster = cluster_with("true");
    on_the_worker(&cluster, "deputy job start mnt0/job --user 4321");
    let processes = processes_of_job(&cluster);
    cluster.signal(&[Node::Mount(0)], Signal::TERM, deputy_local::Condition::Dead);
    cluster.revive();
    let script = "
        deputy job exec mnt0/job -- touch by-root; as 4321 deputy job exec mnt0/job -- sh -c 'touch $PWD/by-user'
        deputy down . --timeout 3m";
    on_the_worker(&cluster, script);
    eventually("the job has ended", || !processes.into_iter().any(is_running));
    cluster.revive();
    assert_eq!(bash(&cluster.mount(1), "touch job/later; ls job | xargs"), "by-root by-user later\n");
}
