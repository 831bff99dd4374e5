//! Checking and restoring the [holds](deputy_proto::PackHolds) of clones, which an override can give up.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use deputy_fsck::{MAX_VIOLATIONS, Violation};
use deputy_proto::{MAX_PACKS_TO_HOLD, PackId, ShardId};

use crate::scrub::RETRY_INTERVAL;
use crate::{Admin, AdminError, Findings, Focus, LeaderCall, Lending};

/// Well within a round of the collector, which ends a hold again if its last copy has gone meanwhile.
const HOLDS_INTERVAL: Duration = Duration::from_millis(20);

impl Findings {
    fn unheld(&self) -> BTreeSet<(PackId, ShardId)> {
        let lacks = |hold: &(PackId, ShardId)| {
            let keeper = self.lending.get(usize::from(hold.0.keeper().0));
            keeper.and_then(|it| it.held.as_ref()).is_some_and(|held| !held.contains(hold))
        };
        self.holds.keys().copied().filter(lacks).collect()
    }
}

impl Admin {
    /// Two shards are not seen at one moment, and a clone may come or go between. So a hold is missing only if its keeper
    /// lacks it between two audits that show a file which needs it.
    pub(crate) fn confirm_unheld(
        &mut self,
        first: &Findings,
        timeout: Duration,
    ) -> Result<Vec<Violation>, AdminError> {
        let mut unheld = first.unheld();
        for _ in 0..2 {
            if !unheld.is_empty() {
                unheld = &unheld & &self.audit_leaders(Instant::now() + timeout)?.unheld();
            }
        }
        let violation = |(pack, borrower)| Violation::Unheld { pack, borrower };
        Ok(unheld.into_iter().take(MAX_VIOLATIONS).map(violation).collect())
    }

    /// Makes sure that each clone which has been made by now has its holds. One that is not saved is in no audit, so this first
    /// waits for the open loans to end.
    pub fn restore_all_holds(&mut self, timeout: Duration) -> Result<(), AdminError> {
        let deadline = Instant::now() + timeout;
        let mut findings = self.audit_leaders(deadline)?;
        let latest = Vec::from_iter(findings.lending.iter().map(|it| it.latest_loan));
        let open = |(shard, (lending, &latest)): (u16, (&Lending, _))| {
            let (session, _) = lending.oldest_open_loan.filter(|&(_, loan)| Some(loan) <= latest)?;
            Some(AdminError::UnsavedClone(ShardId(shard), session))
        };
        while let Some(error) = (0..).zip(findings.lending.iter().zip(&latest)).find_map(open) {
            if Instant::now() >= deadline {
                return Err(error);
            }
            sleep(RETRY_INTERVAL);
            findings = self.audit_leaders(deadline)?;
        }
        self.restore_holds(&findings, timeout)
    }

    /// Has each shard log the holds that the files of other shards were found to need on its packs, if it lacks them.
    pub(crate) fn restore_holds(&mut self, findings: &Findings, timeout: Duration) -> Result<(), AdminError> {
        let holds = Vec::from_iter(findings.holds.clone());
        let by_keeper = holds.chunk_by(|((pack, _), _), ((next, _), _)| pack.keeper() == next.keeper());
        for some in by_keeper.flat_map(|it| it.chunks(MAX_PACKS_TO_HOLD)) {
            let (keeper, deadline) = (some[0].0.0.keeper(), Instant::now() + timeout);
            while !self.call_leader(keeper, LeaderCall::RestoreHolds(some.iter().copied().collect()))? {
                if Instant::now() >= deadline {
                    return Err(AdminError::Unsettled(keeper));
                }
                sleep(HOLDS_INTERVAL);
            }
        }
        Ok(())
    }

    /// It waits for no follower, since one that an override has passed over never catches up.
    fn audit_leaders(&mut self, deadline: Instant) -> Result<Findings, AdminError> {
        loop {
            match self.audit_once(&Focus::Packs) {
                Err(error) if error.is_transient() && Instant::now() < deadline => sleep(RETRY_INTERVAL),
                findings => return findings,
            }
        }
    }
}
