//! The recalls that the leader has sent, and when it gives up on each.
//!
//! A recall is sent at once, and logged with the next entry. It has two deadlines:
//!
//! - No lease of the holder runs past the *latest*. It is in the log, so a new leader keeps it.
//! - It is *due* sooner if a call has little of its own timeout left. A holder that is not at work on it by then gets
//!   no more lease, and is evicted when what it has runs out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Inquiry, Instant, Recall, RecallId, RecallKind, Reply, SessionId, Span};

use super::lease::least_patience;
use crate::entry::{NewRecall, Subject};
use crate::state::{State, all_to};

/// A recall that has been open for this long is held up by more than the network.
pub(super) const STALLED: Duration = Duration::from_millis(500);

pub(super) struct Recalls {
    timeout: Duration,
    open: BTreeMap<(SessionId, RecallId), OpenRecall>,
    /// Those of `open` that take a right away.
    revoking: BTreeSet<(Ino, SessionId, RecallId)>,
    /// How many this leader has sent.
    sent: u64,
    /// Those that are not in any entry yet.
    unlogged: Vec<NewRecall>,
}

struct OpenRecall {
    subject: Subject,
    opened: Instant,
    /// When its clock last started.
    since: Instant,
    latest: Instant,
    due: Instant,
}

/// The earliest deadlines of one holder's recalls.
#[derive(Clone, Copy)]
pub(super) struct Deadlines {
    pub(super) latest: Instant,
    pub(super) due: Instant,
}

impl Recalls {
    /// Takes over the recalls in the log.
    pub(super) fn inherit(state: &State, timeout: Duration) -> Recalls {
        let (open, revoking, sent, unlogged) = Default::default();
        let mut recalls = Recalls { timeout, open, revoking, sent, unlogged };
        for (holder, id, logged) in state.recalls().iter() {
            let (since, latest) = match probe::planted(Bug::RestartRecallTimeout) {
                false => (logged.since, logged.deadline),
                true => (state.time(), state.leases_end(state.time())),
            };
            let (subject, opened) = (logged.subject.clone(), logged.opened);
            recalls.insert(holder, id, OpenRecall { subject, opened, since, latest, due: latest });
        }
        recalls
    }

    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Opens a recall with a full timeout. Returns its id and the message to send, which names `also`.
    pub(super) fn open(
        &mut self,
        state: &State,
        now: Instant,
        holder: SessionId,
        subject: Subject,
        also: Vec<Ino>,
    ) -> (RecallId, Reply) {
        self.sent += 1;
        let (id, deadline) = (state.recalls().id(self.sent), state.leases_end(now));
        let message = message(id, &subject, also);
        self.unlogged.push(NewRecall { holder, id, subject: subject.clone(), deadline });
        self.insert(
            holder,
            id,
            OpenRecall { subject, opened: now, since: now, latest: deadline, due: deadline },
        );
        (id, message)
    }

    fn insert(&mut self, holder: SessionId, id: RecallId, recall: OpenRecall) {
        if let Subject::Right { ino, kind: RecallKind::Downgrade | RecallKind::Revoke, .. } = recall.subject {
            self.revoking.insert((ino, holder, id));
        }
        self.open.insert((holder, id), recall);
    }

    pub(super) fn has_unlogged(&self) -> bool {
        !self.unlogged.is_empty()
    }

    /// All of these must go into the next entry.
    pub(super) fn take_unlogged(&mut self) -> Vec<NewRecall> {
        std::mem::take(&mut self.unlogged)
    }

    /// Returns the inode that it was about, if any.
    pub(super) fn close(&mut self, holder: SessionId, id: RecallId) -> Option<Ino> {
        let Subject::Right { ino, .. } = self.open.remove(&(holder, id))?.subject else { return None };
        self.revoking.remove(&(ino, holder, id));
        Some(ino)
    }

    pub(super) fn is_open(&self, holder: SessionId, id: RecallId) -> bool {
        self.open.contains_key(&(holder, id))
    }

    /// Oldest first.
    pub(super) fn to(&self, holder: SessionId) -> impl Iterator<Item = (RecallId, &Subject)> {
        self.open.range(all_to(holder)).map(|(&(_, id), recall)| (id, &recall.subject))
    }

    /// What to send again to a holder that has reconnected.
    pub(super) fn messages_to(&self, holder: SessionId) -> impl Iterator<Item = Reply> {
        self.to(holder).map(|(id, subject)| message(id, subject, Vec::new()))
    }

    pub(super) fn deadlines(&self, holder: SessionId) -> Option<Deadlines> {
        let each = self.open.range(all_to(holder));
        each.map(|(_, recall)| Deadlines { latest: recall.latest, due: recall.due })
            .reduce(|a, b| Deadlines { latest: a.latest.min(b.latest), due: a.due.min(b.due) })
    }

