//! The rights that a waiter will probably want next. A recall asks for them too, and the grant has those that are free.
//!
//! The client chooses, as far as it knows the tree. Below a directory that it has yet to read, the shard goes on for it.

use deputy_namespace::Inode;
use deputy_proto::{Ino, Intent, MAX_ENTRIES_TAKEN, Mode, Name, PART_BYTES, SessionId, Span};

use super::answers;
use super::policy::Chooser;
use super::queues::Waiter;
use crate::right::Right;
use crate::state::State;

/// Entries and extents that may come with each inode that is asked for, on average.
const ITEMS_PER_INODE: usize = 8;
/// What they may take between them, with symlinks' targets and extended attributes.
const MAX_BYTES: usize = 2 * PART_BYTES;
/// Entries that are looked at for each name that is asked for.
const NAMES_SEARCHED: usize = 16;
/// A client keeps only so many in one directory.
const MAX_NAMES: usize = 512;
/// What a client reads ahead after about ten misses in one directory.
const LONG_RUN: u32 = 256;
const MAX_PROMPTED: usize = 64;
/// About how many rights all waiting queries may read ahead between them, and the least that one is cut down to.
const TOTAL: usize = 1 << 15;
const LEAST_SHARE: u32 = 64;

/// Cuts a query down to its share, beside so many sessions that are `waiting`. A whole farm may start on one toolchain at once.
pub(super) fn ration(waiter: &mut Waiter, waiting: usize) {
    if waiter.prefetch > LEAST_SHARE {
        waiter.prefetch = waiter.prefetch.min(LEAST_SHARE.max((TOTAL / (waiting + 1)) as u32));
        waiter.also.truncate(waiter.prefetch as usize);
        waiter.also.shrink_to_fit();
    }
}

/// What `waiter` should get with `right`, and does not hold yet. Inodes are in the order in which `find`, `tar` and `rm` visit them.
pub(super) fn rights_after(state: &State, chooser: &Chooser, waiter: &Waiter, right: &Right) -> Vec<Right> {
    let (holders, asker) = (state.holders(), waiter.session);
    let is_taking = is_taking(waiter, right);
    let writes = is_taking || matches!(waiter.intent, Intent::Change { .. } | Intent::Whole(Mode::Write));
    let mode = if writes { Mode::Write } else { Mode::Read };
    // A client that gets only some names is sharing the directory, and not walking it.
    let count = if right.span == Span::Whole { waiter.prefetch as usize } else { 0 };

    let mut items_left = count * ITEMS_PER_INODE + chooser.policy().spare_entries;
    let mut bytes_left = MAX_BYTES;
    let mut take = |ino: Ino| {
        let is_held = if writes { holders.writes_whole(asker, ino) } else { holders.holds_whole(asker, ino) };
        let inode =
            state.tree().get(ino).filter(|_| !is_held && chooser.suits_whole(state, waiter, ino, mode))?;
        let bytes = inode.body_bytes() + state.tree().xattrs(ino).bytes();
        (bytes_left, items_left) =
            (bytes_left.checked_sub(bytes)?, items_left.checked_sub(items_in(&inode))?);
        Some(Right::whole(ino, mode))
    };
    let child = answers::named_child(state, right.ino, &waiter.intent).map(|child| child.ino);
    let mut next = Vec::from_iter(child.and_then(&mut take));
    let taken_dir = child.filter(|_| is_taking).and_then(|child| state.tree().get(child)?.dir());
    if let Some(dir) = taken_dir.filter(|dir| dir.entries.len() <= MAX_ENTRIES_TAKEN) {
        next.extend(dir.entries.iter().filter_map(|(_, target)| take(target.ino)));
    }
    if let (Span::Names(stretch), Some(dir)) = (&right.span, state.tree().dir(right.ino))
        && !stretch.is_single()
    {
        let others = dir.entries.within(stretch).filter(|(_, target)| Some(target.ino) != child);
        next.extend(others.filter_map(|(_, target)| take(target.ino)));
    } else if let (Mode::Write, Some(name), Some(child)) = (right.mode, right.name(), child)
        && holders.writes_whole(asker, child)
    {
        next.extend(own_names(state, waiter, right.ino, name));
    }

    let mut stack = Vec::from_iter(waiter.also.iter().take(count).rev().copied().chain([right.ino]));
    // The second half is for those that turn out to be held, or on another shard.
    for _ in 0..2 * count {
        let Some(ino) = stack.pop().filter(|_| next.len() < count) else { break };
        if ino != right.ino && Some(ino) != child {
            let Some(right) = take(ino) else { continue };
            next.push(right);
        }
        if let Some(dir) = state.tree().dir(ino).filter(|_| !writes) {
            let first = stack.len();
            stack.extend(dir.entries.iter().take(count).map(|(_, target)| target.ino));
            stack[first..].reverse();
        }
    }
    next
}

/// The writers of names in `dir` who keep a reader that has looked up many from getting all of it. They may be done, and a
/// flush would have them say so. None, if they are so many that some must be at work.
pub(super) fn writers_in_way(state: &State, waiter: &Waiter, dir: Ino) -> Vec<SessionId> {
    if !matches!(waiter.intent, Intent::Lookup { creating: None, taking: false, .. })
        || waiter.prefetch < LONG_RUN
    {
        return Vec::new();
    }
    let writers = Vec::from_iter(state.holders().of_names(dir, Mode::Write).take(MAX_PROMPTED + 1));
    if writers.len() <= MAX_PROMPTED { writers } else { Vec::new() }
}

/// Whether `waiter` gets the inode under the name that `right` is on, as well.
pub(super) fn is_taking(waiter: &Waiter, right: &Right) -> bool {
    matches!(waiter.intent, Intent::Lookup { taking: true, .. })
        && right.mode == Mode::Write
        && right.name().is_some()
}

/// The inodes that the recalls of `right` to so many `holders` should suggest.
pub(super) fn suggestions(
    state: &State,
    chooser: &Chooser,
    waiter: &Waiter,
    right: &Right,
    holders: usize,
) -> Vec<Ino> {
    let Some(most) = chooser.policy().max_suggestions.checked_div(holders) else { return Vec::new() };
    let whole = rights_after(state, chooser, waiter, right).into_iter().filter(|it| it.span == Span::Whole);
    whole.map(|it| it.ino).take(most).collect()
}

/// A client that removes or renames its own files in a shared directory, one after another, gets their names together.
fn own_names(state: &State, waiter: &Waiter, dir: Ino, after: &Name) -> Vec<Right> {
    let Some(entries) = state.tree().dir(dir).map(|it| &it.entries) else {
        return Vec::new();
    };
    let (holders, asker, count) = (state.holders(), waiter.session, waiter.prefetch as usize);
    let room = state.limits().name_rights_per_session.saturating_sub(holders.name_rights_of(asker)) / 2;
    let is_written = |name: &Name| holders.split(dir).is_some_and(|it| it.written_range(name).is_some());
    let all = entries.iter_from(after).chain(entries.iter().take_while(|(name, _)| **name < **after));
    let own = all.take(count * NAMES_SEARCHED).filter(|(_, target)| holders.writes_whole(asker, target.ino));
    let free = own.filter_map(|(name, _)| Name::new(name)).filter(|name| name != after && !is_written(name));
    free.take(count.min(room).min(MAX_NAMES)).map(|name| Right::on_name(dir, Mode::Write, &name)).collect()
}

fn items_in(inode: &Inode) -> usize {
    inode.dir().map_or_else(|| inode.extents().count(), |dir| dir.entries.len())
}
