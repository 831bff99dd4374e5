//! The threads that wait for the disk. Their queues need no bound of their own: the replica limits what it asks for.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use deputy_replica::checkpoint::Owner;
use deputy_replica::{Job, LogWrite, Machine, Role};
use parking_lot::Mutex;

use crate::disk::{self, Checkpoints, DiskError, FULL_DISK_PAUSE, Log, LogWriter};
use crate::inbox::{Event, Inbox};
use crate::queue::{More, Queue};

const CROWDING_INTERVAL: Duration = Duration::from_millis(250);
/// A replica that has stopped saves no checkpoint, and its rotten entry must not let the log fill the disk.
const ROT_PATIENCE: Duration = Duration::from_secs(300);
/// An idle shard keeps its checkpoint for good, so that is read back now and then, while the state is there to replace it.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);
const SCRUB_BYTES_PER_SECOND: u64 = 256 << 10;
/// A thread that has had no work for so long ends.
const LINGER: Duration = Duration::from_secs(2);

pub(crate) struct Workers<M: Machine> {
    log: Queue<LogWrite>,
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
        trimmed: SyncSender<()>,
    ) -> Workers<M> {
        let parts = || (log.reader(shard), checkpoints.clone(), inbox.clone());
        let [saves, reads] = ["checkpoint", "read"].map(|name| {
            let (log, checkpoints, inbox) = parts();
            Queue::new(format!("{name}-{shard}"), LINGER, move |tasks: Vec<Task<M>>, _| {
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
        let mut loading = Queue::new(format!("load-{shard}"), Duration::ZERO, move |_, _| {
            loaded.answer(Event::Loaded(Box::new(disk::load(&reader, &checkpoints, owner))))
        });
        loading.push(());
        let (mut writer, inbox) = (Some(log.writer(shard)), inbox.clone());
        let write = move |writes, more: More<_>| write_log(&mut writer, writes, more, &inbox, &trimmed);
        let (log, scrub_at) =
            (Queue::new(format!("log-{shard}"), LINGER, write), Instant::now() + MIN_SCRUB_INTERVAL);
        Workers { log, saves, reads, _loading: loading, scrub_at, scrubbing: Arc::default() }
    }

    pub(crate) fn write(&mut self, write: LogWrite) {
        self.log.push(write);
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

/// Once the host has stopped while the disk was full, there is no `writer`: a later write would leave a gap.
fn write_log<M: Machine>(
    writer: &mut Option<LogWriter>,
    mut writes: Vec<LogWrite>,
    more: More<LogWrite>,
    inbox: &Inbox<M>,
    trimmed: &SyncSender<()>,
) {
    let Some(log) = writer else { return };
    while !log.has_room_for(&writes) {
        if inbox.is_closed() {
            *writer = None;
            return;
        }
        thread::sleep(FULL_DISK_PAUSE);
        writes.extend(more());
    }
    let last = writes[writes.len() - 1].id;
    let frees_space = writes.iter().any(|write| write.clear || write.trim.is_some());
    log.write(writes).unwrap_or_else(|error| error.stop());
    inbox.answer(Event::Logged(last));
    if frees_space {
        trimmed.try_send(()).ok();
    }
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
