//! Joins a shard's replica to the collector of its packs.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Weak, mpsc};
use std::thread::sleep;
use std::time::Duration;

use deputy_admin::Twin;
use deputy_collector::{Collector, ShardSnapshot, Source, Sweeper};
use deputy_proto::{CENSUS_SHARD, Moment, PackHolds, PackId, Principal, Reference, Retired, ShardId, Stock};
use deputy_replica::Role;
use deputy_replica_host::Handle;
use deputy_shard::{Shard, Survey};

use crate::replicas::Replicas;
use crate::shared::Shared;

/// How often to ask for a survey that waits for a commit, or for a reading of the marks.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A round that does not see its command applied within this leaves the packs that are held or shared to the next.
const FENCE_PATIENCE: Duration = Duration::from_secs(30);

/// One for each shard that this server has led. That of the census runs on every server, where it also looks for the roll of endorsements.
#[derive(Default)]
pub(crate) struct Collectors(BTreeMap<ShardId, Collector>);

impl Collectors {
    pub(crate) fn start_as_needed(&mut self, shared: &Arc<Shared>) {
        let shards = (0..).map(ShardId).zip(shared.shards.iter());
        for (shard, own) in shards.filter(|&(shard, it)| shard == CENSUS_SHARD || it.role() == Role::Leader) {
            self.0.entry(shard).or_insert_with(|| {
                let sweeper = Sweeper::new(shared.store.clone(), shard)
                    .with_board(shared.noticeboard.clone())
                    .with_damaged_packs(shared.damaged_packs[usize::from(shard.0)].clone());
                Collector::start(sweeper, ReplicaSource::new(own.clone(), shared))
                    .expect("a thread can be started")
            });
        }
    }
}

struct ReplicaSource {
    own: Handle<Shard>,
    /// The server's replica of each shard.
    all: Replicas,
    server: Weak<Shared>,
    /// When the last snapshot was taken, and its term.
    taken: Option<(deputy_proto::Instant, u64)>,
}

impl ReplicaSource {
    fn new(own: Handle<Shard>, server: &Arc<Shared>) -> ReplicaSource {
        ReplicaSource { own, all: server.shards.clone(), server: Arc::downgrade(server), taken: None }
    }

    /// `None` unless its replica leads.
    fn ask_leader<T: Send + 'static>(&self, ask: impl FnOnce(&mut Shard) -> T + Send + 'static) -> Option<T> {
        let (answer, answered) = mpsc::channel();
        self.own.with(move |replica| {
            if replica.is_leading() {
                drop(answer.send(ask(replica.machine_mut())));
            }
        });
        answered.recv().ok()
    }
}

impl Source for ReplicaSource {
    fn is_leading(&mut self) -> bool {
        self.own.status().role == Role::Leader
    }

    fn snapshot(&mut self) -> Option<impl ShardSnapshot> {
        loop {
            let ((answer, answered), marks) = (mpsc::channel(), self.server.upgrade()?.marks.clone());
            self.own.with(move |replica| {
                if replica.is_leading() {
                    let (term, survey) = (replica.applied().term, replica.machine_mut().checked_survey());
                    let kept = replica.machine().kept_through().map(|_| Retired::default());
                    drop(answer.send(survey.map(|survey| Applied {
                        term,
                        survey,
                        kept,
                        marked_shards: marks.marked_shards(),
                    })));
                }
            });
            if let Some(applied) = answered.recv().ok()? {
                self.taken = Some((deputy_replica_host::now(), applied.term));
                return Some(applied);
            }
            sleep(POLL_INTERVAL);
        }
    }

    /// Only a reading of the store that began after the snapshot shows that no other history had gone on by then.
    fn has_no_rival(&mut self) -> bool {
        let (Some((taken_at, term)), shard) = (self.taken, self.own.status().shard) else { return false };
        while let Some(server) = self.server.upgrade().filter(|it| !it.is_stopping()) {
            if let Some(mark) = server.marks.read_since(taken_at, shard) {
                return !mark.has_left_the_era_of(term) && server.twins.twin() != Some(Twin::Runs);
            }
            drop(server);
            sleep(POLL_INTERVAL);
        }
        false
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

    fn revoked(&mut self) -> BTreeSet<Principal> {
        self.ask_leader(|shard| shard.revoked().clone()).unwrap_or_default()
    }

    fn has_loans(&mut self) -> bool {
        self.ask_leader(|shard| shard.has_loans()).unwrap_or(false)
    }

    fn end_holds(&mut self, ended: PackHolds) -> Option<Arc<PackHolds>> {
        let (fence, deadline) = (RandomState::new().hash_one(()), std::time::Instant::now() + FENCE_PATIENCE);
        self.ask_leader(move |shard| shard.end_holds(ended, fence))?.then_some(())?;
        while std::time::Instant::now() < deadline {
            sleep(POLL_INTERVAL);
            if let Some(holds) = self.ask_leader(move |shard| shard.holds_behind(fence))? {
                return Some(holds);
            }
        }
        None
    }
}

/// Only committed entries are applied, so this is never ahead of the truth.
struct Applied {
    term: u64,
    survey: Survey,
    /// After an override: what passes for retired, so that every shared pack stays.
    kept: Option<Retired>,
    /// An override may have given up the entries that counted these.
    marked_shards: u16,
}

impl ShardSnapshot for Applied {
    fn term(&self) -> u64 {
        self.term
    }

    fn may_yet_claim(&self, pack: PackId) -> bool {
        self.survey.keeps_for_override(pack) || self.survey.may_yet_claim(pack)
    }

    fn retired(&self) -> &Retired {
        self.kept.as_ref().unwrap_or(self.survey.retired())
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

    fn holds(&self) -> Arc<PackHolds> {
        self.survey.holds().clone()
    }

    fn loan_horizon(&self) -> Option<Moment> {
        self.survey.loan_horizon()
    }
}
