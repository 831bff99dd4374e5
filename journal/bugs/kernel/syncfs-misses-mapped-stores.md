# L10: syncfs confirms mapped stores that it never saw

**How it showed.** A mount with no loop device was cut off from its servers. `syncfs` succeeded at once after a store through a mapping, and the store was gone after a crash.

**Cause.** `syncfs` does not reach such a mount, which therefore saves each change before it answers. But nobody answers a store. Neither judge runs such a mount.

**Fix.** There a descriptor that can write bypasses the page cache, so the kernel refuses `MAP_SHARED` on it with `ENODEV`. `--allow-silent-syncfs` allows those mappings again.

**Test.** `syncfs::a_mount_that_syncfs_does_not_reach_refuses_stores_…`, which failed without the fix.

**Cost.** On such a mount SQLite can't use a write-ahead log, and reads through `O_RDWR` descriptors are not cached by the kernel. A shared mapping for reading needs `O_RDONLY`.
