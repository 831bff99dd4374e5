//! The checks made as a call ends.

use std::time::Duration;

use deputy_client::{Call, CallId, Created, Done, Found, FsError, Handle, Opened, Position, Standing};
use deputy_proto::{Ino, Kind, Lock, LockFamily, OpenMode, PackId, Target, probe};

use super::answers::{fits_change, fits_failure, fits_success, stat_in};
use super::dir_times::shows_the_present;
use super::finished::dirs_changed_by;
use super::history::Change;
use super::losses::is_write_back;
use super::open_modes::mode_of;
use super::tree::Tree;
use super::{Descriptor, Oracle, Pending, broken};
use crate::process::{FsResult, Signal};
use crate::time::{Clock, Time, millis, secs};

/// Ten seconds, on the fastest of clocks.
const LINGER: Duration = millis(9500);

pub(super) fn handle_of(call: &Call) -> Option<Handle> {
    match *call {
        Call::SetAttr { handle, .. } => handle,
        Call::Read { handle, .. }
        | Call::Write { handle, .. }
        | Call::Allocate { handle, .. }
        | Call::Share { to: handle, .. }
        | Call::Flush { handle }
        | Call::Fsync { handle }
        | Call::Lock { handle, .. }
        | Call::TestLock { handle, .. }
        | Call::Unlock { handle, .. } => Some(handle),
        _ => None,
    }
}

/// Whether a sync of `ino`, or of everything, speaks for `change`.
fn covers(ino: Option<Ino>, change: &Change) -> bool {
    let print = &change.print;
    ino.is_none_or(|ino| {
        print.dirs.contains(&ino) || [print.subject, print.exchanged, print.home].contains(&Some(ino))
    })
}

/// Every change and every sync is. So is accepting less than all.
fn is_refused_after_loss(call: &Call) -> bool {
    use Call::*;
    matches!(call, Make { .. } | Create { .. } | Link { .. } | Unlink { .. } | Rmdir { .. } | Rename { .. })
        || matches!(call, SetAttr { .. } | ChangeXattr { .. } | Write { .. } | Allocate { .. })
        || matches!(call, Fsync { .. } | SyncAll | AcceptLoss { .. })
}

/// Whether the call may make the tree take more room.
fn may_add(call: &Call) -> bool {
    match call {
        Call::Make { .. }
        | Call::Create { .. }
        | Call::Link { .. }
        | Call::Write { .. }
        | Call::Allocate { .. } => true,
        Call::ChangeXattr { change, .. } => change.value.is_some(),
        Call::Rename { from, to, .. } => to.name.len() > from.name.len(),
        Call::SetAttr { set, .. } => set.size.is_some_and(|size| size > 0),
        _ => false,
    }
}

