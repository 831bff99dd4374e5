# Replicas that differed went on serving

**Found by** a reader of this journal.

**How it showed.** A leader whose names or extents a bug or bad memory had changed answered from them for good, saved them in its checkpoints, and sent those to followers. Only `status` said so.

**Cause.** Replicas never saw each other's digests.

**Fix.** Their reports carry the latest four. One stops at once if most voters share another digest, and after a minute if its own is merely not the commonest: the third replica's may be on its way.
It then applies and saves nothing, so a restart undoes damage that was only in memory. Its peers remember the difference, transfer no leadership to it, and compare again soon.

**Test.** `replica: differences::*`, `replicas_are_compared_by_themselves_and_the_one_that_differs_is_named_and_stops`.

**Cost.** If two replicas differ and no third decides, the shard stops until an operator acts.

**What is left.** A difference shows only at the next comparison. One that has been restarted can win an election before it is compared again.
