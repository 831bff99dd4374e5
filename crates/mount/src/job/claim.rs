//! Claiming a job's directory, and finding out when another has ended that claim.

use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use deputy_client::{CallId, Caller, FsError, Hindrance, Limits, op};
use deputy_driver::Driver;
use deputy_proto::{Expiry, Ino};

use crate::shell::{Mount, run_task};

/// The kernel uses only even numbers.
const CALL: CallId = CallId(5);

/// Makes one call at a time. Each returns at once, and `done` gets its outcome.
pub(super) struct Claimant(pub(super) &'static Mount);

impl Claimant {
    fn driver(&self) -> &'static Driver {
        &self.0.host().driver
    }

    pub(super) fn force(&self, dir: Ino, done: impl FnOnce(Result<()>) + Send + 'static) {
        self.driver()
            .call(CALL, Caller::default(), op::EndClaim { dir }, |outcome| done(outcome.map_err(Into::into)));
    }

    pub(super) fn find_expiry(&self, dir: Ino, done: impl FnOnce(Result<Option<Expiry>>) + Send + 'static) {
        self.driver().call(CALL, Caller::default(), op::ExpiryOf { dir }, |outcome| {
            done(outcome.map(|found| found.map(|it| *it)).map_err(Into::into))
        });
    }

    /// The servers take the job for gone while no session has its `label`.
    pub(super) fn claim(
        &self,
        dir: Ino,
        label: &str,
        expiry: Option<Expiry>,
        (limits, caller): (Option<Limits>, Caller),
        done: impl FnOnce(Result<Option<Hindrance>>) + Send + 'static,
    ) {
        let label = Bytes::from(label.to_owned());
        let call =
            op::Claim { dir, token: RandomState::new().hash_one(()), label, expiry: expiry.map(Box::new) };
        let (driver, caller) = (self.driver().clone(), Caller { may_have_mounts: true, ..caller });
        self.driver().call(CALL, caller.clone(), call, move |outcome| match (outcome, limits) {
            (Ok(None), Some(limits)) => {
                let call = op::SetQuota { dir, limits, counts_entries: true };
                driver.call(CALL, caller, call, |it| match it {
                    Err(FsError::NotPermitted) => done(Err(anyhow!("only root may raise a quota"))),
                    Err(FsError::TooManyLinks) => {
                        done(Err(anyhow!("quotas nest only {} deep", deputy_proto::MAX_NESTED_QUOTAS)))
                    }
                    it => done(it.map(|()| None).context("cannot set the quota")),
                })
            }
            (Err(FsError::NotPermitted), _) => {
                done(Err(anyhow!("it is in another user's kept tree, whose removal a job would cancel")))
            }
            (Err(FsError::IntoKeptTree), _) => {
                done(Err(anyhow!("it has just been filled, so --keep is refused")))
            }
            (outcome, _) => done(outcome.map_err(Into::into)),
        });
    }

    /// The outcome is whether the claim has been revoked.
    pub(super) fn check(&self, done: impl FnOnce(bool) + Send + 'static) {
        let fs = self.0;
        run_task(async move { done(fs.check_claim(CALL).await) });
    }

    /// Ends this job's revoked claim once its kernel has nothing of the tree, so that nobody need wait out its notice.
    pub(super) fn surrender(self) {
        run_task(async move {
            self.0.empty_kernel().await;
            self.driver().call(CALL, Caller::default(), op::Surrender {}, drop);
        });
    }

    pub(super) fn give_up(&self) {
        self.driver().interrupt(CALL);
    }
}
