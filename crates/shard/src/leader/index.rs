//! The index of hashes: which bytes the cluster has, and where. One shard's leader keeps it, in memory alone.
//!
//! What clients say goes into `sightings`, and is only a hint. When bytes are wanted a second time, a server copies
//! them to a shared pack and hashes them itself. Only then do they enter the `catalogue`, from which clients get
//! places to point at. So a lie costs a wait and an upload.
//!
//! A new leader first reads the lists of the shared packs. Until then it calls no bytes new, and copies none.
//!
//! Damage to a shared pack would spread to every new file with those bytes. So `inspections` has them read before each answer,
//! and `repairs` has what is damaged mended.

mod catalogue;
mod inspections;
mod repairs;
mod sightings;

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Checkup, Chunk, ChunkHash, Health, Instant, PackId, Reply, Retired, Stock, Whereabouts};

use self::catalogue::Catalogue;
use self::inspections::Inspections;
use self::repairs::Repairs;
use self::sightings::Sightings;
use crate::output::{ConnId, IndexJob, Output};

/// Each holds a pack in the server's memory.
const MAX_JOBS: usize = 16;
/// A new leader that has not read all lists by then goes on with what it has. It may be unable to reach the store.
const MAX_READING: Duration = Duration::from_secs(10);

pub(super) struct Index {
    sightings: Sightings,
    catalogue: Catalogue,
    inspections: Inspections,
    repairs: Repairs,
    /// The shared packs that jobs are under way for, each with the private one that is being copied to it.
    jobs: Vec<(PackId, Option<PackId>)>,
    /// No name is tried twice, by this leader or any other: a write that has failed may still land.
    next_name: PackId,
    reading: Option<Reading>,
}

/// Of what earlier leaders have shared.
struct Reading {
    until: Instant,
    has_names: bool,
}

impl Index {
    /// For the shard's `leader`th leader.
    pub(super) fn new(now: Instant, leader: u64, grace: Duration, out: &mut VecDeque<Output>) -> Index {
        let reading = (leader > 1).then_some(Reading { until: now + MAX_READING, has_names: false });
        out.extend(reading.is_some().then_some(Output::ListSharedPacks));
        Index {
            sightings: Sightings::default(),
            catalogue: Catalogue::new(grace),
            inspections: Inspections::new(leader),
            repairs: Repairs::default(),
            jobs: Vec::new(),
            next_name: PackId::shared(leader as u32, 0),
            reading,
        }
    }

    pub(super) fn on_shared_packs(&mut self, now: Instant, packs: Vec<PackId>) {
        self.catalogue.add_unread(now, packs);
        self.note_names();
    }

    fn note_names(&mut self) {
        self.reading.iter_mut().for_each(|reading| reading.has_names = true);
    }

    fn is_reading(&mut self, now: Instant) -> bool {
        let has_lists = || !self.catalogue.has_unread() && self.jobs.is_empty();
        self.reading.take_if(|reading| reading.until <= now || reading.has_names && has_lists());
        self.reading.is_some()
    }

    pub(super) fn find(
        &mut self,
        now: Instant,
        (conn, asker): (ConnId, PackId),
        hashes: &[ChunkHash],
        out: &mut VecDeque<Output>,
    ) {
        if self.is_reading(now) && !hashes.iter().all(|hash| self.catalogue.has(hash)) {
            let reply = Reply::Found { pack: asker, whereabouts: vec![Whereabouts::Unread; hashes.len()] };
            return out.push_back(Output::Reply { conn, reply });
        }
        let find = |hash| {
            self.catalogue.find(now, hash).unwrap_or_else(|| match self.sightings.ask(now, asker, hash) {
                Whereabouts::Unknown if self.repairs.need(hash) => Whereabouts::Wanted,
                answer => answer,
            })
        };
        let answers = hashes.iter().map(find).collect();
        let found = hashes.iter().filter_map(|hash| self.catalogue.locate(hash));
        self.inspections.answer((conn, asker), answers, found, out);
    }

    pub(super) fn offer(&mut self, pack: PackId, mut chunks: Vec<Chunk>) {
        chunks.retain(|chunk| !self.catalogue.has(&chunk.hash));
        if pack.is_resident() {
            return self.sightings.disclaim(pack, &chunks);
        }
        let is_needed = chunks.iter().any(|chunk| self.repairs.need(&chunk.hash));
        self.sightings.offer(pack, chunks);
        if is_needed {
            self.sightings.want(pack);
        }
    }

    pub(super) fn on_full(&mut self) {
        self.sightings.forget_if_many();
    }

    pub(super) fn suspect(&mut self, pack: PackId) {
        self.repairs.suspect(pack);
    }

    pub(super) fn start_jobs(&mut self, now: Instant, out: &mut VecDeque<Output>) {
        self.inspections.start(out);
        if let Some((pack, known)) = self.repairs.start_checkup() {
            let list = known.unwrap_or_else(|| self.catalogue.list(pack));
            let spares = list.iter().filter_map(|chunk| self.catalogue.locate(&chunk.hash));
            let spares = spares.filter(|&(other, _)| other != pack).collect();
            out.push_back(Output::Check(Checkup { pack, list, spares }));
        }
        while self.jobs.len() < MAX_JOBS {
            let job = if let Some(pack) = self.catalogue.next_unread() {
                self.jobs.push((pack, None));
                IndexJob::ReadList(pack)
            } else if !self.is_reading(now)
                && let Some((from, mut chunks)) = self.sightings.next_wanted()
            {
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
        self.repairs.on_shared(list.as_deref().unwrap_or_default());
        self.catalogue.on_listed(now, pack, list);
    }

    pub(super) fn on_checked(&mut self, now: Instant, pack: PackId, health: Health) {
        if matches!(health, Health::Damaged(_)) {
            self.catalogue.condemn(now, pack);
        }
        self.repairs.on_checked(pack, health);
    }

    pub(super) fn on_inspected(
        &mut self,
        now: Instant,
        number: u64,
        health: Health,
        out: &mut VecDeque<Output>,
    ) {
        if let (Some(pack), Health::Damaged(_)) = (self.inspections.end(number, &health, out), health) {
            self.repairs.note_damaged(pack, self.catalogue.list(pack));
            self.catalogue.condemn(now, pack);
        }
    }

    /// Takes in what a collector has found in the store, and returns what to retire.
    pub(super) fn take_stock(&mut self, now: Instant, stock: &[Stock], retired: &Retired) -> Option<Retired> {
        for (pack, list) in self.catalogue.take_stock(now, stock, retired) {
            self.repairs.note_damaged(pack, list);
        }
        self.note_names();
        // A new leader may have heard of the damage before it heard of the pack.
        self.repairs.damaged().for_each(|pack| self.catalogue.condemn(now, pack));
        self.repairs.scrub(self.catalogue.take_due_scrubs(now));
        self.catalogue.to_spare(now).map(|spared| Retired::all_before(self.next_name, spared))
    }
}
