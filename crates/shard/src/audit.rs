//! Two marks in the log, which let a live cluster be checked exactly.
//!
//! Every replica keeps a snapshot at the second mark, so they can be compared at one log index, and none can
//! be stale. But different shards reach it at different moments, and a change that spans them may be in
//! one snapshot and not yet in another. So the checker waits until *every* shard has passed the first mark
//! before it asks any for the second, and between the two each shard notes which inodes such changes touch.
//! A change that is only half in the snapshots is then either noted by one shard or prepared on one.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use deputy_proto::{Ino, Instant};

use crate::entry::{AuditId, Command, Mark};
use crate::state::{Snapshot, State};

/// Beyond any of these limits an audit is forgotten, and its checker starts another.
const MAX_AUDITS: usize = 8;
const MAX_MOVED: usize = 1 << 18;
/// A snapshot that nobody takes costs memory as the shard moves on.
const LIFETIME: Duration = Duration::from_secs(30);

/// The shard's state at an audit's second mark.
pub struct Capture {
    pub snapshot: Snapshot,
    /// Inodes whose names or place in the tree changed since the first mark, in a way that other shards can
    /// see.
    pub moved: BTreeSet<Ino>,
}

/// A replica's own notes. They are no part of the replicated state, so a restart may lose them.
#[derive(Default)]
pub(crate) struct Audits {
    open: VecDeque<Audit>,
    /// From the latest [`Mark::Compare`], until it is taken or expires.
    comparison: Option<(AuditId, Snapshot, Instant)>,
}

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
    pub(crate) fn after_entry(&mut self, state: &State, marks: &[(AuditId, Mark)]) {
        self.open.retain(|audit| state.time() < audit.expiry);
        self.comparison.take_if(|(.., expiry)| *expiry <= state.time());
        for audit in &mut self.open {
            match &mut audit.stage {
                Stage::Watching(moved) if moved.len() > MAX_MOVED => audit.stage = Stage::Over,
                Stage::Watching(moved) => moved.extend(state.moved()),
                Stage::Captured(_) | Stage::Over => {}
            }
        }
        for &(id, mark) in marks {
            match (mark, self.stage(id)) {
                (Mark::Watch, None) => {
                    self.open.push_front(Audit {
                        id,
                        expiry: state.time() + LIFETIME,
                        stage: Stage::Watching(BTreeSet::new()),
                    });
                    self.open.truncate(MAX_AUDITS);
                }
                (Mark::Capture, Some(stage)) => {
                    if let Stage::Watching(moved) = stage {
                        let capture = Capture { snapshot: Snapshot::of(state), moved: mem::take(moved) };
                        *stage = Stage::Captured(Box::new(capture));
                    }
                }
                (Mark::Compare, _) => {
                    self.comparison = Some((id, Snapshot::of(state), state.time() + LIFETIME))
                }
                (Mark::Watch, Some(_)) | (Mark::Capture, None) => {}
            }
        }
    }

    pub(crate) fn is_watching(&mut self, id: AuditId) -> bool {
        matches!(self.stage(id), Some(Stage::Watching(_)))
    }

    pub(crate) fn take_capture(&mut self, id: AuditId) -> Option<Capture> {
        let stage = self.stage(id).filter(|stage| matches!(stage, Stage::Captured(_)))?;
        let Stage::Captured(capture) = mem::replace(stage, Stage::Over) else { return None };
        Some(*capture)
    }

    pub(crate) fn take_comparison(&mut self) -> Option<(AuditId, Snapshot)> {
        self.comparison.take().map(|(id, snapshot, _)| (id, snapshot))
    }

    fn stage(&mut self, id: AuditId) -> Option<&mut Stage> {
        self.open.iter_mut().find(|audit| audit.id == id).map(|audit| &mut audit.stage)
    }
}

pub(crate) fn marks_in(commands: &[Command]) -> Vec<(AuditId, Mark)> {
    let mark_of = |command: &Command| match *command {
        Command::Audit { id, mark } => Some((id, mark)),
        _ => None,
    };
    commands.iter().filter_map(mark_of).collect()
}
