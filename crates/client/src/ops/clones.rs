//! Copies that share their original's bytes.
//!
//! Such a call goes on only once the holds on the packs are in their keepers' logs, and it is then tried again from the top. So the
//! original has had those bytes *since* the holds were logged, and no collector has ever seen them unused.

use std::ops::Range;

use deputy_proto::{
    Attr, Extent, Extents, Ino, MAX_PACKS_TO_HOLD, Mode, OpenMode, PackId, Place, Query, ShardId, Xattrs,
    probe,
};

use super::attempt::Attempt;
use super::open_modes::ensure_open_mode;
use super::{files, names, room};
use crate::api::{FsError, Handle, NewInode, SetAttr, Shared};
use crate::cache::file_range;
use crate::predict::packs_near;
use crate::runtime::{OpResult, Wait};
use crate::session::PackHold;

/// For one call. That keeps its step short, and its batch within a request.
const MAX_EXTENTS: usize = MAX_PACKS_TO_HOLD;
/// An extent takes about 56 bytes of memory on each replica, which no quota counts, and borrowed ones never join. So a call shares no more than
/// a few, and one for each so many bytes. Shorter ones are read and written, which joins them.
const FEW_EXTENTS: u64 = 16;
const BYTES_FOR_AN_EXTENT: u64 = 1024;

pub(super) fn share(
    at: &mut Attempt<'_>,
    (from, offset): (Handle, u64),
    (to, to_offset): (Handle, u64),
    len: u64,
) -> OpResult<Shared> {
    let (original, copy) = (at.wb.handles.inode(from)?, at.wb.handles.inode(to)?);
    // All clients take the two in the same order.
    if copy <= original {
        ensure_open_mode(at, copy, OpenMode::WRITE)?;
    }
    let node = at.ensure_whole(original, Mode::Read)?;
    node.require_file()?;
    let end = offset.saturating_add(len).min(node.attr().size);
    if offset >= end {
        return Ok(Shared::Copied(0));
    }
    let shareable_end = shareable_until(at, original, offset..end);
    if shareable_end < end {
        return Ok(Shared::AtMost(shareable_end - offset));
    }
    ensure_open_mode(at, copy, OpenMode::WRITE)?;
    at.wb.cache[copy].require_file()?;
    let range = file_range(to_offset, end - offset)?;
    let mut extents = Extents::default();
    for extent in at.wb.cache[original].extents().expect("it is a file").within(offset..end) {
        extents.put(Extent { offset: extent.offset - offset + to_offset, ..extent });
    }
    if !ensure_held(at, at.wb.cache[copy].home(), &extents, original)? {
        return Ok(Shared::AtMost(0));
    }
    room::ensure_for_size(at, copy, range.end)?;
    files::ensure_contents_writable(at, copy)?;
    at.wb.handles.mapped(copy).into_iter().for_each(|mapped| mapped.bypass(range.clone()));
    *at.wb.handles.last_write_end(copy) = range.end;
    at.wb.borrow(at.call.id(), copy, range, extents, None);
    Ok(Shared::Copied(end - offset))
}

pub(super) fn clone_file(
    at: &mut Attempt<'_>,
    (original, attr): (Ino, &Attr),
    place: &Place,
    set: &SetAttr,
) -> OpResult<Option<Ino>> {
    let node = at.ensure_whole(original, Mode::Read)?;
    let is_plain = node.attr() == attr && node.xattrs().is_empty();
    let Some(extents) = node.extents().filter(|_| is_plain).cloned() else { return Ok(None) };
    at.access(original).open(OpenMode::READ)?;
    if shareable_until(at, original, 0..attr.size) < attr.size {
        return Ok(None);
    }
    if at.ensure_name(place)?.is_some() {
        return Err(FsError::Exists.into());
    }
    if at.wb.cache[place.dir].xattrs().get(Xattrs::DEFAULT_ACL).is_some() {
        return Ok(None);
    }
    room::ensure_for_file(at, place.dir, attr.size)?;
    // The borrower is the shard that the directory is on once it has moved, if it does.
    let is_held = |at: &mut Attempt<'_>, shard| ensure_held(at, shard, &extents, original);
    let Some(ino) = names::begin_inode_if(at, place, 0o600, &NewInode::File, is_held)? else {
        return Ok(None);
    };
    let set = at.access(ino).set_attr(set, true, false)?;
    at.wb.borrow(at.call.id(), ino, 0..attr.size, extents, Some(&set));
    Ok(Some(ino))
}

