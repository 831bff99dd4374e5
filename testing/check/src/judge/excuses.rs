//! What the faults allow: which mounts may have been evicted, and when everybody may have had to wait.

use rustc_hash::FxHashMap;

use crate::record::{Fault, Harm, MILLISECOND, SECOND, Time, Worker};

/// A mount that is away for less than this is back well within the recall timeout, even after TCP has
/// doubled the gap by backing off.
const HARMLESS_SILENCE: i64 = 1300 * MILLISECOND;
/// A mount that can still send counts as failed this long after it stopped hearing.
const DEAFNESS_SHOWS: i64 = 2 * SECOND;
/// Time to elect, catch up and reconnect once a fault is healed.
const RECOVERY: i64 = 5 * SECOND;

/// From the start of a fault until its effects must have ended.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub from: Time,
    pub to: Time,
}

impl Span {
    /// TCP may take as long again as the fault to try a connection once more.
    fn after(from: Time, healed: Time) -> Span {
        let to = if healed == Time::NEVER { healed } else { healed + (healed - from).max(RECOVERY) };
        Span { from, to }
    }

    pub(super) fn meets(&self, from: Time, to: Time) -> bool {
        self.from <= to && from <= self.to
    }
}

#[derive(Default)]
pub(super) struct Excuses {
    pub servers: Vec<Span>,
    pub store: Vec<Span>,
    /// Every time that a mount was killed, paused or cut off.
    pub away: Vec<(Worker, Span)>,
    /// When each of those counts as having failed.
    pub failures: Vec<Time>,
    partly_cut_off: Vec<(Worker, Span)>,
    /// When a mount could exchange nothing with any server, with no time for recovery added.
    silent: Vec<(Worker, Span)>,
    killed: Vec<(Worker, Span)>,
    evictable: Vec<(Worker, Span)>,
}

impl Excuses {
    pub(super) fn new(faults: &[Fault]) -> Excuses {
        let mut excuses = Excuses::default();
        let mut faults: Vec<_> = faults.iter().collect();
        faults.sort_by_key(|fault| fault.start());
        // Short silences that follow each other closely count as one long one.
        let mut last_silence: FxHashMap<Worker, (Time, Time)> = FxHashMap::default();
        for fault in faults {
            let (start, end) = (fault.start(), fault.end());
            let span = Span::after(start, end);
            match fault.harm {
                Harm::MountKilled | Harm::MountSilenced => excuses.failures.push(start),
                Harm::MountDeafened => excuses.failures.extend([start, start + DEAFNESS_SHOWS]),
                _ => {}
            }
            match fault.worker.filter(|_| fault.harm != Harm::Nothing) {
                Some(worker) if fault.is_partial => excuses.partly_cut_off.push((worker, span)),
                Some(worker) => excuses.silent.push((worker, Span { from: start, to: end })),
                None => {}
            }
            match (fault.harm, fault.worker) {
                (Harm::Servers, _) => excuses.servers.push(span),
                (Harm::Store, _) => excuses.store.push(span),
                (Harm::MountKilled, Some(worker)) => {
                    excuses.away.push((worker, span));
                    excuses.killed.push((worker, span));
                }
                (Harm::MountSilenced | Harm::MountDeafened, Some(worker)) => {
                    excuses.away.push((worker, span));
                    let silence = last_silence.entry(worker).or_insert((start, end));
                    *silence = if start < silence.1 + RECOVERY {
                        (silence.0, end.max(silence.1))
                    } else {
                        (start, end)
                    };
                    if silence.1 - silence.0 >= HARMLESS_SILENCE {
                        excuses.evictable.push((worker, Span::after(silence.0, silence.1)));
                    }
                }
                _ => {}
            }
        }
        excuses
    }

    /// Whether the mount may have lacked one shard between the two times, and yet seemed alive at the end.
    pub(super) fn may_miss_a_shard(&self, worker: Worker, from: Time, to: Time) -> bool {
        let own = |(victim, span): &(Worker, Span)| (*victim == worker).then_some(*span);
        let mut outages = self.servers.iter().copied().chain(self.partly_cut_off.iter().filter_map(own));
        let mut silences = self.silent.iter().filter_map(own);
        outages.any(|span| span.meets(from, to))
            && !silences.any(|span| span.from + DEAFNESS_SHOWS <= to && to <= span.to)
    }

    pub(super) fn was_killed(&self, worker: Worker, from: Time, to: Time) -> bool {
        self.killed.iter().any(|(victim, span)| *victim == worker && span.meets(from, to))
    }

    pub(super) fn may_be_evicted(&self, worker: Worker, from: Time, to: Time) -> bool {
        self.evictable.iter().any(|(victim, span)| *victim == worker && span.meets(from, to))
    }
}
