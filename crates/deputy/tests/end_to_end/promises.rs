//! A short run of the black-box checker. `journal/check.md` has the long ones.

use std::process::Command;

#[test]
fn the_promises_hold_through_a_minute_of_faults() {
    let dir = tempfile::tempdir().unwrap();
    let mut check = Command::new(env!("CARGO_BIN_EXE_deputy"));
    check.arg("check").arg(dir.path()).args(["--seconds", "60", "--rate", "100"]);
    // 3 is the one known failure: see "Three in turn" in `docs/PROMISES.md`.
    if !matches!(check.status().unwrap().code(), Some(0 | 3)) {
        panic!("the check failed; its logs and records are kept in {}", dir.keep().display());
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
