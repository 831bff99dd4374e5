# In a job, an ACL was not enforced just after its file had lost another name

**Found by** a tester of claims. Another user's `open` succeeded in 20 of 40 rounds.

**Cause.** Replies are discarded until a task in the background has seen the kernel count the removal.

**Fix.** A `setxattr` has the inode's lock, which shows the same. It then gives the kernel the mode. See [the rule](../../decisions/jobs/gates-in-a-claim.md).

**Cost.** None beyond the rule's.

**Test.** `an_acl_is_enforced_just_after_its_file_has_lost_another_name`.
