# In a job, `setfacl` had no effect on a file that was being written

**Found by** a tester of claims. Another user read a log of mode 0600 in 31 of 40 rounds.

**Cause.** That reply has no attributes, and the kernel discards each getattr that meets a write.

**Fix.** The kernel is given the mode before the call returns, while that has the inode's lock. See [the rule](../../decisions/jobs/gates-in-a-claim.md).

**Cost.** One `stat` by the daemon.

**Test.** `an_acl_is_enforced_at_once_on_a_file_that_is_being_written`.
