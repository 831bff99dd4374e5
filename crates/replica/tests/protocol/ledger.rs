//! The simplest machine that shows every mistake: a list of numbers, each confirmed once it is applied.

use std::collections::VecDeque;
use std::error::Error;
use std::time::Duration;

use deputy_proto::{Instant, ServerId, decode, encode};
use deputy_replica::Machine;

const MAX_PROPOSED: usize = 16;

#[derive(Default)]
pub(crate) struct Ledger {
    pub numbers: Vec<u64>,
    pub era: u64,
    pub setbacks: usize,
    pub longest_lease: Duration,
    /// It fails to apply whatever comes next.
    pub is_broken: bool,
    pub queue_wait: Duration,
    /// Its unchecked refusal, which lasts until the next number.
    pub refusal: Option<u64>,
    /// It has a new one after every number.
    pub keeps_refusing: bool,
    pub size: u64,
    pub is_costly_to_move: bool,
    /// Each entry is padded by this much, with bytes that don't compress.
    padding: usize,
    is_leading: bool,
    pub waiting: VecDeque<u64>,
    proposed: VecDeque<u64>,
    confirmed: VecDeque<u64>,
}

impl Machine for Ledger {
    type Config = usize;
    type Snapshot = Vec<u64>;
    type Input = u64;
    type Output = u64;

    fn new(padding: usize) -> Ledger {
        Ledger { padding, ..Ledger::default() }
    }

    fn restore(padding: usize, numbers: Vec<u64>) -> Ledger {
        Ledger { numbers, ..Ledger::new(padding) }
    }

    fn snapshot(&self) -> Vec<u64> {
        self.numbers.clone()
    }

    fn size(&self) -> u64 {
        self.size
    }

    fn is_costly_to_move(&self) -> bool {
        self.is_costly_to_move
    }

    fn to_chunks(numbers: &Vec<u64>) -> impl Iterator<Item = Vec<u8>> {
        numbers.chunks(50).map(encode)
    }

    fn from_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Result<Vec<u64>, String> {
        let lists: Result<Vec<Vec<u64>>, _> = chunks.map(|chunk| decode(&chunk)).collect();
        Ok(lists.map_err(|error| error.to_string())?.concat())
    }

    fn lead(&mut self, _: Instant, era: u64) {
        self.era = era;
        assert!(!std::mem::replace(&mut self.is_leading, true), "told twice to lead");
    }

    fn on_setback(&mut self) {
        self.setbacks += 1;
    }

    fn longest_lease(&self) -> Duration {
        self.longest_lease
    }

    fn follow(&mut self, _: Option<ServerId>) {
        self.is_leading = false;
        self.waiting.clear();
        self.proposed.clear();
    }

    fn tick(&mut self, _: Instant) {}

    fn propose(&mut self, _: Instant) -> Option<Vec<u8>> {
        let number = self.waiting.pop_front_if(|_| self.proposed.len() < MAX_PROPOSED)?;
        self.proposed.push_back(number);
        let mut entry = vec![0; 8 + self.padding];
        fastrand::Rng::with_seed(number).fill(&mut entry);
        entry[..8].copy_from_slice(&number.to_le_bytes());
        Some(entry)
    }

    fn apply(&mut self, _: Instant, entry: &[u8]) -> Result<(), Box<dyn Error>> {
        if std::mem::take(&mut self.is_broken) {
            return Err("broken".into());
        }
        let number = u64::from_le_bytes(*entry.first_chunk().unwrap());
        self.numbers.push(number);
        self.refusal = self.keeps_refusing.then_some(number);
        if self.is_leading {
            assert_eq!(self.proposed.pop_front(), Some(number), "a leader applies just what it proposed");
            self.confirmed.push_back(number);
        }
        Ok(())
    }

    fn unchecked_refusal(&self) -> Option<u64> {
        self.refusal
    }

    fn has_checked(&self, numbers: &Vec<u64>) -> bool {
        numbers.len() < self.numbers.len()
    }

    fn on_input(&mut self, _: Instant, number: u64) {
        if self.is_leading {
            self.waiting.push_back(number);
        }
    }

    fn set_queue_wait(&mut self, wait: Duration) {
        self.queue_wait = wait;
    }

    fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_PROPOSED
    }

    fn poll_output(&mut self) -> Option<u64> {
        self.confirmed.pop_front()
    }
}
