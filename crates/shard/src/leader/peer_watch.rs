//! Whether the other shards are serving, as this server sees it.
//!
//! A holder that can't let go of a lock until another shard has saved its work is not to blame if that shard is down
//! for everybody. Shards hear of each other's stalled recalls anyway, and one that is serving says so in return.

use std::time::Duration;

use deputy_proto::{Instant, ShardId};

/// A shard that has not answered for this long is down.
const SILENCE: Duration = Duration::from_secs(1);
/// When a recall is this old, it has stalled, and every shard has had time to answer.
const ASKED_BY: Duration = Duration::from_millis(1500);

pub(super) struct PeerWatch {
    own: ShardId,
    began: Instant,
    /// When each shard last said that it is serving.
    heard_at: Vec<Option<Instant>>,
}

impl PeerWatch {
    pub(super) fn new(own: ShardId, shards: u16, now: Instant) -> PeerWatch {
        PeerWatch { own, began: now, heard_at: vec![None; shards.into()] }
    }

    pub(super) fn on_serving(&mut self, shard: ShardId, now: Instant) {
        self.heard_at.get_mut(usize::from(shard.0)).into_iter().for_each(|at| *at = Some(now));
    }

    /// Whether `shard` is another that exists, and is not known to be serving.
    pub(super) fn may_be_down(&self, shard: ShardId, now: Instant) -> bool {
        let heard_at = self.heard_at.get(usize::from(shard.0)).filter(|_| shard != self.own);
        heard_at.is_some_and(|at| at.is_none_or(|at| now.since(at) >= SILENCE))
    }

    /// The same, and it has had time to say so since a recall that is `age` old was sent.
    pub(super) fn is_down(&self, shard: ShardId, now: Instant, age: Duration) -> bool {
        self.may_be_down(shard, now) && age >= ASKED_BY && now.since(self.began) >= SILENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_shard_that_was_asked_and_is_silent_is_down() {
        let (mut watch, now) = (PeerWatch::new(ShardId(0), 3, Instant(0)), Instant(0) + SILENCE);
        watch.on_serving(ShardId(1), now);
        let down = |now, age| [0, 1, 2, 3].map(|shard| watch.is_down(ShardId(shard), now, age));
        assert_eq!([down(Instant(0), ASKED_BY), down(now, SILENCE)], [[false; 4]; 2]);
        assert_eq!(down(now, ASKED_BY), [false, false, true, false]);
        assert_eq!(down(now + SILENCE, ASKED_BY), [false, true, true, false]);
    }
}
