//! Making [seals](Seal), showing what is under them, and beginning a sealed tree's removal.
//!
//! A seal spreads as a claim does, and is called whole once every stamp is saved. From then on only its top ever changes, and that
//! takes every other client's right on it. So that right covers all that a kernel keeps of the tree.

use std::time::Duration;

use deputy_proto::{Expiry, Ino, MAX_XATTR_BYTES, Mode, Place, Seal, SealStage, Timestamp, Volume, Xattrs};

use super::attempt::Attempt;
use super::{claims, expiry, names};
use crate::api::{FsError, Hindrance, SealedStat, Victim};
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
    claims::lineage(at, top)?.into_iter().try_for_each(|dir| claims::spare(at, dir, top))?;
    // An earlier try may have been saved and given up, and no volume comes back.
    let token = token.wrapping_add(at.call.retries().count.into());
    let seal = Seal { token, sealer: at.call.caller().uid, stage: SealStage::Spreading };
    let mark = |it: Xattrs| it.with_seal(Some(seal)).with_expiry(None);
    // Its removal must find room too.
    let longest = Place { name: expiry::aside(top, Ino(u64::MAX)).name, dir: Ino(u64::MAX) };
    if with_doom(at.wb.cache[top].xattrs().clone(), seal, longest, Timestamp(i64::MAX)).bytes()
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
    let may_be_kept = !at.recalls.purges.is_under_way(top);
    at.wb.cache.keep_sealed(top);
    Ok(Some(SealedStat { stat: at.wb.cache[ino].stat(ino), top, may_be_kept }.into()))
}

pub(super) fn doom(at: &mut Attempt<'_>, place: &Place, top: Ino, is_root: bool) -> OpResult<Option<Place>> {
    let caller = if is_root { Sealer::Root } else { Sealer::User(at.call.caller().uid) };
    at.ensure_anchored(top)?;
    let Some(volume) = at.wb.cache[top].volume() else { return Ok(None) };
    let aside = expiry::aside(place.dir, top);
    match at.seal_of(volume)? {
        None => return Ok(None),
        Some(Seal { stage: SealStage::Doomed, .. }) if volume.top != top => return Ok(None),
        Some(_) if volume.top != top => return Err(FsError::Sealed.into()),
        Some(Seal { stage: SealStage::Doomed, .. }) => {}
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
            if *place == aside {
                // An earlier try has been lost after its rename.
                at.ensure_whole(top, Mode::Write)?;
                at.access(place.dir).remove(&at.wb.cache[top])?;
                at.wb.ensure_credit(home)?;
            } else {
                names::rename(at, place, &aside, Victim::None)?;
            }
            let due = Timestamp(at.wb.rt.wall_time().0.saturating_add(TIME_TO_REMOVE.as_nanos() as i64));
            at.wb.set_hidden(top, |xattrs| with_doom(xattrs, seal, aside.clone(), due));
        }
    }
    at.ensure_inode_saved(top).map(|()| Some(aside))
}

fn with_doom(xattrs: Xattrs, seal: Seal, place: Place, due: Timestamp) -> Xattrs {
    let expiry =
        Expiry { place, keep: Duration::ZERO, due: Some(due), clock: [0; 8], has_struck: true, user: 0 };
    xattrs.with_seal(Some(Seal { stage: SealStage::Doomed, ..seal })).with_expiry(Some(&expiry))
}
