# A damaged log entry stopped its server when a purge moved it

**Found by** a tester of the promises, who flipped a bit in a quiet shard's log.

**Cause.** Any error in a purge stopped the process, since the engine may have forgotten deletions that it was moving. A bad checksum was not told apart.

**Fix.** In raft-engine 0.4.2 only a read gives `Corruption`, and a purge syncs its deletions before it reads. So after that error the log is searched for shards with a bad entry. Each saves a checkpoint from memory and trims, which starts the next purge.
A compaction panics at any error, so it searches first.

**Tests.** `replica-host: a_server_outlives_a_rotten_entry_…`, for a purge and a compaction, and `a_purge_gets_past_an_idle_shards_entry_…`.

**Cost.** A compaction reads what is live twice.

**Where it still stops, on purpose.** A replica that takes no part saves no checkpoint. So that the log can't fill the disk, a purge that still fails after five minutes stops the server. So does an I/O error, at once.
