//! Keeping every revocation on every shard, though an override may take a shard back to before it.
//!
//! Each shard logs revocations for itself, and the object store has a record of them in case all go back. The operator has a
//! list in case the store does too. None is ever undone, so every shard must have the union of those.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use deputy_proto::{Format, Principal, ShardId};

use crate::scrub::RETRY_INTERVAL;
use crate::{Admin, AdminError, Call, LeaderCall, Versions};

type Revoked = BTreeSet<Principal>;

impl Admin {
    /// Each shard that lacks a revocation, with that certificate.
    pub(crate) fn lacking_revocations(
        &mut self,
        timeout: Duration,
    ) -> Result<Vec<(ShardId, Principal)>, AdminError> {
        if !self.are_revocations_known() {
            return Ok(Vec::new());
        }
        let mut all = self.add_to_record(Revoked::new(), timeout)?;
        all.extend(
            self.revocation_list.read().map_err(|error| AdminError::RevocationList(error.to_string()))?,
        );
        let by_shard = self.revocations()?;
        all.extend(by_shard.iter().flat_map(|(_, own)| own));
        let lacking =
            |(shard, own): &(_, Revoked)| Vec::from_iter(all.difference(own).map(|&who| (*shard, who)));
        Ok(by_shard.iter().flat_map(lacking).collect())
    }

    /// Returns once the sessions of those certificates have ended too.
    pub(crate) fn restore_revocations(
        &mut self,
        lacking: &[(ShardId, Principal)],
        timeout: Duration,
    ) -> Result<(), AdminError> {
        let (mut pending, deadline) = (lacking.to_vec(), Instant::now() + timeout);
        loop {
            for (shard, who) in std::mem::take(&mut pending) {
                pending.extend((!self.revoke(shard, who)?).then_some((shard, who)));
            }
            match pending.first() {
                None => return Ok(()),
                Some(&(shard, _)) if Instant::now() >= deadline => return Err(AdminError::Unsettled(shard)),
                Some(_) => sleep(RETRY_INTERVAL),
            }
        }
    }

    /// Has the store's record cover all that any shard has.
    pub(crate) fn record_revocations(&mut self, timeout: Duration) -> Result<(), AdminError> {
        if !self.are_revocations_known() {
            return Ok(());
        }
        let all = Revoked::from_iter(self.revocations()?.into_iter().flat_map(|(_, own)| own));
        if all.is_empty() { Ok(()) } else { self.add_to_record(all, timeout).map(drop) }
    }

    /// Whether the servers can tell of them. That goes by their builds, since an override may take every shard back to an older format.
    fn are_revocations_known(&mut self) -> bool {
        let mut versions = self.call_each::<Versions>(&Call::Versions, |_| true).into_values().flatten();
        versions.all(|it| it.own.format >= Format::V11.number())
    }

    /// A shard that is still being added is left out. It opens no session before it has inherited the first shard's.
    fn revocations(&mut self) -> Result<Vec<(ShardId, Revoked)>, AdminError> {
        let statuses = self.cluster_status();
        let is_new = |shard: ShardId| {
            statuses
                .leader(shard)
                .and_then(|(_, it)| it.core)
                .is_some_and(|core| core.shards.counted <= shard.0)
        };
        let counted = statuses.shards().filter(|&shard| !is_new(shard));
        counted.map(|shard| Ok((shard, self.call_leader(shard, LeaderCall::Revoked)?))).collect()
    }

    fn add_to_record(&mut self, more: Revoked, timeout: Duration) -> Result<Revoked, AdminError> {
        let mut recorded = Revoked::new();
        self.share_out([Call::RecordRevocations(more)].into(), timeout, |_, all| recorded = all)?;
        Ok(recorded)
    }
}
