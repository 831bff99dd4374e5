//! The jobs that a replica has given its disk.

use std::collections::VecDeque;

use crate::machine::Machine;
use crate::storage::Job;

pub(crate) struct Jobs<M: Machine> {
    /// Those that the host has yet to take. Emptied in every round.
    queue: VecDeque<Job<M>>,
    unfinished: usize,
}

impl<M: Machine> Jobs<M> {
    pub(crate) fn new() -> Jobs<M> {
        Jobs { queue: VecDeque::new(), unfinished: 0 }
    }

    pub(crate) fn start(&mut self, job: Job<M>) {
        self.unfinished += 1;
        self.queue.push_back(job);
    }

    pub(crate) fn poll(&mut self) -> Option<Job<M>> {
        self.queue.pop_front()
    }

    pub(crate) fn on_finished(&mut self) {
        self.unfinished -= 1;
    }

    pub(crate) fn unfinished(&self) -> usize {
        self.unfinished
    }
}