impl Oracle {
    /// `clock` is the client's. The pieces of a read must have been fetched and joined.
    pub(crate) fn end(&mut self, now: Time, clock: &Clock, id: CallId, result: &FsResult<Done>) {
        let Some(mut pending) = self.calls.remove(&id) else { broken!(Unique, "{id:?} ended twice") };
        let Some(result) = &self.as_plain_end(id, &mut pending, result) else { return };
        let Some(result) = &self.judge_seals(&mut pending, result) else { return };
        let stamp = self.next_stamp();
        self.finished.note_end(&pending, stamp);
        let written_back =
            |it: &Pending| it.op.open.filter(|_| is_write_back(&it.op.call) && it.client == pending.client);
        if let Some(ino) = written_back(&pending).filter(|_| pending.recorded.is_some())
            && self.calls.values().all(|other| written_back(other) != Some(ino))
        {
            self.open_modes.note_write_back(pending.client, ino, Some(stamp));
        }
        let is_slow =
            now > pending.began + secs(1) && !matches!(pending.op.call, Call::Lock { wait: true, .. });
        if is_slow && self.health.is_calm(pending.began) {
            probe::reached("sim: a call took over a second with no fault");
        }
        // No program hears how a move has ended.
        if matches!(pending.op.call, Call::Relocate { .. })
            || self.judge_claims(&pending, result)
            || self.judge_quotas(&pending, result)
        {
            return;
        }
        let done = match result {
            Ok(done) => done,
            Err(FsError::Interrupted) if pending.signal == Some(Signal::Kill) => {
                if let (Call::Lock { .. }, Some(ino)) = (&pending.op.call, pending.op.open) {
                    self.account(pending.client).losses.lock(ino, true);
                }
                return drop(self.abandoned.insert(id, pending));
            }
            Err(error) => return self.judge_failure(now, &pending, *error),
        };
        self.judge_success(&pending, done);
        self.judge_attributes(now, clock, &pending, done);
        self.judge_open_mode(&pending, done);
        if let Done::Found(found) | Done::Created(Created { found, .. }) = done {
            self.account(pending.client).found.insert(found.stat.ino, pending.began);
        }
        if let Some(change) = self.history.unsaved.iter_mut().rev().find(|change| change.call == id) {
            change.returned = Some(stamp);
        }
        pending
            .recorded
            .and_then(|(_, ino)| ino)
            .into_iter()
            .for_each(|ino| self.sizes.note_success(id, ino));
        let (handle, ino) = match (done, &pending.op.call) {
            (Done::Created(Created { found, handle, .. }), _) => (*handle, found.stat.ino),
            (Done::Opened(Opened { stat, handle, .. }), _) => (*handle, stat.ino),
            (Done::OpenedDir(handle), Call::OpenDir { dir }) => (*handle, *dir),
            _ => return,
        };
        // A synchronous client opens a file some time before it says so.
        let evicted = self.account(pending.client).evicted.get(&ino.origin());
        let unpinned = evicted.is_some_and(|&evicted| evicted > pending.stamp);
        let open = Descriptor {
            ino,
            is_dir: matches!(done, Done::OpenedDir(_)),
            is_makers: pending.recorded.is_some_and(|(_, made)| made == Some(ino)),
            opener: pending.op.caller.uid,
            may_store: matches!(pending.op.call, Call::Open { mode, .. } | Call::Create { mode, .. } if mode.reserves()),
            opened: stamp,
            unpinned,
            doomed: None,
            asked: pending.stamp,
        };
        if self.account(pending.client).descriptors.insert(handle, open).is_some() {
            broken!(Unique, "{handle:?} was given out while it was open");
        }
    }

    fn descriptor(&self, pending: &Pending) -> Option<&Descriptor> {
        self.accounts.get(&pending.client)?.descriptors.get(&handle_of(&pending.op.call)?)
    }

