//! The file that says whose disk this is, so that a wrong `--data` is refused instead of believed.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

use deputy_proto::{Format, ServerId, UnknownFormat};

use super::error::{At, DiskError};
use super::files;
use super::identity::Identity;

/// Checks that `dir` is the disk of `expected`, or makes it so if it is nobody's. Returns a lock on it.
///
/// The disk is then marked with the newest format, so that no older build opens what this one goes on to write.
pub(super) fn claim(dir: &Path, expected: Identity) -> Result<File, DiskError> {
    files::create_dir(dir)?;
    let lock = File::open(dir).at(dir)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => return Err(DiskError::InUse(dir.to_owned())),
        outcome => outcome.map_err(io::Error::from).at(dir)?,
    }
    let path = dir.join("identity");
    let found = match fs::read(&path) {
        Ok(text) => Some(check(&path, &String::from_utf8_lossy(&text), expected)?),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error).at(&path),
        Err(_) if dir.join(super::log::DIR).exists() => return Err(DiskError::Unidentified(path)),
        Err(_) => None,
    };
    let format = Format::NEWEST;
    if found != Some(format) {
        let Identity { cluster, server, shards } = expected;
        let new = path.with_extension("new");
        let mut file = File::create(&new).at(&new)?;
        write!(file, "format {format}\ncluster {cluster:032x}\nserver {server}\nshards {shards}\n")
            .at(&new)?;
        files::publish(&file, &new, &path)?;
    }
    files::sync_path(&path)?;
    Ok(lock)
}

fn parse_format(text: &str) -> Result<Format, UnknownFormat> {
    match text {
        "6.6" => Ok(Format::V6),
        _ => text.parse::<u16>().map_err(|_| UnknownFormat(text.to_owned()))?.try_into(),
    }
}

fn check(path: &Path, text: &str, expected: Identity) -> Result<Format, DiskError> {
    let path = path.to_owned();
    let field = |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let identity = || {
        Some(Identity {
            cluster: u128::from_str_radix(field("cluster")?, 16).ok()?,
            server: ServerId(field("server")?.parse().ok()?),
            shards: field("shards")?.parse().ok()?,
        })
    };
    match (field("format").map(parse_format), identity()) {
        (Some(Err(unknown)), _) => Err(DiskError::Version { path, unknown }),
        (Some(Ok(format)), Some(found)) if found == expected => Ok(format),
        (Some(Ok(_)), Some(found)) => Err(DiskError::Foreign { path, found, expected }),
        _ => Err(DiskError::Unidentified(path)),
    }
}
