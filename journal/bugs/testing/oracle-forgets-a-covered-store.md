# The oracle refused a load of a store that a write then covered

Found when the simulator's seed 191 failed, after a change to the timing of appends.

**How it showed.** A file had `M`. While a `write` of `v9` waited, a thread on that mount stored `r` in its first byte, and another loaded `r`. The oracle called that stale.

**Cause.** The answer was right: a store to the bytes that a call is changing counts as having come before it. But its write-back then leaves those bytes out, so no state in the oracle's history has them.

**Fix.** The model notes each store. One explains a load only if a write overlaps that load and ends beyond the byte, and no write has returned between the store and the load's start.

**Test.** That seed, in `two_thousand_seeds_break_no_promise`. **Cost.** None.
