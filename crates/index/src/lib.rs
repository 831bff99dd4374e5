//! The index of hashes: which bytes the cluster has, and where. The server that leads the first shard keeps the [`Index`], in memory alone.
//! The leader of each other shard keeps an [`IndexCopy`], which spares the index most of the hashes that its clients ask about.
//!
//! It touches no socket, file, thread or clock. Of the shard it knows only its leader's number, and that it can [retire](Output::Retire) packs.
//!
//! What clients say goes into `sightings`, and is only a hint. When bytes are wanted a second time, a server copies
//! them to a shared pack and hashes them itself. Only then do they enter the `catalogue`, from which clients get
//! places to point at. So a lie costs a wait and an upload.
//!
//! A new leader has the lists of the shared packs from its time as a [`Standby`]. While it reads those that it lacks, it calls no
//! bytes new, and copies none.
//!
//! The first batch to ask for a chunk uploads it, and others wait for as long as `uploaders` says.
//!
//! Damage to a shared pack would spread to every new file with those bytes. So `roll_calls` has it listed before each answer,
//! `soundness` has it read through unless that was lately done, and `repairs` has it mended.
//!
//! A busy index leaves the copying and reading to other servers, as `errands`. It answers a burst of questions over several ticks, from its `backlog`.

mod approvals;
mod backlog;
mod catalogue;
mod chunk_table;
mod config;
mod copy;
mod counts;
mod deferrals;
mod errands;
mod kept_reads;
mod messages;
mod places;
mod repairs;
mod roll_calls;
mod route;
mod sightings;
mod soundness;
mod standby;
mod told_reads;
mod uploaders;

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Approval, Checkup, Chunk, ChunkHash, Health, IndexNote, Instant, MAX_CHUNKS, PackId, PackSet, PackStamp,
    Retired, Stock, Whereabouts,
};

use self::backlog::Backlog;
use self::catalogue::{Catalogue, Standing};
pub use self::config::{Config, Times};
pub use self::copy::{CopyOutput, IndexCopy};
pub use self::counts::{Counts, Work};
use self::deferrals::Deferrals;
use self::errands::{Errand, Errands};
pub use self::messages::{ApprovalRequest, Event, IndexJob, Origin, Output};
use self::repairs::Repairs;
use self::roll_calls::{Ended, LEADER_SHIFT, Question, RollCalls};
use self::sightings::Sightings;
pub use self::standby::{Lists, Standby};
use self::told_reads::ToldReads;
use self::uploaders::Uploaders;

/// Most are a new leader's reads of lists, which all uploads wait for.
const MAX_JOBS: usize = 128;
/// Each holds a pack in some server's memory.
const MAX_COPIES: usize = 16;
/// While a copy is under way, the next begins this much later, and takes all offers that fit. That makes for fewer packs.
const COPY_INTERVAL: Duration = Duration::from_millis(100);
/// Each pack lengthens roll calls and censuses. So for a crowd, copies begin this far apart for each pack that there is, up to a limit.
const GATHERING_PER_PACK: Duration = Duration::from_millis(1);
const MAX_GATHERING: Duration = Duration::from_millis(500);
const MAX_COPY_BYTES: u64 = 8 << 20;
const MAX_COPY_SOURCES: usize = 32;
/// A listing shows one lane, so a few packs keep to the first. There is another for each so many.
const PACKS_PER_LANE: usize = 32;
/// All numbers of a leader's packs have as many digits, so a prefix of a name selects a group.
const FIRST_NUMBER: u64 = 1_000_000_000;
/// A new leader that has not read all lists by then goes on with what it has. It may be unable to reach the store.
const MAX_READING: Duration = Duration::from_secs(10);
/// It waits only so long for the last few, which are up to this share of all. At worst their bytes are uploaded once more.
const STRAGGLER_WAIT: Duration = Duration::from_secs(1);
const STRAGGLER_SHARE: usize = 16;

