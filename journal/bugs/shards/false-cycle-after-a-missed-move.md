# A rename gave `EINVAL` for a cycle, after the kernel had missed a move

**Found by** the simulator, in seed 1000004903.

**Cause.** Another mount moved a directory. A lookup told the kernel, which could not follow, so the directory got a second node at the new name. This mount then renamed that name. The notes kept the new name as a place where the first node might have stayed, but dropped its old one, where it really was. So [the check for false cycles](../../decisions/kernel/moved-directories.md#a-cycle-that-the-notes-miss) found no steps to look up.

**Fix.** After an uncertain rename a node keeps both places.

**Test:** `a_node_that_may_have_missed_a_move…`. It was not seen on a real mount.

**Another way,** in seed 1161007091 at bdf1f425: another mount had also renamed the source. The check went by the nodes that the kernel had at that name, and the lookup itself brought the node there.
It now takes every node of the directory. Test: `a_directory_can_be_renamed_into_a_former_child_by_a_name…`.
