//! The recalls and inquiries that have not been acknowledged.

use deputy_proto::{Ino, Inquiry, Instant, Name, Progress, Recall, RecallKind, Seq, ShardId};

use super::inquiry::OpenInquiry;
use super::purges::Purges;
use crate::cache::Node;
use crate::runtime::{Runtime, Wait};
use crate::session::Sessions;

#[derive(Default)]
pub(crate) struct Recalls {
    /// Oldest first, and each once, though a shard repeats them after a reconnect.
    pub(super) open: Vec<OpenRecall>,
    pub(super) inquiries: Vec<OpenInquiry>,
    pub(crate) purges: Purges,
}

pub(super) struct OpenRecall {
    pub(super) shard: ShardId,
    /// Its `also` has only what this client has agreed to give up.
    pub(super) recall: Recall,
    pub(super) since: Instant,
    /// When the oldest call began that waits for it, as far as is known.
    pub(super) rival_began: Instant,
    /// Set once the work that preceded it has been flushed.
    pub(super) flushed: Option<Flushed>,
    /// It is waiting for a batch that is not ready.
    pub(super) awaits_batch: bool,
    /// How far the stream was saved, and ready, when narrowing was last tried. What is in the way may have changed since.
    pub(super) tried_narrowing_at: Option<(Seq, Seq)>,
}

/// The last batches, as of the first flush for a recall.
#[derive(Clone, Copy)]
pub(super) struct Flushed {
    pub(super) with_any_work: Seq,
    pub(super) under_the_right: Seq,
}

impl Recalls {
    /// Returns false if it is a repeat.
    pub(super) fn add(&mut self, rt: &mut Runtime, shard: ShardId, recall: Recall) -> bool {
        if self.open.iter().any(|known| (known.shard, known.recall.id) == (shard, recall.id)) {
            return false;
        }
        rt.waiters_mut().wake(Wait::Recall(recall.ino));
        let since = rt.now();
        self.open.push(OpenRecall {
            shard,
            recall,
            since,
            rival_began: since,
            flushed: None,
            awaits_batch: false,
            tried_narrowing_at: None,
        });
        true
    }

    pub(crate) fn urge(&mut self, ino: Ino, rival_began: Instant) {
        for open in self.open.iter_mut().filter(|open| open.recall.ino == ino) {
            open.rival_began = open.rival_began.min(rival_began);
        }
    }

    pub(crate) fn add_inquiry(&mut self, rt: &mut Runtime, shard: ShardId, inquiry: Inquiry) {
        if !self.inquiries.iter().any(|known| (known.shard, known.inquiry) == (shard, inquiry)) {
            self.inquiries.push(OpenInquiry { shard, inquiry, since: rt.now() });
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.open.is_empty() && self.inquiries.is_empty()
    }

    pub(crate) fn end_purges(&mut self, rt: &mut Runtime) {
        self.purges.end_finished(rt, |ino| self.open.iter().any(|open| open.recall.ino == ino));
    }

    pub(crate) fn on_session_end(&mut self, shard: ShardId) {
        self.open.retain(|open| open.shard != shard);
        self.inquiries.retain(|open| open.shard != shard);
    }

    /// What a renewal tells `shard`.
    pub(crate) fn progress(&self, shard: ShardId, sessions: &Sessions, now: Instant) -> Progress {
        let (stream, open) =
            (sessions[shard].stream(), || self.open.iter().filter(|open| open.shard == shard));
        let mut inquiries = self.inquiries.iter().filter(|open| open.shard == shard);
        let of_recall =
            open().find(|open| open.awaits_batch).and_then(|open| sessions.holdup(shard, open.since, now));
        if let Some(holdup) = of_recall.or_else(|| inquiries.find_map(|open| open.holdup(sessions, now))) {
            holdup
        } else if stream.has_stuck_recall_ack()
            && let Some(holdup) = sessions.holdup(shard, now, now)
        {
            holdup
        } else if open().any(|open| self.purges.is_advancing(open.recall.ino, now)) {
            Progress::Purging
        } else if open().next().is_some() || stream.has_unsaved_recall_ack() {
            Progress::Answering
        } else {
            Progress::Done
        }
    }

    /// The streams whose uploads may be holding up what `asker` has asked for.
    pub(crate) fn awaited_streams(&self, asker: ShardId, sessions: &Sessions) -> Vec<ShardId> {
        let stream = sessions[asker].stream();
        let awaits_batch = self.open.iter().any(|open| open.shard == asker && open.awaits_batch)
            || stream.has_stuck_recall_ack();
        let may_await_any = self.inquiries.iter().any(|open| open.shard == asker)
            || awaits_batch && stream.holds().first().is_some();
        sessions.shards().filter(|&shard| may_await_any || awaits_batch && shard == asker).collect()
    }

    /// Whether a change to `ino`, or to `name` in it, would further delay a recall that is waiting for a batch.
    #[inline]
    pub(crate) fn blocks_change<'a>(
        &self,
        ino: Ino,
        name: Option<&Name>,
        node: impl Fn() -> &'a Node,
    ) -> bool {
        self.taking(ino).filter(|open| open.awaits_batch).any(|open| match name {
            Some(name) if node().whole().is_none() => {
                node().name_rights_in(&open.recall.span).any(|right| right.range().contains(name))
            }
            _ => true,
        })
    }

    /// A flush recall takes nothing that the client wants to keep.
    fn taking(&self, ino: Ino) -> impl Iterator<Item = &OpenRecall> {
        self.open.iter().filter(move |open| open.recall.ino == ino && open.recall.kind > RecallKind::Flush)
    }
}
