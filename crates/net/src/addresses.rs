//! Where servers are.
//!
//! A node starts from its own description of the cluster. When servers are added or removed, the new list
//! spreads as a [`Roster`]: from the operator to servers, between servers, and from servers to clients.
//! An address is only a hint, since TLS proves who answers there.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use deputy_proto::{ServerId, encode};
use serde::{Deserialize, Serialize};

use crate::credentials::Credentials;
use crate::role::Role;

/// Each server's `host:port`.
pub type Addresses = BTreeMap<ServerId, String>;

/// The cluster's servers. The greater roster wins, so that two of one generation also settle on one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Roster {
    /// It rises with each change of membership, and leaps with each override. Generation 0 is a node's own file, and never spreads.
    pub generation: u64,
    pub addresses: Addresses,
    /// The highest id that any server has had. Each newcomer gets a higher one, so no server past it has been removed.
    pub last_id: ServerId,
    /// A random number from the command that announced it, so that two commands never take one roster for their own.
    #[serde(default)]
    pub author: u64,
    /// The operator's, since a server that has been removed still has its key. Formats 6 and 7 have none.
    #[serde(default)]
    pub signature: Vec<u8>,
}

impl Roster {
    const GENERATIONS_PER_OVERRIDE: u64 = 1_000_000;

    /// The generation that follows this one if the shards have then had so many `overrides` in all.
    pub fn generation_after(&self, overrides: u64) -> u64 {
        let leaps = overrides.saturating_sub(self.generation / Self::GENERATIONS_PER_OVERRIDE).max(1);
        self.generation + leaps * Self::GENERATIONS_PER_OVERRIDE
    }

    #[must_use]
    pub fn signed(self, operator: &Credentials) -> Roster {
        Roster { signature: operator.sign(&self.statement()).into(), ..self }
    }

    /// `own` are any node's.
    pub fn is_an_operators(&self, own: &Credentials) -> bool {
        own.signer(&self.statement(), &self.signature) == Some(Role::Admin)
    }

    fn statement(&self) -> Vec<u8> {
        encode(&("roster", self.generation, &self.addresses, self.last_id, self.author))
    }

    /// Whether only overrides have come since `earlier`, and have changed no server.
    pub fn restates(&self, earlier: &Roster) -> bool {
        (&self.addresses, self.author) == (&earlier.addresses, earlier.author)
            && self.generation.abs_diff(earlier.generation).is_multiple_of(Self::GENERATIONS_PER_OVERRIDE)
    }
}

/// An address that `name` has. Blocks if it takes a name server.
///
/// IPv4 is preferred, so that a server and its clients choose alike among `localhost`'s two.
pub fn resolve(name: &str) -> io::Result<SocketAddr> {
    name.to_socket_addrs()?
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| io::Error::other("the name has no address"))
}

/// A `host:port` for an event loop, which must not wait for a name server.
pub struct Location {
    pub name: String,
    known: Arc<Mutex<Option<SocketAddr>>>,
    lookup: Option<JoinHandle<()>>,
}

impl Location {
    pub fn new(name: String) -> Location {
        let known = Arc::new(Mutex::new(name.parse().ok()));
        let mut location = Location { name, known, lookup: None };
        location.refresh();
        location
    }

    pub fn address(&self) -> Option<SocketAddr> {
        *self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Looks the name up again in the background, unless that is under way or needless.
    pub fn refresh(&mut self) {
        if self.name.parse::<SocketAddr>().is_ok() || self.lookup.as_ref().is_some_and(|t| !t.is_finished()) {
            return;
        }
        let (name, known) = (self.name.clone(), self.known.clone());
        let lookup = move || {
            if let Ok(address) = resolve(&name) {
                *known.lock().unwrap_or_else(PoisonError::into_inner) = Some(address);
            }
            // However many connections fail meanwhile, ask at most once in this long.
            thread::sleep(crate::heartbeat::TICK_INTERVAL);
        };
        self.lookup = thread::Builder::new().name("resolve".into()).spawn(lookup).ok();
    }
}
