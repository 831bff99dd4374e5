//! The recalls that sessions have yet to answer, and by when.
//!
//! They are part of the replicated state and their times are the log's, so a new leader goes on with the same
//! deadlines. Each recall has two:
//!
//! - No lease runs past the first, and then the holder is evicted.
//! - The second is set by a reader that has little of its own timeout left. A holder that is silent by then is
//!   *fenced*: nothing more of it is saved, so readers can go ahead. Writers must still wait out its lease.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::{Ino, Inquiry, Instant, Recall, RecallId, RecallKind, Reply, SessionId, ShardId, Span};
use serde::{Deserialize, Serialize};

/// A recall that has been open for this long is held up by more than the network.
const STALLED: Duration = Duration::from_millis(500);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Recalls {
    open: BTreeMap<(SessionId, RecallId), OpenRecall>,
    /// Those of `open` that take a right away.
    revoking: BTreeSet<(Ino, SessionId, RecallId)>,
    last: RecallId,
}

#[derive(Clone, Serialize, Deserialize)]
struct OpenRecall {
    subject: Subject,
    opened: Instant,
    /// When its clock last started.
    since: Instant,
    deadlines: Deadlines,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Subject {
    Right(Recall),
    /// The fate of the session's transaction `number`, which `participant` has asked for.
    Txn {
        number: u64,
        participant: ShardId,
    },
    /// Whether the session, which holds a lock, is alive.
    Life,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Deadlines {
    pub(crate) evict_at: Instant,
    pub(crate) fence_at: Instant,
}

impl Subject {
    fn message(&self, id: RecallId) -> Reply {
        match *self {
            Subject::Right(ref recall) => Reply::Recall(recall.clone()),
            Subject::Txn { number, .. } => Reply::Inquiry(Inquiry { id, txn: Some(number) }),
            Subject::Life => Reply::Inquiry(Inquiry { id, txn: None }),
        }
    }
}

impl Recalls {
    /// How many have ever been opened.
    pub(crate) fn total(&self) -> u64 {
        self.last.0
    }

    pub(crate) fn len(&self) -> usize {
        self.open.len()
    }

    /// `evict_at` must be no earlier than the end of any lease given so far.
    pub(crate) fn open(
        &mut self,
        holder: SessionId,
        now: Instant,
        evict_at: Instant,
        subject: impl FnOnce(RecallId) -> Subject,
    ) -> RecallId {
        self.last = self.last.next();
        let subject = subject(self.last);
        if let Subject::Right(Recall { ino, kind: RecallKind::Downgrade | RecallKind::Revoke, .. }) = subject
        {
            self.revoking.insert((ino, holder, self.last));
        }
        let deadlines = Deadlines { evict_at, fence_at: evict_at };
        self.open.insert((holder, self.last), OpenRecall { subject, opened: now, since: now, deadlines });
        self.last
    }

    pub(crate) fn close(&mut self, holder: SessionId, id: RecallId) -> Option<Subject> {
        let subject = self.open.remove(&(holder, id))?.subject;
        if let Subject::Right(recall) = &subject {
            self.revoking.remove(&(recall.ino, holder, id));
        }
        Some(subject)
    }

    pub(crate) fn is_open(&self, holder: SessionId, id: RecallId) -> bool {
        self.open.contains_key(&(holder, id))
    }

    /// What to send to the holder about an open recall.
    pub(crate) fn message(&self, holder: SessionId, id: RecallId) -> Reply {
        self.open[&(holder, id)].subject.message(id)
    }

    /// Oldest first.
    pub(crate) fn to(&self, holder: SessionId) -> impl Iterator<Item = (RecallId, &Subject)> {
        self.entries(holder).map(|(id, open)| (id, &open.subject))
    }

    fn entries(&self, holder: SessionId) -> impl Iterator<Item = (RecallId, &OpenRecall)> {
        let all = self.open.range((holder, RecallId(0))..=(holder, RecallId(u64::MAX)));
        all.map(|(&(_, id), open)| (id, open))
    }

    /// When the oldest recall that `holder` has not answered was made.
    pub(crate) fn first_opened(&self, holder: SessionId) -> Option<Instant> {
        self.entries(holder).next().map(|(_, open)| open.opened)
    }

    /// The earliest of each kind.
    pub(crate) fn deadlines(&self, holder: SessionId) -> Option<Deadlines> {
        self.entries(holder).map(|(_, open)| open.deadlines).reduce(|a, b| Deadlines {
            evict_at: a.evict_at.min(b.evict_at),
            fence_at: a.fence_at.min(b.fence_at),
        })
    }

    /// The first time at which any holder may be given up.
    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.open.values().map(|open| open.deadlines.fence_at).min()
    }

    /// The open recalls that take a right on `ino` from `holder`.
    pub(crate) fn revoking(&self, ino: Ino, holder: SessionId) -> impl Iterator<Item = RecallId> {
        let all = self.revoking.range((ino, holder, RecallId(0))..=(ino, holder, RecallId(u64::MAX)));
        all.map(|&(_, _, id)| id)
    }

    /// Whether a recall of `span` would be one too many. The answer to one often frees more than was asked for, so
    /// they go one at a time, unless that one is stalled.
    pub(crate) fn is_redundant(&self, ino: Ino, holder: SessionId, span: &Span, now: Instant) -> bool {
        self.revoking(ino, holder).map(|id| &self.open[&(holder, id)]).any(|open| {
            now.since(open.opened) < STALLED
                || matches!(&open.subject, Subject::Right(it) if it.span == *span)
        })
    }

    /// Whether the oldest attempt to take a right on `ino` from some holder is stalled.
    pub(crate) fn is_stalled(&self, ino: Ino, now: Instant) -> bool {
        let all = self.revoking.range((ino, SessionId(0), RecallId(0))..);
        all.take_while(|&&(of, ..)| of == ino)
            .any(|&(_, holder, id)| now.since(self.open[&(holder, id)].opened) >= STALLED)
    }

    /// When the clock of an open recall last started.
    pub(crate) fn since(&self, holder: SessionId, id: RecallId) -> Instant {
        self.open[&(holder, id)].since
    }

    /// A reader can wait for this recall only `until` then. The holder gets `at_least` all the same.
    pub(crate) fn hurry(&mut self, holder: SessionId, id: RecallId, until: Instant, at_least: Duration) {
        if let Some(open) = self.open.get_mut(&(holder, id)) {
            open.deadlines.fence_at = open.deadlines.fence_at.min(until.max(open.since + at_least));
        }
    }

    /// Starts the clocks of all of `holder`'s recalls again.
    pub(crate) fn extend(&mut self, holder: SessionId, now: Instant, evict_at: Instant) {
        for (_, open) in self.open.range_mut((holder, RecallId(0))..=(holder, RecallId(u64::MAX))) {
            (open.since, open.deadlines) = (now, Deadlines { evict_at, fence_at: evict_at });
        }
    }
}
