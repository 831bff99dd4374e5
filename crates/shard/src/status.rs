//! What a shard tells operators and tests about itself.

use std::time::Duration;

use deputy_proto::{Ino, Mode, Seq, SessionId, Span};
use serde::{Deserialize, Serialize};

use crate::Shard;

/// The totals are replicated, so they count from the cluster's first day and survive restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub inodes: u64,
    /// The sum of the sizes of files.
    pub bytes: u64,
    /// About the memory that inodes, names and extents take.
    pub tree_bytes: u64,
    /// Creates, mkdirs, symlinks, links, renames, unlinks and rmdirs applied.
    pub changes: u64,
    pub records: u64,
    pub asks: u64,
    pub recalls: u64,
    /// Leaves out sessions that expired without ever having asked or sent anything.
    pub evictions: u64,
    pub sessions: u64,
    /// Questions that are waiting for a right.
    pub waiting: u64,
    pub open_recalls: u64,
    /// Requests received and not yet proposed. Zero on a follower.
    pub queued_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionStatus {
    pub id: SessionId,
    pub label: String,
    pub saved: Seq,
    pub changes: u64,
    /// Where its latest change was.
    pub last_dir: Ino,
    /// How long it has left a recall unanswered.
    pub recalled_for: Option<Duration>,
    /// This and `silent_for` are known only to the leader.
    pub connected: bool,
    pub silent_for: Duration,
}

/// Work in progress. All of it is zero on a shard that has been left in peace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftovers {
    pub prepared: usize,
    pub notes: usize,
    pub orphans: usize,
    pub pins: usize,
    pub locks: usize,
}

impl Shard {
    pub fn status(&self) -> Status {
        let state = &self.state;
        Status {
            inodes: state.tree.usage().inodes,
            bytes: state.tree.usage().bytes,
            tree_bytes: state.tree.usage().tree_bytes,
            changes: state.totals.changes,
            records: state.totals.records,
            asks: state.totals.asks,
            recalls: state.recalls.total(),
            evictions: state.totals.evictions,
            sessions: state.sessions.iter().len() as u64,
            waiting: state.arbiter.waiting() as u64,
            open_recalls: state.recalls.len() as u64,
            queued_bytes: self.leader.as_ref().map_or(0, |leader| leader.intake().bytes() as u64),
        }
    }

    pub fn sessions(&self) -> Vec<SessionStatus> {
        let status = |(id, session): (_, &crate::session::Session)| {
            let (connected, silent_for) =
                self.leader.as_ref().and_then(|of| of.presence(id)).unwrap_or_default();
            SessionStatus {
                id,
                label: session.label.clone(),
                saved: session.saved,
                changes: session.changes,
                last_dir: session.last_dir,
                recalled_for: self.state.recalls.first_opened(id).map(|since| self.state.time.since(since)),
                connected,
                silent_for,
            }
        };
        self.state.sessions.iter().map(status).collect()
    }

    pub fn holders(&self, ino: Ino) -> Vec<(SessionId, Mode, Span)> {
        let state = &self.state;
        let writer = state
            .tree
            .get(ino)
            .and_then(|inode| state.writer(inode))
            .map(|id| (id, Mode::Write, Span::Whole));
        let readers = state.readers(ino).map(|id| (id, Mode::Read, Span::Whole));
        let parts = state.split(ino).into_iter().flat_map(|split| split.iter());
        let parts = parts.filter(|&(id, ..)| state.sessions.is_live(id));
        writer
            .into_iter()
            .chain(readers)
            .chain(parts.map(|(id, mode, range)| (id, mode, Span::Names(range))))
            .collect()
    }

    /// Whether `dir` is prepared to move to another shard. It may be in use there already.
    pub fn is_relocating(&self, dir: Ino) -> bool {
        self.state.txns.is_relocating(dir)
    }

    pub fn leftovers(&self) -> Leftovers {
        let state = &self.state;
        Leftovers {
            prepared: state.txns.prepared_count(),
            notes: state.txns.notes_count(),
            orphans: state.orphans.len(),
            pins: state.orphans.pins.len(),
            locks: state.locks.len(),
        }
    }
}
