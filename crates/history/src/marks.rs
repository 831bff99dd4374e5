//! What the object store knows of the cluster's past: who formed it, and how far each shard has got.
//!
//! Disks can all be restored from backups, and then agree with each other. The store is the witness outside them.
//!
//! It must also tell two cold starts from one backup apart, though it may be too full to take a mark. So a server records
//! an era by *spending a ticket*, which is to delete one of some empty objects that were put there before. Each counts as an era of every shard.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use deputy_proto::probe::{Guard, lacks};
use deputy_proto::{Instant, MAX_SHARDS, Moment, ServerId, ShardId, encode};
use deputy_replica::{Limits, Machine, Mark, Position, Replica, Role, Status};
use futures_util::lock::Mutex as TaskMutex;
use tracing::{debug, warn};

use crate::host::{Host, Objects};
use crate::record::{MAX_SPENT_AT_ONCE, Record};
use crate::stamps::{Needs, Stamps};
use crate::twins::Standing;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// What was saved in about this long before every server crashed leaves no trace in the store.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// How soon servers that an override has passed over find that out, if they reach only the store.
const READ_INTERVAL: Duration = Duration::from_secs(10);
/// Of all servers together. Each listing has some keys for every server.
const COLLECTORS_READINGS_PER_SECOND: u32 = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The cluster can start cold at least so many times while the store takes not even an empty object.
const TICKETS_PER_FOUNDER: u64 = 16;

/// The notice of an override must outlast a reading, and then the last lease of those who were passed over.
pub fn with_notice_for(recall_timeout: Duration, limits: Limits) -> Limits {
    let ticks = (READ_INTERVAL * 5 / 4 + recall_timeout / 2).div_duration_f64(limits.tick) as u64;
    Limits { notice_ticks: limits.notice_ticks.max(ticks), ..limits }
}

/// What one reading of the store has shown.
struct Reading<H: Host> {
    began: Instant,
    /// All that it is known to have.
    stored: Record,
    has_own_object: bool,
    /// The objects that gave an error, and so may hold more.
    unreadable: Vec<(ServerId, H::Name, H::Error)>,
    /// Some of what it had is damaged, or not listed.
    lacks_some: bool,
    /// How many spent tickets the marks themselves count.
    marked_spent: u64,
}

/// What a reading has for one replica.
#[derive(Clone, Copy, Debug)]
pub struct News {
    began: Instant,
    pub mark: Mark,
    /// Whether a cold start may go by it, and it renews the store lease.
    pub is_whole: bool,
    standing: Standing,
}

impl News {
    pub fn tell<M: Machine>(self, replica: &mut Replica<M>) {
        replica.set_copy(self.standing == Standing::Copy);
        if self.standing == Standing::Moved {
            replica.set_moved();
        }
        if self.is_whole {
            replica.on_reading(self.began, self.mark)
        } else {
            replica.on_partial_mark(self.mark)
        }
    }
}

/// Since when each try has failed, and the last one's error.
#[derive(Default)]
struct Failure(Mutex<Option<(Instant, String)>>);

impl Failure {
    fn note<H: Host, T>(&self, host: &H, outcome: Result<T, H::Error>) -> Result<T, H::Error> {
        let mut failure = self.0.lock().unwrap();
        let since = failure.as_ref().map_or_else(|| host.now(), |(since, _)| *since);
        *failure = outcome.as_ref().err().map(|error| (since, error.to_string()));
        outcome
    }

    fn older_than(&self, age: Duration, now: Instant) -> Option<String> {
        self.0.lock().unwrap().clone().filter(|(since, _)| now.since(*since) >= age).map(|(_, error)| error)
    }
}

/// When each kind of work with the store is next due. At first all is.
#[derive(Default)]
pub struct Schedule {
    read_at: Instant,
    write_at: Instant,
    stock_at: Instant,
    standing: Standing,
    /// Whether the last reading had all positions.
    has_positions: bool,
}

impl Schedule {
    /// Call before each exchange.
    pub fn heed(&mut self, standing: Standing) {
        if std::mem::replace(&mut self.standing, standing) != standing && standing != Standing::Unsure {
            self.read_at = Instant::default();
        }
    }
}

/// How long to wait for the next [exchange](Marks::exchange), after one with this `outcome`.
pub fn pause_after<E>(outcome: Result<(), E>) -> Duration {
    outcome.map_or(RETRY_INTERVAL, |()| POLL_INTERVAL)
}

