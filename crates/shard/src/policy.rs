//! Which right to grant for a need. Any choice would be safe; these keep clients out of each other's way.
//!
//! A directory goes out whole unless there are signs that it is shared. No right is ever recalled just
//! to make a directory whole again: clients return the names they have stopped using, and that suffices.

use std::time::Duration;

use deputy_namespace::Inode;
use deputy_proto::{Ino, Intent, Mode, Name, NameRange, SessionId};

use crate::rights::Claim;
use crate::state::State;

/// How long a directory stays split after a fight over it.
pub(crate) const HOT_SPELL: Duration = Duration::from_secs(1);
/// A client that wants one name is not sent more entries than this with it.
pub(crate) const MAX_ENTRIES_UNASKED: usize = 1 << 16;
/// With more readers than this, a writer gets a name: the readers will be back for the rest at once.
const FEW_READERS: usize = 2;

impl State {
    /// The right that `asker` should get. `crowded` says that others are waiting to write here too.
    pub(crate) fn choose(
        &self,
        asker: SessionId,
        ino: Ino,
        inode: &Inode,
        intent: &Intent,
        crowded: bool,
    ) -> Claim {
        let is_dir = inode.dir().is_some();
        // The first to write in an empty directory needs all of it, to move it to another shard.
        let may_move = self.shards > 1
            && ino.origin() == self.tree.shard()
            && inode.dir().is_some_and(|dir| dir.entries.is_empty());
        let crowded = crowded && !may_move;
        let whole_or = |mode, name: &Name| {
            let is_shared = crowded && mode == Mode::Write || !self.suits_whole(asker, ino, inode, mode);
            Claim { mode, name: (is_dir && is_shared).then(|| name.clone()) }
        };
        match intent {
            Intent::Stat | Intent::List | Intent::Open(_) => Claim::whole(Mode::Read),
            Intent::Whole(mode) => Claim::whole(*mode),
            // No entry has the empty name, so this right is in nobody's way but a whole writer's.
            Intent::Anchor => Claim { mode: Mode::Read, name: is_dir.then(Name::default) },
            Intent::Change { name, .. } => whole_or(Mode::Write, name),
            Intent::Lookup { name, creating } => {
                let is_absent = || inode.dir().is_some_and(|dir| dir.entries.get(name).is_none());
                let ahead = (creating.is_some() && is_absent()).then(|| whole_or(Mode::Write, name));
                let ahead = ahead.filter(|claim| self.rivals(asker, ino, inode, claim).is_empty());
                ahead.unwrap_or_else(|| whole_or(Mode::Read, name))
            }
        }
    }

    /// Whether a client that needs only a little of this inode should get all of it.
    pub(crate) fn suits_whole(&self, asker: SessionId, ino: Ino, inode: &Inode, mode: Mode) -> bool {
        let Some(dir) = inode.dir() else { return true };
        let disturbed = if mode == Mode::Write { Mode::Read } else { Mode::Write };
        dir.entries.len() <= MAX_ENTRIES_UNASKED
            && self
                .split(ino)
                .is_none_or(|split| split.hot_until <= self.time && !split.has_other(asker, disturbed))
            && (mode == Mode::Read || !self.is_widely_read(asker, ino))
    }

    pub(crate) fn is_widely_read(&self, asker: SessionId, ino: Ino) -> bool {
        self.readers(ino).filter(|&reader| reader != asker).nth(FEW_READERS).is_some()
    }

    /// The range to grant a writer of `name`, which has no rivals, given the `wanted` one.
    pub(crate) fn widen(
        &self,
        asker: SessionId,
        ino: Ino,
        inode: &Inode,
        name: &Name,
        wanted: &NameRange,
    ) -> NameRange {
        if wanted.is_single() || !wanted.contains(name) {
            return NameRange::only(name);
        }
        let room = self.split(ino).map_or_else(|| wanted.clone(), |split| split.room(asker, name, wanted));
        let is_too_full = !room.is_single()
            && inode.dir().is_some_and(|dir| dir.entries.within(&room).nth(MAX_ENTRIES_UNASKED).is_some());
        if is_too_full { NameRange::only(name) } else { room }
    }
}
