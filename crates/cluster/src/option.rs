//! The `--cluster` option, the same for every command.

use std::path::PathBuf;

use crate::{Cluster, Error};

#[derive(Clone, Debug, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct ClusterOption {
    /// The cluster's description, from `deputy init` or `deputy up`
    #[arg(long = "cluster", id = "cluster", value_name = "FILE", env = "DEPUTY_CLUSTER")]
    #[arg(default_value = "/etc/deputy/cluster.toml")]
    pub path: PathBuf,
}

impl ClusterOption {
    pub fn load(&self) -> Result<Cluster, Error> {
        Cluster::load(&self.path)
    }
}
