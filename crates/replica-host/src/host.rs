//! Starting and stopping the threads of all shards.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc;
use std::thread::JoinHandle;

use deputy_proto::{Format, ServerId, ShardId};
use deputy_replica::checkpoint::Owner;
use deputy_replica::{Config, Limits, Machine};
use parking_lot::Mutex;

use crate::disk::{self, Checkpoints, Copier, DiskError, Identity, Log};
use crate::handle::Handle;
use crate::inbox::Inbox;
use crate::log_thread::{LogThread, Request};
use crate::queue::spawn;
use crate::runner::Runner;
use crate::sink::Sink;
use crate::workers::{self, Workers};

/// Dropping it stops every replica, and waits for the disk work that is under way.
pub struct Host<M: Machine> {
    dir: PathBuf,
    identity: Identity,
    limits: Limits,
    /// With the way to the thread that writes it, which ends when nobody has one. The thread that purges it then ends too.
    disk: Option<(Log, mpsc::Sender<Request<M>>)>,
    copier: Arc<Mutex<Copier>>,
    inboxes: Arc<Mutex<Vec<Arc<Inbox<M>>>>>,
    handles: Vec<Handle<M>>,
    threads: Vec<JoinHandle<()>>,
}

impl<M: Machine> Host<M> {
    /// Opens the disk in `dir`, or makes a blank one. Checkpoints are loaded in the background.
    pub fn start(
        dir: &Path,
        identity: Identity,
        servers: Vec<ServerId>,
        limits: Limits,
        mut machine_config: impl FnMut(ShardId) -> M::Config,
        mut sink: impl FnMut(ShardId) -> Box<dyn Sink<M>>,
    ) -> Result<Host<M>, DiskError> {
        let log = disk::open(dir, identity, Format::OLDEST_WRITTEN)?;
        let copier = Arc::new(Mutex::new(Copier { disk: dir.to_owned(), identity }));
        let (trimmed, trims) = mpsc::sync_channel(1);
        let (writer, (writes, requests)) = (LogThread::new(log.clone(), trimmed), mpsc::channel());
        let shards = identity.shards.max(log.shards());
        let (purged, inboxes) = (log.clone(), Arc::new(Mutex::new(Vec::new())));
        let (watched, disk) = (inboxes.clone(), Some((log, writes)));
        let (dir, handles, threads) = (dir.to_owned(), Vec::new(), Vec::new());
        let mut host = Host { dir, identity, limits, disk, copier, inboxes, handles, threads };
        for shard in (0..shards).map(ShardId) {
            host.add(servers.clone(), machine_config(shard), sink(shard));
        }
        host.threads.push(spawn("log".to_owned(), move || writer.run(&requests)));
        host.threads.push(spawn("log-purge".to_owned(), move || workers::purge(&purged, &trims, &watched)));
        Ok(host)
    }

    /// Starts a replica of the next shard. Later starts have it too, once it has written anything.
    pub fn add(
        &mut self,
        servers: Vec<ServerId>,
        machine_config: M::Config,
        sink: Box<dyn Sink<M>>,
    ) -> Handle<M> {
        let (log, writes) = self.disk.as_ref().expect("taken only on drop");
        let shard = ShardId(self.handles.len() as u16);
        let (inbox, checkpoints) = (Arc::new(Inbox::new(shard)), Checkpoints::new(&self.dir, shard));
        let owner = Owner { cluster: self.identity.cluster, shard };
        let workers = Workers::start(owner, log, &checkpoints, &inbox, writes.clone());
        let config =
            Config { shard, server: self.identity.server, servers, seed: seed(), limits: self.limits };
        let runner = Runner::new(inbox.clone(), workers, self.copier.clone(), sink);
        self.threads.push(spawn(format!("shard-{shard}"), move || runner.run(config, machine_config)));
        self.inboxes.lock().push(inbox.clone());
        self.handles.push(Handle { inbox: inbox.clone() });
        Handle { inbox }
    }

    /// The replicas, by shard.
    pub fn handles(&self) -> &[Handle<M>] {
        &self.handles
    }
}

impl<M: Machine> Drop for Host<M> {
    fn drop(&mut self) {
        self.disk = None;
        self.handles.iter().for_each(|handle| handle.inbox.close());
        for thread in self.threads.drain(..) {
            thread.join().expect("a panic in one of these threads ends the process");
        }
    }
}

fn seed() -> u64 {
    let mut bytes = [0; 8];
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())
        .expect("the kernel has randomness");
    u64::from_le_bytes(bytes)
}
