//! Everything that can be checked within one shard, and the cross-shard references that remain to be matched.

use std::collections::BTreeSet;
use std::mem::{Discriminant, discriminant};

use deputy_namespace::{Dir, Inode, Namespace};
use deputy_proto::{Charge, Ino, Kind, Residence, ShardId};
use deputy_shard::Snapshot;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::ancestry::Ancestry;
use crate::quotas::{Charges, recount};
use crate::tally::Tally;
use crate::{Entry, MAX_VIOLATIONS, Violation};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub shard: ShardId,
    pub inodes: u64,
    pub entries: u64,
    /// Those that can be seen from this shard alone.
    pub violations: Vec<Violation>,
    pub(crate) outbound: Vec<Outbound>,
    pub(crate) inbound: Vec<Inbound>,
    /// Inodes here whose numbers are another shard's. Their origins note that until they are freed.
    pub(crate) relocated: Vec<Ino>,
    pub(crate) forwards: Vec<(Ino, ShardId)>,
    /// Inodes about which other shards' snapshots may rightly disagree with this one.
    pub(crate) unsettled: BTreeSet<Ino>,
    pub(crate) charges: Charges,
    /// How many violations of each kind have been found.
    #[serde(skip)]
    reported: FxHashMap<Discriminant<Violation>, usize>,
}

/// An entry whose inode is not on this shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outbound {
    pub(crate) entry: Entry,
    /// For a directory, its highest ancestor on this shard, if the way there is settled.
    pub(crate) top: Option<Ino>,
    /// The one that its inode should have.
    pub(crate) charge: Charge,
}

/// An inode with fewer names on this shard than it should have in all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inbound {
    pub(crate) ino: Ino,
    pub(crate) kind: Kind,
    pub(crate) parent: Option<Ino>,
    pub(crate) expected: u32,
    pub(crate) found: u32,
    pub(crate) charge: Charge,
}

impl Summary {
    /// `moved` is a [`Capture`](deputy_shard::Capture)'s, or empty if all snapshots are of one moment.
    pub fn of(snapshot: &Snapshot, mut moved: BTreeSet<Ino>) -> Summary {
        let tree = snapshot.namespace();
        moved.extend(snapshot.prepared_inodes());
        let mut summary = Summary {
            shard: tree.shard(),
            inodes: 0,
            entries: 0,
            violations: Vec::new(),
            outbound: Vec::new(),
            inbound: Vec::new(),
            relocated: Vec::new(),
            forwards: tree.forwards().collect(),
            unsettled: moved,
            charges: Charges::of(tree),
            reported: FxHashMap::default(),
        };
        let has_root = tree.get(Ino::ROOT).is_some_and(|root| root.dir().is_some() && root.attr.nlink > 0);
        if tree.shard() == Ino::ROOT.origin() && !has_root {
            summary.report(Violation::NoRoot);
        }
        let mut names = Tally::default();
        for (ino, inode) in tree.iter() {
            inode.dir().into_iter().for_each(|dir| summary.check_entries(tree, ino, &inode, dir, &mut names));
        }
        for (ino, inode) in tree.iter() {
            summary.check_inode(snapshot, ino, &inode, names.get(ino));
        }
        summary.check_ancestry(tree);
        summary.check_numbers(snapshot);
        recount(tree).into_iter().for_each(|violation| summary.report(violation));
        summary
    }

    fn report(&mut self, violation: Violation) {
        let count = self.reported.entry(discriminant(&violation)).or_default();
        *count += 1;
        if *count <= MAX_VIOLATIONS {
            self.violations.push(violation);
        }
    }

    fn check_entries(&mut self, tree: &Namespace, ino: Ino, inode: &Inode, dir: &Dir, names: &mut Tally) {
        let (mut subdirs, charge) = (0, tree.charge_below(ino));
        for entry in Entry::all_in(ino, dir) {
            self.entries += 1;
            subdirs += u32::from(entry.kind == Kind::Dir);
            if !entry.name.is_entry() {
                self.report(Violation::BadName(entry.clone()));
            }
            let Some(child) = tree.get(entry.ino) else {
                self.outbound.push(Outbound { entry, top: None, charge: charge.clone() });
                continue;
            };
            names.add(entry.ino);
            self.charges.compare(&entry, &charge, &tree.charge_of(entry.ino));
            if let Some(violation) = mismatch(&entry, child.attr.kind, child.dir().map(|dir| dir.parent)) {
                self.report(violation);
            }
        }
        match inode.attr.nlink {
            0 if !dir.entries.is_empty() => self.report(Violation::RemovedWithEntries(ino)),
            nlink if nlink == 0 || nlink == subdirs + 2 => {}
            nlink => self.report(Violation::DirLinkCount { dir: ino, nlink, subdirs }),
        }
    }

