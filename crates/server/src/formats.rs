//! The format that this server requires of its callers, and the versions of the clients that are connected.
//!
//! Its disk has that format too. It rises at the operator's word, before any shard's does. A server that was not there to
//! hear that, or has lost its disk since, follows its replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use deputy_admin::{Declined, Versions};
use deputy_net::Version;
use deputy_proto::{Format, Refusal};
use deputy_replica_host::Handle;
use deputy_shard::Shard;
use slab::Slab;
use tracing::{debug, info};

pub(crate) struct Formats {
    data: PathBuf,
    /// The disk's.
    marked: Mutex<Format>,
    /// The number of a format that this build knows.
    required: AtomicU16,
    /// Each with its label, or until it has given one its address.
    clients: Mutex<Slab<(Version, String)>>,
}

/// Counts as a connected client until it is dropped.
pub(crate) struct Registration {
    formats: Arc<Formats>,
    slot: usize,
    format: u16,
}

impl Formats {
    pub(crate) fn new(data: PathBuf, marked: Format) -> Arc<Formats> {
        Arc::new(Formats {
            data,
            marked: marked.into(),
            required: marked.number().into(),
            clients: Mutex::default(),
        })
    }

    pub(crate) fn marked(&self) -> Format {
        *self.marked.lock().unwrap()
    }

    /// Refuses a caller whose newest format is too old.
    pub(crate) fn check(&self, theirs: u16) -> Result<(), Refusal> {
        let ours = self.required.load(Relaxed);
        if theirs < ours { Err(Refusal::Version { theirs, ours }) } else { Ok(()) }
    }

    pub(crate) fn register(
        self: &Arc<Formats>,
        version: Version,
        address: Option<SocketAddr>,
    ) -> Result<Registration, Refusal> {
        let (mut clients, format) = (self.clients.lock().unwrap(), version.format);
        self.check(format)?;
        let slot = clients.insert((version, address.map(|it| format!("at {}", it.ip())).unwrap_or_default()));
        Ok(Registration { formats: self.clone(), slot, format })
    }

    pub(crate) fn versions(&self) -> Versions {
        let mut clients = BTreeMap::<_, BTreeSet<_>>::new();
        for (_, (version, label)) in self.clients.lock().unwrap().iter() {
            clients.entry(version.clone()).or_default().insert(label.clone());
        }
        Versions { own: Version::ours(), required: self.marked().number(), clients }
    }

    pub(crate) fn require(&self, number: u16) -> Result<(), Declined> {
        known(number)?;
        let clients = self.clients.lock().unwrap();
        if let Some((_, (version, label))) = clients.iter().find(|(_, (version, _))| version.format < number)
        {
            return Err(Declined::Failed(format!("client {} runs {version}", label.escape_debug())));
        }
        self.required.fetch_max(number, Relaxed);
        drop(clients);
        self.mark_disk()
    }

    /// The format of this `number`, if a shard may be brought to it.
    pub(crate) fn allow(&self, number: u16) -> Result<Format, Declined> {
        if number > self.marked().number() {
            return Err(Declined::Failed(format!("it does not require format {number} yet")));
        }
        known(number)
    }

    /// Call it now and then, from a thread that may wait for the disk.
    pub(crate) fn follow<'a>(self: &Arc<Formats>, shards: impl Iterator<Item = &'a Handle<Shard>>) {
        for shard in shards.filter(|_| self.required.load(Relaxed) < Format::NEWEST.number()) {
            let formats = self.clone();
            shard.with_at_leisure(move |it| {
                _ = formats.required.fetch_max(it.machine().format().number(), Relaxed)
            });
        }
        if let Err(error) = self.mark_disk() {
            debug!(%error, "the disk will be marked with its format when it can be");
        }
    }

    fn mark_disk(&self) -> Result<(), Declined> {
        let (mut marked, format) = (self.marked.lock().unwrap(), known(self.required.load(Relaxed))?);
        if *marked < format {
            deputy_replica_host::mark_format(&self.data, format)
                .map_err(|it| Declined::Failed(it.to_string()))?;
            info!(%format, "builds that lack this format are refused from now on");
            *marked = format;
        }
        Ok(())
    }
}

fn known(number: u16) -> Result<Format, Declined> {
    Format::try_from(number).map_err(|unknown| Declined::Failed(format!("it was asked for {unknown}")))
}

impl Registration {
    pub(crate) fn set_label(&self, label: &str) {
        let label = &label[..label.floor_char_boundary(deputy_proto::MAX_LABEL_BYTES)];
        label.clone_into(&mut self.formats.clients.lock().unwrap()[self.slot].1);
    }

    /// The number of the client's newest.
    pub(crate) fn format(&self) -> u16 {
        self.format
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.formats.clients.lock().unwrap().remove(self.slot);
    }
}
