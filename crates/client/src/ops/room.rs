//! Keeping a tree within its quotas. As with permissions, clients check that, and shards do not.
//!
//! A call goes by its client's meters, and so waits for nobody. Two rules keep those near the truth:
//!
//! - What a client adds is *tallied* once it is saved, and all shards have been read after that. It adds no more while a
//!   [margin](Quota::margin) is untallied. Once a tree's saved use is at the limit, each new round of readings says so. So no client goes
//!   past that by more than a margin, and one call.
//! - A call is refused only on readings that were asked for after it began.
//!
//! A directory that moves between two shards' answers is in neither, or in both. A call whose outcome that could change waits for later readings.
//!
//! Only open shards are read. Nothing goes to a new one before some shard has called it open, and that one says so ahead of its reading.
//! A silent shard is not waited for if the others' readings show that it has none of the tree.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Account, Amount, Change, Charge, Ino, Instant, Kind, Query, Quota, Seq, ShardId};

use super::attempt::Attempt;
use super::claims::lineage;
use crate::api::FsError;
use crate::cache::Meter;
use crate::runtime::{OpError, OpResult, Wait};

/// A client that goes on adding to a tree reads its accounts anew after this much time for each shard.
const READING_INTERVAL: Duration = Duration::from_millis(250);
/// It begins to save and read when it has used this part of its margin.
const MARGIN_PARTS: i128 = 4;
/// How old the readings of a [`glance`] may be, and how long it waits for them.
const GLANCE: Duration = Duration::from_millis(100);
/// Others' creates and removals at the limit look like moves, and could keep a call in doubt for ever.
const DOUBT_TIME: Duration = Duration::from_secs(2);

/// Makes sure that a held `dir` may get a new inode. Returns whether any quota will count that.
#[inline]
pub(super) fn ensure_for_entry(at: &mut Attempt<'_>, dir: Ino) -> OpResult<bool> {
    let charge = at.wb.cache.charge_below(dir);
    charge.tops().iter().try_for_each(|&top| ensure_room(at, top, Amount::FILE))?;
    Ok(!charge.tops().is_empty())
}

/// Makes sure that a held `dir` may get a new file of that `size`.
pub(super) fn ensure_for_file(at: &mut Attempt<'_>, dir: Ino, size: u64) -> OpResult<()> {
    let more = Amount { bytes: size.into(), ..Amount::FILE };
    at.wb.cache.charge_below(dir).tops().iter().try_for_each(|&top| ensure_room(at, top, more))
}

/// Makes sure that a held `file` may be as long as `size`.
#[inline]
pub(super) fn ensure_for_size(at: &mut Attempt<'_>, file: Ino, size: u64) -> OpResult<()> {
    let node = &at.wb.cache[file];
    if !node.is_charged() || size <= node.attr().size {
        return Ok(());
    }
    let more = Amount { files: 0, bytes: (size - node.attr().size).into() };
    node.charge().clone().tops().iter().try_for_each(|&top| ensure_room(at, top, more))
}

/// Makes sure that a held `file` may get its first name. So far it has counted only here.
pub(super) fn ensure_for_first_link(at: &mut Attempt<'_>, file: Ino) -> OpResult<()> {
    let (now, more) = (at.now(), Amount::taken_by(at.wb.cache[file].attr()));
    let charge = at.wb.cache[file].charge().clone();
    if charge.tops().is_empty() {
        return Ok(());
    }
    at.wb.cache.meters().set_nameless(file, None, now);
    let outcome = charge.tops().iter().try_for_each(|&top| ensure_room(at, top, more));
    at.wb.cache.meters().set_nameless(file, Some((charge, more)), now);
    outcome
}

/// For a change whose rights are all held. What is below a directory could not follow it to another charge.
#[inline]
pub(super) fn refuse_crossing(at: &mut Attempt<'_>, change: &Change) -> OpResult<()> {
    change.named().try_for_each(|(place, target)| refuse_other_charge(at, target.ino, place.dir))?;
    match change {
        Change::Rename { from, to, .. } | Change::Exchange { sides: [(from, _), (to, _)], .. }
            if from.dir != to.dir && change.named().any(|(_, target)| target.kind == Kind::Dir) =>
        {
            refuse_edge_of_count(at, from.dir, to.dir)
        }
        _ => Ok(()),
    }
}

