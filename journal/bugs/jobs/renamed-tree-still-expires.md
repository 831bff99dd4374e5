# A kept tree that was renamed away and back was removed

**Found by** a tester of limits, in plain use.

**How it showed.** A job moved a kept tree aside as its last change, and a later job moved it back. The cluster removed it at its first time.

**Cause.** The end of the expiry was recorded after the rename had sealed its transaction, and did not count as work. So no sync waited for it, and the job's mount ended without sending it.

**Fix.** The rename records it before its batch can be sealed, so the two are one piece of work. Reading on showed that an eviction could also take back the cancelling of an expiry *above* a new claim or seal. Each walk now cancels those again as it begins, and ends only when all is saved. [The rules of expiry](../../decisions/jobs/expiry.md) have the rest.

**Test.** `a_rename_across_shards_is_never_saved_without_the_end_of_its_trees_expiry`, in the simulator. The eviction above a claim is only read.
