//! What a call remembers from one attempt to the next.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{
    Answer, Glimpse, Ino, Instant, PackRange, QueryId, RecallKind, Seq, ShardId, Target, Volume,
};
use smallvec::SmallVec;

use super::stage::{Stage, SyncPurpose, Syncing};
use crate::api::{CallId, Caller, Done, FsError};
use crate::runtime::{Ticket, Wait};

/// The bounds on how long a waiting call holds up a recall.
const MIN_HOLD: Duration = Duration::from_millis(250);
const MAX_HOLD: Duration = Duration::from_secs(2);
/// More than the error in what a client knows of the age of another's call, which is about a round trip.
const CLEARLY_OLDER: Duration = Duration::from_millis(100);

pub(crate) struct CallState {
    id: CallId,
    ticket: Ticket,
    caller: Caller,
    began: Instant,
    stage: Stage,
    /// The inodes on which any attempt has needed a right, which a glimpse could not replace.
    needed: SmallVec<[Ino; 4]>,
    /// The inode on which the last attempt lacked a right.
    missing: Option<Ino>,
    /// Whether all that it lacked there was an answer, for which no holder has to give anything up.
    lacks_only_an_answer: bool,
    /// The last attempt waited for two streams to drain, so as to relocate a directory.
    is_clearing_the_way: bool,
    /// The file whose resident bytes the last attempt was waiting for.
    fetching: Option<Ino>,
    /// The resident bytes that its last plan lacked, and that it has yet to ask for.
    unasked: VecDeque<PackRange>,
    /// What could change the course of the current attempt, besides the thing that ends up blocking it.
    waits: SmallVec<[Wait; 4]>,
    /// Answers that are for this call alone, with the inode that each is about.
    answers: Vec<(Ino, Answer)>,
    /// The cache's version when each glimpse among them came. A call may use one after later answers to others.
    glimpse_versions: Vec<(Ino, u64)>,
    /// What a lookup last found under its name. That was true during the call, so it need not keep the right.
    found: Option<Target>,
    /// The batch that must be saved before it sends its query.
    barrier: Option<(ShardId, Seq)>,
    /// The same in each stream, for a call that has to follow earlier work.
    earlier_work: Option<Vec<(ShardId, Seq)>>,
    /// The file for whose locks it may have an ask in line.
    locking: Option<Ino>,
    /// How many answers about others' open modes it had when it first asked after their grace.
    pub(crate) answers_within_grace: Option<usize>,
    /// Its caller has been killed, and answered already.
    is_abandoned: bool,
    /// It is a write-back that may use a right to write after its lease has ended.
    pub(crate) is_hurried: bool,
    has_blocked: bool,
    retries: Retries,
}

/// Counts and times with which particular operations pace their retries.
#[derive(Default)]
pub(crate) struct Retries {
    /// How often a lookup has restarted, and when to ask for a lock again.
    pub(crate) count: u32,
    pub(crate) next_at: Instant,
    /// Whether a rename holds the first of its two names, and how often it has had to give that up.
    pub(crate) has_first_name: bool,
    pub(crate) first_name_losses: u32,
    /// Set once it has decided to relocate a directory: until when it waits for that.
    pub(crate) relocates_until: Option<Instant>,
    /// Another call's query that it waits out, because too many were open for it to send its own.
    pub(crate) crowded_into: Option<QueryId>,
    /// The last query for a right that it has waited for.
    pub(crate) awaited: Option<(Ino, QueryId)>,
    pub(crate) has_foreseen: bool,
    /// Whether a write has had its file's right while the buffer was full, and has had to give that up.
    pub(crate) has_had_right_without_room: bool,
    pub(crate) has_lost_right_for_room: bool,
    pub(crate) shortage: Option<Shortage>,
    /// It has waited for a revoked claim, and has not ended that itself.
    pub(crate) awaits_notice: bool,
    /// The volume that a file to be locked is said to be in, and the one in which no other client's claim was found.
    pub(crate) lock_volume: Option<Volume>,
    pub(crate) cleared_volume: Option<Volume>,
    pub(crate) charging: Option<Box<crate::cache::ChargeWalk>>,
    pub(crate) sealing: Option<Box<crate::cache::Walk>>,
    /// What a seal has met. It is told once that seal has been given up.
    pub(crate) hindrance: Option<Box<crate::api::Hindrance>>,
    /// Until when it asks again for readings of a quota that leave its outcome in doubt.
    pub(crate) doubts_until: Option<Instant>,
    /// Until when it waits for readings of a quota that it could do without.
    pub(crate) glances_until: Option<Instant>,
}

/// The shard has refused a call a right, because the session has as many as it may.
#[derive(Clone, Copy)]
pub(crate) struct Shortage {
    /// The last batch with work at that time. Rights go back once it is saved.
    pub(crate) work: Seq,
    pub(crate) asks_at: Instant,
    /// How many have come since it was saved.
    pub(crate) refusals: u32,
}

