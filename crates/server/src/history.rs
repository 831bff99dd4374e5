//! The threads that run the rules of [`deputy_history`] on this server's store and disk.

mod host;
pub(crate) mod stamp_files;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::{Arc, Weak, mpsc};
use std::thread::{self, sleep};
use std::time::Duration;

use deputy_history::marks::{News, Schedule, pause_after};
use deputy_history::twins::Watch;
use deputy_history::{Stamps, Twins};
use deputy_proto::ShardId;
use deputy_replica::{Role, Status};
use deputy_replica_host::Handle;
use deputy_shard::Shard;
use futures_executor::block_on;
use tracing::warn;

pub(crate) use self::host::Host;
use crate::replicas::Replicas;

pub(crate) type Marks = deputy_history::Marks<Host>;

fn statuses(replicas: &Replicas) -> Vec<Status> {
    replicas.iter().map(Handle::status).collect()
}

/// Exchanges marks with the store, until `marks` is dropped.
pub(crate) fn keep_marks(marks: &Weak<Marks>, twins: &Weak<Twins>, replicas: &Replicas) {
    let mut schedule = Schedule::default();
    while let Some(marks) = marks.upgrade() {
        schedule.heed(twins.upgrade().map(|it| it.standing()).unwrap_or_default());
        let tell = |shard: ShardId, news: News| replicas[shard.0.into()].with(move |it| news.tell(it));
        let outcome = block_on(marks.exchange(&statuses(replicas), tell, &mut schedule));
        drop(marks);
        sleep(pause_after(outcome));
    }
}

/// Looks for twins, and answers them, until `twins` is dropped.
pub(crate) fn watch_twins(twins: &Weak<Twins>, host: &Host, replicas: &Replicas) {
    let mut watch = Watch::default();
    while let Some(twins) = twins.upgrade() {
        let pause = block_on(twins.look(host, &statuses(replicas), &mut watch));
        drop(twins);
        sleep(pause);
    }
}

pub(crate) fn save_stamps(stamps: &Stamps, disk: &Path) -> io::Result<()> {
    let Some((stored, anew)) = stamps.unsaved() else { return Ok(()) };
    stamp_files::save(disk, &stored, anew).map(|()| stamps.on_saved(stored))
}

/// Tells the store all that the `replicas` have applied, for a server that answers no more clients.
pub(crate) fn write_last_marks(marks: Arc<Marks>, replicas: &[Handle<Shard>], patience: Duration) {
    // A replica's status may be a tick behind what it has confirmed.
    let (tell, told) = mpsc::channel();
    for (shard, replica) in (0..).map(ShardId).zip(replicas) {
        if replica.status().role != Role::Loading {
            let tell = tell.clone();
            replica.with(move |replica| _ = tell.send(replica.mark().map(|mark| (shard, mark))));
        }
    }
    drop(tell);
    let (done, outcome) = mpsc::channel();
    let write = move || done.send(block_on(marks.write_news(told.iter().flatten().collect())));
    _ = thread::Builder::new().name("last-marks".into()).spawn(write);
    if outcome.recv_timeout(patience) != Ok(Ok(())) {
        warn!("the object store has not taken this server's last marks");
    }
}
