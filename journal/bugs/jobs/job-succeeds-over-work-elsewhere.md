# `deputy run` succeeded over work that was on another mount, and unsaved

**How it showed.** Found by testers of jobs and of the clients. The status was 0, a mount was killed, and the job's file was gone. The job had written to another Deputy mount, or had reached the machine's:
through a later bind mount, by reopening a read-only descriptor, or because the mount point had been removed and made again.

**Cause.** The supervisor saved the job's own mount and its writable descriptors, and took it that no other path led to Deputy. The removal of a mount point detaches what other namespaces have there, without a word.

**Fix.** The mount that takes a change finds out whose it is. The supervisor is the subreaper of all the job's processes, and has a random name, so the mount looks for that among the caller's ancestors.
Before the first change by another job it leaves a note in `/run/deputy-mounts/visits`. At the end the job syncs every mount that has left one.
A mount marks its notes at a loss, since that may be accepted before the job ends, and withdraws them if it leaves with everything saved. If the look or the note fails, the change is saved before it is answered.
A job whose own mount has been detached ends with 125, since its paths may have led to a local disk.

| Considered | Why not |
|---|---|
| Sync every Deputy mount in sight | Each job would wait for every cluster, and fail for losses on mounts that it never used. A bind mount may be gone by then |
| Make the others read-only | Jobs that write there and sync by themselves would break. Later mounts and reopened descriptors stay writable |
| A mount of the job's own for each | A daemon for each mount and job, with the same gaps |
| Know a job by its mount namespace, or by a resource limit | Sandboxes change the first, and `su` the second |
| Know the supervisor by its id and start | Ids differ between namespaces, and reading `stat` can wait for an `exec` that waits for the mount |

**What is left.** A mount that the job itself starts with `deputy mount` leaves no note: tests and tools kill such mounts on purpose. The job must sync that.

**Tests.** `jobs::work_on_another_mount_is_saved…`, `jobs::work_on_another_mount_fails_the_job…`, `jobs::a_job_fails_if_its_mount_point_has_been_removed`

**Cost.** Each thread that makes changes has its ancestors looked up ten times a second. `deputy run` shows as `deputy:` and eight digits where a process's short name does.
A job that has written to another mount, even to an inherited log, waits for all of that mount's work and shares its losses.
