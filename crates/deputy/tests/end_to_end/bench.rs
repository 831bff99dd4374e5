//! Each benchmark at a small size: its answers are right, and its counts are the servers' own.

use std::fs;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::harness::{DEPUTY, TestCluster, eventually, succeed};
use crate::loss::without_store;

#[track_caller]
fn faultless(printed: &str) -> Value {
    let report: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    for key in ["wrong_answers", "evictions", "errors"] {
        assert_eq!(report[key], 0, "{key} in {report:#}");
    }
    report
}

#[track_caller]
fn bench(cluster: &TestCluster, words: &str) -> Value {
    faultless(&succeed(&mut cluster.command(&format!("bench {words} --json"))))
}

#[track_caller]
fn assert_servers_agree(report: &Value) {
    assert!(report["saved_changes"].as_u64().unwrap() > 0, "{report:#}");
    assert_eq!(report["saved_changes"], report["server_changes"], "{report:#}");
}

#[test]
fn the_farm_counts_what_the_servers_count() {
    let cluster = TestCluster::up("--shards 3 --mounts 0");
    for options in ["--empty", "--rate 2000", "--empty --scheduler", "--empty --sync"] {
        assert_servers_agree(&bench(
            &cluster,
            &format!("farm --sessions 8 --seconds 2 --files 50 {options}"),
        ));
    }
}

#[test]
fn every_pattern_of_sharing_gets_right_answers() {
    let cluster = TestCluster::up("--shards 4 --mounts 3");
    let mut command = Command::new(DEPUTY);
    command
        .args(["bench", "sharing", "--seconds", "0.2", "--json"])
        .args([0, 1, 2].map(|k| cluster.mount(k)));
    let report = faultless(&succeed(&mut command));
    assert_eq!(report.as_object().unwrap().values().filter(|it| it["step_ms"].is_number()).count(), 18);
}

#[test]
fn every_race_has_one_winner_and_a_watched_writer_is_seen_in_order() {
    let cluster = TestCluster::up("--shards 4 --mounts 3");
    let mut command = Command::new(DEPUTY);
    command.args(["bench", "fights", "--seconds", "0.3", "--json"]).args([0, 1, 2].map(|k| cluster.mount(k)));
    assert!(faultless(&succeed(&mut command))["watched_writer"].is_object());
}

#[test]
fn a_farm_of_one_job_each_reports_its_phases() {
    let cluster = TestCluster::up("--shards 2 --mounts 0");
    let report = bench(&cluster, "farm --once --sessions 3 --seconds 600 --files 50");
    assert_eq!(report["jobs_finished"], 3);
    let last = |phase: &str| report["phases"][phase]["last_s"].as_f64().unwrap();
    assert!(["unpack", "first_sync", "build", "remove", "last_sync"].map(last).is_sorted(), "{report}");
    assert!(report["calls_that_waited"]["sync"]["calls"].as_u64().unwrap() > 0, "{report}");
}

#[test]
fn the_farm_counts_bytes_written_uploaded_and_stored() {
    let cluster = TestCluster::up("--shards 2 --mounts 0");
    let bytes = |option: &str| {
        let report =
            bench(&cluster, &format!("farm --sessions 2 --seconds 2 --files 50 --rate 1000 {option}"));
        ["written_bytes", "uploaded_bytes", "stored_bytes"].map(|key| report[key].as_u64().unwrap())
    };
    assert_eq!(bytes("--empty"), [0; 3]);
    let [written, uploaded, stored] = bytes("--no-repeats");
    assert!(uploaded > written / 2 && uploaded <= written && stored > 0, "{written}, {uploaded}, {stored}");
}

