# A refused tree command detached mounts in a job's directory

**Found by** a tester of claims. A user with no right to write there removed root's mounts with `deputy unpack`, and read what one hid.

**Cause.** The daemon had the kernel drop a name whatever had come of the change, and the kernel detaches all that is mounted on or below a name that it drops.

**Fix.** A name is dropped only if it has changed, or if work has been lost and it may have. That covers a removal's try at dooming a tree that has no seal, which succeeds and moves nothing.

**Cost.** None.

**Test.** `a_tree_command_that_is_refused_leaves_a_jobs_mounts_in_place`.
