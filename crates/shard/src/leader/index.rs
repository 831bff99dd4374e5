//! The index of hashes: which bytes the cluster has, and where. One shard's leader keeps it, in memory alone.
//!
//! What clients say goes into `sightings`, and is only a hint. When bytes are wanted a second time, a server copies
//! them to a shared pack and hashes them itself. Only then do they enter the `catalogue`, from which clients get
//! places to point at. So a lie costs a wait and an upload, and so does the loss of the whole index.

mod catalogue;
mod sightings;

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Chunk, ChunkHash, Instant, PackId, Retired, Stock, Whereabouts};

use self::catalogue::Catalogue;
use self::sightings::Sightings;
use crate::output::{IndexJob, Output};

/// Each holds a pack in the server's memory.
const MAX_JOBS: usize = 16;

pub(super) struct Index {
    sightings: Sightings,
    catalogue: Catalogue,
    /// The shared packs that jobs are under way for, each with the private one that is being copied to it.
    jobs: Vec<(PackId, Option<PackId>)>,
    /// No name is tried twice, by this leader or any other: a write that has failed may still land.
    next_name: PackId,
}

impl Index {
    /// For the shard's `leader`th leader.
    pub(super) fn new(leader: u64, grace: Duration) -> Index {
        Index {
            sightings: Sightings::default(),
            catalogue: Catalogue::new(grace),
            jobs: Vec::new(),
            next_name: PackId::shared(leader as u32, 0),
        }
    }

    pub(super) fn find(&mut self, now: Instant, asker: PackId, hashes: &[ChunkHash]) -> Vec<Whereabouts> {
        let find =
            |hash| self.catalogue.find(now, hash).unwrap_or_else(|| self.sightings.ask(now, asker, hash));
        hashes.iter().map(find).collect()
    }

    pub(super) fn offer(&mut self, pack: PackId, mut chunks: Vec<Chunk>) {
        chunks.retain(|chunk| !self.catalogue.has(&chunk.hash));
        self.sightings.offer(pack, chunks);
    }

    pub(super) fn start_jobs(&mut self, now: Instant, out: &mut VecDeque<Output>) {
        while self.jobs.len() < MAX_JOBS {
            let job = if let Some(pack) = self.catalogue.next_unread() {
                self.jobs.push((pack, None));
                IndexJob::ReadList(pack)
            } else if let Some((from, mut chunks)) = self.sightings.next_wanted() {
                chunks.retain(|chunk| !self.catalogue.has(&chunk.hash));
                if chunks.is_empty() || self.catalogue.is_full() {
                    self.sightings.withdraw(from);
                    continue;
                }
                let to = self.next_name;
                self.next_name.batch = to.batch.next();
                self.catalogue.expect(now, to);
                self.jobs.push((to, Some(from)));
                IndexJob::Copy { from, to, chunks }
            } else {
                return;
            };
            out.push_back(Output::Index(job));
        }
    }

    /// A job has ended, with the shared pack's list or in failure. It may have been an earlier leader's.
    pub(super) fn on_listed(&mut self, now: Instant, pack: PackId, list: Option<Vec<Chunk>>) {
        let Some(at) = self.jobs.iter().position(|&(it, _)| it == pack) else { return };
        let (_, from) = self.jobs.swap_remove(at);
        from.into_iter().for_each(|from| self.sightings.withdraw(from));
        self.catalogue.on_listed(now, pack, list);
    }

    /// Takes in what a collector has found in the store, and returns what to retire.
    pub(super) fn take_stock(&mut self, now: Instant, stock: &[Stock], retired: &Retired) -> Option<Retired> {
        self.catalogue.take_stock(now, stock, retired);
        self.catalogue.to_spare(now).map(|spared| Retired::all_before(self.next_name, spared))
    }
}
