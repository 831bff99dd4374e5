# A job succeeded over what its killed inner job had written elsewhere

**Found by** a tester of jobs. The inner job wrote to another mount, and its `deputy run` got `SIGKILL`. The outer one exited with 0, and a kill of that mount then lost the file.

**Cause.** A mount left a note of the visit only for the caller's innermost job.

**Fix.** It leaves one for each job around the caller that is not also around the mount. **Cost:** the outer job shares that mount's later losses, even if the inner one has ended well.

**Test.** `jobs::a_killed_inner_jobs_work_on_another_mount_counts_for_the_outer_job`.
