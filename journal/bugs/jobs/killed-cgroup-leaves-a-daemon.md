# A job that was killed with its cgroup left a daemon that could not be killed

**How it showed.** Found by a tester of jobs, within nine kills of a job that followed another mount's logs. The cgroup stayed populated, with one thread in `request_wait_answer`.

**Cause.** The daemon's call on its own mount had been read and not answered. No signal ends that wait, and the thread keeps `/dev/fuse` open. The guardian, which is there to abort the connection, died with the cgroup.

**Fix.** The guardian moves to the top cgroup, and ignores `SIGTERM`, `SIGINT` and `SIGHUP`. The machine's mounts gain the same.

| Considered | Why not |
|---|---|
| Own calls from threads without `/dev/fuse` | A drop of pages waits in the same way, and is itself a write to `/dev/fuse` |
| The parent cgroup | One that has controllers for its children can have no processes |
| A private mount of the cgroups | A new mount resets the machine's options for them, such as `nsdelegate` |

**What is left.** Whatever kills the guardian too can still leave the daemon: the end of a whole container, a cgroup of version 1, or a list of processes.

**Test.** `jobs::a_job_that_is_killed_with_its_cgroup_has_its_connection_ended`

**Cost.** One idle shell for each mount is outside its cgroup. Each move holds up the machine's forks for a moment, and a job's start makes three or more. That was not timed.
