//! A wall clock for each node, through libfaketime. Monotonic clocks, which leases rely on, stay true.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;

use super::{Node, Size};

pub(crate) struct Clocks {
    dir: PathBuf,
    library: PathBuf,
}

impl Clocks {
    pub(super) fn new(dir: &Path, size: Size) -> anyhow::Result<Clocks> {
        let places = [
            format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH),
            "/usr/lib64".into(),
            "/usr/lib".into(),
        ];
        let mut libraries = places.iter().map(|place| Path::new(place).join("faketime/libfaketimeMT.so.1"));
        let library =
            libraries.find(|path| path.exists()).context("clock jumps need the package libfaketime")?;
        fs::create_dir_all(dir)?;
        let clocks = Clocks { dir: dir.to_owned(), library };
        size.all_nodes().try_for_each(|node| clocks.set(node, 0))?;
        Ok(clocks)
    }

    pub(super) fn environment(&self, node: Node) -> [String; 5] {
        [
            format!("LD_PRELOAD={}", self.library.display()),
            format!("FAKETIME_TIMESTAMP_FILE={}", self.dir.join(node.to_string()).display()),
            "FAKETIME_CACHE_DURATION=1".into(),
            "FAKETIME_DONT_FAKE_MONOTONIC=1".into(),
            "NO_FAKE_STAT=1".into(),
        ]
    }

    /// Removes what the library leaves behind when its process is killed.
    pub(super) fn forget(pid: u32) {
        for name in ["faketime_shm", "sem.faketime_sem"] {
            let _ = fs::remove_file(format!("/dev/shm/{name}_{pid}"));
        }
    }

    /// Takes effect within two seconds.
    pub(crate) fn set(&self, node: Node, seconds_ahead: i64) -> io::Result<()> {
        let new = self.dir.join("new");
        fs::write(&new, format!("{seconds_ahead:+}\n"))?;
        fs::rename(new, self.dir.join(node.to_string()))
    }
}
