//! The operations that create, move and remove names.

use bytes::Bytes;
use deputy_namespace::effects;
use deputy_proto::probe;
use deputy_proto::{
    Amount, Attr, Change, Ino, Kind, MAX_LINK_BYTES, Mode, OpenMode, Place, Removal, Settings, ShardId,
    Target, Timestamp, Xattrs,
};
use smallvec::SmallVec;

use super::attempt::Attempt;
use super::lost_races::unless_gone;
use super::open_modes::ensure_right_to_open;
use super::permission::SET_GID;
use super::{claims, edges, files, kept_trees, lost_stores, relocate, room, xattrs};
use crate::api::{Caller, Created, Found, FsError, NewInode, Opened, Standing, Stat, Unnamed, Victim};
use crate::cache::{Dentry, Node};
use crate::runtime::OpResult;
use crate::writeback::record::Creation;

const MAX_LINKS: u32 = 65_000;
/// How often a rename may lose its first name before it asks for the whole directory.
const MAX_FIRST_NAME_LOSSES: u32 = 2;
/// Deeper than any real tree. It only stops a walk round a cycle that a hostile client has made.
const MAX_DEPTH: usize = 1 << 16;

pub(super) fn create(
    at: &mut Attempt<'_>,
    place: &Place,
    perm: u16,
    exclusive: bool,
    truncate: bool,
    mode: OpenMode,
) -> OpResult<Created> {
    if place.is_nameless() {
        return create_nameless(at, place, perm, !exclusive, mode);
    }
    let Some(existing) = at.ensure_name(place)? else {
        let found = create_inode(at, place, perm, &NewInode::File)?;
        at.wb.cache.note_place(place, Target { ino: found.stat.ino, kind: Kind::File });
        return Ok(Created { found, handle: files::open_handle(at, found.stat.ino, mode), mode });
    };
    // Another client created it after the kernel's lookup, so nobody has checked the caller's permission or
    // followed a symlink. Unless the case is plain, the kernel must look again.
    // If it took the right to read first, several such calls could keep each other from ever getting the right to write.
    let strongest = OpenMode { writes: mode.writes || truncate, ..mode };
    at.access(place.dir).search()?;
    match existing.kind {
        _ if exclusive => Err(FsError::Exists.into()),
        Kind::Dir => Err(FsError::IsDir.into()),
        Kind::File if is_plain_to_open(at, place.dir, existing.ino, strongest)? => {
            at.wb.cache.set_parent(at.wb.rt, existing.ino, place.dir);
            at.wb.cache.note_place(place, existing);
            let Opened { stat, handle, mode } = files::open(at, existing.ino, mode, truncate)?;
            Ok(Created { found: Found { stat }, handle, mode })
        }
        _ => {
            at.wb.cache.reserve(at.now(), place);
            Err(FsError::Stale.into())
        }
    }
}

/// Its directory gives it a shard, a group and an ACL, and does not change.
fn create_nameless(
    at: &mut Attempt<'_>,
    place: &Place,
    perm: u16,
    is_linkable: bool,
    mode: OpenMode,
) -> OpResult<Created> {
    at.ensure_anchored(place.dir)?;
    at.refuse_if_claimed(place.dir)?;
    if at.wb.cache[place.dir].attr().nlink == 0 {
        return Err(FsError::NotFound.into());
    }
    let found = create_inode(at, place, perm, &NewInode::File)?;
    let handle = at.wb.handles.open_file(found.stat.ino, mode);
    at.wb.handles.set_linkable(found.stat.ino, is_linkable);
    at.wb.cache.add_orphan(found.stat.ino);
    Ok(Created { found, handle, mode })
}

fn is_plain_to_open(at: &mut Attempt<'_>, dir: Ino, ino: Ino, mode: OpenMode) -> OpResult<bool> {
    ensure_right_to_open(at, ino, mode)?;
    let file = &at.wb.cache[ino];
    Ok(may_surely_open(at.call.caller(), file, mode) && at.access(dir).is_safe_to_find(file))
}

