//! What the faults allow: which mounts may have been evicted, and when everybody may have had to wait.

use rustc_hash::FxHashMap;

use super::span::Span;
use crate::record::{Fault, Harm, MILLISECOND, SECOND, Time, Worker};

/// A mount that is away for less than this is back well within the recall timeout, even after TCP has
/// doubled the gap by backing off.
const HARMLESS_SILENCE: i64 = 1300 * MILLISECOND;
/// A mount that has been in trouble for this long is due no more patience.
const RECALL_TIMEOUT: i64 = 5 * SECOND;
/// Time to elect, catch up and reconnect once a fault is healed.
const RECOVERY: i64 = 5 * SECOND;
/// Time to notice that one server is of no use, and to go on without it.
const FAILOVER: i64 = 10 * SECOND;

#[derive(Default)]
pub(super) struct Excuses {
    pub servers: Vec<Span>,
    pub store: Vec<Span>,
    /// Every time that a mount was killed, paused, cut off or far away.
    away: Vec<(Worker, Span)>,
    killed: Vec<(Worker, Span)>,
    distant: Vec<(Worker, Span)>,
    evictable: Vec<(Worker, Span)>,
    /// When others may have had to wait for a mount.
    patience: Vec<(Worker, Span)>,
}

impl Excuses {
    pub(super) fn new(faults: &[Fault]) -> Excuses {
        let mut excuses = Excuses::default();
        let mut faults: Vec<_> = faults.iter().collect();
        faults.sort_by_key(|fault| fault.start());
        // Short silences that follow each other closely count as one long one.
        let mut last_silence: FxHashMap<Worker, (Time, Time)> = FxHashMap::default();
        for fault in &faults {
            let (start, end) = (fault.start(), fault.end());
            let span = aftermath(start, end);
            excuses.servers.extend(waits_of_a_cold_start(fault, &faults));
            match (fault.harm, fault.worker) {
                (Harm::Servers, _) => excuses.servers.push(span),
                (Harm::OneServer, _) => {
                    excuses.servers.push(Span { from: start, to: span.to.min(start + FAILOVER) });
                    excuses.servers.push(aftermath(end, end));
                }
                (Harm::Store, _) => excuses.store.push(span),
                (Harm::MountKilled, Some(worker)) => {
                    excuses.away.push((worker, span));
                    excuses.killed.push((worker, span));
                    excuses.patience.push((worker, Span { from: start, to: start + RECALL_TIMEOUT }));
                }
                (Harm::MountDistant, Some(worker)) => {
                    excuses.away.push((worker, span));
                    excuses.patience.push((worker, Span { from: start, to: end }));
                    excuses.distant.push((worker, Span { from: start, to: end }));
                }
                (Harm::MountSilenced, Some(worker)) => {
                    excuses.away.push((worker, span));
                    excuses
                        .patience
                        .push((worker, Span { from: start, to: end.min(start + RECALL_TIMEOUT) }));
                    let silence = last_silence.entry(worker).or_insert((start, end));
                    *silence = if start < silence.1 + RECOVERY {
                        (silence.0, end.max(silence.1))
                    } else {
                        (start, end)
                    };
                    if silence.1 - silence.0 >= HARMLESS_SILENCE {
                        excuses.evictable.push((worker, aftermath(silence.0, silence.1)));
                    }
                }
                _ => {}
            }
        }
        excuses
    }

    pub(super) fn away(&self, worker: Worker) -> impl Iterator<Item = Span> {
        self.away.iter().filter(move |(victim, _)| *victim == worker).map(|(_, span)| *span)
    }

    pub(super) fn patience(&self) -> impl Iterator<Item = (Worker, Span)> {
        self.patience.iter().copied()
    }

    pub(super) fn distant(&self) -> impl Iterator<Item = (Worker, Span)> {
        self.distant.iter().copied()
    }

    /// Whether no server, store or mount was in trouble.
    pub(super) fn is_calm(&self, from: Time, to: Time) -> bool {
        let mounts = self.away.iter().map(|(_, span)| span);
        !self.servers.iter().chain(&self.store).chain(mounts).any(|span| span.meets(from, to))
    }

    pub(super) fn was_killed(&self, worker: Worker, from: Time, to: Time) -> bool {
        self.killed.iter().any(|(victim, span)| *victim == worker && span.meets(from, to))
    }

    pub(super) fn may_be_evicted(&self, worker: Worker, from: Time, to: Time) -> bool {
        self.evictable.iter().any(|(victim, span)| *victim == worker && span.meets(from, to))
    }
}

/// Servers that restart together while the store can't be read wait until it can. One that restarts alone does not.
fn waits_of_a_cold_start(fault: &Fault, all: &[&Fault]) -> Vec<Span> {
    if fault.restarts == 0 || fault.end() == Time::NEVER {
        return Vec::new();
    }
    let (back, ready) = (fault.end(), fault.end() + SECOND);
    let meanwhile = || all.iter().filter(|other| other.start() <= ready && other.end() >= fault.start());
    let is_cold = meanwhile().map(|other| other.restarts).sum::<usize>() > 1;
    let is_unreadable = |other: &Fault| other.harm == Harm::Store && !other.is_only_full;
    let outages = meanwhile().filter(|other| is_cold && is_unreadable(other) && other.end() >= back);
    outages.map(|outage| Span { from: back, to: aftermath(outage.end(), outage.end()).to }).collect()
}

/// From the start of a fault until its effects must have ended. TCP may take as long again as the fault to try a
/// connection once more.
fn aftermath(from: Time, healed: Time) -> Span {
    let to = if healed == Time::NEVER { healed } else { healed + (healed - from).max(RECOVERY) };
    Span { from, to }
}
