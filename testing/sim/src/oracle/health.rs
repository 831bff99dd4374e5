//! When each part of the cluster was in trouble, and so which waits and evictions have an excuse.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::network::ClientId;
use crate::time::{Time, millis, secs};

/// How often the world reports who is in trouble.
pub(crate) const PATROL: Duration = millis(250);
/// How long after a fault has ended all must work again: time for timeouts, back-off and elections.
const RECOVERY: Duration = secs(8);
/// How long after a fault of the servers, or of its own client, a reader's clock stays stopped.
const AFTERMATH: Duration = secs(2);
/// The same for the store, which takes only another try, and for a handover.
const SHORT_AFTERMATH: Duration = millis(500);
pub(crate) const RECALL_TIMEOUT: Duration = secs(5);
/// The most that one holder may cost a call.
pub(super) const LONGEST_TURN: Duration = millis(2500);

/// For each client, the stretches of time in which it had some kind of trouble.
#[derive(Default)]
struct Spells(BTreeMap<ClientId, Vec<Range<Time>>>);

impl Spells {
    fn note(&mut self, client: ClientId, new: Range<Time>) {
        let spells = self.0.entry(client).or_default();
        match spells.last_mut() {
            Some(spell) if spell.end >= new.start => spell.end = spell.end.max(new.end),
            _ => spells.push(new),
        }
    }

    fn of(&self, client: ClientId) -> &[Range<Time>] {
        self.0.get(&client).map_or(&[], Vec::as_slice)
    }

    fn last_end(&self, client: ClientId) -> Option<Time> {
        self.of(client).last().map(|spell| spell.end)
    }
}

#[derive(Default)]
pub(crate) struct Health {
    /// When a server, or the network between servers, was last in trouble.
    outage: Option<Time>,
    store_outage: Option<Time>,
    /// When some of the store's calls were last slow.
    slow_store: Option<Time>,
    /// When a leader was last asked to hand over.
    handover: Option<Time>,
    /// When each client was dead, paused, lagging, or cut off from some server.
    unwell: Spells,
    /// When each client was far away. That costs time, but it is no failure.
    distant: Spells,
    /// How far, in its latest spell.
    round_trips: BTreeMap<ClientId, Duration>,
    /// Until when each client was last both unwell and far away, and how far.
    both: BTreeMap<ClientId, (Time, Duration)>,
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

    pub(crate) fn note_slow_store(&mut self, now: Time) {
        self.slow_store = Some(now);
    }

    /// `client` is in trouble, and may be until the next patrol.
    pub(crate) fn note_unwell(&mut self, now: Time, client: ClientId) {
        self.unwell.note(client, now..now + PATROL);
        self.both.extend(self.round_trip(now, client).map(|round_trip| (client, (now + PATROL, round_trip))));
    }

    fn round_trip(&self, now: Time, client: ClientId) -> Option<Duration> {
        self.round_trips.get(&client).copied().filter(|_| self.distant.last_end(client) >= Some(now))
    }

    pub(crate) fn note_distant(&mut self, now: Time, client: ClientId, round_trip: Duration) {
        self.distant.note(client, now..now + PATROL + round_trip);
        self.round_trips.insert(client, round_trip);
    }

    /// How much of the time from `since` on `client` has spent in trouble. If it was far away too, that counts once: an
    /// answer that the trouble holds up is a round trip later still, and no shard can tell the sum from one longer silence.
    pub(crate) fn unwell_for(&self, client: ClientId, since: Time) -> Duration {
        let spells =
            self.unwell.of(client).iter().map(|spell| spell.end.saturating_sub(spell.start.max(since)));
        let round_trip = self.both.get(&client).filter(|(until, _)| *until > since).map(|both| both.1);
        spells.chain(round_trip).sum()
    }