    fn judge_success(&mut self, pending: &Pending, done: &Done) {
        let Pending { client, op, .. } = pending;
        if let Some(open) = self.descriptor(pending).filter(|_| !matches!(op.call, Call::Unlock { .. }))
            && open.doomed.is_some_and(|doomed| doomed < pending.stamp)
            // A kernel asks nothing when a directory is closed.
            && !(open.is_dir && matches!(op.call, Call::Flush { .. }))
        {
            broken!(Loud, "{client:?} {op:?} succeeded on a file that had lost changes or locks");
        }
        let fits = match (&op.call, done) {
            (Call::SyncAll | Call::Fsync { .. }, Done::Unit) => {
                self.finished.note_sync(pending, self.stamp);
                return self.judge_sync(pending);
            }
            (Call::ShowLoss, Done::Losses(shown)) => {
                return self.account(*client).losses.show(shown);
            }
            (&Call::AcceptLoss { seen }, Done::Unit) => return self.account(*client).losses.accept(seen),
            (Call::Lock { handle, lock, .. }, Done::Unit) => return self.judge_lock(pending, *handle, lock),
            (Call::TestLock { lock, .. }, Done::Conflict(Some(_))) => self.may_be_locked(pending, lock),
            (&Call::Unlock { owner, first, last, .. }, Done::Unit) => {
                if let Some(ino) = pending.op.open {
                    self.locks.finish_unlock(*client, ino, owner, (first, last));
                }
                true
            }
            (Call::TestLock { .. }, Done::Conflict(None))
            | (Call::Flush { .. } | Call::LearnTimes { .. } | Call::Unreserve { .. }, Done::Unit)
            | (Call::OpenDir { .. }, Done::OpenedDir(_))
            | (Call::StatFs, Done::Space(_)) => true,
            (&Call::Write { position: Position::Mapped(offset), ref data, .. }, Done::Unit)
                if pending.recorded.is_none() =>
            {
                let counts = |tree: &Tree| {
                    self.open_modes.written_back(*client, tree, op.inos()[0], offset, data).is_some()
                };
                pending.was_covered || !self.history.since(pending.moment).all(counts)
            }
            // What comes of it is judged as a sighting.
            (Call::Departed { .. }, Done::Departed(_)) => true,
            _ => match pending.recorded {
                Some((_, subject)) => fits_change(op, subject, done),
                None => self.history.since(pending.moment).any(|tree| fits_success(tree, op, done)),
            },
        };
        if !fits {
            broken!(Fresh, "{client:?} {op:?} answered {done:?}, but {}", self.describe(&op.inos()));
        }
    }

    fn judge_attributes(&mut self, now: Time, clock: &Clock, pending: &Pending, done: &Done) {
        let Some(stat) = stat_in(done) else { return };
        // A client may already show a directory as it will be when its sessions with a lost transaction have ended.
        let cuts = self.cuts();
        let after_loss = self.history.without(|it| {
            stat.attr.kind == Kind::Dir
                && it.client == pending.client
                && it.batches().any(|batch| cuts.drop_batch(batch))
        });
        let trees = self.history.since(pending.moment).chain(&after_loss);
        let nodes: Vec<_> = trees.filter_map(|tree| tree.get(stat.ino)).collect();
        let may_be_split = self.accounts.len() > 1 || self.dir_times.has_been_large(stat.ino);
        let fits = match stat.attr.kind {
            Kind::Dir if may_be_split && shows_the_present(stat, clock.wall(now)) => {
                self.judge_present(pending, stat.ino);
                self.dir_times.fits_present(pending.client, stat, &nodes)
            }
            Kind::Dir => self.dir_times.fits(stat.ino, &stat.attr, &nodes),
            _ => nodes.iter().any(|node| node.has(&stat.attr)),
        };
        let birth = nodes.first().and_then(|node| node.birth);
        let must_have_birth = birth.is_some() && matches!(pending.op.call, Call::GetAttr { .. });
        if !fits || must_have_birth && stat.birth.time() != birth {
            let Pending { client, op, .. } = pending;
            broken!(Fresh, "{client:?} {op:?} answered {stat:?}, but {}", self.describe(&[stat.ino]));
        }
        if stat.attr.kind == Kind::File {
            let contents: Vec<_> = nodes.iter().map(|node| &node.data).collect();
            self.accounts.entry(pending.client).or_default().versions.check(
                stat.ino,
                stat.version,
                &contents,
            );
        }
        if after_loss.is_some() {
            let stamp = self.next_stamp();
            self.dir_times.beside_loss.insert((pending.client, stat.ino), (stat.attr, stamp));
        }
    }

    /// A directory shows its true times once all its writers have synced, unless a fault has got in the way of that.
    fn judge_present(&self, pending: &Pending, dir: Ino) {
        let is_being_changed =
            self.calls.values().chain([pending]).any(|it| dirs_changed_by(&it.op).contains(&dir));
        if !is_being_changed
            && self
                .finished
                .since(dir, pending.stamp)
                .is_some_and(|first_sync| self.health.is_calm(first_sync))
        {
            let Pending { client, op, .. } = pending;
            broken!(
                Fresh,
                "{client:?} {op:?} showed the present as the times of {dir}, whose writers had all synced"
            );
        }
    }

