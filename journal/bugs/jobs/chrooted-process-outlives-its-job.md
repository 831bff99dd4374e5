# A chrooted process outlived its killed job

**How it showed.** Found by a tester of jobs. After `SIGKILL` to `deputy run`, the command's children in a chroot ran on.

**Cause.** The daemon knows the job's processes by its mount in their `mountinfo`, which shows nothing outside a process's root.

**Fix.** For a process with another root, a thread of the daemon enters its mount namespace and reads the whole table there.
Matching the job's own namespace would have missed the usual sandbox, which makes another before its `chroot`.

**Test.** `jobs::the_death_of_a_jobs_supervisor_ends_an_orphan_in_a_chroot`

**Cost.** For another user's process this takes `CAP_SYS_PTRACE`.
