//! The names that the cluster's authority has issued, one to a line, in a file beside its own.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use deputy_cluster::Cluster;
use deputy_proto::CertificateName;

fn path(cluster: &Cluster) -> PathBuf {
    cluster.authority_file().with_file_name("issued.txt")
}

pub fn contains(cluster: &Cluster, name: &CertificateName) -> Result<bool> {
    let (path, name) = (path(cluster), name.to_string());
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        read => Ok(read.with_context(|| path.display().to_string())?.lines().any(|line| line == name)),
    }
}

pub fn add(cluster: &Cluster, name: &CertificateName) -> Result<()> {
    let file = File::options().append(true).create(true).open(path(cluster));
    let written = file.and_then(|mut file| file.write_all(format!("{name}\n").as_bytes()));
    written.with_context(|| path(cluster).display().to_string())
}
