//! Taking and giving up [custody](crate::handles::Custodies) of a file's locks.
//!
//! Custody is given up in two steps. The locks that are held are listed at once, so that another mount can be refused. The
//! end itself waits like an unlock, for all the work that may have been done under locks which have been dropped.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Record};

use super::Writeback;

impl Writeback<'_> {
    /// Takes custody without asking, if no other client can know of `ino` yet and the shard has no lock on it.
    pub(crate) fn claim_custody(&mut self, ino: Ino) {
        let shard = ino.origin();
        let is_new =
            self.cache.get(ino).is_some_and(|node| node.created_in() == self.stream(shard).open_seq());
        if is_new
            && self.handles.custodies().has_room()
            && !self.handles.custodies().contains(ino)
            && !self.handles.may_hold_locks(ino)
            && !self.handles.lock_line().has_unlock_on(ino)
            && self.handles.lock_line().askers(ino).next().is_none()
        {
            probe::reached("claimed custody of a new file's locks");
            let (claimed_in, work_count) =
                (self.append(shard).push(Record::BeginCustody { ino }), self.sessions.work_count());
            self.handles.custodies().begin(self.rt.now(), ino, work_count, claimed_in);
        }
    }

    /// The shard wants custody back. It may have given it in an answer that was lost, or is still on its way.
    pub(crate) fn on_custody_recalled(&mut self, ino: Ino) {
        if self.handles.custodies().contains(ino) || !self.handles.lock_line().has_unlock_on(ino) {
            probe::reached("gave up custody for another mount");
            self.give_up_custody(&[ino]);
        }
    }

    pub(crate) fn give_up_idle_custody(&mut self) {
        if !self.handles.lock_line().is_full() {
            let idle = self.handles.custodies().take_idle(self.rt.now());
            self.give_up_custody(&idle);
        }
    }

    pub(crate) fn give_up_custody(&mut self, files: &[Ino]) {
        for &ino in files {
            let (shard, mut after) = (ino.origin(), Vec::new());
            // They must get in line behind its end, or their answers would say that this client has custody.
            for ticket in Vec::from_iter(self.handles.lock_line().askers(ino)) {
                self.drop_ask((ino, ticket));
            }
            if let Some(custody) = self.handles.custodies().end(ino) {
                for ((), lock) in custody.table.iter() {
                    probe::reached("listed a lock that was taken under custody");
                    self.append(shard).hand_back(Record::Lock { ino, lock });
                }
                if !probe::planted(Bug::EndCustodyEarly) {
                    after = self.flush_work_since(custody.work_before);
                }
                self.ensure_sealed(shard, custody.claimed_in);
                after.push((shard, custody.claimed_in));
            }
            let records = vec![Record::EndCustody { ino }];
            self.push_unlock(ino, records, after, 0);
            self.forget_lockers_if_free(ino);
            self.rt.waiters_mut().wake_inode(ino);
        }
        self.send_due_unlocks();
        files.iter().for_each(|ino| self.flush_handback(ino.origin()));
    }
}
