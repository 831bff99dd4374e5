# A user's job could not be run again after its daemon had died

**Found by** a tester of what the journal had left open.

**How it showed.** The job gave 125, and so did every later run there, until root used `--force`.

**Cause.** Only the daemon ended its claim.

**Fix.** The keeper of a user's job has the machine's mount end that very claim, by its token, before it gives the verdict. A daemon that [gives up on the end of its claim](claim-outlasts-a-job-that-succeeds.md) hands that to the machine's mount too, which waits for the servers.

**Tests.** `job_ends::a_user_runs_a_job_again_after_its_daemon_has_died` and `the_machines_mount_ends_the_claim_of_a_job_that_could_not_wait…`.

**Cost.** The 125 comes only once the claim has ended, or after a minute.

**What is left.** The claim stays if the keeper dies too, or if the machine's mount has had a loss or ends first.
