//! A short run of the black-box checker. `journal/decisions/testing/check.md` has the long ones.

use std::process::Command;

#[test]
fn the_promises_hold_through_a_minute_of_faults() {
    let dir = tempfile::tempdir().unwrap();
    let mut check = Command::new(env!("CARGO_BIN_EXE_deputy"));
    check.arg("check").arg(dir.path()).args(["--seconds", "60", "--rate", "100"]);
    // 3 is three holders in turn, and nothing else. That comes by chance here, and every time in `patience::misses`
    // in the simulator's scenarios.
    if !matches!(check.status().unwrap().code(), Some(0 | 3)) {
        panic!("the check failed; its logs and records are kept in {}", dir.keep().display());
    }
}

#[test]
fn the_promises_hold_through_an_override_of_current_disks() {
    let dir = tempfile::tempdir().unwrap();
    let mut check = Command::new(env!("CARGO_BIN_EXE_deputy"));
    check.arg("check").arg(dir.path()).args(["--seconds", "50", "--rate", "100", "--storms", "override"]);
    let has_passed = check.status().unwrap().success();
    let logs = (0..3).map(|server| dir.path().join(format!("run-1/log/server-{server}.log")));
    let has_overridden =
        logs.map(|log| std::fs::read_to_string(log).unwrap()).any(|log| log.contains("GoOn"));
    if !(has_passed && has_overridden) {
        panic!("the check failed; its logs and records are kept in {}", dir.keep().display());
    }
}

/// The checker delays packets, so TCP notices. The relays of `patience` delay only the bytes of a stream.
///
/// Whether a read is slow here is a matter of chance. `patience::misses` in the simulator's scenarios shows that known
/// issue every time. This lets a slow read pass only if the judge puts it down to that, and judges all else.
#[test]
fn sudden_distance_costs_nothing_but_slow_reads() {
    let dir = tempfile::tempdir().unwrap();
    let mut check = Command::new(env!("CARGO_BIN_EXE_deputy"));
    check.arg("check").arg(dir.path()).args(["--seconds", "60", "--rate", "100", "--storms", "distance"]);
    let has_passed = matches!(check.arg("--keep-going").status().unwrap().code(), Some(0 | 3));
    let read = |path: &str| std::fs::read_to_string(dir.path().join("run-1").join(path)).unwrap();
    let report = read("report.txt");
    let faults = Vec::from_iter(
        report.lines().filter(|it| it.contains(" violations of ") || it.starts_with("FAILED")),
    );
    let is_slow_read = |line: &&str| line.ends_with("by round trips to a far mount (a known issue)");
    // The report also has interim verdicts, and the run may have broken off after one.
    let was_judged = report.lines().last().is_some_and(|line| line.starts_with("the check failed with seed"));
    let was_only_slow = was_judged && !faults.is_empty() && faults.iter().all(is_slow_read);
    // An eviction that loses nothing may fail no call, and then the checker does not see it.
    let evictions: usize =
        (0..8).map(|mount| read(&format!("log/mount-{mount}.log")).matches("evicted;").count()).sum();
    if !(has_passed || was_only_slow) || evictions > 0 {
        panic!(
            "{evictions} evictions and {faults:?}; the logs and records are kept in {}",
            dir.keep().display()
        );
    }
}

#[test]
fn a_failed_check_keeps_its_report() {
    let dir = tempfile::tempdir().unwrap();
    let mut check = Command::new(env!("CARGO_BIN_EXE_deputy"));
    let output = check.arg("check").arg(dir.path()).env("PATH", "/nowhere").output().unwrap();
    assert!(!output.status.success());
    let report = std::fs::read_to_string(dir.path().join("run-1/report.txt")).unwrap();
    assert!(report.contains("Starting 3 servers") && report.contains("cannot run"), "{report}");
}
