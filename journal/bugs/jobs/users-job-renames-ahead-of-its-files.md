# A user's job published a directory without its files

**Found by** a tester of jobs.

**How it showed.** A job without root renamed a directory above its own. Another mount saw the new name, the daemon died, and the files were missing.

**Cause.** Only a job's own second connection saved the claim before such a rename. A user's step renames on the machine's mount.

**Fix.** [The rule for moves across edges](../../decisions/jobs/moves-across-edges.md), which has the costs and what lost. A rename looks at its writer's links, and has each job save whose directory is below what it moves.

**Tests.** `edges::a_users_job_that_renames_a_directory_above_its_own…`.
