//! How long calls may wait.
//!
//! A reader gets one recall timeout in all. That clock stops only while the servers, the reader's own client or a
//! store that the reader really needs are in trouble. No failure of another client and no new leader restarts it.
//!
//! So does a wait for a lock, from when every holder has let go of it or is down.

use std::time::Duration;

use deputy_client::Call;
use deputy_proto::Ino;

use super::health::{PATROL, RECALL_TIMEOUT};
use super::tree::Op;
use super::{Oracle, Pending, broken};
use crate::network::ClientId;
use crate::time::{Time, secs};

/// For clocks that run slow, and the round trips before and after the wait.
const MARGIN: Duration = secs(1);

fn is_read(call: &Call) -> bool {
    use Call::*;
    matches!(
        call,
        Lookup { .. }
            | GetAttr { .. }
            | ReadLink { .. }
            | List { .. }
            | Open { mode: deputy_proto::OpenMode { writes: false, .. }, .. }
            | Read { .. }
    )
}

impl Oracle {
    /// To be called at each patrol. A client that is dead, paused or cut off from all servers is not `is_up`.
    pub(crate) fn check_waits(&mut self, now: Time, is_up: impl Fn(ClientId) -> bool) {
        for id in Vec::from_iter(self.calls.keys().copied()) {
            let Pending { client, op, began, waited, .. } = &self.calls[&id];
            let waits_for_a_lock = matches!(op.call, Call::Lock { wait: true, .. });
            let is_charged = (is_read(&op.call) || waits_for_a_lock)
                && self.health.is_serving(now, *client, || waits_for_a_lock || self.needs_store(op));
            let mut waited = *waited + if is_charged { PATROL.min(now - *began) } else { Duration::ZERO };
            if let (Call::Lock { lock, .. }, Some(ino)) = (&op.call, op.open)
                && self.locks.is_in_use((*client, ino, lock), now.saturating_sub(PATROL), &is_up)
            {
                waited = Duration::ZERO;
            }
            if waited > RECALL_TIMEOUT + MARGIN
                || !waits_for_a_lock && now > self.health.deadline(*client, *began)
            {
                broken!(Progress, "{client:?} has waited since {began:?} for {op:?}");
            }
            self.calls.entry(id).and_modify(|pending| pending.waited = waited);
        }
    }

    /// Whether the answer to `read` depends on a change that is not saved, or is under way.
    fn needs_store(&self, read: &Op) -> bool {
        let (tree, saved) = (self.history.current(), &self.history.saved);
        let named = |op: &Op| -> Vec<Ino> {
            let targets = op.places().into_iter().flat_map(|place| [tree.entry(place), saved.entry(place)]);
            targets.flatten().map(|target| target.ino).collect()
        };
        let inodes = [read.inos(), named(read)].concat();
        let bears_on_it = |change: &Op| {
            let changed = if change.places().is_empty() { change.inos() } else { named(change) };
            let linked = if let Call::Link { ino, .. } = change.call { Some(ino) } else { None };
            changed.into_iter().chain(linked).any(|ino| inodes.contains(&ino))
                || change.places().into_iter().any(|place| match read.call {
                    Call::List { dir } => place.dir == dir,
                    _ => read.places().contains(&place),
                })
        };
        let under_way = self.calls.values().chain(self.abandoned.values()).filter(|it| it.recorded.is_some());
        let unsaved = &self.history.unsaved;
        unsaved.iter().any(|change| change.print.subject.is_some_and(|ino| inodes.contains(&ino)))
            || unsaved.iter().map(|change| &change.op).chain(under_way.map(|it| &it.op)).any(bears_on_it)
    }
}
