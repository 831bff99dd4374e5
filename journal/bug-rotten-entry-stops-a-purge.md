# A damaged log entry stops its server when a purge moves it (open)

**Found by** a tester of the promises, who flipped a bit in a quiet shard's log.

**Cause.** Any error in a purge stops the process, since the engine may have forgotten deletions that it was moving. A failed read is not told apart.

**Not tried.** The shards in the way could save a checkpoint and trim. That needs proof that the engine is sound after a failed read at each step of a purge.

**Test.** `replica-host: a_purge_gets_past_an_idle_shards_entry_…` is expected to fail. A restart sets the log aside, and nothing is lost.
