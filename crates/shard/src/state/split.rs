//! The rights on names in one directory. A directory that has any is *split*.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Mode, Name, NameRange, SessionId, Span};
use either::Either::{Left, Right};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::bound::Bound;
use crate::bound_map::BoundMap;
use crate::session_map::SessionMap;

#[derive(Clone, Default)]
pub(crate) struct Split {
    /// Disjoint ranges held for writing, by start: each one's end and holder.
    writers: BoundMap<(Bound, SessionId)>,
    /// Single names held for reading.
    readers: BTreeSet<(Name, SessionId)>,
    /// The writers that may have early grants from a former leader which are not in the log.
    unheard: BTreeSet<SessionId>,
    /// The count of ended sessions when their rights were last cleared out.
    pruned_at: u32,

    /// The starts in `writers` and the names in `readers`, so that one session's are found without a walk past all others'.
    written_by: BySession,
    read_by: BySession,
}

/// No set is empty.
type BySession = SessionMap<BoundMap<()>>;

fn list(index: &mut BySession, session: SessionId, item: Bound) {
    index.get_or_insert_with(session, BoundMap::default).insert(item, ());
}

fn unlist(index: &mut BySession, session: SessionId, item: &Bound) {
    if index.get_mut(&session).is_some_and(|own| own.remove(item).is_some() && own.is_empty()) {
        index.remove(&session);
    }
}

fn count_of(index: &BySession, session: SessionId) -> usize {
    index.get(&session).map_or(0, BoundMap::len)
}

/// A split in a checkpoint.
#[derive(Serialize, Deserialize)]
struct Stored<'a, Writers> {
    writers: Writers,
    readers: Cow<'a, BTreeSet<(Name, SessionId)>>,
    /// Older formats have each session's counts of reads and writes here.
    unused: BTreeMap<SessionId, (usize, usize)>,
    unheard: Cow<'a, BTreeSet<SessionId>>,
    pruned_at: u32,
}

impl Serialize for Split {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (writers, readers, unheard) =
            (&self.writers, Cow::Borrowed(&self.readers), Cow::Borrowed(&self.unheard));
        Stored { writers, readers, unused: BTreeMap::new(), unheard, pruned_at: self.pruned_at }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Split {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Split, D::Error> {
        let Stored { writers, readers, unheard, pruned_at, .. } =
            Stored::<BTreeMap<_, _>>::deserialize(deserializer)?;
        let (readers, unheard) = (readers.into_owned(), unheard.into_owned());
        let mut split = Split { readers, unheard, pruned_at, ..Split::default() };
        writers.into_iter().for_each(|(start, (end, writer))| split.add_writer(writer, start, end));
        split.readers.iter().for_each(|(name, reader)| list(&mut split.read_by, *reader, name.into()));
        Ok(split)
    }
}

impl Split {
    pub(crate) fn is_empty(&self) -> bool {
        self.written_by.len() + self.read_by.len() == 0
    }

    /// Whether sessions may have ended since it was last pruned. `ended` is their count now.
    pub(crate) fn needs_pruning(&self, ended: u32) -> bool {
        self.pruned_at != ended
    }

    pub(crate) fn parts_of(&self, session: SessionId) -> usize {
        count_of(&self.written_by, session) + count_of(&self.read_by, session)
    }

    /// The sessions that hold some name in at least `mode`.
    pub(crate) fn holders(&self, mode: Mode) -> impl Iterator<Item = SessionId> {
        match mode {
            Mode::Read => Left(self.written_by.sessions().union(self.read_by.sessions()).copied()),
            Mode::Write => Right(self.written_by.sessions().iter().copied()),
        }
    }

    pub(crate) fn is_writer(&self, session: SessionId) -> bool {
        self.written_by.get(&session).is_some()
    }

    /// The start and end of each range that `session` writes.
    pub(crate) fn ranges_of(&self, session: SessionId) -> impl Iterator<Item = (Bound, Bound)> {
        let starts = self.written_by.get(&session).into_iter().flat_map(BoundMap::iter);
        let ranges = starts.filter_map(|(start, ())| self.writers.last_where(|it| it <= start));
        ranges.map(|(start, (end, _))| (start.clone(), end.clone()))
    }

    pub(crate) fn unheard(&self) -> &BTreeSet<SessionId> {
        &self.unheard
    }

    pub(crate) fn on_new_leader(&mut self, away: &BTreeSet<SessionId>) {
        let may_have_more = |writer: &SessionId| !away.contains(writer) || self.unheard.contains(writer);
        self.unheard = self.holders(Mode::Write).filter(may_have_more).collect();
    }

