//! Which right to grant for an intent. Any choice would be safe; these keep clients out of each other's way.
//!
//! A directory is granted whole unless there are signs that it is shared. No right is ever recalled just to make a
//! directory whole again: clients return the names that they have stopped using, and that is enough.

use deputy_namespace::Inode;
use deputy_proto::{Ino, Instant, Intent, Mode, Name, NameRange, SessionId, Span};
use rustc_hash::FxHashMap;

use crate::config::Policy;
use crate::right::Right;
use crate::state::State;

pub(super) struct Chooser {
    policy: Policy,
    shards: u16,
    /// Directories that one client has lately taken from another, and until when that counts.
    contended: FxHashMap<Ino, Instant>,
}

impl Chooser {
    pub(super) fn new(policy: Policy, shards: u16) -> Chooser {
        Chooser { policy, shards, contended: FxHashMap::default() }
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    /// For a while, whoever asks for a name in `dir` gets that name and not the whole directory.
    pub(super) fn note_contention(&mut self, dir: Ino, now: Instant) {
        self.contended.insert(dir, now + self.policy.contention_period);
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.contended.retain(|_, until| now < *until);
    }

    /// The least right that `asker` should get. `is_crowded` says that others are waiting to write here too.
    pub(super) fn choose(
        &self,
        state: &State,
        asker: SessionId,
        (ino, inode): (Ino, &Inode),
        intent: &Intent,
        is_crowded: bool,
    ) -> Right {
        let Some(dir) = inode.dir() else {
            let writes = matches!(intent, Intent::Change { .. } | Intent::Whole(Mode::Write));
            return Right::whole(ino, if writes { Mode::Write } else { Mode::Read });
        };
        // The first to write in an empty directory needs all of it, to move it to another shard.
        let may_move = self.shards > 1 && ino.origin() == state.tree().shard() && dir.entries.is_empty();
        let whole_or_name = |mode, name: &Name| {
            let is_shared =
                is_crowded && !may_move && mode == Mode::Write || !self.suits_whole(state, asker, ino, mode);
            if is_shared { Right::on_name(ino, mode, name) } else { Right::whole(ino, mode) }
        };
        match intent {
            Intent::Stat | Intent::List | Intent::Open(_) => Right::whole(ino, Mode::Read),
            Intent::Whole(mode) => Right::whole(ino, *mode),
            Intent::Anchor => Right::anchor(ino),
            Intent::Change { name, .. } => whole_or_name(Mode::Write, name),
            Intent::Lookup { name, creating } => {
                let will_create = creating.is_some() && dir.entries.get(name).is_none();
                let for_create = will_create.then(|| whole_or_name(Mode::Write, name));
                let for_create =
                    for_create.filter(|right| state.holders().conflicting(asker, right).is_empty());
                for_create.unwrap_or_else(|| whole_or_name(Mode::Read, name))
            }
        }
    }

    /// Whether a client that needs only a little of this inode should get all of it.
    pub(super) fn suits_whole(&self, state: &State, asker: SessionId, ino: Ino, mode: Mode) -> bool {
        let Some(dir) = state.tree().get(ino).and_then(Inode::dir) else { return true };
        let disturbed = if mode == Mode::Write { Mode::Read } else { Mode::Write };
        dir.entries.len() <= self.policy.max_entries_unasked
            && !self.contended.contains_key(&ino)
            && state.holders().of_names(ino, disturbed).all(|holder| holder == asker)
            && (mode == Mode::Read || !self.is_widely_read(state, asker, ino))
    }

    pub(super) fn is_widely_read(&self, state: &State, asker: SessionId, ino: Ino) -> bool {
        state.holders().readers(ino).filter(|&reader| reader != asker).nth(self.policy.few_readers).is_some()
    }

    /// Widens a right to write one name, which conflicts with none, to as much as is free of the range that the
    /// client could use.
    pub(super) fn widen(
        &self,
        state: &State,
        asker: SessionId,
        right: Right,
        intent: &Intent,
        is_crowded: bool,
    ) -> Right {
        let wanted = match intent {
            Intent::Change { range, .. } | Intent::Lookup { creating: Some(range), .. } => range,
            _ => return right,
        };
        let Some(name) = right
            .name()
            .filter(|name| right.mode == Mode::Write && !wanted.is_single() && wanted.contains(name))
        else {
            return right;
        };
        let split = state.holders().split(right.ino);
        let room = split.map_or_else(|| wanted.clone(), |split| split.room(asker, name, wanted));
        // While other writers wait, a range as wide as the directory would be recalled at once.
        if is_crowded && room.start.is_empty() || self.is_too_full(state, right.ino, &room) {
            return right;
        }
        Right { span: Span::Names(room), ..right }
    }

    fn is_too_full(&self, state: &State, dir: Ino, range: &NameRange) -> bool {
        let entries = state.tree().get(dir).and_then(Inode::dir).map(|dir| &dir.entries);
        entries.is_some_and(|entries| entries.within(range).nth(self.policy.max_entries_unasked).is_some())
    }
}
