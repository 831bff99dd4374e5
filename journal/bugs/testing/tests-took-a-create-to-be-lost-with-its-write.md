# Tests took a create to be lost with its write

**Found by** CI: `a_loss_outlives_its_mount_until_it_is_accepted` failed once on Linux 6.1, where another mount listed a name that should have been lost.

**Cause.** The test was wrong. It ran `echo 1 >part1` while the store was away. The create needs no store, and is sent after 100 ms, or with an earlier change. The emulated shell wrote later than that, so the empty file was saved. The log agreed: one lost record, not two. Saving a prefix of a mount's changes is what the manual promises.

**Finding the others.** A first try only shortened the 100 ms to a microsecond. All 183 tests of losses, jobs and order passed, since a steady trickle of changes waits for the next renewal instead. With that turned off too, and 150 ms of sleep before each small write, the failure came at once, and five more tests failed in the same way.

**Fix.** Four tests write to a saved file first, which holds back all that follows. Their assertions are as they were. In the two tests of order across shards, such a write could hide the dependence that they are about. Those now allow the new name, empty, and nothing else. All six pass with the sleep.
