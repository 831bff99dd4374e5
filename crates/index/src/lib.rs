//! The index of hashes: which bytes the cluster has, and where. One shard's leader keeps it, in memory alone.
//!
//! It touches no socket, file, thread or clock. Of the shard it knows only its leader's number, and that it can [retire](Output::Retire) packs.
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
mod messages;
mod repairs;
mod sightings;

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Checkup, Chunk, ChunkHash, ConnId, Health, Instant, PackId, Retired, Stock, Whereabouts};

use self::catalogue::Catalogue;
use self::inspections::Inspections;
pub use self::messages::{Event, IndexJob, Output};
use self::repairs::Repairs;
use self::sightings::Sightings;

/// Each holds a pack in the server's memory.
const MAX_JOBS: usize = 16;
/// A new leader that has not read all lists by then goes on with what it has. It may be unable to reach the store.
const MAX_READING: Duration = Duration::from_secs(10);

/// Call [`poll_output`](Index::poll_output) until it returns `None`, after `new` and after each event.
pub struct Index {
    sightings: Sightings,
    catalogue: Catalogue,
    inspections: Inspections,
    repairs: Repairs,
    /// The shared packs that jobs are under way for, each with the private one that is being copied to it.
    jobs: Vec<(PackId, Option<PackId>)>,
    /// No name is tried twice, by this leader or any other: a write that has failed may still land.
    next_name: PackId,
    reading: Option<Reading>,
    outputs: VecDeque<Output>,
}

/// Of what earlier leaders have shared.
struct Reading {
    until: Instant,
    has_names: bool,
}

impl Index {
    /// For the shard's `leader`th leader. A shared pack may be of little use for `grace` before it is withdrawn.
    pub fn new(now: Instant, leader: u64, first_number: u64, grace: Duration) -> Index {
        let reading = (leader > 1).then_some(Reading { until: now + MAX_READING, has_names: false });
        Index {
            sightings: Sightings::default(),
            catalogue: Catalogue::new(grace),
            inspections: Inspections::new(leader),
            repairs: Repairs::default(),
            jobs: Vec::new(),
            next_name: PackId::shared(leader as u32, first_number).signed(),
            outputs: reading.iter().map(|_| Output::ListSharedPacks).collect(),
            reading,
        }
    }

    pub fn handle(&mut self, now: Instant, event: Event<'_>) {
        match event {
            Event::Find { conn, asker, hashes } => self.find(now, (conn, asker), hashes),
            Event::Offer { pack, chunks } => self.offer(pack, chunks),
            Event::Suspect(pack) => self.repairs.suspect(pack),
            Event::Listed { pack, list } => self.on_listed(now, pack, list),
            Event::SharedPacks(packs) => self.on_shared_packs(now, packs),
            Event::Checked { pack, health } => self.on_checked(now, pack, health),
            Event::Inspected { number, health } => self.on_inspected(now, number, health),
            Event::Stock { stock, retired } => self.take_stock(now, stock, retired),
        }
        self.start_jobs(now);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Whether the job under way for `pack` is to write it.
    pub fn is_writing(&self, pack: PackId) -> bool {
        self.jobs.iter().any(|&(it, from)| it == pack && from.is_some())
    }

    /// The server is short of memory.
    pub fn on_full(&mut self) {
        self.sightings.forget_if_many();
    }

    fn on_shared_packs(&mut self, now: Instant, packs: Vec<PackId>) {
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

    fn find(&mut self, now: Instant, (conn, asker): (ConnId, PackId), hashes: &[ChunkHash]) {
        if self.is_reading(now) && !hashes.iter().all(|hash| self.catalogue.has(hash)) {
            let whereabouts = vec![Whereabouts::Unread; hashes.len()];
            return self.outputs.push_back(Output::Found { conn, asker, whereabouts });
        }
        let find = |hash| {
            self.catalogue.find(now, hash).unwrap_or_else(|| match self.sightings.ask(now, asker, hash) {
                Whereabouts::Unknown if self.repairs.need(hash) => Whereabouts::Wanted,
                answer => answer,
            })
        };
        let answers = hashes.iter().map(find).collect();
        let found = hashes.iter().filter_map(|hash| self.catalogue.locate(hash));
        self.inspections.answer((conn, asker), answers, found, &mut self.outputs);
    }

    fn offer(&mut self, pack: PackId, mut chunks: Vec<Chunk>) {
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

    fn start_jobs(&mut self, now: Instant) {
        self.inspections.start(&mut self.outputs);
        if let Some((pack, known)) = self.repairs.start_checkup() {
            let list = known.unwrap_or_else(|| self.catalogue.list(pack));
            let spares = list.iter().filter_map(|chunk| self.catalogue.locate(&chunk.hash));
            let spares = spares.filter(|&(other, _)| other != pack).collect();
            self.outputs.push_back(Output::Check(Checkup { pack, list, spares }));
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
            self.outputs.push_back(Output::Job(job));
        }
    }

    /// A job has ended, with the shared pack's list or in failure. It may have been an earlier leader's.
    fn on_listed(&mut self, now: Instant, pack: PackId, list: Option<Vec<Chunk>>) {
        let Some(at) = self.jobs.iter().position(|&(it, _)| it == pack) else { return };
        let (_, from) = self.jobs.swap_remove(at);
        from.into_iter().for_each(|from| self.sightings.withdraw(from));
        self.repairs.on_shared(list.as_deref().unwrap_or_default());
        self.catalogue.on_listed(now, pack, list);
    }

    fn on_checked(&mut self, now: Instant, pack: PackId, health: Health) {
        if matches!(health, Health::Damaged(_)) {
            self.catalogue.condemn(now, pack);
        }
        self.repairs.on_checked(pack, health, |chunk| self.catalogue.has(&chunk.hash));
    }

    fn on_inspected(&mut self, now: Instant, number: u64, health: Health) {
        if let (Some(pack), Health::Damaged(_)) =
            (self.inspections.end(number, &health, &mut self.outputs), health)
        {
            self.repairs.note_damaged(pack, self.catalogue.list(pack));
            self.catalogue.condemn(now, pack);
        }
    }

    fn take_stock(&mut self, now: Instant, stock: &[Stock], retired: &Retired) {
        for (pack, list) in self.catalogue.take_stock(now, stock, retired) {
            self.repairs.note_damaged(pack, list);
        }
        self.note_names();
        // A new leader may have heard of the damage before it heard of the pack.
        self.repairs.damaged().for_each(|pack| self.catalogue.condemn(now, pack));
        self.repairs.scrub(self.catalogue.take_due_scrubs(now));
        let due = self.catalogue.to_spare(now).map(|spared| Retired::all_before(self.next_name, spared));
        self.outputs.extend(due.map(Output::Retire));
    }
}
