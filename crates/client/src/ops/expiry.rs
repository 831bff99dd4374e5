//! Counting the time of a tree's [`Expiry`], and each step of its removal.
//!
//! A rename of the top ends its expiry in the same batch. Each removal checks in its own attempt that the expiry still stands.

use std::time::Duration;

use deputy_proto::{Expiry, Ino, Kind, MAX_XATTR_BYTES, Mode, Place, Target, Timestamp};

use super::attempt::Attempt;
use super::{claims, kept_trees, names};
use crate::api::{FsError, Unnamed, Victim};
use crate::runtime::OpResult;

/// This client's job has lasted until now, though it may have been evicted. Only a server sets the time, by its own clock.
pub(super) fn put_off(at: &mut Attempt<'_>) -> OpResult<()> {
    let Some(own) = at.wb.cache.claims().own else { return Ok(()) };
    match at.expiry_of(own.top)? {
        Some(expiry @ Expiry { due: Some(_), .. }) if at.claim_on(own.top)? == Some(own) => {
            set(at, own.top, Some(expiry.restarted()))
        }
        _ => Ok(()),
    }
}

pub(super) fn begin(at: &mut Attempt<'_>, dir: Ino, expiry: &Expiry) -> OpResult<()> {
    let node = at.ensure_whole(dir, Mode::Write)?;
    let (home, bytes) = (node.home(), node.xattrs().clone().with_expiry(Some(expiry)).bytes());
    let earlier = Expiry::of(node.xattrs());
    if bytes > MAX_XATTR_BYTES {
        return Err(FsError::XattrsFull.into());
    }
    kept_trees::refuse_late_start(at, dir)?;
    if let Some(Expiry { place, has_struck, .. }) = earlier {
        if has_struck || !is_at(at, dir, &place)? {
            return Err(FsError::Stale.into());
        }
        if place != expiry.place {
            return names::rename_and_mark(at, &place, &expiry.place, |it| it.with_expiry(Some(expiry)));
        }
    }
    at.wb.ensure_space(home)?;
    at.wb.ensure_credit(home)?;
    set(at, dir, Some(expiry.clone()))?;
    // The call returns before that is saved, so it counts as work on the directory.
    at.wb.modify(at.call.id(), dir, |_, _| {});
    Ok(())
}

pub(super) fn expire(
    at: &mut Attempt<'_>,
    dir: Ino,
    clock: [u8; 8],
    now: Timestamp,
) -> OpResult<Option<Place>> {
    // Whoever has ended the claim meanwhile may be about to make another.
    if at.call.retries().awaits_notice && at.claim_on(dir)?.is_none() {
        return Ok(None);
    }
    let aside = match at.expiry_of(dir)?.filter(|_| at.wb.cache[dir].attr().nlink > 0) {
        Some(expiry) if expiry.has_struck => match whereabouts(at, dir, &expiry)? {
            None => set(at, dir, None).map(|()| None)?,
            aside => aside,
        },
        Some(expiry) => match expiry.due.filter(|_| expiry.clock == clock) {
            None => begin_lap(at, dir, Expiry { clock, ..expiry }, now).map(|()| None)?,
            Some(due) if now < due => None,
            Some(due) => end_lap(at, dir, expiry, due, now)?,
        },
        None => None,
    };
    at.ensure_inode_saved(dir).map(|()| aside)
}

fn begin_lap(at: &mut Attempt<'_>, dir: Ino, expiry: Expiry, start: Timestamp) -> OpResult<()> {
    let due = Timestamp(start.0.saturating_add(expiry.lap().as_nanos() as i64));
    set(at, dir, Some(Expiry { due: Some(due), ..expiry }))
}

