//! The operator's list of revoked certificates, among the credentials. It outlasts a restore of the disks and the store.
//!
//! It is a directory with an empty file for each name, so that to copy an older list over it takes nothing away.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use deputy_proto::{CertificateName, Principal};

use crate::{Cluster, Error};

#[derive(Clone)]
pub struct RevocationList(PathBuf);

impl Cluster {
    pub fn revocation_list(&self) -> RevocationList {
        RevocationList(self.credentials_dir().join("revoked"))
    }
}

impl RevocationList {
    /// A missing list is empty. An entry that no certificate could be named for is passed over.
    pub fn read(&self) -> Result<BTreeSet<Principal>, Error> {
        let entries = match fs::read_dir(&self.0).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            entries => entries.map_err(|error| Error::new(&self.0, error.into()))?,
        };
        let names = entries.iter().filter_map(|it| it.file_name().to_str()?.parse::<CertificateName>().ok());
        Ok(names.map(|it| it.principal()).collect())
    }

    /// It is durable when this returns.
    pub fn add(&self, name: &CertificateName) -> Result<(), Error> {
        let entry = self.0.join(name.to_string());
        let add = || {
            fs::create_dir_all(&self.0)?;
            File::create(&entry)?;
            entry.ancestors().take(3).try_for_each(|it| File::open(it)?.sync_all())
        };
        add().map_err(|error| Error::new(&entry, error.into()))
    }
}
