//! The threads that wait for the disk. Their queues need no bound of their own: the replica limits what it asks for.

use std::sync::Arc;
<<<<<<< main
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
||||||| base
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;
=======
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Duration;
>>>>>>> shelf

use deputy_replica::checkpoint::Owner;
use deputy_replica::{Job, LogWrite, Machine, Role};

use crate::disk::{self, Checkpoints, DiskError, FULL_DISK_PAUSE, Log, LogWriter};
use crate::inbox::{Event, Inbox};
use crate::queue::Queue;

const CROWDING_INTERVAL: Duration = Duration::from_millis(250);
<<<<<<< main
/// A replica that has stopped saves no checkpoint, and its rotten entry must not let the log fill the disk.
const ROT_PATIENCE: Duration = Duration::from_secs(300);
/// An idle shard keeps its checkpoint for good, so that is read back now and then, while the state is there to replace it.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);
const SCRUB_BYTES_PER_SECOND: u64 = 256 << 10;
||||||| base
=======
/// A thread that has had no work for so long ends.
const LINGER: Duration = Duration::from_secs(2);
>>>>>>> shelf

pub(crate) struct Workers<M: Machine> {
    log: Queue<LogWrite>,
    saves: Queue<Job<M>>,
    reads: Queue<Job<M>>,
    _loading: Queue<()>,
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
<<<<<<< main
        let mut job_thread = |name: &str, loads_first: bool| {
            let (sender, jobs) = mpsc::channel();
            let (log, checkpoints, inbox) = (log.reader(shard), checkpoints.clone(), inbox.clone());
            threads.push(spawn(format!("{name}-{shard}"), move || {
                if loads_first {
                    inbox.answer(Event::Loaded(Box::new(disk::load(&log, &checkpoints, owner))));
                }
                let mut scrub_at = Instant::now() + MIN_SCRUB_INTERVAL;
                let next = || match loads_first {
                    true => jobs.recv().ok(),
                    false => scrub_until_job(&jobs, &mut scrub_at, &checkpoints, owner, &inbox),
                };
                for job in std::iter::from_fn(next).take_while(|_| !inbox.is_closed()) {
                    inbox.answer(Event::Finished(Box::new(disk::run(job, &log, &checkpoints, owner))));
||||||| base
        let mut job_thread = |name: &str, loads_first: bool| {
            let (sender, jobs) = mpsc::channel();
            let (log, checkpoints, inbox) = (log.reader(shard), checkpoints.clone(), inbox.clone());
            threads.push(spawn(format!("{name}-{shard}"), move || {
                if loads_first {
                    inbox.answer(Event::Loaded(Box::new(disk::load(&log, &checkpoints))));
                }
                for job in jobs.into_iter().take_while(|_| !inbox.is_closed()) {
                    inbox.answer(Event::Finished(Box::new(disk::run(job, &log, &checkpoints))));
=======
        let parts = || (log.reader(shard), checkpoints.clone(), inbox.clone());
        let [saves, reads] = ["checkpoint", "read"].map(|name| {
            let (log, checkpoints, inbox) = parts();
            Queue::new(format!("{name}-{shard}"), LINGER, move |jobs: Vec<Job<M>>| {
                for job in jobs.into_iter().take_while(|_| !inbox.is_closed()) {
                    inbox.answer(Event::Finished(Box::new(disk::run(job, &log, &checkpoints))));
>>>>>>> shelf
                }
            })
        });
        let (reader, checkpoints, loaded) = parts();
        let mut loading = Queue::new(format!("load-{shard}"), Duration::ZERO, move |_| {
            loaded.answer(Event::Loaded(Box::new(disk::load(&reader, &checkpoints))))
        });
        loading.push(());
        let (mut writer, inbox) = (Some(log.writer(shard)), inbox.clone());
        let write = move |writes| write_log(&mut writer, writes, &inbox, &trimmed);
        Workers { log: Queue::new(format!("log-{shard}"), LINGER, write), saves, reads, _loading: loading }
    }

    pub(crate) fn write(&mut self, write: LogWrite) {
        self.log.push(write);
    }

    pub(crate) fn run(&mut self, job: Job<M>) {
        if job.only_reads() { &mut self.reads } else { &mut self.saves }.push(job);
    }
}

<<<<<<< main
/// For the thread that saves checkpoints, so that none is replaced while it is judged.
fn scrub_until_job<M: Machine>(
    jobs: &Receiver<Job<M>>,
    scrub_at: &mut Instant,
    checkpoints: &Checkpoints,
    owner: Owner,
    inbox: &Inbox<M>,
) -> Option<Job<M>> {
    loop {
        match jobs.recv_timeout(scrub_at.saturating_duration_since(Instant::now())) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome.ok(),
        }
        let bytes = inbox.status.lock().checkpoint_bytes;
        if bytes > 0
            && let Some(found) = checkpoints.verify(owner)
        {
            let found = found
                .inspect_err(
                    |error| tracing::error!(%error, "the checkpoint is damaged; another will be saved"),
                )
                .ok();
            inbox.answer(Event::Closure(Box::new(move |replica| replica.on_checkpoint_verified(found))));
        }
        *scrub_at = Instant::now() + MIN_SCRUB_INTERVAL + Duration::from_secs(bytes / SCRUB_BYTES_PER_SECOND);
    }
}

||||||| base
=======
/// Once the host has stopped while the disk was full, there is no `writer`: a later write would leave a gap.
>>>>>>> shelf
fn write_log<M: Machine>(
    writer: &mut Option<LogWriter>,
    writes: Vec<LogWrite>,
    inbox: &Inbox<M>,
    trimmed: &SyncSender<()>,
) {
<<<<<<< main
    while let Ok(first) = queue.recv() {
        let mut writes: Vec<_> = std::iter::once(first).chain(queue.try_iter()).collect();
        while !writer.has_room_for(&writes) {
            if inbox.is_closed() {
                return;
            }
            thread::sleep(FULL_DISK_PAUSE);
            writes.extend(queue.try_iter());
||||||| base
    while let Ok(first) = queue.recv() {
        let writes: Vec<_> = std::iter::once(first).chain(queue.try_iter()).collect();
        while !writer.has_room_for(&writes) {
            if inbox.is_closed() {
                return;
            }
            thread::sleep(FULL_DISK_PAUSE);
=======
    let Some(log) = writer else { return };
    while !log.has_room_for(&writes) {
        if inbox.is_closed() {
            *writer = None;
            return;
>>>>>>> shelf
        }
        thread::sleep(FULL_DISK_PAUSE);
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
pub(crate) fn purge<M: Machine>(
    log: &Log,
    trims: &Receiver<()>,
    shards: &parking_lot::Mutex<Vec<Arc<Inbox<M>>>>,
) {
    let live_bytes = |shard: &Arc<Inbox<M>>| {
        let status = shard.status.lock();
        (status.role != Role::Loading).then_some(status.log_bytes)
    };
<<<<<<< main
    let (mut has_garbage, mut rotten_since) = (true, None);
||||||| base
    let is_crowded =
        || shards.iter().map(live_bytes).sum::<Option<u64>>().is_some_and(|live| log.is_crowded(live));
=======
    let is_crowded =
        || shards.lock().iter().map(live_bytes).sum::<Option<u64>>().is_some_and(|live| log.is_crowded(live));
>>>>>>> shelf
    loop {
        let is_trimmed = match trims.recv_timeout(CROWDING_INTERVAL) {
            Err(RecvTimeoutError::Disconnected) => return,
            outcome => outcome.is_ok(),
        };
        has_garbage |= is_trimmed;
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