pub(super) fn make(at: &mut Attempt<'_>, place: &Place, perm: u16, inode: &NewInode) -> OpResult<Found> {
    if at.ensure_name(place)?.is_some() {
        return Err(FsError::Exists.into());
    }
    let is_top = matches!(inode, NewInode::Dir) && is_shared(at, place.dir);
    let found = create_inode(at, place, perm, inode)?;
    if is_top {
        // A directory in a shared parent is likely to be the top of one job's tree.
        at.wb.cache.set_top(found.stat.ino, Some(found.stat.ino));
        if !at.wb.cache[place.dir].holds(Mode::Write) {
            at.prefixes.note_shared_parent(place.dir);
        }
    }
    Ok(found)
}

/// Whether others seem to create entries in a held directory too: it is split, was only just fetched, or was split a
/// moment ago. The last case matters because whenever the other clients pause, one gets a shared parent whole.
fn is_shared(at: &Attempt<'_>, dir: Ino) -> bool {
    let node = &at.wb.cache[dir];
    !node.holds(Mode::Write) || node.is_unchanged() || at.prefixes.is_shared_parent(dir)
}

/// `place` must be held and free, or else nameless.
fn create_inode(at: &mut Attempt<'_>, place: &Place, perm: u16, inode: &NewInode) -> OpResult<Found> {
    let ino = begin_inode_if(at, place, perm, inode, |_, _| Ok(true))?.expect("it was wanted");
    at.wb.flush_if_full(at.wb.cache[ino].home());
    Ok(Found { stat: at.wb.cache[ino].stat(ino) })
}

/// The same, if it still `is_wanted` once its shard is known. Its batch stays open however full.
#[inline]
pub(super) fn begin_inode_if(
    at: &mut Attempt<'_>,
    place: &Place,
    perm: u16,
    inode: &NewInode,
    is_wanted: impl FnOnce(&mut Attempt<'_>, ShardId) -> OpResult<bool>,
) -> OpResult<Option<Ino>> {
    let Some(begin) = prepare_inode(at, place, perm, inode, is_wanted)? else { return Ok(None) };
    // Rather now than just after. A file's bytes can be spared only if one batch sees its whole life.
    at.wb.flush_if_ripe(at.wb.cache[place.dir].home());
    Ok(Some(begin(at)))
}

/// Returns what begins the inode, which neither waits nor fails, and seals no batch.
#[inline]
fn prepare_inode<'a, W: FnOnce(&mut Attempt<'_>, ShardId) -> OpResult<bool>>(
    at: &mut Attempt<'_>,
    place: &'a Place,
    perm: u16,
    inode: &NewInode,
    is_wanted: W,
) -> OpResult<Option<impl FnOnce(&mut Attempt<'_>) -> Ino + use<'a, W>>> {
    let (kind, size, link) = match inode {
        NewInode::File => (Kind::File, 0, Bytes::new()),
        NewInode::Dir => (Kind::Dir, 0, Bytes::new()),
        NewInode::Symlink(link) if link.len() <= MAX_LINK_BYTES => {
            (Kind::Symlink, link.len() as u64, link.clone())
        }
        NewInode::Symlink(_) | NewInode::Special { kind: Kind::File | Kind::Dir | Kind::Symlink, .. } => {
            return Err(FsError::Invalid.into());
        }
        NewInode::Special { kind, device } => (*kind, *device, Bytes::new()),
    };
    at.access(place.dir).change_entries()?;
    let perm = at.access(place.dir).perm_of_new(kind, perm)?;
    at.wb.ensure_space(at.wb.cache[place.dir].home())?;
    let is_charged = room::ensure_for_entry(at, place.dir)?;
    let is_named = !place.is_nameless();
    let top = if is_named { relocate::spread(at, place.dir, kind)? } else { None };
    if !is_wanted(at, at.wb.cache[place.dir].home())? {
        return Ok(None);
    }
    let parent = &at.wb.cache[place.dir];
    let shard = parent.home();
    let was_empty = parent.holds(Mode::Write) && parent.dir().is_some_and(|dir| dir.entries().is_empty());
    let (xattrs, perm) = xattrs::inherit(parent.xattrs(), kind, perm, at.call.caller().umask)?;
    let settings = initial_settings(at.call.caller(), parent.attr(), kind, perm, size, at.wb.rt.wall_time());
    at.wb.ensure_credit(shard)?;
    at.wb.sessions.ensure_number(at.wb.rt, shard)?;
    at.wb.ensure_follows(shard, at.wb.before_entry_in(place.dir))?;

    Ok(Some(move |at: &mut Attempt<'_>| {
        let time = if is_named { change_time(at, place.dir) } else { at.wb.rt.wall_time() };
        let ino = at.wb.create(at.call.id(), shard, Creation { place, time, kind, settings, xattrs, link });
        if is_charged {
            at.wb.recount(ino, Amount::NOTHING);
        }
        if is_named {
            at.prefixes.note_created(at.wb.cache, place, at.wb.rt.now());
            at.read_ahead.on_created(place.dir);
        }
        if is_named && was_empty {
            at.read_ahead.handovers().on_taken(place.dir, at.wb.rt.now());
        }
        top.into_iter().for_each(|top| at.spreading.note_entry(top));
        if kind == Kind::Dir {
            at.wb.cache.set_top(ino, top);
        }
        ino
    }))
}

