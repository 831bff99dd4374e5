//! Joins a shard's replica to the collector of its packs.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::Duration;

use deputy_packs::{Collector, ShardSnapshot, Source, Sweeper};
use deputy_proto::{PackId, Reference, Retired, ShardId, Stock};
use deputy_replica::Role;
use deputy_replica_host::Handle;
use deputy_shard::{Shard, Survey};

use crate::marks::Marks;
use crate::replicas::Replicas;
use crate::shared::Shared;

/// How often to ask for a survey that waits for a commit.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// One for each shard that this server has led.
#[derive(Default)]
pub(crate) struct Collectors(BTreeMap<ShardId, Collector>);

impl Collectors {
    pub(crate) fn start_for_leaders(&mut self, shared: &Shared) {
        for (shard, own) in
            (0..).map(ShardId).zip(shared.shards.iter()).filter(|(_, it)| it.role() == Role::Leader)
        {
            self.0.entry(shard).or_insert_with(|| {
                let source = ReplicaSource {
                    own: own.clone(),
                    all: shared.shards.clone(),
                    marks: shared.marks.clone(),
                };
                let sweeper =
                    Sweeper::new(shared.store.clone(), shard).with_board(shared.noticeboard.clone());
                Collector::start(sweeper, source).expect("a thread can be started")
            });
        }
    }
}

struct ReplicaSource {
    own: Handle<Shard>,
    /// The server's replica of each shard.
    all: Replicas,
    marks: Arc<Marks>,
}

impl Source for ReplicaSource {
    fn is_leading(&mut self) -> bool {
        self.own.status().role == Role::Leader
    }

    fn snapshot(&mut self) -> Option<impl ShardSnapshot> {
        loop {
            let ((answer, answered), marks) = (mpsc::channel(), self.marks.clone());
            self.own.with(move |replica| {
                if replica.is_leading() {
                    let (term, survey) = (replica.applied().term, replica.machine_mut().checked_survey());
                    drop(answer.send(survey.map(|survey| Applied {
                        term,
                        survey,
                        marked_shards: marks.marked_shards(),
                    })));
                }
            });
            if let Some(applied) = answered.recv().ok()? {
                return Some(applied);
            }
            sleep(POLL_INTERVAL);
        }
    }

    fn era_of(&mut self, shard: ShardId) -> u64 {
        let status = self.all.get(usize::from(shard.0)).map(Handle::status).unwrap_or_default();
        // One that has yet to hear from the store can't tell.
        if status.mark.is_some() { status.era() } else { u64::MAX }
    }

    fn retire(&mut self, packs: &Retired) {
        let packs = packs.clone();
        self.own.with(move |replica| replica.machine_mut().retire(packs));
    }

    fn take_stock(&mut self, stock: Vec<Stock>) {
        self.own.with(move |replica| replica.machine_mut().take_stock(&stock));
    }
}

/// Only committed entries are applied, so this is never ahead of the truth.
struct Applied {
    term: u64,
    survey: Survey,
    /// An override may have given up the entries that counted these.
    marked_shards: u16,
}

impl ShardSnapshot for Applied {
    fn term(&self) -> u64 {
        self.term
    }

    fn may_yet_claim(&self, pack: PackId) -> bool {
        self.survey.may_yet_claim(pack)
    }

    fn retired(&self) -> &Retired {
        self.survey.retired()
    }

    fn shards(&self) -> u16 {
        self.survey.counted_shards().max(self.marked_shards)
    }

    fn is_whole(&self) -> bool {
        self.survey.is_whole()
    }

    fn references(&self) -> impl Iterator<Item = Reference> {
        self.survey.references()
    }
}
