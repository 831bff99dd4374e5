//! The mounts of a local cluster, remembered so that they restart as they were.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use deputy_cluster::Cluster;
use deputy_local::{Layout, Node, reserve_ports};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Mounts {
    pub(super) sync: bool,
    /// Where each mount offers its metrics.
    pub(super) metrics: Vec<SocketAddr>,
}

/// Each mount has a certificate of its own, so that none can take over another's session.
pub(super) fn credentials(cluster: &Cluster, mount: u32) -> PathBuf {
    cluster.credentials_dir().join(format!("{}.pem", Node::Mount(mount)))
}

impl Mounts {
    pub(super) fn none(sync: bool) -> Mounts {
        Mounts { sync, metrics: Vec::new() }
    }

    pub(super) fn count(&self) -> u32 {
        self.metrics.len() as u32
    }

    /// Adds mounts until there are at least `count`.
    pub(super) fn grow(&mut self, layout: &Layout, cluster: &Cluster, count: u16) -> Result<()> {
        let new = self.count()..u32::from(count);
        if new.is_empty() {
            return Ok(());
        }
        self.metrics.extend(reserve_ports(layout.root(), new.len())?);
        for k in new {
            let name = Node::Mount(k).to_string().parse().expect("a node has a name like a host's");
            crate::issue::issue(cluster, &name, &credentials(cluster, k))?;
        }
        self.save(layout)
    }

    pub(super) fn load(layout: &Layout) -> Result<Mounts> {
        let path = layout.mounts_file();
        let load = || anyhow::Ok(toml::from_str(&fs::read_to_string(&path)?)?);
        load().with_context(|| format!("cannot read {}, which `deputy up` should have left", path.display()))
    }

    pub(super) fn save(&self, layout: &Layout) -> Result<()> {
        let path = layout.mounts_file();
        let save = || {
            let mut file = tempfile::NamedTempFile::new_in(layout.root())?;
            file.write_all(toml::to_string(self)?.as_bytes())?;
            anyhow::Ok(file.persist(&path)?.sync_all()?)
        };
        save().with_context(|| format!("cannot write {}", path.display()))
    }
}
