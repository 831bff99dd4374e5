# The balancer chose a passed-over server as a replacement

**Found by** a tester of the operator's tools.

**How it showed.** That server could not join, so the shard stayed at two replicas beside an empty server.

**Cause.** No report said that it kept a copy which it may not give up.

**Fix.** From format 11 on a server reports those shards, and the balancer passes it over for them.

**Tests.** `balance: no_replica_goes_to_a_server_that_keeps_a_copy_which_was_passed_over`.

**Cost.** One more kind of message between servers.
