//! Rounds of collection on a real store, each followed by the compaction of what is mostly dead, or there more than once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_proto::{CENSUS_SHARD, PackId, Principal, ShardId};
use deputy_store::backend::endorsement_of;
use deputy_store::listing::{Listing, TempFile};
use deputy_store::tries::Failure;
use deputy_store::{Key, Stage, Store, StoreError};
use futures_util::{StreamExt, stream};
use rustc_hash::FxHashMap;

use crate::endorser::Endorser;
use crate::rewrite::{MAX_REWRITE_BYTES, rewrite};
use crate::ripeness::ripe;
use crate::round::{Reach, Round, Settled, Shelves, Source, delete_dead_packs};
use crate::{Census, DamagedPacks, Noticeboard, Tally, exchange};

const CONCURRENT_REWRITES: usize = 4;
/// No rewrite starts later in a round than this, so that deleting never falls far behind.
const REWRITING_TIME: Duration = Duration::from_secs(10);
/// A damaged pack may have been mended or restored by then.
const DAMAGE_BELIEVED_FOR: Duration = Duration::from_secs(600);

/// Censuses change with every job, and each write of one takes eight requests. So for each shared pack beyond the first few, they
/// are exchanged this much less often, up to a limit that is well within the grace of a shared pack.
const EXCHANGE_PAUSE_PER_PACK: Duration = Duration::from_millis(100);
const FEW_PACKS: usize = 32;
const MAX_EXCHANGE_PAUSE: Duration = Duration::from_secs(15);

pub struct Sweeper {
    store: Store,
    board: Arc<Noticeboard>,
    pub(crate) damaged_packs: Arc<DamagedPacks>,
    shard: ShardId,
    tally: Tally,
    /// The packs that were mostly dead last round, and since when they have been.
    sparse: FxHashMap<PackId, Instant>,
    /// Packs that were too damaged to compact, and when.
    damaged: FxHashMap<PackId, Instant>,
    /// What rewrites have left. No more start until it is deleted, or a store that deletes nothing would fill up with them.
    garbage: Vec<Key>,
    endorser: Endorser,
    exchanged: Exchanged,
    /// The revocations that the store is known to have a record of.
    recorded: BTreeSet<Principal>,
}

/// The censuses that have been read since this shard's own was last written. One of any age is safe.
#[derive(Default)]
struct Exchanged {
    censuses: FxHashMap<ShardId, Option<Census>>,
    /// Until then rounds make do with those, and write none.
    until: Option<Instant>,
    has_listed: bool,
}

impl Sweeper {
    pub fn new(store: Store, shard: ShardId) -> Sweeper {
        let (tally, sparse, damaged, garbage, damaged_packs, endorser, exchanged, recorded) =
            Default::default();
        let board = Arc::new(Noticeboard::new(|_, _, _| ()));
        Sweeper {
            store,
            board,
            damaged_packs,
            shard,
            tally,
            sparse,
            damaged,
            garbage,
            endorser,
            exchanged,
            recorded,
        }
    }

    /// In place of one that no other collector sees.
    #[must_use]
    pub fn with_board(self, board: Arc<Noticeboard>) -> Sweeper {
        Sweeper { board, ..self }
    }

    #[must_use]
    pub fn with_damaged_packs(self, damaged_packs: Arc<DamagedPacks>) -> Sweeper {
        Sweeper { damaged_packs, ..self }
    }

    /// Blocks while it reads some of those. `source` must be that of the rounds.
    pub fn review_damage(&mut self, source: &mut impl Source) -> Result<(), StoreError> {
        self.damaged_packs.review(&self.store, self.shard, (source, &mut self.tally))
    }

    /// Blocks if the first shard has a revocation that may not be recorded yet.
    pub(crate) fn record_revocations(&mut self, source: &mut impl Source) -> Result<(), StoreError> {
        let revoked = if self.shard == CENSUS_SHARD { source.revoked() } else { BTreeSet::new() };
        if !revoked.is_subset(&self.recorded) {
            self.recorded = exchange::record_revocations(&self.store, revoked)?;
        }
        Ok(())
    }

    /// Blocks while it endorses some of the old shared packs that the last round has listed. Returns whether more are left.
    pub fn endorse(&mut self) -> Result<bool, StoreError> {
        self.endorser.go_on(&self.store)
    }

    /// For a server that does not lead the shard. It may block.
    pub(crate) fn stand_by(&mut self) {
        self.damaged_packs.forget();
        self.recorded.clear();
        self.endorser = Endorser::default();
        self.exchanged = Exchanged::default();
        if self.shard == CENSUS_SHARD && self.store.endorsement_stage() == Stage::Renewing {
            self.store.look_for_roll();
        }
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.shard
    }

    /// Blocks for one round, which looks at every pack.
    pub fn sweep(&mut self, source: &mut impl Source) -> Result<Round, StoreError> {
        self.sweep_within(Reach::All, source)
    }

