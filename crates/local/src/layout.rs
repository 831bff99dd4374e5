//! The directory that `deputy up` makes.
//!
//! ```text
//! cluster.toml  credentials/  store/    as `deputy init` writes them
//! mounts.toml                           the mounts' settings
//! server-K/  mntK/                      disks and mount points
//! run/NODE.pid  log/NODE.log
//! nodes/NODE.toml  nodes/NODE.env       optional: one node's own description, and additions to its environment
//! ```

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::{Context, Result};

use crate::NodeProcess;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Server(u32),
    Mount(u32),
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Node::Server(k) => write!(f, "server-{k}"),
            Node::Mount(k) => write!(f, "mount-{k}"),
        }
    }
}

impl Node {
    fn of_pid_file(name: &str) -> Option<Node> {
        match name.strip_suffix(".pid")?.split_once('-')? {
            ("server", k) => k.parse().ok().map(Node::Server),
            ("mount", k) => k.parse().ok().map(Node::Mount),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Layout {
    /// Canonical, so that mount points can be found in the kernel's table without touching them.
    root: PathBuf,
}

impl Layout {
    /// `root` must exist.
    pub fn new(root: &Path) -> Result<Layout> {
        Ok(Layout { root: root.canonicalize().with_context(|| root.display().to_string())? })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.root.join(deputy_cluster::FILE_NAME)
    }

    pub fn mounts_file(&self) -> PathBuf {
        self.root.join("mounts.toml")
    }

    pub fn disk(&self, server: u32) -> PathBuf {
        self.root.join(Node::Server(server).to_string())
    }

    pub fn mountpoint(&self, mount: u32) -> PathBuf {
        self.root.join(format!("mnt{mount}"))
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.root.join(format!("log/{node}.log"))
    }

    /// If this file exists, `node` reads it instead of the cluster's: it may reach others through a proxy.
    pub fn own_cluster_file(&self, node: Node) -> PathBuf {
        self.root.join(format!("nodes/{node}.toml"))
    }

    /// If this file exists, its `NAME=value` lines are added to the environment of `node`.
    pub fn environment_file(&self, node: Node) -> PathBuf {
        self.root.join(format!("nodes/{node}.env"))
    }

    /// It exists from when `node` is told to stop until its operator has been told how that went.
    pub fn stop_file(&self, node: Node) -> PathBuf {
        self.root.join(format!("run/{node}.stopping"))
    }

    pub fn process(&self, node: Node) -> NodeProcess {
        NodeProcess::new(self.root.join(format!("run/{node}.pid")))
    }

    /// Every node that was started here and has not been taken down, in order.
    pub fn started_nodes(&self) -> Vec<Node> {
        let pid_files = fs::read_dir(self.root.join("run")).into_iter().flatten().flatten();
        let mut nodes: Vec<_> =
            pid_files.filter_map(|file| Node::of_pid_file(file.file_name().to_str()?)).collect();
        nodes.sort();
        nodes
    }

    /// Keeps others from starting or stopping nodes here until the result is dropped.
    pub fn lock(&self) -> Result<impl Sized + use<>> {
        let lock = || {
            let directory = fs::File::open(&self.root)?;
            directory.lock().map(|()| directory)
        };
        lock().with_context(|| format!("cannot lock {}", self.root.display()))
    }
}
