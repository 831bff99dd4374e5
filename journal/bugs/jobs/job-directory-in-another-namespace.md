# A job's renames failed with `EXDEV`

**How it showed.** Found by a tester of the fixes for jobs, before any release. A rename or a link between a relative and an absolute path failed in every job, and so did `git gc`.

**Cause.** The change that gave the daemon the machine's limits split the command's set-up in two, and so put its `fchdir` after its `unshare`. The working directory was then on a mount of the supervisor's namespace.

**Fix.** The `fchdir` comes first again, in the same function.

**Test.** `jobs::a_job_renames_and_links_between_relative_and_absolute_paths`