/// In a tree whose count was cut short, a directory's charge says nothing of those below it. So no directory leaves that tree.
/// None enters it either. All there then have the stamp of a claim, and a move between others need not look.
fn refuse_edge_of_count(at: &mut Attempt<'_>, from: Ino, to: Ino) -> OpResult<()> {
    if [from, to].iter().all(|&dir| at.wb.cache[dir].volume().is_none()) {
        return Ok(());
    }
    let (mut entered, top) = at.climb(to, |dir| dir == from)?;
    let (left, common) = at.climb(from, |dir| dir == top || entered.contains(&dir))?;
    entered.truncate(entered.iter().position(|&dir| dir == common).unwrap_or(entered.len()));
    match entered.iter().chain(&left).any(|&dir| at.wb.cache[dir].xattrs().is_counting()) {
        true => {
            at.wb.sessions.meet_edge_within_area();
            Err(FsError::CrossesEdge.into())
        }
        false => Ok(()),
    }
}

fn refuse_other_charge(at: &mut Attempt<'_>, ino: Ino, dir: Ino) -> OpResult<()> {
    let (old, new) = (at.wb.cache[ino].charge().clone(), at.wb.cache.charge_below(dir));
    for &top in old.difference(&new) {
        // A top whose tree was being charged when its job ended has no quota. Those charges mean nothing, but must stay below it.
        if quota_of(at, top)?.is_some() || old.tops().contains(&top) && !lineage(at, dir)?.contains(&top) {
            return Err(FsError::CrossesEdge.into());
        }
    }
    Ok(())
}

fn quota_of(at: &mut Attempt<'_>, top: Ino) -> OpResult<Option<Quota>> {
    match at.ensure_anchored(top) {
        Err(OpError::Failed(FsError::Stale)) => Ok(None),
        outcome => outcome.map(|_| Quota::of(at.wb.cache[top].xattrs())),
    }
}

/// The quotas of `charge` with their use, by readings that were asked for `since` then.
pub(super) fn accounts(at: &mut Attempt<'_>, charge: &Charge, since: Instant) -> OpResult<Vec<Account>> {
    let account = |&top: &Ino| {
        consult_top(at, top);
        let quota = ensure_current(at, top, since)?;
        Ok(Account { top, used: at.wb.meter(top).used(), quota: Some(quota) })
    };
    charge.tops().iter().map(account).collect()
}

fn ensure_room(at: &mut Attempt<'_>, top: Ino, more: Amount) -> OpResult<()> {
    consult_top(at, top);
    if at.call.retries().awaited.is_some() {
        glance(at, top)?;
    }
    let shards = at.wb.sessions.open_shards().len();
    let fits = |meter: &Meter, quota: Quota, files: i128| {
        let room = quota.room(meter.used() + Amount { files, bytes: 0 });
        more.files <= room.files.max(0) && more.bytes <= room.bytes.max(0)
    };
    let meter = at.wb.meter(top);
    let quota = match meter.quota.filter(|_| meter.readings() == shards) {
        Some(quota) if fits(meter, quota, meter.doubt().map_or(0, |it| it.missed)) => quota,
        _ => ensure_current(at, top, at.call.began())?,
    };
    let meter = at.wb.meter(top);
    if let Some(doubt) =
        meter.doubt().filter(|it| fits(meter, quota, it.missed) != fits(meter, quota, -it.doubled))
    {
        let last = *at.call.retries().doubts_until.get_or_insert(doubt.since + DOUBT_TIME);
        ensure_read(at, top, doubt.since.min(last))?;
    }
    if !fits(at.wb.meter(top), quota, 0) {
        probe::reached("refused a call for a quota");
        return Err(FsError::OverQuota.into());
    }
    let (margin, meter) = (at.wb.cache.meters().margin(quota), at.wb.meter(top));
    let left = margin - meter.untallied();
    if meter.is_exact() || probe::planted(Bug::IgnoreMargin) {
        Ok(())
    } else if more.files > 0 && left.files <= 0 || more.bytes > 0 && left.bytes <= 0 {
        catch_up(at, top).and_then(|()| ensure_room(at, top, more))
    } else {
        read_ahead(at, top, margin, more.files > 0);
        Ok(())
    }
}

