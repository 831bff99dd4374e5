//! `deputy quota`, and the limits of `deputy run`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::thread;

use rustix::io::Errno;
use rustix::mm::ProtFlags;
use serde_json::{Value, json};

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, fail, succeed, syncfs};
use crate::open_files::{Mapping, open_both_ways};

/// Makes files until it is refused, and says how many and why.
const FILL: &str = "n=0; while why=$(touch new$n 2>&1); do n=$((n + 1)); done; echo $n ${why##*: }";

/// Runs `setup` on the first mount, with `deputy` as a command.
fn cluster_after(setup: &str) -> TestCluster {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 3 {NO_TIMEOUTS}"));
    script(&cluster.mount(0), setup);
    cluster
}

#[track_caller]
fn script(dir: &Path, text: &str) -> String {
    bash(dir, &format!("deputy() {{ '{DEPUTY}' \"$@\"; }}; {text}"))
}

fn quota(dir: &Path, options: &str) -> Command {
    let mut command = Command::new(DEPUTY);
    command.arg("quota").arg(dir).args(options.split_whitespace());
    command
}

/// The path, files and bytes of each.
fn listed(dir: &Path) -> Value {
    let all: Value = serde_json::from_str(&succeed(&mut quota(dir, "--json"))).unwrap();
    all["quotas"].as_array().unwrap().iter().map(|it| json!([it["path"], it["files"], it["bytes"]])).collect()
}

