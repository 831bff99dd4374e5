//! Where each secret lies in the directory of credentials. A machine needs only its own node's.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use deputy_proto::ServerId;
use serde::{Deserialize, Serialize};

use crate::file::{Problem, replace};
use crate::{Cluster, Error};

/// What lets a node into an S3 store.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreKeys {
    pub access_key_id: String,
    pub secret_access_key: String,
    /// Temporary keys have one.
    pub session_token: Option<String>,
}

impl StoreKeys {
    /// `None` if there is no such file: the keys then come from the usual `AWS_*` variables.
    pub fn read(path: &Path) -> Result<Option<StoreKeys>, Error> {
        let keys = match fs::read_to_string(path) {
            Ok(text) => toml::from_str(&text).map(Some).map_err(|_| Problem::StoreKeys),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error.into()),
        };
        keys.map_err(|problem| Error::new(path, problem))
    }
}

impl Cluster {
    /// [`Cluster::credentials`], as a path that can be opened.
    pub fn credentials_dir(&self) -> PathBuf {
        self.base.join(&self.credentials)
    }

    /// The key that signs all other credentials. No node needs it.
    pub fn authority_file(&self) -> PathBuf {
        self.credentials_dir().join("authority.pem")
    }

    pub fn admin_credentials(&self) -> PathBuf {
        self.credentials_dir().join("admin.pem")
    }

    pub fn server_credentials(&self, id: ServerId) -> PathBuf {
        self.credentials_dir().join(format!("server-{id}.pem"))
    }

    /// What a mount uses unless it is told otherwise.
    pub fn client_credentials(&self) -> PathBuf {
        self.credentials_dir().join("client.pem")
    }

    pub fn store_keys_file(&self) -> PathBuf {
        self.credentials_dir().join("store.toml")
    }

    /// Private authorities that may have signed an S3 service's certificate.
    pub fn store_authority_file(&self) -> PathBuf {
        self.credentials_dir().join("store-ca.pem")
    }

    pub fn save_store_keys(&self, keys: &StoreKeys) -> Result<(), Error> {
        let path = self.store_keys_file();
        replace(&path, keys, 0o600).map_err(|problem| Error::new(&path, problem))
    }
}
