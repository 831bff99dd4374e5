//! The [`Charge`] of each inode that is under a quota, and the accounts that those add up to. Only the charges are stored.
//!
//! A shard counts, and refuses nothing: whatever reaches it has been answered already.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use deputy_proto::{Account, Amount, Attr, Charge, Ino, MAX_NESTED_QUOTAS, Quota, Xattrs};

use super::exits::Exits;
use super::{InvalidChange, Namespace, require};
use crate::stamps::{StampPage, Stamps, inodes_of};
use crate::undo::Undo;

#[derive(Clone, Default)]
pub(super) struct Quotas {
    charges: Stamps<Charge>,
    pub(super) exits: Exits,
    /// By their tops. None is nothing.
    used: Arc<BTreeMap<Ino, Amount>>,
    /// The directories here that have a quota.
    tops: Arc<BTreeSet<Ino>>,
}

impl Quotas {
    pub(super) fn count(&mut self, charge: &Charge, more: Amount) {
        let all = Arc::make_mut(&mut self.used);
        for top in charge.tops() {
            let used = all.entry(*top).or_default();
            *used = *used + more;
            if *used == Amount::NOTHING {
                all.remove(top);
            }
        }
    }
}

impl Namespace {
    #[inline]
    pub fn charge_of(&self, ino: Ino) -> Charge {
        self.quotas.as_ref().and_then(|it| it.charges.get(ino)).cloned().unwrap_or_default()
    }

    /// That of the entries of `dir`.
    pub fn charge_below(&self, dir: Ino) -> Charge {
        self.charge_of(dir).below(dir, &self.xattrs(dir))
    }

    pub fn account(&self, top: Ino) -> Account {
        let used = self.quotas.as_ref().and_then(|it| it.used.get(&top)).copied().unwrap_or_default();
        let is_named = self.get(top).is_some_and(|it| it.attr.nlink > 0);
        Account { top, used, quota: Quota::of(&self.xattrs(top)).filter(|_| is_named) }
    }

    /// In the order of their tops.
    pub fn accounts(&self, after: Option<Ino>, most: usize) -> Vec<Account> {
        let Some(Quotas { used, tops, .. }) = &self.quotas else { return Vec::new() };
        let rest = (after.map_or(Unbounded, Excluded), Unbounded);
        let tops = used.range(rest).map(|(top, _)| top).take(most).chain(tops.range(rest).take(most));
        BTreeSet::from_iter(tops).into_iter().take(most).map(|&top| self.account(top)).collect()
    }

    /// How many inodes are here of each tree that has a quota, or has been claimed. It reads a word for every 64 of those.
    pub fn tree_sizes(&self) -> BTreeMap<Ino, u64> {
        let mut sizes = BTreeMap::new();
        for (volume, bits) in self.stamp_pages().flat_map(|(_, page)| page) {
            *sizes.entry(volume.top).or_default() += u64::from(bits.count_ones());
        }
        for (&top, size) in &mut sizes {
            *size -= u64::from(self.volume(top).is_some_and(|it| it.top == top));
        }
        sizes.extend(self.accounts(None, usize::MAX).iter().map(|it| (it.top, it.used.files as u64)));
        sizes
    }

    pub fn charge(&mut self, inodes: &[Ino], charge: &Charge) -> Result<(), InvalidChange> {
        inodes.iter().try_for_each(|&ino| {
            let attr = self.get(ino).ok_or(InvalidChange::Missing(ino))?.attr;
            require(charge.tops().len() <= MAX_NESTED_QUOTAS, InvalidChange::OutOfRange(ino))?;
            self.put_charge(ino, Amount::of(&attr), charge.clone());
            Ok(())
        })
    }

    pub fn charge_pages(&self) -> impl Iterator<Item = (u64, &StampPage<Charge>)> {
        self.quotas.iter().flat_map(|it| it.charges.0.iter())
    }

    /// Its inodes must have been restored.
    pub fn restore_charges(&mut self, number: u64, page: StampPage<Charge>) {
        for (charge, bits) in &page {
            let inodes = inodes_of(number, *bits).filter_map(|ino| self.get(ino));
            let used = inodes.map(|inode| Amount::of(&inode.attr)).sum();
            self.quotas.get_or_insert_default().count(charge, used);
            inodes_of(number, *bits).for_each(|ino| self.store_charge(ino, Some(charge.clone())));
        }
    }

    /// `ino` has just been made in `dir`.
    #[inline]
    pub(super) fn charge_new(&mut self, ino: Ino, dir: Ino) {
        if self.quotas.is_some()
            && let charge = self.charge_below(dir)
            && !charge.tops().is_empty()
            && let Some(attr) = self.get(ino).map(|it| it.attr)
        {
            self.put_charge(ino, Amount::of(&attr), charge);
        }
    }

    /// `ino` has left the shard.
    #[inline]
    pub(super) fn discharge(&mut self, ino: Ino, attr: &Attr) {
        if self.quotas.is_some() {
            self.put_charge(ino, Amount::of(attr), Charge::default());
        }
    }

    /// `dir` is not here, and so counts for nothing.
    pub fn charge_forward(&mut self, dir: Ino, charge: Charge) {
        self.put_charge(dir, Amount::NOTHING, charge);
    }

    /// `ino` may count for another amount than `before`.
    #[inline]
    pub(super) fn recount(&mut self, ino: Ino, before: impl FnOnce() -> Amount) {
        let charge = self.charge_of(ino);
        if !charge.tops().is_empty()
            && let Some(inode) = self.get(ino)
        {
            self.count(charge, Amount::of(&inode.attr) - before());
        }
    }

    /// Returns whether `ino` becomes a top, or ceases to be one.
    pub(super) fn index_quota(&mut self, ino: Ino, old: &Xattrs, new: &Xattrs) -> bool {
        let [was_top, is_top] = [old, new].map(|it| Quota::of(it).is_some());
        if is_top != was_top {
            let tops = Arc::make_mut(&mut self.quotas.get_or_insert_default().tops);
            _ = if is_top { tops.insert(ino) } else { tops.remove(&ino) };
        }
        is_top != was_top
    }

    pub(super) fn store_charge(&mut self, ino: Ino, charge: Option<Charge>) {
        self.keeping_exits(ino, |tree| tree.quotas.get_or_insert_default().charges.set(ino, charge));
    }

    fn put_charge(&mut self, ino: Ino, amount: Amount, new: Charge) {
        let old = self.charge_of(ino);
        if old != new {
            let stored = |charge: &Charge| Some(charge.clone()).filter(|it| !it.tops().is_empty());
            self.undo.push(|| Undo::Charge(ino, stored(&old)));
            self.store_charge(ino, stored(&new));
            self.count(old, -amount);
            self.count(new, amount);
        }
    }

    fn count(&mut self, charge: Charge, more: Amount) {
        if more != Amount::NOTHING && !charge.tops().is_empty() {
            self.quotas.get_or_insert_default().count(&charge, more);
            self.undo.push(|| Undo::Counted(charge, more));
        }
    }
}
