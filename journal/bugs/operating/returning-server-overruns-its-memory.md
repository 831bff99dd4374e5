# A returning server took more than its memory

**Found by** a tester of replication and disks.

**How it showed.** With trees of half of a limit of 1,024 MiB, a server took 1,189 MiB as it fetched a checkpoint, and 1,061 as it replayed its log.

**Cause.** It built the fetched tree beside the old one. And a start reads the whole log, which could be as large as the tree.

**Fix.** Each shard has a part of what the trees leave of 80% of the limit. A checkpoint is due before its log passes that.
A larger tree than that is dropped once the fetched file has passed its checksums, and before that is read. If reading then fails after all, the replica stops, with its old disk whole.

**Test.** `a_large_state_is_dropped_before_a_fetched_one_is_read_unless_that_is_damaged`, `a_checkpoint_of_any_size_is_due_before_the_log_outgrows_its_memory`.

**Cost.** Once trees take over a third of the memory, checkpoints come more often: about three times as often when it is full.

## It still did, now and then

**How it showed.** On a busy machine the same case once took 1,230 MiB. A server that went down with two thirds of the final tree took 1,038 at the first try.

**Cause.** The old tree was dropped only if it was larger than a full log, which is 40% of the limit, though the new one may take 60%.
And that was judged when the last chunk came. A tree that compresses well is fetched sooner than the log is replayed, and then grows beside the new one. That fits the 1,230, but was not seen.

**Fix.** A fetched checkpoint waits for the replay, which also frees the log's entries. A tree is dropped if it is larger than its shard's backlog may be: a tenth of the limit for all shards.

**Test.** `a_state_that_is_smaller_than_a_full_log_is_dropped_…`. The protocol's tests replay in no time, so none shows the wait.

**Cost.** A returning server finishes a replay whose result it then drops.
