//! What the object store knows of the cluster's past: who formed it, and how far each shard has got.
//!
//! Disks can all be restored from backups, and then agree with each other. The store is the witness outside them.
//!
//! It must also tell two cold starts from one backup apart, though it may be too full to take a mark. So a server records
//! an era by *spending a ticket*, which is to delete one of some empty objects that were put there before. Each counts as an era of every shard.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use deputy_proto::{MAX_SHARDS, Moment, ServerId, ShardId, decode, encode};
use deputy_replica::{Limits, Mark, Position, Replica, Role};
use deputy_replica_host::Handle;
use deputy_shard::Shard;
use deputy_store::{MarksName, MarksWriter, Store, StoreError};
use serde::{Deserialize, Serialize};
use tracing::{debug, warn};

use crate::replicas::Replicas;
use crate::stamps::{Needs, Stamps};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// What was saved in about this long before every server crashed leaves no trace in the store.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// How soon servers that an override has passed over find that out, if they reach only the store.
const READ_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The cluster can start cold at least so many times while the store takes not even an empty object.
const TICKETS_PER_FOUNDER: u64 = 16;
/// Any client can write to the store, and should not use up the eras with one false ticket.
const MAX_SPENT_AT_ONCE: u64 = 256;

/// The notice of an override must outlast a reading, and then the last lease of those who were passed over.
pub(crate) fn with_notice_for(recall_timeout: Duration, limits: Limits) -> Limits {
    let ticks = (READ_INTERVAL * 5 / 4 + recall_timeout / 2).div_duration_f64(limits.tick) as u64;
    Limits { notice_ticks: limits.notice_ticks.max(ticks), ..limits }
}

/// One server's object, or all of them joined.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    founders: Vec<ServerId>,
    shards: BTreeMap<ShardId, Mark>,
    /// How many tickets have been spent. The marks count those.
    spent: u64,
}

impl Record {
    /// No record fits both shapes, unless it has no marks.
    fn decode(bytes: &[u8]) -> Option<Record> {
        type MarkOfFormat7 = (Position, Duration, u64, u64, u64, u64);
        decode(bytes).ok().or_else(|| {
            let (founders, shards, spent): (_, BTreeMap<ShardId, MarkOfFormat7>, _) = decode(bytes).ok()?;
            let shards =
                shards.into_iter().map(|(shard, (commit, lease, overrides, era, begun, setback))| {
                    (shard, Mark { commit, lease, overrides, era, begun, setback, ..Mark::default() })
                });
            Some(Record { founders, shards: shards.collect(), spent })
        })
    }

    fn of(&self, shard: ShardId) -> Mark {
        let unmarked = Mark { begun: self.spent.min(MAX_SPENT_AT_ONCE), ..Mark::default() };
        self.shards.get(&shard).copied().unwrap_or(unmarked)
    }

    fn count_spent(&mut self, spent: u64) {
        let more = spent.saturating_sub(self.spent).min(MAX_SPENT_AT_ONCE);
        self.shards.values_mut().for_each(|mark| mark.begun += more);
        self.spent = self.spent.max(spent);
    }

    fn add(&mut self, marks: impl IntoIterator<Item = (ShardId, Mark)>) {
        for (shard, mark) in marks {
            self.shards.insert(shard, self.of(shard).join(mark));
        }
    }

    fn has_news_for(&self, stored: &Record) -> bool {
        self.shards.iter().any(|(shard, mark)| mark.has_served() && *mark != stored.of(*shard))
    }
}

/// What one reading of the store has shown.
struct Reading {
    began: deputy_proto::Instant,
    /// All that it is known to have.
    stored: Record,
    has_own_object: bool,
    /// The objects that gave an error, and so may hold more.
    unreadable: Vec<(MarksName, StoreError)>,
    /// Some of what it had is damaged, or not listed.
    lacks_some: bool,
    /// How many spent tickets the marks themselves count.
    marked_spent: u64,
}

impl Reading {
    /// What tells a replica of `shard`.
    fn teller(&self, shard: ShardId, may_start: bool) -> impl Fn(&mut Replica<Shard>) + Copy + Send + use<> {
        let (mark, is_whole) = (self.stored.of(shard), may_start && self.unreadable.is_empty());
        let began = self.began;
        move |replica| if is_whole { replica.on_reading(began, mark) } else { replica.on_partial_mark(mark) }
    }
}

