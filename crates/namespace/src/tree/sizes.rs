//! How large trees are, for operators. These read much of a shard, and so are for a copy of it.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Amount, Attr, Ino, Kind, ShardId, Volume};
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
        let mut part = PartSizes::default();
        part.rest = self.walk(tops, |tree, ino, attr| {
            if attr.kind != Kind::Dir && attr.nlink > 1 {
                part.linked.insert(ino, (tree, Amount::of(attr)));
            } else {
                let size = part.sizes.entry(tree).or_default();
                *size = *size + Amount::of(attr);
            }
        });
        part
    }

    /// Calls `visit` for the `tops` and what is here below them: once for a directory, and otherwise for each name. Returns where
    /// the trees go on.
    pub fn walk<T: Copy>(
        &self,
        tops: Vec<(T, Ino)>,
        mut visit: impl FnMut(T, Ino, &Attr),
    ) -> Vec<(ShardId, T, Ino)> {
        // A hostile client can make a cycle.
        let (mut rest, mut unvisited, mut dirs) = (Vec::new(), tops, BTreeSet::new());
        while let Some((tree, ino)) = unvisited.pop() {
            let Some(inode) = self.get(ino) else {
                let home = self.forward(ino).unwrap_or(ino.origin());
                rest.extend((home != self.shard()).then_some((home, tree, ino)));
                continue;
            };
            if inode.attr.kind != Kind::Dir || dirs.insert(ino) {
                visit(tree, ino, &inode.attr);
                unvisited.extend(
                    inode.dir().into_iter().flat_map(|it| it.entries.iter()).map(|(_, it)| (tree, it.ino)),
                );
            }
        }
        rest
    }

    /// The inodes here that have a seal's stamp, whether or not its top still has that seal.
    pub fn stamped_for_seals(&self) -> impl Iterator<Item = (Volume, Ino)> {
        self.stamp_pages().flat_map(|(number, page)| {
            let seals = page.iter().filter(|(volume, _)| volume.is_seal);
            seals.flat_map(move |&(volume, bits)| inodes_of(number, bits).map(move |ino| (volume, ino)))
        })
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
