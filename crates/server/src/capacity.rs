//! Accounting for this server's memory and disk, so that its shards stop growing before either runs out.
//!
//! Each server works out by how much its trees may grow, and tells the others. A shard goes by whichever of its
//! members has least room.

mod machine;
mod room;
mod trim;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use deputy_admin::Room;
use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Limits, Role, Status};
use deputy_replica_host::Handle;
use deputy_shard::{Headroom, Shard};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

pub(crate) use self::machine::resident_bytes;
use self::machine::{Disk, DiskHistory, Memory, Pools};
use self::room::{Footprint, Size};
pub(crate) use self::trim::Trimmer;
use crate::settings::Settings;

/// A silent server's shortage counts for this long: through a restart, but not until it has been replaced.
const REPORT_LIFE: Duration = Duration::from_secs(30);

/// What a server tells the others.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Report {
    pools: Pools,
    /// For each shard that it keeps.
    headroom: Headroom,
}

impl Report {
    /// Whether the others should hear of it at once, if `last` is what they know. So the less room is left, the more often they do.
    pub(crate) fn is_news_after(&self, last: &Report) -> bool {
        let figures = |it: &Headroom| [it.room_bytes, it.reserve_bytes, it.resident_bytes as u64];
        let mut pairs = figures(&self.headroom).into_iter().zip(figures(&last.headroom));
        pairs.any(|(new, old)| new.abs_diff(old) > old / 64)
    }
}

pub(crate) struct Capacity {
    measured: Mutex<(Memory, DiskHistory)>,
    reports: Mutex<BTreeMap<ServerId, (Report, Instant)>>,
    /// By shard, once it is loaded.
    sizes: Arc<[Mutex<Option<Size>>]>,
    /// What is allocated for the next checkpoints.
    reserved_bytes: AtomicU64,
    /// The sizes of each shard's log, from the last assessment.
    log_sizes: Mutex<Vec<Limits>>,
    is_disk_short: AtomicBool,
    room: Mutex<Option<Room>>,
}

impl Capacity {
    pub(crate) fn new(data: &Path, shards: usize) -> std::io::Result<Capacity> {
        Ok(Capacity {
            measured: Mutex::new((Memory::measure(), DiskHistory::new(Disk::measure(data)?))),
            reports: Mutex::default(),
            sizes: (0..shards).map(|_| Mutex::default()).collect(),
            reserved_bytes: AtomicU64::new(0),
            log_sizes: Mutex::default(),
            is_disk_short: AtomicBool::new(false),
            room: Mutex::default(),
        })
    }

    pub(crate) fn on_report(&self, from: ServerId, report: Report) {
        self.reports.lock().unwrap().insert(from, (report, Instant::now()));
    }

    /// All the RAM, or its cgroup's limit, whoever shares that.
    pub(crate) fn machine_memory_bytes() -> u64 {
        Memory::measure().share(&[])
    }

    /// `None` in the server's first moment.
    pub(crate) fn room(&self) -> Option<Room> {
        *self.room.lock().unwrap()
    }

    /// Keeps room for each shard's next checkpoint. On a disk that can't allocate ahead, those take their chance.
    pub(crate) fn reserve(&self, data: &Path) {
        let reserve = |(size, shard): (&Mutex<Option<Size>>, _)| {
            let size = (*size.lock().unwrap())?;
            deputy_replica_host::reserve_checkpoint(data, ShardId(shard), size.checkpoint_bytes()).ok()
        };
        self.reserved_bytes.store(self.sizes.iter().zip(0..).filter_map(reserve).sum(), Relaxed);
    }

    /// This blocks if the disk hangs.
    pub(crate) fn measure(&self, data: &Path) {
        if let Ok(disk) = Disk::measure(data) {
            let memory = Memory::measure();
            let mut measured = self.measured.lock().unwrap();
            measured.0 = memory;
            measured.1.add(disk);
        }
    }

    /// Works out this server's room, and returns what to tell the others. Only `peers` still count among those.
    pub(crate) fn assess(
        &self,
        settings: &Settings,
        peers: &[ServerId],
        replicas: &[Status],
        trimmer: &mut Trimmer,
    ) -> Report {
        let (memory, history) = self.measured.lock().unwrap().clone();
        let disk = history.latest();
        let mut reports = self.reports.lock().unwrap();
        reports.retain(|&server, _| peers.contains(&server) || server == settings.id);
        let others = reports.iter().filter(|(server, _)| **server != settings.id);
        let others: Vec<Pools> = others.map(|(_, (report, _))| report.pools).collect();
        drop(reports);

        let memory_limit = settings.memory_bytes.unwrap_or_else(|| memory.share(&others));
        let disk_limit =
            settings.disk_bytes.map_or(history.share(&others), |bytes| bytes.min(history.share(&[])));
        let kept = replicas.iter().zip(self.sizes.iter()).filter(|(it, _)| it.role != Role::Spare);
        let shards: Vec<Size> = kept.map(|(_, size)| size.lock().unwrap().unwrap_or_default()).collect();
        let resident_bytes = trimmer.trim(shards.iter().map(Size::bytes).sum(), memory_limit);
        let checkpoint_after_bytes =
            room::checkpoint_threshold(settings.limits.checkpoint_after_bytes, disk_limit, shards.len());
        let footprint = Footprint { shards, resident_bytes, checkpoint_after_bytes };
        let sizes = self.sizes.iter().map(|size| size.lock().unwrap().unwrap_or_default());
        let log_sizes = sizes.map(|size| footprint.log_sizes(settings.limits, memory_limit, size)).collect();
        *self.log_sizes.lock().unwrap() = log_sizes;
        let room = footprint.room(memory_limit, disk_limit, disk.free_bytes());
        let unused_bytes = disk.unused_bytes(disk_limit) + self.reserved_bytes.load(Relaxed);
        self.is_disk_short.store(footprint.is_disk_short(disk_limit, unused_bytes), Relaxed);
        let was_full = self.room.lock().unwrap().replace(room).is_some_and(|old| old.is_full());
        match (was_full, room.is_full()) {
            (false, true) => warn!(?room, "this server is full, so creates and writes fail"),
            (true, false) => info!(?room, "this server has room again"),
            _ => {}
        }
        Report { pools: Pools::of(&memory, &disk), headroom: footprint.headroom(room) }
    }

    /// Tells a replica how much room its shard and its log have, and learns its size.
    pub(crate) fn inform(&self, handle: &Handle<Shard>, replica: &Status) {
        if replica.role == Role::Loading {
            return;
        }
        let reports = self.reports.lock().unwrap();
        let members = reports.iter().filter(|(server, _)| replica.membership.contains(**server));
        let fresh = members.filter(|(_, (_, heard_at))| heard_at.elapsed() < REPORT_LIFE);
        let headroom =
            fresh.map(|(_, (report, _))| report.headroom).fold(Headroom::UNLIMITED, Headroom::least);
        drop(reports);
        let (index, sizes) = (usize::from(replica.shard.0), self.sizes.clone());
        let log_sizes = self.log_sizes.lock().unwrap().get(index).copied();
        let is_disk_short = self.is_disk_short.load(Relaxed);
        handle.with_at_leisure(move |replica| {
            replica.set_disk_short(is_disk_short);
            log_sizes.into_iter().for_each(|limits| replica.set_log_sizes(limits));
            replica.machine_mut().set_headroom(headroom);
            let shard = replica.machine();
            let tree = shard.namespace().usage().tree_bytes;
            *sizes[index].lock().unwrap() = Some(Size { tree, packs: shard.resident_bytes() });
        });
    }
}
