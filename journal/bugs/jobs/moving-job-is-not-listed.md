# `deputy jobs` left out a job whose directory was moving

**Found by** [the outside check](../../measurements/new-promises-under-faults.md), in 3 of 30 listings that began just after a job's first file. It needs no fault.

**How it shows.** A running job is missing from one listing, and is in the next. By reading, `deputy evict --worker --end-claims` can leave its claim for the same reason, and a job can be listed twice.

**Cause.** A job's first entry [moves its directory](../../../docs/design/shards.md) to a shard that is chosen by hash. `Admin::jobs` asks the shards in the order of their numbers. So a directory that moves to a lower number between the two answers is on neither.

| The directory begins on | Jobs that were missed, with listings around their first file |
|---|---|
| Shard 0 of 4 | 0 of 80 |
| Shard 15 of 16 | 18 of 80 |

**Fix.** Every shard is asked twice, and the answers are joined. A directory moves only once, so if its first shard had let it go before the first pass, the other had it prepared by then.
A shard answers only once the directories that are prepared for it have come, which closes the gap between the two halves of the move.

The search for a job's path had the same fault: a rename above it made the job pass for one that had ended. `Admin::paths_of_jobs` now searches again while the claim is there. That was found by reading, and has no test.

| Other way | Why not |
|---|---|
| Have each shard also name the claimed directories that it has lately sent away | It needs a new answer from the servers, and a bound for "lately" |

**Cost.** Each shard searches its extended attributes twice. That was not timed.

**Test.** `claims::a_job_is_listed_while_its_directory_moves_to_another_shard`.

**Not on the old kernels.** As an expected failure the test ended at its first miss. Now that it passes, it runs all 200 jobs beside listings without a pause. In an emulated guest of two cores that starved a shard's leader for 7 s, and a listing failed. So it runs only on the machine's own kernel.
