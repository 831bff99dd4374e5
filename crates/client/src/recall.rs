//! Answering recalls.
//!
//! The client goes on serving under a recalled right until the moment that it gives it up, and it gives it up in
//! one step: a handback with the releases and the answer, which follows every batch that relies on the right. If
//! one of those has to wait for the object store, so do the handback and any further change under that right.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Ino, Inquiry, Instant, Mode, Name, Progress, Recall, RecallKind, Record, Seq, ShardId, Span,
};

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
    pub(crate) recall: Recall,
    pub(crate) since: Instant,
    /// Set once the work that preceded the recall has been frozen.
    pub(crate) flushed: Option<Flushed>,
    /// It is waiting for a batch that is not ready.
    awaits_upload: bool,
    /// The batches that are held up have been searched for what they need of the right.
    pub(crate) is_narrowed: bool,
}

/// The last batches, as of then, with any work and with work under the recalled right.
#[derive(Clone, Copy)]
pub(crate) struct Flushed {
    any: Seq,
    pub(crate) relied_on: Seq,
}

/// What has become of a handover.
#[derive(PartialEq)]
pub(crate) enum Readiness {
    Waiting,
    Ready,
    /// The right has been narrowed, and the shard will ask again for what it still needs.
    Void,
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
    pub(crate) fn progress(&self, shard: ShardId) -> Progress {
        let stream = &self.session(shard).stream;
        let mut handovers = self.handovers.iter().filter(|handover| handover.shard == shard).peekable();
        // An inquiry waits only for an upload.
        let has_inquiry = self.inquiries.iter().any(|(of, ..)| *of == shard);
        let is_answering = has_inquiry || handovers.peek().is_some() || stream.handbacks.has_unsaved_answer();
        let for_handover = stream.oldest_upload().filter(|_| handovers.any(|it| it.awaits_upload));
        match for_handover.or(self.oldest_upload().filter(|_| has_inquiry)) {
            Some((bytes, began)) => {
                Progress::Uploading { age: self.now.instant.since(began), bytes: bytes as u32 }
            }
            None if is_answering => Progress::Answering,
            None => Progress::Done,
        }
    }

    /// Of all streams.
    fn oldest_upload(&self) -> Option<(usize, Instant)> {
        self.sessions.iter().filter_map(|of| of.stream.oldest_upload()).min_by_key(|&(_, began)| began)
    }

    /// Whether a change to `ino`, or to `name` in it, would put off a handover that is waiting for an upload.
    pub(crate) fn is_being_recalled(&self, ino: Ino, name: Option<&Name>) -> bool {
        let waiting = self.handovers.iter().filter(|handover| handover.awaits_upload).map(|it| &it.recall);
        waiting.filter(|recall| recall.ino == ino && recall.kind > RecallKind::Flush).any(|recall| {
            let node = &self.nodes[&ino];
            let (Some(name), None, Some(dir)) = (name, node.whole, node.dir()) else { return true };
            dir.parts_in(&recall.span).any(|part| part.range.contains(name))
        })
    }

    pub(crate) fn on_inquiry(&mut self, shard: ShardId, inquiry: Inquiry) {
        if !self.is_closing && !self.inquiries.iter().any(|&(of, known, _)| (of, known) == (shard, inquiry)) {
            self.inquiries.push((shard, inquiry, self.now.instant));
        }
    }