/// A call that has had to wait for a right may follow another client's work. So near a limit it looks at the accounts, if they answer promptly.
/// No bound rests on this.
fn glance(at: &mut Attempt<'_>, top: Ino) -> OpResult<()> {
    let (now, meter) = (at.now(), at.wb.meter(top));
    let Some(quota) = meter.quota.filter(|_| !meter.is_exact()) else { return Ok(()) };
    let spare = quota.room(meter.used()) - at.wb.cache.meters().margin(quota);
    let deadline = *at.call.retries().glances_until.get_or_insert(now + GLANCE);
    if spare.files.min(spare.bytes) <= 0 && now < deadline {
        at.call.also_wake_on(Wait::Time(deadline));
        ensure_read(at, top, at.call.began().before(GLANCE))?;
    }
    Ok(())
}

/// Tells the meter what the cache has of its top.
pub(super) fn consult_top(at: &mut Attempt<'_>, top: Ino) {
    at.call.also_wake_on(Wait::Meter(top));
    at.call.also_wake_on(Wait::Inode(top));
    let own = at.wb.cache.claims().own;
    let node = at.wb.cache.get(top);
    let quota = node.map(|node| Quota::of(node.xattrs()).unwrap_or_default());
    let claim = own.filter(|&own| own.top == top || node.is_some_and(|node| node.volume() == Some(own)));
    let meter = at.wb.meter(top);
    meter.quota = quota.or(meter.quota);
    meter.set_claim(claim);
}

/// Blocks until the meter is right about all that was saved at `since`. Returns the quota.
fn ensure_current(at: &mut Attempt<'_>, top: Ino, since: Instant) -> OpResult<Quota> {
    let since = if at.wb.meter(top).is_exact() { Instant::default() } else { since };
    ensure_read(at, top, since)?;
    if !at.wb.meter(top).has_read_quota() || at.wb.cache.contains(top) {
        let quota = quota_of(at, top)?.unwrap_or_default();
        if at.wb.meter(top).quota.replace(quota) != Some(quota) {
            at.wb.rt.waiters_mut().wake(Wait::Meter(top));
        }
    }
    Ok(at.wb.meter(top).quota.unwrap_or_default())
}

/// The margin is used up. Blocks until some more has been tallied.
fn catch_up(at: &mut Attempt<'_>, top: Ino) -> OpResult<()> {
    probe::reached("used up a quota's margin");
    for shard in at.wb.sessions.shards() {
        let (saved, open) = (at.wb.stream(shard).saved(), at.wb.stream(shard).open_seq());
        if added_after(at, top, (shard, saved)) != Amount::NOTHING {
            at.call.also_wake_on(Wait::Confirmation(shard));
            at.wb.ensure_sealed(shard, open);
        }
    }
    if at.wb.meter(top).round.is_open || begin_round(at, top, false) {
        let began = at.wb.meter(top).round.began;
        return ensure_read(at, top, began);
    }
    Err(Wait::Meter(top).into())
}

/// Saves and reads early enough for no call to have to wait. A batch may end `between_files`, or where a chunk does.
fn read_ahead(at: &mut Attempt<'_>, top: Ino, margin: Amount, between_files: bool) {
    let is_much =
        |it: Amount| it.files > margin.files / MARGIN_PARTS || it.bytes > margin.bytes / MARGIN_PARTS;
    let (now, interval) = (at.now(), READING_INTERVAL * at.wb.sessions.shards().len() as u32);
    let (round, is_pressed) = (at.wb.meter(top).round, is_much(at.wb.meter(top).untallied()));
    let is_old = now.since(round.began) >= interval;
    if !is_old && !is_pressed && !round.is_open {
        return;
    }
    let has_begun = (is_old || !round.is_open) && begin_round(at, top, is_old);
    let (round, mut any_is_silent) = (at.wb.meter(top).round, false);
    for shard in at.wb.sessions.open_shards() {
        let stream = at.wb.stream(shard);
        let (saved, sealed) = (stream.saved(), Seq(stream.open_seq().0 - 1));
        if is_pressed && (between_files || stream.unfinished_chunk().is_none()) {
            let open = added_after(at, top, (shard, sealed));
            if is_much(open) || open != Amount::NOTHING && saved == sealed && !round.is_open {
                at.wb.flush(shard);
            }
        }
        let (sessions, gauge) =
            (&mut *at.wb.sessions, at.wb.cache.meters().of(top, now).shards.entry(shard).or_default());
        let is_missing = round.is_open && !gauge.is_read_since(round.began);
        any_is_silent |= is_missing && now >= gauge.await_answer(now, saved);
        let is_due = is_missing && (has_begun || gauge.asked_at.is_none());
        if is_due && sessions.may_query_ahead(shard) && sessions.queries().find_account(shard, top).is_none()
        {
            sessions.query_ahead(at.wb.rt, shard, Query::Account(top));
            gauge.asked_at = Some(now);
        }
    }
    if any_is_silent {
        vouch_for_silent(at, top, round.began);
    }
}

