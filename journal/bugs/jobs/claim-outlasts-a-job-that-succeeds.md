# A job can give 0 and leave its claim

**Fixed. Found by** [the outside check](../../measurements/new-promises-under-faults.md), twice. Its mounts have a `--save-timeout` of 2 s, where the default is 30 s.

**How it shows.** A job's work is saved, and it then can't reach a shard for longer than that timeout. It gives 0, and warns that "the servers have not confirmed the end of the claim". Other mounts then get `EBUSY` there, as after a worker's death. The tree is whole.

**Cause.** `leave` in `mount/src/shell/leaving.rs` waited only that long for the end of the claim. The job's last save waits for as long as the servers do.

**Cure.** After a successful save, the daemon waits for the end of the claim for as long as its keeper lives, and says so after `--save-timeout`. The keeper gives up at a signal, as it does for the save. A daemon without a keeper still ends after that timeout.

**The price.** A job whose work is saved no longer ends while its shard is away. It did not before either, if the shard had gone a moment sooner.

**Tests.** `a_job_that_ends_while_the_servers_are_away_leaves_no_claim` and `a_signal_ends_the_wait_for_the_end_of_a_claim`.

**What is left, by reading.** A signal during that wait leaves the claim, with the same warning. So does a daemon whose own last save has timed out.
