//! The files whose locks this client takes and drops by itself, since nobody else is locking them.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Ino, Instant, LockTable, Seq, ShardId};

/// Custody of a file without locks ends after between one and two times this. Until then, another mount that locks the file
/// must wait for this one, and evict it if it is silent.
const IDLE: Duration = Duration::from_secs(1);
/// With this many files, those without locks go at once.
const CROWDED: usize = 512;
/// Of files and locks together. It is well within what a shard takes beyond its limit for a session.
const MAX_ITEMS: usize = 4096;

#[derive(Default)]
pub(crate) struct Custodies {
    files: BTreeMap<Ino, Custody>,
    /// In all their tables.
    locks: usize,
    next_sweep: Instant,
}

pub(crate) struct Custody {
    pub(crate) table: LockTable<()>,
    /// The client's work count when it began.
    pub(crate) work_before: u64,
    /// The batch that tells the shard of it, or zero if the shard gave it.
    pub(crate) claimed_in: Seq,
    used_at: Instant,
}

impl Custodies {
    pub(crate) fn contains(&self, ino: Ino) -> bool {
        self.files.contains_key(&ino)
    }

    pub(super) fn files(&self) -> impl Iterator<Item = Ino> {
        self.files.keys().copied()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.files.len() + self.locks < MAX_ITEMS
    }

    /// Does nothing if it has begun already.
    pub(crate) fn begin(&mut self, now: Instant, ino: Ino, work_before: u64, claimed_in: Seq) {
        let table = LockTable::default();
        self.files.entry(ino).or_insert(Custody { table, work_before, claimed_in, used_at: now });
    }

    pub(crate) fn end(&mut self, ino: Ino) -> Option<Custody> {
        self.files.remove(&ino).inspect(|custody| self.locks -= custody.table.len())
    }

    /// Returns `None` unless `ino` is in custody.
    pub(crate) fn with_table<T>(
        &mut self,
        now: Instant,
        ino: Ino,
        act: impl FnOnce(&mut LockTable<()>) -> T,
    ) -> Option<T> {
        let custody = self.files.get_mut(&ino)?;
        let before = custody.table.len();
        let result = act(&mut custody.table);
        (self.locks, custody.used_at) = (self.locks + custody.table.len() - before, now);
        Some(result)
    }

    /// The files whose custody should end now.
    pub(crate) fn take_idle(&mut self, now: Instant) -> Vec<Ino> {
        let is_crowded = self.files.len() >= CROWDED;
        if now < self.next_sweep && !is_crowded {
            return Vec::new();
        }
        self.next_sweep = now + IDLE;
        let is_idle = |custody: &Custody| {
            custody.table.is_empty() && (is_crowded || now.since(custody.used_at) >= IDLE)
        };
        self.files.iter().filter(|(_, custody)| is_idle(custody)).map(|(&ino, _)| ino).collect()
    }

    pub(super) fn on_session_end(&mut self, shard: ShardId) {
        self.files.retain(|ino, _| ino.origin() != shard);
        self.locks = self.files.values().map(|custody| custody.table.len()).sum();
    }
}
