//! What can't be tried out, and has to be told from the kernel's version.

use deputy_kernel_cache::Reclaim;
use procfs::KernelVersion;

/// In doubt it is unnoticed, which costs only requests.
pub(crate) fn reclaim() -> Reclaim {
    match KernelVersion::current() {
        Ok(version) if version >= KernelVersion::new(6, 13, 0) => Reclaim::Noticed,
        _ => Reclaim::Unnoticed,
    }
}
