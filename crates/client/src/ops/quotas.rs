//! Setting quotas, and showing them.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{
    Account, Answer, Charge, Ino, Location, MAX_ACCOUNTS, MAX_NESTED_QUOTAS, MAX_PREFETCH, MAX_XATTR_BYTES,
    Mode, Query, Quota, Seq, ShardId, Xattrs,
};

use super::attempt::Attempt;
use super::room;
use crate::api::{FsError, Limits};
use crate::cache::ChargeWalk;
use crate::runtime::{OpError, OpResult, Wait};

const CHARGES_PER_RECORD: usize = 1024;
/// `statfs` shows what other clients have saved at most this much later.
const SHOWN_FOR: Duration = Duration::from_secs(1);
/// Between two questions about a directory that is on its way to another shard.
const ARRIVAL_PAUSE: Duration = Duration::from_millis(50);

pub(super) fn set(at: &mut Attempt<'_>, top: Ino, limits: Limits, counts_entries: bool) -> OpResult<()> {
    // It must not take the right back while it waits, or two such calls would undo each other for ever.
    if let Some((shard, seq)) = at.call.barrier(None) {
        return at.wb.ensure_saved(shard, seq);
    }
    at.call.also_wake_on(Wait::Inode(top));
    // A running job's limits can be changed, whoever has claimed its tree.
    let node = at.ensure_held(top, Mode::Write)?;
    let is_empty = node.dir().ok_or(FsError::NotDir)?.entries().is_empty();
    let (home, old) = (node.home(), Quota::of(node.xattrs()));
    let quota = limits.applied_to(old.unwrap_or_default());
    let xattrs = node.xattrs().clone().with_quota(Some(quota));
    if node.attr().nlink == 0 {
        return Err(FsError::NotFound.into());
    }
    if counts_entries {
        at.access(top).replace_quota(old.unwrap_or_default(), quota)?;
    }
    if old.is_none() {
        let node = at.ensure_whole(top, Mode::Write)?;
        let (volume, charge) = (node.volume(), node.charge().below(top, &xattrs));
        let may_count = counts_entries && volume.is_some() && at.wb.cache.claims().own == volume;
        if at.wb.cache[top].charge().tops().len() >= MAX_NESTED_QUOTAS {
            return Err(FsError::TooManyLinks.into());
        } else if xattrs.bytes() > MAX_XATTR_BYTES {
            return Err(FsError::XattrsFull.into());
        } else if !is_empty && !may_count {
            return Err(FsError::NotEmpty.into());
        }
        at.wb.ensure_space(home)?;
        room::consult_top(at, top);
        let (now, shards) = (at.now(), at.wb.sessions.open_shards());
        match is_empty {
            true => at.wb.meter(top).start_empty(top, shards, now),
            false => charge_all(at, top, charge)?,
        }
    }
    if old != Some(quota) {
        at.wb.set_hidden(top, |_| xattrs);
        room::consult_top(at, top);
        at.wb.rt.waiters_mut().wake_inode(top);
    }
    at.call.barrier(Some((home, at.wb.cache[top].last_batch())));
    at.ensure_inode_saved(top)
}

/// Gives `charge` to the entries of `top`, and what follows from that to all below. Returns when that is saved.
fn charge_all(at: &mut Attempt<'_>, top: Ino, charge: Charge) -> OpResult<()> {
    // If the walk is cut short, this keeps what it has charged below the top.
    if !at.wb.cache[top].xattrs().is_counting() {
        at.wb.set_hidden(top, Xattrs::with_counting);
    }
    at.ensure_inode_saved(top)?;
    let evictions = at.wb.rt.counters().evictions;
    let begun = at.call.retries().charging.take().filter(|it| it.evictions == evictions);
    let mut walk = begun
        .unwrap_or_else(|| Box::new(ChargeWalk { evictions, queue: entries_of(at, top, charge).collect() }));
    let outcome = finish_walk(at, &mut walk);
    match outcome {
        Err(OpError::WouldBlock(_)) => at.call.retries().charging = Some(walk),
        _ => at.wb.meter(top).forget_readings(),
    }
    outcome
}

fn entries_of<'a>(
    at: &'a Attempt<'_>,
    dir: Ino,
    charge: Charge,
) -> impl Iterator<Item = (Ino, Charge)> + use<'a> {
    let entries = at.wb.cache[dir].dir().into_iter().flat_map(|dir| dir.entries().iter());
    entries.map(move |(_, target)| (target.ino, charge.clone()))
}