/// Since when each try has failed, and the last one's error.
#[derive(Default)]
struct Failure(Mutex<Option<(Instant, String)>>);

impl Failure {
    fn note<T>(&self, outcome: Result<T, StoreError>) -> Result<T, StoreError> {
        let mut failure = self.0.lock().unwrap();
        let since = failure.as_ref().map_or_else(Instant::now, |(since, _)| *since);
        *failure = outcome.as_ref().err().map(|error| (since, error.to_string()));
        outcome
    }

    fn older_than(&self, age: Duration) -> Option<String> {
        self.0.lock().unwrap().clone().filter(|(since, _)| since.elapsed() >= age).map(|(_, error)| error)
    }
}

/// When each kind of work with the store is next due.
struct Schedule {
    read_at: Instant,
    write_at: Instant,
    stock_at: Instant,
    /// Whether replicas were last told that they may start from what was read.
    may_start: bool,
}

impl Schedule {
    fn new() -> Schedule {
        let now = Instant::now();
        Schedule { read_at: now, write_at: now, stock_at: now, may_start: false }
    }
}

/// Its methods block if they use the store.
pub(crate) struct Marks {
    store: Store,
    stamps: Stamps,
    server: ServerId,
    /// What the store is known to have. It is locked through each read and write, so that none undoes another.
    stored: Mutex<Record>,
    /// That includes all that this server's own object has.
    knows_own_object: AtomicBool,
    marked_shards: AtomicU16,
    writer: Mutex<MarksWriter>,
    /// The servers whose marks the log has called damaged. Those of one that is gone may stay so for good.
    ignored: Mutex<BTreeSet<ServerId>>,
    /// Those in the store, as far as is known.
    tickets: Mutex<Range<u64>>,
    /// When the latest reading began, and what was known after it.
    latest: Mutex<Option<(Instant, Record)>>,
    /// Somebody waits for a later one.
    is_reading_wanted: AtomicBool,
    read_failure: Failure,
    write_failure: Failure,
}

impl Marks {
    pub(crate) fn new(store: Store, server: ServerId) -> Marks {
        Marks::with_stamps(store.clone(), server, Stamps::new(store, drop))
    }

    pub(crate) fn with_stamps(store: Store, server: ServerId, stamps: Stamps) -> Marks {
        let (stored, knows_own_object, tickets, latest, is_reading_wanted, read_failure, write_failure) =
            Default::default();
        let writer = Mutex::new(MarksWriter::new(store.clone(), server));
        Marks {
            store,
            server,
            stored,
            knows_own_object,
            marked_shards: AtomicU16::default(),
            writer,
            ignored: Mutex::default(),
            tickets,
            stamps,
            latest,
            is_reading_wanted,
            read_failure,
            write_failure,
        }
    }

    pub(crate) fn stamps(&self) -> &Stamps {
        &self.stamps
    }

    /// Why this server can't read the store, or write to it, once that has lasted for a few tries.
    pub(crate) fn failure(&self) -> Option<String> {
        [&self.read_failure, &self.write_failure].iter().find_map(|it| it.older_than(3 * WRITE_INTERVAL))
    }

    /// Goes on with the store as it is now, if it has gone back.
    pub(crate) fn accept_store(&self) {
        let _no_write = self.stored.lock().unwrap();
        // The next reading is then followed by a write, which makes a new stamp.
        if self.write_failure.note(self.stamps.check()).is_err() {
            self.store.renew_endorsements();
            self.stamps.accept();
        }
    }

    /// The mark of `shard`, if a reading has begun and ended since `time`. Otherwise one soon will.
    pub(crate) fn read_since(&self, time: Instant, shard: ShardId) -> Option<Mark> {
        let latest = self.latest.lock().unwrap();
        let mark = latest.as_ref().filter(|(began, _)| *began >= time).map(|(_, stored)| stored.of(shard));
        self.is_reading_wanted.fetch_or(mark.is_none(), Relaxed);
        mark
    }

    /// For one who waits for another server's mark. This does not block.
    pub(crate) fn read_soon(&self) {
        self.is_reading_wanted.store(true, Relaxed);
    }

    /// The store has been seen to have a mark of each of the first so many shards. This does not block.
    pub(crate) fn marked_shards(&self) -> u16 {
        self.marked_shards.load(Relaxed)
    }

