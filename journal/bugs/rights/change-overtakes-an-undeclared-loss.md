# A change was saved after one that the mount knew to be lost

**How it showed.** Fresh seed 123082651 at 2484948 broke the prefix promise. A mount moved a directory to another shard and made a file in it, and was evicted by the origin.
Back again, it truncated a file that another mount had meanwhile put in that directory. That was saved, and the create was not.

**Cause.** The origin's session had lost only the move, which no program had asked for, so its end declared no loss. The create's session was doomed, but declares its loss only
when it ends, a lease later. In between the mount was not read-only.

**Fix.** No change is made while any session is doomed (`client/src/ops/dispatch.rs`). It waits, and then fails if work was lost.

**Test.** `spreading::nothing_is_saved_in_a_directory_after_a_create_that_was_lost_with_its_move`. The oracle fails it without the fix.

**Cost.** Changes on all shards wait until that session has ended: for a lease, or for as long as its shard or its earlier uploads are out of reach. Reads and syncs are as before.
