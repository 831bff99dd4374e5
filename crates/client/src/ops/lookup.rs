//! The operations that only read the namespace. Each answers from the cache, or else from a glimpse.

use bytes::Bytes;
use deputy_proto::probe;
use deputy_proto::{AclDigest, Attr, Birth, Glimpse, Ino, Intent, Kind, Mode, Place, Seal};

use super::attempt::Attempt;
use super::permission::Access;
use crate::api::{CallId, Departure, Found, FsError, Listing, LookupResult, Stat};
use crate::runtime::{OpError, OpResult, Wait};

/// How often a lookup starts over because the inode that it found has gone in the meantime.
const MAX_RESTARTS: u32 = 16;

pub(super) fn lookup(at: &mut Attempt<'_>, place: &Place) -> OpResult<LookupResult> {
    let cached = at.cached_entry(place, Mode::Read)?;
    let is_held = cached.is_some();
    let (dentry, glimpsed_attr) = match (cached, at.call.glimpse(place.dir)) {
        (Some(dentry), _) => {
            at.access(place.dir).search()?;
            (dentry, None)
        }
        (None, Some(glimpse)) if glimpse.attr.kind != Kind::Dir => return Err(FsError::NotDir.into()),
        (None, Some(glimpse)) => {
            Access::new(at.call.caller(), &glimpse.attr, &glimpse.xattrs).search()?;
            (glimpse.entries.get(&place.name), glimpse.child)
        }
        (None, None) if let Some(target) = at.call.found() => (Some(target), None),
        (None, None) => {
            let creating = at
                .prefixes
                .range_for_lookup(place, at.now())
                .filter(|_| !at.read_ahead.is_only_looking(place.dir));
            let opening = at.findings.expects_open_in(place.dir);
            let (name, taking) = (place.name.clone(), at.read_ahead.handovers().is_expected(place));
            return Err(at.query(place.dir, Intent::Lookup { name, creating, opening, taking }));
        }
    };
    let Some(target) = dentry else {
        return Ok(LookupResult::Absent);
    };
    at.call.note_found(target);
    at.wb.note_place(place, target);
    if at.call.has_blocked() {
        at.findings.on_found(place, target.ino);
        at.read_ahead.handovers().on_found(place, target.ino, at.wb.rt.now());
    }
    at.read_ahead.on_found(place.dir, target);
    let stat = match glimpsed_attr.filter(|_| !at.wb.cache.contains(target.ino)) {
        Some(attr) => unheld(at, target.ino, attr, place.dir),
        None => match stat(at, target.ino) {
            Err(OpError::Failed(FsError::Stale)) if at.call.retries().count < MAX_RESTARTS => {
                probe::reached("restarted a lookup");
                at.call.retries().count += 1;
                at.call.clear_answers();
                return lookup(at, place);
            }
            stat => stat?,
        },
    };
    if is_held {
        at.wb.cache.set_parent(at.wb.rt, target.ino, place.dir);
    }
    Ok(LookupResult::Found(Found { stat }))
}

pub(super) fn departure(at: &Attempt<'_>, rename: CallId, place: &Place) -> Departure {
    let is_valid = || at.wb.sessions[at.wb.cache.home_of(place.dir)].ensure_lease(at.now()).is_ok();
    match at.wb.cache.departed(place) {
        _ if at.other_calls.is_without_effect(rename) => Departure::NotYet,
        Some(dir) if is_valid() => Departure::Unseen(dir),
        _ => Departure::Unknown,
    }
}

