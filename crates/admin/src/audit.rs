//! Checking a live cluster. The servers do the work; this end starts it and compares what they find.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::thread;
use std::time::{Duration, Instant};

use deputy_fsck::volumes::Misfit;
use deputy_fsck::{Entry, Plan, Violation, join, plan};
use deputy_proto::{Format, Ino, PackHolds, ServerId, ShardId};
use deputy_shard::{AuditId, Mark};

use crate::scrub::{EXAMINATION_TIMEOUT, NeededPacks, RETRY_INTERVAL};
use crate::{
    Admin, AdminError, Audit, Call, Declined, Examination, Focus, LeaderCall, Lending, Progress,
    ReplicaReport, ServerReport,
};

/// So many fit into one call.
const SUSPECTS_PER_AUDIT: usize = 100_000;

#[derive(Debug, Default)]
pub struct Findings {
    pub inodes: u64,
    pub entries: u64,
    pub packs: u64,
    pub replicas: u64,
    /// Inodes that were checked only within each shard, because they were being renamed or relocated.
    pub unsettled: usize,
    pub violations: Vec<Violation>,
    pub victims: Vec<Entry>,
    needed: NeededPacks,
    /// Those that files need on other shards' packs. Every census counts the shared ones anyway.
    pub(crate) holds: PackHolds,
    /// Of each shard.
    pub(crate) lending: Vec<Lending>,
    plan: Plan,
    mischarged: BTreeSet<Ino>,
    /// Replicas that were not compared, and why.
    pub absent: Vec<(ShardId, AdminError)>,
}

impl Findings {
    /// The inodes for which there is something to repair.
    pub fn suspects(&self) -> BTreeSet<Ino> {
        self.violations
            .iter()
            .filter_map(Violation::suspect)
            .chain(self.plan.unsettled.iter().chain(&self.mischarged).copied())
            .collect()
    }

    /// As many as one audit can inspect, without those that are `beyond_repair`. The repair of any inode rests on what is known of
    /// directories with two copies or in a cycle, so those come first.
    fn next_suspects(&self, beyond_repair: &BTreeSet<Ino>) -> BTreeSet<Ino> {
        let is_basic = |it: &&Violation| {
            matches!(it, Violation::Duplicate { .. } | Violation::Stray { .. } | Violation::Cycle(_))
        };
        let (all, basic) =
            (self.suspects(), self.violations.iter().filter(is_basic).filter_map(Violation::suspect));
        if all.len() <= SUSPECTS_PER_AUDIT {
            return all;
        }
        basic.chain(all.difference(beyond_repair).copied()).take(SUSPECTS_PER_AUDIT).collect()
    }
}

impl Admin {
    /// Repairs the suspects of these `findings`, and what comes to light by that. Gives up when nothing has changed for `timeout`.
    pub fn repair(&mut self, findings: &Findings, timeout: Duration) -> Result<(), AdminError> {
        let (mut last_repairs, mut changed_at, mut beyond_repair) =
            (Vec::new(), Instant::now(), BTreeSet::new());
        let mut suspects = findings.next_suspects(&beyond_repair);
        while !suspects.is_empty() {
            let taken = self.list(Ino::ROOT)?.into_iter().map(|(name, _)| name).collect();
            let mut findings = self.audit_with(&Focus::Suspects(suspects.clone()), timeout)?;
            findings.plan.avoid_names(taken);
            if findings.plan == Plan::default() {
                beyond_repair.append(&mut suspects);
            } else if findings.plan.repairs != last_repairs {
                beyond_repair.clear();
            }
            suspects = findings.next_suspects(&beyond_repair);
            if findings.plan.repairs != last_repairs {
                changed_at = Instant::now();
            } else if changed_at.elapsed() > timeout {
                break;
            }
            if findings.plan == Plan::default() && suspects.is_subset(&beyond_repair) {
                break;
            }
            last_repairs = findings.plan.repairs;
            for (shard, repair) in &last_repairs {
                self.call_leader::<()>(*shard, LeaderCall::Repair(repair.clone()))?;
            }
            // The shards may have rights to recall first.
            thread::sleep(RETRY_INTERVAL);
        }
        Ok(())
    }

