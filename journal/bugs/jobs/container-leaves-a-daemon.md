# The end of a container left a daemon that could not be killed

**Found by** a tester of what the journal had left open.

**How it showed.** Within 34 kills of a PID namespace that had a job, its daemon stayed in state D, and the container never ended.

**Cause.** The daemon [waited for its own answer](killed-cgroup-leaves-a-daemon.md), and its guardians had died with the namespace.

**Fix.** The daemon keeps a stream open to the machine's mount. That looks at the daemon every two seconds, and aborts its connections if it is dying and the stream is still open.

**Test.** `job_ends::a_job_that_is_killed_with_its_pid_namespace_has_its_connections_ended`.

**Cost.** One thread and three descriptors of the machine's mount for each job.

**What is left.** A machine's mount that is killed with its own guardian has nobody outside to do this, for itself or for its jobs.
