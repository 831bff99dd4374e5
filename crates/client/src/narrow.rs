//! Keeping the saved names of a directory within others' reach, while unsaved ones wait for the object store.
//!
//! One new file ties up the right on its whole directory. So once an upload is slow, the client trades that right
//! for one on the range of all names. The shard then asks for a name at a time, and gets the whole gap
//! between the nearest two that waiting records use. So the range never has many more pieces than there are such names.

use deputy_namespace::{Effect, effects};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Mode, Name, NameRange, RecallKind, Record, Seq, ShardId, Span, TxnId};

use crate::Client;
use crate::recall::{Handover, Readiness};
use crate::record::SLOW_UPLOAD;

/// What the records that are waiting for the object store do to one inode.
#[derive(Default)]
struct Uses {
    changes_itself: bool,
    names: Vec<Name>,
    /// The transactions that they finish, whichever inodes those are about.
    finishes: Vec<TxnId>,
}

impl Uses {
    fn of(ino: Ino, records: impl Iterator<Item = Record>) -> Uses {
        let mut uses = Uses::default();
        for record in records {
            match record {
                Record::Create { place, .. } if place.dir == ino => uses.names.push(place.name),
                Record::Create { target, .. } => uses.changes_itself |= target.ino == ino,
                Record::Update { ino: updated, .. } => uses.changes_itself |= updated == ino,
                Record::Change(change) | Record::Prepare { change, .. } | Record::Commit { change, .. } => {
                    effects(&change).filter(|it| it.subject() == ino).for_each(|effect| match effect {
                        Effect::Entry { place, .. } => uses.names.push(place.name.clone()),
                        _ => uses.changes_itself = true,
                    })
                }
                Record::Finish { txn, .. } => uses.finishes.push(txn),
                _ => {}
            }
        }
        uses
    }

    /// The widest range around `name` in which no name is used. `None` if `name` itself is.
    fn gap_around(&self, name: &Name) -> Option<NameRange> {
        let (all, used) = (NameRange::all(), self.names.iter());
        let below = used.clone().filter(|&it| it < name).max();
        let above = used.filter(|&it| it >= name).min();
        (!self.changes_itself && above != Some(name)).then(|| NameRange {
            start: below.map_or(all.start, |below| NameRange::only(below).end),
            end: above.cloned().unwrap_or(all.end),
        })
    }
}

impl Client {
    /// Does what it can for a handover that is waiting for an upload.
    pub(crate) fn narrow_for(&mut self, handover: &mut Handover) -> Readiness {
        let (shard, ino, kind) = (handover.shard, handover.recall.ino, handover.recall.kind);
        let node = self.nodes.get(&ino).filter(|node| node.home == shard);
        let (Some(node), Some((_, began))) = (node, self.session(shard).stream.oldest_upload()) else {
            return Readiness::Waiting;
        };
        let (is_dir, has_parts) = (node.is_dir(), node.dir().is_some_and(|dir| !dir.parts.is_empty()));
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
        let uses = Uses::of(ino, self.session(shard).stream.held_up_records());
        // The shard can learn their fates from the coordinators, and then they need no rights.
        uses.finishes.iter().for_each(|&txn| self.hand_back(shard, Record::Doubt { txn }));
        let mut is_free = false;
        if !is_dir {
            is_free = !uses.changes_itself;
            if is_free {
                self.node_mut(ino).dirty = Seq(0);
            }
        } else if is_whole_in_way {
            if !uses.changes_itself && !self.txn_changes_whole(ino) {
                self.narrow(shard, ino);
                return Readiness::Void;
            }
        } else if let Span::Names(range) = &handover.recall.span {
            let gap = uses.gap_around(&range.start);
            is_free = gap.is_some();
            if kind != RecallKind::Flush
                && let Some(dir) = self.node_mut(ino).dir_mut()
                && let Some(part) = dir.isolate(&range.start, gap.as_ref().unwrap_or(range))
                && is_free
            {
                probe::reached("cut a name out of a range");
                part.dirty = Seq(0);
            }
        }
        handover.flushed.iter_mut().filter(|_| is_free).for_each(|flushed| flushed.relied_on = Seq(0));
        // It gets another look, from the start.
        self.wake_at(self.now.instant);
        Readiness::Waiting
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