    /// Every round must have the same `source`, unless its snapshots are all whole.
    pub fn sweep_within(&mut self, reach: Reach, source: &mut impl Source) -> Result<Round, StoreError> {
        let (mut round, shard) = (Round::default(), self.shard);
        self.tally.revisit(self.sparse.keys().copied());
        if self.exchanged.until.is_none_or(|until| until <= Instant::now()) {
            (self.exchanged.censuses, self.exchanged.until) = Default::default();
        }
        let mut shelves = StoreAndBoard {
            store: &self.store,
            board: &self.board,
            endorser: &mut self.endorser,
            exchanged: &mut self.exchanged,
        };
        let settled = delete_dead_packs(shard, &mut shelves, (source, &mut self.tally), reach, &mut round)?;
        let shrinking = self.tally.take_shrinking();
        if let Some(mut settled) = settled {
            self.damaged.retain(|_, found_at| found_at.elapsed() < DAMAGE_BELIEVED_FOR);
            settled.retain(|id, pack| is_worth_rewriting(pack) && !self.damaged.contains_key(id));
            let ripe = ripe(Instant::now(), &settled, &mut self.sparse, (&shrinking, &self.tally));
            if settled.is_empty() || ripe.is_empty() && self.garbage.is_empty() || source.has_no_rival() {
                self.compact(ripe, &mut round)?;
            }
            round.deferred += settled.len() as u64 - round.compacted;
        }
        Ok(round)
    }

    fn compact(&mut self, ripe: Vec<(&PackId, &Settled)>, round: &mut Round) -> Result<(), StoreError> {
        self.delete_garbage()?;
        let (objects, started) = (&self.store.objects, Instant::now());
        // Each frees its room at once, for a store that is nearly full.
        let rewrite = async |(&id, pack): (&PackId, &Settled)| {
            let mut garbage = Vec::new();
            let result = rewrite(objects, id, &pack.live, &mut garbage).await;
            let is_deleted = objects.delete_keys(&garbage).await.is_ok();
            (id, result, if is_deleted { Vec::new() } else { garbage })
        };
        let in_time = ripe.into_iter().take_while(|_| started.elapsed() < REWRITING_TIME);
        let rewrites = stream::iter(in_time).map(rewrite).buffer_unordered(CONCURRENT_REWRITES);
        let mut outcome = Ok(());
        for (id, result, garbage) in self.store.runtime().block_on(rewrites.collect::<Vec<_>>()) {
            self.garbage.extend(garbage);
            match result {
                Ok(Some(freed_bytes)) => {
                    self.tally.forget_size(id);
                    round.compacted += 1;
                    round.freed_bytes += freed_bytes;
                }
                Ok(None) | Err(Failure::NotFound) => self.tally.forget_size(id),
                Err(Failure::Store(error)) => outcome = Err(error),
                Err(Failure::Damaged(damage)) => {
                    tracing::error!(object = %objects.path(id), %damage, "a pack is damaged");
                    self.damaged.insert(id, Instant::now());
                    self.damaged_packs.suspect(id);
                }
            }
        }
        outcome
    }

    fn delete_garbage(&mut self) -> Result<(), StoreError> {
        self.store.runtime().block_on(self.store.objects.delete_keys(&self.garbage))?;
        self.garbage.clear();
        Ok(())
    }
}

fn is_worth_rewriting(Settled { stored, live }: &Settled) -> bool {
    let fits = stored.bytes / u64::from(stored.tries.max(1)) <= MAX_REWRITE_BYTES;
    fits && (stored.tries > 1 || live.is_little_of(stored.bytes))
}

struct StoreAndBoard<'a> {
    store: &'a Store,
    board: &'a Noticeboard,
    endorser: &'a mut Endorser,
    exchanged: &'a mut Exchanged,
}

impl Shelves for StoreAndBoard<'_> {
    type Error = StoreError;

    fn list(&mut self, dir: ShardId) -> Result<Listing, StoreError> {
        if dir == PackId::SHARED {
            exchange::list_shared(self.store, !self.exchanged.has_listed)
                .inspect(|_| self.exchanged.has_listed = true)
                .inspect(|it| self.endorser.on_listed(it.objects.iter().map(|it| it.0.pack)))
        } else {
            self.store.runtime().block_on(self.store.objects.list(dir))
        }
    }

    fn delete(&mut self, dir: ShardId, keys: Vec<Key>, temp_files: Vec<TempFile>) -> Result<(), StoreError> {
        let names = temp_files.into_iter().map(|it| it.name).chain(keys.iter().map(|it| it.name()));
        self.store.runtime().block_on(self.store.objects.delete(dir, names.collect()))?;
        let mut endorsements =
            keys.iter().filter(|it| it.is_first()).filter_map(|it| endorsement_of(it.pack));
        endorsements.try_for_each(|name| exchange::post(self.store, name, None::<&()>))
    }

    fn census(&mut self, shard: ShardId) -> Result<Option<Census>, StoreError> {
        if let Some(known) = self.exchanged.censuses.get(&shard) {
            return Ok(known.clone());
        }
        let census = self
            .board
            .census(shard)
            .map_or_else(|| exchange::census(self.store, shard), |it| Ok(Some(it)))?;
        Ok(self.exchanged.censuses.entry(shard).or_insert(census).clone())
    }

    fn replace_census(&mut self, shard: ShardId, new: Option<&Census>) -> Result<(), StoreError> {
        if self.exchanged.until.is_some() {
            return Ok(());
        }
        let packs = new.map_or(0, |it| it.packs().count()).saturating_sub(FEW_PACKS);
        self.exchanged.until =
            Some(Instant::now() + MAX_EXCHANGE_PAUSE.min(EXCHANGE_PAUSE_PER_PACK * packs as u32));
        match (exchange::replace_census(self.store, shard, new), new) {
            (Err(error), Some(new)) => {
                tracing::warn!(%shard, %error, "cannot write a census, so it goes to the other servers instead");
                self.board.post(shard, new);
                Ok(())
            }
            (result, _) => result.inspect(|()| self.board.take_down(shard)),
        }
    }
}
