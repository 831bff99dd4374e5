//! Commands on their way to the log.
//!
//! There are two lanes, *express* and *bulk*. Locks and small batches have a program waiting behind them, and go first.
//! Bulk takes what room is left, and each client's share of it is limited by the credit that it is given,
//! so that the bulk lane too drains in a fraction of a second however many clients there are.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Handback, Instant, SessionId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::entry::Command;

/// With this much queued, the server stops reading from clients.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A batch larger than this is bulk.
const EXPRESS_BYTES: usize = 1024;
/// Each lane's room in one entry. Applying that much takes a few milliseconds.
const LANE_BYTES: usize = 256 << 10;

/// Unsaved records allowed to all clients together: about a fifth of a second's work.
pub(crate) const TOTAL_CREDIT: usize = 1 << 18;
pub(crate) const MAX_CREDIT: usize = 1 << 16;
/// Half of this makes a batch of bulk, whatever its records are.
const STARTING_CREDIT: usize = 256;
/// For how long a session that has sent bulk counts among those that share the total credit.
const BULK_MEMORY: Duration = Duration::from_secs(1);
/// A client keeps a batch with contents open for 3 s. If its credit were cut meanwhile, its calls would have to wait until that
/// batch is saved. So the senders of this long share the total too, apart, so as to take nothing from those of the last second.
const LONG_BULK_MEMORY: Duration = Duration::from_secs(4);
/// Thousands of workers bring a little bulk to the shard of a busy scratch directory, which leaves each a tiny share. So those that
/// send this many records within two seconds are *heavy* senders, and share the total once more among themselves.
const HEAVY_RECORDS: usize = 128;

/// Each with when it came.
type Lane = VecDeque<(Instant, Command)>;

#[derive(Default)]
pub(crate) struct Intake {
    express: Lane,
    bulk: Lane,
    /// The real time.
    now: Instant,
    bytes: usize,
    /// How many batches each session has in `bulk`. Its later ones must not overtake them.
    in_bulk: FxHashMap<SessionId, usize>,
    latest_senders: BulkSenders,
    recent_senders: BulkSenders,
    heavy_senders: BulkSenders,
}

/// The sessions that have sent bulk in this period or the one before.
#[derive(Default)]
struct BulkSenders {
    /// Each with the number of its records.
    current: FxHashMap<SessionId, usize>,
    previous: FxHashMap<SessionId, usize>,
    since: Instant,
}

impl BulkSenders {
    /// Returns how many records the session has sent in both periods.
    fn add(&mut self, session: SessionId, records: usize) -> usize {
        let current = self.current.entry(session).or_default();
        *current += records;
        *current + self.previous.get(&session).unwrap_or(&0)
    }

    fn contains(&self, session: SessionId) -> bool {
        self.current.contains_key(&session) || self.previous.contains_key(&session)
    }

    /// Each one's part of the total credit.
    fn share(&self) -> usize {
        TOTAL_CREDIT / self.current.len().max(self.previous.len()).max(1)
    }

    fn tick(&mut self, now: Instant, period: Duration) {
        if now.since(self.since) >= period {
            (self.previous, self.since) = (std::mem::take(&mut self.current), now);
        }
    }
}

