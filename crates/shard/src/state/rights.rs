//! Who holds what.
//!
//! - The writer of a whole inode is noted in the inode itself. Everything else is here.
//! - A session's rights end with it, in one step however many there are: holders that are no longer live are ignored,
//!   and cleared out later.
//! - So are the read rights of a lapsed session, except that they keep a removed inode. See `forfeit`.
//! - A session's rights never absorb one another, because the client may not have taken the newer one.

use std::collections::BTreeSet;
use std::sync::Arc;

use deputy_namespace::{Access, CowMap, Namespace};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Mode, Name, NameRange, Place, RecallKind, SessionId, Span};
use rustc_hash::FxHashMap;

use super::readers::{Page, Readers};
use super::sessions::Sessions;
use super::split::Split;
use super::tickets::Tickets;
use crate::right::Right;
use crate::unchecked::EndedWrites;

#[derive(Clone, Default)]
pub(crate) struct Rights {
    readers: Readers,
    /// None is empty.
    splits: CowMap<Arc<Split>>,
    /// How many rights on names each live session has, over all of `splits`.
    name_rights: FxHashMap<SessionId, usize>,
    pub(super) tickets: Tickets,
    /// Only while a leader applies an entry. It is no part of the replicated state.
    pub(super) ended_writes: Option<EndedWrites>,
}

/// The range, or the whole directory, that one session was last found to write. It saves a search among thousands for each record of a
/// batch, and must be dropped at any record that could give a right up.
#[derive(Default)]
pub(super) struct LastRange(Option<(Ino, Span)>);

impl LastRange {
    pub(super) fn is_whole_of(&self, dir: Ino) -> bool {
        matches!(self.0, Some((last, Span::Whole)) if last == dir)
    }
}

/// The rights of live sessions, for reading.
#[derive(Clone, Copy)]
pub(crate) struct Holders<'a> {
    rights: &'a Rights,
    tree: &'a Namespace,
    sessions: &'a Sessions,
}

