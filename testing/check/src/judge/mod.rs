//! The judge: holds records against the promises. `docs/PROMISES.md` gives the rules and their reasons.
//!
//! Every rule is a necessary condition, so a violation is a proof and not a suspicion. The hard part is that a
//! change which was not saved may vanish. So the judge first works out what is known of each change's
//! [`fate`], then asks of each name and each cell of a file whether some order of the calls explains every
//! answer ([`register`]). That may settle more fates, and it goes round until nothing more is learnt.

mod access;
mod errors;
mod excuses;
mod fate;
mod history;
mod links;
mod moment;
mod mount;
mod mtime;
mod prefix;
mod register;
mod round;
mod story;
#[cfg(test)]
mod tests;
mod tree;
mod unique;
mod verdict;
mod waits;

use rayon::prelude::*;

use self::excuses::Excuses;
pub(crate) use self::history::History;
pub(crate) use self::verdict::Verdict;
use crate::record::Fault;

/// Without `faults`, any error that some fault could cause is allowed, and waits are not judged.
pub(crate) fn judge(history: &History, faults: Option<&[Fault]>) -> Verdict {
    let excuses = faults.map(|faults| Excuses::new(faults, history));
    let mut verdict = Verdict::new(history, faults);
    verdict.violations = unique::check_inode_numbers(history);
    let rounds: Vec<_> =
        history.rounds.par_iter().map(|(_, ops)| round::judge(history, ops, excuses.as_ref())).collect();
    for (violations, tally) in rounds {
        verdict.violations.extend(violations);
        verdict.tally.add(&tally);
    }
    verdict.violations.sort_by_key(|violation| violation.time());
    verdict
}
