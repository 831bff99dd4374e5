//! The censuses that the store would not take, which go from server to server instead.
//!
//! No shared pack is retired or deleted without a census of each shard. A store that is full to its last block would stay so.
//! Each server passes on what it hears from a census's author, so one dead link stops none.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_proto::{ShardId, decode, encode};
use parking_lot::Mutex;

use crate::Census;

/// A collector that still can't write posts again within this. Otherwise the store may have a later one.
const POSTED_FOR: Duration = Duration::from_secs(60);

/// One for all of a server's collectors.
pub struct Noticeboard {
    posted: Mutex<BTreeMap<ShardId, (Instant, Bytes)>>,
    send: Box<dyn Fn(ShardId, Bytes, bool) + Send + Sync>,
}

impl Noticeboard {
    /// `send` tries to bring its arguments to [`on_heard`](Self::on_heard) of every other server's board.
    pub fn new(send: impl Fn(ShardId, Bytes, bool) + Send + Sync + 'static) -> Noticeboard {
        Noticeboard { posted: Mutex::default(), send: Box::new(send) }
    }

    pub fn on_heard(&self, shard: ShardId, census: Bytes, may_relay: bool) {
        self.posted.lock().insert(shard, (Instant::now(), census.clone()));
        if may_relay {
            (self.send)(shard, census, false);
        }
    }

    pub(crate) fn post(&self, shard: ShardId, census: &Census) {
        let census = Bytes::from(encode(census));
        self.on_heard(shard, census.clone(), false);
        (self.send)(shard, census, true);
    }

    /// The store has a later one.
    pub(crate) fn take_down(&self, shard: ShardId) {
        self.posted.lock().remove(&shard);
    }

    pub(crate) fn census(&self, shard: ShardId) -> Option<Census> {
        let mut posted = self.posted.lock();
        posted.retain(|_, (at, _)| at.elapsed() < POSTED_FOR);
        let (_, census) = posted.get(&shard)?.clone();
        drop(posted);
        decode(&census).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::Tally;

    #[test]
    fn a_census_gets_round_a_dead_link() {
        let (wire, sent) = mpsc::channel();
        let boards = [0, 1, 2].map(|from| {
            let wire = wire.clone();
            Noticeboard::new(move |shard, census, may_relay| {
                wire.send((from, shard, census, may_relay)).unwrap()
            })
        });
        let census = Census::new(1, Default::default(), Vec::new(), &Tally::default());
        boards[0].post(ShardId(0), &census);
        for (from, shard, census, may_relay) in sent.try_iter().take(9) {
            let reached = (0..3).filter(|&to| to != from && ![(0, 1), (1, 0)].contains(&(from, to)));
            reached.for_each(|to| boards[to].on_heard(shard, census.clone(), may_relay));
        }
        assert!(sent.try_recv().is_err(), "it goes round for ever");
        assert_eq!(boards[1].census(ShardId(0)), Some(census));
    }
}