    /// All of the session's early grants are in the log.
    pub(crate) fn on_heard(&mut self, session: SessionId) {
        self.unheard.remove(&session);
    }

    /// The sessions that write a name in `span`, with repeats.
    pub(crate) fn writers_in(&self, span: &Span) -> impl Iterator<Item = SessionId> {
        match span {
            Span::Whole => Left(self.holders(Mode::Write)),
            Span::Names(range) => Right(self.overlapping(range).map(|(_, _, writer)| writer)),
        }
    }

    /// The same for those that hold one for reading.
    pub(crate) fn readers_in(&self, span: &Span) -> impl Iterator<Item = SessionId> {
        match span {
            Span::Whole => Left(self.read_by.sessions().iter().copied()),
            Span::Names(range) => {
                let from_start = self.readers.range((range.start.clone(), SessionId(0))..);
                Right(from_start.take_while(|(name, _)| *name < range.end).map(|&(_, reader)| reader))
            }
        }
    }

    /// The range that `name` is written under, and its holder.
    pub(crate) fn written_range(&self, name: &Name) -> Option<(NameRange, SessionId)> {
        let name = Bound::from(name);
        let (start, (end, session)) = self.writers.last_where(|start| *start <= name)?;
        (name < *end).then(|| (NameRange { start: start.into(), end: end.into() }, *session))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (SessionId, Mode, NameRange)> {
        let range = |start: &Bound, end: &Bound| NameRange { start: start.into(), end: end.into() };
        let writers =
            self.writers.iter().map(move |(start, (end, id))| (*id, Mode::Write, range(start, end)));
        writers.chain(self.readers.iter().map(|(name, id)| (*id, Mode::Read, NameRange::only(name))))
    }

    /// As much of `wanted` around `name` as `session` can write without troubling anyone.
    ///
    /// Another writer anywhere in it means that the prefix is not this client's own: then only the name.
    /// Readers merely trim it. Those of `name` itself must have lost their rights, and are left out.
    pub(crate) fn room(&self, session: SessionId, name: &Name, wanted: &NameRange) -> NameRange {
        if self.overlapping(wanted).any(|(_, _, holder)| holder != session) {
            return NameRange::only(name);
        }
        let NameRange { start: here, end: next } = NameRange::only(name);
        let is_foreign = |&&(_, reader): &&(Name, SessionId)| reader != session;
        let below = self
            .readers
            .range(..(here, SessionId(0)))
            .rev()
            .find(is_foreign)
            .map(|(read, _)| NameRange::only(read).end);
        let above = self.readers.range((next, SessionId(0))..).find(is_foreign).map(|(read, _)| read);
        NameRange {
            start: below.filter(|below| *below > wanted.start).unwrap_or_else(|| wanted.start.clone()),
            end: above.filter(|&above| *above < wanted.end).unwrap_or(&wanted.end).clone(),
        }
    }

    fn overlapping(&self, range: &NameRange) -> impl Iterator<Item = (&Bound, &Bound, SessionId)> + use<'_> {
        let (first, from_end) = (Bound::from(&range.start), self.writers.before(Bound::from(&range.end)));
        from_end.map(|(start, (end, id))| (start, end, *id)).take_while(move |(_, end, _)| **end > first)
    }

    /// No other session may hold anything that conflicts.
    pub(crate) fn grant(&mut self, session: SessionId, mode: Mode, range: &NameRange) {
        match mode {
            Mode::Read if self.readers.insert((range.start.clone(), session)) => {
                list(&mut self.read_by, session, (&range.start).into())
            }
            Mode::Read => {}
            Mode::Write => {
                self.subtract(session, Mode::Write, range);
                self.add_writer(session, (&range.start).into(), (&range.end).into());
            }
        }
    }

    /// Takes exactly `range` out of what `session` holds in at least `mode`.
    ///
    /// Exactly, because a range here may be wider than the client knows, and hide parts that it still uses.
    pub(crate) fn subtract(&mut self, session: SessionId, mode: Mode, range: &NameRange) {
        if range.start >= range.end || !self.is_writer(session) && self.read_by.get(&session).is_none() {
            return;
        }
        let (first, after) = (Bound::from(&range.start), Bound::from(&range.end));
        let own = self.overlapping(range).filter(|&(_, _, holder)| holder == session);
        let own: SmallVec<[_; 1]> = own.map(|(start, end, _)| (start.clone(), end.clone())).collect();
        for (start, end) in own {
            self.remove_writer(session, &start);
            if start < first {
                self.add_writer(session, start, first.clone());
            }
            if after < end {
                self.add_writer(session, after.clone(), end);
            }
        }
        if let Some(names) = self.read_by.get(&session).filter(|_| mode == Mode::Read) {
            let within = names.before(after).take_while(|(name, _)| *name >= first);
            for name in Vec::from_iter(within.map(|(name, _)| name.into())) {
                self.remove_reader(session, name);
            }
        }
    }