/// Begins one if that would tally anything, or `in_any_case`. Returns whether it has.
fn begin_round(at: &mut Attempt<'_>, top: Ino, in_any_case: bool) -> bool {
    let (now, shards) = (at.now(), at.wb.sessions.shards());
    let count = at.wb.sessions.open_shards().len();
    let unsaved = shards.map(|shard| added_after(at, top, (shard, at.wb.stream(shard).saved()))).sum();
    let begins = in_any_case || at.wb.meter(top).untallied() != unsaved;
    if begins {
        at.wb.meter(top).begin_round(now, count, unsaved);
        at.wb.rt.waiters_mut().wake(Wait::Meter(top));
    }
    begins
}

fn added_after(at: &mut Attempt<'_>, top: Ino, (shard, seq): (ShardId, Seq)) -> Amount {
    at.wb.meter(top).shards.get(&shard).map_or(Amount::NOTHING, |it| it.added_after(seq))
}

/// Blocks until each shard has answered a query that was sent `since` then, or is vouched for.
fn ensure_read(at: &mut Attempt<'_>, top: Ino, since: Instant) -> OpResult<()> {
    let (now, mut is_read) = (at.now(), true);
    let since = at.wb.meter(top).needs_readings_since(since, now);
    for shard in at.wb.sessions.open_shards() {
        if !at.wb.meter(top).shards.get(&shard).is_some_and(|it| it.is_read_since(since)) {
            await_reading(at, top, shard)?;
            let saved = at.wb.stream(shard).saved();
            let silent_from = at.wb.meter(top).shards.entry(shard).or_default().await_answer(now, saved);
            if now < silent_from {
                at.call.also_wake_on(Wait::Time(silent_from));
            }
            is_read = false;
        }
    }
    if is_read || vouch_for_silent(at, top, since) { Ok(()) } else { Err(Wait::Meter(top).into()) }
}

fn vouch_for_silent(at: &mut Attempt<'_>, top: Ino, since: Instant) -> bool {
    let now = at.now();
    let vouches = at.wb.meter(top).vouch_for_silent(top, since, now);
    if vouches {
        probe::reached("did without a silent shard's account");
        at.wb.rt.waiters_mut().wake(Wait::Meter(top));
    }
    vouches
}

/// Asks for the account unless that has been done, and has the call woken when there is more to do.
fn await_reading(at: &mut Attempt<'_>, top: Ino, shard: ShardId) -> Result<(), FsError> {
    let open = at.wb.sessions.queries().find_account(shard, top);
    let wait = match (open, at.wb.sessions.ensure_attached(at.wb.rt, shard)) {
        (Some(open), _) => Wait::Answer(open),
        (None, Err(OpError::Failed(error))) => return Err(error),
        (None, Err(OpError::WouldBlock(wait))) => wait,
        (None, Ok(())) if !at.wb.sessions.queries().has_room() => Wait::QuerySlot,
        (None, Ok(())) => {
            at.wb.meter(top).shards.entry(shard).or_default().asked_at = Some(at.now());
            at.wb.sessions.query(at.wb.rt, shard, at.call.ticket(), Query::Account(top))
        }
    };
    at.call.also_wake_on(wait);
    Ok(())
}