    pub(crate) fn on_recall(&mut self, shard: ShardId, mut recall: Recall) {
        if self.is_closing
            || self.handovers.iter().any(|known| (known.shard, known.recall.id) == (shard, recall.id))
        {
            return;
        }
        self.counters.recalls += 1;
        self.counters.unsaved_at_last_recall = self.session(shard).stream.unsaved_records() as u64;
        let is_leaving = recall.kind == RecallKind::Revoke;
        recall.also.retain(|&ino| {
            self.nodes.get(&ino).is_some_and(|node| {
                let is_in_use = self.now.instant.since(node.used_at) < self.idle_after(shard)
                    || self.handles.is_open(ino);
                node.home == shard && self.is_done_writing(node) && !(is_leaving && is_in_use)
            })
        });
        let since = self.now.instant;
        self.handovers.push(Handover {
            shard,
            recall,
            since,
            flushed: None,
            awaits_upload: false,
            is_narrowed: false,
        });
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
        if self.handovers.is_empty() && self.inquiries.is_empty() {
            return;
        }
        let mut answered = Vec::new();
        let mut unexamined = std::mem::take(&mut self.handovers).into_iter().collect::<VecDeque<_>>();
        while let Some(mut handover) = unexamined.pop_front() {
            let (shard, ino) = (handover.shard, handover.recall.ino);
            match self.prepare_handover(&mut handover) {
                Readiness::Ready => self.complete_handover(&handover),
                Readiness::Void => {
                    unexamined.retain(|other| (other.shard, other.recall.ino) != (shard, ino));
                    self.handovers.retain(|other| (other.shard, other.recall.ino) != (shard, ino));
                }
                Readiness::Waiting => {
                    self.renew_soon(shard, handover.since);
                    self.handovers.push(handover);
                    continue;
                }
            }
            answered.push(shard);
        }
        for (shard, inquiry, since) in std::mem::take(&mut self.inquiries) {
            let is_held_up = match inquiry.txn {
                Some(number) => self.is_commit_held_up(shard, number),
                // A lock is wanted. It can't move before what was written under it is saved, so a holder that
                // can't upload is no better than a dead one.
                None => self.oldest_upload().is_some_and(|(_, began)| began <= since),
            };
            if is_held_up {
                self.renew_soon(shard, since);
                self.inquiries.push((shard, inquiry, since));
            } else {
                self.hand_back(shard, Record::RecallAck { recall: inquiry.id, is_complete: false });
                answered.push(shard);
            }
        }
        answered.into_iter().for_each(|shard| self.send_handback(shard));
    }

    /// The last batch that relies on what `handover` asks for, or gives some of that up.
    pub(crate) fn relied_on(&self, handover: &Handover) -> Seq {
        let (Recall { ino, span, kind, .. }, stream) =
            (&handover.recall, &self.session(handover.shard).stream);
        if probe::planted(Bug::AnswerBehindStore) {
            return stream.last_work.max(stream.releasing_batch(*ino, span).unwrap_or_default());
        }
        let node = self.nodes.get(ino).filter(|node| node.home == handover.shard);
        let Some(node) = node else { return stream.releasing_batch(*ino, &Span::Whole).unwrap_or_default() };
        let keeps_whole = node.whole == Some(Mode::Read) && *kind < RecallKind::Revoke;
        let held = match node.dir() {
            Some(dir)
                if keeps_whole || node.whole.is_none() && dir.parts_in(span).count() < dir.parts.len() =>
            {
                dir.parts_in(span).map(|part| part.dirty).max().unwrap_or_default()
            }
            _ => node.dirty,
        };
        held.max(stream.releasing_batch(*ino, span).unwrap_or_default())
    }

    fn cession(&self, handover: &Handover, ino: Ino) -> Cession {
        let Recall { span, kind, .. } = &handover.recall;
        let Some(node) = self.nodes.get(&ino).filter(|node| node.home == handover.shard) else {
            return Cession::Nothing;
        };
        let is_asked_for = ino == handover.recall.ino;
        let mode = if *kind == RecallKind::Revoke { Mode::Read } else { Mode::Write };
        let parts = node.dir().map_or(0, |dir| dir.parts_in(span).filter(|part| part.mode >= mode).count());
        let cession = match (node.whole, kind) {
            _ if !is_asked_for && node.whole.is_none() => Cession::Nothing,
            (Some(_), RecallKind::Revoke) => Cession::Everything,
            (Some(Mode::Write), _) => Cession::Downgrade,
            _ if parts == 0 || !is_asked_for => Cession::Nothing,
            (None, _) if node.dir().is_some_and(|dir| dir.parts.len() == parts) => Cession::Everything,
            _ => Cession::Parts(mode),
        };
        // A mark costs the holder nothing: not a right that it is using, nor a purge.
        let is_claimed =
            || self.in_txn.contains(&ino) || self.waiting.iter().any(|op| op.cx.claims.contains(&ino));
        let is_free = self.is_done_writing(node) && exposure_of(node, &cession, span) <= self.now.instant;
        let is_held_up = || !self.session(handover.shard).stream.is_ready(node.dirty);
        let stays = match kind {
            RecallKind::Flush => !is_free || is_claimed() || is_held_up(),
            RecallKind::Downgrade | RecallKind::Revoke => !is_asked_for && (is_claimed() || is_held_up()),
        };
        if stays { Cession::Nothing } else { cession }
    }