    fn check_inode(&mut self, snapshot: &Snapshot, ino: Ino, inode: &Inode, found: u32) {
        let (kind, nlink) = (inode.attr.kind, inode.attr.nlink);
        let expected = if kind == Kind::Dir { u32::from(nlink > 0 && ino != Ino::ROOT) } else { nlink };
        self.inodes += 1;
        if found > expected {
            self.report(Violation::NameCount { ino, expected, found });
        } else if found < expected {
            self.inbound.push(Inbound {
                ino,
                kind,
                parent: inode.dir().map(|dir| dir.parent),
                expected,
                found,
                charge: snapshot.namespace().charge_of(ino),
            });
        }
        if ino.origin() != self.shard {
            self.relocated.push(ino);
        }
        for extent in inode.extents() {
            let is_claimed = match extent.pack {
                pack if snapshot.keeps(pack) => {
                    matches!(snapshot.read_resident(extent.source()), Residence::Here(_))
                }
                pack if pack.is_resident()
                    && snapshot.read_resident(extent.source()) == Residence::Dropped =>
                {
                    false
                }
                pack if pack.shard == self.shard => !snapshot.may_yet_claim(pack),
                pack => pack.is_shared() || snapshot.has_borrowed() && !pack.is_resident(),
            };
            if !is_claimed || extent.offset.saturating_add(extent.len.into()) > inode.attr.size {
                self.report(Violation::BadExtent { ino, extent });
            }
        }
    }

    /// Given that every directory has one name, in its parent, only a cycle could cut one off from the root.
    fn check_ancestry(&mut self, tree: &Namespace) {
        let live = |ino| tree.get(ino).filter(|inode| inode.attr.nlink > 0).and_then(|it| it.dir());
        let parent_of = |ino| Some(live(ino)?.parent).filter(|&up| ino != Ino::ROOT && live(up).is_some());
        let mut all = Ancestry::new(parent_of);
        for (ino, _) in tree.iter().filter(|(_, inode)| inode.dir().is_some()) {
            all.top(ino);
        }
        // Walks stop at an unsettled directory, which the join in turn leaves out.
        let mut settled = Ancestry::new(|ino| parent_of(ino).filter(|_| !self.unsettled.contains(&ino)));
        for outbound in self.outbound.iter_mut().filter(|outbound| outbound.entry.kind == Kind::Dir) {
            outbound.top = settled.top(outbound.entry.dir);
        }
        all.cycles.into_iter().for_each(|dir| self.report(Violation::Cycle(dir)));
    }

    fn check_numbers(&mut self, snapshot: &Snapshot) {
        let tree = snapshot.namespace();
        let mut unspent: Vec<_> = snapshot.unspent_numbers().collect();
        unspent.sort_by_key(|range| range.start);
        let granted_twice =
            unspent.windows(2).filter(|two| two[1].start < two[0].end).map(|two| two[1].start);
        let is_unspent = |ino: &Ino| {
            unspent.get(unspent.partition_point(|range| range.end <= *ino)).is_some_and(|it| it.contains(ino))
        };
        let used = tree.iter().map(|(ino, _)| ino).chain(tree.forwards().map(|(ino, _)| ino));
        granted_twice.chain(used.filter(is_unspent)).for_each(|ino| self.report(Violation::Reissuable(ino)));
        for (ino, _) in tree.forwards().filter(|&(ino, _)| tree.get(ino).is_some()) {
            self.report(Violation::Duplicate { ino, shard: self.shard });
        }
    }
}

/// What is wrong with `entry`, given the kind of its inode and, for a directory, its parent.
pub(crate) fn mismatch(entry: &Entry, kind: Kind, parent: Option<Ino>) -> Option<Violation> {
    if kind != entry.kind {
        return Some(Violation::WrongKind { entry: entry.clone(), kind });
    }
    parent
        .filter(|&parent| parent != entry.dir)
        .map(|parent| Violation::WrongParent { entry: entry.clone(), parent })
}
