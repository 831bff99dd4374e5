# The simulator compared a replica that had dropped its state

**Found by** seed 1945, once changes of timing had shifted its luck.

**How it showed.** "Server 1 has a different shard 0 at index 1268." Its state there was that of a new shard, and had been right at the same index a moment before.

**Cause.** A replica that installs a large checkpoint first drops its state, since memory may not hold both. It applies and serves nothing meanwhile, but still names its last index. The simulator's random look at a replica came in that moment.

**Fix.** That look compares no replica that is installing a checkpoint. The comparison of all replicas at a run's end is unchanged.

**Test.** Seed 1945, in `two_thousand_seeds_break_no_promise`.