pub(super) fn stat(at: &mut Attempt<'_>, ino: Ino) -> OpResult<Stat> {
    if at.lost_names(ino).is_some() {
        probe::reached("showed a directory beside a lost transaction");
        return stat_beside_loss(at, ino);
    }
    if at.wb.cache.was_left_in_doubt(ino) {
        super::times::learn(at, ino)?;
        at.wb.cache.end_doubt(at.wb.rt, ino);
    }
    if let Some(node) = at.cached(ino)?.filter(|node| node.holds(Mode::Read)) {
        let (stat, home, awaited) = (node.stat(ino), node.home(), node.mtime_awaits());
        return Ok(if at.wb.ensure_saved(home, awaited).is_ok() { stat } else { held_as_changing(at, ino) });
    }
    let cached_acl = || at.wb.cache.get(ino).map(|node| node.xattrs().acl_digest());
    let acl = at.call.glimpse(ino).map(|glimpse| glimpse.xattrs.acl_digest()).or_else(cached_acl);
    let attr = match (at.call.glimpse(ino), at.wb.cache.attr_if_changing(ino, at.now())) {
        (Some(glimpse), _) if !glimpse.is_changing => glimpse.attr,
        (Some(&Glimpse { attr, .. }), _) | (None, Some(attr)) => {
            at.wb.cache.show_as_changing(attr, at.wb.rt.wall_time())
        }
        (None, None) => return Err(at.query(ino, Intent::Stat)),
    };
    let holes = at.call.glimpse(ino).map_or(0, |glimpse| glimpse.holes);
    let birth = at.call.glimpse(ino).map_or_else(|| at.wb.cache[ino].birth(), |glimpse| glimpse.birth);
    Ok(Stat { holes, birth, acl: acl.unwrap_or_default(), ..unheld(at, ino, attr, ino) })
}

/// For a directory that has [lost names](Attempt::lost_names). Its earlier transactions may yet be saved, and so count.
fn stat_beside_loss(at: &mut Attempt<'_>, dir: Ino) -> OpResult<Stat> {
    let (stat, shard) = (at.wb.cache[dir].stat(dir), at.wb.cache[dir].home());
    at.call.also_wake_on(Wait::Ready);
    at.wb.sessions.ensure_partners_stand(at.now(), shard)?;
    let known = at.wb.cache.attr_without(dir, at.wb.stream(shard).holds().aborted());
    Ok(known.map_or_else(|| held_as_changing(at, dir), |attr| Stat { attr, ..stat }))
}

fn held_as_changing(at: &mut Attempt<'_>, dir: Ino) -> Stat {
    let stat = at.wb.cache[dir].stat(dir);
    Stat { attr: at.wb.cache.show_as_changing(stat.attr, at.wb.rt.wall_time()), ..stat }
}

/// For attributes that no right keeps valid. They are as old as the glimpse of `source`, if they come from one.
fn unheld(at: &mut Attempt<'_>, ino: Ino, attr: Attr, source: Ino) -> Stat {
    let version = at.call.glimpse_version(source).unwrap_or_else(|| at.wb.cache.next_version());
    Stat {
        ino,
        attr,
        holes: 0,
        birth: Birth::UNKNOWN,
        acl: AclDigest::default(),
        version,
        may_be_sealed: false,
    }
}

pub(super) fn list(at: &mut Attempt<'_>, dir: Ino) -> OpResult<Listing> {
    let node = at.cached(dir)?;
    let own_changes = node.as_ref().map(|node| (node.home(), node.last_batch()));
    if let Some(node) = node.filter(|node| node.holds(Mode::Read)) {
        let may_be_sealed = node.volume().is_some_and(|volume| volume.is_seal);
        let listing = Listing { parent: node.parent().unwrap_or(dir), entries: node.list()?, may_be_sealed };
        at.read_ahead.on_listed(dir);
        return Ok(listing);
    }
    match at.call.glimpse(dir) {
        Some(glimpse) if glimpse.attr.kind != Kind::Dir => Err(FsError::NotDir.into()),
        Some(glimpse) => {
            at.read_ahead.on_listed(dir);
            let may_be_sealed = Seal::of(&glimpse.xattrs).is_some();
            Ok(Listing { parent: glimpse.parent, entries: glimpse.entries.clone(), may_be_sealed })
        }
        None => {
            // The shard has the other writers flush. This client must get its own changes there first.
            if let Some((shard, seq)) = at.call.barrier(own_changes)
                && let Err(unsaved) = at.wb.ensure_saved(shard, seq)
            {
                at.wb.sessions.hurry_for_reader(at.wb.rt, Some((shard, seq)), at.wb.rt.now());
                at.call.also_wake_on(Wait::Time(at.wb.sessions[shard].repeat_late_upload(at.wb.rt)));
                return Err(unsaved);
            }
            Err(at.query(dir, Intent::List))
        }
    }
}

pub(super) fn read_link(at: &mut Attempt<'_>, ino: Ino) -> OpResult<Bytes> {
    Ok(at.ensure_whole(ino, Mode::Read)?.symlink().ok_or(FsError::Invalid)?.clone())
}
