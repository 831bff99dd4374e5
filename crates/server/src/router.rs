//! Where one replica's output goes. This runs on the shard's thread, or on its index's, so it only gathers and hands over.

use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_collector::Sharer;
use deputy_home::{Lead, TICK};
use deputy_proto::{Checkup, INDEX_SHARD, Note, ServerId, ShardId};
use deputy_replica::{NoteRoutes, PeerMessage, ShardInput};
use deputy_replica_host::{Handle, Sink};
use deputy_shard::{IndexInput, IndexJob, IndexOutcome, Output, Shard};
use deputy_store::{Store, StoreTester};
use tracing::{debug, error, warn};

use crate::index_thread::IndexHandle;
use crate::mailboxes::{Mail, Mailboxes, Replies};
use crate::peers::{PeerFrame, Peers, Urgency};
use crate::replicas::Replicas;
use crate::waits::Waits;

pub(crate) struct Router {
    server: ServerId,
    shard: ShardId,
    mailboxes: Arc<Mailboxes>,
    waits: Arc<Waits>,
    peers: Arc<Peers>,
    siblings: Replicas,
    index: Arc<IndexHandle>,
    store: Store,
    tester: StoreTester,
    sharer: Sharer,
    replies: Replies,
    frames: Vec<(ServerId, PeerFrame, Urgency)>,
    note_routes: NoteRoutes,
    /// What the home was last told of this shard, and when.
    lead: (Option<Lead>, Instant),
}

impl Router {
    pub(crate) fn new(
        (server, shard): (ServerId, ShardId),
        mailboxes: Arc<Mailboxes>,
        waits: Arc<Waits>,
        peers: Arc<Peers>,
        (siblings, index): (Replicas, Arc<IndexHandle>),
        store: Store,
    ) -> Router {
        let replies = Replies::new(mailboxes.clone());
        Router {
            server,
            shard,
            mailboxes,
            waits,
            peers,
            siblings,
            index,
            sharer: Sharer(store.clone()),
            tester: StoreTester::new(store.clone(), shard, server),
            store,
            replies,
            frames: Vec::new(),
            note_routes: NoteRoutes::new(server),
            lead: (None, Instant::now()),
        }
    }

    fn send_note(&mut self, to: ShardId, note: Note) {
        let (from, sibling) = (self.shard, self.siblings.get(usize::from(to.0)));
        let leader = sibling.and_then(Handle::leader);
        let link = (leader, leader.is_some_and(|leader| self.peers.is_sound(leader)));
        for server in self.note_routes.choose((to, &note), link, &self.peers.ids()) {
            let note = note.clone();
            if server != self.server {
                self.frames.push((
                    server,
                    PeerFrame::Note { from, to, note, hops: Shard::NOTE_HOPS },
                    Urgency::Now,
                ));
            } else if let Some(sibling) = sibling {
                self.index.deliver(sibling, (from, to), note, 0);
            }
        }
    }

    /// What tells the shard how its work in the object store has ended.
    fn report<T, F: FnOnce(T) -> ShardInput + Send>(&self, input: F) -> impl FnOnce(T) + Send + use<T, F> {
        let (siblings, index) = (self.siblings.clone(), usize::from(self.shard.0));
        move |result| siblings[index].submit([input(result)], 0)
    }

    /// The same for the index, or a copy of it. All shards' writers wait for that, so it must not wait behind this shard's own backlog.
    fn answer_index<T, F: FnOnce(T) -> IndexOutcome + Send>(
        &self,
        outcome: F,
    ) -> impl FnOnce(T) + Send + use<T, F> {
        let (siblings, index, shard) = (self.siblings.clone(), self.index.clone(), self.shard);
        move |result| match shard {
            INDEX_SHARD => index.send(IndexInput::Outcome(outcome(result))),
            _ => siblings[usize::from(shard.0)].answer(ShardInput::ErrandEnded(outcome(result))),
        }
    }
}

impl Sink<Shard> for Router {
    fn send(&mut self, to: ServerId, message: PeerMessage) {
        self.frames.push((to, PeerFrame::Replica(self.shard, message), Urgency::Now));
    }

    fn send_at_leisure(&mut self, to: ServerId, message: PeerMessage) {
        self.frames.push((to, PeerFrame::Replica(self.shard, message), Urgency::Soon));
    }

    fn output(&mut self, output: Output) {
        match output {
            Output::Reply { conn, reply } => self.replies.push(conn, self.shard, reply),
            Output::Note { to, note } => self.send_note(to, note),
            Output::Relay { to, from, note, hops } => {
                self.frames.push((to, PeerFrame::Note { from, to: self.shard, note, hops }, Urgency::Now))
            }
            Output::TestStore(test) => self.tester.test(
                test.bytes,
                self.report(move |has_passed| ShardInput::StoreTested { test, has_passed }),
            ),
            Output::Index(IndexJob::Copy { from, to: pack }) => self.sharer.copy(
                from,
                pack,
                self.answer_index(move |copied: Option<_>| {
                    let (list, stamp) = copied.unzip();
                    IndexOutcome::Listed { pack, list, stamp }
                }),
            ),
            Output::Index(IndexJob::ReadList(pack)) => self.sharer.read_list(
                pack,
                self.answer_index(move |list| IndexOutcome::Listed { pack, list, stamp: None }),
            ),
            Output::ToIndex(input) => self.index.send(input),
            Output::FromIndex(news) => {
                self.siblings[usize::from(self.shard.0)].answer(ShardInput::FromIndex(news))
            }
            Output::Check(checkup @ Checkup { pack, .. }) => self
                .sharer
                .check(checkup, self.answer_index(move |health| IndexOutcome::Checked { pack, health })),
            Output::RollCall(deputy_proto::RollCall { number, packs }) => self
                .sharer
                .call_roll(packs, self.answer_index(move |stamps| IndexOutcome::Called { number, stamps })),
            Output::TimeStore { number, bytes } => {
                self.tester.test(bytes, self.answer_index(move |_| IndexOutcome::Timed { number }))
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
            self.peers.send_each(&mut self.frames);
        }
        self.replies.flush();
    }

    fn attend(&mut self, shard: &mut Shard) {
        let (lead, (told, told_at)) = (shard.standing().map(|(term, space)| Lead { term, space }), self.lead);
        if lead.map(|it| it.term) != told.map(|it| it.term) || lead.is_some() && told_at.elapsed() >= TICK {
            self.lead = (lead, Instant::now());
            shard.set_spaces(self.mailboxes.spaces.lock().unwrap().clone());
            if lead != told {
                self.mailboxes.of_home().post([Mail::Lead(self.shard, lead)]);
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
            Router::new(
                (id, shard),
                mailboxes.clone(),
                waits.clone(),
                peers.clone(),
                (Replicas::default(), IndexHandle::new().0),
                store.clone(),
            )
        });
        std::thread::sleep(Duration::from_millis(10));
        let at_least = stuck_at.elapsed();
        assert!(routers[0].wait_ahead().is_zero() && routers[1].wait_ahead() >= at_least);
    }
}
