//! Ending a removal or a rename whose name another client has taken away.
//!
//! The right to change a name passes from one client to the next, a round trip at a time. But to fail takes no right, and
//! any number of clients can look the name up at once.

use std::time::Duration;

use deputy_proto::{Answer, Intent, Kind, Mode, Place, probe};

use super::attempt::Attempt;
use super::permission::Access;
use crate::api::FsError;
use crate::runtime::{OpError, OpResult, Wait};

/// A call looks when it has waited this long, and again each time that its age has doubled.
const FIRST_LOOK: Duration = Duration::from_secs(1);

/// How an attempt ends that needs `place` to exist, and has met this `obstacle` on the way to its names.
#[cold]
pub(super) fn unless_gone(at: &mut Attempt<'_>, place: &Place, obstacle: OpError) -> OpError {
    let is_queued = at.call.is_missing_a_right() && at.call.retries().shortage.is_none();
    if matches!(obstacle, OpError::WouldBlock(_)) && is_queued && place.name.is_entry() {
        match ensure_gone(at, place) {
            Ok(()) => {
                probe::reached("found a name gone while waiting to change it");
                return FsError::NotFound.into();
            }
            Err(OpError::WouldBlock(wait)) => at.call.also_wake_on(wait),
            // The call finds that out under its rights.
            Err(_) => {}
        }
    }
    obstacle
}

fn ensure_gone(at: &mut Attempt<'_>, place: &Place) -> OpResult<()> {
    let (now, began) = (at.now(), at.call.began());
    if now < began + FIRST_LOOK {
        return Err(Wait::Time(began + FIRST_LOOK).into());
    }
    at.call.also_wake_on(Wait::Inode(place.dir));
    match at.cached_entry(place, Mode::Read)? {
        Some(None) => return Ok(at.access(place.dir).search()?),
        Some(Some(_)) => return Err(Wait::Inode(place.dir).into()),
        None => {}
    }
    for answer in at.call.answers_about(place.dir) {
        if let Answer::Glimpse(glimpse) = answer
            && glimpse.attr.kind == Kind::Dir
            && glimpse.entries.get(&place.name).is_none()
        {
            return Ok(Access::new(at.call.caller(), &glimpse.attr, &glimpse.xattrs).search()?);
        }
    }
    let lookup = Intent::Lookup { name: place.name.clone(), creating: None, opening: false, taking: false };
    if let Some(open) = at.wb.sessions.queries().find_own_right(at.call.ticket(), place.dir, &lookup) {
        return Err(Wait::Answer(open).into());
    }
    if now >= at.call.retries().next_at {
        if at.wb.sessions.queries().is_half_empty() {
            let answer = at.query_aside(place.dir, lookup)?;
            at.call.also_wake_on(answer);
        }
        at.call.retries().next_at = now + now.since(began);
    }
    Err(Wait::Time(at.call.retries().next_at).into())
}
