//! The least machine that has a history: a list of entries, in eras that have names.

use std::collections::VecDeque;
use std::error::Error;

use deputy_history::vouching::Eras;
use deputy_proto::{Instant, Moment, ServerId, decode, encode};
use deputy_replica::Machine;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    /// No two saves have the same, in any history.
    pub number: u64,
    /// Whether its contents are in the store.
    pub has_pack: bool,
    pub era: u64,
    /// It comes from the process that first led that era.
    pub era_name: u64,
}

#[derive(Default)]
pub(super) struct Ledger {
    pub entries: Vec<Entry>,
    process: u64,
    /// The era in which it leads.
    leads: Option<u64>,
    waiting: VecDeque<Entry>,
    confirmed: VecDeque<usize>,
}

impl Machine for Ledger {
    /// A number that no other process has.
    type Config = u64;
    type Snapshot = Vec<Entry>;
    /// A number, and whether it has a pack.
    type Input = (u64, bool);
    /// The place of an entry that it confirms.
    type Output = usize;

    fn new(process: u64) -> Ledger {
        Ledger { process, ..Ledger::default() }
    }

    fn restore(process: u64, entries: Vec<Entry>) -> Ledger {
        Ledger { entries, ..Ledger::new(process) }
    }

    fn snapshot(&self) -> Vec<Entry> {
        self.entries.clone()
    }

    fn to_chunks(entries: &Vec<Entry>) -> impl Iterator<Item = Vec<u8>> {
        std::iter::once(encode(entries))
    }

    fn from_chunks(mut chunks: impl Iterator<Item = Vec<u8>>) -> Result<Vec<Entry>, String> {
        decode(&chunks.next().unwrap_or_default()).map_err(|error| error.to_string())
    }

    fn lead(&mut self, _: Instant, era: u64) {
        self.leads = Some(era);
    }

    fn last_upload(&self) -> Moment {
        Moment(self.entries.iter().rfind(|it| it.has_pack).map_or(0, |it| it.number))
    }

    fn follow(&mut self, _: Option<ServerId>) {
        self.leads = None;
        self.waiting.clear();
    }

    fn tick(&mut self, _: Instant) {}

    fn propose(&mut self, _: Instant) -> Option<Vec<u8>> {
        self.waiting.pop_front().map(|it| encode(&it))
    }

    fn apply(&mut self, _: Instant, entry: &[u8]) -> Result<(), Box<dyn Error>> {
        self.confirmed.extend(self.leads.map(|_| self.entries.len()));
        self.entries.push(decode(entry)?);
        Ok(())
    }

    fn on_input(&mut self, _: Instant, (number, has_pack): (u64, bool)) {
        if let Some(era) = self.leads {
            // A shard's first era has no name either.
            let era_name = if era > self.era() { self.process } else { self.name_of_era(era) };
            self.waiting.push_back(Entry { number, has_pack, era, era_name });
        }
    }

    fn is_full(&self) -> bool {
        false
    }

    fn poll_output(&mut self) -> Option<usize> {
        self.confirmed.pop_front()
    }
}

impl Eras for Ledger {
    fn era(&self) -> u64 {
        self.entries.last().map_or(0, |it| it.era)
    }

    fn name_of_era(&self, era: u64) -> u64 {
        self.entries.iter().rfind(|it| it.era == era).map_or(era, |it| it.era_name)
    }
}
