//! Checking a caller's [`Route`](crate::Route), in the attempt that relies on it.

use deputy_proto::{Ino, Intent, Mode, Place};
use smallvec::SmallVec;

use super::attempt::Attempt;
use crate::api::{Checked, FsError, Hop};
use crate::runtime::{OpResult, Wait};

pub(super) fn ensure(at: &mut Attempt<'_>) -> OpResult<()> {
    let route = at.call.caller().route.clone();
    at.call.also_wake_on(Wait::Route);
    let epoch = Some(at.wb.cache.route_epoch());
    let (mut unchecked, mut checked) =
        (SmallVec::<[&Hop; 4]>::new(), Checked { epoch, ..Checked::default() });
    for hop in route.hops() {
        // The removal of the last directory begins no epoch.
        if !unchecked.is_empty() && hop.checked().epoch == epoch {
            checked = hop.checked().clone();
            break;
        }
        unchecked.push(hop);
    }
    checked.shards.iter().try_for_each(|&shard| at.wb.sessions[shard].ensure_lease(at.now()))?;
    for hop in unchecked.into_iter().rev() {
        if let Err(obstacle) = ensure_hop(at, &hop.place, hop.dir) {
            [hop.place.dir, hop.dir].into_iter().for_each(|dir| at.call.also_wake_on(Wait::Inode(dir)));
            return Err(obstacle);
        }
        for home in [hop.place.dir, hop.dir].map(|dir| at.wb.cache[dir].home()) {
            if !checked.shards.contains(&home) {
                checked.shards.push(home);
            }
        }
        checked._searched = at.wb.cache.note_hop(&hop.place, hop.dir);
        hop.checked().clone_from(&checked);
    }
    Ok(())
}

fn ensure_hop(at: &mut Attempt<'_>, place: &Place, dir: Ino) -> OpResult<()> {
    ensure_kept(at, place.dir)?;
    // Nobody could give its remover the permission any more.
    if let Err(refusal) = at.access(place.dir).search()
        && !at.is_doomed(place.dir)?
    {
        return Err(refusal.into());
    }
    if !at.wb.cache.is_known_at(place, dir) {
        ensure_named(at, place, dir)?;
    }
    ensure_kept(at, dir)
}

/// Makes sure of some right on `dir`. The call holds only those against a recall that it has lacked.
fn ensure_kept(at: &mut Attempt<'_>, dir: Ino) -> OpResult<()> {
    if at.usable(dir)?.is_none() {
        at.ensure_anchored(dir)?;
    }
    Ok(())
}

/// Makes sure of a right on the name. A glimpse can only refute it, since `dir` may have been renamed just after.
fn ensure_named(at: &mut Attempt<'_>, place: &Place, dir: Ino) -> OpResult<()> {
    let name = place.name.clone();
    let intent = match (at.cached_entry(place, Mode::Read)?, at.call.glimpse(place.dir)) {
        (Some(Some(found)), _) if found.ino == dir => return Ok(()),
        (None, None) => Intent::Lookup { name, creating: None, opening: false, taking: false },
        (None, Some(glimpse)) if glimpse.entries.get(&name).is_some_and(|found| found.ino == dir) => {
            Intent::Change { name, range: at.prefixes.range_for_change(place, at.wb.rt.now()) }
        }
        _ => return Err(FsError::Stale.into()),
    };
    at.call.note_needed(place.dir);
    Err(at.query(place.dir, intent))
}
