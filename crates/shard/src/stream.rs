//! Applying a session's stream: each batch exactly once, whole and in order, each record only under a right.

use deputy_namespace::{Breach, Effect, Reach};
use deputy_proto::probe::{self, Witness};
use deputy_proto::{Batch, Change, Ino, PackId, Place, RecallKind, Record, Refusal, Reply, SessionId, Span};

use crate::EvictionReason;
use crate::locks::MAX_LOCKS;
use crate::output::{Notice, Notices};
use crate::rights::{MAX_PARTS, Proven};
use crate::state::State;

/// A record that a correct client would not have sent.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Overstep {
    #[error("it holds no right for what it did to inode {0}")]
    NoRight(Ino),
    #[error("inode number {0} is not one that it may use")]
    NotItsNumber(Ino),
    #[error("it sent an impossible transaction, or too many")]
    Transaction,
    #[error("it cut its rights or locks into too many pieces")]
    Fragments,
    #[error("it put a change in a handback")]
    WrongLane,
    #[error(transparent)]
    Tree(#[from] Breach),
}

impl State {
    pub(crate) fn on_batch(&mut self, id: SessionId, batch: &Batch, out: &mut Notices) {
        let Some(session) = self.sessions.active(id) else { return };
        let expected = session.saved.next();
        if batch.seq < expected {
            return probe::reached("dropped a repeated batch");
        }
        let records = if batch.seq == expected {
            batch.decode().map_err(|error| Refusal::Malformed(error.to_string()))
        } else {
            Err(Refusal::OutOfOrder { got: batch.seq, expected })
        };
        let records = match records {
            Ok(records) if self.txns.has_room_for(&records) => records,
            Ok(_) => {
                let refusal = Refusal::Limit("too many changes across shards are unfinished".into());
                return out.push(|| Notice::Reply(id, Reply::Refused(refusal)));
            }
            Err(refusal) => return out.push(|| Notice::Reply(id, Reply::Refused(refusal))),
        };

        let pack = PackId { shard: self.tree.shard(), session: id, batch: batch.seq };
        let (mut changes, mut last_dir) = (0, session.last_dir);
        let (savepoint, mut proven) = (self.savepoint(id), Proven::default());
        for (index, record) in records.iter().enumerate() {
            if let Err(overstep) = self.on_record(record, pack, &mut proven) {
                out.push(|| Notice::Reply(id, Reply::Refused(Refusal::Overstepped(overstep.to_string()))));
                let reason = EvictionReason::Overstepped(overstep.to_string());
                return self.roll_back(savepoint, &records[..index], |state| state.evict(id, reason, out));
            }
            let dir = changed_dir(record);
            (changes, last_dir) = (changes + u64::from(dir.is_some()), dir.unwrap_or(last_dir));
        }
        self.tree.commit();
        self.totals.records += records.len() as u64;
        self.totals.changes += changes;
        let session = self.sessions.get_mut(id).expect("no record ends a session");
        (session.saved, session.changes, session.last_dir) = (batch.seq, session.changes + changes, last_dir);
        probe::witness(|| Witness::Applied { batch: pack });
        out.push(|| Notice::Saved { session: id, through: batch.seq });
    }