    fn is_extra_reading_due(&self) -> bool {
        let latest = self.latest.lock().unwrap();
        self.is_reading_wanted.load(Relaxed)
            && latest.as_ref().is_none_or(|it| it.0.elapsed() >= WRITE_INTERVAL)
    }

    fn read(&self) -> Result<Reading, StoreError> {
        let (began, reading) = (Instant::now(), self.read_failure.note(self.try_reading())?);
        let mut latest = self.latest.lock().unwrap();
        *latest = Some((began, reading.stored.clone()));
        self.is_reading_wanted.store(false, Relaxed);
        Ok(reading)
    }

    fn try_reading(&self) -> Result<Reading, StoreError> {
        let mut stored = self.stored.lock().unwrap();
        let began = deputy_replica_host::now();
        self.stamps.check()?;
        let (objects, tickets) = (self.store.marks(self.server)?, self.store.tickets()?);
        stored.count_spent(tickets.start);
        self.stamps.on_tickets_counted(tickets.start);
        *self.tickets.lock().unwrap() = tickets;
        self.writer.lock().unwrap().on_read(&objects);
        let has_own_object = objects.iter().any(|(it, _)| it.server() == self.server);
        let (mut unreadable, mut marked_spent) = (Vec::new(), 0);
        let mut found = Record { spent: stored.spent, ..Record::default() };
        for (name, object) in objects {
            let Ok(bytes) = object.map_err(|error| unreadable.push((name, error))) else { continue };
            let record = Record::decode(&bytes).filter(|it| it.shards.values().all(Mark::is_plausible));
            let Some(mut record) = record else {
                if self.ignored.lock().unwrap().insert(name.server()) {
                    warn!(server = name.server().0, "ignoring a server's damaged marks in the object store");
                }
                continue;
            };
            marked_spent = marked_spent.max(record.spent);
            record.count_spent(found.spent);
            found.count_spent(record.spent);
            found.add(record.shards);
            if !record.founders.is_empty() {
                stored.founders = record.founders;
            }
        }
        stored.count_spent(found.spent);
        stored.add(found.shards.clone());
        let marked = (0..MAX_SHARDS).take_while(|&shard| stored.of(ShardId(shard)).has_served());
        self.marked_shards.store(marked.count() as u16, Relaxed);
        self.knows_own_object.fetch_or(unreadable.iter().all(|(it, _)| it.server() != self.server), Relaxed);
        let lacks_some = self.knows_own_object.load(Relaxed) && stored.shards != found.shards;
        Ok(Reading { began, stored: stored.clone(), has_own_object, unreadable, lacks_some, marked_spent })
    }

    /// Sees that the store counts each of these `eras` as begun. It must take a deletion or a write.
    fn record_eras(&self, eras: &[(ShardId, u64)]) -> Result<(), StoreError> {
        let Reading { stored, marked_spent, .. } = self.read()?;
        let lacking = eras.iter().map(|&(shard, era)| era.saturating_sub(stored.of(shard).begun)).max();
        let Some(lacking) = lacking.filter(|&lacking| lacking > 0) else { return Ok(()) };
        let spent = stored.spent.saturating_add(lacking);
        let are_marked = eras.iter().all(|(shard, _)| stored.shards.contains_key(shard));
        // A reader counts only so many tickets beyond a mark.
        let would_count = spent - if are_marked { marked_spent } else { 0 } < MAX_SPENT_AT_ONCE;
        if would_count
            && self.spend_tickets(spent).inspect_err(|error| debug!(%error, "cannot spend a ticket")).is_ok()
        {
            return Ok(());
        }
        self.write(|record| {
            record.add(eras.iter().map(|&(shard, begun)| (shard, Mark { begun, ..Mark::default() })))
        })
    }

    /// The last ticket stays, since it keeps the count.
    fn spend_tickets(&self, mut spent: u64) -> Result<(), StoreError> {
        if !self.tickets.lock().unwrap().contains(&spent) {
            // It has no neighbour, or another server's late write of that would take the count back.
            spent += spent % 2;
            self.store.add_ticket(spent)?;
        }
        self.store.delete_tickets_below(spent)
    }

