# A leader without the store kept readers waiting for five minutes

**Found by** a tester of the operator's tools.

**How it showed.** One server and one worker lost their route to S3, as a rack might. That server led. Another mount's listing of the worker's new file took 291 s. With another leader it took under one.

**Cause.** Only the leader relays packs and tests the store. It took its own failed tests for an outage, and gave way only when its store lease ended.

**Fix.** A server hands its shards over if it is testing the store, as it does while a recall waits for an upload, and a peer has written four marks since it could last read any. None is handed back until it can.
An outage or a full store stops the peers' marks too, so those move no leader.

**Test.** `behind_the_store::a_leader_that_has_lost_the_store_along_with_a_writer…`

**Cost.** A handover, also when `status` has such a server test the store.

**A leader that could read the store but not write to it** stayed, since each reading cleared the count. A reader then waited for all 180 s of a test. Now, after a failed write of its marks, only a write clears it.
The test is `a_leader_that_can_only_read_the_store…`.

**What is left.** A leader that can write marks but no packs stays. The rule is in the server, so the simulator lacks it.