/// All the time since the lap began counts, however late the server looks.
fn end_lap(
    at: &mut Attempt<'_>,
    dir: Ino,
    expiry: Expiry,
    due: Timestamp,
    now: Timestamp,
) -> OpResult<Option<Place>> {
    at.ensure_inode_saved(dir)?;
    let late = Duration::from_nanos(now.0.abs_diff(due.0));
    if late >= expiry.left_after_lap() {
        return strike(at, dir, expiry, now);
    }
    let counted = (expiry.lap() + late).as_secs().try_into().unwrap_or(u32::MAX);
    let spent_secs = expiry.spent_secs.saturating_add(counted);
    let start = Timestamp(now.0 - i64::from(late.subsec_nanos()));
    begin_lap(at, dir, Expiry { spent_secs, ..expiry }, start).map(|()| None)
}

/// The tree leaves its name in one step, so nobody finds a half of it there.
fn strike(at: &mut Attempt<'_>, top: Ino, expiry: Expiry, now: Timestamp) -> OpResult<Option<Place>> {
    let place = expiry.place.clone();
    if !is_at(at, top, &place)? {
        return set(at, top, None).map(|()| None);
    }
    claims::end(at, top, None)?;
    let seed = u64::from_le_bytes(expiry.clock) ^ now.0.cast_unsigned();
    let (aside, salt) = free_aside(at, place.dir, top, seed)?;
    let struck = Expiry { has_struck: true, clock: salt, ..expiry };
    if place == aside {
        set(at, top, Some(struck))?;
    } else {
        names::rename_and_mark(at, &place, &aside, |it| it.with_expiry(Some(&struck)))?;
    }
    Ok(Some(aside))
}

fn is_at(at: &mut Attempt<'_>, top: Ino, place: &Place) -> OpResult<bool> {
    Ok(at.ensure_anchored(top)? == place.dir && at.ensure_name(place)?.is_some_and(|it| it.ino == top))
}

/// A name in `dir` to remove `top` under, which nothing else has, and the salt to note. Users can't guess `seed`.
pub(super) fn free_aside(at: &mut Attempt<'_>, dir: Ino, top: Ino, seed: u64) -> OpResult<(Place, [u8; 8])> {
    let mut salt = None;
    loop {
        let aside = Expiry::aside(dir, top, salt);
        if at.ensure_name(&aside)?.is_none_or(|it| it.ino == top) {
            return Ok((aside, salt.unwrap_or_default()));
        }
        salt = Some(salt.map_or(seed, |it| u64::from_le_bytes(it).wrapping_add(1)).to_le_bytes());
    }
}

/// Where a tree is whose removal has begun. `None` if it has been moved since.
pub(super) fn whereabouts(at: &mut Attempt<'_>, top: Ino, expiry: &Expiry) -> OpResult<Option<Place>> {
    for aside in [None, Some(expiry.clock)].map(|salt| Expiry::aside(expiry.place.dir, top, salt)) {
        if is_at(at, top, &aside)? {
            return Ok(Some(aside));
        }
    }
    Ok(None)
}

/// The caller's route has been checked, and leads through `top`.
pub(super) fn remove(at: &mut Attempt<'_>, top: Ino, place: &Place, target: Target) -> OpResult<Unnamed> {
    let expiry = at.usable(top)?.and_then(|node| Expiry::of(node.xattrs()));
    let expiry = expiry.filter(|it| it.has_struck).ok_or(FsError::Stale)?;
    if target.ino != top {
        let owner = at.usable(place.dir)?.ok_or(FsError::Stale)?.attr().uid;
        if !expiry.may_empty(owner, place.dir == top) && !at.is_doomed(place.dir)? {
            return Err(FsError::NotPermitted.into());
        }
    }
    names::remove(at, place, target.kind == Kind::Dir, Victim::Only(target.ino))
}

fn set(at: &mut Attempt<'_>, dir: Ino, expiry: Option<Expiry>) -> OpResult<()> {
    at.ensure_held(dir, Mode::Write)?;
    at.wb.set_hidden(dir, |xattrs| xattrs.with_expiry(expiry.as_ref()));
    Ok(())
}