    /// The first time at which any holder may be given up.
    pub(super) fn next_deadline(&self) -> Option<Instant> {
        self.open.values().map(|recall| recall.due).min()
    }

    /// The holder and the inode of each recall of a right that has been open for `age`.
    pub(super) fn older_than(&self, now: Instant, age: Duration) -> impl Iterator<Item = (SessionId, Ino)> {
        self.open.iter().filter_map(move |(&(holder, _), recall)| match recall.subject {
            Subject::Right { ino, .. } if now.since(recall.opened) >= age => Some((holder, ino)),
            _ => None,
        })
    }

    /// How long until the first stalled recall is due.
    pub(super) fn stalled_for(&self, now: Instant) -> Option<Duration> {
        self.open
            .values()
            .filter(|recall| now.since(recall.opened) >= STALLED)
            .map(|recall| recall.due.since(now))
            .min()
    }

    /// The open recalls that take a right on `ino` from `holder`.
    pub(super) fn revoking(&self, ino: Ino, holder: SessionId) -> impl Iterator<Item = RecallId> {
        let all = self.revoking.range((ino, holder, RecallId(0))..=(ino, holder, RecallId(u64::MAX)));
        all.map(|&(_, _, id)| id)
    }

    /// Whether a recall of `span` would be one too many. One often frees more than was asked for, so they go one at a
    /// time, unless that one is stalled.
    pub(super) fn is_redundant(&self, ino: Ino, holder: SessionId, span: &Span, now: Instant) -> bool {
        self.revoking(ino, holder).map(|id| &self.open[&(holder, id)]).any(|recall| {
            now.since(recall.opened) < STALLED
                || matches!(&recall.subject, Subject::Right { span: open, .. } if open == span)
        })
    }

    /// Whether any attempt to take a right on `ino` away is stalled.
    pub(super) fn is_stalled(&self, ino: Ino, now: Instant) -> bool {
        let all = self.revoking.range((ino, SessionId(0), RecallId(0))..).take_while(|&&(of, ..)| of == ino);
        all.map(|&(_, holder, id)| &self.open[&(holder, id)])
            .any(|recall| now.since(recall.opened) >= STALLED)
    }

    /// When the clock of an open recall last started.
    pub(super) fn since(&self, holder: SessionId, id: RecallId) -> Instant {
        self.open[&(holder, id)].since
    }

    /// A call can wait for this recall only `until` then. The holder gets a little time in any case.
    pub(super) fn hurry(&mut self, holder: SessionId, id: RecallId, until: Instant) {
        if let Some(recall) = self.open.get_mut(&(holder, id)) {
            recall.due = recall.due.min(until.max(recall.since + least_patience(self.timeout)));
        }
    }

    /// Starts the clocks of all of `holder`'s recalls again, now that the log has their new `deadline`.
    pub(super) fn extend(&mut self, holder: SessionId, now: Instant, deadline: Instant) {
        for (_, recall) in self.open.range_mut(all_to(holder)) {
            recall.latest = recall.latest.max(deadline);
            (recall.since, recall.due) = (now, recall.latest);
        }
    }
}

fn message(id: RecallId, subject: &Subject, also: Vec<Ino>) -> Reply {
    match *subject {
        Subject::Right { ino, ref span, kind } => {
            Reply::Recall(Recall { id, ino, span: span.clone(), kind, also })
        }
        Subject::Txn { number, .. } => Reply::Inquiry(Inquiry { id, txn: Some(number) }),
        Subject::Liveness => Reply::Inquiry(Inquiry { id, txn: None }),
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Name, NameRange, ShardId};

    use super::*;

    #[test]
    fn a_second_recall_of_a_directory_waits_for_the_first_unless_that_is_stalled() {
        let (state, holder, now) = (State::new(ShardId(0), 1), SessionId(1), Instant(0));
        let span = |name: &[u8]| Span::Names(NameRange::only(&Name::new(name).unwrap()));
        let mut recalls = Recalls::inherit(&state, Duration::from_secs(5));
        let subject = Subject::Right { ino: Ino::ROOT, span: span(b"a"), kind: RecallKind::Revoke };
        let (id, _) = recalls.open(&state, now, holder, subject, Vec::new());
        let redundant = |recalls: &Recalls, now| {
            [b"a", b"b"].map(|name| recalls.is_redundant(Ino::ROOT, holder, &span(name), now))
        };
        assert_eq!(
            [redundant(&recalls, now), redundant(&recalls, now + STALLED)],
            [[true, true], [true, false]]
        );
        assert_eq!(recalls.close(holder, id), Some(Ino::ROOT));
        assert_eq!(redundant(&recalls, now), [false, false]);
    }
}