    pub(crate) fn on_record(
        &mut self,
        record: &Record,
        pack: PackId,
        proven: &mut Proven,
    ) -> Result<(), Overstep> {
        let id = pack.session;
        if !matches!(record, Record::Create { .. } | Record::Update { .. } | Record::Change(_)) {
            *proven = Proven::default();
        }
        match *record {
            Record::Create { ref place, target, time, ref settings, ref edits, ref link } => {
                self.require_name(id, place, proven)?;
                if !self.sessions.get_mut(id).is_some_and(|session| session.ranges.spend(target.ino)) {
                    return Err(Overstep::NotItsNumber(target.ino));
                }
                self.tree.create(place, target, time, settings, edits, link, pack)?;
            }
            Record::Update { ino, ref settings, ref edits } => {
                self.require_whole(id, ino)?;
                self.tree.update(ino, settings, edits, pack)?;
            }
            Record::Change(ref change) => {
                self.authorise(id, change, Reach::Local, proven)?;
                self.note_local_change(change);
                self.perform(id, change, Reach::Local);
            }
            Record::Downgrade { ino } => self.enforce(id, ino, &Span::Whole, RecallKind::Downgrade),
            Record::Release { ino, ref span } => {
                self.release(id, ino, span);
                self.note_release(ino);
                self.check_fragments(id)?;
            }
            Record::Narrow { dir, ctime } => {
                if !self.writes_whole(id, dir) && !self.reads_whole(id, dir) {
                    return Err(Overstep::NoRight(dir));
                }
                self.tree.raise_ctime(dir, ctime);
                self.narrow(id, dir);
                self.void_recalls(id, dir);
            }
            Record::RecallAck { recall, is_complete } => self.on_answer(id, recall, is_complete),
            Record::Pin { ino, mode } => {
                let has_right = self.writes_whole(id, ino) || self.reads_whole(id, ino);
                if !has_right && !self.orphans.pins.covers(ino, id, mode) {
                    return Err(Overstep::NoRight(ino));
                }
                self.tree.custody_mut(ino).ok_or(Overstep::NoRight(ino))?.shown = true;
                self.orphans.pins.set(ino, id, mode);
            }
            Record::Unpin { ino } => self.orphans.pins.remove(ino, id),
            Record::Unlock { ino, owner, first, last } => {
                self.relock(id, ino, owner, (first, last), None);
                self.check_fragments(id)?;
            }
            Record::Prepare { txn, ref change } => self.prepare(id, txn, change.clone())?,
            Record::Commit { number, ref change, ref participants } => {
                self.commit(id, number, change, participants)?
            }
            Record::Doubt { txn } => self.doubt(id, txn),
            Record::Finish { txn, committed } => self.finish(txn, committed, Some(id)),
        }
        Ok(())
    }

    /// Checks this shard's part of `change` against the session's rights and against the tree.
    pub(crate) fn authorise(
        &self,
        id: SessionId,
        change: &Change,
        reach: Reach,
        proven: &mut Proven,
    ) -> Result<(), Overstep> {
        for effect in reach.effects(change) {
            match effect {
                Effect::Entry { place, .. } => self.require_name(id, place, proven)?,
                Effect::Relocated { dir, home, .. } if home == self.tree.shard() => {
                    self.check_peer(dir.origin())?
                }
                Effect::Relocated { dir, home, .. } => {
                    self.check_peer(home).and(self.require_whole(id, dir))?
                }
                _ => self.require_whole(id, effect.subject())?,
            }
        }
        Ok(self.tree.check(change, reach, |dir| self.txns.is_relocating(dir))?)
    }

    /// Applies this shard's part of a change that has just been authorised.
    pub(crate) fn perform(&mut self, id: SessionId, change: &Change, reach: Reach) {
        self.tree.apply(change, reach, id);
        for effect in reach.effects(change) {
            match effect {
                Effect::Unlinked { removed, .. } => self.note_removal(removed),
                Effect::Relocated { dir, .. } => self.forget_rights(dir),
                Effect::Entry { .. } | Effect::Linked { .. } | Effect::Renamed { .. } => {}
            }
        }
    }

    fn require_whole(&self, id: SessionId, ino: Ino) -> Result<(), Overstep> {
        if self.writes_whole(id, ino) { Ok(()) } else { Err(Overstep::NoRight(ino)) }
    }

    fn require_name(&self, id: SessionId, place: &Place, proven: &mut Proven) -> Result<(), Overstep> {
        if self.writes_name(id, place, proven) { Ok(()) } else { Err(Overstep::NoRight(place.dir)) }
    }

    fn check_fragments(&self, id: SessionId) -> Result<(), Overstep> {
        let is_over =
            self.sessions.get(id).is_some_and(|of| of.parts > 2 * MAX_PARTS || of.locks > 2 * MAX_LOCKS);
        if is_over { Err(Overstep::Fragments) } else { Ok(()) }
    }
}

/// The directory of a record that counts as a namespace change. A transaction counts where it is decided.
fn changed_dir(record: &Record) -> Option<Ino> {
    match record {
        Record::Create { place, .. } => Some(place.dir),
        Record::Change(change) | Record::Commit { change, .. } => match change {
            Change::Link { place, .. } | Change::Unlink { place, .. } | Change::Rename { to: place, .. } => {
                Some(place.dir)
            }
            Change::Relocate { .. } => None,
        },
        _ => None,
    }
}