/// Call [`poll_output`](Index::poll_output) until it returns `None`, after `new` and after each event.
pub struct Index {
    sightings: Sightings,
    uploaders: Uploaders,
    catalogue: Catalogue,
    roll_calls: RollCalls,
    deferrals: Deferrals,
    backlog: Backlog,
    repairs: Repairs,
    jobs: Vec<Job>,
    errands: Errands,
    copied_at: Instant,
    /// By the real clock.
    started_at: Instant,
    /// No name is tried twice, by this leader or any other: a write that has failed may still land.
    next_name: PackId,
    /// Since when it has been reading the lists of what earlier leaders have shared.
    reading_since: Option<Instant>,
    told_reads: ToldReads,
    counts: Counts,
    outputs: VecDeque<Output>,
}

/// One that is under way.
struct Job {
    pack: PackId,
    /// What is being copied to it.
    from: Vec<(PackId, Vec<Chunk>)>,
    /// By the real clock.
    began: Instant,
}

impl Index {
    /// For the shard's `leader`th leader. It numbers its packs from `base` on, which must differ widely between two histories
    /// that both have such a leader. The store must have confirmed each pack that is among the `lists`.
    pub fn new(
        Times { serving: now, real }: Times,
        leader: u64,
        base: u64,
        config: Config,
        lists: Lists,
    ) -> Index {
        let first_number =
            FIRST_NUMBER + (base / u64::from(PackId::LANES)).next_multiple_of(PackId::GROUP_NUMBERS);
        let mut index = Index {
            sightings: Sightings::new(real.0),
            uploaders: Uploaders::new(config.patience),
            catalogue: Catalogue::new(config),
            roll_calls: RollCalls::new(leader),
            deferrals: Deferrals::default(),
            backlog: Backlog::default(),
            repairs: Repairs::default(),
            jobs: Vec::new(),
            errands: Errands::default(),
            copied_at: now,
            started_at: real,
            next_name: PackId::in_lane(leader as u32, first_number, 0),
            outputs: VecDeque::new(),
            reading_since: Some(now),
            told_reads: ToldReads::default(),
            counts: Counts::default(),
        };
        index.catalogue.real_time = real;
        index.catalogue.add_all(now, lists);
        index.start_jobs(now);
        index
    }

