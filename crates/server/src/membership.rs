//! Which servers there are, as far as this one knows.
//!
//! That is what `cluster.toml` says until a roster arrives, and from then on the newest roster, which is kept
//! on the server's disk. It decides only whom to talk to: who votes in a shard is in that shard's log.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, RwLock};

use anyhow::Context;
use deputy_net::{Addresses, Roster};
use deputy_proto::ServerId;
use tempfile::NamedTempFile;
use tracing::{info, warn};

const FILE_NAME: &str = "roster.json";

pub(crate) struct Membership {
    own: ServerId,
    directory: PathBuf,
    configured: Addresses,
    roster: RwLock<Roster>,
    /// Held through a whole change, so that readers never wait for the disk.
    changing: Mutex<()>,
}

impl Membership {
    pub(crate) fn load(directory: &Path, own: ServerId, configured: Addresses) -> anyhow::Result<Membership> {
        let path = directory.join(FILE_NAME);
        let stored = match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes)
                .inspect_err(
                    |error| warn!(?path, %error, "ignoring a damaged roster: others will send theirs"),
                )
                .ok(),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
        };
        let roster = stored.unwrap_or_else(|| Roster { generation: 0, addresses: configured.clone() }).into();
        Ok(Membership { own, directory: directory.to_owned(), configured, roster, changing: Mutex::new(()) })
    }

    pub(crate) fn roster(&self) -> Roster {
        self.roster.read().unwrap().clone()
    }

    /// A server that has been replaced still has its certificate, but is no peer.
    pub(crate) fn is_peer(&self, server: ServerId) -> bool {
        server != self.own && self.roster.read().unwrap().addresses.contains_key(&server)
    }

    /// Where to dial the others. This machine's own file knows best how it reaches those that it lists.
    pub(crate) fn peer_addresses(&self) -> Addresses {
        let others = self.roster().addresses.into_iter().filter(|&(server, _)| server != self.own);
        others
            .map(|(server, address)| (server, self.configured.get(&server).cloned().unwrap_or(address)))
            .collect()
    }

    /// If `roster` is news: saves it, then calls `apply`.
    pub(crate) fn adopt(&self, roster: Roster, apply: impl FnOnce(&Roster)) -> anyhow::Result<()> {
        let _changing = self.changing.lock().unwrap();
        if roster.generation == 0 || roster <= self.roster() {
            return Ok(());
        }
        self.save(&roster)
            .with_context(|| format!("cannot save the roster in {}", self.directory.display()))?;
        info!(generation = roster.generation, servers = ?roster.addresses, "the cluster's servers have changed");
        *self.roster.write().unwrap() = roster.clone();
        apply(&roster);
        Ok(())
    }

    fn save(&self, roster: &Roster) -> anyhow::Result<()> {
        let mut file = NamedTempFile::new_in(&self.directory)?;
        file.write_all(&serde_json::to_vec_pretty(roster)?)?;
        file.as_file().sync_all()?;
        file.persist(self.directory.join(FILE_NAME))?;
        Ok(fs::File::open(&self.directory)?.sync_all()?)
    }
}
