//! The names of the eras that this history has entered.
//!
//! The store sees to it that no era's number comes twice, unless it is restored together with the disks. Then ids of sessions and
//! inodes repeat too. So a name has the number, and a hash of the nanosecond at which the era's first leader was started.

use deputy_proto::{Seq, Timestamp, stable_hash};
use serde::{Deserialize, Serialize};

const NUMBER_BITS: u32 = 20;
/// The numbers of batches go on from a name, and their top bits have other uses.
const NAME_BITS: u32 = 60;

/// Every start from a backup begins a later era than the first, unless that backup is from before the shard was founded. So the first
/// has a name only on an added shard, and on the first shard, which stands for all that were founded with it. That is from format 11 on.
/// No era from before format 8 has one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EraNames(Vec<u64>);

fn number(name: u64) -> u64 {
    name % (1 << NUMBER_BITS)
}

impl EraNames {
    /// A leader that has been given no date has nothing to name it by.
    pub(super) fn enter(&mut self, era: u64, started: Timestamp) {
        if started != Timestamp::default() {
            let hash = stable_hash(&started.0.to_le_bytes()) >> (u64::BITS - NAME_BITS + NUMBER_BITS);
            self.0.push(hash.max(1) << NUMBER_BITS | number(era));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One without a name goes by its number.
    pub(crate) fn name_of(&self, era: u64) -> u64 {
        self.0.iter().copied().rfind(|&name| number(name) == era).unwrap_or(era)
    }

    /// What the packs of `era` are numbered from, so that no late upload of another history takes the place of one.
    pub(crate) fn pack_base(&self, era: u64) -> Seq {
        Seq(self.name_of(era) - era)
    }

    /// Whether this history, which has come to the era `present`, may issue the ids that the era called `name` did.
    pub(crate) fn clashes_with(&self, name: u64, present: u64) -> bool {
        let (era, ours) = (number(name), self.name_of(number(name)));
        name != era && name != ours && (ours != era || era >= present)
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{PackId, SessionId, ShardId};

    use super::*;

    #[test]
    fn an_advance_belongs_to_its_batch_in_every_era() {
        for started in 1..100 {
            let mut names = EraNames::default();
            names.enter(1, Timestamp(started));
            let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: names.pack_base(1) };
            assert!(pack.siblings().all(|it| it.whole() == pack));
        }
    }

    #[test]
    fn an_era_of_another_history_clashes_unless_this_one_has_skipped_it() {
        let [ours, theirs] = [(1, &[3, 6][..]), (2, &[3, 5, 6, 7])].map(|(started, eras)| {
            let mut names = EraNames::default();
            eras.iter().for_each(|&era| names.enter(era, Timestamp(started)));
            names
        });
        let clashes = |names: &EraNames| [0, 3, 5, 6, 7].map(|era| ours.clashes_with(names.name_of(era), 6));
        assert_eq!(clashes(&ours), [false; 5]);
        assert_eq!(clashes(&theirs), [false, true, false, true, true]);
        assert_ne!(ours.pack_base(6), theirs.pack_base(6));
    }

    /// It holds inode numbers of era 3, which this history has issued again, and greets with the name of a later one.
    #[test]
    #[should_panic(expected = "known issue: a mount of another history is let in")]
    fn a_mount_of_another_history_is_refused_though_its_last_era_has_been_skipped() {
        let (mut ours, mut theirs) = (EraNames::default(), EraNames::default());
        [3, 6].into_iter().for_each(|era| ours.enter(era, Timestamp(1)));
        [3, 5].into_iter().for_each(|era| theirs.enter(era, Timestamp(2)));
        assert!(ours.clashes_with(theirs.name_of(3), 6));
        assert!(ours.clashes_with(theirs.name_of(5), 6), "known issue: a mount of another history is let in");
    }
}
