# An outer job killed an inner job's daemon, and said that all was saved

**Found by** a tester of the clients.

**How it showed.** An inner job needed over two seconds to end after the outer command had. Its files were gone, and the outer status was 0 or 143.

**Cause.** The inner daemon counted among the processes that had outlived the command, and was killed with them.

**Fix.** A job's daemon is known by its name, its owner and its program, and is spared. It saves and ends when its supervisor is killed. The outer supervisor then is its parent, and fails unless its status is 0.
[Notes](job-succeeds-over-work-elsewhere.md) for each enclosing job would also fail a script that has seen an inner job die, and has run it again.

**Tests.** `jobs::the_work_of_an_inner_job_that_outlives…` and `the_outer_job_fails_if_an_inner_job…`.

**Cost.** The outer job's end can take `--save-timeout` longer. A job's daemon is now named `deputy-jobmount`.
