//! How much memory this process's cgroups allow.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Where each version of cgroups keeps its hierarchy for memory, how `/proc` names that, and the file with the limit.
const CGROUPS: [(&str, &str, &str); 2] =
    [("/sys/fs/cgroup", "", "memory.max"), ("/sys/fs/cgroup/memory", "memory", "memory.limit_in_bytes")];

/// That of one cgroup, for all the processes in it.
#[derive(Clone, Copy)]
pub struct MemoryLimit {
    /// The cgroup's inode number.
    pub cgroup: u64,
    pub bytes: u64,
}

impl MemoryLimit {
    /// The tightest of those that bind this process.
    pub fn own() -> Option<MemoryLimit> {
        let memberships = fs::read_to_string("/proc/self/cgroup").ok()?;
        CGROUPS
            .iter()
            .find_map(|&(root, name, file)| MemoryLimit::of(Path::new(root), &memberships, name, file))
    }

    /// For a process that has these `memberships`, in the hierarchy at `root`.
    pub fn of(root: &Path, memberships: &str, controller: &str, file: &str) -> Option<MemoryLimit> {
        let own = memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| name == controller).then_some(Path::new(path))
        })?;
        let limit = |cgroup: &Path| {
            let path = root.join(cgroup).join(file);
            let bytes = fs::read_to_string(&path).ok()?.trim().parse().ok()?;
            Some(MemoryLimit { cgroup: fs::metadata(path.parent()?).ok()?.ino(), bytes })
        };
        own.ancestors().filter_map(limit).min_by_key(|it| it.bytes)
    }
}
