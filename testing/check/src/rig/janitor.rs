//! Unmounts what is left if the checker is killed outright. Its nodes die with it, but mounts would stay.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

/// Nothing is ever written to it, so reading ends only when the checker is gone.
const SCRIPT: &str = r#"read -r _; sleep 1; for path; do umount --no-canonicalize -f -l "$path"; done"#;

pub(super) struct Janitor(Child);

impl Janitor {
    pub(super) fn start(mountpoints: impl Iterator<Item = PathBuf>) -> io::Result<Janitor> {
        let mut command = Command::new("sh");
        command.args(["-c", SCRIPT, "janitor"]).args(mountpoints).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Janitor)
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
