# A failed repeat abandoned a slow read, over and over

Found by a tester of the store. Reads took 1.5 s and listings got 503, and a `read` hung for as long as that lasted.

**The cause.** Whichever attempt ended first counted, also in failure. A repeat begins with a listing.

**The fix.** The store's failure counts only for the first attempt. Counting it whenever no other attempt is under way was rejected: overlapping repeats could keep the plain read from being made again. The cost is that a failure is logged only when the first attempt ends.

**The test.** `a_repeat_that_fails_does_not_end_a_slow_read`.
