//! Applying a session's handbacks: each exactly once, in order, and after the batches that it must follow.

use deputy_proto::{Handback, Ino, PackId, RecallId, Refusal, Reply, SessionId};

use crate::EvictionReason;
use crate::output::{Notice, Notices};
use crate::recalls::Subject;
use crate::rights::Proven;
use crate::state::State;
use crate::stream::Overstep;

impl State {
    pub(crate) fn on_handback(&mut self, id: SessionId, handback: &Handback, out: &mut Notices) {
        let Some(session) = self.sessions.active(id) else { return };
        let Handback { after, ref batch } = *handback;
        let (through, expected) = (batch.seq, session.handed_back.next());
        let records = match () {
            () if through < expected => Ok(Vec::new()),
            () if through > expected => Err(Refusal::OutOfOrder { got: through, expected }),
            () if after > session.saved => Err(Refusal::OutOfOrder { got: after, expected: session.saved }),
            () => batch.decode().map_err(|error| Refusal::Malformed(error.to_string())),
        };
        let records = match records {
            Ok(records) => records,
            Err(refusal) => return out.push(|| Notice::Reply(id, Reply::Refused(refusal))),
        };
        let pack = PackId { shard: self.tree.shard(), session: id, batch: after };
        self.totals.records += records.len() as u64;
        let verdict = records.iter().try_for_each(|record| match record.only_gives_back() {
            true => self.on_record(record, pack, &mut Proven::default()),
            false => Err(Overstep::WrongLane),
        });
        if let Err(overstep) = verdict {
            out.push(|| Notice::Reply(id, Reply::Refused(Refusal::Overstepped(overstep.to_string()))));
            return self.evict(id, EvictionReason::Overstepped(overstep.to_string()), out);
        }
        let session = self.sessions.get_mut(id).expect("no record ends a session");
        session.handed_back = session.handed_back.max(through);
        out.push(|| Notice::Reply(id, Reply::HandedBack { through }));
    }

    pub(crate) fn on_answer(&mut self, holder: SessionId, id: RecallId, is_complete: bool) {
        match self.recalls.close(holder, id) {
            Some(Subject::Right(recall)) => {
                if !is_complete {
                    self.arbiter.discount_mark(recall.ino, holder, id);
                }
                self.enforce(holder, recall.ino, &recall.span, recall.kind);
                self.arbiter.stir(recall.ino);
            }
            Some(Subject::Txn { number, participant }) => self.presume_abort(holder, number, participant),
            Some(Subject::Life) | None => {}
        }
    }

    /// Forgets the recalls of `dir` that `holder` has not answered. Whoever still needs one will send another.
    pub(crate) fn void_recalls(&mut self, holder: SessionId, dir: Ino) {
        let is_void = |subject: &Subject| matches!(subject, Subject::Right(recall) if recall.ino == dir);
        for id in Vec::from_iter(self.recalls.to(holder).filter(|(_, it)| is_void(it)).map(|(id, _)| id)) {
            self.recalls.close(holder, id);
        }
        self.arbiter.void_marks(dir, holder);
    }
}
