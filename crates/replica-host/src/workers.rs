//! The threads that wait for the disk. Their queues need no bound of their own: the replica limits what it asks for.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use deputy_proto::ShardId;
use deputy_replica::checkpoint::Owner;
use deputy_replica::{Job, LogWrite, Machine, Role};
use parking_lot::Mutex;

use crate::disk::{self, Checkpoints, DiskError, Log};
use crate::inbox::{Event, Inbox};
use crate::log_thread::Request;
use crate::queue::Queue;

const CROWDING_INTERVAL: Duration = Duration::from_millis(250);
/// A replica that has stopped saves no checkpoint, and its rotten entry must not let the log fill the disk.
const ROT_PATIENCE: Duration = Duration::from_secs(300);
/// An idle shard keeps its checkpoint for good, so that is read back now and then, while the state is there to replace it.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);
const SCRUB_BYTES_PER_SECOND: u64 = 256 << 10;
/// A thread that has had no work for so long ends.
const LINGER: Duration = Duration::from_secs(2);

pub(crate) struct Workers<M: Machine> {
    shard: ShardId,
    inbox: Arc<Inbox<M>>,
    writes: Sender<Request<M>>,
    saves: Queue<Task<M>>,
    reads: Queue<Task<M>>,
    _loading: Queue<()>,
    scrub_at: Instant,
    /// Shared with the scrub that is under way.
    scrubbing: Arc<()>,
}

enum Task<M: Machine> {
    Job(Job<M>),
    Scrub(Arc<()>),
}

impl<M: Machine> Workers<M> {
    /// The first thing that they do is to load the shard. They end when this is dropped.
    pub(crate) fn start(
        owner @ Owner { shard, .. }: Owner,
        log: &Log,
        checkpoints: &Checkpoints,
        inbox: &Arc<Inbox<M>>,
        writes: Sender<Request<M>>,
    ) -> Workers<M> {
        let parts = || (log.reader(shard), checkpoints.clone(), inbox.clone());
        let [saves, reads] = ["checkpoint", "read"].map(|name| {
            let (log, checkpoints, inbox) = parts();
            Queue::new(format!("{name}-{shard}"), LINGER, move |tasks: Vec<Task<M>>| {
                for task in tasks.into_iter().take_while(|_| !inbox.is_closed()) {
                    match task {
                        Task::Job(job) => {
                            inbox.answer(Event::Finished(Box::new(disk::run(job, &log, &checkpoints, owner))))
                        }
                        Task::Scrub(_under_way) => scrub(&checkpoints, owner, &inbox),
                    }
                }
            })
        });
        let (reader, checkpoints, loaded) = parts();
        let mut loading = Queue::new(format!("load-{shard}"), Duration::ZERO, move |_| {
            loaded.answer(Event::Loaded(Box::new(disk::load(&reader, &checkpoints, owner))))
        });
        loading.push(());
        let (inbox, scrub_at) = (inbox.clone(), Instant::now() + MIN_SCRUB_INTERVAL);
        Workers { shard, inbox, writes, saves, reads, _loading: loading, scrub_at, scrubbing: Arc::default() }
    }

    pub(crate) fn write(&mut self, write: LogWrite) {
        self.writes.send((self.shard, write, self.inbox.clone())).expect("the log's thread outlasts this");
    }

    pub(crate) fn run(&mut self, job: Job<M>) {
        if job.only_reads() { &mut self.reads } else { &mut self.saves }.push(Task::Job(job));
    }

    /// Has the checkpoint, which takes so many `bytes`, read back if that is due.
    pub(crate) fn scrub_if_due(&mut self, bytes: u64) {
        if Instant::now() >= self.scrub_at {
            self.scrub_at =
                Instant::now() + MIN_SCRUB_INTERVAL + Duration::from_secs(bytes / SCRUB_BYTES_PER_SECOND);
            if bytes > 0 && Arc::strong_count(&self.scrubbing) == 1 {
                self.saves.push(Task::Scrub(self.scrubbing.clone()));
            }
        }
    }
}

/// For the thread that saves checkpoints, so that none is replaced while it is judged.
fn scrub<M: Machine>(checkpoints: &Checkpoints, owner: Owner, inbox: &Inbox<M>) {
    let Some(found) = checkpoints.verify(owner) else { return };
    let found = found
        .inspect_err(|error| tracing::error!(%error, "the checkpoint is damaged; another will be saved"))
        .ok();
    inbox.answer(Event::Closure(Box::new(move |replica| replica.on_checkpoint_verified(found))));
}

/// Purges after each trim, and again and again while dead files crowd the disk.
pub(crate) fn purge<M: Machine>(log: &Log, trims: &Receiver<()>, shards: &Mutex<Vec<Arc<Inbox<M>>>>) {
    let live_bytes = |shard: &Arc<Inbox<M>>| {
        let status = shard.status.lock();
        (status.role != Role::Loading).then_some(status.log_bytes)
    };
    let (mut has_garbage, mut rotten_since) = (true, None);
    loop {
        let is_trimmed = match trims.recv_timeout(CROWDING_INTERVAL) {
            Err(RecvTimeoutError::Disconnected) => return,
            outcome => outcome.is_ok(),
        };
        has_garbage |= is_trimmed;
        let shards = shards.lock().clone();
        let live = shards.iter().map(live_bytes).sum::<Option<u64>>();
        let is_short = shards.iter().any(|shard| shard.status.lock().is_disk_short);
        let outcome = if has_garbage && live.is_some_and(|live| log.is_cramped(live)) {
            has_garbage = false;
            log.compact()
        } else if is_trimmed || live.is_some_and(|live| log.is_crowded(live, is_short)) {
            log.purge()
        } else {
            continue;
        };
        match outcome {
            Ok(()) => rotten_since = None,
            Err(DiskError::Rotten(_))
                if rotten_since.get_or_insert_with(Instant::now).elapsed() < ROT_PATIENCE =>
            {
                for shard in log.rotten_shards() {
                    tracing::error!(%shard, "a log entry is damaged; a checkpoint will replace it");
                    shards[usize::from(shard.0)].answer(Event::Closure(Box::new(|it| it.on_log_damaged())));
                }
            }
            Err(error) => error.stop(),
        }
    }
}
