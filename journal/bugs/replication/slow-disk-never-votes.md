# A server with a slow disk never got its vote back

**Found by** a tester of replication and disks.

**How it showed.** With syncs of 0.3 s and a steady load it stayed a learner, and the next death stopped the shard.

**Cause.** A promotion needed all that was committed 0.2 s before.

**Fix.** A learner may trail by three of its own syncs.

**Test.** `a_server_with_a_slow_disk_gets_its_vote_back_under_load`.

**Cost.** None.
