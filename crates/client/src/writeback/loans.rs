//! Beginning and ending [loans](Loan), and recording the copies that are made under them.

use std::ops::Range;

use deputy_proto::{Answer, Extents, Ino, Moment, PackId, Record, ShardId};

use super::Writeback;
use crate::api::{CallId, SetAttr};
use crate::session::Loan;

impl Writeback<'_> {
    pub(crate) fn on_loan(&mut self, shard: ShardId, answer: &Answer) {
        if let Answer::Loan(id) = *answer {
            let loan = self.sessions[shard].loan.insert(Loan::new(id, self.rt.now()).into());
            self.rt.set_timer(loan.ends_at());
        }
    }

    pub(crate) fn on_holds(
        &mut self,
        (borrower, id, packs): &(ShardId, Moment, Vec<PackId>),
        answer: &Answer,
    ) {
        if let Some(loan) = self.sessions[*borrower].loan.as_mut().filter(|loan| loan.id == *id) {
            loan.on_answer(self.rt.now(), packs, answer);
            self.rt.set_timer(loan.ends_at());
        }
    }

    /// One that awaits holds stays, or a slow keeper could keep a clone from ever getting both.
    pub(crate) fn end_due_loans(&mut self) {
        for shard in self.sessions.greeted_shards() {
            let Some((through, due)) = self.sessions[shard].loan.as_ref().map(|it| (it.id, it.ends_at()))
            else {
                continue;
            };
            if due > self.rt.now() {
                self.rt.set_timer(due);
            } else if !self.sessions.queries().has_any_for_holds(shard) && !self.sessions.is_closing() {
                self.sessions[shard].loan = None;
                self.append(shard).push(Record::EndLoans { through });
            }
        }
    }

    /// Gives `range` of a file these `extents`, which lie within it, and holes between them. Their packs must be held.
    /// It is `then` given those attributes.
    pub(crate) fn borrow(
        &mut self,
        call: CallId,
        ino: Ino,
        range: Range<u64>,
        extents: Extents,
        then: Option<&SetAttr>,
    ) {
        let shard = self.cache[ino].home();
        self.rt.counters_mut().borrowed_bytes += extents.bytes();
        self.append(shard).open_batch().note_edits(extents.count());
        self.record_edit(call, ino, std::iter::once(0..0), |node, time| {
            node.borrow(range, extents, time);
            then.into_iter().for_each(|set| node.set_attr(set, time));
        });
    }
}
