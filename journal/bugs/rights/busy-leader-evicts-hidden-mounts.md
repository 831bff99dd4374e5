# A busy leader evicts the mounts that can't reach it, before it gives way (open)

**Found by** a tester of [the handover after 20 s](../shards/overloaded-server-evicts.md). Earlier builds have it too.

**How it showed.** One of four mounts could not hear a leader whose shard's thread was held for 0.3 s at a time. Another listed a shared directory. The hidden mount was evicted about 4 s later, and lost its unsaved work loudly. The handover came at 22 s. A leader that was not busy gave way in 2 s, and evicted nobody.

**Cause.** A queue explains stranded clients, and so holds the handover back. But the clock of a recall runs on.

**No fix was tried.** To stop that clock too would have readers wait 20 s for a holder that is really dead, whenever a leader is busy and some clients are stranded.

**Test.** `a_hidden_leader_that_is_a_little_busy_evicts_nobody` is expected to fail.