    /// One at a time, so that no mark waits long.
    fn add_ticket(&self, stored: &Record) -> Result<(), StoreError> {
        let stock = MAX_SPENT_AT_ONCE.min(TICKETS_PER_FOUNDER * stored.founders.len() as u64);
        let lacking = |tickets: &Range<u64>| {
            Some(tickets.end.max(stored.spent)).filter(|next| next - stored.spent < stock)
        };
        let mut tickets = self.tickets.lock().unwrap();
        if lacking(&tickets).is_some() {
            // Other servers add them too.
            *tickets = self.store.tickets()?;
        }
        lacking(&tickets).map_or(Ok(()), |next| self.store.add_ticket(next))
    }

    /// Call only after a read, whose objects of this server it then deletes.
    fn write(&self, change: impl FnOnce(&mut Record)) -> Result<(), StoreError> {
        let mut stored = self.stored.lock().unwrap();
        let mut new = stored.clone();
        change(&mut new);
        let write = || self.writer.lock().unwrap().write(encode(&new).into());
        let written =
            self.stamps.check().and_then(|()| write().inspect_err(|_| self.stamps.on_failed_write()));
        self.stamps.on_written(self.write_failure.note(written)?);
        *stored = new;
        Ok(())
    }

    /// All must be formed with the same `founders`. Once the cluster has served, only one that never was may be:
    /// the shards of the first servers don't wait for the last.
    pub(crate) fn allow_forming(&self, founders: &[ServerId]) -> Result<bool, StoreError> {
        let Reading { stored, has_own_object, mut unreadable, .. } = self.read()?;
        if let Some((_, error)) = unreadable.pop() {
            return Err(error);
        }
        if stored.founders == founders && !has_own_object {
            return Ok(true);
        }
        let is_alike = stored.founders.is_empty() || stored.founders == founders;
        let has_served = stored.shards.values().any(Mark::has_served);
        Ok(is_alike && !has_served && !self.store.has_packs()?)
    }

    pub(crate) fn note_formed(&self, founders: Vec<ServerId>) -> Result<(), StoreError> {
        self.write(|record| record.founders = founders)
    }

    /// For an override, which gives up what can't be read. So it tries twice.
    fn read_patiently(&self) -> Result<Reading, StoreError> {
        let reading = self.read()?;
        if reading.unreadable.is_empty() {
            return Ok(reading);
        }
        sleep(RETRY_INTERVAL);
        self.read()
    }

    /// Gives up whatever those objects have, for what the others have. Otherwise every cold start would wait for them.
    fn replace_unreadable(&self, reading: &Reading) -> Result<(), StoreError> {
        let stored = self.stored.lock().unwrap();
        reading.unreadable.iter().try_for_each(|&(name, ref error)| {
            warn!(server = name.server().0, "replacing a server's unreadable marks in the object store");
            // Its object also shows that it has been formed, and only a later one stands for its stamp.
            let mut writer = MarksWriter::new(self.store.clone(), name.server());
            writer.on_read(&[(name, Err(error.clone()))]);
            writer.write(encode(&*stored).into())?;
            self.store.delete_marks([name])
        })
    }

    /// Adds the mark of an override that goes on from `kept`, and returns it.
    pub(crate) fn record_override(
        &self,
        shard: ShardId,
        known: Mark,
        kept: Position,
    ) -> Result<Mark, StoreError> {
        let reading = self.read_patiently()?;
        let mut mark = known;
        self.write(|record| {
            mark = record.of(shard).join(known).after_override(kept);
            record.add([(shard, mark)]);
        })?;
        self.replace_unreadable(&reading).map(|()| mark)
    }

    #[cfg(test)]
    fn write_shard(&self, shard: ShardId, mark: Mark) -> Result<(), StoreError> {
        self.write(|record| record.add([(shard, mark)]))
    }

    /// Tells the `replicas` what the store has, and the store what they have applied, until `marks` is dropped.
    ///
    /// None starts from what the store has until it `may_start`.
    pub(crate) fn keep(marks: &Weak<Marks>, replicas: &Replicas, may_start: impl Fn() -> bool) {
        let mut schedule = Schedule::new();
        while let Some(marks) = marks.upgrade() {
            if !schedule.may_start && may_start() {
                (schedule.may_start, schedule.read_at) = (true, Instant::now());
            }
            let outcome = marks.exchange(&replicas.to_vec(), &mut schedule);
            drop(marks);
            sleep(outcome.map_or(RETRY_INTERVAL, |()| POLL_INTERVAL));
        }
    }

