# A job that had been put out replaced its successor's result

**Found by** a tester of the clients.

**How it showed.** `deputy run --force` publishes a result outside its directory, and gives 0. Within half a second the old job renames its own over that, and its `fsync` succeeds.

**Cause.** Only the client core of the claim knows of it. The job's other core goes on until the next check has the processes killed.

**Fix.** The other core has a *fence*. Each check of the claim opens that for one more [term](../../decisions/jobs/terms-of-claims-and-seals.md), and each change and `fsync` looks at it in its own attempt. The daemon closes it before it gives up a revoked claim, and `--force` waits for that or for the term's end. Without that wait the fence changed nothing, in six tries of six.
Write-backs of mapped pages are exempt, since a recall may wait for them.

**Test.** `job_ends::a_job_that_has_been_put_out_changes_nothing_outside_its_directory`.

**Cost.** Once a job has not reached its directory's shard for 15 s, its changes outside wait too.

**Not tried.** An anchor right of the other core on the claim's top would recall the job's own work there.
