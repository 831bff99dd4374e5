//! Answers the routine renewals that came in one packet with one packet.
//!
//! Each shard answers by itself, when it has proved that it leads. The client allows [`ROUTINE_WAIT`] for that in any case. So an
//! answer is held until the others have come, that time is up, or anything else is sent.

use std::time::Instant;

use deputy_net::ToClient;
use deputy_proto::{ROUTINE_WAIT, Reply, Request, ShardId};

/// For one connection.
#[derive(Default)]
pub(super) struct Renewals {
    /// Each with when it was sent, by the client's clock.
    unanswered: Vec<(ShardId, deputy_proto::Instant)>,
    due: Option<Instant>,
    held: Vec<ToClient>,
}

impl Renewals {
    pub(super) fn on_request(&mut self, now: Instant, shard: ShardId, request: &Request) {
        let &Request::RoutineRenew { sent } = request else { return };
        if self.held.is_empty() && self.due.is_none_or(|due| due <= now) {
            self.unanswered.clear();
            self.due = Some(now + ROUTINE_WAIT);
        }
        self.unanswered.retain(|&(other, _)| other != shard);
        self.unanswered.push((shard, sent));
    }

    /// Returns what to send now, in order.
    pub(super) fn pass(&mut self, message: ToClient) -> impl Iterator<Item = ToClient> {
        let before = self.unanswered.len();
        if let ToClient::Reply(shard, Reply::Renewed { sent, .. }) = message {
            self.unanswered.retain(|&it| it != (shard, sent));
        }
        let may_wait = (1..before).contains(&self.unanswered.len());
        self.held.push(message);
        self.held.drain(..if may_wait { 0 } else { self.held.len() })
    }

    /// When to [`release`](Self::release) what is held, if anything is.
    pub(super) fn due(&self) -> Option<Instant> {
        self.due.filter(|_| !self.held.is_empty())
    }

    pub(super) fn release(&mut self) -> impl Iterator<Item = ToClient> {
        self.unanswered.clear();
        self.held.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asked_of(shards: u16, now: Instant) -> Renewals {
        let (mut renewals, request) =
            (Renewals::default(), Request::RoutineRenew { sent: deputy_proto::Instant(1) });
        (0..shards).for_each(|shard| renewals.on_request(now, ShardId(shard), &request));
        renewals
    }

    fn renewed(shard: u16, sent: u64) -> ToClient {
        ToClient::Reply(
            ShardId(shard),
            Reply::Renewed { sent: deputy_proto::Instant(sent), lease: ROUTINE_WAIT },
        )
    }

    #[test]
    fn answers_leave_together_with_the_last() {
        let mut renewals = asked_of(3, Instant::now());
        assert_eq!([2, 0, 1].map(|shard| renewals.pass(renewed(shard, 1)).count()), [0, 0, 3]);
        assert_eq!(renewals.due(), None);
    }

    #[test]
    fn a_silent_shard_holds_the_others_answers_for_no_longer_than_it_could_its_own() {
        let now = Instant::now();
        let mut renewals = asked_of(3, now);
        assert_eq!((renewals.pass(renewed(0, 1)).count(), renewals.due()), (0, Some(now + ROUTINE_WAIT)));
        assert_eq!((renewals.release().count(), renewals.pass(renewed(1, 1)).count()), (1, 1));
    }

    #[test]
    fn no_other_reply_waits_or_overtakes_an_answer_that_is_held() {
        for urgent in [renewed(1, 2), ToClient::Reply(ShardId(0), Reply::Hail)] {
            let mut renewals = asked_of(3, Instant::now());
            assert_eq!(renewals.pass(renewed(0, 1)).count(), 0);
            let sent = Vec::from_iter(renewals.pass(urgent));
            assert!(matches!(sent[..], [ToClient::Reply(ShardId(0), Reply::Renewed { .. }), _]));
        }
    }
}