/// One server's knowledge of the marks. Its plain methods never wait for the store.
pub struct Marks<H> {
    host: H,
    stamps: Stamps,
    /// What the store is known to have. It is locked through each read and write, so that none undoes another.
    stored: TaskMutex<Record>,
    /// That includes all that this server's own object has.
    knows_own_object: AtomicBool,
    /// This process's last confirmed write, without its positions.
    written: Mutex<Option<Record>>,
    marked_shards: AtomicU16,
    /// The servers whose marks the log has called damaged. Those of one that is gone may stay so for good.
    ignored: Mutex<BTreeSet<ServerId>>,
    /// Those in the store, as far as is known.
    tickets: Mutex<Range<u64>>,
    /// When the latest reading began, and what was known after it.
    latest: Mutex<Option<(Instant, Record)>>,
    /// Somebody waits for a later one.
    is_reading_wanted: AtomicBool,
    /// The same for a collector, which is in no hurry.
    is_reading_awaited: AtomicBool,
    read_failure: Failure,
    write_failure: Failure,
}

impl<H: Host> Marks<H> {
    pub fn new(host: H, stamps: Stamps) -> Marks<H> {
        host.expect_stamp(stamps.own());
        let (stored, knows_own_object, written, marked_shards, ignored) = Default::default();
        let (tickets, latest, is_reading_wanted, read_failure, write_failure) = Default::default();
        Marks {
            host,
            stamps,
            stored,
            knows_own_object,
            written,
            marked_shards,
            ignored,
            tickets,
            latest,
            is_reading_wanted,
            is_reading_awaited: false.into(),
            read_failure,
            write_failure,
        }
    }

    pub fn host(&self) -> &H {
        &self.host
    }

    pub fn stamps(&self) -> &Stamps {
        &self.stamps
    }

    /// Why this server can't read the store, or write to it, once that has lasted for a few tries.
    pub fn failure(&self) -> Option<String> {
        let failures = [&self.read_failure, &self.write_failure];
        failures.iter().find_map(|it| it.older_than(3 * WRITE_INTERVAL, self.host.now()))
    }

    /// Goes on with the store as it is now, if it has gone back.
    pub async fn accept_store(&self) {
        let _no_write = self.stored.lock().await;
        // The next reading is then followed by a write, which makes a new stamp.
        if self.write_failure.note(&self.host, self.stamps.check(&self.host).await).is_err() {
            self.host.renew_endorsements();
            self.stamps.accept();
        }
    }

    /// The mark of `shard`, if a reading has begun and ended since `time`. Otherwise one soon will.
    pub fn read_since(&self, time: Instant, shard: ShardId) -> Option<Mark> {
        let latest = self.latest.lock().unwrap();
        let mark = latest.as_ref().filter(|(began, _)| *began >= time).map(|(_, stored)| stored.of(shard));
        self.is_reading_awaited.fetch_or(mark.is_none(), Relaxed);
        mark
    }

    /// For one who waits for another server's mark.
    pub fn read_soon(&self) {
        self.is_reading_wanted.store(true, Relaxed);
    }

    /// The store has been seen to have a mark of each of the first so many shards.
    pub fn marked_shards(&self) -> u16 {
        self.marked_shards.load(Relaxed)
    }

    fn is_extra_reading_due(&self) -> bool {
        let latest = self.latest.lock().unwrap();
        let is_older = |age| latest.as_ref().is_none_or(|it| self.host.now().since(it.0) >= age);
        let servers = latest.as_ref().map_or(0, |(_, stored)| stored.founders.len() as u32);
        self.is_reading_wanted.load(Relaxed) && is_older(WRITE_INTERVAL)
            || self.is_reading_awaited.load(Relaxed)
                && is_older(WRITE_INTERVAL * servers.div_ceil(COLLECTORS_READINGS_PER_SECOND).max(1))
    }

    async fn read(&self) -> Result<Reading<H>, H::Error> {
        self.read_with(true).await
    }

    /// Unless it `needs_positions`, it may miss how far other servers' shards have got within their eras.
    async fn read_with(&self, needs_positions: bool) -> Result<Reading<H>, H::Error> {
        let (began, reading) =
            (self.host.now(), self.read_failure.note(&self.host, self.try_reading(needs_positions).await)?);
        let mut latest = self.latest.lock().unwrap();
        *latest = Some((began, reading.stored.clone()));
        self.is_reading_wanted.store(false, Relaxed);
        self.is_reading_awaited.store(false, Relaxed);
        Ok(reading)
    }