    /// Starts whatever must happen before the answer, and says whether all of it has.
    fn prepare_handover(&mut self, handover: &mut Handover) -> Readiness {
        let (now, shard) = (self.now.instant, handover.shard);
        if self.in_txn.contains(&handover.recall.ino) && !self.txn_gives_way(handover) {
            probe::reached("held a recall for a transaction");
            return Readiness::Waiting;
        }
        let (mut ready_at, recall) = (now, &handover.recall);
        let holds = self.waiting.iter().map(|op| op.hold_on(recall.ino, recall.kind, handover.since));
        if let Some(hold) = holds.max().filter(|hold| !hold.is_zero()) {
            probe::reached("held a recall for a waiting call");
            ready_at = ready_at.max(handover.since + hold);
        }
        if ready_at <= now {
            self.flush_for(handover);
        }
        let recall = &handover.recall;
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
            return Readiness::Waiting;
        }
        handover.awaits_upload = !self.session(shard).stream.is_ready(self.must_follow(handover));
        if handover.awaits_upload { self.narrow_for(handover) } else { Readiness::Ready }
    }

    /// Freezes what the answer has to follow.
    fn flush_for(&mut self, handover: &mut Handover) {
        let shard = handover.shard;
        if handover.flushed.is_none() || self.must_follow(handover) == self.session(shard).stream.open_seq() {
            self.freeze(shard);
        }
        let flushed =
            Flushed { any: self.session(shard).stream.last_work, relied_on: self.relied_on(handover) };
        handover.flushed.get_or_insert(flushed);
    }

    /// A mark speaks for what was done before it was asked for. Any other answer speaks for all.
    pub(crate) fn must_follow(&self, handover: &Handover) -> Seq {
        match handover.flushed {
            Some(flushed) if handover.recall.kind == RecallKind::Flush => flushed.relied_on,
            _ => self.relied_on(handover),
        }
    }

    fn complete_handover(&mut self, handover: &Handover) {
        let (now, shard, recall) = (self.now.instant, handover.shard, &handover.recall);
        // Decided all at once, since giving up a directory would change what its files seem to be.
        let inodes = [&recall.ino].into_iter().chain(&recall.also);
        let cessions: Vec<(Ino, Cession)> = inodes.map(|&ino| (ino, self.cession(handover, ino))).collect();
        if !self.nodes.contains_key(&recall.ino) {
            // The shard believes in a right that never arrived, or has not seen it released yet.
            let releasing = self.session(shard).stream.releasing_batch(recall.ino, &Span::Whole);
            self.record_release(shard, recall.ino, Span::Whole, releasing.unwrap_or_default());
        }
        if let (RecallKind::Revoke, Span::Names(range)) = (recall.kind, &recall.span) {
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
            self.end_purge(ino);
            self.freeze_if_full(shard);
        }
        let stream = &mut self.session_mut(shard).stream;
        stream.idle_answers = stream.idle_answers.saturating_add(1);
        let is_complete = handover.flushed.is_some_and(|flushed| stream.is_ready(flushed.any));
        let answer = Record::RecallAck { recall: recall.id, is_complete };
        match recall.kind {
            RecallKind::Flush => self.hand_back(shard, answer),
            // The answer itself takes away whatever the shard still finds in the way.
            RecallKind::Downgrade | RecallKind::Revoke => {
                self.hand_back_right(shard, answer, recall.ino, &recall.span)
            }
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
