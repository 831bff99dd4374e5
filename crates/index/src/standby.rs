//! The lists of the shared packs, which each follower of the index's shard keeps in case it comes to lead.
//!
//! A farm has thousands, and reading them all takes a new leader many seconds. So a follower reads each once, when the log names its
//! pack. A list only says where to look. Whether a pack may take new files is for roll calls and reads to show, after the election.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::{Chunk, Instant, PackId};

/// Nobody waits for them, so they leave the store to others.
const MAX_READS: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Each shared pack that the log names, with its list if that has been read.
pub type Lists = BTreeMap<PackId, Option<Vec<Chunk>>>;

#[derive(Default)]
pub struct Standby {
    era: u64,
    lists: Lists,
    /// The newest is last, and is read first.
    queue: Vec<PackId>,
    /// Each with the era in which it began.
    under_way: BTreeMap<PackId, u64>,
    failed: BTreeSet<PackId>,
    retried_at: Instant,
}

impl Standby {
    /// For a replica that has had the index in this `era`.
    pub fn with(era: u64, lists: Lists) -> Standby {
        Standby { era, lists, ..Standby::default() }
    }

    /// The log, which is in this `era`, names these `packs` as confirmed and not retired.
    pub fn follow(&mut self, era: u64, packs: impl Iterator<Item = PackId>) {
        let mut known = std::mem::take(&mut self.lists);
        // An override may have undone the retirement of a pack that has been compacted since its list was read.
        if std::mem::replace(&mut self.era, era) != era {
            known.clear();
        }
        self.lists = packs.map(|pack| (pack, known.remove(&pack).flatten())).collect();
        self.queue_missing();
    }

    /// The next pack whose list is to be read. The result goes to [`on_listed`](Standby::on_listed).
    pub fn next_read(&mut self, now: Instant) -> Option<PackId> {
        if !self.failed.is_empty() && now.since(self.retried_at) >= RETRY_INTERVAL {
            self.retried_at = now;
            self.failed.clear();
            self.queue_missing();
        }
        let pack = self.queue.pop_if(|_| self.under_way.len() < MAX_READS)?;
        self.under_way.insert(pack, self.era);
        Some(pack)
    }

    /// With no `list` if that has failed.
    pub fn on_listed(&mut self, pack: PackId, list: Option<Vec<Chunk>>) {
        let (Some(era), Some(known)) = (self.under_way.remove(&pack), self.lists.get_mut(&pack)) else {
            return;
        };
        match list {
            Some(list) if era == self.era => *known = Some(list),
            Some(_) => self.queue.push(pack),
            None => _ = self.failed.insert(pack),
        }
    }

    pub fn into_lists(self) -> Lists {
        self.lists
    }

    fn queue_missing(&mut self) {
        let missing = self.lists.iter().filter(|(_, list)| list.is_none()).map(|(&pack, _)| pack);
        self.queue =
            missing.filter(|it| !self.under_way.contains_key(it) && !self.failed.contains(it)).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packs(numbers: std::ops::Range<u64>) -> impl Iterator<Item = PackId> {
        numbers.map(|number| PackId::shared(1, number))
    }

    /// Returns how many were read, and the most that were under way.
    fn read_all(standby: &mut Standby, now: Instant, list: Option<Vec<Chunk>>) -> (usize, usize) {
        let (mut count, mut most) = (0, 0);
        loop {
            let begun = Vec::from_iter(std::iter::from_fn(|| standby.next_read(now)));
            if begun.is_empty() {
                return (count, most);
            }
            (count, most) = (count + begun.len(), most.max(begun.len()));
            begun.into_iter().for_each(|pack| standby.on_listed(pack, list.clone()));
        }
    }

    #[test]
    fn each_list_is_read_once_and_is_kept_only_while_the_log_names_its_pack() {
        let (mut standby, now) = (Standby::default(), Instant::default());
        standby.follow(0, packs(0..20));
        assert_eq!(read_all(&mut standby, now, Some(Vec::new())), (20, MAX_READS));
        standby.follow(0, packs(5..22));
        assert_eq!(read_all(&mut standby, now, Some(Vec::new())), (2, 2));
        assert_eq!(standby.into_lists(), packs(5..22).map(|pack| (pack, Some(Vec::new()))).collect());
    }

    #[test]
    fn no_list_outlasts_its_era_even_if_its_read_does() {
        let (mut standby, now) = (Standby::default(), Instant::default());
        standby.follow(0, packs(0..2));
        let [done, late] = [(); 2].map(|()| standby.next_read(now).unwrap());
        standby.on_listed(done, Some(Vec::new()));
        standby.follow(1, packs(0..2));
        standby.on_listed(late, Some(Vec::new()));
        assert!(standby.lists.values().all(Option::is_none));
        assert_eq!(read_all(&mut standby, now, Some(Vec::new())).0, 2);
    }

    #[test]
    fn a_read_that_fails_is_tried_again_twice_a_minute() {
        let mut standby = Standby::default();
        let reads = (0..100).map(|second| {
            standby.follow(0, packs(0..1));
            read_all(&mut standby, Instant::default() + Duration::from_secs(second), None).0
        });
        assert_eq!(reads.sum::<usize>(), 4);
    }
}
