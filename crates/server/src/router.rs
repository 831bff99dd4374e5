//! Where one replica's output goes. This runs on the shard's thread, so it only gathers and hands over.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use deputy_packs::{Sharer, Store, StoreTester};
use deputy_proto::{Checkup, Note, ServerId, ShardId};
use deputy_replica::{PeerMessage, ShardInput};
use deputy_replica_host::{Handle, Sink};
use deputy_shard::{IndexJob, Output, Shard};
use tracing::{debug, error, warn};

use crate::mailboxes::{Mailboxes, Replies};
use crate::peers::{PeerFrame, Peers};
use crate::waits::Waits;

/// This server's replicas, which exist only after their routers do.
pub(crate) type Siblings = Arc<OnceLock<Vec<Handle<Shard>>>>;

pub(crate) struct Router {
    shard: ShardId,
    mailboxes: Arc<Mailboxes>,
    waits: Arc<Waits>,
    peers: Arc<Peers>,
    siblings: Siblings,
    store: Store,
    tester: StoreTester,
    sharer: Sharer,
    replies: Replies,
    frames: Vec<(ServerId, PeerFrame)>,
    notes: Vec<(ShardId, Note)>,
}

impl Router {
    pub(crate) fn new(
        shard: ShardId,
        mailboxes: Arc<Mailboxes>,
        waits: Arc<Waits>,
        peers: Arc<Peers>,
        siblings: Siblings,
        store: Store,
        tester: StoreTester,
    ) -> Router {
        let replies = Replies::new(mailboxes.clone());
        Router {
            shard,
            mailboxes,
            waits,
            peers,
            siblings,
            sharer: Sharer(store.clone()),
            store,
            tester,
            replies,
            frames: Vec::new(),
            notes: Vec::new(),
        }
    }

    /// What tells the shard how its work in the object store has ended.
    fn report<T, F: FnOnce(T) -> ShardInput + Send>(&self, input: F) -> impl FnOnce(T) + Send + use<T, F> {
        let (siblings, index) = (self.siblings.clone(), usize::from(self.shard.0));
        move |result| siblings.wait()[index].submit([input(result)], 0)
    }
}

impl Sink<Shard> for Router {
    fn send(&mut self, to: ServerId, message: PeerMessage) {
        self.frames.push((to, PeerFrame::Replica(self.shard, message)));
    }

    fn output(&mut self, output: Output) {
        match output {
            Output::Reply { conn, reply } => self.replies.push(conn, self.shard, reply),
            Output::Note { to, note } => self.notes.push((to, note)),
            Output::Relay { to, from, note, hops } => {
                self.frames.push((to, PeerFrame::Note { from, to: self.shard, note, hops }))
            }
            Output::TestStore(test) => self.tester.test(
                test.bytes,
                self.report(move |has_passed| ShardInput::StoreTested { test, has_passed }),
            ),
            Output::Index(IndexJob::Copy { from, to: pack, chunks }) => self.sharer.copy(
                from,
                pack,
                chunks,
                self.report(move |list| ShardInput::Listed { pack, list }),
            ),
            Output::Index(IndexJob::ReadList(pack)) => {
                self.sharer.read_list(pack, self.report(move |list| ShardInput::Listed { pack, list }))
            }
            Output::ListSharedPacks => self.sharer.list_packs(self.report(ShardInput::SharedPacks)),
            Output::Check(checkup @ Checkup { pack, .. }) => {
                self.sharer.check(checkup, self.report(move |health| ShardInput::Checked { pack, health }))
            }
            Output::Inspect(inspection) => {
                let number = inspection.number;
                self.sharer
                    .inspect(inspection, self.report(move |health| ShardInput::Inspected { number, health }))
            }
            Output::Shelve { pack, is_first, contents } => self.store.shelve(
                pack,
                is_first,
                contents,
                self.report(move |is_durable| ShardInput::Shelved { pack, is_durable }),
            ),
            Output::Evicted { session, label, is_harmless: true, .. } => {
                debug!(
                    shard = self.shard.0,
                    session = session.0,
                    label,
                    "ended a session that was never used"
                );
            }
            Output::Evicted { session, label, reason, .. } => {
                warn!(shard = self.shard.0, session = session.0, label, %reason, "evicted a session");
            }
            Output::DroppedCommit { batch, why } => {
                error!(%batch, why, "a committed batch did not fit, and was set aside: run deputy fsck --repair");
            }
        }
    }

    fn flush(&mut self) {
        if !self.frames.is_empty() {
            self.peers.send(&mut self.frames);
        }
        self.replies.flush();
        if !self.notes.is_empty() {
            self.peers.broadcast(self.shard, &self.notes);
            for (to, note) in self.notes.drain(..) {
                if let Some(sibling) = self.siblings.get().and_then(|all| all.get(usize::from(to.0))) {
                    sibling.offer(ShardInput::Note { from: self.shard, note, hops: 0 });
                }
            }
        }
    }

    fn has_room(&mut self) {
        self.mailboxes.on_room(self.shard);
    }

    fn wait_ahead(&self) -> Duration {
        self.waits.longest(Instant::now(), self.shard)
    }
}

#[cfg(test)]
mod tests {
    use deputy_cluster::Cluster;
    use deputy_net::{Authority, Role};

    use super::*;

    #[test]
    fn a_replica_is_told_how_far_the_workers_are_behind_with_its_own_shard() {
        let (dir, id) = (tempfile::tempdir().unwrap(), ServerId(0));
        let store = Store::open(&Cluster::new(dir.path().to_owned(), Vec::new())).unwrap();
        let peers =
            Peers::new(Authority::generate().unwrap().issue(Role::Server(id)).unwrap(), Arc::default());
        let (waits, (mailboxes, _polls)) = (Arc::new(Waits::new(1, 2)), Mailboxes::new(1).unwrap());
        let stuck_at = Instant::now();
        waits.report(0, [stuck_at + Duration::from_secs(3600), stuck_at].into_iter());
        let routers = [0, 1].map(ShardId).map(|shard| {
            let (tester, siblings) = (StoreTester::new(store.clone(), shard, id), Siblings::default());
            Router::new(
                shard,
                mailboxes.clone(),
                waits.clone(),
                peers.clone(),
                siblings,
                store.clone(),
                tester,
            )
        });
        std::thread::sleep(Duration::from_millis(10));
        let at_least = stuck_at.elapsed();
        assert!(routers[0].wait_ahead().is_zero() && routers[1].wait_ahead() >= at_least);
    }
}
