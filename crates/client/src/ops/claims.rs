//! Making and ending [claims](Claim). A seal is made by the same walk.
//!
//! The claim is saved on the top first. Then each inode is stamped, a directory before what it names. From its stamp on no other
//! client changes it, so the walk misses nothing, and a file's link count is final when its names are counted.

use deputy_namespace::effects;
use deputy_proto::{
    Change, Claim, Expiry, Ino, Kind, Lock, LockFamily, LockOwner, MAX_PREFETCH, MAX_XATTR_BYTES, Mode,
    OpenMode, ShardId, Span, Volume, Xattrs,
};

use super::attempt::Attempt;
use super::kept_trees;
use super::locks;
use super::open_modes::ensure_open_mode;
use crate::api::{FsError, Handle, Hindrance};
use crate::cache::{Node, Sealer, Step, Walk};
use crate::runtime::{OpError, OpResult, Wait};

const STAMPS_PER_RECORD: usize = 1024;

pub(super) fn claim(
    at: &mut Attempt<'_>,
    top: Ino,
    claim: Claim<'_>,
    expiry: Option<&Expiry>,
) -> OpResult<Option<Hindrance>> {
    let evictions = at.wb.rt.counters().evictions;
    let mut walk = match at.wb.cache.claims().walk.take().filter(|_| at.call.has_blocked()) {
        Some(walk) if walk.evictions == evictions || walk.handle.is_some() => walk,
        stale => Box::new(Walk::new(stale.map_or(Step::Survey, |it| it.step), top, evictions)),
    };
    let outcome = advance(at, &mut walk, top, claim, expiry);
    if let Err(OpError::WouldBlock(_)) = outcome {
        at.wb.cache.claims().walk = Some(walk);
    }
    outcome
}

fn advance(
    at: &mut Attempt<'_>,
    walk: &mut Walk,
    top: Ino,
    claim: Claim<'_>,
    expiry: Option<&Expiry>,
) -> OpResult<Option<Hindrance>> {
    loop {
        if let Some(hindrance) = finish_pass(at, walk, top)? {
            return Ok(Some(hindrance));
        }
        let evictions = at.wb.rt.counters().evictions;
        let volume = match walk.step {
            Step::Survey => declare(at, top, claim, expiry)?,
            Step::Stamp(volume) if walk.evictions != evictions => volume,
            Step::Stamp(_) => return check(at).map(|()| None),
        };
        // An eviction may have taken that back. The walk ends only when all is saved, with no other.
        spare_lineage(at, top)?;
        *walk = Walk::new(Step::Stamp(volume), top, evictions);
    }
}

/// Makes sure that the top has a claim of this client's, and that it is saved.
fn declare(at: &mut Attempt<'_>, top: Ino, claim: Claim<'_>, expiry: Option<&Expiry>) -> OpResult<Volume> {
    let home = at.ensure_held(top, Mode::Write)?.home();
    let own = at.wb.cache.claims().own;
    let volume = match at.claim_on(top)? {
        Some(volume) if Some(volume) == own => volume,
        _ => {
            // An earlier try may have been saved and ended, and no volume comes back.
            let volume = Volume {
                top,
                token: claim.token.wrapping_add(at.call.retries().count.into()),
                is_seal: false,
            };
            at.wb.cache.claims().own = None;
            let now = at.wb.rt.wall_time();
            let mark = |it: Xattrs| {
                it.with_claim(Some((Claim { token: volume.token, ..claim }, now))).with_expiry(expiry)
            };
            at.ensure_whole(top, Mode::Write)?;
            if !at.access(top).claim(true)? {
                return Err(FsError::NotPermitted.into());
            }
            if expiry.is_some() {
                kept_trees::refuse_late_start(at, top)?;
            }
            spare_lineage(at, top)?;
            if mark(at.wb.cache[top].xattrs().clone()).bytes() > MAX_XATTR_BYTES {
                return Err(FsError::XattrsFull.into());
            }
            at.wb.ensure_space(home)?;
            at.call.retries().count += 1;
            at.wb.cache.claims().own = Some(volume);
            at.wb.set_hidden(top, mark);
            at.wb.stamp(vec![top], volume);
            at.wb.cache.set_top(top, Some(top));
            volume
        }
    };
    at.ensure_inode_saved(top).map(|()| volume)
}

/// `dir`, and then each directory above it.
pub(super) fn lineage(at: &mut Attempt<'_>, dir: Ino) -> OpResult<Vec<Ino>> {
    let (mut dirs, last) = at.climb(dir, |_| false)?;
    dirs.extend((last == Ino::ROOT).then_some(last));
    Ok(dirs)
}

