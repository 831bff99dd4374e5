//! Recording charges, and keeping the meters in step with the streams.

use deputy_proto::{Amount, Charge, Ino, Record, ShardId};

use super::Writeback;
use crate::cache::Meter;
use crate::runtime::Wait;

impl Writeback<'_> {
    pub(crate) fn meter(&mut self, top: Ino) -> &mut Meter {
        self.cache.meters().of(top, self.rt.now())
    }

    /// The `inodes` must be held for writing, from one shard. No meter counts this.
    pub(crate) fn charge(&mut self, inodes: Vec<Ino>, charge: Charge) {
        let Some(shard) = inodes.first().map(|&ino| self.cache[ino].home()) else { return };
        let seq = self.append(shard).open_seq();
        for &ino in &inodes {
            self.write_out(ino);
            self.cache.set_charge(ino, charge.clone(), seq);
        }
        self.append(shard).push(Record::Charge { charge, inodes });
    }

    /// The open batch of its shard has just changed `ino`, which counted for so much `before`.
    pub(crate) fn recount(&mut self, ino: Ino, before: Amount) {
        let node = &self.cache[ino];
        let (charge, attr, shard) = (node.charge().clone(), *node.attr(), node.home());
        self.count(&charge, shard, Amount::of(&attr) - before);
        if attr.nlink == 0 && self.handles.is_open(ino) {
            self.cache.meters().set_nameless(ino, Some((charge, Amount::taken_by(&attr))), self.rt.now());
        }
    }

    /// `dir` has just left its origin.
    pub(super) fn count_relocated(&mut self, dir: Ino) {
        let (charge, home) = (self.cache[dir].charge().clone(), self.cache[dir].home());
        if !charge.tops().is_empty() {
            self.count(&charge, dir.origin(), -Amount::FILE);
            self.count(&charge, home, Amount::FILE);
            self.charge(vec![dir], charge);
        }
    }

    /// `ino` has just got its first name.
    pub(crate) fn count_named(&mut self, ino: Ino) {
        if self.cache[ino].is_charged() {
            self.count_closed(ino);
            self.recount(ino, Amount::NOTHING);
            // Its directory may have left the shard before that heard of it.
            self.charge(vec![ino], self.cache[ino].charge().clone());
        }
    }

    /// The last descriptor of `ino` has been closed.
    pub(super) fn count_closed(&mut self, ino: Ino) {
        let charge = self.cache.meters().set_nameless(ino, None, self.rt.now());
        charge.tops().iter().for_each(|&top| self.rt.waiters_mut().wake(Wait::Meter(top)));
    }

    fn count(&mut self, charge: &Charge, shard: ShardId, net: Amount) {
        let (seq, saved) = (self.stream(shard).open_seq(), self.stream(shard).saved());
        for &top in charge.tops() {
            if net != Amount::NOTHING {
                self.meter(top).count((shard, seq), saved, net);
            }
            self.rt.waiters_mut().wake(Wait::Meter(top));
        }
        self.cache.meters().drop_idle(self.rt.now(), |shard| self.sessions[shard].stream().saved());
    }
}
