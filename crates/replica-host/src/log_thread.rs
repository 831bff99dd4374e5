//! The one thread that writes a server's log. Before each sync it takes the writes of all shards, so none waits for more than the
//! sync that is under way and its own. Its queue needs no bound: each replica limits what it asks for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Instant;

use deputy_proto::ShardId;
use deputy_replica::{LogWrite, Machine};

use crate::disk::{FULL_DISK_PAUSE, Group, Log, LogWriter};
use crate::inbox::Inbox;

/// A write, and where to say that it is synced.
pub(crate) type Request<M> = (ShardId, LogWrite, Arc<Inbox<M>>);

pub(crate) struct LogThread<M: Machine> {
    log: Log,
    /// Wakes the thread that purges the log.
    trimmed: SyncSender<()>,
    shards: BTreeMap<ShardId, Pending<M>>,
}

struct Pending<M: Machine> {
    /// There is none once the host has stopped while the disk was full: a later write would leave a gap.
    writer: Option<LogWriter>,
    inbox: Arc<Inbox<M>>,
    writes: Vec<LogWrite>,
    /// They have found no room, and wait until then. Another shard's trim, or smaller write, may pass them.
    retry_at: Option<Instant>,
}

impl<M: Machine> LogThread<M> {
    pub(crate) fn new(log: Log, trimmed: SyncSender<()>) -> LogThread<M> {
        LogThread { log, trimmed, shards: BTreeMap::new() }
    }

    /// Ends when nobody can send `requests`, and those that came are written or given up.
    pub(crate) fn run(mut self, requests: &Receiver<Request<M>>) {
        loop {
            let retry_at = self.shards.values().filter_map(|shard| shard.retry_at).min();
            let first = match retry_at.map(|at| at.saturating_duration_since(Instant::now())) {
                None => match requests.recv() {
                    Ok(request) => Some(request),
                    Err(_) => return,
                },
                Some(pause) => match requests.recv_timeout(pause) {
                    Err(RecvTimeoutError::Disconnected) => {
                        thread::sleep(pause);
                        None
                    }
                    outcome => outcome.ok(),
                },
            };
            first.into_iter().chain(requests.try_iter()).for_each(|request| self.take(request));
            self.write_all();
        }
    }

    fn take(&mut self, (shard, write, inbox): Request<M>) {
        let pending = self.shards.entry(shard).or_insert_with(|| Pending {
            writer: Some(self.log.writer(shard)),
            inbox,
            writes: Vec::new(),
            retry_at: None,
        });
        pending.writes.extend(pending.writer.is_some().then_some(write));
    }

    /// One sync does for all that there is room for, unless that is very much.
    fn write_all(&mut self) {
        let (mut shards, now) = (self.shards.values_mut().peekable(), Instant::now());
        while shards.peek().is_some() {
            let (mut group, mut written, mut frees_space) = (Group::default(), Vec::new(), false);
            while !group.is_full()
                && let Some(shard) = shards.next()
            {
                if let Some((writer, writes)) = shard.take_due(now) {
                    let last = writes[writes.len() - 1].id;
                    frees_space |= writes.iter().any(|write| write.clear || write.trim.is_some());
                    writer.add(writes, &mut group).unwrap_or_else(|error| error.stop());
                    written.push((&shard.inbox, last));
                }
            }
            self.log.commit(group).unwrap_or_else(|error| error.stop());
            written.into_iter().for_each(|(inbox, last)| inbox.on_logged(last));
            if frees_space {
                self.trimmed.try_send(()).ok();
            }
        }
    }
}

impl<M: Machine> Pending<M> {
    /// Its writes, if it has any and there is room for them.
    fn take_due(&mut self, now: Instant) -> Option<(&mut LogWriter, Vec<LogWrite>)> {
        if self.writes.is_empty() || self.retry_at.is_some_and(|at| now < at) {
            return None;
        }
        self.retry_at = None;
        if self.writer.as_ref()?.has_room_for(&self.writes) {
            return Some((self.writer.as_mut()?, std::mem::take(&mut self.writes)));
        }
        match self.inbox.is_closed() {
            true => (self.writer, self.writes) = (None, Vec::new()),
            false => self.retry_at = Some(now + FULL_DISK_PAUSE),
        }
        None
    }
}

#[cfg(test)]
mod tests;
