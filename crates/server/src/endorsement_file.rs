//! A disk's memory that the old shared packs have their endorsements. A client could delete any such sign in the store.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use deputy_store::{Stage, Store};

const FILE_NAME: &str = "endorsed";
/// It is written in place, so both have one length.
const REQUIRED: &[u8] = b"required\n";
const RENEWING: &[u8] = b"renewing\n";

/// Tells the `store`. One that can't be read is as good as one that requires them.
pub(crate) fn load(disk: &Path, store: &Store) {
    let path = disk.join(FILE_NAME);
    if path.try_exists().unwrap_or(true) {
        store.require_endorsements();
        if fs::read(path).is_ok_and(|it| it == RENEWING) {
            store.renew_endorsements();
        }
    }
}

/// Does nothing if `stage` is what was last `saved`.
pub(crate) fn save(disk: &Path, stage: Stage, saved: &mut Stage) -> io::Result<()> {
    if stage != *saved {
        let file = File::options().write(true).create(true).truncate(false).open(disk.join(FILE_NAME))?;
        file.write_all_at(if stage == Stage::Renewing { RENEWING } else { REQUIRED }, 0)?;
        file.sync_all().and_then(|()| File::open(disk)?.sync_all())?;
        *saved = stage;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use deputy_cluster::Cluster;

    use super::*;

    #[test]
    fn endorsements_are_required_unless_the_file_is_known_to_be_missing() {
        let disk = tempfile::tempdir().unwrap();
        let store = Store::open(&Cluster::new(disk.path().to_owned(), Vec::new())).unwrap();
        load(disk.path(), &store);
        assert!(store.endorsement_stage() == Stage::Open);
        std::os::unix::fs::symlink(FILE_NAME, disk.path().join(FILE_NAME)).unwrap();
        load(disk.path(), &store);
        assert!(store.endorsement_stage() == Stage::Required);
    }
}
