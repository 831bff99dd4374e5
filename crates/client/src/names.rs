//! The calls that make, move and remove names.
//!
//! Each first makes sure of every right that it needs, and only then changes anything.

use bytes::Bytes;
use deputy_namespace::effects;
use deputy_proto::probe;
use deputy_proto::{
    Attr, Change, Edits, Ino, Instant, Kind, MAX_LINK_BYTES, Mode, OpenMode, Place, Record, Removal,
    Settings, Target,
};

use crate::contents::Contents;
use crate::dir::Dir;
use crate::node::{Body, Node};
use crate::waiting::{Context, Step};
use crate::{Caller, Client, Created, Done, Found, FsError, NewInode};

const MAX_LINKS: u32 = 65_000;
const MAX_SETBACKS: u32 = 2;
const SET_GID: u16 = 0o2000;
/// Deeper than any real tree. It only stops a walk round a cycle that a hostile client has made.
const MAX_DEPTH: usize = 1 << 16;

impl Client {
    pub(crate) fn make(
        &mut self,
        cx: &mut Context,
        place: &Place,
        perm: u16,
        inode: &NewInode,
    ) -> Step<Done> {
        self.damage.admit_entry(place, matches!(inode, NewInode::Dir))?;
        if self.need_name(cx, place)?.is_some() {
            return Err(FsError::Exists.into());
        }
        let is_top = matches!(inode, NewInode::Dir) && self.is_shared(place.dir);
        if is_top {
            // Once it is made there is no starting over, so its future home must be within reach first.
            let shard = self.home_of(place.dir);
            self.need_number(shard)?;
            let home = self.spread_home(self.session(shard).numbers.peek());
            self.need_link(home)?;
            self.has_space(home)?;
            self.need_start_of_txn(cx, &[shard, home], &[])?;
        }
        let found = self.give_birth(cx, place, perm, inode)?;
        if is_top {
            if !self.node_mut(place.dir).holds(Mode::Write) {
                self.habits.note_nursery(place.dir);
            }
            self.spread(cx, found.stat.ino, Some(Done::Found(found)))?;
        }
        Ok(Done::Found(found))
    }

    pub(crate) fn create(
        &mut self,
        cx: &mut Context,
        place: &Place,
        perm: u16,
        exclusive: bool,
        truncate: bool,
        mode: OpenMode,
    ) -> Step<Done> {
        self.damage.admit_entry(place, false)?;
        let Some(existing) = self.need_name(cx, place)? else {
            let found = self.give_birth(cx, place, perm, &NewInode::File)?;
            return Ok(Done::Created(Created {
                found,
                handle: self.handles.open_file(found.stat.ino, Some(place.dir), mode),
                mode,
            }));
        };
        // Another client made it after the caller looked, so nobody has checked the caller's permission or
        // followed a symlink. Unless the case is plain, the caller must look again.
        match existing.kind {
            _ if exclusive => Err(FsError::Exists.into()),
            Kind::Dir => Err(FsError::IsDir.into()),
            Kind::File
                if may_read_and_write(cx.caller, &self.need_whole(cx, existing.ino, Mode::Read)?.attr) =>
            {
                self.node_mut(existing.ino).parent = Some(place.dir);
                let (stat, handle, mode) = self.open(cx, existing.ino, mode, truncate)?;
                Ok(Done::Created(Created {
                    found: Found { stat, ttl: self.expose_name(place, Some(Kind::File)) },
                    handle,
                    mode,
                }))
            }
            _ => Err(FsError::Stale.into()),
        }
    }

