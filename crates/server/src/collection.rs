//! Joins a shard's replica to the collector of its packs.

use std::sync::mpsc;

use deputy_packs::{ShardSnapshot, Source};
use deputy_proto::{PackId, Reference, Retired, Stock};
use deputy_replica::Role;
use deputy_replica_host::Handle;
use deputy_shard::{Shard, Survey};

pub(crate) struct ReplicaSource(pub(crate) Handle<Shard>);

impl Source for ReplicaSource {
    fn is_leading(&mut self) -> bool {
        self.0.status().role == Role::Leader
    }

    fn snapshot(&mut self) -> Option<impl ShardSnapshot> {
        let (answer, answered) = mpsc::channel();
        self.0.with(move |replica| {
            if replica.is_leading() {
                drop(answer.send(Applied(replica.machine_mut().survey())));
            }
        });
        answered.recv().ok()
    }

    fn retire(&mut self, packs: &Retired) {
        let packs = packs.clone();
        self.0.with(move |replica| replica.machine_mut().retire(packs));
    }

    fn take_stock(&mut self, stock: Vec<Stock>) {
        self.0.with(move |replica| replica.machine_mut().take_stock(&stock));
    }
}

/// Only committed entries are applied, so this is never ahead of the truth.
struct Applied(Survey);

impl ShardSnapshot for Applied {
    fn may_yet_claim(&self, pack: PackId) -> bool {
        self.0.may_yet_claim(pack)
    }

    fn retired(&self) -> &Retired {
        self.0.retired()
    }

    fn is_whole(&self) -> bool {
        self.0.is_whole()
    }

    fn references(&self) -> impl Iterator<Item = Reference> {
        self.0.references()
    }
}
