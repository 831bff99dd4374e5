# Idle threads kept so much memory that an empty file system was full

Found while testing the core.

**How it showed.** With `--memory-bytes` of 400 MiB, ten seconds of the farm left the index's server with 380 to 410 MiB resident. Long after every file was removed, creates gave `ENOSPC`.

**The cause.** The allocator keeps pages for each thread, and a release on one thread does not reach the others'. A burst of copies to a directory store starts about 30 threads. They take calls in turn,
so the few calls of an idle server kept all of them alive. Having a debugger run the release on every thread took 375 MiB down to 87, and 240 of that were the store's threads'.
Besides, the index's sightings take up to 100 MB. Only new ones pushed them out, and none come while writes fail.

**The fix.** A store's file thread ends after half a second without work, which frees its pages. An index whose shard is full forgets its sightings if there are over 32,768.
Setting the allocator's purge delay to 0 did nothing.

**The tests.** `a_trickle_of_calls_does_not_keep_the_threads_of_a_burst_alive` and `a_full_server_forgets_them_only_if…`. The test of a small memory had a follower, and no contents.

**The cost.** A call to a directory store after a pause starts a thread. Bytes that were seen once before a shortage are uploaded once more before they are shared.
The copies themselves are not scaled to the limit, so on a server this small a burst still gives `ENOSPC` while it lasts. So `--memory-bytes` now refuses less than 1 GiB.
