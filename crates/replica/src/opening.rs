//! Who votes after an override, and the entry with which the winner opens its term.
//!
//! The best log that is left may be older than a membership that some server remembers. The servers that this log names
//! may have left since, and take no part. So until an entry has been applied after the override, Raft goes by the
//! membership that is known. The first such entry must then say the same, or the log's would come back into force.

use deputy_proto::ServerId;

use crate::membership::Membership;

/// The membership that `winner` must log first, if any. `logged` are the last that it has applied, and those after it.
///
/// A learner wins only if the voters have lost what it holds, and by their votes alone. It then gives itself one.
pub(crate) fn opening(
    winner: ServerId,
    has_vote: bool,
    known: &Membership,
    logged: &[&Membership],
) -> Option<Membership> {
    let (known, last) = (known.in_era(0), *logged.last()?);
    let is_logged = logged.contains(&&known);
    if is_logged && has_vote {
        return None;
    }
    let version = known.version.max(last.version) + 1;
    let mut members = Membership { version, ..if is_logged { last.clone() } else { known } };
    if !members.voters.contains(&winner) {
        members.learners.retain(|learner| *learner != winner);
        members.voters.push(winner);
    }
    Some(members)
}
