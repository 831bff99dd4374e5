//! What a server tells operators of jobs' claims, and how it ends those.

use std::time::Duration;

use deputy_admin::JobTop;
use deputy_client::{Caller, op};
use deputy_namespace::Namespace;
use deputy_proto::{Claim, Expiry, Ino, Timestamp, Volume, Xattrs};
use futures_util::future::try_join_all;

use crate::errand::Errand;
use crate::shared::Shared;

/// If `dir`, which has `xattrs`, is claimed.
pub(crate) fn top(tree: &Namespace, dir: Ino, xattrs: &Xattrs) -> Option<JobTop> {
    let claim = Claim::of(xattrs).filter(|_| tree.get(dir).is_some_and(|it| it.attr.nlink > 0))?;
    let (now, expiry) = (deputy_driver::now().wall, Expiry::of(xattrs));
    let between = |from: Timestamp, to: Timestamp| {
        Duration::from_nanos(to.0.saturating_sub(from.0).max(0).cast_unsigned())
    };
    Some(JobTop {
        volume: Volume { top: dir, token: claim.token, is_seal: false },
        label: String::from_utf8_lossy(claim.label).into(),
        age: Claim::time_of(xattrs).map(|made| between(made, now)),
        keep: expiry.as_ref().map(|it| it.keep),
        left: expiry.and_then(|it| Some(between(now, it.due?).saturating_add(it.left_after_lap()))),
    })
}

pub(crate) fn end_claims(shared: &Shared, volumes: Vec<Volume>) -> anyhow::Result<()> {
    let errand = Errand::start(shared, "expiry")?;
    // Side by side, since each waits out its notice.
    let ends = volumes.into_iter().map(|volume| errand.ask(Caller::default(), op::EndClaimOf { volume }));
    Ok(futures_executor::block_on(try_join_all(ends)).map(drop)?)
}
