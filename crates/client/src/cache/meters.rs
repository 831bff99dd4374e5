//! What this client takes each quota's use to be: every shard's account as it was last read, and its own changes since.
//!
//! An account says which of this client's batches it shows. So a *meter* counts each own change exactly once, and misses only
//! what others have saved since, or have yet to save.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Account, Amount, Charge, Ino, Instant, Quota, Seq, ShardId, Volume};

use super::Cache;
use crate::api::Config;

/// Past so many meters, those go that have been idle for so long.
const FEW_METERS: usize = 256;
const IDLE_AFTER: Duration = Duration::from_secs(60);
/// A shard is *silent* once its account has been awaited for so long.
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// A meter adds further doubts to its last.
const MAX_DOUBTS: usize = 64;
/// Far more than leave a shard between two answers to one round of questions.
const MAX_RECENT_MOVES: i128 = 1 << 14;

/// A shard's answer. It shows this client's batches up to `saved`.
pub(crate) struct Reading {
    pub(crate) account: Account,
    pub(crate) exits: Vec<ShardId>,
    pub(crate) arriving: u32,
    pub(crate) saved: Seq,
}

#[derive(Default)]
pub(crate) struct Meters {
    by_top: BTreeMap<Ino, Meter>,
    /// How many were left when idle ones last went.
    kept: usize,
    /// The files that this client has open, and has removed or extended without a name. No account has them.
    nameless: BTreeMap<Ino, (Charge, Amount)>,
    margin: Option<Amount>,
}

/// One pass over a tree that has entries, and is being given a quota.
pub(crate) struct ChargeWalk {
    /// The client's count when it began. An eviction takes unsaved charges with it.
    pub(crate) evictions: u64,
    /// Each inode that is still to be visited, with the charge that it should have.
    pub(crate) queue: VecDeque<(Ino, Charge)>,
}

#[derive(Default)]
pub(crate) struct Meter {
    /// As it was last seen.
    pub(crate) quota: Option<Quota>,
    /// The latest.
    pub(crate) round: Round,
    pub(crate) shards: BTreeMap<ShardId, Gauge>,
    /// The claim of this client's that covers the tree, and has since before the readings.
    claim: Option<Volume>,
    /// How many of the `shards` have a reading.
    readings: usize,
    used: Amount,
    /// All that this client has ever added, and how much of that was saved before the last complete round began.
    added: Amount,
    tallied: Amount,
    nameless: Amount,
    doubts: Vec<Doubt>,
    needed_at: Instant,
}

/// How many directories an answer may have met on their way to another shard. It ends when every shard has been read `since` it came.
#[derive(Clone, Copy)]
pub(crate) struct Doubt {
    pub(crate) missed: i128,
    pub(crate) doubled: i128,
    pub(crate) since: Instant,
}

impl Doubt {
    fn and(self, later: Doubt) -> Doubt {
        Doubt { missed: self.missed + later.missed, doubled: self.doubled + later.doubled, ..later }
    }
}

/// One reading of every shard.
#[derive(Clone, Copy, Default)]
pub(crate) struct Round {
    pub(crate) began: Instant,
    pub(crate) is_open: bool,
    shards: usize,
    tallies: Amount,
}

/// A meter's part for one shard.
#[derive(Default)]
pub(crate) struct Gauge {
    /// With when it was asked for.
    reading: Option<(Account, Instant)>,
    /// The shards that the tree led to from there.
    exits: Vec<ShardId>,
    /// Since when an answer is awaited, and how far the shard had saved this client's batches then.
    awaited: Option<(Instant, Seq)>,
    /// When the query was sent whose answer will be the next.
    pub(crate) asked_at: Option<Instant>,
    /// The batches that the reading does not show, in order.
    unread: VecDeque<Batch>,
}

#[derive(Clone, Copy, Default)]
struct Batch {
    seq: Seq,
    /// With nothing taken off for what it frees.
    added: Amount,
    net: Amount,
}

impl Gauge {
    pub(crate) fn is_read_since(&self, time: Instant) -> bool {
        self.reading.is_some_and(|(_, asked_at)| asked_at >= time)
    }

    /// A reading is needed. Returns from when the shard counts as silent.
    pub(crate) fn await_answer(&mut self, now: Instant, saved: Seq) -> Instant {
        self.awaited.get_or_insert((now, saved)).0 + SILENT_AFTER
    }

    fn silence(&self, now: Instant) -> Option<(Instant, Seq)> {
        self.awaited.filter(|&(since, _)| now >= since + SILENT_AFTER)
    }

    /// What the batches after `seq` add.
    pub(crate) fn added_after(&self, seq: Seq) -> Amount {
        self.unread.iter().rev().take_while(|it| it.seq > seq).map(|it| it.added).sum()
    }
}

impl Meter {
    pub(crate) fn used(&self) -> Amount {
        self.used + self.nameless
    }

