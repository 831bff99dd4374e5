# Beyond 64 waiters for locks, one was passed over

Found by a tester of names and locks.

**How it showed.** Seventy programs on a mount waited for one lock. Another there waited for a lock that two other mounts took in turn, and never got it.

**Cause.** Only 64 of a mount's queries may wait at the shards. Further calls polled as if with `LOCK_NB`, which has no place in a queue.

**Fix.** Such a query now says that it polls. The leader queues the call by its age, answers at once, and keeps its place until the next poll.
More slots would only have moved the limit, and crowded out the queries for rights.

**Test.** `sim: custody::a_waiter_keeps_its_place_though_hundreds…`.

**Cost.** A new value in the protocol, and none in the log. A lock can stay free for 0.5 s if its poller has been killed. A mount has 1,024 places on each shard, so `shard: locks::a_waiter_for_a_lock_keeps_its_place_…` is expected to fail.

## That slowed other locks

Found by a tester of the fix. A lock stayed free until its poller came, up to 0.1 s later. Beside a crowd of waiters, a busy lock fell from 187 turns a second to about 50.

**Fix.** The leader tells a poller when its turn comes, and that asks at once. The message may be lost, since polls go on. Slots for each file would not help beside waiters for many files, and shorter pauses would only load the shard.

**Test.** `sim: custody::a_busy_lock_changes_hands_as_quickly…`. Without the fix it has 102 turns beside the crowd, and 325 alone.

**Cost.** A new reply in the protocol.
