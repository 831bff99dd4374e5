//! Taking recalls from their arrival to their acknowledgement.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Instant, Mode, Progress, Recall, RecallKind, Record, Seq, ShardId, Span};

use super::give_up::{GiveUp, last_dependent_batch};
use super::idle::Idleness;
use super::inquiry::OpenInquiry;
use super::narrow::{needs_only_names, try_narrowing};
use super::open::{Flushed, OpenRecall, Recalls};
use super::purges::Purges;
use crate::cache::Node;
use crate::calls::Calls;
use crate::predict::Prefixes;
use crate::runtime::Wait;
use crate::writeback::Writeback;

/// Rights that a recall only suggests are kept, if their upload takes longer than this.
const SPARE_WAIT: Duration = Duration::from_millis(50);
/// For a reader of a directory's true times, a writer that changes no name for this long has finished.
const QUIET: Duration = Duration::from_millis(20);

pub(crate) struct Responder<'a> {
    wb: Writeback<'a>,
    calls: &'a Calls,
    prefixes: &'a mut Prefixes,
}

enum Readiness {
    Blocked,
    Ready,
    /// The right has been narrowed, and the shard will recall what it still needs.
    Void,
}

impl<'a> Responder<'a> {
    pub(crate) fn new(wb: Writeback<'a>, calls: &'a Calls, prefixes: &'a mut Prefixes) -> Self {
        Responder { wb, calls, prefixes }
    }

    pub(crate) fn on_recall(&mut self, recalls: &mut Recalls, shard: ShardId, mut recall: Recall) {
        if (recall.kind, &recall.span) == (RecallKind::Flush, &Span::Whole) {
            self.wb.cache.doubt_changing(recall.ino);
        }
        // A glimpse serves one request, and a system call makes several. Each would cost this client's round trip.
        if self.wb.sessions[shard].is_far() {
            recall.kind = recall.kind.max(RecallKind::Downgrade);
        }
        self.idleness(shard).choose_spare(&mut recall);
        if recalls.add(self.wb.rt, shard, recall) {
            let unsaved = self.wb.stream(shard).unsaved_records() as u64;
            let counters = self.wb.rt.counters_mut();
            (counters.recalls, counters.unsaved_at_last_recall) = (counters.recalls + 1, unsaved);
        }
    }

    /// Acknowledges every recall and inquiry that nothing holds up any more.
    pub(crate) fn acknowledge_ready(&mut self, recalls: &mut Recalls) {
        let mut acknowledged = Vec::new();
        let mut unexamined = VecDeque::from(std::mem::take(&mut recalls.open));
        while let Some(mut open) = unexamined.pop_front() {
            let (shard, ino) = (open.shard, open.recall.ino);
            match self.prepare(&mut open, &mut recalls.purges) {
                Readiness::Blocked => {
                    let holdup = self.wb.sessions.holdup(shard, open.since, self.wb.rt.now());
                    self.report_soon((shard, Some(self.batch_to_follow(&open))), holdup, open.since);
                    recalls.open.push(open);
                    continue;
                }
                Readiness::Ready => self.acknowledge(&open),
                Readiness::Void => {
                    let is_other = |other: &OpenRecall| (other.shard, other.recall.ino) != (shard, ino);
                    unexamined.retain(is_other);
                    recalls.open.retain(is_other);
                }
            }
            self.wb.rt.waiters_mut().wake(Wait::Recall(ino));
            acknowledged.push(shard);
        }
        let inquiries = recalls.inquiries.extract_if(.., |open| self.acknowledge_inquiry(open));
        acknowledged.extend(inquiries.map(|open| open.shard));
        acknowledged.into_iter().for_each(|shard| self.wb.flush_handback(shard));
    }

    /// Returns false if the acknowledgement must wait.
    fn acknowledge_inquiry(&mut self, open: &OpenInquiry) -> bool {
        let OpenInquiry { shard, inquiry, since } = *open;
        // The acknowledgement must not overtake the commit that the shard asks about.
        let may_overtake = |batch| {
            self.wb.sessions.abort_unless_sent(self.wb.rt, shard, batch)
                || self.wb.stream(shard).is_ready(batch)
        };
        if !inquiry.txn.is_some_and(may_overtake) {
            let holdup = open.holdup(self.wb.sessions, self.wb.rt.now());
            if holdup.is_some() || inquiry.txn.is_some_and(|batch| self.wb.stream(shard).can_send(batch)) {
                self.report_soon((shard, None), holdup, since);
                return false;
            }
        }
        self.wb.append(shard).hand_back(Record::RecallAck { recall: inquiry.id, is_complete: false });
        true
    }

