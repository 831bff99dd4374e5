//! Where each quota's tree goes on from this shard. Nothing of this is stored.
//!
//! An *exit* is an entry whose inode was born on another shard, or the forward of a directory, which keeps its charge for that.
//! All of a tree can be reached from its top. So a shard has none of it, unless it has the top or some exit leads there.

use std::collections::BTreeMap;
use std::sync::Arc;

use deputy_proto::{Charge, Ino, ShardId, Target};

use super::Namespace;

/// How many there are, by their tops and where they lead. None is zero.
pub(super) type Exits = Arc<BTreeMap<(Ino, ShardId), i64>>;

impl Namespace {
    /// The shards that they lead to.
    pub fn exits(&self, top: Ino) -> impl Iterator<Item = ShardId> {
        let all = self
            .quotas
            .iter()
            .flat_map(move |it| it.exits.range((top, ShardId(0))..=(top, ShardId(u16::MAX))));
        all.map(|(&(_, shard), _)| shard)
    }

    /// For a `change` of whether `ino` is here or forwarded, or of the charge of its entries.
    #[inline]
    pub(super) fn keeping_exits<T>(&mut self, ino: Ino, change: impl FnOnce(&mut Namespace) -> T) -> T {
        self.count_exits_of(ino, -1);
        let outcome = change(self);
        self.count_exits_of(ino, 1);
        outcome
    }

    #[inline]
    pub(super) fn on_entry_changed(&mut self, dir: Ino, was: Option<Target>, now: Option<Target>) {
        if self.quotas.is_some() {
            for (target, more) in [(was, -1), (now, 1)] {
                if let Some(shard) = target.map(|it| it.ino.origin()).filter(|&it| it != self.shard) {
                    self.count_exits(&self.charge_below(dir), &[shard], more);
                }
            }
        }
    }

    #[inline]
    fn count_exits_of(&mut self, ino: Ino, more: i64) {
        if self.quotas.is_some()
            && let charge = self.charge_below(ino)
            && !charge.tops().is_empty()
        {
            let entries = self.dir(ino).into_iter().flat_map(|dir| dir.entries.iter());
            let origins = entries.map(|(_, target)| target.ino.origin()).filter(|&it| it != self.shard);
            let shards = Vec::from_iter(origins.chain(self.forward(ino)));
            self.count_exits(&charge, &shards, more);
        }
    }

    fn count_exits(&mut self, charge: &Charge, shards: &[ShardId], more: i64) {
        for key in shards.iter().flat_map(|&shard| charge.tops().iter().map(move |&top| (top, shard))) {
            let all = Arc::make_mut(&mut self.quotas.get_or_insert_default().exits);
            if *all.entry(key).and_modify(|it| *it += more).or_insert(more) == 0 {
                all.remove(&key);
            }
        }
    }
}
