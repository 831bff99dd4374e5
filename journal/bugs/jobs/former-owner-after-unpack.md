# In a job, a former owner could `chmod` a directory that `unpack` had given away

**Found by** a tester of claims. The new owner got `EPERM`. It showed every time.

**Cause.** The daemon only marked the kernel's attributes as old. The kernel checks a setattr by the owner that it has, without asking.

**Fix.** The kernel takes the new owner from a setattr of the daemon's before the change returns. See [the rule](../../decisions/jobs/gates-in-a-claim.md).

**Cost.** Two calls through the kernel, if that has the inode.

**Test.** `only_the_new_owner_changes_a_directory_that_unpack_has_given_away`.
