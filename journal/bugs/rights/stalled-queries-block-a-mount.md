# 256 waiting calls stopped every query of a mount

**Found by** a tester of names and locks. While the store was away, 300 calls asked for another mount's unsaved files, and were killed. A `stat` of a saved file on another shard then waited for the store too.

**Cause.** A mount has 256 queries open at most, and a query stayed open until it was answered, even if its call had ended.

**Fix.** While the store is down, a leader sends back all but eight of a session's queries that have waited 2.6 s. A killed call does not ask again. Those that do share half of the slots.

**Tried first.** A call that was sent back waited for the oldest query to its shard. But that one was sent back in its turn, and all then asked at once.

**Ruled out.** Sending back whatever is slow would starve a reader behind a slow store, since each new flush covers more work. A pool for each shard would leave the same shard's saved files waiting.

**Test.** `wakeups::hundreds_of_calls_that_wait_for_the_store_hold_up_no_stat_of_a_saved_file`. `limits::flushes_do_not_pile_up…` expected 256 open flushes, and now expects under 16.

**Left.** Calls that wait for a shard which is down are not sent back. Eight stalled queries on each of 32 shards still fill the pool.

**Behind another shard.** A tester of every promise then filled the slots with calls that waited for a change which followed one on a paused shard. A leader does not know of that outage, so it now also sends a query back that has waited 4.7 s, which is longer than two failing holders take. The test is `hundreds_of_calls_that_wait_for_another_shard…`.
Eight for each of 32 shards were all of the slots too, so the shards now share a quarter of them.
