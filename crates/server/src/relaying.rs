//! What a server does in the object store for clients: it hosts a [`Relay`], looks at the marker for all of them, and remembers their troubles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_packs::relay::{Action, Relay};
use deputy_packs::{Store, StoreTester};
use deputy_proto::{MAX_LABEL_BYTES, RelayOffer, Reply, Request, ServerId, ShardId, StoreTrouble};
use deputy_shard::ConnId;
use parking_lot::Mutex;

use crate::mailboxes::{Mailboxes, Replies};

/// For how many of its intervals a client's report counts.
const INTERVALS_BELIEVED: u32 = 3;
/// The least time between two looks at the marker for clients.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Relaying {
    core: Mutex<Relay>,
    started: Instant,
    store: Store,
    pub(crate) tester: StoreTester,
    mailboxes: Arc<Mailboxes>,
    /// Each connection's latest, and when it came.
    troubles: Mutex<BTreeMap<ConnId, (StoreTrouble, Instant)>>,
    /// The clients that the next look at the marker is for, each with its latest question, and when the last began.
    marker: Mutex<(BTreeMap<ConnId, deputy_proto::Instant>, Instant)>,
}

impl Relaying {
    pub(crate) fn new(id: ServerId, store: Store, mailboxes: Arc<Mailboxes>) -> Arc<Relaying> {
        Arc::new(Relaying {
            core: Mutex::default(),
            started: Instant::now(),
            tester: StoreTester::new(store.clone(), ShardId(0), id),
            store,
            mailboxes,
            troubles: Mutex::default(),
            marker: Mutex::new((BTreeMap::new(), Instant::now())),
        })
    }

    /// Call once, before any client is admitted.
    pub(crate) fn set_bound(&self, max_bytes: usize) {
        *self.core.lock() = Relay::new(max_bytes);
    }

    /// Gives `request` back if it is for a shard. So no pack ever waits in a shard's queue.
    pub(crate) fn intercept(self: &Arc<Self>, conn: ConnId, request: Request) -> Option<Request> {
        match request {
            Request::RelayPart(part) => self.tell(|core, now| core.on_part(now, conn, part)),
            Request::StoreTrouble(trouble) => {
                if trouble.label.len() <= MAX_LABEL_BYTES && trouble.why.len() <= StoreTrouble::MAX_WHY_BYTES
                {
                    self.troubles.lock().insert(conn, (trouble, Instant::now()));
                }
            }
            Request::AskAfterStore { sent } => self.vouch_for_store(conn, sent),
            other => return Some(other),
        }
        None
    }

    pub(crate) fn on_offer(self: &Arc<Self>, conn: ConnId, offer: RelayOffer) {
        self.tell(|core, now| core.on_offer(now, conn, offer));
    }

    pub(crate) fn on_disconnect(&self, conn: ConnId) {
        self.core.lock().on_disconnect(conn);
        self.troubles.lock().remove(&conn);
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.core.lock().held_bytes()
    }

    pub(crate) fn troubles(&self) -> BTreeSet<StoreTrouble> {
        let mut troubles = self.troubles.lock();
        troubles.retain(|_, (_, at)| at.elapsed() < INTERVALS_BELIEVED * StoreTrouble::INTERVAL);
        troubles.values().map(|(trouble, _)| trouble.clone()).collect()
    }

    /// One look answers all who have asked before it began.
    fn vouch_for_store(self: &Arc<Self>, conn: ConnId, sent: deputy_proto::Instant) {
        let (askers, looked_at) = &mut *self.marker.lock();
        if askers.is_empty() {
            let this = Arc::downgrade(self);
            self.store.probe_after(LOOK_INTERVAL.saturating_sub(looked_at.elapsed()), move || {
                let askers = this.upgrade().map(|it| it.begin_look()).unwrap_or_default();
                move || drop(this.upgrade().inspect(|it| it.tell_of_marker(&askers)))
            });
        }
        askers.insert(conn, sent);
    }

    fn begin_look(&self) -> BTreeMap<ConnId, deputy_proto::Instant> {
        std::mem::replace(&mut *self.marker.lock(), (BTreeMap::new(), Instant::now())).0
    }

    fn tell_of_marker(&self, askers: &BTreeMap<ConnId, deputy_proto::Instant>) {
        askers.iter().for_each(|(&conn, &at)| self.reply(conn, ShardId(0), Reply::StoreSeen { at }));
    }

    fn reply(&self, conn: ConnId, shard: ShardId, reply: Reply) {
        let mut replies = Replies::new(self.mailboxes.clone());
        replies.push(conn, shard, reply);
        replies.flush();
    }

    fn tell(self: &Arc<Self>, input: impl FnOnce(&mut Relay, deputy_proto::Instant)) {
        let mut core = self.core.lock();
        input(&mut core, deputy_proto::Instant::default() + self.started.elapsed());
        let actions = Vec::from_iter(std::iter::from_fn(|| core.poll()));
        drop(core);
        actions.into_iter().for_each(|action| self.obey(action));
    }

    fn obey(self: &Arc<Self>, action: Action) {
        // A write that hangs must not keep the store's threads alive.
        let this = Arc::downgrade(self);
        match action {
            Action::Reply { conn, shard, reply } => self.reply(conn, shard, reply),
            Action::Test(test) => self.tester.test_within(test.bytes, test.limit, move |has_passed| {
                this.upgrade().inspect(|it| it.tell(|core, now| core.on_tested(now, test, has_passed)));
            }),
            Action::Write { ticket, pack, parts } => {
                self.store.write_relayed(pack, parts, move |is_durable| {
                    this.upgrade()
                        .inspect(|it| it.tell(|core, now| core.on_written(now, ticket, is_durable)));
                })
            }
        }
    }
}
