# `jobs --dead` listed an idle job

**Found by** a tester of the operator's tools, in 20 of 45 looks with a `recall_timeout` of two minutes.

**Cause.** A connected job counted as dead after 10 s of silence, but it renews its lease only five or six times in a recall timeout.

**Fix.** The limit is half of the recall timeout, if that is longer.

**Cost.** With such a timeout, a job that is frozen but connected is listed as dead later.

**Test.** `operators_answers::an_idle_job_is_not_dead_between_two_renewals`