    /// `place` must be held and free.
    fn give_birth(&mut self, cx: &mut Context, place: &Place, perm: u16, inode: &NewInode) -> Step<Found> {
        let (now, born, time) = (self.now.instant, self.now.wall, self.stamp(&[place.dir]));
        let (kind, size, body, link) = match inode {
            NewInode::File => (Kind::File, 0, Body::File(Contents::default()), Bytes::new()),
            NewInode::Dir => (Kind::Dir, 0, Body::Dir(Box::new(Dir::new(Instant::default()))), Bytes::new()),
            NewInode::Symlink(link) if link.len() <= MAX_LINK_BYTES => {
                (Kind::Symlink, link.len() as u64, Body::Symlink(Box::new(link.clone())), link.clone())
            }
            NewInode::Symlink(_) | NewInode::Special { kind: Kind::File | Kind::Dir | Kind::Symlink, .. } => {
                return Err(FsError::Invalid.into());
            }
            NewInode::Special { kind, device } => (*kind, *device, Body::Special, Bytes::new()),
        };
        let parent = self.node_mut(place.dir);
        let (shard, above) = (parent.home, parent.attr);
        let should_spread = is_newly_handed_over(parent);
        self.need_space(shard)?;
        if should_spread {
            self.spread(cx, place.dir, None)?;
        }
        self.need_room(shard)?;
        self.need_number(shard)?;

        let target = Target { ino: self.session_mut(shard).numbers.take(), kind };
        let inherits = above.perm & SET_GID != 0;
        let perm = perm & 0o7777 | if inherits && kind == Kind::Dir { SET_GID } else { 0 };
        let (uid, gid) = (cx.caller.uid, if inherits { above.gid } else { cx.caller.gid });
        let settings = Settings { perm, uid, gid, size, atime: born, mtime: born, ctime: born };
        let record =
            Record::Create { place: place.clone(), target, time, settings, edits: Edits::new(), link };
        let (seq, slot) = self.push(shard, record);
        self.credit_work(shard, cx, Some(target.ino), true);

        let mut node = Node::new(Attr::new(kind, &settings), body, shard, self.fresh_number(), now);
        (node.whole, node.parent, node.born) = (Some(Mode::Write), Some(place.dir), seq);
        node.changed_by(seq, Some(slot), now);
        self.nodes.insert(target.ino, Box::new(node));
        self.cached_at_most += 2;
        let parent = self.node_mut(place.dir);
        parent.changed_by(seq, None, now);
        parent.rely_on_name(&place.name, seq);
        parent.attr.entry_added(kind, time);
        parent.dir_mut().expect("names are in directories").entries.insert(&place.name, target);
        self.learn_habit(place);
        self.note_place(place, target);
        self.freeze_if_full(shard);
        Ok(Found { stat: self.expose_attr(target.ino), ttl: self.expose_name(place, Some(kind)) })
    }

    /// Whether others seem to make entries in a held directory too: it is split, was only just fetched,
    /// or was split a moment ago. Whenever the other workers pause, one of them gets the shared parent whole.
    fn is_shared(&self, dir: Ino) -> bool {
        self.habits.is_nursery(dir)
            || self
                .nodes
                .get(&dir)
                .is_some_and(|node| !node.holds(Mode::Write) || node.changed_at == Instant::default())
    }

    pub(crate) fn link(&mut self, cx: &mut Context, ino: Ino, place: &Place) -> Step<Done> {
        self.damage.admit_entry(place, false)?;
        self.damage.admit_source(ino, None)?;
        if self.need_name(cx, place)?.is_some() {
            return Err(FsError::Exists.into());
        }
        let time = self.stamp(&[place.dir]);
        let node = self.need_whole(cx, ino, Mode::Write)?;
        let (target, mut attr, version) = (node.target(ino), node.attr, node.version);
        match attr.nlink {
            _ if node.is_dir() => return Err(FsError::NotPermitted.into()),
            0 => return Err(FsError::NotFound.into()),
            MAX_LINKS.. => return Err(FsError::TooManyLinks.into()),
            _ => attr.linked(time),
        }
        let stat = crate::Stat { ino, attr, ttl: Default::default(), version };
        let done = Done::Found(Found { stat, ttl: Default::default() });
        self.change(cx, Change::Link { place: place.clone(), target, time }, done)
    }

    pub(crate) fn remove(&mut self, cx: &mut Context, place: &Place, is_dir: bool) -> Step<Done> {
        self.damage.admit_removal(place.dir, is_dir)?;
        let target = self.need_name(cx, place)?.ok_or(FsError::NotFound)?;
        let removed = self.need_removable(cx, place.dir, target, is_dir)?;
        let done = self.change(
            cx,
            Change::Unlink { place: place.clone(), removed, time: self.stamp(&[place.dir]) },
            Done::Unit,
        );
        self.read_ahead.on_removed(done.is_ok());
        done
    }

    fn need_removable(&mut self, cx: &mut Context, dir: Ino, target: Target, is_dir: bool) -> Step<Removal> {
        if (target.kind == Kind::Dir) != is_dir {
            return Err(if is_dir { FsError::NotDir } else { FsError::IsDir }.into());
        }
        self.read_ahead.on_target(dir, target.ino);
        if self.need_whole(cx, target.ino, Mode::Write)?.dir().is_some_and(|dir| !dir.entries.is_empty()) {
            return Err(FsError::NotEmpty.into());
        }
        Ok(Removal { target, retained: true })
    }