fn finish_walk(at: &mut Attempt<'_>, walk: &mut ChargeWalk) -> OpResult<()> {
    while let Some((first, charge)) = walk.queue.front().cloned() {
        let held = |at: &Attempt<'_>, ino| {
            at.wb.cache.get(ino).filter(|it| it.holds(Mode::Write)).map(|it| it.home())
        };
        if held(at, first).is_none() {
            at.call.also_wake_on(Wait::Inode(first));
            at.next_needed = walk.queue.iter().skip(1).take(MAX_PREFETCH as usize).map(|it| it.0).collect();
        }
        let home = at.ensure_held(first, Mode::Write)?.home();
        if is_too_deep(at, first, &charge) {
            return Err(FsError::TooManyLinks.into());
        }
        at.wb.ensure_credit(home)?;
        let mut inodes = Vec::new();
        while inodes.len() < CHARGES_PER_RECORD
            && let Some((ino, _)) = walk.queue.pop_front_if(|(ino, its)| {
                *its == charge
                    && held(at, *ino) == Some(home)
                    && at.ensure_held(*ino, Mode::Write).is_ok()
                    && !is_too_deep(at, *ino, its)
            })
        {
            walk.queue.extend(entries_of(at, ino, charge.below(ino, at.wb.cache[ino].xattrs())));
            inodes.push(ino);
        }
        at.wb.charge(inodes, charge);
        at.wb.flush_if_full(home);
        at.call.clear_answers();
    }
    at.wb.sessions.shards().for_each(|shard| at.wb.flush(shard));
    at.wb.sessions.shards().try_for_each(|it| at.wb.ensure_saved(it, Seq(at.wb.stream(it).open_seq().0 - 1)))
}

/// Whether a held `ino` has a quota for which its `charge` would leave no room.
fn is_too_deep(at: &Attempt<'_>, ino: Ino, charge: &Charge) -> bool {
    charge.tops().len() >= MAX_NESTED_QUOTAS && Quota::of(at.wb.cache[ino].xattrs()).is_some()
}

pub(super) fn over(at: &mut Attempt<'_>, ino: Ino) -> OpResult<Vec<Account>> {
    at.call.also_wake_on(Wait::Inode(ino));
    let charge = match at.wb.cache.contains(ino) {
        true => at.wb.cache.charge_below(ino),
        false => locate(at, ino, &[])?.map(|it| it.charge).unwrap_or_default(),
    };
    room::accounts(at, &charge, at.call.began().before(SHOWN_FOR))
}

pub(super) fn locate(at: &mut Attempt<'_>, ino: Ino, children: &[Ino]) -> OpResult<Option<Location>> {
    at.call.also_wake_on(Wait::Inode(ino));
    match at.call.answers_about(ino).filter(|it| matches!(it, Answer::Located(_) | Answer::AskAgain)).last() {
        Some(Answer::Located(location)) => return Ok(location.clone()),
        Some(_) => {
            at.call.clear_answers();
            at.call.retries().next_at = at.now() + ARRIVAL_PAUSE;
        }
        None => {}
    }
    let (shard, next_at) = (at.wb.cache.home_of(ino), at.call.retries().next_at);
    if children.len() > MAX_ACCOUNTS {
        Err(FsError::Invalid.into())
    } else if !at.wb.sessions.exists(at.wb.rt, shard)? {
        Ok(None)
    } else if at.now() < next_at {
        Err(Wait::Time(next_at).into())
    } else {
        Err(ask(at, shard, || Query::Locate { ino, children: children.to_vec() })?.into())
    }
}

/// Asks all shards at once.
pub(super) fn list(at: &mut Attempt<'_>) -> OpResult<Vec<Account>> {
    let mut last_wait = None;
    for shard in at.wb.sessions.open_shards() {
        let after = match pages(at, shard).last() {
            Some(page) if page.len() < MAX_ACCOUNTS => continue,
            page => page.and_then(|page| page.last()).map(|it| it.top),
        };
        let wait = ask(at, shard, || Query::Accounts { after })?;
        at.call.also_wake_on(*last_wait.insert(wait));
    }
    if let Some(wait) = last_wait {
        return Err(wait.into());
    }
    let mut sums = BTreeMap::<Ino, Account>::new();
    for &part in at.wb.sessions.shards().flat_map(|shard| pages(at, shard)).flatten() {
        let add =
            |sum: &mut Account| (sum.used, sum.quota) = (sum.used + part.used, sum.quota.or(part.quota));
        sums.entry(part.top).and_modify(add).or_insert(part);
    }
    Ok(sums.into_values().filter(|it| it.quota.is_some()).collect())
}

fn pages<'a>(at: &'a Attempt<'_>, shard: ShardId) -> impl Iterator<Item = &'a Vec<Account>> + use<'a> {
    let answers = at.call.answers_about(Ino::first_of(shard));
    answers.filter_map(|answer| if let Answer::Accounts(page) = answer { Some(page) } else { None })
}

/// Sends `query`, unless the call has one open to that shard. Returns what to wait for.
fn ask(at: &mut Attempt<'_>, shard: ShardId, query: impl FnOnce() -> Query) -> OpResult<Wait> {
    let (sessions, ticket) = (&mut *at.wb.sessions, at.call.ticket());
    if let Some((open, _)) = sessions.queries().sent_by(ticket).find(|&(_, to)| to == shard) {
        return Ok(Wait::Answer(open));
    }
    match sessions.ensure_attached(at.wb.rt, shard) {
        Err(OpError::WouldBlock(wait)) => Ok(wait),
        Err(error) => Err(error),
        Ok(()) if sessions.queries().has_room() => Ok(sessions.query(at.wb.rt, shard, ticket, query())),
        Ok(()) => Ok(Wait::QuerySlot),
    }
}
