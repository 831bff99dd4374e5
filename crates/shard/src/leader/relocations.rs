//! Clears a shared directory for its move to another shard.
//!
//! Its *mover* is a client of the balancer's own, which asks for all of it. The files that it names stay
//! behind, and whoever writes one must know that. So before that grant their writers are downgraded, and the files are
//! marked as remote. The mover then need not hold them.
//!
//! No program needs a move, so holders are only prompted, with no deadline. If one keeps its right, the move is called off.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Ino, Instant, MAX_RELOCATED_ENTRIES, Mode, Reply, SessionId};

use super::queues::Waiter;
use super::recalls::STALLED;
use crate::state::State;

/// A move that has not happened by then has failed. The wait for the next try doubles with each that has stopped the writers.
const TRY_TIME: Duration = Duration::from_secs(3);
const MAX_DOUBLINGS: u32 = 8;
/// Once the directory's writers have given it back, they wait no longer for those of its files.
const MARKING_TIME: Duration = Duration::from_secs(1);
/// For how long the directory's holders are waited for. Its other writers wait meanwhile.
const VACATING_TIME: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct Relocations(BTreeMap<Ino, Relocation>);

struct Relocation {
    stage: Stage,
    began: Instant,
    tries: u32,
    /// When the mover first found holders in its way.
    blocked_at: Option<Instant>,
    /// When each was last prompted for an inode.
    prompted: BTreeMap<(Ino, SessionId), Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Assigned(SessionId),
    Recalling(SessionId),
    Marking { mover: SessionId, since: Instant },
    Over,
}

/// What must happen before a waiter is granted a directory.
pub(super) enum Preparation {
    None,
    /// Its files are to be marked, and some of them are `written` by others.
    Mark {
        has_unwritten: bool,
        written: Vec<(Ino, SessionId)>,
    },
    Tell(Box<Reply>),
}

impl Relocation {
    fn is_resting(&self, now: Instant) -> bool {
        now.since(self.began) < TRY_TIME * (1 << self.tries.min(MAX_DOUBLINGS))
    }
}

impl Relocations {
    pub(super) fn may_move(&self, now: Instant, dir: Ino, state: &State) -> bool {
        let live = state.tree().get(dir).filter(|inode| inode.attr.nlink > 0).and_then(|it| it.dir());
        dir != Ino::ROOT
            && dir.origin() == state.id()
            && live.is_some_and(|dir| dir.entries.len() <= MAX_RELOCATED_ENTRIES)
            && !self.0.get(&dir).is_some_and(|it| it.is_resting(now))
    }

    /// Returns whether it has begun. It is put off while a writer `is_away`, since it would stop the others for nothing.
    pub(super) fn begin(
        &mut self,
        now: Instant,
        dir: Ino,
        mover: SessionId,
        state: &State,
        is_away: impl Fn(SessionId) -> bool,
    ) -> bool {
        self.0.retain(|&dir, _| state.tree().get(dir).is_some());
        if !self.may_move(now, dir, state) {
            return false;
        }
        let tries = self.0.get(&dir).map_or(0, |it| it.tries);
        let holders = state.holders();
        let of_inodes = state.named_in(dir).chain([dir]).filter_map(|ino| holders.writer(ino));
        let is_futile = holders.of_names(dir, Mode::Write).chain(of_inodes).any(is_away);
        let stage = if is_futile { Stage::Over } else { Stage::Assigned(mover) };
        self.0.insert(
            dir,
            Relocation { stage, began: now, tries, blocked_at: None, prompted: BTreeMap::new() },
        );
        !is_futile
    }

    /// Holders are in the mover's way. Returns whether that has ended the move.
    pub(super) fn gives_up(&mut self, now: Instant, dir: Ino) -> bool {
        let Some(it) = self.0.get_mut(&dir) else { return true };
        let since = *it.blocked_at.get_or_insert(now.min(it.began + TRY_TIME));
        let is_over = now.since(since) >= VACATING_TIME;
        if is_over {
            it.stage = Stage::Over;
            it.prompted.clear();
        }
        is_over
    }

    pub(super) fn may_prompt(&mut self, now: Instant, dir: Ino, held: (Ino, SessionId)) -> bool {
        let Some(Relocation { prompted, .. }) = self.0.get_mut(&dir) else { return false };
        let is_due = prompted.get(&held).is_none_or(|&at| now.since(at) >= STALLED);
        if is_due {
            prompted.insert(held, now);
        }
        is_due
    }

    pub(super) fn prepare(
        &mut self,
        now: Instant,
        dir: Ino,
        waiter: &Waiter,
        is_free: bool,
        state: &State,
    ) -> Preparation {
        let Some(relocation) = self.0.get_mut(&dir).filter(|_| waiter.is_mover) else {
            return Preparation::None;
        };
        let mover = waiter.session;
        let since = match relocation.stage {
            // The files' writers are mostly the directory's, so one flush serves for both.
            stage if stage == Stage::Assigned(mover) => {
                relocation.tries += 1;
                now
            }
            stage if stage == Stage::Recalling(mover) && is_free => now,
            Stage::Marking { mover: it, since } if it == mover && is_free => since,
            _ => return Preparation::None,
        };
        relocation.stage = if is_free { Stage::Marking { mover, since } } else { Stage::Recalling(mover) };
        let (remote, local): (Vec<_>, Vec<_>) = state.named_in(dir).partition(|&ino| state.is_remote(ino));
        let written =
            Vec::from_iter(local.iter().filter_map(|&ino| Some((ino, state.holders().writer(ino)?))));
        let has_unwritten = written.len() < local.len();
        let others = Vec::from_iter(written.into_iter().filter(|&(_, writer)| writer != waiter.session));
        if !is_free || now.since(since) < MARKING_TIME && (has_unwritten || !others.is_empty()) {
            return Preparation::Mark { has_unwritten, written: others };
        }
        relocation.stage = Stage::Over;
        Preparation::Tell(Box::new(Reply::Remote { dir, inodes: remote }))
    }
}
