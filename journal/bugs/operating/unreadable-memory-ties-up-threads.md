# A program could tie up one of the mount's threads with each lock call

Found while the same flaw was mended in [the look-ahead](../kernel/stat-waits-behind-another-call.md).

**How it showed.** Forty `fcntl` calls whose `struct flock` was in a page that could not be fetched left forty of the mount's threads waiting, after the calls had returned. There was no limit.

**Cause.** The mount reads a caller's memory [for each lock](../rights/lock-from-the-old-end.md), and for some writes by `io_submit`. It gives up after some seconds, but the thread that reads can't be called back. Neither judge has such memory.

**Fix.** Reads that have been given up on are counted until they end (`mount/src/shell/overdue.rs`). No more are begun for a process that has 16, or a user that has 256. The others each cost their caller a thread too.
The look-ahead's rule would not do: it counts every read, and all users together, so a busy or a hostile program would have had others' locks go by the old size.

**Tests.** `locks::lock_calls_whose_memory_cannot_be_read_…`, which counted 40 without the fix, and the one in `overdue.rs`. `io_submit` takes the same path, and has no test of its own.

**Cost.** Beyond those limits, that process's or user's calls are treated at once as if their memory could not be read: a lock from `SEEK_END` goes by the old size, and a batch's flags count as hidden.