#[test]
fn the_farm_reports_what_separate_workers_would_fetch_and_removes_its_disk_cache() {
    let (cluster, temp) = (TestCluster::up("--mounts 0"), tempfile::tempdir().unwrap());
    let mut farm = cluster.command("bench farm --sessions 1 --seconds 2 --files 50 --rate 1000 --json");
    let report = faultless(&succeed(farm.env("TMPDIR", temp.path())));
    let bytes = |key: &str| report[key].as_u64().unwrap();
    assert_eq!(bytes("separate_workers_would_fetch_bytes"), bytes("fetched_bytes"));
    assert_eq!(temp.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_worker_that_has_lost_work_accepts_that_and_goes_on() {
    let cluster = TestCluster::up_uploading_all("--shards 1 --mounts 0");
    // It is still unpacking when the store goes. Later in a job it might wait for a read, with nothing to lose.
    let mut farm = cluster.command("bench farm --sessions 1 --seconds 15 --files 100000 --rate 500 --json");
    let farm = farm.stdout(Stdio::piped()).spawn().unwrap();
    eventually("the jobs are under way", || cluster.changes() > 500);
    without_store(&cluster, || {
        eventually("its changes are stuck behind an upload", || {
            let before = cluster.changes();
            sleep(Duration::from_secs(1));
            cluster.changes() == before
        });
        succeed(cluster.command("evict").args(["--label", "bench worker 0"]));
    });

    let output = farm.wait_with_output().unwrap();
    assert!(!output.status.success());
    let printed = String::from_utf8(output.stdout).unwrap();
    let report: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    assert_eq!([&report["evictions"], &report["wrong_answers"]], [1, 0], "{report:#}");
    // One that stayed read-only would fail ten times a second.
    assert!((1..=3).contains(&report["errors"].as_u64().unwrap()), "{report:#}");
}

#[test]
fn two_processes_run_one_farm() {
    let cluster = TestCluster::up("--shards 2 --mounts 0");
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 10;
    let parts = [0, 4].map(|first| {
        let words = format!(
            "bench farm --empty --sessions 4 --seconds 1 --start-at {start} --first-session {first} --json"
        );
        let path = cluster.scratch().join(first.to_string());
        (cluster.command(&words).stdout(Stdio::from(fs::File::create(&path).unwrap())).spawn().unwrap(), path)
    });
    let paths = parts.map(|(mut part, path)| {
        assert!(part.wait().unwrap().success());
        path
    });
    let whole = faultless(&succeed(Command::new(DEPUTY).args(["bench", "merge", "--json"]).args(paths)));
    assert_eq!(whole["sessions"], 8);
    assert_servers_agree(&whole);
}

#[test]
fn writers_share_a_directory() {
    let cluster = TestCluster::up("--shards 2 --mounts 0");
    let report = bench(&cluster, "shared --sessions 8 --seconds 2");
    assert_servers_agree(&report);
    for half in ["prefixed", "random"] {
        assert!(report[half]["blocking_round_trips_per_change"].as_f64().unwrap() < 1.0, "{report:#}");
    }
}

#[test]
fn a_recalled_holder_really_has_its_creates_unsent() {
    let cluster = TestCluster::up("--shards 2 --mounts 0");
    let elections = || -> usize {
        cluster.servers().into_iter().map(|node| cluster.log(node).matches("role=leader").count()).sum()
    };
    let at_first = elections();
    assert!(at_first >= 2, "the logs no longer tell of elections");
    let report =
        bench(&cluster, "recall --rounds 3 --seconds 1 --sessions 3 --also busy,dead,readers,handover");
    assert_eq!(report["rounds"], 3, "{report:#}");
    // Nothing but a change of leader may let a batch out early.
    assert!(report["spoiled_rounds"].as_u64().unwrap() as usize <= elections() - at_first, "{report:#}");
    assert!(report["unflushed_at_recall"].as_u64().unwrap() >= 50_000, "{report:#}");
    assert_eq!(report["readers"]["queries_on_reading_again"], 0, "{report:#}");
    for walk in ["read", "remove"] {
        assert!(
            report["handover"][walk]["blocking_round_trips_per_file"].as_f64().unwrap() < 0.1,
            "{report:#}"
        );
    }
}

#[test]
fn bystanders_packets_are_counted_while_holders_die() {
    let cluster = TestCluster::up("--shards 2 --mounts 0");
    let report = bench(&cluster, "deaths --sessions 20 --seconds 4");
    assert_eq!(report["deaths"], 2, "{report:#}");
    assert!(report["calm_packets_per_s"].as_u64().unwrap() > 0, "{report:#}");
    assert!(report["longest_wait_ms"].as_u64().unwrap() > 1000, "nobody waited: {report:#}");
}

#[test]
fn a_backlog_is_replayed_exactly_once_through_two_crashes() {
    let cluster = TestCluster::up("--shards 2 --mounts 0");
    let report = bench(&cluster, "replay --sessions 40 --dead-percent 5 --second-crash");
    assert_eq!(report["pending_ops"], 38 * 2500, "{report:#}");
    assert_eq!(report["server_changes"], 38 * 2500, "{report:#}");
}

/// Servers with little memory give each session a window of a few kilobytes, as large ones do to each of thousands.
#[test]
fn a_backlog_is_held_however_small_the_windows_are() {
    let cluster = TestCluster::up("--shards 2 --mounts 0 --no-start");
    cluster.set_environment_of_servers(&format!("DEPUTY_MEMORY_BYTES={}\n", 1 << 30));
    cluster.revive();
    assert_eq!(bench(&cluster, "replay --sessions 400 --pending 1000")["pending_ops"], 400 * 1000);
    assert_eq!(bench(&cluster, "recall --rounds 1")["rounds"], 1);
}

/// The farm's inspectors are handed the number of the jobs' directory before they have greeted any shard.
#[test]
fn a_client_whose_first_call_is_about_an_added_shard_gets_its_answer() {
    let cluster = TestCluster::up("--servers 1 --shards 1 --mounts 0");
    succeed(&mut cluster.command("add-shards 7"));
    for _ in 0..2 {
        bench(&cluster, "farm --sessions 4 --seconds 1 --files 50");
    }
}