fn initial_settings(
    caller: &Caller,
    parent: &Attr,
    kind: Kind,
    perm: u16,
    size: u64,
    time: Timestamp,
) -> Settings {
    let inherits_group = parent.perm & SET_GID != 0;
    let perm = perm & 0o7777 | if inherits_group && kind == Kind::Dir { SET_GID } else { 0 };
    let gid = if inherits_group { parent.gid } else { caller.gid };
    Settings { perm, uid: caller.uid, gid, size, atime: time, mtime: time, ctime: time }
}

fn may_surely_open(caller: &Caller, file: &Node, mode: OpenMode) -> bool {
    let attr = file.attr();
    let wanted = if caller.reads { 0o444 } else { 0 } | if mode.writes { 0o222 } else { 0 };
    let needed = wanted
        & match *caller {
            Caller { uid: 0, .. } => 0,
            Caller { uid, .. } if uid == attr.uid => 0o600,
            _ if file.xattrs().get(Xattrs::ACCESS_ACL).is_some() => return false,
            Caller { gid, .. } if gid == attr.gid => 0o060,
            _ => 0o066,
        };
    attr.perm & needed == needed
}

pub(super) fn link(at: &mut Attempt<'_>, ino: Ino, place: &Place) -> OpResult<Found> {
    if at.ensure_name(place)?.is_some() {
        return Err(FsError::Exists.into());
    }
    at.access(place.dir).change_entries()?;
    let time = change_time(at, place.dir);
    let is_first = at.wb.handles.is_linkable(ino);
    let node = at.ensure_whole(ino, Mode::Write)?;
    let (mut attr, holes, version) = (*node.attr(), node.holes(), node.version());
    let (acl, birth) = (node.xattrs().acl_digest(), node.birth());
    match attr.nlink {
        _ if node.is_dir() => return Err(FsError::NotPermitted.into()),
        0 if !is_first => return Err(FsError::NotFound.into()),
        MAX_LINKS.. => return Err(FsError::TooManyLinks.into()),
        _ => attr.linked(time),
    }
    at.access(ino).link()?;
    let found = Found { stat: Stat { ino, attr, holes, birth, acl, version, may_be_sealed: false } };
    let target = Target { ino, kind: attr.kind };
    let change = match is_first {
        true => {
            room::ensure_for_first_link(at, ino)?;
            Change::FirstLink { place: place.clone(), target, time }
        }
        false => Change::Link { place: place.clone(), target, time },
    };
    make_change(at, change)?;
    if is_first {
        at.wb.handles.set_linkable(ino, false);
        at.wb.count_named(ino);
    }
    at.prefixes.note_created(at.wb.cache, place, at.wb.rt.now());
    Ok(found)
}

