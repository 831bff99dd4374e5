# A killed `deputy job finish` uncovered a lost job's directory

**Found by** a tester of jobs, by reading.

**How it showed.** The command was killed while it waited, and the job then lost work. A sync of the job's directory succeeded, though nobody had heard of the loss.

**Cause.** The keeper closed the public mounts if anybody had ever asked for the verdict.

**Fix.** It closes them only once it has handed the verdict to somebody.

**Test.** `job_ends::a_lost_jobs_directory_keeps_failing_if_its_finisher_is_killed_first`.
