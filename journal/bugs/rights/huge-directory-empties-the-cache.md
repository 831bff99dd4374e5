# A huge directory emptied its mount's cache

**Found by** a tester of the fix that keeps such a directory cached while it is in use.

**How it showed.** Beside a directory of over a million entries, other reads on that mount were 15% slower.

**Cause.** The directory was spared, but all of it counted against the limit. So everything else went, four times a second.

**Fix.** It counts for at most half of the limit. The reclaimer remembers which it spared, so that a cache within that limit is not sorted at each tick.

**Cost.** While it is in use, the cache can hold that directory and half of the limit besides.

**Test.** `reclaim::tests::a_directory_that_is_larger_than_the_cache…`. Without the fix, none of its 30 files stayed.
