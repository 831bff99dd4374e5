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
/// The same for the store, which takes only another try, and for a handover.
const SHORT_AFTERMATH: Duration = millis(500);
pub(crate) const RECALL_TIMEOUT: Duration = secs(5);

#[derive(Default)]
pub(crate) struct Health {
    /// When a server, or the network between servers, was last in trouble.
    outage: Option<Time>,
    store_outage: Option<Time>,
    /// When a leader was last asked to hand over.
    handover: Option<Time>,
    /// When each client was dead, paused, lagging, or cut off from some server.
    spells: BTreeMap<ClientId, Vec<Range<Time>>>,
}

impl Health {
    pub(crate) fn note_outage(&mut self, now: Time) {
        self.outage = Some(now);
    }

    pub(crate) fn note_store_outage(&mut self, now: Time) {
        self.store_outage = Some(now);
    }

    pub(crate) fn note_handover(&mut self, now: Time) {
        self.handover = Some(now);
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
        self.latest_outage().is_none_or(|outage| outage + AFTERMATH <= since)
            && self.spells_since(since).next().is_none()
    }

    fn latest_outage(&self) -> Option<Time> {
        self.outage.max(self.store_outage).max(self.handover)
    }

    fn last_unwell(&self, client: ClientId) -> Option<Time> {
        self.spells.get(&client).and_then(|spells| spells.last()).map(|spell| spell.end)
    }

    /// Whether `client` and all that its call needs are well. No other client's state comes into it.
    pub(crate) fn is_serving(&self, now: Time, client: ClientId, needs_store: impl FnOnce() -> bool) -> bool {
        let is_over = |trouble: Option<Time>, aftermath| trouble.is_none_or(|at| at + aftermath <= now);
        is_over(self.outage.max(self.last_unwell(client)), AFTERMATH)
            && is_over(self.handover, SHORT_AFTERMATH)
            && (is_over(self.store_outage, SHORT_AFTERMATH) || !needs_store())
    }

    /// When a change or a sync that `client` began at `began` must have ended, as things stand.
    ///
    /// Nothing is promised during an outage or to a client in trouble. After that, the call gets one recall
    /// timeout, and one more for each spell of trouble in which it may have had to wait out a client's lease.
    pub(crate) fn deadline(&self, client: ClientId, began: Time) -> Time {
        let trouble = self.last_unwell(client).max(self.latest_outage());
        let start = trouble.map_or(began, |trouble| began.max(trouble + AFTERMATH));
        start + RECALL_TIMEOUT + (RECALL_TIMEOUT + secs(1)) * self.spells_since(start).count() as u32
    }
}
