//! The queue of questions about each inode, and the recalls that they cause.
//!
//! The arbiter is level-triggered. Whatever might help a waiter *stirs* its inode, and after each log
//! entry every stirred queue is looked at afresh: a waiter is answered if it can be, and otherwise its
//! rivals are recalled unless they have been already. So no wake-up can be missed, and it does not matter
//! why a right went away.
//!
//! Waiters that will take a right are served in order of their calls' age, so one that needs several
//! rights queues only once. A passing reader takes none, so it does not wait
//! for the queue, and only a listing holds it up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Answer, Ino, Instant, Intent, Kind, Mode, Name, QueryId, Recall, RecallId, RecallKind, SessionId, Waited,
};
use serde::{Deserialize, Serialize};

use crate::lease::least_patience;
use crate::output::Notices;
use crate::policy::HOT_SPELL;
use crate::recalls::Subject;
use crate::rights::Claim;
use crate::split::Split;
use crate::state::State;

/// The most that a question may jump the queue by, so that a client which lies starves nobody.
const MAX_SENIORITY: Duration = Duration::from_secs(4);
/// With more rivals than this, none is asked for what the waiter might want next.
const FEW_RIVALS: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Arbiter {
    queues: BTreeMap<Ino, Vec<Waiter>>,
    stirred: BTreeSet<Ino>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Waiter {
    pub(crate) session: SessionId,
    pub(crate) id: QueryId,
    pub(crate) intent: Intent,
    pub(crate) also: Vec<Ino>,
    pub(crate) reach: u32,
    wait: Wait,
    stage: Stage,
}

/// How long a call has been waiting.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Wait {
    /// Its place in the queue: when the call began, as far as that is believed.
    rank: Instant,
    /// The part of it that went on holders' answers to recalls, up to `counted_until`.
    for_holders: Duration,
    counted_until: Instant,
    has_met_failure: bool,
}

