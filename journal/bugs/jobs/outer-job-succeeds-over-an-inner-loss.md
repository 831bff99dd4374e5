# A job gave 0 though its inner job had lost work

**Found by** a tester of jobs.

**How it showed.** A job left an inner one running, and ended while the store was away. The inner daemon then died, and the outer job gave 0.

**Cause.** The outer job [heeded only daemons that it reaped](outer-job-kills-an-inner-daemon.md). Within the grace the inner keeper reaps its own. A user's inner keeper and daemon are children of the machine's mount, and were not found at all.

**Fix.** Before its first signal, the outer job opens the receipt of every inner daemon, as it did only for other PID namespaces. A user's keeper that is asked for from inside a job wears that job's [badge](killed-steps-processes-live-on.md), so the outer keeper finds it, ends it and waits for its daemon, as it does root's. An inner job that has ended before the outer command still has a fate of its own.

**Tests.** `job_ends::a_job_fails_if_an_inner_jobs_daemon_dies_within_the_grace` and `a_users_inner_job_lasts_from_step_to_step…`.

**Cost.** A user's `deputy run` asks its keeper once more. A job that a user starts inside another no longer outlives that.
