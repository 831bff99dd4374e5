# A user's sandbox kept a job's dead public mount

**Found by** a tester of the fixes to jobs.

**How it showed.** A user started bubblewrap while a job ran. After that job its directory gave `ENOTCONN` in the sandbox, also in later jobs. That came with [the rule that nothing propagates](public-mount-allows-more-than-its-view.md).

**Cause.** The kernel locks the mounts of a copy for another user namespace. Not even root can unmount one, but an unmount that propagates takes it.

**Fix.** A job's end looks at every mount namespace. If no view has another mount on the directory, the unmount propagates. It starts from a copy of the namespace, so it can be repeated if another job had the view secluded just then.

**Tried.** To make the sandbox's view the only peer of a stand-in, and unmount a dummy there. Linux 7.3 refuses `MOVE_MOUNT_SET_GROUP` for such a view.

**Test.** `job_views::a_users_sandbox_that_starts_during_a_job…`.

**Cost.** One more reading of each namespace's table at a job's end, where the machine's mount is shared.

**What is left.** The locked copy stays if any view has another mount on the directory, which is an expected failure. By reading, a view that has no public mount loses what it mounts on that very directory between the look and the unmount. A rename above the directory during the look can hide such a mount from it.
