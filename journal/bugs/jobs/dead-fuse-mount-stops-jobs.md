# No job started while a dead FUSE mount had another below it

**How it showed.** Found by a tester of the fixes for jobs, before any release. With such a pair below the machine's mount, `deputy run` exited with 125.

**Cause.** Each mount was put back by its own path, and none leads through a dead FUSE mount. Since [a mount that is left out loses writes](job-loses-a-btrfs-mount.md), that was an error.

**Fix.** A tree of mounts is copied whole, unless it has the machine's mount or an unbindable one in it. To skip what can't be reached would lose a mount below a user's live FUSE mount, which refuses only root.

**Test.** `jobs::a_job_starts_though_a_dead_fuse_mount_below_the_machines_has_another_below_it`