impl CallState {
    #[inline]
    pub(super) fn new(id: CallId, ticket: Ticket, caller: Caller, began: Instant) -> CallState {
        CallState {
            id,
            ticket,
            caller,
            began,
            stage: Stage::Acquiring,
            needed: SmallVec::new(),
            missing: None,
            lacks_only_an_answer: false,
            is_clearing_the_way: false,
            fetching: None,
            unasked: VecDeque::new(),
            waits: SmallVec::new(),
            answers: Vec::new(),
            glimpse_versions: Vec::new(),
            found: None,
            barrier: None,
            earlier_work: None,
            locking: None,
            answers_within_grace: None,
            is_abandoned: false,
            is_hurried: false,
            has_blocked: false,
            retries: Retries::default(),
        }
    }

    pub(crate) fn id(&self) -> CallId {
        self.id
    }

    pub(crate) fn ticket(&self) -> Ticket {
        self.ticket
    }

    pub(crate) fn caller(&self) -> &Caller {
        &self.caller
    }

    pub(crate) fn began(&self) -> Instant {
        self.began
    }

    pub(crate) fn retries(&mut self) -> &mut Retries {
        &mut self.retries
    }

    /// Returns the stage to resume. The attempt must put it back if it blocks in that stage again.
    pub(crate) fn begin_attempt(&mut self) -> Stage {
        (self.missing, self.lacks_only_an_answer) = (None, false);
        self.is_clearing_the_way = false;
        self.fetching = None;
        std::mem::take(&mut self.stage)
    }

    /// If it is an `fsync` or a `syncfs` that is under way.
    pub(crate) fn sync(&self) -> Option<&Syncing> {
        match &self.stage {
            Stage::Syncing(sync) if !matches!(sync.purpose, SyncPurpose::Return(_)) => Some(sync),
            _ => None,
        }
    }

    pub(crate) fn set_stage(&mut self, stage: Stage) {
        self.stage = stage;
    }

    /// If this attempt blocks, `wait` wakes the call too.
    #[inline]
    pub(crate) fn also_wake_on(&mut self, wait: Wait) {
        if !self.waits.contains(&wait) {
            self.waits.push(wait);
        }
    }

    /// For many `waits`, which must all differ.
    pub(crate) fn also_wake_on_each(&mut self, waits: impl Iterator<Item = Wait>) {
        self.waits.extend(waits);
    }

    /// Whether this is not its first attempt.
    pub(crate) fn has_blocked(&self) -> bool {
        self.has_blocked
    }

    pub(super) fn take_waits(&mut self) -> Vec<Wait> {
        self.has_blocked = true;
        self.waits.drain(..).collect()
    }

    #[inline]
    pub(crate) fn note_needed(&mut self, ino: Ino) {
        if !self.needed.contains(&ino) {
            self.needed.push(ino);
        }
    }

    pub(super) fn needs(&self, ino: Ino) -> bool {
        self.needed.contains(&ino)
    }

    /// Whether it came to need `first` before it came to need `second`.
    pub(crate) fn needed_in_order(&self, first: Ino, second: Ino) -> bool {
        self.needed.iter().skip_while(|&&ino| ino != first).skip(1).any(|&ino| ino == second)
    }

    pub(crate) fn note_missing(&mut self, ino: Ino) {
        self.missing = Some(ino);
    }

    /// The attempt is waiting to hear how others have a file open.
    pub(crate) fn note_lacking_an_answer(&mut self) {
        self.lacks_only_an_answer = true;
    }

    pub(crate) fn note_clearing_the_way(&mut self) {
        self.is_clearing_the_way = true;
    }

    pub(super) fn is_clearing_the_way(&self) -> bool {
        self.is_clearing_the_way
    }

    /// It keeps its right meanwhile, or a reader could starve behind a busy writer. The answer waits for no other client.
    pub(crate) fn note_fetching(&mut self, ino: Ino) {
        self.fetching = Some(ino);
    }

    pub(crate) fn unasked(&mut self) -> &mut VecDeque<PackRange> {
        &mut self.unasked
    }

    pub(crate) fn is_missing_a_right(&self) -> bool {
        self.missing.is_some()
    }

    /// The first barrier that it was offered. A later one could keep moving ahead of a busy client.
    pub(crate) fn barrier(&mut self, offered: Option<(ShardId, Seq)>) -> Option<(ShardId, Seq)> {
        self.barrier = self.barrier.or(offered);
        self.barrier
    }

    /// The batches that `find` gave the first time, for the same reason.
    pub(crate) fn earlier_work(&mut self, find: impl FnOnce() -> Vec<(ShardId, Seq)>) -> &[(ShardId, Seq)] {
        self.earlier_work.get_or_insert_with(find)
    }

