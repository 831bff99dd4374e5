# A job inside a job outlived the outer one, and notes were left behind

**Found by** the author of a test of nested jobs.

**How it showed.** After `SIGKILL` to the outer `deputy run`, an inner job lived on. It had been stopped, but that was not the cause.

**Cause.** The outer daemon kills the processes that have its mount, and their descendants. An inner job unmounted that mount, so it was found only through its parent. That dies with the supervisor.

**Fix.** An inner job only covers another job's mount. So each of its processes has that, whoever its parent is. To have the inner job watch the outer one would fail while it is stopped.

**Test.** `jobs::the_death_of_a_jobs_supervisor_ends_a_stopped_job_inside_it`.

**Cost.** An inner job's table of mounts is longer.

## The notes

**How it showed.** Files piled up in `/run/deputy-mounts/visits`. Only the mount that had [left a note](job-succeeds-over-work-elsewhere.md) removed it, so a dead mount's stayed until a reboot.

**Fix.** Each job, as it ends, removes the notes of all jobs that are over. A missing note means "saved", so that test must never err: a running job holds a lock, at the offset of its name in the directory above.
A search of `/proc` would miss jobs in other PID namespaces, and a lock file for each job could be removed before it is locked.

**Test.** `jobs::the_end_of_a_job_removes_its_notes…`
