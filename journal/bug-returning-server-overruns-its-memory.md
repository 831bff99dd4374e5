# A returning server took more than its memory

**Found by** a tester of replication and disks.

**How it showed.** With trees of half of a limit of 1,024 MiB, a server took 1,189 MiB as it fetched a checkpoint, and 1,061 as it replayed its log.

**Cause.** It built the fetched tree beside the old one. And a start reads the whole log, which could be as large as the tree.

**Fix.** Each shard has a part of what the trees leave of 80% of the limit. A checkpoint is due before its log passes that.
A larger tree than that is dropped once the fetched file has passed its checksums, and before that is read. If reading then fails after all, the replica stops, with its old disk whole.

**Test.** `a_large_state_is_dropped_before_a_fetched_one_is_read_unless_that_is_damaged`, `a_checkpoint_of_any_size_is_due_before_the_log_outgrows_its_memory`.

**Cost.** Once trees take over a third of the memory, checkpoints come more often: about three times as often when it is full.