pub(super) fn way_from(at: &mut Attempt<'_>, dir: Ino, top: Option<Ino>) -> OpResult<Option<Ino>> {
    let Some(top) = top.or(at.wb.cache.claims().own.map(|own| own.top)) else { return Ok(None) };
    Ok(lineage(at, top)?.windows(2).find(|pair| pair[1] == dir).map(|pair| pair[0]))
}

/// Cancels the expiry of each earlier job's tree in which `top` is being claimed or sealed, but not that of `top` itself.
pub(super) fn spare_lineage(at: &mut Attempt<'_>, top: Ino) -> OpResult<()> {
    lineage(at, top)?.into_iter().try_for_each(|dir| spare(at, dir, top))
}

fn spare(at: &mut Attempt<'_>, dir: Ino, top: Ino) -> OpResult<()> {
    match at.expiry_of(dir)? {
        Some(Expiry { has_struck: true, .. }) => Err(FsError::NotFound.into()),
        Some(_) if dir != top => {
            at.ensure_held(dir, Mode::Write)?;
            if !at.access(dir).may_cancel_expiry() {
                return Err(FsError::NotPermitted.into());
            }
            at.wb.cancel_expiry(dir);
            Ok(())
        }
        _ => Ok(()),
    }
}

pub(super) fn finish_pass(at: &mut Attempt<'_>, walk: &mut Walk, top: Ino) -> OpResult<Option<Hindrance>> {
    let mut unstamped = Vec::new();
    let outcome = visit_all(at, walk, top, &mut unstamped);
    stamp(at, walk.step, &mut unstamped);
    if let Some(hindrance) = outcome? {
        return Ok(Some(hindrance));
    }
    if let Some((&file, _)) = walk.links.first_key_value() {
        return Ok(Some(Hindrance::Link(path(at, top, file))));
    }
    let shards = at.wb.sessions.shards();
    // Once a shard has a file's stamp, it gives nobody a new lock on that.
    let flush = |shard| {
        at.wb.flush(shard);
        (shard, deputy_proto::Seq(at.wb.stream(shard).open_seq().0 - 1))
    };
    for &(shard, last) in walk.last_batches.get_or_insert_with(|| shards.map(flush).collect()).iter() {
        // The session may have ended since.
        at.wb.ensure_saved(shard, last.min(deputy_proto::Seq(at.wb.stream(shard).open_seq().0 - 1)))?;
    }
    if walk.sealer.is_some() {
        return Ok(None);
    }
    Ok(find_lock(at, walk)?.map(|file| Hindrance::Lock(path(at, top, file))))
}

fn visit_all(
    at: &mut Attempt<'_>,
    walk: &mut Walk,
    top: Ino,
    unstamped: &mut Vec<Ino>,
) -> OpResult<Option<Hindrance>> {
    while let Some(&(ino, dir)) = walk.queue.front() {
        if !at.wb.cache.get(ino).is_some_and(|node| node.holds(Mode::Write)) {
            at.call.also_wake_on(Wait::Inode(ino));
            at.next_needed =
                walk.queue.iter().skip(1).take(MAX_PREFETCH as usize).map(|&(ino, _)| ino).collect();
        }
        let outcome = inspect(at, (walk.step, walk.sealer), top, (ino, dir));
        at.next_needed.clear();
        match outcome {
            Ok(None) => {
                let home = at.wb.cache[ino].home();
                if unstamped.len() >= STAMPS_PER_RECORD
                    || unstamped.last().is_some_and(|&it| at.wb.cache[it].home() != home)
                {
                    stamp(at, walk.step, unstamped);
                }
                if unstamped.is_empty() {
                    at.wb.ensure_credit(home)?;
                }
                if walk.step != Step::Survey {
                    ensure_stamp_follows(at, dir, home)?;
                }
                if ino != top && walk.step != Step::Survey {
                    at.wb.cancel_expiry(ino);
                }
                unstamped.push(ino);
                note_visit(walk, ino, &at.wb.cache[ino]);
            }
            // It has been removed since the survey saw its name.
            Err(OpError::Failed(FsError::Stale)) if ino != top => {}
            outcome => return outcome,
        }
        walk.queue.pop_front();
        at.call.clear_answers();
        at.call.answers_within_grace = None;
    }
    Ok(None)
}

/// Makes sure that a stamp on `shard` can't be saved without that of the directory `dir`, which names its inode.
/// Otherwise the inode could be moved out of the tree with its stamp.
fn ensure_stamp_follows(at: &mut Attempt<'_>, dir: Ino, shard: ShardId) -> OpResult<()> {
    let home = at.wb.cache.home_of(dir);
    if home == shard {
        return Ok(());
    }
    at.ensure_inode_saved(dir)?;
    at.wb.ensure_released(home, dir, &Span::Whole)
}