impl Wait {
    pub(crate) fn new(now: Instant, seniority: Duration, for_holders: Duration) -> Wait {
        let ago =
            |span: Duration| Instant(now.0.saturating_sub(span.as_nanos().try_into().unwrap_or(u64::MAX)));
        Wait {
            rank: ago(seniority.min(MAX_SENIORITY)),
            for_holders,
            counted_until: ago(seniority.saturating_sub(for_holders)),

            has_met_failure: false,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Stage {
    /// Would settle for a glimpse.
    Passing,
    /// Has asked these writers for marks. Anyone who became a writer since then is concurrent with it.
    Marking(Vec<(SessionId, RecallId)>),
    /// Must have a right. It `ousted` a writer if it had to take a whole directory from one.
    Firm { ousted: bool },
}

/// What the firm waiters that are further up a queue, and still waiting, have claimed.
#[derive(Default)]
struct Ahead {
    whole: bool,
    names: BTreeSet<Name>,
    /// A listing, anywhere in the queue, waits for its mark. No second writer may get in meanwhile.
    is_listing: bool,
}

impl Ahead {
    fn blocks(&self, claim: &Claim) -> bool {
        self.whole || claim.name.as_ref().map_or(!self.names.is_empty(), |name| self.names.contains(name))
    }

    fn add(&mut self, claim: Claim) {
        match claim.name {
            Some(name) => drop(self.names.insert(name)),
            None => self.whole = true,
        }
    }
}

impl Arbiter {
    pub(crate) fn enqueue(&mut self, ino: Ino, waiter: Waiter) {
        let queue = self.queues.entry(ino).or_default();
        queue.insert(queue.partition_point(|other| other.wait.rank <= waiter.wait.rank), waiter);
        self.stirred.insert(ino);
    }

    pub(crate) fn stir(&mut self, ino: Ino) {
        if self.is_contested(ino) {
            self.stirred.insert(ino);
        }
    }

    pub(crate) fn stir_all(&mut self) {
        self.stirred.extend(self.queues.keys());
    }

    pub(crate) fn is_contested(&self, ino: Ino) -> bool {
        self.queues.contains_key(&ino)
    }

    pub(crate) fn waiting(&self) -> usize {
        self.queues.values().map(Vec::len).sum()
    }

    pub(crate) fn has_waiters(&self) -> bool {
        !self.queues.is_empty()
    }

    fn waiters(&mut self, ino: Ino) -> impl Iterator<Item = &mut Waiter> {
        self.queues.get_mut(&ino).into_iter().flatten()
    }

    pub(crate) fn awaits_mark(&self, ino: Ino, holder: SessionId, id: RecallId) -> bool {
        self.queues.get(&ino).into_iter().flatten().any(|waiter| waiter.marks().contains(&(holder, id)))
    }

    /// The time so far went on an outage, and says nothing of any holder.
    pub(crate) fn forgive_waits(&mut self, ino: Ino) {
        self.waiters(ino).for_each(|waiter| waiter.wait.for_holders = Duration::ZERO);
    }

    /// A holder of `ino` has been fenced or evicted.
    pub(crate) fn note_failure(&mut self, ino: Ino) {
        self.waiters(ino).for_each(|waiter| waiter.wait.has_met_failure = true);
    }

    /// That mark has been made, but speaks for `ino` alone.
    pub(crate) fn discount_mark(&mut self, ino: Ino, holder: SessionId, id: RecallId) {
        for waiter in self.waiters(ino) {
            if let Stage::Marking(marks) = &mut waiter.stage {
                marks.retain(|&mark| mark != (holder, id));
            }
        }
    }

    /// The marks that `holder` owes on `ino` will not be made, so those who asked for them start again.
    pub(crate) fn void_marks(&mut self, ino: Ino, holder: SessionId) {
        self.waiters(ino)
            .filter(|waiter| waiter.has_mark_of(holder))
            .for_each(|it| it.stage = Stage::Passing);
    }

    pub(crate) fn drop_waiters_of(&mut self, session: SessionId) {
        self.stir_all();
        self.queues.values_mut().for_each(|queue| queue.retain(|waiter| waiter.session != session));
    }
}

impl Waiter {
    pub(crate) fn new(
        session: SessionId,
        id: QueryId,
        intent: Intent,
        also: Vec<Ino>,
        reach: u32,
        wait: Wait,
    ) -> Waiter {
        let is_passing =
            matches!(intent, Intent::Stat | Intent::List | Intent::Lookup { .. } | Intent::Open(_));
        let stage = if is_passing { Stage::Passing } else { Stage::Firm { ousted: false } };
        Waiter { session, id, intent, also, reach, wait, stage }
    }

    fn marks(&self) -> &[(SessionId, RecallId)] {
        if let Stage::Marking(marks) = &self.stage { marks } else { &[] }
    }

    /// Whether all that `writer` had done when this waiter asked is known to be applied.
    pub(crate) fn has_mark_of(&self, writer: SessionId) -> bool {
        self.marks().iter().any(|&(marked, _)| marked == writer)
    }
}

impl State {
    /// Answers every waiter that can be answered, and recalls what the others need.
    pub(crate) fn arbitrate(&mut self, out: &mut Notices) {
        while let Some(ino) = self.arbiter.stirred.pop_first() {
            let Some(mut queue) = self.arbiter.queues.remove(&ino) else { continue };
            self.prune(ino);
            let mut writers = queue.iter().filter(|waiter| matches!(waiter.intent, Intent::Change { .. }));
            let first = writers.next().map(|waiter| waiter.session);
            let crowded = writers.any(|waiter| Some(waiter.session) != first);
            let is_listing = queue
                .iter()
                .any(|waiter| waiter.intent == Intent::List && self.open_marks(waiter).next().is_some());
            let mut ahead = Ahead { is_listing, ..Ahead::default() };
            queue.retain_mut(|waiter| {
                let answer = self.advance(ino, waiter, crowded, &mut ahead, out);
                answer.map(|answer| self.dismiss(waiter, answer, out)).is_none()
            });
            if !queue.is_empty() {
                self.arbiter.queues.insert(ino, queue);
            }
        }
    }

    fn dismiss(&mut self, waiter: &Waiter, answer: Answer, out: &mut Notices) {
        self.sessions.get_mut(waiter.session).expect("waiters leave with their session").asks -= 1;
        let waited = Waited { time: waiter.wait.for_holders, met_failure: waiter.wait.has_met_failure };
        self.answer(waiter.session, waiter.id, waited, answer, out);
    }

    fn open_marks(&self, waiter: &Waiter) -> impl Iterator<Item = (SessionId, RecallId)> {
        waiter.marks().iter().copied().filter(|&(holder, id)| self.recalls.is_open(holder, id))
    }

    fn advance(
        &mut self,
        ino: Ino,
        waiter: &mut Waiter,
        crowded: bool,
        ahead: &mut Ahead,
        out: &mut Notices,
    ) -> Option<Answer> {
        let Some(inode) = self.tree.get(ino) else {
            return Some(self.tree.forward(ino).map_or(Answer::Gone, Answer::Moved));
        };
        let is_in_doubt = self.txns.is_in_doubt(ino);
        if is_in_doubt && self.txns.hides(ino, &waiter.intent) {
            probe::reached("waited for a transaction in doubt");
            return None;
        }
        if self.open_marks(waiter).next().is_some() {
            return None;
        }
        let claim = self.choose(waiter.session, ino, inode, &waiter.intent, crowded);
        if let Intent::Open(mode) = waiter.intent {
            // A holder may have closed the file, and not yet saved that.
            let is_in_way = |(holder, pinned)| {
                (holder != waiter.session && mode.conflicts_with(pinned)).then_some(holder)
            };
            let holders: BTreeSet<_> = self.orphans.pins.on(ino).filter_map(is_in_way).collect();
            if holders.is_empty() || matches!(waiter.stage, Stage::Marking(_)) {
                return Some(Answer::OpenElsewhere(self.orphans.pins.elsewhere(ino, waiter.session)));
            }
            waiter.stage = Stage::Marking(self.recall(ino, waiter, &claim, holders, RecallKind::Flush, out));
            return None;
        }

        // Those ahead may wait for as long as an outage lasts, and lose nothing if a reader goes first meanwhile.
        let is_behind =
            ahead.blocks(&claim) && !(claim.only_looks() && self.recalls.is_stalled(ino, self.time));
        if is_behind && matches!(waiter.stage, Stage::Firm { .. }) {
            ahead.add(claim);
            return None;
        }
        // The attributes of a split directory are not worth a word with each of its writers.
        let is_glance =
            waiter.intent == Intent::Stat && !self.suits_whole(waiter.session, ino, inode, Mode::Read);
        let writer = self.writer(inode).filter(|&id| id != waiter.session && !self.sessions.is_fenced(id));
        let rivals = if is_glance {
            writer.into_iter().collect()
        } else {
            self.rivals(waiter.session, ino, inode, &claim)
        };
        let is_dir = inode.attr.kind == Kind::Dir;

        let is_held_back = is_behind || is_in_doubt || ahead.is_listing && claim.mode == Mode::Write;
        if rivals.is_empty() && !is_held_back && !is_glance {
            if matches!(waiter.stage, Stage::Firm { ousted: true }) {
                // Once may be a handover. If anyone wants it back soon, it is a fight.
                self.heat(ino, self.time + HOT_SPELL);
            }
            return Some(self.grant(ino, waiter, &claim, crowded, out));
        }
        // One writer's stream up to a mark is a state that the directory was really in. Several writers
        // would each mark at a different time, so for a listing they all have to stop. So must the asker.
        let has_many_writers = |split: &Split| {
            let mut writers = split.holders(Mode::Write);
            writers
                .next()
                .is_some_and(|first| is_behind || first == waiter.session || writers.next().is_some())
        };
        let would_blur = waiter.intent == Intent::List && self.split(ino).is_some_and(has_many_writers);
        match &mut waiter.stage {
            Stage::Passing if would_blur => {
                probe::reached("stopped several writers for a listing");
                waiter.stage = Stage::Firm { ousted: false };
                self.advance(ino, waiter, crowded, ahead, out)
            }
            Stage::Passing if !rivals.is_empty() && !probe::planted(Bug::SkipRecall) => {
                waiter.stage =
                    Stage::Marking(self.recall(ino, waiter, &claim, rivals, RecallKind::Flush, out));
                ahead.is_listing |= waiter.intent == Intent::List;
                None
            }
            Stage::Marking(_)
                if !rivals.is_empty() && !is_in_doubt && self.leads_to_dir(ino, &waiter.intent) =>
            {
                // Whoever looks up a directory will walk through that name again and again.
                probe::reached("split a directory for a walker");
                self.heat(ino, self.time + HOT_SPELL);
                waiter.stage = Stage::Firm { ousted: false };
                self.advance(ino, waiter, crowded, ahead, out)
            }
            Stage::Passing | Stage::Marking(_) => Some(self.glimpse(ino, waiter)),
            Stage::Firm { ousted } => {
                let writes = claim.mode == Mode::Write;
                *ousted |= is_dir && writes && (writer.is_some() || self.is_widely_read(waiter.session, ino));
                let span = claim.span();
                let unasked = rivals
                    .into_iter()
                    .filter(|&rival| !self.recalls.is_redundant(ino, rival, &span, self.time));
                let kind = if writes { RecallKind::Revoke } else { RecallKind::Downgrade };
                self.recall(ino, waiter, &claim, unasked.collect(), kind, out);
                ahead.add(claim);
                None
            }
        }
    }

    fn leads_to_dir(&self, dir: Ino, intent: &Intent) -> bool {
        matches!(intent, Intent::Lookup { .. })
            && self.named_child(dir, intent).is_some_and(|child| child.kind == Kind::Dir)
    }

    fn recall(
        &mut self,
        ino: Ino,
        waiter: &Waiter,
        claim: &Claim,
        rivals: BTreeSet<SessionId>,
        kind: RecallKind,
        out: &mut Notices,
    ) -> Vec<(SessionId, RecallId)> {
        let is_few = (1..=FEW_RIVALS).contains(&rivals.len());
        let next = if is_few { self.likely_next(ino, waiter) } else { Vec::new() };
        let recall_from = |rival| {
            let is_in_way = |&ino: &Ino| {
                self.writes_whole(rival, ino) || (kind == RecallKind::Revoke && self.reads_whole(rival, ino))
            };
            let also = next.iter().copied().filter(is_in_way).collect();
            let recall = |id| Subject::Right(Recall { id, ino, span: claim.span(), kind, also });
            (rival, self.open_recall(rival, out, recall))
        };
        rivals.into_iter().map(recall_from).collect()
    }

    /// Charges each waiter for its time, and passes what it has left on to whatever it is waiting for.
    pub(crate) fn review_waits(&mut self) {
        self.arbiter.stir_all();
        let least = least_patience(self.promises.recall_timeout);
        let mut queues = std::mem::take(&mut self.arbiter.queues);
        for (&ino, queue) in &mut queues {
            for waiter in queue {
                let awaited = self.awaited_recalls(ino, waiter);
                let wait = &mut waiter.wait;
                if let Some(since) = awaited.iter().map(|&(holder, id)| self.recalls.since(holder, id)).min()
                {
                    wait.for_holders =
                        wait.for_holders.saturating_add(self.time.since(since.max(wait.counted_until)));
                    wait.counted_until = self.time;
                }
                let patience = self.patience_after(wait.for_holders);
                awaited
                    .into_iter()
                    .for_each(|(holder, id)| self.recalls.hurry(holder, id, self.time + patience, least));
                self.txns.hurry(ino, patience);
            }
        }
        self.arbiter.queues = queues;
    }

    fn awaited_recalls(&self, ino: Ino, waiter: &Waiter) -> Vec<(SessionId, RecallId)> {
        let (Stage::Firm { .. }, Some(inode)) = (&waiter.stage, self.tree.get(ino)) else {
            return self.open_marks(waiter).collect();
        };
        let claim = self.choose(waiter.session, ino, inode, &waiter.intent, false);
        let rivals = self.rivals(waiter.session, ino, inode, &claim).into_iter();
        rivals.flat_map(|rival| self.recalls.revoking(ino, rival).map(move |id| (rival, id))).collect()
    }
}
