//! The stamps on a server's disk. Nothing else shows which history that is from, so it has them twice.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use deputy_history::stamps::{OnDisk, Stored};
use deputy_proto::{decode_next, encode, stable_hash};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

/// The first goes wherever the log does.
const NAMES: [&str; 2] = ["log/stamp", "stamp"];
/// One sector. If a file grew, a power cut could leave it with its new bytes and its old size.
const FILE_BYTES: usize = 512;

/// Gives a disk that holds nothing yet its empty stamps.
pub(crate) fn begin(disk: &Path) {
    if !NAMES.iter().any(|name| disk.join(name).try_exists().unwrap_or(true)) {
        // Otherwise it has to show that it holds nothing.
        _ = save(disk, &Stored::default(), true);
    }
}

/// A disk that is blank, or of format 6 or 7, has none. They are damaged if there is a copy, but no sound one.
pub(crate) fn load(disk: &Path) -> OnDisk {
    let mut outcome = OnDisk::Missing;
    for path in NAMES.map(|name| disk.join(name)) {
        match fs::read(&path).and_then(|bytes| parse(&bytes).ok_or(io::ErrorKind::InvalidData.into())) {
            Ok(stored) => return OnDisk::Sound(stored),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => {
                warn!(?path, %error, "a copy of the stamp is damaged");
                outcome = OnDisk::Damaged;
            }
        }
    }
    outcome
}

/// Earlier builds of format 8 borrowed none.
fn parse(bytes: &[u8]) -> Option<Stored> {
    checked(bytes).or_else(|| Some((checked(bytes)?, Vec::new())))
}

fn checked<T: Serialize + DeserializeOwned>(mut bytes: &[u8]) -> Option<T> {
    let (value, sum) = decode_next::<(T, u64)>(&mut bytes).ok()?;
    (sum == stable_hash(&encode(&value))).then_some(value)
}

/// Unless it writes them `anew`, it syncs nothing: an older stamp is still true.
pub(super) fn save(disk: &Path, stored: &Stored, anew: bool) -> io::Result<()> {
    let mut bytes = encode(&(stored, stable_hash(&encode(stored))));
    bytes.resize(FILE_BYTES.max(bytes.len()), 0);
    let write = |name| {
        let path = disk.join(name);
        let in_place = || File::options().write(true).open(&path)?.write_all_at(&bytes, 0);
        // A full disk may have no room for a new file.
        if anew { replace(&path, &bytes).inspect_err(|_| _ = in_place()) } else { in_place() }
    };
    NAMES.map(write).into_iter().collect()
}

/// A crash leaves the old file or the new one.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let new = path.with_extension("new");
    let file = File::create(&new)?;
    file.write_all_at(bytes, 0)?;
    file.sync_all()?;
    fs::rename(new, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use deputy_proto::Stamp;

    use super::*;

    #[test]
    fn stamps_outlast_a_power_cut_that_keeps_the_size_that_was_last_synced() {
        let disk = tempfile::tempdir().unwrap();
        let (disk, longest) = (disk.path(), Stamp::Spent(u64::MAX));
        fs::create_dir(disk.join("log")).unwrap();
        save(disk, &Stored::default(), true).unwrap();
        let synced = fs::metadata(disk.join(NAMES[0])).unwrap().len();
        let stored = (Some(longest), vec![longest; 3 * deputy_history::stamps::MAX_BORROWED]);
        save(disk, &stored, false).unwrap();
        for name in NAMES {
            File::options().write(true).open(disk.join(name)).unwrap().set_len(synced).unwrap();
        }
        assert_eq!(load(disk), OnDisk::Sound(stored));
    }

    #[test]
    fn the_files_of_earlier_builds_are_read() {
        let [own, loan] = [1, 2].map(Stamp::Spent);
        fn file(value: impl Serialize) -> Vec<u8> {
            encode(&(&value, stable_hash(&encode(&value))))
        }
        assert_eq!(parse(&file(Some(own))), Some((Some(own), vec![])));
        assert_eq!(parse(&file([Some(own), None])), Some((Some(own), vec![])));
        assert_eq!(parse(&file([None, Some(loan)])), Some((None, vec![loan])));
    }
}