impl Intake {
    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(crate) fn is_full(&self) -> bool {
        self.bytes >= MAX_QUEUED_BYTES
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn set_time(&mut self, real: Instant) {
        self.now = real;
    }

    /// For how long the oldest command has been here, by the real clock.
    pub(crate) fn wait(&self, real: Instant) -> Duration {
        let oldest = self.express.front().into_iter().chain(self.bulk.front());
        oldest.map(|&(came, _)| real.since(came)).max().unwrap_or_default()
    }

    pub(crate) fn push(&mut self, command: Command) {
        self.bytes += command.weight();
        let has_many_records = command.weight_of_records() > EXPRESS_BYTES;
        let is_bulk = |session: &SessionId| match &command {
            Command::Batch { batch, .. }
            | Command::Vetted { batch, .. }
            | Command::Handback { handback: Handback { batch, .. }, .. }
                if has_many_records || batch.records.len() > EXPRESS_BYTES =>
            {
                true
            }
            _ => self.has_bulk_from(*session),
        };
        match command.stream().filter(is_bulk) {
            Some(session) => {
                *self.in_bulk.entry(session).or_default() += 1;
                // A small file's bytes use no credit, and all workers bring some to the shard of a scratch directory.
                let batch = command.batch().map(|(_, batch)| batch);
                if let Some(batch) = batch.filter(|it| has_many_records || it.tree_bytes() > EXPRESS_BYTES) {
                    self.note_sender(session, batch.count());
                }
                self.bulk.push_back((self.now, command));
            }
            None => self.express.push_back((self.now, command)),
        }
    }

    fn note_sender(&mut self, session: SessionId, records: usize) {
        self.recent_senders.add(session, records);
        if self.latest_senders.add(session, records) >= HEAVY_RECORDS {
            self.heavy_senders.add(session, records);
        }
    }

    pub(crate) fn has_bulk_from(&self, session: SessionId) -> bool {
        self.in_bulk.contains_key(&session)
    }

    pub(crate) fn has_any_from(&self, session: SessionId) -> bool {
        self.has_bulk_from(session) || self.express.iter().any(|(_, it)| it.stream() == Some(session))
    }

    /// The commands for one entry.
    pub(crate) fn take(&mut self) -> Vec<Command> {
        let mut commands = Vec::new();
        let mut taken = fill(&mut commands, &mut self.express, |_| true);
        // A batch in bulk may be the successor of one that is still in the express lane.
        let held_back: FxHashSet<SessionId> = self.express.iter().filter_map(|(_, it)| it.stream()).collect();
        let first_bulk = commands.len();
        taken += fill(&mut commands, &mut self.bulk, |next| {
            !next.stream().is_some_and(|id| held_back.contains(&id))
        });
        for session in commands[first_bulk..].iter().filter_map(Command::stream) {
            match self.in_bulk.get_mut(&session) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(self.in_bulk.remove(&session)),
            }
        }
        self.bytes -= taken;
        commands
    }

    /// How many records `session`, one of `sessions`, may keep unsaved.
    ///
    /// Those who are sending bulk share the total. The rest might all start in the same instant, so each
    /// gets only what would be its share then, or enough to be heard from if that is more.
    pub(crate) fn credit(&self, session: SessionId, sessions: usize) -> u32 {
        let idle_share =
            (TOTAL_CREDIT / sessions.max(1)).max(STARTING_CREDIT).min(self.latest_senders.share());
        let groups = [&self.latest_senders, &self.recent_senders, &self.heavy_senders]
            .into_iter()
            .filter(|it| it.contains(session));
        groups.map(BulkSenders::share).fold(idle_share, usize::max).min(MAX_CREDIT) as u32
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.latest_senders.tick(now, BULK_MEMORY);
        self.recent_senders.tick(now, LONG_BULK_MEMORY);
        self.heavy_senders.tick(now, LONG_BULK_MEMORY);
    }
}

/// Moves one lane's worth of commands, and returns their weight.
fn fill(commands: &mut Vec<Command>, lane: &mut Lane, may_go: impl Fn(&Command) -> bool) -> usize {
    let mut taken = 0;
    while let Some((_, command)) = lane.pop_front_if(|(_, next)| taken < LANE_BYTES && may_go(next)) {
        taken += command.weight();
        commands.push(command);
    }
    taken
}

#[cfg(test)]
mod tests {
    use deputy_proto::{
        Batch, Change, Ino, Kind, Name, PackId, Place, Record, Removal, Resident, Seq, Target, Timestamp,
        encode, encode_records,
    };

    use super::*;

    #[test]
    fn sessions_that_send_only_the_bytes_of_small_files_take_no_share_of_the_credit() {
        let mut intake = Intake::default();
        let bytes = vec![0; 4 * EXPRESS_BYTES];
        let resident = Resident { pack: PackId::shared(0, 0), offset: 0, bytes: bytes.clone().into() };
        for session in (1..=4000).map(SessionId) {
            let records = if session.0 == 1 {
                bytes.clone()
            } else {
                encode(&vec![Record::Resident(resident.clone())])
            };
            intake.push(Command::Batch { session, batch: Batch { seq: Seq(1), records: records.into() } });
        }
        assert_eq!(intake.credit(SessionId(1), 4000) as usize, MAX_CREDIT);
    }