    /// By how much [`used`](Meter::used) may be wrong, since a directory that moves between two answers is in neither or in both.
    pub(crate) fn doubt(&self) -> Option<Doubt> {
        let mut all = self.doubts.iter().copied().reduce(Doubt::and)?;
        if self.shards.values().filter(|it| it.reading.is_some_and(|(it, _)| it.used.files > 0)).count() < 2 {
            all.doubled = 0;
        }
        Some(all)
    }

    fn add_doubt(&mut self, new: Doubt) {
        let is_full = self.doubts.len() >= MAX_DOUBTS;
        let last = self.doubts.pop_if(|_| is_full);
        self.doubts.push(last.map_or(new, |it| it.and(new)));
    }

    /// What counts against the margin.
    pub(crate) fn untallied(&self) -> Amount {
        self.added - self.tallied
    }

    /// It takes the place of one that is open. It will tally all but what is `unsaved` now.
    pub(crate) fn begin_round(&mut self, now: Instant, shards: usize, unsaved: Amount) {
        self.round = Round { began: now, is_open: true, shards, tallies: self.added - unsaved };
        self.add_up();
    }

    /// How young readings must be to show all that was saved at `since`, and to [vouch for](Meter::vouch_for_silent) silent shards.
    pub(crate) fn needs_readings_since(&self, since: Instant, now: Instant) -> Instant {
        let unread = self.shards.values().filter(|it| !it.is_read_since(since));
        unread.filter_map(|it| it.silence(now)).map(|(began, _)| began).fold(since, Instant::max)
    }

    /// If only silent shards have not been read `since` then, and no exit leads to those, takes them to have nothing of the tree.
    /// Returns whether it has. Every open shard must have a gauge.
    pub(crate) fn vouch_for_silent(&mut self, top: Ino, since: Instant, now: Instant) -> bool {
        let read = || self.shards.values().filter(|it| it.is_read_since(since));
        let is_spare = |(shard, it): (&ShardId, &Gauge)| {
            let is_shown =
                |(began, saved)| began <= since && it.unread.iter().all(|batch| batch.seq <= saved);
            it.silence(now).is_some_and(is_shown) && !read().any(|other| other.exits.contains(shard))
        };
        let vouches = self.shards.iter().filter(|(_, it)| !it.is_read_since(since)).all(is_spare)
            && read().any(|it| it.reading.is_some_and(|(account, _)| account.quota.is_some()));
        if vouches {
            for gauge in self.shards.values_mut().filter(|it| !it.is_read_since(since)) {
                let reading = Some((Account { top, used: Amount::NOTHING, quota: None }, since));
                // The answer to an open query would be older.
                *gauge = Gauge { reading, awaited: gauge.awaited, ..Gauge::default() };
            }
            self.add_up();
        }
        vouches
    }

    pub(crate) fn readings(&self) -> usize {
        self.readings
    }

    /// No shard shows a top that has been removed, or is between two of them.
    pub(crate) fn has_read_quota(&self) -> bool {
        self.shards.values().any(|it| it.reading.is_some_and(|(account, _)| account.quota.is_some()))
    }

    /// Whether nobody else can change the tree, so that its readings never get old.
    pub(crate) fn is_exact(&self) -> bool {
        self.claim.is_some()
    }

    pub(crate) fn set_claim(&mut self, claim: Option<Volume>) {
        if std::mem::replace(&mut self.claim, claim) != claim && claim.is_some() {
            self.forget_readings();
        }
    }

    pub(crate) fn forget_readings(&mut self) {
        self.shards.values_mut().for_each(|it| (it.reading, it.asked_at) = (None, None));
        self.add_up();
    }

    /// For a quota that this client has just put on an empty directory.
    pub(crate) fn start_empty(&mut self, top: Ino, shards: impl Iterator<Item = ShardId>, now: Instant) {
        let reading = Some((Account { top, used: Amount::NOTHING, quota: None }, now));
        self.shards = shards.map(|shard| (shard, Gauge { reading, ..Gauge::default() })).collect();
        self.round.began = now;
        self.add_up();
    }

    /// The open batch `seq` changes the use by `net`. The shard has `saved` those up to that one.
    pub(crate) fn count(&mut self, (shard, seq): (ShardId, Seq), saved: Seq, net: Amount) {
        let unread = &mut self.shards.entry(shard).or_default().unread;
        if unread.back().is_none_or(|last| last.seq != seq) {
            // Any reading that is still to come shows both.
            while unread.get(1).is_some_and(|second| second.seq <= saved) {
                let first = unread.pop_front().expect("there are two");
                (unread[0].added, unread[0].net) = (unread[0].added + first.added, unread[0].net + first.net);
            }
            unread.push_back(Batch { seq, ..Batch::default() });
        }
        let (last, added) = (unread.back_mut().expect("just added"), net.combine(Amount::NOTHING, i128::max));
        (last.added, last.net) = (last.added + added, last.net + net);
        (self.added, self.used) = (self.added + added, self.used + net);
    }