pub(super) fn remove(at: &mut Attempt<'_>, place: &Place, is_dir: bool, victim: Victim) -> OpResult<Unnamed> {
    at.only_removes = true;
    let target =
        at.ensure_name(place).map_err(|wait| unless_gone(at, place, wait))?.ok_or(FsError::NotFound)?;
    let removed = ensure_removable(at, place.dir, target, is_dir)?;
    let imprint = at.call.caller().only_unlinks.as_deref();
    if victim.is_other_than(Some(target.ino))
        || imprint.is_some_and(|it| !it.fits(target.ino, at.wb.cache[target.ino].attr()))
    {
        return Err(FsError::Stale.into());
    }
    let unnamed = Unnamed { ino: target.ino, replaced: None, has_links_left: has_other_names(at, target) };
    let change = Change::Unlink { place: place.clone(), removed, time: change_time(at, place.dir) };
    make_change(at, change)?;
    at.read_ahead.on_unnamed(place.dir);
    at.read_ahead.handovers().on_taken(target.ino, at.wb.rt.now());
    if is_dir {
        at.spreading.note_end(target.ino, at.wb.rt.now());
    }
    Ok(unnamed)
}

/// `target` must be held.
fn has_other_names(at: &Attempt<'_>, target: Target) -> bool {
    target.kind != Kind::Dir && at.wb.cache[target.ino].attr().nlink > 1
}

fn ensure_removable(at: &mut Attempt<'_>, dir: Ino, target: Target, is_dir: bool) -> OpResult<Removal> {
    if (target.kind == Kind::Dir) != is_dir {
        return Err(if is_dir { FsError::NotDir } else { FsError::IsDir }.into());
    }
    at.read_ahead.on_found(dir, target);
    at.ensure_whole(target.ino, Mode::Write)?;
    // Nobody could give its remover the permissions any more.
    let is_anybodys = at.is_doomed(dir)?;
    let node = &at.wb.cache[target.ino];
    if !is_anybodys {
        at.access(dir).remove(node)?;
    }
    if node.dir().is_some_and(|dir| !dir.entries().is_empty()) {
        return Err(FsError::NotEmpty.into());
    }
    Ok(Removal { target, retained: true })
}

/// It ends the expiry of each directory that it moves, and the two are saved together.
pub(super) fn rename(at: &mut Attempt<'_>, from: &Place, to: &Place, victim: Victim) -> OpResult<Unnamed> {
    rename_with(at, from, to, victim, |at, moved| at.wb.cancel_expiry(moved))
}

/// Moves a directory to a free name. Its hidden attributes change by `mark` in the same batch.
pub(super) fn rename_and_mark(
    at: &mut Attempt<'_>,
    from: &Place,
    to: &Place,
    mark: impl FnOnce(Xattrs) -> Xattrs,
) -> OpResult<()> {
    rename_with(at, from, to, Victim::None, |at, moved| at.wb.set_hidden(moved, mark)).map(drop)
}

