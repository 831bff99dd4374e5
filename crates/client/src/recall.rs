//! Answering recalls.
//!
//! The client goes on serving under a recalled right until the moment that it gives it up, and it gives it
//! up in one step: the records and the answer go into the stream behind everything done so far.

use std::time::Duration;

use deputy_proto::probe;
use deputy_proto::{Demand, Ino, Instant, Mode, Recall, Record, ShardId, Span};

use crate::Client;
use crate::node::Node;

/// A writer that has left an inode alone for this long gives it to a reader.
const IDLE: Duration = Duration::from_millis(100);
/// The same, if it has done that before and then needed it back.
const IDLE_AGAIN: Duration = Duration::from_secs(1);
const IDLE_ANSWERS: u32 = 16;

/// A recall that has not been answered.
pub(crate) struct Handover {
    pub(crate) shard: ShardId,
    /// Its `also` holds only what this client has agreed to give.
    recall: Recall,
    since: Instant,
}

/// What a recall takes from one node.
enum Cession {
    Nothing,
    Downgrade,
    /// The parts in the recall's span that are held in at least this mode.
    Parts(Mode),
    Everything,
}

impl Client {
    pub(crate) fn is_handing_over(&self, shard: ShardId) -> bool {
        self.handovers.iter().any(|handover| handover.shard == shard)
    }

    pub(crate) fn on_recall(&mut self, shard: ShardId, mut recall: Recall) {
        if self.is_closing
            || self.handovers.iter().any(|known| (known.shard, known.recall.id) == (shard, recall.id))
        {
            return;
        }
        self.counters.recalls += 1;
        self.counters.unsaved_at_last_recall = self.session(shard).stream.unsaved_records() as u64;
        let is_leaving = recall.demand == Demand::Leave;
        recall.also.retain(|&ino| {
            self.nodes.get(&ino).is_some_and(|node| {
                let is_in_use = self.now.instant.since(node.used_at) < self.idle_after(shard)
                    || self.handles.is_open(ino);
                node.home == shard && self.is_done_writing(node) && !(is_leaving && is_in_use)
            })
        });
        self.handovers.push(Handover { shard, recall, since: self.now.instant });
    }

    /// How long an inode must lie untouched to count as idle. A reader on a fast network could ask hundreds of
    /// times in [`IDLE`], so a client that has done nothing through several recalls does not wait that out.
    fn idle_after(&self, shard: ShardId) -> Duration {
        let has_stopped = self.session(shard).stream.idle_answers >= IDLE_ANSWERS && self.waiting.is_empty();
        if has_stopped { Duration::ZERO } else { IDLE }
    }

    /// A file counts as busy for as long as its directory is: whoever made it may well remove it.
    fn is_done_writing(&self, node: &Node) -> bool {
        let is_idle = |node: &Node| {
            let is_regained = node.was_downgraded && node.holds(Mode::Write);
            self.now.instant.since(node.changed_at)
                >= if is_regained { IDLE_AGAIN } else { self.idle_after(node.home) }
        };
        let dir = node.parent.filter(|_| !node.is_dir()).and_then(|parent| self.nodes.get(&parent));
        is_idle(node) && dir.is_none_or(|dir| is_idle(dir))
    }

    /// Answers every recall that nothing holds up any more.
    pub(crate) fn hand_over(&mut self) {
        if self.handovers.is_empty() {
            return;
        }
        let mut handovers = std::mem::take(&mut self.handovers);
        let mut answered = Vec::new();
        handovers.retain(|handover| {
            let is_ready = self.prepare_handover(handover);
            if is_ready {
                self.complete_handover(handover);
                answered.push(handover.shard);
            }
            !is_ready
        });
        self.handovers = handovers;
        answered.into_iter().for_each(|shard| self.freeze(shard));
    }

