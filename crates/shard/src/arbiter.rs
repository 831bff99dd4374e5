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
    AskId, Demand, Ino, Instant, Kind, Mode, Name, Need, Outcome, Recall, RecallId, Reply, SessionId,
};
use serde::{Deserialize, Serialize};

use crate::output::{Notice, Notices};
use crate::policy::HOT_SPELL;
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
    /// Ordered so that each session's oldest comes first.
    recalls: BTreeMap<(SessionId, RecallId), OpenRecall>,
    /// Who has a recall open that demands more than a mark. One at a time is enough.
    pressed: BTreeSet<(Ino, SessionId)>,
    last_recall: RecallId,
    stirred: BTreeSet<Ino>,
}

#[derive(Clone, Serialize, Deserialize)]
struct OpenRecall {
    recall: Recall,
    since: Instant,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Waiter {
    pub(crate) session: SessionId,
    pub(crate) id: AskId,
    pub(crate) need: Need,
    pub(crate) also: Vec<Ino>,
    pub(crate) reach: u32,
    since: Instant,
    /// Its place in the queue: when its call began to wait, perhaps for another inode.
    rank: Instant,
    stage: Stage,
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
        queue.insert(queue.partition_point(|other| other.rank <= waiter.rank), waiter);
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

    pub(crate) fn recalls_sent(&self) -> u64 {
        self.last_recall.0
    }

    pub(crate) fn recalls_open(&self) -> usize {
        self.recalls.len()
    }

    fn awaits_marks(&self, waiter: &Waiter) -> bool {
        matches!(&waiter.stage, Stage::Marking(marks) if marks.iter().any(|mark| self.recalls.contains_key(mark)))
    }

    fn open_to(&self, session: SessionId) -> impl Iterator<Item = &OpenRecall> {
        self.recalls.range((session, RecallId(0))..=(session, RecallId(u64::MAX))).map(|(_, open)| open)
    }

    pub(crate) fn recalls_to(&self, session: SessionId) -> impl Iterator<Item = &Recall> {
        self.open_to(session).map(|open| &open.recall)
    }

    /// When the oldest recall that `session` has not answered was made.
    pub(crate) fn recalled_since(&self, session: SessionId) -> Option<Instant> {
        self.open_to(session).next().map(|open| open.since)
    }

    pub(crate) fn close(&mut self, session: SessionId, id: RecallId) -> Option<Recall> {
        let recall = self.recalls.remove(&(session, id))?.recall;
        if recall.demand > Demand::Mark {
            self.pressed.remove(&(recall.ino, session));
        }
        self.stir(recall.ino);
        Some(recall)
    }

    pub(crate) fn drop_waiters_of(&mut self, session: SessionId) {
        self.stir_all();
        self.queues.values_mut().for_each(|queue| queue.retain(|waiter| waiter.session != session));
    }

    pub(crate) fn drop_recalls_to(&mut self, session: SessionId) {
        for id in self.recalls_to(session).map(|recall| recall.id).collect::<Vec<_>>() {
            self.close(session, id);
        }
    }

    /// Forgets every question and recall. An answer that comes all the same is harmless.
    pub(crate) fn reset(&mut self) {
        *self = Arbiter { last_recall: self.last_recall, ..Arbiter::default() };
    }
}

impl Waiter {
    pub(crate) fn new(
        session: SessionId,
        id: AskId,
        need: Need,
        also: Vec<Ino>,
        reach: u32,
        seniority: Duration,
        now: Instant,
    ) -> Waiter {
        let is_passing = matches!(need, Need::Stat | Need::List | Need::Lookup { .. } | Need::Open(_));
        let stage = if is_passing { Stage::Passing } else { Stage::Firm { ousted: false } };
        let rank = Instant(now.0.saturating_sub(seniority.min(MAX_SENIORITY).as_nanos() as u64));
        Waiter { session, id, need, also, reach, since: now, rank, stage }
    }

    /// Whether all that `writer` had done when this waiter asked is known to be applied.
    pub(crate) fn has_mark_of(&self, writer: SessionId) -> bool {
        matches!(&self.stage, Stage::Marking(marks) if marks.iter().any(|&(marked, _)| marked == writer))
    }
}

impl State {
    /// Answers every waiter that can be answered, and recalls what the others need.
    pub(crate) fn arbitrate(&mut self, out: &mut Notices) {
        while let Some(ino) = self.arbiter.stirred.pop_first() {
            let Some(mut queue) = self.arbiter.queues.remove(&ino) else { continue };
            self.prune(ino);
            let mut writers = queue.iter().filter(|waiter| matches!(waiter.need, Need::Change { .. }));
            let first = writers.next().map(|waiter| waiter.session);
            let crowded = writers.any(|waiter| Some(waiter.session) != first);
            let is_listing =
                queue.iter().any(|waiter| waiter.need == Need::List && self.arbiter.awaits_marks(waiter));
            let mut ahead = Ahead { is_listing, ..Ahead::default() };
            queue.retain_mut(|waiter| {
                let outcome = self.advance(ino, waiter, crowded, &mut ahead, out);
                outcome.map(|outcome| self.dismiss(waiter, outcome, out)).is_none()
            });
            if !queue.is_empty() {
                self.arbiter.queues.insert(ino, queue);
            }
        }
    }

    fn dismiss(&mut self, waiter: &Waiter, outcome: Outcome, out: &mut Notices) {
        self.sessions.get_mut(waiter.session).expect("waiters leave with their session").asks -= 1;
        self.answer(waiter.session, waiter.id, outcome, out);
    }