    /// Tells the store all that the `replicas` have applied, for a server that answers no more clients.
    pub(crate) fn finish(self: Arc<Marks>, replicas: &[Handle<Shard>], patience: Duration) {
        // A replica's status may be a tick behind what it has confirmed.
        let (tell, told) = mpsc::channel();
        for (shard, replica) in (0..).map(ShardId).zip(replicas) {
            if replica.status().role != Role::Loading {
                let tell = tell.clone();
                replica.with(move |replica| _ = tell.send(replica.mark().map(|mark| (shard, mark))));
            }
        }
        drop(tell);
        let (done, outcome) = mpsc::channel();
        let write = move || done.send(self.write_news(told.iter().flatten().collect()));
        _ = thread::Builder::new().name("last-marks".into()).spawn(write);
        if outcome.recv_timeout(patience) != Ok(Ok(())) {
            warn!("the object store has not taken this server's last marks");
        }
    }

    fn write_news(&self, marks: Vec<(ShardId, Mark)>) -> Result<(), StoreError> {
        if !self.knows_own_object.load(Relaxed) {
            return Ok(());
        }
        let stored = self.stored.lock().unwrap().clone();
        let mut new = stored.clone();
        new.add(marks);
        if new.has_news_for(&stored) { self.write(|record| record.add(new.shards)) } else { Ok(()) }
    }

    /// Writes the marks again if the store has lost those, and nothing else.
    fn rewrite_if_lost(&self, last_uploads: Vec<Moment>) -> Result<(), StoreError> {
        let no_write = self.stored.lock().unwrap();
        let are_lost =
            self.stamps.fall_back(Needs { last_uploads, endorsements: self.store.endorsement_stage() });
        drop(no_write);
        if are_lost { self.write(|_| ()) } else { Ok(()) }
    }

