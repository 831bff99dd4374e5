# In a job, a failed `rmdir` froze a directory's permissions

**Found by** a tester of plain use. After `ENOTEMPTY`, a later `setfacl` or `unpack` showed in `stat` and was not enforced. A failed `rename` over a directory did the same, and so did an ACL on an open file with no name.

**Cause.** To spare a withdrawal, a removal has the kernel discard all later replies about its victim. Nothing undid that if the removal failed.

**Fix.** A removal that fails has the kernel take replies again, and so does a change of the mode. See [the rule](../../decisions/jobs/gates-in-a-claim.md).

**Cost.** One `stat` by the daemon for each failed removal of something that had a timeout.

**Test.** `an_acl_is_enforced_after_a_removal_has_failed`, `an_acl_is_enforced_on_an_open_file_that_has_lost_its_name`.
