//! The search upwards from the directories that a transaction moves, across shards.
//!
//! From its start until its batches are applied, their new parents are *intended*, and other climbs follow those as well as the
//! present ones. Take any set of moves that would make a cycle. Each of its links is present or intended for the whole of the
//! climb that begins last, so that one finds it. Nothing is locked, and no right is relied on: a silent client loses its anchors.
//!
//! An honest client holds a directory until its move is saved, and nobody can move another below it meanwhile. So its climb finds
//! no cycle of its own, however the ancestors are moved about. A cycle through another's intention proves nothing, and the climb starts again.
//! One that has none of its own links is another climb's business: the old and new parents of any inversion make one.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Ancestry, Finding, Ino, Question, ShardId, TxnId, Vote, probe};

use super::survey::MAX_DIRS;

/// What has been found so far.
#[derive(Default)]
pub(super) struct Climb {
    dirs: BTreeMap<Ino, Ancestry>,
    has_begun: BTreeMap<TxnId, bool>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Ask(Vec<(ShardId, Question)>),
    Clear,
    Cycle,
    /// A directory would move into one that does not exist.
    Nowhere,
    /// It depends on what becomes of another batch.
    Unclear,
}

/// Why a directory is taken to have a parent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Ground {
    Present,
    Own,
    /// It depends on another batch.
    Intended,
}

/// From each directory that has been reached to its parents.
type Links = BTreeMap<Ino, Vec<(Ino, Ground)>>;

impl Climb {
    pub(super) fn learn(&mut self, question: &Question, finding: &Finding) {
        match (question, finding) {
            (&Question::HasBegun(txn), &Finding::HasBegun(it)) => {
                probe::reached("met a prepared move in a climb");
                self.has_begun.insert(txn, it);
            }
            (_, Finding::Above(dirs)) => self.dirs.extend(dirs.iter().cloned()),
            _ => {}
        }
    }

    /// `votes` are those of all shards of `own`.
    pub(super) fn step(&self, own: TxnId, votes: &[&Vote], shards: u16) -> Step {
        let mut ahead = Vec::from_iter(votes.iter().flat_map(|vote| &vote.moved).copied());
        let (mut links, mut unknown, mut txns) =
            (Links::new(), BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        while let Some(dir) = ahead.pop() {
            if dir == Ino::ROOT || links.contains_key(&dir) {
                continue;
            }
            let own_parents = votes.iter().filter_map(|vote| vote.parents.get(&dir));
            let mut parents = Vec::from_iter(own_parents.map(|&it| (it, Ground::Own)));
            match self.dirs.get(&dir) {
                None if dir.origin().0 >= shards => {}
                None => unknown.entry(dir.origin()).or_default().push(dir),
                Some(&Ancestry::Moved(home)) => unknown.entry(home).or_default().push(dir),
                Some(Ancestry::Parents { present, intended }) => {
                    let present = present.filter(|_| parents.is_empty());
                    for &(parent, txn) in intended {
                        match txn.map_or(Some(&true), |txn| self.has_begun.get(&txn)) {
                            Some(true) => parents.push((parent, Ground::Intended)),
                            // Its own climb will come later, and it may be waiting for this very batch.
                            Some(false) => {}
                            None => txns.extend(txn),
                        }
                    }
                    // A move away from there may have committed already.
                    let ground = if parents.is_empty() { Ground::Present } else { Ground::Intended };
                    parents.extend(present.map(|it| (it, ground)));
                }
            }
            ahead.extend(parents.iter().map(|&(parent, _)| parent));
            links.insert(dir, parents);
        }
        let above = unknown.iter().flat_map(|(&shard, dirs)| {
            dirs.chunks(MAX_DIRS).map(move |dirs| (shard, Question::Above { dirs: dirs.into(), asker: own }))
        });
        let questions =
            Vec::from_iter(above.chain(txns.iter().map(|&it| (it.coordinator, Question::HasBegun(it)))));
        if questions.is_empty() { judge(&links) } else { Step::Ask(questions) }
    }
}

fn judge(links: &Links) -> Step {
    // A present parent may have been emptied and removed since. One that is only intended might yet be made, anywhere.
    let leads_nowhere = |ground| {
        let is_missing = |dir| links.get(dir).is_some_and(Vec::is_empty);
        links.values().flatten().any(|(parent, it)| *it == ground && is_missing(parent))
    };
    match may_close_a_cycle(links) {
        _ if leads_nowhere(Ground::Own) => Step::Nowhere,
        false if !leads_nowhere(Ground::Intended) && !has_cycle(links, Ground::Present) => Step::Clear,
        // Parents that were read at different moments can make a cycle by themselves.
        true if has_cycle(links, Ground::Own) && !has_cycle(links, Ground::Present) => Step::Cycle,
        _ => Step::Unclear,
    }
}

/// Whether one of the climb's own links lies on a cycle, on any grounds.
fn may_close_a_cycle(links: &Links) -> bool {
    let suspects = on_or_above_cycles(links, Ground::Intended);
    let parents = |dir: &Ino| links.get(dir).into_iter().flatten();
    suspects.iter().any(|dir| {
        let mut ahead = Vec::from_iter(parents(dir).filter(|it| it.1 == Ground::Own).map(|it| it.0));
        let mut seen = BTreeSet::new();
        while let Some(above) = ahead.pop() {
            if seen.insert(above) {
                ahead.extend(parents(&above).map(|it| it.0));
            }
        }
        seen.contains(dir)
    })
}

fn has_cycle(links: &Links, grounds: Ground) -> bool {
    !on_or_above_cycles(links, grounds).is_empty()
}

/// Among the links on `grounds` and firmer ones. It takes away directories with nothing below them, for as long as there are any.
fn on_or_above_cycles(links: &Links, grounds: Ground) -> BTreeSet<Ino> {
    let parents =
        |dir: Ino| links.get(&dir).into_iter().flatten().filter(|it| it.1 <= grounds).map(|it| it.0);
    let mut children = BTreeMap::<Ino, usize>::new();
    links.keys().flat_map(|&dir| parents(dir)).for_each(|it| *children.entry(it).or_default() += 1);
    let mut leaves = Vec::from_iter(links.keys().copied().filter(|it| !children.contains_key(it)));
    while let Some(leaf) = leaves.pop() {
        for parent in parents(leaf) {
            let count = children.get_mut(&parent).expect("it was counted");
            *count -= 1;
            leaves.extend((*count == 0).then_some(parent));
        }
    }
    children.into_iter().filter(|&(_, count)| count > 0).map(|(dir, _)| dir).collect()
}
