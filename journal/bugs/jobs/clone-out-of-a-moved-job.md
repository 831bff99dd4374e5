# A clone out of a job gave `ESTALE` after a move above the job

**Found by** a tester of plain use.

**Cause.** The daemon had a new original saved by looking its path up, and that path was the old one.

**Fix.** If the path does not lead to the original and no shard knows it, the original's mount is asked to save.

**Cost.** A sync of that mount, in that case only.

**Test.** `a_job_clones_its_new_work_out_after_another_mount_has_moved_a_directory_above_it`.
