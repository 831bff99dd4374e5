# A demotion that could not commit stopped a shard

**Found by** a tester of replication and disks.

**How it showed.** One follower's disk filled just before the other, which was away, lost its vote. That one returned whole, and nothing was saved any more.

**Cause.** A voter gets no entries while its demotion is in the log, and the full disk could not commit that.

**Fix.** When that voter answers, the leader logs a second change that undoes the first, and applies neither until both are committed. Two changes at once are safe here, since they have only two sets of voters between them.
Just sending it the entries would not do: the demotion would commit, and leave the leader with the full disk as its only partner.

**Test.** `a_voter_that_returns_while_its_demotion_waits_for_a_stalled_disk_keeps_its_vote`.

**Cost.** None.
