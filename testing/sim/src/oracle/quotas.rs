//! No call is refused for a quota that has room, nothing crosses a quota's edge, and no tree outgrows its quota by more than its writers' margins.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::{Call, Done, FsError};
use deputy_proto::{Amount, Ino, Kind, Quota, Timestamp};

use super::history::Change;
use super::order::Area;
use super::tree::{Node, Op};
use super::{Oracle, Pending, Tree, broken};
use crate::network::ClientId;
use crate::process::FsResult;

#[derive(Default)]
pub(crate) struct Quotas {
    by_top: BTreeMap<Ino, Limited>,
    /// The tops whose counts were interrupted.
    cut_short: BTreeSet<Ino>,
    /// The clients', if that is not the usual one.
    pub margin: Option<Amount>,
    /// A directory that has named each inode since the first quota. No edge lies between that and any other.
    found_in: BTreeMap<Ino, Ino>,
}

#[derive(Default)]
struct Limited {
    quota: Quota,
    /// Those that it has had before.
    former: Vec<Quota>,
    writers: BTreeSet<ClientId>,
    largest_call: Amount,
}

fn amount(node: &Node) -> Amount {
    Amount { files: 1, bytes: if node.kind == Kind::File { node.data.len() as i128 } else { 0 } }
}

/// Each with a directory that names it.
pub(crate) fn inodes_below(tree: &Tree, top: Ino) -> BTreeMap<Ino, Ino> {
    let (mut found, mut dirs) = (BTreeMap::new(), vec![top]);
    while let Some(dir) = dirs.pop() {
        for target in tree.get(dir).into_iter().flat_map(|it| it.entries.values()) {
            found.insert(target.ino, dir);
            dirs.extend((target.kind == Kind::Dir).then_some(target.ino));
        }
    }
    found
}

pub(crate) fn use_below(tree: &Tree, top: Ino) -> Amount {
    inodes_below(tree, top).keys().filter_map(|&ino| tree.get(ino)).map(amount).sum()
}

/// What `op` would add to `tree`.
fn growth(tree: &Tree, op: &Op) -> Amount {
    let (mut after, ino) = (tree.clone(), op.inos()[0]);
    match op.call {
        Call::Make { .. } | Call::Create { .. } => Amount::FILE,
        Call::Link { .. } if let Some(file) = tree.get(ino).filter(|it| it.is_linkable) => amount(file),
        _ if after.apply(op, None, Timestamp::default()).is_err() => Amount::NOTHING,
        _ => {
            after.get(ino).zip(tree.get(ino)).map_or(Amount::NOTHING, |(new, old)| amount(new) - amount(old))
        }
    }
}

fn exceeds(more: Amount, room: Amount) -> bool {
    more.files > room.files.max(0) || more.bytes > room.bytes.max(0)
}

impl Quotas {
    pub(crate) fn all(&self) -> impl Iterator<Item = (Ino, Quota)> {
        self.by_top.iter().map(|(&top, it)| (top, it.quota))
    }

    /// For a `change` of `tree`. `None` if no directory is known to have named its inode.
    pub(super) fn area_of(&self, tree: &Tree, change: &Change) -> Option<Area> {
        let dir = match (change.print.dirs.first(), change.print.subject) {
            _ if self.by_top.is_empty() => return Some(None),
            (Some(&dir), _) => dir,
            (None, Some(Ino::ROOT)) => return Some(None),
            (None, subject) => match tree.get(subject?)? {
                dir if dir.kind == Kind::Dir => dir.parent,
                _ => *self.found_in.get(&subject?)?,
            },
        };
        Some(self.over(tree, dir).first().copied())
    }

    /// Those that limit a file, or the entries of a directory.
    fn over(&self, tree: &Tree, ino: Ino) -> Vec<Ino> {
        self.above(tree, ino, |it| self.by_top.contains_key(it))
    }

    fn above(&self, tree: &Tree, ino: Ino, is_top: impl Fn(&Ino) -> bool) -> Vec<Ino> {
        let up = |&ino: &Ino| match tree.get(ino) {
            _ if ino == Ino::ROOT => None,
            Some(dir) if dir.kind == Kind::Dir => Some(dir.parent),
            _ => self.found_in.get(&ino).copied(),
        };
        std::iter::successors(Some(ino), up).filter(is_top).collect()
    }

    fn crosses(&self, tree: &Tree, op: &Op) -> bool {
        let inos = op.inos();
        matches!(op.call, Call::Link { .. } | Call::Rename { .. })
            && self.over(tree, inos[0]) != self.over(tree, inos[1])
    }

    fn crosses_a_count(&self, tree: &Tree, op: &Op) -> bool {
        let tops = |side: usize| self.above(tree, op.inos()[side], |it| self.cut_short.contains(it));
        matches!(op.call, Call::Rename { .. }) && tops(0) != tops(1)
    }
}