    /// For how long it keeps what it has of `ino` while it waits for more, if that is recalled at `now` for a call that
    /// began at `rival`. That is longer as it ages, and least for a reader, whose wait has a promised bound.
    ///
    /// The older call wins, so that the oldest of all gets through. Each side takes the other for a little younger than
    /// it is. So between calls of about one age, it also takes an order of inodes that all clients share.
    pub(super) fn hold_on(&self, ino: Ino, kind: RecallKind, now: Instant, rival: Instant) -> Duration {
        let longest = match kind {
            RecallKind::Flush => Duration::ZERO,
            RecallKind::Downgrade => 2 * MIN_HOLD,
            RecallKind::Revoke => MAX_HOLD,
        };
        let hold = (MIN_HOLD + now.since(self.began)).min(longest);
        let Some(missing) = self.missing.filter(|_| self.needs(ino)) else {
            return if self.fetching == Some(ino) { hold } else { Duration::ZERO };
        };
        match ino.cmp(&missing) {
            Ordering::Less if self.began <= rival => hold,
            // Should calls wait in a ring all the same, one is out of order. It lets go first, and the others get through.
            Ordering::Greater if self.began + CLEARLY_OLDER <= rival => hold * 3 / 4,
            // No other call can hold that up.
            Ordering::Equal if self.lacks_only_an_answer => hold,
            _ => Duration::ZERO,
        }
    }

    pub(crate) fn locking(&self) -> Option<Ino> {
        self.locking
    }

    pub(crate) fn note_locking(&mut self, ino: Ino) {
        self.locking = Some(ino);
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        self.is_abandoned
    }

    pub(super) fn abandon(&mut self) {
        self.is_abandoned = true;
    }

    pub(super) fn take_result(&mut self) -> Option<Done> {
        let Stage::Syncing(sync) = &mut self.stage else { return None };
        let SyncPurpose::Return(result) = &mut sync.purpose else { return None };
        Some(std::mem::replace(result, Done::Unit))
    }

    /// Whether dropping it now would leave no trace, once its ask for a lock is dropped too.
    pub(super) fn has_had_no_effect(&self) -> bool {
        match &self.stage {
            Stage::Acquiring => true,
            Stage::Syncing(sync) => !matches!(sync.purpose, SyncPurpose::Return(_)),
        }
    }

    pub(super) fn on_session_end(&mut self, shard: ShardId, saved: Seq) {
        self.barrier.take_if(|(of, _)| *of == shard);
        self.earlier_work.iter_mut().for_each(|batches| batches.retain(|&(of, _)| of != shard));
        self.clear_answers();
        self.stage.on_session_end(shard, saved);
    }
}

/// The answers that it has had.
impl CallState {
    pub(crate) fn push_answer(&mut self, about: Ino, answer: Answer) {
        self.answers.push((about, answer));
    }

    pub(crate) fn answers(&self) -> &[(Ino, Answer)] {
        &self.answers
    }

    pub(crate) fn answers_about(&self, ino: Ino) -> impl Iterator<Item = &Answer> {
        self.answers.iter().filter(move |(about, _)| *about == ino).map(|(_, answer)| answer)
    }

    pub(crate) fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    pub(crate) fn pop_answer(&mut self) -> Option<Answer> {
        self.answers.pop().map(|(_, answer)| answer)
    }

    pub(crate) fn clear_answers(&mut self) {
        self.answers.clear();
        self.glimpse_versions.clear();
        self.found = None;
    }

    pub(crate) fn forget_stall(&mut self) {
        self.answers.retain(|(_, answer)| !matches!(answer, Answer::Stalled));
    }

    pub(crate) fn note_found(&mut self, target: Target) {
        self.found = Some(target);
    }

    pub(crate) fn found(&self) -> Option<Target> {
        self.found
    }

    pub(crate) fn glimpse(&self, ino: Ino) -> Option<&Glimpse> {
        self.answers_about(ino)
            .find_map(|answer| if let Answer::Glimpse(it) = answer { Some(&**it) } else { None })
    }

    pub(super) fn note_glimpse(&mut self, ino: Ino, version: u64) {
        self.glimpse_versions.push((ino, version));
    }

    /// The [`Stat::version`](crate::Stat::version) of whatever [`glimpse`](Self::glimpse) shows.
    pub(crate) fn glimpse_version(&self, ino: Ino) -> Option<u64> {
        self.glimpse_versions.iter().find(|(about, _)| *about == ino).map(|&(_, version)| version)
    }

    /// Why the shard has refused a right on `ino`, if it has.
    pub(crate) fn refusal(&self, ino: Ino) -> Option<FsError> {
        self.answers_about(ino).find_map(|answer| match answer {
            Answer::Gone => Some(FsError::Stale),
            Answer::Exhausted => Some(FsError::Exhausted),
            _ => None,
        })
    }
}
