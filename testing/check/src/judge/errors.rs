//! Every error needs a reason that the documents give. A fault on servers alone is never one.

use rustix::io::Errno;

use super::access::may_have_had_effect;
use super::excuses::Excuses;
use super::history::Op;
use super::round::Round;
use super::story::{Promise, Violation};
use super::verdict::Tally;
use crate::record::{Call, Ino, Kind, SECOND, Time};

/// After this long, a file that was looked up but not opened may be gone.
const LOOKUP_LIFETIME: i64 = 10 * SECOND;
/// The recall timeout, less the time that it may take to start a change.
const STUCK: i64 = 4 * SECOND;

pub(super) fn check(
    round: &Round,
    op: &Op,
    excuses: Option<&Excuses>,
    tally: &mut Tally,
) -> Option<Violation> {
    let error = op.error?;
    let (worker, end) = (op.actor.worker, op.end + round.history.uncertainty);
    // A loss stays with a file or directory until it is reported, so anything since the tree was made counts.
    let since = if op.call == Call::Syncfs { op.last_settled } else { round.ops[0].start };
    let was_killed = || excuses.is_none_or(|excuses| excuses.was_killed(worker, since, end));
    let was_evicted = || excuses.is_none_or(|excuses| excuses.may_be_evicted(worker, since, end));
    let is_gone = || {
        let other = match op.call {
            Call::Fsync { ino }
            | Call::Rmdir { ino: Some(ino), .. }
            | Call::Rename { ino: Some(ino), .. } => Some(ino),
            Call::Link { from, .. } => Some(from.dir),
            _ => None,
        };
        op.call.directories().chain(other).any(|dir| round.registers.may_be_removed(dir, end))
    };
    let (is_allowed, claim) = match (error, &op.call) {
        (
            Errno::NOENT,
            Call::Lookup { .. }
            | Call::Unlink { .. }
            | Call::Rmdir { .. }
            | Call::Rename { .. }
            | Call::Link { .. },
        )
        | (Errno::EXIST, Call::Create { .. } | Call::Link { .. } | Call::Rename { replace: false, .. })
        | (Errno::NOTEMPTY, Call::Rmdir { .. }) => return None,
        (Errno::INVAL, &Call::Rename { to, ino, kind: Kind::Directory, .. }) => (
            ino.is_none_or(|moved| was_ever_within(round, to.dir, moved, end)),
            "EINVAL, though the new parent was never inside the directory",
        ),
        (Errno::NOENT, _) => (is_gone() || was_evicted(), "ENOENT, though nothing was removed or lost"),
        (Errno::STALE, call) => {
            let was_slow = call.directories().next().is_some() && op.end - op.start > LOOKUP_LIFETIME;
            (
                is_gone() || was_slow || was_evicted(),
                "ESTALE, though the directory was neither removed nor lost",
            )
        }
        (Errno::IO, _) => (
            was_evicted() || excuses.is_some_and(|excuses| may_report_an_unplaced_loss(round, op, excuses)),
            "EIO on a mount that was never away long enough to be evicted",
        ),
        (Errno::BUSY, _) => (
            excuses.is_none_or(|excuses| {
                excuses.store.iter().any(|stall| stall.meets(op.start, end))
                    || counted(met_a_stuck_change(round, op, excuses), &mut tally.stuck_changes)
            }),
            "EBUSY, though the store was not stalled and no mount was stuck between shards",
        ),
        _ if op.found_mount_dead() => (was_killed(), "the mount died by itself"),
        _ => (false, "an error that nothing in the documents allows"),
    };
    (!is_allowed).then(|| Violation::about(Promise::NothingFails, claim, op))
}

/// Whether some chain of parents, each from any time up to `by`, leads from `dir` to `ancestor`. A kernel may
/// still believe in any of them.
fn was_ever_within(round: &Round, dir: Ino, ancestor: Ino, by: Time) -> bool {
    let mut found = vec![dir];
    let mut next = 0;
    while let Some(&child) = found.get(next) {
        for op in round.ops.iter().filter(|op| op.start <= by) {
            let parent = match op.call {
                Call::Create { at, ino, .. } | Call::Lookup { at, ino } if ino == Some(child) => at.dir,
                Call::Rename { to, ino, .. } if ino == Some(child) && may_have_had_effect(op) => to.dir,
                _ => continue,
            };
            if !found.contains(&parent) {
                found.push(parent);
            }
        }
        next += 1;
    }
    found.contains(&ancestor)
}

/// This excuse is a limit of the design that a user would not expect, so every use is reported.
fn counted(applies: bool, uses: &mut u64) -> bool {
    *uses += u64::from(applies);
    applies
}

/// Whether this is an `fsync` on a directory, by a process that has had no successful `syncfs` since its mount
/// may have been evicted. A lost write whose directory the mount can't name fails that, however new the directory.
fn may_report_an_unplaced_loss(round: &Round, op: &Op, excuses: &Excuses) -> bool {
    let Call::Fsync { ino } = op.call else { return false };
    // The number of a directory that many make at once is not in the record of its `mkdir`. That of a file is.
    let makes_it_a_file = |other: &Op| match other.call {
        Call::Create { kind: Kind::File, ino: made, .. } | Call::OpenOrCreate { ino: made, .. } => {
            made == Some(ino)
        }
        _ => false,
    };
    !round.ops.iter().any(makes_it_a_file) && excuses.may_be_evicted(op.actor.worker, op.last_settled, op.end)
}

/// Whether another mount, which may have been unable to reach a shard, spent the call's wait inside a change
/// of names. Which changes span shards cannot be told from outside.
fn met_a_stuck_change(round: &Round, op: &Op, excuses: &Excuses) -> bool {
    let uncertainty = round.history.uncertainty;
    round.history.during(op.start, op.end).any(|other| {
        let (from, to) = (other.start.max(op.start), other.end.min(op.end));
        other.actor.worker != op.actor.worker
            && other.call.is_change()
            && other.call.directories().next().is_some()
            && other.error != Some(Errno::BUSY)
            && to - from + uncertainty >= STUCK
            && excuses.may_miss_a_shard(other.actor.worker, from, to)
    })
}
