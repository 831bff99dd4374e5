# A job's `ulimit` killed its daemon

**How it showed.** Found by a tester of jobs. Under a soft `ulimit -t` or `-f` that no process of the job reached, its calls gave `ENOTCONN` and its status was 125. Under 1 MiB, `deputy run` itself died of `SIGXFSZ`.

**Cause.** The supervisor and the daemon kept the limits that were meant for the command.

**Fix.** The supervisor raises its limits on time, file size, memory and descriptors to those of the machine's mount, and the daemon inherits that. The command gets the first ones back before its `exec`.
Nothing is lowered, since without `CAP_SYS_RESOURCE` that could not be undone for the command. Without that capability a hard limit binds the daemon too.

**Test.** `jobs::a_jobs_limits_bind_its_command_but_not_its_daemon`

**Cost.** None.