    fn exchange(
        &self,
        replicas: &[Handle<Shard>],
        Schedule { read_at, write_at, stock_at, may_start }: &mut Schedule,
    ) -> Result<(), StoreError> {
        let shards = || (0..).map(ShardId).zip(replicas);
        let loaded = shards().map(|(shard, replica)| (shard, replica.status()));
        let loaded = loaded.filter(|(_, status)| status.role != Role::Loading);
        let known = Vec::from_iter(loaded);
        if self.stamps.is_unstamped() {
            if known.len() < replicas.len() {
                return Ok(());
            }
            let is_empty = known.iter().all(|(_, status)| status.last_index <= 1);
            let may_do_without =
                is_empty || !self.read_failure.note(self.store.has_signed_marks(self.server))?;
            self.stamps.settle_unstamped(may_do_without);
        }
        self.rewrite_if_lost(known.iter().map(|(_, status)| status.last_upload).collect())?;
        let eras = Vec::from_iter(known.iter().filter_map(|(shard, it)| Some((*shard, it.unrecorded_era?))));
        if !eras.is_empty() {
            self.record_eras(&eras).inspect_err(|error| debug!(%error, "cannot record a cold start"))?;
            *read_at = Instant::now();
        }
        self.is_reading_wanted.fetch_or(known.iter().any(|(_, status)| status.is_reading_due), Relaxed);
        if *read_at <= Instant::now()
            || self.is_extra_reading_due()
            || self.stamps.is_check_due()
            || known.iter().any(|(_, status)| status.mark.is_none())
        {
            let reading = self.read().inspect_err(|error| debug!(%error, "cannot read the marks"))?;
            for (name, error) in &reading.unreadable {
                warn!(server = name.server().0, %error, "cannot read a server's marks in the object store");
            }
            *read_at =
                Instant::now() + if reading.unreadable.is_empty() { READ_INTERVAL } else { WRITE_INTERVAL };
            shards().for_each(|(shard, replica)| replica.with(reading.teller(shard, *may_start)));
            // Only a write shows that a failure is over, and there may be no news to write.
            let has_failed = self.write_failure.older_than(Duration::ZERO).is_some()
                && self.knows_own_object.load(Relaxed);
            if reading.lacks_some || has_failed {
                self.write(|_| ()).inspect_err(|error| debug!(%error, "cannot write the marks"))?;
            }
        }
        self.stamps.look_for_claimed();
        // It serves nothing yet, and a write that hung would hold up the ticket.
        if known.iter().all(|(_, it)| matches!(it.role, Role::Recovering | Role::Spare)) {
            return Ok(());
        }
        let stored = self.stored.lock().unwrap().clone();
        let mut new = stored.clone();
        new.add(known.into_iter().filter_map(|(shard, status)| Some((shard, status.mark?))));
        // First, since a store that takes no mark may still take a ticket.
        if *stock_at <= Instant::now() && new.shards.values().any(Mark::has_served) {
            let added = self.add_ticket(&new).inspect_err(|error| debug!(%error, "cannot write a ticket"));
            *stock_at = Instant::now() + added.map_or(READ_INTERVAL, |()| Duration::ZERO);
        }
        let has_new_era = new.shards.iter().any(|(shard, mark)| mark.era > stored.of(*shard).era);
        let is_due = has_new_era || *write_at <= Instant::now();
        if new.has_news_for(&stored) && is_due && self.knows_own_object.load(Relaxed) {
            *write_at = Instant::now() + WRITE_INTERVAL;
            let written = self.write(|record| record.add(new.shards.clone()));
            written.inspect_err(|error| debug!(%error, "cannot write the marks"))?;
            // After an override, a leader waits to hear that the store has its first entry.
            if new.shards.iter().any(|(shard, mark)| mark.shows_an_override_since(&stored.of(*shard))) {
                *read_at = Instant::now();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;
    use std::path::{Path, PathBuf};

    use deputy_cluster::Cluster;
    use deputy_replica::Position;

    use super::*;

    fn at(index: u64) -> Mark {
        Mark { commit: Position { term: 1, index }, ..Mark::default() }
    }

    #[test]
    fn a_notice_outlasts_a_reading_and_a_lease_of_any_length() {
        let usual = Limits::default();
        let notice = |timeout| usual.tick * with_notice_for(timeout, usual).notice_ticks as u32;
        assert_eq!(notice(Duration::from_secs(5)), Duration::from_secs(15));
        for timeout in [1, 5, 20, 3600].map(Duration::from_secs) {
            assert!(notice(timeout) > READ_INTERVAL + Duration::from_secs(2) + timeout * 11 / 25);
        }
    }

    const SHARD: ShardId = ShardId(0);

    /// A store in a directory, and the directory of its marks.
    fn store() -> (tempfile::TempDir, Store, PathBuf) {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::new(dir.path().to_owned(), Vec::new());
        let store = Store::open(&cluster).unwrap();
        store.create().unwrap();
        let deputy_cluster::Store::Directory { path } = cluster.resolved_store() else { unreachable!() };
        (dir, store, path.join(format!("{}/marks", cluster.id)))
    }

    /// A process of server 0 that has read the store.
    fn started(store: &Store) -> Marks {
        let marks = Marks::new(store.clone(), ServerId(0));
        marks.read().unwrap();
        marks
    }

    #[test]
    fn marks_of_format_7_are_read() {
        let record = Record::decode(&[1, 5, 1, 0, 1, 9, 2, 0, 3, 4, 6, 1, 7]).unwrap();
        let mark =
            Mark { lease: Duration::from_secs(2), overrides: 3, era: 4, begun: 6, setback: 1, ..at(9) };
        assert_eq!((record.of(ShardId(0)), record.spent, record.founders), (mark, 7, vec![ServerId(5)]));
    }

    fn found_at_a_cold_start(store: &Store) -> Mark {
        Marks::new(store.clone(), ServerId(0)).read().unwrap().stored.of(SHARD)
    }

    fn files_in(dir: &Path) -> Vec<PathBuf> {
        fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect()
    }

    /// Not even root may read that.
    fn add_unreadable_object(dir: &Path) {
        symlink("/proc/sys/vm/drop_caches", dir.join("77-1")).unwrap();
    }

    #[test]
    fn marks_that_the_store_has_lost_are_written_again_once_that_is_accepted_even_beside_some_that_cannot_be_read()
     {
        for is_another_unreadable in [false, true] {
            let (_guard, store, dir) = store();
            let marks = started(&store);
            marks.write_shard(SHARD, at(9)).unwrap();
            files_in(&dir).into_iter().for_each(|file| fs::remove_file(file).unwrap());
            is_another_unreadable.then(|| add_unreadable_object(&dir));
            assert_eq!(marks.exchange(&[], &mut Schedule::new()), Err(store.gone_back()));
            assert_eq!(marks.write_shard(SHARD, at(10)), Err(store.gone_back()));
            assert_eq!(files_in(&dir).len(), usize::from(is_another_unreadable));
            marks.accept_store();
            marks.exchange(&[], &mut Schedule::new()).unwrap();
            assert_eq!(found_at_a_cold_start(&store), at(9));
        }
    }

    #[test]
    fn a_store_that_is_away_has_not_gone_back() {
        let (_guard, store, dir) = store();
        let (marks, root) = (started(&store), dir.parent().unwrap());
        marks.write_shard(SHARD, at(9)).unwrap();
        fs::rename(root, root.with_extension("away")).unwrap();
        assert!(marks.read().is_err() && !marks.stamps().has_gone_back());
        assert!(marks.read_failure.older_than(Duration::ZERO).is_some());
        fs::rename(root.with_extension("away"), root).unwrap();
        marks.write_shard(SHARD, at(10)).unwrap();
    }

    /// Each process is killed with a write under way. All of those land in the end.
    #[test]
    fn marks_outlast_the_late_writes_of_any_number_of_earlier_processes() {
        let ((_guard, store, dir), mut late) = (store(), BTreeMap::new());
        let serve = |index| started(&store).write_shard(SHARD, at(index)).unwrap();
        for index in 2..9 {
            serve(index);
            late.extend(files_in(&dir).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())));
        }
        assert_eq!(late.len(), 7 + 1, "a name was written twice");
        serve(9);
        late.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        assert_eq!(found_at_a_cold_start(&store), at(9));
        serve(10);
        assert_eq!(files_in(&dir).len(), 3, "two and the sign");
    }

    #[test]
    fn a_server_keeps_two_objects_and_a_sign_however_many_it_writes() {
        let (_guard, store, dir) = store();
        let marks = started(&store);
        for index in 2..30 {
            marks.write_shard(SHARD, at(index)).unwrap();
            (index % 7 == 0).then(|| marks.read().unwrap());
            assert_eq!(files_in(&dir).len(), 3.min(index as usize - 1));
            assert_eq!(found_at_a_cold_start(&store), at(index));
        }
    }

    #[test]
    fn each_cold_start_is_recorded_however_many_tickets_have_been_spent_since_the_last_mark() {
        for (is_marked, spent) in
            [false, true].into_iter().flat_map(|it| [0, 250, 1000].map(|spent| (it, spent)))
        {
            let (_guard, store, _) = store();
            is_marked.then(|| started(&store).write_shard(SHARD, at(9)).unwrap());
            store.add_ticket(spent).unwrap();
            for _ in 0..10 {
                let era = found_at_a_cold_start(&store).begun + 1;
                started(&store).record_eras(&[(SHARD, era)]).unwrap();
                assert!(found_at_a_cold_start(&store).begun >= era, "{is_marked} {spent}");
            }
        }
    }

    #[test]
    fn an_override_gets_rid_of_an_object_that_cannot_be_read() {
        let (_guard, store, dir) = store();
        let marks = started(&store);
        marks.write_shard(SHARD, at(9)).unwrap();
        add_unreadable_object(&dir);
        let reading = marks.read().unwrap();
        assert_eq!(reading.unreadable.len(), 1);
        marks.replace_unreadable(&reading).unwrap();
        assert!(marks.read().unwrap().unreadable.is_empty());
    }

    #[test]
    fn marks_that_replace_unreadable_ones_stand_for_their_stamp() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(&deputy_cluster::Cluster::new(dir.path().to_owned(), Vec::new())).unwrap();
        store.create().unwrap();
        let mut writer = MarksWriter::new(store.clone(), ServerId(1));
        let [.., stamp] = [(); 3].map(|()| writer.write(encode(&Record::default()).into()).unwrap());
        let marks = Marks::new(store.clone(), ServerId(0));
        let (newest, _) = store.marks(ServerId(0)).unwrap().pop().unwrap();
        let reading = Reading { unreadable: vec![(newest, store.gone_back())], ..marks.read().unwrap() };
        marks.replace_unreadable(&reading).unwrap();
        assert_eq!(store.has_stamps(&[stamp]), Ok(vec![true]));
    }
}