    fn add_up(&mut self) {
        let readings = || self.shards.values().filter_map(|it| it.reading).map(|(account, _)| account.used);
        let batches = || self.shards.values().flat_map(|it| &it.unread);
        self.readings = readings().count();
        self.used = readings().chain(batches().map(|it| it.net)).sum();
        self.doubts.retain(|doubt| !self.shards.values().all(|it| it.is_read_since(doubt.since)));
        let answered = self.shards.values().filter(|it| it.is_read_since(self.round.began)).count();
        if self.round.is_open && answered >= self.round.shards {
            (self.round.is_open, self.tallied) = (false, self.round.tallies);
        }
    }
}

impl Meters {
    pub(super) fn new(config: &Config) -> Meters {
        Meters { margin: config.quota_margin.as_deref().copied(), ..Meters::default() }
    }

    pub(crate) fn margin(&self, quota: Quota) -> Amount {
        self.margin.unwrap_or_else(|| quota.margin())
    }

    pub(crate) fn of(&mut self, top: Ino, now: Instant) -> &mut Meter {
        let meter = self.by_top.entry(top).or_default();
        meter.needed_at = now;
        meter
    }

    /// `saved` says how far a shard has saved this client's batches.
    pub(crate) fn drop_idle(&mut self, now: Instant, saved: impl Fn(ShardId) -> Seq) {
        if self.by_top.len() > FEW_METERS.max(2 * self.kept) {
            let is_unsaved =
                |(&shard, it): (&ShardId, &Gauge)| it.unread.iter().any(|it| it.seq > saved(shard));
            self.by_top.retain(|_, it| {
                now.since(it.needed_at) < IDLE_AFTER
                    || it.nameless.files > 0
                    || it.shards.iter().any(is_unsaved)
            });
            self.kept = self.by_top.len();
        }
    }

    /// So many `shards` are open by now.
    pub(crate) fn on_account(&mut self, now: Instant, shard: ShardId, shards: usize, reading: Reading) {
        let Reading { account, exits, arriving, saved } = reading;
        let Some(meter) = self.by_top.get_mut(&account.top) else { return };
        let gauge = meter.shards.entry(shard).or_default();
        gauge.awaited = None;
        let Some(asked_at) = gauge.asked_at.take() else { return };
        let shown = gauge.unread.iter().filter(|it| it.seq <= saved).map(|it| it.net.files).sum::<i128>();
        // A first reading does not tell how many directories have just come or gone. Each that has gone is an exit.
        let rise = gauge.reading.map(|(old, _)| account.used.files - old.used.files - shown);
        let left = if exits.is_empty() { 0 } else { rise.map_or(MAX_RECENT_MOVES, |it| (-it).max(0)) };
        let (missed, doubled) = (left + i128::from(arriving), rise.unwrap_or(account.used.files).max(0));
        (gauge.reading, gauge.exits) = (Some((account, asked_at)), exits);
        gauge.unread.retain(|batch| batch.seq > saved);
        if missed + doubled > 0 && !meter.is_exact() {
            meter.add_doubt(Doubt { missed, doubled, since: now });
        }
        meter.round.shards = shards;
        meter.quota = account.quota.or(meter.quota);
        meter.add_up();
    }

    pub(crate) fn on_session_end(&mut self, shard: ShardId) {
        for meter in self.by_top.values_mut() {
            meter.shards.remove(&shard);
            meter.add_up();
        }
    }

    /// Notes what an open file without a name takes, or with `None` that it has been closed. Returns its former charge.
    pub(crate) fn set_nameless(&mut self, ino: Ino, taken: Option<(Charge, Amount)>, now: Instant) -> Charge {
        let (former, amount) = self.nameless.remove(&ino).unwrap_or_default();
        for (charge, more) in taken.iter().map(|(charge, more)| (charge, *more)).chain([(&former, -amount)]) {
            for &top in charge.tops() {
                let meter = self.of(top, now);
                meter.nameless = meter.nameless + more;
            }
        }
        self.nameless.extend(taken.map(|taken| (ino, taken)));
        former
    }
}

impl Cache {
    pub(crate) fn meters(&mut self) -> &mut Meters {
        &mut self.meters
    }

    /// That of the entries of a cached `dir`.
    #[inline]
    pub(crate) fn charge_below(&self, dir: Ino) -> Charge {
        let node = &self[dir];
        node.charge.below(dir, &node.xattrs)
    }

    /// Batch `seq` reports it.
    pub(crate) fn set_charge(&mut self, ino: Ino, charge: Charge, seq: Seq) {
        let node = self.node_mut(ino);
        node.charge = charge;
        node.note_dependent(seq);
    }
}