    fn advance(
        &mut self,
        ino: Ino,
        waiter: &mut Waiter,
        crowded: bool,
        ahead: &mut Ahead,
        out: &mut Notices,
    ) -> Option<Outcome> {
        let Some(inode) = self.tree.get(ino) else {
            return Some(self.tree.forward(ino).map_or(Outcome::Gone, Outcome::Moved));
        };
        if self.txns.is_in_doubt(ino) {
            probe::reached("waited for a transaction in doubt");
            return None;
        }
        if self.arbiter.awaits_marks(waiter) {
            return None;
        }
        let claim = self.choose(waiter.session, ino, inode, &waiter.need, crowded);
        if let Need::Open(mode) = waiter.need {
            // A holder may have closed the file, and not yet saved that.
            let is_in_way = |(holder, pinned)| {
                (holder != waiter.session && mode.conflicts_with(pinned)).then_some(holder)
            };
            let holders: BTreeSet<_> = self.orphans.pins.on(ino).filter_map(is_in_way).collect();
            if holders.is_empty() || matches!(waiter.stage, Stage::Marking(_)) {
                return Some(Outcome::OpenElsewhere(self.orphans.pins.elsewhere(ino, waiter.session)));
            }
            waiter.stage = Stage::Marking(self.recall(ino, waiter, &claim, holders, Demand::Mark, out));
            return None;
        }
        let is_behind = ahead.blocks(&claim);
        if is_behind && matches!(waiter.stage, Stage::Firm { .. }) {
            ahead.add(claim);
            return None;
        }
        // The attributes of a split directory are not worth a word with each of its writers.
        let is_glance =
            waiter.need == Need::Stat && !self.suits_whole(waiter.session, ino, inode, Mode::Read);
        let writer = self.writer(inode).filter(|&writer| writer != waiter.session);
        let rivals = if is_glance {
            writer.into_iter().collect()
        } else {
            self.rivals(waiter.session, ino, inode, &claim)
        };
        let is_dir = inode.attr.kind == Kind::Dir;

        let is_held_back = is_behind || ahead.is_listing && claim.mode == Mode::Write;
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
        let would_blur = waiter.need == Need::List && self.split(ino).is_some_and(has_many_writers);
        match &mut waiter.stage {
            Stage::Passing if would_blur => {
                probe::reached("stopped several writers for a listing");
                waiter.stage = Stage::Firm { ousted: false };
                self.advance(ino, waiter, crowded, ahead, out)
            }
            Stage::Passing if !rivals.is_empty() && !probe::planted(Bug::SkipRecall) => {
                waiter.stage = Stage::Marking(self.recall(ino, waiter, &claim, rivals, Demand::Mark, out));
                ahead.is_listing |= waiter.need == Need::List;
                None
            }
            Stage::Marking(_) if !rivals.is_empty() && self.leads_to_dir(ino, &waiter.need) => {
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
                let unpressed =
                    rivals.into_iter().filter(|&rival| !self.arbiter.pressed.contains(&(ino, rival)));
                let demand = if writes { Demand::Leave } else { Demand::Share };
                self.recall(ino, waiter, &claim, unpressed.collect(), demand, out);
                ahead.add(claim);
                None
            }
        }
    }

    fn leads_to_dir(&self, dir: Ino, need: &Need) -> bool {
        matches!(need, Need::Lookup { .. })
            && self.named_child(dir, need).is_some_and(|child| child.kind == Kind::Dir)
    }

    fn recall(
        &mut self,
        ino: Ino,
        waiter: &Waiter,
        claim: &Claim,
        rivals: BTreeSet<SessionId>,
        demand: Demand,
        out: &mut Notices,
    ) -> Vec<(SessionId, RecallId)> {
        let is_few = (1..=FEW_RIVALS).contains(&rivals.len());
        let next = if is_few { self.likely_next(ino, waiter) } else { Vec::new() };
        let recall_from = |rival| {
            let is_in_way = |&ino: &Ino| {
                self.writes_whole(rival, ino) || (demand == Demand::Leave && self.reads_whole(rival, ino))
            };
            let also = next.iter().copied().filter(is_in_way).collect();
            let id = self.arbiter.last_recall.next();
            let recall = Recall { id, ino, span: claim.span(), demand, also };
            out.push(|| Notice::Reply(rival, Reply::Recall(recall.clone())));
            self.arbiter.last_recall = id;
            self.arbiter.recalls.insert((rival, id), OpenRecall { recall, since: self.time });
            if demand > Demand::Mark {
                self.arbiter.pressed.insert((ino, rival));
            }
            (rival, id)
        };
        rivals.into_iter().map(recall_from).collect()
    }

    /// Turns away those who have waited out the recall timeout for `holder`, which is alive but held up.
    pub(crate) fn refuse_overdue(&mut self, holder: SessionId, out: &mut Notices) {
        let (now, recall_timeout) = (self.time, self.promises.recall_timeout);
        let is_overdue = |since| now.since(since) >= recall_timeout;
        let overdue = self.arbiter.open_to(holder).filter(|open| is_overdue(open.since));
        for ino in overdue.map(|open| open.recall.ino).collect::<BTreeSet<_>>() {
            let Some(queue) = self.arbiter.queues.get_mut(&ino) else { continue };
            for waiter in queue.extract_if(.., |waiter| is_overdue(waiter.since)).collect::<Vec<_>>() {
                probe::reached("refused a waiter behind a draining holder");
                self.dismiss(&waiter, Outcome::Busy, out);
            }
            self.arbiter.stir(ino);
        }
        // Nobody waits for these marks any more. The oldest recall stays, since the lease is reckoned from it.
        let overdue = self.arbiter.open_to(holder).skip(1).take_while(|open| is_overdue(open.since));
        let marks = overdue.filter(|open| open.recall.demand == Demand::Mark).map(|open| open.recall.id);
        for id in marks.collect::<Vec<_>>() {
            self.arbiter.close(holder, id);
        }
    }
}
