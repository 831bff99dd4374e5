//! Checking and restoring seals, of which an override can give up a part, and ending the claims and expiries that it has put in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use deputy_fsck::LOST_AND_FOUND;
use deputy_fsck::volumes::{Misfit, Part, misfits};
use deputy_proto::{Ino, ShardId, Volume};
use deputy_shard::Repair;

use crate::scrub::RETRY_INTERVAL;
use crate::{Admin, AdminError, LeaderCall};

/// So many tops fit into one call.
const TOPS_PER_CALL: usize = 16_384;
/// A leader takes so many between two heartbeats.
const REPAIRS_PER_CALL: usize = 1024;

type Repairs = Vec<(ShardId, Repair)>;

impl Admin {
    /// A leader may be behind, or a top on the move. So only what two looks in a row show counts.
    pub(crate) fn seal_misfits(&mut self) -> Result<BTreeSet<Misfit>, AdminError> {
        let first = self.look_at_seals()?;
        Ok(if first.is_empty() { first } else { &first & &self.look_at_seals()? })
    }

    /// Makes each whole seal cover exactly its tree. That tree may not be what kernels have kept, so its top is recalled last.
    pub(crate) fn restore_seals(&mut self, timeout: Duration) -> Result<(), AdminError> {
        let mut mended = BTreeSet::new();
        self.repair_until_done(timeout, |admin| {
            let misfits = admin.seal_misfits()?;
            mended.extend(misfits.iter().map(|it| it.seal));
            Ok(misfits.into_iter().map(|it| (it.shard, it.repair())).collect())
        })?;
        for seal in mended {
            let (shard, _) = self.holders(seal.top)?;
            let recall = Repair::Stamp { ino: seal.top, from: Some(seal), to: Some(seal) };
            self.call_leader::<()>(shard, LeaderCall::Repair(recall))?;
        }
        Ok(())
    }

    /// What is in `lost+found` must wait there for an operator, who must be able to change it.
    pub(crate) fn rescue_lost_jobs(&mut self, timeout: Duration) -> Result<(), AdminError> {
        let is_for_the_lost =
            |name: &str| name.strip_prefix(LOST_AND_FOUND).is_some_and(|it| it.parse::<u64>().is_ok());
        let tops = self.list(Ino::ROOT)?.into_iter().filter(|(name, _)| is_for_the_lost(&name.to_string()));
        let tops = Vec::from_iter(tops.map(|(_, top)| top));
        self.repair_until_done(timeout, |admin| {
            let rescues = |(shard, part): (_, Part)| {
                part.jobs.into_iter().map(move |dir| (shard, Repair::Rescue { dir }))
            };
            Ok(admin.parts_below(tops.iter().copied())?.into_iter().flat_map(rescues).collect())
        })
    }

    /// Ends the expiry of each tree that has a part on the shards that have `gone_back`. Its rescue, or that of something in it, may be
    /// among what they have lost, and what was rescued can have later files on other shards. Returns the paths of those trees.
    pub(crate) fn keep_expiring_trees(
        &mut self,
        gone_back: &BTreeSet<ShardId>,
        timeout: Duration,
    ) -> Result<Vec<String>, AdminError> {
        let mut kept = BTreeSet::new();
        // A walk gives each directory to one top. So of two nested trees, one may be found only once the other is kept.
        self.repair_until_done(timeout, |admin| {
            let mut tops = Vec::new();
            for shard in admin.shards()? {
                let own: Vec<Ino> = admin.call_leader(shard, LeaderCall::Expiring)?;
                tops.extend(own.into_iter().map(|dir| (shard, dir)));
            }
            let parts = admin.parts_below(tops.iter().map(|&(_, dir)| dir))?;
            let behind = parts.iter().filter(|(shard, _)| gone_back.contains(shard));
            let reaching = BTreeSet::from_iter(behind.flat_map(|(_, it)| it.inodes.keys().map(|key| key.0)));
            tops.retain(|(shard, dir)| gone_back.contains(shard) || reaching.contains(dir));
            kept.extend(tops.iter().copied());
            Ok(tops.into_iter().map(|(shard, dir)| (shard, Repair::Keep { dir })).collect())
        })?;
        Ok(self.paths_of(&Vec::from_iter(kept))?.into_values().collect())
    }

    /// Fails when what `plan` gives has not changed for `timeout`.
    fn repair_until_done(
        &mut self,
        timeout: Duration,
        mut plan: impl FnMut(&mut Admin) -> Result<Repairs, AdminError>,
    ) -> Result<(), AdminError> {
        let (mut last, mut changed_at) = (Vec::new(), Instant::now());
        loop {
            let repairs = plan(self)?;
            let Some(&(first, _)) = repairs.first() else { return Ok(()) };
            if repairs != last {
                changed_at = Instant::now();
            } else if changed_at.elapsed() > timeout {
                return Err(AdminError::Unsettled(first));
            }
            for (shard, own) in by_shard(repairs.iter().cloned()) {
                let send = |some: &[Repair]| self.call_leader(shard, LeaderCall::Repairs(some.to_vec()));
                own.chunks(REPAIRS_PER_CALL).try_for_each(send)?;
            }
            last = repairs;
            // The shards may have rights to recall first.
            sleep(RETRY_INTERVAL);
        }
    }

    /// A seal counts only if it was whole both before and after.
    fn look_at_seals(&mut self) -> Result<BTreeSet<Misfit>, AdminError> {
        let (shards, mut stamped) = (Vec::from_iter(self.shards()?), Vec::new());
        let seals = self.whole_seals(&shards)?;
        let parts = self.parts_below(seals.iter().map(|seal| seal.top))?;
        for some in Vec::from_iter(seals.iter().copied()).chunks(TOPS_PER_CALL) {
            for &shard in &shards {
                stamped.push((
                    shard,
                    self.call_leader(shard, LeaderCall::Stamped(some.iter().copied().collect()))?,
                ));
            }
        }
        let mut misfits = misfits(&seals, &parts, &stamped);
        if !misfits.is_empty() {
            let still_whole = self.whole_seals(&shards)?;
            misfits.retain(|it| still_whole.contains(&it.seal));
        }
        Ok(misfits)
    }

    fn whole_seals(&mut self, shards: &[ShardId]) -> Result<BTreeSet<Volume>, AdminError> {
        let each = shards.iter().map(|&shard| self.call_leader::<Vec<Volume>>(shard, LeaderCall::WholeSeals));
        Ok(each.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
    }

    fn parts_below(&mut self, tops: impl Iterator<Item = Ino>) -> Result<Vec<(ShardId, Part)>, AdminError> {
        let mut rest = Vec::from_iter(tops.map(|top| (top.origin(), top, top)));
        let (mut asked, mut parts) = (BTreeSet::new(), Vec::new());
        while !rest.is_empty() {
            let new = rest.drain(..).filter(|&start| asked.insert(start));
            for (shard, starts) in by_shard(new.map(|(shard, top, ino)| (shard, (top, ino)))) {
                for some in starts.chunks(TOPS_PER_CALL) {
                    let mut part: Part = self.call_leader(shard, LeaderCall::PartBelow(some.to_vec()))?;
                    rest.append(&mut part.rest);
                    parts.push((shard, part));
                }
            }
        }
        Ok(parts)
    }
}

pub(crate) fn by_shard<T>(items: impl Iterator<Item = (ShardId, T)>) -> BTreeMap<ShardId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.for_each(|(shard, item)| groups.entry(shard).or_default().push(item));
    groups
}
