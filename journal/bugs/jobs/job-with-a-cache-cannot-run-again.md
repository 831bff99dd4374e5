# A job with `--cache` could not be run again

**Found by** a tester of plain use, with Go's read-only module cache, and with a cache of over half the job's quota.

**Cause.** The copy before last was removed as by `rm -rf`, and the last one stayed within the quota.

**Fix.** That removal first opens the user's own directories. If the clone meets the quota, the last copy is removed and the clone is made again.

**Cost.** What was at DEST is not kept when there is no room for it.

**Test.** `a_job_is_run_again_with_a_read_only_cache_that_takes_most_of_its_quota`.
