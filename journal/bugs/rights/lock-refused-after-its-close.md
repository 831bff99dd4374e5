# A lock refused another mount just after its last `close`

Found by the tester of every promise, once in its record.

**How it showed.** `LOCK_NB` was refused 0.8 ms after the holder's `close` had returned, on a busy mount.

**Cause.** The kernel only queues the release that ends a `flock`. The shard's [question whether the lock stands](lock-refused-after-its-unlock.md) comes by another thread, and overtook it.

**Fix.** The mount first reads what the kernel has queued, and answers then.

**Test.** `locks::a_flock_refuses_no_other_mount_while_its_release_is_queued…`.

**Cost.** A refusal waits until the holder's queue is empty, or for 16,384 requests if it never is.
