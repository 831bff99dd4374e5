# A job's limit on memory killed its daemon

**Found by** a tester of overload.

**How it showed.** Under a limit of 512 MiB, a program of 200 MB wrote 1 GB. The kernel killed the daemon, and the job gave 125. Without a limit, `cat` of a log of 75 KB, whose lines lay in 1,500 packs, took a mount with a cache of 64 MiB from 27 to 670 MiB.

**Cause.** The cache, the backlog and the queue for the disk cache came to 900 MiB, whatever the limit. That queue took 512 MiB whatever `--cache-mib` said.

**Fix.** A job's cache and each core's backlog take a thirty-second of the limit at most. The queue takes twice the cache at most, on any mount. The `cat` now ends at 272 MiB.

**Test.** `a_jobs_daemon_takes_a_quarter_of_its_limit_at_most…` checks the sizes. No test of the repository runs under a real limit.

**Cost.** Below a limit of 8 GiB a job has a smaller cache, and below 4 GiB it waits for the store sooner. The disk cache then keeps less of a burst. That was not timed.