impl<'a> Holders<'a> {
    pub(crate) fn split(self, dir: Ino) -> Option<&'a Split> {
        self.rights.splits.get(dir.0).map(|split| &**split)
    }

    pub(crate) fn writer(self, ino: Ino) -> Option<SessionId> {
        self.tree.get(ino).map(|inode| inode.access.writer).filter(|&writer| self.sessions.is_live(writer))
    }

    pub(crate) fn readers(self, ino: Ino) -> impl Iterator<Item = SessionId> {
        self.rights.readers.of(ino).filter(move |&id| self.sessions.may_read(id))
    }

    /// Those whose rights to write overlap `span`, with repeats. Their sessions may have ended.
    pub(super) fn writers_over(self, ino: Ino, span: &Span) -> impl Iterator<Item = SessionId> {
        self.writer(ino).into_iter().chain(self.split(ino).into_iter().flat_map(|it| it.writers_in(span)))
    }

    /// The same for rights to read. Their sessions may be lapsed too.
    pub(super) fn readers_over(self, ino: Ino, span: &Span) -> impl Iterator<Item = SessionId> {
        self.rights.readers.of(ino).chain(self.split(ino).into_iter().flat_map(|it| it.readers_in(span)))
    }

    /// Those who hold some name in `dir` in at least `mode`.
    pub(crate) fn of_names(self, dir: Ino, mode: Mode) -> impl Iterator<Item = SessionId> {
        self.split(dir).into_iter().flat_map(move |split| {
            let counts =
                move |&id: &_| self.sessions.may_read(id) || self.sessions.is_live(id) && split.is_writer(id);
            split.holders(mode).filter(counts)
        })
    }

    /// Those who may hold some of `span` by an early grant that a former leader never logged. Such a grant is for names
    /// that did not exist and that nobody held, and they can have come to neither since.
    pub(crate) fn unheard_over(self, dir: Ino, span: &Span) -> impl Iterator<Item = SessionId> {
        let (split, tickets) = (self.split(dir), &self.rights.tickets);
        let writers = split.into_iter().flat_map(Split::unheard).copied();
        let may_be_taken = || {
            let exists =
                |name: &Name| self.tree.get(dir).and_then(|it| it.dir()?.entries.get(name)).is_some();
            let is_held = |name| {
                split.and_then(|it| it.written_range(name)).is_some_and(|(.., it)| self.sessions.is_live(it))
            };
            match span {
                _ if probe::planted(Bug::IgnoreEarlyGrants) => false,
                Span::Names(range @ NameRange { start: name, .. }) if range.is_single() => {
                    name.is_entry() && !exists(name) && !is_held(name)
                }
                Span::Names(_) | Span::Whole => true,
            }
        };
        let is_any_unheard =
            self.has_unheard_tickets(dir) || split.is_some_and(|it| !it.unheard().is_empty());
        let unheard = (is_any_unheard && may_be_taken()).then(|| writers.chain(tickets.unheard_in(dir)));
        unheard.into_iter().flatten().filter(move |&id| self.sessions.is_live(id))
    }

    /// Whether one who had a ticket under a former leader may write names in `dir` that the log lacks.
    pub(crate) fn has_unheard_tickets(self, dir: Ino) -> bool {
        self.rights.tickets.unheard_in(dir).next().is_some()
    }

    /// Whether names in `dir` are held for writing, or may be.
    pub(crate) fn may_have_name_writers(self, dir: Ino) -> bool {
        self.of_names(dir, Mode::Write).next().is_some() || self.has_unheard_tickets(dir)
    }

    pub(crate) fn is_held(self, ino: Ino) -> bool {
        let mut all = self.writers_over(ino, &Span::Whole).chain(self.readers_over(ino, &Span::Whole));
        all.any(|id| self.sessions.is_live(id))
    }

    #[inline]
    pub(crate) fn writes_whole(self, session: SessionId, ino: Ino) -> bool {
        self.tree.get(ino).is_some_and(|inode| inode.access.writer == session)
    }

    pub(crate) fn reads_whole(self, session: SessionId, ino: Ino) -> bool {
        self.rights.readers.contains(session, ino)
    }

    pub(crate) fn holds_whole(self, session: SessionId, ino: Ino) -> bool {
        self.writes_whole(session, ino) || self.reads_whole(session, ino)
    }

    #[inline]
    pub(super) fn writes_name(self, session: SessionId, place: &Place, last: &mut LastRange) -> bool {
        let covers =
            |span: &Span| if let Span::Names(range) = span { range.contains(&place.name) } else { true };
        if last.0.as_ref().is_some_and(|(dir, span)| *dir == place.dir && covers(span)) {
            return true;
        }
        if self.writes_whole(session, place.dir) {
            last.0 = Some((place.dir, Span::Whole));
            return true;
        }
        let found = self.split(place.dir).and_then(|split| split.written_range(&place.name));
        last.0 =
            found.filter(|&(_, holder)| holder == session).map(|(range, _)| (place.dir, Span::Names(range)));
        last.0.is_some()
    }

    pub(crate) fn name_rights_of(self, session: SessionId) -> usize {
        self.rights.name_rights.get(&session).copied().unwrap_or(0)
    }

    /// The sessions whose rights keep `asker` from having `right`.
    pub(crate) fn conflicting(self, asker: SessionId, right: &Right) -> BTreeSet<SessionId> {
        let Right { ino, mode, ref span } = *right;
        let writers = self.writers_over(ino, span).chain(self.unheard_over(ino, span));
        let writers = writers.filter(|&id| id != asker && self.sessions.is_live(id));
        let readers = (mode == Mode::Write).then(|| self.readers_over(ino, span)).into_iter().flatten();
        writers.chain(readers.filter(|&id| id != asker && self.sessions.may_read(id))).collect()
    }
}

