//! Waiting until the kernels of other clients have a file's new size or owner.
//!
//! A kernel answers some calls from the size that it has, and so shows it. Whatever another client has seen must be saved,
//! so the change is saved first. The call keeps no right meanwhile, and so holds nobody up.

use deputy_proto::{Answer, Query};

use super::attempt::Attempt;
use crate::calls::{Announcement, Unasked};
use crate::runtime::{OpResult, Wait};

/// The one that the change which has just been made needs, if any.
pub(super) fn needed(at: &mut Attempt<'_>) -> Option<Announcement> {
    let (ino, before) = at.watched?;
    let after = at.wb.stream(ino.origin()).last_work();
    (Unasked::of(at.wb.cache[ino].attr()) != before).then_some(Announcement { ino, after, query: None })
}

/// Blocks until it has been answered. The query goes ahead of its batch, so that it is made even if this client dies.
pub(super) fn ensure_made(at: &mut Attempt<'_>, announcement: &mut Announcement) -> OpResult<()> {
    let Announcement { ino, after, ref mut query } = *announcement;
    let (shard, sessions) = (ino.origin(), &mut *at.wb.sessions);
    if at.call.answers_about(ino).any(|it| matches!(it, Answer::Announced { .. })) || sessions.is_closing() {
        return Ok(());
    }
    if let Some(open) = query.filter(|&it| sessions.queries().is_open(it)) {
        return Err(Wait::Answer(open).into());
    }
    sessions.ensure_attached(at.wb.rt, shard)?;
    // Those that wait out an outage of the store must leave room for readers.
    if after > sessions[shard].stream().saved() && !sessions.queries().is_half_empty() {
        return Err(Wait::Saved(shard, after).into());
    }
    if !sessions.queries().has_room() {
        return Err(Wait::QuerySlot.into());
    }
    let wait = sessions.query(at.wb.rt, shard, at.call.ticket(), Query::Announce { ino, after });
    if let Wait::Answer(sent) = wait {
        *query = Some(sent);
    }
    Err(wait.into())
}
