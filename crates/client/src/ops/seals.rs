//! Making [seals](Seal), showing what is under them, and beginning a sealed tree's removal.
//!
//! A seal spreads as a claim does, and is called whole once every stamp is saved. From then on only its top ever changes, and that
//! takes every other client's right on it. So that right covers all that a kernel keeps of the tree.

use std::time::Duration;

use deputy_proto::{Expiry, Ino, MAX_XATTR_BYTES, Mode, Place, Seal, SealStage, Timestamp, Volume, Xattrs};

use super::attempt::Attempt;
use super::{claims, expiry, names};
use crate::api::{FsError, Hindrance, SealedStat};
use crate::cache::{Sealer, Step, Walk};
use crate::runtime::OpResult;

/// The cluster removes what is left of a doomed tree after this long.
const TIME_TO_REMOVE: Duration = Duration::from_secs(60);

pub(super) fn seal(at: &mut Attempt<'_>, top: Ino, token: u64, is_root: bool) -> OpResult<Option<Hindrance>> {
    let sealer = if is_root { Sealer::Root } else { Sealer::User(at.call.caller().uid) };
    if top == Ino::ROOT {
        return Err(FsError::Invalid.into());
    }
    if at.call.retries().hindrance.is_none() {
        let Some(hindrance) = spread(at, top, token, sealer)? else {
            return at.ensure_inode_saved(top).map(|()| None);
        };
        at.call.retries().hindrance = Some(hindrance.into());
    }
    if at.seal_on(top)?.is_some_and(|it| it.stage == SealStage::Spreading && may_end(it, sealer)) {
        give_up(at, top)?;
    }
    at.ensure_inode_saved(top)?;
    Ok(at.call.retries().hindrance.take().map(|it| *it))
}

fn may_end(seal: Seal, caller: Sealer) -> bool {
    [Sealer::Root, Sealer::User(seal.sealer)].contains(&caller)
}

fn give_up(at: &mut Attempt<'_>, top: Ino) -> OpResult<()> {
    at.ensure_held(top, Mode::Write)?;
    at.wb.set_hidden(top, |xattrs| xattrs.with_seal(None));
    Ok(())
}

/// Unless it meets a hindrance, the seal is whole, though that may not be saved yet.
fn spread(at: &mut Attempt<'_>, top: Ino, token: u64, sealer: Sealer) -> OpResult<Option<Hindrance>> {
    let evictions = at.wb.rt.counters().evictions;
    let begin = |step| Box::new(Walk { sealer: Some(sealer), ..Walk::new(step, top, evictions) });
    loop {
        let standing = match at.seal_on(top)? {
            Some(Seal { stage: SealStage::Whole, .. }) => return Ok(None),
            Some(Seal { stage: SealStage::Doomed, .. }) => return Err(FsError::NotFound.into()),
            seal => seal.map(|seal| Volume { top, token: seal.token, is_seal: true }),
        };
        // An eviction may have taken stamps with it, and another client may have given the seal up.
        let is_current = |walk: &Walk| {
            walk.evictions == evictions
                && [Some(Step::Survey), standing.map(Step::Stamp)].contains(&Some(walk.step))
        };
        let walk = at.call.retries().sealing.take().filter(|walk| is_current(walk));
        let mut walk = walk.unwrap_or_else(|| begin(Step::Survey));
        let outcome = claims::finish_pass(at, &mut walk, top);
        let step = at.call.retries().sealing.insert(walk).step;
        if let Some(hindrance) = outcome? {
            return Ok(Some(hindrance));
        }
        let held = Seal::of(at.ensure_held(top, Mode::Write)?.xattrs());
        match (step, held.zip(standing)) {
            (Step::Survey, None) => declare(at, top, token)?,
            (Step::Survey, Some((_, volume))) => {
                at.ensure_inode_saved(top)?;
                // An eviction may have taken that back.
                claims::spare_lineage(at, top)?;
                at.call.retries().sealing = Some(begin(Step::Stamp(volume)));
            }
            (Step::Stamp(_), seal) => {
                let (stage, sealer) = (SealStage::Whole, at.call.caller().uid);
                at.wb.set_hidden(top, |xattrs| {
                    xattrs.with_seal(seal.map(|(it, _)| Seal { stage, sealer, ..it }))
                });
            }
        }
    }
}

