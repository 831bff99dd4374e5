# One follower's hung disk gave everybody ENOSPC

**Found by** a tester of replication and disks.

**How it showed.** With eight shards and 1 GiB, that server ran short of memory, and each shard goes by its fullest member.

**Cause.** Each shard kept 128 MiB of unwritten entries, whatever the limit.

**Fix.** Together they keep a tenth of the limit at most.

**Test.** `the_backlogs_and_logs_of_all_shards_fit_beside_full_trees`.

**Cost.** A small server refuses entries sooner while it catches up.
