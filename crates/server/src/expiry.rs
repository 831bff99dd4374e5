//! Removes the trees of `deputy run --keep` whose tops are on shards that this server leads.
//!
//! Trees are taken in turn and removed side by side, so one that is large, waits or fails holds up no other.

mod walk;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::rc::{self, Rc};
use std::sync::Weak;
use std::time::{Duration, Instant};

use deputy_client::{Caller, FsError, op};
use deputy_proto::{Ino, ShardId, Timestamp};
use deputy_replica::Role;
use deputy_shard::Expiring;
use futures_timer::Delay;
use futures_util::future::{Either, LocalBoxFuture, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tracing::warn;

use crate::errand::Errand;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// How many trees one look at a shard gives. The next look goes on after them.
const TREES_PER_SHARD: usize = 1024;
/// How many trees may have begun within the last interval and not ended. Older ones are large or wait, and make room.
const MAX_YOUNG_TASKS: usize = 32;
const MAX_TASKS: usize = 1024;

/// It never jumps, and is compared only with itself.
#[derive(Clone, Copy)]
struct Clock {
    id: [u8; 8],
    began: (Timestamp, Instant),
}

impl Clock {
    fn new() -> Clock {
        let began = (deputy_driver::now().wall, Instant::now());
        Clock { id: RandomState::new().hash_one(()).to_le_bytes(), began }
    }

    fn now(&self) -> Timestamp {
        Timestamp(self.began.0.0 + self.began.1.elapsed().as_nanos() as i64)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Tree(Ino),
    /// Saves what the others have done, before their client ends.
    Save,
}

#[derive(Default)]
struct Remover {
    /// The tasks keep it, so it ends with the last of them.
    errand: rc::Weak<Errand>,
    tasks: FuturesUnordered<LocalBoxFuture<'static, (Task, Result<(), FsError>)>>,
    began: BTreeMap<Task, Instant>,
    queue: VecDeque<Ino>,
    /// For each shard that has more trees, the last that it has given.
    cursors: BTreeMap<ShardId, Expiring>,
    /// Trees that have failed, and when.
    failures: BTreeMap<Ino, Instant>,
}

pub(crate) fn run(server: &Weak<Shared>) {
    let (mut remover, clock, mut next_look) = (Remover::default(), Clock::new(), Delay::new(INTERVAL));
    loop {
        // The next tasks may need it.
        let _errand = remover.errand.upgrade();
        let ended = futures_executor::block_on(remover.next_end(&mut next_look));
        let Some(shared) = server.upgrade().filter(|it| !it.is_stopping()) else { return };
        match ended {
            None => {
                remover.look(&shared, clock.now());
                next_look.reset(INTERVAL);
            }
            Some((_, Err(FsError::Lost))) => {
                warn!("the client that removes kept trees has been evicted, and starts over");
                remover = Remover::default();
            }
            Some((task, outcome)) => remover.on_end(task, outcome),
        }
        if let Err(error) = remover.begin_tasks(&shared, clock) {
            warn!("cannot remove a job's tree that was to be kept for a time: {error:#}");
            remover.queue.clear();
            next_look.reset(PAUSE_AFTER_FAILURE);
        }
    }
}

impl Remover {
    /// `None` if `deadline` comes first.
    async fn next_end(&mut self, deadline: &mut Delay) -> Option<(Task, Result<(), FsError>)> {
        if self.tasks.is_empty() {
            deadline.await;
            return None;
        }
        match select(deadline, self.tasks.next()).await {
            Either::Left(_) => None,
            Either::Right((ended, _)) => ended,
        }
    }

    fn look(&mut self, shared: &Shared, now: Timestamp) {
        self.failures.retain(|_, at| at.elapsed() < PAUSE_AFTER_FAILURE);
        if !self.queue.is_empty() {
            return;
        }
        let led = shared.shards.iter().map(|it| it.status()).filter(|it| it.role == Role::Leader);
        for shard in led.map(|it| it.shard) {
            let after = self.cursors.remove(&shard);
            let trees =
                shared.on_leader(shard, move |it| Ok(it.machine().expiring(after, now, TREES_PER_SHARD)));
            let trees = trees.unwrap_or_default();
            self.cursors.extend(trees.get(TREES_PER_SHARD - 1).map(|&last| (shard, last)));
            let is_idle =
                |top: &Ino| !self.failures.contains_key(top) && !self.began.contains_key(&Task::Tree(*top));
            self.queue.extend(trees.into_iter().map(|(_, top)| top).filter(is_idle));
        }
    }

    fn begin_tasks(&mut self, shared: &Shared, clock: Clock) -> anyhow::Result<()> {
        let young = self.began.values().filter(|it| it.elapsed() < INTERVAL).count();
        let room = MAX_YOUNG_TASKS.saturating_sub(young).min(MAX_TASKS.saturating_sub(self.began.len()));
        for top in Vec::from_iter(self.queue.drain(..room.min(self.queue.len()))) {
            let errand = match self.errand.upgrade() {
                Some(errand) => errand,
                None => Rc::new(Errand::start(shared, "expiry")?),
            };
            self.errand = Rc::downgrade(&errand);
            self.begin(Task::Tree(top), async move {
                let expire = op::Expire { dir: top, clock: clock.id, now: clock.now() };
                match errand.ask(Caller::default(), expire).await? {
                    Some(aside) => walk::remove_tree(&errand, top, aside).await,
                    None => Ok(()),
                }
            });
        }
        Ok(())
    }

    /// Does nothing if `task` is under way.
    fn begin(&mut self, task: Task, work: impl Future<Output = Result<(), FsError>> + 'static) {
        if let Entry::Vacant(slot) = self.began.entry(task) {
            slot.insert(Instant::now());
            self.tasks.push(work.map(move |outcome| (task, outcome)).boxed_local());
        }
    }

    fn on_end(&mut self, task: Task, outcome: Result<(), FsError>) {
        self.began.remove(&task);
        let (Task::Tree(top), Some(errand)) = (task, self.errand.upgrade()) else { return };
        if let Err(error) = outcome {
            warn!(%top, "cannot remove a job's tree that was to be kept for a time: {error}");
            self.failures.insert(top, Instant::now());
        }
        if self.queue.is_empty() && self.began.keys().all(|it| *it == Task::Save) {
            // An earlier one may have begun before this tree's work.
            self.began.clear();
            self.tasks.clear();
            self.begin(Task::Save, async move { errand.ask(Caller::default(), op::SyncAll {}).await });
        }
    }
}
