//! The commands on whole trees and the caches of jobs, where paths have come to lead elsewhere, and at their limits.

use std::fs;
use std::process::Command;

use deputy_local::Node;

use crate::bulk::{assert_says, cluster_of, run};
use crate::harness::{DEPUTY, TestCluster, bash, eventually, fail, list, succeed};
use crate::subdir::mount;

fn cluster() -> TestCluster {
    cluster_of(2)
}

#[test]
fn unpack_finds_long_paths_in_headers_of_any_version_and_in_those_of_solaris() {
    let script = r#"
        cd local; python3 - <<END
import tarfile
for name, format, at, text in ('java', tarfile.USTAR_FORMAT, 263, bytes(2)), ('solaris', tarfile.PAX_FORMAT, 156, b'X'):
    header = bytearray(tarfile.TarInfo('long-name/' * 15 + 'file').tobuf(format))
    header[at:at + len(text)], header[148:156] = text, b' ' * 8
    header[148:156] = b'%06o\0 ' % sum(header[:512])
    open(name, 'wb').write(header + bytes(1024))
END
        for archive in java solaris; do
            mkdir $archive.out; tar -xf $archive -C $archive.out; deputy unpack $archive ../mnt0/w/$archive
            diff -r $archive.out ../mnt1/w/$archive; find ../mnt1/w/$archive -mindepth 16 -printf '%f\n'
        done"#;
    assert_eq!(run(&cluster(), script), "file\nfile\n");
}

#[test]
fn a_mount_point_that_another_mount_has_moved_is_still_spared_and_hinders_nothing_else() {
    let script = "
        mkdir -p mnt0/w/{tree/team/scratch,other}; echo hidden >mnt0/w/tree/team/scratch/file; sync -f mnt0
        mount -t tmpfs none mnt0/w/tree/team/scratch; mv mnt1/w/tree/{team,renamed}; sync -f mnt1
        deputy clone mnt0/w/other mnt0/w/copy; deputy remove mnt0/w/other
        refused deputy remove mnt0/w/tree; cat mnt1/w/tree/renamed/scratch/file; [[ ! -e mnt1/w/other ]]";
    assert_says(
        &run(&cluster(), script),
        &["renamed/scratch\": another file system is mounted there", "hidden"],
    );
}

#[test]
fn no_tree_is_sealed_or_left_to_the_cluster_with_a_mount_point_in_it() {
    let script = "
        cd mnt0/w; mkdir -p {open,sealed}/dir/fixed; touch sealed/{file,dir/fixed/file}; deputy seal sealed
        for tree in open sealed; do mount --bind -o ro $tree/dir/fixed{,}; done
        refused deputy seal open; refused deputy remove sealed; touch open/new; ls -A . sealed | xargs";
    let parts = ["something is mounted in it", "is mounted there", ".: open sealed sealed: dir file"];
    assert_says(&run(&cluster(), script), &parts);
}

#[test]
fn a_path_from_the_root_goes_by_where_a_mounts_top_is_now() {
    let cluster = cluster();
    run(&cluster, "mkdir -p mnt0/first-name/team/build; touch mnt0/first-name/team/build/kept; sync -f mnt0");
    let team = mount(&cluster, 2, "/first-name/team");
    run(&cluster, "mv mnt0/{first,second}-name; mkdir -p mnt0/first-name/team/build/other; sync -f mnt0");
    let listed = succeed(cluster.command("du").arg(team.join("build")));
    assert!(listed.contains("kept") && !listed.contains("other"), "{listed}");
    let remove = |path| {
        succeed(Command::new(DEPUTY).args(["remove", path]).env_remove("DEPUTY_CLUSTER").current_dir(&team))
    };
    let left = || ["first", "second"].map(|it| list(&cluster.mount(0).join(format!("{it}-name/team"))).len());
    remove("/first-name/team/build");
    assert_eq!(left(), [0, 1]);
    remove("/second-name/team/build");
    assert_eq!(left(), [0, 0]);
}

