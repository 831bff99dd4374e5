//! Keeping the saved names of a directory within others' reach, while unsaved ones wait for the object store.
//!
//! One new file ties up the right on its whole directory. So once an upload is slow, the client trades that right
//! for one on the range of all names. The shard then asks for a name at a time, and each name that no waiting
//! record uses is cut out of the range and handed back.

use deputy_namespace::{Effect, effects};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Mode, Name, NameRange, RecallKind, Record, Seq, ShardId, Span};

use crate::Client;
use crate::recall::{Handover, Readiness};
use crate::record::SLOW_UPLOAD;

/// A directory with this many parts is cut no further.
const MAX_CUTS: usize = 4096;

impl Client {
    /// Does what it can for a handover that is waiting for an upload.
    pub(crate) fn narrow_for(&mut self, handover: &mut Handover) -> Readiness {
        let (shard, dir, kind) = (handover.shard, handover.recall.ino, handover.recall.kind);
        let node = self.nodes.get(&dir).filter(|node| node.home == shard && node.is_dir());
        let (Some(node), Some((_, began))) = (node, self.session(shard).stream.oldest_upload()) else {
            return Readiness::Waiting;
        };
        let has_parts = node.dir().is_some_and(|dir| !dir.parts.is_empty());
        let is_whole_in_way =
            node.holds(Mode::Write) || node.holds(Mode::Read) && has_parts && kind == RecallKind::Revoke;
        if self.now.instant < began + SLOW_UPLOAD {
            self.wake_at(began + SLOW_UPLOAD);
            return Readiness::Waiting;
        }
        if std::mem::replace(&mut handover.is_narrowed, true) || probe::planted(Bug::AnswerBehindStore) {
            return Readiness::Waiting;
        }
        self.freeze(shard);
        if is_whole_in_way {
            if self.is_used_by_held_up(shard, dir, None) || self.txn_changes_whole(dir) {
                return Readiness::Waiting;
            }
            self.narrow(shard, dir);
            return Readiness::Void;
        }
        let Span::Names(range) = &handover.recall.span else { return Readiness::Waiting };
        let is_used = self.is_used_by_held_up(shard, dir, Some(&range.start));
        if kind == RecallKind::Flush {
            handover.flushed.iter_mut().filter(|_| !is_used).for_each(|flushed| flushed.relied_on = Seq(0));
        } else if let Some(dir) = self.node_mut(dir).dir_mut().filter(|dir| dir.parts.len() < MAX_CUTS)
            && let Some(part) = dir.isolate(range).filter(|_| !is_used)
        {
            probe::reached("cut a name out of a range");
            part.dirty = Seq(0);
        }
        // It gets another look, from the start.
        self.wake_at(self.now.instant);
        Readiness::Waiting
    }

    /// Whether a record that is waiting for the object store changes `dir` itself, or `name` in it.
    fn is_used_by_held_up(&self, shard: ShardId, dir: Ino, name: Option<&Name>) -> bool {
        let uses = |effect: Effect<'_>| match effect {
            Effect::Entry { place, .. } => place.dir == dir && Some(&place.name) == name,
            _ => effect.subject() == dir,
        };
        self.session(shard).stream.held_up_records().any(|record| match record {
            Record::Create { place, target, .. } => {
                target.ino == dir || place.dir == dir && Some(&place.name) == name
            }
            Record::Update { ino, .. } => ino == dir,
            Record::Change(change) | Record::Prepare { change, .. } | Record::Commit { change, .. } => {
                effects(&change).any(uses)
            }
            // It does not say what it finishes.
            Record::Finish { .. } => true,
            _ => false,
        })
    }

    /// If the right was for reading, the front cache must hold nothing under it.
    fn narrow(&mut self, shard: ShardId, ino: Ino) {
        probe::reached("narrowed a right while an upload was slow");
        let now = self.now.instant;
        let node = self.node_mut(ino);
        let (whole, dirty, exposed_until) = (node.whole.take(), node.dirty, node.exposed_until);
        let ctime = node.attr.ctime;
        let dir = node.dir_mut().expect("only directories are narrowed");
        if whole == Some(Mode::Write) {
            dir.add_part(NameRange::all(), Mode::Write, now);
            (dir.parts[0].dirty, dir.parts[0].exposed_until) = (dirty, exposed_until);
        } else {
            dir.entries = dir.parts.iter().flat_map(|part| dir.entries.within(&part.range)).collect();
        }
        self.split_dirs.entry(ino).or_insert(now);
        self.note_changing(ino);
        self.end_purge(ino);
        self.hand_back_right(shard, Record::Narrow { dir: ino, ctime }, ino, &Span::Whole);
    }
}
