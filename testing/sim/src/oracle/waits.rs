//! How long calls may wait.
//!
//! A reader gets one recall timeout in all. That clock stops only while the servers, the reader's own client or a
//! store that the reader really needs are in trouble. No failure of another client and no new leader restarts it.
//!
//! So does a wait for a lock, from when every holder has let go of it or is down.

use std::time::Duration;

use deputy_client::{Call, CallId};
use deputy_proto::{Ino, Mode, NameRange, SessionId, Span};
use deputy_shard::Shard;

use super::health::{PATROL, RECALL_TIMEOUT};
use super::tree::Op;
use super::turns::{OpenMiss, Turns};
use super::{Oracle, Pending, broken};
use crate::network::ClientId;
use crate::time::{Time, millis, secs};

/// For clocks that run slow, and the round trips before and after the wait.
const MARGIN: Duration = secs(1);
const LONGEST_ANNOUNCEMENT: Duration = millis(2200);

fn is_read(call: &Call) -> bool {
    use Call::*;
    matches!(call, Lookup { .. } | GetAttr { .. } | ReadLink { .. } | List { .. } | Open { .. } | Read { .. })
        || matches!(call, GetXattrs { .. })
}

impl Oracle {
    /// To be called at each patrol. A client that is dead, paused or cut off from all servers is not `is_up`.
    pub(crate) fn check_waits(&mut self, now: Time, leaders: &[&Shard], is_up: impl Fn(ClientId) -> bool) {
        for id in Vec::from_iter(self.calls.keys().copied()) {
            let mut turns = std::mem::take(&mut self.calls.get_mut(&id).expect("just listed").turns);
            let Pending { client, op, began, .. } = &self.calls[&id];
            let waits_for_a_lock = matches!(op.call, Call::Lock { wait: true, .. });
            let is_charged = (is_read(&op.call) || waits_for_a_lock)
                && self.health.is_serving(now, *client, || waits_for_a_lock || self.needs_store(op));
            if is_charged {
                let holders =
                    self.recalled_holders(op, leaders).into_iter().filter(|holder| holder != client);
                let holders =
                    holders.filter_map(|holder| Some((holder, self.health.longest_turn(now, holder)?)));
                turns.charge(PATROL.min(now - *began), &holders.collect());
            }
            if let (Call::Lock { lock, .. }, Some(ino)) = (&op.call, op.open)
                && self.locks.is_in_use((*client, ino, lock), &is_up)
            {
                turns = Turns::default();
            }
            let is_late = turns.waited() > RECALL_TIMEOUT + MARGIN;
            if let Some(holders) = turns.three_in_turn().filter(|_| is_late) {
                let call = format!("{client:?} {:?}", op.call);
                self.open_misses.insert(id, OpenMiss { call, waited: turns.waited(), holders });
            } else if is_late
                || !waits_for_a_lock
                    && now
                        > self.health.deadline(*client, *began)
                            + self.time_to_announce(id)
                            + self.time_of_notice(&self.calls[&id])
            {
                broken!(Progress, "{client:?} has waited since {began:?} for {op:?}");
            }
            self.calls.entry(id).and_modify(|pending| pending.turns = turns);
        }
        self.locks.end_patrol();
        let gone = Vec::from_iter(
            self.accounts
                .iter()
                .filter(|(_, it)| it.has_crashed)
                .map(|(&it, _)| it)
                .filter(|&it| !self.has_session(it)),
        );
        // What was done under a lock is saved before that passes on.
        let is_held_up = |client| {
            !self.health.is_serving(now, client, || false)
                || !self.health.is_calm(Time::ZERO)
                    && self.history.unsaved.iter().any(|change| change.client == client)
        };
        self.locks.date_releases(now, is_held_up, |client| gone.contains(&client));
    }

    /// A mount's call that has changed a size may then wait out a kernel that a starved thread holds up.
    fn time_to_announce(&self, id: CallId) -> Duration {
        let changed = self.calls[&id].recorded.and_then(|(_, ino)| ino);
        let announces =
            self.system_calls.has_made(id) && changed.is_some_and(|ino| self.sizes.is_changed_by(id, ino));
        if announces { LONGEST_ANNOUNCEMENT } else { Duration::ZERO }
    }

    /// The clients that hold a right which `read` needs, and have been asked for something.
    fn recalled_holders(&self, read: &Op, leaders: &[&Shard]) -> Vec<ClientId> {
        let name = read.places().first().map(|place| Span::Names(NameRange::only(&place.name)));
        let own = read.inos().into_iter().map(|ino| (ino, name.clone().unwrap_or(Span::Whole)));
        let needs = Vec::from_iter(own.chain(self.named(read).into_iter().map(|ino| (ino, Span::Whole))));
        let writes = matches!(read.call, Call::Open { mode, .. } if mode.writes);
        let mut clients = Vec::new();
        for leader in leaders.iter().filter(|leader| leader.status().open_recalls > 0) {
            let is_in_way = |session: SessionId, (ino, needed): &(Ino, Span)| {
                let conflicts = |mode, held: &Span| (writes || mode == Mode::Write) && held.overlaps(needed);
                leader.holders(*ino).iter().any(|(it, mode, held)| *it == session && conflicts(*mode, held))
            };
            let recalled = leader.sessions().into_iter().filter(|session| session.recalled_for.is_some());
            for session in recalled.filter(|session| needs.iter().any(|need| is_in_way(session.id, need))) {
                clients.extend(self.owner(leader.namespace().shard(), session.id));
            }
        }
        clients
    }

    /// What the call's names lead to, with or without the changes that are not saved.
    fn named(&self, op: &Op) -> Vec<Ino> {
        let (tree, saved) = (self.history.current(), &self.history.saved);
        let targets = op.places().into_iter().flat_map(|place| [tree.entry(place), saved.entry(place)]);
        targets.flatten().map(|target| target.ino).collect()
    }

    /// Whether the answer to `read` depends on a change that is not saved, or is under way.
    fn needs_store(&self, read: &Op) -> bool {
        let inodes = [read.inos(), self.named(read)].concat();
        let bears_on_it = |change: &Op| {
            let changed = if change.places().is_empty() { change.inos() } else { self.named(change) };
            let linked = if let Call::Link { ino, .. } = change.call { Some(ino) } else { None };
            changed.into_iter().chain(linked).any(|ino| inodes.contains(&ino))
                || change.places().into_iter().any(|place| match read.call {
                    Call::List { dir } => place.dir == dir,
                    _ => read.places().contains(&place),
                })
        };
        let under_way = self.calls.values().chain(self.abandoned.values()).filter(|it| it.recorded.is_some());
        let unsaved = &self.history.unsaved;
        unsaved.iter().any(|change| change.print.subjects().any(|ino| inodes.contains(&ino)))
            || unsaved.iter().map(|change| &change.op).chain(under_way.map(|it| &it.op)).any(bears_on_it)
    }
}
