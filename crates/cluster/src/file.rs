//! Reading and writing the description. Every error names the file.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{Cluster, FORMAT, Invalid};

/// What `deputy init` and `deputy up` call the file.
pub const FILE_NAME: &str = "cluster.toml";

#[derive(Debug, thiserror::Error)]
#[error("{path}: {problem}")]
pub struct Error {
    path: PathBuf,
    problem: Box<Problem>,
}

impl Error {
    pub(crate) fn new(path: &Path, problem: Problem) -> Error {
        Error { path: path.to_owned(), problem: problem.into() }
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Problem {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("{0}")]
    Read(#[from] toml::de::Error),
    #[error("{0}")]
    Write(#[from] toml::ser::Error),
    #[error("it has version {0}, and this program reads only version {FORMAT}")]
    Version(u32),
    #[error("{0}")]
    Invalid(#[from] Invalid),
    // The parser's own complaint would quote the secret.
    #[error("it must set access_key_id and secret_access_key, and nothing else but session_token")]
    StoreKeys,
}

impl Cluster {
    pub fn load(path: &Path) -> Result<Cluster, Error> {
        read(path).map_err(|problem| Error::new(path, problem))
    }

    /// Replaces the file atomically and durably.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        self.validate()
            .map_err(Problem::from)
            .and_then(|()| replace(path, self, 0o644))
            .map_err(|problem| Error::new(path, problem))
    }
}

fn read(path: &Path) -> Result<Cluster, Problem> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }

    let text = fs::read_to_string(path)?;
    // The version comes first, or a newer file would be refused for some field that we don't know.
    let Versioned { version } = toml::from_str(&text)?;
    if version != FORMAT {
        return Err(Problem::Version(version));
    }
    let cluster = Cluster { base: directory_of(path)?, ..toml::from_str(&text)? };
    cluster.validate()?;
    Ok(cluster)
}

pub(crate) fn replace(path: &Path, contents: &impl Serialize, mode: u32) -> Result<(), Problem> {
    let directory = directory_of(path)?;
    let mut file =
        tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(&directory)?;
    file.write_all(toml::to_string(contents)?.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path).map_err(io::Error::from)?;
    Ok(File::open(directory)?.sync_all()?)
}

fn directory_of(path: &Path) -> io::Result<PathBuf> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    Ok(directory)
}

#[cfg(test)]
mod tests {
    use deputy_proto::ServerId;

    use super::*;
    use crate::{Server, Store};

    fn saved() -> (tempfile::TempDir, PathBuf, Cluster) {
        let dir = tempfile::tempdir().unwrap();
        let server = |k| Server::new(ServerId(k), format!("host{k}:7400").parse().unwrap());
        let cluster = Cluster::new(dir.path().to_owned(), (0..3).map(server).collect());
        let path = dir.path().join(FILE_NAME);
        cluster.save(&path).unwrap();
        (dir, path, cluster)
    }

    #[test]
    fn a_description_comes_back_with_paths_that_start_at_its_file() {
        let (dir, path, cluster) = saved();
        let loaded = Cluster::load(&path).unwrap();
        assert_eq!(loaded, cluster);
        assert_eq!(loaded.credentials_dir(), dir.path().join("credentials"));
        assert_eq!(loaded.resolved_store(), Store::Directory { path: dir.path().join("store") });
    }

    #[test]
    fn each_mistake_is_named_along_with_the_file() {
        let (_dir, path, _) = saved();
        let good = fs::read_to_string(&path).unwrap();
        for (from, to, complaint) in [
            ("version = 1", "version = 2\nnovelty = true", "it has version 2"),
            ("shards = 1", "shards = 0", "shards must be"),
            ("shards = 1", "shards = 1\nshard = 2", "unknown field `shard`"),
            ("replicas = 3", "replicas = 4", "number of servers (3)"),
            ("id = 2", "id = 1", "two servers have the id 1"),
            ("host2:7400", "host1:7400", "host1:7400 is used twice"),
            ("host2:7400", "host2", "`host2` is not an address"),
            ("\"1h\"", "\"2s\"", "reconnect_window must be"),
        ] {
            fs::write(&path, good.replace(from, to)).unwrap();
            let message = Cluster::load(&path).unwrap_err().to_string();
            assert!(message.contains(complaint) && message.contains(FILE_NAME), "{message}");
        }
    }
}
