//! Two marks in the log, which let a live cluster be checked exactly.
//!
//! Every replica keeps a snapshot at the second mark, so they can be compared at one log index, and none can
//! be stale. But different shards reach it at different moments, and a change that spans them may be in
//! one snapshot and not yet in another. So the checker waits until *every* shard has passed the first mark
//! before it asks any for the second, and between the two each shard notes which inodes such changes touch.
//! A change that is only half in the snapshots is then either noted by one shard or prepared on one.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use deputy_namespace::{Effect, effects};
use deputy_proto::{Change, Ino, Instant, Kind};
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::state::State;
use crate::{Shard, Snapshot};

/// Beyond any of these limits an audit is forgotten, and its checker starts another.
const MAX_AUDITS: usize = 8;
const MAX_MOVED: usize = 1 << 18;
/// A snapshot that nobody takes costs memory as the shard moves on.
const LIFETIME: Duration = Duration::from_secs(30);

/// Drawn at random by the checker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    Watch,
    Capture,
}

/// The shard's state at an audit's second mark.
pub struct Capture {
    pub snapshot: Snapshot,
    /// Inodes whose names or place in the tree changed since the first mark, in a way that other shards can
    /// see.
    pub moved: BTreeSet<Ino>,
}

/// A replica's own notes. They are no part of the replicated state, so a restart may lose them.
#[derive(Default)]
pub(crate) struct Audits(VecDeque<Audit>);

struct Audit {
    id: AuditId,
    expiry: Instant,
    stage: Stage,
}

/// It only moves forward, so a repeated mark does nothing.
enum Stage {
    Watching(BTreeSet<Ino>),
    Captured(Box<Capture>),
    Over,
}

impl Audits {
    /// Takes in what applying an entry with these `marks` has left in `state`.
    pub(crate) fn after_entry(&mut self, state: &mut State, marks: &[(AuditId, Mark)]) {
        self.0.retain(|audit| state.time < audit.expiry);
        for audit in &mut self.0 {
            match &mut audit.stage {
                Stage::Watching(moved) if moved.len() > MAX_MOVED => audit.stage = Stage::Over,
                Stage::Watching(moved) => moved.extend(&state.moved),
                Stage::Captured(_) | Stage::Over => {}
            }
        }
        state.moved.clear();
        for &(id, mark) in marks {
            match (mark, self.stage(id)) {
                (Mark::Watch, None) => {
                    self.0.push_front(Audit {
                        id,
                        expiry: state.time + LIFETIME,
                        stage: Stage::Watching(BTreeSet::new()),
                    });
                    self.0.truncate(MAX_AUDITS);
                }
                (Mark::Capture, Some(stage)) => {
                    if let Stage::Watching(moved) = stage {
                        let capture = Capture { snapshot: Snapshot(state.clone()), moved: mem::take(moved) };
                        *stage = Stage::Captured(Box::new(capture));
                    }
                }
                (Mark::Watch, Some(_)) | (Mark::Capture, None) => {}
            }
        }
    }

    fn stage(&mut self, id: AuditId) -> Option<&mut Stage> {
        self.0.iter_mut().find(|audit| audit.id == id).map(|audit| &mut audit.stage)
    }
}

pub(crate) fn marks_in(commands: &[Command]) -> Vec<(AuditId, Mark)> {
    let mark_of = |command: &Command| match *command {
        Command::Audit { id, mark } => Some((id, mark)),
        _ => None,
    };
    commands.iter().filter_map(mark_of).collect()
}

impl State {
    /// Notes a change within the shard that moves a directory. Two of those on different shards, one seen and
    /// one not, can look like a cycle.
    pub(crate) fn note_local_change(&mut self, change: &Change) {
        if matches!(change, Change::Rename { from, to, target, .. } if target.kind == Kind::Dir && from.dir != to.dir)
        {
            self.moved.extend(renamed_by(change));
        }
    }

    pub(crate) fn note_spanning_change(&mut self, change: &Change) {
        self.moved.extend(renamed_by(change));
    }
}

/// The inodes that gain, lose or change a name, or change shards.
fn renamed_by(change: &Change) -> impl Iterator<Item = Ino> {
    effects(change).filter(|effect| !matches!(effect, Effect::Entry { .. })).map(|it| it.subject())
}

impl Snapshot {
    /// Inodes that a prepared transaction is about to change, and may already have on other shards.
    pub fn prepared_inodes(&self) -> impl Iterator<Item = Ino> {
        self.0.txns.prepared_changes().flat_map(renamed_by)
    }

    /// Inode numbers that may yet be given to a new file.
    pub fn unspent_numbers(&self) -> impl Iterator<Item = Range<Ino>> {
        let granted = self.0.sessions.iter().flat_map(|(_, session)| session.ranges.to_vec());
        self.0.pool.ranges().chain(granted).filter(|range| !range.is_empty())
    }
}

impl Shard {
    /// Puts a mark in the log, if this replica leads.
    pub fn mark(&mut self, id: AuditId, mark: Mark) {
        if let Some(leader) = &mut self.leader {
            leader.mark(id, mark);
        }
    }

    /// Whether this replica has passed the audit's first mark, and not yet its second.
    pub fn is_watching(&mut self, id: AuditId) -> bool {
        matches!(self.audits.stage(id), Some(Stage::Watching(_)))
    }

    /// `Some` once this replica has passed both of the audit's marks, for the first to ask.
    pub fn take_capture(&mut self, id: AuditId) -> Option<Capture> {
        let stage = self.audits.stage(id).filter(|stage| matches!(stage, Stage::Captured(_)))?;
        let Stage::Captured(capture) = mem::replace(stage, Stage::Over) else { return None };
        Some(*capture)
    }
}
