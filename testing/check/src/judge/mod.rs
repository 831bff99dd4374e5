//! The judge: holds records against the promises. `docs/PROMISES.md` gives the rules and their reasons.
//!
//! Every rule is a necessary condition, so a violation is a proof and not a suspicion. The hard part is that a
//! change which was not saved may vanish. So the judge first works out what is known of each change's
//! [`fate`], then asks of each name and each cell of a file whether some order of the calls explains every
//! answer ([`register`]). That may settle more fates, and it goes round until nothing more is learnt.

mod access;
mod births;
mod errors;
mod excuses;
mod fate;
mod history;
mod moment;
mod mount;
mod mtime;
mod op;
mod prefix;
mod read_only;
mod register;
mod round;
mod sizes;
mod span;
mod story;
#[cfg(test)]
mod tests;
mod tree;
mod turns;
mod unique;
mod verdict;
mod waits;
mod whereabouts;

use rayon::prelude::*;

pub(crate) use self::excuses::Excuses;
pub(crate) use self::history::History;
use self::op::Op;
use self::round::{MOST_STORIES, Round};
use self::story::Violation;
pub use self::verdict::OpenMisses;
use self::verdict::Tally;
pub(crate) use self::verdict::Verdict;
use crate::record::Fault;

/// Without `faults`, any error that some fault could cause is allowed, and waits are not judged.
pub(crate) fn judge(history: &History, faults: Option<&[Fault]>) -> Verdict {
    let excuses = faults.map(Excuses::new);
    let mut verdict = Verdict::new(history, faults);
    verdict.violations = unique::check_inode_numbers(history);
    let rounds: Vec<_> =
        history.rounds.par_iter().map(|(_, ops)| judge_round(history, ops, excuses.as_ref())).collect();
    for (violations, tally) in rounds {
        verdict.violations.extend(violations);
        verdict.tally.add(&tally);
    }
    verdict.violations.sort_by_key(|violation| violation.time());
    verdict.set_open_misses_apart();
    verdict
}

fn judge_round(history: &History, ops: &[Op], excuses: Option<&Excuses>) -> (Vec<Violation>, Tally) {
    let mut round = Round::new(history, ops);
    let mut tally = Tally::default();
    let mut violations = round.explain_every_key();
    for (mut violation, keys) in round.fates.contradictions().take(MOST_STORIES) {
        keys.into_iter().for_each(|(id, key)| round.tell_witness(id, key, &mut violation));
        violations.push(violation);
    }
    violations.extend(moment::check_listings(&round).take(MOST_STORIES));
    violations
        .extend(excuses.into_iter().flat_map(|excuses| sizes::check(&round, excuses)).take(MOST_STORIES));
    violations.extend(mtime::check(&round));
    violations.extend(excuses.map(|excuses| mtime::check_finished(&round, excuses)).unwrap_or_default());
    for (id, op) in ops.iter().enumerate().filter(|(_, op)| op.end < history.horizon) {
        violations.extend(unique::check_listing(op));
        violations.extend(round.check_bytes(op));
        violations.extend(read_only::check(history, op));
        violations.extend(errors::check(&round, op, excuses));
        violations.extend(excuses.and_then(|excuses| waits::check(&round, op, excuses, &mut tally)));
        tally.count(history, op, round.fates.of(id));
    }
    (violations, tally)
}