    fn judge_open_mode(&mut self, pending: &Pending, done: &Done) {
        let Pending { client, op, stamp, .. } = pending;
        if let (Call::Read { handle, .. }, Some(ino)) = (&op.call, op.open)
            && let Some(file) = self.history.current().get(ino)
        {
            self.open_modes.read(*client, ino, *handle, &file.data);
        }
        if let (
            &(Call::Open { mode: asked, .. } | Call::Create { mode: asked, .. }),
            &(Done::Opened(Opened { stat, handle, mode })
            | Done::Created(Created { found: Found { stat, .. }, handle, mode })),
        ) = (&op.call, done)
        {
            let is_cut_down =
                mode == OpenMode { maps: None, ..asked } && self.has_had_rival(pending, stat.ino);
            if mode != asked && !is_cut_down {
                broken!(Fair, "{client:?} {op:?} was allowed only {mode:?}");
            }
            let evicted = self.account(*client).evicted.get(&stat.ino.origin()).copied();
            // Only an open that waits for its change to be saved can return after the session that it was made in.
            let has_ended = |(batch, _): (PackId, _)| self.history.has_ended(batch.shard, batch.session);
            let ended = evicted.filter(|at| at > stamp && pending.recorded.is_some_and(has_ended));
            let forfeited = self.account(*client).forfeited.get(&stat.ino.origin()).map(|&(at, ..)| at);
            let forfeited = forfeited.filter(|at| at > stamp && matches!(op.call, Call::Create { .. }));
            let has_made_it = pending.recorded.is_some()
                && self.history.since(pending.moment).any(|tree| tree.get(stat.ino).is_none());
            self.open_modes.open(*client, stat.ino, handle, mode, (ended, forfeited), has_made_it);
            if pending.recorded.is_some() {
                self.open_modes.backdate(*client, stat.ino, *stamp);
            }
        }
    }

    /// Whether another client had `ino` open in a conflicting mode during the call, or may have been opening it so.
    fn has_had_rival(&self, pending: &Pending, ino: Ino) -> bool {
        let mode = match pending.op.call {
            Call::Read { handle, fills_pages: true, .. }
                if self.open_modes.may_store(pending.client, ino, handle) =>
            {
                OpenMode::MAP_WRITE
            }
            ref call => mode_of(call),
        };
        // A synchronous client opens a file some time before it says so.
        let is_opening = |other: &Pending| {
            let Call::Create { place, mode: theirs, .. } = &other.op.call else { return false };
            let mut found = self.history.since(other.moment).filter_map(|tree| tree.entry(place));
            other.client != pending.client
                && mode.conflicts_with(OpenMode { maps: None, ..*theirs })
                && found.any(|it| it.ino == ino)
        };
        self.open_modes.has_had_rival(pending.client, ino, mode, pending.stamp)
            || self.calls.values().chain(self.abandoned.values()).any(is_opening)
    }

    fn judge_sync(&self, pending: &Pending) {
        let Pending { client, op, stamp, .. } = pending;
        let mut earlier = self.history.unsaved.iter().filter(|it| it.returned.is_some_and(|at| at < *stamp));
        let speaks_for = |change: &&Change| match change.client == *client {
            true => covers(op.open, change),
            false => op.open.is_some_and(|dir| change.print.dirs.contains(&dir)),
        };
        if let Some(change) = earlier.find(speaks_for) {
            broken!(Saved, "{op:?} succeeded before any shard had applied {change:?}");
        }
        if let Some(account) = self.accounts.get(client) {
            account.losses.check_sync(op, *stamp);
        }
    }

