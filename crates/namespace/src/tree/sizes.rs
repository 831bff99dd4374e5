//! How large trees are, for operators. These read much of a shard, and so are for a copy of it.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Amount, Ino, Kind, ShardId, Volume};
use serde::{Deserialize, Serialize};

use super::Namespace;
use crate::stamps::inodes_of;

/// One shard's part of some trees, each of which has a number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartSizes {
    /// It leaves out the `linked` files.
    pub sizes: BTreeMap<u32, Amount>,
    /// The files that have several names, each with a tree that has one. Other shards may lead to them too.
    pub linked: BTreeMap<Ino, (u32, Amount)>,
    /// Where the trees go on.
    pub rest: Vec<(ShardId, u32, Ino)>,
}

impl Namespace {
    /// Counts the `tops` themselves too.
    pub fn sizes_below(&self, tops: Vec<(u32, Ino)>) -> PartSizes {
        // A hostile client can make a cycle.
        let (mut part, mut unvisited, mut dirs) = (PartSizes::default(), tops, BTreeSet::new());
        while let Some((tree, ino)) = unvisited.pop() {
            let Some(inode) = self.get(ino) else {
                let home = self.forward(ino).unwrap_or(ino.origin());
                part.rest.extend((home != self.shard()).then_some((home, tree, ino)));
                continue;
            };
            if inode.attr.kind != Kind::Dir && inode.attr.nlink > 1 {
                part.linked.insert(ino, (tree, Amount::of(&inode.attr)));
            } else if inode.attr.kind != Kind::Dir || dirs.insert(ino) {
                let size = part.sizes.entry(tree).or_default();
                *size = *size + Amount::of(&inode.attr);
                unvisited.extend(
                    inode.dir().into_iter().flat_map(|it| it.entries.iter()).map(|(_, it)| (tree, it.ino)),
                );
            }
        }
        part
    }

    /// What is here of each, without its top.
    pub fn volume_sizes(&self, volumes: &BTreeSet<Volume>) -> BTreeMap<Volume, Amount> {
        let mut sizes = BTreeMap::<Volume, Amount>::new();
        for (number, page) in self.stamp_pages() {
            for &(volume, bits) in page.iter().filter(|(it, _)| volumes.contains(it)) {
                let inodes =
                    inodes_of(number, bits).filter(|&it| it != volume.top).filter_map(|it| self.get(it));
                let size = sizes.entry(volume).or_default();
                *size = *size + inodes.map(|it| Amount::of(&it.attr)).sum();
            }
        }
        sizes
    }
}