    /// Checks the tree, and then the packs. Gives up when it has made no progress for `timeout`.
    pub fn audit(&mut self, reads_contents: bool, timeout: Duration) -> Result<Findings, AdminError> {
        self.audit_telling(reads_contents, timeout, &|_| {})
    }

    /// The same, and calls `tell` once the tree is checked, and as packs are.
    pub fn audit_telling(
        &mut self,
        reads_contents: bool,
        timeout: Duration,
        tell: &(dyn Fn(Progress) + Sync),
    ) -> Result<Findings, AdminError> {
        let mut findings = self.audit_with(&Focus::Packs, timeout)?;
        let unheld = self.confirm_unheld(&findings, timeout)?;
        findings.violations.extend(unheld);
        self.check_seals_and_revocations(&mut findings, timeout)?;
        findings.packs = findings.needed.count() as u64;
        for harm in self.scrub(&findings.needed, reads_contents, timeout, tell)? {
            findings.violations.extend(harm.unreadable);
            findings.victims.extend(harm.victims);
        }
        Ok(findings)
    }

    /// The same as [`audit`](Admin::audit), but it reads no pack.
    pub(crate) fn audit_tree(&mut self, timeout: Duration) -> Result<Findings, AdminError> {
        let mut findings = self.audit_with(&Focus::Suspects(BTreeSet::new()), timeout)?;
        self.check_seals_and_revocations(&mut findings, timeout).map(|()| findings)
    }

