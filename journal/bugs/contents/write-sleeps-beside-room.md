# A write slept although there was room for it

**Found by** the simulator's audit of waiting calls, in seeds 489, 1088 and 500000285.

**How it showed.** A write that waited for unsaved bytes to shrink could have gone on, and nothing had woken it. It would have waited until the next hash, answer or upload.

**Cause.** Bytes that will probably be found in shared packs had just been left out of that count. They begin to be so when their batch is sealed, as by a recall, or when a new question ends an old silence of the index. Neither woke anybody.

**Fix.** Both now wake the calls that wait for room. The bug was in no release.

**Test.** Those seeds, which CI runs.
