//! The file that says whose disk this is, so that a wrong `--data` is refused instead of believed.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

use deputy_proto::{Format, ServerId, UnknownFormat};

use super::error::{At, DiskError};
use super::files;
use super::identity::Identity;

const FILE: &str = "identity";

/// Checks that `dir` is the disk of `expected`, or makes it so if it is nobody's. Returns a lock on it.
///
/// A blank disk gets the format `if_blank`. Any other keeps its own if this build writes that, so the build before still opens it.
pub(super) fn claim(dir: &Path, expected: Identity, if_blank: Format) -> Result<File, DiskError> {
    files::create_dir(dir)?;
    let lock = File::open(dir).at(dir)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => return Err(DiskError::InUse(dir.to_owned())),
        outcome => outcome.map_err(io::Error::from).at(dir)?,
    }
    let path = dir.join(FILE);
    let found = match fs::read(&path) {
        Ok(text) => Some(check(&path, &String::from_utf8_lossy(&text), expected)?),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error).at(&path),
        Err(_) if dir.join(super::log::DIR).exists() => return Err(DiskError::Unidentified(path)),
        Err(_) => None,
    };
    let format = found.unwrap_or(if_blank).max(Format::OLDEST_WRITTEN);
    if found != Some(format) {
        let Identity { cluster, server, shards } = expected;
        write(&path, format, &format!("cluster {cluster:032x}\nserver {server}\nshards {shards}\n"))?;
    }
    files::sync_path(&path)?;
    Ok(lock)
}

pub(super) fn marked_format(dir: &Path, expected: Identity) -> Option<Format> {
    let path = dir.join(FILE);
    check(&path, &fs::read_to_string(&path).ok()?, expected).ok()
}

/// Marks the disk in `dir`, which this process has open, so that builds which lack `format` refuse it.
pub fn mark_format(dir: &Path, format: Format) -> Result<(), DiskError> {
    let path = dir.join(FILE);
    let text = fs::read_to_string(&path).at(&path)?;
    write(
        &path,
        format,
        &String::from_iter(text.split_inclusive('\n').filter(|it| !it.starts_with("format "))),
    )
}

fn write(path: &Path, format: Format, rest: &str) -> Result<(), DiskError> {
    let new = path.with_extension("new");
    let mut file = File::create(&new).at(&new)?;
    write!(file, "format {format}\n{rest}").at(&new)?;
    files::publish(&file, &new, path)
}

fn parse_format(text: &str) -> Result<Format, UnknownFormat> {
    match text {
        "6.6" => Ok(Format::V6),
        _ => {
            let number = text.parse::<u16>().ok().filter(|&it| it <= Format::NEWEST.number());
            number.ok_or_else(|| UnknownFormat(text.to_owned()))?.try_into()
        }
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