    fn judge_lock(&mut self, pending: &Pending, handle: Handle, lock: &Lock) {
        let (client, ino) = (pending.client, pending.op.inos()[0]);
        self.locks.take(client, (ino, handle), lock);
        self.account(client).losses.lock(ino, false);
        let mut guarded =
            self.history.unsaved.iter().filter(|it| it.guards.iter().any(|guard| guard.excludes(ino, lock)));
        if let Some(change) = guarded.find(|change| change.client != client) {
            broken!(Locks, "{client:?} took a lock before what was written under it was saved: {change:?}");
        }
    }

    fn may_be_locked(&self, pending: &Pending, lock: &Lock) -> bool {
        self.locks.may_conflict(pending.client, pending.op.inos()[0], lock, pending.began)
    }

    fn may_miss_end(&self, pending: &Pending, position: Position) -> bool {
        let ino = pending.op.inos()[0];
        let expected = match position {
            // That is a first try, which may not wait.
            Position::IfEnd { .. } => return true,
            Position::OnlyEnd(offset) => Some(offset),
            Position::Next => self.accounts[&pending.client].write_ends.get(&ino).copied(),
            Position::At(_) | Position::End | Position::Mapped(_) => return false,
        };
        let mut states = self.history.since(pending.moment).map(|tree| tree.get(ino));
        states.any(|file| file.is_none_or(|file| Some(file.data.len() as u64) != expected))
    }

    /// Whether it is a change that could publish a file whose stores are lost: one in a directory that names the file, and is not
    /// everybody's unless root makes it, or the renaming of a directory, by root or above the file.
    fn follows_lost_stores(&self, Pending { client, op, stamp, moment, .. }: &Pending) -> bool {
        let is_sync = matches!(op.call, Call::Fsync { .. } | Call::SyncAll | Call::AcceptLoss { .. });
        if !is_refused_after_loss(&op.call) || is_sync || super::losses::is_write_back(&op.call) {
            return false;
        }
        let is_root = op.caller.uid == 0;
        let follows = |tree: &super::tree::Tree, file| {
            let is_above = |moved| tree.dirs_naming(file).any(|dir| tree.is_within(dir, moved));
            let is_publication = |it: Target| it.kind == Kind::Dir && (is_root || is_above(it.ino));
            let moves_dir = matches!(op.call, Call::Rename { .. })
                && op.places().iter().any(|it| tree.entry(it).is_some_and(is_publication));
            let is_in =
                |dir| op.inos().iter().any(|&ino| ino == dir || tree.dirs_naming(ino).any(|it| it == dir));
            let is_guarded = |dir| is_root || tree.get(dir).is_some_and(|it| it.perm & 0o002 == 0);
            moves_dir || tree.dirs_naming(file).any(|dir| is_guarded(dir) && is_in(dir))
        };
        let mut files = self.accounts[client].losses.files_with_lost_stores(*stamp);
        files.any(|file| self.history.since(*moment).any(|tree| follows(tree, file)))
    }