impl Rights {
    pub(super) fn holders<'a>(&'a self, tree: &'a Namespace, sessions: &'a Sessions) -> Holders<'a> {
        Holders { rights: self, tree, sessions }
    }

    /// The inode must exist, and the right must conflict with none.
    pub(super) fn give(
        &mut self,
        tree: &mut Namespace,
        sessions: &Sessions,
        session: SessionId,
        right: &Right,
    ) {
        let Right { ino, mode, ref span } = *right;
        let is_here = tree.edit_access(ino, |access| {
            access.is_known = true;
            if (span, mode) == (&Span::Whole, Mode::Write) {
                access.writer = session;
            }
        });
        assert!(is_here, "rights are given on inodes that exist");
        match (span, mode) {
            (Span::Whole, Mode::Write) => self.readers.remove_all(ino),
            (Span::Whole, Mode::Read) => self.readers.add(session, ino),
            (Span::Names(range), _) => {
                let split = self.splits.get_or_default(ino.0);
                // The ranges of ended sessions would overlap the new one.
                if split.needs_pruning(sessions.ended_count()) {
                    Arc::make_mut(split).prune(sessions.ended_count(), |id| sessions.is_live(id));
                }
                self.edit_split(session, ino, |split| split.grant(session, mode, range));
            }
        }
    }

    /// Takes away exactly `span`. A release of names leaves a right on the whole alone.
    pub(super) fn release(&mut self, tree: &mut Namespace, session: SessionId, ino: Ino, span: &Span) {
        if *span == Span::Whole {
            self.revoke_whole(tree, session, ino);
        }
        self.take_names(session, ino, span, Mode::Read);
    }

    /// Takes away whatever a recall of `span` asks for.
    pub(super) fn enforce(
        &mut self,
        tree: &mut Namespace,
        session: SessionId,
        ino: Ino,
        span: &Span,
        kind: RecallKind,
    ) {
        match kind {
            RecallKind::Flush => {}
            RecallKind::Downgrade => {
                if self.clear_writer(tree, session, ino) {
                    self.readers.add(session, ino);
                }
                self.take_names(session, ino, span, Mode::Write);
            }
            RecallKind::Revoke => {
                self.revoke_whole(tree, session, ino);
                self.take_names(session, ino, span, Mode::Read);
            }
        }
    }

    /// Takes away the right on the whole of `dir`. One to write is replaced by one to write every name.
    pub(super) fn narrow(&mut self, tree: &mut Namespace, sessions: &Sessions, session: SessionId, dir: Ino) {
        let writes = tree.get(dir).is_some_and(|it| it.dir().is_some() && it.access.writer == session);
        self.revoke_whole(tree, session, dir);
        if writes {
            self.give(
                tree,
                sessions,
                session,
                &Right { ino: dir, mode: Mode::Write, span: Span::Names(NameRange::all()) },
            );
        }
    }

    /// The session must write the whole of `dir`.
    pub(super) fn share(&mut self, tree: &mut Namespace, sessions: &Sessions, session: SessionId, dir: Ino) {
        if tree.get(dir).is_some_and(|it| it.dir().is_some()) {
            self.enforce(tree, session, dir, &Span::Whole, RecallKind::Downgrade);
            let entries = Right { ino: dir, mode: Mode::Write, span: Span::Names(NameRange::entries()) };
            self.give(tree, sessions, session, &entries);
        }
    }

    pub(super) fn on_new_leader(&mut self, away: &BTreeSet<SessionId>) {
        let written = self.all_splits().filter(|(_, split)| split.holders(Mode::Write).next().is_some());
        for dir in Vec::from_iter(written.map(|(dir, _)| dir)) {
            self.splits.get_mut(dir.0).map(Arc::make_mut).into_iter().for_each(|it| it.on_new_leader(away));
        }
    }

    /// The session has restated its early grants to the present leader.
    pub(super) fn on_heard(&mut self, session: SessionId, dir: Ino) {
        self.edit_split(session, dir, |split| split.on_heard(session));
    }

    /// Drops all rights on an inode that has left this shard.
    pub(super) fn forget_inode(&mut self, ino: Ino) {
        self.readers.remove_all(ino);
        if let Some(split) = self.splits.remove(ino.0) {
            for id in split.holders(Mode::Read) {
                self.name_rights.entry(id).and_modify(|count| *count -= split.parts_of(id));
            }
        }
    }

    pub(super) fn drop_session(&mut self, session: SessionId) {
        self.name_rights.remove(&session);
        self.tickets.drop_session(session);
    }

    /// One step of the slow sweep that frees what ended sessions left on inodes that nobody asks about.
    pub(super) fn sweep(&mut self, turn: u64, sessions: &Sessions) {
        let is_live = |id| sessions.is_live(id);
        self.readers.sweep(turn, is_live);
        self.splits.retain_some(turn, |split| {
            if !split.holders(Mode::Read).all(is_live) {
                Arc::make_mut(split).prune(sessions.ended_count(), is_live);
            }
            !split.is_empty()
        });
    }

    /// For checkpoints.
    pub(super) fn all_readers(&self) -> impl Iterator<Item = (u64, &Page)> {
        self.readers.pages()
    }

    pub(super) fn all_splits(&self) -> impl Iterator<Item = (Ino, &Arc<Split>)> {
        self.splits.iter().map(|(dir, split)| (Ino(dir), split))
    }

    pub(super) fn restore_readers(&mut self, number: u64, page: Page) {
        self.readers.restore(number, page);
    }

    pub(super) fn restore_split(&mut self, dir: Ino, split: Arc<Split>, sessions: &Sessions) {
        for id in split.holders(Mode::Read).filter(|&id| sessions.is_live(id)) {
            *self.name_rights.entry(id).or_default() += split.parts_of(id);
        }
        *self.splits.get_or_default(dir.0) = split;
    }

    fn revoke_whole(&mut self, tree: &mut Namespace, session: SessionId, ino: Ino) {
        self.clear_writer(tree, session, ino);
        self.readers.remove(session, ino);
    }

    fn take_names(&mut self, session: SessionId, dir: Ino, span: &Span, at_least: Mode) {
        if let Some((ended, split)) =
            self.ended_writes.as_mut().and_then(|it| Some((it, self.splits.get(dir.0)?)))
        {
            match span {
                Span::Whole => {
                    split.ranges_of(session).for_each(|(start, end)| ended.add_names(dir, start, end))
                }
                Span::Names(NameRange { start, end }) if start < end => {
                    ended.add_names(dir, start.into(), end.into())
                }
                Span::Names(_) => {}
            }
        }
        self.edit_split(session, dir, |split| match span {
            Span::Whole => split.clear(session, at_least),
            Span::Names(range) => split.subtract(session, at_least, range),
        });
    }

    /// `edit` may change only the rights of `session`, which must be live.
    fn edit_split(&mut self, session: SessionId, dir: Ino, edit: impl FnOnce(&mut Split)) {
        let Some(split) = self.splits.get_mut(dir.0).map(Arc::make_mut) else { return };
        let before = split.parts_of(session);
        edit(split);
        if !split.unheard().is_empty() && !split.is_writer(session) {
            split.on_heard(session);
        }
        let count = self.name_rights.entry(session).or_default();
        *count = *count + split.parts_of(session) - before;
        if split.is_empty() {
            self.splits.remove(dir.0);
        }
    }

    /// Returns whether `session` was the writer.
    fn clear_writer(&mut self, tree: &mut Namespace, session: SessionId, ino: Ino) -> bool {
        let written = tree.get(ino).filter(|inode| inode.access.writer == session);
        let Some(is_dir) = written.map(|inode| inode.dir().is_some()) else { return false };
        tree.edit_access(ino, |access| access.writer = Access::NOBODY);
        self.ended_writes.iter_mut().filter(|_| is_dir).for_each(|ended| ended.add_whole(ino));
        true
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Principal, ShardId};

    use super::*;
    use crate::limits::Limits;

    /// What the table in `deputy_proto`'s `right` says, and who stops counting when.
    #[test]
    fn rights_conflict_as_the_table_says_until_their_session_ends() {
        let name = |text: &str| Name::new(text.as_bytes()).unwrap();
        let all = [
            Right::whole(Ino::ROOT, Mode::Read),
            Right::whole(Ino::ROOT, Mode::Write),
            Right::on_name(Ino::ROOT, Mode::Read, &name("x")),
            Right::on_name(Ino::ROOT, Mode::Write, &name("x")),
            Right::on_name(Ino::ROOT, Mode::Write, &name("y")),
        ];
        for (held, row) in all.iter().zip([".X.XX", "XXXXX", ".X.X.", "XXXX.", "XX..X"]) {
            let (mut rights, mut tree) = (Rights::default(), Namespace::new(ShardId(0)));
            let (mut sessions, limits) = (Sessions::default(), Limits::default());
            let holder = sessions.open(Principal(1), String::new(), &limits).unwrap();
            rights.give(&mut tree, &sessions, holder, held);
            let conflicts = |sessions: &Sessions| -> String {
                let is_free =
                    |wanted| rights.holders(&tree, sessions).conflicting(holder.next(), wanted).is_empty();
                all.iter().map(|wanted| if is_free(wanted) { '.' } else { 'X' }).collect()
            };
            assert_eq!(conflicts(&sessions), row);
            sessions.end(holder, &limits);
            assert_eq!(conflicts(&sessions), ".....");
        }
    }
}
