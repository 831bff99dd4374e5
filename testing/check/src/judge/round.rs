//! Judges the calls on one round's tree, and boils each unexplained answer down to a few calls.

use rustc_hash::FxHashSet;

use super::access::{Access, Found, Key, Registers};
use super::fate::{Fate, Fates, Proof};
use super::history::History;
use super::op::{Op, OpId};
use super::register::{SearchResult, explain};
use super::story::{Promise, Violation};
use super::tree::Tree;
use crate::record::{Call, Cell, Time};

/// One bug breaks many keys, and boiling each down takes time.
pub(super) const MOST_STORIES: usize = 20;

pub(super) struct Round<'a> {
    pub history: &'a History,
    pub ops: &'a [Op],
    pub registers: Registers<'a>,
    pub fates: Fates<'a>,
    pub tree: Tree,
}

impl<'a> Round<'a> {
    pub(super) fn new(history: &'a History, ops: &'a [Op]) -> Round<'a> {
        let tree = Tree::new(ops);
        let (registers, fates) = (Registers::new(history, ops), Fates::new(history, ops));
        Round { history, ops, registers, fates, tree }
    }

    fn accesses(&self, key: Key) -> Vec<Access> {
        self.registers.accesses(key, |id| self.fates.is_kept(id))
    }

    fn explain(&self, accesses: &[Access]) -> SearchResult {
        explain(self.history, self.ops, &self.fates, accesses)
    }

    pub(super) fn explain_every_key(&mut self) -> Vec<Violation> {
        let mut violations = Vec::new();
        let mut broken = FxHashSet::default();
        let mut keys: Vec<Key> = self.registers.keys.keys().copied().collect();
        while !keys.is_empty() {
            // Fates are learnt between passes, so that a story shows the contradiction and not its echo.
            let mut learnt = Vec::new();
            for key in keys {
                let accesses = self.accesses(key);
                match self.explain(&accesses) {
                    SearchResult::Explained(fates) => {
                        learnt.extend(fates.into_iter().map(|fate| (key, fate)))
                    }
                    _ if !broken.insert(key) || violations.len() >= MOST_STORIES => {}
                    SearchResult::Unexplained(index) => violations.push(self.story(key, accesses, index)),
                    SearchResult::TooTangled => {
                        let claim = format!("too many calls on {key} overlap to try every order");
                        violations.push(Violation::about(
                            Promise::Undecided,
                            claim,
                            &self.ops[accesses[0].op],
                        ));
                    }
                }
            }
            for (key, (id, is_kept)) in learnt {
                self.fates.learn(id, if is_kept { Fate::Kept(Proof::Seen(key)) } else { Fate::Lost(key) });
            }
            let news: FxHashSet<OpId> = self.fates.news.drain(..).collect();
            let has_news = |accesses: &[Access]| accesses.iter().any(|access| news.contains(&access.op));
            keys = self.registers.keys.iter().filter(|(_, all)| has_news(all)).map(|(key, _)| *key).collect();
        }
        violations
    }

    /// Leaving out a read can only make the rest easier to explain, so what remains is still a proof.
    fn story(&self, key: Key, mut accesses: Vec<Access>, index: usize) -> Violation {
        let culprit = accesses[index];
        let last = &self.ops[culprit.op];
        let end = if culprit.is_final { Time::NEVER } else { last.end + self.history.uncertainty };
        accesses.retain(|access| self.ops[access.op].start <= end);
        let still_fails = |accesses: &[Access]| matches!(self.explain(accesses), SearchResult::Unexplained(index) if accesses[index].op == culprit.op);
        let reads: Vec<OpId> =
            accesses.iter().filter(|a| a.is_read() && a.op != culprit.op).map(|access| access.op).collect();
        let mut size = reads.len();
        while size > 0 {
            for chunk in reads.chunks(size) {
                let mut fewer = accesses.clone();
                fewer.retain(|access| !access.is_read() || chunk.binary_search(&access.op).is_err());
                if fewer.len() < accesses.len() && still_fails(&fewer) {
                    accesses = fewer;
                }
            }
            size /= 2;
        }

        // The story begins with the last kept change that was over before the answers in it began.
        let answers = accesses.iter().filter(|access| access.is_read() || access.op == culprit.op);
        let first_answer =
            answers.map(|access| if access.is_final { end } else { self.ops[access.op].start }).min();
        let is_basis = |access: &&Access| {
            !access.is_read() && self.fates.is_kept(access.op) && Some(self.ops[access.op].end) < first_answer
        };
        let basis = accesses.iter().rfind(is_basis).map(|access| access.op);
        let mut violation = Violation::new(
            self.broken_promise(culprit, basis),
            format!("no order of these calls explains the answers on {key}"),
        );
        let from = basis.map_or(Time(0), |id| self.ops[id].start - self.history.uncertainty);
        for access in accesses.iter().filter(|access| access.is_final || self.ops[access.op].end >= from) {
            let op = &self.ops[access.op];
            violation.tell(op, remark(op, key, access, self.fates.of(access.op)));
            if !access.is_read() && (Some(access.op) == basis || !self.is_plainly_saved(access.op)) {
                self.fates.explain(access.op, self.fates.of(access.op), &mut violation);
            }
        }
        violation.tell(last, "IMPOSSIBLE");
        violation
    }

    fn is_plainly_saved(&self, id: OpId) -> bool {
        matches!(self.fates.of(id), Fate::Kept(Proof::Syncfs | Proof::Confirmed(_)))
    }

    /// Names the promise by what is wrong with the last change that the answer should have reflected.
    fn broken_promise(&self, culprit: Access, basis: Option<OpId>) -> Promise {
        let last = &self.ops[culprit.op];
        let Some(basis) = basis.filter(|_| !culprit.is_final) else { return Promise::Atomic };
        let synced = match self.fates.of(basis) {
            Fate::Kept(Proof::Precedes(_)) => return Promise::Prefix,
            Fate::Kept(Proof::Confirmed(sync)) => Some(self.ops[sync].end),
            Fate::Kept(Proof::Syncfs) => self.fates.syncfs_after(basis).map(|syncfs| syncfs.end),
            _ => None,
        };
        match (synced.is_some_and(|synced| synced < last.start), &last.call) {
            (_, Call::Write { .. }) => Promise::Locks,
            (true, _) => Promise::SavedLoudOrFresh,
            (false, _) => Promise::FreshOrLoud,
        }
    }

    /// Adds the first answer that another mount got on the key after the change.
    pub(super) fn tell_witness(&self, id: OpId, key: Key, violation: &mut Violation) {
        let change = &self.ops[id];
        let is_witness = |access: &&Access| {
            let op = &self.ops[access.op];
            access.found != Found::Anything && op.end > change.start && op.actor.worker != change.actor.worker
        };
        for access in self.accesses(key).iter().filter(is_witness).take(2) {
            let op = &self.ops[access.op];
            violation.tell(op, remark(op, key, access, self.fates.of(access.op)));
        }
    }

    /// A write may take several requests, so a reader may meet half of one, and two may mix. Appends may not.
    pub(super) fn check_bytes(&self, op: &Op) -> Option<Violation> {
        let uncertainty = self.history.uncertainty;
        let overlap = |a: &Op, b: &Op| a.start <= b.end + uncertainty && b.start <= a.end + uncertainty;
        let may_be_torn = |key: Key| {
            let accesses = self.registers.keys[&key].iter();
            let writes: Vec<_> =
                accesses.filter(|access| !access.is_read()).map(|access| access.op).collect();
            writes.iter().filter(|&&id| self.ops[id].start <= op.end + uncertainty).any(|&id| {
                let write = &self.ops[id];
                overlap(write, op)
                    || write.error.is_some()
                    || !self.is_plainly_saved(id)
                    || writes.iter().any(|&other| other != id && overlap(write, &self.ops[other]))
            })
        };
        let claim = match &op.call {
            Call::Read { file, cells } => {
                let mut torn = cells.iter().zip(0..=u8::MAX).filter(|(cell, _)| **cell == Cell::Torn);
                let (_, index) = torn.find(|(_, index)| !may_be_torn(Key::Cell(*file, *index)))?;
                format!("cell {index} holds bytes that nobody wrote there")
            }
            Call::ReadLog { cells, .. } => {
                let index = cells.iter().position(|cell| !matches!(cell, Cell::Holds(_)))?;
                format!("there is {} where append number {index} should be", cells[index])
            }
            _ => return None,
        };
        Some(Violation::about(Promise::Contents, claim, op))
    }
}

fn remark(op: &Op, key: Key, access: &Access, fate: Fate) -> String {
    match (&op.call, access.found, key) {
        (Call::List { .. }, Found::Is(ino), Key::Name(at)) => format!("with {} = <{ino:#x}>", at.name),
        (Call::List { .. }, _, Key::Name(at)) => format!("without {}", at.name),
        (Call::ReadLog { .. }, Found::Is(place), Key::Append(_, stamp)) => {
            format!("with {stamp} as number {place}")
        }
        (Call::ReadLog { .. }, _, Key::Append(_, stamp)) => format!("without {stamp}"),
        _ if !access.is_read() && fate == Fate::InDoubt => "may be lost".to_owned(),
        _ => String::new(),
    }
}