    #[test]
    fn short_records_are_bulk_and_fill_an_entry_by_their_number() {
        let removed = Removal { target: Target { ino: Ino(2), kind: Kind::File }, retained: false };
        let place = Place { dir: Ino::ROOT, name: Name::new(b"a").unwrap() };
        let unlink = Record::Change(Change::Unlink { place, removed, time: Timestamp(0) });
        let (mut intake, records) = (Intake::default(), encode_records(&vec![unlink; STARTING_CREDIT / 2]));
        assert!(records.len() < EXPRESS_BYTES);
        for seq in (1..=100).map(Seq) {
            intake.push(Command::Batch {
                session: SessionId(1),
                batch: Batch { seq, records: records.clone() },
            });
        }
        assert_eq!(intake.credit(SessionId(1), 4000) as usize, MAX_CREDIT);
        assert!(intake.take().len() * STARTING_CREDIT / 2 < 6000);
    }

    fn send_bulk(intake: &mut Intake, session: SessionId) {
        let batch = Batch { seq: Seq(1), records: vec![0; 2 * EXPRESS_BYTES].into() };
        intake.push(Command::Batch { session, batch });
    }

    #[test]
    fn a_session_keeps_its_credit_while_its_next_batch_fills() {
        let mut intake = Intake::default();
        send_bulk(&mut intake, SessionId(1));
        for tenths in 0..=35 {
            intake.tick(Instant::default() + LONG_BULK_MEMORY + Duration::from_millis(100 * tenths));
        }
        assert_eq!(intake.credit(SessionId(1), 4000) as usize, MAX_CREDIT);
    }

    #[test]
    fn sessions_that_were_busy_seconds_ago_share_one_total_and_take_nothing_from_one_that_is() {
        let mut intake = Intake::default();
        (1..=512).for_each(|session| send_bulk(&mut intake, SessionId(session)));
        (1..=2).for_each(|periods| intake.tick(Instant::default() + periods * BULK_MEMORY));
        send_bulk(&mut intake, SessionId(1));
        let credits = [1, 2, 513].map(|session| intake.credit(SessionId(session), 4000) as usize);
        assert_eq!(credits, [MAX_CREDIT, TOTAL_CREDIT / 512, STARTING_CREDIT]);
    }

    fn send_records(intake: &mut Intake, session: u32, records: usize) {
        let records = encode_records(&vec![Record::Downgrade { ino: Ino(2) }; records]);
        intake.push(Command::Batch { session: SessionId(session), batch: Batch { seq: Seq(1), records } });
    }

    /// The workers whose trees are on the shard of a busy scratch directory.
    #[test]
    fn a_crowd_that_sends_a_few_dozen_records_each_leaves_the_heavy_senders_their_credit() {
        let mut intake = Intake::default();
        (1..=4000).for_each(|session| send_records(&mut intake, session, 40));
        let crowds_share = intake.credit(SessionId(1), 4000) as usize;
        assert_eq!(crowds_share, TOTAL_CREDIT / 4000);
        // That share makes batches of half its size, and they are enough to leave it.
        for session in 1..=100 {
            (0..3).for_each(|_| send_records(&mut intake, session, crowds_share / 2));
        }
        let credits = [1, 101].map(|session| intake.credit(SessionId(session), 4000) as usize);
        assert_eq!(credits, [TOTAL_CREDIT / 100, crowds_share]);
    }

    #[test]
    fn a_crowd_of_heavy_senders_shares_one_total() {
        let mut intake = Intake::default();
        (1..=4000).for_each(|session| send_records(&mut intake, session, HEAVY_RECORDS));
        assert_eq!(intake.credit(SessionId(1), 4000) as usize, TOTAL_CREDIT / 4000);
    }

    #[test]
    fn idle_sessions_that_all_start_at_once_have_a_bounded_backlog() {
        let mut intake = Intake::default();
        assert_eq!(intake.credit(SessionId(1), 2) as usize, MAX_CREDIT);
        assert_eq!(intake.credit(SessionId(1), 4000) as usize, STARTING_CREDIT);

        send_bulk(&mut intake, SessionId(1));
        assert_eq!(intake.credit(SessionId(1), 4000) as usize, MAX_CREDIT);
        assert_eq!(intake.credit(SessionId(2), 4000) as usize, STARTING_CREDIT);

        (1..=2).for_each(|periods| intake.tick(Instant::default() + periods * LONG_BULK_MEMORY));
        assert_eq!(intake.credit(SessionId(1), 4000) as usize, STARTING_CREDIT);
    }
}
