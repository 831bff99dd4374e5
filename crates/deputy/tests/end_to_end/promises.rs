//! A short run of the black-box checker. `journal/check.md` has the long ones.

use std::process::Command;

#[test]
fn the_promises_hold_through_a_minute_of_faults() {
    let dir = tempfile::tempdir().unwrap();
    let mut check = Command::new(env!("CARGO_BIN_EXE_deputy"));
    check.arg("check").arg(dir.path()).args(["--seconds", "60", "--rate", "100"]);
    if !check.status().unwrap().success() {
        panic!("the check failed; its logs and records are kept in {}", dir.keep().display());
    }
}