    fn cession(&self, handover: &Handover, ino: Ino) -> Cession {
        let Recall { span, demand, .. } = &handover.recall;
        let Some(node) = self.nodes.get(&ino).filter(|node| node.home == handover.shard) else {
            return Cession::Nothing;
        };
        let is_asked_for = ino == handover.recall.ino;
        let mode = if *demand == Demand::Leave { Mode::Read } else { Mode::Write };
        let parts = node.dir().map_or(0, |dir| dir.parts_in(span).filter(|part| part.mode >= mode).count());
        let cession = match (node.whole, demand) {
            _ if !is_asked_for && (node.whole.is_none() || self.in_txn.contains(&ino)) => Cession::Nothing,
            (Some(_), Demand::Leave) => Cession::Everything,
            (Some(Mode::Write), _) => Cession::Downgrade,
            _ if parts == 0 || !is_asked_for => Cession::Nothing,
            (None, _) if node.dir().is_some_and(|dir| dir.parts.len() == parts) => Cession::Everything,
            _ => Cession::Parts(mode),
        };
        // A mark costs the holder nothing: not a right that it is using, nor a purge.
        let is_claimed = || self.waiting.iter().any(|op| op.cx.claims.contains(&ino));
        let is_free = self.is_done_writing(node) && exposure_of(node, &cession, span) <= self.now.instant;
        let stays = match demand {
            Demand::Mark => !is_free || is_claimed(),
            Demand::Share | Demand::Leave => !is_asked_for && is_claimed(),
        };
        if stays { Cession::Nothing } else { cession }
    }

    /// Starts whatever must happen before the answer, and says whether all of it has.
    fn prepare_handover(&mut self, handover: &Handover) -> bool {
        let (now, recall) = (self.now.instant, &handover.recall);
        if self.in_txn.contains(&recall.ino) {
            probe::reached("held a recall for a transaction");
            return false;
        }
        let mut ready_at = now;
        let holds = self.waiting.iter().map(|op| op.hold_on(recall.ino, handover.since));
        if let Some(hold) = holds.max().filter(|hold| recall.demand > Demand::Mark && !hold.is_zero()) {
            probe::reached("held a recall for a waiting call");
            ready_at = ready_at.max(handover.since + hold);
        }
        for &ino in [&recall.ino].into_iter().chain(&recall.also) {
            let cession = self.cession(handover, ino);
            let Some(node) = self.nodes.get(&ino) else { continue };
            let exposed_until = exposure_of(node, &cession, &recall.span);
            if exposed_until > now {
                self.purge(ino);
                ready_at = ready_at.max(exposed_until);
            }
        }
        if ready_at > now {
            self.wake_at(ready_at);
        }
        ready_at <= now
    }

    fn complete_handover(&mut self, handover: &Handover) {
        let (now, shard, recall) = (self.now.instant, handover.shard, &handover.recall);
        // Decided all at once, since giving up a directory would change what its files seem to be.
        let inodes = [&recall.ino].into_iter().chain(&recall.also);
        let cessions: Vec<(Ino, Cession)> = inodes.map(|&ino| (ino, self.cession(handover, ino))).collect();
        if !self.nodes.contains_key(&recall.ino) {
            // The shard believes in a right that never arrived, or has not seen it released yet.
            self.record_release(shard, recall.ino, Span::Whole);
        }
        if let (Demand::Leave, Span::Names(range)) = (recall.demand, &recall.span) {
            self.habits.note_rival(recall.ino, &range.start, now);
        }
        for (ino, cession) in cessions {
            match cession {
                _ if !self.nodes.contains_key(&ino) => {}
                Cession::Nothing => {}
                Cession::Downgrade => self.downgrade(ino),
                Cession::Parts(mode) => self.release_parts(ino, |part| {
                    part.mode >= mode && recall.span.overlaps(&Span::Names(part.range.clone()))
                }),
                Cession::Everything => self.release(ino),
            }
            self.purges.remove(&ino);
            if let Some(node) = self.nodes.get_mut(&ino).filter(|node| node.is_chilled) {
                node.is_chilled = false;
                node.dir_mut().into_iter().for_each(|dir| dir.undisturbed_since = now);
            }
            self.freeze_if_full(shard);
        }
        let (seq, _) = self.push(shard, Record::Answer { recall: recall.id });
        let stream = &mut self.session_mut(shard).stream;
        (stream.last_answer, stream.idle_answers) = (seq, stream.idle_answers.saturating_add(1));
        if recall.demand > Demand::Mark {
            // The answer itself takes away whatever the shard still finds in the way.
            self.note_release(shard, recall.ino, &recall.span);
        }
    }
}

/// Until when the front cache may believe something that rests on what `cession` gives up.
fn exposure_of(node: &Node, cession: &Cession, span: &Span) -> Instant {
    match (cession, node.dir()) {
        (Cession::Everything, _) => node.exposed_until,
        (Cession::Parts(mode), Some(dir)) if node.whole.is_none() => {
            let ceded = dir.parts_in(span).filter(|part| part.mode >= *mode);
            ceded.map(|part| part.exposed_until).max().unwrap_or_default()
        }
        _ => Instant::default(),
    }
}