    /// Takes away all that `session` holds in at least `mode`.
    pub(crate) fn clear(&mut self, session: SessionId, mode: Mode) {
        for (start, ()) in self.written_by.remove(&session).unwrap_or_default().iter() {
            self.writers.remove(start);
        }
        if mode == Mode::Read {
            for (name, ()) in self.read_by.remove(&session).unwrap_or_default().iter() {
                self.readers.remove(&(name.into(), session));
            }
        }
    }

    /// Clears out the rights of the `ended` sessions, which `keep` tells from the rest.
    pub(crate) fn prune(&mut self, ended: u32, keep: impl Fn(SessionId) -> bool) {
        self.pruned_at = ended;
        let gone = Vec::from_iter(self.holders(Mode::Read).filter(|&id| !keep(id)));
        if !gone.is_empty() {
            gone.into_iter().for_each(|id| self.clear(id, Mode::Read));
            self.unheard.retain(|&writer| keep(writer));
        }
    }

    fn add_writer(&mut self, session: SessionId, start: Bound, end: Bound) {
        list(&mut self.written_by, session, start.clone());
        self.writers.insert(start, (end, session));
    }

    fn remove_writer(&mut self, session: SessionId, start: &Bound) {
        unlist(&mut self.written_by, session, start);
        self.writers.remove(start);
    }

    fn remove_reader(&mut self, session: SessionId, name: Name) {
        unlist(&mut self.read_by, session, &(&name).into());
        self.readers.remove(&(name, session));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(start: &str, end: &str) -> NameRange {
        NameRange { start: Name::new(start.as_bytes()).unwrap(), end: Name::new(end.as_bytes()).unwrap() }
    }

    /// The reader's session has ended, or lapsed, and its rights have not been cleared out yet.
    #[test]
    fn the_room_around_a_name_includes_it_whoever_has_read_it() {
        for reader in [1, 3].map(SessionId) {
            let mut split = Split::default();
            for name in ["c", "m", "x"] {
                split.grant(reader, Mode::Read, &range(name, &format!("{name}\0")));
            }
            let name = Name::new(b"m").unwrap();
            assert_eq!(split.room(SessionId(2), &name, &range("a", "z")), range("c\0", "x"));
        }
    }

    #[test]
    fn a_split_from_a_checkpoint_gives_up_one_sessions_names_and_no_others() {
        let (mut split, [a, b]) = (Split::default(), [1, 2].map(SessionId));
        for (session, written) in [(a, range("a", "b")), (b, range("b", "c"))] {
            split.grant(session, Mode::Read, &range("m", "m\0"));
            split.grant(session, Mode::Write, &written);
        }
        let mut split: Split = deputy_proto::decode(&deputy_proto::encode(&split)).unwrap();
        split.clear(a, Mode::Read);
        assert!(split.iter().eq([(b, Mode::Write, range("b", "c")), (b, Mode::Read, range("m", "m\0"))]));
        assert!(split.holders(Mode::Write).chain(split.readers_in(&Span::Whole)).eq([b, b]));
    }

    #[test]
    fn a_name_can_be_cut_out_of_a_range_and_given_to_another() {
        let (mut split, [a, b]) = (Split::default(), [1, 2].map(SessionId));
        split.grant(a, Mode::Write, &range("a", "z"));
        split.subtract(a, Mode::Read, &range("m", "m\0"));
        split.grant(b, Mode::Read, &range("m", "m\0"));
        let conflicting = |mode, range| {
            let span = Span::Names(range);
            BTreeSet::from_iter(
                split.writers_in(&span).chain(split.readers_in(&span).filter(|_| mode == Mode::Write)),
            )
        };
        assert_eq!(conflicting(Mode::Read, range("m", "m\0")), [].into());
        assert_eq!(conflicting(Mode::Write, range("m", "m\0")), [b].into());
        assert_eq!(conflicting(Mode::Write, range("l", "n")), [a, b].into());
        assert_eq!([a, b].map(|session| split.parts_of(session)), [2, 1]);
    }
}
