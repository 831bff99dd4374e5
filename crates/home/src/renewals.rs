//! Answers the routine renewals that came in one packet with one packet.
//!
//! Each shard answers by itself, when it has proved that it leads. The client allows some time for that in any case. So an
//! answer is held until the others have come, that time is up, or anything else is sent.

use std::time::Duration;

use deputy_proto::{Instant, ShardId};

/// What a reply may answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The renewal that was sent then, by the client's clock.
    Lease(ShardId, Instant),
    /// The batch that came right behind that, for which nobody waits either.
    Trickle(ShardId),
}

impl Awaited {
    fn is_lease_from(self, shard: ShardId) -> bool {
        matches!(self, Awaited::Lease(from, _) if from == shard)
    }
}

/// For one connection, which carries messages of type `M`.
pub struct Renewals<M> {
    unanswered: Vec<Awaited>,
    due: Option<Instant>,
    held: Vec<M>,
}

impl<M> Default for Renewals<M> {
    fn default() -> Renewals<M> {
        Renewals { unanswered: Vec::new(), due: None, held: Vec::new() }
    }
}

impl<M> Renewals<M> {
    /// A routine renewal has come, whose answer may take `wait`.
    pub fn on_request(&mut self, now: Instant, wait: Duration, (shard, sent): (ShardId, Instant)) {
        if self.held.is_empty() && self.due.is_none_or(|due| due <= now) {
            self.unanswered.clear();
            self.due = Some(now + wait);
        }
        self.unanswered.retain(|it| !it.is_lease_from(shard));
        self.unanswered.push(Awaited::Lease(shard, sent));
    }

    /// A batch has followed the renewal for `shard`. Returns whether that is still unanswered, so that the batch may wait with it.
    pub(crate) fn on_trickle(&mut self, shard: ShardId) -> bool {
        let may_wait = self.unanswered.iter().any(|it| it.is_lease_from(shard));
        self.unanswered.extend(may_wait.then_some(Awaited::Trickle(shard)));
        may_wait
    }

    /// Another request has come for `shard`, so somebody may be waiting for its batch.
    pub(crate) fn forget_trickle(&mut self, shard: ShardId) {
        self.unanswered.retain(|&it| it != Awaited::Trickle(shard));
    }

    /// `message` may be an `answer`. Returns what to send now, in order.
    pub fn pass(&mut self, message: M, answer: Option<Awaited>) -> impl Iterator<Item = M> {
        let before = self.unanswered.len();
        if let Some(answer) = answer {
            self.unanswered.retain(|&it| it != answer);
        }
        let may_wait = (1..before).contains(&self.unanswered.len());
        self.held.push(message);
        self.held.drain(..if may_wait { 0 } else { self.held.len() })
    }

    /// When to [`release`](Self::release) what is held, if anything is.
    pub fn due(&self) -> Option<Instant> {
        self.due.filter(|_| !self.held.is_empty())
    }

    pub fn release(&mut self) -> impl Iterator<Item = M> {
        self.unanswered.clear();
        self.held.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::ROUTINE_WAIT;

    use super::*;

    const NOW: Instant = Instant(7);

    fn asked_of(shards: u16) -> Renewals<&'static str> {
        let mut renewals = Renewals::default();
        (0..shards).for_each(|shard| renewals.on_request(NOW, ROUTINE_WAIT, (ShardId(shard), Instant(1))));
        renewals
    }

    fn renewed(shard: u16, sent: u64) -> Option<Awaited> {
        Some(Awaited::Lease(ShardId(shard), Instant(sent)))
    }

    #[test]
    fn answers_leave_together_with_the_last() {
        let mut renewals = asked_of(3);
        assert_eq!([2, 0, 1].map(|shard| renewals.pass("", renewed(shard, 1)).count()), [0, 0, 3]);
        assert_eq!(renewals.due(), None);
    }

    #[test]
    fn a_silent_shard_holds_the_others_answers_for_no_longer_than_it_could_its_own() {
        let mut renewals = asked_of(3);
        assert_eq!((renewals.pass("", renewed(0, 1)).count(), renewals.due()), (0, Some(NOW + ROUTINE_WAIT)));
        assert_eq!((renewals.release().count(), renewals.pass("", renewed(1, 1)).count()), (1, 1));
    }

    #[test]
    fn no_other_reply_waits_or_overtakes_an_answer_that_is_held() {
        for urgent in [renewed(1, 2), None] {
            let mut renewals = asked_of(3);
            assert_eq!(renewals.pass("held", renewed(0, 1)).count(), 0);
            assert_eq!(Vec::from_iter(renewals.pass("urgent", urgent)), ["held", "urgent"]);
        }
    }
}
