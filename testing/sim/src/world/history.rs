//! Each server's rounds of the rules about marks, stamps, twins and vouching.

use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Mark, Replica, Status};
use deputy_shard::Shard;

use super::servers::PeerFrame;
use super::{Event, World};
use crate::time::millis;

impl World {
    pub(super) fn keep(&mut self, server: ServerId, life: u32) {
        if self.server(server).life != life || self.replica(server, ShardId(0)).is_none() {
            return;
        }
        // An added shard opens only once the store has a mark of every shard.
        let writes_marks = self.writes_marks || self.founders.is_some();
        let frames = self.with_keeper(server, |keeper, now, replicas| {
            let status = |replica: &&mut Replica<Shard>| {
                let status = replica.status();
                // A leader waits to hear that the store shows its override.
                let is_written = |mark: &Mark| writes_marks || mark.shows_an_override_since(&Mark::default());
                Status {
                    mark: status.mark.map(|it| Some(it).filter(is_written).unwrap_or_default()),
                    ..status
                }
            };
            let statuses = replicas.iter().map(status).collect();
            keeper.work(now, replicas, statuses)
        });
        for (peer, frame) in frames {
            self.send_to_peer(server, peer, ShardId(0), PeerFrame::Keeper(frame));
        }
        // The rules pause for multiples of 100 ms, on a clock that may be slow by a twentieth.
        self.agenda.after(millis(106), Event::Keep { server, life });
    }
}
