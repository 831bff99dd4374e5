//! Where one replica's output goes. This runs on the shard's thread, so it only gathers and hands over.

use std::sync::{Arc, OnceLock};

use deputy_packs::{Sharer, StoreTester};
use deputy_proto::{Chunk, Note, PackId, ServerId, ShardId};
use deputy_replica::{PeerMessage, ShardInput};
use deputy_replica_host::{Handle, Sink};
use deputy_shard::{IndexJob, Output, Shard};
use tracing::warn;

use crate::mailboxes::{Mailboxes, Replies};
use crate::peers::{PeerFrame, Peers};

/// This server's replicas, which exist only after their routers do.
pub(crate) type Siblings = Arc<OnceLock<Vec<Handle<Shard>>>>;

pub(crate) struct Router {
    shard: ShardId,
    mailboxes: Arc<Mailboxes>,
    peers: Arc<Peers>,
    siblings: Siblings,
    store: StoreTester,
    sharer: Sharer,
    replies: Replies,
    frames: Vec<(ServerId, PeerFrame)>,
    notes: Vec<(ShardId, Note)>,
}

impl Router {
    pub(crate) fn new(
        shard: ShardId,
        mailboxes: Arc<Mailboxes>,
        peers: Arc<Peers>,
        siblings: Siblings,
        store: StoreTester,
        sharer: Sharer,
    ) -> Router {
        let replies = Replies::new(mailboxes.clone());
        Router {
            shard,
            mailboxes,
            peers,
            siblings,
            store,
            sharer,
            replies,
            frames: Vec::new(),
            notes: Vec::new(),
        }
    }

    /// What ends an [`IndexJob`] for `pack`.
    fn on_listed(&self, pack: PackId) -> impl FnOnce(Option<Vec<Chunk>>) + Send + use<> {
        let (siblings, index) = (self.siblings.clone(), usize::from(self.shard.0));
        move |list| siblings.wait()[index].submit([ShardInput::Listed { pack, list }], 0)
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
            Output::TestStore(test) => {
                let (siblings, index) = (self.siblings.clone(), usize::from(self.shard.0));
                self.store.test(test.bytes, move |has_passed| {
                    siblings.wait()[index].submit([ShardInput::StoreTested { test, has_passed }], 0);
                });
            }
            Output::Index(IndexJob::Copy { from, to, chunks }) => {
                self.sharer.copy(from, to, chunks, self.on_listed(to))
            }
            Output::Index(IndexJob::ReadList(pack)) => self.sharer.read_list(pack, self.on_listed(pack)),
            Output::Check(checkup) => {
                let (siblings, index, pack) =
                    (self.siblings.clone(), usize::from(self.shard.0), checkup.pack);
                self.sharer.check(checkup, move |health| {
                    siblings.wait()[index].submit([ShardInput::Checked { pack, health }], 0);
                });
            }
            Output::Evicted { session, label, reason } => {
                warn!(shard = self.shard.0, session = session.0, label, %reason, "evicted a session");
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
                    sibling.offer(ShardInput::Note { from: self.shard, note });
                }
            }
        }
    }

    fn has_room(&mut self) {
        self.mailboxes.on_room(self.shard);
    }
}