/// Unless it finds something, `ino` is held for writing.
fn inspect(
    at: &mut Attempt<'_>,
    (step, sealer): (Step, Option<Sealer>),
    top: Ino,
    (ino, dir): (Ino, Ino),
) -> OpResult<Option<Hindrance>> {
    let node = at.ensure_held(ino, Mode::Write)?;
    let (volume, may_be_written) = (node.volume(), node.open_elsewhere().writes);
    if !node.is_dir() {
        if ino == top {
            return Err(FsError::NotDir.into());
        }
        at.wb.cache.set_parent(at.wb.rt, ino, dir);
    } else if !at.access(ino).claim(ino == top)? {
        return Ok(Some(Hindrance::Owner(path(at, top, ino))));
    }
    if matches!(sealer, Some(Sealer::User(uid)) if uid != at.wb.cache[ino].attr().uid) {
        return Ok(Some(Hindrance::Owner(path(at, top, ino))));
    }
    if sealer.is_some() && at.wb.handles.is_open_for_writing(ino) {
        return Ok(Some(Hindrance::OwnWriter(path(at, top, ino))));
    }
    // A seal goes on from an earlier try at the same top.
    if let Some(other) = volume.filter(|it| sealer.is_none() || it.top != top)
        && at.seal_of(other)?.is_some()
    {
        return Ok(Some(Hindrance::Seal(path(at, top, ino))));
    }
    let own = at.wb.cache.claims().own.filter(|_| sealer.is_none());
    if let Some(other) = volume.filter(|&it| step != Step::Stamp(it) && own != Some(it))
        && at.is_claimed(other)?
    {
        let label = Claim::of(at.wb.cache[other.top].xattrs()).map(|it| String::from_utf8_lossy(it.label));
        return Ok(Some(Hindrance::Claim {
            path: path(at, top, ino),
            label: label.unwrap_or_default().into(),
        }));
    }
    // Only a writer is in the way of running a file.
    match may_be_written.then(|| ensure_open_mode(at, ino, OpenMode::EXECUTE)).transpose() {
        Err(OpError::Failed(FsError::TextBusy)) => Ok(Some(Hindrance::Writer(path(at, top, ino)))),
        outcome => outcome.map(|_| None),
    }
}

fn note_visit(walk: &mut Walk, ino: Ino, node: &Node) {
    if let Some(dir) = node.dir() {
        walk.queue.extend(dir.entries().iter().map(|(_, target)| (target.ino, ino)));
        return;
    }
    let missing = walk.links.remove(&ino).unwrap_or(node.attr().nlink).saturating_sub(1);
    walk.links.extend((missing > 0).then_some((ino, missing)));
    if node.is_in_use() && node.attr().kind == Kind::File {
        walk.locks.extend([LockFamily::Flock, LockFamily::Fcntl].map(|family| (ino, family)));
    }
}

fn stamp(at: &mut Attempt<'_>, step: Step, inodes: &mut Vec<Ino>) {
    let inodes = std::mem::take(inodes);
    if let (Step::Stamp(volume), Some(&first)) = (step, inodes.first()) {
        at.wb.stamp(inodes, volume);
        at.wb.flush_if_full(at.wb.cache[first].home());
    }
}