    pub(crate) fn rename(&mut self, cx: &mut Context, from: &Place, to: &Place, replace: bool) -> Step<Done> {
        self.damage.admit_entry(to, false)?;
        let (source, existing) = if (from.dir, &from.name) <= (to.dir, &to.name) {
            self.need_names(cx, from, to)?
        } else {
            self.need_names(cx, to, from).map(|(existing, source)| (source, existing))?
        };
        let target = source.ok_or(FsError::NotFound)?;
        self.damage.admit_source(target.ino, Some(from))?;
        self.damage.admit_removal(from.dir, target.kind == Kind::Dir)?;
        match existing {
            Some(_) if !replace => return Err(FsError::Exists.into()),
            Some(same) if same.ino == target.ino => return Ok(Done::Unit),
            _ => {}
        }
        let is_dir = target.kind == Kind::Dir;
        let moves_dir = is_dir && from.dir != to.dir;
        if moves_dir {
            self.need_no_cycle(cx, target.ino, from.dir, to.dir)?;
        }
        let replaced = existing.map(|old| self.need_removable(cx, to.dir, old, is_dir)).transpose()?;
        let home = self.need_whole(cx, target.ino, Mode::Write)?.home;
        if moves_dir {
            // Were an earlier move on another shard lost, this one could close a cycle after all.
            for shard in self.shards().filter(|&shard| shard != home) {
                self.need_saved(shard, self.session(shard).stream.last_dir_move)?;
            }
        }
        let time = self.stamp(&[from.dir, to.dir]);
        let change = Change::Rename { from: from.clone(), to: to.clone(), target, replaced, time };
        self.change(cx, change, Done::Unit)
    }

    /// Holding one name while waiting for another in the same directory could close a ring through the
    /// shard's queue. So a call that keeps losing the first asks for the whole directory, in one question.
    fn need_names(
        &mut self,
        cx: &mut Context,
        first: &Place,
        second: &Place,
    ) -> Step<(Option<Target>, Option<Target>)> {
        if first.dir == second.dir && cx.setbacks >= MAX_SETBACKS {
            probe::reached("took a whole directory for a rename");
            self.need_whole(cx, first.dir, Mode::Write)?;
        }
        let entry = self.need_name(cx, first);
        let is_taken = entry.is_err() && cx.lacks.is_some();
        cx.setbacks += u32::from(cx.has_first_name && is_taken);
        cx.has_first_name = entry.is_ok();
        Ok((entry?, self.need_name(cx, second)?))
    }

    /// Makes sure that `to` is not in or below `moved`, whose parent is `from`.
    fn need_no_cycle(&mut self, cx: &mut Context, moved: Ino, from: Ino, to: Ino) -> Step<()> {
        let mut above = to;
        for _ in 0..MAX_DEPTH {
            if above == moved {
                break;
            }
            if above == from || above == Ino::ROOT {
                return Ok(());
            }
            above = self.need_anchor(cx, above)?;
        }
        Err(FsError::Invalid.into())
    }

    /// Makes a change for which every right is held, and ends the call with `done`.
    fn change(&mut self, cx: &mut Context, change: Change, done: Done) -> Step<Done> {
        let shards = self.shards_of(&change);
        if change.grows() {
            shards.iter().try_for_each(|&shard| self.need_space(shard))?;
        }
        shards.iter().try_for_each(|&shard| self.need_room(shard))?;
        let &[shard] = &shards[..] else {
            self.need_start_of_txn(cx, &shards, &Vec::from_iter(effects(&change).map(|it| it.subject())))?;
            return Err(self.begin_txn(cx, change, &shards, Some(done)));
        };

        let stream = &mut self.session_mut(shard).stream;
        let (seq, slot) = (stream.open_seq(), stream.open.records.len() as u32);
        if matches!(&change, Change::Rename { from, to, target, .. } if target.kind == Kind::Dir && from.dir != to.dir)
        {
            stream.last_dir_move = seq;
        }
        self.mirror(&change, shard, seq, Some(slot));
        let removed = self.follow_up(&change);
        self.push(shard, Record::Change(change));
        self.credit_work(shard, cx, None, true);
        removed.into_iter().for_each(|ino| self.note_unlinked(ino));
        self.freeze_if_full(shard);
        Ok(done)
    }

    /// What the cache's bookkeeping needs to know of a change. Returns the inode that lost a name, if any.
    pub(crate) fn follow_up(&mut self, change: &Change) -> Option<Ino> {
        match change {
            Change::Link { place, .. } => {
                self.learn_habit(place);
                None
            }
            Change::Unlink { removed, .. } => Some(removed.target.ino),
            Change::Rename { from, to, target, replaced, .. } => {
                self.note_place(to, *target);
                self.carry_exposure(from, to);
                replaced.map(|removed| removed.target.ino)
            }
            Change::Relocate { .. } => None,
        }
    }
}

/// Whether this is an empty directory that another client made, and that this one is about to fill.
fn is_newly_handed_over(node: &Node) -> bool {
    node.changed_at == Instant::default()
        && node.holds(Mode::Write)
        && node.dir().is_some_and(|dir| dir.entries.is_empty())
}

fn may_read_and_write(caller: Caller, attr: &Attr) -> bool {
    let needed = match caller {
        Caller { uid: 0, .. } => 0,
        Caller { uid, .. } if uid == attr.uid => 0o600,
        Caller { gid, .. } if gid == attr.gid => 0o060,
        _ => 0o066,
    };
    attr.perm & needed == needed
}
