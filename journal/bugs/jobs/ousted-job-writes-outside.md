# A job that had been put out replaced its successor's result (open)

**Found by** a tester of the clients.

**How it shows.** `deputy run --force` publishes a result outside its directory, and gives 0. Within half a second the old job renames its own over that, and its `fsync` succeeds.

**Cause.** Only the client core of the claim knows of it. The job's other core goes on until the next check has the processes killed.

**Tried, and reverted:** the commit "Fence a job's changes outside its claim". The other core is told for how long the claim is sure to stand, and looks at that in each change's own attempt. That alone changed nothing, in six tries of six, since `--force` did not wait for the old job.
It needs a `--force` that waits until the old daemon has closed that fence, or until the term is over. Write-backs of mapped pages should then be exempt, since a recall may wait for them.

**Not tried.** An anchor right of the other core on the claim's top would recall the job's own work there.
