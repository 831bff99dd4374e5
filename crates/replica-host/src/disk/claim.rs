//! The file that says whose disk this is, so that a wrong `--data` is refused instead of believed.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

use deputy_proto::{ServerId, VERSION};

use super::error::{At, DiskError};
use super::files;
use super::identity::Identity;

/// The version of this crate's own formats. That of the entries in them is [`VERSION`].
const DISK_VERSION: u16 = 6;

/// Checks that `dir` is the disk of `expected`, or makes it so if it is nobody's. Returns a lock on it.
pub(super) fn claim(dir: &Path, expected: Identity) -> Result<File, DiskError> {
    files::create_dir(dir)?;
    let lock = File::open(dir).at(dir)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => return Err(DiskError::InUse(dir.to_owned())),
        outcome => outcome.map_err(io::Error::from).at(dir)?,
    }
    let path = dir.join("identity");
    let format = format!("{DISK_VERSION}.{VERSION}");
    match fs::read(&path) {
        Ok(text) => check(&path, &String::from_utf8_lossy(&text), &format, expected)?,
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error).at(&path),
        Err(_) if dir.join(super::log::DIR).exists() => return Err(DiskError::Unidentified(path)),
        Err(_) => {
            let Identity { cluster, server, shards } = expected;
            let new = path.with_extension("new");
            let mut file = File::create(&new).at(&new)?;
            write!(file, "format {format}\ncluster {cluster:032x}\nserver {server}\nshards {shards}\n")
                .at(&new)?;
            files::publish(&file, &new, &path)?;
        }
    }
    Ok(lock)
}

fn check(path: &Path, text: &str, format: &str, expected: Identity) -> Result<(), DiskError> {
    let path = path.to_owned();
    let field = |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let identity = || {
        Some(Identity {
            cluster: u128::from_str_radix(field("cluster")?, 16).ok()?,
            server: ServerId(field("server")?.parse().ok()?),
            shards: field("shards")?.parse().ok()?,
        })
    };
    match (field("format"), identity()) {
        (Some(found), _) if found != format => {
            Err(DiskError::Version { path, found: found.to_owned(), expected: format.to_owned() })
        }
        (Some(_), Some(found)) if found == expected => Ok(()),
        (Some(_), Some(found)) => Err(DiskError::Foreign { path, found, expected }),
        _ => Err(DiskError::Unidentified(path)),
    }
}
