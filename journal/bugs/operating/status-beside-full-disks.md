# `status` said that every shard served while all disks were full

**Found by** a tester of the operator's tools.

**How it showed.** No change could be saved, and `available` was true.

**Cause.** A leader whose followers answered counted as serving, though all waited for their disks.

**Fix.** A shard serves only if most of its voters answer and do not wait for a disk.

**Tests.** `deputy: health::tests::a_shard_does_not_serve_while_most_of_its_voters_wait_for_their_disks`.

**Cost.** None.
