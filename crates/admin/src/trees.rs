//! The largest trees that the shards know of: those that have a quota, or that a job has claimed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use deputy_proto::{Ino, ShardId};
use serde::Serialize;

use crate::{Admin, AdminError, Declined, LeaderCall};

#[derive(Clone, Debug, Serialize)]
pub struct TreeSize {
    pub path: String,
    pub files: u64,
}

impl Admin {
    /// Largest first. It counts only what is on those of the `shards` that answer.
    pub fn largest_trees(&mut self, shards: impl Iterator<Item = ShardId>, most: usize) -> Vec<TreeSize> {
        let mut sizes = BTreeMap::<Ino, u64>::new();
        for shard in shards {
            let part: BTreeMap<Ino, u64> = self.call_leader(shard, LeaderCall::TreeSizes).unwrap_or_default();
            part.into_iter().for_each(|(top, files)| *sizes.entry(top).or_default() += files);
        }
        let mut sizes = Vec::from_iter(sizes.into_iter().filter(|&(_, files)| files > 0));
        sizes.sort_by_key(|&(_, files)| Reverse(files));
        let named =
            sizes.into_iter().take(most).filter_map(|(top, files)| match self.path_of(top.origin(), top) {
                // Its files have been moved elsewhere, or are about to be deleted.
                Err(
                    AdminError::NoSuchPath(_) | AdminError::Declined { reason: Declined::NoSuchInode(_), .. },
                ) => None,
                path => Some(TreeSize { path: path.unwrap_or_else(|_| format!("inode {top}")), files }),
            });
        named.collect()
    }
}
