//! The one known miss against promise 3: a call that waits out three holders in turn.
//!
//! Each holder gets its full patience, whoever has failed before it, so the third takes a call past its limit. Such a
//! call has not passed. But it is counted apart from other failures, if the holders explain all of its wait.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::network::ClientId;
use crate::time::millis;

/// For all that lies between the turns.
const MOST_UNEXPLAINED: Duration = millis(500);

/// A call that has waited too long, for holders that failed or crawled one after another.
#[derive(Clone, Debug)]
pub struct OpenMiss {
    pub(super) call: String,
    pub waited: Duration,
    /// In the order in which the call met them.
    pub holders: Vec<ClientId>,
}

impl fmt::Display for OpenMiss {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} waited {:.1?} for {:?} in turn", self.call, self.waited, self.holders)
    }
}

/// One call's wait, and whom it was for.
#[derive(Default)]
pub(super) struct Turns {
    waited: Duration,
    unexplained: Duration,
    turns: Vec<Turn>,
}

struct Turn {
    holder: ClientId,
    /// By the call's clock. Holders that are asked at once use up their patience together.
    ends: Duration,
    was_waited_for: bool,
}

impl Turns {
    pub(super) fn waited(&self) -> Duration {
        self.waited
    }

    /// The call has waited for `span` more, while these holders were in its way and in trouble. Each comes with the
    /// most that its trouble explains.
    pub(super) fn charge(&mut self, span: Duration, holders: &BTreeMap<ClientId, Duration>) {
        for (&holder, &longest) in holders {
            if self.turns.iter().all(|turn| turn.holder != holder) {
                self.turns.push(Turn { holder, ends: self.waited + longest, was_waited_for: false });
            }
        }
        self.waited += span;
        match self
            .turns
            .iter_mut()
            .find(|turn| holders.contains_key(&turn.holder) && self.waited <= turn.ends)
        {
            Some(turn) => turn.was_waited_for = true,
            None => self.unexplained += span,
        }
    }

    /// The holders, if there are at least three and they explain the wait.
    pub(super) fn three_in_turn(&self) -> Option<Vec<ClientId>> {
        let holders = Vec::from_iter(self.turns.iter().filter(|it| it.was_waited_for).map(|it| it.holder));
        (holders.len() >= 3 && self.unexplained <= MOST_UNEXPLAINED).then_some(holders)
    }
}

#[cfg(test)]
mod tests {
    use super::super::health::LONGEST_TURN;
    use super::*;

    /// Each stretch is so many quarters of a second, with the holders that were in the way.
    fn blamed(stretches: &[(u32, &[usize])]) -> Option<Vec<usize>> {
        let mut turns = Turns::default();
        for &(quarters, holders) in stretches {
            let holders = BTreeMap::from_iter(holders.iter().map(|&it| (ClientId(it), LONGEST_TURN)));
            (0..quarters).for_each(|_| turns.charge(millis(250), &holders));
        }
        turns.three_in_turn().map(|holders| holders.into_iter().map(|it| it.0).collect())
    }

    #[test]
    fn three_holders_in_turn_are_named() {
        assert_eq!(blamed(&[(9, &[4]), (9, &[2]), (1, &[]), (9, &[7])]), Some(vec![4, 2, 7]));
    }

    #[test]
    fn two_holders_explain_no_miss_even_if_one_comes_twice() {
        assert_eq!(blamed(&[(13, &[0]), (13, &[1])]), None);
        assert_eq!(blamed(&[(9, &[0]), (9, &[1]), (9, &[0])]), None);
    }

    #[test]
    fn three_that_are_asked_at_once_have_one_turn() {
        assert_eq!(blamed(&[(9, &[0, 1, 2]), (9, &[1, 2]), (9, &[2])]), None);
    }

    #[test]
    fn three_explain_no_more_than_their_patience() {
        assert_eq!(blamed(&[(13, &[0]), (9, &[1]), (9, &[2])]), None);
        assert_eq!(blamed(&[(9, &[0]), (9, &[1]), (3, &[]), (9, &[2])]), None);
    }
}
