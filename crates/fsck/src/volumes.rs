//! Checking that each whole seal covers exactly its tree, and finding the claims and expiries in a tree.
//!
//! A sealed tree does not change, so its shards need not be seen at one moment. It is walked from its top, shard by shard, and what
//! the walk has met is compared with what has the seal's stamp.

use std::collections::{BTreeMap, BTreeSet};

use deputy_namespace::Namespace;
use deputy_proto::{Claim, Ino, Kind, Seal, SealStage, ShardId, Volume};
use deputy_shard::{Repair, may_have_been_rescued};
use serde::{Deserialize, Serialize};

use crate::Violation;

/// The seals that are whole, and whose tops are on this shard.
pub fn whole_seals(tree: &Namespace) -> Vec<Volume> {
    let whole = |(top, xattrs)| {
        let seal = Seal::of(xattrs).filter(|it| it.stage == SealStage::Whole)?;
        has_name(tree, top).then_some(Volume { top, token: seal.token, is_seal: true })
    };
    tree.all_xattrs().filter_map(whole).collect()
}

/// The inodes here that have a name, and the stamp of one of these `seals`.
pub fn stamped(tree: &Namespace, seals: &BTreeSet<Volume>) -> BTreeMap<Volume, Vec<Ino>> {
    let mut stamped = BTreeMap::<_, Vec<_>>::new();
    for (seal, ino) in
        tree.stamped_for_seals().filter(|(seal, ino)| seals.contains(seal) && has_name(tree, *ino))
    {
        stamped.entry(seal).or_default().push(ino);
    }
    stamped
}

/// The directories here whose expiries a repair can end.
pub fn expiring(tree: &Namespace) -> Vec<Ino> {
    tree.all_xattrs().filter(|(_, xattrs)| may_have_been_rescued(xattrs)).map(|(dir, _)| dir).collect()
}

fn has_name(tree: &Namespace, ino: Ino) -> bool {
    tree.get(ino).is_some_and(|it| it.attr.nlink > 0)
}

/// One shard's part of some trees, each of which goes by its top.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    /// By the top of their tree, and by their stamps.
    pub inodes: BTreeMap<(Ino, Option<Volume>), Vec<Ino>>,
    /// The directories that have a claim, or an expiry that a repair can end.
    pub jobs: Vec<Ino>,
    /// Where the trees go on: each a shard, a top and an inode.
    pub rest: Vec<(ShardId, Ino, Ino)>,
}

impl Part {
    /// Each of `starts` is a top, and an inode of its tree.
    pub fn below(tree: &Namespace, starts: Vec<(Ino, Ino)>) -> Part {
        let mut part = Part::default();
        part.rest = tree.walk(starts, |top, ino, attr| {
            part.inodes.entry((top, tree.volume(ino))).or_default().push(ino);
            let xattrs = if attr.kind == Kind::Dir { tree.xattrs(ino) } else { Default::default() };
            let is_job = Claim::of(&xattrs).is_some() || may_have_been_rescued(&xattrs);
            part.jobs.extend(is_job.then_some(ino));
        });
        part
    }
}

/// An inode that has another stamp than its place calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Misfit {
    /// The one whose tree it is in, or else whose stamp it has.
    pub seal: Volume,
    pub is_in_tree: bool,
    pub ino: Ino,
    pub shard: ShardId,
    stamp: Option<Volume>,
}

impl Misfit {
    pub fn repair(self) -> Repair {
        Repair::Stamp { ino: self.ino, from: self.stamp, to: self.is_in_tree.then_some(self.seal) }
    }

    /// One of each kind for each seal.
    pub fn violations(misfits: &BTreeSet<Misfit>) -> Vec<Violation> {
        let violation = |like: &[&Misfit]| match *like[0] {
            Misfit { seal, is_in_tree: true, ino, .. } => Violation::Unsealed { top: seal.top, ino },
            Misfit { seal, ino, .. } => Violation::SealedOutside { top: seal.top, ino },
        };
        let all = Vec::from_iter(misfits);
        all.chunk_by(|a, b| (a.seal, a.is_in_tree) == (b.seal, b.is_in_tree)).map(violation).collect()
    }
}

/// `parts` must be all that is below the tops of the `seals`. `stamped` has what each shard says of those.
///
/// A file with names in two sealed trees may have either stamp. A sealed tree that has come to lie in another becomes a part of that.
pub fn misfits(
    seals: &BTreeSet<Volume>,
    parts: &[(ShardId, Part)],
    stamped: &[(ShardId, BTreeMap<Volume, Vec<Ino>>)],
) -> BTreeSet<Misfit> {
    let by_top = BTreeMap::from_iter(seals.iter().map(|seal| (seal.top, *seal)));
    let met = || {
        let groups = parts.iter().flat_map(|(shard, part)| part.inodes.iter().map(move |it| (*shard, it)));
        groups.flat_map(|(shard, (&(top, stamp), inodes))| {
            let seal = by_top[&top];
            inodes.iter().map(move |&ino| Misfit { seal, is_in_tree: true, ino, shard, stamp })
        })
    };
    let mut fitting = Vec::from_iter(met().filter(|it| it.stamp == Some(it.seal)).map(|it| it.ino));
    fitting.sort_unstable();
    let fits = |ino: Ino| fitting.binary_search(&ino).is_ok();
    let is_unsealed =
        |it: &Misfit| it.stamp != Some(it.seal) && (!fits(it.ino) || by_top.contains_key(&it.ino));
    let inside = BTreeMap::from_iter(met().filter(is_unsealed).map(|it| (it.ino, it)));
    let mut misfits = BTreeSet::from_iter(inside.values().copied());
    for (shard, by_seal) in stamped {
        for (&seal, inodes) in by_seal {
            let outside = inodes.iter().filter(|&&ino| !fits(ino) && !inside.contains_key(&ino));
            let misfit = |&ino| Misfit { seal, is_in_tree: false, ino, shard: *shard, stamp: Some(seal) };
            misfits.extend(outside.map(misfit));
        }
    }
    misfits
}
