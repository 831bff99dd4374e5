//! What a server's threads do with the rules of [`deputy_history`].

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use deputy_history::marks::{News, Schedule, pause_after};
use deputy_history::stamps::{OnDisk, UNSYNCED_FOR};
use deputy_history::twins::Watch;
use deputy_history::vouching::{self, Claims, Eras, Say, View};
use deputy_history::{Host as _, Marks, Stamps, Twin, Twins};
use deputy_proto::{Instant, ServerId, ShardId, Site, Stamp};
use deputy_replica::{Mark, Position, Replica, Status};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::host::{Host, Surroundings};
use crate::time::millis;

/// So often a server saves its stamps, and repeats its own to its peers.
const STAMP_INTERVAL: Duration = millis(250);

/// What keepers send each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Frame {
    Stamp(Stamp),
    Claims(Claims),
    Vouch,
}

/// Where a task leaves its result.
pub(crate) type Answer<T> = Rc<RefCell<Option<T>>>;

/// What the tasks share with their keeper.
struct Shared {
    marks: Marks<Host>,
    twins: Twins,
    statuses: RefCell<Vec<Status>>,
    news: RefCell<Vec<(ShardId, News)>>,
}

pub(crate) struct Keeper {
    shared: Rc<Shared>,
    peers: Vec<ServerId>,
    tasks: Vec<Pin<Box<dyn Future<Output = ()>>>>,
    heard: BTreeMap<ServerId, Claims>,
    vouch_at: Instant,
    stamp_at: Instant,
}

impl Keeper {
    /// `peers` are the other servers.
    pub(crate) fn start(
        now: Instant,
        server: ServerId,
        peers: Vec<ServerId>,
        site: Site,
        around: Rc<Surroundings>,
        rng: Rng,
    ) -> Keeper {
        let stamps = Stamps::new(around.stamps.borrow().clone(), UNSYNCED_FOR);
        let (marks, twins) = (
            Marks::new(Host::new(server, around, now, rng), stamps),
            Twins::new(server, peers.clone(), site),
        );
        let shared = Rc::new(Shared { marks, twins, statuses: RefCell::default(), news: RefCell::default() });
        let mut keeper =
            Keeper { shared, peers, tasks: Vec::new(), heard: BTreeMap::new(), vouch_at: now, stamp_at: now };
        keeper.spawn(async |Shared { marks, twins, statuses, .. }| {
            let mut watch = Watch::default();
            loop {
                let statuses = statuses.borrow().clone();
                marks.host().sleep(twins.look(marks.host(), &statuses, &mut watch).await).await;
            }
        });
        keeper.spawn(async |Shared { marks, twins, statuses, news }| {
            let mut schedule = Schedule::default();
            loop {
                schedule.heed(twins.standing());
                let (statuses, tell) =
                    (statuses.borrow().clone(), |shard, it| news.borrow_mut().push((shard, it)));
                marks.host().sleep(pause_after(marks.exchange(&statuses, tell, &mut schedule).await)).await;
            }
        });
        keeper
    }

    fn spawn<T: 'static>(&mut self, task: impl AsyncFnOnce(&Shared) -> T + 'static) -> Answer<T> {
        let (shared, answer) = (self.shared.clone(), Answer::default());
        let place = answer.clone();
        self.tasks.push(Box::pin(async move { _ = place.replace(Some(task(&shared).await)) }));
        answer
    }

    /// Runs what is due, and returns what is to be sent. The store is told no more than `statuses` show.
    pub(crate) fn work<M: Eras>(
        &mut self,
        now: Instant,
        replicas: &mut [&mut Replica<M>],
        statuses: Vec<Status>,
    ) -> Vec<(ServerId, Frame)> {
        let Shared { marks, news, .. } = &*self.shared;
        marks.host().now.set(now);
        self.shared.statuses.replace(statuses);
        self.tasks
            .retain_mut(|task| task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        news.take().into_iter().for_each(|(shard, news)| news.tell(replicas[usize::from(shard.0)]));

        let (stamps, mut frames) = (marks.stamps(), Vec::new());
        let to_all = |frame: Frame| self.peers.iter().map(move |&peer| (peer, frame.clone()));
        if now >= self.vouch_at {
            self.vouch_at = now + vouching::INTERVAL;
            let view = |shard: ShardId, era| Some(View::of(replicas.get(usize::from(shard.0))?, era));
            for say in
                vouching::exchange(stamps, std::mem::take(&mut self.heard), replicas.len() as u16, view)
            {
                match say {
                    Say::Claims(claims) => frames.extend(to_all(Frame::Claims(claims))),
                    Say::Vouch(peer) => frames.push((peer, Frame::Vouch)),
                }
            }
        }
        if now >= self.stamp_at {
            self.stamp_at = now + STAMP_INTERVAL;
            frames.extend(stamps.for_peers().map(Frame::Stamp).into_iter().flat_map(to_all));
            if let Some((stored, _)) = stamps.unsaved() {
                marks.host().surroundings.stamps.replace(OnDisk::Sound(stored.clone()));
                stamps.on_saved(stored);
            }
        }
        frames
    }

    pub(crate) fn on_frame<M: Eras>(
        &mut self,
        now: Instant,
        peer: ServerId,
        frame: Frame,
        replicas: &mut [&mut Replica<M>],
    ) {
        match frame {
            Frame::Vouch => {
                self.forget_unproven_eras(replicas);
                self.stamps().on_vouched_for();
            }
            _ if !self.stamps().may_hear_peers() => {}
            Frame::Stamp(stamp) => self.stamps().on_peers(now, peer, stamp),
            Frame::Claims(claims) => _ = self.heard.insert(peer, claims),
        }
    }

    fn forget_unproven_eras<M: Eras>(&self, replicas: &mut [&mut Replica<M>]) {
        if vouching::has_unproven_eras(self.stamps()) {
            replicas.iter_mut().for_each(|it| it.forget_eras_beyond_its_log());
        }
    }

    pub(crate) fn stamps(&self) -> &Stamps {
        self.shared.marks.stamps()
    }

    pub(crate) fn twin(&self) -> Option<Twin> {
        self.shared.twins.twin()
    }

    /// The stamp that its clients look for before they upload.
    pub(super) fn told(&self) -> Option<Stamp> {
        self.shared.marks.host().told.get()
    }

    /// How many shards the store is known to have marks of.
    pub(crate) fn marked_shards(&self) -> u16 {
        self.shared.marks.marked_shards()
    }

    pub(crate) fn read_soon(&self) {
        self.shared.marks.read_soon();
    }

    pub(super) fn is_calling(&self) -> bool {
        self.shared.marks.host().calls.get() > 0
    }

    pub(super) fn form(&mut self, founders: Vec<ServerId>) -> Answer<()> {
        self.spawn(async |it| {
            assert_eq!(it.marks.allow_forming(&founders).await, Ok(true));
            it.marks.note_formed(founders).await.expect("the store is new");
        })
    }

    pub(crate) fn record_override(
        &mut self,
        shard: ShardId,
        known: Mark,
        kept: Position,
    ) -> Answer<Option<Mark>> {
        self.spawn(async move |it| it.marks.record_override(shard, known, kept).await.ok())
    }

    pub(super) fn accept_store<M: Eras>(&mut self, replicas: &mut [&mut Replica<M>]) -> Answer<()> {
        self.forget_unproven_eras(replicas);
        self.spawn(async |it| it.marks.accept_store().await)
    }

    pub(super) fn write_last_marks(&mut self, marks: Vec<(ShardId, Mark)>) -> Answer<()> {
        self.spawn(async |it| _ = it.marks.write_news(marks).await)
    }
}
