//! Keeps a job whose claim has been ended from changing anything outside its directory.
//!
//! The client that serves the job there can't look at the claim: its right on the top would recall the job's own work. So it is told for how
//! long the claim is sure to stand, and looks at that in each change's own attempt.

use std::time::Duration;

use deputy_proto::Instant;

use super::attempt::Attempt;
use crate::api::FsError;
use crate::cache::Fence;
use crate::runtime::{OpResult, Wait};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) fn set(at: &mut Attempt<'_>, until: Option<Instant>) -> OpResult<()> {
    at.wb.cache.claims().fence = until.map_or(Fence::Closed, Fence::OpenUntil);
    Ok(())
}

#[inline]
pub(super) fn ensure_open(at: &mut Attempt<'_>) -> OpResult<()> {
    let fence = at.wb.cache.claims().fence;
    match fence {
        Fence::OpenUntil(end) if at.now() >= end => Err(Wait::Time(at.now() + LOOK_INTERVAL).into()),
        Fence::None | Fence::OpenUntil(_) => Ok(()),
        Fence::Closed => Err(FsError::Lost.into()),
    }
}
