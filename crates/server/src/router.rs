//! Where one replica's output goes. This runs on the shard's thread, so it only gathers and hands over.

use std::sync::{Arc, OnceLock};

use deputy_packs::StoreTester;
use deputy_proto::{Note, ServerId, ShardId};
use deputy_replica::{PeerMessage, ShardInput};
use deputy_replica_host::{Handle, Sink};
use deputy_shard::{Output, Shard};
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
    ) -> Router {
        let replies = Replies::new(mailboxes.clone());
        Router { shard, mailboxes, peers, siblings, store, replies, frames: Vec::new(), notes: Vec::new() }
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