    fn judge_failure(&mut self, now: Time, pending: &Pending, error: FsError) {
        let Pending { client, op, .. } = pending;
        self.account(*client);
        let account = &self.accounts[client];
        let pins = |open: &Descriptor, ino| open.ino == ino && open.opened < pending.stamp && !open.unpinned;
        let is_pinned = |ino| {
            // Nor may another client's removal come between a lookup and the open that follows it.
            let lingers = account.found.get(&ino).is_some_and(|&found| now < found + LINGER)
                && matches!(op.call, Call::Open { .. } | Call::GetAttr { .. } | Call::ReadLink { .. })
                && self.removers.get(&ino).is_some_and(|remover| remover != client)
                && self.history.current().get(ino).is_some_and(|node| node.kind != Kind::Dir);
            lingers || account.descriptors.values().any(|open| !open.is_dir && pins(open, ino))
        };
        let fits = match (error, &op.call) {
            (FsError::Lost, call) => {
                is_refused_after_loss(call)
                    && account.losses.may_refuse(op, &account.authors(op), pending.stamp)
                    || self.follows_lost_stores(pending)
                    || !matches!(call, Call::Unlock { .. })
                        && self.descriptor(pending).zip(handle_of(call)).is_some_and(|(open, handle)| {
                            account.losses.has_hit(open.ino, open.asked)
                                || open.is_dir
                                    && matches!(call, Call::Fsync { .. } | Call::Flush { .. })
                                    && account.losses.has_added_since(open.asked)
                                || self.open_modes.was_violated(*client, open.ino, handle)
                        })
            }
            _ if pending.recorded.is_some() => false,
            (FsError::TextBusy, Call::Create { place, .. }) => {
                let mut found = self.history.since(pending.moment).filter_map(|tree| tree.entry(place));
                found.any(|target| self.has_had_rival(pending, target.ino))
            }
            (FsError::TextBusy, _) => self.has_had_rival(pending, op.inos()[0]),
            (FsError::StalePage, Call::Write { position: Position::Mapped(_), .. }) => {
                self.open_modes.may_be_stale(*client, op.inos()[0])
            }
            (FsError::NotAtEnd, &Call::Write { position, .. }) => self.may_miss_end(pending, position),
            (FsError::Unidentified, _) => op.caller.standing == Standing::Unknown,
            (FsError::AheadOfCopy { .. }, _) => op.caller.other_sides != deputy_client::OtherSides::Saved,
            (FsError::IntoKeptTree, _) => op.caller.may_have_mounts,
            (FsError::Interrupted, _) => pending.signal.is_some(),
            (FsError::NoSpace, Call::SetAttr { .. } | Call::Rename { .. })
                if pending.began < self.overfull_until =>
            {
                true
            }
            (FsError::NoSpace, call) => may_add(call) && pending.began < self.full_until,
            (FsError::Exhausted, Call::Lock { lock, .. } | Call::TestLock { lock, .. })
                if lock.owner.family == LockFamily::Fcntl
                    && self.open_modes.has_had_rival(
                        *client,
                        op.inos()[0],
                        OpenMode::MAP_READ,
                        pending.stamp,
                    ) =>
            {
                true
            }
            (FsError::Exhausted, Call::Lock { .. } | Call::Unlock { first: 1.., .. }) => {
                self.locks.may_be_at_limit(*client)
            }
            (FsError::Locked, Call::Lock { lock, wait: false, .. }) => self.may_be_locked(pending, lock),
            // A nameless file can be linked only by its maker, and until that closes it.
            (FsError::NotFound, &Call::Link { ino, .. })
                if !account.descriptors.values().any(|open| open.is_makers && pins(open, ino))
                    && self.history.since(pending.moment).any(|tree| tree.is_removed(ino)) =>
            {
                true
            }
            _ => self.history.since(pending.moment).any(|tree| fits_failure(tree, op, error, is_pinned)),
        };
        if !fits {
            let (recorded, state) = (pending.recorded, self.describe(&op.inos()));
            broken!(
                Fresh,
                "{client:?} {op:?} failed with {error:?}, but was recorded in {recorded:?}, and {state}"
            );
        }
        if is_write_back(&op.call) && error != FsError::Interrupted {
            let (stamp, account) = (self.next_stamp(), self.account(*client));
            let open = account.descriptors.values().filter(|open| Some(open.ino) == op.open);
            let openers = open.map(|it| it.opener).filter(|&uid| uid != 0);
            let users = (!account.authors(op).contains(&0)).then(|| openers.collect());
            account.losses.refuse_write_back(stamp, op, users);
            for open in account.descriptors.values_mut().filter(|open| Some(open.ino) == op.open) {
                open.doomed.get_or_insert(stamp);
            }
        }
    }

    fn describe(&self, inos: &[Ino]) -> String {
        let describe = |&ino| match self.history.current().get(ino) {
            Some(node) => format!("{ino} is {node}"),
            None => format!("{ino} was lost"),
        };
        inos.iter().map(describe).collect::<Vec<_>>().join(" and ")
    }
}