fn rename_with(
    at: &mut Attempt<'_>,
    from: &Place,
    to: &Place,
    victim: Victim,
    sequel: impl FnOnce(&mut Attempt<'_>, Ino),
) -> OpResult<Unnamed> {
    // All clients take two names in the same order.
    let names = if (from.dir, &from.name) <= (to.dir, &to.name) {
        ensure_names(at, from, to)
    } else {
        ensure_names(at, to, from).map(|(existing, source)| (source, existing))
    };
    let (source, existing) = names.map_err(|wait| unless_gone(at, from, wait))?;
    let target = source.ok_or(FsError::NotFound)?;
    let unnamed = Unnamed { ino: target.ino, replaced: existing.map(|old| old.ino), has_links_left: false };
    match existing {
        Some(_) if victim == Victim::None => return Err(FsError::Exists.into()),
        Some(same) if same.ino == target.ino => return Ok(unnamed),
        _ if victim == Victim::Exchanged => {
            let other = existing.ok_or(FsError::NotFound)?;
            return exchange(at, [(from.clone(), target), (to.clone(), other)]).map(|()| unnamed);
        }
        _ => {}
    }
    let is_dir = target.kind == Kind::Dir;
    if is_dir && from.dir != to.dir {
        ensure_no_cycle(at, target.ino, from.dir, to.dir)?;
    }
    let replaced = existing.map(|old| ensure_removable(at, to.dir, old, is_dir)).transpose()?;
    if victim.is_other_than(unnamed.replaced) {
        return Err(FsError::Stale.into());
    }
    let unnamed = Unnamed { has_links_left: existing.is_some_and(|old| has_other_names(at, old)), ..unnamed };
    at.ensure_whole(target.ino, Mode::Write)?;
    at.access(from.dir).remove(&at.wb.cache[target.ino])?;
    if from.dir != to.dir {
        at.access(to.dir).change_entries()?;
        at.access(target.ino).move_to_another_parent()?;
        if is_dir {
            kept_trees::refuse_move_in(at, from.dir, to.dir)?;
        }
    }
    let time = change_time(at, from.dir).max(change_time(at, to.dir));
    let mut whiteout = None;
    if at.call.caller().leaves_whiteout {
        // An empty batch has room for both.
        at.wb.flush(at.wb.cache[from.dir].home());
        whiteout =
            prepare_inode(at, from, 0, &NewInode::Special { kind: Kind::CharDevice, device: 0 }, |_, _| {
                Ok(true)
            })?;
    }
    let change = Change::Rename { from: from.clone(), to: to.clone(), target, replaced, time };
    make_change_with(at, change, |at| {
        sequel(at, target.ino);
        _ = whiteout.map(|begin| begin(at));
    })?;
    at.read_ahead.on_unnamed(from.dir);
    Ok(unnamed)
}

/// Both names must be held.
fn exchange(at: &mut Attempt<'_>, sides: [(Place, Target); 2]) -> OpResult<()> {
    let [(one, first), (other, second)] = sides.each_ref().map(|(place, target)| (place.dir, *target));
    let moves = [(first, one, other), (second, other, one)];
    for (target, from, to) in moves.into_iter().filter(|(target, ..)| target.kind == Kind::Dir) {
        ensure_no_cycle(at, target.ino, from, to)?;
    }
    // All clients take the two in the same order.
    for ino in [first.ino.min(second.ino), first.ino.max(second.ino)] {
        at.ensure_whole(ino, Mode::Write)?;
    }
    for (target, from, to) in moves {
        at.access(from).remove(&at.wb.cache[target.ino])?;
        if from != to {
            at.access(target.ino).move_to_another_parent()?;
        }
        if target.kind == Kind::Dir {
            kept_trees::refuse_move_in(at, from, to)?;
        }
    }
    let time = change_time(at, one).max(change_time(at, other));
    make_change_with(at, Change::Exchange { sides, time }, |at| {
        [first, second].into_iter().for_each(|moved| at.wb.cancel_expiry(moved.ino))
    })
}

/// Holding one name while waiting for another in the same directory could deadlock through the shard's queue, so the
/// first is not held against a recall. A call that keeps losing it asks for the whole directory, in one query.
fn ensure_names(at: &mut Attempt<'_>, first: &Place, second: &Place) -> OpResult<(Dentry, Dentry)> {
    ensure_whole_after_losses(at, first, second)?;
    let dentry = at.ensure_name(first);
    let is_missing = dentry.is_err() && at.call.is_missing_a_right();
    let retries = at.call.retries();
    if std::mem::replace(&mut retries.has_first_name, dentry.is_ok()) && is_missing {
        retries.first_name_losses += 1;
        ensure_whole_after_losses(at, first, second)?;
    }
    Ok((dentry?, at.ensure_name(second)?))
}

fn ensure_whole_after_losses(at: &mut Attempt<'_>, first: &Place, second: &Place) -> OpResult<()> {
    if first.dir == second.dir && at.call.retries().first_name_losses >= MAX_FIRST_NAME_LOSSES {
        probe::reached("took a whole directory for a rename");
        at.ensure_whole(first.dir, Mode::Write)?;
    }
    Ok(())
}

/// Makes sure that `to` is not in or below `moved`, whose parent is `from`. That may rest on earlier moves that are
/// not saved, but this one follows them.
fn ensure_no_cycle(at: &mut Attempt<'_>, moved: Ino, from: Ino, to: Ino) -> OpResult<()> {
    let mut above = to;
    for _ in 0..MAX_DEPTH {
        if above == moved {
            break;
        }
        if above == from || above == Ino::ROOT {
            return Ok(());
        }
        above = at.ensure_anchored(above)?;
    }
    Err(FsError::Invalid.into())
}

fn change_time(at: &Attempt<'_>, dir: Ino) -> Timestamp {
    at.wb.cache[dir].next_change_time(at.wb.rt)
}

/// Makes a change for which every right is held.
#[inline]
fn make_change(at: &mut Attempt<'_>, change: Change) -> OpResult<()> {
    make_change_with(at, change, |_| {})
}

/// What `sequel` records on one of its shards is saved with it, or not at all.
#[inline]
fn make_change_with(
    at: &mut Attempt<'_>,
    change: Change,
    sequel: impl FnOnce(&mut Attempt<'_>),
) -> OpResult<()> {
    claims::refuse_crossing(at, &change)?;
    room::refuse_crossing(at, &change)?;
    lost_stores::refuse_publication(at, &change)?;
    let unlinked = change.unlinked();
    let copies = unlinked.map(|ino| edges::before_discard(at, ino)).transpose()?;
    let mut shards = SmallVec::<[ShardId; 4]>::new();
    for home in effects(&change).map(|effect| at.wb.cache.home_of(effect.subject())) {
        if !shards.contains(&home) {
            shards.push(home);
        }
    }
    // Only a server's own client may count on that exception: a leader of format 10 would evict a mount for it.
    if change.grows() && !(at.call.caller().standing == Standing::Exempt && change.sets_aside()) {
        shards.iter().try_for_each(|&shard| at.wb.ensure_space(shard))?;
    } else if change.rewrites_a_file() {
        shards.iter().try_for_each(|&shard| at.wb.ensure_can_rewrite(shard))?;
    }
    shards.iter().try_for_each(|&shard| at.wb.ensure_credit(shard))?;
    let mut earlier = at.wb.before_change(&change);
    earlier.extend(copies.into_iter().flatten());
    if let &[shard] = &shards[..] {
        at.wb.ensure_follows(shard, earlier)?;
        at.wb.change(at.call.id(), shard, change);
    } else {
        at.wb.ensure_can_join(&shards)?;
        earlier.retain(|(shard, _)| !shards.contains(shard));
        at.wb.ensure_follows(shards[0], earlier)?;
        at.wb.change_across(at.call.id(), &shards, change);
    }
    sequel(at);
    if let Some(ino) = unlinked {
        edges::note_discard(at, ino);
        at.wb.on_unlinked(ino);
    }
    shards.iter().for_each(|&shard| at.wb.flush_if_full(shard));
    at.wb.seal_due_txns();
    Ok(())
}
