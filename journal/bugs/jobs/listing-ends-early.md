# A listing in a job ended early

**Found by** a tester of claims. It had 2,046 of 3,071 names, and no error.

**Cause.** If a cached listing fills its last page exactly, the kernel takes an offset that it can't find there for the end. Such versions were kept out of the cache, but not the first, and only while they were the latest.

**Fix.** Each such version stays out, for as long as it is kept.

**Cost.** With short names, one size of directory in 128 is listed by the daemon each time.

**Test.** `a_listing_is_whole_though_an_earlier_one_that_fills_its_pages_ends_during_it`.