/// `top` must be held for writing.
fn declare(at: &mut Attempt<'_>, top: Ino, token: u64) -> OpResult<()> {
    let home = at.ensure_whole(top, Mode::Write)?.home();
    if at.wb.cache[top].attr().nlink == 0 {
        return Err(FsError::NotFound.into());
    }
    if !at.access(top).may_cancel_expiry() {
        return Err(FsError::NotPermitted.into());
    }
    claims::spare_lineage(at, top)?;
    // An earlier try may have been saved and given up, and no volume comes back.
    let token = token.wrapping_add(at.call.retries().count.into());
    let seal = Seal { token, sealer: at.call.caller().uid, stage: SealStage::Spreading };
    let mark = |it: Xattrs| it.with_seal(Some(seal)).with_expiry(None);
    // Its removal must find room too.
    if with_doom(
        at.wb.cache[top].xattrs().clone(),
        seal,
        (Ino(u64::MAX), Ino(u64::MAX)),
        [0; 8],
        Timestamp(i64::MAX),
    )
    .bytes()
        > MAX_XATTR_BYTES
    {
        return Err(FsError::XattrsFull.into());
    }
    at.wb.ensure_space(home)?;
    at.call.retries().count += 1;
    at.wb.set_hidden(top, mark);
    at.wb.stamp(vec![top], Volume { top, token, is_seal: true });
    Ok(())
}

pub(super) fn stat(at: &mut Attempt<'_>, ino: Ino) -> OpResult<Option<Box<SealedStat>>> {
    let Some(volume) = at.ensure_whole(ino, Mode::Read)?.volume() else { return Ok(None) };
    if at.seal_of(volume)?.is_none_or(|seal| seal.stage != SealStage::Whole) {
        return Ok(None);
    }
    let top = volume.top;
    at.ensure_whole(top, Mode::Read)?;
    at.ensure_inode_saved(top)?;
    let lease_end = at.wb.sessions[at.wb.cache[top].home()].lease_expires_at();
    let kept_until = Some(lease_end).filter(|_| !at.recalls.purges.is_under_way(top));
    at.wb.cache.keep_sealed(top);
    Ok(Some(SealedStat { stat: at.wb.cache[ino].stat(ino), top, kept_until }.into()))
}

pub(super) fn doom(at: &mut Attempt<'_>, place: &Place, top: Ino, is_root: bool) -> OpResult<Option<Place>> {
    let caller = if is_root { Sealer::Root } else { Sealer::User(at.call.caller().uid) };
    at.ensure_anchored(top)?;
    let Some(volume) = at.wb.cache[top].volume() else { return Ok(None) };
    let aside = match at.seal_of(volume)? {
        None => return Ok(None),
        Some(Seal { stage: SealStage::Doomed, .. }) if volume.top != top => return Ok(None),
        Some(_) if volume.top != top => return Err(FsError::Sealed.into()),
        // Another remover may have moved it since the caller looked. A repair may have, too, and dropped its expiry.
        Some(Seal { stage: SealStage::Doomed, .. }) => match at.expiry_of(top)? {
            Some(expiry) => expiry::whereabouts(at, top, &expiry)?.unwrap_or_else(|| place.clone()),
            None => place.clone(),
        },
        Some(seal) if !may_end(seal, caller) => return Err(FsError::NotPermitted.into()),
        Some(Seal { stage: SealStage::Spreading, .. }) => return give_up(at, top).map(|()| None),
        Some(seal) => {
            if at.ensure_name(place)?.is_none_or(|it| it.ino != top) {
                return Err(FsError::Stale.into());
            }
            at.unsealed = Some(volume);
            // The mark adds to the shard, even if the new name does not.
            let home = at.wb.cache[top].home();
            at.wb.ensure_space(home)?;
            let (aside, salt) = expiry::free_aside(at, place.dir, top, seal.token)?;
            let due = Timestamp(at.wb.rt.wall_time().0.saturating_add(TIME_TO_REMOVE.as_nanos() as i64));
            let mark = |xattrs| with_doom(xattrs, seal, (place.dir, top), salt, due);
            if *place == aside {
                at.ensure_whole(top, Mode::Write)?;
                at.access(place.dir).remove(&at.wb.cache[top])?;
                at.wb.ensure_credit(home)?;
                at.wb.set_hidden(top, mark);
            } else {
                names::rename_and_mark(at, place, &aside, mark)?;
            }
            aside
        }
    };
    at.ensure_inode_saved(top).map(|()| Some(aside))
}

fn with_doom(xattrs: Xattrs, seal: Seal, (dir, top): (Ino, Ino), salt: [u8; 8], due: Timestamp) -> Xattrs {
    let waiting = Expiry::new(Expiry::aside(dir, top, None), Duration::ZERO, 0);
    let expiry = Expiry { due: Some(due), clock: salt, has_struck: true, ..waiting };
    xattrs.with_seal(Some(Seal { stage: SealStage::Doomed, ..seal })).with_expiry(Some(&expiry))
}