    pub fn handle(&mut self, Times { serving: now, real }: Times, event: Event<'_>) {
        self.catalogue.real_time = real;
        while let Some(errand) = self.errands.overdue(real) {
            self.redo(now, errand);
        }
        match event {
            Event::Find { origin, asker, hashes } => self.find(now, (origin, asker), hashes),
            Event::AskApproval(request) => self.ask_approval(request),
            Event::Awaited(client) => self.roll_calls.hurry(client),
            Event::Used(packs) => {
                packs.iter().for_each(|(pack, chunks)| self.catalogue.on_used(now, *pack, chunks))
            }
            Event::Offer { pack, chunks } => {
                self.counts.offered += chunks.len() as u64;
                self.uploaders.on_offered(now, pack.whole());
                self.offer(pack, chunks)
            }
            Event::Suspect(pack) => self.repairs.suspect(pack),
            Event::StillUploading { batch, bytes } => self.uploaders.on_heard(now, batch, bytes),
            Event::Listed { pack, list, stamp } => self.on_listed(now, pack, list, stamp, None),
            Event::Checked { pack, health } => self.on_checked(now, pack, health),
            Event::Called { number, stamps } => self.on_called(now, number, stamps),
            Event::Copied { number, pack } => match (self.errands.end(real, number, pack.is_some()), pack) {
                (Some(errand), Some((list, stamp))) if errand.is_copy => {
                    self.on_listed(now, errand.pack, Some(list), Some(stamp), Some(number))
                }
                (errand, _) => errand.into_iter().for_each(|errand| self.redo(now, errand)),
            },
            Event::Read { number, is_sound } => match self.errands.end(real, number, is_sound) {
                Some(errand) if is_sound && !errand.is_copy => {
                    self.on_checked(now, errand.pack, Health::Sound)
                }
                errand => errand.into_iter().for_each(|errand| self.redo(now, errand)),
            },
            Event::Timed { number } => self.uploaders.on_tested(now, number),
            Event::Inherited { leader, reads } if leader == self.next_name.session.0.into() => {
                self.catalogue.inherit(self.started_at, reads)
            }
            Event::Inherited { .. } => {}
            Event::AskReads { shard, number, takes_detour } => {
                let oldest = self.told_reads.on_asked(real, shard, number >> LEADER_SHIFT);
                let note = IndexNote::Reads { number, reads: self.catalogue.reads(oldest) };
                self.outputs.push_back(Output::Note { to: shard, note, takes_detour });
            }
            Event::Full => self.sightings.forget_if_many(),
            Event::Tick => {
                self.uploaders.forget_the_silent(now);
                self.catalogue.withdraw_some_idle(now);
                self.backlog.on_tick();
                self.answer_deferred(now, None);
            }
            Event::Stock { stock, retired } => self.take_stock(now, stock, retired),
        }
        self.start_jobs(now);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Whether the job under way for `pack` is to write it.
    pub fn is_writing(&self, pack: PackId) -> bool {
        self.jobs.iter().any(|job| job.pack == pack && !job.from.is_empty())
    }

    /// For a leader that steps down.
    pub fn into_lists(self) -> Lists {
        self.catalogue.into_lists()
    }

    pub fn counts(&self) -> Counts {
        let backlog = self.sightings.wanted_count() + self.catalogue.queued_rereads();
        Counts { shared_packs: self.catalogue.pack_count() as u64, backlog: backlog as u64, ..self.counts }
    }

    fn is_reading(&mut self, now: Instant) -> bool {
        self.reading_since.take_if(|since| {
            let left = self.catalogue.unread_count() + self.jobs.len();
            let are_few = STRAGGLER_SHARE * left <= self.catalogue.pack_count();
            left == 0 || now.since(*since) >= if are_few { STRAGGLER_WAIT } else { MAX_READING }
        });
        self.reading_since.is_some()
    }

    fn find(&mut self, now: Instant, (origin, asker): (Origin, PackId), hashes: &[ChunkHash]) {
        if let Origin::Copy { shard, number, .. } = origin {
            self.errands.on_asked(self.catalogue.real_time, shard, number >> LEADER_SHIFT);
        }
        if self.roll_calls.has_twin(origin) {
            return;
        }
        self.counts.questions += 1;
        self.counts.hashes += hashes.len() as u64;
        let question =
            Question { number: self.roll_calls.next_number(), origin, asker, hashes: hashes.into() };
        let is_reading = self.is_reading(now);
        let known = self.catalogue.packs_of(hashes.iter());
        let unknown = hashes.iter().zip(&known).filter(|it| it.1.is_none()).map(|it| it.0);
        self.sightings.preload(unknown.clone());
        let may_come = unknown.filter(|hash| self.sightings.may_come(asker, hash) || is_reading).count() > 0;
        let mut packs =
            Vec::from_iter(known.iter().flatten().copied().chain(may_come.then_some(self.next_name)));
        if let Origin::Copy { awaited, .. } = origin {
            packs.extend(awaited);
        }
        packs.dedup();
        if packs.is_empty() {
            self.answer(now, question);
        } else if self.roll_calls.is_full(self.backlog.weight()) {
            self.put_off(question);
        } else {
            self.roll_calls.hold(question, packs);
        }
    }

    fn ask_approval(&mut self, request: ApprovalRequest) {
        self.errands.on_asked(self.catalogue.real_time, request.shard, request.number >> LEADER_SHIFT);
        self.counts.questions += 1;
        if let Some(request) = self.roll_calls.hold_request(request) {
            self.put_off_request(&request);
        }
    }

    fn put_off_request(&mut self, request: &ApprovalRequest) {
        self.answer_request(request, Approval { unread: request.packs.clone(), ..Approval::default() });
    }

    /// They all came before the roll call with this `number`, which has just ended. Each pack is judged once, however many ask.
    fn answer_requests(&mut self, now: Instant, number: u64, requests: &[ApprovalRequest]) {
        let (mut packs, mut all, is_reading) =
            (PackSet::default(), Approval::default(), self.is_reading(now));
        requests.iter().for_each(|request| packs.add_all(&request.packs));
        for pack in packs.iter() {
            match self.catalogue.standing(number - 1, pack) {
                Standing::Approved => all.approved.insert(pack),
                Standing::Unlisted if is_reading => all.unread.insert(pack),
                Standing::Gone => all.gone.insert(pack),
                Standing::Doubtful | Standing::Unlisted => {}
            }
        }
        for request in requests {
            let [approved, unread, gone] =
                [&all.approved, &all.unread, &all.gone].map(|set| set.intersection(&request.packs));
            self.answer_request(request, Approval { approved, unread, gone });
        }
    }

    fn answer_request(&mut self, request: &ApprovalRequest, approval: Approval) {
        self.counts.put_off += u64::from(!approval.unread.is_empty());
        let note = IndexNote::Approval { number: request.number, approval };
        self.outputs.push_back(Output::Note { to: request.shard, note, takes_detour: request.takes_detour });
    }

    fn put_off(&mut self, Question { origin, asker, hashes, .. }: Question) {
        self.counts.put_off += 1;
        self.outputs.push_back(Output::Found {
            origin,
            asker,
            whereabouts: vec![Whereabouts::Unread; hashes.len()],
            positions: Vec::new(),
        });
    }

    fn answer(&mut self, now: Instant, Question { number, origin, asker, hashes }: Question) {
        let (mut has_claimed, mut positions, is_reading) = (false, Vec::new(), self.is_reading(now));
        self.catalogue.preload(&hashes);
        self.sightings.preload(hashes.iter());
        let find = |hash| {
            self.catalogue.find(now, number, hash, &mut positions).unwrap_or_else(|| {
                if is_reading {
                    return Whereabouts::Coming;
                }
                let is_uploading = |batch| self.uploaders.is_worth_waiting_for(now, batch);
                let (answer, is_claim) = self.sightings.ask(asker, hash, is_uploading);
                has_claimed |= is_claim;
                if answer == Whereabouts::Unknown && self.repairs.need(hash) {
                    Whereabouts::Wanted
                } else {
                    answer
                }
            })
        };
        let whereabouts = Vec::from_iter(hashes.iter().map(find));
        self.counts.told_to_wait += u64::from(whereabouts.contains(&Whereabouts::Coming));
        if has_claimed {
            self.uploaders.on_claimed(now, asker);
        }
        self.outputs.push_back(Output::Found { origin, asker, whereabouts, positions });
    }

    fn on_called(&mut self, now: Instant, number: u64, stamps: Option<Vec<Option<PackStamp>>>) {
        let Some(Ended { packs, time, questions, requests }) = self.roll_calls.end(now, number) else {
            return;
        };
        self.counts.roll_calls.add(time, stamps.as_ref().map(|_| 0));
        let Some(stamps) = stamps else {
            requests.iter().for_each(|it| self.put_off_request(it));
            return questions.into_iter().for_each(|it| self.put_off(it));
        };
        for (pack, stamp) in packs.into_iter().zip(stamps) {
            self.backlog.unread.remove(&pack);
            match stamp.or(probe::planted(Bug::IgnoreRollCall).then_some(PackStamp(0))) {
                Some(stamp) => {
                    self.backlog.unread.extend(self.catalogue.on_present(pack, number, stamp).then_some(pack))
                }
                None if self.catalogue.should_be_in(pack, number) => {
                    probe::reached("a roll call missed a shared pack");
                    self.repairs.suspect(pack);
                    self.on_damaged(now, pack, self.catalogue.list(pack));
                }
                None => {}
            }
        }
        self.answer_requests(now, number, &requests);
        self.backlog.add(questions, true);
        self.answer_backlog(now);
    }

    fn answer_backlog(&mut self, now: Instant) {
        while let Some((question, may_defer)) = self.backlog.take() {
            let unread = &self.backlog.unread;
            let hashes = if may_defer && !unread.is_empty() { &question.hashes[..] } else { &[] };
            let packs = hashes.iter().filter_map(|hash| self.catalogue.pack_of(hash));
            let awaited = packs.filter(|pack| unread.contains(pack)).collect();
            if let Some(question) = self.deferrals.defer(now, question, awaited) {
                self.answer(now, question);
            }
        }
    }

    fn answer_deferred(&mut self, now: Instant, read: Option<PackId>) {
        read.inspect(|pack| _ = self.backlog.unread.remove(pack));
        self.backlog.add(self.deferrals.take_due(now, read), false);
        self.answer_backlog(now);
    }

    fn offer(&mut self, pack: PackId, mut chunks: Vec<Chunk>) {
        let mut known = self.catalogue.packs_of(chunks.iter().map(|chunk| &chunk.hash)).into_iter();
        chunks.retain(|_| known.next().flatten().is_none());
        self.sightings.preload(chunks.iter().map(|chunk| &chunk.hash));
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
        self.outputs.extend(self.roll_calls.start(now).map(Output::RollCall));
        let number = self.roll_calls.next_number();
        self.outputs
            .extend(self.uploaders.start_test(now, number).map(|bytes| Output::TimeStore { number, bytes }));
        self.start_checkups(now);
        while self.jobs.len() < MAX_JOBS
            && let Some(pack) = self.catalogue.next_unread()
        {
            self.jobs.push(Job { pack, from: Vec::new(), began: self.catalogue.real_time });
            self.outputs.push_back(Output::Job(IndexJob::ReadList(pack)));
        }
        if !self.is_reading(now) {
            let is_due = self.has_gathered(now);
            // A full copy has nothing to wait for. If it did, the interval would limit how much is shared in a second.
            while self.copies_under_way() < MAX_COPIES
                && (is_due || self.sightings.wanted_count() >= MAX_COPY_SOURCES)
                && self.start_copy(now)
            {}
        }
    }

    fn copies_under_way(&self) -> usize {
        self.jobs.iter().filter(|job| !job.from.is_empty()).count()
    }

    fn has_gathered(&self, now: Instant) -> bool {
        let pause = now.since(self.copied_at);
        let gathering = MAX_GATHERING.min(GATHERING_PER_PACK * self.catalogue.pack_count() as u32);
        (self.jobs.is_empty() || pause >= COPY_INTERVAL)
            && (pause >= gathering || !self.roll_calls.is_crowded())
    }

    fn start_checkups(&mut self, now: Instant) {
        while let Some(pack) = self.catalogue.next_reread() {
            let errand = |this: &Index| deputy_proto::Errand::Read { pack, list: this.catalogue.list(pack) };
            if self.send_errand(pack, false, errand) {
                self.catalogue.on_errand(now, pack);
            } else {
                self.check(now, pack, None);
            }
        }
        if let Some((pack, known)) = self.repairs.start_checkup(now, || self.catalogue.due_scrub(now)) {
            self.check(now, pack, known);
        }
    }

    /// For a job that has just been counted as under way. Returns false if this server is to do it.
    fn send_errand(
        &mut self,
        pack: PackId,
        is_copy: bool,
        errand: impl FnOnce(&Index) -> deputy_proto::Errand,
    ) -> bool {
        let own = (self.jobs.len() + self.catalogue.rereads_under_way()).saturating_sub(self.errands.len());
        if own <= 1 && !self.roll_calls.is_crowded() {
            return false;
        }
        let number = self.roll_calls.next_number();
        let Some((shard, leader)) = self.errands.start(self.catalogue.real_time, number, pack, is_copy)
        else {
            return false;
        };
        probe::reached("left work on a shared pack to another server");
        self.counts.errands += 1;
        let note = IndexNote::Errand { leader, number, errand: errand(self) };
        self.outputs.push_back(Output::Note { to: shard, note, takes_detour: false });
        true
    }

    /// Has this server do what another has not.
    fn redo(&mut self, now: Instant, Errand { pack, is_copy, .. }: Errand) {
        probe::reached("did the work on a shared pack that another server had not");
        self.counts.failed_errands += 1;
        if !is_copy {
            return self.check(now, pack, None);
        }
        let Some(at) = self.jobs.iter().position(|job| job.pack == pack) else { return };
        let Job { from, .. } = self.jobs.swap_remove(at);
        self.catalogue.on_listed(now, pack, None);
        let to = self.add_copy(now, from.clone());
        self.outputs.push_back(Output::Job(IndexJob::Copy { from, to }));
    }

    /// Its list is `known` if it has been found damaged.
    fn check(&mut self, now: Instant, pack: PackId, known: Option<Vec<Chunk>>) {
        self.catalogue.on_checking(now, pack);
        let list = known.unwrap_or_else(|| self.catalogue.list(pack));
        let spares = list.iter().filter_map(|chunk| self.catalogue.locate(&chunk.hash));
        let spares = spares.filter(|&(other, _)| other != pack).collect();
        self.outputs.push_back(Output::Check(Checkup { pack, list, spares }));
    }

    /// Returns false if there is nothing to copy.
    fn start_copy(&mut self, now: Instant) -> bool {
        let (mut from, mut count, mut bytes) = (Vec::new(), 0, 0);
        while from.len() < MAX_COPY_SOURCES
            && let Some((source, mut chunks)) = self.sightings.next_wanted(|more| {
                count == 0 || count + more.len() <= MAX_CHUNKS && bytes + size(more) <= MAX_COPY_BYTES
            })
        {
            chunks.retain(|chunk| !self.catalogue.has(&chunk.hash));
            if chunks.is_empty() || self.catalogue.is_full() {
                self.sightings.withdraw(source);
            } else {
                (count, bytes) = (count + chunks.len(), bytes + size(&chunks));
                from.push((source, chunks));
            }
        }
        if from.is_empty() {
            return false;
        }
        let to = self.add_copy(now, from.clone());
        if !self.send_errand(to, true, |_| deputy_proto::Errand::Copy { from: from.clone(), to }) {
            self.outputs.push_back(Output::Job(IndexJob::Copy { from, to }));
        }
        true
    }

    /// Returns the name of its pack.
    fn add_copy(&mut self, now: Instant, from: Vec<(PackId, Vec<Chunk>)>) -> PackId {
        let (to, number) = (self.next_name, self.next_name.number() + 1);
        let lanes = (1 + self.catalogue.pack_count() / PACKS_PER_LANE).min(PackId::LANES.into());
        self.next_name = PackId::in_lane(to.session.0, number, (number % lanes as u64) as u8);
        self.copied_at = now;
        self.catalogue.expect(now, to);
        self.jobs.push(Job { pack: to, from, began: self.catalogue.real_time });
        to
    }

    /// A job has ended, with the shared pack's list or in failure. It may have been an earlier leader's, or the `errand` with that number.
    fn on_listed(
        &mut self,
        now: Instant,
        pack: PackId,
        list: Option<Vec<Chunk>>,
        stamp: Option<PackStamp>,
        errand: Option<u64>,
    ) {
        let Some(at) = self.jobs.iter().position(|job| job.pack == pack) else { return };
        let Job { from, began, .. } = self.jobs.swap_remove(at);
        let (stamp, time) = (stamp.filter(|_| !from.is_empty()), self.catalogue.real_time.since(began));
        if !from.is_empty() {
            self.counts.copies.add(time, list.as_deref().map(size));
            if list.is_some() {
                self.errands.note_time(time);
                self.outputs.push_back(Output::Confirmed(pack));
            }
        }
        from.into_iter().for_each(|(from, _)| self.sightings.withdraw(from));
        self.repairs.on_shared(list.as_deref().unwrap_or_default());
        self.catalogue.on_listed(now, pack, list);
        if let Some(stamp) = stamp {
            // Another server may have seen the stamp a while ago, but not before it was asked.
            let number = self.roll_calls.next_number();
            self.catalogue.on_written(pack, began, number, (errand.unwrap_or(number), stamp));
        }
    }

    fn on_checked(&mut self, now: Instant, pack: PackId, health: Health) {
        if matches!(health, Health::Damaged(_)) {
            self.catalogue.condemn(now, pack);
        }
        if let Some((time, bytes)) = self.catalogue.on_checked(pack, health == Health::Sound) {
            self.counts.reads.add(time, (health != Health::Unknown).then_some(bytes));
            if health == Health::Sound {
                self.errands.note_time(time);
            }
        }
        self.repairs.on_checked(pack, &health, |chunk| self.catalogue.has(&chunk.hash));
        if let Health::Damaged(list) = health {
            self.on_damaged(now, pack, list);
        }
        self.answer_deferred(now, Some(pack));
    }

    fn on_damaged(&mut self, now: Instant, pack: PackId, list: Vec<Chunk>) {
        self.repairs.note_damaged(pack, list);
        self.catalogue.condemn(now, pack);
    }

    fn take_stock(&mut self, now: Instant, stock: &[Stock], retired: &Retired) {
        for (pack, list) in self.catalogue.take_stock(now, stock, retired) {
            self.on_damaged(now, pack, list);
        }
        self.repairs.on_round();
        // A new leader may have heard of the damage before it heard of the pack.
        self.repairs.damaged().for_each(|pack| self.catalogue.condemn(now, pack));
        let due = self.catalogue.to_spare(now).map(|spared| Retired::all_before(self.next_name, spared));
        self.outputs.extend(due.map(Output::Retire));
    }
}

fn size(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.len)).sum()
}