    /// Lets `shard` hear of a wait that began `since` then, and presses whatever is the `holdup`. It may be known which `batch` is awaited.
    fn report_soon(
        &mut self,
        (shard, batch): (ShardId, Option<Seq>),
        holdup: Option<Progress>,
        since: Instant,
    ) {
        match holdup {
            Some(Progress::AwaitingShard { shard, .. }) => {
                self.wb.sessions[shard].renew_soon(self.wb.rt, since)
            }
            Some(Progress::Uploading { .. }) => {
                self.wb.sessions.hurry_for_reader(self.wb.rt, batch.map(|seq| (shard, seq)), since)
            }
            _ => {}
        }
        // The shard counts on quick reports for as long as the present obstacle is young, however old the wait.
        let since = match holdup {
            Some(Progress::AwaitingShard { age, .. } | Progress::Uploading { age, .. }) => {
                since.max(self.wb.rt.now().before(age))
            }
            _ => since,
        };
        self.wb.sessions[shard].renew_soon(self.wb.rt, since);
    }

    /// Starts whatever must happen before the acknowledgement, and says whether all of it has.
    fn prepare(&mut self, open: &mut OpenRecall, purges: &mut Purges) -> Readiness {
        let now = self.wb.rt.now();
        let hold = self.calls.hold_on(open.recall.ino, open.recall.kind, open.since, open.rival_began);
        if !hold.is_zero() {
            probe::reached("held a recall for a waiting call");
        }
        if open.since + hold <= now {
            self.flush_for(open);
        }
        let ready_at =
            (open.since + hold).max(self.target_ready_by(open)).max(self.quiet_by(open).unwrap_or_default());
        let ready_at = ready_at.max(self.wb.cache.reserved_until(&open.recall, open.since));
        if ready_at > now {
            self.wb.rt.set_timer(ready_at);
            return Readiness::Blocked;
        }
        let ino = open.recall.ino;
        if self.needs_purge(ino)
            && self.decide(open, ino) == GiveUp::Everything
            && purges.ensure(&mut self.wb, open.shard, ino) > now
        {
            // Dirty pages are written back first.
            if std::mem::take(&mut open.awaits_batch) {
                self.wb.rt.waiters_mut().wake(Wait::Recall(ino));
            }
            return Readiness::Blocked;
        }
        open.awaits_batch = !self.wb.stream(open.shard).is_ready(self.batch_to_follow(open));
        if !open.awaits_batch {
            Readiness::Ready
        } else if try_narrowing(&mut self.wb, open) {
            Readiness::Void
        } else {
            Readiness::Blocked
        }
    }

    /// Those of any other file are dropped at its next `open`.
    fn needs_purge(&self, ino: Ino) -> bool {
        self.wb.cache.has_kernel()
            && (self.wb.handles.needs_right_for_pages(ino)
                || self.wb.cache.is_kept_sealed(ino) && !probe::planted(Bug::KeepSealedTree))
    }

    fn flush_for(&mut self, open: &mut OpenRecall) {
        if open.flushed.is_none() || self.batch_to_follow(open) == self.wb.stream(open.shard).open_seq() {
            self.wb.flush(open.shard);
        }
        if open.flushed.is_none() {
            let with_any_work = self.wb.stream(open.shard).last_work_or_departure();
            open.flushed = Some(Flushed { with_any_work, under_the_right: self.batch_to_follow(open) });
        }
    }

    /// What goes with a name can do so only once its batch is ready. Returns until when that is worth waiting for.
    fn target_ready_by(&self, open: &OpenRecall) -> Instant {
        let is_unready = |&ino: &Ino| {
            self.wb
                .cache
                .get_from(open.shard, ino)
                .is_some_and(|node| !self.wb.stream(open.shard).is_ready(node.last_batch()))
        };
        let waits = open.recall.with_target && open.recall.also.iter().any(is_unready);
        if waits { open.since + SPARE_WAIT } else { Instant::default() }
    }

    /// When this client will count as having finished in a directory whose times are wanted. `None` if it has gone on there.
    fn quiet_by(&self, open: &OpenRecall) -> Option<Instant> {
        let dir = self.wb.cache.get_from(open.shard, open.recall.ino).filter(|_| open.recall.is_for_times)?;
        (dir.writes_names() && dir.changed_at() <= open.since).then(|| dir.changed_at() + QUIET)
    }

    /// The last batch that must reach the shard before the acknowledgement. For a flush recall that covers what was done under
    /// the right before the recall came. For the others it covers all that has been done under the right.
    fn batch_to_follow(&self, open: &OpenRecall) -> Seq {
        let (recall, stream) = (&open.recall, self.wb.stream(open.shard));
        if let (RecallKind::Flush, Some(flushed)) = (recall.kind, open.flushed) {
            return flushed.under_the_right;
        }
        let releasing = |span| stream.last_batch_releasing(recall.ino, span);
        match self.wb.cache.get_from(open.shard, recall.ino) {
            _ if probe::planted(Bug::AnswerBehindStore) => stream.last_work().max(releasing(&recall.span)),
            Some(node) => last_dependent_batch(node, recall).max(releasing(&recall.span)),
            None => releasing(&Span::Whole),
        }
    }

