# One misplaced checkpoint replaced a shard on all its servers

**Found by** a tester of the operator's tools.

**How it showed.** Shard 0's checkpoint was put back as shard 1's on one server. Both good replicas fetched it.

**Cause.** It had the highest index, and nothing asked whose it was.

**Fix.** A checkpoint of another shard counts as damaged, when it is loaded and when it is installed. One of the same shard of another cluster still passes: a checkpoint does not name its cluster.

**Test.** `a_checkpoint_of_another_shard_is_neither_loaded_nor_installed`.

**Cost.** None.