    /// For how long `client` may hold up a call. One that failed a recall timeout ago is due no patience, and one that is
    /// only far away needs a few round trips.
    pub(crate) fn longest_turn(&self, now: Time, client: ClientId) -> Option<Duration> {
        match self.unwell.of(client).last().filter(|spell| now <= spell.end) {
            Some(spell) => (now <= spell.start + RECALL_TIMEOUT).then_some(LONGEST_TURN),
            None => self.round_trip(now, client).map(|round_trip| LONGEST_TURN.min(3 * round_trip + PATROL)),
        }
    }

    fn spells_since(&self, since: Time) -> usize {
        let spells = self.unwell.0.values().chain(self.distant.0.values()).flatten();
        spells.filter(|spell| spell.end + RECOVERY > since).count()
    }

    /// Whether nothing at all has been wrong from `since` on, nor shortly before.
    pub(crate) fn is_calm(&self, since: Time) -> bool {
        self.latest_outage().is_none_or(|outage| outage + RECOVERY <= since) && self.spells_since(since) == 0
    }

    fn latest_outage(&self) -> Option<Time> {
        self.outage.max(self.store_outage).max(self.slow_store).max(self.handover)
    }

    fn own_trouble(&self, client: ClientId) -> Option<Time> {
        self.unwell.last_end(client).max(self.distant.last_end(client))
    }

    /// Whether `client` and all that its call needs are well. No other client's state comes into it.
    pub(crate) fn is_serving(&self, now: Time, client: ClientId, needs_store: impl FnOnce() -> bool) -> bool {
        let is_over = |trouble: Option<Time>, aftermath| trouble.is_none_or(|at| at + aftermath <= now);
        is_over(self.outage.max(self.own_trouble(client)), AFTERMATH)
            && is_over(self.handover, SHORT_AFTERMATH)
            && (is_over(self.store_outage, SHORT_AFTERMATH) || !needs_store())
    }

    /// Whether `client` has had a lease for long enough to have heard every size that was announced without it.
    pub(crate) fn hears_announcements(&self, now: Time, client: ClientId) -> bool {
        self.is_serving(now, client, || false)
    }

    /// Whether `client` may still be waiting out a `holder` that has been unwell since its own trouble ended.
    pub(crate) fn may_await(&self, now: Time, client: ClientId, holder: ClientId) -> bool {
        self.own_trouble(client).is_some_and(|end| {
            self.unwell.last_end(holder) > Some(end) && now < end + RECALL_TIMEOUT + secs(1)
        })
    }

    /// When a change or a sync that `client` began at `began` must have ended, as things stand.
    ///
    /// Nothing is promised during an outage or to a client in trouble. After that, the call gets one recall
    /// timeout, and one more for each spell of trouble in which it may have had to wait out a client's lease.
    pub(crate) fn deadline(&self, client: ClientId, began: Time) -> Time {
        let trouble = self.own_trouble(client).max(self.latest_outage());
        let start = trouble.map_or(began, |trouble| began.max(trouble + RECOVERY));
        start + RECALL_TIMEOUT + (RECALL_TIMEOUT + secs(1)) * self.spells_since(start) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: ClientId = ClientId(0);

    #[test]
    fn distance_is_no_trouble_and_adds_to_trouble_only_once() {
        let mut health = Health::default();
        let counted = [false, true, true].into_iter().zip([0, 3, 6].map(secs)).map(|(is_unwell, now)| {
            health.note_distant(now, CLIENT, secs(1));
            if is_unwell {
                health.note_unwell(now, CLIENT);
            }
            health.unwell_for(CLIENT, Time::ZERO)
        });
        assert_eq!(Vec::from_iter(counted), [0, 1250, 1500].map(millis));
    }

    #[test]
    fn a_short_distance_explains_only_a_short_wait() {
        let turns = [200, 1500].map(|round_trip| {
            let mut health = Health::default();
            health.note_distant(Time::ZERO, CLIENT, millis(round_trip));
            health.longest_turn(Time::ZERO, CLIENT)
        });
        assert_eq!(turns, [Some(millis(850)), Some(LONGEST_TURN)]);
    }
}
