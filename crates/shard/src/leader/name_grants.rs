//! The rights that this leader has decided on, and that its applied state does not show yet.
//!
//! An [`EarlyGrant`] is answered before it is logged, so it must not be declined. The applied state and this table together show
//! that it conflicts with nothing. Its holder writes another name there, or has a ticket, and either tells the next leader to ask it.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    EarlyGrant, EarlyGrantId, Format, Ino, Instant, MAX_EARLY_GRANTS, Mode, NameRange, SessionId, Span,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::bound::Bound;
use crate::config::Policy;
use crate::entry::Command;
use crate::right::Right;
use crate::state::State;

/// Fewer early grants than this wait for an entry that has other business.
const WORTH_AN_ENTRY: usize = MAX_EARLY_GRANTS / 4;
/// With this many waiting for an entry, no more are made.
const MAX_UNPROPOSED: usize = 1 << 14;

#[derive(Default)]
pub(super) struct NameGrants {
    /// Disjoint ranges for writing, by start, and each one's end.
    writes: BTreeMap<(Ino, Bound), Bound>,
    /// Single names for reading, and how many grants each has.
    reads: BTreeMap<(Ino, Bound), usize>,
    /// Whole inodes, and how many grants each has.
    wholes: FxHashMap<Ino, usize>,
    /// The directories with early grants on tickets, and how many entries must be applied for the state to show all their writers.
    newcomers: FxHashMap<Ino, u64>,
    applied: u64,
    /// They wait for an entry that has other business.
    new_tickets: Vec<Command>,
    unproposed: Vec<(SessionId, EarlyGrant)>,
    /// Those of the early grants that go into the next entry which are in `writes`, as restated ones are not.
    unproposed_rights: Vec<Right>,
    /// For each entry on its way: the holder of each early grant, and its rights in `writes` and `reads`.
    proposed: VecDeque<(Vec<SessionId>, Vec<Right>)>,
    /// How many early grants each session has in those. None has zero.
    early: FxHashMap<SessionId, usize>,
    made: u64,
    /// Those that an entry on its way will show as away.
    leaving: FxHashSet<SessionId>,
}

impl NameGrants {
    /// Whether `right` must wait for an entry to be applied.
    pub(super) fn is_in_way_of(&self, right: &Right) -> bool {
        let Span::Names(NameRange { start, end }) = &right.span else { return false };
        if probe::planted(Bug::GrantEarlyTwice) {
            return false;
        }
        let (start, end) = ((right.ino, Bound::from(start)), (right.ino, Bound::from(end)));
        let last_write = self.writes.range(..&end).next_back();
        last_write.is_some_and(|((dir, _), its_end)| *dir == right.ino && *its_end > start.1)
            || right.mode == Mode::Write && self.reads.range(start..end).next().is_some()
    }

    /// Whether somebody writes in `dir` whom the state does not show as a writer there.
    pub(super) fn has_newcomer(&self, dir: Ino) -> bool {
        self.newcomers.contains_key(&dir)
    }

    /// Returns false if something is in its way. Otherwise it stays until it has been in [`take_for_entry`](Self::take_for_entry), and that entry is applied.
    pub(super) fn add(&mut self, right: &Right) -> bool {
        let is_free = !self.is_in_way_of(right);
        if is_free {
            self.insert(right);
        }
        is_free
    }

    fn insert(&mut self, right: &Right) {
        let Span::Names(NameRange { start, end }) = &right.span else {
            return *self.wholes.entry(right.ino).or_default() += 1;
        };
        match right.mode {
            Mode::Write => drop(self.writes.insert((right.ino, start.into()), end.into())),
            Mode::Read => *self.reads.entry((right.ino, start.into())).or_default() += 1,
        }
    }

    fn remove(&mut self, Right { ino, mode, span }: Right) {
        let Span::Names(NameRange { start, .. }) = span else { return count_down(&mut self.wholes, ino) };
        let key = (ino, start.into());
        match (mode, self.reads.get_mut(&key)) {
            (Mode::Write, _) => drop(self.writes.remove(&key)),
            (Mode::Read, Some(count)) if *count > 1 => *count -= 1,
            (Mode::Read, _) => drop(self.reads.remove(&key)),
        }
    }

