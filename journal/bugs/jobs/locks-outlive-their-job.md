# A sidecar's lock succeeds after its job's end

**Found by** a tester of claims, and again by a tester of clients. A descriptor from the public mount outlived its job. Its `flock` and `close` succeeded beside the next job's lock, and only `read` gave `ENOTCONN`.

**Cause.** A claim's connection leaves locks to the kernel, which goes on giving them after an abort. That is chosen once for the whole connection, and no request is ever sent.

**Still open.** These were weighed, and none was built.

| Option | Why not yet |
|---|---|
| Pass locks on to the shards, as an ordinary mount does | An eviction would lose them, which a claim promises that none does. Each would cost a round trip |
| A table of locks in the daemon | It is the sound cure. But an `fcntl` lock ends at any `close` of its file, so each reader's `close` would have to send a flush: three requests for a cached file, where there are two. Each lock of SQLite's would be a request too |
| That table for `flock` alone | It needs no flush, and leaves `fcntl` wrong. A release is sent in the background, so `LOCK_NB` just after a `close` could be refused unless the daemon caught up first |

**Test.** `an_outsider_gets_no_lock_through_a_descriptor_that_has_outlived_its_job` is expected to fail.
