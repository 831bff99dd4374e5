//! The part of `fsck` that reads packs. Each is read once, by whichever server is free, however many shards need it.
//!
//! Only packs that seem to lack something go back to the shards that need them. No server keeps anything between two calls,
//! so an election or a crash costs one call.

use std::collections::{BTreeMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use deputy_proto::{PackId, ShardId};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::{Admin, AdminError, Call, DoubtfulPack, Harm, LeaderCall};

/// A large shard takes as long as it takes. A server that has died is noticed by its silence.
pub(crate) const EXAMINATION_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A server reads 32 at a time, and a crash wastes what it has read of these.
const PACKS_TO_READ_PER_CALL: usize = 256;
/// Each call walks a whole shard, so it has about as many as fit.
const DOUBTFUL_PACKS_PER_CALL: usize = 20_000;

/// How many packs have been read, of all that files need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub read: usize,
    pub all: usize,
}

#[derive(Debug, Default)]
pub(crate) struct NeededPacks {
    /// The end of the last bytes that any file needs.
    ends: BTreeMap<PackId, u32>,
    by_shard: Vec<(ShardId, Vec<PackId>)>,
}

impl NeededPacks {
    pub(crate) fn add(&mut self, shard: ShardId, packs: Vec<(PackId, u32)>) {
        for &(pack, end) in &packs {
            self.ends.entry(pack).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
        self.by_shard.push((shard, packs.into_iter().map(|(pack, _)| pack).collect()));
    }

    pub(crate) fn count(&self) -> usize {
        self.ends.len()
    }
}

impl Admin {
    pub(crate) fn scrub(
        &mut self,
        needed: &NeededPacks,
        reads_contents: bool,
        timeout: Duration,
        tell: &(dyn Fn(Progress) + Sync),
    ) -> Result<Vec<Harm>, AdminError> {
        let ends = Vec::from_iter(needed.ends.iter().map(|(&pack, &end)| (pack, end)));
        let reads =
            ends.chunks(PACKS_TO_READ_PER_CALL).map(|it| Call::Scrub { packs: it.to_vec(), reads_contents });
        let (mut doubtful, mut progress) = (BTreeMap::new(), Progress { read: 0, all: ends.len() });
        tell(progress);
        self.share_out(reads.collect(), timeout, |call, found: Vec<DoubtfulPack>| {
            doubtful.extend(found.into_iter().map(|it| (it.pack, it)));
            if let Call::Scrub { packs, .. } = call {
                progress.read += packs.len();
                tell(progress);
            }
        })?;

        let (mut searches, mut harms) = (VecDeque::new(), Vec::new());
        for (shard, packs) in &needed.by_shard {
            let its = Vec::from_iter(packs.iter().filter_map(|pack| doubtful.get(pack).copied()));
            let search = |packs: &[_]| {
                Call::Leader(*shard, LeaderCall::FindHarm { packs: packs.to_vec(), reads_contents })
            };
            searches.extend(its.chunks(DOUBTFUL_PACKS_PER_CALL).map(search));
        }
        self.share_out(searches, timeout, |_, harm| harms.push(harm))?;
        Ok(harms)
    }

    /// Makes each call once with success: to its shard's leader if it names one, and otherwise to any server that is free.
    /// A server that refuses for good, as one without the store does, gets no more.
    /// Gives up when no call has succeeded for `timeout`.
    pub(crate) fn share_out<T: DeserializeOwned>(
        &mut self,
        calls: VecDeque<Call>,
        timeout: Duration,
        on_answer: impl FnMut(Call, T) + Send,
    ) -> Result<(), AdminError> {
        let (calls, on_answer) = (Mutex::new(calls), Mutex::new(on_answer));
        let (mut deadline, mut refusals) = (None, BTreeMap::new());
        loop {
            let before = calls.lock().len();
            if before == 0 {
                return Ok(());
            }
            let statuses = self.cluster_status();
            let take_for = |server| {
                let is_fit = |call: &Call| match call {
                    Call::Leader(shard, _) => statuses.leader(*shard).is_some_and(|(it, _)| it == server),
                    _ => true,
                };
                let mut calls = calls.lock();
                let index = calls.iter().position(is_fit)?;
                calls.remove(index)
            };
            let is_up = |server| {
                statuses.servers.get(&server).is_some_and(Result::is_ok) && !refusals.contains_key(&server)
            };
            let outcomes = self.converse(EXAMINATION_TIMEOUT, is_up, |server, ask| {
                while let Some(call) = take_for(server) {
                    match ask(&call) {
                        Ok(answer) => on_answer.lock()(call, answer),
                        Err(error) => {
                            calls.lock().push_back(call);
                            return Some(error);
                        }
                    }
                }
                None
            });
            let errors = outcomes.into_iter().filter_map(|(server, error)| Some((server, error?)));
            let (mut passing, lasting): (Vec<_>, Vec<_>) =
                errors.partition(|(_, error)| error.is_transient());
            let has_news = calls.lock().len() < before || !lasting.is_empty();
            refusals.extend(lasting);
            if has_news {
                deadline = None;
                continue;
            }
            let is_hopeless = passing.is_empty() && !refusals.is_empty();
            if is_hopeless || Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + timeout) {
                let shard =
                    if let Some(Call::Leader(shard, _)) = calls.lock().front() { *shard } else { ShardId(0) };
                return Err(refusals
                    .pop_first()
                    .or(passing.pop())
                    .map_or(AdminError::NoLeader(shard), |it| it.1));
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }
}
