//! What the faults allow: which mounts may have been evicted, and when everybody may have had to wait.

use rustc_hash::FxHashMap;

use super::span::Span;
use crate::record::{Fault, Harm, MILLISECOND, SECOND, Time, Worker};

/// A mount that is away for less than this is back well within the recall timeout, even after TCP has
/// doubled the gap by backing off.
const HARMLESS_SILENCE: i64 = 1300 * MILLISECOND;
/// TCP's next try comes this long after the first, and then as long again as it has waited.
const FIRST_RETRANSMISSION: i64 = 200 * MILLISECOND;
/// A mount that has been in trouble for this long is due no more patience.
const RECALL_TIMEOUT: i64 = 5 * SECOND;
/// Time to elect, catch up and reconnect once a fault is healed.
const RECOVERY: i64 = 5 * SECOND;
/// Time to notice that one server is of no use, and to go on without it.
const FAILOVER: i64 = 10 * SECOND;

#[derive(Default)]
pub(crate) struct Excuses {
    pub(super) servers: Vec<Span>,
    pub(super) store: Vec<Span>,
    /// Every time that a mount was killed, paused, cut off or far away.
    away: Vec<(Worker, Span)>,
    killed: Vec<(Worker, Span)>,
    distant: Vec<(Worker, Span)>,
    evictable: Vec<(Worker, Span)>,
    /// When others may have had to wait for a mount.
    patience: Vec<(Worker, Span)>,
}

/// One mount's silences that follow each other closely.
#[derive(Clone, Copy)]
struct Silence {
    from: Time,
    to: Time,
    /// Their sum, with each gap that is so short that TCP may have tried nothing in it.
    length: i64,
}

impl Silence {
    fn after(last: Option<Silence>, from: Time, to: Time) -> Silence {
        let Some(last) = last.filter(|last| from - last.to < RECOVERY) else {
            return Silence { from, to, length: to - from };
        };
        let to = to.max(last.to);
        let counted_from = if from - last.to <= last.length + FIRST_RETRANSMISSION { last.to } else { from };
        Silence { from: last.from, to, length: last.length + (to - counted_from) }
    }
}

impl Excuses {
    pub(crate) fn new(faults: &[Fault]) -> Excuses {
        let mut excuses = Excuses::default();
        let mut faults: Vec<_> = faults.iter().collect();
        faults.sort_by_key(|fault| fault.start());
        let mut last_silence: FxHashMap<Worker, Silence> = FxHashMap::default();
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
                    let silence = Silence::after(last_silence.get(&worker).copied(), start, end);
                    last_silence.insert(worker, silence);
                    if silence.length >= HARMLESS_SILENCE {
                        excuses.evictable.push((worker, aftermath(silence.from, silence.to)));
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

    pub(crate) fn was_killed(&self, worker: Worker, from: Time, to: Time) -> bool {
        self.killed.iter().any(|(victim, span)| *victim == worker && span.meets(from, to))
    }

    pub(crate) fn may_be_evicted(&self, worker: Worker, from: Time, to: Time) -> bool {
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
