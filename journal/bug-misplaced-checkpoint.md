# One misplaced checkpoint replaced a shard on all its servers

**Found by** a tester of the operator's tools.

**How it showed.** Shard 0's checkpoint was put back as shard 1's on one server. Both good replicas fetched it.

**Cause.** It had the highest index, and nothing asked whose it was.

**Fix.** From format 8 a checkpoint names its cluster and shard. Another's counts as damaged when it is loaded, installed or read back.
One of format 6 or 7 shows only its shard, so such a file of another cluster still passes.

**Test.** `a_checkpoint_of_another_shard_or_cluster_is_not_loaded_installed_or_kept`.

**Cost.** None.
