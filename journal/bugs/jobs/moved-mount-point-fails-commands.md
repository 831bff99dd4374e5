# One moved mount point failed the tree commands all over a worker

**Found by** a reader of the design and a tester of plain use.

**Cause.** Each mount point was looked up by the path that the kernel last knew.

**Fix.** The mount follows that path in its own record of the kernel's directories, so it finds the covered one wherever that is now. One that can't be found fails only a command whose tree has that path.

**Cost.** None.

**Test.** `a_mount_point_that_another_mount_has_moved_is_still_spared_and_hinders_nothing_else`.
