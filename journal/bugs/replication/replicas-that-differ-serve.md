# Replicas that differed went on serving

**Found by** a reader of this journal.

**How it showed.** A leader whose names or extents a bug or bad memory had changed answered from them for good, saved them in its checkpoints, and sent those to followers. Only `status` said so.

**Cause.** Replicas never saw each other's digests.

**Fix.** Their reports carry the latest four. One stops at once if most voters share another digest, and after a minute if its own is merely not the commonest: the third replica's may be on its way.
It then applies and saves nothing, so a restart undoes damage that was only in memory. Its peers remember the difference, transfer no leadership to it, and compare again soon.

**Test.** `replica: differences::*`, `replicas_are_compared_by_themselves_and_the_one_that_differs_is_named_and_stops`.

**Cost.** If two replicas differ and no third decides, the shard stops until an operator acts.

## After a restart

A replica that had stopped could win an election once it was restarted, and after a restart of all nobody remembered the difference. Now one that most voters have outvoted notes that in its hard state, and in its reports.
It may still win, since it can hold entries that the others need. But it then gives way without serving, until it has agreed with most. To refuse it votes would have left such a shard with no leader.
After a tie nobody is noted, since nobody could then lead the next comparison.

**Tests.** `differences::a_replica_that_has_differed_leads_after_no_restart_…` and the one after it. **Cost.** One more election, if it wins.

## What is left

A difference shows only at the next comparison. No interval closes that, since memory can change between any check and the answer.
Only a second replica's word on every answer would, and answers are the leader's alone: they come from its queues and from grants that are not yet logged. `shard: builds::a_leader_whose_memory_is_damaged_…` is expected to fail.