    fn check_seals_and_revocations(
        &mut self,
        findings: &mut Findings,
        timeout: Duration,
    ) -> Result<(), AdminError> {
        let check = |admin: &mut Admin| {
            let unrevoked = admin.lacking_revocations(timeout)?.into_iter();
            let misfits = if admin.can_restore_all()? { admin.seal_misfits()? } else { BTreeSet::new() };
            let mut violations = Misfit::violations(&misfits);
            violations.extend(unrevoked.map(|(shard, who)| Violation::Unrevoked { who, shard }));
            Ok::<_, AdminError>(violations)
        };
        let deadline = Instant::now() + timeout;
        loop {
            match check(self) {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    thread::sleep(RETRY_INTERVAL)
                }
                found => return found.map(|violations| findings.violations.extend(violations)),
            }
        }
    }

    /// Whether the shards can log the repairs of seals, claims and expiries.
    pub(crate) fn can_restore_all(&mut self) -> Result<bool, AdminError> {
        Ok(self.call_leader::<u16>(ShardId(0), LeaderCall::Format)? >= Format::V11.number())
    }

    /// Starts again if a leader changes or a replica is still catching up. One try may take longer than `timeout`, which
    /// therefore counts from the end of the first.
    fn audit_with(&mut self, focus: &Focus, timeout: Duration) -> Result<Findings, AdminError> {
        let mut deadline = None;
        let is_behind = |(_, why): &(_, AdminError)| matches!(why, AdminError::Declined { .. });
        loop {
            let result = self.audit_once(focus);
            let may_improve = match &result {
                // A repair goes only by the leaders.
                Ok(_) if matches!(focus, Focus::Suspects(_)) => false,
                Ok(findings) => findings.violations.is_empty() && findings.absent.iter().any(is_behind),
                Err(error) => error.is_transient(),
            };
            if !may_improve || Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + timeout) {
                return result;
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }

    pub(crate) fn audit_once(&mut self, focus: &Focus) -> Result<Findings, AdminError> {
        let mut statuses = self.cluster_status();
        let shards: Vec<_> = statuses.shards().collect();
        let (mut examiners, mut members) = (Vec::new(), Vec::new());
        for &shard in &shards {
            let (leader, status) = statuses.leader(shard).ok_or(AdminError::NoLeader(shard))?;
            let membership = &status.replica.membership;
            examiners.push(leader);
            members.push([&membership.voters[..], &membership.learners].concat());
        }
        let id = AuditId(RandomState::new().hash_one(()));
        for mark in [Mark::Watch, Mark::Capture] {
            shards.iter().try_for_each(|&shard| self.call_leader(shard, LeaderCall::Mark(id, mark)))?;
        }
        // What has moved to a new one would seem to be lost.
        let since =
            self.call_each::<crate::ServerStatus>(&Call::Status, |server| examiners.contains(&server));
        if since.values().flatten().any(|server| server.shards.len() > shards.len()) {
            return Err(AdminError::NoLeader(ShardId(shards.len() as u16)));
        }
        let call = Call::Audit(Audit { id, examiners: examiners.clone(), focus: focus.clone() });
        statuses.servers.retain(|_, status| status.is_ok());
        let is_up = |server| statuses.servers.contains_key(&server);
        let mut answers = self.converse(EXAMINATION_TIMEOUT, is_up, |_, ask| ask(&call));

        let (mut findings, mut summaries, mut inspections) = (Findings::default(), Vec::new(), Vec::new());
        for ((shard, one), members) in shards.into_iter().zip(examiners).zip(members) {
            let ReplicaReport { digest, examination } = take_report(&mut answers, one, shard)?;
            let Examination { summary, inspection, packs, lending } =
                examination.ok_or(AdminError::NoLeader(shard))?;
            findings.inodes += summary.inodes;
            findings.entries += summary.entries;
            let borrowed = packs.iter().filter(|(pack, _)| !pack.is_shared() && pack.shard != shard);
            findings
                .holds
                .extend(borrowed.filter_map(|&(pack, _)| Some(((pack, shard), lending.latest_loan?))));
            findings.lending.push(lending);
            findings.needed.add(shard, packs);
            summaries.push(summary);
            inspections.push(inspection);
            findings.replicas += members.len() as u64;
            for other in members.into_iter().filter(|&other| other != one) {
                match take_report(&mut answers, other, shard) {
                    Ok(report) if report.digest == digest => {}
                    Ok(_) => findings.violations.push(Violation::ReplicasDiffer { shard, one, other }),
                    Err(why) => findings.absent.push((shard, why)),
                }
            }
        }
        let verdict = join(&summaries);
        findings.violations.extend(verdict.violations);
        findings.replicas -= findings.absent.len() as u64;
        if let Focus::Suspects(suspects) = focus {
            findings.plan = plan(suspects, &Vec::from_iter(summaries.iter().zip(&inspections)));
        }
        Ok(Findings { unsettled: verdict.unsettled, mischarged: verdict.mischarged, ..findings })
    }
}

fn take_report(
    answers: &mut BTreeMap<ServerId, Result<ServerReport, AdminError>>,
    server: ServerId,
    shard: ShardId,
) -> Result<ReplicaReport, AdminError> {
    let Some(Ok(reports)) = answers.get_mut(&server) else { return Err(AdminError::Silent(server)) };
    let report =
        reports.remove(&shard).unwrap_or_else(|| Err(Declined::Busy("it has not joined yet".into())));
    report.map_err(|reason| AdminError::Declined { server, reason })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_suspects_is_inspected_in_calls_that_fit() {
        let (orphans, cycle) = ((0..150_000).map(|it| Violation::Orphan(Ino(1 << 50 | it))), Ino(1 << 51));
        let findings = Findings {
            violations: orphans.chain([Violation::Cycle(cycle)]).collect(),
            ..Findings::default()
        };
        let first = findings.next_suspects(&BTreeSet::new());
        let second = findings.next_suspects(&first);
        assert_eq!(&first | &second, findings.suspects());
        for suspects in [first, second] {
            assert!(
                suspects.contains(&cycle)
                    && deputy_proto::encode(&suspects).len() < crate::MAX_CALL_BYTES - 4096
            );
        }
    }
}