    /// A kernel asks for a directory's attributes before each use of a name in it. With an anchor, its mount can answer that.
    fn share_if_watched(&mut self, open: &OpenRecall) {
        let (shard, dir) = (open.shard, open.recall.ino);
        let is_written = |node: &Node| node.holds(Mode::Write) && node.is_dir() && node.attr().nlink > 0;
        if self.wb.cache.get_from(shard, dir).is_some_and(is_written)
            && self.wb.cache.note_glimpsed(dir, open.since)
            && !self.calls.needs(dir)
            && self.wb.cache.may_cut_names(shard)
            && needs_only_names(&mut self.wb, shard, dir)
        {
            probe::reached("shared a directory that another client watches");
            self.wb.share(dir);
        }
    }

    /// A reader that needs a right on a file's name is about to open it. It would only come back for the file.
    fn share_file(&mut self, shard: ShardId, dir: Ino, name: &[u8]) {
        let Some(target) = self.wb.cache.get(dir).and_then(|dir| dir.dir()?.entries().get(name)) else {
            return;
        };
        let is_finished = self.wb.cache.get_from(shard, target.ino).is_some_and(|file| {
            !file.is_dir() && file.holds(Mode::Write) && self.wb.stream(shard).is_ready(file.last_batch())
        });
        if is_finished && !self.wb.handles.is_open_for_writing(target.ino) && !self.calls.needs(target.ino) {
            probe::reached("shared a file together with its name");
            self.wb.downgrade(target.ino);
        }
    }

    fn acknowledge(&mut self, open: &OpenRecall) {
        let (now, shard, recall) = (self.wb.rt.now(), open.shard, &open.recall);
        // Decided all at once, since giving up a directory would change whether its files seem idle.
        let decisions: Vec<(Ino, GiveUp)> =
            inodes_of(recall).map(|ino| (ino, self.decide(open, ino))).collect();
        if !self.wb.cache.contains(recall.ino) {
            // The shard believes in a right that never arrived, or has not seen it released yet.
            self.wb.release_uncached(shard, recall.ino);
        }
        match (recall.kind, &recall.span) {
            (RecallKind::Revoke, Span::Names(range)) => {
                self.prefixes.note_conflict(recall.ino, &range.start, now);
            }
            (RecallKind::Downgrade, Span::Names(range)) => self.share_file(shard, recall.ino, &range.start),
            _ => {}
        }
        for (ino, give_up) in decisions {
            match give_up {
                _ if !self.wb.cache.contains(ino) => {}
                GiveUp::Nothing => {}
                GiveUp::Writing => self.wb.downgrade(ino),
                GiveUp::Names(mode) => {
                    self.wb
                        .release_names(ino, |_, right| right.mode() >= mode && right.overlaps(&recall.span));
                }
                GiveUp::Everything => self.wb.release(ino),
            }
            self.wb.flush_if_full(shard);
        }
        if recall.kind == RecallKind::Flush {
            self.share_if_watched(open);
        }
        let stream = self.wb.append(shard);
        stream.ack_recall(recall, open.flushed.is_some_and(|flushed| stream.is_ready(flushed.with_any_work)));
    }
}

/// Policy: what to give up beyond what the recall demands.
impl Responder<'_> {
    fn decide(&self, open: &OpenRecall, ino: Ino) -> GiveUp {
        let Some(node) = self.wb.cache.get_from(open.shard, ino) else { return GiveUp::Nothing };
        let (recall, is_target) = (&open.recall, ino == open.recall.ino);
        let give_up =
            if is_target { GiveUp::of_target(node, recall) } else { GiveUp::of_whole(node, recall.kind) };
        let is_in_use = || self.calls.needs(ino) || !self.wb.stream(open.shard).is_ready(node.last_batch());
        let keeps = match recall.kind {
            // A flush recall must cost the holder nothing, so it keeps a right that it is using.
            RecallKind::Flush => {
                let is_done = is_target && self.quiet_by(open).is_some()
                    || self.idleness(open.shard).is_done_writing(node, !recall.also.is_empty());
                !is_done || is_in_use()
            }
            RecallKind::Downgrade | RecallKind::Revoke => !is_target && is_in_use(),
        };
        match give_up {
            _ if keeps || !is_target && self.needs_purge(ino) => GiveUp::Nothing,
            // The reader may go on to write the file, and would wait for another round trip.
            GiveUp::Writing if !node.is_dir() && self.wb.sessions[open.shard].is_far() => GiveUp::Everything,
            give_up => give_up,
        }
    }

    fn idleness(&self, shard: ShardId) -> Idleness<'_> {
        Idleness::new(&self.wb, self.calls, shard)
    }
}

fn inodes_of(recall: &Recall) -> impl Iterator<Item = Ino> {
    [recall.ino].into_iter().chain(recall.also.iter().copied())
}
