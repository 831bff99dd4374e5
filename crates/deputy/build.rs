//! Names the commit that the program is built from, for `--version`.

use std::process::Command;

fn main() {
    // It grows whenever HEAD moves. Cargo would rerun this at every build for a file that is not there.
    let reflog = git(&["rev-parse", "--path-format=absolute", "--git-path", "logs/HEAD"]);
    let watched = reflog.filter(|path| std::path::Path::new(path).exists());
    println!("cargo::rerun-if-changed={}", watched.as_deref().unwrap_or("build.rs"));
    let commit = git(&["rev-parse", "--short=7", "HEAD"]);
    println!("cargo::rustc-env=DEPUTY_COMMIT={}", commit.as_deref().unwrap_or("commit unknown"));
}

/// `None` where the sources came without their repository.
fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}
