# A job does not start if its directory expires at that moment

**Open. Found by** [the outside check](../../measurements/new-promises-under-faults.md), five times. It needs no fault.

**How it shows.** `deputy run DIR` begins just as the time of an earlier `--keep` is up. It gives 125 with "No such file or directory", though it makes a DIR that is missing. The command has not run, and nothing is lost.

**Cause, by reading.** `Destination::find` in `mount/src/job/workplace.rs` notes that DIR exists. The cluster then renames it aside, so entering it fails. If the cluster strikes a little later, the claim fails instead (`spare` in `client/src/ops/claims.rs`).

**Proposed cure.** If DIR goes missing between that look and the claim, look again, once. The new DIR has no expiry, so the race can't repeat.
That is not small: the keeper has entered the job's mount namespace by then, the daemon ends when a claim fails, and a user's DIR is made by another process.

**Test.** `a_job_starts_though_its_directory_expires_just_then` is expected to fail. It holds the job's daemon up at its credentials until the tree has gone.