#[test]
fn the_trial_of_a_backup_is_not_taken_for_its_original() {
    let (live, trial) = (
        TestCluster::up("--shards 1 --store-lease 5s"),
        TestCluster::up("--shards 1 --store-lease 5s --no-start"),
    );
    let file = |cluster: &TestCluster| cluster.layout.root().join("cluster.toml");
    let [id, own] = [&live, &trial].map(|it| it.description().id.to_string());
    bash(live.layout.root(), "umount mnt0; flock run/mount-0.pid true");
    live.kill(&live.servers());
    fs::write(file(&trial), fs::read_to_string(file(&trial)).unwrap().replace(&own, &id)).unwrap();
    let backup = format!(
        "rm -r server-? store credentials; cp -a {}/{{server-?,store,credentials}} .",
        live.layout.root().display()
    );
    bash(trial.layout.root(), &backup);
    [&live, &trial].iter().for_each(|it| it.revive());
    let tops = [&live, &trial].map(|it| it.mount(0).join("no-such-project"));
    tops.iter().for_each(|top| fs::create_dir(top).unwrap());
    let said = fail(Command::new(DEPUTY).arg("clone").arg(&tops[1]).arg(live.mount(0).join("restored")));
    assert_says(&said, &["not on a mount of the same cluster"]);
    succeed(Command::new(DEPUTY).args(["remove", "/no-such-project"]).env("DEPUTY_CLUSTER", file(&trial)));
    assert_eq!(tops.map(|it| it.exists()), [true, false]);
}

#[test]
fn a_job_clones_its_new_work_out_after_another_mount_has_moved_a_directory_above_it() {
    let script = r#"
        mkdir mnt0/team; export TOP=$PWD
        deputy run mnt0/team/job -- bash -ec 'mv $TOP/mnt1/team{,2}; sync -f $TOP/mnt1
            for n in 1 2 3; do mkdir $n; echo $n >$n/file; $0 clone $n $TOP/mnt0/w/$n; done' "$0"
        cat mnt1/w/*/file"#;
    assert_eq!(run(&cluster(), script), "1\n2\n3\n");
}

#[test]
fn a_users_commands_beyond_a_mounts_limit_wait_for_their_turn() {
    let script = r#"
        touch local/file; tar -cf local/t.tar -C local file; mkfifo -m 666 local/go; exec 8<>local/go
        as_user bash -c 'for n in {1..40}; do
            ({ read <local/go; cat local/t.tar; } | deputy unpack - mnt0/w/$n || touch local/failed) &
        done; wait' &
        until [[ $(ls mnt0/w | wc -l) == 40 || -e local/failed ]]; do sleep 0.05; done
        printf '\n%.0s' {1..40} >&8; wait $!; ls mnt1/w/*/file | wc -l"#;
    assert_eq!(run(&cluster(), script), "40\n");
}

/// The mount hangs up on the silent connections after a moment.
#[test]
fn a_users_command_with_a_path_from_the_root_waits_for_its_turn_too() {
    let script = r#"
        as_user mkdir mnt0/w/old; mv mnt0/w mnt0/not-on-this-machine
        as_user python3 - /run/deputy-mounts/$(mountpoint -d mnt0) <<'END'
import socket, subprocess, sys
def connect():
    one = socket.socket(socket.AF_UNIX); one.connect(sys.argv[1]); return one
others = [connect() for _ in range(32)]
subprocess.run(['/proc/self/fd/9', 'remove', '/not-on-this-machine/old'], cwd='mnt0', pass_fds=[9], check=True)
END
        ls mnt1/not-on-this-machine"#;
    assert_eq!(run(&cluster(), script), "");
}

#[test]
fn a_cache_is_published_though_the_directory_that_its_path_leads_out_of_is_gone() {
    let script = r#"
        mkdir mnt0/step; export TOP=$PWD; cd mnt0/step
        deputy run $TOP/mnt0/job --cache ../caches/uv:uv -- bash -ec 'touch uv/new; rmdir $TOP/mnt1/step'
        ls $TOP/mnt1/caches/uv"#;
    assert_eq!(run(&cluster(), script), "new\n");
}

#[test]
fn a_cache_whose_directory_has_been_moved_is_not_replaced() {
    let script = r#"
        mkdir -p mnt0/caches/uv; touch mnt0/caches/uv/old; touch -d 2000-01-01 mnt0/caches/uv; export TOP=$PWD
        deputy run mnt0/job --cache mnt0/caches/uv:uv -- bash -ec 'mv uv/{old,new}
            mv $TOP/mnt1/{caches,archive}; mkdir -p $TOP/mnt1/caches/uv' 2>&1 || echo status $?
        ls -A mnt1/archive{,/uv} | xargs"#;
    assert_says(
        &run(&cluster(), script),
        &["has been moved", "status 125", "archive: uv mnt1/archive/uv: old"],
    );
}