#[test]
fn a_tree_stops_at_its_quota_which_df_shows_and_the_rest_goes_on() {
    let cluster = cluster_after("mkdir -p a/team; deputy quota a/team --files 20 --bytes 1M");
    let (root, team) = (cluster.mount(1), cluster.mount(1).join("a/team"));
    let mut large = File::create(team.join("large")).unwrap();
    large.write_all(&[1; 3 << 18]).unwrap();
    assert_eq!(
        bash(&team, "df -k --output=size,used,avail,itotal,iused . | tail -1 | xargs"),
        "1024 768 256 20 1\n"
    );
    large.write_all(&[2; 1 << 18]).unwrap();
    assert_eq!(Errno::from_io_error(&large.write(b"!").unwrap_err()), Some(Errno::DQUOT));
    drop(large);
    assert_eq!(bash(&team, FILL), "19 Disk quota exceeded\n");
    bash(&root, "head -c 2M /dev/zero >a/outside; [ $(df --output=itotal a | tail -1) -gt 1000 ]; sync -f .");

    let shown = json!({"quotas": [
        {"path": "/a/team", "files": 20, "files_limit": 20, "bytes": 1 << 20, "bytes_limit": 1 << 20}
    ]});
    assert_eq!(
        serde_json::from_str::<Value>(&script(&cluster.mount(0), "deputy quota --json")).unwrap(),
        shown
    );
    let changed = script(&cluster.mount(0), "deputy quota a/team --files none | xargs");
    assert_eq!(changed, "FILES LIMIT BYTES LIMIT DIRECTORY 20 none 1.0 MiB 1.0 MiB /a/team\n");
    bash(&team, "touch more; if echo >>more; then false; fi; mv large ..; echo >>more");
    let crossing = fs::hard_link(team.join("more"), root.join("twin")).unwrap_err();
    assert_eq!(Errno::from_io_error(&crossing), Some(Errno::XDEV));
    assert_eq!(listed(&root), json!([["/a/team", 20, 1]]));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_bad_order_is_refused_with_its_reason_and_sets_nothing() {
    let cluster = cluster_after("mkdir empty full; touch full/f");
    let root = cluster.mount(0);
    for (dir, options, reason) in [
        (root.join("full"), "--files 5", "not empty"),
        (root.join("full/f"), "--files 5", "Not a directory"),
        (root.join("missing"), "--files 5", "No such file"),
        (root.join("empty"), "--files many", "invalid value"),
        (root.join("empty"), "--bytes 5X", "K, M, G or T"),
        (cluster.scratch(), "", "not on a running Deputy mount"),
    ] {
        let said = fail(&mut quota(&dir, options));
        assert!(said.contains(reason), "{said}");
    }
    assert!(fail(Command::new(DEPUTY).args(["quota", "--files", "5"]).current_dir(&root)).contains("<DIR>"));
    assert_eq!(listed(&root), json!([]));
}

#[test]
fn a_user_sees_the_quotas_that_limit_a_directory_and_changes_none() {
    let cluster = cluster_after(
        "mkdir own other; chown 1234 own; deputy quota own --files 5; deputy quota other --files 5",
    );
    bash(&cluster.scratch(), &format!("chmod 755 . ..; cp '{DEPUTY}' deputy"));
    let as_user = |words: &str| {
        let mut command = Command::new(cluster.scratch().join("deputy"));
        command.args(words.split(' ')).current_dir(cluster.mount(0).join("own")).uid(1234);
        command
    };
    assert!(fail(&mut as_user("quota . --files 6")).contains("only root"));
    let shown = succeed(&mut as_user("quota"));
    assert!(shown.contains("/own") && !shown.contains("/other"), "{shown}");
}

#[test]
fn a_job_is_held_to_its_own_limits_and_to_its_teams() {
    let cluster = cluster_after(
        "mkdir team; deputy quota team --files 30; mkdir -p team/old/d; echo 1234 >team/old/d/f",
    );
    let run = |words: &str| script(&cluster.mount(0), &format!("deputy run {words} -- bash -c '{FILL}'"));
    assert_eq!(run("team/new --files 10"), "10 Disk quota exceeded\n");
    assert_eq!(run("team/old --files 10"), "8 Disk quota exceeded\n");
    assert_eq!(run("team/last"), "7 Disk quota exceeded\n");
    assert_eq!(
        listed(&cluster.mount(1)),
        json!([["/team", 30, 5], ["/team/new", 10, 0], ["/team/old", 10, 5]])
    );

    let runaway = "deputy run runaway --bytes 3M -- sh -c 'df -k --output=size . | tail -1; exec cat /dev/zero >f' 2>&1 || echo $?";
    let said = script(&cluster.mount(0), runaway);
    assert!(said.trim_start().starts_with("3072\n") && said.ends_with("Disk quota exceeded\n1\n"), "{said}");
    assert_eq!(fs::metadata(cluster.mount(1).join("runaway/f")).unwrap().len(), 3 << 20);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn unpack_clone_and_remove_obey_quotas_and_count() {
    let cluster =
        cluster_after("mkdir q src; deputy quota q --files 150; for n in {1..100}; do echo >src/$n; done");
    let root = cluster.mount(0);
    script(&root, "tar -c src | deputy unpack - q");
    assert_eq!(listed(&root), json!([["/q", 101, 100]]));
    for command in ["deputy clone src q/copy", "tar -c src | deputy unpack - q/copy"] {
        let said = script(&root, &format!("if {command} 2>&1; then false; fi"));
        assert_eq!(said.matches("Disk quota exceeded").count(), 1, "{said}");
        assert_eq!(listed(&root)[0][1], 150);
        script(&root, "deputy remove q/copy");
    }
    script(&root, "deputy clone q copy; touch copy/{1..99}");
    assert_eq!(listed(&root), json!([["/q", 101, 100]]));
    script(&root, "deputy remove q");
    assert_eq!(listed(&root), json!([]));
}

#[test]
fn stores_through_a_mapping_into_a_hole_are_saved_though_the_tree_is_past_its_quota() {
    let cluster =
        cluster_after("mkdir q; deputy quota q --bytes 4K; truncate -s 4K q/f; deputy quota q --bytes 1");
    let file = open_both_ways(&cluster.mount(0).join("q/f"));
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    mapping.store(0, b'!');
    file.sync_all().unwrap();
    assert!(fs::read(cluster.mount(1).join("q/f")).unwrap().starts_with(b"!"));
}

#[test]
fn two_mounts_that_race_stay_within_the_bound_and_keep_all_that_was_answered_through_a_restart() {
    const LIMIT: usize = 6000;
    const MARGIN: usize = 1024;
    let cluster =
        cluster_after(&format!("mkdir q; deputy quota q --files {LIMIT}; mkdir q/0 q/1; sync -f ."));
    let fill = |k: u32| {
        let dir = cluster.mount(k).join(format!("q/{k}"));
        let refused = |n: usize| File::create(dir.join(n.to_string())).err().map(|error| (n, error));
        let (made, error) = (0..2 * LIMIT).find_map(refused).expect("it was never stopped");
        assert_eq!(Errno::from_io_error(&error), Some(Errno::DQUOT));
        syncfs(&dir).map(|()| made).unwrap()
    };
    let made =
        thread::scope(|scope| [0, 1].map(|k| scope.spawn(move || fill(k))).map(|it| it.join().unwrap()));
    let files = 2 + made[0] + made[1];
    assert!((LIMIT..=LIMIT + 2 * MARGIN).contains(&files), "{made:?}");
    cluster.kill(&cluster.servers());
    cluster.revive();
    assert_eq!(listed(&cluster.mount(0)), json!([["/q", files, 0]]));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_job_never_reads_back_the_bytes_of_a_write_that_was_refused() {
    let program = r#"
import errno, os
f = os.open("f", os.O_CREAT | os.O_RDWR)
for offset, length in [(4096, 8192), (4000, 3000), (4500, 2000), (0, 9000), (20000, 1)]:
    os.ftruncate(f, 0); os.pwrite(f, b"a" * 5000, 0); os.pread(f, 5000, 0)
    written = 0
    try:
        written = os.pwrite(f, b"!" * length, offset)
        assert os.pwrite(f, b"!" * (length - written), offset + written) < 0
    except OSError as error: assert error.errno == errno.EDQUOT
    assert os.pread(f, 9000, 0) == b"a" * (5000 - written) + b"!" * written, offset
    os.pwrite(f, b"z", 5999)
    assert os.pread(f, 9000, 5000) == bytes(999) + b"z", offset"#;
    run_within_6000_bytes(program);
}

#[test]
fn the_refused_bytes_of_a_write_are_not_saved_with_a_mapped_page() {
    let program = r#"
import errno, mmap, os
f = os.open("f", os.O_CREAT | os.O_RDWR)
os.write(f, b"a" * 5000)
mapping = mmap.mmap(f, 5000)
mapping[:] = b"m" * 5000
try: print(os.pwrite(f, b"!" * 9000, 100))
except OSError as error: assert error.errno == errno.EDQUOT; print(0)
mapping[4096] = mapping[4096]
os.ftruncate(f, 6000)
mapping.flush()"#;
    let (cluster, said) = run_within_6000_bytes(program);
    let mut expected = [vec![b'm'; 5000], vec![0; 1000]].concat();
    expected[100..][..said.trim().parse().unwrap()].fill(b'!');
    assert!(fs::read(cluster.mount(1).join("job/f")).unwrap() == expected, "it wrote {said}");
}

/// Returns what the Python `program` prints.
fn run_within_6000_bytes(program: &str) -> (TestCluster, String) {
    let (cluster, mut run) = (cluster_after("true"), Command::new(DEPUTY));
    run.arg("run").arg(cluster.mount(0).join("job")).args(["--bytes=6000", "--", "python3", "-c", program]);
    (cluster, succeed(&mut run))
}
