//! Which servers a client dials.
//!
//! Those of the greatest roster that it has heard. But that may be behind, if the client was away while all were
//! replaced, or ahead, if their disks have been restored since. So a client that finds no leader tries the servers in its own
//! file too, and takes the roster of the leader that welcomes it, whatever its generation.

use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use deputy_proto::ServerId;

use crate::addresses::Location;
use crate::{Addresses, Roster};

/// Longer than an election, which should not have to wait for dials to servers that have long been removed.
const LONG_SEARCH: Duration = Duration::from_secs(4);
/// Misses that are further apart belong to different searches.
const LONG_PAUSE: Duration = Duration::from_secs(15);

/// The methods that return a `bool` say whether there is another set of servers now.
pub(super) struct Servers {
    pub(super) locations: BTreeMap<ServerId, Location>,
    roster: Roster,
    /// What the node's own file lists, and what it lists whenever that has changed.
    listed: Addresses,
    pub(super) listings: Option<Receiver<Addresses>>,
    /// The first and the latest miss since a leader was last found.
    search: Option<(Instant, Instant)>,
}

impl Servers {
    pub(super) fn new(listed: Addresses) -> Servers {
        let (locations, roster) = Default::default();
        let mut servers = Servers { locations, roster, listed, listings: None, search: None };
        servers.add_listed();
        servers
    }

    pub(super) fn on_roster(&mut self, roster: &Roster) -> bool {
        *roster > self.roster && self.adopt(roster)
    }

    /// `roster` is the last that this leader has sent. It sends none if its servers have never changed.
    pub(super) fn on_welcome(&mut self, roster: &Roster) -> bool {
        self.search = None;
        if roster.generation > 0 {
            return self.adopt(roster);
        }
        std::mem::take(&mut self.roster).generation > 0 && self.add_listed()
    }

    /// A connection has failed, or has led to a server that does not lead.
    pub(super) fn on_miss(&mut self, now: Instant) -> bool {
        let first = self.search.filter(|&(_, latest)| now < latest + LONG_PAUSE).map_or(now, |it| it.0);
        self.search = Some((first, now));
        now >= first + LONG_SEARCH && self.add_listed()
    }

    fn add_listed(&mut self) -> bool {
        self.read_listings();
        let known = self.locations.iter().map(|(&server, it)| (server, it.name.clone()));
        self.set(known.chain(self.listed.clone()).collect())
    }

    fn adopt(&mut self, roster: &Roster) -> bool {
        self.roster = roster.clone();
        self.read_listings();
        self.set(roster.addresses.clone())
    }

    fn read_listings(&mut self) {
        if let Some(listed) = self.listings.as_ref().and_then(|it| it.try_iter().last()) {
            self.listed = listed;
        }
    }

    fn set(&mut self, addresses: Addresses) -> bool {
        let has_changed = !self.locations.keys().eq(addresses.keys());
        self.locations.retain(|server, _| addresses.contains_key(server));
        for (server, name) in &addresses {
            // This machine may reach a server by another route than servers do.
            let name = self.listed.get(server).unwrap_or(name);
            if self.locations.get(server).is_none_or(|it| it.name != *name) {
                self.locations.insert(*server, Location::new(name.clone()));
            }
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(generation: u64, ids: [u32; 3]) -> Roster {
        let addresses = ids.map(|id| (ServerId(id), format!("127.0.0.1:{id}"))).into();
        Roster { generation, addresses, last_id: ServerId(ids[2]), ..Roster::default() }
    }

    fn ids(servers: &Servers) -> Vec<u32> {
        servers.locations.keys().map(|id| id.0).collect()
    }

    #[test]
    fn removed_servers_are_tried_only_in_a_long_search_and_until_a_leader_says_otherwise() {
        let (mut servers, start) = (Servers::new(roster(0, [0, 1, 2]).addresses), Instant::now());
        let newest = roster(4, [0, 3, 4]);
        assert!(servers.on_roster(&newest));
        let later = start + LONG_PAUSE;
        assert!([start, later, later + LONG_SEARCH / 2].into_iter().all(|now| !servers.on_miss(now)));
        assert!(servers.on_miss(later + LONG_SEARCH));
        // A server that was removed long ago, and still runs.
        assert!(!servers.on_roster(&roster(2, [0, 1, 3])));
        assert_eq!(ids(&servers), [0, 1, 2, 3, 4]);
        assert!(servers.on_welcome(&newest));
        assert_eq!(ids(&servers), [0, 3, 4]);
    }

    #[test]
    fn after_a_restore_the_rosters_of_the_new_history_are_followed() {
        for restored in [Roster::default(), roster(1, [0, 1, 2])] {
            let mut servers = Servers::new(roster(0, [0, 1, 2]).addresses);
            servers.on_roster(&roster(4, [0, 3, 4]));
            assert!(servers.on_welcome(&restored) && ids(&servers).starts_with(&[0, 1, 2]));
            assert!(servers.on_roster(&roster(2, [0, 1, 5])));
            assert_eq!(ids(&servers), [0, 1, 5]);
        }
    }
}
