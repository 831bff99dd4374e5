//! Who holds what.
//!
//! The writer of a whole inode is noted in the inode itself; everything else is here. A session's rights
//! end with it, in one step however many there are: holders that are no longer live are ignored, and
//! cleared out later.
//!
//! A session's rights never absorb one another, because the client may not have taken the newer one.

use std::collections::BTreeSet;
use std::sync::Arc;

use deputy_namespace::{CowMap, Custody, Inode};
use deputy_proto::{Ino, Instant, Mode, Name, NameRange, Place, RecallKind, SessionId, Span};
use smallvec::SmallVec;

use crate::split::Split;
use crate::state::State;

/// The most rights on names that one session may hold.
pub(crate) const MAX_PARTS: usize = 1 << 16;

/// Sorted.
pub(crate) type Readers = SmallVec<[SessionId; 4]>;

#[derive(Clone, Default)]
pub(crate) struct Rights {
    /// Those who read a whole inode.
    pub(crate) readers: CowMap<Readers>,
    pub(crate) splits: CowMap<Arc<Split>>,
}

/// The range that one session was last found to write. It saves a search among thousands for each record of a
/// batch, and must be dropped at any record that could give a right up.
#[derive(Default)]
pub(crate) struct Proven(Option<(Ino, NameRange)>);

/// A right as the arbiter weighs it: on a whole inode, or on one name.
#[derive(Clone, Debug)]
pub(crate) struct Claim {
    pub(crate) mode: Mode,
    pub(crate) name: Option<Name>,
}

impl Claim {
    pub(crate) fn whole(mode: Mode) -> Claim {
        Claim { mode, name: None }
    }

    /// Whether it is for a reader. An anchor, which is a right on the empty name, is for a rename.
    pub(crate) fn only_looks(&self) -> bool {
        self.mode == Mode::Read && self.name.as_ref().is_none_or(|name| !name.is_empty())
    }

    pub(crate) fn span(&self) -> Span {
        self.name.as_ref().map_or(Span::Whole, |name| Span::Names(NameRange::only(name)))
    }
}

impl State {
    pub(crate) fn split(&self, dir: Ino) -> Option<&Split> {
        self.rights.splits.get(dir.0).map(|split| &**split)
    }

    pub(crate) fn writer(&self, inode: &Inode) -> Option<SessionId> {
        Some(inode.custody.writer).filter(|&writer| self.sessions.is_live(writer))
    }

    pub(crate) fn readers(&self, ino: Ino) -> impl Iterator<Item = SessionId> {
        self.rights.readers.get(ino.0).into_iter().flatten().copied().filter(|&id| self.sessions.is_live(id))
    }

    pub(crate) fn has_name_writers(&self, dir: Ino) -> bool {
        self.split(dir).is_some_and(|split| split.holders(Mode::Write).any(|id| self.sessions.is_live(id)))
    }

    pub(crate) fn writes_whole(&self, session: SessionId, ino: Ino) -> bool {
        self.tree.get(ino).is_some_and(|inode| inode.custody.writer == session)
    }

    pub(crate) fn reads_whole(&self, session: SessionId, ino: Ino) -> bool {
        self.rights.readers.get(ino.0).is_some_and(|readers| readers.binary_search(&session).is_ok())
    }

    pub(crate) fn writes_name(&self, session: SessionId, place: &Place, proven: &mut Proven) -> bool {
        let is_proven =
            proven.0.as_ref().is_some_and(|(dir, range)| *dir == place.dir && range.contains(&place.name));
        if is_proven || self.writes_whole(session, place.dir) {
            return true;
        }
        let found = self.split(place.dir).and_then(|split| split.written_range(&place.name));
        proven.0 = found
            .filter(|&(_, _, holder)| holder == session)
            .map(|(start, end, _)| (place.dir, NameRange { start: start.clone(), end: end.clone() }));
        proven.0.is_some()
    }

    /// The live sessions whose rights keep `asker` from having `claim`.
    pub(crate) fn rivals(
        &self,
        asker: SessionId,
        ino: Ino,
        inode: &Inode,
        claim: &Claim,
    ) -> BTreeSet<SessionId> {
        let mut rivals = BTreeSet::from_iter(self.writer(inode));
        let writes = claim.mode == Mode::Write;
        if writes {
            rivals.extend(self.readers(ino));
        }
        match (self.split(ino), &claim.name) {
            (None, _) => {}
            (Some(split), None) => {
                rivals.extend(split.holders(if writes { Mode::Read } else { Mode::Write }))
            }
            (Some(split), Some(name)) => {
                rivals.extend(split.writer_of(name));
                if writes {
                    rivals.extend(split.readers_of(name));
                }
            }
        }
        // A fenced session changes nothing more, but may still answer its programs from what it has cached.
        let counts = |id| {
            if claim.only_looks() { self.sessions.active(id).is_some() } else { self.sessions.is_live(id) }
        };
        rivals.retain(|&rival| rival != asker && counts(rival));
        rivals
    }

