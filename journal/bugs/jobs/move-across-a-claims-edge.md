# A move across a claim's edge lost a saved file

The two sides have a client core each. `cp ../f .; rm ../f` could save the removal, and lose the copy. Only a thread that had itself made a name on the other side was made to wait.

| Option | Verdict |
|---|---|
| Go by process, or by which files have been read | `cp` and `rm` are two, and symbolic links and directories are moved unread |
| Hold the removal's batch until the other core's is saved | No call would wait. But it needs holds between cores, and the first core's recalls would wait for the second's |
| Every removal first saves the other side | A compiler with its `TMPDIR` outside the claim would sync the build for each temporary file |
| **Only the removal of something that is saved does** | Taken. What was never saved was never promised |

It costs a sync only if the other side has unsaved work. During an outage of the store, such a removal waits with its directory locked.
The job's listings of that directory wait too. Reads of its files do not, nor do other mounts, and a signal ends the wait.

A log on the other side makes that the cost of every removal. `rm -rv` of 2,000 saved files took 0.23 s into `/dev/null`, and 6.3 s a line at a time into such a log
(one run, 0.5 ms from the servers, on a busy machine). Appends can't be exempt, since `cat f >> ../all; rm f` is a move too.

## Two removals waited for each other

The kernel has a file's lock throughout its `unlink`, and the other side's save made an `fsync` of each mapped file there, which takes that file's lock. So two removals of mapped files, one on each side, could wait until one was killed.
That went for a job's two connections, and for the mounts of a worker. Such a save now uses `sync_file_range`, which takes no lock. The test is `workspaces::removals_of_mapped_files…`.

Before Linux 6.16 that call [misses what a truncation keeps back](../kernel/fsync-of-a-directory-skips-mapped-stores.md#later), so the `fsync` stays there.
The mount now notes which files' removals are waiting, and uses `sync_file_range` for those: no truncation can have their locks. [A later rule](../../decisions/jobs/moves-across-edges.md) has replaced the one above.