    /// Call for each `right` that is about to be granted.
    pub(super) fn renew_ticket(
        &mut self,
        (state, now): (&State, Instant),
        policy: &Policy,
        session: SessionId,
        right: &Right,
    ) {
        let dir = right.ino;
        let is_fresh = |expiry| now + policy.ticket_lifetime * 3 / 4 < expiry;
        let others = state.holders().of_names(dir, Mode::Write).filter(|&it| it != session);
        if right.mode == Mode::Write
            && right.span != Span::Whole
            && state.format() >= Format::V11
            && !state.tickets().expiry(session, dir).is_some_and(is_fresh)
            && others.take(policy.writers_for_tickets).count() == policy.writers_for_tickets
        {
            self.new_tickets.push(Command::Ticket { session, dir, expiry: now + policy.ticket_lifetime });
        }
    }

    pub(super) fn new_tickets(&mut self) -> &mut Vec<Command> {
        &mut self.new_tickets
    }

    /// Gives `right` early if that is allowed. It must conflict with none, and have nothing in its way.
    pub(super) fn try_early(
        &mut self,
        (state, now): (&State, Instant),
        session: SessionId,
        right: &Right,
    ) -> Option<EarlyGrantId> {
        let &Right { ino: dir, mode: Mode::Write, span: Span::Names(ref range) } = right else { return None };
        let is_writer = state.holders().split(dir)?.is_writer(session);
        // Beside another's name nobody holds the whole. No entry on its way has a time at which the ticket has expired.
        let may_use_ticket = || {
            state.tickets().expiry(session, dir).is_some_and(|expiry| now < expiry)
                && state.holders().of_names(dir, Mode::Write).next().is_some()
        };
        let is_allowed = (is_writer || may_use_ticket())
            && !self.wholes.contains_key(&dir)
            && !range.start.is_empty()
            && state.tree().get(dir)?.dir()?.entries.within(range).next().is_none()
            && !self.is_full()
            && !state.is_away(session)
            && !self.leaving.contains(&session)
            && self.early.get(&session).is_none_or(|&count| count < MAX_EARLY_GRANTS);
        is_allowed.then(|| {
            if !is_writer {
                probe::reached("granted a name early on a ticket");
                self.newcomers.insert(dir, self.applied + self.proposed.len() as u64 + 1);
            }
            self.made += 1;
            let id = EarlyGrantId::new(state.recalls().leader_number(), self.made);
            self.insert(right);
            self.unproposed_rights.push(right.clone());
            self.log(session, EarlyGrant { id, dir, range: range.clone() });
            id
        })
    }

    /// Also for a grant that is restated. That needs no place in the table, since its holder is still unheard.
    pub(super) fn log(&mut self, session: SessionId, grant: EarlyGrant) {
        *self.early.entry(session).or_default() += 1;
        self.unproposed.push((session, grant));
    }

    /// Returns whether to log that `session` is away. It gets no early grant from now on.
    pub(super) fn withhold_from(&mut self, state: &State, session: SessionId) -> bool {
        state.format() >= Format::V10
            && (state.holders().name_rights_of(session) > 0 || state.tickets().has_any(session, state.time()))
            && !state.is_away(session)
            && self.leaving.insert(session)
    }

    pub(super) fn on_away(&mut self, session: SessionId) {
        self.leaving.remove(&session);
    }

    pub(super) fn is_full(&self) -> bool {
        self.unproposed.len() >= MAX_UNPROPOSED
    }

    pub(super) fn needs_entry(&self) -> bool {
        self.unproposed.len() >= WORTH_AN_ENTRY
    }

    /// The early grants for the next entry, whose decisions give the `decided` rights.
    pub(super) fn take_for_entry(&mut self, mut decided: Vec<Right>) -> Vec<(SessionId, EarlyGrant)> {
        decided.append(&mut self.unproposed_rights);
        self.proposed.push_back((self.unproposed.iter().map(|&(session, _)| session).collect(), decided));
        std::mem::take(&mut self.unproposed)
    }

    pub(super) fn on_applied(&mut self) {
        let (sessions, rights) = self.proposed.pop_front().expect("only this leader's entries are applied");
        self.applied += 1;
        self.newcomers.retain(|_, entries| *entries > self.applied);
        rights.into_iter().for_each(|right| self.remove(right));
        sessions.into_iter().for_each(|session| count_down(&mut self.early, session));
    }
}

fn count_down<K: Eq + Hash>(counts: &mut FxHashMap<K, usize>, key: K) {
    match counts.get_mut(&key) {
        Some(count) if *count > 1 => *count -= 1,
        _ => drop(counts.remove(&key)),
    }
}