    /// The right must have no rivals.
    pub(crate) fn give(&mut self, session: SessionId, ino: Ino, mode: Mode, span: &Span) {
        let custody = self.tree.custody_mut(ino).expect("rights are given on inodes that exist");
        custody.shown = true;
        match (span, mode) {
            (Span::Whole, Mode::Write) => {
                custody.writer = session;
                self.rights.readers.remove(ino.0);
            }
            (Span::Whole, Mode::Read) => self.add_reader(session, ino),
            (Span::Names(range), _) => {
                self.prune(ino);
                self.rights.splits.get_or_default(ino.0);
                self.edit_parts(session, ino, |split| split.grant(session, mode, range));
            }
        }
    }

    /// Takes away exactly `span`. A release of names leaves a right on the whole alone.
    pub(crate) fn release(&mut self, session: SessionId, ino: Ino, span: &Span) {
        if *span == Span::Whole {
            self.take_whole(session, ino, RecallKind::Revoke);
        }
        self.take_parts(session, ino, span, Mode::Read);
    }

    /// Takes away the right on the whole of `dir`. One to write is replaced by one to write every name.
    pub(crate) fn narrow(&mut self, session: SessionId, dir: Ino) {
        let writes =
            self.writes_whole(session, dir) && self.tree.get(dir).is_some_and(|it| it.dir().is_some());
        self.take_whole(session, dir, RecallKind::Revoke);
        if writes {
            self.give(session, dir, Mode::Write, &Span::Names(NameRange::all()));
        }
    }

    /// Takes away whatever kept `kind` on `span` from being met.
    pub(crate) fn enforce(&mut self, session: SessionId, ino: Ino, span: &Span, kind: RecallKind) {
        if kind > RecallKind::Flush {
            self.take_whole(session, ino, kind);
            self.take_parts(
                session,
                ino,
                span,
                if kind == RecallKind::Revoke { Mode::Read } else { Mode::Write },
            );
        }
    }

    fn take_whole(&mut self, session: SessionId, ino: Ino, kind: RecallKind) {
        if self.writes_whole(session, ino) {
            self.tree.custody_mut(ino).expect("it has a writer").writer = Custody::NOBODY;
            if kind == RecallKind::Downgrade {
                self.add_reader(session, ino);
            }
        }
        if kind == RecallKind::Revoke && self.reads_whole(session, ino) {
            let readers = self.rights.readers.get_or_default(ino.0);
            readers.retain(|reader| *reader != session);
            if readers.is_empty() {
                self.rights.readers.remove(ino.0);
            }
        }
        self.arbiter.stir(ino);
    }

    fn take_parts(&mut self, session: SessionId, ino: Ino, span: &Span, at_least: Mode) {
        self.edit_parts(session, ino, |split| match span {
            Span::Whole => split.clear(session, at_least),
            Span::Names(range) => split.subtract(session, at_least, range),
        });
        self.arbiter.stir(ino);
    }

    fn add_reader(&mut self, session: SessionId, ino: Ino) {
        let readers = self.rights.readers.get_or_default(ino.0);
        if let Err(index) = readers.binary_search(&session) {
            readers.insert(index, session);
        }
    }

    fn edit_parts(&mut self, session: SessionId, dir: Ino, edit: impl FnOnce(&mut Split)) {
        let Some(split) = self.rights.splits.get_mut(dir.0).map(Arc::make_mut) else { return };
        let before = split.parts_of(session);
        edit(split);
        if let Some(holder) = self.sessions.get_mut(session) {
            holder.parts = holder.parts + split.parts_of(session) - before;
        }
        if split.is_unused(self.time) {
            self.rights.splits.remove(dir.0);
        }
    }

    pub(crate) fn heat(&mut self, dir: Ino, until: Instant) {
        Arc::make_mut(self.rights.splits.get_or_default(dir.0)).hot_until = until;
    }

    /// Clears the parts of ended sessions out of `dir`, where they would overlap new ones.
    pub(crate) fn prune(&mut self, dir: Ino) {
        let ended = self.sessions.ended_count();
        if self.split(dir).is_some_and(|split| split.pruned_at != ended) {
            let split = Arc::make_mut(self.rights.splits.get_or_default(dir.0));
            split.retain_sessions(|id| self.sessions.is_live(id));
            split.pruned_at = ended;
        }
    }

    /// Drops all rights on an inode that has left this shard.
    pub(crate) fn forget_rights(&mut self, ino: Ino) {
        self.rights.readers.remove(ino.0);
        if let Some(split) = self.rights.splits.remove(ino.0) {
            for id in split.holders(Mode::Read) {
                if let Some(holder) = self.sessions.get_mut(id) {
                    holder.parts -= split.parts_of(id);
                }
            }
        }
        self.arbiter.stir(ino);
    }

    /// One step of the slow sweep that frees what ended sessions left on inodes that nobody asks about.
    pub(crate) fn sweep_rights(&mut self, turn: u64) {
        let is_live = |id| self.sessions.is_live(id);
        self.rights.readers.retain_some(turn, |readers| {
            readers.retain(|reader| is_live(*reader));
            !readers.is_empty()
        });
        self.rights.splits.retain_some(turn, |split| {
            if !split.holders(Mode::Read).all(is_live) {
                Arc::make_mut(split).retain_sessions(is_live);
            }
            !split.is_unused(self.time)
        });
    }
}
