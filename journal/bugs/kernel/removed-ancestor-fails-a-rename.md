# A valid rename of a directory gave `ENOENT`

**Found by** a tester of the servers, who made random calls on two mounts and on tmpfs, with no fault. One rename in 463 calls failed in about half of the runs on a busy machine, and worked when it was made again.

**Cause.** Before a rename, the mount checks whether a cycle that its kernel remembers is still there, by looking up each step. One step lay in a directory that another mount had just removed. Such a directory gives `ENOENT` until it is freed, and `ESTALE` after that. Only the second was taken to mean that the step had gone; the first became the rename's own error. The check of a rename's two names had the same mistake.

A wrong guess was that a cached link count had drifted to zero. The mount's trace showed the lookup.

**Fix.** Both checks share one function, for which a removed directory has no names. It costs nothing.

**Test.** `moves::a_directory_can_be_renamed_into_a_former_grandchild…`.
Its first version made one rename, and passed without the fix, probably because the directory had been freed by then.
