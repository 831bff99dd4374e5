//! A small disk that a test can fill.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

/// A file system in memory, for as long as this lives. Mounting it takes root.
pub(crate) struct Tmpfs(pub PathBuf);

impl Tmpfs {
    pub(crate) fn mount(dir: PathBuf, size: &str) -> Tmpfs {
        fs::create_dir(&dir).unwrap();
        let options = ["-t", "tmpfs", "-o", &format!("size={size}"), "none"];
        assert!(Command::new("mount").args(options).arg(&dir).status().unwrap().success(), "mount failed");
        Tmpfs(dir)
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(&self.0).status().ok();
    }
}