impl Oracle {
    /// Returns whether the answer needs no other judge. No other call may be under way in a tree while its quota is set.
    pub(super) fn judge_quotas(&mut self, pending: &Pending, result: &FsResult<Done>) -> bool {
        let (tree, op) = (self.history.current(), &pending.op);
        match (&op.call, result) {
            (&Call::SetQuota { dir, limits, .. }, Ok(_)) => {
                let former = self.quotas.by_top.get(&dir).map(|it| it.quota);
                let limited = self.quotas.by_top.entry(dir).or_default();
                limited.quota = limits.applied_to(limited.quota);
                limited.former.extend(former);
                self.quotas.found_in.extend(inodes_below(tree, dir));
                true
            }
            (&Call::SetQuota { dir, counts_entries: true, .. }, Err(FsError::Interrupted)) => {
                self.quotas.cut_short.insert(dir);
                false
            }
            (&Call::SetQuota { dir, .. }, Err(FsError::NotEmpty)) => use_below(tree, dir).files > 0,
            (&Call::SetQuota { dir, .. }, Err(FsError::TooManyLinks)) => {
                self.quotas.cut_short.insert(dir);
                let is_deepest = |top| self.quotas.over(tree, top).len() == deputy_proto::MAX_NESTED_QUOTAS;
                self.quotas
                    .all()
                    .any(|(top, _)| is_deepest(top) && (tree.is_within(top, dir) || tree.is_within(dir, top)))
            }
            // Scripts know what these must show.
            (Call::QuotasOver { .. } | Call::ListQuotas | Call::Locate { .. }, Ok(_)) => true,
            _ if pending.recorded.is_some() => false,
            (_, Err(FsError::CrossesEdge)) => self
                .history
                .since(pending.moment)
                .any(|it| self.quotas.crosses(it, op) || self.quotas.crosses_a_count(it, op)),
            (_, Err(FsError::OverQuota)) => self.history.since(pending.moment).any(|tree| {
                let more = growth(tree, op);
                self.quotas
                    .over(tree, op.inos()[0])
                    .into_iter()
                    .any(|top| self.may_lack_room(pending, top, more))
            }),
            _ => false,
        }
    }

    /// A lone writer that has lost no session knows its tree exactly. Another may go by each inode as it was at any time
    /// since all was last saved.
    fn may_lack_room(&self, pending: &Pending, top: Ino, more: Amount) -> bool {
        let (limited, account) = (&self.quotas.by_top[&top], &self.accounts[&pending.client]);
        let is_alone = limited.writers.iter().all(|&it| it == pending.client) && account.evicted.is_empty();
        let open = account.descriptors.values().filter(|it| !it.is_dir).map(|it| it.ino);
        let opening =
            self.calls.values().chain(self.abandoned.values()).filter(|it| it.client == pending.client);
        let open = open.chain(
            opening.filter(|it| matches!(it.op.call, Call::Create { .. })).filter_map(|it| it.recorded?.1),
        );
        let open =
            Vec::from_iter(open.filter(|&it| self.quotas.over(self.history.current(), it).contains(&top)));
        let mut most = BTreeMap::<Ino, Amount>::new();
        // A directory that another client relocates may be read on both of its shards.
        let twice = Amount { files: limited.writers.len() as i128 * i128::from(!is_alone), bytes: 0 };
        let since =
            if is_alone { self.history.moment() } else { self.history.settled_before(pending.moment) };
        self.history.since(since).any(|tree| {
            for ino in inodes_below(tree, top).into_keys().chain(open.iter().copied()) {
                let so_far = most.entry(ino).or_default();
                *so_far = so_far.combine(tree.get(ino).map_or(Amount::NOTHING, amount), i128::max);
            }
            exceeds(more, limited.quota.room(most.values().copied().sum::<Amount>() + twice))
        })
    }

    /// `change` has just been made to the tree as it was `before`.
    pub(super) fn hold_to_quotas(&mut self, before: &Tree, change: &Change) {
        if self.quotas.by_top.is_empty() {
            return;
        }
        let (tree, op) = (self.history.current(), &change.op);
        if self.quotas.crosses(before, op) {
            broken!(Fair, "{change:?} has crossed the edge of a quota");
        }
        self.quotas.found_in.extend(change.made.map(|ino| (ino, op.inos()[0])));
        let of_subject =
            |tree: &Tree| change.print.subject.and_then(|it| tree.get(it)).map_or(Amount::NOTHING, amount);
        let more = of_subject(tree) - of_subject(before);
        for top in self.quotas.over(tree, op.inos()[0]) {
            let limited = self.quotas.by_top.get_mut(&top).expect("it is one of them");
            limited.writers.insert(change.client);
            limited.largest_call = limited.largest_call.combine(more, i128::max);
            let evicted = limited.writers.iter().filter(|it| !self.accounts[it].evicted.is_empty()).count();
            let margins = Some(limited.writers.len() + evicted).filter(|&it| it > 1).unwrap_or(0) as i128;
            // Another client may have yet to hear of a lower limit.
            let mut quotas = limited.former.iter().chain([&limited.quota]);
            let used = if more == Amount::NOTHING { more } else { use_below(before, top) };
            let is_past = |quota: &Quota| {
                let margin = self.quotas.margin.unwrap_or(Quota::margin(quota).combine(used, i128::min));
                exceeds(
                    more,
                    quota.room(used) + margin.combine(limited.largest_call, |it, call| margins * (it + call)),
                )
            };
            if quotas.all(is_past) {
                broken!(
                    Fair,
                    "{change:?} was carried out, though {top} had {used:?} and {:?}",
                    limited.quota
                );
            }
        }
    }
}
