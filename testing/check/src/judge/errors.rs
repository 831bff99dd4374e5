//! Every error needs a reason that the documents give. Another node's trouble is never one.

use rustix::io::Errno;

use super::excuses::Excuses;
use super::op::{Op, may_have_had_effect};
use super::round::Round;
use super::story::{Promise, Violation};
use crate::record::{Call, Entry, Ino, Kind, MILLISECOND, SECOND, Time};

/// After this long, a file that was looked up but not opened may be gone.
const LOOKUP_LIFETIME: i64 = 10 * SECOND;
/// A mount that has not heard of a `close` after this long has been evicted.
const RELEASE_TIME: i64 = 10 * SECOND;
/// The same with no fault. It is a holder's patience.
const CALM_RELEASE_TIME: i64 = 2200 * MILLISECOND;

pub(super) fn check(round: &Round, op: &Op, excuses: Option<&Excuses>) -> Option<Violation> {
    let error = op.error?;
    let (worker, end) = (op.actor.worker, op.end + round.history.uncertainty);
    // Descriptors of what a loss hit fail for as long as the tree lasts.
    let since = op.last_settled.min(round.ops[0].start);
    let was_killed_since = |since| excuses.is_none_or(|excuses| excuses.was_killed(worker, since, end));
    let was_evicted_since = |since| excuses.is_none_or(|excuses| excuses.may_be_evicted(worker, since, end));
    let (was_killed, was_evicted) = (|| was_killed_since(since), || was_evicted_since(since));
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
            ino.is_none_or(|moved| {
                round.tree.may_be_within(to.dir, moved, end, |dir, at| has_left(round, dir, at, op))
            }),
            "EINVAL, though the new parent was not inside the directory",
        ),
        (Errno::NOENT, _) => (is_gone() || was_evicted(), "ENOENT, though nothing was removed or lost"),
        (Errno::STALE, call) => {
            let was_slow = call.directories().next().is_some() && op.end - op.start > LOOKUP_LIFETIME;
            (
                is_gone() || was_slow || was_evicted(),
                "ESTALE, though the directory was neither removed nor lost",
            )
        }
        (Errno::IO, _) if was_evicted() && may_have_lost_its_file(round, op) => return None,
        (Errno::IO, call) if call.is_read() || matches!(call, Call::Lock { .. } | Call::Close { .. }) => (
            false,
            "EIO from a call that changes nothing, on a file that can have lost neither changes nor locks",
        ),
        // A loss is over once a `syncfs` has succeeded.
        (Errno::IO, _) => (
            was_evicted_since(op.last_settled) || was_killed_since(op.last_settled),
            "EIO on a mount that was neither killed nor away long enough to be evicted, since its last syncfs",
        ),
        (Errno::TXTBSY, _) => {
            (may_be_reserved(round, op, excuses), "ETXTBSY, though no other mount had the file mapped")
        }
        (Errno::CANCELED, Call::AcceptLoss) => {
            (was_killed(), "`deputy loss --accept` failed on a live mount")
        }
        _ if op.found_mount_dead() => (was_killed(), "the mount died by itself"),
        _ => (false, "an error that nothing in the documents allows"),
    };
    (!is_allowed).then(|| Violation::about(Promise::NothingFails, claim, op))
}

/// Whether a kept rename had taken the name `at` from `dir` before `call`, and none can have given it back.
fn has_left(round: &Round, dir: Ino, at: Entry, call: &Op) -> bool {
    let precedes = |first: &Op, second: &Op| first.end + round.history.uncertainty < second.start;
    let may_undo = |op: &Op, leaving: &Op| {
        matches!(op.call, Call::Rename { to, ino, .. } if to == at && ino.is_none_or(|it| it == dir))
            && may_have_had_effect(op)
            && !precedes(call, op)
            && (op.error.is_some() || !precedes(op, leaving))
    };
    round.ops.iter().enumerate().any(|(id, leaving)| {
        matches!(leaving.call, Call::Rename { from, ino, .. } if from == at && ino == Some(dir))
            && round.fates.is_kept(id)
            && leaving.error.is_none()
            && precedes(leaving, call)
            && !round.ops.iter().any(|op| may_undo(op, leaving))
    })
}

/// Whether another mount had mapped the call's file, and may not have heard of its last `close`.
fn may_be_reserved(round: &Round, call: &Op, excuses: Option<&Excuses>) -> bool {
    let end = call.end + round.history.uncertainty;
    let opened = if let Call::Lookup { at, .. } = call.call { Some(at) } else { None };
    round.ops.iter().any(|map| {
        let Call::Map { file } = map.call else { return false };
        let is_its_name = |at| round.tree.names(file, Time::NEVER).any(|name| name == at);
        let is_long_closed = |op: &Op| {
            let is_calm = || excuses.is_some_and(|excuses| excuses.is_calm(op.start, end));
            op.actor == map.actor
                && matches!(op.call, Call::Close { file: closed, .. } if closed == file)
                && op.end + if is_calm() { CALM_RELEASE_TIME } else { RELEASE_TIME } < call.start
        };
        map.actor.worker != call.actor.worker
            && map.error.is_none()
            && map.start <= end
            && (call.call.open_file() == Some(file)
                || opened.into_iter().chain(call.call.entries()).any(is_its_name))
            && !round.ops.iter().any(is_long_closed)
    })
}

/// Whether the call is on a descriptor of a file that may have lost changes or locks, or of a directory, which any loss hits.
fn may_have_lost_its_file(round: &Round, call: &Op) -> bool {
    let Some(file) = call.call.open_file() else { return false };
    let shows_a_directory = |op: &Op| {
        op.call.directories().any(|dir| dir == file)
            || matches!(op.call, Call::Create { kind: Kind::Directory, .. })
                && op.call.subject() == Some(file)
    };
    if matches!(call.call, Call::Fsync { .. }) && round.ops.iter().any(shows_a_directory) {
        return true;
    }
    let mut earlier =
        round.ops.iter().filter(|op| op.actor.worker == call.actor.worker && op.start <= call.end);
    let is_other = |op: &Op| !std::ptr::eq(op, call);
    // Removing or replacing one of its names changes its link count.
    let is_its_name = |at| round.tree.names(file, Time::NEVER).any(|name| name == at);
    earlier.any(|op| {
        is_other(op)
            && (op.call == Call::Lock { file }
                || op.call.subject() == Some(file)
                || matches!(op.call, Call::OpenOrCreate { ino, .. } if ino == Some(file))
                || op.call.entries().any(is_its_name))
    })
}