fn find_lock(at: &mut Attempt<'_>, walk: &mut Walk) -> OpResult<Option<Ino>> {
    while let Some(&(file, family)) = walk.locks.last() {
        let handle = *walk.handle.get_or_insert_with(|| at.wb.handles.open_file(file, OpenMode::READ));
        let all = Lock {
            owner: LockOwner { family, token: 0 },
            mode: Mode::Write,
            first: 0,
            last: u64::MAX,
            pid: 0,
        };
        let retries = at.call.retries();
        retries.cleared_volume = retries.lock_volume.or(at.wb.cache.get(file).and_then(Node::volume));
        let outcome = locks::test(at.call, &mut at.wb, handle, all);
        if !matches!(outcome, Err(OpError::WouldBlock(_))) {
            at.wb.close(handle);
            (walk.handle, at.call.retries().lock_volume) = (None, None);
            walk.locks.pop();
        }
        if outcome?.is_some() {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

/// As far as the cache shows it.
fn path(at: &Attempt<'_>, top: Ino, ino: Ino) -> String {
    let [top, whole] = [top, ino].map(|ino| at.wb.cache.path_of(ino));
    whole.strip_prefix(&top).map_or_else(|| whole.clone(), |rest| format!(".{rest}"))
}

pub(super) fn check(at: &mut Attempt<'_>) -> OpResult<()> {
    at.wb.cache.claims().own.map_or(Ok(()), |own| at.ensure_may_change(own))
}

pub(super) fn end_own(at: &mut Attempt<'_>) -> OpResult<()> {
    let Some(own) = at.wb.cache.claims().own else { return Ok(()) };
    end(at, own.top, Some(own))?;
    at.wb.cache.claims().own = None;
    Ok(())
}

pub(super) fn surrender(at: &mut Attempt<'_>) -> OpResult<()> {
    match (check(at), at.wb.cache.claims().own) {
        (Err(OpError::Failed(FsError::Lost)), Some(own)) => end(at, own.top, Some(own)),
        (outcome, _) => outcome,
    }
}

/// Ends the claim on `top`, unless it is another than `only`.
pub(super) fn end(at: &mut Attempt<'_>, top: Ino, only: Option<Volume>) -> OpResult<()> {
    end_and(at, top, only, |xattrs| xattrs)
}

/// The same for a caller that wants the tree. Its expiry begins anew with each step, or it could come due during the notice.
pub(super) fn force(at: &mut Attempt<'_>, top: Ino) -> OpResult<()> {
    end_and(at, top, None, |xattrs| match Expiry::of(&xattrs).filter(|it| !it.has_struck) {
        Some(expiry) => xattrs.with_expiry(Some(&expiry.restarted())),
        None => xattrs,
    })
}

/// Each change of the claim `also` makes that one.
fn end_and(at: &mut Attempt<'_>, top: Ino, only: Option<Volume>, also: fn(Xattrs) -> Xattrs) -> OpResult<()> {
    if let Some(found) = at.claim_on(top)?.filter(|&found| only.is_none_or(|only| only == found)) {
        if at.wb.cache.claims().own != Some(found) {
            give_notice(at, found, also)?;
        }
        at.ensure_held(top, Mode::Write)?;
        at.wb.set_hidden(top, |xattrs| also(xattrs.with_claim(None)));
        at.call.retries().awaits_notice = false;
    }
    at.ensure_inode_saved(top)
}

/// Revokes another client's claim, and waits until its kernel can have nothing of the tree. The revocation takes that client's right on
/// the top, so no later check of its own finds the claim standing. If it hears of that, it ends the claim sooner by itself.
fn give_notice(at: &mut Attempt<'_>, claim: Volume, also: fn(Xattrs) -> Xattrs) -> OpResult<()> {
    match Claim::is_revoked(at.wb.cache[claim.top].xattrs()) {
        None => return Ok(()),
        Some(true) => {}
        Some(false) => {
            at.ensure_held(claim.top, Mode::Write)?;
            at.wb.set_hidden(claim.top, |xattrs| also(xattrs.with_claim_revoked()));
        }
    }
    at.ensure_inode_saved(claim.top)?;
    let now = at.wb.rt.now();
    let over_at = at.wb.cache.claims().first_seen_revoked(claim, now) + Claim::NOTICE;
    if now < over_at {
        at.call.retries().awaits_notice = true;
        // Its answers would be old by then.
        at.call.clear_answers();
        at.call.also_wake_on(Wait::Inode(claim.top));
        return Err(Wait::Time(over_at).into());
    }
    Ok(())
}

/// A lock takes no right, so the shard may have to say what volume the file is in.
pub(super) fn ensure_lockable(at: &mut Attempt<'_>, handle: Handle) -> OpResult<()> {
    let Ok(open) = at.wb.handles.get(handle) else { return Ok(()) };
    let cached = at.wb.cache.get(open.ino).and_then(Node::volume).filter(|_| at.call.locking().is_none());
    let retries = at.call.retries();
    if let Some(volume) = retries.lock_volume.or(cached).filter(|&it| retries.cleared_volume != Some(it)) {
        if !volume.is_seal {
            at.ensure_may_change(volume)?;
        }
        at.call.retries().cleared_volume = Some(volume);
    }
    Ok(())
}

/// For a change whose rights are all held.
#[inline]
pub(super) fn refuse_crossing(at: &mut Attempt<'_>, change: &Change) -> OpResult<()> {
    let Some(own) = at.wb.cache.claims().own else { return Ok(()) };
    let mut sides = effects(change).map(|effect| at.wb.cache[effect.subject()].volume() == Some(own));
    let first = sides.next();
    if sides.all(|side| Some(side) == first) { Ok(()) } else { Err(FsError::CrossesEdge.into()) }
}