#[test]
fn a_job_is_run_again_with_a_read_only_cache_that_takes_most_of_its_quota() {
    let script = "
        as_user mkdir mnt0/w/caches
        for limit in 100M 100M 100M 10M; do
            deputy run mnt0/w/job --user 1234 --bytes $limit --cache mnt0/w/caches/mod:mod -- \
                sh -ec '[ -e mod/dep ] || { mkdir mod/dep; truncate -s 6M mod/dep/blob; chmod 555 mod/dep; }'
            ls mnt1/w/job | xargs
        done";
    assert_eq!(run(&cluster(), script), format!("mod\n{0}{0}mod\n", "mod mod.deputy-replaced\n"));
}

#[test]
fn a_caches_new_version_has_the_quota_of_the_old() {
    let script = "
        mkdir -p mnt0/caches/uv; deputy quota mnt0/caches/uv --bytes 1M >/dev/null; touch -d 2000-01-01 mnt0/caches/uv
        fill() { deputy run mnt0/$1 --cache mnt0/caches/uv:uv -- truncate -s $1 uv/blob 2>&1 || echo status $?; }
        fill 1000; fill 6M; stat -c 'size %s' mnt1/caches/uv/blob; deputy quota mnt1/caches/uv --json";
    let parts = ["quota exceeded", "status 125", "size 1000", "\"bytes_limit\":1048576"];
    assert_says(&run(&cluster(), script), &parts);
}

#[test]
#[should_panic(expected = "known issue: a quota within a cache is lifted")]
fn a_quota_on_a_directory_within_a_cache_outlasts_a_publication() {
    let script = "
        mkdir -p mnt0/cache/wheels; touch -d 2000-01-01 mnt0/cache{,/wheels}
        deputy quota mnt0/cache/wheels --bytes 1M --json
        deputy run mnt0/job --cache mnt0/cache:cache -- true; echo afterwards; deputy quota mnt1/cache/wheels --json";
    let (said, limit) = (run(&cluster(), script), "\"bytes_limit\":1048576");
    let (before, after) = said.split_once("afterwards").unwrap();
    assert_says(before, &[limit]);
    assert!(after.contains(limit), "known issue: a quota within a cache is lifted");
}

#[test]
fn a_second_warming_fills_a_disk_cache_that_has_been_deleted() {
    let cluster = crate::disk_cache::with_disk_cache();
    let (cache, tree) = (cluster.scratch().join("cache"), cluster.mount(0).join("tree"));
    bash(&cluster.mount(0), "mkdir tree; head -c 4M /dev/urandom >tree/file; sync -f .");
    let sizes = || fs::read_dir(&cache).into_iter().flatten().flatten().flat_map(|it| it.metadata());
    let is_kept = || sizes().map(|it| it.len()).sum::<u64>() >= 4 << 20;
    succeed(Command::new(DEPUTY).arg("warm").arg(&tree));
    eventually("it is kept", is_kept);
    fs::remove_dir_all(&cache).unwrap();
    let fetched = || cluster.metric(Node::Mount(0), "deputy_mount_fetched_bytes_total");
    let before = fetched();
    succeed(Command::new(DEPUTY).arg("warm").arg(&tree));
    assert!(fetched() - before >= 4e6);
    eventually("it is kept again", is_kept);
}

#[test]
fn a_forced_removal_of_a_deep_tree_takes_little_memory() {
    let script = r#"
        deputy run mnt0/job -- python3 -c 'import os; [(os.mkdir("d"), os.chdir("d")) for _ in range(10000)]'
        peak() { awk '/^VmHWM/ { print $2 }' /proc/$(<run/mount-0.pid)/status; }
        before=$(peak); deputy remove --force mnt0/job; [[ ! -e mnt1/job ]]; echo $(($(peak) - before))"#;
    // A list of the directories above, for each directory, would take 400 MB.
    let kib: u64 = run(&cluster(), script).trim().parse().unwrap();
    assert!(kib < 200 << 10, "{kib} KiB");
}
