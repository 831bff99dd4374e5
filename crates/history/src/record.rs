//! The contents of an object of marks.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{ServerId, ShardId, decode};
use deputy_replica::{Mark, Position, era_start};
use serde::{Deserialize, Serialize};

/// Any client can write to the store, and should not use up the eras with one false ticket.
pub(crate) const MAX_SPENT_AT_ONCE: u64 = 256;

/// One server's object, or all of them joined.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) founders: Vec<ServerId>,
    pub(crate) shards: BTreeMap<ShardId, Mark>,
    /// How many tickets have been spent. The marks count those.
    pub(crate) spent: u64,
}

impl Record {
    /// No record fits both shapes, unless it has no marks.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Record> {
        type MarkOfFormat7 = (Position, Duration, u64, u64, u64, u64);
        decode(bytes).ok().or_else(|| {
            let (founders, shards, spent): (_, BTreeMap<ShardId, MarkOfFormat7>, _) = decode(bytes).ok()?;
            let shards =
                shards.into_iter().map(|(shard, (commit, lease, overrides, era, begun, setback))| {
                    (shard, Mark { commit, lease, overrides, era, begun, setback, ..Mark::default() })
                });
            Some(Record { founders, shards: shards.collect(), spent })
        })
    }

    pub(crate) fn of(&self, shard: ShardId) -> Mark {
        let unmarked = Mark { begun: self.spent.min(MAX_SPENT_AT_ONCE), ..Mark::default() };
        self.shards.get(&shard).copied().unwrap_or(unmarked)
    }

    pub(crate) fn count_spent(&mut self, spent: u64) {
        let more = spent.saturating_sub(self.spent).min(MAX_SPENT_AT_ONCE);
        self.shards.values_mut().for_each(|mark| mark.begun += more);
        self.spent = self.spent.max(spent);
    }

    pub(crate) fn add(&mut self, marks: impl IntoIterator<Item = (ShardId, Mark)>) {
        for (shard, mark) in marks {
            self.shards.insert(shard, self.of(shard).join(mark));
        }
    }

    /// All that a replica which has joined needs of it: of a commit only its era, and whether the shard has served.
    pub(crate) fn without_positions(&self) -> Record {
        let rounded = |mark: &Mark| {
            let commit = Position { term: era_start(mark.commit.term), index: mark.commit.index.min(2) };
            Mark { commit, ..*mark }
        };
        Record {
            shards: self.shards.iter().map(|(&shard, mark)| (shard, rounded(mark))).collect(),
            ..self.clone()
        }
    }

    pub(crate) fn has_news_for(&self, stored: &Record) -> bool {
        self.shards.iter().any(|(shard, mark)| mark.has_served() && *mark != stored.of(*shard))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_positions_within_an_era_are_routine() {
        let at = |term, index| Mark { commit: Position { term, index }, ..Mark::default() };
        let gist =
            |mark| Record { shards: [(ShardId(0), mark)].into(), ..Record::default() }.without_positions();
        let usual = at(1, 5);
        assert!(gist(usual) == gist(at(7, 900)));
        let store_lease = Duration::from_secs(1);
        for other in [at(1, 1), at(1_000_001, 6), Mark { begun: 1, ..usual }, Mark { store_lease, ..usual }] {
            assert!(gist(usual) != gist(other), "{other:?}");
        }
    }

    #[test]
    fn marks_of_format_7_are_read() {
        let record = Record::decode(&[1, 5, 1, 0, 1, 9, 2, 0, 3, 4, 6, 1, 7]).unwrap();
        let (commit, lease) = (Position { term: 1, index: 9 }, Duration::from_secs(2));
        let mark = Mark { commit, lease, overrides: 3, era: 4, begun: 6, setback: 1, ..Mark::default() };
        assert_eq!((record.of(ShardId(0)), record.spent, record.founders), (mark, 7, vec![ServerId(5)]));
    }
}
