//! All of a client's sessions, and what it must know of them together at each call, reply and timer.
//!
//! A cluster may have hundreds of shards, of which an input concerns one or two. So the table notes which sessions it lends out
//! for a change, and looks at only those again.

use std::cell::{Ref, RefCell};
use std::ops::{Deref, Index, IndexMut};
use std::sync::Arc;

use deputy_proto::{Instant, ShardId};
use smallvec::SmallVec;

use super::Session;

/// In order.
pub(crate) type Shards = SmallVec<[ShardId; 8]>;

/// Indexed by shard.
#[derive(Default)]
pub(super) struct Table {
    sessions: Vec<Session>,
    /// The shards that have ever been greeted, in order. No other session has a lease, a timer or any work.
    greeted: Arc<[ShardId]>,
    overview: RefCell<Overview>,
}

/// It holds for all sessions but the `changed` ones.
#[derive(Default)]
struct Overview {
    rows: Vec<Row>,
    changed: Vec<usize>,
    dirty_bytes: usize,
    sealed_bytes: usize,
    entangled: Shards,
    unflushed: Shards,
}

#[derive(Clone, Copy, Default)]
struct Row {
    is_changed: bool,
    dirty_bytes: usize,
    sealed_bytes: usize,
    is_entangled: bool,
    needs_flush: bool,
    rests_until: Option<Instant>,
}

impl Overview {
    #[inline]
    fn note_change(&mut self, index: usize) {
        let row = &mut self.rows[index];
        if !row.is_changed {
            (row.is_changed, row.rests_until) = (true, None);
            self.changed.push(index);
        }
    }

    fn catch_up(&mut self, sessions: &[Session]) {
        while let Some(index) = self.changed.pop() {
            let (shard, stream) = (ShardId(index as u16), sessions[index].stream());
            let new = Row {
                dirty_bytes: stream.dirty_bytes(),
                sealed_bytes: stream.sealed_bytes(),
                is_entangled: stream.is_entangled(),
                needs_flush: sessions[index].needs_flush(),
                ..Row::default()
            };
            let old = std::mem::replace(&mut self.rows[index], new);
            self.dirty_bytes = self.dirty_bytes - old.dirty_bytes + new.dirty_bytes;
            self.sealed_bytes = self.sealed_bytes - old.sealed_bytes + new.sealed_bytes;
            if new.is_entangled != old.is_entangled {
                toggle(&mut self.entangled, shard);
            }
            if new.needs_flush != old.needs_flush {
                toggle(&mut self.unflushed, shard);
            }
        }
    }
}

fn toggle(shards: &mut Shards, shard: ShardId) {
    match shards.binary_search(&shard) {
        Ok(at) => _ = shards.remove(at),
        Err(at) => shards.insert(at, shard),
    }
}

impl Table {
    #[inline]
    fn overview(&self) -> Ref<'_, Overview> {
        self.overview.borrow_mut().catch_up(&self.sessions);
        self.overview.borrow()
    }

    pub(super) fn greeted(&self) -> impl Iterator<Item = ShardId> + use<> {
        let shards = self.greeted.clone();
        (0..shards.len()).map(move |index| shards[index])
    }

    pub(super) fn iter_greeted(&self) -> impl Iterator<Item = &Session> {
        self.greeted.iter().map(|shard| &self.sessions[usize::from(shard.0)])
    }

    pub(super) fn on_greeting(&mut self, shard: ShardId) {
        if let Err(at) = self.greeted.binary_search(&shard) {
            self.greeted = [&self.greeted[..at], &[shard], &self.greeted[at..]].concat().into();
        }
    }

    pub(super) fn dirty_bytes(&self) -> usize {
        self.overview().dirty_bytes
    }

    pub(super) fn sealed_bytes(&self) -> usize {
        self.overview().sealed_bytes
    }

    /// Those whose streams have a hold, have lost work through one, or have an unsaved change to a remote file.
    pub(super) fn entangled(&self) -> Shards {
        Shards::from_slice(&self.overview().entangled)
    }

    /// Those that have something to seal.
    pub(super) fn unflushed(&self) -> Shards {
        Shards::from_slice(&self.overview().unflushed)
    }

    /// The session has nothing to do before then, unless it is changed.
    pub(super) fn let_rest(&mut self, shard: ShardId, until: Instant) {
        let overview = self.overview.get_mut();
        overview.catch_up(&self.sessions);
        overview.rows[usize::from(shard.0)].rests_until = Some(until);
    }

    pub(super) fn rests_until(&self, shard: ShardId) -> Option<Instant> {
        self.overview.borrow().rows[usize::from(shard.0)].rests_until
    }

    pub(super) fn get_mut(&mut self, index: usize) -> Option<&mut Session> {
        (index < self.sessions.len()).then(|| &mut self[index])
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.filter_mut(|_| true)
    }

    /// Only those that are picked count as changed.
    pub(super) fn filter_mut(
        &mut self,
        is_picked: impl Fn(&Session) -> bool,
    ) -> impl Iterator<Item = &mut Session> {
        let overview = self.overview.get_mut();
        let picked = self.sessions.iter_mut().enumerate().filter(move |(_, session)| is_picked(session));
        picked.map(|(index, session)| {
            overview.note_change(index);
            session
        })
    }

    /// A new session has nothing to add to the overview.
    pub(super) fn extend(&mut self, new: impl Iterator<Item = Session>) {
        self.sessions.extend(new);
        self.overview.get_mut().rows.resize(self.sessions.len(), Row::default());
    }
}

impl FromIterator<Session> for Table {
    fn from_iter<T: IntoIterator<Item = Session>>(new: T) -> Table {
        let mut table = Table::default();
        table.extend(new.into_iter());
        table
    }
}

impl Deref for Table {
    type Target = [Session];

    fn deref(&self) -> &[Session] {
        &self.sessions
    }
}

impl Index<usize> for Table {
    type Output = Session;

    #[inline]
    fn index(&self, index: usize) -> &Session {
        &self.sessions[index]
    }
}

impl IndexMut<usize> for Table {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut Session {
        self.overview.get_mut().note_change(index);
        &mut self.sessions[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;
    use crate::runtime::Runtime;
    use crate::stream::{Hold, HoldKind};

    #[test]
    fn the_overview_follows_each_session_that_is_lent_out_and_only_those_stop_resting() {
        let shards = [0, 1, 2].map(ShardId);
        let mut table = Table::from_iter(shards.map(|shard| Session::new(shard, &config(), None)));
        shards.into_iter().for_each(|shard| table.let_rest(shard, ms(9)));
        let (batch, awaited) = (deputy_proto::Seq(1), (shards[0], deputy_proto::Seq(1)));
        let hold = Hold { kind: HoldKind::Follows, batch, awaited, since: ms(0), depth: 1 };
        [2, 1].into_iter().for_each(|index| table[index].append(&mut Runtime::default()).hold(hold));
        assert_eq!(table.entangled()[..], shards[1..]);
        assert_eq!(shards.map(|shard| table.rests_until(shard)), [Some(ms(9)), None, None]);

        table.filter_mut(|it| it.stream().is_entangled()).for_each(|session| drop(session.reset()));
        assert_eq!((table.entangled().len(), table.rests_until(shards[0])), (0, Some(ms(9))));
    }
}
