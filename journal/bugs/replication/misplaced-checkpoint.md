# One misplaced checkpoint replaced a shard on all its servers

**Found by** a tester of the operator's tools.

**How it showed.** Shard 0's checkpoint was put back as shard 1's on one server. Both good replicas fetched it.

**Cause.** It had the highest index, and nothing asked whose it was.

**Fix.** From format 8 a checkpoint names its cluster and shard. Another's counts as damaged when it is loaded, installed or read back.

One of format 6 or 7 shows only its shard. Another cluster's, put on one server, replaced the shard on all three. Now such a file counts as damaged if it is ahead of its own disk's log.
One that is not ahead is not the best copy, and fails the digest in the first entry that is applied to it.

A disk with a `log.damaged` has no log to judge by, and at first its checkpoint was still believed, since it may be the last copy. Now it is not. The file is kept under a second name, and an operator can vouch for it by a third.
A shard needs that only where it waits for an override anyway. To load it but hide it from peers was weighed: its position would also have to be kept out of marks, claims and terms.

**Test.** `a_checkpoint_of_another_shard_or_cluster_is_not_loaded_installed_or_kept`, `formats::another_clusters_checkpoint_of_an_old_format_…` and the two after it.

**Cost.** A server whose own old checkpoint had outrun its log at a crash fetches the shard again.
