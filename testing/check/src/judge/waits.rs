//! Promise 3's bound: a reader waits at most the recall timeout. No other call may hang either.
//!
//! The clock stops only while a service that the call needs is down, or its own mount is. Nothing sets it back:
//! neither a new leader, nor the failure of one more mount.

use super::excuses::Excuses;
use super::op::Op;
use super::round::Round;
use super::span::Span;
use super::story::{Promise, Violation};
use super::turns::{three_in_turn, time_beside_distance};
use super::verdict::Tally;
use crate::record::{Call, Entry, Ino, Name, SECOND, Time};

/// The recall timeout, and the second that is allowed for evicting a dead holder.
const LONGEST_READ: i64 = 6 * SECOND;
/// A change may need several rights in turn, and a lock has a queue.
const LONGEST_CALL: i64 = 30 * SECOND;

pub(super) fn check(round: &Round, op: &Op, excuses: &Excuses, tally: &mut Tally) -> Option<Violation> {
    if op.end - op.start < SECOND {
        return None;
    }
    let during = |spans: &[Span]| -> Vec<Span> {
        spans.iter().filter(|span| span.meets(op.start, op.end)).copied().collect()
    };
    let (servers, store) = (during(&excuses.servers), during(&excuses.store));
    let is_spared = !store.is_empty() && !may_need_the_store(round, op);
    let excused: Vec<Span> =
        excuses.away(op.actor.worker).chain(store.into_iter().filter(|_| !is_spared)).collect();
    let excused = during(&excused);
    let served: Vec<Span> = round.history.mount(op).served(round.history.shards, op.start, op.end).collect();

    let edges = [&servers, &excused, &served].into_iter().flatten().flat_map(|span| [span.from, span.to]);
    let mut edges: Vec<Time> =
        edges.chain([op.start, op.end]).map(|time| time.clamp(op.start, op.end)).collect();
    edges.sort_unstable();
    let counts = |from: Time| {
        let is_in = |spans: &[Span]| spans.iter().any(|span| span.from <= from && from < span.to);
        !is_in(&excused) && (!is_in(&servers) || is_in(&served))
    };
    let clock = |time: Time| -> i64 {
        let counted = edges.windows(2).filter(|pair| counts(pair[0]));
        counted.map(|pair| pair[1].min(time) - pair[0].min(time)).sum()
    };
    let waited = clock(op.end);

    let (promise, limit) = if op.call.is_read() {
        tally.longest_read = tally.longest_read.max(waited);
        (if is_spared { Promise::SavedStaysReadable } else { Promise::BoundedWait }, LONGEST_READ)
    } else {
        (Promise::Progress, LONGEST_CALL)
    };
    if waited <= limit {
        return None;
    }
    let is_for_distance = promise == Promise::BoundedWait
        && waited <= LONGEST_CALL
        && waited - time_beside_distance(round, op, excuses, clock) <= limit;
    let promise = if is_for_distance { Promise::BesideDistance } else { promise };
    let waited = format!("a call waited {:.1} s", waited as f64 / SECOND as f64);
    Some(match op.call.is_read().then(|| three_in_turn(round, op, excuses, clock)).flatten() {
        Some(holders) => {
            let names: Vec<_> = holders.iter().map(|holder| format!("mount-{}", holder.0)).collect();
            Violation::about(Promise::ThreeInTurn, format!("{waited} for {}", names.join(", then ")), op)
        }
        None => Violation::about(promise, format!("{waited} while all that it needs was serving"), op),
    })
}

/// All calls may, but those that read names and attributes of what is saved and untouched since.
fn may_need_the_store(round: &Round, op: &Op) -> bool {
    let (from, to) = (op.start - round.history.uncertainty, op.end + round.history.uncertainty);
    // Attempts count too: they may wait for what is unsaved, ahead of the reader.
    let is_unsaved = |other: &&Op| {
        let saving = round.history.mount(other).syncfs_after(other.end);
        !other.call.is_read() && other.start <= to && saving.is_none_or(|syncfs| from <= syncfs.end)
    };
    let unsaved: Vec<&Op> = round.ops.iter().filter(is_unsaved).collect();
    let is_name_touched =
        |at: Entry| unsaved.iter().any(|other| other.call.entries().any(|entry| entry == at));
    let is_inode_touched = |ino: Ino| {
        round.tree.names(ino, Time::NEVER).any(is_name_touched)
            || unsaved
                .iter()
                .any(|other| other.call.subject() == Some(ino) || other.call == Call::Lock { file: ino })
    };
    let changes_in =
        |dir: Ino| unsaved.iter().filter(move |other| other.call.entries().any(|at| at.dir == dir));
    match op.call {
        Call::Peek { slot } => {
            let others = round.history.mounts().filter(|(worker, _)| *worker != op.actor.worker);
            let mut probes = others.flat_map(|(_, mount)| mount.probes_during(from, to));
            probes.any(|probe| matches!(probe.call, Call::Probe { slot: probed, .. } if probed == slot))
        }
        // Other rounds change that directory too.
        Call::Lookup { at, .. } if matches!(at.name, Name::Round(_)) => true,
        Call::Lookup { at, .. } => {
            // The kernel locks a directory for as long as a change in it lasts, or an `fsync` of it.
            let syncs = unsaved.iter().filter(|other| other.call == Call::Fsync { ino: at.dir });
            let is_locked = changes_in(at.dir)
                .chain(syncs)
                .any(|other| other.actor.worker == op.actor.worker && op.start <= other.end);
            is_locked || is_name_touched(at) || round.tree.inodes(at).chain([at.dir]).any(is_inode_touched)
        }
        // One `stat` by name is recorded as a lookup too, and judged as that.
        Call::Stat { file, .. } => {
            let is_twin =
                |other: &Op| (other.actor, other.start) == (op.actor, op.start) && other.call != op.call;
            is_inode_touched(file) || round.ops.iter().any(is_twin)
        }
        Call::List { dir, .. } | Call::StatDirectory { dir, .. } => {
            is_inode_touched(dir) || changes_in(dir).next().is_some()
        }
        _ => true,
    }
}
