# A rename unmounted what was below, for a cycle through a node that nobody used

**Found by** the tester of every promise, with no fault and no race.

**Cause.** A directory had got a second node, and its first had stayed below its former parent. Another mount moved that parent into `work`. A rename of `work` into the directory then [looked for cycles](../../decisions/kernel/moved-directories.md#cycles-that-are-no-longer-there)
through every node of its new parent, found the first one, and gave `work` a new node. That detached the mounts below it, and left programs inside with an old `..`.

**Fix.** Only the node at which the thread has just been checked counts. The kernel goes by no other.

With that alone, the tester's script still lost its mount, at the next path through the new parent. An older rule gave out no node that had another of the same directory below it, lest the kernel see a cycle.
Renames have since learnt to look for those, so that rule is gone. It costs nothing.

**Test.** `sim: a_renamed_directory_keeps_its_dentry…`

**A regression.** A tester of this fix found that a rename whose two parents were two nodes of one directory gave `EINVAL`, every time. The rule that was deleted had covered that, and the look for cycles took them for one parent. It now compares nodes, not inodes. The test is `moves::a_directory_can_be_renamed_within_a_parent…`.
