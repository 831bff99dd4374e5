//! When each part of the cluster was in trouble, and so which waits and evictions have an excuse.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::network::ClientId;
use crate::time::{Time, millis, secs};

/// How often the world reports who is in trouble.
pub(crate) const PATROL: Duration = millis(250);
/// How long after a fault has ended it still excuses waiting: for timeouts, back-off and elections.
const AFTERMATH: Duration = secs(8);
pub(crate) const RECALL_TIMEOUT: Duration = secs(5);

#[derive(Default)]
pub(crate) struct Health {
    /// When a server, the network between servers, or the store was last in trouble.
    outage: Option<Time>,
    /// When each client was dead, paused, lagging, or cut off from some server.
    spells: BTreeMap<ClientId, Vec<Range<Time>>>,
}

impl Health {
    pub(crate) fn note_outage(&mut self, now: Time) {
        self.outage = Some(now);
    }

    /// `client` is in trouble, and may be until the next patrol.
    pub(crate) fn note_unwell(&mut self, now: Time, client: ClientId) {
        let spells = self.spells.entry(client).or_default();
        match spells.last_mut() {
            Some(spell) if spell.end >= now => spell.end = now + PATROL,
            _ => spells.push(now..now + PATROL),
        }
    }

    /// How much of the time from `since` on `client` has spent in trouble.
    pub(crate) fn unwell_for(&self, client: ClientId, since: Time) -> Duration {
        let spells = self.spells.get(&client).into_iter().flatten();
        spells.map(|spell| spell.end.saturating_sub(spell.start.max(since))).sum()
    }

    fn spells_since(&self, since: Time) -> impl Iterator<Item = (ClientId, &Range<Time>)> {
        let spells = self.spells.iter().flat_map(|(id, spells)| spells.iter().map(|spell| (*id, spell)));
        spells.filter(move |(_, spell)| spell.end + AFTERMATH > since)
    }

    /// Whether nothing at all has been wrong from `since` on, nor shortly before.
    pub(crate) fn is_calm(&self, since: Time) -> bool {
        self.outage.is_none_or(|outage| outage + AFTERMATH <= since)
            && self.spells_since(since).next().is_none()
    }

    /// When a call that `client` began at `began` must have ended, as things stand.
    ///
    /// Nothing is promised during an outage or to a client in trouble. After that, a call gets one recall
    /// timeout, and one more for each session of a client in trouble that it may have had to wait out.
    pub(crate) fn deadline(&self, client: ClientId, began: Time, shards: u16) -> Time {
        let own = self.spells.get(&client).and_then(|spells| spells.last()).map(|spell| spell.end);
        let start = own.max(self.outage).map_or(began, |trouble| began.max(trouble + AFTERMATH));
        let obstacles = self.spells_since(start).count() as u32 * u32::from(shards);
        start + RECALL_TIMEOUT + (RECALL_TIMEOUT + secs(1)) * obstacles
    }
}
