# A small sync waited for the store because its shard had once been crowded

Found by a tester of the store: a 100-byte `fsync` waited out an outage, though the shard was empty.

**The cause.** Only the next `Saved` takes `Crowded` back, and an idle session got none.

**The fix.** The leader sends one to every session when the crowd ends. That costs a message for each.

**The test.** `an_idle_client_hears_when_a_shard_is_no_longer_crowded`.
