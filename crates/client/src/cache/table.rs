//! The hash table of cached inodes.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, Hasher};

use deputy_proto::Ino;
use rustc_hash::FxBuildHasher;

use super::node::Node;

/// How many consecutive numbers lie side by side in the table.
const RUN: u64 = 8;

/// Nodes are boxed, so that the table's empty slots are small and growing it moves none of them.
pub(super) type Table = HashMap<Ino, Box<Node>, BuildHasherDefault<RunHasher>>;

/// Scatters runs of numbers, not single ones. Files that are made together are used and removed together,
/// and then one miss of the processor's cache serves several.
#[derive(Default)]
pub(super) struct RunHasher(u64);

impl Hasher for RunHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("an inode number is hashed as one integer");
    }

    fn write_u64(&mut self, number: u64) {
        // The table takes the slot from the low bits, and tells neighbours apart by the high ones.
        self.0 =
            FxBuildHasher.hash_one(number / RUN) ^ (number % RUN) ^ (number % RUN).rotate_right(RUN.ilog2());
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
