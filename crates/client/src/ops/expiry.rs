//! Setting the time of a tree's [`Expiry`], and beginning its removal.

use deputy_proto::{Expiry, Ino, MAX_XATTR_BYTES, Mode, Name, Place, Timestamp};

use super::attempt::Attempt;
use super::{claims, names};
use crate::api::{FsError, Victim};
use crate::runtime::OpResult;

/// This client's job has lasted until now, though it may have been evicted. Only a server sets the time, by its own clock.
pub(super) fn put_off(at: &mut Attempt<'_>) -> OpResult<()> {
    let Some(own) = at.wb.cache.claims().own else { return Ok(()) };
    match at.expiry_of(own.top)? {
        Some(expiry @ Expiry { due: Some(_), .. }) if at.claim_on(own.top)? == Some(own) => {
            set(at, own.top, Some(Expiry { due: None, ..expiry }))
        }
        _ => Ok(()),
    }
}

pub(super) fn begin(at: &mut Attempt<'_>, dir: Ino, expiry: &Expiry) -> OpResult<()> {
    let node = at.ensure_whole(dir, Mode::Write)?;
    let (home, bytes) = (node.home(), node.xattrs().clone().with_expiry(Some(expiry)).bytes());
    if bytes > MAX_XATTR_BYTES {
        return Err(FsError::XattrsFull.into());
    }
    at.wb.ensure_space(home)?;
    set(at, dir, Some(expiry.clone()))
}

pub(super) fn expire(
    at: &mut Attempt<'_>,
    dir: Ino,
    clock: [u8; 8],
    now: Timestamp,
) -> OpResult<Option<Place>> {
    let aside = match at.expiry_of(dir)? {
        Some(expiry) if expiry.has_struck => strike(at, dir, expiry)?,
        Some(expiry) if expiry.due.is_none() || expiry.clock != clock => {
            let due = now.0.saturating_add(expiry.keep.as_nanos().try_into().unwrap_or(i64::MAX));
            set(at, dir, Some(Expiry { due: Some(Timestamp(due)), clock, ..expiry })).map(|()| None)?
        }
        Some(expiry) if expiry.due <= Some(now) => strike(at, dir, expiry)?,
        _ => None,
    };
    at.ensure_inode_saved(dir).map(|()| aside)
}

/// Where the tree of `top` in `dir` is while it is being removed.
pub(super) fn aside(dir: Ino, top: Ino) -> Place {
    Place { dir, name: Name::new(format!(".deputy-expired-{top}").as_bytes()).expect("it is short") }
}

/// The tree leaves its name in one step, so nobody finds a half of it there.
fn strike(at: &mut Attempt<'_>, dir: Ino, expiry: Expiry) -> OpResult<Option<Place>> {
    let (place, aside) = (expiry.place.clone(), aside(expiry.place.dir, dir));
    let is_at = |at: &mut Attempt<'_>, place: &Place| {
        OpResult::Ok(
            at.ensure_anchored(dir)? == place.dir && at.ensure_name(place)?.is_some_and(|it| it.ino == dir),
        )
    };
    if is_at(at, &aside)? {
        return Ok(Some(aside));
    }
    if !is_at(at, &place)? {
        return set(at, dir, None).map(|()| None);
    }
    claims::end(at, dir, None)?;
    names::rename(at, &place, &aside, Victim::None)?;
    at.wb.set_hidden(dir, |xattrs| xattrs.with_expiry(Some(&Expiry { has_struck: true, ..expiry })));
    Ok(Some(aside))
}

fn set(at: &mut Attempt<'_>, dir: Ino, expiry: Option<Expiry>) -> OpResult<()> {
    at.ensure_held(dir, Mode::Write)?;
    at.wb.set_hidden(dir, |xattrs| xattrs.with_expiry(expiry.as_ref()));
    Ok(())
}
