//! The threads that wait for the disk. Their queues need no bound of their own: the replica limits what it asks for.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Duration;

use deputy_proto::ShardId;
use deputy_replica::{Job, LogWrite, Machine, Role};

use crate::disk::{self, Checkpoints, FULL_DISK_PAUSE, Log, LogWriter};
use crate::inbox::{Event, Inbox};
use crate::queue::Queue;

const CROWDING_INTERVAL: Duration = Duration::from_millis(250);
/// A thread that has had no work for so long ends.
const LINGER: Duration = Duration::from_secs(2);

pub(crate) struct Workers<M: Machine> {
    log: Queue<LogWrite>,
    saves: Queue<Job<M>>,
    reads: Queue<Job<M>>,
    _loading: Queue<()>,
}

impl<M: Machine> Workers<M> {
    /// The first thing that they do is to load the shard. They end when this is dropped.
    pub(crate) fn start(
        shard: ShardId,
        log: &Log,
        checkpoints: &Checkpoints,
        inbox: &Arc<Inbox<M>>,
        trimmed: SyncSender<()>,
    ) -> Workers<M> {
        let parts = || (log.reader(shard), checkpoints.clone(), inbox.clone());
        let [saves, reads] = ["checkpoint", "read"].map(|name| {
            let (log, checkpoints, inbox) = parts();
            Queue::new(format!("{name}-{shard}"), LINGER, move |jobs: Vec<Job<M>>| {
                for job in jobs.into_iter().take_while(|_| !inbox.is_closed()) {
                    inbox.answer(Event::Finished(Box::new(disk::run(job, &log, &checkpoints))));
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

/// Once the host has stopped while the disk was full, there is no `writer`: a later write would leave a gap.
fn write_log<M: Machine>(
    writer: &mut Option<LogWriter>,
    writes: Vec<LogWrite>,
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
    let is_crowded =
        || shards.lock().iter().map(live_bytes).sum::<Option<u64>>().is_some_and(|live| log.is_crowded(live));
    loop {
        match trims.recv_timeout(CROWDING_INTERVAL) {
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) if !is_crowded() => {}
            _ => log.purge().unwrap_or_else(|error| error.stop()),
        }
    }
}
