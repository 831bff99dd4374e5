# `deputy jobs` leaves out a job whose directory is moving

**Open. Found by** [the outside check](../../measurements/new-promises-under-faults.md), in 3 of 30 listings that began just after a job's first file. It needs no fault.

**How it shows.** A running job is missing from one listing, and is in the next. By reading, `deputy evict --worker --end-claims` can leave its claim for the same reason, and a job can be listed twice.

**Cause.** A job's first entry [moves its directory](../../../docs/design/shards.md) to a shard that is chosen by hash. `Admin::jobs` asks the shards in the order of their numbers. So a directory that moves to a lower number between the two answers is on neither.

| The directory begins on | Jobs that were missed, with listings around their first file |
|---|---|
| Shard 0 of 4 | 0 of 80 |
| Shard 15 of 16 | 18 of 80 |

| Option | Verdict |
|---|---|
| Ask every shard twice, and join the answers. A directory moves only once | It doubles a search of all extended attributes. And the move is a transaction, which one shard applies after the other, so by reading a gap would stay |
| Have each shard also name the claimed directories that it has lately sent away, and follow those | That would be exact. It needs a new answer from the servers. Not built |

**Test.** `a_job_is_listed_while_its_directory_moves_to_another_shard` is expected to fail.
