//! What the machine has, and this server's share of it.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use deputy_driver::MemoryLimit;
use deputy_proto::{encode, stable_hash};
use serde::{Deserialize, Serialize};

/// Five seconds' worth.
const REMEMBERED_MEASUREMENTS: usize = 20;

/// Equal for two servers that draw on the same RAM, cgroup or file system.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct PoolId(u64);

impl PoolId {
    /// `key` need only be unique on this machine.
    fn new(key: impl Serialize) -> PoolId {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok();
        PoolId(stable_hash(&encode(&(boot, key))))
    }
}

#[derive(Clone, Copy)]
struct Pool {
    id: PoolId,
    bytes: u64,
}

impl Pool {
    fn of_cgroup(MemoryLimit { cgroup, bytes }: MemoryLimit) -> Pool {
        Pool { id: PoolId::new(("cgroup", cgroup)), bytes }
    }

    fn share(&self, others: &[Pools]) -> u64 {
        self.bytes / (1 + others.iter().filter(|other| other.0.contains(&Some(self.id))).count() as u64)
    }
}

/// All that one server draws on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Pools([Option<PoolId>; 3]);

impl Pools {
    pub(super) fn of(memory: &Memory, disk: &Disk) -> Pools {
        Pools([Some(memory.ram.id), memory.cgroup.map(|cgroup| cgroup.id), Some(disk.free.id)])
    }
}

#[derive(Clone, Copy)]
pub(super) struct Memory {
    ram: Pool,
    /// The tightest of those that this process is in.
    cgroup: Option<Pool>,
}

impl Memory {
    pub(super) fn measure() -> Memory {
        let machine = rustix::system::sysinfo();
        let ram = Pool { id: PoolId::new("ram"), bytes: machine.totalram * u64::from(machine.mem_unit) };
        Memory { ram, cgroup: MemoryLimit::own().map(Pool::of_cgroup) }
    }

    pub(super) fn share(&self, others: &[Pools]) -> u64 {
        self.ram.share(others).min(self.cgroup.map_or(u64::MAX, |cgroup| cgroup.share(others)))
    }
}

pub(crate) fn resident_bytes() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

#[derive(Clone, Copy)]
pub(super) struct Disk {
    free: Pool,
    /// What this server's logs and checkpoints take now.
    own_bytes: u64,
}

impl Disk {
    pub(super) fn measure(data: &Path) -> io::Result<Disk> {
        let (stats, id) = (rustix::fs::statvfs(data)?, PoolId::new(("disk", fs::metadata(data)?.dev())));
        let free = Pool { id, bytes: stats.f_bavail.saturating_mul(stats.f_frsize) };
        Ok(Disk { free, own_bytes: deputy_replica_host::disk_usage(data) })
    }

    pub(super) fn free_bytes(&self) -> u64 {
        self.free.bytes
    }

    /// What could be written now, within `limit`.
    pub(super) fn unused_bytes(&self, limit: u64) -> u64 {
        limit.saturating_sub(self.own_bytes).min(self.free.bytes)
    }

    fn share(&self, others: &[Pools]) -> u64 {
        self.own_bytes.saturating_add(self.free.share(others))
    }
}

/// The latest measurements of a disk, newest first. Any one may be too small: a file that has been replaced or removed
/// is in no directory, and for a while not free either.
#[derive(Clone)]
pub(super) struct DiskHistory(VecDeque<Disk>);

impl DiskHistory {
    pub(super) fn new(disk: Disk) -> DiskHistory {
        DiskHistory([disk].into())
    }

    pub(super) fn add(&mut self, disk: Disk) {
        self.0.push_front(disk);
        self.0.truncate(REMEMBERED_MEASUREMENTS);
    }

    pub(super) fn latest(&self) -> Disk {
        self.0[0]
    }

    pub(super) fn share(&self, others: &[Pools]) -> u64 {
        self.0.iter().map(|disk| disk.share(others)).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_no_smaller_while_a_replaced_checkpoint_is_freed_but_is_once_something_else_fills_it() {
        let disk = |own_bytes, bytes| Disk { free: Pool { id: PoolId(0), bytes }, own_bytes };
        let mut history = DiskHistory::new(disk(300, 700));
        let mut size = |own_bytes, free_bytes| {
            history.add(disk(own_bytes, free_bytes));
            history.share(&[])
        };
        assert_eq!([size(340, 660), size(300, 500), size(300, 650), size(300, 700)], [1000; 4]);
        assert_eq!((0..REMEMBERED_MEASUREMENTS).map(|_| size(300, 500)).min(), Some(800));
    }

    #[test]
    fn the_tightest_cgroup_above_counts_and_is_divided_among_the_servers_in_it() {
        let root = tempfile::tempdir().unwrap();
        for (cgroup, limit) in
            [("", "9000"), ("a", "3000"), ("a/one", "max"), ("a/two", "5000"), ("b", "700")]
        {
            fs::create_dir_all(root.path().join(cgroup)).unwrap();
            fs::write(root.path().join(cgroup).join("memory.max"), format!("{limit}\n")).unwrap();
        }
        let disk = Disk::measure(root.path()).unwrap();
        let [one, two, apart] = ["a/one", "a/two", "b"].map(|cgroup| Memory {
            ram: Pool { id: PoolId::new("ram"), bytes: 6000 },
            cgroup: MemoryLimit::of(root.path(), &format!("1:cpu:/x\n0::/{cgroup}\n"), "", "memory.max")
                .map(Pool::of_cgroup),
        });
        let pools = |memory| Pools::of(memory, &disk);
        assert_eq!(one.share(&[]), 3000);
        assert_eq!(one.share(&[pools(&two), pools(&apart)]), 1500);
        assert_eq!(apart.share(&[pools(&one), pools(&two)]), 700);
        assert_eq!(one.share(&[pools(&apart); 5]), 1000);
    }
}