/// How far from its start `range` of a held file has only holes, and bytes that are saved in the object store. Nowhere, if those are too scattered.
fn shareable_until(at: &Attempt<'_>, file: Ino, range: Range<u64>) -> u64 {
    let node = &at.wb.cache[file];
    let end = node.first_dirty(&range).unwrap_or(range.end);
    let extents = || node.extents().into_iter().flat_map(|extents| extents.within(range.start..end));
    let is_beyond = |(count, it): &(usize, Extent)| *count == MAX_EXTENTS || !is_shareable(at, it.pack);
    let end = extents().enumerate().find(is_beyond).map_or(end, |(_, extent)| extent.offset);
    let count = extents().take_while(|it| it.offset < end).count() as u64;
    if count > FEW_EXTENTS + (end - range.start) / BYTES_FOR_AN_EXTENT { range.start } else { end }
}

/// Until a batch is saved, its bytes may yet go to other packs than its own.
fn is_shareable(at: &Attempt<'_>, pack: PackId) -> bool {
    let is_unsaved = || {
        let session = &at.wb.sessions[pack.shard];
        session.id() == Some(pack.session) && pack.whole().batch > session.stream().saved()
    };
    pack.is_shared() || !pack.is_resident() && at.wb.sessions.has_shard(pack.shard) && !is_unsaved()
}

/// Makes sure that the packs of `extents` are held for `borrower`. Returns false if a keeper has refused.
fn ensure_held(at: &mut Attempt<'_>, borrower: ShardId, extents: &Extents, original: Ino) -> OpResult<bool> {
    if extents.count() == 0 {
        return Ok(true);
    }
    let now = at.now();
    let Some(loan) = &mut at.wb.sessions[borrower].loan else {
        at.wb.sessions.ensure_attached(at.wb.rt, borrower)?;
        let wait = match at.wb.sessions.queries().find_loan(borrower) {
            Some(open) => Wait::Answer(open),
            None => send(at, borrower, Query::Loan),
        };
        return Err(wait.into());
    };
    loan.used_at = now;
    let lacking = extents.iter().map(|it| (it.pack, loan.holds.get(&it.pack).copied()));
    let lacking = { lacking }.find(|(_, hold)| *hold != Some(PackHold::Logged));
    match lacking {
        None => Ok(true),
        Some((_, Some(PackHold::Refused))) => Ok(false),
        Some((_, Some(PackHold::Asked(query)))) if at.wb.sessions.queries().is_open(query) => {
            Err(Wait::Answer(query).into())
        }
        Some((pack, _)) => ask_for_holds(at, borrower, pack, extents, original),
    }
}

/// Asks the keeper of `pack` for that one, and for those of its others that the clone is likely to need. It always blocks.
fn ask_for_holds(
    at: &mut Attempt<'_>,
    borrower: ShardId,
    pack: PackId,
    extents: &Extents,
    original: Ino,
) -> OpResult<bool> {
    let keeper = pack.keeper();
    at.wb.sessions.ensure_attached(at.wb.rt, keeper)?;
    let (loan, mut packs) = (at.wb.sessions[borrower].loan.as_ref().expect("it has one"), vec![pack]);
    let is_lacking = |pack: &PackId| match loan.holds.get(pack) {
        Some(&PackHold::Asked(query)) => !at.wb.sessions.queries().is_open(query),
        hold => hold.is_none(),
    };
    // A program that copies one file should hold no other's packs.
    let nearby = loan.holds.iter().next().into_iter().flat_map(|_| packs_near(at.wb.cache, original));
    for other in extents.iter().map(|it| it.pack).chain(nearby) {
        if other.keeper() == keeper
            && is_lacking(&other)
            && is_shareable(at, other)
            && !packs.contains(&other)
        {
            packs.push(other);
        }
        if packs.len() == MAX_PACKS_TO_HOLD {
            break;
        }
    }
    let wait = send(at, keeper, Query::HoldPacks { borrower, loan: loan.id, packs: packs.clone() });
    if let (&Wait::Answer(query), Some(loan)) = (&wait, &mut at.wb.sessions[borrower].loan) {
        probe::reached("asked for holds on packs");
        loan.holds.extend(packs.into_iter().map(|pack| (pack, PackHold::Asked(query))));
    }
    Err(wait.into())
}

fn send(at: &mut Attempt<'_>, shard: ShardId, query: Query) -> Wait {
    match at.wb.sessions.queries().has_room() {
        true => at.wb.sessions.query(at.wb.rt, shard, at.call.ticket(), query),
        false => Wait::QuerySlot,
    }
}
