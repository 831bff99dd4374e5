//! Promise 3's bound: a reader waits at most the recall timeout, while the servers, the store and its own
//! mount are well. No other call may hang either.

use super::excuses::{Excuses, Span};
use super::history::Op;
use super::story::{Promise, Violation};
use super::verdict::Tally;
use crate::record::{SECOND, Time};

/// The recall timeout, and the second that is allowed for evicting a dead holder.
const LONGEST_READ: i64 = 6 * SECOND;
/// A change may need several rights in turn, and a lock has a queue.
const LONGEST_CALL: i64 = 30 * SECOND;

pub(super) fn check(op: &Op, excuses: &Excuses, tally: &mut Tally) -> Option<Violation> {
    if op.end - op.start < SECOND {
        return None;
    }
    let own = excuses.away.iter().filter(|(worker, _)| *worker == op.actor.worker).map(|(_, span)| span);
    let mut spans: Vec<Span> = excuses.servers.iter().chain(&excuses.store).chain(own).copied().collect();
    // Each mount that fails may be one that the call needs, so the timeout starts anew then.
    spans.extend(excuses.failures.iter().map(|&time| Span { from: time, to: time }));
    spans.retain(|span| span.meets(op.start, op.end));
    spans.push(Span { from: op.end, to: Time::NEVER });
    spans.sort_by_key(|span| span.from);
    let (mut longest, mut well_since) = (0, op.start);
    for span in spans {
        longest = longest.max(span.from - well_since);
        well_since = well_since.max(span.to);
    }

    let (promise, limit) = if op.call.is_read() {
        tally.longest_read = tally.longest_read.max(longest);
        (Promise::BoundedWait, LONGEST_READ)
    } else {
        (Promise::Progress, LONGEST_CALL)
    };
    (longest > limit).then(|| {
        let seconds = longest as f64 / SECOND as f64;
        Violation::about(
            promise,
            format!("a call waited {seconds:.1} s with nothing wrong but other mounts"),
            op,
        )
    })
}