    async fn try_reading(&self, needs_positions: bool) -> Result<Reading<H>, H::Error> {
        let mut stored = self.stored.lock().await;
        let began = self.host.now();
        self.stamps.check(&self.host).await?;
        let Objects { marks: objects, tickets } =
            if needs_positions { self.host.read().await? } else { self.host.read_lasting().await? };
        stored.count_spent(tickets.start);
        self.stamps.on_tickets_counted(&self.host, tickets.start);
        *self.tickets.lock().unwrap() = tickets;
        let has_own_object = objects.iter().any(|it| it.0 == self.host.server());
        let (mut unreadable, mut marked_spent) = (Vec::new(), 0);
        let mut found = Record { spent: stored.spent, ..Record::default() };
        for (server, name, object) in objects {
            let Ok(bytes) = object.map_err(|error| unreadable.push((server, name, error))) else { continue };
            let record = Record::decode(&bytes).filter(|it| it.shards.values().all(Mark::is_plausible));
            let Some(mut record) = record else {
                if self.ignored.lock().unwrap().insert(server) {
                    warn!(server = server.0, "ignoring a server's damaged marks in the object store");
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
        self.knows_own_object.fetch_or(unreadable.iter().all(|it| it.0 != self.host.server()), Relaxed);
        let lacks_some = self.knows_own_object.load(Relaxed) && stored.shards != found.shards;
        Ok(Reading { began, stored: stored.clone(), has_own_object, unreadable, lacks_some, marked_spent })
    }

    /// Sees that the store counts each of these `eras` as begun. It must take a deletion or a write.
    async fn record_eras(&self, eras: &[(ShardId, u64)]) -> Result<(), H::Error> {
        let Reading { stored, marked_spent, .. } = self.read().await?;
        if lacks(Guard::Tickets) {
            self.stored
                .lock()
                .await
                .add(eras.iter().map(|&(shard, begun)| (shard, Mark { begun, ..Mark::default() })));
            return Ok(());
        }
        let lacking = eras.iter().map(|&(shard, era)| era.saturating_sub(stored.of(shard).begun)).max();
        let Some(lacking) = lacking.filter(|&lacking| lacking > 0) else { return Ok(()) };
        let spent = stored.spent.saturating_add(lacking);
        let are_marked = eras.iter().all(|(shard, _)| stored.shards.contains_key(shard));
        // A reader counts only so many tickets beyond a mark.
        let would_count = spent - if are_marked { marked_spent } else { 0 } < MAX_SPENT_AT_ONCE;
        if would_count
            && self
                .spend_tickets(spent)
                .await
                .inspect_err(|error| debug!(%error, "cannot spend a ticket"))
                .is_ok()
        {
            return Ok(());
        }
        self.write(|record| {
            record.add(eras.iter().map(|&(shard, begun)| (shard, Mark { begun, ..Mark::default() })))
        })
        .await
    }

    /// The last ticket stays, since it keeps the count.
    async fn spend_tickets(&self, mut spent: u64) -> Result<(), H::Error> {
        if !self.tickets.lock().unwrap().contains(&spent) {
            // It has no neighbour, or another server's late write of that would take the count back.
            spent += spent % 2;
            self.host.add_ticket(spent).await?;
        }
        self.host.delete_tickets_below(spent).await
    }

    /// One at a time, so that no mark waits long.
    async fn add_ticket(&self, stored: &Record) -> Result<(), H::Error> {
        let stock = MAX_SPENT_AT_ONCE.min(TICKETS_PER_FOUNDER * stored.founders.len() as u64);
        let lacking = |tickets: &Range<u64>| {
            Some(tickets.end.max(stored.spent)).filter(|next| next - stored.spent < stock)
        };
        if lacking(&self.tickets.lock().unwrap()).is_none() {
            return Ok(());
        }
        // An earlier leader may have added some, and any server may have spent some.
        let tickets = self.host.tickets().await?;
        *self.tickets.lock().unwrap() = tickets.clone();
        let Some(next) = lacking(&tickets) else { return Ok(()) };
        self.host.add_ticket(next).await
    }

    /// Call only after a read, whose objects of this server it then deletes.
    async fn write(&self, change: impl FnOnce(&mut Record)) -> Result<(), H::Error> {
        let mut stored = self.stored.lock().await;
        let mut new = stored.clone();
        change(&mut new);
        // A write with no news makes up for marks that were lost, so it is never routine.
        let gist = Some(new.without_positions());
        let is_routine = new != *stored && *self.written.lock().unwrap() == gist;
        let written = async {
            self.stamps.check(&self.host).await?;
            let bytes = encode(&new).into();
            let written = if is_routine {
                self.host.write_routine_marks(bytes).await
            } else {
                self.host.write_marks(bytes).await
            };
            written.inspect_err(|_| self.stamps.on_failed_write())
        };
        self.stamps.on_written(&self.host, self.write_failure.note(&self.host, written.await)?);
        (*stored, *self.written.lock().unwrap()) = (new, gist);
        Ok(())
    }

    /// All must be formed with the same `founders`. Once the cluster has served, only one that never was may be:
    /// the shards of the first servers don't wait for the last.
    pub async fn allow_forming(&self, founders: &[ServerId]) -> Result<bool, H::Error> {
        let Reading { stored, has_own_object, mut unreadable, .. } = self.read().await?;
        if let Some((.., error)) = unreadable.pop() {
            return Err(error);
        }
        if stored.founders == founders && !has_own_object {
            return Ok(true);
        }
        let is_alike = stored.founders.is_empty() || stored.founders == founders;
        let has_served = stored.shards.values().any(Mark::has_served);
        Ok(is_alike && !has_served && !self.host.has_packs().await?)
    }

    pub async fn note_formed(&self, founders: Vec<ServerId>) -> Result<(), H::Error> {
        self.write(|record| record.founders = founders).await
    }

    /// For an override, which gives up what can't be read. So it tries twice.
    async fn read_patiently(&self) -> Result<Reading<H>, H::Error> {
        let reading = self.read().await?;
        if reading.unreadable.is_empty() {
            return Ok(reading);
        }
        self.host.sleep(RETRY_INTERVAL).await;
        self.read().await
    }

    /// Gives up whatever those objects have, for what the others have. Otherwise every cold start would wait for them.
    async fn replace_unreadable(&self, reading: &Reading<H>) -> Result<(), H::Error> {
        let stored = self.stored.lock().await;
        for (server, name, error) in &reading.unreadable {
            warn!(server = server.0, "replacing a server's unreadable marks in the object store");
            // Its object also shows that it has been formed, and only a later one stands for its stamp.
            self.host.replace_marks(*name, error.clone(), encode(&*stored).into()).await?;
        }
        Ok(())
    }

    /// Adds the mark of an override that goes on from `kept`, and returns it.
    pub async fn record_override(
        &self,
        shard: ShardId,
        known: Mark,
        kept: Position,
    ) -> Result<Mark, H::Error> {
        let reading = self.read_patiently().await?;
        let mut mark = known;
        self.write(|record| {
            mark = record.of(shard).join(known).after_override(kept);
            record.add([(shard, mark)]);
        })
        .await?;
        self.replace_unreadable(&reading).await.map(|()| mark)
    }

    /// Tells the store all that the replicas have applied, for a server that answers no more clients.
    pub async fn write_news(&self, marks: Vec<(ShardId, Mark)>) -> Result<(), H::Error> {
        if !self.knows_own_object.load(Relaxed) || lacks(Guard::LastMarks) {
            return Ok(());
        }
        let stored = self.stored.lock().await.clone();
        let mut new = stored.clone();
        new.add(marks);
        if new.has_news_for(&stored) { self.write(|record| record.add(new.shards)).await } else { Ok(()) }
    }

    /// Writes the marks again if the store has lost those, and nothing else.
    async fn rewrite_if_lost(&self, last_uploads: Vec<Moment>) -> Result<(), H::Error> {
        let no_write = self.stored.lock().await;
        let needs = Needs { last_uploads, endorsements: self.host.endorsement_stage() };
        let are_lost = self.stamps.fall_back(&self.host, needs).await;
        drop(no_write);
        if are_lost { self.write(|_| ()).await } else { Ok(()) }
    }

    /// Tells the replicas what the store has, and the store what they have applied, as far as either is due.
    ///
    /// `replicas` are the present statuses of all, by shard.
    pub async fn exchange(
        &self,
        replicas: &[Status],
        mut tell: impl FnMut(ShardId, News),
        Schedule { read_at, write_at, stock_at, standing, has_positions }: &mut Schedule,
    ) -> Result<(), H::Error> {
        let shards = || (0..).map(ShardId).zip(replicas);
        let known = Vec::from_iter(shards().filter(|(_, status)| status.role != Role::Loading));
        if self.stamps.is_unstamped() {
            if known.len() < replicas.len() {
                return Ok(());
            }
            let is_empty = known.iter().all(|(_, status)| status.last_index <= 1);
            let may_do_without =
                is_empty || !self.read_failure.note(&self.host, self.host.has_signed_marks().await)?;
            self.stamps.settle_unstamped(&self.host, may_do_without || lacks(Guard::StampsRequired));
        }
        self.rewrite_if_lost(known.iter().map(|(_, status)| status.last_upload).collect()).await?;
        let eras = Vec::from_iter(known.iter().filter_map(|(shard, it)| Some((*shard, it.unrecorded_era?))));
        if !eras.is_empty() {
            self.record_eras(&eras)
                .await
                .inspect_err(|error| debug!(%error, "cannot record a cold start"))?;
            *read_at = self.host.now();
        }
        self.is_reading_wanted.fetch_or(known.iter().any(|(_, status)| status.is_reading_due), Relaxed);
        let is_settled = |it: &Status| {
            it.mark.is_some() && it.waiting.is_none() && !matches!(it.role, Role::Loading | Role::Recovering)
        };
        let needs_positions = !replicas.iter().all(is_settled);
        if *read_at <= self.host.now()
            || needs_positions && !*has_positions
            || self.is_extra_reading_due()
            || self.stamps.is_check_due(self.host.now())
            || known.iter().any(|(_, status)| status.mark.is_none())
        {
            let reading = self
                .read_with(needs_positions)
                .await
                .inspect_err(|error| debug!(%error, "cannot read the marks"))?;
            *has_positions = needs_positions;
            for (server, _, error) in &reading.unreadable {
                warn!(server = server.0, %error, "cannot read a server's marks in the object store");
            }
            *read_at =
                self.host.now() + if reading.unreadable.is_empty() { READ_INTERVAL } else { WRITE_INTERVAL };
            let is_whole = matches!(standing, Standing::Alone | Standing::Moved)
                && (reading.unreadable.is_empty() || lacks(Guard::WholeReading));
            for (shard, _) in shards() {
                tell(
                    shard,
                    News {
                        began: reading.began,
                        mark: reading.stored.of(shard),
                        is_whole,
                        standing: *standing,
                    },
                );
            }
            // Only a write shows that a failure is over, and there may be no news to write.
            let has_failed = self.write_failure.older_than(Duration::ZERO, self.host.now()).is_some()
                && self.knows_own_object.load(Relaxed);
            if reading.lacks_some || has_failed {
                self.write(|_| ()).await.inspect_err(|error| debug!(%error, "cannot write the marks"))?;
            }
        }
        self.stamps.look_for_claimed(&self.host).await;
        // It serves nothing yet, and a write that hung would hold up the ticket.
        if known.iter().all(|(_, it)| matches!(it.role, Role::Recovering | Role::Spare)) {
            return Ok(());
        }
        let stored = self.stored.lock().await.clone();
        let mut new = stored.clone();
        new.add(known.into_iter().filter_map(|(shard, status)| Some((shard, status.mark?))));
        // First, since a store that takes no mark may still take a ticket. If all servers added them, each number would be
        // there many times over, and every reading lists them all.
        let keeps_stock = replicas.first().is_some_and(|it| it.role == Role::Leader);
        if keeps_stock && *stock_at <= self.host.now() && new.shards.values().any(Mark::has_served) {
            let added =
                self.add_ticket(&new).await.inspect_err(|error| debug!(%error, "cannot write a ticket"));
            *stock_at = self.host.now() + added.map_or(READ_INTERVAL, |()| Duration::ZERO);
        }
        let has_new_era = new.shards.iter().any(|(shard, mark)| mark.era > stored.of(*shard).era);
        let is_due = has_new_era || *write_at <= self.host.now() && !lacks(Guard::Marks);
        if new.has_news_for(&stored) && is_due && self.knows_own_object.load(Relaxed) {
            *write_at = self.host.now() + WRITE_INTERVAL;
            let written = self.write(|record| record.add(new.shards.clone())).await;
            written.inspect_err(|error| debug!(%error, "cannot write the marks"))?;
            // After an override, a leader waits to hear that the store has its first entry. A longer lease too counts only once it is read.
            let is_awaited = |new: &Mark, old: Mark| {
                new.shows_an_override_since(&old) || new.allowed_store_lease() > old.allowed_store_lease()
            };
            if new.shards.iter().any(|(shard, mark)| is_awaited(mark, stored.of(*shard))) {
                *read_at = self.host.now();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_outlasts_a_reading_and_a_lease_of_any_length() {
        let usual = Limits::default();
        let notice = |timeout| usual.tick * with_notice_for(timeout, usual).notice_ticks as u32;
        assert_eq!(notice(Duration::from_secs(5)), Duration::from_secs(15));
        for timeout in [1, 5, 20, 3600].map(Duration::from_secs) {
            assert!(notice(timeout) > READ_INTERVAL + Duration::from_secs(2) + timeout * 11 / 25);
        }
    }
}
