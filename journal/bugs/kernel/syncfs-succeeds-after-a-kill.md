# L9: syncfs succeeds after a whole mount is killed

**How it showed.** Before Linux 6.18, with SIGKILL to a mount's cgroup, `syncfs` on an open descriptor succeeded, and the file was not there.

**Cause.** On those kernels [only a live process can fail `syncfs` for good](../../decisions/kernel/syncfs.md#when-every-process-is-killed). The checker kills the daemon alone.

**Fix.** Such a mount saves each change before it answers, so it has nothing unsaved to lie about. `--risk-false-syncfs` brings delegation back. The keeper stays in both modes, since only a sync saves stores through a mapping.

**Tests.** `syncfs::by_default_an_old_kernels_mount_…`, of which the one that kills failed without the fix. The keeper's other tests now give the option, and so do the demonstration's mounts.
`scripts/test-old-kernel` runs all its tests with the option, and twelve again without.

**Cost.** On nearly every distribution in use, a mount is by default as slow as with `--sync`: a round trip and a commit for each change, and no change during an outage.

**Still open.** Stores through a mapping that were not written back are lost by such a kill, and `syncfs` then succeeds. `fsync` and `msync` fail. Refusing the mappings would stop SQLite and linkers.
`syncfs_fails_once_an_old_kernels_mount_is_killed_whole_with_stores_in_a_mapping` is expected to fail.
No other cure is left to a daemon. A store makes no request, so it can't be saved before it is "answered", and [nothing that outlives the processes](../../decisions/kernel/syncfs.md#when-every-process-is-killed) fails a `syncfs` more than once.
